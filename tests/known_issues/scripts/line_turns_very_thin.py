"""A public node's upload falls to 0.7 Mbit/s under the normal load. It takes 70 s.

With the argument `from-the-start` it is that thin all along, as in scenarios/lines/thin-public-upload.toml.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
import soak
from record import Plan, Run

THIN = {"up": 0.7, "queue": 1, "delay": 0.02}


async def test(lines):
    start = lib.Net.start

    async def start_and_plan_change(net, *arguments):
        lib.Net.start = start
        await start(net, *arguments)
        asyncio.get_running_loop().call_later(8, lambda: net.line(net.nodes[0], **THIN))

    lib.Net.start = start_and_plan_change
    violations = soak.report(await Run(Plan(8, 4, [(45, 400)], tail=14, lines=lines), "1").run())
    return bool(violations), f"{len(violations)} violations"


if __name__ == "__main__":
    lib.main(lambda: test({0: THIN} if sys.argv[1:] == ["from-the-start"] else {}))
