"""A watch's keys at one node. A thread sends the changes, so that a node which fails holds up no caller."""

import math
import threading
import time
from typing import Any
from urllib.parse import quote

from .node import Node

MOST_KEYS = 10_000  # in one request
RETRY_SECONDS = 0.5
LOOK_SECONDS, LEAD_SECONDS = 1, 5  # between two looks at a spare's height, and for which it may be ahead
STATUS_SECONDS = 6  # for which one counts; longer than a page may take


class Copy:
    """Its members are guarded by `changed`, which all copies share. That is never held during a request."""

    def __init__(self, node: Node, name: str, fresh: set[str], changed: threading.Condition):
        self.node, self.path = node, f"/v1/watches/{quote(name, safe='')}"
        self.failure: Exception | None = None  # until the node has taken all that it was owed
        self.asked = self.done = 0  # it has all that was owed at some moment once `done` reaches the `asked` of then
        self.failed_rounds = 0
        self._fresh, self._changed = fresh, changed
        self._owed: dict[str, bool] = {}
        self._leaving: dict[str, tuple[int, float]] = {}  # keys, each with the height and time from which it may go
        self._status: tuple[float, dict[str, Any]] = -math.inf, {}
        self._looked_at, self._height = -math.inf, math.inf
        self._lead = 0, math.inf  # a height that it has risen to, and when
        self._sent_at = math.inf
        self._has_begun = self._wants_status = self._is_working = self._stops = False

    def owe(self, changes: dict[str, bool]) -> None:
        """True adds a key, and False removes it. Even none begin the watch."""
        with self._changed:
            self._owed |= changes
            for key in changes if self._leaving else ():
                self._leaving.pop(key, None)
            self._ask()

    def remove_at(self, times: dict[str, float], height: int) -> None:
        """A node that lags must first see these keys' sales, or it could not tell of a fork that takes them back."""
        with self._changed:
            self._leaving |= {key: (height, at) for key, at in times.items()}
            self._ask()

    def recent_status(self) -> dict[str, Any]:
        """Empty if there is none. It asks for a newer one, and does not wait for that."""
        with self._changed:
            self._wants_status = True
            self._ask()
            at, status = self._status
            return status if time.monotonic() < at + STATUS_SECONDS and not self.failure else {}

    def outruns(self, height: int) -> bool:
        """Whether it rose above this height a while ago. One that only stands higher may be stuck on a lost branch."""
        now = time.monotonic()
        if now >= self._looked_at + LOOK_SECONDS:
            self._looked_at, status = now, self.recent_status()
            if status.get("watching"):
                if status["chain"]["height"] > self._height and self._lead[0] <= height:
                    self._lead = status["chain"]["height"], now
                self._height = status["chain"]["height"]
        return height < self._lead[0] <= self._height and now >= self._lead[1] + LEAD_SECONDS

    def fail(self, why: Exception) -> None:
        with self._changed:
            self.failure, self._status = why, (-math.inf, {})
            self._has_begun &= getattr(why, "code", None) != "not-found"
            self._ask()

    def silence(self) -> float:
        """For how many seconds a request has had no answer."""
        return time.monotonic() - self._sent_at

    def forget(self) -> None:
        """Drops all that is owed. On return, no request is on its way."""
        with self._changed:
            self._stops = True
            self._changed.wait_for(lambda: not self._is_working)
            self._owed, self._leaving, self.done, self.failure = {}, {}, self.asked, None
            self._has_begun = self._stops = False

    def _ask(self) -> None:
        self.asked += 1
        self._changed.notify_all()
        if not self._is_working:
            threading.Thread(target=self._work, daemon=True).start()
            self._is_working = True

    def _work(self) -> None:
        with self._changed:
            while not self._stops and (self.done < self.asked or self._leaving):
                asked = self.asked
                try:
                    self._send_round()
                    self.done, self.failure = asked, None
                except Exception as why:  # a caller raises it, if no node does better
                    self.failed_rounds += 1
                    self.fail(why)
                self._changed.notify_all()
                self._changed.wait_for(lambda: self.done < self.asked and not self.failure, RETRY_SECONDS)
            self._is_working = False
            self._changed.notify_all()

    def _send_round(self) -> None:
        """It begins no watch before it must, since a wiped node should get its snapshot first."""
        if (self.failure and self._owed) or not self._has_begun:
            self._request("POST", f"{self.path}/keys", {})  # a large request would take much longer to fail
            self._has_begun = True
        self._deliver()
        if not (self._wants_status or self._leaving or self.failure):
            return
        self._wants_status = False
        status = self._request("GET", "/v1/status")
        self._status = time.monotonic(), status
        if status["watching"] and not status["missed_payments"]:
            tip, now = status["chain"]["height"], time.monotonic()
            for key in [key for key, (height, at) in self._leaving.items() if height <= tip and at <= now]:
                del self._leaving[key]
                self._owed[key] = False
            self._deliver()

    def _deliver(self) -> None:
        sending, self._owed = self._owed, {}
        in_time: list[str] = []
        late: list[str] = []
        for key, watched in sending.items():
            (late if watched and key not in self._fresh else in_time).append(key)
        try:
            for keys in (it[at:at + MOST_KEYS] for it in (in_time, late) for at in range(0, len(it), MOST_KEYS)):
                add, remove = [key for key in keys if sending[key]], [key for key in keys if not sending[key]]
                body = {"add": add, "remove": remove, "fresh": self._fresh.issuperset(add)}
                self._request("POST", f"{self.path}/keys", body)
                for key in keys:
                    del sending[key]
        finally:
            self._owed = sending | self._owed

    def _request(self, method: str, target: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
        self._sent_at = time.monotonic()
        self._changed.release()
        try:
            return self.node.request(method, target, body, timeout=0)
        finally:
            self._changed.acquire()
            self._sent_at = math.inf
