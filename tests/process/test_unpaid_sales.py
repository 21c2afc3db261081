"""Ways to make a shop's node say yes for a payment that is never paid. Each is played through the HTTP API alone."""

import time

import pytest

from nodes import wait_for
from payments import Wallet, tx_id
from test_clock_jumps import WallClock
from test_events import CHAIN, SHOP, Shop


@pytest.fixture
def clocks(tmp_path):
    """Makes a wall clock that is off by some minutes. `clocks.minute` is the right one, and `pay` counts from it."""

    def make(error=0):
        clock = WallClock(tmp_path / f"clock{time.monotonic_ns()}")
        clock.set(make.minute + error)
        return clock

    def pay(wallet, minutes, **fields):
        while True:
            payment = wallet.pay(minutes=make.minute + minutes - int(time.time() // 60), **fields)
            if int.from_bytes(payment[93:97], "little") == make.minute + minutes:
                return payment

    make.minute, make.pay = int(time.time() // 60), pay
    return make


def about(node, payment):
    return node.request("GET", f"/v1/transactions/{tx_id(payment)}").body


def covered(node, payment):
    return about(node, payment).get("covered")


def fund(nodes, *accounts):
    for node in nodes:
        node.take_block(1, accounts=accounts)


def shop_and_slow_cheat(network, wallet, clocks, minutes):
    """The cheat's node takes payments that have little time left by the shop's clock, which is returned too."""
    clock = clocks(minutes)
    shop = network.public(flags=CHAIN, env=clock.env)
    cheat = network.home(shop, flags=CHAIN, env=clocks().env)
    fund([shop, cheat], wallet.account(10_000))
    return clock, shop, cheat


def test_nothing_is_covered_behind_a_spend_that_is_about_to_expire(network, wallet, clocks):
    clock, shop, cheat = shop_and_slow_cheat(network, wallet, clocks, 3)
    fuse, sale = clocks.pay(wallet, 6, nonce=0), clocks.pay(wallet, 55, nonce=1, payee=SHOP)
    cheat.accept([fuse, sale])
    wait_for(lambda: covered(shop, sale), "cover, with three minutes to go")
    stream = Shop(shop)
    stream.hears("start", ("seen", sale), ("covered", sale))
    clock.set(clocks.minute + 4)
    wait_for(lambda: not covered(shop, sale), "the cover to end", seconds=10)
    assert shop.state(fuse) == "seen"
    stream.hears(("uncovered", sale))


def test_a_rival_counts_for_two_minutes_after_it_has_expired(network, wallet, clocks):
    clock, shop, cheat = shop_and_slow_cheat(network, wallet, clocks, 4)
    rival, sale = clocks.pay(wallet, 5, nonce=0), clocks.pay(wallet, 30, nonce=0, payee=SHOP)
    shop.pause()  # or the second would be refused as a conflict
    cheat.accept([rival, sale])
    shop.resume()
    shop.wait_holds([rival, sale])
    clock.set(clocks.minute + 5)
    shop.take_block(2)
    wait_for(lambda: shop.state(rival) == "expired", "the rival to expire")
    assert covered(shop, sale) is False
    for minute in 6, 7:
        time.sleep(1)  # a clock that skips a minute is not believed
        assert covered(shop, sale) is False
        clock.set(clocks.minute + minute)
        shop.take_block(minute - 3)
    wait_for(lambda: covered(shop, sale), "cover")


def test_a_rival_counts_though_the_shops_clock_calls_it_too_far_ahead(network, wallet, clocks):
    hub = network.public(flags=CHAIN, env=clocks().env)
    shop = network.home(hub, flags=CHAIN, env=clocks(-1).env)
    cheat = network.home(hub, flags=CHAIN, env=clocks(15).env)
    fund([hub, shop, cheat], wallet.account(10_000))
    cheat.kill()
    cheat.flags = CHAIN
    rival, sale = clocks.pay(wallet, 70, nonce=0), clocks.pay(wallet, 30, nonce=0, payee=SHOP)
    cheat.start().accept([rival])
    shop.accept([sale])
    wait_for(lambda: covered(shop, sale), "cover")
    cheat.kill()
    cheat.flags = [*CHAIN, "--connect", hub.listen]
    cheat.start()
    hub.wait_holds([rival])
    wait_for(lambda: not covered(shop, sale), "the cover to end", seconds=10)
    assert shop.state(rival) is None


@pytest.mark.parametrize("error, minutes", [(1, 1), (-1, 70)], ids=["fast", "slow"])
def test_a_returning_node_fetches_a_rival_that_its_clock_puts_out_of_range(network, wallet, clocks, error, minutes):
    hub = network.public(flags=CHAIN, env=clocks().env)
    cheat = network.home(hub, flags=CHAIN, env=clocks(minutes - 30).env)
    shop = network.home(flags=CHAIN, env=clocks(error).env)
    fund([hub, shop, cheat], wallet.account(10_000))
    hub.wait_holds(cheat.accept([clocks.pay(wallet, minutes, nonce=0)]))
    time.sleep(3)  # so that the rival is old news, which only catch-up brings
    shop.kill()
    shop.flags = [*CHAIN, "--connect", hub.listen]
    (sale,) = shop.start().wait_ready().accept([clocks.pay(wallet, 30, nonce=0, payee=SHOP)])
    shop.wait_holds([sale])
    assert covered(shop, sale) is False


@pytest.mark.parametrize("shops_node", ["saw the rival", "was away"])
def test_a_rival_counts_while_it_is_set_aside(network, wallet, shops_node):
    hub = network.public(flags=CHAIN)
    shop = network.home(hub, flags=CHAIN)
    fund([hub, shop], wallet.account(20_000))
    if shops_node == "was away":
        shop.kill()
    (rival,) = network.home(hub, flags=["--ledger", "open"]).accept([wallet.pay(nonce=0, amount=18_000)])
    for node in [hub] if shops_node == "was away" else [hub, shop]:
        node.wait_holds([rival])
    hub.take_block(2, accounts=[wallet.account(10_000)])
    if shops_node == "was away":
        network.nodes[-1].stop()
        shop.start()
    shop.take_block(2, accounts=[wallet.account(10_000)])
    assert hub.pool() == shop.wait_ready().pool() == []
    earlier, sale = wallet.pay(nonce=0), wallet.pay(SHOP, 9000, nonce=1)
    hub.accept([earlier, sale])
    shop.wait_holds([earlier, sale])
    wait_for(lambda: not covered(shop, sale), "the shop to know of the rival", seconds=10)
    assert not covered(hub, sale)
    shop.take_block(3, [earlier], [wallet.account(9699, next_nonce=1)])
    assert covered(shop, sale)


def test_after_a_restart_a_node_is_not_watching_until_the_chains_newest_block_has_come(network, wallet):
    hub, shop = network.watching_pair(wallet.account(10_000), maker=True)
    Shop(shop).hears("start")
    (sale,) = hub.accept([wallet.pay(SHOP)])
    wait_for(lambda: about(shop, sale).get("covered_for_ms"), "cover")
    shop.kill()
    shop.start().wait_ready()

    def is_blind():
        return not shop.status()["watching"] and about(shop, sale)["covered_for_ms"] == 0

    assert covered(shop, sale) and is_blind()
    shop.take_block(2, catching_up=True)
    assert is_blind()
    shop.beat(newest=False)
    assert is_blind(), "only a step that says that it has the newest block counts"
    began = time.monotonic()
    shop.wait_watching(2)
    assert 0 < wait_for(lambda: about(shop, sale)["covered_for_ms"], "the wait") <= 1000 * (time.monotonic() - began)
    assert shop.offer_block(4, parent="3" * 64).status == 409
    assert is_blind(), "the chain has a block that the node lacks"


def test_a_node_stops_watching_when_blocks_stop_coming(network):
    node = network.home(network.public(), flags=[*CHAIN, "--block-timeout", 2]).wait_watching(1)
    wait_for(lambda: not node.status()["watching"], "the timeout")


def test_the_first_answer_after_a_freeze_is_not_ready_and_the_wait_starts_again(network, wallet):
    hub = network.public(flags=CHAIN)
    shop = network.home(hub, flags=CHAIN).wait_ready()
    fund([hub, shop], wallet.account(10_000))
    (sale,) = hub.accept([wallet.pay(SHOP)])
    wait_for(lambda: covered(shop, sale), "cover")
    with shop.connection() as connection:
        connection.connect()
        shop.pause()
        time.sleep(3.5)
        connection.request("GET", "/v1/status")
        shop.resume()
        assert b'"ready":false' in connection.getresponse().read()
    assert about(shop.wait_ready(), sale)["covered_for_ms"] == 0


def test_a_node_is_not_ready_three_seconds_after_most_of_its_peers_fell_silent(network):
    hubs = [network.public() for _ in range(3)]
    shop = network.home(*hubs).wait_ready()
    wait_for(lambda: len(shop.peers()) == 3, "all links")
    for hub in hubs[:2]:
        hub.pause()
    time.sleep(3)
    assert not shop.status()["ready"]
    wait_for(lambda: len(shop.peers()) == 1, "the silent peers to be dropped")
    assert not shop.status()["ready"], "the one that is left is no majority"


def test_set_aside_payments_take_a_bounded_disk_and_dropping_them_covers_nothing(network):
    def disk():
        return sum(file.stat().st_size for file in shop.data.glob("pool-segment-*[0-9]"))

    flags = [*CHAIN, "--pool-mb", 0.25]
    shop = network.public(flags=flags)
    source = network.home(shop, flags=flags).wait_ready()
    fillers, spam, honest = [Wallet() for _ in range(16)], [], Wallet()
    fund([shop, source], honest.account(10**6))
    for height, filler in enumerate(fillers, 2):
        accounts = [*(earlier.account(500) for earlier in fillers[: height - 2]), filler.account(10**6)]
        for node in shop, source:
            node.take_block(height, accounts=accounts)
        spam.append(source.accept(filler.pay_many(100, size=1024)))
        paid = [*spam[-1], *source.accept([honest.pay()])]
        for node in shop, source:
            node.wait_holds(paid)
    wait_for(lambda: disk() < 3 * 2**18, "the disk to shrink from 1.6 MiB", seconds=10)
    kept = [source.state(batch[0]) for batch in spam]
    assert set(kept[:-1]) == {"relaying"} and kept[-1] is not None, "the node that acknowledged them keeps them"
    filler, dropped = next(pair for pair in zip(fillers, spam) if shop.state(pair[1][0]) is None)

    shop.kill()
    delivered = max(entry["seq"] for entry in shop.start().pool())
    source.stop()
    later = network.home(shop, flags=flags)
    later.take_block(17, accounts=[filler.account(500)], since=0)
    (sale,) = later.accept([filler.pay(SHOP, nonce=0, minutes=40)])
    shop.wait_holds([sale])
    assert covered(shop, sale) is False

    shop.take_block(18, accounts=[filler.account(10**6)])
    later.take_block(18, accounts=[filler.account(10**6), honest.account(10**6)])
    marker = honest.pay()
    later.accept(dropped[1:10])
    wait_for(lambda: len(later.pool()) >= 10, "the repeats to be fluffed")
    shop.wait_holds(later.accept([marker]))
    assert [entry["id"] for entry in shop.get(f"/v1/pool?{shop.after(delivered)}")["entries"]] == [tx_id(sale), tx_id(marker)]
