"""Records what a home node sends on each of its links, as the far end's operator could."""

import socket
from contextlib import suppress
from threading import Event, Thread

from nacl import bindings as sodium
from nodes import connect
from raw_peer import BODIES, HELLO, PREAMBLE, REQUEST, STEM, RawPeer

LAUNCHES = BODIES + b"\3", b"\x0f\3"  # plain and compact
BACKLOG_REQUEST = REQUEST + b"\1"


class Splice(RawPeer):
    """One end of a tapped link. It says nothing of its own."""

    def __init__(self, sock, dialled):
        self.greet(sock, dialled, PREAMBLE, 0, False)
        sock.settimeout(None)
        self.file = sock.makefile("rb")

    def send(self, message):
        assert message[:1] == HELLO

    def pass_on(self, message):
        self.socket.sendall(self.seal(message))

    def read(self, size):
        if len(data := self.file.read(size)) < size:
            raise ConnectionResetError
        return data

    def receive(self):
        if not self.opener:
            self.opener = sodium.crypto_secretstream_xchacha20poly1305_state()
            sodium.crypto_secretstream_xchacha20poly1305_init_pull(self.opener, self.read(24), self.receiving_key)
        sealed = self.read(int.from_bytes(self.read(2), "little"))
        return sodium.crypto_secretstream_xchacha20poly1305_pull(self.opener, sealed)[0]


class Line:
    """What all of one node's taps share. Clear an event to hold things up."""

    def __init__(self):
        self.uploads, self.downloads, self.backlogs = Event(), Event(), Event()
        self.mend()

    def mend(self):
        for event in self.uploads, self.downloads, self.backlogs:
            event.set()


class Tap:
    """Stands in for a public node's address."""

    def __init__(self, node, line):
        self.node, self.line, self.heard = node, line, []
        self.server = socket.create_server(("127.0.0.1", 0))
        self.listen = f"127.0.0.1:{self.server.getsockname()[1]}"
        Thread(target=self.accept, daemon=True).start()

    def stemmed(self, payment):
        return any(message[:1] == STEM and payment in message for message in self.heard)

    def launched(self, payment):
        return any(message[:2] in LAUNCHES and payment[-64:] in message for message in self.heard)

    def close(self):
        self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()

    def accept(self):
        with suppress(OSError):
            while True:
                Thread(target=self.serve, args=[self.server.accept()[0]], daemon=True).start()

    def serve(self, sock):
        # A node that stops in the middle of a handshake fails `greet`'s assertion.
        with suppress(OSError, AssertionError), sock, connect(self.node.listen) as onward:
            near, far = Splice(sock, False), Splice(onward, True)
            Thread(target=self.carry_down, args=[far, near], daemon=True).start()
            try:
                self.carry_up(near, far)
            finally:
                onward.shutdown(socket.SHUT_RDWR)

    def carry_up(self, near, far):
        put_off = []
        while True:
            message = near.receive()
            self.line.uploads.wait()
            if message[:1] == STEM or message[:2] in LAUNCHES:
                self.heard.append(message)
            if message[:2] == BACKLOG_REQUEST:
                put_off.append(message)
            else:
                far.pass_on(message)
            while put_off and self.line.backlogs.is_set():
                far.pass_on(put_off.pop(0))

    def carry_down(self, far, near):
        with suppress(OSError):
            while True:
                message = far.receive()
                self.line.downloads.wait()
                near.pass_on(message)
        with suppress(OSError):
            near.socket.shutdown(socket.SHUT_RDWR)
