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
LEFT_ALONE_SECONDS = 30  # a node that has failed, so that it holds up few orders


@dataclass(frozen=True)
class Page:
    events: list[dict[str, Any]]
    cursor: str
    """Save it with the events' effects. It is good at each of the nodes."""
    caught_up: bool
    """Whether the node had no later event, which might take these back."""


class _Copy:
    """The watch at one node, and the changes that the node is yet to take."""

    def __init__(self, node: Node, name: str):
        self.node, self.path = node, f"/v1/watches/{quote(name, safe='')}"
        self.failed_at = -math.inf
        self._owed: dict[str, bool] = {}
        self._lock = threading.Lock()

    def owe(self, changes: dict[str, bool]) -> None:
        with self._lock:
            self._owed |= changes

    def deliver(self) -> None:
        with self._lock:
            keys = list(self._owed)
            for start in range(0, len(keys), MOST_KEYS):
                body: dict[str, list[str]] = {"add": [], "remove": []}
                for key in keys[start:start + MOST_KEYS]:
                    body["add" if self._owed[key] else "remove"].append(key)
                self.post(body)
                for key in keys[start:start + MOST_KEYS]:
                    del self._owed[key]

    def post(self, body: dict[str, list[str]]) -> None:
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
        self._copies = [_Copy(node, name) for node in nodes]
        self._keys, self._depth = keys, depth
        self._current = self._copies[0]

    @property
    def node(self) -> Node:
        """The one that is being read. Ask it whether a payment is still safe."""
        return self._current.node

    def add(self, keys: Iterable[str]) -> None:
        """Returns once each node that is up has them on disk. Call it before a customer gets the key."""
        self._change(_changes(keys, True))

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
        """All events, for ever. It changes nodes if one fails, and some events then come again."""
        # Every node can go on from `height`. None has been read for the blocks up to `began`.
        cursor, height, began = after.split("/") if after else ("", "0", "")
        self._try_each(self._well(), lambda copy: copy.post({}))  # so that it begins early everywhere
        has_keys = False
        while True:
            try:
                if not has_keys:
                    self._give_keys()
                status, page = self._read(cursor, height)
            except (Refused, TimedOut) as why:
                if isinstance(why, Refused) and why.code != "not-found":
                    raise
                has_keys = why.code == "events-pending"
                if not has_keys:
                    self._current = self._copies[self._copies.index(self._current) - 1]
                    time.sleep(SWITCH_SECONDS)
                continue
            events, cursor, tip = page["events"], page["next_after"], status["chain"]["height"]
            caught_up = len(events) < PAGE_SIZE
            reason = events[0].get("reason") if events else None
            has_keys = not (has_keys and reason == "late-watch")  # its disk may be new
            began = began or str(tip)
            if reason in ("late-watch", "late-key") and events[0]["height"] <= int(began):
                del events[0]
            if caught_up and status["watching"] and not status["missed_payments"]:
                height = str(max(0, tip - self._depth))
            yield Page(events, f"{cursor}/{height}/{began}", caught_up)
            if not status["watching"] and self._change_to_watching():
                has_keys = False
            elif caught_up:
                time.sleep(POLL_SECONDS)

    def _give_keys(self) -> None:
        self._current.post({})
        self._current.owe(_changes(self._keys(), True))

    def _read(self, cursor: str, height: str) -> tuple[dict[str, Any], dict[str, Any]]:
        """The status comes first, so the page is at least as new."""
        self._current.deliver()
        status = self.node.request("GET", "/v1/status", timeout=0)
        query = urlencode({"after": cursor, "from_height": height, "limit": PAGE_SIZE})
        return status, self.node.request("GET", f"{self._current.path}/events?{query}", timeout=0)

    def _try_each(self, copies: list[_Copy], attempt: Callable[[_Copy], object]) -> list[_Copy]:
        """Returns those for which it did not fail, or give False."""
        passed = []
        for copy in copies:
            try:
                if attempt(copy) is not False:
                    passed.append(copy)
            except TimedOut:
                copy.failed_at = time.monotonic()
        return passed

    def _well(self) -> list[_Copy]:
        return [copy for copy in self._copies if time.monotonic() > copy.failed_at + LEFT_ALONE_SECONDS]

    def _change_to_watching(self) -> bool:
        others = [copy for copy in self._well() if copy is not self._current]
        watching = self._try_each(others, lambda copy: copy.node.request("GET", "/v1/status", timeout=0)["watching"])
        if watching:
            self._current = watching[0]
        return bool(watching)

    def _change(self, changes: dict[str, bool]) -> None:
        for copy in self._copies:
            copy.owe(changes)
        if not self._try_each(self._well(), _Copy.deliver) and not self._try_each(self._copies, _Copy.deliver):
            raise TimedOut("no node has taken the keys yet")
