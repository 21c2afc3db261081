"""Adds to record.py: light wallets, replacements, faults of a node's first hops, upgrades, and readers with cursors."""

import asyncio
import collections
import dataclasses
import json
import os
from pathlib import Path

from lib import BROKEN, GATEWAY, GATEWAY_PORT, PROGRAM, now
from record import Fault, Plan, Run

Read = collections.namedtuple("Read", "node life asked answered status answer")
WATCH = "/v1/watches/shop"


@dataclasses.dataclass
class TimedPlan(Plan):
    """Its faults may also be `upgrade`, or `hops-KIND`, which strikes the first hops of its node."""
    light: float = 30  # Further payments each second, at gateways.
    old: bool = False  # Nodes begin as $LARKSPUR_OLD.


class TimedRun(Run):
    def __init__(self, plan, seed):
        super().__init__(plan, seed)
        self.r.beats, self.r.hops, self.r.upgraded, self.r.reads = [], [], {}, collections.defaultdict(list)

    def prepare(self, node):
        node.cursors, node.watched = collections.defaultdict(str), None
        node.record_disk()  # Any node may turn out to be a first hop.
        if self.plan.old:
            node.program = Path(os.environ["LARKSPUR_OLD"]).resolve()
        else:
            self.install(node)

    def install(self, node):
        node.program, self.r.upgraded[node.index] = PROGRAM, now()
        node.flags += GATEWAY * node.public

    def serves(self, node):
        return node.index in self.r.upgraded and node.index not in self.stopped

    async def post(self, node, tx, query=""):
        """At the gateway, if the node has one. It is sent just once, so a node that acknowledges it must keep it."""
        asked, life = now(), self.life[node.index]
        try:
            status, text = await node.call(f"/v1/transactions{query}", tx.raw,
                                           {"Content-Type": "application/octet-stream"}, *[GATEWAY_PORT] * node.public)
            code = None if (status, json.loads(text)) == (202, {"id": tx.id}) else json.loads(text)["code"]
            self.r.beats += [(node.index, asked, now(), code)] * node.public
        except BROKEN:
            code = "no-answer"
        self.r.answers.append((node.index, life, asked, now(), [tx.id], [code]))
        if code is None:
            self.due[tx.payer].setdefault(tx.nonce, (now() + self.draw.uniform(*self.plan.confirm_after), tx))
        return code is None

    async def replace(self, node, key):
        first = self.sign(key, node, self.r.shop, 0)
        second = key.pay(self.draw.choice([self.r.shop, key.hex]), 0, fee=2 * first.cost)
        self.r.txs[second.id] = second._replace(raw=None)
        self.r.rivals |= {first.id: second.id, second.id: first.id}
        if await self.post(node, first):
            await asyncio.sleep(self.draw.choice([0, 0.3, 3]))
            await self.post(node, second, "?replace=true")

    async def pay_lightly(self):
        while now() < self.calm:
            await asyncio.sleep(1 / self.plan.light)
            if self.serves(node := self.draw.choice(self.net.nodes)):
                if self.cheats and self.draw.random() < 1 / self.plan.light:
                    self.spawn(self.replace(node, self.cheats.pop()))
                elif node.public:
                    self.spawn(self.post(node, self.sign(self.draw.choice(self.payers), node)))

    async def pay(self):
        for node in self.net.nodes:
            self.spawn(self.every(2, self.read_with_cursors, node))
        for node in self.net.public:
            self.spawn(self.every(0.02, self.wait_at_the_gateway, node))
        await asyncio.gather(super().pay(), self.pay_lightly())

    async def read(self, kind, node, path, **how):
        asked, life = now(), self.life[node.index]
        status, text = await node.call(path, **how)
        self.r.reads[kind].append(Read(node.index, life, asked, now(), status, answer := json.loads(text or "{}")))
        return answer

    async def wait_at_the_gateway(self, node):
        if self.serves(node):
            path = f"/v1/payments?payee_prefix={self.r.shop}&wait=5&after={node.cursors['gateway']}"
            node.cursors["gateway"] = (await self.read("gateway", node, path, port=GATEWAY_PORT)).get("next_after", "")

    async def read_with_cursors(self, node):
        """Each reader keeps its cursor through any fault, until the node says that it is no good."""
        if not self.serves(node):
            return
        cursors, brief = node.cursors, "limit=1&hex=false&terms=false"
        page = await self.read("epoch", node, f"/v1/pool?{brief}&epoch={cursors['epoch']}")
        cursors["epoch"] = f"{page['epoch']}&after={page['next_after']}" if "epoch" in page else ""
        page = await self.read("changes", node, f"/v1/pool/changes?{brief}{cursors['changes']}")
        cursors["changes"] = f"&after={page['next_after']}" if "next_after" in page else cursors["changes"]
        page = await self.read("watch", node, f"{WATCH}/events?limit=1&from_height=1&after={cursors['watch']}")
        cursors["watch"] = page.get("next_after", cursors["watch"])
        if page.get("status") == 404:
            await self.read("keys", node, f"{WATCH}/keys", body=json.dumps({"add": [self.r.shop]}).encode(),
                            headers={"Content-Type": "application/json"})

    async def first_hops(self, node):
        """Those that are linked now, without the reserve."""
        links = (await node.get("/v1/peers")).get("quiet_links", ())
        return [int(link["address"].split(".")[1]) for link in links if not link.get("reserve")]

    async def read_peers(self, node):
        await super().read_peers(node)
        hops = await self.first_hops(node)
        self.r.hops.append((node.index, now(), hops))

    async def strike(self, fault):
        await asyncio.sleep(self.origin + fault.start - now())
        kind, nodes = fault.kind, fault.nodes
        if kind == "upgrade":
            while nodes[0] in self.stopped:
                await asyncio.sleep(0.1)
            self.install(node := self.net.nodes[nodes[0]])
            return await self.stop(node, Fault("term", nodes, fault.start, fault.end))
        if kind.startswith("hops-"):
            kind, nodes = kind[5:], next(hops for n, _, hops in reversed(self.r.hops) if n == nodes[0])
        if nodes:
            await super().strike(Fault(kind, nodes, fault.start, fault.end))
