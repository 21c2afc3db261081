"""A home node has one peer, whose line is ample and whose round trips grow to 1.1 s. It takes 70 s."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
import soak
from record import Plan, Run


async def test():
    start = lib.Net.start

    async def start_and_plan_change(net, *arguments):
        lib.Net.start = start
        net.home[0].flags = ["--connect", net.nodes[0].address]
        await start(net, *arguments)
        asyncio.get_running_loop().call_later(8, lambda: net.line(net.nodes[0], delay=0.55))

    lib.Net.start = start_and_plan_change
    violations = soak.report(await Run(Plan(4, 1, [(45, 400)], tail=16, senders=[1, 2, 3]), "1").run())
    return bool(violations), f"{len(violations)} violations"


if __name__ == "__main__":
    lib.main(test)
