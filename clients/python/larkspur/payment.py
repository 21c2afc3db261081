"""A payment's bytes, and the key that signs them. Keys and ids are hex, as in the node's API."""

import hashlib
import os
import re
import struct
import time
from dataclasses import dataclass, field

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from . import doubt
from .access import secret_in

HEAD = struct.Struct("<B4s32s32sQQQIH")
SIGNATURE_SIZE = 64
SMALLEST, LARGEST = HEAD.size + SIGNATURE_SIZE, 1024
SHORTEST_LIFE_MINUTES, USUAL_LIFE_MINUTES, LONGEST_LIFE_MINUTES = 5, 20, 60
LATE_BLOCK_MINUTES = 5  # a block that confirmed a payment at the last moment may take this long to reach a node


def this_minute() -> int:
    return int(time.time() // 60)


def doubts_our_clock(answer: dict) -> bool:
    """Whether a node whose answer has this `minute` would refuse a payment that is signed now."""
    life = this_minute() + USUAL_LIFE_MINUTES - answer.get("minute", this_minute())
    return not SHORTEST_LIFE_MINUTES <= life <= LONGEST_LIFE_MINUTES


@dataclass(frozen=True)
class Payment:
    hex: str = field(repr=False)
    """All of it. Save this before you submit it."""
    id: str
    network: str
    payer: str
    payee: str
    amount: int
    fee: int
    nonce: int
    expiry: int
    """In minutes since the Unix epoch."""
    memo: bytes
    order: str | None = field(default=None, compare=False, repr=False)
    """Its order's id, if it comes from a `Wallet`. So do the rest."""
    state: str | None = field(default=None, compare=False, repr=False)
    """`relaying`, `seen` or `confirmed`."""
    versions: tuple[str, ...] = field(default=(), compare=False, repr=False)
    """Its id, and those of the order's other payments that a block or a fork could confirm in its place."""
    final: bool = field(default=False, compare=False, repr=False)
    """A block that no fork can drop has confirmed it."""
    reported_by: tuple[str, ...] = field(default=(), compare=False, repr=False)
    """The gateways on whose word it is out or confirmed."""

    @classmethod
    def from_hex(cls, text: str) -> "Payment":
        """Reads a saved payment, or an event's `hex`. It does not check the signature; the node does."""
        raw = bytes.fromhex(text)
        if len(raw) < SMALLEST:
            raise ValueError("too short for a payment")
        version, network, payer, payee, *numbers, memo_size = HEAD.unpack_from(raw)
        if version != 1 or len(raw) != SMALLEST + memo_size:
            raise ValueError("not a payment")
        payment_id = hashlib.blake2b(raw, digest_size=32).hexdigest()
        memo = raw[HEAD.size : -SIGNATURE_SIZE]
        return cls(raw.hex(), payment_id, network.decode(), payer.hex(), payee.hex(), *numbers, memo)

    def is_signed(self) -> bool:
        """Whether the signature is its payer's."""
        raw = bytes.fromhex(self.hex)
        try:
            VerifyKey(bytes.fromhex(self.payer)).verify(raw[:-SIGNATURE_SIZE], raw[-SIGNATURE_SIZE:])
        except BadSignatureError:
            return False
        return True


class Key:
    def __init__(self, seed: str):
        """`seed` is the secret: 32 bytes, in hex."""
        self.seed = secret_in(seed)
        if not re.fullmatch(r"[0-9a-fA-F]{64}", self.seed):
            raise ValueError("seed must be 64 hex digits")
        self._key = SigningKey(bytes.fromhex(self.seed))
        self.public = bytes(self._key.verify_key).hex()

    @classmethod
    def generate(cls) -> "Key":
        return cls(os.urandom(32).hex())

    def sign(self, *, network: str, payee: str, amount: int, nonce: int, memo: str | bytes = b"",
             fee_per_byte: int = 1, fee: int | None = None, expiry: int | None = None) -> Payment:
        """Without a `fee` it pays `fee_per_byte`, and at least 1. Without an `expiry` it lasts 20 minutes."""
        memo = memo.encode() if isinstance(memo, str) else memo
        fee = (SMALLEST + len(memo)) * max(1, fee_per_byte) if fee is None else fee
        expiry = this_minute() + USUAL_LIFE_MINUTES if expiry is None else expiry
        for holds, rule in [
            (len(network.encode()) == 4, "network must be 4 letters"),
            (len(bytes.fromhex(payee)) == 32, "payee must be 64 hex digits"),
            (0 < amount < 2**64, "amount must be above 0, and fit in 64 bits"),
            (0 <= fee < 2**64 - amount, "fee plus amount must fit in 64 bits"),
            (0 <= nonce < 2**64, "nonce must fit in 64 bits"),
            (0 <= expiry < 2**32, "expiry must be in minutes since the Unix epoch"),
            (SMALLEST + len(memo) <= LARGEST, f"memo must be at most {LARGEST - SMALLEST} bytes"),
        ]:
            if not holds:
                raise ValueError(rule)
        keys = bytes.fromhex(self.public), bytes.fromhex(payee)
        body = HEAD.pack(1, network.encode(), *keys, amount, fee, nonce, expiry, len(memo)) + memo
        payment = Payment.from_hex((body + self._key.sign(body).signature).hex())
        doubt.note_signed(payment.id)
        return payment
