"""Runs real nodes under load and faults, and holds what was seen against the promises.

    /usr/bin/python3 -m tests.promises mayhem blackouts --seed 100 --runs 5 --rate 1000

A seed fixes the network, the load and the faults, but not the nodes' own random choices or the machine's timing.
"""

import argparse
import pickle
import sys
from pathlib import Path

from . import checker, cluster, plans
from .chain_cluster import ChainCluster

KINDS = plans.ALL_KINDS


def main():
    parser = argparse.ArgumentParser("python3 -m tests.promises", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    public, home, rate = plans.default_size()
    parser.add_argument("plans", nargs="*", help=f"any of {', '.join(KINDS)} (default: all)")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--runs", type=int, default=1, help="seeds for each plan")
    parser.add_argument("--public", type=int, default=public, help="honest public nodes, at least 2")
    parser.add_argument("--home", type=int, default=home, help="home nodes, at least 1")
    parser.add_argument("--rate", type=int, default=rate, help="submissions a second")
    parser.add_argument("--hostile", type=int, default=2, choices=range(8), help="of each node's outbound peers")
    parser.add_argument("--keep", metavar="DIR", help="leave the nodes' folders and logs, and the record, here")
    options = parser.parse_args()
    if set(options.plans) - set(KINDS) or options.public < 2 or options.home < 1 or options.rate < 1:
        parser.error("no such plan, or too small a network")
    broken = False
    for seed in range(options.seed, options.seed + options.runs):
        for name in options.plans or KINDS:
            plan = plans.make(name, seed, options.public, options.home, options.rate, options.hostile)
            print(f"\n{plan.replay}", flush=True)
            folder = options.keep and Path(options.keep, f"{name}-{seed}")
            run = cluster.run(plan, folder, ChainCluster if plan.block_lag else cluster.Cluster)
            if folder:
                (folder / "record.pickle").write_bytes(pickle.dumps((run.origin, run.record)))
            violations = checker.check(run.record)
            print(run.summary(), checker.describe(violations, run.origin) or "no violations", sep="\n", flush=True)
            broken |= bool(violations)
    return int(broken)


sys.exit(main())
