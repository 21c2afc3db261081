"""Pays each order once, through a node or through gateways, whatever they answer and whenever the program dies.

An *order* is a payee, an amount and a memo. Its payment is saved before it is sent, and is *unfinished* until a call
returns it. While it is, the order is signed again only with the same nonce, so no chain can confirm it twice. Only the
wallet's own clock says that a payment is over.
"""

import os
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path

from . import doubt, fees
from .backend import Backend
from .errors import InDoubt, LarkspurError, Refused
from .payment import SMALLEST, Key, Payment
from .wallet_book import Book, Spend, open_book, order_of, this_minute


def _not_signed(code: str, detail: str) -> Refused:
    return Refused({"status": 422, "code": code, "detail": f"{detail}; nothing was signed"})


class Wallet:
    def __init__(
        self, key: Key, backend: Backend, *, network: str, file: str | os.PathLike[str], max_fee: int | None = None
    ):
        """`file` keeps what it has signed, but not the key. Calls on one file take turns. `max_fee` is a whole fee."""
        self._key, self._backend, self._network, self._max_fee = key, backend, network, max_fee
        self._file = Path(file).resolve()  # or saving would replace a link

    def pay(self, payee: str, amount: int, memo: str | bytes = b"", *, again: bool = False) -> Payment:
        """Returns the payment once it is on its way. After an error or a crash, make the same call again.

        It raises InDoubt if the same order's last payment is not yet confirmed. `again` says that two are meant.
        """
        order = payee.lower(), amount, memo.encode() if isinstance(memo, str) else memo
        with self._open() as book:
            same = [spend for spend in book.spends if order_of(spend.payment) == order]
            attempts = [spend for spend in same if not spend.finished]
            for spend in () if attempts or again else same:
                if not spend.is_over(this_minute()) and not self._confirmed(spend.replacement, spend.payment):
                    raise InDoubt(spend.payment.id, "is for the same order, and may yet be confirmed")
            try:
                payment = self._resume(attempts) or self._pay_anew(book, order, attempts)
            except LarkspurError as error:
                error.may_travel |= bool(attempts)
                raise
            self._finish(book, payment)
            return payment

    def unfinished(self) -> list[Payment]:
        """What earlier calls left. Give each to `pay` again, by its payee, amount and memo."""
        with self._open() as book:
            return list(
                {order_of(spend.payment): spend.payment for spend in book.spends if not spend.finished}.values()
            )

    def give_up(self, payment_id: str) -> None:
        """Lets an order that is in doubt be paid anew. Ask its payee first."""
        with self._open() as book:
            payment = self._find(book, payment_id).payment
            if not all(
                spend.is_over(this_minute()) for spend in book.spends if order_of(spend.payment) == order_of(payment)
            ):
                raise InDoubt(payment_id, "may still be confirmed, so it can't be given up yet")
            self._finish(book, payment)

    def bump(self, payment_id: str, fee: int | None = None) -> Payment:
        """Pays the same order with the same nonce, and a higher fee."""
        with self._open() as book:
            return self._replace(book, payment_id, fees.bump, fee)

    def cancel(self, payment_id: str, fee: int | None = None) -> Payment:
        """Returns only once the chain has confirmed the payment that takes its place."""
        with self._open() as book:
            return self._replace(book, payment_id, fees.cancel, fee)

    def _open(self) -> AbstractContextManager[Book]:
        return open_book(self._file, self._key.public, self._network)

    @staticmethod
    def _find(book: Book, payment_id: str) -> Spend:
        for spend in book.spends:
            if payment_id.lower() in (spend.payment.id, (spend.replacement or spend.payment).id):
                return spend
        raise ValueError("the wallet has no such payment")

    @staticmethod
    def _finish(book: Book, payment: Payment) -> None:
        for spend in book.spends:
            spend.finished |= order_of(spend.payment) == order_of(payment)
        book.save()

    def _replace(self, book: Book, payment_id: str, how: Callable[..., Payment], fee: int | None) -> Payment:
        spend = self._find(book, payment_id)

        def save(replacement: Payment | None) -> None:
            spend.replacement = replacement
            book.save()

        saved = spend.replacement
        try:
            replacement = how(
                self._backend, self._key, spend.payment, save=save, saved=saved, fee=fee, max_fee=self._max_fee
            )
        except Refused as refused:
            if spend.replacement and not doubt.may_travel(spend.replacement.id, refused.code):
                save(saved)
            raise
        self._finish(book, spend.payment)
        return replacement

    def _confirmed(self, *payments: Payment | None) -> Payment | None:
        return next((each for each in payments if each and self._backend.state(each.id) == "confirmed"), None)

    def _resume(self, attempts: list[Spend]) -> Payment | None:
        if confirmed := self._confirmed(*(payment for spend in attempts for payment in spend.versions)):
            return confirmed
        if not attempts or attempts[-1].is_over(this_minute()):
            return None
        spend = attempts[-1]
        if spend.replacement not in (None, spend.versions[0]):
            raise InDoubt(spend.payment.id, "is being cancelled; finish that first")
        self._send_again(spend)
        return spend.versions[0]

    def _send_again(self, spend: Spend) -> None:
        newest = spend.replacement or spend.payment
        state = self._backend.state(newest.id)
        if state == "replaced":
            raise InDoubt(
                spend.payment.id, "has lost its nonce to another, but a reorganisation could still confirm it"
            )
        if state not in ("seen", "confirmed"):
            self._backend.submit(newest, replace=spend.replacement is not None)

    def _pay_anew(self, book: Book, order: tuple[str, int, bytes], attempts: list[Spend]) -> Payment:
        payee, amount, memo = order
        fee = fees.fee_for(self._backend.fees(), SMALLEST + len(memo), self._max_fee)
        minute, account = this_minute(), self._backend.account(self._key.public)
        # A ledger that is catching up may not have come to the block that spent a nonce.
        live = [spend for spend in book.spends if not (account.get("watching") and spend.is_over(minute))]
        book.spends = [spend for spend in book.spends if spend in live or not spend.finished]
        holders, nonce = {spend.payment.nonce: spend for spend in live}, account["next_nonce"]
        while nonce in holders:
            nonce += 1
        for spend in attempts:
            if spend.payment.nonce != nonce:
                raise InDoubt(
                    spend.payment.id, "is over, and may have been confirmed. Ask the payee, and then call give_up"
                )
        if "watching" in account:  # there is a chain, which takes nonces in order
            self._clear_the_way(
                [holders[each] for each in range(account["next_nonce"], nonce)], account["balance"] - amount - fee
            )
        spend = Spend(
            self._key.sign(network=self._network, payee=payee, amount=amount, memo=memo, nonce=nonce, fee=fee)
        )
        book.spends.append(spend)
        book.save()
        try:
            self._backend.submit(spend.payment)
        except Refused as refused:
            if not refused.may_travel:
                book.spends.remove(spend)
                book.save()
            raise
        return spend.payment

    def _clear_the_way(self, earlier: list[Spend], spare: int) -> None:
        """A payment that gateways refuse holds its nonce until it expires. So none is signed that they would."""
        newest = [spend.replacement or spend.payment for spend in earlier]
        if sum(payment.amount + payment.fee for payment in newest) > spare:
            raise _not_signed("unfunded", "the balance does not cover this payment and those before it")
        for spend in earlier:
            if spend.expiry <= this_minute():
                raise _not_signed(
                    "nonce-held", f"payment {spend.payment.id} has expired, and its nonce is not free yet"
                )
            if not spend.finished:
                self._send_again(spend)
