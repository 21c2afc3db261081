"""A client of a node's HTTP API, light enough to send thousands of requests a second."""

import asyncio
import contextlib
import json
from dataclasses import dataclass

from .steps import snapshot_lines

BROKEN = (OSError, asyncio.IncompleteReadError)
PENDING_TRIES = 10  # a shop asks again after `events-pending`, which a node says when it has waited 2 s for its disk


@dataclass
class Answer:
    status: int
    headers: dict
    body: bytes = b""

    @property
    def json(self):
        return json.loads(self.body)

    @property
    def outcome(self):
        return self.status, self.json.get("code")


async def _read_head(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    pairs = (line.split(":", 1) for line in lines)
    return Answer(int(first.split()[1]), {name.lower(): value.strip() for name, value in pairs})


async def _read_chunks(reader):
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]
    await reader.readexactly(2)


class Api:
    def __init__(self, address):
        self.port = int(address.rsplit(":", 1)[1])
        self._idle, self._epoch = [], None

    def close(self):
        while self._idle:
            self._idle.pop()[1].close()

    async def _send(self, method, path, body, headers):
        reader, writer = self._idle.pop() if self._idle else await asyncio.open_connection("127.0.0.1", self.port)
        headers = {"Host": "127.0.0.1", "Content-Length": len(body), **(headers or {})}
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        writer.write(f"{method} {path} HTTP/1.1\r\n{lines}\r\n".encode() + body)
        return reader, writer

    async def request(self, method, path, body=b"", headers=None):
        reader, writer = await self._send(method, path, body, headers)
        try:
            answer = await _read_head(reader)
            if "transfer-encoding" in answer.headers:
                answer.body = b"".join([chunk async for chunk in _read_chunks(reader)])
            else:
                answer.body = await reader.readexactly(int(answer.headers.get("content-length", 0)))
        except BaseException:
            writer.close()
            raise
        if answer.headers.get("connection") == "close":
            writer.close()
        else:
            self._idle.append((reader, writer))
        return answer

    async def get(self, path, headers=None):
        for _ in range(PENDING_TRIES):
            answer = await self.request("GET", path, headers=headers)
            if answer.status != 503 or answer.outcome[1] != "events-pending":
                break
        return answer

    async def submit(self, raw):
        return await self.request("POST", "/v1/transactions", raw, {"Content-Type": "application/octet-stream"})

    async def chain(self, token):
        return (await self.get("/v1/chain", {"Authorization": f"Bearer {token}"})).json

    async def post_step(self, token, step, snapshot=False):
        headers = {"Authorization": f"Bearer {token}"}
        if snapshot:
            return await self.request("PUT", "/v1/chain/snapshot", b"".join(snapshot_lines(step)), headers)
        headers["Content-Type"] = "application/json"
        return await self.request("POST", "/v1/chain", json.dumps(step).encode(), headers)

    async def status(self):
        return (await self.get("/v1/status")).json

    async def transaction(self, tx):
        return await self.get(f"/v1/transactions/{tx}")

    async def pool(self, query=""):
        """The path for that query in this run's log. A reader here judges for itself whether that is the same."""
        self._epoch = self._epoch or (await self.get("/v1/pool?limit=1&epoch=")).json["epoch"]
        return f"/v1/pool?epoch={self._epoch}&{query}"

    async def page(self, query=""):
        return (await self.get(await self.pool(query))).json["entries"]

    async def ids(self):
        return [entry["id"] for entry in await self.page("limit=10000&hex=false")]

    async def events(self, payee):
        """A shop's whole stream, read by pages."""
        events, after = [], ""
        while (page := (await self.get(f"/v1/events?payee={payee}&limit=997{after}")).json)["events"]:
            events, after = events + page["events"], f"&after={page['next_after']}"
        return events

    async def stream(self, query="", last_event=None):
        """Yields each entry of the pool, after its event's id."""
        async with contextlib.aclosing(self.follow(await self.pool(query), last_event)) as events:
            async for event, entry in events:
                yield int(event.removeprefix(f"{entry.pop('epoch')}-")), entry

    async def follow(self, path, last_event=None):
        """Yields the id and the data of each server-sent event."""
        headers = {"Accept": "text/event-stream"} | ({"Last-Event-ID": last_event} if last_event else {})
        reader, writer = await self._send("GET", path, b"", headers)
        try:
            head = await _read_head(reader)
            assert (head.status, head.headers["content-type"]) == (200, "text/event-stream"), head
            rest = ""
            async for chunk in _read_chunks(reader):
                *events, rest = (rest + chunk.decode()).split("\n\n")
                for event in events:
                    fields = dict(line.split(":", 1) for line in event.split("\n"))
                    if "data" in fields:
                        yield fields["id"].strip(), json.loads(fields["data"])
        finally:
            writer.close()
