"""A home node's only peer is 0.7 s away, and pauses for 5.3 s at the normal load. It takes 45 s."""

import asyncio
import random
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
from lib import Key, Net, now

RATE = 400
BEGINS, SECONDS = 6, 24


async def test(pause):
    net = Net(3, 1)
    home, (hub, *senders) = net.home[0], net.public
    home.flags = ["--connect", hub.address]
    for node in net.public:
        net.line(node, delay=0.005)
    net.line(home, down=25, up=5, delay=0.345)
    await net.start()
    await asyncio.sleep(2)
    keys, acked, tasks, start = [Key() for _ in range(2000)], {}, [], now()
    asyncio.get_running_loop().call_later(BEGINS, hub.process.send_signal, signal.SIGSTOP)
    asyncio.get_running_loop().call_later(BEGINS + pause, hub.process.send_signal, signal.SIGCONT)

    async def send(node, payments):
        for payment, refusal in zip(payments, await node.submit(*payments)):
            if refusal is None:
                acked[payment.id] = now()

    for tick in range(1, 20 * SECONDS + 1):
        payments = [random.choice(keys).pay() for _ in range(RATE // 20)]
        tasks.append(asyncio.ensure_future(send(senders[tick % 2], payments)))
        await asyncio.sleep(start + tick / 20 - now())
        assert now() < start + tick / 20 + 2, "the machine stalled"
    await asyncio.gather(*tasks)
    await asyncio.sleep(11)

    came, end = {entry["id"]: entry["at_ms"] / 1000 for entry in await home.pool()}, now()
    resumed = start + BEGINS + pause
    slowest = max(came.get(id, end) - at for id, at in acked.items())
    after = max(came.get(id, end) - max(at, resumed) for id, at in acked.items())
    return slowest > 10, f"the slowest payment took {slowest:.1f} s, or {after:.1f} s if the pause is left out"


if __name__ == "__main__":
    lib.main(lambda: test(3.5 if sys.argv[1:] == ["control"] else 5.3))
