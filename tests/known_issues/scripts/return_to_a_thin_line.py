"""Two home nodes return after 30 s to lines of 1.3 Mbit/s, at the normal load. It takes two minutes on three cores."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "soak"))

import lib
from judge import Judge
from record import Fault, Plan, Run

HOMES = [8, 9]
BACK = 40


async def test():
    lines = {node: {"down": 1.3, "up": 1.3, "queue": queue} for node, queue in zip(HOMES, [0.2, 1])}
    faults = [Fault("crash", HOMES, BACK - 30, BACK)]
    record = await Run(Plan(8, 2, [(85, 400)], faults, tail=25, lines=lines, senders=list(range(8))), "1").run()
    judge = Judge(record)
    judge.streams()
    judge.answers()
    # The backlog can't come in time on such a line. Fresh payments could.
    fresh = {id: at for id, (at, _) in judge.acks.items() if at > record.origin + BACK + 2}
    slowest = [max(judge.when(node, id, record.end) - at for id, at in fresh.items()) for node in HOMES]
    return max(slowest) > 10, f"the slowest fresh payments took {slowest[0]:.1f} s and {slowest[1]:.1f} s"


if __name__ == "__main__":
    lib.main(test)
