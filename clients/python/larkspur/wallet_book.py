"""A wallet's orders, and the file that keeps them.

An order that has an id is kept for ever. Format 1 had only `spends`. Later ones lack that member, so that its clients
refuse them, and don't erase what they can't read.
"""

import fcntl
import json
import os
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from .handover import Handover
from .orders import WITHDRAWN, Order, Refusal, Spend, Terms, terms_of
from .payment import Payment, this_minute

FORMAT = 2
RECORD_MINUTES = 70  # for which a node may still know a payment that is over


def _sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _read_format_1(saved: list[dict[str, Any]]) -> Iterator[Spend]:
    unfinished: dict[Terms, Order] = {}
    for each in saved:
        payment = Payment.from_hex(each["payment"])
        order = Order(terms_of(payment), payment.id, again=True, finished=each["finished"] is True)
        order = order if order.finished else unfinished.setdefault(order.terms, order)
        yield Spend(order, payment, each["replacement"] and Payment.from_hex(each["replacement"]))


def _read(saved: dict[str, Any]) -> Iterator[Spend]:
    if "format" not in saved:
        yield from _read_format_1(saved["spends"])
        return
    if saved["format"] != FORMAT:
        raise ValueError("a newer client has written it")
    orders: dict[str, Order] = {}
    for each in saved["signed"]:
        payment = Payment.from_hex(each["payment"])
        order = Order(terms_of(payment), each["order"], each["again"], each["finished"], each["outcome"])
        order.by_word = each.get("by_word", False)
        order = order if order.id is None else orders.setdefault(order.id, order)
        replacement = each["replacement"] and Payment.from_hex(each["replacement"])
        refused = tuple(map(Payment.from_hex, each.get("refused", [])))
        yield Spend(order, payment, replacement, each["given_up"], refused)


def _read_refusal(saved: dict[str, Any]) -> Refusal:
    payment = Payment.from_hex(saved["payment"])
    return Refusal(Spend(Order(terms_of(payment), saved["order"], saved["again"]), payment), saved["place"])


class Book:
    def __init__(self, file: Path, payer: str, network: str):
        """It stops at what it can't read, since an overlooked payment might be made twice."""
        self._file = file
        try:
            saved = json.loads(file.read_bytes()) if file.exists() else {"spends": []}
            self.spends = list(_read(saved))
            """In the order of their signing."""
            self.refusals = list(map(_read_refusal, saved.get("refused", [])))
            minute = this_minute()
            for spend in self.spends:
                is_history = spend.order.finished and spend.is_over(minute)
                for payment in spend.payments:
                    if (payment.payer, payment.network) != (payer, network) or not (is_history or payment.is_signed()):
                        raise ValueError("it has a payment of another key or network, or one that was changed")
        except (ValueError, LookupError, TypeError) as why:
            raise ValueError(
                f"cannot read {file}: {why!r}. Without it the wallet could pay twice, so mend it"
            ) from None
        unnamed = {None, *(spend.payment.id for spend in self.spends)}
        for order, spend in self.newest_spends().items():
            if order.finished and order.id in unnamed and Handover(file, spend.payment).was_cut_short():
                order.id, order.may_be_unheard = order.id or spend.payment.id, True

    def spends_of(self, order: Order) -> list[Spend]:
        return [spend for spend in self.spends if spend.order is order]

    def is_named(self, order: Order) -> bool:
        """Whether its id is its caller's."""
        return order.id not in (None, *(spend.payment.id for spend in self.spends_of(order)))

    def newest_spends(self) -> dict[Order, Spend]:
        """The oldest order first."""
        return {spend.order: spend for spend in self.spends}

    def holders(self) -> dict[int, Spend]:
        """Each nonce belongs to the spend that was signed last."""
        return {spend.nonce: spend for spend in self.spends}

    def rivals_of(self, spend: Spend) -> list[Spend]:
        """Other orders' uses of its nonce."""
        return [other for other in self.spends if other.nonce == spend.nonce and other.order is not spend.order]

    def forget_winner(self, nonce: int) -> None:
        for spend in self.spends:
            if spend.nonce == nonce and spend.has_won:
                spend.order.outcome = None

    def note_winner(self, order: Order, payment: Payment, *, by_word: bool = False) -> None:
        """A nonce has only one. The next save keeps it."""
        self.forget_winner(payment.nonce)
        order.outcome, order.by_word = payment.id, by_word

    def unfinished(self) -> list[Spend]:
        """The newest of each order that is not cancelled, and whose caller may have had no answer."""
        return [
            spend
            for order, spend in self.newest_spends().items()
            if (not order.finished or order.may_be_unheard)
            and not (spend.is_cancelled and order.outcome in (spend.newest.id, WITHDRAWN))
        ]

    def refuse_newest(self) -> None:
        spend = self.spends.pop()
        self.refusals.append(Refusal(spend, sum(other.nonce == spend.nonce for other in self.spends)))

    def successors_of(self, refusal: Refusal) -> list[Spend]:
        """Those that have taken its nonce since."""
        return [spend for spend in self.spends if spend.nonce == refusal.spend.nonce][refusal.place:]

    def is_meant(self, spend: Spend, name: str | None, terms: Terms) -> bool:
        """Whether a call with this id, or none, may be for its order."""
        if name:
            return spend.order.id == name
        unnamed = spend.payment.id, *(other.payment.id for other in self.spends)
        return spend.order.terms == terms and spend.order.id in unnamed

    def readmit(self, refusal: Refusal) -> None:
        """As if it had had no answer. The next save keeps it."""
        spend, later = refusal.spend, self.successors_of(refusal)
        spend.order = next((other.order for other in self.spends if other.order.id == spend.order.id), spend.order)
        self.spends.insert(self.spends.index(later[0]) if later else len(self.spends), spend)
        self.refusals.remove(refusal)

    def keep_unheard_ids(self) -> None:
        """Before a caller is told one. It must name its order even after the doubt has lapsed."""
        if any(spend.order.may_be_unheard for spend in self.spends):
            self.save()

    def prune(self, next_nonce: int, minute: int) -> None:
        """Forgets the orders that no call can name, and that say nothing of a nonce which still matters."""
        self.refusals = [
            it for it in self.refusals if not (it.spend.is_over(minute - RECORD_MINUTES) and self.successors_of(it))
        ]
        uses = Counter(spend.nonce for spend in self.spends)
        end = min(next_nonce, max(uses, default=0))
        uses.update(refusal.spend.nonce for refusal in self.refusals)
        self.spends = [
            spend
            for spend in self.spends
            if spend.order.id or spend.nonce >= end or uses[spend.nonce] > 1 or not spend.is_over(minute)
        ]

    def save(self) -> None:
        with open(os.open(f"{self._file}.new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as draft:
            draft.write(self._text())
            draft.flush()
            os.fsync(draft.fileno())
        os.replace(f"{self._file}.new", self._file)
        _sync_folder(self._file.parent)

    def finish(self, order: Order, returning: ExitStack | None = None) -> None:
        """A call's last step. An error invites a retry, so there is none once the next call would find it finished.

        `returning` ends as the call returns, if it matters whether its caller hears.
        """
        handover = Handover(self._file, self.spends_of(order)[-1].payment)
        if returning:
            returning.enter_context(handover.around_last_save())
        order.finished = True
        try:
            self.save()
        except OSError:
            if self._file.read_text() != self._text():
                raise
        if not returning:
            handover.end()

    def _text(self) -> str:
        signed = [
            {
                "order": spend.order.id,
                "again": spend.order.again,
                "finished": spend.order.finished,
                "outcome": spend.order.outcome,
                "payment": spend.payment.hex,
                "replacement": spend.replacement and spend.replacement.hex,
                "given_up": spend.given_up,
            }
            | ({"by_word": True} if spend.order.by_word else {})
            | ({"refused": [payment.hex for payment in spend.refused]} if spend.refused else {})
            for spend in self.spends
        ]
        refused = [
            {"order": spend.order.id, "again": spend.order.again, "payment": spend.payment.hex, "place": refusal.place}
            for refusal in self.refusals
            for spend in [refusal.spend]
        ]
        return json.dumps({"format": FORMAT, "signed": signed} | ({"refused": refused} if refused else {}))


@contextmanager
def open_book(file: Path, payer: str, network: str) -> Iterator[Book]:
    """Waits for its turn."""
    with open(f"{file}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        try:
            _sync_folder(file.parent)  # the last writer may have died before it did
            yield Book(file, payer, network)
        finally:
            fcntl.flock(lock, fcntl.LOCK_UN)  # a process that was forked meanwhile has the descriptor too
