"""The promises to the chain's software, to shops and about cheats. Each check yields what it finds broken."""

import collections
import math

from .chain_record import CAP, CHEATS, History
from .deadlines import FAST, Deadlines
from .record import Violation
from .wallet import LARGEST

BLOCK_ANSWERS = {"next": 204, "snapshot": 204, "repeat": 204, "gap": 409, "no-token": 401}
PUNISHMENTS = {"misbehaved"}


def check(record):
    checks = (block_answers, ledgers, fates, open_pools, least_fees, repeats, shops, sales, alerts, cheats, links)
    history = History(record)
    return [violation for one in checks for violation in one(record, history)]


def _looks(record, what):
    return (look for look in record.chain.looks if look.what == what)


def _last_readings(record):
    return (reading for reading in record.readings if reading.how == "last")


def block_answers(record, history):
    for post in (post for posts in record.chain.posts.values() for post in posts):
        if post.status is None:
            wrong = not record.disturbed(post.node, post.sent, post.sent + FAST)
        else:
            least, most = history.heights(post.node, post.sent, post.answered)
            wrong = post.status != BLOCK_ANSWERS[post.how] or (
                post.how == "gap" and not least <= post.said_height <= most)
        if wrong:
            yield Violation("wrong-block-answer", post.node, "", post.sent, str(post))


def ledgers(record, history):
    """A block that got 204 outlasts any crash, one that was turned down changes nothing, and accounts follow."""
    for look in (*_looks(record, "status"), *_looks(record, "account")):
        least, most = history.heights(look.node, look.sent, look.answered)
        height = look.value.get("chain", look.value)["height"]
        if not least <= height <= most:
            yield Violation("wrong-height", look.node, "", look.sent, f"{height}, not {least} to {most}")
        elif look.what == "account":
            if (look.value["balance"], look.value["next_nonce"]) != history.account(look.value["key"], height):
                yield Violation("wrong-account", look.node, "", look.sent, str(look.value))


def fates(record, history):
    """A state says just what the node's blocks say. A replaced payment may be unknown to a node that never had it."""
    clocks = Deadlines(record)
    for look in _looks(record, "states"):
        least, most = history.heights(look.node, look.sent, look.answered)
        for tx, state in look.value.items():
            height, fate = history.settled_height(tx), "confirmed" if tx in history.confirmed else "replaced"
            held = clocks.shown(tx, look.node, look.sent) < look.sent
            allowed = {fate} if height <= most else set()
            if height > least:
                allowed |= {"seen"} if held else {"seen", "relaying", None}
            elif fate == "replaced" and not held:
                allowed.add(None)
            if state not in allowed:
                detail = f"{state} at heights {least} to {most}; {fate} by {height}"
                yield Violation("wrong-state", look.node, tx, look.sent, detail)


def open_pools(record, history):
    """What a block settled is in no later page, and nothing else leaves."""
    for look in _looks(record, "open"):
        least, _ = history.heights(look.node, look.sent, look.answered)
        for tx in look.value:
            if history.settled_height(tx) <= least:
                yield Violation("came-back", look.node, tx, look.sent, f"at height {least}")
        for last in (last for last in _last_readings(record) if look.last and last.node == look.node):
            for tx in {entry.tx for entry in last.entries}.difference(look.value):
                if history.settled_height(tx) == math.inf:
                    yield Violation("evicted", look.node, tx, look.sent, "listed only as settled")


def least_fees(record, _):
    """It is 1 for each byte until the pool is half full, has risen by 60%, and never falls as a pool fills."""
    highest = 1
    for look in sorted(_looks(record, "status"), key=lambda look: (look.value["pool"]["bytes"], look.value["min_fee"])):
        share, fee = look.value["pool"]["bytes"] / record.pool_bytes, look.value["min_fee"]
        if fee < highest or (share < 0.5 and fee != 1) or (share > 0.6 and fee == 1):
            yield Violation("wrong-least-fee", look.node, "", look.sent, f"{fee} at {share:.1%} full")
        else:
            highest = fee


def repeats(record, history):
    """A node that acknowledged a payment does so again, however full it is and whatever the chain has done."""
    first, clocks = {}, Deadlines(record)
    for one in sorted(record.submissions, key=lambda one: one.sent):
        place = one.node, record.disk_at(one.node, one.sent), one.tx
        if one.status == 202:
            first.setdefault(place, one.answered)
        elif one.status and one.code != "queue-full" and first.get(place, math.inf) < one.sent:
            if not history.cheats(one.tx):
                replaced = one.code == "conflict" and history.excuses(one)
                unpooled = clocks.shown(one.tx, one.node, one.sent) == math.inf
                kind = "repeat-refused-once-replaced" if replaced and unpooled else "repeat-refused"
                yield Violation(kind, one.node, one.tx, one.sent, one.code)


def shops(record, _):
    """A shop reads just the payments to it and later spends of their nonces, once each, naming the earlier spends."""
    chain = record.chain
    for last in _last_readings(record):
        earlier, expected = collections.defaultdict(list), {}
        for entry in (entry for entry in last.entries if entry.tx in chain.payments):
            spends = earlier[chain.payments[entry.tx].spend]
            if any(chain.payments[tx].payee == chain.shop for tx in [*spends, entry.tx]):
                expected[entry.seq, entry.tx] = set(spends)
            spends.append(entry.tx)
        for how in ("stream", "pages"):
            read = chain.shops[last.node, how]
            for _, tx in expected.keys() - {sale[:2] for sale in read}:
                yield Violation("shop-gap", last.node, tx, last.opened, how)
            for previous, sale in zip([None, *read], read):
                if sale[:2] not in expected or (previous and previous.seq >= sale.seq):
                    yield Violation("shop-surplus", last.node, sale.tx, sale.shown, f"{how}, seq {sale.seq}")
                    continue
                spend = chain.payments[sale.tx].spend
                pooled = set(earlier[spend])
                if record.disturbed(last.node, sale.shown, sale.shown + 1):  # A rival may not have been synced yet.
                    pooled |= _spends(chain, set(sale.conflicts))[spend]
                if not expected[sale[:2]] <= set(sale.conflicts) <= pooled - {sale.tx}:
                    yield Violation("unflagged", last.node, sale.tx, sale.shown, f"{how}: {sale.conflicts}")


def sales(record, history):
    """A confirmed payment reaches each node that stayed connected to its first pool, even after its block."""
    clocks = Deadlines(record)
    for one in record.acknowledged():
        if one.tx in history.confirmed and (shown := clocks.first_shown.get(one.tx)):
            (source, _), born = min(shown.items(), key=lambda item: item[1])
            start = max(born, clocks.clock_start(one))
            nodes = clocks.connected(source, born - FAST, start + FAST)
            missing = [node for node in sorted(nodes) if clocks.shown(one.tx, node, start + FAST) > start + FAST]
            if missing and source in nodes:
                kind = "sale-missed" if record.chain.payments[one.tx].funded == 1 else "sale-of-new-money-missed"
                yield Violation(kind, ",".join(missing), one.tx, start, f"first at {source}")


def alert_seconds(record):
    """For each shop and each pair of spends that were both acknowledged, how long until it had been warned."""
    chain, pairs = record.chain, collections.defaultdict(dict)
    for one in record.acknowledged():
        if chain.payments[one.tx].role == "double-spender":
            pairs[one.spend].setdefault(one.tx, one.answered)
    seconds = []
    for node in record.nodes:
        warned = {sale.tx: sale.shown for sale in chain.shops[node, "stream"] if sale.conflicts}
        for pair in (pair for pair in pairs.values() if len(pair) == 2):
            seconds.append(min(warned.get(tx, math.inf) for tx in pair) - max(pair.values()))
    return sorted(seconds)


def alerts(record, _):
    if record.chain.alert_seconds and (seconds := alert_seconds(record)):
        if (slow := seconds[len(seconds) * 99 // 100]) > record.chain.alert_seconds:
            yield Violation("slow-alert", "", "", record.end, f"p99 {slow:.2f} s")


def _spends(chain, ids):
    spends = collections.defaultdict(set)
    for tx in ids & chain.payments.keys():
        spends[chain.payments[tx].spend].add(tx)
    return spends


def known_cheats(chain, ids):
    """The cheats of whom these transactions hold a conflict."""
    pairs = (ids for ids in _spends(chain, ids).values() if len(ids) > 1)
    return {chain.payments[tx].payer for ids in pairs for tx in ids if chain.payments[tx].role in CHEATS}


def cheats(record, _):
    """Every node learns of a cheat's conflict, and holds no third spend and no more of a payer than the cap."""
    chain, clocks = record.chain, Deadlines(record)
    exposed = known_cheats(chain, {one.tx for one in record.acknowledged() if not clocks.is_wiped_out(one)})
    pools = [(look, set(look.value)) for look in _looks(record, "open") if look.last]
    pooled = set().union(*(known_cheats(chain, pool) for _, pool in pools))
    overspenders = {payment.payer for payment in chain.payments.values() if payment.role == "overspender"}
    for payer in exposed & overspenders - pooled:
        yield Violation("overspender-unexposed", "all", "", record.end, f"a conflict of {payer}")
    exposed = pooled | exposed - overspenders
    restarted = {node for f in record.faults if f.kind in ("crash", "power-loss") for node in f.nodes}
    steady = [pool for look, pool in pools if look.node not in restarted]
    stranded = overspenders.difference(*(known_cheats(chain, pool) for pool in steady))
    for look, pool in pools:
        for payer in exposed - known_cheats(chain, pool):
            kind = "unaware-after-a-restart" if payer in stranded else "unaware"
            yield Violation(kind, look.node, "", look.sent, f"of a conflict of {payer}")
        first_spends = collections.Counter()
        for (payer, _), ids in _spends(chain, pool).items():
            first_spends[payer] += min(chain.payments[tx].size for tx in ids)
            if len(ids) > 2:
                yield Violation("third-spend", look.node, min(ids), look.sent, f"{len(ids)} spends")
        for payer, size in first_spends.items():
            if size > CAP + LARGEST:  # A payer's first pair gets in even if it does not fit.
                yield Violation("over-cap", look.node, "", look.sent, f"{size} bytes of {payer}")


def links(record, _):
    """No honest peer is blamed, and with no fault no link between honest nodes ends at all."""
    for node, peer, reason in record.chain.broken_links:
        if reason in PUNISHMENTS or not record.faults:
            yield Violation("punished", node, "", record.end, f"its link to {peer} ended: {reason}")
