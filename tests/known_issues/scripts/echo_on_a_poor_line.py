"""Seven of a home node's peers swallow its stems and echo them. The eighth is honest.

thin  The upload is 2 Mbit/s, which is four times what the payments need.
far   The honest peer is 0.52 s away, and the seven feign a queue of 0.3 s.

Each case takes about a minute on two cores.
"""

import asyncio
import random
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
from lib import Key, Net, now, until

from tests.promises.peer import Listener, Peer

RATE = 200
SECONDS = 30


class Echoer(Peer):
    keep_alive_seconds = 0.2


async def test(far):
    net = Net(12, 1)
    home, hub, honest, hostile = net.home[0], net.public[0], net.public[:5], net.public[5:]
    listeners = []

    def echo(_, bodies):
        for listener in listeners:
            listener.peers[-1].offer(bodies)

    for node in net.public:
        net.line(node, delay=0.005)
    for node in honest:
        node.flags = [word for other in honest if other is not node for word in ("--connect", other.address)]
    for node in hostile:
        with node.inside():
            server = socket.socket()
        server.bind((node.ip, 7400))
        listeners.append(Listener(make_peer=lambda link: Echoer(link, listens=True, on_stem=echo)))
        await asyncio.start_server(listeners[-1]._accept, sock=server)
    home.flags = [word for node in [*hostile, hub] for word in ("--connect", node.address)]
    home.flags += ["--first-hop", hostile[0].address]
    net.line(home, down=25, up=5 if far else 2, delay=0.015, queue=0.3)
    net.line(hub, delay=0.245 if far else 0.005)
    await net.start([*honest, home])
    await asyncio.sleep(3)
    for node in hostile:
        net.line(node, delay=0.155 if far else 0.005)
    await asyncio.sleep(11)

    keys, acked, tasks, start = [Key() for _ in range(200)], {}, [], now()

    async def send(payments):
        for payment, refusal in zip(payments, await home.submit(*payments)):
            if refusal is None:
                acked[payment.id] = now()

    for tick in range(1, 10 * SECONDS + 1):
        tasks.append(asyncio.ensure_future(send([random.choice(keys).pay(size=300) for _ in range(RATE // 10)])))
        await asyncio.sleep(start + tick / 10 - now())
    await asyncio.gather(*tasks)

    async def has_all():
        return (await hub.get("/v1/status"))["pool"]["transactions"] >= len(acked)

    await until(has_all, 11)
    await asyncio.sleep(0.3)
    came = {entry["id"]: entry["at_ms"] / 1000 for entry in await hub.pool()}
    late = sum(id not in came or came[id] - at > 10 for id, at in acked.items())
    slowest = max(came.get(id, now()) - at for id, at in acked.items())
    return late > 0, f"{late} of {len(acked)} payments took over 10 s to the honest peer, the slowest {slowest:.1f} s or more"


if __name__ == "__main__":
    lib.main(lambda: test(sys.argv[1] == "far"))
