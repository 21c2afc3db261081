"""The promises to the chain's software and to readers of the pool. Each check yields what it finds broken."""

import collections
import math

from .chain_record import CAP, History
from .deadlines import EVERYWHERE, FAST, Deadlines
from .record import Violation
from .wallet import SMALLEST

BLOCK_ANSWERS = {"next": 200, "snapshot": 200, "repeat": 200, "stale": 409, "orphan": 409, "too-deep": 409,
                 "malformed": 400, "no-token": 401}
PUNISHMENTS = {"misbehaved"}


def check(record):
    checks = (block_answers, ledgers, fates, open_pools, least_fees, repeats, shops, sales, alerts, limits, links)
    history = History(record)
    return [violation for one in checks for violation in one(record, history)]


def _looks(record, what):
    return (look for look in record.chain.looks if look.what == what)


def _last_readings(record):
    return (reading for reading in record.readings if reading.how == "last")


def block_answers(record, history):
    for post in (post for posts in record.chain.posts.values() for post in posts):
        if post.status is None:  # One that was sent after the run's end may have been cut off with it.
            wrong = post.sent < record.end and not record.disturbed(post.node, post.sent, post.sent + FAST)
        else:
            wrong = post.status != BLOCK_ANSWERS[post.how] or (
                post.status == 200 and post.block and post.said_height not in (None, history.height[post.block]))
        if wrong:
            yield Violation("wrong-block-answer", post.node, "", post.sent, str(post))


def ledgers(record, history):
    """A block that got 200 outlasts any crash, one that was turned down changes nothing, and accounts follow."""
    for look in _looks(record, "head"):
        if look.value not in (views := history.views(look.node, look.sent, look.answered, forks=False)):
            yield Violation("wrong-height", look.node, "", look.sent, f"block {look.value}, at blocks {views}")
    for look in (*_looks(record, "status"), *_looks(record, "account")):
        views = history.views(look.node, look.sent, look.answered, forks=look.what == "status")
        height = look.value.get("chain", look.value)["height"]
        if not (blocks := [block for block in views if history.height[block] == height]):
            yield Violation("wrong-height", look.node, "", look.sent, f"{height}, at blocks {views}")
        elif look.what == "account":
            account = look.value["balance"], look.value["next_nonce"]
            if all(account != history.account(look.value["key"], block) for block in blocks):
                yield Violation("wrong-account", look.node, "", look.sent, str(look.value))


def fates(record, history):
    """A state says just what the node's blocks say. A replaced payment may be unknown to a node that never had it.

    Only a node's own payment can be `relaying` once it is in the pool. A state that only a dropped block gave is stale.
    """
    clocks, own = Deadlines(record), {(one.node, one.tx) for one in record.submissions}
    for look in _looks(record, "states"):
        views = history.views(look.node, look.sent, look.answered)
        for tx, state in look.value.items():
            allowed = {history.fate(tx, block) for block in views}
            unsettled, held = None in allowed, clocks.shown(tx, look.node, look.sent) < look.sent
            allowed.discard(None)
            if unsettled:
                allowed |= {"seen", "relaying"} if (look.node, tx) in own else {"seen"}
            if not held and (unsettled or "replaced" in allowed):
                allowed.add(None)
            if state not in allowed:
                earlier = [post.block for post in history.blocks_posted(look.node, look.sent) if post.sent < look.sent]
                stale = state and any(history.fate(tx, block) == state for block in earlier)
                detail = f"{state} at blocks {views}, not one of {allowed}"
                yield Violation("stale-answer" if stale else "wrong-state", look.node, tx, look.sent, detail)


def open_pools(record, history):
    """What a block settled is in no later page, and nothing else leaves but a cheat's surplus."""
    for look in _looks(record, "open"):
        views = history.views(look.node, look.sent, look.answered)
        for tx in look.value:
            if all(history.fate(tx, block) for block in views):
                yield Violation("came-back", look.node, tx, look.sent, f"at blocks {views}")
        for last in (last for last in _last_readings(record) if look.last and last.node == look.node):
            for tx in {entry.tx for entry in last.entries}.difference(look.value):
                if not history.fate(tx, history.tip) and not history.cheats(tx):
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


def _latecomers(record, history, last):
    """Cheats' payments that a pool took after its last reading, such as one whose far expiry has come nearer."""
    readings = (reading for reading in record.readings if (reading.node, reading.disk) == (last.node, last.disk))
    held = {entry.tx for entry in last.entries}
    late = {entry.tx: entry for reading in readings for entry in reading.entries[len(last.entries) :]
            if entry.shown > last.opened and history.cheats(entry.tx) and entry.tx not in held}
    return sorted(late.values())


def shops(record, history):
    """A shop reads just the payments to it and their rivals, once each, naming the earlier spends.

    A live reader may have passed a rival before the payment came. The pages are read last, so they have it.
    """
    chain = record.chain
    for last in _last_readings(record):
        earlier, expected = collections.defaultdict(list), {}
        late = _latecomers(record, history, last)
        for entry in (entry for entry in [*last.entries, *late] if entry.tx in chain.payments):
            spends = earlier[chain.payments[entry.tx].spend]
            if any(chain.payments[tx].payee == chain.shop for tx in [*spends, entry.tx]):
                expected[entry.seq, entry.tx] = set(spends)
            spends.append(entry.tx)
        allowed = dict(expected)
        for entry in (entry for entry in [*last.entries, *late] if entry.tx in chain.payments):
            sales = [tx for tx in earlier[chain.payments[entry.tx].spend] if chain.payments[tx].payee == chain.shop]
            if sales:
                allowed.setdefault((entry.seq, entry.tx), {sales[0]})
        owed = {"stream": expected.keys(),
                "pages": {one for one, named in allowed.items() if not named & {entry.tx for entry in late}}}
        for how in ("stream", "pages"):
            read = chain.shops[last.node, how]
            for _, tx in owed[how] - {one[:2] for one in [*read, *late]}:  # It may have read before they came.
                yield Violation("shop-gap", last.node, tx, last.opened, how)
            for previous, sale in zip([None, *read], read):
                if sale[:2] not in allowed or (previous and previous.seq >= sale.seq):
                    yield Violation("shop-surplus", last.node, sale.tx, sale.shown, f"{how}, seq {sale.seq}")
                    continue
                spend = chain.payments[sale.tx].spend
                pooled = set(earlier[spend])
                if record.disturbed(last.node, sale.shown, sale.shown + 1):  # A rival may not have been synced yet.
                    pooled |= _spends(chain, set(sale.conflicts))[spend]
                if not allowed[sale[:2]] <= set(sale.conflicts) <= pooled - {sale.tx}:
                    yield Violation("unflagged", last.node, sale.tx, sale.shown, f"{how}: {sale.conflicts}")


def _last_revived(history, node, tx, start):
    """When the node last took a block that dropped the payment's replacement, or else `start`."""
    posts = [post for post in history.blocks_posted(node, start) if post.status == 200]
    revivals = (post for before, post in zip(posts, posts[1:]) if history.fate(tx, before.block) == "replaced")
    return max((post.answered for post in revivals), default=start)


def sales(record, history):
    """A confirmed payment reaches each node that stayed connected to its first pool, even after its block.

    A node may rightly decline a cheat's payment, so for that the clock starts when the node has the block.
    The promise to shops allows 30 s. The protocol goes on pushing what is settled, so with no fault near it has 10 s.
    While a node's blocks say that the payment is replaced, it is owed nothing, and its time starts again afterwards.
    """
    clocks = Deadlines(record)

    def misses(node, tx, source, born, start):
        if history.cheats(tx):
            start = max(start, history.heard(node, lambda block: tx in history.confirmed_by[block], start))
        start = max(start, _last_revived(history, node, tx, start))
        troubled = any(fault.start < start + FAST and start - FAST < fault.end for fault in record.faults)
        due = start + (EVERYWHERE if troubled else FAST)
        return clocks.shown(tx, node, due) > due and {node, source} <= clocks.connected(source, born - FAST, due)

    for one in record.acknowledged():
        relayed_first = record.chain.payments[one.tx].role != "listed"  # Otherwise it was settled from the start.
        if relayed_first and one.tx in history.confirmed and (shown := clocks.first_shown.get(one.tx)):
            (source, _), born = min(shown.items(), key=lambda item: item[1])
            start = max(born, clocks.clock_start(one))
            if missing := [node for node in sorted(record.nodes) if misses(node, one.tx, source, born, start)]:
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


def limits(record, history):
    """No pool holds a third spend of a nonce, or a spend that the rule of docs/protocol.md did not let in."""
    chain = record.chain
    for look in (look for look in _looks(record, "open") if look.last):
        for ids in _spends(chain, set(look.value)).values():
            if len(ids) > 2:
                yield Violation("third-spend", look.node, min(ids), look.sent, f"{len(ids)} spends")
        payers = collections.defaultdict(list)
        for tx in (tx for tx in look.value if history.cheats(tx)):
            payers[chain.payments[tx].payer].append(tx)
        taken = {entry.tx: entry.at for last in _last_readings(record) if last.node == look.node
                 for entry in last.entries}
        for payer, ids in payers.items():
            if len(accounts := {history.account(payer, block) for block in range(1, history.tip + 1)}) == 1:
                lagging = {tx for tx in ids if tx in taken and history.may_lag(look.node, taken[tx])}
                for tx in _beyond_the_rule(chain, ids, lagging, *accounts.pop()):
                    yield Violation("over-limit", look.node, tx, look.sent, str(chain.payments[tx]))


def _beyond_the_rule(chain, ids, lagging, balance, first):
    """Replays one payer's entries in the pool's order. Each must be within reach, or fit with all before it.

    Those in `lagging` came while the ledger might lag. For them the cap counts only far nonces, which are never in reach.
    """
    reach = min(balance, CAP) // SMALLEST
    costs, sizes = [SMALLEST] * reach, [SMALLEST] * reach  # Of each nonce that can be within reach.
    held, cost, size, far_size = {}, 0, 0, 0
    for tx in ids:
        payment = chain.payments[tx]
        old_cost, old_size = held.get(payment.nonce, (0, 0))
        new = held[payment.nonce] = max(old_cost, payment.cost), old_size or payment.size
        cost, size, rank = cost + new[0] - old_cost, size + new[1] - old_size, payment.nonce - first
        if 0 <= rank < reach:
            costs[rank], sizes[rank] = new
        far = rank >= CAP // SMALLEST
        far_size += payment.size if far else 0
        loosened = tx in lagging and rank >= 0 and (not far or far_size <= CAP)
        if cost > balance or (size > CAP and not loosened):
            if not 0 <= rank < reach or sum(costs[:rank]) + SMALLEST > balance or sum(sizes[:rank]) + SMALLEST > CAP:
                yield tx


def links(record, _):
    """No honest peer is blamed, and with no fault no link between honest nodes ends at all."""
    for node, peer, reason in record.chain.broken_links:
        if reason in PUNISHMENTS or not record.faults:
            yield Violation("punished", node, "", record.end, f"its link to {peer} ended: {reason}")
