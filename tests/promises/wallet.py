"""Transactions, as docs/interfaces.md lays them out."""

import hashlib
import struct
import time

from nacl import bindings

HEAD = struct.Struct("<B4s32s32sQQQIH")
SMALLEST = HEAD.size + 64
LARGEST = 1024

# Each way to break a rule, and the answer that it must get.
JUNK = {
    "truncated": (422, "malformed"),
    "padded": (422, "malformed"),
    "version": (422, "malformed"),
    "no-amount": (422, "malformed"),
    "overflow": (422, "malformed"),
    "network": (422, "wrong-network"),
    "forged": (422, "bad-signature"),
    "expired": (422, "bad-expiry"),
    "far-expiry": (422, "bad-expiry"),
    "oversized": (413, "too-large"),
}
SPAM = {"unfunded": (422, "unfunded"), "underpaid": (402, "fee-too-low")}  # With the chain's ledger.


def id_of(raw):
    return hashlib.blake2b(raw, digest_size=32).hexdigest()


def spend_of(raw):
    """The payer and nonce, which two conflicting transactions share."""
    return raw[5:37] + raw[85:93]


def fee_of(raw):
    return HEAD.unpack_from(raw)[5]


def minutes_now():
    return int(time.time() // 60)


class Wallet:
    def __init__(self, name):
        self.key, self._secret = bindings.crypto_sign_seed_keypair(hashlib.sha256(str(name).encode()).digest())
        self._nonce = 0

    def pay(self, size=300, amount=1, fee=2000, payee=bytes(32), nonce=None, minutes=20, version=1, network=b"test"):
        if nonce is None:
            nonce = self._nonce = self._nonce + 1
        memo = bytes(size - SMALLEST)
        expiry = minutes_now() + minutes
        body = HEAD.pack(version, network, self.key, payee, amount, fee, nonce, expiry, len(memo)) + memo
        return body + bindings.crypto_sign(body, self._secret)[:64]

    def spend_again(self, raw, amount=2):
        return self.pay(amount=amount, nonce=HEAD.unpack_from(raw)[6])

    def junk(self, how):
        """A transaction that breaks exactly one rule."""
        fields = {
            "version": {"version": 2},
            "no-amount": {"amount": 0},
            "overflow": {"amount": 2**64 - 1},
            "network": {"network": b"lark"},
            "expired": {"minutes": -3},
            "far-expiry": {"minutes": 90},
            "oversized": {"size": LARGEST + 1},
        }
        raw = self.pay(**fields.get(how, {}))
        damaged = {"truncated": raw[:-1], "padded": raw + b"\0", "forged": raw[:100] + b"!" + raw[101:]}
        return damaged.get(how, raw)
