"""The trials of journal/attacks-on-quiet-links.md: trials.py DIR run|score.

DIR holds two patched labs, `new` and `old`, and gets the runs' output.
"""

import os
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

OUT = Path(sys.argv[1])


class Run:
    def __init__(self, path):
        rows = self.rows = defaultdict(list)
        for kind, *values in filter(None, map(str.split, path.read_text().splitlines())):
            if kind in ("node", "link", "tx", "cut", "blame", "stem", "launch"):
                rows[kind].append([int(v) if v.isdigit() else float(v) for v in values])
        self.spies = {n for n, _, spy in rows["node"] if spy}
        self.homes = {n for n, home, spy in rows["node"] if home and not spy}
        self.owner = {tx: n for tx, n, _ in rows["tx"]}
        self.stems, self.paid = defaultdict(list), defaultdict(list)
        for tx, n in self.owner.items():
            self.paid[n].append(tx)
        for tx, to, at in sorted(rows["stem"], key=lambda row: row[2]):
            self.stems[self.owner[tx]].append((at, to))
        self.named = {self.owner[tx] for tx, accused, *_ in rows["blame"] if accused == self.owner[tx]}
        self.launched = {self.owner[tx] for (tx,) in rows["launch"]}
        self.handed = {n for n in self.paid if self.hops(n) & self.spies}
        self.diallers = defaultdict(list)
        for n, to, begin, end in rows["link"]:
            if end > 0:
                self.diallers[to].append((n, begin, end))

    def hops(self, n):
        return {to for _, to in self.stems[n]}

    def by_peers(self, n, since):
        """The chance of naming it, for spies who have traced the first hops that it used from then."""
        crowd = set(self.homes)
        for at, to in self.stems[n]:
            if at > since:
                crowd &= {m for m, begin, end in self.diallers[to] if begin <= at <= end}
        return 1 if n in self.handed else (n in crowd) / max(1, len(crowd))

    def by_sides(self):
        """For each count of partitions, the keys that spies catch, or name by the sides that they paid on."""
        cuts, seen = defaultdict(set), defaultdict(list)
        for begin, end, n in self.rows["cut"]:
            cuts[begin, end].add(n)
        for tx, _, shown_by, at in self.rows["blame"]:
            seen[self.owner[tx]].append((at, shown_by))
        totals = [0.0] * len(cuts)
        for n in self.paid:
            misses = dict.fromkeys(self.homes, 0)
            for index, ((begin, end), side) in enumerate(sorted(cuts.items())):
                if during := [each for each in seen[n] if begin + 2 < each[0] < end]:
                    inside = max(during)[1] in side
                    for m in misses:
                        misses[m] += (m in side) != inside
                least = min(misses.values())
                chance = (misses[n] == least) / list(misses.values()).count(least)
                totals[index] += 1 if n in self.handed | self.launched else chance
        return totals


def simulate(name, lab, seed, sets, **trial):
    path = OUT / f"{name}-{lab}-{seed}.dump"
    if not path.exists():
        command = [OUT / lab, "sim", Path(__file__).with_name("base.toml"), "--threads=1", f"--seed={seed}"]
        command += [word for each in sets.split() for word in ("--set", each)]
        env = os.environ | {f"TRIAL_{key}": str(value) for key, value in (trial | {"DUMP": 1}).items()}
        done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
        path.with_suffix(".txt").write_text(done.stdout)
        path.write_text(done.stderr)
    return Run(path)


def knock_out(lab, seed):
    sets = "load.seconds=50 load.rate=40 load.senders=60"
    run = simulate("knock0", lab, seed, sets)
    victims = sorted(set(run.paid) - run.named)[:12]
    down = {}
    for step, at in enumerate((6, 12, 38), 1):
        for n in victims:
            hops = [to for when, to in run.stems[n] if when < at]
            if hops and not set(hops) & run.spies:
                down.setdefault(hops[-1], at)
        run = simulate(f"knock{step}", lab, seed, sets, DOWN=" ".join(f"{n} {t} 51" for n, t in down.items()))
        traced = sum(run.by_peers(n, 14 if lab == "new" else 0) for n in victims)
        print("knock", lab, seed, step, "down", len(down), "named", len(run.named & set(victims)), "handed",
              len(run.handed & set(victims)), f"traced {traced:.1f} of", len(victims), flush=True)


def cuts(starts, seconds):
    return " ".join(f"fault.{i}.kind=partition fault.{i}.at={at} fault.{i}.seconds={seconds} fault.{i}.share=0.3"
                    for i, at in enumerate(starts))


def run_all():
    busy = "load.senders=200 load.rate=80 "
    with ThreadPoolExecutor(8) as pool:
        jobs = []
        for seed in (701, 702, 703):
            def add(name, lab, sets="", **trial):
                jobs.append(pool.submit(simulate, name, lab, seed, sets, **trial))
            for lab in ("new", "old"):
                jobs.append(pool.submit(knock_out, lab, seed))
                add("cuts8", lab, busy + "load.seconds=85 " + cuts(range(5, 85, 10), 6))
                add("first", lab, FIRSTS=8)
                add("first+mute", lab, FIRSTS=8, MUTE=8)
                add("cut30", lab, busy + cuts([5], 30))
            add("first+drop", "new", "adversary.0.drops_stem=true", FIRSTS=8)
            add("first+drop+mute", "new", "adversary.0.drops_stem=true", FIRSTS=8, MUTE=8)
            add("busy+drop+mute", "new", busy + "adversary.0.drops_stem=true", MUTE=8)
        for lab in ("new", "old"):
            sets = busy + "load.seconds=245 " + cuts(range(5, 245, 10), 6)
            jobs.append(pool.submit(simulate, "cuts24", lab, 701, sets))
        for job in jobs:
            job.result()


def score():
    for path in sorted(OUT.glob("[bcf]*.dump")):
        run = Run(path)
        keys = {n for n, paid in run.paid.items() if len(paid) == 1 or not path.name.startswith("first")}
        honest = {n for n in keys if run.stems[n] and run.stems[n][0][1] not in run.spies}
        print(path.stem, "keys", len(keys), "spy first", len(keys - honest), "named", len(keys & run.named),
              "| of the rest: moved", sum(len(run.hops(n)) > 1 for n in honest),
              "third", sum(len(run.hops(n)) > 2 for n in honest), "handed", len(honest & run.handed),
              "launched", len(honest & run.launched), "| sides", [round(t) for t in run.by_sides()])


if __name__ == "__main__":
    run_all() if sys.argv[2] == "run" else score()
