"""A wallet's way to the network: its own `Node`, or other people's `Gateways`."""

from typing import Any, Protocol

from .payment import Payment


class Backend(Protocol):
    def account(self, key: str) -> dict[str, Any]:
        """As `/v1/accounts` has it."""

    def fees(self) -> dict[str, Any]:
        """As `/v1/fees` has it."""

    def submit(self, payment: Payment, replace: bool = False) -> str:
        """Returns its id. A retry sends the same bytes, so it can't pay twice."""

    def state(self, payment_id: str) -> str:
        """The API's `state`, or `unknown`."""
