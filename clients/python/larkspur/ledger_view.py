"""A wallet's book beside one answer about its account: which nonces are free, and the gate before each signature."""

import math
import time

from .backend import Backend
from .errors import InDoubt, LarkspurError, Refused, not_affordable, not_signed
from .orders import REPLACED, Refusal, Spend
from .payment import LATE_BLOCK_MINUTES, Payment, this_minute
from .sending import HELD, is_current, is_trusted, send
from .wallet_book import Book

BLOCK_LAG_SECONDS = 5  # that a block may take to reach a node which is `watching`


class LedgerView:
    def __init__(self, backend: Backend, book: Book, payer: str):
        self._backend, self._book, self._payer, self._holders = backend, book, payer, book.holders()
        self.minute = this_minute()  # before anybody is asked
        self._account = backend.account(payer)
        self.next_nonce: int = self._account["next_nonce"]
        self._pending_nonce: int = max(self.next_nonce, self._account.get("pending_nonce", 0))
        self.has_chain = "watching" in self._account
        # A ledger that is catching up may not have come to the block that spent a nonce.
        self.is_watching = bool(self._account.get("watching"))
        self.is_current = is_current(self._account)

    def is_holder(self, spend: Spend) -> bool:
        return self._holders.get(spend.nonce) is spend

    def is_spent(self, spend: Spend) -> bool:
        return spend.nonce < self.next_nonce

    def is_open(self, spend: Spend) -> bool:
        """Whether the next block could confirm it."""
        return self.is_holder(spend) and not self.is_spent(spend) and spend.expiry > self.minute

    def is_dead(self, spend: Spend) -> bool:
        """Whether the chain shows that it expired unpaid."""
        return self.is_watching and not self.is_spent(spend) and spend.is_over(self.minute)

    def may_give_up(self, spend: Spend) -> bool:
        """Through gateways, only the wallet's own clock can end a payment."""
        if self.has_chain and not self.is_spent(spend):
            return self.is_dead(spend)
        if is_trusted(self._backend):
            return self.is_spent(spend) or spend.expiry <= self.minute
        return spend.is_over(self.minute)

    def is_beaten(self, spend: Spend) -> bool:
        """Whether a node has shown that another order's payment has its nonce."""
        return any(rival.has_won and not rival.order.by_word for rival in self._book.rivals_of(spend))

    def may_be_forgotten(self, spend: Spend) -> bool:
        """Whether it has ended, and nothing shows that a block did not take it."""
        is_unpaid = self.is_beaten(spend) or self.is_dead(spend) or spend.order.outcome == REPLACED
        return self.may_give_up(spend) and not is_unpaid

    def find_travelled(self, refusals: list[Refusal]) -> Refusal | None:
        """One that is out after all, or else one that has been, or whose nonce was spent on nobody knows what."""
        forgotten = None
        for refusal in refusals:
            spend = refusal.spend
            state = "unknown" if self.is_dead(spend) else self._backend.state(spend.payment.id)
            if state in (*HELD, "confirmed"):
                return refusal
            if state != "unknown" or (self._may_hold_nonce(spend) and not self._book.successors_of(refusal)):
                forgotten = forgotten or refusal
        return forgotten

    def check_clock(self, dead: Spend) -> None:
        for payment in dead.payments:
            if (state := self._backend.state(payment.id)) in (*HELD, "confirmed"):
                raise InDoubt(payment.id, f"has expired by this machine's clock, but is {state}. Check the clocks")

    def free_nonce(self, least: int = 0) -> int:
        """The lowest, since a chain takes them in order. A stale ledger may only extend the book's highest."""
        nonce = max(least, self._pending_nonce)
        if self.has_chain and not self.is_watching:
            return max(nonce, max(self._holders, default=-1) + 1)
        while nonce in self._holders and not self.is_dead(self._holders[nonce]):
            nonce += 1
        for spend in self._holders.values():
            if spend.nonce <= nonce and self.is_dead(spend):
                self.check_clock(spend)
        return nonce

    def check_funds(self, nonce: int, cost: int) -> None:
        """A payment that gateways refuse holds its nonce until it expires. So none is signed that they would.

        The caller may have seen the money come in a block that is still on its way here, so it waits for that.
        """
        for waited in range(BLOCK_LAG_SECONDS + 1):
            if not self.has_chain or self._covers(nonce, cost):
                return
            if waited == BLOCK_LAG_SECONDS or not is_current(self._account):
                raise not_affordable(is_current(self._account))
            time.sleep(1)
            self._account = self._backend.account(self._payer)

    def check_height(self, refused: Refused) -> None:
        """An `unfunded` is not final from a ledger below the one that showed the money, as behind a proxy."""
        if refused.code == "unfunded" and refused.problem.get("height", math.inf) < self._account["height"]:
            problem = {"status": 503, "code": "ledger-behind", "detail": "the node's ledger may be old"}
            raise Refused(problem, refused.may_travel) from None

    def underpriced(self, nonce: int, min_fee: int) -> list[Spend]:
        """Those in the way of this nonce that never got out, and that no pool takes any more without a bump."""
        missing = [self._holders[each] for each in sorted(self._holders) if self._pending_nonce <= each < nonce]
        left = [it for it in missing if self.is_open(it) and not it.order.finished and not it.replacement]
        return [it for it in left if self.has_chain and it.payment.fee < min_fee * len(it.payment.hex) // 2]

    def clear_the_way(self, nonce: int) -> None:
        """Sees that a payment is out for each unspent nonce below this one. Without them no block could take it."""
        if not self.has_chain:
            return
        unfinished = (each for each, spend in self._holders.items() if not spend.order.finished and self.is_open(spend))
        # `pending_nonce` may be one gateway's word.
        for earlier in sorted(each for each in unfinished if each < min(nonce, self._pending_nonce)):
            self._fill(earlier)
        for earlier in range(self._pending_nonce, nonce):
            self._fill(earlier)

    def send_again(self, spend: Spend) -> tuple[Payment, str]:
        """The newest of its payments that is taken, and its state."""
        troubles = []
        for payment in spend.wanted:
            try:
                if payment.expiry > self.minute:
                    return payment, send(self._backend, payment, replace=payment is spend.replacement)
            except LarkspurError as trouble:
                troubles.append(trouble)
        raise troubles[0]

    def _may_hold_nonce(self, refused: Spend) -> bool:
        """Nodes nearly always know a live payment. So not that, if later nonces show another copy of the key."""
        if self.is_spent(refused) and refused.expiry <= self.minute:
            return True
        later = range(refused.nonce + 1, self._pending_nonce)
        return self.has_chain and refused.nonce < self._pending_nonce and all(each in self._holders for each in later)

    def _covers(self, nonce: int, cost: int) -> bool:
        balance, next_nonce = self._account["balance"], self._account["next_nonce"]
        costs = {it.nonce: it.cost for it in self._holders.values() if self.is_open(it) and it.nonce >= next_nonce}
        replaced = costs.pop(nonce, 0)
        spare = min(balance - sum(costs.values()), self._account.get("available", balance) + replaced)
        return bool(cost <= max(spare, min(replaced, balance)))

    def _fill(self, nonce: int) -> None:
        spend = self._holders.get(nonce)
        if not spend or not self.is_open(spend) or not spend.wanted:
            raise self._gap_at(nonce)
        try:
            # This machine's clock may be slow.
            if self.send_again(spend)[1] in ("expired", "unknown") and nonce >= self._pending_nonce:
                raise self._gap_at(nonce)
        except Refused as refused:
            # Somebody else's payment may fill the gap.
            if refused.code != "conflict" or self._backend.account(self._payer).get("pending_nonce", 0) <= nonce:
                raise

    def _gap_at(self, nonce: int) -> Refused:
        if not self.is_watching:
            return not_signed(503, "ledger-behind", f"the ledger may be old, and has no payment with nonce {nonce}")
        advice = f"Its order, or a new one, can take it {LATE_BLOCK_MINUTES} minutes after the expiry"
        return not_signed(422, "nonce-held", f"no live payment has the earlier nonce {nonce}. {advice}")
