"""The sales that a watch's reader has heard of, and that may still change. It makes no request.

A node follows a sale after its key is removed, but another node may never have had that key. So after a change of nodes
each such sale must be told again, or the node is given its key. A cursor has room only for the first digits of a few
keys. After a restart those can show that nothing is missing. If they can't, the reader gets a gap.
"""

import math
import time
from collections.abc import Iterable
from typing import Any

MARK_DIGITS, MOST_MARKS, TOO_MANY = 8, 32, "many"
UNCHECKED = "_"  # before them, if the cursor's node may lack some
AWAITED_SECONDS = 75 * 60  # by then any payment has expired


class Sales:
    def __init__(self, marks: str = ""):
        self.has_started_over, marks = marks.startswith(UNCHECKED), marks.removeprefix(UNCHECKED)
        self.is_forgotten = bool(marks)  # what the node told before the reader restarted
        self.inherited = {marks[at:at + MARK_DIGITS] for at in range(0, len(marks), MARK_DIGITS)}
        """The cursor's marks, until they are accounted for."""
        self.awaited: dict[str, float] = {}  # keys whose sales this node has yet to tell, each with the end of its wait
        self.unchecked: set[str] = set()  # those of them that may have been removed
        self.removed: set[str] = set()  # those that were
        self._heights: dict[str, dict[str, float]] = {}  # by key and id. An open sale's is infinite.
        self._buried = 0

    @property
    def payees(self) -> Iterable[str]:
        return self._heights.keys()

    def marks(self) -> str:
        return UNCHECKED * bool(self.has_started_over and (self.inherited or self.unchecked)) + self._marks()

    def _marks(self) -> str:
        if len(self._heights) + len(self.awaited) > MOST_MARKS or TOO_MANY in self.inherited:
            return TOO_MANY
        marks = self.inherited | {key[:MARK_DIGITS] for key in (*self._heights, *self.awaited)}
        return "".join(sorted(marks)) if len(marks) <= MOST_MARKS else TOO_MANY

    def start_over(self, height: int) -> None:
        """The node will tell what is open, or was settled above this height."""
        self.bury(height)
        self.is_forgotten = False
        self.awaited |= dict.fromkeys(self._heights, time.monotonic() + AWAITED_SECONDS)
        self._heights, self.unchecked, self.removed, self.has_started_over = {}, set(self.awaited), set(), True

    def take(self, events: Iterable[dict[str, Any]]) -> list[str]:
        """Returns the removed keys that the node needs no longer."""
        told = set()
        for event in (it for it in events if "payee" in it):
            told.add(key := event["payee"])
            heights = self._heights.setdefault(key, {})
            if event["type"] in ("seen", "unsettled", "confirmed"):
                heights[event["id"]] = event["height"] if event["type"] == "confirmed" else math.inf
            elif event["type"] in ("replaced", "expired", "unknown"):
                heights.pop(event["id"], None)
            if not heights:
                del self._heights[key]
            self.awaited.pop(key, None)
            if self.has_started_over:  # so this node tells all of the key's sales
                self.inherited.discard(key[:MARK_DIGITS])
        needless = told & self.removed
        self.unchecked -= told
        self.removed -= told
        return list(needless)

    def note_recalled(self) -> None:
        self.is_forgotten = False
        if not self.has_started_over:
            self.inherited.clear()

    def bury(self, height: int) -> None:
        """No fork reaches the blocks up to here."""
        if height != self._buried:
            self._buried, now = height, time.monotonic()
            self._heights = {
                key: left
                for key, sales in self._heights.items()
                if (left := {sale: settled for sale, settled in sales.items() if settled > height})
            }
            self.awaited = {key: end for key, end in self.awaited.items() if end > now}

    def check(self, keys: Iterable[str]) -> tuple[dict[str, float], bool]:
        """Once the node has told all. Returns the removed keys that it must get, and whether it may lack others."""
        watched = set(keys)
        lost = self.inherited and self.inherited.difference(key[:MARK_DIGITS] for key in watched)
        lacking = {key: self.awaited[key] for key in self.unchecked - watched if key in self.awaited}
        self.removed.update(lacking)
        self.inherited, self.unchecked = set(), set()
        return lacking, bool(lost)
