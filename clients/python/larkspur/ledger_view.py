"""A wallet's book beside one answer about its account: which nonces are free, and the gate before each signature."""

import math
import time

from .backend import Backend
from .errors import InDoubt, LarkspurError, Refused, not_affordable, not_signed
from .orders import Spend
from .payment import LATE_BLOCK_MINUTES, this_minute
from .sending import HELD, Sent, is_current, is_trusted, send
from .wallet_book import Book

BLOCK_LAG_SECONDS = 5  # that a block may take to reach a node which is `watching`


class LedgerView:
    def __init__(self, backend: Backend, book: Book, payer: str):
        self._backend, self._payer, self._holders = backend, payer, book.holders()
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

    def check_clock(self, dead: Spend) -> None:
        for payment in dead.payments:
            if (state := self._backend.state(payment.id)) in (*HELD, "confirmed"):
                raise InDoubt(payment.id, f"has expired by this machine's clock, but is {state}. Check the clocks")

    def nonces_above(self, nonce: int) -> range:
        """Those that are in use."""
        return range(nonce + 1, self._pending_nonce)

    def free_nonce(self) -> int:
        """The lowest, since a chain takes them in order. A stale ledger may only extend the book's highest."""
        nonce = self._pending_nonce
        if self.has_chain and not self.is_watching:
            return max(nonce, max(self._holders, default=-1) + 1)
        while nonce in self._holders and not self.is_dead(self._holders[nonce]):
            nonce += 1
        for spend in self._holders.values():
            if spend.nonce <= nonce and self.is_dead(spend):
                self.check_clock(spend)
        return nonce

    def check_funds(self, nonce: int, cost: int) -> None:
        """A refused payment holds its nonce until it expires. So none is signed that would be refused.

        The caller may have seen the money come in a block that is still on its way here, so it waits for that.
        """
        for waited in range(BLOCK_LAG_SECONDS + 1):
            if not self.has_chain or self._covers(nonce, cost):
                return
            if waited == BLOCK_LAG_SECONDS or not is_current(self._account):
                raise not_affordable(is_current(self._account), self._account["height"])
            time.sleep(1)
            self._account = self._backend.account(self._payer)

    def check_height(self, refused: Refused) -> None:
        """An `unfunded` says nothing from a ledger below the one that showed the money, as behind a proxy."""
        if refused.code == "unfunded" and refused.problem.get("height", math.inf) < self._account["height"]:
            problem = {"status": 503, "code": "ledger-behind", "detail": "the node's ledger may be old"}
            raise Refused(problem, refused.may_travel) from None

    @staticmethod
    def needs_bump(spend: Spend, min_fee: int) -> bool:
        """Whether it never got out, and no pool takes it any more."""
        is_cheap = spend.payment.fee < min_fee * len(spend.payment.hex) // 2
        return is_cheap and not spend.order.finished and not spend.replacement

    def underpriced(self, nonce: int, min_fee: int) -> list[Spend]:
        """Those in the way of this nonce that need a bump."""
        missing = [self._holders[each] for each in sorted(self._holders) if self._pending_nonce <= each < nonce]
        return [it for it in missing if self.has_chain and self.is_open(it) and self.needs_bump(it, min_fee)]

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

    def send_again(self, spend: Spend) -> Sent:
        """The newest of its payments that is taken."""
        troubles = []
        for payment in spend.wanted:
            try:
                if payment.expiry > self.minute:
                    return send(self._backend, payment, replace=payment is spend.replacement)
            except LarkspurError as trouble:
                troubles.append(trouble)
        raise troubles[0]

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
            if self.send_again(spend).report.state in ("expired", "unknown") and nonce >= self._pending_nonce:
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
