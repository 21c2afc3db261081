"""Drains and restarts twenty public nodes in turn, under load, with round trips of 40 to 160 ms.

    /usr/bin/python3 -m tests.soak.drains SEED [--no-drain]

Wallets pay through a load balancer, at the nodes' APIs and gateways, and at four home nodes. The balancer asks each
port's /readyz every second, gives it up after two failures, and repeats no request. No wallet may be refused, and no
payment may take over 2.5 s from its first try to any node that was running. There is no chain to deliver it.
"""

import asyncio
import collections
import json
import random
import signal
import sys

from .lib import API_PORT, BROKEN, GATEWAY, GATEWAY_PORT, Key, Net, main, now, until

RATE, SLOWEST = 200, 2.5


async def ask(node, port, *request):
    try:
        status, body = await node.call(*request, port=port)
        return json.loads(body)["code"] if status >= 400 else "ok"
    except BROKEN as error:
        return type(error).__name__


class Run:
    def __init__(self, seed):
        self.draw, self.net, self.paying = random.Random(seed), Net(20, 4, discover=True), True
        self.failures = {(node, port): 0 for node in self.net.public for port in (API_PORT, GATEWAY_PORT)}
        self.answers, self.drains, self.tried_at, self.absences = collections.Counter(), collections.Counter(), {}, {}
        for node in self.net.nodes:
            node.flags += GATEWAY * node.public
            self.net.line(node, delay=self.draw.uniform(0.01, 0.04))

    async def probe(self, door):
        while self.paying:
            self.failures[door] = 0 if await ask(*door, "/readyz") == "ok" else self.failures[door] + 1
            await asyncio.sleep(1)

    async def pay(self, tx):
        doors = [door for door, failures in self.failures.items() if failures < 2]
        door, began = self.draw.choice(doors + [(node, API_PORT) for node in self.net.home]), now()
        answer = await ask(*door, "/v1/transactions", tx.raw, {"Content-Type": "application/octet-stream"})
        self.answers[answer] += 1
        if answer == "ok":
            self.tried_at[tx.id] = began

    async def load(self):
        keys, calls, began = [Key() for _ in range(2000)], [], now()
        while self.paying:
            calls.append(asyncio.create_task(self.pay(keys[int(len(keys) * self.draw.random() ** 3)].pay())))
            await asyncio.sleep(max(0, began + len(calls) / RATE - now()))
        await asyncio.gather(*calls)

    async def restart(self, node):
        if "--no-drain" not in sys.argv:
            self.drains[(await node.call("/v1/drain", b""))[0]] += 1
        left = now()
        await node.stop(signal.SIGTERM)
        await self.net.start([node])
        self.absences[node] = left, now()

    async def run(self):
        await self.net.start()
        await asyncio.sleep(20)  # for discovery to settle
        wallets = asyncio.gather(self.load(), *map(self.probe, self.failures))
        for node in self.net.public:
            await asyncio.sleep(3)
            await self.restart(node)
        self.paying = False
        await wallets

    async def seconds(self):
        took = dict.fromkeys(self.tried_at, 0.0)
        for node in self.net.nodes:
            async def holds_all(node=node):
                return (await node.is_("pool"))["transactions"] >= len(took)

            await until(holds_all, 30)
            came_at = {entry["id"]: entry["at_ms"] / 1000 for entry in await node.pool()}
            left, back = self.absences.get(node, (0, 0))
            for id, began in self.tried_at.items():
                came = came_at.get(id, float("inf"))
                waited_until = min(came, left) if began <= back and id in came_at else came
                took[id] = max(took[id], waited_until - began)
        return sorted(took.values())


async def check():
    run = Run(sys.argv[1] if sys.argv[1:] else sys.exit(__doc__))
    await run.run()
    seconds = await run.seconds()
    shares = " / ".join(f"{seconds[share * (len(seconds) - 1) // 100]:.2f}" for share in (50, 99, 100))
    broken = set(run.answers) != {"ok"} or not set(run.drains) <= {204} or seconds[-1] > SLOWEST
    return broken, f"answers {dict(run.answers)}, drains {dict(run.drains)}, p50 / p99 / max {shares} s"


if __name__ == "__main__":
    main(check)
