"""What has become of an order's payments.

Whatever was signed may be confirmed, until a final block gives its nonce to another. No refusal and no spent nonce
shows anything. Nodes soon forget, so a confirmation is saved, but only once it is final.
"""

from bisect import bisect_left
from dataclasses import replace
from functools import cache
from typing import Any

from .backend import Backend, Report
from .errors import InDoubt, NotPaid, TimedOut
from .ledger_view import LedgerView
from .node import Node
from .orders import Order, Spend, Winner, terms_of
from .payment import Payment
from .sending import HELD, Sent, glance, judge, look_up
from .wallet_book import Book


def _winner(backend: Backend, payment: Payment, report: Report) -> Winner:
    return Winner(payment.id, "node" if isinstance(backend, Node) else "report", report.reported_by)


def note_final_payments(backend: Backend, book: Book, ledger: LedgerView) -> None:
    """Of earlier orders, while nodes still know. The book's next save keeps them."""

    @cache
    def confirmed(spend: Spend) -> Sent | None:
        reports = (Sent(payment, glance(backend, payment)) for payment in spend.payments)
        return next((each for each in reports if each.report.state == "confirmed"), None)

    def awaits_finality(spend: Spend) -> bool:
        found = confirmed(spend)
        return found is not None and not found.report.final

    holders = book.holders()
    spent = [holders[nonce] for nonce in sorted(holders) if nonce < ledger.next_nonce and nonce not in book.winners]
    # The oldest are forgotten, the next are final, and the newest are not yet.
    for spend in reversed(spent[:bisect_left(spent, True, key=awaits_finality)]):
        if not (found := confirmed(spend)) or not found.report.final:
            return
        book.winners[spend.nonce] = _winner(backend, *found)


def saved_winner(book: Book, nonce: int) -> Sent | None:
    winner = book.winners.get(nonce)
    for payment in (payment for spend in book.spends_with(nonce) for payment in spend.payments):
        if winner and winner.id == payment.id:
            is_final = winner.by == "node" or bool(winner.reported_by)
            return Sent(payment, Report("confirmed", is_final, reported_by=winner.reported_by))
    return None


class OrderFate:
    def __init__(self, backend: Backend, book: Book, ledger: LedgerView, order: Order):
        """Asks about its payments and their rivals, and saves what is final."""
        self._backend, self._book, self._ledger, self._order = backend, book, ledger, order
        self._spends = book.spends_of(order)
        self._reports: dict[str, Report] = {}
        self._winners = {nonce: self._ask_about(nonce) for nonce in {spend.nonce for spend in self._spends}}
        own = [payment for spend in self._spends for payment in spend.payments]
        won = [each for each in self._winners.values() if each and each.payment in own]
        self.confirmed = max(won, key=lambda each: terms_of(each.payment) == order.terms, default=None)
        """It may be the cancellation."""
        self.paid = self.confirmed if self.confirmed and terms_of(self.confirmed.payment) == order.terms else None
        if order.paid_by and not self.confirmed:
            self.paid = self._ask_about_word(order.paid_by)

    def may_be_paid_by(self, payment_id: str) -> bool:
        """For one that the book lacks: whether the order's nonce is gone, and nothing speaks against that payment."""
        spend, ledger = self._spends[-1], self._ledger
        if self.confirmed or not ledger.may_give_up(spend) or ledger.is_dead(spend) or self._book.find(payment_id):
            return False
        if isinstance(self._backend, Node) and (shown := (self._backend.transaction(payment_id) or {}).get("hex")):
            payment = Payment.from_hex(shown)
            if (payment.payer, terms_of(payment)) != (spend.payment.payer, self._order.terms):
                return False
        return not ledger.has_chain or look_up(self._backend, payment_id).state in ("confirmed", "unknown")

    def may_be_forgotten(self, spend: Spend) -> bool:
        """Whether it has ended, and nothing shows that a block did not take it. The payee's word shows nothing."""
        saved = self._book.winners.get(spend.nonce)
        is_beaten = self._winners[spend.nonce] and not (saved and saved.by == "payee")
        is_unpaid = is_beaten or self._ledger.is_dead(self._spends[-1]) or self._is_replaced(spend)
        return self._ledger.may_give_up(self._spends[-1]) and not is_unpaid

    def demand_unpaid(self) -> list[Spend]:
        """Returns only if the order is to be signed again, with the spends that have lost.

        They are given up only as the new one is saved. A backup from between the two would pay the order again.
        """
        spend, ledger, first = self._spends[-1], self._ledger, self._spends[-1].payment.id
        if self.confirmed and not self.confirmed.report.final and spend.nonce not in self._book.winners:
            raise InDoubt(first, "was cancelled, but by a block that is not final. A fork could still confirm it")
        if is_dead := not self.confirmed and ledger.is_dead(spend):
            ledger.check_clock(spend)
        standing = [] if self.confirmed else [each for each in self._spends if not each.given_up]
        lost = [each for each in standing if (is_dead and each.is_cancelled) or self._has_lost(each)]
        if spend.is_cancelled and spend in lost:
            spend.given_up = True
            self._book.save()
        if self.confirmed or (spend.is_cancelled and spend.given_up):
            raise NotPaid(f"payment {first} was cancelled. To pay after all, make a new order")
        if is_dead or spend.given_up or spend in lost:
            return lost
        report = self._reports.get(spend.newest.id, Report("replaced"))
        if ledger.is_spent(spend) and report.state in HELD and not spend.is_over(ledger.minute):
            raise TimedOut(f"the nonce of payment {first} is said to be spent, and it is not yet known on what")
        if ledger.may_give_up(spend):
            why = "can no longer be made, and it is unknown whether it was"
            if not self.may_be_forgotten(spend):
                why = "has lost its nonce, but a fork may undo that, or a payment that this book lacks may have paid"
            raise InDoubt(first, f"{why}. Ask the payee, and then call mark_paid with the payee's id, or give_up")
        if spend.is_cancelled:
            raise InDoubt(first, "is being cancelled; finish that first")
        judge(Sent(spend.newest, report))
        raise InDoubt(first, "may be confirmed, though another payment is said to have its nonce")

    def _ask_about(self, nonce: int) -> Sent | None:
        book, ledger, saved = self._book, self._ledger, self._book.winners.get(nonce)
        if saved and saved.by == "node":
            return saved_winner(book, nonce)
        is_spent = nonce < ledger.next_nonce
        asked = [spend for spend in reversed(book.spends_with(nonce)) if is_spent or spend.order is self._order]
        for payment in dict.fromkeys(payment for spend in asked for payment in spend.payments):
            report = self._reports[payment.id] = look_up(self._backend, payment.id)
            if report.state == "confirmed":
                if not report.final and not (ledger.is_current and report.current):
                    raise _old_ledger(payment.id)
                self._note(nonce, _winner(self._backend, payment, report) if report.final else None, payment)
                return Sent(payment, report)
        if not saved or (is_spent or not ledger.has_chain) and self._state(saved.id) != "replaced":
            return saved_winner(book, nonce)
        if not ledger.is_watching:
            raise _old_ledger(saved.id)
        self._note(nonce, None, None)
        return None

    def _ask_about_word(self, payment_id: str) -> Sent | None:
        if self.may_be_paid_by(payment_id):
            lacked = replace(self._spends[-1].payment, id=payment_id, hex="", fee=0, nonce=0, expiry=0)
            return Sent(lacked, Report("confirmed"))
        if not self._ledger.is_watching:
            raise _old_ledger(payment_id)
        self._order.paid_by = None
        self._book.save()
        return None

    def _note(self, nonce: int, final: Winner | None, confirmed: Payment | None) -> None:
        """What is only a word ends once a ledger shows otherwise."""
        saved = self._book.winners.get(nonce)
        if final and final != saved:
            self._book.winners[nonce] = final
        elif saved and saved.id != (confirmed and confirmed.id):
            del self._book.winners[nonce]
        else:
            return
        self._book.save()

    def _state(self, payment_id: str) -> str:
        return self._reports.get(payment_id, Report("unknown")).state

    def _versions(self, nonce: int) -> list[Payment]:
        return [payment for spend in self._spends if spend.nonce == nonce for payment in spend.payments]

    def _is_replaced(self, spend: Spend) -> bool:
        """One alone may have lost to another of them, which nodes have forgotten."""
        return all(self._state(payment.id) == "replaced" for payment in self._versions(spend.nonce))

    def _knows(self, nonce: int) -> bool:
        """Whether the payment that has it is in the book. If not, a copy or a newer book has paid since."""
        states = (glance(self._backend, each).state for it in self._book.spends_with(nonce) for each in it.payments)
        return nonce in self._book.winners or any(state in (*HELD, "confirmed") for state in states)

    def _has_lost(self, spend: Spend) -> bool:
        """Whether the user's own node has shown that a final block gave its nonce to another order, and no more."""
        if not isinstance(self._backend, Node) or not all(map(self._knows, self._ledger.nonces_above(spend.nonce))):
            return False  # one of those may have paid this order
        if (saved := self._book.winners.get(spend.nonce)) and saved.by == "node":
            return True
        if not self._is_replaced(spend):
            return False
        reports = [self._reports[payment.id] for payment in self._versions(spend.nonce)]
        strangers = {rival for report in reports for rival in report.conflicts} - set(self._reports)
        rivals = (self._backend.transaction(rival) or {} for rival in strangers)
        return all(it.final for it in reports) and any(_is_other_order(it, spend.payment) for it in rivals)


def _is_other_order(rival: dict[str, Any], ours: Payment) -> bool:
    """A copy of the wallet may have bumped or cancelled the same one."""
    if rival.get("state") != "confirmed" or "payee" not in rival:
        return False
    return (rival["payee"], int(rival["amount"])) not in ((ours.payee, ours.amount), (ours.payer, 1))


def _old_ledger(payment_id: str) -> TimedOut:
    return TimedOut(f"a ledger that may be old can't say what has become of payment {payment_id}", "ledger-behind")
