"""Connections to one server. A new one costs a handshake, and its port then rests for a minute, so they are kept."""

import functools
import http.client
import io
import os
import select
import ssl
import time
import weakref
from collections import deque
from contextlib import suppress
from urllib.parse import SplitResult

MOST_IDLE_SECONDS = 4  # many proxies hang up after 5, and a request could cross that


@functools.cache
def _tls_context(*_places_of_authorities: str | None) -> ssl.SSLContext:
    """Loading the system's authorities takes as long as hundreds of requests."""
    context = ssl.create_default_context()
    context.set_alpn_protocols(["http/1.1"])
    return context


class _BoundedReader(io.BufferedReader):
    def read(self, size: int | None = -1, /) -> bytes:
        """`http.client` would read to the end for a chunk whose size is -1."""
        if size is None or size < 0:
            raise http.client.HTTPException("a chunk has no size")
        return super().read(size)


class Response(http.client.HTTPResponse):
    def begin(self) -> None:
        super().begin()
        while self.status < 200:  # a proxy's interim answer, such as `103 Early Hints`
            vars(self)["headers"] = None
            super().begin()


class StrangersResponse(Response):
    def begin(self) -> None:
        self.fp = _BoundedReader(self.fp.detach())
        super().begin()


def _has_hung_up(connection: http.client.HTTPConnection) -> bool:
    """No server has anything else to say between requests."""
    poll = select.poll()
    poll.register(connection.sock, select.POLLIN)
    return bool(poll.poll(0))


_Kept = deque[tuple[http.client.HTTPConnection, float, int]]  # each with its last use, and the process that made it


def _close_all(kept: _Kept) -> None:
    with suppress(IndexError):
        while True:
            kept.pop()[0].close()


class Connections:
    """Any thread may use it, and so may a process that is forked."""

    def __init__(self, url: SplitResult, response: type[Response] = Response):
        self._url, self._response = url, response
        self._kept: _Kept = deque()
        weakref.finalize(self, _close_all, self._kept)

    def __reduce__(self) -> tuple[type["Connections"], tuple[SplitResult, type[Response]]]:
        """A copy begins with none."""
        return Connections, (self._url, self._response)

    def new(self, seconds: float) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection(self._url.netloc, timeout=seconds)
        if self._url.scheme == "https":
            context = _tls_context(os.environ.get("SSL_CERT_FILE"), os.environ.get("SSL_CERT_DIR"))
            connection = http.client.HTTPSConnection(self._url.netloc, timeout=seconds, context=context)
        connection.response_class = self._response
        try:
            connection.connect()
        except OSError as why:
            connection.close()
            if isinstance(why, ssl.SSLCertVerificationError):  # its authority may have been installed since
                _tls_context.cache_clear()
            raise
        return connection

    def kept(self, seconds: float, most_idle: float = MOST_IDLE_SECONDS) -> http.client.HTTPConnection | None:
        """The last that was used, so that a burst's spare ones grow old."""
        with suppress(IndexError):
            while time.monotonic() - self._kept[0][1] > most_idle:
                self._kept.popleft()[0].close()
            while True:
                connection, _, process = self._kept.pop()
                if process == os.getpid() and not _has_hung_up(connection):
                    connection.sock.settimeout(seconds)
                    return connection
                connection.close()
        return None

    def keep(self, connection: http.client.HTTPConnection) -> None:
        """Its last answer must have been read to the end."""
        if connection.sock is not None:
            self._kept.append((connection, time.monotonic(), os.getpid()))

    def close(self) -> None:
        _close_all(self._kept)
