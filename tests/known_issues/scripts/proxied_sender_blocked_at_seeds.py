"""A stranger who troubles only the three seeds stops a new `--send-proxy` node's payments, though 61 other nodes are idle.

It asks each seed for addresses 20 times a second through the proxy's exit, so that the sender's answers are cut short and
never agree. The sender is then left with the seeds as its only recipients. It also opens 1,500 silent connections a second
to each seed, from 400 addresses, which pushes every visit out before its handshake has crossed the proxy.

Promises 2 and 4: the payment is everywhere within 30 s, and no valid one is refused while the proxy works.
Control: a sender that got its list of recipients before the stranger came.
"""

import asyncio
import itertools
import multiprocessing
import socket
import struct
import time
from collections import deque
from contextlib import suppress

import strangers
from strangers import wire

NODES, SEEDS, EXIT, ONE_WAY, FLOOD = 64, 3, "127.77.0.1", 0.2, 1500


class Socks(strangers.Delay):
    def __init__(self, background):
        super().__init__(background, None, ONE_WAY)

    async def _accept(self, reader, writer):
        self.serving.append(asyncio.current_task())

        async def counted():
            return await reader.readexactly((await reader.readexactly(1))[0])

        with suppress(*strangers.BROKEN):
            await reader.readexactly(1), await counted()
            writer.write(b"\5\2")
            await reader.readexactly(1), await counted(), await counted()
            writer.write(b"\1\0")
            by_name = (await reader.readexactly(4))[3] == 3
            host = (await counted()).decode() if by_name else socket.inet_ntoa(await reader.readexactly(4))
            (port,) = struct.unpack(">H", await reader.readexactly(2))
            far_reader, far_writer = await asyncio.open_connection(host, port, local_addr=(EXIT, 0))
            await asyncio.sleep(ONE_WAY)
            writer.write(b"\5\0\0\1" + bytes(6))
            await asyncio.gather(self._pump(reader, far_writer), self._pump(far_reader, writer))
        writer.close()


async def ask(seed, wanted=512, source=EXIT):
    link = await strangers.dial(seed.listen, source)
    strangers.send(link, wire.INTRODUCE, wire.VISIT, wanted, wire.NOWHERE)
    with suppress(*strangers.BROKEN):
        return (await link.receive())[1][1]
    return []


async def keep_asking(seed):
    for number in itertools.count():
        with suppress(*strangers.BROKEN):
            await ask(seed)
        await asyncio.sleep(0.05 if number > 80 else 0)


def flood(ports, seconds):
    held, start = deque(), time.monotonic()
    for number in range(int(FLOOD * seconds)):
        time.sleep(max(0, start + number / FLOOD - time.monotonic()))
        for port in ports:
            held.append(sock := socket.socket())
            sock.setblocking(False)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            sock.bind((f"127.{1 + number % 50}.{number // 50 % 8}.9", 0))
            sock.connect_ex(("127.0.0.1", port))
        while len(held) > 300 * len(ports):
            held.popleft().close()


def test():
    with strangers.network() as net:
        seeds = [net.public() for _ in range(SEEDS)]
        flags = [word for seed in seeds for word in ("--seed-node", seed.listen)]
        publics = [net.public(flags=flags) for _ in range(NODES - SEEDS)]
        background = strangers.Background()
        known = lambda seed: len(background.run(ask(seed, source="127.200.0.1")))  # noqa: E731
        strangers.wait_for(lambda: time.sleep(1) or all(known(seed) >= NODES - SEEDS for seed in seeds), "the seeds' books", 60)
        flags += ["--send-proxy", Socks(background).listen]
        control, victim = net.home(flags=flags).wait_ready(), None
        time.sleep(5)
        ports = [int(seed.listen.split(":")[1]) for seed in seeds]
        flooder = multiprocessing.get_context("spawn").Process(target=flood, args=(ports, 60))
        try:
            for seed in seeds:
                background.start(keep_asking(seed))
            time.sleep(3)
            victim = net.home(flags=flags).wait_ready()
            time.sleep(5)
            flooder.start()
            time.sleep(2)
            sent = {node: node.accept([strangers.Wallet().pay()])[0] for node in (control, victim)}
            took = {node: strangers.seconds_until(lambda: publics[-1].state(sent[node]), 40) for node in sent}
            answers = {node: node.submit(strangers.Wallet().pay()) for node in sent}
        finally:
            if flooder.is_alive():
                flooder.kill()
                flooder.join()
            background.stop()
    assert took[control] is not None and answers[control].status == 202, "the control failed"
    return took[victim] is None or took[victim] > 10 or answers[victim].status != 202, (
        f"the new sender's payment was out after {took[victim] or 'over 40'} s (control: {took[control]} s), and its next "
        f"was answered {answers[victim].status} {answers[victim].body.get('code', '')}"
    )


if __name__ == "__main__":
    strangers.main(test)
