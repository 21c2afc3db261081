"""A home node has a thin upload with a queue of 3 s, and eight outbound peers. Each case takes about two minutes on two cores.

greedy  One peer requests each pool entry once. It leaves a question unanswered, so its round trip is not measured again.
seven   Seven peers are greedy like that.
"""

import asyncio
import random
import socket
import sys
from pathlib import Path
from typing import NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
from lib import Key, Net, minute, now, until

from tests.promises import wire
from tests.promises.peer import Listener, Peer


class Case(NamedTuple):
    hostile: int
    up: float  # Mbit/s
    hostile_delay: float
    pool: int
    rate: int
    seconds: int
    limit: float  # seconds for a payment; with an idle peer in place of the hostile one it takes under 1


CASES = {
    "greedy": Case(1, 0.5, 0.3, 6000, 400, 80, 2.5),
    "seven": Case(7, 1, 0.005, 2000, 400, 35, 10),
}


class Greedy(Peer):
    active = is_mute = False
    unanswered = requested = 0

    def _answer(self, kind, fields):
        if kind != wire.HELLO:
            self.heard.clear()
        if kind == wire.GET_TALLY and self.active:
            self.send(wire.TALLY, [(minute() + 20, 1)], [random.getrandbits(64)])
            return
        self.is_mute |= kind == wire.ITEMIZE
        if kind == wire.BODIES and fields[0] != 0:
            self.unanswered -= 1
        super()._answer(kind, fields)

    def act(self, known):
        self.active = True
        while self.is_mute and self.unanswered < 12 and self.requested + 400 <= len(known):
            self.send(wire.REQUEST, 0, known[self.requested : self.requested + 400])
            self.requested += 400
            self.unanswered += 1


async def test(name):
    case = CASES[name]
    net = Net(8, 1)
    home, honest, listeners = net.home[0], net.public[case.hostile :], []
    for node in net.public:
        net.line(node, delay=0.005)
    for node in honest:
        node.flags = [word for other in honest if other is not node for word in ("--connect", other.address)]
    for node in net.public[: case.hostile]:
        with node.inside():
            server = socket.socket()
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        server.bind((node.ip, 7400))
        listeners.append(Listener(make_peer=lambda link: Greedy(link, listens=True)))
        await asyncio.start_server(listeners[-1]._accept, sock=server)
    home.flags += ["--first-hop", honest[0].address]
    net.line(home, delay=0.015)
    await net.start([*honest, home])

    keys, known, acked, tasks = [Key() for _ in range(2000)], [], {}, []

    async def send(node, payments):
        for payment, refusal in zip(payments, await node.submit(*payments)):
            if refusal is None:
                acked[payment.id] = now()
                known.append(wire.short_id(payment.id))

    async def has_all():
        return (await home.get("/v1/status"))["pool"]["transactions"] >= len(known)

    for batch in range(case.pool // 250):
        await send(honest[batch % len(honest)], [random.choice(keys).pay(size=300) for _ in range(250)])
        await asyncio.sleep(0.06)
    await until(has_all, 40, "the pool")
    await asyncio.sleep(3)

    net.line(home, up=case.up, delay=0.015, queue=3)
    for node in net.public[: case.hostile]:
        net.line(node, delay=case.hostile_delay)
    acked.clear()
    start, own = now(), Key()
    for tick in range(1, 20 * case.seconds + 1):
        payments = [random.choice(keys).pay() for _ in range(case.rate // 20)]
        tasks.append(asyncio.ensure_future(send(honest[tick % len(honest)], payments)))
        if tick % 4 == 0:
            tasks.append(asyncio.ensure_future(send(home, [own.pay()])))
        for listener in listeners:
            if tick > 100 and listener.peers and not listener.peers[-1].dropped:
                listener.peers[-1].act(known)
        await asyncio.sleep(start + tick / 20 - now())
    await asyncio.gather(*tasks)
    await until(has_all, 12)
    await asyncio.sleep(0.3)
    came = {entry["id"]: entry["at_ms"] / 1000 for entry in await home.pool()}
    slowest = max(came.get(id, now()) - at for id, at in acked.items())
    return slowest > case.limit, f"the slowest payment took {slowest:.1f} s or more to the home node's pool"


if __name__ == "__main__":
    lib.main(lambda: test(sys.argv[1]))
