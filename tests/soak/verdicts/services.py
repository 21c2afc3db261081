"""What light wallets, payment processors and makers of blocks ask of one node: its gateway, a watch, and the rest."""

import collections
import json
import os
import sys

from ..lib import BROKEN, GATEWAY_PORT, now

Ask = collections.namedtuple("Ask", "asked answered question status answer")
WATCH = "/v1/watches/orders"
PREFIX = "a"  # of the payees that the gateway's reader follows
WHOLE_BLOCK = 32 << 20


def lean(item):
    """A record has millions of these."""
    return {sys.intern(name): sys.intern(value) if isinstance(value, str) else value for name, value in item.items()
            if name not in ("hex", "payer", "cursor")}


class Services:
    def __init__(self, node, run):
        self.node, self.run, self.draw = node, run, run.draw
        self.cursor, self.list_cursor, self.told = "", "", 0
        self.asks = node.r.asks = collections.defaultdict(list)
        node.services = self

    def start_over(self):
        self.cursor, self.asks["watch"], self.asks["from_height"] = "", [], []

    def loops(self):
        return [(seconds, self.if_new, work) for seconds, work in [
            (1, self.best), (0.3, self.lookup), (0.1, self.account), (1, self.fees), (0.1, self.ids),
            (0.3, self.payments), (0.5, self.add_keys), (0.3, self.read_watch), (15, self.from_height)]]

    async def if_new(self, work):
        if not self.node.old:
            await work()

    async def ask(self, kind, question, path, body=None, gateway=False):
        """Raises like a broken connection if the node refuses."""
        asked, headers = now(), {"Content-Type": "application/json"} if body else {}
        status, text = await self.node.call(path, body and json.dumps(body).encode(), headers,
                                            *[GATEWAY_PORT] * gateway)
        self.asks[kind].append(ask := Ask(asked, now(), question, status, json.loads(text or "{}", object_hook=lean)))
        if status >= 300:
            raise ConnectionError(text)
        return ask.answer

    def recent(self):
        ids = self.run.signed
        return self.run.r.txs[ids[-1 - int(len(ids) * self.draw.random() ** 3)]]

    async def best(self, size=None):
        size = size or self.draw.choice([1000, 30_000, 200_000])
        await self.ask("best", size, f"/v1/pool/best?max_bytes={size}&hex=false&terms=false")

    async def lookup(self, ids=None):
        ids = ids or list({self.recent().id for _ in self.run.signed[:40]}) + [os.urandom(32).hex()]
        answer = await self.ask("lookup", ids, "/v1/transactions/lookup", {"ids": ids})
        answer["found"] = [self.run.learn(bytes.fromhex(text)).id for text in answer["found"]]

    async def account(self, key=None):
        if key := key or self.node.own and self.node.own[-1].payer:
            gateway = self.node.public and self.draw.random() < 0.3
            await self.ask("account", (key, gateway), f"/v1/accounts/{key}", gateway=gateway)

    async def fees(self):
        await self.ask("fees", None, "/v1/fees", gateway=self.node.public and self.draw.random() < 0.5)

    async def ids(self, id=None):
        if self.node.public and self.run.signed:
            prefix = id or self.recent().id[:3]
            return (await self.ask("ids", prefix, f"/v1/ids?prefix={prefix}", gateway=True))["ids"]

    async def payments(self):
        while self.node.public:
            cursor = self.list_cursor
            try:
                page = await self.ask("payments", cursor, f"/v1/payments?payee_prefix={PREFIX}&after={cursor}",
                                      gateway=True)
            except BROKEN as error:
                self.list_cursor = "" if "stale-cursor" in str(error) else cursor
                raise
            self.list_cursor = page["next_after"]
            if not page["more"]:
                return

    async def add_keys(self):
        """Each is sent until it gets its 204, and never again."""
        if keys := self.run.orders[self.told:]:
            await self.ask("keys", keys, f"{WATCH}/keys", {"add": keys})
            self.told += len(keys)

    async def read_watch(self):
        if self.told:
            self.cursor = (await self.ask("watch", None, f"{WATCH}/events?after={self.cursor}"))["next_after"]

    async def from_height(self, height=None):
        """Its pages have one question: the height, and when the first was asked for. -1 reads the whole watch."""
        height = max(0, self.run.chain.tip.height - self.draw.randrange(20)) if height is None else height
        question, after = (height, now()), f"from_height={height}" if height >= 0 else "after="
        while self.told:
            page = await self.ask("from_height", question, f"{WATCH}/events?limit=1500&{after}")
            after = f"after={page['next_after']}"
            if not page["events"]:
                return

    async def read_everything(self, each):
        if self.node.old or self.node.process.poll() is not None:
            return
        ids, top = list(self.run.r.txs), self.run.chain.tip.height
        for first in range(0, len(ids), 10_000):
            await self.lookup(ids[first:first + 10_000])
        for height in -1, 0, *(self.draw.randrange(top) for _ in range(3)):
            await self.from_height(height)
        await self.best(WHOLE_BLOCK)
        await self.payments()
        await each(self.account, [key.hex for key in self.run.payers[:500]])
        await each(self.ids, [paid.id for paid in self.run.r.paid if paid.node == self.node.index and paid.gateway])
