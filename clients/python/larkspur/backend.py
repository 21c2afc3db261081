"""A wallet's way to the network: its own `Node`, or other people's `Gateways`."""

from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

from .payment import Payment


class Report(NamedTuple):
    """What is said of a payment."""

    state: str
    final: bool = False
    """No fork can change that state."""
    current: bool = True
    """If not, the ledger that settled it may lack a fork."""
    conflicts: Sequence[str] = ()
    reported_by: tuple[str, ...] = ()
    """The gateways whose word it is. Nothing proves it."""


class Backend(Protocol):
    def account(self, key: str) -> dict[str, Any]:
        """As `/v1/accounts` has it."""

    def fees(self) -> dict[str, Any]:
        """As `/v1/fees` has it."""

    def submit(self, payment: Payment, replace: bool = False) -> str:
        """Returns its id. A retry sends the same bytes, so it can't pay twice."""

    def state(self, payment_id: str) -> str:
        """The API's `state`, or `unknown`."""
