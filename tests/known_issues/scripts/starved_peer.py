"""A home node's only peer runs for 0.3 s of every 2 s, at the normal load. It takes a minute.

That is about twice the processor time that the peer uses. The control gives it as much, in short turns.
"""

import asyncio
import random
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
from lib import Key, Net, now

RATE = 400
SECONDS = 30


async def test(waits, runs):
    net = Net(4, 1)
    home, (hub, *senders) = net.home[0], net.public
    home.flags = ["--connect", hub.address]
    for node in net.nodes:
        net.line(node, delay=0.02)
    await net.start()
    await asyncio.sleep(2)
    keys, acked, start = [Key() for _ in range(2000)], {}, now()

    async def starve():
        while now() < start + SECONDS + 11:
            hub.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(waits)
            hub.process.send_signal(signal.SIGCONT)
            await asyncio.sleep(runs)

    async def send(node, payments):
        for payment, refusal in zip(payments, await node.submit(*payments)):
            if refusal is None:
                acked[payment.id] = now()

    tasks = [asyncio.ensure_future(starve())]
    for tick in range(1, 20 * SECONDS + 1):
        payments = [random.choice(keys).pay() for _ in range(RATE // 20)]
        tasks.append(asyncio.ensure_future(send([*senders, home][tick % 4], payments)))
        await asyncio.sleep(start + tick / 20 - now())
        assert now() < start + tick / 20 + 2, "the machine stalled"
    await asyncio.gather(*tasks)

    async def slowest_at(node):
        came, end = {entry["id"]: entry["at_ms"] / 1000 for entry in await node.pool()}, now()
        return max(came.get(id, end) - at for id, at in acked.items())

    at_hub, at_home = await slowest_at(hub), await slowest_at(home)
    return max(at_hub, at_home) > 10, f"the slowest payment took {at_hub:.1f} s to the peer, and {at_home:.1f} s to the home node"


if __name__ == "__main__":
    lib.main(lambda: test(*((0.17, 0.03) if sys.argv[1:] == ["control"] else (1.7, 0.3))))
