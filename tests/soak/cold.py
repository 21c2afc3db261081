"""Real nodes take thousands of large payments a second, so that confirmed entries go cold, and then fail.

    /usr/bin/python3 -m tests.soak.cold PLAN SEED

Each answer is judged while its node is given no block, so exactly one verdict is right. Speed is not judged.
"""

import asyncio
import collections
import contextlib
import dataclasses
import gc
import json
import os
import random
import signal
import socket
import struct
import sys
from pathlib import Path

from . import feeding
from .lib import BROKEN, PROGRAM, Key, Net, main, now, until
from .verdicts.chain import Chain

RESTARTS = ("crash", "power", "term", "index", "index")
BEFORE_FAULTS = 100_000  # payments. The first go cold after 66,000.
STATES = {"seen": "open", "unsettled": "open", "confirmed": "confirmed", "replaced": "replaced", "expired": "expired"}
RECORD_AFRESH = "restore(d.contents())"


@dataclasses.dataclass
class Plan:
    seconds: int = 90
    rate: int = 2500
    sleeps: tuple = ()  # (when, seconds): the whole network is off for so long, so cold entries expire.
    upgrades: bool = False  # Nodes begin as the programs in $LARKSPUR_OLD, and the first stays so.
    quiet: bool = False  # The home node has one peer, and sends by quiet links to the two others.


PLANS = {
    "forks": Plan(),
    "sleeps": Plan(110, sleeps=((15, 600), (70, 900))),
    "upgrade": Plan(upgrades=True),
    "quiet": Plan(quiet=True),
}


def damage_indexes(node, other, draw):
    """The other contents are a neighbour's, another node's, or what the file held at an earlier stop."""
    files = sorted(node.data.glob("pool-index-*"))
    before, node.indexes = node.indexes, {file.name: file.read_bytes() for file in files}
    for file in draw.sample(files, len(files) // draw.choice([1, 2, 5])):
        data = node.indexes[file.name]
        at = draw.randrange(len(data) + 1)
        file.write_bytes(draw.choice([
            b"", data[:at], data[:at] + b"?" + data[at + 1:], data + data, before.get(file.name, data),
            draw.choice([*node.indexes.values()]), draw.choice([data, *other.indexes.values()])]))
        if draw.random() < 0.15:
            file.unlink()


class Run:
    def __init__(self, plan, seed):
        self.plan, self.draw, self.slept, self.calm = plan, random.Random(seed), 0, 0
        self.payers, self.shop = [Key() for _ in range(2000)], os.urandom(32).hex()
        self.keys = {key.hex: key for key in self.payers}
        self.chain = Chain(list(self.keys), now())
        self.txs, self.offers, self.acknowledged, self.unsent = {}, {}, set(), []
        self.counts, self.wrong = collections.Counter(), collections.defaultdict(list)

    def time(self):
        return now() + self.slept

    def expect(self, holds, what, node, detail):
        self.counts[what] += 1
        if not holds:
            self.wrong[what].append((round(now() - self.origin, 1), node.name, detail))

    async def every(self, seconds, work, *arguments):
        while True:
            with contextlib.suppress(*BROKEN):
                await work(*arguments)
            await asyncio.sleep(seconds)

    def lives(self, tx):
        return tx.expiry * 60 > self.time() + 60

    # Wallets, and the chain.

    def sign(self, key, nonce=None):
        expiry = int(self.time() // 60) + self.draw.choice([7, 7, 7, 20, 55] if self.plan.sleeps else [30])
        tx = key.pay(self.shop if self.draw.random() < 0.01 else None, nonce, expiry, size=1000)
        return self.txs.setdefault(tx.id, tx)

    async def pay(self, node):
        if node.down or now() > self.calm:
            return
        txs, self.unsent = self.unsent[:300], self.unsent[300:]
        due = int((now() - self.origin) * self.plan.rate) - len(self.txs)
        txs += [self.sign(self.draw.choice(self.payers)) for _ in range(min(due, 300 - len(txs)))]
        codes = ["no-answer"] * len(txs)
        with contextlib.suppress(*BROKEN):
            codes = await node.submit(*txs) if txs else []
        for tx, code in zip(txs, codes, strict=True):
            self.counts[f"sent: {code or 202}"] += 1
            if code is None:
                node.own.append(tx)
                self.acknowledged.add(tx.id)
                self.offers[tx.payer, tx.nonce] = now() + 2, tx
            elif code not in ("conflict", "bad-expiry"):
                self.unsent.append(tx)

    async def hang_up(self, node):
        """Sends a request or its beginning, and resets the connection."""
        tx = self.draw.choice(node.own or [Key().pay()])
        batch = json.dumps({"transactions": [tx.raw.hex()] * 5}).encode()
        line, kind, body = self.draw.choice([
            ("POST /v1/transactions", "octet-stream", tx.raw), ("POST /v1/transactions/batch", "json", batch),
            ("GET /v1/pool?limit=50&settled=true", "json", b""), ("GET /v1/pool/changes?limit=50", "json", b""),
            (f"GET /v1/transactions/{tx.id}", "json", b"")])
        accept = self.draw.choice(["*/*", "text/event-stream"])
        request = (f"{line} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/{kind}\r\nAccept: {accept}\r\n"
                   f"Content-Length: {len(body)}\r\n\r\n").encode() + body
        _, writer = await node.connect()
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER,
                                                   struct.pack("ii", self.draw.randrange(2), 0))
        writer.write((request * 3)[:self.draw.choice([len(request), self.draw.randrange(3 * len(request))])])
        await asyncio.sleep(self.draw.choice([0, 0.001, 0.02]))
        writer.transport.abort()
        self.counts["hang-ups"] += 1

    def add_block(self, payers):
        hashes, txs, accounts = {block.hash for block in self.chain.tip.branch}, [], {}
        for key in payers:
            balance, nonce = self.chain.account(key.hex, hashes)
            while (offer := self.offers.get((key.hex, nonce))) and offer[0] < now():
                replaced = not self.lives(offer[1]) or self.draw.random() < 0.002
                txs.append(self.sign(key, nonce) if replaced else offer[1])
                balance, nonce = accounts[key.hex] = balance - txs[-1].cost, nonce + 1
        self.chain.add(txs, accounts, self.time())

    def fork(self, depth):
        depth = min(depth, self.chain.tip.height - 1)
        self.counts["reopened"] += sum(len(block.txs) for block in self.chain.tip.branch[-depth:])
        self.chain.tip = self.chain.tip.branch[-1 - depth]
        for _ in range(depth + 1):
            self.add_block(self.draw.sample(self.payers, 30))

    async def mine(self):
        if now() < self.calm and self.draw.random() < 0.04:
            self.fork(self.draw.choice([1, 3, 10, 50]))
        self.add_block(self.draw.sample(self.payers, 700 * (now() < self.calm)))

    async def feed(self, node):
        while not node.down and node.tip is not self.chain.tip:
            async with node.still:
                branch = self.chain.tip.branch
                block = node.posting = node.posting or next(one for one in branch if one.hash not in node.hashes)
                status, answer = await feeding.bring(node, block, block is self.chain.tip)
                self.expect(status in (200, 503), "a block is taken", node, answer)
                if status != 200:
                    return
                node.tip, node.posting, node.hashes = block, None, {one.hash for one in block.branch}

    # The answers.

    def verdict(self, node, tx):
        block, winner = self.chain.spend(tx, node)
        return ("confirmed", block.height) if winner == tx.id else ("replaced" if block else "open", None)

    async def ask(self, node, tx, whose):
        state, height = self.verdict(node, tx)
        answer = await node.get(f"/v1/transactions/{tx.id}")
        said = answer.get("state") or answer["code"]
        allowed = {"seen", "relaying"} if state == "open" else {state}
        if not self.lives(tx):
            allowed |= {"expired"} if state != "confirmed" else set()
            allowed |= {"not-found"} if whose != "own" else set()
        self.expect(said in allowed, f"state: {whose}, {state}", node, (tx.id, said))
        if said == "confirmed" and (self.lives(tx) or "height" in answer):
            self.expect(answer.get("height") == height, "height", node, (tx.id, answer.get("height"), height))
        if whose == "own" or state == "confirmed" and self.lives(tx) and self.draw.random() < 0.2:
            (code,) = await node.submit(tx)
            excused = code == "queue-full" and (node.down or whose != "own")
            self.expect(code is None or excused, f"repeat: {whose}, {state}", node, (tx.id, code))
        if state == "confirmed" and self.draw.random() < 0.2:
            (code,) = await node.submit(self.keys[tx.payer].pay(None, tx.nonce, int(self.time() // 60) + 30))
            self.expect(code in ("conflict", "queue-full"), "a rival is refused", node, (tx.id, code))

    async def sample(self, node, count=8):
        async with node.still:
            for _ in range(count):
                if node.own and node.listed and not (node.posting or node.old or node.down):
                    await self.ask(node, self.draw.choice(node.own), "own")
                    await self.ask(node, self.txs[self.draw.choice(node.listed)], "listed")

    async def read_pool(self, node):
        page = await node.get(f"{await node.path_after(node.after)}&limit=10000&settled=true&hex=false&terms=false")
        for entry in page.get("entries", ()):
            self.expect(entry["id"] not in node.seqs, "listed once", node, entry)
            node.seqs[entry["id"]] = entry["seq"]
            node.listed += [entry["id"]] * (entry["id"] in self.txs)
        node.after = page.get("next_after", node.after)

    async def catch_up(self, node):
        start, lacks = now(), [self.txs[id] for id in self.acknowledged - node.seqs.keys()]
        lacks = [tx for tx in lacks if self.lives(tx) and self.verdict(node, tx)[0] == "open"]
        while (lacks := [tx for tx in lacks if tx.id not in node.seqs]) and now() < start + 180:
            status = await node.get("/v1/status")
            print(f"after {now() - start:.0f} s, {node.name} lacks {len(lacks)}:",
                  {name: status.get(name) for name in ("ready", "watching", "behind", "behind_ms")}, flush=True)
            await asyncio.sleep(5)

    async def read_everything(self, node):
        await until(lambda: asyncio.sleep(0, node.tip is self.chain.tip), 120, f"{node.name} to have the chain")
        await self.catch_up(node)
        await self.sample(node, 500)
        seqs = dict(node.seqs)
        whole = {entry["id"]: entry for entry in await node.pool("&settled=true")}
        open_ids = {entry["id"] for entry in await node.pool()}
        for tx in filter(self.lives, list(self.txs.values())):
            state, entry = self.verdict(node, tx)[0], whole.get(tx.id, {})
            if tx.id in seqs:
                self.expect(entry.get("seq") == seqs[tx.id], "an entry keeps its seq", node, (tx.id, entry))
            if entry:
                right = entry["state"] in (("seen", "open") if state == "open" else (state,))
                self.expect(right and (tx.id in open_ids) == (state == "open"), "an entry's state", node, entry)
            if state == "open" and tx.id in self.acknowledged:
                self.expect(entry, "an open payment is in every pool", node, tx.id)
        events = await node.events(self.shop) if node.index % 2 else []
        sales = {event["id"]: STATES[event["type"]] for event in events if event["type"] in STATES}
        for tx in map(self.txs.get, whole.keys() & self.txs.keys()):
            if tx.payee and node.index % 2 and self.lives(tx):
                state, said = self.verdict(node, tx)[0], sales.get(tx.id)
                self.expect(said == state, "a sale's last event", node, (tx.id, said, state))

    # Faults.

    async def rot(self, node):
        """Alters or cuts an index behind a running node's back."""
        if files := sorted(node.data.glob("pool-index-*")):
            with self.draw.choice(files).open("r+b") as file:
                file.seek(self.draw.randrange(file.seek(0, os.SEEK_END) + 1))
                file.write(b"?") if self.draw.random() < 0.5 else file.truncate()
            self.counts["fault: rot"] += 1

    async def strike(self, node, kind, wait):
        async with node.lock:
            start, indexes = now(), len(list(node.data.glob("pool-index-*")))
            self.expect(node.process.poll() is None, "a node runs", node, (node.home / "log").read_text()[-600:])
            node.down = True
            if kind == "pause":
                node.process.send_signal(signal.SIGSTOP)
                await wait
                node.process.send_signal(signal.SIGCONT)
            else:
                await self.restart(node, kind, wait)
            node.down = False
            self.counts[f"fault: {kind}"] += 1
            print(f"{start - self.origin:.1f} to {now() - self.origin:.1f} s: {kind} of {node.name}, {indexes} indexes",
                  flush=True)

    async def restart(self, node, kind, wait):
        await node.stop(signal.SIGTERM if kind == "term" else signal.SIGKILL)
        if kind == "term":
            self.expect(node.process.returncode == 0, "a clean stop", node, node.process.returncode)
        if kind == "power":
            await node.on_disk("lose_power(lambda: random.random() < 0.5)")
        if kind == "index":
            damage_indexes(node, self.draw.choice(self.net.nodes), self.draw)
            await node.on_disk(RECORD_AFRESH)
        if node.index:
            node.program, node.old = PROGRAM, False
        await wait
        node.clock = self.slept
        await node.start()

    async def trouble(self, node):
        while now() + (gap := self.draw.uniform(3, 36)) < self.calm:
            await asyncio.sleep(gap)
            await self.strike(node, self.draw.choice([*RESTARTS, "pause"]), asyncio.sleep(self.draw.uniform(0, 4)))

    async def sleep(self, when, seconds):
        await asyncio.sleep(when)
        asleep = asyncio.Barrier(len(self.net.nodes) + 1)
        stops = asyncio.gather(*(self.strike(node, "crash", asleep.wait()) for node in self.net.nodes))
        await until(lambda: asyncio.sleep(0, asleep.n_waiting == len(self.net.nodes)), 120, "all to stop")
        self.slept += seconds
        await asleep.wait()
        await stops

    async def set_up(self, node):
        node.old, node.down, node.lock, node.still = self.plan.upgrades, False, asyncio.Lock(), asyncio.Lock()
        node.tip, node.posting, node.hashes = None, None, set()
        node.own, node.listed, node.seqs, node.after, node.indexes = [], [], {}, 0, {}
        if node.old:
            programs = os.environ["LARKSPUR_OLD"].split(":")
            node.program = Path(programs[node.index % len(programs)]).resolve()
        if self.plan.quiet and not node.public:
            peer, *hops = (other.address for other in self.net.public)
            node.flags = ["--ledger=chain", f"--connect={peer}", *(f"--quiet-hop={hop}" for hop in hops)]
        node.record_disk()
        await node.start()
        if node.index % 2:  # A node that follows no key reads less at its start.
            await node.events(self.shop)

    async def run(self):
        self.net, self.origin = Net(3, 1, ["--ledger", "chain"]), now()
        nodes = self.net.nodes
        for node in nodes:
            await self.set_up(node)
        gc.disable()
        work = (0.1, self.feed), (0.05, self.pay), (0.1, self.sample), (0.3, self.read_pool), (0.05, self.hang_up)
        async with asyncio.TaskGroup() as tasks:
            loops = [(1, self.mine)] + [(*each, node) for node in nodes for each in [*work, (10, self.rot)]]
            loops = [tasks.create_task(self.every(*loop)) for loop in loops]
            for node in nodes:
                await until(lambda node=node: node.is_("watching"), 60, f"{node.name} to watch")
            self.origin, self.calm = now(), float("inf")
            await until(lambda: asyncio.sleep(0, len(self.acknowledged) > BEFORE_FAULTS), 600, "the pools to fill")
            self.calm = now() + self.plan.seconds
            await asyncio.gather(*map(self.trouble, nodes), *(self.sleep(*sleep) for sleep in self.plan.sleeps),
                                 asyncio.sleep(self.plan.seconds))
            self.fork(45)
            await asyncio.gather(*(self.read_everything(node) for node in nodes))
            await asyncio.gather(*(self.strike(node, self.draw.choice(RESTARTS), asyncio.sleep(0)) for node in nodes))
            await asyncio.gather(*(self.read_everything(node) for node in nodes))
            for loop in loops:
                loop.cancel()


async def check():
    name, seed = sys.argv[1:] or sys.exit(f"{__doc__}\nPlans: {', '.join(PLANS)}")
    run = Run(PLANS[name], f"{name} {seed}")
    try:
        await run.run()
    finally:
        print(dict(sorted(run.counts.items())))
        for what, cases in sorted(run.wrong.items()):
            when = collections.Counter((node, int(time)) for time, node, _ in cases).most_common(12)
            print(f"VIOLATION {what}: {len(cases)}, at {when}, first {cases[0]}, last {cases[-1]}")
    return bool(run.wrong), f"{name} {seed}: {len(run.wrong)} kinds of violation"


if __name__ == "__main__":
    main(check)
