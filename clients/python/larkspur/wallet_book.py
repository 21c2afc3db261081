"""A wallet's orders, and the file that keeps them for ever. The TypeScript client has the same format.

The file has a check of all that it says, since an order whose id had changed would be paid again.
Older clients refuse it by its `format`, and so don't erase what they can't read.
"""

import fcntl
import hashlib
import json
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from .errors import BookLost
from .old_books import read_old_book
from .orders import Order, Spend, Winner, terms_of
from .payment import Payment, this_minute

FORMAT = 3
SPEND = "order", "finished", "payment", "replacement", "given_up", "struck_out", "paid_by"
WINNER = "nonce", "id", "by", "reported_by"


def _sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _check_of(saved: dict[str, Any]) -> str:
    """It does not depend on how the JSON is laid out."""
    rows = [[each[name] for name in SPEND] for each in saved["signed"]]
    rows += [[each[name] for name in WINNER] for each in saved["winners"]]
    text = json.dumps(rows, ensure_ascii=False, separators=(",", ":"))
    return hashlib.sha256(text.encode()).hexdigest()


def _read(saved: dict[str, Any]) -> tuple[list[Spend], dict[int, Winner]]:
    if saved["format"] != FORMAT:
        raise ValueError(f"its format is {saved['format']!r}, not {FORMAT}. A newer client may have written it")
    if saved["check"] != _check_of(saved):
        raise ValueError("its ids or payments have changed, as when a tool saves text in another Unicode form")
    orders: dict[str, Order] = {}
    spends = []
    for each in saved["signed"]:
        payment = Payment.from_hex(each["payment"])
        name = each["order"]
        order = orders.setdefault(name, Order(name, terms_of(payment), each["finished"], each["paid_by"]))
        replacement = each["replacement"] and Payment.from_hex(each["replacement"])
        spends.append(Spend(order, payment, replacement, each["given_up"], each["struck_out"]))
    return spends, {int(it["nonce"]): Winner(it["id"], it["by"], tuple(it["reported_by"])) for it in saved["winners"]}


class Book:
    spends: list[Spend]
    """In the order of their signing."""
    winners: dict[int, Winner]
    """By nonce."""

    def __init__(self, file: Path, payer: str, network: str):
        """It stops at what it can't read, since an overlooked payment might be made twice."""
        self._file = file
        try:
            saved = json.loads(file.read_bytes()) if file.exists() else {"spends": []}
            is_old = saved.get("format", 2) == 2
            self.spends, self.winners = read_old_book(saved, file) if is_old else _read(saved)
            minute = this_minute()
            for spend in (each for each in self.spends if not each.struck_out):
                is_unchecked = is_old and not (spend.order.finished and spend.is_over(minute))
                for payment in spend.payments:
                    is_own = (payment.payer, payment.network) == (payer, network)
                    if not is_own or (is_unchecked and not payment.is_signed()):
                        raise ValueError("it has a payment of another key or network, or one that was changed")
        except (ValueError, LookupError, TypeError, AttributeError) as why:
            advice = "Without it the wallet could pay twice, so undo the change"
            raise ValueError(f"cannot read {file}: {why!r}. {advice}") from None

    def spends_of(self, order: Order) -> list[Spend]:
        return [spend for spend in self.spends if spend.order is order]

    def spends_with(self, nonce: int) -> list[Spend]:
        return [spend for spend in self.spends if spend.nonce == nonce]

    def find(self, payment_id: str) -> tuple[Spend, Payment] | None:
        return next(((it, each) for it in reversed(self.spends) for each in it.payments if each.id == payment_id), None)

    def newest_spends(self) -> dict[Order, Spend]:
        """The oldest order first."""
        return {spend.order: spend for spend in self.spends}

    def holders(self) -> dict[int, Spend]:
        """Each nonce belongs to the spend that was signed last."""
        return {spend.nonce: spend for spend in self.spends if not spend.struck_out}

    def save(self) -> None:
        signed = [
            (it.order.id, it.order.finished, it.payment.hex, it.replacement and it.replacement.hex, it.given_up,
             it.struck_out, it.order.paid_by)
            for it in self.spends
        ]
        winners = [(str(nonce), it.id, it.by, it.reported_by) for nonce, it in self.winners.items()]
        saved = {
            "format": FORMAT,
            "signed": [dict(zip(SPEND, row)) for row in signed],
            "winners": [dict(zip(WINNER, row)) for row in winners],
        }
        with open(os.open(f"{self._file}.new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as draft:
            draft.write(json.dumps(saved | {"check": _check_of(saved)}))
            draft.flush()
            os.fsync(draft.fileno())
        os.replace(f"{self._file}.new", self._file)
        _sync_folder(self._file.parent)


@contextmanager
def open_book(file: Path, payer: str, network: str) -> Iterator[Book]:
    """Waits for its turn. The lock's file has a byte once there has been a book."""
    with open(f"{file}.lock", "ab", buffering=0) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        is_marked = lock.seek(0, os.SEEK_END) > 0
        try:
            _sync_folder(file.parent)  # the last writer may have died before it did
            if is_marked and not file.exists():
                raise BookLost(
                    f"the book {file} is lost, so any of its orders could be paid again. Put it back. Or wait 65 "
                    f"minutes, until all that it signed has expired, see which orders were paid, and delete {file}.lock"
                )
            yield Book(file, payer, network)
        finally:
            if not is_marked and file.exists():
                lock.truncate(1)
            fcntl.flock(lock, fcntl.LOCK_UN)  # a process that was forked meanwhile has the descriptor too
