"""Runs real nodes under load and faults, and holds what was seen against the promises.

    /usr/bin/python3 -m tests.promises mayhem blackouts --seed 100 --runs 5 --rate 1000

A seed fixes the network, the load and the faults, but not the nodes' own random choices or the machine's timing.
"""

import argparse
import concurrent.futures
import fnmatch
import functools
import itertools
import pickle
import sys
from pathlib import Path

from . import checker, cluster, plans
from .chain_cluster import ChainCluster
from .disk import recorder_library
from .proxied_cluster import ProxiedCluster

KINDS = plans.ALL_KINDS


def run_one(options, seed, name):
    """Returns the run's report, and whether a promise was broken."""
    plan = plans.make(name, seed, options.public, options.home, options.rate, options.hostile)
    folder = options.keep and Path(options.keep, f"{name}-{seed}")
    kind = ChainCluster if plan.block_lag else ProxiedCluster if plan.proxy_faults else cluster.Cluster
    run = cluster.run(plan, folder, kind)
    if folder:
        (folder / "record.pickle").write_bytes(pickle.dumps((run.origin, run.record)))
    violations = checker.check(run.record)
    verdict = checker.describe(violations, run.origin) or "no violations"
    return "\n".join([plan.replay, run.summary(), verdict]), bool(violations)


def main():
    parser = argparse.ArgumentParser("python3 -m tests.promises", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    public, home, rate = plans.default_size()
    parser.add_argument("plans", nargs="*",
                        help=f"any of {', '.join(KINDS)}, or patterns like 'shops-*' (default: all)")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--runs", type=int, default=1, help="seeds for each plan")
    parser.add_argument("--public", type=int, default=public, help="honest public nodes, at least 2")
    parser.add_argument("--home", type=int, default=home, help="home nodes, at least 1")
    parser.add_argument("--rate", type=int, default=rate, help="submissions a second")
    parser.add_argument("--hostile", type=int, default=2, choices=range(8), help="of each node's outbound peers")
    # Lets you study a run afterwards. That gain was not measured. Off, so that runs leave nothing on the disk. Turn it
    # on to trace a violation. journal/checking-from-outside.md has such runs.
    parser.add_argument("--keep", metavar="DIR", help="leave the nodes' folders and logs, and the record, here")
    parser.add_argument("--jobs", type=int, default=1, help="runs at once; each needs about four cores")
    options = parser.parse_args()
    matches = [fnmatch.filter(KINDS, pattern) for pattern in options.plans or ["*"]]
    if not all(matches) or options.public < 2 or options.home < 1 or options.rate < 1 or options.jobs < 1:
        parser.error("no such plan, or too small a network")
    runs = list(itertools.product(range(options.seed, options.seed + options.runs), itertools.chain(*matches)))
    failures = 0
    recorder_library()  # Built once, and removed when this process ends.
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as workers:
        for report, broken in workers.map(functools.partial(run_one, options), *zip(*runs)):
            print(f"\n{report}", flush=True)
            failures += broken
    print(f"\n{failures} of {len(runs)} runs broke a promise")
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
