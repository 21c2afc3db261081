"""A wallet's records: its orders, what it has signed for each, and which payment has won a nonce."""

from dataclasses import dataclass
from typing import Literal

from .payment import LATE_BLOCK_MINUTES, Payment

Terms = tuple[str, int, bytes]


def terms_of(payment: Payment) -> Terms:
    return payment.payee, payment.amount, payment.memo


@dataclass(eq=False)
class Order:
    id: str
    terms: Terms
    finished: bool = False
    """A call has come to the point of returning it. That decides only whether `unfinished` lists it."""
    paid_by: str | None = None
    """The id that its payee has got, if the book lacks that payment. A copy signed it, or a newer book."""


@dataclass(eq=False)
class Spend:
    """An order's use of a nonce."""

    order: Order
    payment: Payment
    replacement: Payment | None = None
    """Its bump, or what cancels it."""
    given_up: bool = False
    """A final block has given its nonce to another, or its owner has given it up. Its order may have a new nonce."""
    struck_out: bool = False
    """An older release took a refusal for its end, and freed its nonce. It may be confirmed all the same."""

    @property
    def nonce(self) -> int:
        return self.payment.nonce

    @property
    def newest(self) -> Payment:
        return self.replacement or self.payment

    @property
    def payments(self) -> list[Payment]:
        """The newest first."""
        return [self.replacement, self.payment] if self.replacement else [self.payment]

    @property
    def is_cancelled(self) -> bool:
        """Whether a cancellation was signed."""
        return terms_of(self.newest) != self.order.terms

    @property
    def wanted(self) -> list[Payment]:
        """Those that the wallet may send again."""
        return [] if self.given_up else [self.newest] if self.is_cancelled else self.payments

    @property
    def expiry(self) -> int:
        return max(payment.expiry for payment in self.payments)

    @property
    def cost(self) -> int:
        return max(payment.amount + payment.fee for payment in self.payments)

    def is_over(self, minute: int) -> bool:
        """Whether no new block can confirm it any more."""
        return self.expiry + LATE_BLOCK_MINUTES <= minute


@dataclass(frozen=True)
class Winner:
    """The payment that has a nonce for good."""

    id: str
    by: Literal["node", "report", "payee"]
    """Only the user's own node gives proof. A report is of gateways, or of an older release that knew no `final`."""
    reported_by: tuple[str, ...] = ()
