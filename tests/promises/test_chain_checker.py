"""Each check of a run with a chain can fail: a clean record is doctored in one way, and exactly that must be found."""

import pytest

from .chain_checker import limits, shops
from .chain_record import CAP, Block, ChainRecord, History, Look, Payment, Post, Sale
from .checker import check
from .record import Entry, Fault, Reading, Submission
from .test_checker import A, B, NODES, REFUSED, RIVAL, change, clean, deliver, fault, refuse
from .wallet import id_of

X, Y, Z = (id_of(bytes([i])) for i in range(10, 13))


def chained():
    """As `clean`, and B pays the shop. Block 2, made at 140 s and heard at 141 s, confirms RIVAL and replaces B."""
    record = clean()
    chain = record.chain = ChainRecord("shop", alert_seconds=3)
    chain.payments = {A: Payment("a", 1, "other", 300, "honest"), B: Payment("b", 1, "shop", 300, "double-spender"),
                      RIVAL: Payment("b", 1, "other", 300, "double-spender"),
                      REFUSED: Payment("r", 1, "", 300, "honest")}
    chain.blocks = [Block(50, [], {"a": (900, 1), "b": (900, 1)}, 0), Block(140, [RIVAL], {"b": (0, 2)}, 1)]
    for node in NODES:
        chain.posts[node] = [Post(node, "next", 1, 50, 51, 200), Post(node, "next", 2, 140.5, 141, 200, parent=1)]
        for how in ("stream", "pages"):
            chain.shops[node, how] = [Sale(2, B, [], 103.1), Sale(3, RIVAL, [B], 104.1)]
        chain.looks.append(Look(node, "open", 199, 199, [A], last=True))
    return record


def look(record, what, value, time=150):
    record.chain.looks.append(Look("hub", what, time, time + 0.1, value))


def status(record, height=2, share=0.0, min_fee=1):
    pool = {"bytes": share * record.pool_bytes}
    watching = {"ready": True, "watching": True, "peers": {"outbound": 1}}
    look(record, "status", {"chain": {"height": height}, "pool": pool, "min_fee": min_fee} | watching)


def post(record, how, height, answer, said_height=None):
    record.chain.posts["hub"].append(Post("hub", how, height, 160, 160.1, answer, said_height))


def refuse_for_fee(record, min_fee):
    change(refuse(record, 402, "fee-too-low").submissions[-1], fee=300, min_fee=min_fee)
    return record


def repeat(record, tx, status, code):
    record.submissions.append(Submission("home", tx, 300, 150, b"", None, 150.1, status, code, None, True))
    return record


def amend(record, tx, **fields):
    record.chain.payments[tx] = record.chain.payments[tx]._replace(**fields)
    return record


def cheat(record, nonces, size=300, cost=300, balance=10**9):
    """The hub's open pool has X, Y and Z in that order, with those nonces."""
    record.chain.blocks[0].accounts["c"] = balance, 1
    for tx, nonce in zip((X, Y, Z), nonces):
        record.chain.payments[tx] = Payment("c", nonce, "", size, "flooder", cost=cost)
        record.chain.looks[0].value.append(tx)


def drop_block_2(record):
    """Every node hears at 146 s of another block 2, which settles nothing."""
    record.chain.blocks.append(Block(145, [], {}, 1))
    for node, last in zip(NODES, record.chain.looks):
        record.chain.posts[node].append(Post(node, "next", 3, 145.5, 146, 200, parent=1))
        last.value.extend([B, RIVAL])
    return record


def held_between_branches(record, funded):
    change(refuse(drop_block_2(record), 503, "queue-full", answered=146.4).submissions[-1], sent=145.5)
    return amend(record, REFUSED, funded=funded)


def behind(record, funded, announced=True):
    for posts in record.chain.posts.values():
        posts[-1].catching_up = announced
    return amend(refuse(record, 503, "ledger-behind"), REFUSED, funded=funded)


def only_old_blocks(record):
    for posts in record.chain.posts.values():
        posts[0].catching_up = True
    return behind(record, funded=1)


def hand_on(record, time, block):
    """The hub, which pools A at 102 s, also sent its body at that earlier time, and then took a block."""
    record.forwarded[0].sightings[0] = (time, "body", A)
    record.chain.posts["hub"].insert(1, Post("hub", "next", 1, block, block, 200))


def settle_a(record, time):
    """A is confirmed at that time, by block 2."""
    record.chain.blocks[1] = Block(time, [RIVAL, A], {"a": (0, 2), "b": (0, 2)}, 1)
    for last in record.chain.looks:
        last.value.clear()
    return record


def late_at_relay(record, time):
    """A comes last there, so the shop's two entries move up."""
    deliver(record, time, "relay")
    for how in ("stream", "pages"):
        sales = record.chain.shops["relay", how]
        sales[:] = [sale._replace(seq=sale.seq - 1) for sale in sales]
    return record


def never_pooled_b(record):
    for one in record.readings:
        one.entries = [entry._replace(seq=seq) for seq, entry in enumerate((e for e in one.entries if e.tx != B), 1)]
    record.chain.shops = {place: [] for place in record.chain.shops}
    record.chain.blocks[1], record.chain.alert_seconds = record.chain.blocks[1]._replace(made=103), None
    return record


def shop(record):
    return record.chain.shops["hub", "stream"]


def name_a_stem(record):
    record.chain.payments[X] = record.chain.payments[B]
    shop(record)[1].conflicts.append(X)
    return record


def latecomer(record, *sales, payee="shop"):
    """Two readers see the hub take X and its rival Y after its last reading. The shop's pages end with those sales."""
    last = next(one for one in record.readings if (one.node, one.how) == ("hub", "last"))
    late = [Entry(seq, tx, last.opened + 1, last.opened + 1) for seq, tx in ((4, X), (5, Y))]
    record.readings += [Reading("hub", last.disk, "live", last.opened, last.entries + late) for _ in range(2)]
    record.chain.payments |= dict.fromkeys((X, Y), Payment("c", 1, payee, 300, "flooder"))
    record.chain.shops["hub", "pages"] += [Sale(*sale, last.opened + 2) for sale in sales]
    return record


LATECOMERS = {
    "are not read": (lambda r: latecomer(r), set()),
    "are read": (lambda r: latecomer(r, (4, X, [Y]), (5, Y, [X])), set()),
    "twice": (lambda r: latecomer(r, (4, X, []), (4, X, [])), {"shop-surplus"}),
    "out of order": (lambda r: latecomer(r, (5, Y, [X]), (4, X, [])), {"shop-surplus"}),
    "though they pay another": (lambda r: latecomer(r, (4, X, []), payee="other"), {"shop-surplus"}),
    "with no alert": (lambda r: latecomer(r, (4, X, []), (5, Y, [])), {"unflagged"}),
}

def surplus(at, blocks=(100, 102), stops=(), nonces=(1, 2, 3), balance=10**9, node="hub"):
    """The hub takes three halves of the cap, the last of them at that time. Each post of a block takes 0.1 s."""
    record = chained()
    cheat(record, nonces, size=CAP // 2, balance=balance)
    last = next(one for one in record.readings if (one.node, one.how) == ("hub", "last"))
    last.entries = last.entries + [Entry(4, X, 100.5, 200), Entry(5, Y, 100.5, 200), Entry(6, Z, at, 200)]
    record.chain.posts["hub"] = [Post("hub", "next", number, time, time + 0.1, 200, parent=number - 1)
                                 for number, time in enumerate(blocks, 1)]
    record.faults += [Fault(kind, [node], start, end) for kind, start, end in stops]
    return record


def also_posted(record, how, time, answer):
    record.chain.posts["hub"].append(Post("hub", how, 3, time, time + 0.1, answer))
    return record


FAR = 1 + 3216  # The first nonce that no run of the smallest payments can reach.
SURPLUS = {  # Whether the hub may take it.
    "just before a block is overdue": (lambda: surplus(108.8), False),
    "just after": (lambda: surplus(109), True),
    "while the late block is posted": (lambda: surplus(120.05, (100, 102, 120)), True),
    "once it is taken": (lambda: surplus(120.15, (100, 102, 120)), False),
    "a slower chain is not overdue so soon": (lambda: surplus(114.8, (98, 100, 105)), False),
    "but later": (lambda: surplus(115, (98, 100, 105)), True),
    "one long wait does not set the pace": (lambda: surplus(127, (100, 102, 120)), True),
    "the wait before it does": (lambda: surplus(126.8, (100, 102, 120)), False),
    "two long waits do": (lambda: surplus(160, (100, 102, 120, 140)), False),
    "a repeat is no block": (lambda: also_posted(surplus(109), "repeat", 108, 200), True),
    "nor is one that was turned down": (lambda: also_posted(surplus(109), "next", 108, 409), True),
    "before the first block": (lambda: surplus(101, (102,)), True),
    "after a restart": (lambda: surplus(105, stops=[("crash", 103, 104)]), True),
    "after a freeze": (lambda: surplus(106, stops=[("pause", 103, 105)]), True),
    "but not before it": (lambda: surplus(102.5, stops=[("pause", 103, 105)]), False),
    "nor after the next block": (lambda: surplus(107, (100, 102, 106), [("pause", 103, 105)]), False),
    "a restart forgets the pace": (lambda: surplus(111.1, (100, 102, 106), [("crash", 103, 105)]), True),
    "a freeze does not": (lambda: surplus(111.1, (100, 102, 106), [("pause", 103, 105)]), False),
    "after another node's restart": (lambda: surplus(105, stops=[("crash", 103, 104)], node="home"), False),
    "after a partition": (lambda: surplus(105, stops=[("partition", 103, 104)]), False),
    "the balance still applies": (lambda: surplus(109, balance=700), False),
    "the last near nonce": (lambda: surplus(109, nonces=(FAR, FAR + 1, FAR - 1)), True),
    "far nonces have a cap of their own": (lambda: surplus(109, nonces=(1, FAR + 1, FAR)), True),
    "and no more": (lambda: surplus(109, nonces=(FAR + 2, FAR + 1, FAR)), False),
    "and only then": (lambda: surplus(108.8, nonces=(1, FAR + 1, FAR)), False),
}

CASES = {
    "nothing": (lambda r: None, set()),
    "an open payment is late": (lambda r: late_at_relay(r, 111), {"late"}),
    "a confirmed one misses a connected node": (lambda r: settle_a(late_at_relay(r, None), 105), {"sale-missed"}),
    "nor one of new money": (
        lambda r: amend(settle_a(late_at_relay(r, None), 105), A, funded=2), {"sale-of-new-money-missed"}),
    "nor one that was down": (lambda r: fault(settle_a(late_at_relay(r, None), 105), "crash", "relay", 95, 99), set()),
    "a fault elsewhere gives it 30 s": (
        lambda r: fault(settle_a(late_at_relay(r, 125), 105), "crash", "home", 91, 93), set()),
    "and no more": (lambda r: fault(settle_a(late_at_relay(r, 135), 105), "crash", "home", 91, 93), {"sale-missed"}),
    "settled too late to excuse it": (lambda r: settle_a(late_at_relay(r, 115), 111), {"late", "sale-missed"}),
    "a cheat's sale waits for its block": (lambda r: amend(settle_a(late_at_relay(r, 150), 111), A, role="overspender"), set()),
    "but only for 10 s more": (
        lambda r: amend(settle_a(late_at_relay(r, 152), 111), A, role="overspender"), {"sale-missed"}),
    "new money waits for its block": (lambda r: amend(late_at_relay(r, 150), A, funded=2), set()),
    "but no longer": (lambda r: amend(late_at_relay(r, 152), A, funded=2), {"late"}),
    "a block is refused": (lambda r: post(r, "repeat", 2, 409), {"wrong-block-answer"}),
    "a block is not answered": (lambda r: post(r, "repeat", 2, None), {"wrong-block-answer"}),
    "a block without the token": (lambda r: post(r, "no-token", 3, 200), {"wrong-block-answer"}),
    "an orphan is refused": (lambda r: post(r, "orphan", 4, 409), set()),
    "a step is taken at the wrong height": (lambda r: post(r, "next", 2, 200, 1), {"wrong-block-answer"}),
    "the chain reads the node's newest block": (lambda r: look(r, "head", 2), set()),
    "or an older one": (lambda r: look(r, "head", 1), {"wrong-height"}),
    "the right height": (status, set()),
    "a block is forgotten": (lambda r: status(r, height=1), {"wrong-height"}),
    "a block from nowhere": (lambda r: status(r, height=3), {"wrong-height"}),
    "the right account": (
        lambda r: look(r, "account", {"key": "b", "balance": 0, "next_nonce": 2, "height": 2}), set()),
    "a stale account": (
        lambda r: look(r, "account", {"key": "b", "balance": 900, "next_nonce": 1, "height": 2}), {"wrong-account"}),
    "the right states": (lambda r: look(r, "states", {A: "seen", B: "replaced", RIVAL: "confirmed"}), set()),
    "still seen after its block": (lambda r: look(r, "states", {B: "seen"}), {"wrong-state"}),
    "seen while its block is on the way": (lambda r: look(r, "states", {B: "seen"}, 140.7), set()),
    "confirmed before its block": (lambda r: look(r, "states", {RIVAL: "confirmed"}, 130), {"wrong-state"}),
    "the loser is confirmed": (lambda r: look(r, "states", {B: "confirmed"}), {"wrong-state"}),
    "held, then unknown": (lambda r: look(r, "states", {A: None}), {"wrong-state"}),
    "open before its block": (lambda r: look(r, "open", [B], 140), set()),
    "open after its block": (lambda r: look(r, "open", [B]), {"came-back"}),
    "gone, though not settled": (lambda r: r.chain.looks[0].value.clear(), {"evicted"}),
    "the fee rises": (lambda r: [status(r, share=0.55, min_fee=2), status(r, share=0.7, min_fee=9)], set()),
    "too soon": (lambda r: status(r, share=0.4, min_fee=2), {"wrong-least-fee"}),
    "not at all": (lambda r: status(r, share=0.7), {"wrong-least-fee"}),
    "and falls as the pool fills": (
        lambda r: [status(r, share=0.6, min_fee=9), status(r, share=0.7, min_fee=2)], {"wrong-least-fee"}),
    "outbid in a half full pool": (lambda r: change(refuse_for_fee(r, 2), pool_bytes=1800), set()),
    "outbid with room": (lambda r: refuse_for_fee(r, 2), {"refused-needlessly"}),
    "refused though it pays the fee": (lambda r: change(refuse_for_fee(r, 1), pool_bytes=1800), {"wrong-answer"}),
    "refused and not told the fee": (lambda r: change(refuse_for_fee(r, None), pool_bytes=1800), {"wrong-answer"}),
    "funded, but refused": (lambda r: refuse(r, 422, "unfunded"), {"refused-needlessly"}),
    "funded by a block to come": (lambda r: amend(refuse(r, 422, "unfunded"), REFUSED, funded=3), set()),
    "ledger-behind, with a block to come that has been announced": (lambda r: behind(r, funded=3), set()),
    "ledger-behind, though the ledger funds it": (lambda r: behind(r, funded=1), {"refused-needlessly"}),
    "ledger-behind, on a disk that has had only old blocks": (only_old_blocks, set()),
    "ledger-behind, by a current ledger": (
        lambda r: behind(r, funded=3, announced=False), {"wrong-answer", "refused-needlessly"}),
    "unfunded on both branches, and held between them": (
        lambda r: held_between_branches(r, funded=3), {"refused-needlessly"}),
    "funded on both branches but not at the fork, and held between them": (
        lambda r: held_between_branches(r, funded=2), {"refused-needlessly"}),
    "funded before the fork, and held between the branches": (
        lambda r: held_between_branches(r, funded=1), {"refused-needlessly"}),
    "unfunded, and busy with no block under way": (
        lambda r: amend(refuse(drop_block_2(r), 503, "queue-full", answered=150.9), REFUSED, funded=3), {"refused-needlessly"}),
    "a cheat is refused": (lambda r: amend(refuse(r, code="queue-full"), REFUSED, role="flooder"), set()),
    "spam is acknowledged": (lambda r: change(r.submissions[0], junk="unfunded"), {
        "wrong-answer", "invalid", "forwarded-invalid"}),
    "a repeat is refused": (lambda r: change(repeat(r, A, 503, "pool-full"), pool_bytes=1800), {"repeat-refused"}),
    "once it is replaced": (lambda r: repeat(never_pooled_b(r), B, 409, "conflict"), {"repeat-refused-once-replaced"}),
    "a shop misses a payment": (lambda r: shop(r).pop(0), {"shop-gap"}),
    "a shop misses the alert": (lambda r: shop(r).pop(), {"shop-gap", "slow-alert"}),
    "its pages lack an earlier rival": (lambda r: [sales.pop(0) for sales in amend(
        amend(r, B, payee="other"), RIVAL, payee="shop").chain.shops.values()], {"shop-gap"}),
    "a shop reads one twice": (lambda r: shop(r).append(shop(r)[-1]), {"shop-surplus"}),
    "a shop reads another's": (lambda r: shop(r).insert(0, Sale(1, A, [], 102.1)), {"shop-surplus"}),
    "the alert names nothing": (lambda r: shop(r)[1].conflicts.clear(), {"unflagged", "slow-alert"}),
    "it names a rival that is in no pool": (name_a_stem, {"unflagged"}),
    "which a power loss may have taken": (lambda r: fault(name_a_stem(r), "power-loss", "hub", 104.5, 105), set()),
    "the alert is slow": (lambda r: shop(r).append(shop(r).pop()._replace(shown=105.1)), {"slow-alert"}),
    "a body is sent again after a block": (lambda r: hand_on(r, 101, block=101.9), {"forwarded-twice"}),
    "a third spend": (lambda r: cheat(r, (1, 1, 1)), {"third-spend"}),
    "at the cap": (lambda r: cheat(r, (1, 2), size=CAP // 2), set()),
    "over the cap": (lambda r: cheat(r, (1, 2, 3), size=CAP // 2), {"over-limit"}),
    "but higher nonces play no part": (lambda r: cheat(r, (3, 2, 1), size=CAP // 2), set()),
    "over the balance": (lambda r: cheat(r, (1, 2, 3), balance=700), {"over-limit"}),
    "out of reach": (lambda r: cheat(r, (9, 8, 7), balance=700), {"over-limit"}),
    "unsettled again": (lambda r: look(drop_block_2(r), "states", {B: "seen", RIVAL: "seen"}), set()),
    "still confirmed": (lambda r: look(drop_block_2(r), "states", {RIVAL: "confirmed"}), {"stale-answer"}),
    "still replaced": (lambda r: look(drop_block_2(r), "states", {B: "replaced"}), {"stale-answer"}),
    "while the new block is posted": (lambda r: look(drop_block_2(r), "states", {B: "replaced"}, 145.7), set()),
    "the dropped block's account": (
        lambda r: look(drop_block_2(r), "account", {"key": "b", "balance": 0, "next_nonce": 2, "height": 2}),
        {"wrong-account"}),
    "not open again": (lambda r: drop_block_2(r).chain.looks[0].value.remove(B), {"evicted"}),
    "a step of an old version is taken": (lambda r: post(r, "stale", 2, 200), {"wrong-block-answer"}),
    "another's payment is relaying": (lambda r: look(r, "states", {A: "relaying"}), {"wrong-state"}),
    "a link ends for no fault": (lambda r: r.chain.broken_links.append(("home", "hub", "hung-up")), {"punished"}),
    "an honest peer is blamed": (
        lambda r: fault(r, "pause", "hub", 60, 61).chain.broken_links.append(("home", "hub", "misbehaved")),
        {"punished"}),
}


@pytest.mark.parametrize("case", CASES)
def test_the_checker_finds_what_was_planted_in_a_run_with_a_chain_and_nothing_else(case):
    doctor, expected = CASES[case]
    record = chained()
    doctor(record)
    assert {violation.kind for violation in check(record)} == expected


@pytest.mark.parametrize("case", LATECOMERS)
def test_a_shop_need_not_read_what_came_after_the_last_reading_but_must_read_it_rightly(case):
    doctor, expected = LATECOMERS[case]
    record = doctor(chained())
    assert {violation.kind for violation in shops(record, History(record))} == expected


@pytest.mark.parametrize("case", SURPLUS)
def test_a_pool_may_exceed_a_payers_cap_only_while_its_ledger_may_lag_and_only_by_the_looser_rule(case):
    make, allowed = SURPLUS[case]
    record = make()
    found = [(violation.kind, violation.tx) for violation in limits(record, History(record))]
    assert found == ([] if allowed else [("over-limit", Z)])
