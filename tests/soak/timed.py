"""As soak.py, on a network that is large enough for quiet links, with gateways and replacements.

    /usr/bin/python3 tests/soak/timed.py PLAN SEED [--doctor] [--keep FILE]
    /usr/bin/python3 tests/soak/timed.py FILE           # judges a kept record again
"""

import functools

import lib
from record import Fault
from soak import STOPS, soak, stops
from timed_judge import TimedJudge, doctored
from timed_record import TimedPlan, TimedRun

PUBLIC, HOME = range(20), range(20, 24)
NODES = range(24)


def network(seconds, faults, **more):
    """A block seldom takes a payment before its deadlines, which would end them."""
    return TimedPlan(len(PUBLIC), len(HOME), [(seconds, 150)], faults, discover=True, chain=True, cheats=2,
                     reorganisations=0.05, confirm_after=(12, 90), senders=[*NODES, *HOME, *HOME], **more)


def hops(draw):
    """Both first hops of one node after another are away, for less and for more than the 20 s that it may refuse."""
    kinds = draw.sample([*STOPS, "cut"], 4)
    return network(150, [Fault(f"hops-{kind}", [draw.choice([*HOME, 5])], 5 + 37 * i, 5 + 37 * i + seconds)
                         for i, (kind, seconds) in enumerate(zip(kinds, [26, 4, 26, 12], strict=True))])


def failures(draw):
    """Nodes stop in each way or are wiped, a quarter lose power at once, and later the network splits."""
    faults = stops(draw, NODES, 24, 3, 85, 12) + stops(draw, NODES[3:], 4, 10, 85, 5, ["wipe"])
    faults += [Fault("power", draw.sample(NODES, 6), t := draw.uniform(20, 70), t + draw.uniform(1, 15))]
    side = draw.sample(PUBLIC, draw.choice([1, 3, 10])) + draw.sample(HOME, 2)
    return network(130, [*faults, Fault("cut", side, 100, 100 + draw.choice([4, 12, 25]))])


def upgrade(draw):
    """Each node in turn is upgraded from $LARKSPUR_OLD, the public ones first. Then some lose power."""
    order = draw.sample(PUBLIC, len(PUBLIC)) + list(HOME)
    faults = [Fault("upgrade", [n], 5 + 4 * i, 5 + 4 * i) for i, n in enumerate(order)]
    return network(130, [*faults, Fault("power", draw.sample(NODES, 6), 112, 117)], old=True)


def mixed(draw):
    """Only some are upgraded, home nodes too. Then old and new nodes stop, and so do a new node's first hops."""
    order = [*HOME[:3], *draw.sample(PUBLIC, draw.choice([2, 10]))]
    faults = [Fault("upgrade", [n], 3 + 2 * i, 3 + 2 * i) for i, n in enumerate(order)]
    return network(130, [*faults, *stops(draw, NODES, 12, 40, 85, 10), Fault("hops-power", [20], 100, 125)], old=True)


if __name__ == "__main__":
    plans = {plan.__name__: plan for plan in (hops, failures, upgrade, mixed)}
    lib.main(functools.partial(soak, __doc__, plans, TimedRun, TimedJudge, doctored))
