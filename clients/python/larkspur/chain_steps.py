"""Makes the step or the snapshot that brings a node nearer to a chain's tip. docs/chains/blocks.md has the rules."""

import json
from bisect import bisect_left
from collections.abc import Iterator
from itertools import islice
from typing import Any

from .chain_source import Block, ChainSource, Tip

Json = dict[str, Any]

NO_BLOCK: Json = {"height": 0, "hash": "0" * 64}
HISTORY_SECONDS = 80 * 60  # no payment lives so long, so the blocks of this time settle all that a node can hold
BLOCK_BYTES, ACCOUNT_BYTES = 200, 160  # of JSON, at the most
ACCOUNTS_AT_ONCE = 2000

_compact = json.JSONEncoder(separators=(",", ":")).encode


class ChainMoved(Exception):
    """The chain forked, or gave up a state, while it was being read."""


def place(block: Block | Tip) -> Json:
    return {"height": block.height, "hash": block.hash.lower()}


def _described(block: Block) -> Json:
    return place(block) | {"time": block.time, "transactions": list(block.transactions), "failed": list(block.failed)}


class Steps:
    """For one reading of the node's `head`, and one of the chain's `tip`."""

    def __init__(self, chain: ChainSource, head: Json, tip: Tip, top: Block):
        self._chain, self._head, self._tip, self._top = chain, head, tip, top
        self.shared = self._newest_shared()

    def _newest_shared(self) -> Json | None:
        """A final block stands though the chain has pruned it."""
        known: Json
        for known in reversed(self._head["recent"]):
            if 0 < known["height"] <= self._tip.height:
                block = self._block(known["height"])
                if place(block) == known if block else known["height"] <= self._head["final"]:
                    return known
        return None

    def _block(self, height: int) -> Block | None:
        return self._top if height == self._top.height else self._chain.block(height)

    def _blocks(self, first: int, parent: str | None) -> Iterator[Block]:
        for height in range(first, self._top.height + 1):
            block = self._block(height)
            if not block or block.height != height or parent not in (None, block.parent.lower()):
                raise ChainMoved(f"the chain's block {height} does not follow the one before it")
            parent = block.hash.lower()
            yield block

    def _members(self, keep: Json, last: Block) -> Json:
        return {"version": self._head["version"], "keep": keep, "final": self._tip.final, "makers": last.makers}

    def plain(self, most_bytes: int, more_keys: set[str]) -> Json | None:
        """All but its `newest`. None if the chain lacks the first block, or the accounts after the last that fits."""
        keep = self.shared
        if not keep or (keep["height"] < self._top.height and not self._block(keep["height"] + 1)):
            return None
        blocks: list[Json] = []
        keys, last, size = set(more_keys), self._top, ACCOUNT_BYTES * len(more_keys)
        for block in self._blocks(keep["height"] + 1, keep["hash"]):
            changed = {key.lower() for key in block.changed} - keys
            size += BLOCK_BYTES + ACCOUNT_BYTES * len(changed)
            size += sum(len(each) + 3 for each in (*block.transactions, *block.failed))
            if blocks and size > most_bytes:
                break
            blocks.append(_described(last := block))
            keys |= changed
        found = self._chain.accounts(last.hash, sorted(keys)) if keys else []
        if found is None:
            if last is self._top:
                raise ChainMoved("the chain does not give the accounts of its tip")
            return None
        accounts = list(found)
        if lacking := keys - {account["key"].lower() for account in accounts}:
            raise ValueError(f"the chain gave no account for {min(lacking)}; give zeros for one that does not exist")
        return self._members(keep, last) | {"blocks": blocks, "accounts": accounts}

    def snapshot_starts(self) -> Iterator[tuple[Json, int]]:
        """Each `keep` to try, with the height of the first block. The node knows the last of them."""
        def is_wanted(height: int) -> bool:
            block = self._block(height)
            is_new = self.shared is not None and height > self.shared["height"]
            return block is not None and (is_new or (needs_history and block.time >= oldest))

        needs_history, oldest = self._head["needs_snapshot"] or not self.shared, self._top.time - HISTORY_SECONDS
        first = 1 + bisect_left(range(1, self._top.height + 1), True, key=is_wanted)
        stands = self.shared if self.shared and self.shared["height"] < first else NO_BLOCK
        # The node has older blocks than those that it lists.
        if stands is NO_BLOCK and 1 < first <= self._head["height"] + 1 and (block := self._block(first)):
            yield {"height": first - 1, "hash": block.parent}, first
        yield stands, first

    def snapshot(self, keep: Json, first: int) -> Iterator[bytes]:
        """It may take minutes, so it never claims to be the newest."""
        found = self._chain.all_accounts(self._top.hash)
        if found is None:
            raise ChainMoved("the chain does not give the accounts of its tip")
        yield _compact(self._members(keep, self._top) | {"newest": False}).encode() + b"\n"
        for block in self._blocks(first, keep["hash"].lower() if 0 < keep["height"] == first - 1 else None):
            yield _compact(_described(block)).encode() + b"\n"
        accounts, count = iter(found), 0
        while some := list(islice(accounts, ACCOUNTS_AT_ONCE)):
            count += len(some)
            yield _compact(some)[1:-1].replace("},{", "}\n{").encode() + b"\n"  # thrice as quick as one by one
        yield _compact({"accounts": count}).encode() + b"\n"
