"""What has become of an order that has nothing to send.

It is paid only if its payment was seen to be confirmed. A spent nonce shows nothing: anything may have spent it.
"""

from .backend import Backend
from .errors import InDoubt, NotPaid, TimedOut
from .ledger_view import LedgerView
from .orders import REPLACED, WITHDRAWN, Order, terms_of
from .payment import Payment
from .sending import HELD, is_firmly, is_plainly_confirmed, is_trusted, judge, was_undone
from .wallet_book import Book


def forget_undone_outcomes(book: Book, ledger: LedgerView) -> None:
    """A reorganisation has opened their nonces again, and anything may spend those now."""
    undone = [spend.order for spend in book.spends if spend.order.outcome and ledger.is_open(spend)]
    if undone and ledger.is_watching:
        for order in undone:
            order.outcome = None
        book.save()


def note_confirmations(backend: Backend, book: Book, ledger: LedgerView) -> None:
    """Of earlier orders that a call may name again, while nodes still know. The book's next save keeps them."""
    for spend in reversed(book.spends) if ledger.is_current else ():
        is_wanted = spend.order.id and not spend.order.outcome and not spend.is_cancelled
        if is_wanted and ledger.is_spent(spend) and ledger.is_holder(spend):
            winner = next((it for it in spend.payments if is_plainly_confirmed(backend, it)), None)
            if not winner:
                return  # older ones are even less likely to be known
            book.note_winner(spend.order, winner)


class OrderFate:
    def __init__(self, backend: Backend, book: Book, ledger: LedgerView, order: Order):
        """Asks about its payments and their rivals, and saves what it learns, since nodes soon forget."""
        self._backend = backend
        self._book, self._ledger, self._order, self._spends = book, ledger, order, book.spends_of(order)
        self._spend = self._spends[-1]
        for refused in self._spend.refused if ledger.is_spent(self._spend) else ():
            if backend.state(refused.id) == "confirmed":
                self._demand_right_to_note(order, refused)
                self._spend.replacement = refused
        payments = {payment.id: payment for spend in reversed(self._spends) for payment in spend.payments}
        self._states: dict[str, str] = {}
        for payment in payments.values():
            self._states[payment.id] = backend.state(payment.id)
            if self._states[payment.id] == "confirmed":
                self._note_winner(order, payment)
                self.confirmed: Payment | None = payment
                """It may be the cancellation."""
                return
        for rival in (rival for spend in self._spends if ledger.is_spent(spend) for rival in book.rivals_of(spend)):
            if winner := next((it for it in rival.payments if backend.state(it.id) == "confirmed"), None):
                self._note_winner(rival.order, winner)
        noted = payments.get(order.outcome or "")
        is_undone = ledger.is_watching and not ledger.is_spent(self._spend)  # by a reorganisation
        # One that is replaced may have lost to another of them, which nodes have forgotten.
        if all(self._states[payment.id] == "replaced" for payment in self._spend.payments):
            self._note(REPLACED)
        elif noted and (is_undone or self._states[noted.id] == "replaced"):
            self._note(None)
        elif noted and ledger.has_chain and not ledger.is_spent(self._spend):
            why = "was confirmed, but a ledger that may be old has its nonce unspent"
            raise TimedOut(f"payment {noted.id} {why}", "ledger-behind")
        elif noted and not order.by_word and was_undone(backend, noted):
            self._note(None)
        self.confirmed = payments.get(order.outcome or "")

    def payment(self) -> Payment | None:
        """The one that paid it, or None if it is to be signed again."""
        spend, ledger, first = self._spend, self._ledger, self._spend.payment.id
        if self.confirmed and terms_of(self.confirmed) == self._order.terms:
            return self.confirmed
        if is_dead := not self.confirmed and ledger.is_dead(spend):
            ledger.check_clock(spend)
        if is_dead and spend.is_cancelled:
            self._note(WITHDRAWN)
        if spend.is_cancelled and (self.confirmed or spend.given_up or self._order.outcome == WITHDRAWN):
            raise NotPaid(f"payment {first} was cancelled. To pay after all, make a new order")
        if is_dead or spend.given_up:
            return None
        if ledger.is_spent(spend) and self._states[spend.newest.id] in HELD and not spend.is_over(ledger.minute):
            raise TimedOut(f"the nonce of payment {first} is said to be spent, and it is not yet known on what")
        if ledger.may_give_up(spend):
            advice = f"Ask the payee, and then call {'mark_paid or ' * ledger.may_be_forgotten(spend)}give_up"
            raise InDoubt(first, f"can no longer be made, and it is unknown whether it was. {advice}")
        if spend.is_cancelled:
            raise InDoubt(first, "is being cancelled; finish that first")
        judge(spend.newest, self._states[spend.newest.id])
        raise InDoubt(first, "may have been confirmed, since its nonce is said to be spent")

    def _demand_right_to_note(self, order: Order, winner: Payment) -> None:
        """On any branch, a live payment with no rival is at worst on its way."""
        versions = sum(len(it.signed) for it in self._book.spends if it.nonce == winner.nonce)
        if versions > 1 or order.outcome == REPLACED or winner.expiry <= self._ledger.minute:
            self._demand_current_ledger(not is_trusted(self._backend) or is_firmly(self._backend, winner, "confirmed"))

    def _demand_current_ledger(self, is_firm: bool = True) -> None:
        """An old one may be on a lost branch. So it overrules no outcome, and names no winner among rivals."""
        if not (self._ledger.is_current and is_firm):
            why = f"a ledger that may be old can't say what has become of payment {self._spend.payment.id}"
            raise TimedOut(why, "ledger-behind")

    def _note_winner(self, order: Order, payment: Payment) -> None:
        if order.outcome != payment.id or order.by_word:
            self._demand_right_to_note(order, payment)
            self._book.note_winner(order, payment)
            self._book.save()

    def _note(self, outcome: str | None) -> None:
        if self._order.outcome != outcome:
            if not self._order.by_word and any(spend.has_won for spend in self._spends):
                self._demand_current_ledger()
            self._order.outcome = outcome
            self._book.save()
