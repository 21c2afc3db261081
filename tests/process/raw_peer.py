"""Just enough of the peer protocol to say something to a node by hand."""

import hashlib
import os
import struct
from contextlib import suppress

from nacl import bindings as sodium

from nodes import connect

HELLO, STEM, BODIES = b"\0", b"\2", b"\6"
PREAMBLE = b"LSP\1\1test"  # a greeting up to its key


def hangs_up(sock):
    """Reads until the other end closes. Raises if it does not."""
    try:
        while sock.recv(65536):
            pass
    except ConnectionError:
        pass
    return True


class RawPeer:
    def __init__(self, node, from_host=None, preamble=PREAMBLE, features=0):
        self.socket = connect(node.listen, from_host)
        public, secret = sodium.crypto_kx_keypair()
        self.socket.sendall(preamble + public)
        with self.socket.makefile("rb") as stream:
            greeting = stream.read(41)
        assert greeting[:9] == PREAMBLE
        _, session = sodium.crypto_kx_client_session_keys(public, secret, greeting[9:])
        key = hashlib.blake2b(preamble + public + greeting, key=session, digest_size=32).digest()
        self.state = sodium.crypto_secretstream_xchacha20poly1305_state()
        self.socket.sendall(sodium.crypto_secretstream_xchacha20poly1305_init_push(self.state, key))
        self.send(HELLO + b"\0" + os.urandom(8) + struct.pack("<I", features))

    def send(self, message):
        sealed = sodium.crypto_secretstream_xchacha20poly1305_push(self.state, message)
        self.socket.sendall(struct.pack("<H", len(sealed)) + sealed)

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
