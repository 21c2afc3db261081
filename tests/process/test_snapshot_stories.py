"""What a shop is told when a snapshot meets a fork, a crash or a reset of the ledger."""

import http.client
import os
import threading
import time
from contextlib import suppress

import pytest

from nodes import hash_of, wait_for
from payments import Wallet, ids, tx_id
from raw_peer import plant
from test_clock_jumps import WallClock
from test_events import CHAIN, SHOP


@pytest.fixture
def clock(tmp_path):
    return WallClock(tmp_path / "clock")


def events(node):
    return node.get(f"/v1/events?payee={SHOP.hex()}&limit=10000")["events"]


def story(node, sale):
    return [event["type"] for event in events(node) if event.get("id") == tx_id(sale)]


def last_word(node, sale):
    """Once the node has had the time to change its mind."""
    time.sleep(2)
    return story(node, sale)[-1]


def let_pass(clock, first, last):
    """Minute by minute from the true time, so that the node sees no leap."""
    for minutes in range(first, last + 1):
        clock.set(clock.true_minute + minutes)
        time.sleep(0.6)


def written(node):
    with open(f"/proc/{node.process.pid}/io") as counts:
        return int(counts.read().split("wchar:")[1].split()[0])


def reset_ledger(node):
    node.stop()
    node.reset_ledger()
    return node.start()


@pytest.mark.parametrize("is_off", [False, True])
def test_a_dropped_snapshot_leaves_an_expired_sale_confirmed_by_the_block_below_it(network, clock, is_off):
    node, one, other = network.public(flags=CHAIN, env=clock.env), Wallet(), Wallet()
    events(node)
    node.take_block(1, accounts=[one.account(10_000), other.account(10_000)], hash=hash_of(1))
    sales = plant(node, [one.pay(SHOP, minutes=6), other.pay(SHOP, minutes=50)])
    node.take_block(2, sales, [one.account(9_699, 1), other.account(9_699, 1)], hash=hash_of(2), parent=hash_of(1))
    wait_for(lambda: story(node, sales[0])[-1:] == ["confirmed"], "the sale to be confirmed")
    if is_off:
        node.stop()
        clock.set(clock.true_minute + 10)
        node.start()
    else:
        let_pass(clock, 1, 8)
    node.take_block(12, [], [one.account(9_699, 1), other.account(9_699, 1)], snapshot=True, since=2)
    node.take_block(12, hash=hash_of("12b"), parent=hash_of(2), since=2)
    assert [(last_word(node, sale), node.state(sale)) for sale in sales] == [("confirmed", "confirmed")] * 2


@pytest.mark.parametrize("height, since", [(12, 1), (102, 1), (102, 50)])
def test_a_kill_during_a_snapshot_of_another_branch_still_unsettles_an_expired_sale(
    network, wallet, clock, height, since
):
    node = network.public(flags=CHAIN, env=clock.env)
    events(node)
    node.take_block(1, accounts=[wallet.account(10_000)], hash=hash_of(1))
    [sale] = plant(node, [wallet.pay(SHOP, minutes=5)])
    node.take_block(2, [sale], [wallet.account(9_699, 1)], hash=hash_of(2), parent=hash_of(1))
    let_pass(clock, 1, 8)
    assert last_word(node, sale) == "confirmed"

    others = [{"key": os.urandom(32).hex(), "balance": 5, "next_nonce": 0} for _ in range(300_000)]
    snapshot = {"height": height, "snapshot": True, "since": since, "hash": hash_of("other"), "parent": hash_of(1),
                "accounts": [wallet.account(10_000), *others]}
    before = written(node)

    def post():
        with suppress(OSError, http.client.HTTPException):
            node.offer_block(**snapshot)

    poster = threading.Thread(target=post)
    poster.start()
    while poster.is_alive() and written(node) < before + 32 * len(others):
        time.sleep(0.001)
    node.kill()
    poster.join()
    node.start().take_block(**snapshot)
    assert last_word(node, sale) != "confirmed" and "unsettled" in story(node, sale)


def test_after_a_reset_nothing_more_is_said_of_a_sale_that_no_snapshot_would_bring(network, wallet, clock):
    month = 30 * 24 * 60
    config = network.folder / "brief.toml"
    config.write_text("[protocol]\nclock_probation = 0.01\n")
    node = network.public(flags=[*CHAIN, "--config", config], env=clock.env)
    events(node)
    node.take_block(1, accounts=[wallet.account(10_000)])

    def sell(height, minutes, next_nonce):
        [sale] = plant(node, [wallet.pay(SHOP, minutes=minutes)])
        node.take_block(height, [sale], [wallet.account(10_000 - 301 * next_nonce, next_nonce)])
        wait_for(lambda: story(node, sale)[-1:] == ["confirmed"], "the sale to be confirmed")
        return sale

    old = sell(2, 20, 1)
    node.stop()
    clock.set(clock.true_minute + month)
    node.start()
    let_pass(clock, month + 1, month + 3)
    for height in range(3, 200):
        node.take_block(height)
    recent = sell(200, month + 23, 2)
    cursor = events(node)[-1]["cursor"]
    reset_ledger(node).take_block(200, [recent], [wallet.account(9_398, 2)], snapshot=True, since=2)
    assert (last_word(node, recent), last_word(node, old)) == ("confirmed", "confirmed")
    assert node.get(f"/v1/events?payee={SHOP.hex()}&after={cursor}")["events"][0]["reason"] == "ledger-reset"


@pytest.mark.parametrize("first_payee", [SHOP, bytes(32)], ids=["had-a-sale", "had-none"])
def test_a_reset_after_a_sale_that_only_a_block_brought_is_a_gap(network, wallet, first_payee):
    node = network.public(flags=CHAIN)
    node.take_block(1, accounts=[wallet.account(10_000)])
    events(node)
    [first] = plant(node, [wallet.pay(first_payee)])
    node.take_block(2, [first, wallet.pay(SHOP)], [wallet.account(9_398, 2)])
    time.sleep(1)
    reset_ledger(node).take_block(1000, accounts=[wallet.account(9_398, 2)], snapshot=True, since=500)
    reasons = wait_for(lambda: [event["reason"] for event in events(node) if event["type"] == "gap"], "a gap")
    assert reasons[0] == "ledger-reset"


def test_a_reset_beside_a_peer_drops_no_open_payment_and_misses_no_confirmed_one(network):
    hub = network.public(flags=CHAIN)
    node = network.home(hub, flags=[*CHAIN, "--pool-mb", 1])
    payers, patient = [Wallet() for _ in range(8)], [Wallet() for _ in range(8)]
    accounts = {each: each.account(600_000) for each in payers + patient}
    confirmed, waiting = [], []
    for each in hub, node:
        each.wait_ready().take_block(1, accounts=list(accounts.values()))
    for height, (payer, other) in enumerate(zip(payers, patient), start=2):
        waiting.append(other.pay())
        confirmed += (sent := payer.pay_many(450, size=1024))
        plant(hub, [waiting[-1], *sent])
        accounts[payer] = payer.account(600_000 - 450 * 1025, 450)
        for each in hub, node:
            each.wait_holds(sent + waiting)
            each.take_block(height, sent, [accounts[payer]])

    events(node)
    reset_ledger(node).wait_ready()
    time.sleep(1)
    node.take_block(height, confirmed, list(accounts.values()), snapshot=True, since=0)
    wait_for(lambda: ids(waiting) <= node.pool_ids(), "all payments")
    assert [event["reason"] for event in events(node) if event["type"] == "gap"] == ["ledger-reset"]


def test_a_payment_that_a_peer_brought_before_the_wallet_reaches_a_new_node_after_a_flood(network, wallet):
    flags = [*CHAIN, "--pool-mb", 0.25]
    node = network.public(flags=flags)
    source = network.home(node, flags=flags).wait_ready()
    fillers = [Wallet() for _ in range(12)]

    def block(height, *accounts):
        for each in node, source:
            each.take_block(height, accounts=accounts)

    block(1, wallet.account(10**6))
    payments = wallet.pay_many(2, amount=1000)
    node.wait_holds(node.accept(payments[:1]))
    node.wait_holds(source.accept(payments[1:]))
    node.accept(payments[1:])
    for height, (drained, filler) in enumerate(zip([wallet, *fillers], fillers), 2):
        block(height, drained.account(500), filler.account(10**6))
        spam = source.accept(filler.pay_many(100, size=1024))
        for each in node, source:
            each.wait_holds(spam)
    source.stop()

    node.take_block(height + 1, accounts=[wallet.account(10**6)])
    later = network.home(node, flags=flags)
    later.take_block(height + 1, accounts=[wallet.account(10**6)], since=0)
    later.wait_holds(payments)
    assert node.state(payments[1]) in ("relaying", "seen") and node.submit(payments[1]).status == 202
