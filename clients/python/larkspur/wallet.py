"""Pays each order once, through a node or through gateways, whatever they answer and whenever the program dies.

docs/shops-and-wallets/orders.md has the rules, which the command line and the TypeScript client share.
"""

import operator
import os
from contextlib import AbstractContextManager, ExitStack, suppress
from dataclasses import replace
from pathlib import Path

from . import doubt, fees
from .backend import Backend
from .errors import InDoubt, LarkspurError, NotPaid, Refused, not_signed
from .ledger_view import LedgerView
from .order_fate import OrderFate, forget_undone_outcomes, note_confirmations
from .orders import Order, Spend, Terms, terms_of
from .payment import SMALLEST, Key, Payment, this_minute
from .sending import check_may_win, judge, send
from .wallet_book import Book, open_book

LONGEST_ORDER_ID = 200


class Wallet:
    def __init__(
        self, key: Key, backend: Backend, *, network: str, file: str | os.PathLike[str], max_fee: int | None = None
    ):
        """`file` keeps what it has signed, but not the key. Calls on one file take turns. `max_fee` is a whole fee."""
        self._key, self._backend, self._network, self._max_fee = key, backend, network, max_fee
        self._file = Path(file).resolve()  # or saving would replace a link
        self._listed: set[str | None] = set()  # by `unfinished`. Another program may finish them before this one does.

    def pay(
        self, payee: str, amount: int, memo: str | bytes = b"", *, order: str | None = None, again: bool = False
    ) -> Payment:
        """Returns the payment once it is confirmed or on its way. After an error or a crash, make the same call again.

        `order` is your own id for it, which is paid once however often the call is made. Without one, it raises InDoubt
        while an equal order's payment is not yet confirmed. `again` then says that two are meant. It also raises that
        if a program died just as an equal call returned, until you have passed back what `unfinished` lists.
        """
        if order is not None and not (isinstance(order, str) and 0 < len(order.encode()) <= LONGEST_ORDER_ID):
            raise ValueError(f"order must be a string of 1 to {LONGEST_ORDER_ID} bytes")
        text = memo.encode() if isinstance(memo, str) else memoryview(memo).tobytes()
        terms = bytes.fromhex(payee).hex(), operator.index(amount), text
        with ExitStack() as returning, self._open() as book:
            self._doubt_refusals(book, order, terms)
            meant = self._named(book, order, terms) if order else self._unnamed(book, terms, again)
            is_new = not book.spends_of(meant)
            try:
                payment = self._carry_out(book, ledger := self._ledger(book), meant)
            except NotPaid:
                self._listed.discard(meant.id)
                raise
            except LarkspurError as error:
                error.may_travel |= bool(book.spends_of(meant))
                raise
            if is_new:
                meant.id = order
            newest = book.spends_of(meant)[-1]
            if not meant.finished or meant.may_be_unheard or newest.given_up:
                newest.given_up = False  # it was paid after all
                book.refusals = [it for it in book.refusals if not book.is_meant(it.spend, order, terms)]
                note_confirmations(self._backend, book, ledger)
                book.finish(meant, None if book.is_named(meant) else returning)
            self._listed.discard(meant.id)
        return payment

    def unfinished(self) -> list[Payment]:
        """What earlier calls left. Give each to `pay` again, by its payee, amount, memo and `order`."""
        with self._open() as book:
            book.keep_unheard_ids()
            left = [replace(spend.payment, order=spend.order.id) for spend in book.unfinished()]
            self._listed.update(payment.order for payment in left)
            return left

    def give_up(self, payment_id: str) -> None:
        """Lets an order that is in doubt be paid anew. Ask its payee first. One that is known to be paid stays so."""
        with self._open() as book:
            named = self._find(book, payment_id)
            if named.given_up:
                return
            order, ledger = named.order, self._ledger(book)
            confirmed = OrderFate(self._backend, book, ledger, order).confirmed
            if confirmed and terms_of(confirmed) == order.terms:
                return
            spends = book.spends_of(order)
            for spend in spends[:spends.index(named) + 1]:  # what the payee said of it says nothing of a newer attempt
                if not spend.given_up and not ledger.may_give_up(spend):
                    raise InDoubt(payment_id, "may still be confirmed, so it can't be given up yet")
                if not ledger.is_spent(spend):
                    ledger.check_clock(spend)
                spend.given_up = True
            if named is not spends[-1]:
                return book.save()
            book.finish(order)
            self._listed.discard(order.id)

    def mark_paid(self, payment_id: str) -> None:
        """Ends the doubt about an order whose payee has got this payment. `pay` then returns it."""
        with self._open() as book:
            spend, ledger = self._find(book, payment_id), self._ledger(book)
            order, named = spend.order, next(it for it in spend.signed if it.id == payment_id.strip().lower())
            known = OrderFate(self._backend, book, ledger, order).confirmed
            may_be_true = ledger.may_be_forgotten(book.spends_of(order)[-1]) and not ledger.is_beaten(spend)
            if terms_of(known or named) != order.terms or not (known or may_be_true):
                raise InDoubt(named.id, "is not in doubt, or is known not to have paid its order")
            if not known:
                spend.replacement = named if named in spend.refused else spend.replacement
                book.note_winner(order, named, by_word=True)
                book.save()

    def bump(self, payment_id: str, fee: int | None = None) -> Payment:
        """Pays the same order with the same nonce, and a higher fee."""
        with self._open() as book:
            spend = self._replaceable(book, payment_id)
            return check_may_win(self._backend, self._replace(book, spend, spend.payment, fee))

    def cancel(self, payment_id: str, fee: int | None = None) -> Payment:
        """Returns only once the chain has confirmed the payment that takes its place. Other calls go on meanwhile."""
        with self._open() as book:
            spend = self._replaceable(book, payment_id)
            if spend.is_cancelled:
                if OrderFate(self._backend, book, self._ledger(book), spend.order).confirmed == spend.newest:
                    return spend.newest
            cancellation = self._replace(book, spend, fees.cancelling(spend.payment), fee)
        winner = fees.wait_for_either(self._backend, spend.payment, cancellation)
        with self._open() as book:
            for each in book.spends:
                if each.replacement == cancellation:
                    each.order.outcome = None
                    if winner:
                        book.note_winner(each.order, winner)
            book.save()
        fees.check_cancelled(spend.payment, winner)
        self._listed.discard(spend.order.id)
        return cancellation

    def _open(self) -> AbstractContextManager[Book]:
        return open_book(self._file, self._key.public, self._network)

    def _ledger(self, book: Book) -> LedgerView:
        ledger = LedgerView(self._backend, book, self._key.public)
        forget_undone_outcomes(book, ledger)
        return ledger

    def _doubt_refusals(self, book: Book, name: str | None, terms: Terms) -> None:
        refusals = [
            it for it in book.refusals
            if book.is_meant(it.spend, name, terms)
            and not any(book.is_meant(later, name, terms) for later in book.successors_of(it))
        ]
        if refusals and (refusal := self._ledger(book).find_travelled(refusals)):
            book.readmit(refusal)
            book.save()

    @staticmethod
    def _named(book: Book, name: str, terms: Terms) -> Order:
        order = next((spend.order for spend in book.spends if spend.order.id == name), Order(terms, name))
        if order.terms != terms:
            raise not_signed(409, "other-terms", f"the order {name!r} has another payee, amount or memo")
        return order

    def _unnamed(self, book: Book, terms: Terms, again: bool) -> Order:
        """The order that a call without an id most likely means."""
        equal = [spend for order, spend in book.newest_spends().items() if order.terms == terms]
        unfinished = book.unfinished() + [spend for spend in equal if spend.given_up and not spend.is_cancelled]
        left = [spend.order for spend in equal if spend in unfinished or spend.order.id in self._listed]
        # A program that always sets `again` has no other way to say that an order is new.
        recent = [spend for spend in equal[-1:] if not (again and spend.is_over(this_minute()))]
        cancelled = [spend.order for spend in recent if not spend.order.finished or spend.order.may_be_unheard]
        for order in sorted(left, key=lambda each: (book.is_named(each), each.again)) + cancelled:
            is_listed, is_named = order.id in self._listed, book.is_named(order)
            if is_listed or (not is_named and (order.again or not again or order.may_be_unheard)):
                if is_named or (order.may_be_unheard and not is_listed):
                    book.keep_unheard_ids()
                    why = "is for an equal order, whose caller may have had no answer. This may be its retry or not"
                    advice = f"so first finish the order {order.id}, which `unfinished` lists"
                    raise InDoubt(book.spends_of(order)[-1].payment.id, f"{why}, {advice}")
                return order
        for spend in (it for it in book.unfinished() if it in equal and not book.is_named(it.order)):
            # Only `again` comes this far, and a program may set that in a retry.
            raise InDoubt(spend.payment.id, "is for an equal order that is unfinished. Finish that without `again`")
        live = [spend for spend in equal if not again and not spend.given_up and not spend.is_over(this_minute())]
        last = max(live, key=lambda spend: spend.nonce, default=None)
        if last and not self._is_confirmed(book, last.order):
            raise InDoubt(last.payment.id, "is for the same order, and may yet be confirmed")
        return Order(terms, again=again)

    def _is_confirmed(self, book: Book, order: Order) -> bool:
        ids = [payment.id for spend in reversed(book.spends_of(order)) for payment in spend.payments]
        return order.outcome in ids or any(self._backend.state(each) == "confirmed" for each in ids)

    def _carry_out(self, book: Book, ledger: LedgerView, order: Order) -> Payment:
        spend = book.newest_spends().get(order)
        if spend and ledger.is_open(spend) and not spend.is_cancelled and not spend.given_up:
            ledger.clear_the_way(spend.nonce)
            payment, state = ledger.send_again(spend)
            if state not in ("confirmed", "replaced"):
                judge(payment, state)
                return check_may_win(self._backend, payment) if spend.replacement else payment
        paid = spend and OrderFate(self._backend, book, ledger, order).payment()
        if paid:
            return paid
        name, nonce = order.id, ledger.free_nonce()
        while True:
            try:
                return self._sign(book, ledger, order, nonce)
            except Refused as refused:
                if ledger.has_chain or refused.may_travel or refused.code != "conflict":
                    raise
            # Without a chain, `pending_nonce` stops at the first payment that has expired.
            order.id, nonce = name, ledger.free_nonce(nonce + 1)

    def _sign(self, book: Book, ledger: LedgerView, order: Order, nonce: int) -> Payment:
        payee, amount, memo = order.terms
        for spend in reversed(book.spends_of(order)):
            if spend.nonce != nonce and not spend.given_up:
                why = "is over, and a new one would have another nonce. Ask the payee, and then call give_up"
                raise InDoubt(spend.payment.id, why)
        fee = fees.fee_for(quote := self._backend.fees(), SMALLEST + len(memo), self._max_fee)
        ledger.check_funds(nonce, amount + fee)
        for spend in ledger.underpriced(nonce, quote["min_fee"]):
            self._replace(book, spend, spend.payment, None)
            ledger.check_funds(nonce, amount + fee)
        ledger.clear_the_way(nonce)
        payment = self._key.sign(network=self._network, payee=payee, amount=amount, memo=memo, nonce=nonce, fee=fee)
        book.prune(ledger.next_nonce, ledger.minute)
        order.id, order.finished, order.outcome = order.id or payment.id, False, None
        book.forget_winner(nonce)  # whatever was seen, it is said to be unspent
        book.refusals = [it for it in book.refusals if it.spend.payment.id != payment.id]
        book.spends.append(Spend(order, payment))
        book.save()
        try:
            return judge(payment, send(self._backend, payment, replace=False, is_new=True))
        except Refused as refused:
            if not refused.may_travel:
                book.refuse_newest()
                book.save()
            ledger.check_height(refused)
            raise

    @staticmethod
    def _find(book: Book, payment_id: str) -> Spend:
        for spend in book.spends:
            if any(payment.id == payment_id.strip().lower() for payment in spend.signed):
                return spend
        raise ValueError("the wallet has no such payment")

    def _replaceable(self, book: Book, payment_id: str) -> Spend:
        named = self._find(book, payment_id)
        spend = book.holders()[named.nonce]
        if spend.order is not named.order or spend.given_up:
            raise fees.TooLate(f"payment {payment_id} was given up, or another order has its nonce")
        return spend

    def _replace(self, book: Book, spend: Spend, terms: Payment, fee: int | None) -> Payment:
        ledger, saved = self._ledger(book), spend.replacement

        def save(replacement: Payment) -> None:
            ledger.check_funds(spend.nonce, replacement.amount + replacement.fee)
            spend.replacement, spend.order.outcome = replacement, None
            book.save()

        try:
            ledger.clear_the_way(spend.nonce)
        except LarkspurError:
            if terms is spend.payment:  # a cancellation is worth sending behind a gap, which a later order may fill
                raise
        try:
            return fees.send_rival(
                self._backend, self._key, spend.payment, terms, save, saved, fee, self._max_fee, checks_funds=False
            )
        except (InDoubt, fees.TooLate):
            with suppress(LarkspurError):
                OrderFate(self._backend, book, ledger, spend.order)  # which saves what has won
            raise
        except Refused as refused:
            if spend.replacement is not saved and not doubt.may_travel(spend.newest.id, refused.code):
                spend.refused, spend.replacement = tuple(dict.fromkeys([*spend.refused, spend.newest])), saved
                book.save()
            ledger.check_height(refused)
            raise
