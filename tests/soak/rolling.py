"""Upgrades a network that finds its own peers, node by node under load, and then takes public nodes away.

    LARKSPUR_OLD=../old/build/larkspur /usr/bin/python3 -m tests.soak.rolling SEED

Each payment is sent until it is acknowledged, and never again. In the end every pool must list each of them once.
"""

import asyncio
import collections
import contextlib
import json
import os
import random
import re
import signal
import subprocess
import sys
from pathlib import Path

from .lib import BROKEN, PROGRAM, Key, Net, main, now, until


class Run:
    def __init__(self, seed):
        self.draw, self.net = random.Random(seed), Net(11, 3, discover=True)
        self.acknowledged, self.counts, self.nonces, self.paying = {}, collections.Counter(), [], True

    async def pay(self, node):
        keys, txs = [Key() for _ in range(50)], []
        while self.paying:
            txs += [self.draw.choice(keys).pay() for _ in range(8 - len(txs))]
            with contextlib.suppress(*BROKEN):
                answers = list(zip(txs, await node.submit(*txs), strict=True))
                self.counts.update(code or "202" for _, code in answers)
                self.acknowledged |= {tx.id: (node.name, now()) for tx, code in answers if not code}
                txs = [tx for tx, code in answers if code]
            await asyncio.sleep(0.25)

    async def use_wallet(self, node):
        """One wallet's file, with whichever program its node has. A command that fails is run again."""
        file = ["--wallet", node.home / "wallet"]
        subprocess.run([node.program, "wallet", "new", *file], check=True, capture_output=True)
        left = []  # the id of an order that an earlier release did not finish
        while self.paying:
            with node.inside():
                order = [f"--order={left[0] if left else len(self.nonces)}"] * (node.program == PROGRAM)
                child = subprocess.Popen([node.program, "wallet", "pay", "ab" * 32, "5", "--json", *file, *order],
                                         stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            output, errors = await asyncio.to_thread(child.communicate)
            left = (left or re.findall("--order ([0-9a-f]{64})", errors)) if child.returncode else []
            if child.returncode == 0:
                self.acknowledged[json.loads(output)["id"]] = "wallet", now()
                self.nonces.append(json.loads(output)["nonce"])
            await asyncio.sleep(0.5)

    async def upgrade(self, node):
        await node.stop(signal.SIGTERM)
        node.program = PROGRAM
        await self.net.start([node])

    async def strike(self, node):
        cut, seconds = self.draw.random() < 0.5, self.draw.uniform(1, 10)
        if cut:
            self.net.cut([node])
            await asyncio.sleep(seconds)
        await node.stop()
        await node.on_disk("lose_power(lambda: random.random() < 0.5)")
        self.net.cut([node], False) if cut else await asyncio.sleep(seconds)
        await node.start()

    async def run(self):
        for node in self.net.nodes:
            node.program = Path(os.environ["LARKSPUR_OLD"]).resolve()
            node.record_disk()
        await self.net.start()
        load = asyncio.gather(*map(self.pay, self.net.nodes), self.use_wallet(self.net.home[0]))
        await asyncio.sleep(10)
        for node in self.net.nodes:  # public nodes first, as the changelog says
            await self.upgrade(node)
            await asyncio.sleep(2)
        await asyncio.sleep(10)
        for _ in range(4):
            victims = self.draw.sample(self.net.public, 6) + [self.draw.choice(self.net.home)]
            await asyncio.gather(*map(self.strike, victims))
        self.paying = False
        await load

    async def wrongs(self, node):
        async def holds_all():
            return (await node.is_("pool"))["transactions"] >= len(self.acknowledged) and await node.is_("ready")

        await until(holds_all, 120)
        listed = collections.Counter(entry["id"] for entry in await node.pool())
        return [(node.name, id, listed[id], sender) for id, sender in self.acknowledged.items() if listed[id] != 1]


async def check():
    (seed,) = sys.argv[1:] or sys.exit(__doc__)
    run = Run(seed)
    await run.run()
    await asyncio.sleep(30)
    wrong = [case for node in run.net.nodes for case in await run.wrongs(node)]
    wrong += [("the wallet's nonces", run.nonces)] * (run.nonces != list(range(max(1, len(run.nonces)))))
    print(dict(run.counts), f"and {len(run.nonces)} by the wallet")
    return bool(wrong), f"{len(run.acknowledged)} payments, {len(wrong)} wrong {wrong[:3]}"


if __name__ == "__main__":
    main(check)
