"""Each check of a shop's promises can fail: a clean record is doctored in one way, and exactly that must be found."""

import pytest

from . import shop_checker
from .chain_record import Block, Event, Look, Payment, Post
from .record import Entry
from .test_chain_checker import X, Y, chained, drop_block_2, never_pooled_b
from .test_checker import A, B, NODES, RIVAL, change, fault


def followed():
    """As `chained`, with a shop for each payee. B is covered until RIVAL comes, and replaced at 141 s."""
    record = chained()
    record.chain.payments[A] = record.chain.payments[A]._replace(payee="unfollowed")
    record.chain.outbound = {"hub": ["relay"], "relay": ["hub"], "home": ["hub"]}
    for node in NODES:
        for payee in ("shop", "other"):
            record.chain.events[node, 0, payee] = [Event(1, "start", None, 60)]
        tell(record, node, B, ("seen", 103.1), ("covered", 103.1), ("conflict", 104.1, (RIVAL,)), ("uncovered", 104.1),
             ("replaced", 141))
        tell(record, node, RIVAL, ("seen", 104.1), ("conflict", 104.1, (B,)), ("confirmed", 141))
    return record


def tell(record, node, tx, *events, payee=None):
    stream = record.chain.events[node, 0, payee or record.chain.payments[tx].payee]
    for kind, time, *ids in events:
        stream.append(Event(len(stream) + 1, kind, tx, time, time, *ids))
    return record


def stream(record, node="hub", payee="shop"):
    return record.chain.events[node, 0, payee]


def forget(record, node, payee, *types):
    kept = [event for event in stream(record, node, payee) if event.type not in types]
    stream(record, node, payee)[:] = [event._replace(seq=seq) for seq, event in enumerate(kept, 1)]
    return record


def pool(record, node, tx, time):
    for reading in (reading for reading in record.readings if reading.node == node):
        reading.entries.append(Entry(len(reading.entries) + 1, tx, time, max(time, reading.opened)))


def rivals(record, until, nonce=1, costs=(500, 500)):
    """From 150 s X is covered at the hub and Y at home. Y loses its cover at 151 s, and X at that time."""
    record.chain.blocks[0].accounts["c"] = 900, 1
    for tx, node, number, cost, end in zip((X, Y), ("hub", "home"), (1, nonce), costs, (until, 151)):
        record.chain.payments[tx] = Payment("c", number, "shop", 300, "overspender", cost=cost)
        pool(record, node, tx, 150)
        tell(record, node, tx, ("seen", 150), ("covered", 150), ("uncovered", end))
    return record


def sale(record, shown, gap=None, holder="hub"):
    """Every node hears at 151 s that X is confirmed. Home shows it at that time or never, and reports a gap then."""
    record.chain.payments[X] = Payment("c", 1, "shop", 300, "honest")
    record.chain.blocks.append(Block(150, [X], {"c": (0, 2)}, 2))
    for node in NODES:
        record.chain.posts[node].append(Post(node, "next", 3, 150.5, 151, 200, parent=2))
        if time := holder and (shown if node == "home" else 151):
            pool(record, node, X, time)
            tell(record, node, X, ("seen", time), ("confirmed", time))
        if gap and not (holder and node != "home"):
            for payee in ("shop", "other"):
                tell(record, node, None, ("gap", gap, (X,), 1), payee=payee)
    return record


def reorganised(record, time=146):
    """The hub's shop hears at that time, or never, that B is unsettled again."""
    drop_block_2(record)
    for node in NODES:
        tell(record, node, RIVAL, ("unsettled", 146))
        if when := time if node == "hub" else 146:
            tell(record, node, B, ("unsettled", when))
    return record


def b_is_nowhere(record):
    never_pooled_b(record).chain.events.clear()
    for last in drop_block_2(record).chain.looks:
        last.value.remove(B)


def reread(record):
    record.chain.reread["hub", 0, "shop"] = list(stream(record))
    return record.chain.reread["hub", 0, "shop"]


def honest_sale(record, covered, role="ignored"):
    """A, which was acknowledged at 100 s, pays the shop."""
    record.chain.payments[A] = record.chain.payments[A]._replace(payee="shop", role=role)
    for node in NODES:
        tell(record, node, A, ("seen", 102.1), *([("covered", covered)] if covered else []))


def delay_the_alert(record):
    stream(record)[3] = stream(record)[3]._replace(shown=105.1)


CASES = {
    "nothing": (lambda r: None, set()),
    "a rival is heard of in time": (lambda r: rivals(r, 159), set()),
    "or too late": (lambda r: rivals(r, 161), {"silent-rival"}),
    "a cut elsewhere does not stop the clock": (
        lambda r: fault(rivals(r, 189), "partition", "relay", 145, 160), {"silent-rival"}),
    "a cut between them does": (lambda r: fault(rivals(r, 189), "partition", "hub", 145, 160), set()),
    "but only for 30 s": (lambda r: fault(rivals(r, 191), "partition", "hub", 145, 160), {"silent-rival"}),
    "two nonces that cost too much": (lambda r: rivals(r, 161, nonce=2), {"silent-rival"}),
    "two that can both be confirmed": (lambda r: rivals(r, 161, nonce=2, costs=(400, 500)), set()),
    "a sale is shown": (lambda r: sale(r, 180), set()),
    "too late": (lambda r: sale(r, 182), {"missed-sale"}),
    "or never": (lambda r: sale(r, None), {"missed-sale"}),
    "30 s after the node's return": (lambda r: fault(sale(r, 189), "crash", "home", 152, 160), set()),
    "and no later": (lambda r: fault(sale(r, 191), "crash", "home", 152, 160), {"missed-sale"}),
    "a gap though a peer holds it": (lambda r: sale(r, 170, gap=160), {"false-gap"}),
    "a gap while that peer is down": (lambda r: fault(sale(r, 170, gap=160), "crash", "hub", 155, 165), {"false-gap"}),
    "a gap for what nobody holds": (lambda r: sale(r, None, gap=160, holder=None), {"false-gap", "missed-sale"}),
    "or no word of it": (lambda r: sale(r, None, holder=None), {"missed-sale"}),
    "a shop hears of a reorganisation": (reorganised, set()),
    "late": (lambda r: reorganised(r, 150), {"stale-answer"}),
    "never": (lambda r: reorganised(r, None), {"stale-answer"}),
    "once its node is back": (lambda r: fault(reorganised(r, 150), "crash", "hub", 146.1, 149), set()),
    "what is unsettled again goes nowhere": (b_is_nowhere, {"not-relayed-again"}),
    "a block is no event": (lambda r: forget(r, "hub", "shop", "replaced"), {"change-lost"}),
    "an event is skipped": (lambda r: stream(r, payee="other").pop(2), {"events-out-of-order"}),
    "seen twice": (lambda r: tell(r, "hub", B, ("seen", 150), ("replaced", 150)), {"impossible-event"}),
    "the same stream by pages": (reread, set()),
    "a shorter one": (lambda r: reread(r).pop(), {"event-rewritten"}),
    "another one": (lambda r: reread(r).pop(1), {"event-rewritten"}),
    "an honest payment is covered": (lambda r: honest_sale(r, 102.9), set()),
    "slowly": (lambda r: honest_sale(r, 103.1), {"slow-cover"}),
    "slowly in a burst": (lambda r: honest_sale(r, 103.1, "burst"), {"slow-cover"}),
    "not at all": (lambda r: honest_sale(change(r.chain, alert_seconds=None) or r, None), {"wrong-cover"}),
    "nor by its id": (
        lambda r: r.chain.looks.append(Look("hub", "covered", 199, 199, {A: False}, True)), {"wrong-cover"}),
    "the alert is slow": (delay_the_alert, {"slow-alert"}),
}


@pytest.mark.parametrize("case", CASES)
def test_the_checker_finds_what_was_planted_in_the_shops_streams_and_nothing_else(case):
    doctor, expected = CASES[case]
    record = followed()
    doctor(record)
    assert {violation.kind for violation in shop_checker.check(record)} == expected
