"""Runs seven real nodes through a day of their own time, on fast clocks, and judges what their clients saw.

Run it from the project's root, as `python3 -m tests.soak.day HOURS`. All times here are the nodes'.
"""
import argparse
import asyncio
import collections
import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from . import day_judge, feeding, lib
from .day_judge import BLOCK_EVERY, HOUR, MINUTE, READ_EVERY

FUNDS = 10**15
DEEPEST = 40  # of a fork
JSON, BYTES = {"Content-Type": "application/json"}, {"Content-Type": "application/octet-stream"}
Block = collections.namedtuple("Block", "height hash time txs parent accounts")


def short(name):
    """Enough of an id or a hash for the record."""
    return name[:14]


class FastClock:
    def __init__(self, speed):
        self.speed, self.since = speed, int(time.time())

    def now(self):
        return self.since + (time.time() - self.since) * self.speed

    async def sleep(self, seconds):
        await asyncio.sleep(seconds / self.speed)

    def install(self, net):
        """Gives the nodes this clock, and disks and lines that are quick enough for it."""
        library = net.folder / "fast_clock.so"
        subprocess.run(["g++", "-O2", "-shared", "-fPIC", "-o", library, lib.HERE / "fast_clock.cpp"], check=True)
        for node in net.nodes:
            node.own_disk()
            node.environment = {"LD_PRELOAD": shutil.copy(library, node.data.parent),
                                "FAST_CLOCK_SPEED": str(self.speed), "FAST_CLOCK_SINCE": str(self.since)}
            net.line(node, delay=0)
            with node.inside():
                subprocess.run("ip route replace 11.0.0.0/8 dev tun0 quickack 1 rto_min 5ms".split(), check=True)


class Chain:
    """A chain that forks. Only payers have accounts, so the ledger has no reason to grow."""

    def __init__(self, clock, payers):
        self.clock, self.blocks = clock, [Block(0, "00" * 32, 0, [], None, {})]
        self.spends = {payer.hex: [] for payer in payers}  # by nonce
        self.waiting = {}  # a payment, and from when a block may take it

    def account(self, key):
        spends = self.spends[key]
        return {"key": key, "balance": FUNDS - sum(tx.cost for tx in spends), "next_nonce": len(spends)}

    def verdict(self, tx):
        spends = self.spends[tx.payer]
        return "open" if tx.nonce >= len(spends) else "confirmed" if spends[tx.nonce] is tx else "replaced"

    def has(self, block):
        return block.height < len(self.blocks) and self.blocks[block.height] is block

    def grow(self):
        now, taken = self.clock.now(), []
        for tx, due in list(self.waiting.items()):
            if tx.expiry * MINUTE <= now:
                del self.waiting[tx]
            elif due <= now and tx.nonce == len(self.spends[tx.payer]):
                del self.waiting[tx]
                self.spends[tx.payer].append(tx)
                taken.append(tx)
        parent = self.blocks[-1] if self.blocks[1:] else None
        changed = map(self.account, {tx.payer for tx in taken} if parent else self.spends)
        accounts = {account["key"]: (account["balance"], account["next_nonce"]) for account in changed}
        self.blocks.append(Block(len(self.blocks), os.urandom(32).hex(), int(now), taken, parent, accounts))
        return self.blocks[-1]

    def drop_newest(self):
        for tx in self.blocks.pop().txs:
            self.spends[tx.payer].pop()
            self.waiting[tx] = self.clock.now() + random.choice([0, 0, 0, MINUTE, 10 * MINUTE, 2 * HOUR])


class Day:
    def __init__(self, options, record):
        self.options, self.record, self.clock = options, record, FastClock(options.speed)
        self.net = lib.Net(5, 2, ["--ledger=chain", "--log-format=json", *options.flag], discover=True)
        self.nodes, self.gateways, self.shops = self.net.nodes, self.net.public[:2], self.net.home
        # One gateway and one shop's node never stop, so that a leak has the whole run in which to show.
        self.mortal = [node for node in self.nodes if node not in (self.gateways[0], self.shops[0])]
        self.payers = [lib.Key() for _ in range(2000 * options.rate)]
        self.till, self.order_keys = lib.Key().hex, [lib.Key().hex for _ in range(500)]
        self.chain = Chain(self.clock, self.payers)
        self.signed = collections.defaultdict(list)  # each payer's payments that may still be live
        self.not_out = {}  # by id: the payment, and the node that it was sent to
        self.acknowledged = {node: [] for node in self.nodes}
        self.troubled, self.unfed, self.halted = set(), set(), False
        self.tasks, self.end = asyncio.TaskGroup(), None

    def note(self, kind, node=None, **facts):
        line = {"at": round(self.clock.now(), 2), "kind": kind, "node": node and node.name, **facts}
        print(json.dumps(line, separators=(",", ":")), file=self.record)

    async def ask(self, node, path, body=None, headers=JSON, port=lib.API_PORT):
        """Returns the status and the answer, or 0 and nothing."""
        body = json.dumps(body).encode() if isinstance(body, dict) else body
        request = path, body, headers if body else {}, port
        try:
            async with asyncio.timeout(2 * MINUTE / self.clock.speed):
                try:
                    status, text = await node.call(*request)
                except lib.BROKEN:  # the node may just have closed an idle connection
                    status, text = await node.call(*request)
        except lib.BROKEN:
            return 0, {}
        return status, json.loads(text or "{}")

    async def every(self, seconds, step, *arguments):
        while (began := self.clock.now()) < self.end:
            await step(*arguments)
            await self.clock.sleep(began + seconds - self.clock.now())

    # The chain's software

    async def make_block(self):
        if self.halted:
            return
        depth = random.choice([1, 1, 2, 3, 6, DEEPEST]) if random.random() < 0.01 and len(self.chain.blocks) > 50 else 0
        for _ in range(depth):
            self.chain.drop_newest()
        for _ in range(depth + 1):
            block = self.chain.grow()
            self.note("block", height=block.height, hash=short(block.hash), ids=[short(tx.id) for tx in block.txs])

    async def post_blocks(self, node, given):
        if node in self.unfed:
            return
        leaps, by_snapshot = random.random() < 0.5, random.random() < 0.5
        while given[-1] is not (tip := self.chain.blocks[-1]):
            while not self.chain.has(given[-1]):
                given.pop()
            is_leap = leaps and tip.height - given[-1].height > 20
            block = tip if is_leap else self.chain.blocks[given[-1].height + 1]
            status, answer = 0, {}
            with contextlib.suppress(*lib.BROKEN):
                async with asyncio.timeout(2 * MINUTE / self.clock.speed):
                    status, answer = await feeding.bring(node, block, block is tip, snapshot=is_leap and by_snapshot,
                                                         final=max(0, block.height - DEEPEST))
            self.note("post", node, height=block.height, since=given[-1].height if is_leap else None, status=status,
                      code=answer.get("code"), catching_up=block is not tip)
            if status != 200:
                return
            given.append(block)
        await (self.look_back(node) if random.random() < 0.97 else self.try_best_block(node))

    # Wallets

    def idle_payer(self):
        """One whose payments are all settled or long expired."""
        while True:
            payer, long_ago = random.choice(self.payers), self.clock.now() / MINUTE - 6
            live = self.signed[payer] = [tx for tx in self.signed[payer] if tx.expiry > long_ago]
            if all(self.chain.verdict(tx) != "open" for tx in live):
                return payer

    def sign(self, payer, nonce, **terms):
        payee = random.choices([self.till, random.choice(self.order_keys), None], [7, 2, 1])[0]
        expiry = int(self.clock.now() / MINUTE) + random.randint(9, 59)
        tx = payer.pay(payee, nonce, expiry, size=random.choice([200, 300, 1000]), **terms)
        self.signed[payer].append(tx)
        return tx

    async def pay(self):
        if self.clock.now() > self.end - 3 * MINUTE:
            return
        for _ in range(self.options.rate):
            payer = self.idle_payer()
            nonce, luck = len(self.chain.spends[payer.hex]), random.random()
            self.tasks.create_task(self.send(self.sign(payer, nonce)))
            if luck < 0.05:
                self.tasks.create_task(self.send(self.sign(payer, nonce + 1)))
            elif luck < 0.07:
                self.tasks.create_task(self.send(self.sign(payer, nonce, fee=10**6), "?replace=true"))
            elif luck < 0.075:
                forged = payer.pay(expiry=int(self.clock.now() / MINUTE) + 20).raw[:-64] + os.urandom(64)
                self.tasks.create_task(self.send_forged(forged))

    async def send(self, tx, query=""):
        node, sent = random.choice(self.nodes), self.clock.now()
        port = lib.GATEWAY_PORT if node in self.gateways and random.random() < 0.8 else lib.API_PORT
        self.not_out[tx.id] = tx, node
        status, answer = await self.ask(node, "/v1/transactions" + query, tx.raw, BYTES, port)
        self.note("pay", node, id=short(tx.id), spend=f"{short(tx.payer)}/{tx.nonce}", expiry=tx.expiry * MINUTE,
                  to="till" if tx.payee == self.till else tx.payee and "order", sent=round(sent, 2), port=port,
                  status=status, code=answer.get("code"), detail=answer.get("detail"))
        if status == 202:
            self.acknowledged[node].append((tx, port))

    async def send_forged(self, raw):
        node = random.choice(self.nodes)
        self.note("forged", node, status=(await self.ask(node, "/v1/transactions", raw, BYTES))[0])

    async def look_back(self, node):
        """Asks a node that has the newest block about an earlier payment and its payer, and repeats it."""
        if not self.acknowledged[node]:
            return
        tx, port = random.choice(self.acknowledged[node][-random.choice([20, 500, 1500]) * self.options.rate:])
        asked, truth, account = self.clock.now(), self.chain.verdict(tx), self.chain.account(tx.payer)
        status, about = await self.ask(node, "/v1/transactions/" + tx.id)
        _, told = await self.ask(node, "/v1/accounts/" + tx.payer)
        repeat, refusal = await self.ask(node, "/v1/transactions", tx.raw, BYTES, port)
        self.note("look", node, id=short(tx.id), asked=asked, truth=truth, status=status, state=about.get("state"),
                  covered=about.get("covered"), repeat=repeat, code=refusal.get("code"),
                  account=[account["balance"], account["next_nonce"]],
                  told=[int(told["balance"]), int(told["next_nonce"])] if "balance" in told else None)

    async def try_best_block(self, node):
        """Notes how far each nonce is from its account's next, which must count from 0 for each payer."""
        tip = self.chain.blocks[-1]
        status, best = await self.ask(node, "/v1/pool/best?max_bytes=100000")
        if status == 200 and tip is self.chain.blocks[-1]:
            self.note("best", node, entries=[(short(e["payer"]), int(e["nonce"]) - len(self.chain.spends[e["payer"]]))
                                             for e in best["entries"]])

    # Readers, each of which keeps its place in `cursor`

    async def read_pool(self, node, cursor):
        query = f"settled=true&hex=false&terms=false&limit=10000&after={cursor['after'] or 0}&epoch={cursor['epoch']}"
        status, page = await self.ask(node, "/v1/pool?" + query)
        if status != 200:
            return self.note("unread", node, what="pool", status=status, code=page.get("code"))
        cursor.update(after=page["next_after"], epoch=page["epoch"])
        self.note("pool", node, entries=[(e["seq"], short(e["id"]), e["at_ms"] / 1000) for e in page["entries"]])
        for entry in page["entries"]:
            # The chain hears only of what has got out. It takes most at once, some late and some never.
            tx, sender = self.not_out.get(entry["id"], (None, node))
            if sender is not node:
                del self.not_out[tx.id]
                wait = random.uniform(0, HOUR) if random.random() < 0.1 else random.uniform(0, 20)
                self.chain.waiting[tx] = self.clock.now() + wait

    async def read_events(self, node, stream, cursor):
        path = f"/v1/events?payee={self.till}&" if stream == "till" else "/v1/watches/shop/events?"
        status, page = await self.ask(node, f"{path}limit=5000&after={cursor['after']}")
        if status != 200:
            return self.note("unread", node, what=stream, status=status, code=page.get("code"))
        cursor["after"] = page["next_after"]
        kept = "seq", "at_ms", "type", "height", "reason", "count", "ids"
        events = [{k: event[k] for k in kept if k in event} | {k: short(event[k]) for k in ("id", "hash") if k in event}
                  for event in page["events"]]
        self.note("events", node, stream=stream, events=events)

    async def read_changes(self, node, cursor):
        status, page = await self.ask(node, f"/v1/pool/changes?hex=false&terms=false&after={cursor['after']}")
        if status != 200:
            return self.note("unread", node, what="changes", status=status, code=page.get("code"))
        cursor["after"] = page["next_after"]
        self.note("changes", node, current=page["current"],
                  changes=[(change["type"], short(change.get("id", ""))) for change in page["changes"]])

    async def read_gateway(self, node, cursor):
        page = {"more": True}
        while page["more"]:
            path = f"/v1/payments?payee_prefix={self.till}&after={cursor['after']}"
            status, page = await self.ask(node, path, port=lib.GATEWAY_PORT)
            if status != 200:
                if status == 410:
                    cursor.clear()
                return self.note("unread", node, what="gateway", status=status, code=page.get("code"))
            cursor["after"] = page["next_after"]
            self.note("listed", node, gap=page.get("gap"), ids=[short(entry["id"]) for entry in page["entries"]])

    # The operator

    async def read_status(self, node):
        status, answer = await self.ask(node, "/v1/status")
        if status:
            self.note("status", node, **answer)

    async def measure(self, node):
        with contextlib.suppress(OSError, TypeError):  # the node may be down, or may just have deleted a file
            disk, process = collections.Counter(), Path(f"/proc/{node.process.pid}")
            for file in node.data.iterdir():
                disk[re.sub(r"-\d+", "", file.name)] += file.stat().st_size
            memory = int(re.search(r"RssAnon:\s*(\d+)", (process / "status").read_text())[1]) << 10
            self.note("use", node, disk=disk, memory=memory, open_files=len(os.listdir(process / "fd")))
        shutil.copy(node.home / "log", self.options.keep / f"{node.name}.log")

    # Faults

    async def trouble(self, kind, nodes, seconds, dice):
        node = nodes[0]
        self.troubled.update(nodes)
        self.note("fault", what=kind, nodes=[each.name for each in nodes])
        if kind in ("kill", "stop"):
            await node.stop(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
            self.note("exit", node, what=kind, status=node.process.returncode)
            await self.clock.sleep(seconds)
            await node.start()
        elif kind == "pause":
            node.process.send_signal(signal.SIGSTOP)
            await self.clock.sleep(seconds)
            node.process.send_signal(signal.SIGCONT)
        elif kind == "cut":
            self.net.cut(nodes)
            await self.clock.sleep(seconds)
            self.net.cut(nodes, on=False)
        elif kind == "no blocks":
            self.unfed.add(node)
            await self.clock.sleep(seconds)
            self.unfed.remove(node)
        else:
            ballast = node.data.parent / "ballast"  # or the disk would be so small that the node's margins shrink
            subprocess.run(["fallocate", "-l", "256M", ballast], check=True)
            node.leave_free(dice.choice([30, 60, 100]) << 20)
            await self.clock.sleep(seconds)
            ballast.unlink()
            node.leave_free(3 << 30)
        self.note("mended", what=kind, nodes=[each.name for each in nodes])
        self.troubled.difference_update(nodes)

    async def halt_chain(self, seconds):
        self.halted = True
        self.note("halt", until=self.clock.now() + seconds)
        await self.clock.sleep(seconds)
        self.halted = False

    async def cause_faults(self, kinds, lengths, rest):
        """One after another, with every kind in turn. The last quarter of an hour is calm."""
        dice = random.Random(f"{self.options.seed} {kinds}")
        while True:
            for kind in dice.sample(kinds, len(kinds)):
                wait, seconds = dice.uniform(0, 2 * rest), dice.choice(lengths) * dice.uniform(0.7, 1.3)
                seconds = min(seconds, self.end - 15 * MINUTE - self.clock.now() - wait)
                if seconds <= 0:
                    return
                await self.clock.sleep(wait)
                if kind == "halt":
                    await self.halt_chain(seconds)
                    continue
                likely = self.mortal + [self.gateways[1], self.shops[1], self.shops[1]]
                chosen = dice.sample([node for node in likely if node not in self.troubled], 1 + (kind == "split"))
                await self.trouble("cut" if kind == "split" else kind, list(set(chosen)), seconds, dice)

    async def revive(self, node):
        if node not in self.troubled and node.process.poll() is not None:
            await self.trouble("kill", [node], 0, None)  # which records how it ended

    async def run(self):
        self.clock.install(self.net)
        for node in self.gateways:
            node.flags += lib.GATEWAY
        await self.net.start()
        await self.make_block()
        given = {node: self.chain.blocks[:1] for node in self.nodes}
        for node in self.nodes:
            await self.post_blocks(node, given[node])
        for node in self.shops:
            assert (await self.ask(node, "/v1/watches/shop/keys", {"add": [self.till, *self.order_keys]}))[0] == 204
            assert (await self.ask(node, f"/v1/events?payee={self.till}"))[0] == 200
        self.end = self.clock.now() + self.options.hours * HOUR
        self.note("begin", nodes=[node.name for node in self.nodes], speed=self.clock.speed)

        def reader(*step):
            return READ_EVERY, *step, collections.defaultdict(str)

        chores = [(BLOCK_EVERY, self.make_block), (1, self.pay)]
        chores += [reader(read, node) for node in self.gateways for read in (self.read_gateway, self.read_changes)]
        chores += [reader(self.read_events, node, stream) for node in self.shops for stream in ("till", "watch")]
        for node in self.nodes:
            chores += [(BLOCK_EVERY, self.post_blocks, node, given[node]), reader(self.read_pool, node),
                       (20, self.read_status, node), (5 * MINUTE, self.measure, node), (MINUTE, self.revive, node)]
        async with self.tasks as tasks:
            for chore in chores:
                tasks.create_task(self.every(*chore))
            tasks.create_task(self.cause_faults(["kill", "kill", "stop", "pause", "cut", "split"],
                                                [5, 30, 2 * MINUTE, 12 * MINUTE], rest=8 * MINUTE))
            tasks.create_task(self.cause_faults(["kill", "pause", "cut", "short disk"],
                                                [HOUR, 1.5 * HOUR, 3 * HOUR], rest=20 * MINUTE))
            if self.options.chain_faults:
                tasks.create_task(self.cause_faults(["halt", "no blocks", "no blocks"],
                                                    [10 * MINUTE, HOUR, 2 * HOUR], rest=10 * MINUTE))


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hours", type=float, help="the length of the run, by the nodes' clocks")
    parser.add_argument("--speed", type=int, default=40, help="how many times as fast those clocks run")
    parser.add_argument("--grace", type=float, default=0, help="true seconds to add to each promised deadline")
    parser.add_argument("--rate", type=int, default=3, help="payments in each of the nodes' seconds")
    parser.add_argument("--seed", type=int, default=1, help="of the faults")
    parser.add_argument("--chain-faults", action="store_true", help="also halt the chain, or leave a node without it")
    parser.add_argument("--flag", action="append", default=[], help="for every node, as in --flag=--pool-mb=16")
    parser.add_argument("--keep", type=Path, help="a folder in which to keep the record and the nodes' logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        options.keep = options.keep or Path(folder)
        options.keep.mkdir(exist_ok=True)
        with open(options.keep / "record", "w") as record:
            await Day(options, record).run()
        return day_judge.judge(options.keep, options.grace)


if __name__ == "__main__":
    lib.main(main)
