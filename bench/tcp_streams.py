"""What the kernel's TCP alone does to a steady stream. tests/sim/kernel_test.cpp holds the simulator to this.

Run it as root, with the name of a case. It prints how late the slowest bytes were, for four connections each of BBR
and CUBIC, on lines of their own. journal/simulated-tcp.md has the results.
"""

import asyncio
import dataclasses
import importlib
import socket
import struct
import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/soak"))

lib = importlib.import_module("lib")

TCP_CONGESTION = 13  # Linux's number for this socket option
SECONDS = 40
WRITES_A_SECOND = 20
CONTROLS = ["bbr"] * 4 + ["cubic"] * 4


@dataclasses.dataclass
class Case:
    bytes_a_second: int
    lines: list[tuple[float, dict[str, float]]]  # from when, and the arguments of `Net.line` for both ends
    counts_from: float = 0


CASES = {
    "longer-route": Case(120_000, [(0, {"delay": 0.01}), (8, {"delay": 0.28})]),
    "spell-of-loss": Case(40_000, [(0, {"delay": 0.02}), (8, {"delay": 0.02, "loss": 0.1}), (20, {"delay": 0.02})], 20),
    "steady-loss": Case(225_000, [(0, {"delay": 0.03, "loss": 0.01})]),
    "thin-and-deep": Case(120_000, [(0, {"up": 2}), (8, {"up": 0.7, "queue": 1}), (20, {"up": 2})]),
    "thin-and-shallow": Case(120_000, [(0, {"up": 2}), (8, {"up": 0.7, "queue": 0.02}), (20, {"up": 2})]),
}


async def connect(sender: Any, receiver: Any, control: str) -> tuple[socket.socket, socket.socket]:
    loop = asyncio.get_running_loop()
    with receiver.inside():
        listener = socket.create_server((receiver.ip, 7400))
    with sender.inside():
        client = socket.socket()
    client.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, control.encode())
    client.setblocking(False)
    listener.setblocking(False)
    await loop.sock_connect(client, (receiver.ip, 7400))
    return client, (await loop.sock_accept(listener))[0]


async def slowest(net: Any, ends: list[Any], control: str, case: Case) -> str:
    def set_lines(line: dict[str, float]) -> None:
        for node in ends:
            net.line(node, **line)

    set_lines(case.lines[0][1])
    client, server = await connect(ends[0], ends[1], control)
    reader, _keeps_it_open = await asyncio.open_connection(sock=server)
    _, writer = await asyncio.open_connection(sock=client)
    for at, line in case.lines[1:]:
        asyncio.get_running_loop().call_later(at, set_lines, line)
    size, writes, start = case.bytes_a_second // WRITES_A_SECOND, SECONDS * WRITES_A_SECOND, lib.now()
    delays: list[float] = []

    async def read() -> None:
        while len(delays) < writes:
            written_at, = struct.unpack_from("d", await reader.readexactly(size))
            delays.append(lib.now() - written_at)

    reading = asyncio.ensure_future(read())
    for write in range(writes):
        writer.write(struct.pack("d", lib.now()).ljust(size))
        await asyncio.sleep(start + (write + 1) / WRITES_A_SECOND - lib.now())
    await asyncio.wait([reading], timeout=15)
    reading.cancel()
    unfinished = [lib.now() - start - write / WRITES_A_SECOND for write in range(len(delays), writes)]
    worst = max((delays + unfinished)[int(case.counts_from * WRITES_A_SECOND):])
    return f"{control} {worst:.1f} s{' or more' if unfinished else ''}"


async def measure() -> tuple[bool, str]:
    net = lib.Net(2 * len(CONTROLS), 0)
    case = CASES[sys.argv[1]]
    streams = [slowest(net, net.nodes[2 * i:2 * i + 2], control, case) for i, control in enumerate(CONTROLS)]
    return False, f"{sys.argv[1]}: " + ", ".join(await asyncio.gather(*streams))


if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1] not in CASES:
        sys.exit(f"usage: tcp_streams.py {'|'.join(CASES)}")
    lib.main(measure)
