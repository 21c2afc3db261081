"""Many keys' payments as one stream, from whichever of your nodes is well."""

import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlencode

from .errors import LarkspurError, Refused, TimedOut
from .node import Node
from .watch_copy import Copy
from .watch_place import Place

PAGE_SIZE = 5000
POLL_SECONDS = 0.1
CHANGE_SECONDS = 2  # of a node's silence, after which a change that another has taken goes on without it
READ_SECONDS = 5  # likewise for the reader
SPREAD_SECONDS = 15  # a payment may take 10 s to reach a node's peers, and a watching node may lag by 5 more
LAG_SECONDS = 5  # that a block may take to reach a node
RETURN_SECONDS = 5  # to a node that was left, since the reason for that may come with every block
REPLAY_SECONDS = 65  # that restored nodes may be `watching` while they get old blocks


@dataclass(frozen=True)
class Page:
    events: list[dict[str, Any]]
    cursor: str
    """Save it with the events' effects. It is good at each of the nodes."""
    caught_up: bool
    """The node had no later event, was watching, and was behind no node that has been read.

    Ship on `confirmed` only then. `pledged` counts on any page.
    """
    starts_over: bool = False
    """The node or its disk has changed. Ship on no earlier `confirmed`: all that still holds is told again."""


def _checked(keys: Iterable[str]) -> list[str]:
    checked = [bytes.fromhex(key).hex() for key in keys]
    if any(len(key) != 64 for key in checked):
        raise ValueError("a key must be 64 hex digits")
    return checked


def _may_pass(failure: Exception) -> bool:
    return isinstance(failure, TimedOut) or getattr(failure, "code", None) == "not-found"


class Watch:
    def __init__(self, name: str, nodes: Sequence[Node], *, keys: Callable[[], Iterable[str]], depth: int = 20):
        """`keys` lists all that should be watched now. A node is given those before it is read.

        After a change of nodes, the last `depth` blocks are read again. Choose more than your chain ever drops.
        """
        self._changed = threading.Condition()
        self._fresh: set[str] = set()  # until their `add` returns
        self._copies = [Copy(node, name, self._fresh, self._changed) for node in nodes]
        self._keys, self._depth = keys, depth
        self._current = self._copies[0]
        self._place = self._place_at("")
        self._runs: dict[Copy, str] = {}  # in which each node was given all keys
        self._read_at: dict[Copy, float] = {}
        self._spread_by: dict[str, float] = {}  # when each key's last sale will have reached every node
        self._tips = [(0, -math.inf)] * 2  # two at which the reader was caught up, with their times
        self._all_below_since, self._their_tip, self._their_new_blocks = math.inf, math.inf, 0
        self._strays: set[str] = set()  # keys that an earlier reader may have been removing
        self._late_adds = 0  # of keys that somebody may have paid before any node had them

    @property
    def node(self) -> Node:
        """The one that is being read. Ask it what a held sale waits for."""
        return self._current.node

    @property
    def failures(self) -> dict[str, Exception]:
        """The nodes that the watch is doing without, by their addresses."""
        return {copy.node.address: why for copy in self._copies if (why := copy.failure)}

    def add(self, keys: Iterable[str], *, fresh: bool = False) -> None:
        """Returns once each node that is well has them on disk. Call it before a customer gets the key.

        `fresh` promises that you have done so. They then cause no `late-key` gap at those nodes.
        """
        changes = dict.fromkeys(_checked(keys), True)
        if not changes:
            return
        with self._changed:
            self._fresh.update(changes if fresh else ())
            self._late_adds += not fresh
            self._place.sales.unchecked.difference_update(changes)
            self._place.sales.removed.difference_update(changes)
            self._strays.difference_update(changes)
            try:
                for copy in self._copies:
                    copy.owe(changes)
                self._wait_for_change()
            finally:
                self._fresh.difference_update(changes)

    def remove(self, keys: Iterable[str]) -> None:
        """Their later payments are not reported. Those that have been `seen` still are."""
        removed = _checked(keys)
        if not removed:
            return
        with self._changed:
            times = {key: self._spread_by.pop(key, -math.inf) for key in removed}
            sales = self._place.sales
            awaited = {key: sales.awaited[key] for key in removed if key in sales.awaited}
            sales.removed.update(awaited)
            for copy in self._copies:
                if copy is self._current:
                    copy.owe({key: False for key in removed if key not in awaited})
                    copy.remove_at(awaited, 0)
                else:
                    copy.remove_at(times, self._place.tip)
            self._wait_for_change()

    def delete(self) -> None:
        """Ends the watch at every node. Stop reading first."""
        failures = []
        for copy in self._copies:
            copy.forget()
            try:
                copy.node.request("DELETE", copy.path)
            except (Refused, TimedOut) as why:
                if why.code != "not-found":
                    failures.append(why)
        if failures:
            raise failures[0]

    def pages(self, after: str = "") -> Iterator[Page]:
        """All events, for ever. It changes nodes if one fails, lags or has a gap, and some events then come again."""
        place = self._place = self._place_at(after)
        self._runs.clear()
        self._tips = [(place.tip, -math.inf)] * 2
        for copy in self._copies:
            copy.owe({})  # so that it begins early everywhere
            if copy.node.address == place.source:
                self._current = copy
        last, late_adds_read = self._current, -1
        gaps: list[dict[str, Any]] = []
        while True:
            copy, late_adds = self._current, self._late_adds
            page = self._read()
            if page is None:
                self._choose_node(is_current=False)
                time.sleep(POLL_SECONDS)
                continue
            if copy is not last:
                self._runs.pop(last, None)
            last, self._read_at[copy] = copy, time.monotonic()
            progress = place.nodes[self._copies.index(copy)]
            self._note_sales(page, progress.height)
            events, caught_up = place.take(progress, page, keys_were_fresh=late_adds_read == self._late_adds)
            late_adds_read = late_adds if caught_up else late_adds_read
            spread_by = time.monotonic() + SPREAD_SECONDS
            self._spread_by |= {event["payee"]: spread_by for event in events if event["type"] == "seen"}
            with self._changed:
                place.sales.bury(place.lowest)
            yield Page(gaps + events, str(place), caught_up, page["starts_over"])
            gaps = self._find_lost_sales() if caught_up else []
            if len(page["events"]) < PAGE_SIZE:
                self._choose_node(caught_up)
                time.sleep(POLL_SECONDS)

    def _place_at(self, text: str) -> Place:
        return Place(text, [copy.node.address for copy in self._copies], self._depth)

    def _note_sales(self, page: dict[str, Any], height: int) -> None:
        with self._changed:
            if page.get("starts_over"):
                self._place.sales.start_over(height)
            if needless := self._place.sales.take(page["events"]):
                self._current.owe(dict.fromkeys(needless, False))

    def _find_lost_sales(self) -> list[dict[str, Any]]:
        """Gives the node the removed keys whose sales it has not told. Returns a gap if they are not all known."""
        place, sales = self._place, self._place.sales
        if sales.is_forgotten:
            self._recall_sales()
        elif sales.inherited or sales.unchecked:
            keys = _checked(self._keys())
            with self._changed:
                lacking, may_lack_more = sales.check(keys)
                self._late_adds += bool(lacking)
                self._current.owe(dict.fromkeys(lacking, True))
                self._current.remove_at(lacking, 0)
            if may_lack_more:
                return [{"type": "gap", "reason": "late-key", "height": place.tip, "cursor": place.cursor}]
        return []

    def _recall_sales(self) -> None:
        """From the node that told them before the reader restarted."""
        query: dict[str, object] = {"from_height": self._place.lowest}
        while page := self._ask(self._current, query | {"limit": PAGE_SIZE}):
            if page["run"] != self._runs.get(self._current):
                return
            self._note_sales(page, 0)
            if page["caught_up"]:
                self._place.sales.note_recalled()
                self._finish_removals()
            if page["caught_up"] or not page["events"]:
                return
            query = {"after": page["next_after"]}

    def _finish_removals(self) -> None:
        """The spares keep a key for a while after its sale, and the last reader may have ended meanwhile."""
        with self._changed:
            self._strays = set(self._place.sales.payees)
        watched = _checked(self._keys())
        with self._changed:
            times = dict.fromkeys(self._strays.difference(watched), time.monotonic() + SPREAD_SECONDS)
            for copy in self._copies:
                if copy is not self._current:
                    copy.remove_at(times, self._place.tip)

    def _read(self) -> dict[str, Any] | None:
        """A page counts only if its node has had all keys since it last started, perhaps from a backup."""
        copy, starts_over = self._current, not self._place.cursor
        height = self._place.nodes[self._copies.index(copy)].height
        while self._has_taken_keys(copy):
            query: dict[str, object] = {"from_height": height} if starts_over else {"after": self._place.cursor}
            page = self._ask(copy, query | {"limit": PAGE_SIZE if copy in self._runs else 1})
            if page is None:
                break
            if page["events"] and page["events"][0].get("reason") == "unknown-cursor":
                starts_over = True
            elif page["run"] == self._runs.get(copy):
                return page | {"starts_over": starts_over}
            if page["run"] != self._runs.get(copy):
                copy.owe(dict.fromkeys(_checked(self._keys()), True))
                self._runs[copy] = page["run"]
        return None

    def _ask(self, copy: Copy, query: dict[str, object]) -> dict[str, Any] | None:
        try:
            page: dict[str, Any] = copy.node.request("GET", f"{copy.path}/events?{urlencode(query)}", timeout=0)
            if "caught_up" in page:
                return page
            copy.fail(LarkspurError(f"the node at {copy.node.address} is older than this client; upgrade it"))
        except (Refused, TimedOut) as why:
            if why.code != "events-pending":
                copy.fail(why)
        return None

    def _has_taken_keys(self, copy: Copy) -> bool:
        with self._changed:
            asked = copy.asked
            while copy.done < asked and not copy.failure:
                if copy.silence() > READ_SECONDS and sum(not each.failure for each in self._copies) > 1:
                    copy.fail(TimedOut(f"the node at {copy.node.address} is silent"))
                self._changed.wait(POLL_SECONDS)
            return not copy.failure

    def _choose_node(self, is_current: bool) -> None:
        """It goes by what the nodes have said already, and waits for none."""
        self._raise_if_all_refuse()
        self._drop_a_height_that_no_node_has(is_current)
        progress = dict(zip(self._copies, self._place.nodes))
        others = [copy for copy in self._copies if copy is not self._current and not copy.failure]
        rested = [copy for copy in others if self._read_at.get(copy, -math.inf) < time.monotonic() - RETURN_SECONDS]
        if is_current:
            due = [copy for copy in rested if progress[copy].due is not None and progress[self._current].due is None]
            rested = [copy for copy in rested if copy in due or copy.outruns(self._place.highest)]
            if time.monotonic() > self._tips[1][1] + LAG_SECONDS:
                self._tips = [self._tips[1], (self._place.tip, time.monotonic())]
        height = min(self._tips[0][0], self._place.tip)  # a spare that gets each block later never has the newest
        better = [copy for copy in rested if self._place.may_be_current(progress[copy], copy.recent_status(), height)]
        if choices := better or (others if self._current.failure else []):
            self._current = min(choices, key=lambda copy: self._read_at.get(copy, -math.inf))
            self._read_at[self._current] = time.monotonic()

    def _drop_a_height_that_no_node_has(self, is_current: bool) -> None:
        """Nodes and chain may have been restored on a lost branch. But none of those has over `depth` blocks."""
        statuses = [{}] if is_current else [copy.recent_status() for copy in self._copies]
        tip = max(status["chain"]["height"] if status.get("watching") else self._place.highest for status in statuses)
        now = time.monotonic()
        if not self._their_tip <= tip < self._place.highest - self._depth:
            self._all_below_since, self._their_new_blocks = now, 0
        else:
            self._their_new_blocks += tip > self._their_tip  # a leap may land on a lost branch, so it counts as one
        self._their_tip = tip
        if now > self._all_below_since + REPLAY_SECONDS and self._their_new_blocks > self._depth:
            self._place.go_back_to(tip)

    def _wait_for_change(self) -> None:
        began = [(copy, copy.asked, copy.failed_rounds) for copy in self._copies]
        while True:
            lacking = [copy for copy, asked, _ in began if copy.done < asked]
            if len(lacking) < len(began):
                if all(copy.failure or copy.silence() > CHANGE_SECONDS for copy in lacking):
                    return
            elif all(copy.failed_rounds > failed for copy, _, failed in began):
                self._raise_if_all_refuse()
                raise TimedOut("no node has taken the keys yet")
            self._changed.wait(POLL_SECONDS)

    def _raise_if_all_refuse(self) -> None:
        refusals = [why for copy in self._copies if (why := copy.failure) and not _may_pass(why)]
        if len(refusals) == len(self._copies):
            raise refusals[0]
