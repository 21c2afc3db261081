"""Gateways that tell whatever lies a test sets. They share no code with the node or the wallets."""

import hashlib
import json
import os
import struct
import time
from collections import namedtuple
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from urllib.parse import parse_qsl, urlsplit

from payments import tx_id

PREFIX_BITS = 5
RECENT_IDS = [os.urandom(32).hex() for _ in range(200 << PREFIX_BITS)]

Signed = namedtuple("Signed", "id payee amount fee nonce")
Request = namedtuple("Request", "kind query")


def terms_of(payment):
    return Signed(tx_id(payment), payment[37:69].hex(), *struct.unpack_from("<QQQ", payment, 69))


def refusal(status, code, **more):
    return status, {"status": status, "code": code, "detail": "No.", **more}


class MockNetwork:
    def __init__(self):
        self.states = dict.fromkeys(RECENT_IDS, "seen")  # of all that is out, the oldest first
        self.payments = []
        self.account = {"balance": 10**6, "next_nonce": 0, "height": 1, "watching": True}
        self.suggested = 1

    def put_out(self, payment):
        if tx_id(payment) not in self.states:
            self.states[tx_id(payment)] = "seen"
            self.payments.append(payment)

    def confirm(self, payment_id):
        self.states[payment_id] = "confirmed"
        self.account["next_nonce"] += 1


class _Handler(BaseHTTPRequestHandler):
    def answer(self):
        url = urlsplit(self.path)
        request = Request(url.path.split("/")[2], dict(parse_qsl(url.query, keep_blank_values=True)))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append(request)
        self.server.posted += [body] if body else []
        with suppress(OSError):
            if self.server.raw:
                return self.server.raw(self.wfile)
            status, document = getattr(self.server, f"answer_{request.kind}")(request.query, body)
            text = json.dumps(document).encode()
            self.send_response(status)
            self.send_header("Content-Length", len(text))
            self.end_headers()
            step = self.server.bytes_per_second // 10
            for start in range(0, len(text), step):
                time.sleep(0.1 * bool(start))
                self.wfile.write(text[start:start + step])

    do_GET = do_POST = answer

    def log_message(self, *_):
        pass


class MockGateway(ThreadingHTTPServer):
    """It is honest until one of these is set."""

    raw = None  # writes the whole answer
    swallows = False
    refuses = None
    fees, account = {}, {}  # members that it changes
    calls_all = None  # the state that it gives to all that is out, and to all that it was given
    hides = False
    bytes_per_second = 10**9
    more_entries = ()
    run = "first"

    def __init__(self, network):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.network, self.requests, self.posted = network, [], []
        self.address = f"127.0.0.1:{self.server_port}"
        Thread(target=self.serve_forever, args=[0.1], daemon=True).start()

    def asked(self, kind):
        return [request.query for request in self.requests if request.kind == kind]

    def answer_fees(self, *_):
        return 200, {
            "min_fee": 1,
            "suggested": self.network.suggested,
            "prefix_bits": PREFIX_BITS,
            "network": "test",
        } | self.fees

    def answer_accounts(self, *_):
        account = self.network.account | self.account
        return 200, {"pending_nonce": account["next_nonce"], "available": account["balance"]} | account

    def answer_transactions(self, _, payment):
        if not self.swallows and not self.refuses:
            self.network.put_out(payment)
        return self.refuses or (202, {"id": tx_id(payment)})

    def answer_ids(self, query, _):
        states = {} if self.hides else dict(self.network.states)
        if self.calls_all:
            states = dict.fromkeys([*states, *map(tx_id, self.posted)], self.calls_all)
        hidden, limit = 256 - int(query["bits"]), int(query["limit"])
        prefix = int(query["prefix"].ljust(64, "0"), 16)  # so one with more bits set than it admits matches nothing
        found = [
            {"id": each, "state": state} | ({"final": True} if state in ("confirmed", "replaced") else {})
            for each, state in states.items()
            if int(each, 16) >> hidden << hidden == prefix
        ]
        query["matches"] = len(found)
        return 200, {"ids": found[::-1][:limit], "more": len(found) > limit}

    def answer_payments(self, query, _):
        run, start = query.get("after", f"{self.run}-0").split("-")
        if run != self.run:
            return refusal(410, "stale-cursor")
        payments, start = list(self.network.payments), int(start)
        listed = [
            *self.more_entries,
            *(each for each in payments[start:] if terms_of(each).payee.startswith(query["payee_prefix"])),
        ]
        entries = [{"id": tx_id(each), "state": "seen", "hex": each.hex()} for each in listed]
        return 200, {"entries": entries, "more": False, "next_after": f"{run}-{len(payments)}"}

    def close(self):
        self.shutdown()
        self.server_close()


def in_lasting_order(gateways, seed):
    return sorted(
        gateways, key=lambda each: hashlib.blake2b(bytes.fromhex(seed) + each.address.encode(), digest_size=32).digest()
    )


def hang_up(_):
    pass


def drip(out):
    out.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
    while True:
        out.write(b" ")
        time.sleep(0.5)


def flood(out):
    out.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
    while True:
        out.write(b"[" * 65536)
