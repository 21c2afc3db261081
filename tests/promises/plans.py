"""What a run does: its network, load and faults, all drawn from a seed. Times are from the start of the load."""

import dataclasses
import os
import random

from .record import Fault
from .wallet import JUNK, Wallet

CORES = len(os.sched_getaffinity(0))
PEAK = 3000
STOPS = ["crash", "power-loss", "wipe", "pause"]


@dataclasses.dataclass
class Plan:
    name: str
    seed: int
    public: list[str]
    home: list[str]
    phases: list[tuple[float, float]]  # (seconds, submissions a second)
    faults: list[Fault] = dataclasses.field(default_factory=list)
    hostile: int = 2
    seed_dies: float | None = None  # If set, nodes find each other from one seed, which is killed for good then.
    pool_mb: int | None = None
    top_fees: int = 0  # Further payments of 1 KiB, in the second half of the load, that no least fee stops.
    disk_trouble: str | None = None  # From the start of the load until a node's first power loss or wipe.
    block_lag: float | None = None  # If set, there is a chain, and a node hears of a block up to this much later.
    first_settlement: float = 0  # Until then, blocks only fund.
    spam_rate: int = 0
    alert_seconds: float | None = None
    reorganisations: float = 0  # The chance that a block comes on a new branch, up to five blocks deep.
    burst_rate: float = 0  # Honest payers a second who send 20 payments at once.
    rival_rate: float = 0  # Further overspenders a second, whose rivals go to both sides of a cut.
    trick_rate: float = 0  # Payers a second whose rival comes late, is set aside or is dated far ahead.
    listed_rate: int = 0  # Payments in each block that their wallets submit only afterwards.
    mistakes: float = 0.4  # The chance that a post which must change nothing follows a block. A 409 stops `watching`.
    swamp_at: float | None = None  # When a payer with 100,000 other nonces spends twice.
    syndicate_at: float | None = None  # When a payer with 1,000 accounts spends twice from each.
    crowd: bool = False  # Many payers, and repeats that land just behind their originals.
    proxy_faults: list[Fault] = dataclasses.field(default_factory=list)  # If any, each home node has a send proxy.
    quiet_hops: bool = False  # Own payments leave by two quiet links, as they do on a large network.
    replay: str = ""


def _random_fault(draw, plan, kind, start, seconds):
    nodes = plan.public + plan.home
    count = draw.randint(1, len(nodes) // (2 if kind == "partition" else 3))
    return Fault(kind, draw.sample(nodes, count), start, start + seconds)


def _add_stop(plan, fault):
    """A node suffers one stop at a time, with room to start again in between."""
    busy = [other for other in plan.faults if other.kind != "partition"]
    busy = [other for other in busy if other.start < fault.end + 1 and fault.start < other.end + 1]
    fault.nodes = [node for node in fault.nodes if not any(node in other.nodes for other in busy)]
    if fault.nodes:
        plan.faults.append(fault)


def mayhem(plan, draw, rate):
    """Every kind of fault, overlapping at random."""
    plan.phases = [(30, rate)]
    for kind in STOPS * 2:
        _add_stop(plan, _random_fault(draw, plan, kind, draw.uniform(1, 26), draw.uniform(0.5, 8)))
    plan.faults.append(_random_fault(draw, plan, "partition", draw.uniform(14, 24), draw.uniform(2, 9)))


def quiet(plan, draw, rate):
    """The same, with quiet links. Every third node has a hop that swallows its payments."""
    mayhem(plan, draw, rate)
    plan.quiet_hops = True


def blackouts(plan, draw, rate):
    """The whole network loses power, three times, so that only disks carry what was acknowledged."""
    plan.phases = [(18, rate)]
    for start in (3, 9, 15):
        start += draw.uniform(0, 2)
        plan.faults.append(Fault("power-loss", plan.public + plan.home, start, start + 0.5))


def split(plan, draw, rate):
    """A cut long enough for the clocks to run on each side, which heals after the traffic has ended."""
    plan.phases = [(16, rate)]
    side = draw.sample(plan.public, draw.randint(1, len(plan.public) // 2))
    side += draw.sample(plan.home, len(plan.home) // 2)
    plan.faults = [Fault("partition", side, 1, 27)]
    _add_stop(plan, _random_fault(draw, plan, "power-loss", draw.uniform(4, 14), 1))


def full(plan, draw, rate):
    """Twice as much is offered as a pool holds, and nodes restart while pools fill.

    The least fee stops the usual payments 21 KiB before wallets get `pool-full`. The top fees fill that gap.
    """
    plan.pool_mb, plan.top_fees = 1, 80
    plan.phases = [(7000 / (2 * rate), 2 * rate)]
    for kind in ("crash", "power-loss", "pause"):
        _add_stop(plan, _random_fault(draw, plan, kind, draw.uniform(0.1, 0.7) * plan.phases[0][0], 2))


def spike(plan, draw, rate):
    """The peak, then three times the peak, and a power loss in each."""
    plan.phases = [(2, rate), (4, PEAK), (3, 3 * PEAK), (4, rate)]
    for start in (3, 7):
        plan.faults.append(Fault("power-loss", [draw.choice(plan.public + plan.home)], start, start + 1))


def orphaned(plan, draw, rate):
    """Nodes know only a seed, which dies. Some stop, and then all lose power, so only address books can rejoin them."""
    plan.phases = [(18, rate)]
    plan.seed_dies = draw.uniform(3, 5)
    start = draw.uniform(12, 15)
    plan.faults.append(Fault("power-loss", plan.public + plan.home, start, start + 0.5))
    for kind in ("crash", "power-loss", "pause"):
        _add_stop(plan, _random_fault(draw, plan, kind, draw.uniform(5, 8), draw.uniform(0.5, 3)))


def proxied(plan, draw, rate):
    """Home nodes pay through send proxies. Each proxy stops twice, and its node crashes with payments waiting."""
    plan.phases = [(36, rate)]
    for sender in plan.home:
        for earliest, kind in zip((2, 22), draw.sample(["crash", "pause"], 2)):
            start = earliest + draw.uniform(0, 5)
            plan.proxy_faults.append(Fault(kind, [sender], start, start + draw.choice([0.3, 5, 12])))
        start = draw.choice(plan.proxy_faults[-2:]).start + draw.uniform(0.1, 2)
        _add_stop(plan, Fault(draw.choice(["crash", "power-loss"]), [sender], start, start + draw.uniform(0.5, 3)))
    for kind in ("crash", "power-loss", "pause") * 2:
        start = draw.uniform(1, 33)
        recipients = draw.sample(plan.public, len(plan.public) // 2)
        _add_stop(plan, Fault(kind, recipients, start, start + draw.uniform(0.5, 4)))


def chain(plan, draw, rate):
    """A short run with a chain, reorganisations, cheats, some spam, and one fault of each kind."""
    plan.phases, plan.block_lag, plan.spam_rate = [(16, rate)], 3, rate // 2
    plan.reorganisations, plan.rival_rate, plan.trick_rate, plan.listed_rate = 0.25, 5, 3, 3
    for kind in STOPS:
        victim, start = draw.choice(plan.public + plan.home), draw.uniform(3, 13)
        _add_stop(plan, Fault(kind, [victim], start, start + draw.uniform(0.5, 3)))
    plan.faults.append(Fault("partition", [draw.choice(plan.public), draw.choice(plan.home)], 14, 17))


def with_chain(kind):
    def both(plan, draw, rate):
        kind(plan, draw, rate)
        plan.block_lag, plan.spam_rate = draw.choice([1, 4, 12]), rate // 2

    return both


def fees(plan, draw, rate):
    """Pools fill and the least fee rises, until the chain begins to drain them."""
    full(plan, draw, rate)
    plan.block_lag, plan.first_settlement, plan.top_fees = 2, 0.8 * plan.phases[0][0], 0


def spam(plan, _, rate):
    """No faults, so no excuses: spam through wallets and peers, while blocks come very unevenly."""
    plan.phases, plan.block_lag, plan.spam_rate = [(20, rate)], 12, 8 * rate


def alerts(plan, _, rate):
    """No faults and no hostile peers: within 3 s shops must hear of double spends, and honest payments be covered."""
    plan.phases, plan.block_lag, plan.alert_seconds, plan.hostile = [(20, rate)], 2, 3, 0
    plan.burst_rate = 1


def with_shops(kind):
    """Adds a chain that reorganises, and overspenders who race."""

    def both(plan, draw, rate):
        kind(plan, draw, rate)
        plan.block_lag, plan.spam_rate = draw.choice([1, 4]), rate // 4
        plan.reorganisations, plan.rival_rate, plan.burst_rate = 0.25, 5, 0.3
        plan.trick_rate, plan.listed_rate, plan.mistakes = 5, 5, 0.03

    return both


def swamp(plan, draw, rate):
    """While a cut keeps them apart, both sides cover a rival of a payer with 100,000 other nonces."""
    split(plan, draw, rate)
    plan.faults[0].end, plan.swamp_at = 18, 6


def syndicate(plan, draw, rate):
    """While a cut keeps them apart, both sides cover the rivals of 1,000 accounts."""
    split(plan, draw, rate)
    plan.faults[0].end, plan.syndicate_at = 18, 4


def freezes(plan, draw, rate):
    """Shops' nodes are away with payments covered, for long enough that rivals spread or are confirmed meanwhile."""
    plan.phases = [(36, rate)]
    victims = [draw.choice(plan.public), *draw.sample(plan.home, min(3, len(plan.home)))]
    for kind, victim in zip(("pause", "pause", "power-loss", "wipe"), victims):
        start = draw.uniform(6, 12)
        _add_stop(plan, Fault(kind, [victim], start, start + draw.uniform(12, 23)))


def flicker(plan, draw, rate):
    """Many short stops of public nodes, and a cut just long enough for silent peers to be dropped early."""
    plan.phases = [(20, rate)]
    for kind in ("crash", "power-loss", "pause") * 5:
        start = draw.uniform(1, 19)
        _add_stop(plan, Fault(kind, draw.sample(plan.public, 2), start, start + draw.choice([0.2, 0.7, 3.3])))
    start = draw.uniform(18, 20)
    plan.faults.append(Fault("partition", draw.sample(plan.public, 2) + plan.home[:1], start, start + 3.6))


def peak(plan, draw, rate):
    """The peak and no more, so that no refusal is excused, with a fault of each kind that keeps the disk."""
    plan.phases = [(2, rate), (8, PEAK), (2, rate)]
    for kind in ("crash", "power-loss", "pause"):
        start = draw.uniform(3, 9)
        _add_stop(plan, Fault(kind, [draw.choice(plan.public)], start, start + 1))


def with_crowd(kind):
    """Nine public nodes give each of them eight outbound peers, and six are still left when two are down."""

    def both(plan, draw, rate):
        plan.public, plan.crowd = [f"public{i}" for i in range(max(9, len(plan.public)))], True
        kind(plan, draw, rate)

    return both


KINDS = {kind.__name__: kind for kind in (mayhem, quiet, blackouts, split, full, spike, orphaned)}
CHAIN_KINDS = {kind.__name__: kind for kind in (chain, fees, spam, alerts)}
CHAIN_KINDS |= {f"chain-{kind.__name__}": with_chain(kind) for kind in (mayhem, blackouts, split)}
CROWD_KINDS = {f"crowd-{kind.__name__}": with_crowd(kind) for kind in (flicker, blackouts, split, full, peak, fees)}
CROWD_KINDS |= {f"races-{kind.__name__}": with_crowd(with_chain(kind)) for kind in (flicker, blackouts, split)}
SHOP_KINDS = {f"shops-{kind.__name__}": with_shops(kind)
              for kind in (mayhem, blackouts, split, flicker, swamp, syndicate, freezes)}
ALL_KINDS = KINDS | CHAIN_KINDS | CROWD_KINDS | SHOP_KINDS | {"proxied": proxied}


def default_size():
    """Public nodes, home nodes and the everyday rate that this machine can carry beside other tests."""
    return (5, 6, 400) if CORES >= 16 else (3, 3, 100)


def make(name, seed, public, home, rate, hostile=2):
    plan = Plan(name, seed, [f"public{i}" for i in range(public)], [f"home{i}" for i in range(home)], [])
    plan.hostile = hostile
    ALL_KINDS[name](plan, random.Random(f"{name} {seed}"), rate)
    sizes = f"--public {public} --home {home} --rate {rate} --hostile {hostile}"
    plan.replay = f"python3 -m tests.promises {name} --seed {seed} {sizes}"
    return plan


def overloads(plan, sends):
    """When nodes may refuse: while more than the peak is offered, and for a second after that.

    `sends` says when each submission was due, and when it left. Wallets that fall behind prolong an overload, but
    only if they still send more than the peak.
    """
    start = 0
    for seconds, rate in plan.phases:
        end = start + seconds
        if rate > PEAK:
            left = [sent for due, sent in sends if start <= due < end]
            prolonged = max(left) > end and len(left) > PEAK * (max(left) - start)
            yield start, (max(left) if prolonged else end) + 1
        start = end


def submissions(plan):
    """Signs the load as (time, node, bytes, broken rule). Senders are skewed; 6% is junk, repeats and conflicts."""
    draw = random.Random(f"load {plan.seed}")
    nodes = draw.sample(plan.public + plan.home, len(plan.public + plan.home))
    weights = [1 / rank for rank in range(1, len(nodes) + 1)]
    wallets = {node: Wallet(f"{node} {plan.seed}") for node in nodes}
    load, valid, start = [], [], 0
    for seconds, rate in plan.phases:
        count = int(seconds * rate * (0.94 if plan.crowd else 0.99))  # Rivals and repeats make up the rest.
        for time in sorted(start + draw.uniform(0, seconds) for _ in range(count)):
            (node,), chance = draw.choices(nodes, weights), draw.random()
            if chance < 0.02:
                how = draw.choice(sorted(JUNK))
                load.append((time, node, wallets[node].junk(how), how))
            elif chance < 0.05 and valid:
                load.append((time, draw.choice(nodes), draw.choice(valid[-2000:]), None))
            else:
                size = draw.choice([163, 1024]) if chance > 0.98 else draw.randint(250, 350)
                wallet = Wallet(f"crowd {len(valid)} {plan.seed}") if plan.crowd else wallets[node]
                valid.append(wallet.pay(size))
                load.append((time, node, valid[-1], None))
                if plan.crowd and 0.06 <= chance < 0.11:
                    echo = wallet.spend_again(valid[-1]) if chance < 0.07 else valid[-1]
                    load.append((time + draw.uniform(0.1, 2), draw.choice(plan.public), echo, None))
                if chance < 0.06:
                    rival = wallet.spend_again(valid[-1])
                    load.append((time + draw.choice([0, 0.2, 3]), draw.choice(nodes), rival, None))
        start += seconds
    rich = Wallet(f"rich {plan.seed}")
    for number in range(plan.top_fees):
        time = start * (1 + number / plan.top_fees) / 2
        load.append((time, nodes[number % len(nodes)], rich.pay(1024, fee=256 * 1024), None))
    return sorted(load, key=lambda submission: submission[0])
