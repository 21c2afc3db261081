"""A wallet's records: its orders, and what it has signed for each."""

from dataclasses import dataclass

from .payment import LATE_BLOCK_MINUTES, Payment

Terms = tuple[str, int, bytes]
REPLACED, WITHDRAWN = "replaced", "withdrawn"


def terms_of(payment: Payment) -> Terms:
    return payment.payee, payment.amount, payment.memo


@dataclass(eq=False)
class Order:
    terms: Terms
    id: str | None = None
    """Its caller's, or else its first payment's. None once it is finished, if nobody can have heard it."""
    again: bool = False
    """A call with `again` made it, so such a call may be its retry."""
    finished: bool = False
    """A call has come to the point of returning it."""
    outcome: str | None = None
    """The id that the chain was last seen to confirm, or REPLACED, or WITHDRAWN if its cancellation expired too."""
    may_be_unheard: bool = False
    """It is finished, but its program died about then. handover.py keeps that."""
    by_word: bool = False
    """The id in `outcome` is only the payee's word."""


@dataclass(eq=False)
class Spend:
    """One use of a nonce."""

    order: Order
    payment: Payment
    replacement: Payment | None = None
    """Its bump, or what cancels it."""
    given_up: bool = False
    refused: tuple[Payment, ...] = ()
    """Replacements that a node has refused. As with a `Refusal`, one may be confirmed all the same."""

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
    def signed(self) -> list[Payment]:
        """Those, and the refused ones."""
        return [*self.payments, *self.refused]

    @property
    def has_won(self) -> bool:
        """Whether one of its payments is noted as confirmed."""
        return any(payment.id == self.order.outcome for payment in self.payments)

    @property
    def is_cancelled(self) -> bool:
        """Whether a cancellation was signed."""
        return terms_of(self.newest) != self.order.terms

    @property
    def wanted(self) -> list[Payment]:
        """Those that the wallet may send again."""
        return [self.newest] if self.is_cancelled else [] if self.given_up else self.payments

    @property
    def expiry(self) -> int:
        return max(payment.expiry for payment in self.payments)

    @property
    def cost(self) -> int:
        return max(payment.amount + payment.fee for payment in self.payments)

    def is_over(self, minute: int) -> bool:
        """Whether no block can confirm it any more."""
        return self.expiry + LATE_BLOCK_MINUTES <= minute


@dataclass
class Refusal:
    """A payment that a node has refused for good. Its nonce is free, but a proxy may have tried another node first."""

    spend: Spend
    place: int
    """How many spends had used that nonce before it."""
