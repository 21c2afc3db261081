"""Keeps one node's ledger equal to a chain's. It remembers nothing, so it and the node may stop at any moment."""

import json
import logging
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from .chain_source import Block, ChainSource, Tip
from .chain_steps import ChainMoved, Json, Steps, place
from .errors import Refused
from .node import _PASSING, ANSWER_SECONDS, RETRY_SECONDS, Node, _Busy, _deadline, _document

POLL_SECONDS, HEARTBEAT_SECONDS = 0.1, 2
FRESH_SECONDS = 2  # a node must have each block within 5 s, so an older reading of the tip may not be the newest
STEP_SECONDS = 600  # for which a node may be silent while it saves a step
USUAL_STEP_BYTES, LARGEST_STEP_BYTES = 32 << 20, 256 << 20


class _ChainFailed(Exception):
    """Carries the chain's own OSError past the retries that are meant for the node's."""


@contextmanager
def _reading_the_chain() -> Iterator[None]:
    try:
        yield
    except ChainMoved as moved:
        raise _Busy(str(moved), POLL_SECONDS) from moved
    except _PASSING as error:
        raise _ChainFailed from error


def _log(error: Exception) -> None:
    logging.getLogger(__name__).warning("could not feed the node, and will try again: %r", error)


class _ChainApi(Node):
    def ask(self, method: str, target: str, body: str | Iterator[bytes] | None = None) -> Json:
        """One try. A step is never sent twice, since the chain may have moved on."""
        kind = "application/x-ndjson" if method == "PUT" else "application/json"
        seconds = ANSWER_SECONDS if body is None else STEP_SECONDS
        try:
            with self._open(target, body, {"Content-Type": kind}, seconds, method) as response:
                return _document(response.read(), "version", "height", "hash", "final", "needs_snapshot", "recent")
        except Refused as refused:
            if refused.code == "stale-version":
                raise _Busy(refused, POLL_SECONDS) from refused
            raise

    def patiently(self, attempt: Callable[[], Json | None]) -> Json | None:
        try:
            answer: Json | None = self._retry(attempt, _deadline(self._timeout))
        except _ChainFailed as failure:
            raise failure.__cause__ or failure from None
        return answer


class Feeder:
    def __init__(self, chain: ChainSource, api: str = "127.0.0.1:7401", *, token: str | Callable[[], str],
                 timeout: float | None = 30, on_retry: Callable[[Exception], None] = lambda why: None):
        """`token` is the node's `chain.token`. A wiped node makes a new one, so give a function that reads the file.

        The other arguments are as for `Node`. A node should have one feeder at a time.
        """
        self._chain, self._api = chain, _ChainApi(api, token=token, timeout=timeout, on_retry=on_retry)
        self._feeding = threading.Lock()
        self._top: Block | None = None  # so that a heartbeat reads no block

    def feed(self) -> Json:
        """Brings the node to the chain's tip, and returns its `height`, `hash` and `final`. Any thread may call it."""
        with self._feeding:
            while not (head := self._api.patiently(self._advance)):
                pass
            return head

    def run(self, stop: threading.Event | None = None, on_error: Callable[[Exception], None] = _log) -> None:
        """Feeds each new tip, and heartbeats, until `stop` is set. It outlasts any failure of node or chain."""
        stop, fed, due = stop or threading.Event(), None, 0.0
        while not stop.is_set():
            try:
                if (tip := self._chain.tip()) != fed or time.monotonic() >= due:
                    self.feed()
                    fed, due = tip, time.monotonic() + HEARTBEAT_SECONDS
                stop.wait(POLL_SECONDS)
            except Exception as error:
                on_error(error)
                stop.wait(RETRY_SECONDS)

    def draft(self, parent: str, time: int, max_bytes: int) -> Json:
        """At a maker's node, the `entries` for a block on `parent` with this `time`. It feeds the node first.

        Make the block only if `complete` is true, and put all of them in it, in this order.
        """
        self.feed()
        return self._api.request("POST", "/v1/chain/draft", {"parent": parent, "time": time, "max_bytes": max_bytes})

    def _advance(self) -> Json | None:
        """One step or snapshot. Returns the node's head if that is the last."""
        head = self._api.ask("GET", "/v1/chain")
        with _reading_the_chain():
            tip, read_at = self._chain.tip(), time.monotonic()
            # A chain that is catching up has not dropped the blocks that it lacks.
            if tip.height == 0 or (tip.height < head["height"] and not tip.newest):
                return head
            steps = Steps(self._chain, head, tip, self._block_at(tip))
        if not head["needs_snapshot"] and (after := self._post_step(steps, tip, read_at)):
            return after if after["hash"] == place(tip)["hash"] and self._is_fresh(tip, read_at) else None
        self._put_snapshot(steps)
        return None

    def _block_at(self, tip: Tip) -> Block:
        if not self._top or place(self._top) != place(tip):
            self._top = self._chain.block(tip.height)
        if not self._top or place(self._top) != place(tip):
            raise ChainMoved("the chain's block at the height of its tip is not that tip")
        return self._top

    def _is_fresh(self, tip: Tip, read_at: float) -> bool:
        with _reading_the_chain():
            return time.monotonic() < read_at + FRESH_SECONDS or self._chain.tip() == tip

    def _post_step(self, steps: Steps, tip: Tip, read_at: float) -> Json | None:
        """None if only a snapshot will do."""
        keys: set[str] = set()
        sizes = [USUAL_STEP_BYTES, LARGEST_STEP_BYTES]  # a chain may have the accounts of its tip alone
        while sizes:
            with _reading_the_chain():
                step = steps.plain(sizes[0], keys)
            if not step:
                del sizes[0]
                continue
            last = step["blocks"][-1] if step["blocks"] else step["keep"]
            step["newest"] = tip.newest and last["height"] == tip.height and self._is_fresh(tip, read_at)
            body = json.dumps(step, separators=(",", ":"))
            try:
                return self._api.ask("POST", "/v1/chain", body) if len(body) <= LARGEST_STEP_BYTES else None
            except Refused as refused:
                if refused.code == "missing-accounts" and not keys.issuperset(refused.problem["keys"]):
                    keys.update(refused.problem["keys"])
                elif refused.status == 413 and len(step["blocks"]) > 1:  # from a proxy
                    sizes = [min(sizes[0], len(body)) // 2]
                elif refused.status == 413 or refused.code in ("needs-snapshot", "unknown-parent"):
                    return None
                else:
                    raise
        return None

    def _put_snapshot(self, steps: Steps) -> None:
        def lines(keep: Json, first: int) -> Iterator[bytes]:
            with _reading_the_chain():
                yield from steps.snapshot(keep, first)

        with _reading_the_chain():
            starts = list(steps.snapshot_starts())
        for start in starts:
            try:
                self._api.ask("PUT", "/v1/chain/snapshot", lines(*start))
                return
            except Refused as refused:
                if refused.code != "unknown-parent" or start is starts[-1]:
                    raise
