"""An HTTP proxy before a node's API, which spoils the requests that a test names.

A fault is a function. It is given `forward`, which passes the request on and returns the node's answer, and it returns the bytes to answer with.
"""

import json
from contextlib import suppress
from socketserver import StreamRequestHandler, ThreadingTCPServer
from threading import Thread

from nodes import connect


def pass_on(forward):
    return forward()


def lose_answer(forward):
    return forward()[:0]


def plain(status, body="", kind="text/html", after_forwarding=False):
    def fault(forward):
        if after_forwarding:
            forward()
        return f"HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Type: {kind}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()

    return fault


def problem(status, code, **more):
    """As if the node had refused."""
    return plain(status, json.dumps({"status": status, "code": code, "detail": "No.", **more}), "application/problem+json")


class _Handler(StreamRequestHandler):
    def handle(self):
        lines = []
        while (line := self.rfile.readline()).strip():
            lines += [] if line.lower().startswith(b"connection:") else [line]
        if not lines:
            return
        body = self.rfile.read(sum(int(line[15:]) for line in lines if line.lower().startswith(b"content-length:")))
        self.server.posted += [body] if body else []

        def forward():
            with connect(self.server.node.api) as upstream, upstream.makefile("rb") as answer:
                upstream.sendall(b"".join(lines) + b"Connection: close\r\n\r\n" + body)
                return answer.read()

        faults = self.server.faults.get(lines[0].split()[0].decode())
        with suppress(OSError):
            self.wfile.write((faults.pop(0) if faults else pass_on)(forward))


class FaultyProxy(ThreadingTCPServer):
    """`faults` lists, for each method, what befalls its first requests. Later ones pass."""

    daemon_threads = True

    def __init__(self, node, **faults):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.node, self.faults, self.posted = node, faults, []
        self.api = f"127.0.0.1:{self.server_address[1]}"
        Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
