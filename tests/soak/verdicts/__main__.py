"""Records real nodes under forks, snapshots, resets, wrong clocks and upgrades, and checks every answer.

    /usr/bin/python3 -m tests.soak.verdicts PLAN SEED [--doctor] [--keep FILE]
    /usr/bin/python3 -m tests.soak.verdicts FILE [--doctor]    # judges a kept record again

`--doctor` also damages the record in many ways, and demands that each is caught.
"""

import collections
import gzip
import pickle
import sys
from pathlib import Path

from .. import lib
from .doctor import missed
from .record import Plan, Run
from .service_judge import ServiceJudge

PLANS = {
    "forks": Plan(),
    "wallets": Plan(rate=80, keys=200, orders=100, commands=16, ambushes=True, mean_gap=25),
    "clocks": Plan(wrong_clocks=True),
    "steps": Plan(rate=80, keys=200, wrong_clocks=True, faults=("step", "step", "step", "power", "pause", "cut"),
                  mean_gap=9),
    "sleeps": Plan(sleeps=((25, 600), (55, 1500))),
    "upgrade": Plan(keys=900, upgrades=True, faults=("crash", "power", "term", "cut", "reset", "reset"), mean_gap=14),
}


def report(record):
    counts, kinds = collections.Counter(), collections.defaultdict(list)
    for node in record.nodes:
        for kind, time, detail in ServiceJudge(record, node, counts).all():
            kinds[kind].append((time, node.index, str(detail)))
    print(dict(sorted(counts.items())))
    for kind, cases in sorted(kinds.items()):
        nodes = collections.Counter(node for _, node, _ in cases)
        print(f"VIOLATION {kind}: {len(cases)}, by node {dict(nodes)}, first {min(cases)}, last {max(cases)}")
    return kinds


async def check():
    # `--doctor` shows that the judge can fail, and `--keep` saves the record. Both are off, since a verdict needs
    # neither. Turn on the first after a change to the judge, and the second to trace a violation.
    name, *rest = sys.argv[1:] or sys.exit(f"{__doc__}\nPlans: {', '.join(PLANS)}")
    if name in PLANS:
        record = await Run(PLANS[name], f"{name} {rest[0]}").run()
    else:
        record = pickle.loads(gzip.decompress(Path(name).read_bytes()))
    if "--keep" in rest:
        Path(rest[-1]).write_bytes(gzip.compress(pickle.dumps(record), 1))
    kinds = report(record)
    if "--doctor" in rest:
        assert not (damage := missed(record)), f"the judge missed {damage}"
        print("the judge caught each damage")
    return bool(kinds), f"{' '.join(sys.argv[1:3])}: {len(kinds)} kinds of violation"


if __name__ == "__main__":
    lib.main(check)
