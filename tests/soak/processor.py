"""examples/processor.py must ship every paid order once, and no other, while its nodes and the network fail.

Run it from the project's root, as `python3 -m tests.soak.processor SEED`. The Python client's `Feeder` feeds each node.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import random
import signal
import sqlite3
import struct
import subprocess
import sys
import threading

from . import lib
from .lib import BROKEN, Key, Net, now, until
from .verdicts.chain import Chain

sys.path.append("clients/python")
from larkspur import Block, Feeder, Tip  # noqa: E402

PRICE, DEEPEST, BLOCK_BYTES = 25, 6, 1_000_000
TILL = "127.0.0.1", 8000
JSON = {"Content-Type": "application/json"}
KEEPING_THE_DISK = "kill", "power", "term", "pause", "cut", "one-way", "stall", "failing disk", "no chain"
LOSING_THE_DISK = "wipe", "old copy", "hot copy", "copy over"


class Source:
    """What a feeder reads of the model chain. It has the accounts of any block."""

    def __init__(self, run):
        self.run, self.chain = run, run.chain

    def tip(self):
        tip = self.chain.tip
        return Tip(tip.height, tip.hash, min(tip.height, self.run.final))

    def block(self, height):
        for block in self.chain.tip.branch[height - 1:height]:
            return Block(height, block.hash, block.parent.hash if block.parent else "0" * 64, block.time,
                         [tx.raw.hex() for tx in block.txs], list(block.accounts), makers=self.run.makers)

    def accounts(self, block_hash, keys):
        hashes = {block.hash for block in self.run.blocks[block_hash].branch}
        return [dict(zip(("key", "balance", "next_nonce"), (key, *self.chain.account(key, hashes)))) for key in keys]

    def all_accounts(self, block_hash):
        return self.accounts(block_hash, sorted(self.chain.history))


class Run:
    def __init__(self, options):
        self.options, self.draw, self.counts = options, random.Random(options.seed), collections.Counter()
        self.net = Net(6, 2, ["--ledger", "chain"])
        self.making, self.ours = self.net.public[:2], self.net.home
        self.customers = [Key() for _ in range(options.seconds * options.rate + 100)]
        self.chain = Chain([key.hex for key in self.customers], now())
        self.blocks, self.final, self.makers = {self.chain.tip.hash: self.chain.tip}, 0, None
        self.signed, self.orders, self.confirmed_at = {}, {}, {}  # by id; an order's payments by its name; by id
        self.said = []  # the processor's lines, each with its time
        self.calm, self.halted_until, self.tasks = 0, 0, set()

    def spawn(self, work):
        self.tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(lambda task: task.cancelled() or task.exception() or self.tasks.remove(task))

    # The chain.

    def feed(self, node):
        lib.libc.setns(node.namespace, lib.NEW_NET)
        feeder = Feeder(Source(self), token=(node.data / "chain.token").read_text, timeout=0)
        while True:
            node.is_fed.wait()
            feeder.run(node.is_unfed, lambda error: self.counts.update([f"feeder: {getattr(error, 'code', '')}"]))

    async def make_block(self):
        tip, time = self.chain.tip, int(now())
        for maker in self.draw.sample(self.making, len(self.making)):
            with contextlib.suppress(*BROKEN):
                token = {"Authorization": "Bearer " + (maker.data / "chain.token").read_text().strip()}
                asked = json.dumps({"parent": tip.hash, "time": time, "max_bytes": BLOCK_BYTES}).encode()
                status, text = await asyncio.wait_for(maker.call("/v1/chain/draft", asked, JSON | token), 1)
                if status == 200 and (draft := json.loads(text))["complete"]:
                    return self.add_block([self.signed[entry["id"]] for entry in draft["entries"]], time)

    def add_block(self, txs, time):
        hashes = {block.hash for block in self.chain.tip.branch}
        accounts = {tx.payer: (self.chain.account(tx.payer, hashes)[0] - tx.cost, tx.nonce + 1) for tx in txs}
        block = self.chain.make(txs, accounts, time)
        self.blocks[block.hash], self.chain.tip = block, block
        self.confirmed_at = dict.fromkeys((tx.id for tx in txs), now()) | self.confirmed_at
        self.final = max(self.final, block.height - DEEPEST)

    async def mine(self):
        while True:
            await asyncio.sleep(max(self.options.every, self.halted_until - now()))
            if now() < self.calm and self.draw.random() < 0.15:
                self.chain.tip = self.chain.tip.branch[self.draw.randint(max(1, self.final), self.chain.tip.height) - 1]
                self.counts["forks"] += 1
                await asyncio.sleep(0.5)
            await self.make_block()

    # Customers.

    async def send(self, tx, nodes):
        """Until three nodes have it, since a wipe may take a copy that has not got out."""
        self.signed[tx.id], copies = tx, 0
        while copies < 3 and now() < self.calm + 30:
            with contextlib.suppress(*BROKEN):
                copies += await asyncio.wait_for(self.draw.choice(nodes).submit(tx), 5) in ([None], ["conflict"])
            await asyncio.sleep(1)

    async def buy(self, name, key):
        with contextlib.suppress(*BROKEN):
            reader, writer = await asyncio.open_connection(*TILL)
            with contextlib.closing(writer):
                writer.write(f"POST /{name} HTTP/1.0\r\nContent-Length: 8\r\n\r\nprice={PRICE}".encode())
                answer = (await asyncio.wait_for(reader.read(), 30)).decode().split()
            if answer[1:2] != ["200"]:
                return self.counts.update(["orders refused"])
            kind = self.draw.choice(["honest"] * 5 + ["rival", "rival first", "too little", "twice", "absent"])
            self.counts[f"orders: {kind}"] += 1
            paying = [key.pay(answer[-1], amount=PRICE - (kind == "too little"))
                      for _ in range({"absent": 0, "twice": 2}.get(kind, 1))]
            self.orders[name] = paying
            if kind.startswith("rival"):
                self.spawn(self.send(key.pay(nonce=0, fee=10**6), self.making))
                await asyncio.sleep(0.3 * (kind == "rival first"))
            await asyncio.gather(*(self.send(tx, self.net.nodes) for tx in paying))

    async def shop(self):
        for number, key in enumerate(self.customers):
            await asyncio.sleep(self.draw.expovariate(self.options.rate))
            if now() < self.calm:
                self.spawn(self.buy(f"order-{number}", key))

    # The processor.

    async def tunnel(self, node):
        """An address in this process's namespace."""
        async def pump(reader, writer):
            with contextlib.suppress(*BROKEN), contextlib.closing(writer):
                while data := await reader.read(65536):
                    writer.write(data)
                    await writer.drain()

        async def serve(reader, writer):
            with contextlib.suppress(*BROKEN, asyncio.CancelledError), contextlib.closing(writer):
                far_reader, far_writer = await node.connect()
                await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

        return "127.0.0.1:%d" % (await asyncio.start_server(serve, "127.0.0.1", 0)).sockets[0].getsockname()[1]

    async def process(self):
        command = [sys.executable, "-B", "examples/processor.py", *[await self.tunnel(node) for node in self.ours],
                   "--listen", "%s:%d" % TILL, "--books", self.net.folder / "books"]
        with (self.net.folder / "said").open("a") as output, (self.net.folder / "said").open() as said:
            while True:
                processor = subprocess.Popen(command, stdout=output, stderr=output)
                end = now() + self.draw.uniform(5, 60)
                try:
                    while now() < end or now() > self.calm:
                        await asyncio.sleep(0.1)
                        assert processor.poll() is None, said.read()
                        self.said += [(now(), line.strip()) for line in said.readlines()]
                finally:
                    processor.kill()
                    processor.wait()
                self.counts["faults: the processor is killed"] += 1
                await asyncio.sleep(self.draw.choice([0, 1, 10]))

    # Faults.

    async def hot_copy(self, node):
        """One file after another while the node runs, as rsync would make it."""
        copy = {}
        for path in [*node.data.rglob("*")]:
            with contextlib.suppress(OSError):
                copy[path.relative_to(node.data)] = path.read_bytes()
            await asyncio.sleep(0.1)
        return copy

    async def restart(self, node, kind, seconds):
        copy = await self.hot_copy(node) if kind == "hot copy" else node.backup
        if kind == "failing disk":
            node.disk.set_trouble("fail")
            await asyncio.sleep(self.draw.uniform(0.3, 4))
        await node.stop(signal.SIGTERM if kind == "term" else signal.SIGKILL)
        node.disk.set_trouble(None)
        if kind in ("power", "failing disk"):
            await node.on_disk("lose_power(lambda: random.random() < 0.5)")
        elif kind in LOSING_THE_DISK:
            node.disk.restore({} if kind == "wipe" else (node.disk.contents() if kind == "copy over" else {}) | copy)
        elif not node.backup or self.draw.random() < 0.3:
            node.backup = node.disk.contents()
        await asyncio.sleep(seconds)
        await node.start()

    async def strike(self, node, kind, seconds):
        self.counts[f"faults: {kind}"] += 1
        ways = self.draw.choice(["in", "out"]) if kind == "one-way" else "both"
        set_fault = {
            "pause": lambda on: node.process.send_signal(signal.SIGSTOP if on else signal.SIGCONT),
            "cut": lambda on: self.net.cut([node], on), "one-way": lambda on: self.net.cut([node], on, ways),
            "stall": lambda on: node.disk.set_trouble("stall" if on else None),
            "no chain": lambda on: self.set_fed(node, not on),
        }.get(kind)
        async with node.lock:
            assert node.process.poll() is None, f"{node.name} has died: {(node.home / 'log').read_text()[-500:]}"
            if not set_fault:
                return await self.restart(node, kind, seconds)
            set_fault(True)
            await asyncio.sleep(seconds)
            set_fault(False)

    @staticmethod
    def set_fed(node, is_fed):
        ended, begun = (node.is_unfed, node.is_fed) if is_fed else (node.is_fed, node.is_unfed)
        ended.clear()
        begun.set()

    async def split(self, side, seconds):
        self.counts["faults: split"] += 1
        self.net.cut(side)
        await asyncio.sleep(seconds)
        self.net.cut(side, False)

    async def cause_faults(self):
        """Makers keep their disks, as a pledge assumes. So does one of the processor's nodes, in each run."""
        keeping, faults = [*self.making, self.draw.choice(self.ours)], []
        while await asyncio.sleep(self.draw.expovariate(1 / self.options.gap), now() < self.calm - 5):
            free = [node for node in self.net.nodes if not node.lock.locked()]
            node = self.draw.choice(free + [node for node in free if node in self.ours] * 6 or [None])
            chance, seconds = self.draw.random(), self.draw.choice([0.3, 2, 7, 20])
            if chance < 0.05:
                self.halted_until = now() + seconds
                self.counts["faults: the chain halts"] += 1
            elif chance < 0.12:
                faults.append(asyncio.create_task(self.split(self.draw.sample(self.net.nodes, 3), seconds)))
            elif chance < 0.2:
                kind, struck = self.draw.choice(["power", "kill", "pause"]), free[::self.draw.choice([1, 2])]
                faults += [asyncio.create_task(self.strike(each, kind, seconds)) for each in struck]
            elif node:
                kind = self.draw.choice(KEEPING_THE_DISK + LOSING_THE_DISK * 2 * (node not in keeping))
                faults.append(asyncio.create_task(self.strike(node, kind, seconds)))
        await asyncio.gather(*faults)

    # The verdict.

    def paid_orders(self):
        standing = {tx.id for block in self.chain.tip.branch for tx in block.txs}
        pays = {name: [tx.id for tx in txs if tx.id in standing and struct.unpack_from("<Q", tx.raw, 69)[0] >= PRICE]
                for name, txs in self.orders.items()}
        return {name: ids for name, ids in pays.items() if ids}

    def marks(self):
        with contextlib.closing(sqlite3.connect(self.net.folder / "books")) as books:
            return dict(books.execute("select name, shipped_for from orders where shipped_for is not null"))

    def judge(self):
        """The books count, since a kill may come between a mark and its line."""
        paid, marks, told = self.paid_orders(), self.marks(), collections.defaultdict(list)
        for at, line in self.said:
            if ": SHIPPED for " in line:
                told[line.split(":")[0]].append((at, line.split()[-1]))
            elif line.startswith(("GAP", "UNKNOWN", "Traceback")):
                self.counts[f"said: {line.split(':')[0]}"] += 1
        self.counts.update(f"shipped as {why}" for (_, why), *_ in told.values())
        wrong = [f"{name} was paid by {ids[0]}, and never shipped" for name, ids in paid.items() if name not in marks]
        wrong += [f"{name} shipped {len(times)} times" for name, times in told.items() if len(times) > 1]
        for name, payment in marks.items():
            at, why = told.get(name, [(now(), "confirmed")])[0]
            was_enough = any(tx.id == payment and tx.cost - PRICE >= 300 * 256 for tx in self.orders.get(name, ()))
            if payment in paid.get(name, ()):
                continue
            if was_enough and why == "confirmed" and self.confirmed_at.get(payment, at) < at:
                self.counts["shipped on a confirmation that a fork gave to a rival"] += 1
            else:
                wrong.append(f"{name} shipped unpaid, for {payment}, as {why}")
        return wrong

    async def run(self):
        for node in self.net.nodes:
            node.record_disk()
            node.flags += ["--make-blocks", BLOCK_BYTES] * (node in self.making)
            node.lock, node.backup = asyncio.Lock(), {}
            node.is_fed, node.is_unfed = threading.Event(), threading.Event()
        await self.net.start()
        self.makers = {"epoch": 1, "keys": [await node.is_("maker_key") for node in self.making]}
        for node in self.net.nodes:
            self.set_fed(node, True)
            threading.Thread(target=self.feed, args=[node], daemon=True).start()
            await until(lambda: node.is_("watching"), 60, f"{node.name} to watch")
        self.calm = now() + self.options.seconds
        for work in self.mine(), self.process(), self.shop():
            self.spawn(work)
        await self.cause_faults()
        await asyncio.sleep(max(20, self.calm + 35 - now()))

        async def has_shipped():
            return self.paid_orders().keys() <= self.marks().keys()

        await until(has_shipped, 180)
        await asyncio.sleep(3)
        for task in [*self.tasks]:
            task.result() if task.done() else task.cancel()
        wrong = self.judge()
        print(*(f"{count:6} {what}" for what, count in sorted(self.counts.items())), *wrong, sep="\n")
        assert len(self.paid_orders()) > self.options.seconds * self.options.rate / 10, "too few orders were paid"
        return bool(wrong), f"{len(self.paid_orders())} orders were paid, and {len(wrong)} went wrong"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--seconds", type=int, default=120, help="of orders and faults")
    parser.add_argument("--rate", type=int, default=5, help="orders a second")
    parser.add_argument("--gap", type=float, default=3, help="mean seconds between faults")
    parser.add_argument("--every", type=float, default=2, help="seconds between blocks")
    options = parser.parse_args()
    if lib.libc.unshare(lib.NEW_NET):
        sys.exit("it needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    lib.main(lambda: Run(options).run())


if __name__ == "__main__":
    main()
