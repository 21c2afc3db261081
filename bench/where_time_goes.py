"""Prints the tables of journal/where-the-time-goes.md, from a simulated run's timesheets.

  build/larkspur-lab sim scenarios/black-holes.toml --seed 70101 --timesheets sheets.jsonl
  python3 bench/where_time_goes.py sheets.jsonl
"""

import argparse
import json
import random
import tomllib
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate
from pathlib import Path
from statistics import fmean, median
from typing import Any

Sheet = dict[str, Any]

WORLD = tomllib.loads((Path(__file__).parents[1] / "lab/world.toml").read_text())
REGIONS = range(len(WORLD["regions"]))
HOME = WORLD["home_access_ms"] / 1000
USES = {
    "computing": ("stem_computing", "fluff_computing"),
    "sending: on lines and in their queues": ("stem_sending", "fluff_sending"),
    "disk: the sender's save, with its check": ("saving",),
    "waiting for latency, in the stem": ("stem_latency",),
    "waiting for latency, in the fluff": ("fluff_latency",),
    "waiting for a batch": ("stem_batching", "fluff_batching"),
    "waiting for an offer and its request": ("fluff_requests",),
    "waiting for a black hole's timer": ("stem_timers",),
    "waiting for a refusal to end": ("refused",),
}


def percentiles(values: Iterable[float]) -> list[float]:
    """The typical one, the slowest 1% and the slowest."""
    ranked = sorted(values)
    return [ranked[len(ranked) // 2], ranked[len(ranked) * 99 // 100], ranked[-1]]


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (head, ["---"] * len(head), *rows):
        print("|", " | ".join(f"{cell:.3f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def one_way(start: int, end: int) -> float:
    return float(WORLD["round_trip_ms"][start][end]) / 2000


def broadcast(region: int) -> float:
    """To 99% of the nodes, each by a direct link."""
    nearest = sorted(REGIONS, key=lambda other: one_way(region, other))
    covered = accumulate(WORLD["share"][other] for other in nearest)
    return float(HOME + next(one_way(region, other) for other, share in zip(nearest, covered) if share >= 0.99))


def floors(dice: random.Random, holes: float, broadcasts: Sequence[float]) -> tuple[float, float, float]:
    """One payment's least times, with nothing but latency: with no stem, with two hops, and among black holes."""
    sender, hop, *peers = dice.choices(REGIONS, WORLD["share"], k=8)
    launcher = dice.choice(sorted(peers, key=lambda peer: one_way(hop, peer))[:4])
    stem = HOME + one_way(sender, hop) + one_way(hop, launcher)
    honest = among_holes = stem + broadcasts[launcher]
    if dice.random() < holes:
        waited = stem + one_way(launcher, sender) + HOME
        while True:
            hop = dice.choices(REGIONS, WORLD["share"])[0]
            among_holes = waited + HOME + one_way(sender, hop) + broadcasts[hop]
            waited += 2 * (HOME + one_way(sender, hop))
            if dice.random() >= holes:
                break
    elif dice.random() < holes:
        among_holes = stem + one_way(launcher, hop) + broadcasts[hop]
    return HOME + broadcasts[sender], honest, among_holes


def print_floors(sheets: list[Sheet], holes: float) -> None:
    dice, broadcasts = random.Random(1), [broadcast(region) for region in REGIONS]
    runs = [list(zip(*(floors(dice, holes, broadcasts) for _ in sheets))) for _ in range(21)]
    names = ("floor: the sender broadcasts", "floor: two hops first", f"floor: and {holes:.0%} black holes")
    rows = [[name, *map(median, zip(*(percentiles(run[kind]) for run in runs)))] for kind, name in enumerate(names)]
    table(["seconds to 99% of the nodes", "typical", "slowest 1%", "slowest"],
          [["measured", *percentiles(sheet["reach"]["99"] for sheet in sheets)], *rows])


def print_phases(sheets: list[Sheet]) -> None:
    def launched(sheet: Sheet) -> float:
        return float(sheet["launches"][0]["at"])

    def stem(sheet: Sheet) -> float:
        return float(sum(time for use, time in sheet["first_90"].items() if use.startswith("stem_")))

    phases: dict[str, Callable[[Sheet], float]] = {
        "first try to acknowledgement": lambda sheet: float(sheet["acknowledged"]),
        "stem, without its timers": lambda sheet: stem(sheet) - float(sheet["first_90"]["stem_timers"]),
        "waits for black holes": lambda sheet: float(sheet["first_90"]["stem_timers"]),
    }
    rows = [[name, *percentiles(map(phase, sheets))] for name, phase in phases.items()]
    for name, start in (("fluff", launched), ("first try", lambda _: 0)):
        for share in ("50", "90", "99", "100"):
            rows.append([f"{name} to {share}% of the nodes",
                         *percentiles(sheet["reach"][share] - start(sheet) for sheet in sheets)])
    rows.append(["the long tail, from 90% to the last node",
                 *percentiles(sheet["reach"]["100"] - sheet["reach"]["90"] for sheet in sheets)])
    table(["seconds", "typical", "slowest 1%", "slowest"], rows)


def print_split(sheets: list[Sheet]) -> None:
    slowest = sheets[-(len(sheets) // 100 + 1):]
    columns = [[sheet[nodes] for sheet in payments]
               for payments, nodes in ((sheets, "first_90"), (sheets, "last_1"), (slowest, "first_90"))]

    def mean(paths: list[Sheet], uses: Iterable[str]) -> float:
        return sum(fmean(path[use] for path in paths) for use in uses)

    totals = [sum(mean(paths, uses) for uses in USES.values()) for paths in columns]
    rows = [[name, *(f"{1000 * mean(paths, uses):.1f} ({mean(paths, uses) / total:.1%})"
                     for paths, total in zip(columns, totals))] for name, uses in USES.items()]
    rows.append(["in all", *(f"{1000 * total:.1f}" for total in totals)])
    rows.append(["links crossed in the fluff", *(f"{mean(paths, ['fluff_hops']):.1f}" for paths in columns)])
    table(["mean ms", "to the first 90% of nodes", "to the last 1%", "the slowest 1% of payments, to 90%"], rows)


def story(sheet: Sheet) -> str:
    sender = sheet["sender"]["node"]
    hops = [hop["to"] for hop in sheet["stems"] if hop["from"] == sender and hop["at"] <= sheet["launches"][0]["at"]]
    lost = sum(hop["role"] == "black-hole" or not hop["running"] for hop in hops)
    if sheet["launches"][0]["node"] == sender:
        return f"{lost} first hops swallowed it, and its sender launched it"
    if lost:
        return f"{lost} of its first hops swallowed it"
    return "a relay's timer launched it" if sheet["launches"][0]["by_timer"] else "no timer was needed"


def print_last(sheets: list[Sheet]) -> None:
    stories: dict[str, list[float]] = {}
    for sheet in sheets:
        stories.setdefault(story(sheet), []).append(sheet["reach"]["99"])
    slow = Counter(map(story, sheets[-(len(sheets) // 100 + 1):]))
    table(["what happened", "payments", "among the slowest 1%", "typical", "slowest"],
          [[name, len(times), slow[name], median(times), max(times)] for name, times in stories.items()])
    last = Counter(sheet["last_node"]["region"] for sheet in sheets)
    table(["region", "share of nodes", "has the last node"],
          [[WORLD["regions"][region], f"{WORLD['share'][region]:.1%}", f"{count / len(sheets):.1%}"]
           for region, count in last.most_common()])
    print(f"The last node is at home for {fmean(sheet['last_node']['home'] for sheet in sheets):.1%} of the payments.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("timesheets", type=Path)
    parser.add_argument("--black-holes", type=float, default=0.05, help="their share of the nodes, for the floor")
    options = parser.parse_args()
    every = [json.loads(line) for line in options.timesheets.read_text().splitlines()]
    sheets = sorted((sheet for sheet in every if sheet["launches"]), key=lambda sheet: float(sheet["reach"]["99"]))
    print(f"{len(sheets)} of {len(every)} acknowledged payments were launched.\n")
    print_floors(sheets, options.black_holes)
    print_phases(sheets)
    print_split(sheets)
    print_last(sheets)


if __name__ == "__main__":
    main()
