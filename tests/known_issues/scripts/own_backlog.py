"""A home node acknowledges 48,000 payments while it is cut off. Its wallets go on at 200 a second after the heal. It takes 75 s."""

import asyncio
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
from lib import Key, Net, now

RATE = 200
HEALS, SECONDS = 8, 28
RECONNECTS = 3  # only payments from this long after the heal count as fresh


async def test(backlog):
    net = Net(3, 1)
    home, keys = net.home[0], [Key() for _ in range(2000)]
    for node in net.nodes:
        net.line(node, delay=0.025)
    old, new = ([random.choice(keys).pay() for _ in range(count)] for count in (backlog, RATE * SECONDS))
    await net.start()
    await asyncio.sleep(2)
    net.cut([home])
    await asyncio.sleep(6)
    for first in range(0, backlog, 250):
        assert not any(await home.submit(*old[first:first + 250]))
        await asyncio.sleep(0.09)
    fresh, refused, tasks, start = {}, [], [], now()

    async def send(payments):
        for payment, refusal in zip(payments, await home.submit(*payments)):
            if refusal:
                refused.append(refusal)
            elif now() >= start + HEALS + RECONNECTS:
                fresh[payment.id] = now()

    for tick in range(10 * SECONDS):
        if tick == 10 * HEALS:
            net.cut([home], False)
        tasks.append(asyncio.ensure_future(send(new[tick * RATE // 10:(tick + 1) * RATE // 10])))
        await asyncio.sleep(start + tick / 10 - now())
    await asyncio.gather(*tasks)
    await asyncio.sleep(11)

    slowest = 0
    for node in net.nodes:
        came, end = {entry["id"]: entry["at_ms"] / 1000 for entry in await node.pool()}, now()
        slowest = max([slowest] + [came.get(id, end) - at for id, at in fresh.items()])
    return slowest > 10 or bool(refused), f"{len(refused)} were refused, and the slowest fresh payment took {slowest:.1f} s"


if __name__ == "__main__":
    lib.main(lambda: test(12_000 if sys.argv[1:] == ["control"] else 48_000))
