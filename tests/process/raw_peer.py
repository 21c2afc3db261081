"""Just enough of the peer protocol to say something to a node by hand."""

import hashlib
import os
import socket
import struct
import time
from contextlib import suppress

from nacl import bindings as sodium

from nodes import connect

HELLO, KEEP_ALIVE, STEM, SUBSCRIBE, OFFER, REQUEST, BODIES, GET_FULL_IDS = (bytes([number]) for number in range(8))
GET_SUMMARY, SUMMARY, DIGESTS, NEXT_PAGE, FULL = (bytes([number]) for number in (10, 11, 12, 13, 19))
PREAMBLE = b"LSP\1\1test"  # a greeting up to its key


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


def offer(short_ids=(), ids=(), kind=0):
    """Its checksum is zero, which is wrong if there are short ids."""
    checksum = bytes(4 if short_ids else 0)
    return OFFER + bytes([kind]) + listed(b"".join(short_ids)) + checksum + listed(b"".join(ids), 32)


def named_in(message):
    """The short ids and the full ids of an offer or a request."""

    def take(rest, size):
        count, start = (rest[0], 1) if rest[0] < 128 else (rest[0] & 0x7F | rest[1] << 7, 2)
        end = start + count * size
        return [rest[first : first + size] for first in range(start, end, size)], rest[end:]

    short_ids, rest = take(message[2:], 4)
    return short_ids, take(rest[4:] if short_ids and message[:1] == OFFER else rest, 32)[0]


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
        self.socket, self.unread, self.opener = sock, b"", None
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

    def send(self, message):
        sealed = sodium.crypto_secretstream_xchacha20poly1305_push(self.state, message)
        self.socket.sendall(struct.pack("<H", len(sealed)) + sealed)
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
        return messages

    def discard_input(self):
        with suppress(BlockingIOError):
            os.read(self.socket.fileno(), 1 << 18)

    def fluff(self, transactions):
        for first in range(0, len(transactions), 50):
            self.send(BODIES + b"".join(transactions[first : first + 50]))
        return transactions


def plant(node, transactions):
    """Puts them in a public node's pool, in order, over a link that is gone afterwards."""
    peer = RawPeer(node)
    with peer.socket:  # closing it sooner could reset it, and lose what the node has not read
        node.wait_holds(peer.fluff(transactions))
    return transactions
