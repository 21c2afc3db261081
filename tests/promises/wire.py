"""A second implementation of the links and messages of docs/protocol.md."""

import asyncio
import ctypes
import hashlib
import socket
import struct

from nacl import bindings

(HELLO, KEEP_ALIVE, STATUS, STEM, SUBSCRIBE, OFFER, REQUEST, BODIES, GET_TALLY, TALLY, ITEMIZE, INVENTORY, RESYNC_HINT,
 INTRODUCE, ADDRESSES) = range(15)
LEDGER_STATUS, LEFT_OFF, ALIAS = 18, 28, 62
PULSE, WITH_PULSES = 27, 16
ENDS_NOTHING, ENDS_FRESH_REQUEST, ENDS_BACKLOG_REQUEST = range(3)
PAGE, LAST_PAGE, UNASKED = range(3)
VISIT, GOODBYE, WELCOME = 0, 0, 1
SLICES = 60
ALL_SLICES = 2**SLICES - 1
NOWHERE = (bytes(16), 0)


class Transactions:
    """The field `tx…`."""


# A field is a struct format, a list of one layout, or a tuple of fields.
LAYOUTS = {
    HELLO: ("B", "Q", "I"),
    KEEP_ALIVE: (),
    STATUS: ("B", "B"),
    STEM: ("B", Transactions),
    SUBSCRIBE: ("Q", "Q"),
    OFFER: (["I"],),
    REQUEST: ("B", ["I"]),
    BODIES: ("B", Transactions),
    GET_TALLY: ("B",),
    TALLY: ([("I", "H")], ["Q"]),
    ITEMIZE: (["H"],),
    INVENTORY: ("B", ["Q"]),
    RESYNC_HINT: (),
    INTRODUCE: ("B", "H", ("16s", "H")),
    ADDRESSES: ("B", [("16s", "H")]),
    LEDGER_STATUS: ("B",),
    LEFT_OFF: (["I"],),
    ALIAS: ("Q",),
    PULSE: ("I", "I", "B", "B", ["I"]),
}

_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
_xxh3.argtypes, _xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64


def short_id(tx):
    return int.from_bytes(bytes.fromhex(tx)[:4], "little")


def address(text):
    host, port = text.split(":")
    return [socket.inet_pton(socket.AF_INET6, f"::ffff:{host}"), int(port)]


def salted_xor(ids, salt):
    total = 0
    for tx in ids:
        total ^= _xxh3(bytes.fromhex(tx), 16, salt)
    return total


def long_id(tx, salt):
    return salted_xor([tx], salt) % 2**32 << 32 | short_id(tx)


def buckets(ids, count):
    groups = [[] for _ in range(count)]
    for tx in ids:
        groups[int.from_bytes(bytes.fromhex(tx)[12:16], "little") * count >> 32].append(tx)
    return groups


def _encode(field, value):
    if field is Transactions:
        return b"".join(value)
    if isinstance(field, str):
        return struct.pack("<" + field, value)
    if isinstance(field, list):
        count = [len(value)] if len(value) < 128 else [len(value) & 127 | 128, len(value) >> 7]
        return bytes(count) + b"".join(_encode(field[0], item) for item in value)
    return b"".join(_encode(part, item) for part, item in zip(field, value, strict=True))


def _decode(field, data, at):
    if isinstance(field, str):
        return struct.unpack_from("<" + field, data, at)[0], at + struct.calcsize("<" + field)
    values = []
    if field is Transactions:
        while at < len(data):
            size = 163 + struct.unpack_from("<H", data, at + 97)[0]
            values.append(data[at : at + size])
            at += size
        return values, at
    if isinstance(field, list):
        count, at = (data[at], at + 1) if data[at] < 128 else (data[at] & 127 | data[at + 1] << 7, at + 2)
        field = field * count
    for part in field:
        value, at = _decode(part, data, at)
        values.append(value)
    return values, at


def _layout(kind, first_field):
    """A request for a whole tally goes on with its digests."""
    return ("B", [("I", "Q")]) if kind == GET_TALLY and any(first_field) else LAYOUTS[kind]


def encode(kind, *fields):
    return bytes([kind]) + _encode(_layout(kind, fields[:1]), fields)


def decode(data):
    fields, end = _decode(_layout(data[0], data[1:2]), data, 1)
    if data[0] == REQUEST and end < len(data):  # a list of long ids may follow, which these peers don't heed
        _, end = _decode(["Q"], data, end)
    if end != len(data):
        raise ValueError(f"message {data[0]} has {len(data)} bytes, but its fields have {end}")
    return data[0], fields


class Link:
    """An encrypted connection."""

    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer
        self._sealer = bindings.crypto_secretstream_xchacha20poly1305_state()
        self._opener = bindings.crypto_secretstream_xchacha20poly1305_state()

    async def shake_hands(self, dialled, network=b"test"):
        public, secret = bindings.crypto_kx_keypair()
        ours = b"LSP\1\1" + network + public
        self.writer.write(ours)
        theirs = await self.reader.readexactly(41)
        greetings = ours + theirs if dialled else theirs + ours
        derive = bindings.crypto_kx_client_session_keys if dialled else bindings.crypto_kx_server_session_keys
        receiving, sending = (
            hashlib.blake2b(greetings, key=key, digest_size=32).digest() for key in derive(public, secret, theirs[9:])
        )
        self.writer.write(bindings.crypto_secretstream_xchacha20poly1305_init_push(self._sealer, sending))
        header = await self.reader.readexactly(24)
        bindings.crypto_secretstream_xchacha20poly1305_init_pull(self._opener, header, receiving)
        return self

    @classmethod
    async def dial(cls, address, network=b"test"):
        return await cls(*await asyncio.open_connection(*address.split(":"))).shake_hands(True, network)

    def send_bytes(self, message):
        if not self.writer.is_closing():
            sealed = bindings.crypto_secretstream_xchacha20poly1305_push(self._sealer, message)
            self.writer.write(struct.pack("<H", len(sealed)) + sealed)

    async def receive(self):
        (size,) = struct.unpack("<H", await self.reader.readexactly(2))
        sealed = await self.reader.readexactly(size)
        return decode(bindings.crypto_secretstream_xchacha20poly1305_pull(self._opener, sealed)[0])
