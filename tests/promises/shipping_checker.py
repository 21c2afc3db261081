"""When a shop may ship: pledges, `covered_for_ms`, `watching` and `ready`.

This folder's chain builds from no draft, so whether a pledged sale is paid is left to the pledges' own recorder.
"""

import bisect
import collections
import math

from .deadlines import EVERYWHERE
from .record import Violation
from .shop_checker import Shops

SHIP = 10  # Seconds of cover after which a shop ships.
PEER_LAG = 5  # A node that is watching is at most this far behind most of its outbound peers.
SILENCE = 3  # `ready` ends within this time of most outbound peers falling silent.
FREEZE = 3  # The shortest pause that is taken for a freeze. The promise names none.
SLACK = 0.25  # For a signal or a cut to take effect, and for what was on its way.
SHOWING = 1  # A reader may see an entry this much later than the node took it.


def check(record):
    shops = Shops(record)
    checks = (pledged_rivals, unbroken_cover, ready_after_freezes, ready_in_silence, current_ledgers, keeping_up, at_rest)
    return [violation for one in checks for violation in one(shops)]


def _statuses(shops, node):
    return [look for look in shops.chain.looks if look.what == "status" and look.node == node]


def _absences(record, node):
    """The times that the node was down or frozen."""
    stops = (fault for fault in record.faults if fault.kind != "partition" and node in fault.nodes)
    return [stop for stop in stops if stop.kind != "pause" or stop.end - stop.start >= FREEZE]


def _earliest(record, question):
    """The earliest that the node can have made its answer."""
    ends = (stop.end - SLACK for stop in _absences(record, question.node)
            if stop.kind == "pause" and stop.start + SLACK < question.sent < stop.end)
    return max([question.sent, *ends])


def shipments(shops):
    return [quote for quote in shops.chain.quotes if quote.seconds >= SHIP]


def _contested_nonces(shops):
    """For each payer, the nonces that it spent more than once, and their spends."""
    spends, contested = collections.defaultdict(set), collections.defaultdict(dict)
    for tx, payment in shops.chain.payments.items():
        spends[payment.spend].add(tx)
    for (payer, nonce), ids in spends.items():
        if len(ids) > 1:
            contested[payer][nonce] = ids
    return contested


def pledged_rivals(shops):
    """No two spends of a nonce are both pledged, unless the maker has lost its disk. Only a pledge starts a count."""
    maker, first = shops.record.public[0], {}
    wiped = any(fault.kind == "wipe" and maker in fault.nodes for fault in shops.record.faults)
    for quote in shops.chain.quotes:
        if quote.seconds and not quote.pledged:
            yield Violation("count-without-pledge", quote.node, quote.tx, quote.answered)
        if quote.pledged and not wiped and first.setdefault(shops.chain.payments[quote.tx].spend, quote.tx) != quote.tx:
            yield Violation("rivals-pledged", quote.node, quote.tx, quote.answered)


def unbroken_cover(shops):
    """`covered_for_ms` reaches back past no absence, no answer of "not watching", and no start or loss of cover."""
    breaks = collections.defaultdict(list)  # By node, or node and payment: when it was known, and the earliest it was.
    for node in shops.record.nodes:
        breaks[node] += [(look.answered, look.sent) for look in _statuses(shops, node) if not look.value["watching"]]
        breaks[node] += [(stop.start + SLACK, stop.end - SLACK if stop.kind == "pause" else stop.start)
                         for stop in _absences(shops.record, node)]
    for quote in (quote for quote in shops.chain.quotes if not quote.seconds):
        breaks[quote.node, quote.tx].append((quote.answered, quote.sent))
    for (node, _, _), events in shops.chain.events.items():
        for event in (event for event in events if event.type in ("covered", "uncovered", "replaced", "confirmed")):
            breaks[node, event.tx].append((event.shown, event.at - SHOWING))
    for quote in (quote for quote in shops.chain.quotes if quote.seconds):
        earlier = (time for known, time in breaks[quote.node] + breaks[quote.node, quote.tx] if known < quote.sent)
        most = quote.answered - max(earlier, default=-math.inf) if quote.covered else 0
        if quote.seconds > most + (0.01 if quote.covered else 0):
            detail = f"{quote.seconds} s, but at most {most:.2f} s without a break"
            yield Violation("overstated-cover", quote.node, quote.tx, quote.answered, detail)


def thaws(shops):
    """Yields the questions about the status that waited for a frozen node."""
    for node in shops.record.nodes:
        for stop in (stop for stop in _absences(shops.record, node) if stop.kind == "pause"):
            yield from (look for look in _statuses(shops, node) if stop.start + SLACK < look.sent < stop.end - SLACK)


def ready_after_freezes(shops):
    for look in thaws(shops):
        if look.value["ready"]:
            yield Violation("ready-after-freeze", look.node, "", look.answered)


def silences(shops):
    """Yields the answers given in the two seconds after most of a node's outbound peers had been silent for three.

    Each comes with its cut.
    Hostile peers are outside every cut. A node that has spare peers may have replaced the silent, so it is left out.
    """
    record, hostile = shops.record, shops.chain.hostile
    for fault in record.faults:
        for node, peers in shops.chain.outbound.items() if fault.kind == "partition" else ():
            inside, due = node in fault.nodes, fault.start + SILENCE + SLACK
            linked = shops.clocks.connected(node, fault.start - SHIP, fault.start - SLACK)
            up = [peer for peer in peers if peer in linked and not record.disturbed(peer, fault.start, due + 2)]
            silent = sum((peer in fault.nodes) != inside for peer in up) + hostile * inside
            has_spares = len(peers) < len(set(record.public) - {node})
            if node in linked and not has_spares and silent > (len(peers) + hostile) / 2:
                yield from ((fault, look) for look in _statuses(shops, node)
                            if due < look.sent and look.answered < min(due + 2, fault.end))


def ready_in_silence(shops):
    """A node that has dropped all of its outbound peers goes by its inbound ones, and may be ready again."""
    for fault, look in silences(shops):
        peers = look.value["peers"]
        lapsed = any(fault.start <= earlier.answered and earlier.sent < look.sent and not earlier.value["ready"]
                     for earlier in _statuses(shops, look.node))
        if look.value["ready"] and not (peers["outbound"] == 0 and peers["inbound"] > 0 and lapsed):
            yield Violation("ready-in-silence", look.node, "", look.sent)


def current_ledgers(shops):
    """A node watches only while it is ready, and after a block that came since and did not say `catching_up`."""
    for node in shops.record.nodes:
        posts = [post for post in shops.chain.posts[node] if post.status in (200, None)]
        unready = -math.inf
        for look in _statuses(shops, node):
            unready = unready if look.value["ready"] else _earliest(shops.record, look)
            since = max([unready, *(stop.start for stop in _absences(shops.record, node) if stop.end < look.sent)])
            current = any(since <= post.answered and post.sent <= look.answered and not post.catching_up
                          for post in posts)
            if look.value["watching"] and not (look.value["ready"] and current):
                yield Violation("watching-unduly", node, "", look.sent, f"ready: {look.value['ready']}")


def keeping_up(shops):
    """A node that watches has what most of its outbound peers had 5 s ago. So has one that is ready after an absence.

    Only the number of its outbound peers is known, so all that are hostile or lack a payment count as among them.
    """
    record, clocks = shops.record, shops.clocks
    plain = [tx for tx, one in shops.chain.payments.items()
             if one.role == "ignored" and one.funded == 1 and clocks.first_shown.get(tx)]
    for node in record.nodes:
        peers = [peer for peer in record.public if peer != node]
        for look in _statuses(shops, node):
            then = _earliest(record, look) - PEER_LAG
            if not look.value["watching"]:
                returns = [stop.end for stop in _absences(record, node) if stop.end < look.answered]
                then = min(then, max(returns, default=-math.inf) - PEER_LAG) if look.value["ready"] else -math.inf
            due, outbound = look.answered + SHOWING, look.value["peers"]["outbound"]
            if then == -math.inf or record.disturbed(node, look.answered, due) or record.watched_seconds(
                    look.answered, due) < SHOWING / 2:
                continue
            for tx in _not_yet_shown(shops, node, due, plain):
                lacking = sum(clocks.shown(tx, peer, look.answered) > then for peer in peers)
                if outbound - shops.chain.hostile - lacking > outbound / 2:
                    kind = "watching-behind" if look.value["watching"] else "ready-behind"
                    yield Violation(kind, node, tx, look.answered, f"{len(peers) - lacking} peers had it")
                    break


def _not_yet_shown(shops, node, time, ids):
    return [tx for tx in ids if shops.clocks.shown(tx, node, time) > time]


def at_rest(shops):
    """Once all is quiet every node watches, so that no node passes these checks by never telling a shop to ship."""
    for node in shops.record.nodes:
        looks = _statuses(shops, node)
        for look in looks[: bisect.bisect(looks, shops.record.end, key=lambda look: look.answered)][-1:]:
            quiet = all(fault.end + EVERYWHERE - 1 < look.sent for fault in shops.record.faults)
            if quiet and look.value["pool"]["bytes"] < shops.record.pool_bytes / 2 and not look.value["watching"]:
                yield Violation("not-watching", node, "", look.sent, str(look.value))


def listed_first(shops):
    """The acknowledgements of payments that the node had already heard confirmed, in a block that was then dropped."""
    history = shops.history
    return [one for one in shops.record.acknowledged() if not history.fate(one.tx, history.tip)
            and all(one.tx in history.confirmed_by[block] for block in history.views(one.node, one.sent, one.sent))]


def summary(record):
    shops = Shops(record)
    contested, shipped = _contested_nonces(shops), {(quote.node, quote.tx) for quote in shipments(shops)}
    doubtful = sum(bool(contested[shops.chain.payments[tx].payer]) for _, tx in shipped)
    listed = listed_first(shops)
    stopped = sum(any(stop.start > one.answered for stop in _absences(record, one.node)) for one in listed)
    return (f"{len(record.chain.quotes)} answers on shipping; {len({tx for _, tx in shipped})} payments reached 10 s, "
            f"{len(shipped)} times at a node, {doubtful} of those from a payer who spent twice; "
            f"{len(list(thaws(shops)))} thaws; {len(list(silences(shops)))} answers in silence; "
            f"{len(listed)} acknowledged after a block that was dropped, {stopped} by a node that then stopped")
