"""Many keys' payments as one stream, from whichever of your nodes is well."""

import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, urlencode

from .errors import Refused, TimedOut
from .node import Node

MOST_KEYS = 10_000  # in one request
PAGE_SIZE = 5000
POLL_SECONDS = 0.1
SWITCH_SECONDS = 0.5
LEFT_ALONE = 6  # a node that has failed, for this many times as long as that took; so it holds up few orders
CATCH_UP_SECONDS = 30  # so long it keeps its keys, to see the sales that it missed, which a fork may take back
RETURN_SECONDS = 5  # to a node for the sake of a gap, which may come with every block


@dataclass(frozen=True)
class Page:
    events: list[dict[str, Any]]
    cursor: str
    """Save it with the events' effects. It is good at each of the nodes."""
    caught_up: bool
    """Whether the node had no later event, which might take these back."""


class _Copy:
    """The watch at one node, and the changes that the node is yet to take."""

    def __init__(self, node: Node, name: str, fresh: set[str]):
        self.node, self.path = node, f"/v1/watches/{quote(name, safe='')}"
        self.failed_at = self.left_until = self.read_at = -math.inf
        self.height = 0  # it can tell nothing new of the blocks up to here
        self.due: int | None = None  # it must be read up to this block, since another node had a gap
        self.gaps: set[tuple[Any, Any, Any]] = set()  # its own, for which the others are being read
        self._fresh = fresh
        self._owed: dict[str, bool] = {}
        self._lock = threading.Lock()

    def owe(self, changes: dict[str, bool]) -> None:
        with self._lock:
            self._owed |= changes

    def deliver(self) -> None:
        with self._lock:
            removes = time.monotonic() > self.failed_at + CATCH_UP_SECONDS
            keys = [key for key, watched in self._owed.items() if watched or removes]
            for start in range(0, len(keys), MOST_KEYS):
                body: dict[str, list[str]] = {"add": [], "remove": []}
                for key in keys[start:start + MOST_KEYS]:
                    body["add" if self._owed[key] else "remove"].append(key)
                self.post({**body, "fresh": self._fresh.issuperset(body["add"])})
                for key in keys[start:start + MOST_KEYS]:
                    del self._owed[key]

    def post(self, body: dict[str, Any]) -> None:
        self.node.request("POST", f"{self.path}/keys", body, timeout=0)


def _changes(keys: Iterable[str], watched: bool) -> dict[str, bool]:
    changes = {bytes.fromhex(key).hex(): watched for key in keys}
    if any(len(key) != 64 for key in changes):
        raise ValueError("a key must be 64 hex digits")
    return changes


class Watch:
    def __init__(self, name: str, nodes: Sequence[Node], *, keys: Callable[[], Iterable[str]], depth: int = 20):
        """`keys` lists all that should be watched now. A node is given those before it is read.

        After a change of nodes, the last `depth` blocks are read again. Choose more than your chain ever drops.
        """
        self._fresh: set[str] = set()  # until their `add` returns
        self._copies = [_Copy(node, name, self._fresh) for node in nodes]
        self._keys, self._depth = keys, depth
        self._current = self._copies[0]
        self._heights_from: _Copy | None = None

    @property
    def node(self) -> Node:
        """The one that is being read. Ask it whether a payment is still safe."""
        return self._current.node

    def add(self, keys: Iterable[str], *, fresh: bool = False) -> None:
        """Returns once each node that is up has them on disk. Call it before a customer gets the key.

        `fresh` promises that you have done so. They then cause no `late-key` gap at those nodes.
        """
        changes = _changes(keys, True)
        self._fresh.update(changes if fresh else ())
        try:
            self._change(changes)
        finally:
            self._fresh.difference_update(changes)

    def remove(self, keys: Iterable[str]) -> None:
        """Their later payments are not reported. Those that have been `seen` still are."""
        self._change(_changes(keys, False))

    def delete(self) -> None:
        """Ends the watch at every node. Stop reading first."""
        for copy in self._copies:
            try:
                copy.node.request("DELETE", copy.path)
            except Refused as refused:
                if refused.code != "not-found":
                    raise

    def pages(self, after: str = "") -> Iterator[Page]:
        """All events, for ever. It changes nodes if one fails or has a gap, and some events then come again."""
        # Every node can go on from `height`. None has been read for the blocks up to `began`.
        cursor, height, began, due, *_ = f"{after}///".split("/")
        for copy in self._copies:
            copy.height, copy.due = int(height or 0), int(due) if due else None
        self._try_each(self._well(), lambda copy: copy.post({}))  # so that it begins early everywhere
        has_keys = has_place = False
        while True:
            try:
                if not has_keys:
                    has_place = False
                    self._give_keys()
                status, page = self._read(cursor, not has_place)
            except (Refused, TimedOut) as why:
                if isinstance(why, Refused) and why.code != "not-found":
                    raise
                has_keys = why.code == "events-pending"
                if not has_keys:
                    self._current = self._copies[self._copies.index(self._current) - 1]
                    time.sleep(SWITCH_SECONDS)
                continue
            events = page["events"]
            reason = events[0].get("reason") if events else None
            has_keys = has_place = reason != "unknown-cursor"  # or its disk has changed between two pages
            if not has_keys:
                continue
            cursor, caught_up = page["next_after"], len(events) < PAGE_SIZE
            began = began or str(status["chain"]["height"])
            if reason in ("late-watch", "late-key") and events[0]["height"] <= int(began):
                del events[0]
            self._note_gaps(events, status["chain"]["height"])
            if caught_up and status["watching"] and not status["missed_payments"]:
                self._note_read_to(status["chain"]["height"])
            lowest = min(copy.height for copy in self._copies)
            last_due = max((copy.due for copy in self._copies if copy.due is not None), default="")
            yield Page(events, f"{cursor}/{lowest}/{began}/{last_due}", caught_up)
            if self._change_to_watching(self._better_copies(status["watching"], caught_up)):
                has_keys = False
            elif caught_up:
                time.sleep(POLL_SECONDS)

    def _note_gaps(self, events: list[dict[str, Any]], tip: int) -> None:
        """The other nodes may know what this one missed."""
        gaps = {(it.get("height", tip), it["reason"], it.get("seq")) for it in events if it["type"] == "gap"}
        for height, *_ in gaps - self._current.gaps:
            for copy in set(self._copies) - {self._current}:
                copy.due = max(copy.due or 0, height)
                if self._heights_from is self._current:  # its status may have been ahead of this gap
                    copy.height = min(copy.height, max(0, height - 1))
        self._current.gaps |= gaps
        self._current.read_at = time.monotonic()

    def _note_read_to(self, tip: int) -> None:
        if tip >= (self._current.due or 0):
            self._current.due = None
        self._heights_from = self._current
        served = [copy for copy in self._copies if copy.due is None]
        for copy in served:
            copy.height = max(0, tip - self._depth)
            if served == self._copies:
                copy.gaps.clear()

    def _better_copies(self, watching: bool, caught_up: bool) -> list[_Copy]:
        others = [copy for copy in self._well() if copy is not self._current]
        if not watching:
            return others
        if not caught_up or self._current.due is not None:
            return []
        rested = time.monotonic() - RETURN_SECONDS
        return [copy for copy in others if copy.due is not None and copy.read_at < rested]

    def _give_keys(self) -> None:
        self._current.post({})
        self._current.owe(_changes(self._keys(), True))

    def _read(self, cursor: str, is_first: bool) -> tuple[dict[str, Any], dict[str, Any]]:
        """The status comes first, so the page is at least as new."""
        self._current.deliver()
        status = self.node.request("GET", "/v1/status", timeout=0)
        height = {"from_height": self._current.height} if is_first else {}
        query = urlencode({"after": cursor, "limit": PAGE_SIZE} | height)
        return status, self.node.request("GET", f"{self._current.path}/events?{query}", timeout=0)

    def _try_each(self, copies: list[_Copy], attempt: Callable[[_Copy], object]) -> list[_Copy]:
        """Returns those for which it did not fail, or give False."""
        passed = []
        for copy in copies:
            began = time.monotonic()
            try:
                if attempt(copy) is not False:
                    passed.append(copy)
            except TimedOut:
                copy.failed_at = time.monotonic()
                copy.left_until = began + max(SWITCH_SECONDS, LEFT_ALONE * (copy.failed_at - began))
        return passed

    def _well(self) -> list[_Copy]:
        return [copy for copy in self._copies if time.monotonic() > copy.left_until]

    def _change_to_watching(self, others: list[_Copy]) -> bool:
        watching = self._try_each(others, lambda copy: copy.node.request("GET", "/v1/status", timeout=0)["watching"])
        if watching:
            self._current = watching[0]
        return bool(watching)

    def _change(self, changes: dict[str, bool]) -> None:
        for copy in self._copies:
            copy.owe(changes)
        if not self._try_each(self._well(), _Copy.deliver) and not self._try_each(self._copies, _Copy.deliver):
            raise TimedOut("no node has taken the keys yet")
