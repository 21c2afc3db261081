"""What a `Feeder` asks of a chain. Hashes, keys and transactions are hex, as in the node's API."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

Account = dict[str, Any]
"""`key`, `balance` and `next_nonce`. A chain of your own names the two numbers itself."""


@dataclass(frozen=True)
class Tip:
    height: int
    """0 while the chain has no block."""
    hash: str
    final: int
    """The height that no fork can drop."""
    newest: bool = True
    """False while the chain's software is itself catching up."""


@dataclass(frozen=True)
class Block:
    height: int
    hash: str
    parent: str
    time: int
    """When consensus made it, in seconds since the Unix epoch."""
    transactions: Sequence[str] = ()
    changed: Sequence[str] = ()
    """The keys of all accounts that it changed."""
    failed: Sequence[str] = ()
    """Transactions that used their nonces and paid nobody."""
    makers: dict[str, Any] | None = None
    """`epoch` and `keys` of those who may make the next blocks."""


class ChainSource(Protocol):
    """The chain may grow or fork between any two calls."""

    def tip(self) -> Tip:
        """The end of the best branch. This is called ten times a second."""

    def block(self, height: int) -> Block | None:
        """The best branch's, or None if that is above the tip or has been pruned."""

    def accounts(self, block_hash: str, keys: Sequence[str]) -> Iterable[Account] | None:
        """One for each key, as it is after that block, with zeros if it does not exist.

        None if the chain no longer has that state. It need keep only its tip's.
        """

    def all_accounts(self, block_hash: str) -> Iterable[Account] | None:
        """The same for every account, by rising key. They must stay those of that block while they are read."""
