"""Holds a record against the promises. Each check yields a `Violation` for what it finds broken."""

import collections
import dataclasses
import itertools
import math

from . import chain_checker, shipping_checker, shop_checker
from .chain_record import NO_NEW_BLOCK, History
from .deadlines import Deadlines
from .record import Violation
from .wallet import JUNK, SPAM
from .wire import short_id

BUSY = {"pool-full", "queue-full", "disk-failed", "first-hop-away", NO_NEW_BLOCK}
TURNED_DOWN = {"pool-full", "conflict", "fee-too-low", "unfunded", "ledger-behind", "first-hop-away"}
# The promise is "about 100 ms", which test_api.py holds a quiet node to. This bound is for a node under load.
SLOWEST_SHOWING = 1
# The documents give no time for a node to notice that its send proxy has died, or works again.
SLOWEST_PROXY_NEWS = 5
SLOWEST_REDIAL, LONGEST_WAIT_FOR_HOPS = 3, 20


def check(record):
    checks = (deadlines, answers, refusals, provenance, streams, showing, conflicts, forwarding, proxies, survival)
    violations = [violation for one in checks for violation in one(record)]
    for more in (chain_checker, shop_checker, shipping_checker) if record.chain else ():
        violations += more.check(record)
    return violations


def deadlines(record):
    senders = {submission.tx: submission for submission in record.acknowledged()}
    for kind, tx, nodes, start in Deadlines(record).violations():
        sender = senders[tx]
        detail = f"acknowledged by {sender.node} {start - sender.answered:.1f} s before this clock started"
        yield Violation(kind, ",".join(nodes), tx, start, detail)


def _as_judged(record):
    """The submissions. `ledger-behind` stands for `unfunded` where the ledger may be old.

    Otherwise it is allowed only on a new disk, until the chain has caught that up.
    """
    history = record.chain and History(record)
    for one in record.submissions:
        stands_in = one.code == "ledger-behind" and one.status == 503 and one.retry_after
        if stands_in and history and history.lacks_a_new_block(one):
            one = dataclasses.replace(one, code=NO_NEW_BLOCK)
        elif stands_in and history and history.may_be_behind(one):
            one = dataclasses.replace(one, status=422, code="unfunded")
        yield one


def answers(record):
    """Every submission to a running node gets the documented answer within a second."""
    for one in _as_judged(record):
        waited_until = min(one.answered or math.inf, record.next_stop(one.node, one.sent))
        if waited_until - one.sent > 1 and record.watched_seconds(one.sent, waited_until) > 1:
            took = f"after {one.answered - one.sent:.2f} s" if one.answered else "never"
            yield Violation("unanswered", one.node, one.tx, one.sent, f"answered {took}")
        if one.answered is None:
            continue
        if one.status == 503:
            right = one.retry_after and (one.code in BUSY or (one.code == "proxy-down" and one.node in record.proxied))
        elif one.status == 402 and one.junk in (None, "underpaid"):
            right = one.code == "fee-too-low" and one.fee < (one.min_fee or 0) * one.size
        elif one.junk:
            right = (one.status, one.code) == (JUNK | SPAM)[one.junk]
        elif one.status == 422:
            right = record.chain and one.code == "unfunded"
        else:
            right = (one.status, one.answered_id) == (202, one.tx) or (one.status, one.code) == (409, "conflict")
        if not right:
            yield Violation("wrong-answer", one.node, one.tx, one.sent, f"{one.status} {one.code} for {one.junk}")


def _rivals(record):
    spends = collections.defaultdict(set)
    for one in record.submissions:
        if not one.junk:
            spends[one.spend].add(one.tx)
    if record.chain:  # It also knows the spends that peers brought.
        spends.clear()
        for tx, payment in record.chain.payments.items():
            spends[payment.spend].add(tx)
    return {tx: ids - {tx} for ids in spends.values() if len(ids) > 1 for tx in ids}


def _rival_may_have_been_unsynced(record, refusal, rivals, pooled):
    """A pool shows an entry only once it is synced, so a stop just after a `409` can erase the reason for it."""
    stops = [fault.start for fault in record.faults if fault.killed and refusal.node in fault.nodes
             and fault.start <= refusal.answered + SLOWEST_SHOWING and refusal.sent <= fault.killed]
    return any(one.tx in rivals and one.sent < refusal.answered and one.code not in TURNED_DOWN
               and pooled.get((refusal.node, one.tx), math.inf) >= stop for stop in stops for one in record.submissions)


def _waits_for_hops(record, refusal):
    """Every honest hop was out of reach, and not all of them for too long. A hostile one may hang up at any time."""
    def away_since(hop):
        # A node that was stopped itself begins to wait when it returns.
        return max((fault.end if fault.kind != "partition" and refusal.node in fault.nodes else fault.start
                    for fault in record.outages(refusal.node, hop)
                    if fault.start <= refusal.answered and refusal.sent <= fault.end + SLOWEST_REDIAL), default=None)

    since = [away_since(hop) for hop in record.hops.get(refusal.node, ()) if hop in record.public]
    return since and None not in since and refusal.sent - max(since) <= LONGEST_WAIT_FOR_HOPS + SLOWEST_REDIAL


def refusals(record):
    """A valid submission is refused only for a rival in that pool, a pool half full, overload, or an absent proxy or hops."""
    rivals = _rivals(record)
    pooled = {(r.node, e.tx): e.at for r in reversed(record.readings) for e in r.entries if e.tx in rivals}
    sizes, half_full = {}, math.inf
    total = 0  # No pool can hold more than all that was offered and not turned down.
    for one in sorted(record.submissions, key=lambda one: one.sent):
        if not one.junk and one.tx not in sizes and one.code not in TURNED_DOWN:
            sizes[one.tx] = one.size
            total += one.size
            if total >= record.pool_bytes / 2:
                half_full = min(half_full, one.sent)
    history = record.chain and History(record)

    def excused(one):
        if history and history.excuses(one):
            return True
        if one.status == 409:
            shown = any(pooled.get((one.node, tx), math.inf) <= one.answered for tx in rivals.get(one.tx, ()))
            return shown or _rival_may_have_been_unsynced(record, one, rivals.get(one.tx, ()), pooled)
        if one.code == "proxy-down":
            return any(fault.start <= one.answered and one.sent <= fault.end + SLOWEST_PROXY_NEWS
                       for fault in record.proxy_outages(one.node))
        if one.code == "first-hop-away":
            return _waits_for_hops(record, one)
        if one.status in (402, 422):
            return one.status == 402 and one.answered >= half_full
        overloaded = any(start <= one.answered and one.sent <= end for start, end in record.overloads)
        return one.answered >= half_full or overloaded or record.disturbed(one.node, one.sent, one.answered)

    for one in _as_judged(record):
        if not one.junk and one.status not in (None, 202) and not excused(one):
            yield Violation("refused-needlessly", one.node, one.tx, one.sent, one.code)


def _relayable(record):
    """After `queue-full` or no answer, docs/shops-and-wallets/api.md lets a payment be relayed all the same."""
    taken = {one.tx for one in record.submissions if not one.junk and one.code in (None, "queue-full")}
    blocks = record.chain.blocks if record.chain else ()
    return taken.union(record.chain.injected if record.chain else (), *(block.confirmed for block in blocks))


def provenance(record):
    """Pools hold only valid transactions that some node did not refuse, with their own bytes."""
    relayable = _relayable(record)
    for reading in record.readings:
        for entry in reading.entries:
            if entry.tx not in relayable:
                yield Violation("invalid", reading.node, entry.tx, entry.shown, "junk, refused or never sent")
        for tx in reading.damaged:
            yield Violation("damaged", reading.node, tx, reading.opened)


def streams(record):
    """On one disk an id has one seq, a seq has one meaning, and nothing is evicted. Nothing expires during a run."""
    by_seq, by_id = collections.defaultdict(dict), collections.defaultdict(dict)
    for reading in record.readings:
        meanings, seqs = by_seq[reading.node, reading.disk], by_id[reading.node, reading.disk]
        previous = 0
        for entry in reading.entries:
            where = (reading.node, entry.tx, entry.shown)
            if entry.seq != previous + 1:
                yield Violation("out-of-order", *where, f"seq {entry.seq} after {previous}, {reading.how}")
            previous = entry.seq
            if meanings.setdefault(entry.seq, entry)[:3] != entry[:3]:
                yield Violation("rewritten", *where, f"was {meanings[entry.seq]}")
            if seqs.setdefault(entry.tx, entry.seq) != entry.seq:
                yield Violation("duplicate", *where, f"at seq {seqs[entry.tx]} and {entry.seq}")
    for last in (reading for reading in record.readings if reading.how == "last"):
        kept = {entry.tx for entry in last.entries}
        for entry in by_seq[last.node, last.disk].values():
            if entry.tx not in kept and entry.shown < last.opened:
                yield Violation("evicted", last.node, entry.tx, entry.shown, f"seq {entry.seq}")


def showing(record):
    """A live reader sees an entry soon after its `at_ms`, and never before it."""
    for reading in (reading for reading in record.readings if reading.how == "live"):
        for entry in reading.entries:
            due = max(entry.at, reading.opened)
            slow = entry.shown - due > SLOWEST_SHOWING and record.watched_seconds(due, entry.shown) > SLOWEST_SHOWING
            if entry.shown < entry.at - 0.05 or (slow and not record.disturbed(reading.node, due, entry.shown)):
                yield Violation("mistimed", reading.node, entry.tx, entry.shown, f"{entry.shown - entry.at:.2f} s")


def conflicts(record):
    """A node that holds two spends of a nonce flags each with the other."""
    rivals = _rivals(record)
    for last in (reading for reading in record.readings if reading.how == "last"):
        held = {entry.tx for entry in last.entries}
        for tx in held & rivals.keys():
            flagged = set(record.flags.get((last.node, tx), ()))
            if not rivals[tx] & held <= flagged <= rivals[tx]:
                yield Violation("unflagged", last.node, tx, last.opened, f"conflicts: {sorted(flagged)}")


def forwarding(record):
    """A link that asks for nothing carries only relayable transactions, each as fluff once and as no stem after."""
    relayable = _relayable(record)
    shorts = collections.Counter(map(short_id, relayable))
    for link in record.forwarded:
        if link.garbled:
            yield Violation("garbled", link.node, "", record.end, link.garbled)
        fluffed = {}
        for time, how, name in link.sightings:
            if name not in (shorts if how == "offer" else relayable):
                yield Violation("forwarded-invalid", link.node, str(name), time, how)
            if (how, name) in fluffed and (how != "offer" or shorts[name] == 1):
                yield Violation("forwarded-twice", link.node, str(name), time, how)
            if how != "stem":
                fluffed[how, name] = time
            elif ("body", name) in fluffed:
                yield Violation("forwarded-twice", link.node, name, time, "a stem after its fluff")


def proxies(record):
    """A node with a send proxy puts no own stem on a direct link, and takes nothing new while the proxy is dead."""
    own = {(one.node, one.tx) for one in record.submissions if one.node in record.proxied}
    for link in record.forwarded:
        for time, how, tx in link.sightings:
            if how == "stem" and (link.node, tx) in own:
                yield Violation("sent-directly", link.node, tx, time)
    times_sent = collections.Counter(one.tx for one in record.submissions)
    for one in record.acknowledged():
        dead = any(fault.kind == "crash" and fault.start + SLOWEST_PROXY_NEWS < one.sent and one.answered < fault.end
                   for fault in record.proxy_outages(one.node))
        if dead and times_sent[one.tx] == 1:
            yield Violation("taken-without-proxy", one.node, one.tx, one.sent)


def survival(record):
    for node, log in record.deaths:
        yield Violation("died", node, "", record.end, log)


def describe(violations, origin, examples=3):
    lines = []
    for kind, group in itertools.groupby(sorted(violations, key=lambda v: (v.kind, v.time)), lambda v: v.kind):
        group = list(group)
        lines.append(f"{kind}: {len(group)}")
        lines += [f"  {v.time - origin:6.2f} s  {v.node}  {v.tx}  {v.detail}" for v in group[:examples]]
    return "\n".join(lines)
