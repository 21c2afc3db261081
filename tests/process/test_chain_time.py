"""Only a block's `time` expires a payment, and blocks correct a node's clock."""

import time
from unittest.mock import ANY

import pytest

from nodes import wait_for
from payments import ids
from raw_peer import plant
from test_clock_jumps import WallClock, expiry, offer_again
from test_fees import replace

CHAIN = ["--ledger", "chain"]


class Chain:
    def __init__(self, wallet):
        self.accounts = [wallet.account(10**12)]

    def grow(self, node, blocks=3, minutes_ahead=0):
        height = node.status()["chain"]["height"]
        for new in range(height + 1, height + 1 + blocks):
            node.take_block(new, accounts=self.accounts, time=int(time.time()) + 60 * minutes_ahead)
        return node


@pytest.fixture
def clock(tmp_path):
    return WallClock(tmp_path / "clock")


@pytest.fixture
def chain(wallet):
    return Chain(wallet)


def restart_at(node, clock, minutes):
    node.stop()
    clock.set(clock.true_minute + minutes)
    return node.start()


def boot_at(node, clock, minutes):
    clock.boot()
    return restart_at(node, clock, minutes)


@pytest.mark.parametrize("minutes", [-10, 30])
def test_a_node_with_a_wrong_clock_takes_just_what_its_peers_would(network, wallet, clock, chain, minutes):
    hub = chain.grow(network.public(flags=CHAIN))
    clock.set(clock.true_minute + minutes)
    home = chain.grow(network.home(hub, flags=CHAIN, env=clock.env)).wait_ready()
    assert home.submit(wallet.pay(nonce=0, minutes=-3 if minutes < 0 else 80)).body["code"] == "ledger-behind"
    refusal = home.submit(wallet.pay(nonce=0, minutes=-13 if minutes < 0 else 100)).body
    assert refusal["code"] == "bad-expiry"
    assert any(f"is at {clock.true_minute + late} minutes" in refusal["detail"] for late in (0, 1))
    hub.wait_holds(home.accept([wallet.pay(nonce=0, minutes=7)]))
    home.wait_holds(hub.accept([wallet.pay(nonce=1, minutes=59)]))
    assert all(abs(entry["at_ms"] / 1000 - time.time()) < 60 for entry in home.pool())

    status = home.status()["clock"]
    assert status["source"] == "chain" and abs(status["wall_ahead_seconds"] - 60 * minutes) < 120
    assert "larkspur_clock_wrong 1\n" in home.get("/metrics")
    wait_for(lambda: "so the node goes by theirs" in home.log.read_text(), "the warning")
    assert hub.status()["clock"]["source"] == "wall"


@pytest.mark.parametrize("blocks", [0, 3])
def test_a_reader_misses_nothing_at_a_node_that_starts_with_a_fast_clock(network, wallet, clock, chain, blocks):
    node = chain.grow(network.public(flags=CHAIN, env=clock.env))
    payments = [plant(node, [wallet.pay(minutes=minutes)])[0] for minutes in (55, 10, 55)]
    before = node.pool()
    chain.grow(boot_at(node, clock, 30), blocks)
    assert node.get("/v1/pool") == {"entries": before, "next_after": 3, "epoch": ANY}
    chain.grow(node)
    assert {node.state(payment) for payment in payments} == {"seen"}


@pytest.mark.parametrize("in_pool", [True, False])
@pytest.mark.parametrize("clock_is_right", [True, False])
def test_a_start_takes_no_third_spend_until_a_block_shows_that_another_has_expired(
        network, wallet, clock, chain, in_pool, clock_is_right):
    node = chain.grow(network.public(flags=CHAIN, env=clock.env))
    first, second, third = (
        wallet.pay(nonce=0, minutes=minutes, fee=fee) for minutes, fee in ((7, 300), (55, 600), (55, 2400))
    )
    if in_pool:
        plant(node, [first, second])
    else:
        assert replace(node, first) == replace(node, second) == (202, None)
    assert replace(restart_at(node, clock, 15), third) == (409, "conflict")
    assert replace(boot_at(node, clock, 15), third) == (503, "ledger-behind")
    node.beat()
    assert replace(chain.grow(node, 1), third) == (503, "ledger-behind")
    assert not in_pool or node.submit(third).body["code"] == "ledger-behind"
    node.accept([wallet.pay(nonce=1, minutes=55)])
    assert replace(node, wallet.pay(nonce=1, minutes=55, fee=600)) == (202, None)
    chain.grow(node, minutes_ahead=15 if clock_is_right else 0)
    wait_for(lambda: replace(node, third) != (503, "queue-full"), "the pool to be judged again")
    assert replace(node, third) == ((202, None) if clock_is_right else (409, "conflict"))


def test_a_reader_misses_nothing_that_a_chain_with_a_wrong_date_hides(network, wallet, chain):
    node = chain.grow(network.public(flags=CHAIN))
    payments = [plant(node, [wallet.pay(minutes=minutes)])[0] for minutes in (55, 10, 55)]
    before = node.pool()
    chain.grow(node, minutes_ahead=30)
    assert node.pool() == [before[0], {**before[1], "state": "expired"}, before[2]]
    assert chain.grow(node, 1).pool() == before
    assert node.state(payments[1]) == "seen"
    assert node.status()["closed_minutes"] == 0


def test_what_one_wild_block_kept_out_is_fetched_after_the_next(network, wallet, chain):
    hub = chain.grow(network.public(flags=CHAIN), 5)
    node = chain.grow(chain.grow(network.home(hub, flags=CHAIN), 4).wait_ready(), 1, minutes_ahead=30)
    brief, lasting = plant(hub, [wallet.pay(minutes=10), wallet.pay(minutes=55)])
    node.wait_holds([lasting])
    assert node.state(brief) is None
    chain.grow(node, 1).wait_holds([brief])


def test_what_two_clocks_call_expired_goes_at_once_and_for_good(network, wallet, clock, chain):
    node = chain.grow(network.public(flags=CHAIN, env=clock.env))
    lasting, brief, last = (plant(node, [wallet.pay(minutes=minutes)])[0] for minutes in (55, 10, 55))
    chain.grow(restart_at(node, clock, 30), 1, minutes_ahead=30)
    page = node.get("/v1/pool")
    assert {entry["id"] for entry in page["entries"]} == ids([lasting, last])
    assert "read_again_after" not in page

    restart_at(node, clock, 0)
    assert node.status()["clock"]["source"] == "chain"
    assert node.state(brief) == "expired" and expiry(brief) > clock.true_minute
    offer_again(node, [brief], marker := wallet.pay(minutes=55))
    assert node.pool_ids() == ids([lasting, last, marker])
