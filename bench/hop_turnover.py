#!/usr/bin/python3
"""How often spies name a key that pays all the time, while its node's first hops restart, leave or are attacked.

Usage: bench/hop_turnover.py [--days N] [--senders N] [--seed N]

It is a model of one sender with a usual hop and a stand-in, for spans that the simulator can't reach. The key is named
as soon as a payment goes to a spy, so the figures are floors. Spies never restart or leave. A stand-in takes the
place of a usual hop that has gone for good, and a fresh hop is drawn at once for whichever place is empty.
"""

import argparse
import enum
import random
from dataclasses import dataclass


@dataclass(frozen=True)
class World:
    spies: float = 0.1  # of the public nodes
    restarts: float = 1 / 7  # of an honest hop, a day
    departures: float = 1 / 30  # the same, for good
    full: float = 0  # the share of honest nodes whose slots spies have filled, once the first two hops are drawn
    knock_outs: float = 0  # a day: spies trace the key's usual hop, and keep it down


@dataclass(frozen=True)
class Rules:
    waits: bool = False  # for a usual hop that only restarts, and so keeps the stand-in unused
    most_hops: int | None = None  # that it ever uses; then it stops sending


class Fate(enum.Enum):
    HIDDEN = enum.auto()
    NAMED = enum.auto()
    STRANDED = enum.auto()


def follow(world: World, rules: Rules, days: float, dice: random.Random) -> Fate:
    later_spies = world.spies / (world.spies + (1 - world.spies) * (1 - world.full))
    if dice.random() < world.spies:
        return Fate.NAMED
    stand_in_spies, stand_in_used, used = dice.random() < world.spies, False, 1
    rates = {
        "usual restarts": 0 if rules.waits else world.restarts,
        "usual goes": world.departures + world.knock_outs,
        "stand-in goes": world.departures,
    }
    while sum(rates.values()) > 0 and (days := days - dice.expovariate(sum(rates.values()))) > 0:
        event = dice.choices(list(rates), list(rates.values()))[0]
        if event != "stand-in goes" and not stand_in_used:
            if used == rules.most_hops:
                if event == "usual goes":
                    return Fate.STRANDED
                continue
            if stand_in_spies:
                return Fate.NAMED
            stand_in_used, used = True, used + 1
        if event != "usual restarts" and not stand_in_spies:
            stand_in_spies, stand_in_used = dice.random() < later_spies, False
    return Fate.HIDDEN


def shares(world: World, rules: Rules, days: float, senders: int = 20_000, seed: int = 1) -> dict[Fate, float]:
    dice = random.Random(seed)
    fates = [follow(world, rules, days, dice) for _ in range(senders)]
    return {fate: fates.count(fate) / senders for fate in Fate}


WORLDS = {
    "hops restart weekly, and never leave": World(departures=0),
    "they also leave after 30 days": World(),
    "they restart daily, and leave after 30 days": World(restarts=1),
    "they restart daily, and leave after 7 days": World(restarts=1, departures=1 / 7),
    "as the second, and spies fill 90% of the honest nodes": World(full=0.9),
    "as the second, and spies knock out a hop a day": World(knock_outs=1),
    "both attacks": World(full=0.9, knock_outs=1),
}
RULES = {
    "takes the stand-in at once": Rules(),
    "waits out restarts": Rules(waits=True),
    "waits, and stops after two hops": Rules(waits=True, most_hops=2),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--days", type=float, default=7)
    parser.add_argument("--senders", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print(f"| named in {options.days:g} days, if the sender | " + " | ".join(RULES) + " |")
    print("| --- " * (len(RULES) + 1) + "|")
    for name, world in WORLDS.items():
        cells = []
        for rules in RULES.values():
            share = shares(world, rules, options.days, options.senders, options.seed)
            stranded = f", and {share[Fate.STRANDED]:.0%} stranded" if share[Fate.STRANDED] else ""
            cells.append(f"{share[Fate.NAMED]:.1%}{stranded}")
        print(f"| {name} | " + " | ".join(cells) + " |")


if __name__ == "__main__":
    main()
