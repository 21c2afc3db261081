"""A node's HTTP API. Every request is safe to repeat, so each is retried while the node is down or busy."""

import http.client
import json
import math
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from urllib.parse import urlencode, urlsplit

from .errors import LarkspurError, NotPaid, Refused, TimedOut
from .payment import Payment

ANSWER_SECONDS = 5
STREAM_SECONDS = 30  # a quiet stream has a comment every 10 s
RETRY_SECONDS = 1
POLL_SECONDS = 0.2
LARGEST_BATCH = 1000


class _Busy(Exception):
    """A refusal that will pass."""

    def __init__(self, why: str | Refused, seconds: float = RETRY_SECONDS):
        super().__init__(str(why))
        self.code, self.seconds = getattr(why, "code", None), seconds


_PASSING = _Busy, OSError, http.client.HTTPException


def _deadline(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout


def _refusal(response: http.client.HTTPResponse) -> Exception:
    text = response.read().decode(errors="replace")
    if "application/problem+json" in response.headers.get("Content-Type", ""):
        refused = Refused(json.loads(text))
    else:  # from a proxy in front of the node
        refused = Refused({"status": response.status, "code": f"http-{response.status}", "detail": text[:200]})
    if response.status < 500 and response.status != 429:
        return refused
    pause = response.headers.get("Retry-After", "")
    return _Busy(refused, int(pause) if pause.isdigit() else RETRY_SECONDS)


class Node:
    def __init__(self, api: str = "127.0.0.1:7401", *, token: str | None = None, timeout: float | None = 30,
                 on_retry: Callable[[Exception], None] = lambda why: None):
        """`api` is HOST:PORT or a URL. A request is retried for `timeout` seconds, or for ever if that is None."""
        self._url = urlsplit(api if "://" in api else f"http://{api}")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._timeout, self._on_retry = timeout, on_retry

    def status(self) -> dict:
        return self._get("/v1/status", _deadline(self._timeout))

    def account(self, key: str) -> dict:
        """Its `balance` and `next_nonce` as of the newest block, so without its unsettled payments."""
        return self._get(f"/v1/accounts/{key}", _deadline(self._timeout))

    def transaction(self, payment_id: str) -> dict | None:
        """Its `state`, `covered_for_ms` and fields, or None if the node knows no such payment."""
        return self._transaction(payment_id, _deadline(self._timeout))

    def submit(self, payment: Payment) -> str:
        """Returns its id once the node has it on disk. A retry sends the same bytes, so it can't pay twice."""
        [result] = self.submit_batch([payment])
        if isinstance(result, LarkspurError):
            raise result
        return result

    def submit_batch(self, payments: Sequence[Payment]) -> list[str | LarkspurError]:
        """For each payment, in order: its id, or the error that `submit` would have raised."""
        results: dict[int, str | LarkspurError] = {}
        in_doubt: set[int] = set()

        def send_the_rest():
            rest = [index for index in range(len(payments)) if index not in results]
            for start in range(0, len(rest), LARGEST_BATCH):
                indices, sent_before = rest[start : start + LARGEST_BATCH], set(in_doubt)
                in_doubt.update(indices)
                body = json.dumps({"transactions": [payments[index].hex for index in indices]})
                with self._open("/v1/transactions/batch", body, {"Content-Type": "application/json"}) as response:
                    answers = dict(zip(indices, json.load(response)["results"], strict=True))
                for index, answer in answers.items():
                    if answer.get("status") != 503:
                        results[index] = answer.get("id") or Refused(answer, index in sent_before)
                if busy := [answer for index, answer in answers.items() if index not in results]:
                    raise _Busy(Refused(busy[0]))

        try:
            self._retry(send_the_rest, _deadline(self._timeout))
        except LarkspurError as error:
            results = dict.fromkeys(range(len(payments)), error) | results
        return [results[index] for index in range(len(payments))]

    def follow(self, payee: str) -> None:
        """Makes the node record this key's events from now on. Call it before a customer gets the key."""
        self._get(f"/v1/events?{urlencode({'payee': payee, 'limit': 1})}", _deadline(self._timeout))

    def events(self, payee: str, after: str | None = None) -> Iterator[dict]:
        """Each event of this key's payments, once and in order, for ever, however often the node restarts.

        Save each event's `cursor` with its effect, and give the last as `after` when your own program restarts.
        """
        while True:
            query = urlencode({"payee": payee} | ({"after": after} if after else {}))
            try:
                with self._open(f"/v1/events?{query}", None, {"Accept": "text/event-stream"}, STREAM_SECONDS) as stream:
                    for line in stream:
                        if line.startswith(b"data:") and line.endswith(b"\n"):  # not one that was cut short
                            event = json.loads(line[5:])
                            after = event["cursor"]
                            yield event
                raise _Busy("the stream ended")
            except _PASSING as why:
                self._pause(why, math.inf)

    def is_up_to_date(self, payee: str, cursor: str) -> bool:
        """Whether this is the cursor of the key's newest event, so that no later one takes back what it said."""
        query = urlencode({"payee": payee, "after": cursor, "limit": 1})
        return not self._get(f"/v1/events?{query}", _deadline(self._timeout))["events"]

    def wait_until_safe(self, payment_id: str, *, payee: str, amount: int, covered_for_ms: int = 10_000,
                        timeout: float | None = None) -> dict:
        """Waits until a payment of at least `amount` to `payee` is confirmed, or has been covered for that long.

        Returns what `transaction` would. Raises NotPaid if it is replaced, expires, or is not such a payment.
        """
        deadline = _deadline(timeout)
        while True:
            payment = self._transaction(payment_id, deadline) or {}  # one that is on its way is unknown
            if payment.get("state") in ("replaced", "expired"):
                raise NotPaid(f"payment {payment_id} is {payment['state']}")
            if "payee" in payment:
                if payment["payee"] != payee.lower() or int(payment["amount"]) < amount:
                    raise NotPaid(f"payment {payment_id} pays {payment['amount']} to {payment['payee']}")
                # 0 also means that it is not covered at all.
                if payment["state"] == "confirmed" or payment.get("covered_for_ms", 0) >= max(1, covered_for_ms):
                    return payment
            if time.monotonic() > deadline:
                raise TimedOut(f"payment {payment_id} is not safe to ship yet")
            time.sleep(POLL_SECONDS)

    def _transaction(self, payment_id, deadline):
        try:
            return self._get(f"/v1/transactions/{payment_id}", deadline)
        except Refused as refused:
            if refused.code != "not-found":
                raise
            return None

    def _get(self, target, deadline):
        def ask():
            with self._open(target) as response:
                return json.load(response)

        return self._retry(ask, deadline)

    def _retry(self, attempt, deadline):
        retried = False
        while True:
            try:
                return attempt()
            except Refused as refused:
                refused.may_travel = retried
                raise
            except _PASSING as why:
                self._pause(why, deadline)
                retried = True

    def _pause(self, why, deadline):
        seconds = why.seconds if isinstance(why, _Busy) else RETRY_SECONDS
        if time.monotonic() + seconds > deadline:
            raise TimedOut(f"gave up on the node at {self._url.netloc}: {why}", getattr(why, "code", None)) from why
        self._on_retry(why)
        time.sleep(seconds)

    @contextmanager
    def _open(self, target, body=None, headers=None, seconds=ANSWER_SECONDS):
        kind = http.client.HTTPSConnection if self._url.scheme == "https" else http.client.HTTPConnection
        with closing(kind(self._url.netloc, timeout=seconds)) as connection:
            method = "GET" if body is None else "POST"
            connection.request(method, self._url.path.rstrip("/") + target, body, self._headers | (headers or {}))
            with connection.getresponse() as response:
                if response.status != 200:
                    raise _refusal(response)
                yield response
