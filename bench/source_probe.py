"""Can one hostile outbound peer name a payment's sender without being its first hop? All traffic stays on loopback.

It must name nobody whose first hop is honest. tests/promises/source_probe.py has the prober.
Run: /usr/bin/python3 bench/source_probe.py
"""

import argparse
import asyncio
import collections
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from tests.promises.conftest import Bench
from tests.promises.disk import scratch_folder
from tests.promises.source_probe import ProbedNetwork


async def run(options, bench):
    try:
        network = await ProbedNetwork(bench, options.hops).start()
        rounds = [await network.trials(options.home, options.public, options.payments) for _ in range(options.rounds)]
        return sum(rounds, [])
    finally:
        bench.clear()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default, text in [("rounds", 6, "each with new senders"), ("home", 12, "senders in a round"),
                                ("public", 6, "senders in a round"), ("payments", 3, "of each sender"),
                                ("hops", 2, "quiet links of each sender; with 0, peers serve")]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{text} ({default})")
    with scratch_folder() as folder:
        trials = asyncio.run(run(parser.parse_args(), Bench(folder)))

    print(f"This process stalled during {sum(trial.stalled for trial in trials)} trials, which are left out.")
    trials = [trial for trial in trials if not trial.stalled]
    honest, groups = [trial for trial in trials if not trial.first_hop_is_prober], collections.defaultdict(list)
    for trial in honest:
        groups[trial.kind, "first" if trial.fresh else "later", trial.tactic].append(trial)
    for (kind, which, tactic), group in sorted(groups.items()):
        print(f"{kind} senders, {which} payments, {tactic}: named {sum(trial.named for trial in group)} of {len(group)};",
              f"of the {sum(trial.swallowed for trial in group)} whose stem it swallowed,",
              sum(trial.named and trial.swallowed for trial in group))
    named = sum(trial.named for trial in honest)
    print(f"It was the first hop of {len(trials) - len(honest)} of {len(trials)} payments. Of the rest it named {named}.",
          f"It named {sum(trial.falsely_named for trial in trials)} bystanders. Load average {os.getloadavg()[0]:.0f}.")
    return 1 if named else 0


if __name__ == "__main__":
    sys.exit(main())
