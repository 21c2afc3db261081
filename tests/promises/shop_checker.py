"""What a shop is promised, held against the events that the shops beside each node read."""

import bisect
import collections
import itertools
import math

from .chain_record import CAP, History
from .deadlines import EVERYWHERE, FAST, Deadlines
from .record import Violation

TOLD = 2  # Seconds within which a running node's stream must report what a block has changed.

# The states from which each event may come, and the state that it leads to. None is a payment not yet seen.
STEPS = {
    "seen": ({None}, "open"),
    "covered": ({"open"}, "covered"),
    "uncovered": ({"covered"}, "open"),
    "confirmed": ({"open", "covered", "replaced"}, "confirmed"),
    "replaced": ({"open", "covered", "confirmed"}, "replaced"),
    "unsettled": ({"confirmed", "replaced"}, "open"),
}


def check(record):
    shops = Shops(record)
    checks = (silent_rivals, missed_sales, gaps, stale_streams, unsettled_again, whole_streams, cover, speed)
    return [violation for one in checks for violation in one(shops)]


class Shops:
    """What the shops had been told at any moment. A *place* is a node and the number of its disk."""

    def __init__(self, record):
        self.record, self.chain = record, record.chain
        self.history, self.clocks = History(record), Deadlines(record)
        self.payees = {payee for _, _, payee in self.chain.events}
        self.told = collections.defaultdict(dict)  # By place and id, each state and when it began.
        self.gaps, self.alerts = collections.defaultdict(list), collections.defaultdict(dict)
        for (node, disk, payee), events in self.chain.events.items():
            for event in events:
                if event.type in STEPS:
                    self.told[node, disk].setdefault(event.tx, []).append((event.shown, STEPS[event.type][1]))
                elif event.type == "conflict":
                    for rival in event.ids:
                        self.alerts[node, disk].setdefault((event.tx, rival), event.shown)
                elif event.type == "gap":
                    self.gaps[node, disk, payee].append(event)

    def last_place(self, node):
        return node, self.record.disk_at(node, math.inf)

    def state(self, place, tx, time=math.inf):
        changes = self.told[place].get(tx, ())
        count = bisect.bisect(changes, time, key=lambda change: change[0])
        return changes[count - 1][1] if count else None

    def first(self, place, tx, state):
        return next((time for time, now in self.told[place].get(tx, ()) if now == state), math.inf)

    def deadline(self, node, peer, start):
        """The end of the first 30 s from `start` on through which the two nodes are connected."""
        for since in sorted({start} | {fault.end for fault in self.record.faults if fault.end > start}):
            if {node, peer} <= self.clocks.connected(node, since, since + EVERYWHERE):
                return since + EVERYWHERE
        return math.inf


def _covered_spells(shops):
    """For each payer and payment, every (place, from, until) during which a shop believed it covered."""
    spells = collections.defaultdict(lambda: collections.defaultdict(list))
    for place, told in shops.told.items():
        wipes = [*sorted(shops.clocks.wipes[place[0]]), math.inf]
        for tx, changes in told.items():
            for (start, state), (end, _) in zip(changes, [*changes[1:], (wipes[place[1]], None)]):
                if state == "covered":
                    spells[shops.chain.payments[tx].payer][tx].append((place, start, end))
    return spells


def _exclude_each_other(shops, spends, one, other):
    """They share a nonce, or cost too much even with the cheapest spend of every other nonce that they need."""
    one, other = shops.chain.payments[one], shops.chain.payments[other]
    if one.nonce == other.nonce:
        return True
    balance, first = next(accounts[one.payer] for accounts in shops.history.accounts if one.payer in accounts)
    costs = spends | {one.nonce: [one.cost], other.nonce: [other.cost]}
    return sum(min(costs.get(nonce, [0])) for nonce in range(first, max(one.nonce, other.nonce) + 1)) > balance


def rivalries(shops):
    """Yields each two payments that can't both be confirmed and were covered at once: both spells of each."""
    costs = collections.defaultdict(dict)
    for payment in shops.chain.payments.values():
        costs[payment.payer].setdefault(payment.nonce, []).append(payment.cost)
    for payer, spells in _covered_spells(shops).items():
        if any(len(spends) > 1 for spends in costs[payer].values()) or any(map(shops.history.cheats, spells)):
            for one, other in itertools.permutations(spells, 2):
                if _exclude_each_other(shops, costs[payer], one, other):
                    for here, there in itertools.product(spells[one], spells[other]):
                        if max(here[1], there[1]) < min(here[2], there[2]):
                            yield one, here, other, there


def silent_rivals(shops):
    """Neither stays covered for 10 s, or for 30 s of connection if a fault is near, unless the chain settles one."""
    record, reported = shops.record, set()
    for tx, (place, start, _), rival, ((peer, peers_disk), rival_start, _) in rivalries(shops):
        start = max(start, rival_start)
        troubled = any(fault.start < start + FAST and start - FAST < fault.end for fault in record.faults)
        deadline = shops.deadline(place[0], peer, start) if troubled else start + FAST
        until = min(record.end, shops.history.settled_time(tx), shops.history.settled_time(rival))
        if deadline < until and (place, tx) not in reported and record.disk_at(peer, deadline) == peers_disk:
            later = [state for time, state in shops.told[place][tx] if deadline < time < until]
            same_disk = record.disk_at(place[0], deadline) == place[1]
            if same_disk and "covered" in [shops.state(place, tx, deadline), *later]:
                reported.add((place, tx))
                yield Violation("silent-rival", place[0], tx, deadline, f"{rival} was covered at {peer}")


def _confirmations(shops, node):
    """Yields each payment that the chain confirmed in the end, and when the node heard that. A new disk is owed only
    what was confirmed after its first block."""
    history = shops.history
    posts = history.blocks_posted(node, math.inf)
    born = min((post.answered for post in posts if post.status == 200), default=math.inf)
    number = history.tip
    while number:
        block = shops.chain.blocks[number - 1]
        for tx in block.confirmed if block.made > born else ():
            yield tx, history.heard(node, lambda view: tx in history.confirmed_by[view], shops.record.end)
        number = block.parent


def missed_sales(shops):
    """Each sale of a block is shown within 30 s of the node's taking that block, whether or not a peer holds it."""
    for node in shops.record.nodes:
        for tx, heard in _confirmations(shops, node):
            seen = shops.first(shops.last_place(node), tx, "open")
            if shops.chain.payments[tx].payee in shops.payees and seen > heard + EVERYWHERE:
                if (deadline := shops.deadline(node, node, heard)) < min(seen, shops.record.end):
                    yield Violation("missed-sale", node, tx, deadline)


def gaps(shops):
    """The chain skips no block, so no shop has a gap."""
    for (node, _, payee), events in shops.gaps.items():
        for gap in events if payee == shops.chain.shop else ():
            yield Violation("false-gap", node, "", gap.at)


def _moments(shops, place):
    """Yields every second of the disk's life, and the blocks that the stream may reflect then."""
    record, node = shops.record, place[0]
    first = min(changes[0][0] for changes in shops.told[place].values())
    for time in (first + second for second in range(int(record.end - first) + 1)):
        since = time - TOLD
        while record.watched_seconds(since, time) < TOLD - 0.01:
            since -= 0.1
        if record.disk_at(node, time) == place[1] and not record.disturbed(node, since, time):
            yield time, shops.history.views(node, since, time)


def stale_streams(shops):
    """At every moment, a stream says of each payment what one of the node's blocks of the last two seconds says."""
    for place, told in list(shops.told.items()):
        unsuspected = set(told)
        for time, views in _moments(shops, place) if told else ():
            for tx in list(unsuspected):
                state = shops.state(place, tx, time)
                fate = state if state in ("confirmed", "replaced") else None
                fresh = told[tx][0][0] > time - 0.5  # `seen` comes first even for a payment that is settled.
                if not fresh and all(shops.history.fate(tx, block) != fate for block in views):
                    unsuspected.remove(tx)
                    kind = "stale-answer" if fate else "change-lost"
                    yield Violation(kind, place[0], tx, time, f"the stream says {state} at blocks {views}")


def unsettled_again(shops):
    """What only a dropped block settled is in every pool in the end, unless its payer cheats."""
    history, clocks = shops.history, shops.clocks
    for one in {one.tx: one for one in shops.record.acknowledged()}.values():
        if history.settled_time(one.tx) < math.inf and not history.fate(one.tx, history.tip):
            if not history.cheats(one.tx) and not clocks.is_wiped_out(one):
                end = shops.record.end
                if missing := [node for node in shops.record.nodes if clocks.shown(one.tx, node, end) > end]:
                    yield Violation("not-relayed-again", ",".join(missing), one.tx, end)


def _disorder(node, events):
    states = {}
    for seq, event in enumerate(events, 1):
        before = states.get(event.tx)
        if event.seq != seq or (event.type == "start") != (seq == 1):
            yield Violation("events-out-of-order", node, event.tx or "", event.shown, f"{event} is number {seq}")
            return
        if event.type in STEPS:
            allowed, states[event.tx] = STEPS[event.type]
            fits = before in allowed
        else:
            fits = event.type != "expired" and (event.type != "conflict" or before)  # Nothing expires during a run.
        if not fits:
            yield Violation("impossible-event", node, event.tx, event.shown, f"{event.type} when {before}")


def whole_streams(shops):
    """A stream that was resumed through hang-ups and restarts is whole, and names every sale and rival in the pool."""
    chain = shops.chain
    for (node, _, _), events in chain.events.items():
        yield from _disorder(node, events)
    for key, reread in chain.reread.items():
        for live, again in zip(chain.events.get(key, []), reread):
            if live._replace(shown=0) != again._replace(shown=0):
                yield Violation("event-rewritten", key[0], live.tx or "", live.shown, f"{live} is now {again}")
                break
        if sum(event.shown < shops.record.end for event in chain.events.get(key, [])) > len(reread):
            yield Violation("event-rewritten", key[0], "", shops.record.end, "the stream has shrunk")
    for last in (reading for reading in shops.record.readings if reading.how == "last"):
        place, spends = (last.node, last.disk), collections.defaultdict(set)
        pool = [entry.tx for entry in last.entries if entry.tx in chain.payments]
        for tx in pool:
            spends[chain.payments[tx].spend].add(tx)
        sales = {tx for tx in pool if chain.payments[tx].payee in shops.payees}
        for tx in shops.told[place].keys() - sales:
            yield Violation("impossible-event", last.node, tx, last.opened, "it is no sale in this pool")
        for tx in sales:
            rivals = spends[chain.payments[tx].spend] - {tx}
            if tx not in shops.told[place]:
                if not (last.disk and shops.history.settled_time(tx) < math.inf):
                    yield Violation("change-lost", last.node, tx, last.opened, "never seen")
            elif shops.history.settled_time(tx) == math.inf and not shops.history.cheats(tx):
                if any((tx, rival) not in shops.alerts[place] for rival in rivals):
                    yield Violation("change-lost", last.node, tx, last.opened, "no conflict")


def _covered_in(shops, pool):
    """The definition: one spend of each nonce from the account's next on, within the balance and the cap."""
    payers, covered = collections.defaultdict(dict), set()
    for tx in pool:
        payment = shops.chain.payments[tx]
        payers[payment.payer].setdefault(payment.nonce, []).append(tx)
    for payer, spends in payers.items():
        (balance, nonce), room = shops.history.account(payer, shops.history.tip), CAP
        while len(spends.get(nonce, ())) == 1:
            payment = shops.chain.payments[spends[nonce][0]]
            balance, room, nonce = balance - payment.cost, room - payment.size, nonce + 1
            if balance >= 0 and room >= 0:
                covered.add(spends[payment.nonce][0])
    return covered


def cover(shops):
    """Once all is quiet, the stream and the answer by id call just those payments covered that the definition does.

    A trickster's rival may be known and not open, so only its cover is judged here, and not the lack of it.
    """
    last = {(look.node, look.what): look.value for look in shops.chain.looks if look.last}
    for node in (node for node, what in last if what == "open"):
        place = shops.last_place(node)
        covered = _covered_in(shops, shops.chain.payments.keys() & last[node, "open"])
        answers = [(tx, shops.state(place, tx) == "covered", "the stream") for tx in shops.told[place]]
        answers += [(tx, said, "by id") for tx, said in last.get((node, "covered"), {}).items()]
        for tx, said, how in answers:
            hidden_rival = tx in shops.chain.payments and shops.chain.payments[tx].role == "trickster"
            if said != (tx in covered) and (said or not hidden_rival):
                yield Violation("wrong-cover", node, tx, shops.record.end, f"{how}: {said}")


def timings(shops):
    """Sorted seconds at every shop: from an acknowledgement to `covered`, and from a pair's second to `conflict`.

    Only payers whom the chain ignores count for cover, so that no block cuts a slow case short.
    """
    seconds, spends = {"cover": [], "cover in a burst": [], "alert": []}, collections.defaultdict(dict)
    signed = collections.Counter(payment.spend for payment in shops.chain.payments.values())
    for one in shops.record.acknowledged():
        spends[shops.chain.payments[one.tx].spend].setdefault(one.tx, one.answered)
    for place in map(shops.last_place, shops.record.nodes):
        for spend, acknowledged in spends.items():
            for tx in acknowledged:
                payment, start = shops.chain.payments[tx], max(acknowledged.values())
                if payment.payee != shops.chain.shop or payment.funded > 1:
                    continue
                if payment.role in ("ignored", "burst") and signed[spend] == 1:
                    name = "cover" if payment.role == "ignored" else "cover in a burst"
                    seconds[name].append(shops.first(place, tx, "covered") - start)
                elif payment.role == "double-spender" and len(acknowledged) == 2:
                    (rival,) = acknowledged.keys() - {tx}
                    seconds["alert"].append(shops.alerts[place].get((tx, rival), math.inf) - start)
    return {name: sorted(values) for name, values in seconds.items() if values}


def _p99(values):
    return values[len(values) * 99 // 100]


def speed(shops):
    for name, values in timings(shops).items() if shops.chain.alert_seconds and shops.payees else ():
        if _p99(values) > shops.chain.alert_seconds:
            kind = "slow-alert" if name == "alert" else "slow-cover"
            yield Violation(kind, "", "", shops.record.end, f"{name} in the shop's stream: p99 {_p99(values):.2f} s")


def contested(shops):
    """How many payments of each role were covered while a rival was."""
    return collections.Counter(shops.chain.payments[tx].role for tx in {tx for tx, *_ in rivalries(shops)})


def summary(record):
    shops = Shops(record)
    types = collections.Counter(event.type for events in record.chain.events.values() for event in events)
    lines = [f"events: {dict(types)}; covered beside a covered rival: {dict(contested(shops))}"]
    for name, values in timings(shops).items() if not record.faults else ():
        lines.append(f"{name}: median {values[len(values) // 2]:.2f} s, p99 {_p99(values):.2f} s, of {len(values)}")
    return "\n".join(lines)
