"""Whichever way a payment got its 202, the node keeps it: src/store/safekeeping.hpp."""

import itertools

import pytest

from nodes import wait_for
from payments import Wallet, ids, tx_id
from raw_peer import RawPeer, plant
from test_clock_jumps import WallClock, outlast_probation
from test_send_proxy import acknowledge_unsent

SHOP = bytes([7]) * 32
SMALL_CHAIN = ["--ledger", "chain", "--pool-mb", 0.25]


def flood(node, heights):
    """Has a stranger's payments set aside, until the node has dropped the first of them."""
    spam = []
    for _ in range(12):
        stranger = Wallet()
        node.take_block(next(heights), accounts=[stranger.account(10**6)])
        spam += plant(node, stranger.pay_many(100, size=1024))
        node.take_block(next(heights), accounts=[stranger.account(0)])
    wait_for(lambda: node.state(spam[0]) is None, "the spam to be dropped")


@pytest.mark.parametrize("proxied", [False, True])
def test_a_payment_that_a_peer_brought_before_the_wallet_outlasts_a_crash_and_a_flood(network, wallet, proxy, proxied):
    proxy.start()
    node = network.public(flags=[*SMALL_CHAIN, *(["--send-proxy", proxy.address, "--seed-node", "127.0.0.1:1"] * proxied)])
    heights = itertools.count(1)
    node.take_block(next(heights), accounts=[wallet.account(1000)])
    [payment] = node.accept(plant(node, [wallet.pay()]))
    node.kill()
    node.start().take_block(next(heights), accounts=[wallet.account(0)])
    flood(node, heights)
    wait_for(lambda: node.state(payment) == "relaying", "the payment to be known, and to have lost its witness")
    assert node.get(f"/v1/transactions/{tx_id(payment)}")["hex"] == payment.hex()
    assert node.submit(payment).status == 202


def test_a_reset_of_the_ledger_drops_no_open_payment(network):
    node = network.public(flags=SMALL_CHAIN)
    waiting, confirmed, accounts = [], [], []
    for height in range(1, 24, 2):
        busy, patient = Wallet(), Wallet()
        node.take_block(height, accounts=[busy.account(10**6), patient.account(1000)])
        waiting += plant(node, [patient.pay()])
        confirmed += (paid := plant(node, busy.pay_many(100, size=1024)))
        accounts += [busy.account(0, 100), patient.account(1000)]
        node.take_block(height + 1, paid, accounts)
    node.stop()
    node.reset_ledger()

    node.start().take_block(24, confirmed, accounts, snapshot=True, since=0)
    assert node.pool_ids() == ids(waiting)


def test_a_start_with_a_fast_clock_and_no_proxy_neither_sends_nor_loses_a_proxied_payment(
    network, wallet, proxy, tmp_path
):
    clock, hub = WallClock(tmp_path / "clock"), network.public()
    proxy.start()
    node = network.home(hub, flags=["--send-proxy", proxy.address], env=clock.env).wait_ready()
    waiting = acknowledge_unsent(node, proxy, wallet.pay_many(3))
    node.stop()

    flags, node.flags = node.flags, ["--connect", hub.listen]
    clock.set(clock.true_minute + 60)
    node.start()
    clock.set(clock.true_minute)
    direct = [wallet.pay()]
    wait_for(lambda: node.submit(direct[0]).status == 202, "the node to follow its clock")
    hub.wait_holds(direct)
    node.stop()
    assert hub.pool_ids() == ids(direct)

    node.flags = flags
    proxy.start()
    node.start()
    hub.wait_holds(waiting)
    assert "have expired unseen (3 of them)" in node.log.read_text()


def test_a_payment_that_only_the_pool_held_gets_out_after_a_clock_that_stayed_ahead(network, wallet, tmp_path):
    clock, config = WallClock(tmp_path / "clock"), tmp_path / "brief.toml"
    config.write_text("[protocol]\nclock_probation = 0.01\n")
    hub = network.public()
    hub.stop()
    node = network.public(env=clock.env, flags=["--config", config, "--connect", hub.listen])
    own = node.accept(plant(node, wallet.pay_many(3)))
    node.stop()
    clock.set(clock.true_minute + 24 * 60)
    outlast_probation(node.start(), clock)
    assert {node.state(payment) for payment in own} == {"expired"}

    clock.set(clock.true_minute)
    hub.start().wait_holds(own)


@pytest.mark.parametrize("follows_first", [False, True])
def test_a_dropped_sale_that_a_block_confirms_is_reported_and_is_no_gap(network, wallet, follows_first):
    shop, peer = network.public(flags=SMALL_CHAIN), network.public(flags=["--ledger", "chain"])
    heights = itertools.count(2)

    def events(payee):
        return shop.get(f"/v1/events?payee={payee.hex()}")["events"]

    for node in shop, peer:
        node.take_block(1, accounts=[wallet.account(1000)])
    if follows_first:
        events(SHOP)
    paid = plant(peer, plant(shop, [wallet.pay(SHOP), wallet.pay(bytes([8]) * 32)]))
    shop.take_block(next(heights), accounts=[wallet.account(0)])
    flood(shop, heights)
    lookups = [f"/v1/transactions/{id}" for id in ids(paid)]
    wait_for(lambda: not any("hex" in shop.request("GET", each).body for each in lookups), "the payments to be dropped")
    shop.stop()
    shop.flags += ["--connect", peer.listen]
    shop.start().wait_ready()
    events(SHOP)

    nobodys = Wallet().pay()
    shop.take_block(height := next(heights), [*paid, nobodys], [wallet.account(0, 2)])
    wait_for(lambda: "confirmed" in {event["type"] for event in events(SHOP)}, "the sale")
    assert "gap" not in {event["type"] for event in events(SHOP)}
    assert [event["height"] for event in events(SHOP) if event["type"] == "confirmed"] == [height]


def test_a_dropped_payment_spreads_again_with_its_payers_funds_and_is_not_delivered_twice(network, wallet):
    hub = network.public(flags=SMALL_CHAIN)
    home = network.home(hub, flags=["--ledger", "chain"])
    heights = itertools.count(3)
    for node in hub, home:
        node.take_block(1, accounts=[wallet.account(1000)])
    (payment,) = home.wait_ready().accept([wallet.pay()])
    for node in hub, home:
        node.wait_holds([payment])
    delivered = hub.pool()[-1]["seq"]
    for node in hub, home:
        node.take_block(2, accounts=[wallet.account(0)])
    flood(hub, heights)
    wait_for(lambda: hub.state(payment) is None, "the payment to be dropped")

    hub.take_block(next(heights), accounts=[wallet.account(1000)])
    home.take_block(3, accounts=[wallet.account(1000)])
    wait_for(lambda: hub.state(payment) == "seen", "the payment to spread again")
    home.stop()
    for _ in range(2):
        assert hub.status()["pool"]["transactions"] == 1
        assert [change["id"] for change in hub.get("/v1/pool/changes")["changes"]] == [tx_id(payment)]
        assert hub.get(f"/v1/pool?{hub.after(delivered)}").items() >= {"entries": [], "left_out": 1}.items()
        hub.kill()
        hub.start()


def test_after_a_vast_flood_a_new_log_has_what_the_old_one_must_leave_out(network, wallet):
    """The disk notes 65,536 dropped ids. After a restart, any other spend between a payer's dropped ones may be one."""
    node, heights = network.public(flags=["--ledger", "chain", "--pool-mb", 0.5]), itertools.count(1)

    def set_aside(payer, payments):
        node.take_block(next(heights), accounts=[payer.account(10**9)])
        plant(node, payments)
        node.take_block(next(heights), accounts=[payer.account(0)])

    for _ in range(45):
        set_aside(stranger := Wallet(), stranger.pay_many(1500, size=163))
    first, between, last = wallet.pay_many(3)
    set_aside(wallet, [first, last])
    for _ in range(3):
        flood(node, heights)
        set_aside(stranger := Wallet(), stranger.pay_many(300, size=1024))
    wait_for(lambda: node.state(last) is None, "them to be dropped")
    before = node.after(1)
    node.stop()
    assert node.start().request("GET", f"/v1/pool?{before}").body["code"] == "unknown-cursor"

    node.take_block(next(heights), accounts=[wallet.account(10**9)])
    with (peer := RawPeer(node)).socket:
        peer.fluff([between])
        page = wait_for(lambda: "left_out" in (read := node.get("/v1/pool")) and read, "it to be left out")
    answer = node.request("GET", f"/v1/pool?after={page['next_after']}&epoch={page['epoch']}")
    assert (page["entries"], answer.body["code"]) == ([], "unknown-cursor")
    assert node.pool_ids() == ids([between])
