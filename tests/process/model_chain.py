"""One payer's chain, and a node and gateways that answer for it. They share no code with the product."""

import json
import struct
from collections import namedtuple
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import RLock, Thread
from urllib.parse import parse_qsl, urlsplit

from mock_gateways import refusal
from payments import tx_id

FUNDS = 10**6
RECORD_MINUTES = 71  # for which a node remembers a payment after its expiry

Signed = namedtuple("Signed", "id amount fee nonce expiry")


class ModelChain:
    def __init__(self, minute):
        self.minute, self.lock = minute, RLock()
        self.funds, self.other_blocks = FUNDS, 0
        self.min_fee = 1  # for each byte
        self.confirmed = []  # by nonce
        self.out = {}  # by id: all that has reached the pools
        self.posted = {}  # by id: all that the wallet has let out of its hands
        self.rivals = set()  # the ids of those that were sent as replacements
        self.final = 0  # how many of the confirmed no fork can drop
        self.after_post = self.after_request = lambda *_: None

    def __str__(self):
        return f"{[each.amount for each in self.confirmed]}, of which {self.final} are final"

    def waiting(self, nonce):
        return [each for each in self.out.values() if each.nonce == nonce and each.expiry > self.minute]

    def block(self, choose=lambda rivals: rivals[-1], final=True):
        with self.lock:
            while rivals := self.waiting(len(self.confirmed)):
                self.confirmed.append(choose(rivals))
            self.final = len(self.confirmed) if final else self.final

    def spend_elsewhere(self, final=False, amount=7):
        """Another copy of the wallet spends the next nonce."""
        self.confirmed.append(Signed("", amount, 0, len(self.confirmed), self.minute))
        self.final = len(self.confirmed) if final else self.final

    def lose_pool(self):
        self.out = {each.id: each for each in self.out.values() if each in self.confirmed}

    def can_confirm(self, payment):
        """Whether the next block could."""
        nonces = range(len(self.confirmed), payment.nonce + 1)
        return bool(nonces) and all(map(self.waiting, nonces)) and payment in self.waiting(payment.nonce)

    def times_paid(self, amount):
        return sum(each.amount == amount for each in self.confirmed)

    def nonces_signed(self, amount):
        """Some branch of the chain may confirm one payment for each."""
        return {each.nonce for each in self.posted.values() if each.amount == amount}


class _Handler(BaseHTTPRequestHandler):
    def answer(self):
        body, url = self.rfile.read(int(self.headers.get("Content-Length", 0))), urlsplit(self.path)
        with self.server.chain.lock:
            answer = self.server.answer(url.path.split("/")[2:], dict(parse_qsl(url.query)), body)
        with suppress(OSError):
            if answer:
                text = json.dumps(answer[1], separators=",:").encode()
                self.send_response(answer[0])
                self.send_header("Content-Type", "application/" + "problem+" * (answer[0] >= 300) + "json")
                self.send_header("Retry-After", "0")
                self.send_header("Content-Length", len(text))
                self.end_headers()
                self.wfile.write(text)

    do_GET = do_POST = answer

    def do_OPTIONS(self):
        self.send_response(204)
        self.send_header("Access-Control-Allow-Headers", "*")
        self.end_headers()

    def end_headers(self):
        self.send_header("Access-Control-Allow-Origin", "*")
        super().end_headers()

    def log_message(self, *_):
        pass


class ModelServer(ThreadingHTTPServer):
    """A node or a gateway."""

    def __init__(self, chain, is_gateway):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.chain, self.is_gateway, self.asked, self.given = chain, is_gateway, [], set()
        self.address = f"127.0.0.1:{self.server_port}"
        self.cursor, self.arrivals, self.run = str(self.server_port), [], "first"
        self.heal()
        Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def heal(self):
        self.is_down = self.loses_payments = self.loses_answers = self.swallows = self.is_older = False
        self.says_unknown = False  # in place of 404, once it has forgotten an own payment
        self.refuses_after = None  # what a second node answers, once a proxy has lost this one's answer
        self.takes_turns = False  # with other nodes behind a balancer, so each request meets another run
        self.doubts = ()  # the kinds of request that get 503
        self.busy_for = 0  # requests
        self.stale_at = None  # the number of confirmed payments that its ledger has
        self.calls_all = None  # the state that it gives to all that it knows of
        self.prefix_bits, self.has_chain = 0, True
        self.whole_from = 0  # bits of a prefix, below which its lists are cut

    def close(self):
        self.shutdown()
        self.server_close()

    def answer(self, path, query, body):
        self.asked.append(path[0])
        self.run = str(len(self.asked)) if self.takes_turns else self.run
        self.chain.after_request()
        raw = bytes.fromhex(json.loads(body)["transactions"][0]) if "batch" in path else body
        payment = raw and Signed(tx_id(raw), *struct.unpack_from("<QQQI", raw, 69))
        is_new = payment and payment.id not in self.chain.posted
        if payment and (self.is_gateway or path[0] not in self.doubts):  # a node keeps none that it is behind for
            self.chain.posted[payment.id] = payment
            self.given.add(payment.id)
            self.chain.rivals.update([payment.id] * ("replace" in query))
        if self.is_down or (payment and self.loses_payments):
            return None
        if self.busy_for:
            self.busy_for -= 1
            return refusal(429, "rate-limited")
        if path[0] in self.doubts:
            return refusal(503, "ledger-behind")
        if not payment:
            return getattr(self, f"_get_{path[0]}")(path[-1], query)
        if "run" in query and query["run"] != self._run().get("run"):
            return refusal(400, "bad-request", field="run", **self._run())
        status, document = self._take(payment, "replace" in query) or (202, {"id": payment.id})
        document |= self._run() if status != 202 else {}
        self.chain.after_post(payment, is_new)
        status, document = self.refuses_after or (status, document)
        return None if self.loses_answers else (200, {"results": [document]}) if "batch" in path else (status, document)

    def _run(self):
        return {} if self.is_gateway or self.is_older else {"run": self.run}

    @property
    def _ledger(self):
        return self.chain.confirmed[: self.stale_at]

    def _take(self, payment, replace):
        """Returns the refusal, if any."""
        if self.swallows or self._state(payment.id):
            return None
        rivals, account = self.chain.waiting(payment.nonce), self._get_accounts()[1]
        if not 5 <= payment.expiry - self.chain.minute <= 60:
            return refusal(422, "bad-expiry")
        if payment.fee < 163 * self.chain.min_fee:
            return refusal(402, "fee-too-low", min_fee=self.chain.min_fee)
        if payment.nonce < len(self._ledger) or len(rivals) > replace:
            return refusal(409, "conflict")
        if payment.amount + payment.fee > account["available"] + sum(each.amount + each.fee for each in rivals):
            return refusal(422, "unfunded", height=account["height"])
        self.chain.out[payment.id] = payment

    def knows(self, payment_id):
        return bool(self._state(payment_id))

    def _state(self, payment_id):
        payment = self.chain.out.get(payment_id)
        if not payment or payment.expiry + (0 if self.is_gateway else RECORD_MINUTES) <= self.chain.minute:
            return None
        if payment.nonce < len(self._ledger):
            return "confirmed" if payment in self._ledger else "replaced"
        return "seen" if payment.expiry > self.chain.minute else "expired"

    def _entry(self, payment_id, state):
        payment = self.chain.out.get(payment_id)
        is_final = self.calls_all or (payment and payment.nonce < min(self.chain.final, len(self._ledger)))
        says_final = state in ("confirmed", "replaced") and not self.is_older
        return {"id": payment_id, "state": state} | ({"final": bool(is_final)} if says_final else {})

    def _get_fees(self, *_):
        fees = {"prefix_bits": self.prefix_bits, "network": "test"}
        fees |= dict.fromkeys(["min_fee", "suggested"], self.chain.min_fee)
        return 200, fees | ({} if self.is_older else {"minute": self.chain.minute})

    _get_status = _get_fees

    def _get_accounts(self, *_):
        next_nonce = pending = len(self._ledger)
        while self.chain.waiting(pending):
            pending += 1
        balance = available = self.chain.funds - sum(each.amount + each.fee for each in self._ledger)
        for nonce in {each.nonce for each in self.chain.out.values() if each.nonce >= next_nonce}:
            available -= max((each.amount + each.fee for each in self.chain.waiting(nonce)), default=0)
        account = {"balance": balance, "available": available, "next_nonce": next_nonce, "pending_nonce": pending}
        watching = {"watching": self.stale_at is None} if self.has_chain else {}
        return 200, account | {"height": next_nonce + 1 + self.chain.other_blocks} | watching | self._run()

    def _get_transactions(self, payment_id, _):
        copys = {f"{each.nonce:064x}": each for each in self._ledger if not each.id}
        shown = {name: each for name, each in copys.items() if each.expiry + 20 > self.chain.minute}
        if copy := shown.get(payment_id):
            raw = struct.pack("<B4s32s32sQQQIH64x", 1, b"test", bytes(32), b"\xab" * 32, *copy[1:], 0)
            return 200, {"state": "confirmed", "payee": "ab" * 32, "amount": str(copy.amount), "hex": raw.hex()}
        own = self.chain.out.get(payment_id)
        conflicts = [name for name, each in shown.items() if own and each.nonce == own.nonce]
        state = self._state(payment_id)
        state = state or (self.says_unknown and payment_id in self.chain.out and "unknown")
        return (200, self._entry(payment_id, state) | {"conflicts": conflicts}) if state else refusal(404, "not-found")

    def _get_payments(self, _, query):
        if query.get("after", self.cursor) != self.cursor:
            return refusal(410, "stale-cursor")
        return 200, {"entries": self.arrivals, "more": False, "next_after": self.cursor}

    def _get_ids(self, _, query):
        bits, prefix = int(query["bits"]), int(query.get("prefix", "").ljust(64, "0"), 16)
        if bits < self.whole_from:
            return 200, {"ids": [], "more": True}
        ids = [each for each in {*self.chain.out, *self.given} if (int(each, 16) ^ prefix) >> (256 - bits) == 0]
        listed = [self._entry(each, self.calls_all or self._state(each)) for each in ids]
        return 200, {"ids": [each for each in listed if each["state"] not in (None, "unknown")], "more": False}
