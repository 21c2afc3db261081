"""A stranger's gateway. Each request is of bounded time and size, and its answer's form is checked."""

import http.client
import json
import random
import re
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

from .access import checked_url
from .backend import Report
from .connections import Connections, StrangersResponse
from .errors import Refused, TimedOut
from .payment import Payment

ANSWER_SECONDS, PROXIED_SECONDS = 3, 20
BUSY_SECONDS = 10  # for which a request waits out `429`
LONG_POLL_SECONDS = 55  # nginx waits for 60
LARGEST_ANSWER = 1 << 20
MOST_PREFIX_BITS = 12  # right for 60,000 payments a second
WHOLE_ID_BITS = 256
LISTED_IDS = 300  # at least 10 s of them
PAYEE_DIGITS = 16  # as good as all 64, and each poll is shorter

T = TypeVar("T")


class RateLimited(TimedOut):
    """The gateway is up, but keeps saying that this address asks too much."""


@dataclass(frozen=True)
class Page:
    payments: list[tuple[Payment, str]]
    """Each with its state. Those that are forged, or to somebody else, are left out."""
    next_after: str
    more: bool
    gap: bool


def _numbers(document: dict[str, Any], *members: str) -> dict[str, Any]:
    if not all(type(document[member]) is int and 0 <= document[member] < 2**64 for member in members):
        raise ValueError("not a number")
    return {member: document[member] for member in members}


def _state(entry: dict[str, Any]) -> str:
    return str(entry["state"]) if entry["state"] in ("confirmed", "replaced") else "seen"


def _report(entry: dict[str, Any], name: str) -> Report:
    return Report(_state(entry), _state(entry) == "confirmed" and entry.get("final") is True, reported_by=(name,))


def _printable(words: str) -> str:
    return re.sub(r"[^ !#-~]", "?", words[:200])


def _read_list(response: http.client.HTTPResponse) -> bytes:
    """The newest ids come first. So a list that breaks off, as on a thin line, counts as one that was cut."""
    text = bytearray()
    with suppress(OSError, http.client.HTTPException):
        while len(text) < LARGEST_ANSWER and (piece := response.read1(LARGEST_ANSWER - len(text))):
            text += piece
    return bytes(text if b"]" in text else text[:text.rfind(b"}") + 1] + b'],"more":true}')


def _hang_up(connection: socket.socket) -> None:
    with suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


class Gateway:
    def __init__(self, address: str, proxied: bool = False):
        self._url, self._seconds = checked_url(address), PROXIED_SECONDS if proxied else ANSWER_SECONDS
        self.name = self._url.netloc.lower() + self._url.path.rstrip("/")
        self._connections = Connections(self._url, StrangersResponse)

    def fees(self) -> dict[str, Any]:
        def read(answer: dict[str, Any]) -> dict[str, Any]:
            fees = _numbers(answer, "min_fee", "suggested", "prefix_bits", *{"minute"} & set(answer))
            return fees | {"prefix_bits": min(fees["prefix_bits"], MOST_PREFIX_BITS), "network": answer["network"]}

        return self._ask("/v1/fees", read)

    def account(self, key: str) -> dict[str, Any]:
        def read(answer: dict[str, Any]) -> dict[str, Any]:
            account = {"key": key} | _numbers(answer, "balance", "next_nonce", "height", "pending_nonce", "available")
            account["reported_by"] = [self.name]
            return account | ({"watching": answer["watching"] is True} if "watching" in answer else {})

        return self._ask(f"/v1/accounts/{quote(key, safe='')}", read)

    def submit(self, payment: Payment, replace: bool) -> None:
        self._ask(
            "/v1/transactions" + "?replace=true" * replace, lambda answer: str(answer["id"]), bytes.fromhex(payment.hex)
        )

    def listing(self, payment_id: str, bits: int) -> Report | None:
        """Its state, asked by that much of its id. None if it is not listed, but older ids were left out."""

        def read(answer: dict[str, Any]) -> Report | None:
            listed = (_report(entry, self.name) for entry in answer["ids"] if entry["id"] == payment_id)
            return next(listed, None if answer["more"] else Report("unknown", reported_by=(self.name,)))

        hidden = WHOLE_ID_BITS - bits
        prefix = f"{int(payment_id, 16) >> hidden << hidden:064x}"[: (bits + 3) // 4]
        return self._ask(f"/v1/ids?prefix={prefix}&bits={bits}&limit={LISTED_IDS}", read)

    def payments(self, payee: str, after: str) -> Page:
        """With a cursor, it waits for news."""

        def read(answer: dict[str, Any]) -> Page:
            payments = []
            for entry in answer["entries"]:
                with suppress(ValueError):
                    payment = Payment.from_hex(entry["hex"])
                    payments += [(payment, _state(entry))] if payment.payee == payee and payment.is_signed() else []
            return Page(
                payments, str(answer["next_after"]), bool(answer["more"] and answer["entries"]), "gap" in answer
            )

        wait = LONG_POLL_SECONDS  # a first page is answered at once, but may be as long in coming down a thin line
        query = urlencode(
            {"payee_prefix": payee[:PAYEE_DIGITS]} | ({"after": after, "wait": str(wait)} if after else {})
        )
        return self._ask(f"/v1/payments?{query}", read, wait=wait)

    def _ask(self, target: str, read: Callable[[dict[str, Any]], T], body: bytes | None = None, wait: int = 0) -> T:
        try:
            status, text = self._exchange_when_free(target, body, wait)
            answer = json.loads(text)
            if status < 300:
                return read(answer)
            code, detail = _printable(answer["code"]), f'the gateway {self.name} says "{_printable(answer["detail"])}"'
        except (OSError, http.client.HTTPException) as why:
            raise TimedOut(f"no answer from the gateway {self.name} ({_printable(str(why))})") from None
        except (ValueError, LookupError, TypeError, RecursionError):
            raise TimedOut(f"{self.name} answered, but not as a gateway does") from None
        if status >= 500 or status in (408, 429):
            raise TimedOut(detail, code)
        raise Refused({"status": status, "code": code, "detail": detail}, may_travel=body is not None)

    def _exchange_when_free(self, target: str, body: bytes | None, wait: int) -> tuple[int, bytes]:
        waited = 0.0
        while True:
            status, text, retry_after = self._exchange(target, body, wait)
            if status != 429:
                return status, text
            pause = max(1, int(retry_after[:9]) if retry_after.isdecimal() else 0) + random.random() / 2
            if (waited := waited + pause) > BUSY_SECONDS:
                raise RateLimited(f"the gateway {self.name} says that this address asks too much", "rate-limited")
            time.sleep(pause)

    def _exchange(self, target: str, body: bytes | None, wait: int) -> tuple[int, bytes, str]:
        # Only polls share a connection, which would tell the gateway that two requests are one wallet's.
        kept = self._connections.kept(self._seconds, most_idle=LONG_POLL_SECONDS) if wait else None
        connection = kept or self._connections.new(self._seconds)
        connection.sock.settimeout(None)
        # A socket's own timeout would start again at each byte.
        alarm = threading.Timer(self._seconds + wait, _hang_up, [connection.sock])
        alarm.daemon = True
        alarm.start()
        is_kept = False
        try:
            headers = {"Content-Type": "application/octet-stream"} if body else {}
            connection.request("POST" if body else "GET", self._url.path.rstrip("/") + target, body, headers)
            with connection.getresponse() as response:
                is_list = target.startswith("/v1/ids") and response.status == 200
                text = _read_list(response) if is_list else response.read(LARGEST_ANSWER)
                is_kept = wait > 0 and response.isclosed()
                return response.status, text, response.headers.get("Retry-After", "")
        finally:
            alarm.cancel()
            if is_kept:
                self._connections.keep(connection)
            else:
                connection.close()
