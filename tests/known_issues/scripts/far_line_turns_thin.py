"""A public node's round trips grow to 0.6 s, and later its upload falls to 1 Mbit/s. It takes 100 s on three cores."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
import soak
from record import Plan, Run

CHANGES = [
    (8, 0, {"delay": 0.3}),
    (8, 1, {"delay": 0.2}),
    (30, 0, {"delay": 0.3, "up": 1, "queue": 1}),
    (30, 1, {"delay": 0.2, "up": 2, "queue": 2}),
]


async def test():
    start = lib.Net.start

    async def start_and_plan_changes(net, *arguments):
        lib.Net.start = start
        await start(net, *arguments)
        for at, node, line in CHANGES:
            asyncio.get_running_loop().call_later(at, lambda node=node, line=line: net.line(net.nodes[node], **line))

    lib.Net.start = start_and_plan_changes
    violations = soak.report(await Run(Plan(phases=[(65, 400)], tail=18), "1").run())
    return bool(violations), f"{len(violations)} violations"


if __name__ == "__main__":
    lib.main(test)
