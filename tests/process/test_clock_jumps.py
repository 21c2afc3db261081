"""Wall clocks that jump either way lose no payment and bring no second delivery."""

import time

import pytest

from nodes import preloading, wait_for
from payments import ids
from raw_peer import RawPeer, plant


class WallClock:
    """Stands still at whatever minute it is set to. The monotonic clock is left alone."""

    def __init__(self, file):
        self.file = file
        self.true_minute = int(time.time() // 60)
        self.env = preloading("tests/libjumping_clock.so", JUMPING_CLOCK=str(file))
        self.set(self.true_minute)

    def set(self, minute):
        draft = self.file.with_suffix(".new")
        draft.write_text(str(minute * 60))
        draft.replace(self.file)


@pytest.fixture
def clock(tmp_path):
    return WallClock(tmp_path / "clock")


def expiry(payment):
    return int.from_bytes(payment[93:97], "little")


def offer_again(node, payments, marker):
    """The node has dealt with them by the time that it holds the marker, which follows on the same link."""
    peer = RawPeer(node)
    with peer.socket:
        peer.fluff([*payments, marker])
        node.wait_holds([marker])


def test_what_expired_does_not_return_when_the_clock_goes_back(network, wallet, clock):
    brief, lasting, markers = wallet.pay(minutes=20), wallet.pay(minutes=40), wallet.pay_many(2, minutes=40)
    clock.set(expiry(brief) - 1)
    node = network.public(env=clock.env)
    plant(node, [brief, lasting])
    clock.set(expiry(brief))
    wait_for(lambda: node.state(brief) == "expired", "the payment to expire")

    clock.set(clock.true_minute)
    assert node.submit(brief).body["code"] == "bad-expiry"
    offer_again(node, [brief, lasting], markers[0])
    node.kill()
    offer_again(node.start(), [brief, lasting], markers[1])
    assert [(entry["seq"], entry["hex"]) for entry in node.pool()] == [
        (seq, payment.hex()) for seq, payment in enumerate([lasting, *markers], start=2)
    ]


def test_a_start_years_ahead_empties_the_pool_but_reuses_no_seq_and_is_not_the_end(network, wallet, clock):
    node = network.public(env=clock.env)
    payments = plant(node, wallet.pay_many(100))
    node.stop()
    clock.set(clock.true_minute + 10 * 365 * 24 * 60)
    assert node.start().pool() == []
    node.stop()
    assert sum(path.stat().st_size for path in node.data.iterdir()) < 1000

    clock.set(clock.true_minute)
    offer_again(node.start(), payments, marker := wallet.pay(minutes=40))
    assert [(entry["seq"], entry["hex"]) for entry in node.pool()] == [(101, marker.hex())]


@pytest.mark.parametrize("restarts", [False, True])
def test_acknowledged_payments_get_out_once_a_clock_that_started_years_ahead_is_right(network, wallet, clock, restarts):
    hub = network.public()
    home = network.home(hub, env=clock.env).wait_ready()
    home.wait_holds(plant(hub, wallet.pay_many(5, minutes=40)))  # their expiry will close the pool to the rest
    hub.stop()
    own = home.accept(wallet.pay_many(10))
    home.stop()

    clock.set(clock.true_minute + 10 * 365 * 24 * 60)
    home.start()
    hub.start()
    wait_for(home.peers, "the link to come back")
    assert {home.state(payment) for payment in own} == {"expired"}
    time.sleep(2)  # for any retirement to reach the disk
    if restarts:
        home.stop()
    clock.set(clock.true_minute)
    if restarts:
        home.start()
    hub.wait_holds(own)


@pytest.mark.parametrize("minutes", [-180, 180])
def test_a_short_visit_to_the_wrong_hour_costs_neither_the_pool_nor_the_outbox(network, wallet, clock, minutes):
    hub = network.public()
    home = network.home(hub, env=clock.env).wait_ready()
    home.wait_holds(payments := plant(hub, wallet.pay_many(50)))
    before = home.pool()
    hub.stop()
    own = home.accept(wallet.pay_many(10))

    clock.set(clock.true_minute + minutes)
    assert home.submit(wallet.pay()).body["code"] == "bad-expiry"
    payments += plant(hub.start(), wallet.pay_many(50))
    wait_for(home.peers, "the link to come back")
    time.sleep(3)  # for the node to turn those away, and to throw out whatever it is going to
    assert home.pool()[:50] == before

    clock.set(clock.true_minute)
    for node in hub, home:
        node.wait_holds(payments + own)
        assert node.pool_ids() == ids(payments + own)
    assert home.pool()[:50] == before
