"""Each check of when to ship can fail: a clean record is doctored in one way, and exactly that must be found."""

import pytest

from . import shipping_checker
from .chain_record import Look, Payment, Post, Quote
from .test_chain_checker import X, Y, Z
from .test_checker import NODES, fault
from .test_shop_checker import followed, pool, tell


def selling():
    """Every pool has X from 120 s on. It pays the shop with the second nonce, after Z. Y is signed, and is nowhere."""
    record = followed()
    record.chain.blocks[0].accounts["c"] = 900, 1
    for tx, nonce in ((Z, 1), (X, 2), (Y, 2)):
        record.chain.payments[tx] = Payment("c", nonce, "shop", 300, "trickster")
    for node in NODES:
        pool(record, node, Z, 120)
        pool(record, node, X, 120)
    return record


def quote(record, seconds=10, sent=160, answered=None, covered=True, tx=X, pledged=True):
    record.chain.quotes.append(Quote("home", tx, sent, answered or sent + 0.1, covered, seconds, pledged))
    return record


def rival(record, time, nodes=("hub", "relay"), nonce=2):
    record.chain.payments[Y] = record.chain.payments[Y]._replace(nonce=nonce)
    for node in nodes:
        pool(record, node, Y, time)
    return record


def status(record, sent=160, answered=None, ready=True, watching=True, node="home", outbound=2, inbound=0):
    peers = {"outbound": outbound, "inbound": inbound}
    value = {"ready": ready, "watching": watching, "peers": peers, "pool": {"bytes": 0}}
    record.chain.looks.append(Look(node, "status", sent, answered or sent + 0.1, value))
    return record


def unready(record, sent=160, answered=None):
    return status(record, sent, answered, ready=False, watching=False)


def watching_in_the_end(record):
    record.chain.posts["home"].append(Post("home", "repeat", 0, 195, 195.1, 200))
    return status(record, 199)


def repeat_the_block(record, time, catching_up=False):
    record.chain.posts["home"].append(Post("home", "repeat", 0, time, time + 0.1, 200, catching_up=catching_up))
    return record


def lagging(record, since, nodes=("hub", "relay")):
    """The home node never gets an honest payment that those nodes have had since that time."""
    record.chain.payments[Y] = Payment("d", 1, "shop", 300, "ignored")
    for node in nodes:
        pool(record, node, Y, since)
    return record


def cut_off(record):
    record.chain.outbound["home"] = ["hub", "relay"]
    return fault(record, "partition", "home", 150, 180)


def ready_without_outbound(record, inbound):
    return status(cut_off(record), 154.5, watching=False, outbound=0, inbound=inbound)


def frozen(record):
    return fault(record, "pause", "home", 145, 165)


CASES = {
    "a sale with no rival": (quote, set()),
    "a pledge outlasts a rival": (lambda r: quote(rival(r, 149)), set()),
    "the rival is pledged too": (lambda r: quote(quote(r), tx=Y), {"rivals-pledged"}),
    "by a maker that was wiped": (lambda r: quote(quote(fault(r, "wipe", "hub", 110, 111)), tx=Y), set()),
    "beside another node that was": (lambda r: quote(quote(fault(r, "wipe", "relay", 110, 111)), tx=Y), {"rivals-pledged"}),
    "the rival is held": (lambda r: quote(quote(r), 0, tx=Y, pledged=False), set()),
    "a count with no pledge": (lambda r: quote(r, 1, pledged=False), {"count-without-pledge"}),
    "a frozen node counts on": (lambda r: quote(frozen(rival(r, 150)), 45, 146, 165.1), {"overstated-cover"}),
    "the count starts again after a freeze": (lambda r: quote(frozen(r), 4, 170), set()),
    "or goes on": (lambda r: quote(frozen(r), 6, 170), {"overstated-cover"}),
    "through a loss of cover": (lambda r: quote(tell(r, "home", X, ("uncovered", 155))), {"overstated-cover"}),
    "through an answer of 0": (lambda r: quote(quote(r, 0, 155)), {"overstated-cover"}),
    "even one that only waited for its pledge": (lambda r: quote(quote(r, 0, 155), 8), {"overstated-cover"}),
    "or that came without cover": (lambda r: quote(quote(r, 0, 155, covered=False), 8), {"overstated-cover"}),
    "from before the cover began": (lambda r: quote(tell(r, "home", X, ("covered", 155)), 8), {"overstated-cover"}),
    "while the node was not watching": (
        lambda r: quote(watching_in_the_end(status(r, 155, watching=False))), {"overstated-cover"}),
    "without cover": (lambda r: quote(r, 1, covered=False), {"overstated-cover"}),
    "the first answer after a freeze": (lambda r: unready(frozen(r), 146, 165.1), set()),
    "says ready": (lambda r: status(frozen(r), 146, 165.1, watching=False), {"ready-after-freeze"}),
    "a node that is cut off": (lambda r: status(cut_off(r), 152.9), set()),
    "stays ready": (lambda r: status(cut_off(r), 153.5), {"ready-in-silence"}),
    "with no peers left": (lambda r: status(cut_off(r), 154.5, outbound=0), {"ready-in-silence"}),
    "or until just before a crash": (
        lambda r: fault(status(cut_off(r), 153.5), "crash", "home", 153.7, 154), {"ready-in-silence"}),
    "or is ready after a restart": (
        lambda r: fault(status(cut_off(r), 154.5, watching=False), "crash", "home", 153, 154),
        {"ready-in-silence"}),
    "is ready again by its inbound peers": (lambda r: ready_without_outbound(unready(r, 153), 1), set()),
    "though it has none": (lambda r: ready_without_outbound(unready(r, 153), 0), {"ready-in-silence"}),
    "or was unready only before the cut": (lambda r: ready_without_outbound(unready(r, 149), 1), {"ready-in-silence"}),
    "watching but not ready": (lambda r: status(r, ready=False), {"watching-unduly"}),
    "watching on a block from before": (lambda r: status(unready(r, 150)), {"watching-unduly"}),
    "on a repeat since": (lambda r: status(repeat_the_block(unready(r, 150), 155)), set()),
    "that says catching_up": (lambda r: status(repeat_the_block(unready(r, 150), 155, True)), {"watching-unduly"}),
    "a node is a little behind its peers": (lambda r: status(lagging(r, 156)), set()),
    "too far behind": (lambda r: status(lagging(r, 154)), {"watching-behind"}),
    "behind only half of them": (lambda r: status(lagging(r, 154, ["hub"])), set()),
    "ready before it has caught up": (lambda r: status(frozen(lagging(r, 150)), 166, watching=False), {"ready-behind"}),
    "a node never watches": (lambda r: status(r, 199, watching=False), {"not-watching"}),
}


@pytest.mark.parametrize("case", CASES)
def test_the_checker_finds_what_was_planted_in_the_answers_on_shipping_and_nothing_else(case):
    doctor, expected = CASES[case]
    record = selling()
    doctor(record)
    assert {violation.kind for violation in shipping_checker.check(record)} == expected
