"""Every line loses 22% of its packets for 12 s, at the normal load, and is then perfect again. It takes a minute."""

import asyncio
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
from lib import Key, Net, now

RATE = 400
BEGINS, ENDS, SECONDS = 8, 20, 40


async def test(loss):
    net = Net(4, 2)

    def set_lines(loss):
        for node in net.nodes:
            net.line(node, delay=0.02, loss=loss)

    set_lines(0)
    await net.start()
    await asyncio.sleep(2)
    keys, acked, tasks, start = [Key() for _ in range(500)], {}, [], now()
    asyncio.get_running_loop().call_later(BEGINS, set_lines, loss)
    asyncio.get_running_loop().call_later(ENDS, set_lines, 0)

    async def send(node, payments):
        for payment, refusal in zip(payments, await node.submit(*payments)):
            if refusal is None:
                acked[payment.id] = now()

    for tick in range(1, 20 * SECONDS + 1):
        payments = [random.choice(keys).pay() for _ in range(RATE // 20)]
        tasks.append(asyncio.ensure_future(send(net.nodes[tick % len(net.nodes)], payments)))
        await asyncio.sleep(start + tick / 20 - now())
        assert now() < start + tick / 20 + 2, "the machine stalled"
    await asyncio.gather(*tasks)
    await asyncio.sleep(11)

    fresh = {id: at for id, at in acked.items() if at > start + ENDS}
    slowest, end = 0, now()
    for node in net.nodes:
        came = {entry["id"]: entry["at_ms"] / 1000 for entry in await node.pool()}
        slowest = max(slowest, *(came.get(id, end) - at for id, at in fresh.items()))
    return slowest > 10, f"the slowest payment that was made after the loss took {slowest:.1f} s"


if __name__ == "__main__":
    lib.main(lambda: test(0 if sys.argv[1:] == ["control"] else 0.22))
