"""Six public nodes and a home node, on the kernel's TCP across tests/soak's switch. It needs what that needs."""

import asyncio
import collections
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path[1:1] = [os.getcwd(), "tests/process"]
from tests.soak.lib import Block, Key, Net, main, until  # noqa: E402, F401

CONTROL = "control" in sys.argv[1:]


class Stage:
    def __init__(self, **line):
        self.net = Net(6, 1, ["--ledger", "chain"])
        self.home, self.hub = self.net.home[0], self.net.public[0]
        self.net.line(self.home, **line)
        self.keys = [Key() for _ in range(200)]
        self.acknowledged, self.refused, self.statuses = {}, collections.Counter(), collections.Counter()

    async def start(self):
        await self.net.start()
        self.chain = asyncio.create_task(self.post_blocks())
        await asyncio.sleep(5)

    async def post_blocks(self):
        tip = Block(None, [], {key.hex: (10**15, 0) for key in self.keys})
        while True:
            await asyncio.gather(*(node.post(tip) for node in self.net.nodes))
            await asyncio.sleep(2)
            tip = Block(tip)

    async def load(self, node, rate, seconds):
        """Wallets pay there ten times a second, and the home node's status is counted as often."""
        began = time.time()
        for step in range(10 * seconds):
            await asyncio.sleep(began + step / 10 - time.time())
            payments = [self.keys[(step * rate // 10 + n) % len(self.keys)].pay() for n in range(rate // 10)]
            for payment, refusal in zip(payments, await node.submit(*payments)):
                if refusal:
                    self.refused[refusal] += 1
                else:
                    self.acknowledged[payment.id] = time.time()
            status = await self.home.get("/v1/status")
            self.statuses.update(["asked", *filter(status.get, ["ready", "watching", "line_too_thin"])])

    async def late_at(self, node):
        """Returns how many payments took over 10 s to that node, and a sentence."""
        await asyncio.sleep(11)
        arrived = {entry["id"]: entry["at_ms"] / 1000 for entry in await node.pool()}
        took = [arrived.get(each, time.time()) - at for each, at in self.acknowledged.items()]
        late = sum(seconds > 10 for seconds in took)
        return late, (f"of {len(took)} payments {late} took over 10 s, {sum(seconds > 30 for seconds in took)} over "
                      f"30 s, and the slowest {max(took):.1f} s so far; refused {dict(self.refused)}; "
                      f"status {dict(self.statuses)}; the switch lagged by {self.net.lag():.2f} s")
