"""Seven of eight peers hold back all that they send, by 0.5 to 2.9 s in a sawtooth. It takes 70 s.

They are proxies in front of real nodes. Public node 0 and home node 10 dial them. Home node 9 dials only node 0.
"""

import asyncio
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
import soak
from record import Plan, Run


class Delayers:
    def __init__(self):
        self.begin_at = float("inf")
        self.servers = []

    def delay(self):
        elapsed = lib.now() - self.begin_at
        return 0 if elapsed < 0 else 0.5 + elapsed % 8 * 0.3

    async def pipe(self, reader, writer, late):
        held = asyncio.Queue()

        async def read():
            try:
                while data := await reader.read(65536):
                    held.put_nowait((lib.now() + late * self.delay(), data))
            except OSError:
                pass
            held.put_nowait(None)

        async def write():
            while item := await held.get():
                await asyncio.sleep(item[0] - lib.now())
                writer.write(item[1])
            writer.close()

        await asyncio.gather(read(), write())

    async def in_front_of(self, node):
        async def accept(reader, writer):
            with node.inside():
                onward = socket.socket()
            onward.setblocking(False)
            try:
                await asyncio.get_running_loop().sock_connect(onward, (node.ip, 7400))
            except OSError:
                writer.close()
                return
            from_node, to_node = await asyncio.open_connection(sock=onward)
            await asyncio.gather(self.pipe(reader, to_node, False), self.pipe(from_node, writer, True))

        with node.inside():
            listener = socket.socket()
        listener.bind((node.ip, 7500))
        self.servers.append(await asyncio.start_server(accept, sock=listener))
        return f"{node.ip}:7500"


def dial(addresses):
    return [word for address in addresses for word in ("--connect", address)]


async def test():
    start = lib.Net.start
    delayers = Delayers()

    async def start_behind_delayers(net, *arguments):
        lib.Net.start = start
        nodes, others = net.nodes, net.nodes[1:9]
        peers = [await delayers.in_front_of(node) for node in others[:7]] + [others[7].address]
        nodes[0].flags = nodes[10].flags = dial(peers)
        nodes[9].flags = dial([nodes[0].address])
        for node in others:
            node.flags = dial(other.address for other in others if other is not node)
        await start(net, *arguments)
        delayers.begin_at = lib.now() + 5

    lib.Net.start = start_behind_delayers
    plan = Plan(9, 2, [(45, 400)], tail=14, lines={10: {"down": 2, "up": 1, "queue": 1}})
    violations = soak.report(await Run(plan, "1").run())
    return bool(violations), f"{len(violations)} violations"


if __name__ == "__main__":
    lib.main(test)
