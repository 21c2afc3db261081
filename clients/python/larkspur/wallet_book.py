"""What a wallet has signed, and the file that keeps it."""

import fcntl
import json
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .payment import LATE_BLOCK_MINUTES, Payment


@dataclass(eq=False)
class Spend:
    """One use of a nonce."""

    payment: Payment
    replacement: Payment | None = None
    """Its bump, or what cancels it."""
    finished: bool = False
    """The caller has been told how it ended."""

    @property
    def expiry(self) -> int:
        return max(self.payment.expiry, (self.replacement or self.payment).expiry)

    @property
    def versions(self) -> list[Payment]:
        """Those that pay the order, the newest first."""
        return [each for each in (self.replacement, self.payment) if each and order_of(each) == order_of(self.payment)]

    def is_over(self, minute: int) -> bool:
        """Whether no block can confirm it any more."""
        return self.expiry + LATE_BLOCK_MINUTES <= minute


def order_of(payment: Payment) -> tuple[str, int, bytes]:
    return payment.payee, payment.amount, payment.memo


def this_minute() -> int:
    return int(time.time() // 60)


def _sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@dataclass
class Book:
    file: Path
    spends: list[Spend]

    def save(self) -> None:
        kept = [
            {
                "payment": spend.payment.hex,
                "replacement": spend.replacement and spend.replacement.hex,
                "finished": spend.finished,
            }
            for spend in self.spends
        ]
        with open(os.open(f"{self.file}.new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as draft:
            json.dump({"spends": kept}, draft)
            draft.flush()
            os.fsync(draft.fileno())
        os.replace(f"{self.file}.new", self.file)
        _sync_folder(self.file.parent)


@contextmanager
def open_book(file: Path, payer: str, network: str) -> Iterator[Book]:
    """Waits for its turn. It stops at what it can't read, since an overlooked payment might be made twice."""

    def own(text: str) -> Payment:
        payment = Payment.from_hex(text)
        if (payment.payer, payment.network) != (payer, network) or not payment.is_signed():
            raise ValueError("it has a payment of another key or network, or one that was changed")
        return payment

    with open(f"{file}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        _sync_folder(file.parent)  # the last writer may have died before it did
        try:
            saved = json.loads(file.read_bytes())["spends"] if file.exists() else []
            spends = [
                Spend(own(each["payment"]), each["replacement"] and own(each["replacement"]), each["finished"] is True)
                for each in saved
            ]
        except (ValueError, LookupError, TypeError) as why:
            raise ValueError(
                f"cannot read {file}: {why!r}. Without it the wallet could pay twice, so mend it"
            ) from None
        yield Book(file, spends)
