"""What shops, wallets and makers of blocks read from one node."""

import asyncio
import collections
import contextlib
import json

from ..lib import now

BRIEF = "hex=false&terms=false"


class Readers:
    def __init__(self, node, run):
        self.node, self.run, self.draw, self.r = node, run, run.draw, node.r
        self.cursors, self.after, self.epoch, self.change = collections.defaultdict(str), 0, "", ""
        self.r.lookups, self.r.events, self.r.entries, self.r.changes, self.r.lists = [], [], [], [], []
        self.r.refusals, node.readers = [], self

    def start_over(self):
        """A reset of the ledger takes the events with it."""
        self.cursors.clear()
        self.r.events.clear()

    def loops(self):
        """Half of the nodes' copies are kept by a stream, and half by pages."""
        changes = self.stream_changes if self.node.index % 2 else self.page_changes
        return [(0.015, self.look_up), (0.05, self.read_events), (0.2, self.read_pool), (0.1, changes),
                (3, self.list_pool)]

    async def get(self, path):
        """Raises like a broken connection if the node refuses, so that the caller asks again."""
        status, body = await self.node.call(path)
        if status != 200:
            self.r.refusals.append((now(), path, json.loads(body)["code"]))
            raise ConnectionError(body)
        return json.loads(body)

    async def each(self, work, items):
        async def some(items):
            for item in items:
                await work(item)

        await asyncio.gather(*(some(items[i::32]) for i in range(32)))

    async def follow_keys(self):
        await self.each(self.read_events, self.run.r.keys)

    async def look_up(self, id=None):
        """Most often an own payment, or a new one."""
        if not id:
            if not (txs := self.draw.choice([self.node.own, self.node.own[-3:], self.run.sent])):
                return
            id = txs[-1 - int(len(txs) * self.draw.random() ** 3)].id
        asked = now()
        answer = json.loads((await self.node.call(f"/v1/transactions/{id}"))[1])
        state = answer.get("outcome") or answer.get("state") or answer["code"]
        self.r.lookups.append((asked, now(), id, state, answer.get("height"),
                               answer.get("covered")))

    async def read_events(self, key=None):
        key = key or self.run.r.keys[int(len(self.run.r.keys) * self.draw.random() ** 4)]
        page = await self.get(f"/v1/events?payee={key}&limit=10000&after={self.cursors[key]}")
        self.r.events += [(now(), key, event | {"hex": None}) for event in page["events"]]
        self.cursors[key] = page["next_after"]

    async def read_pool(self):
        page = await self.get(f"/v1/pool?after={self.after}&limit=10000&settled=true&{BRIEF}&epoch={self.epoch}")
        self.r.entries += [(now(), entry["seq"], entry["id"], entry["at_ms"] / 1000) for entry in page["entries"]]
        self.after, self.epoch = page["next_after"], page["epoch"]

    async def list_pool(self):
        asked, ids, after = now(), set(), 0
        while (page := await self.get(f"{await self.node.path_after(after)}&limit=10000&{BRIEF}"))["entries"]:
            ids |= {entry["id"] for entry in page["entries"] if entry.get("state") != "expired"}
            after = page["next_after"]
        self.r.lists.append((asked, now(), ids))

    def note(self, change):
        self.r.changes.append((now(), change["type"], change.get("id"), change.get("reason")))
        self.change = change["cursor"]

    async def page_changes(self):
        while not self.node.old:
            page = await self.get(f"/v1/pool/changes?limit=700&{BRIEF}" + f"&after={self.change}" * bool(self.change))
            for change in page["changes"]:
                self.note(change)
            self.change = page["next_after"]
            if page["current"]:
                return

    async def stream_changes(self):
        """It hangs up now and then, and resumes."""
        if self.node.old:
            return
        reader, writer = await self.node.connect()
        with contextlib.closing(writer):
            resume = f"Last-Event-ID: {self.change}\r\n" * bool(self.change)
            writer.write(f"GET /v1/pool/changes?{BRIEF} HTTP/1.1\r\nHost: 127.0.0.1\r\n"
                         f"Accept: text/event-stream\r\n{resume}\r\n".encode())
            if b" 200 " not in await reader.readuntil(b"\r\n\r\n"):
                return
            rest = b""
            while size := int(await reader.readuntil(b"\r\n"), 16):
                *lines, rest = (rest + (await reader.readexactly(size + 2))[:-2]).split(b"\n")
                for line in lines:
                    if line.startswith(b"data:"):
                        self.note(json.loads(line[5:]))
                        if self.draw.random() < 0.0005:
                            return

    async def read_everything(self):
        """Each key's whole stream, and the answer for each own payment."""
        async def read(key):
            self.r.streams[key] = [event | {"hex": None} for event in await self.node.events(key)]

        self.r.streams = {}
        if self.node.process.poll() is not None:
            return self.r.died.append(now())
        self.r.status = await self.get("/v1/status")
        await self.each(read, self.run.r.keys)
        await self.each(self.look_up, list({tx.id for tx in self.node.own}))
        self.r.read = now()
