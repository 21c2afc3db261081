"""Pays each order once, through a node or through gateways, whatever they answer and whenever the program dies.

docs/shops-and-wallets/orders.md has the rules, which the command line and the TypeScript client share.
"""

import operator
import os
import re
from contextlib import AbstractContextManager, suppress
from dataclasses import replace
from pathlib import Path

from . import fees
from .backend import Backend
from .errors import InDoubt, LarkspurError, NotPaid, Refused, not_signed
from .ledger_view import LedgerView
from .node import Node
from .order_fate import OrderFate, note_final_payments, saved_winner
from .orders import Order, Spend, Terms, Winner, terms_of
from .payment import SMALLEST, Key, Payment, doubts_our_clock, this_minute
from .sending import SETTLED, Sent, check_may_win, judge, send
from .wallet_book import Book, open_book

LONGEST_ORDER_ID = 200


class Wallet:
    def __init__(
        self, key: Key, backend: Backend, *, network: str, file: str | os.PathLike[str], max_fee: int | None = None
    ):
        """`file` keeps what it has signed, but not the key. Calls on one file take turns. `max_fee` is a whole fee."""
        self._key, self._backend, self._network, self._max_fee = key, backend, network, max_fee
        self._file = Path(file).resolve()  # or saving would replace a link

    def pay(self, payee: str, amount: int, memo: str | bytes = b"", *, order: str) -> Payment:
        """Returns the payment once it is confirmed or on its way. After an error or a crash, make the same call again.

        `order` is your own id for it, which is paid once however often the call is made.
        """
        if not (isinstance(order, str) and 0 < len(order.encode()) <= LONGEST_ORDER_ID):
            raise ValueError(f"order must be your id for this payment, a string of 1 to {LONGEST_ORDER_ID} bytes")
        text = memo.encode() if isinstance(memo, str) else memoryview(memo).tobytes()
        with self._open() as book:
            meant = _order_named(book, order, (bytes.fromhex(payee).hex(), operator.index(amount), text))
            try:
                sent = _proven(book, meant) or self._carry_out(book, meant)
            except NotPaid:
                _finish(book, meant)
                raise
            except LarkspurError as error:
                error.may_travel |= bool(book.spends_of(meant))
                raise
            _finish(book, meant)
            return _receipt(book, meant, sent)

    def unfinished(self) -> list[Payment]:
        """What errors and crashes have left. Give each to `pay` again, by its payee, amount, memo and `order`."""
        with self._open() as book:
            newest = book.newest_spends().items()
            return [replace(spend.payment, order=order.id) for order, spend in newest if not order.finished]

    def give_up(self, payment_id: str) -> None:
        """Lets an order that is in doubt be paid anew. Ask its payee first. One that is known to be paid stays so."""
        with self._open() as book:
            named, _ = _find(book, payment_id)
            if named.given_up or self._fate(book, named.order, ledger := self._ledger(book)).paid:
                return
            spends = book.spends_of(named.order)
            for spend in spends[:spends.index(named) + 1]:  # what the payee said of it says nothing of a newer attempt
                if not spend.given_up and not ledger.may_give_up(spend):
                    raise InDoubt(payment_id, "may still be confirmed, so it can't be given up yet")
                if not ledger.is_spent(spend):
                    ledger.check_clock(spend)
                spend.given_up = True
            named.order.finished |= named is spends[-1]
            book.save()

    def mark_paid(self, payment_id: str, *, order: str | None = None) -> None:
        """Ends the doubt about an order whose payee has got this payment. `pay` then returns it.

        Name the `order` if the book may lack the payment, as a restored backup lacks a later bump.
        """
        if not re.fullmatch("[0-9a-f]{64}", payment_id := payment_id.strip().lower()):
            raise ValueError("a payment's id must be 64 hex digits")
        with self._open() as book:
            orders = {each.id: each for each in book.newest_spends()}
            if not (meant := _find(book, payment_id)[0].order if order is None else orders.get(order)):
                raise ValueError("the wallet has no such payment or order")
            if (fate := self._fate(book, meant, self._ledger(book))).paid and fate.confirmed:
                return
            own = book.find(payment_id)
            if own and (own[0].order, terms_of(own[1])) == (meant, meant.terms) and fate.may_be_forgotten(own[0]):
                book.winners[own[0].nonce] = Winner(payment_id, "payee")
            elif fate.may_be_paid_by(payment_id):
                for other in (each for each in orders.values() if each.paid_by == payment_id):
                    other.paid_by = None
                meant.paid_by = payment_id
            else:
                raise InDoubt(payment_id, "is not in doubt, or is known not to have paid its order")
            book.save()

    def bump(self, payment_id: str, fee: int | None = None) -> Payment:
        """Pays the same order with the same nonce, and a higher fee."""
        with self._open() as book:
            spend = _replaceable(book, payment_id)
            sent = self._replace(book, spend, spend.payment, fee)
            return _receipt(book, spend.order, check_may_win(self._backend, sent))

    def cancel(self, payment_id: str, fee: int | None = None) -> Payment:
        """Returns only once the chain has confirmed the payment that takes its place. Other calls go on meanwhile."""
        with self._open() as book:
            spend = _replaceable(book, payment_id)
            if spend.is_cancelled and (won := self._fate(book, spend.order, self._ledger(book)).confirmed):
                if won.payment == spend.newest:
                    _finish(book, spend.order)
                    return _receipt(book, spend.order, won)
            cancellation = self._replace(book, spend, fees.cancelling(spend.payment), fee).payment
        won = fees.wait_for_either(self._backend, spend.payment, cancellation)
        with self._open() as book:
            order = _find(book, cancellation.id)[0].order
            with suppress(LarkspurError):
                self._fate(book, order, self._ledger(book))  # which saves what is final
            cancelled = fees.demand_cancelled(spend.payment, won)
            _finish(book, order)
            return _receipt(book, order, cancelled)

    def _open(self) -> AbstractContextManager[Book]:
        return open_book(self._file, self._key.public, self._network)

    def _ledger(self, book: Book) -> LedgerView:
        return LedgerView(self._backend, book, self._key.public)

    def _fate(self, book: Book, order: Order, ledger: LedgerView) -> OrderFate:
        return OrderFate(self._backend, book, ledger, order)

    def _carry_out(self, book: Book, order: Order) -> Sent:
        spend = book.newest_spends().get(order)
        if spend and spend.struck_out and spend.nonce not in book.holders():
            spend.struck_out = False
            book.save()
        ledger = self._ledger(book)
        if spend and ledger.is_open(spend) and spend.wanted and not spend.is_cancelled:
            ledger.clear_the_way(spend.nonce)
            if (sent := self._send(book, ledger, spend)).report.state not in SETTLED:
                return check_may_win(self._backend, judge(sent)) if spend.replacement else judge(sent)
        if (fate := self._fate(book, order, ledger)).paid:
            return fate.paid
        lost = fate.demand_unpaid() if spend else []
        return judge(self._send(book, ledger, self._sign(book, ledger, order, lost), is_new=True))

    def _sign(self, book: Book, ledger: LedgerView, order: Order, lost: list[Spend]) -> Spend:
        (payee, amount, memo), nonce = order.terms, ledger.free_nonce()
        for spend in reversed(book.spends_of(order)):
            if spend.nonce != nonce and not spend.given_up and spend not in lost:
                why = "is over, and a new one would have another nonce. Ask the payee, and then call give_up"
                raise InDoubt(spend.payment.id, why)
        self._check_node()
        fee = fees.fee_for(quote := self._backend.fees(), SMALLEST + len(memo), self._max_fee)
        ledger.check_funds(nonce, amount + fee)
        for spend in ledger.underpriced(nonce, quote["min_fee"]):
            self._replace(book, spend, spend.payment, None)
            ledger.check_funds(nonce, amount + fee)
        ledger.clear_the_way(nonce)
        payment = self._key.sign(network=self._network, payee=payee, amount=amount, memo=memo, nonce=nonce, fee=fee)
        note_final_payments(self._backend, book, ledger)
        book.winners.pop(nonce, None)  # whatever was said, the ledger has it unspent
        for spend in lost:
            spend.given_up = True
        book.spends.append(Spend(order, payment))
        order.finished = False
        book.save()
        return book.spends[-1]

    def _check_node(self) -> None:
        """A refused payment holds its nonce until it expires. A proxy may not pass the question on."""
        status = {}
        with suppress(LarkspurError):
            if isinstance(self._backend, Node):
                status = self._backend.request("GET", "/v1/status", timeout=0)
        if status.get("network", self._network) != self._network:
            raise not_signed(422, "wrong-network", f"the node is on the network {status['network']}")
        if doubts_our_clock(status):
            raise not_signed(422, "bad-expiry", "the node's time is far from this machine's. Check the clock")

    def _send(self, book: Book, ledger: LedgerView, spend: Spend, is_new: bool = False) -> Sent:
        """No refusal ends it. If the least fee has risen above it before it got out, it is bumped."""
        try:
            if is_new:
                return send(self._backend, spend.payment, replace=False, is_new=True)
            return ledger.send_again(spend)
        except Refused as refused:
            ledger.check_height(refused)
            if refused.code != "fee-too-low" or not ledger.needs_bump(spend, self._backend.fees()["min_fee"]):
                raise
        return self._replace(book, spend, spend.payment, None)

    def _replace(self, book: Book, spend: Spend, terms: Payment, fee: int | None) -> Sent:
        ledger = self._ledger(book)

        def save(replacement: Payment) -> None:
            ledger.check_funds(spend.nonce, replacement.amount + replacement.fee)
            spend.replacement = replacement
            book.save()

        try:
            ledger.clear_the_way(spend.nonce)
        except LarkspurError:
            if terms is spend.payment:  # a cancellation is worth sending behind a gap, which a later order may fill
                raise
        try:
            return fees.send_rival(self._backend, self._key, spend.payment, terms, save, spend.replacement, fee,
                                   self._max_fee, checks_funds=False)
        except (InDoubt, fees.TooLate):
            with suppress(LarkspurError):
                self._fate(book, spend.order, ledger)  # which saves what is final
            raise
        except Refused as refused:
            refused.may_travel |= spend.replacement is not None
            ledger.check_height(refused)
            raise


def _order_named(book: Book, name: str, terms: Terms) -> Order:
    if known := next((spend.order for spend in book.spends if spend.order.id == name), None):
        if known.terms != terms:
            raise not_signed(409, "other-terms", f"the order {name!r} has another payee, amount or memo")
        return known
    # An older release left it with no id, so this call may be its retry.
    for spend in (each for each in book.spends if each.order.id == each.payment.id and each.order.terms == terms):
        if not spend.order.finished or (spend.struck_out and not spend.is_over(this_minute())):
            why = "is for an equal order that has no id of yours, and this may be its retry"
            raise InDoubt(spend.payment.id, f"{why}. First finish that order, whose id is {spend.order.id}")
    return Order(name, terms)


def _proven(book: Book, order: Order) -> Sent | None:
    """Its payment, if the user's own node has shown it in a final block."""
    for spend in book.spends_of(order):
        winner = book.winners.get(spend.nonce)
        if winner and winner.by == "node" and (won := saved_winner(book, spend.nonce)):
            if won.payment in spend.payments and terms_of(won.payment) == order.terms:
                return won
    return None


def _finish(book: Book, order: Order) -> None:
    if not order.finished:
        order.finished = True
        book.save()


def _receipt(book: Book, order: Order, sent: Sent) -> Payment:
    payment, report = sent
    rivals = (each for spend in book.spends_of(order) if not spend.given_up for each in spend.payments)
    ids = [] if report.final else [each.id for each in rivals if terms_of(each) == order.terms]
    versions = tuple(dict.fromkeys([payment.id, *ids]))
    return replace(
        payment, order=order.id, state=report.state, versions=versions, final=report.final,
        reported_by=report.reported_by,
    )


def _find(book: Book, payment_id: str) -> tuple[Spend, Payment]:
    if found := book.find(payment_id.strip().lower()):
        return found
    raise ValueError("the wallet has no such payment")


def _replaceable(book: Book, payment_id: str) -> Spend:
    named, _ = _find(book, payment_id)
    spend = book.holders().get(named.nonce)
    if not spend or spend.order is not named.order or spend.given_up:
        raise fees.TooLate(f"payment {payment_id} was given up, or another order has its nonce")
    return spend
