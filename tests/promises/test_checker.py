"""Each check can fail: a clean record is doctored in one way, and exactly that must be found."""

import pytest

from . import plans
from .checker import check, refusals
from .record import Entry, Fault, Forwarded, Reading, Record, Submission
from .wallet import id_of
from .wire import short_id

NODES = ["hub", "relay", "home"]
A, B, RIVAL, JUNK, REFUSED = (id_of(bytes([i])) for i in range(5))


def clean():
    """The home node acknowledges A at 100 s and B at 101 s, and the hub a rival of B. Each is everywhere in 2 s."""
    record = Record(NODES[:2], NODES[2:], pool_bytes=1 << 20, end=200)
    for node, tx, time, spend in (("home", A, 100, b"a"), ("home", B, 101, b"b"), ("hub", RIVAL, 102, b"b")):
        record.submissions.append(Submission(node, tx, 300, time - 0.1, spend, None, time, 202, None, tx))
    record.submissions.append(Submission("hub", JUNK, 300, 100, b"j", "forged", 100.1, 422, "bad-signature"))
    for node in NODES:
        for how, opened in (("live", 90), ("last", 199)):
            entries = [Entry(i + 1, tx, 102 + i, max(102.1 + i, opened)) for i, tx in enumerate((A, B, RIVAL))]
            record.readings.append(Reading(node, 0, how, opened, entries))
        record.flags |= {(node, B): [RIVAL], (node, RIVAL): [B]}
    record.forwarded = [Forwarded("hub", [(101, "stem", A), (102, "offer", short_id(A)), (102, "body", A)])]
    return record


def reading(record, node, how):
    return next(reading for reading in record.readings if (reading.node, reading.how) == (node, how))


def deliver(record, time, *nodes):
    """Moves the delivery of A at those nodes to that time, or with None takes it away."""
    for one in (one for one in record.readings if one.node in nodes):
        kept = [entry for entry in one.entries if entry.tx != A]
        kept += [Entry(0, A, time, max(time, one.opened))] if time else []
        one.entries = [entry._replace(seq=seq) for seq, entry in enumerate(kept, 1)]
    return record


def fault(record, kind, node, start, end):
    record.faults.append(Fault(kind, [node], start, end))
    return record


def refuse(record, status=503, code="pool-full", spend=b"r", answered=150.1, retry_after=True):
    refusal = Submission("hub", REFUSED, 300, 150, spend, None, answered, status, code, None, retry_after)
    record.submissions.append(refusal)
    return record


def for_hops(record, start, end, *away):
    record.public, record.home, record.hops = NODES, [], {"hub": ["relay", "home"]}
    record.faults.append(Fault("pause", list(away), start, end))
    refuse(record, code="first-hop-away")


def append(record, node, seq, tx):
    reading(record, node, "last").entries.append(Entry(seq, tx, 160, 199))
    return record


def change(thing, **fields):
    vars(thing).update(fields)


def edit(record, how, index, **fields):
    entries = reading(record, "hub", how).entries
    entries[index] = entries[index]._replace(**fields)


def forward(record, how, name):
    record.forwarded[0].sightings.append((150, how, name))


def with_proxy(record, node, start=0, end=1, kind="crash"):
    record.proxied, record.proxy_faults = [node], [Fault(kind, [node], start, end)]
    return record


CASES = {
    "nothing": (lambda r: None, set()),
    "in time, just": (lambda r: deliver(r, 109.9, "relay"), set()),
    "late, just": (lambda r: deliver(r, 110.1, "relay"), {"late"}),
    "lost, just": (lambda r: deliver(r, 130.1, "relay"), {"late", "lost"}),
    "never delivered": (lambda r: deliver(r, None, *NODES), {"late", "lost"}),
    "forgotten in a power loss": (
        lambda r: fault(deliver(r, None, *NODES), "power-loss", "home", 100.5, 105), {"late", "lost", "not-caught-up"}),
    "the sender's return starts the clock again": (
        lambda r: fault(deliver(r, 124, *NODES), "crash", "home", 100.5, 115), set()),
    "but not once it has got out": (lambda r: fault(deliver(r, 116, "relay"), "crash", "home", 103, 115), {"late"}),
    "wiped with its sender": (lambda r: (fault(deliver(r, None, *NODES), "wipe", "home", 100.5, 101.5),
                                         [change(one, disk=1) for one in r.readings if one.node == "home"]), set()),
    "a wiped node stays empty": (lambda r: fault(r, "wipe", "relay", 140, 141), {"not-caught-up"}),
    "a paused node catches up": (lambda r: fault(deliver(r, 149, "relay"), "pause", "relay", 99, 120), set()),
    "no catch-up after a heal": (
        lambda r: fault(deliver(r, 151, "relay"), "partition", "relay", 80, 120), {"not-caught-up"}),
    "a cut excuses nobody on the sender's side": (
        lambda r: fault(deliver(r, 115, "hub"), "partition", "relay", 80, 120), {"late"}),
    "unless it has just begun": (lambda r: fault(deliver(r, 115, "hub"), "partition", "relay", 95, 120), set()),
    "a sender with no public node": (lambda r: fault(deliver(r, 125, *NODES), "partition", "home", 80, 120), set()),
    "a slow answer": (lambda r: change(r.submissions[0], sent=98.9), {"unanswered"}),
    "dropped silently": (lambda r: refuse(r, None, None, answered=None), {"unanswered"}),
    "cut off by a crash": (lambda r: fault(refuse(r, None, None, answered=None), "crash", "hub", 150.5, 151), set()),
    "another id": (lambda r: change(r.submissions[0], answered_id=B), {"wrong-answer"}),
    "another reason": (lambda r: change(r.submissions[3], code="malformed"), {"wrong-answer"}),
    "junk acknowledged": (lambda r: change(r.submissions[3], status=202), {"wrong-answer", "late", "lost"}),
    "refused with room": (refuse, {"refused-needlessly"}),
    "refused when half full": (lambda r: change(refuse(r), pool_bytes=1800), set()),
    "refused in overload": (lambda r: change(refuse(r, code="queue-full"), overloads=[(149, 151)]), set()),
    "no Retry-After": (lambda r: change(refuse(r, retry_after=False), pool_bytes=1800), {"wrong-answer"}),
    "a conflict with the pool": (lambda r: refuse(r, 409, "conflict", b"b"), set()),
    "a conflict with nothing": (lambda r: refuse(r, 409, "conflict"), {"refused-needlessly"}),
    "junk in a pool": (lambda r: append(r, "hub", 4, JUNK), {"invalid"}),
    "refused, yet relayed": (lambda r: append(refuse(r, 409, "conflict", b"a"), "hub", 4, REFUSED),
                             {"invalid", "unflagged"}),
    "other bytes": (lambda r: reading(r, "hub", "last").damaged.append(A), {"damaged"}),
    "delivered twice": (lambda r: append(r, "hub", 4, A), {"duplicate"}),
    "a gap": (lambda r: reading(r, "hub", "live").entries.pop(1), {"out-of-order", "late", "lost"}),
    "a seq changes its meaning": (lambda r: edit(r, "last", 0, at=150), {"rewritten"}),
    "evicted": (lambda r: reading(r, "hub", "last").entries.pop(), {"evicted"}),
    "shown long after at_ms": (lambda r: edit(r, "live", 2, shown=106), {"mistimed"}),
    "a conflict is not flagged": (lambda r: r.flags.pop(("home", B)), {"unflagged"}),
    "junk stemmed": (lambda r: forward(r, "stem", JUNK), {"forwarded-invalid"}),
    "junk offered": (lambda r: forward(r, "offer", short_id(JUNK)), {"forwarded-invalid"}),
    "pushed twice": (lambda r: forward(r, "body", A), {"forwarded-twice"}),
    "offered twice": (lambda r: forward(r, "offer", short_id(A)), {"forwarded-twice"}),
    "stemmed after its fluff": (lambda r: forward(r, "stem", A), {"forwarded-twice"}),
    "an undocumented message": (lambda r: change(r.forwarded[0], garbled="KeyError(99)"), {"garbled"}),
    "a proxy's return starts the clock again": (
        lambda r: with_proxy(deliver(r, 124, *NODES), "home", 100.5, 115), set()),
    "but only once": (lambda r: with_proxy(deliver(r, 126, *NODES), "home", 100.5, 115), {"late"}),
    "nor for what has got out": (lambda r: with_proxy(deliver(r, 116, "relay"), "home", 103, 115), {"late"}),
    "refused while both hops are away": (lambda r: for_hops(r, 140, 149, "relay", "home"), set()),
    "refused though one hop is up": (lambda r: for_hops(r, 140, 149, "relay"), {"refused-needlessly"}),
    "refused long after the hops' return": (lambda r: for_hops(r, 140, 145, "relay", "home"), {"refused-needlessly"}),
    "refused for hops for too long": (lambda r: for_hops(r, 125, 160, "relay", "home"), {"refused-needlessly"}),
    "refused for hops that it lacks": (lambda r: refuse(r, code="first-hop-away"), {"refused-needlessly"}),
    "refused while the proxy is down": (lambda r: with_proxy(refuse(r, code="proxy-down"), "hub", 140, 149), set()),
    "refused long after its return": (
        lambda r: with_proxy(refuse(r, code="proxy-down"), "hub", 140, 144), {"refused-needlessly"}),
    "refused for a proxy that it lacks": (
        lambda r: refuse(r, code="proxy-down"), {"wrong-answer", "refused-needlessly"}),
    "taken while the proxy is long dead": (lambda r: with_proxy(r, "home", 90, 103), {"taken-without-proxy"}),
    "a stem around the proxy": (lambda r: change(with_proxy(r, "home").forwarded[0], node="home"), {"sent-directly"}),
    "a node dies": (lambda r: r.deaths.append(("hub", "")), {"died"}),
}


@pytest.mark.parametrize("case", CASES)
def test_the_checker_finds_what_was_planted_and_nothing_else(case):
    doctor, expected = CASES[case]
    record = clean()
    doctor(record)
    assert {violation.kind for violation in check(record)} == expected


def conflict_before_a_stop(node="hub", start=150.2, killed=True, rival_sent=149, code=None, spend=b"r", shown=None):
    record = refuse(clean(), 409, "conflict")
    record.faults.append(Fault("power-loss" if killed else "pause", [node], start, start + 3, start + 0.01 if killed else None))
    record.submissions.append(Submission("home", b"rival", 300, rival_sent, spend, None, rival_sent + 0.1, 409 if code else 202, code))
    if shown:
        reading(record, "hub", "last").entries.append(Entry(4, b"rival", shown, 199))
    return record


@pytest.mark.parametrize("how, excused", [
    ({}, True), ({"shown": 154}, True), ({"shown": 150.15}, False), ({"start": 152}, False), ({"start": 148}, False),
    ({"node": "home"}, False), ({"killed": False}, False), ({"rival_sent": 151}, False), ({"code": "conflict"}, False),
    ({"spend": b"other"}, False),
])
def test_a_conflict_with_no_entry_is_excused_only_if_a_stop_may_have_erased_one(how, excused):
    blamed = {violation.tx for violation in refusals(conflict_before_a_stop(**how))}
    assert (REFUSED not in blamed) == excused


@pytest.mark.parametrize("sent_a_second, excused_until", [(9000, 10), (6000, 11.5), (2900, 10)])
def test_an_overload_lasts_for_as_long_as_wallets_really_send_more_than_the_peak(sent_a_second, excused_until):
    plan = plans.make("spike", 1, public=3, home=3, rate=400)
    sends = [(6 + number / 9000, 6 + number / sent_a_second) for number in range(27_000)]
    assert list(plans.overloads(plan, sends)) == [(6, pytest.approx(excused_until, abs=0.01))]
