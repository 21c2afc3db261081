"""Records real nodes under load and faults, and judges the record against tests/promises/LIST.md.

    /usr/bin/python3 tests/soak/soak.py PLAN SEED [--doctor] [--keep FILE]
    /usr/bin/python3 tests/soak/soak.py FILE           # judges a kept record again

It exits with 1 if a promise was broken. `--doctor` also damages the record in many ways, and demands that each is caught.
"""
import collections, pickle, random, sys

sys.dont_write_bytecode = True
import lib
from judge import Judge, doctored
from record import Fault, Plan, Run

STOPS = ["crash", "power", "term", "pause"]


def stops(draw, nodes, count, start, end, longest, kinds=STOPS):
    return [Fault(draw.choice(kinds), [draw.choice(nodes)], t := draw.uniform(start, end), t + draw.uniform(0.3, longest)) for _ in range(count)]


def calm(draw):
    """No faults: a control."""
    return Plan(phases=[(50, 400)], chain=True, reorganisations=0.1, cheats=2)


def thin(draw):
    """Home nodes on lines that fit the payload (0.9 Mbit/s) with room to spare, and absences whose backlog fits in 20 s."""
    lines = {n: dict(down=draw.choice([2, 3, 4]), up=draw.choice([0.25, 0.5, 1]), queue=draw.choice([0.05, 0.2, 1])) for n in range(10, 16)}
    faults = [Fault(draw.choice(STOPS + ["cut"]), [n], t := draw.uniform(15, 35), t + draw.uniform(5, 20 * (lines[n]["down"] - 1.1))) for n in range(10, 15)]
    return Plan(home=6, phases=[(130, 400)], lines=lines, faults=faults, chain=True, reorganisations=0.05, cheats=1, senders=[*range(10), 15])


def uploads(draw):
    """Public nodes whose upload is scarce, and home wallets whose upload is twice what they send."""
    lines = {n: dict(up=draw.choice([1, 2, 5]), queue=draw.choice([0.1, 1])) for n in draw.sample(range(10), 3)}
    lines |= {n: dict(down=8, up=draw.choice([0.25, 0.5]), queue=draw.choice([0.1, 1])) for n in range(10, 16)}
    return Plan(home=6, phases=[(80, 400)], lines=lines, faults=stops(draw, range(16), 6, 10, 60, 15), chain=True, reorganisations=0.05, cheats=1)


def absence(draw):
    """Nodes are away for minutes while the chain reorganises, payments expire, and some confirmed ones can no longer be had."""
    faults = [Fault(kind, [n], t := draw.uniform(10, 40), t + draw.choice([150, 280, 400]) + draw.uniform(0, 20))
              for kind, n in zip(["crash", "power", "pause", "cut", "term"], draw.sample([8, 9, 10, 11, 12], 5))]
    return Plan(phases=[(480, 400)], faults=faults, chain=True, reorganisations=0.08, lives=(6, 6, 7, 20), cheats=0.5, discover=draw.random() < 0.5)


def restore(draw):
    """Nodes come back on old copies of their disks, and on empty ones."""
    old, empty = draw.sample(range(3, 14), 3), []
    empty = draw.sample([n for n in range(3, 14) if n not in old], 2)
    faults = [Fault("backup", [n], t := draw.uniform(5, 20), t + 0.5) for n in old]
    faults += [Fault("restore" if n in old else "wipe", [n], t := draw.uniform(35, 50), t + draw.uniform(0.5, 15)) for n in old + empty]
    return Plan(phases=[(80, 400)], faults=faults, chain=True, reorganisations=0.1, cheats=2, discover=draw.random() < 0.5)


def cuts(draw):
    """Discovered links; one-way cuts, tiny sides, and nodes that start during a cut."""
    faults, t = [], 5
    for _ in range(2):
        side = draw.sample(range(24), draw.choice([1, 1, 2, 3])) + draw.sample(range(24, 32), draw.choice([1, 2, 3]))
        end = t + draw.choice([15, 45, 70])
        faults += [Fault(draw.choice(["cut", "cut", "cut-in", "cut-out"]), side, t, end)]
        faults += stops(draw, side, 2, t - 3, end - 10, 8) + stops(draw, range(32), 2, t, end, 8)
        t = end + 40
    return Plan(24, 8, [(t - 30, 150)], faults, discover=True, chain=True, reorganisations=0.05, cheats=3, confirm_after=(5, 100))


def full(draw):
    """Each side of a cut fills its pools. After the heal they can't all fit, until the chain drains them."""
    side = draw.sample(range(10), 5) + [10, 11]
    faults = [Fault("cut", side, 1, 35)] + stops(draw, range(14), 4, 10, 70, 5)
    return Plan(phases=[(40, 400)], faults=faults + [Fault("pause", [13], 79, 80)], pool_mb=2, chain=True, held_back=draw.choice([0.3, 0.5]), first_settlement=60,
                confirm_after=(1, 5), reorganisations=draw.choice([0, 0.1]), cheats=2, tail=50)


def batches(draw):
    """Large batches to few nodes, which keep crashing and losing power."""
    senders = [0, 10, 11]
    faults = [Fault(draw.choice(["power", "power", "crash", "term"]), [n], t := start + draw.uniform(0, 3), t + 0.2) for n in senders for start in range(2, 60, 5)]
    faults.append(Fault("power", list(range(14)), t := draw.uniform(61, 64), t + 1))
    return Plan(phases=[(65, 1000)], faults=faults, batch=0.5, senders=senders, chain=draw.random() < 0.5, reorganisations=0.05)


def clocks(draw):
    """Clocks up to four minutes off, payments that live 6 to 59 minutes, and stops around their expiry."""
    return Plan(phases=[(470, 200)], clocks={n: draw.randint(-240, 240) for n in range(14)}, lives=(6, 6, 9, 59), chain=True, cheats=0.5,
                reorganisations=0.05, confirm_after=(1, 100), faults=stops(draw, range(14), 24, 30, 440, 30))


def peak(draw):
    """Just under 3,000 a second, with stops and a cut."""
    side = draw.sample(range(9), draw.choice([1, 2, 4])) + [9]
    faults = stops(draw, range(11), 3, 5, 35, 12, ["crash", "term", "pause"]) + [Fault("cut", side, t := draw.uniform(8, 20), t + draw.choice([2, 4, 8, 15]))]
    return Plan(9, 2, [(50, 2950)], faults, batch=0.05, chain=draw.random() < 0.5, reorganisations=0.05)


def thin_peak(draw):
    """A spike reaches home lines that only just fit its payload (6.5 Mbit/s), or that don't."""
    lines = {n: dict(down=down, up=1, queue=draw.choice([0.05, 0.2, 1])) for n, down in zip(range(9, 12), [10, 9, 4])}
    return Plan(9, 3, [(5, 400), (30, 2950), (50, 400)], batch=0.05, lines=lines, chain=True, cheats=3, senders=list(range(9)) + [11], too_slow=[11])


def disks(draw):
    """Disks stall, fail, run low and fill up under paying wallets. Other nodes reset their ledgers, or start with a clock that is hours ahead."""
    kinds = ["disk-stalls", "disk-stalls", "disk-fails", "disk-low", "disk-full", "reset", "fast-clock"]
    faults = [Fault(kind, [n], t := start + draw.uniform(0, 10), t + draw.uniform(2, 14)) for kind, n in zip(kinds, draw.sample(range(14), 7)) for start in (5, 35)]
    return Plan(phases=[(65, 400)], faults=faults, chain=True, reorganisations=0.1, cheats=2, repeats=0.1)


def repeats(draw):
    """Wallets repeat payments at nodes that a peer has told first. Blocks come late and are dropped, nodes stop, and clocks differ by seconds."""
    return Plan(phases=[(60, 300)], faults=stops(draw, range(14), 10, 5, 55, 8), chain=True, reorganisations=0.2, cheats=4, repeats=0.5, block_lag=4,
                clocks={n: draw.randint(-20, 20) for n in range(14)})


def aside(draw):
    """Blocks leave half of the payers without money and later give it back, while wallets repeat payments and nodes stop."""
    drains = [(t := start + draw.uniform(0, 8), t + draw.uniform(3, 20), 0.5) for start in (10, 40)]
    return Plan(phases=[(60, 300)], faults=stops(draw, range(14), 8, 5, 60, 8), chain=True, repeats=0.3, block_lag=draw.choice([0, 3]), drains=drains, cheats=1, tail=40)


def abused(draw):
    """Hostile HTTP clients share the API with wallets and shops."""
    return Plan(phases=[(50, 400)], faults=stops(draw, [0, 10], 3, 10, 45, 2, ["term"]), chain=True, reorganisations=0.1, cheats=1, abused=(0, 1, 10), senders=[0, 1, 2, 10, 11])


PLANS = {plan.__name__: plan for plan in (calm, thin, uploads, absence, restore, cuts, full, batches, clocks, peak, thin_peak, disks, repeats, aside, abused)}


def report(r, Judge=Judge):
    """Prints what a record shows, and returns its violations."""
    judge = Judge(r)
    bad, groups = judge.all(), collections.defaultdict(list)
    for f in sorted(r.faults, key=lambda f: f.start):
        print(f"  {f.kind} {f.nodes} {f.start - r.origin:.1f}-{f.end - r.origin:.1f}", end=";")
    print(f"\n  lines {r.plan.lines} clocks {r.plan.clocks} chain {r.plan.chain} discover {r.plan.discover}\n  {dict(judge.counts)}\n  {dict(r.refusal_texts)} {dict(r.abuses) or ''}")
    loads = [load for _, load in r.cpu]
    print(f"  CPU: mean {sum(loads) / len(loads):.0%}, busiest 2 s {max(loads):.0%}; longest stall of the recorder "
          f"{max((b - a for a, b in r.stalls), default=0):.2f} s, of the switch {r.switch_lag:.2f} s")
    for promise, kind, node, time, detail in bad:
        groups[promise, kind].append((time, node, str(detail)))
    for (promise, kind), cases in sorted(groups.items()):
        cases.sort()
        senders = collections.Counter(detail.split("from node ")[1] for _, _, detail in cases if "from node " in detail)
        print(f"VIOLATION {promise} {kind}: {len(cases)}, first {cases[0]}, last {cases[-1]}\n"
              f"  by node {dict(collections.Counter(node for _, node, _ in cases).most_common(8))}, by sender {dict(senders.most_common(4))}")
    return bad


async def soak(usage=__doc__, plans=PLANS, Run=Run, Judge=Judge, doctored=doctored):
    # `--doctor` shows that the judge can fail, and `--keep` saves the record. Those gains were not measured. Both are
    # off, since a verdict needs neither. Turn on the first after a change to the judge, and the second to trace a
    # violation. No journal entry covers them; tests/soak/README.md does.
    name, *rest = sys.argv[1:] or sys.exit(usage + "\nPlans:\n" + "\n".join(f"  {n}: {p.__doc__}" for n, p in plans.items()))
    r = await Run(plans[name](random.Random(f"{name} {rest[0]}")), rest[0]).run() if name in plans else pickle.load(open(name, "rb"))
    if "--keep" in rest:
        pickle.dump(r, open(rest[rest.index("--keep") + 1], "wb"))
    bad = report(r, Judge)
    for promise, damaged in doctored(r) if "--doctor" in rest else ():
        caught = sum(b[0] == promise for b in Judge(damaged).all()) > sum(b[0] == promise for b in bad)
        print(f"doctored for {promise}: {'caught' if caught else 'MISSED'}")
        assert caught
    return bool(bad), f"{' '.join(sys.argv[1:3])}: {dict(collections.Counter(f'{b[0]} {b[1]}' for b in bad)) or 'no violations'}"


if __name__ == "__main__":
    lib.main(soak)
