"""A wallet written from docs/interfaces.md, sharing no code with the node."""

import hashlib
import itertools
import os
import struct
import time

from nacl.signing import SigningKey


def tx_id(transaction):
    return hashlib.blake2b(transaction, digest_size=32).hexdigest()


def ids(transactions):
    return {tx_id(transaction) for transaction in transactions}


def unsigned(count, size=163):
    """Each has a payer of its own. They are for blocks, whose signatures the chain has checked and a node does not."""
    rest = Wallet().pay(size=size)[37:]
    return [b"\1test" + os.urandom(32) + rest for _ in range(count)]


class Wallet:
    def __init__(self):
        self.key = SigningKey.generate()
        self.nonces = itertools.count()

    def pay(self, payee=bytes(32), amount=1, nonce=None, minutes=20, size=300, network=b"test", memo=None, fee=None):
        nonce = next(self.nonces) if nonce is None else nonce
        expiry = int(time.time() // 60) + minutes
        fee = size if fee is None else fee
        memo = bytes(size - 163) if memo is None else memo
        fields = (1, network, bytes(self.key.verify_key), payee, amount, fee, nonce, expiry, len(memo))
        body = struct.pack("<B4s32s32sQQQIH", *fields) + memo
        return body + self.key.sign(body).signature

    def account(self, balance, next_nonce=0):
        return {"key": bytes(self.key.verify_key).hex(), "balance": balance, "next_nonce": next_nonce}

    def pay_many(self, count, **fields):
        return [self.pay(**fields) for _ in range(count)]
