"""Just enough of the peer protocol to say something to a node by hand."""

import ctypes
import hashlib
import os
import socket
import struct
import time
from contextlib import suppress

from nacl import bindings as sodium

from nodes import connect

(HELLO, KEEP_ALIVE, STATUS, STEM, SUBSCRIBE, OFFER, REQUEST, BODIES, GET_TALLY, TALLY, ITEMIZE, INVENTORY,
 RESYNC_HINT) = (bytes([number]) for number in range(13))
PAGE, LAST_PAGE, UNASKED = range(3)  # the kinds of inventory
ALL_SLICES = 2**60 - 1
GET_WHOLE_TALLY, EMPTY_TALLY = GET_TALLY + b"\1\0", TALLY + b"\0\0"
PREAMBLE = b"LSP\1\1test"  # a greeting up to its key

xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64


def hangs_up(sock):
    """Reads until the other end closes. Raises if it does not."""
    try:
        while sock.recv(65536):
            pass
    except ConnectionError:
        pass
    return True


def listed(items, size=4):
    """The wire's list of items that are `size` bytes each and already joined."""
    count = len(items) // size
    return bytes([count] if count < 128 else [count & 0x7F | 0x80, count >> 7]) + items


def stem(transactions, hops=1):
    return STEM + bytes([hops]) + b"".join(transactions)


def bodies(transactions, answering=None):
    """They end the answer to the request `answering`, if there is one."""
    return BODIES + bytes([1 + answering[1] if answering else 0]) + b"".join(transactions)


def subscribe(pushed=0, offered=0):
    return SUBSCRIBE + struct.pack("<QQ", pushed, offered)


def offer(short_ids):
    return OFFER + listed(b"".join(short_ids))


def inventory(long_ids, kind=UNASKED):
    return INVENTORY + bytes([kind]) + listed(b"".join(long_ids), 8)


def false_tally(minutes, buckets=1):
    """A whole tally that nobody can explain, with a row for each of these expiry minutes."""
    rows = b"".join(struct.pack("<IH", minute, buckets) for minute in minutes)
    return TALLY + listed(rows, 6) + listed(os.urandom(8 * buckets * len(minutes)), 8)


def named_in(message):
    """The short ids of an offer or a request."""
    rest = message[1 if message[:1] == OFFER else 2 :]
    return [rest[first : first + 4] for first in range(1 if rest[0] < 128 else 2, len(rest), 4)]


def carried_in(message):
    """The transactions of a stem, or of a message of bodies."""
    transactions, first = [], 2
    while first < len(message):
        transactions.append(message[first : first + 163 + struct.unpack_from("<H", message, first + 97)[0]])
        first += len(transactions[-1])
    return transactions


class RawPeer:
    expected_preamble = PREAMBLE

    def __init__(self, node, from_host=None, preamble=PREAMBLE, features=0, listens=False):
        self.greet(connect(node.listen, from_host), True, preamble, features, listens)

    @classmethod
    def accept(cls, listener):
        """Waits for a node to dial this listening socket."""
        peer = cls.__new__(cls)
        peer.greet(listener.accept()[0], False, PREAMBLE, 0, True)
        return peer

    def greet(self, sock, dialled, preamble, features, listens):
        self.socket, self.unread, self.opener, self.nodes_salt = sock, b"", None, None
        sock.settimeout(30)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        public, secret = sodium.crypto_kx_keypair()
        ours, theirs = preamble + public, b""
        sock.sendall(ours)
        while len(theirs) < 41 and (more := sock.recv(41 - len(theirs))):
            theirs += more
        assert theirs[:9] == self.expected_preamble
        agree = sodium.crypto_kx_client_session_keys if dialled else sodium.crypto_kx_server_session_keys
        self.receiving_key, key = (
            hashlib.blake2b(ours + theirs if dialled else theirs + ours, key=session, digest_size=32).digest()
            for session in agree(public, secret, theirs[9:])
        )
        self.state = sodium.crypto_secretstream_xchacha20poly1305_state()
        sock.sendall(sodium.crypto_secretstream_xchacha20poly1305_init_push(self.state, key))
        self.send(HELLO + bytes([listens]) + os.urandom(8) + struct.pack("<I", features))

    def seal(self, message):
        sealed = sodium.crypto_secretstream_xchacha20poly1305_push(self.state, message)
        return struct.pack("<H", len(sealed)) + sealed

    def send(self, message):
        self.socket.sendall(self.seal(message))
        self.sent_at = time.monotonic()

    def poll(self):
        """Keeps the link alive, and returns the messages that have come. Raises if the node has hung up."""
        if time.monotonic() - self.sent_at > 0.5:
            self.send(KEEP_ALIVE)
        with suppress(BlockingIOError):
            if not (more := os.read(self.socket.fileno(), 1 << 18)):
                raise ConnectionResetError("the node hung up")
            self.unread += more
        if not self.opener and len(self.unread) >= 24:
            self.opener = sodium.crypto_secretstream_xchacha20poly1305_state()
            sodium.crypto_secretstream_xchacha20poly1305_init_pull(self.opener, self.unread[:24], self.receiving_key)
            self.unread = self.unread[24:]
        messages = []
        while self.opener and len(self.unread) >= (end := 2 + int.from_bytes(self.unread[:2], "little")):
            messages.append(sodium.crypto_secretstream_xchacha20poly1305_pull(self.opener, self.unread[2:end])[0])
            self.unread = self.unread[end:]
        if messages and self.nodes_salt is None:
            self.nodes_salt = int.from_bytes(messages[0][2:10], "little")
        return messages

    def long_id(self, full_id):
        """As the node reads it. Its hello must have been polled."""
        return full_id[:4] + struct.pack("<I", xxh3(full_id, 16, self.nodes_salt) % 2**32)

    def discard_input(self):
        with suppress(BlockingIOError):
            os.read(self.socket.fileno(), 1 << 18)

    def fluff(self, transactions):
        for first in range(0, len(transactions), 50):
            self.send(bodies(transactions[first : first + 50]))
        return transactions


def plant(node, transactions):
    """Puts them in a public node's pool, in order, over a link that is gone afterwards."""
    peer = RawPeer(node)
    with peer.socket:  # closing it sooner could reset it, and lose what the node has not read
        node.wait_holds(peer.fluff(transactions))
    return transactions
