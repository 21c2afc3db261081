"""A node's HTTP API. Every request is safe to repeat, so each is retried while the node is down or busy."""

import http.client
import json
import math
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from urllib.parse import quote, urlencode

from . import doubt
from .access import checked_token, checked_url
from .connections import Connections
from .errors import Forgotten, LarkspurError, NotPaid, Refused, TimedOut
from .payment import Payment

ANSWER_SECONDS = 5
UPLOAD_SECONDS = 60  # the most that the node allows a batch
SLOW_BYTES_PER_SECOND = 4000
STREAM_SECONDS = 30  # a quiet stream has a comment every 10 s
RETRY_SECONDS = 1
POLL_SECONDS = 0.2
LATE_BLOCK_SECONDS = 65  # a node's clock may be a minute fast, and a block may take 5 s to reach it
LONGEST_LIFE_SECONDS = 70 * 60  # no node takes a payment that expires later than this
LARGEST_BATCH = 1000
LARGEST_LOOKUP = 10_000
TERMS = "payer", "payee", "amount", "fee", "nonce", "expiry", "hex"


class _Busy(Exception):
    """A refusal that will pass."""

    def __init__(self, why: str | Refused, seconds: float = RETRY_SECONDS):
        super().__init__(str(why))
        self.code, self.seconds = getattr(why, "code", None), seconds


_PASSING = _Busy, OSError, http.client.HTTPException


def firm_state(lookup: dict) -> str | None:
    """None if its ledger may lack a fork. Behind a balancer, only the lookup's own answer can tell."""
    return lookup.get("state") if lookup.get("current", True) else None


def _deadline(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout


def _upload_seconds(size: int) -> float:
    return min(UPLOAD_SECONDS, size / SLOW_BYTES_PER_SECOND)


def _document(text: bytes, *members: str) -> dict:
    """Behind a proxy, an answer may end with its connection. Then only this shows that it was cut short."""
    with suppress(ValueError):
        document = json.loads(text)
        if isinstance(document, dict) and all(member in document for member in members):
            return document
    raise _Busy("the answer was cut short, or is not a node's")


def _refusal(response: http.client.HTTPResponse, token: str) -> Exception:
    has_length, text = response.length is not None or response.chunked, response.read()
    text = text.replace(token.encode(), b"(the token)") if token else text  # a proxy's page may quote the request
    if "application/problem+json" in response.headers.get("Content-Type", ""):
        refused = Refused(_document(text, "status", "code", "detail"))
    elif not text and not has_length:
        return _Busy("the answer was cut short")
    else:  # from a proxy in front of the node
        detail = text.decode(errors="replace")[:200]
        refused = Refused({"status": response.status, "code": f"http-{response.status}", "detail": detail})
    if response.status < 500 and response.status not in (408, 429):
        return refused
    pause = response.headers.get("Retry-After", "")
    return _Busy(refused, max(RETRY_SECONDS, int(pause) if pause.isdecimal() else 0))


class Node:
    def __init__(self, api: str = "127.0.0.1:7401", *, token: str | Callable[[], str] | None = None,
                 timeout: float | None = 30, on_retry: Callable[[Exception], None] = lambda why: None):
        """`api` is HOST:PORT or a URL. A request is retried for `timeout` seconds, or for ever if that is None."""
        self._url, self._read_token = checked_url(api), lambda: checked_token(token() if callable(token) else token)
        self._token = self._read_token()
        self._timeout, self._on_retry = timeout, on_retry
        self._connections = Connections(self._url)
        self._run: str | None = None  # of the node that last told an account. An older node's is empty.

    @property
    def address(self) -> str:
        return self._url.netloc + self._url.path.rstrip("/")

    def status(self) -> dict:
        return self._get("/v1/status", _deadline(self._timeout))

    def account(self, key: str) -> dict:
        """Its `balance` and `next_nonce` as of the newest block. `available` and `pending_nonce` count unsettled payments too."""
        account = self._get(f"/v1/accounts/{quote(key, safe='')}", _deadline(self._timeout))
        self._run = account.get("run", "")
        return account

    def fees(self) -> dict:
        """`min_fee` and `suggested`, for each byte, and the `histogram` of what waits."""
        return self._get("/v1/fees", _deadline(self._timeout))

    def best(self, max_bytes: int, *, ids_only: bool = False) -> dict:
        """The `entries` that a block after this `height` could confirm in this order, the best-paying first."""
        query = f"max_bytes={max_bytes:d}" + ("&hex=false&terms=false" if ids_only else "")
        return self._get(f"/v1/pool/best?{query}", _deadline(self._timeout))

    def lookup(self, ids: Sequence[str]) -> dict:
        """The hex of those that are `found` in the pool, and the ids that are `missing`, each in the order given."""
        answer: dict[str, list[str]] = {"found": [], "missing": []}
        for start in range(0, len(ids), LARGEST_LOOKUP):
            body = json.dumps({"ids": list(ids[start : start + LARGEST_LOOKUP])})
            part = self._get("/v1/transactions/lookup", _deadline(self._timeout), body)
            for name, listed in answer.items():
                listed += part[name]
        return answer

    def transaction(self, payment_id: str) -> dict | None:
        """Its `state`, `pledged` and fields, or None if the node knows no such payment."""
        answer = self._lookup(payment_id, _deadline(self._timeout))
        return None if answer.get("code") == "not-found" else answer

    def state(self, payment_id: str) -> str:
        """Its `state` alone, or `unknown`. So is one that has expired and may have been made."""
        found = self.transaction(payment_id)
        return "unknown" if not found or found.get("outcome") == "unknown" else found["state"]

    def submit(self, payment: Payment, replace: bool = False) -> str:
        """Returns its id once the node has it on disk. A retry sends the same bytes, so it can't pay twice."""
        [result] = self.submit_batch([payment], replace)
        if isinstance(result, LarkspurError):
            raise result
        return result

    def submit_batch(self, payments: Sequence[Payment], replace: bool = False) -> list[str | LarkspurError]:
        """For each payment, in order: its id, or the error that `submit` would have raised."""
        results: dict[int, str | LarkspurError] = {}

        def send_the_rest():
            rest = [index for index in range(len(payments)) if index not in results]
            busy = None
            if rest and self._run is None:
                self._learn_run(payments[0].payer)
            for start in range(0, len(rest), LARGEST_BATCH):
                indices = rest[start : start + LARGEST_BATCH]
                for index, answer in zip(indices, self._send([payments[index] for index in indices], replace, self._run or "")):
                    if isinstance(answer, Refused) and answer.status >= 500:
                        busy = busy or answer
                    else:
                        results[index] = answer
            if busy:
                raise _Busy(busy)

        def judged(payment, result):
            if not isinstance(result, Refused):
                return result
            return Refused(result.problem, doubt.may_travel(payment.id, result.code))

        # Or one try on a dead connection would use up the time for retries.
        upload = _upload_seconds(sum(len(payment.hex) for payment in payments))
        try:
            self._retry(send_the_rest, _deadline(self._timeout) + upload)
        except LarkspurError as error:
            results = dict.fromkeys(range(len(payments)), error) | results
        return [judged(payment, results[index]) for index, payment in enumerate(payments)]

    def follow(self, payee: str) -> None:
        """Makes the node record this key's events from now on. Call it before a customer gets the key."""
        self._get(f"/v1/events?{urlencode({'payee': payee, 'limit': 1})}", _deadline(self._timeout))

    def events(self, payee: str, after: str | None = None) -> Iterator[dict]:
        """Each event of this key's payments, once and in order, for ever, however often the node restarts.

        Save each event's `cursor` with its effect, and give the last as `after` when your own program restarts.
        """
        return self._stream("/v1/events", {"payee": payee}, after)

    def pool_changes(self, after: str | None = None) -> Iterator[dict]:
        """What it takes to keep an exact copy of the pool's open payments, for ever. Start with an empty copy.

        `added` and `reopened` put a payment in, `removed` takes it out if it is there, and `reset` empties the copy.
        """
        return self._stream("/v1/pool/changes", {}, after)

    def _stream(self, path: str, parameters: dict[str, str], after: str | None) -> Iterator[dict]:
        while True:
            query = urlencode(parameters | ({"after": after} if after else {}))
            try:
                with self._open(f"{path}?{query}", None, {"Accept": "text/event-stream"}, STREAM_SECONDS) as stream:
                    for line in stream:
                        if line.startswith(b"data:") and line.endswith(b"\n"):  # not one that was cut short
                            event = json.loads(line[5:])
                            after = event["cursor"]
                            yield event
                raise _Busy("the stream ended")
            except _PASSING as why:
                self._pause(why, math.inf)

    def is_up_to_date(self, payee: str, cursor: str) -> bool:
        """Whether this is the cursor of the key's newest event, and no block that the node lacks takes that back."""
        query = urlencode({"payee": payee, "after": cursor, "limit": 1})
        deadline = _deadline(self._timeout)
        return self._holds_at_a_current_ledger(lambda: not self._get(f"/v1/events?{query}", deadline)["events"], deadline)

    def wait_until_safe(self, payment_id: str, *, payee: str, amount: int, covered_for_ms: int = 0,
                        timeout: float | None = None) -> dict:
        """Waits until a payment of at least `amount` to `payee` is pledged or confirmed.

        With `covered_for_ms`, a pledge counts only once it is that old, and the node knows of no rival.

        Returns what `transaction` would. Raises NotPaid if it is replaced, expires unpaid, or is not such a payment.
        Raises Forgotten if it is too old for the node to tell.
        """
        deadline, terms, all_fetched, watched_since = _deadline(timeout), {}, False, math.inf
        expired_by = time.monotonic() + LONGEST_LIFE_SECONDS

        def is_surely(state: str) -> bool:
            return self._holds_at_a_current_ledger(lambda: firm_state(self._lookup(payment_id, deadline)) == state, deadline)

        while True:
            answer = self._lookup(payment_id, deadline)
            payment = answer if "state" in answer else {}  # one that is on its way is not found
            state = payment.get("state")
            if payment.get("waiting_for") == "no-watch":  # a node fetches pledges only while it follows a key
                self.follow(payee)
            status = self._get("/v1/status", deadline) if state == "expired" else None
            if state == "replaced" and is_surely(state):
                raise NotPaid(f"payment {payment_id} is {state}")
            # `confirmed` can follow `expired`, until the node has every block from before the expiry.
            watched_since = min(watched_since, time.monotonic()) if status and status["watching"] else math.inf
            if time.monotonic() >= watched_since + LATE_BLOCK_SECONDS:
                raise self._end_of_expired(payment_id, terms or payment, deadline)
            # The node has no terms after the expiry, nor while it fetches a payment that it knows only from a block.
            terms = terms or {name: payment[name] for name in TERMS if name in payment}
            if state == "confirmed" and not terms:
                if not all_fetched and (all_fetched := not self._get("/v1/status", deadline)["missed_payments"]):
                    continue
                terms = self._terms_in_events(payment["id"], payee, deadline) if all_fetched else {}
            if terms:
                if terms["payee"] != payee.lower() or int(terms["amount"]) < amount:
                    raise NotPaid(f"payment {payment_id} pays {terms['amount']} to {terms['payee']}")
                is_pledged = payment.get("pledged") and state not in ("replaced", "expired")
                if is_pledged and payment.get("covered_for_ms", 0) >= covered_for_ms:
                    return terms | payment
                if state == "confirmed" and is_surely(state):
                    return terms | payment
            if answer.get("outcome") == "unknown":
                raise self._end_of_expired(payment_id, {}, deadline)
            if not payment and (time.time() >= terms["expiry"] * 60 if terms else time.monotonic() >= expired_by):
                raise Forgotten(f"the node has forgotten payment {payment_id}; go by its events")
            if time.monotonic() > deadline:
                reason = f"; it waits for: {payment['waiting_for']}" if payment.get("waiting_for") else ""
                raise TimedOut(f"payment {payment_id} is not safe to ship yet{reason}")
            time.sleep(POLL_SECONDS)

    def request(self, method: str, target: str, body: dict | None = None, *, timeout: float | None = None) -> dict:
        """Any request that is safe to repeat. `timeout` replaces the usual one. A `204` gives an empty dictionary."""
        text, headers = (None, None) if body is None else (json.dumps(body), {"Content-Type": "application/json"})

        def ask():
            with self._open(target, text, headers, method=method) as response:
                return {} if response.status == 204 else _document(response.read())

        return self._retry(ask, _deadline(self._timeout if timeout is None else timeout))

    def _holds_at_a_current_ledger(self, ask: Callable[[], bool], deadline: float) -> bool:
        """A node that starts before its chain's software, or from a backup, may lack a fork."""

        def is_current() -> bool:
            return self._get("/v1/status", deadline).get("chain", {}).get("current") is not False

        return is_current() and ask() and is_current()

    def _end_of_expired(self, payment_id, terms, deadline):
        """A node that was away for long may never hear what spent the nonce."""
        account = self._get(f"/v1/accounts/{terms['payer']}", deadline) if "payer" in terms else {}
        if account.get("watching") and account["next_nonce"] <= int(terms["nonce"]):
            return NotPaid(f"payment {payment_id} is expired")
        return Forgotten(f"payment {payment_id} has expired, and the node can't say whether it was paid; ask the chain")

    def _terms_in_events(self, payment_id, payee, deadline):
        page = {"next_after": ""}
        while True:
            page = self._get(f"/v1/events?{urlencode({'payee': payee, 'after': page['next_after']})}", deadline)
            if not page["events"]:
                raise Forgotten(f"payment {payment_id} is confirmed, but the node can't say whom it paid; ask the chain")
            for event in page["events"]:
                if event["type"] == "seen" and event["id"] == payment_id:
                    return {name: event[name] for name in TERMS}

    def _learn_run(self, payer):
        """One try, which may fail: a proxy may pass on nothing but submissions."""
        try:
            with suppress(*_PASSING), self._open(f"/v1/accounts/{payer}") as response:
                self._run = _document(response.read()).get("run", "")
        except Refused as refused:
            if refused.status == 401:
                raise
            self._run = ""

    def _send(self, payments, replace, run):
        """One try, which only that `run` of a node may take. For each payment: its id, or its refusal."""
        for payment in payments:
            doubt.note_try(payment.id)
        body = json.dumps({"transactions": [payment.hex for payment in payments]})
        query = urlencode(({"replace": "true"} if replace else {}) | ({"run": run} if run else {}))
        target = "/v1/transactions/batch" + (query and f"?{query}")
        try:
            with self._open(target, body, {"Content-Type": "application/json"}) as response:
                answers = _document(response.read(), "results")["results"]
        except Refused as refused:
            if run and refused.field == "run":  # from another node
                self._run = refused.problem.get("run", "")
                return self._send(payments, replace, "")
            raise
        if len(answers) != len(payments):
            raise _Busy("the answer is not a node's")
        for payment, answer in zip(payments, answers):
            is_for_good = "id" not in answer and (answer["status"] < 500 or answer.get("code") in doubt.NOT_KEPT)
            if is_for_good and run == answer.get("run"):
                doubt.note_refusal(payment.id)
        return [answer.get("id") or Refused(answer) for answer in answers]

    def _lookup(self, payment_id, deadline):
        """The transaction, or else the problem `not-found`."""
        try:
            return self._get(f"/v1/transactions/{quote(payment_id, safe='')}", deadline)
        except Refused as refused:
            if refused.code != "not-found":
                raise
            return refused.problem

    def _get(self, target, deadline, body=None):
        def ask():
            with self._open(target, body, body and {"Content-Type": "application/json"}) as response:
                return _document(response.read())

        return self._retry(ask, deadline)

    def _retry(self, attempt, deadline):
        while True:
            try:
                return attempt()
            except _PASSING as why:
                self._pause(why, deadline)

    def _pause(self, why, deadline):
        seconds = why.seconds if isinstance(why, _Busy) else RETRY_SECONDS
        if time.monotonic() + seconds > deadline:
            raise TimedOut(f"gave up on the node at {self._url.netloc}: {why}", getattr(why, "code", None)) from why
        self._on_retry(why)
        time.sleep(seconds)

    @contextmanager
    def _open(self, target, body=None, headers=None, seconds=ANSWER_SECONDS, method=None):
        seconds += _upload_seconds(len(body)) if isinstance(body, str) else 0
        token = self._token
        headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
        request = method or ("GET" if body is None else "POST"), self._url.path.rstrip("/") + target, body, headers
        connection, response = self._exchange(request, seconds)
        is_reusable = False
        try:
            with response:
                if response.status == 401:
                    self._token = self._read_token() or token
                    if self._token != token:
                        raise _Busy("the node has a new token")
                if response.status not in (200, 204):
                    refusal = _refusal(response, token)
                    is_reusable = body is None and isinstance(refusal, Refused)  # a body may be left unread
                    raise refusal
                yield response
                is_reusable = response.isclosed() or response.status == 204
        except _PASSING:
            self._connections.close()  # a balancer or a name may lead a new one to another node
            raise
        finally:
            self._connections.keep(connection) if is_reusable else connection.close()

    def _exchange(self, request, seconds):
        """Only a GET is repeated here, if a kept connection ends under it. Each try of a payment must be counted."""
        kept = self._connections.kept(seconds)
        connection = kept or self._connections.new(seconds)
        try:
            with suppress(BrokenPipeError, ConnectionResetError):  # a refusal may come before a long body's end
                connection.request(*request)
            return connection, connection.getresponse()
        except BaseException as why:
            connection.close()
            self._connections.close()
            if kept and request[0] == "GET" and isinstance(why, ConnectionError):
                return self._exchange(request, seconds)
            raise
