"""Wall clocks that jump either way lose no payment and bring no second delivery."""

import json
import time
from contextlib import suppress
from unittest.mock import ANY
from urllib.request import Request, urlopen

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
        draft.write_text(str(round(minute * 60)))
        draft.replace(self.file)

    def boot(self):
        """The next start finds that the machine has booted, so the monotonic clock says nothing of the time between."""
        self.file.with_suffix(".boot").write_text(f"{time.monotonic_ns()}\n")


@pytest.fixture
def clock(tmp_path):
    return WallClock(tmp_path / "clock")


def expiry(payment):
    return int.from_bytes(payment[93:97], "little")


def entries_in(stream):
    entries = (json.loads(line[6:]) for line in stream if line.startswith(b"data: "))
    return (entry for entry in entries if entry.pop("epoch"))


def offer_again(node, payments, marker):
    """The node has dealt with them by the time that it holds the marker, which follows on the same link."""
    peer = RawPeer(node)
    with peer.socket:
        peer.fluff([*payments, marker])
        node.wait_holds([marker])


def test_what_expired_does_not_return_when_the_clock_goes_back(network, wallet, clock):
    brief, lasting, markers = wallet.pay(minutes=20), wallet.pay(minutes=40), wallet.pay_many(2, minutes=40)
    clock.set(expiry(brief) - 1 / 60)  # so the clock only ticks; after a step, the node would delete nothing yet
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


def test_what_a_small_step_expired_returns_under_its_old_seq_and_is_not_delivered_again(network, wallet, clock):
    brief, markers = wallet.pay(minutes=20), wallet.pay_many(2, minutes=40)
    clock.set(expiry(brief) - 1)
    node = network.public(env=clock.env)
    plant(node, [brief])
    clock.set(expiry(brief))
    wait_for(lambda: node.state(brief) == "expired", "the payment to expire")

    clock.set(clock.true_minute)
    offer_again(node, [brief], markers[0])
    node.kill()
    offer_again(node.start(), [brief], markers[1])
    assert [(entry["seq"], entry["hex"]) for entry in node.pool()] == [
        (seq, payment.hex()) for seq, payment in enumerate([brief, *markers], start=1)
    ]


@pytest.fixture
def no_probation(tmp_path):
    """Flags for a node that behaves at once as it otherwise would after 70 minutes."""
    config = tmp_path / "brief.toml"
    config.write_text("[protocol]\nclock_probation = 0.01\n")
    return ["--config", config]


def outlast_probation(node, clock):
    """What a start has set aside goes for good at the next turn of the minute."""
    clock.set(int(clock.file.read_text()) // 60 + 1)

    def files_are_gone():
        with suppress(FileNotFoundError):  # one was renamed or deleted as we looked
            return sum(path.stat().st_size for path in node.data.glob("pool-*")) < 200 + 32  # a spare's header

    wait_for(files_are_gone, "the pool's files to go")


def test_a_reader_is_told_where_it_stepped_over_entries_that_a_wrong_clock_hid(network, wallet, clock):
    node = network.public(env=clock.env)
    for minutes in 55, 10, 55:
        plant(node, [wallet.pay(minutes=minutes)])
    before = node.pool()
    node.stop()
    clock.set(clock.true_minute + 30)
    page = node.start().get("/v1/pool")
    assert page == {"entries": [before[0], before[2]], "next_after": 3, "read_again_after": 1, "epoch": ANY}
    request = Request(f"http://{node.api}/v1/pool?{node.after(1)}", headers={"Accept": "text/event-stream"})
    with urlopen(request, timeout=10) as stream:
        shown = entries_in(stream)
        assert [next(shown), next(shown)] == [{**before[1], "state": "expired"}, before[2]]

    clock.set(clock.true_minute)
    wait_for(lambda: node.get(f"/v1/pool?{node.after(1)}") == {"entries": before[1:], "next_after": 3, "epoch": ANY}, "the entry's return")


def test_a_stream_that_has_shown_nothing_since_it_stepped_over_an_entry_shows_it_on_its_return(network, wallet, clock):
    node = network.public(env=clock.env)
    for minutes in 55, 10:
        plant(node, [wallet.pay(minutes=minutes)])
    hidden = node.pool()[1]
    node.stop()
    clock.set(clock.true_minute + 30)
    request = Request(f"http://{node.start().api}/v1/pool?{node.after(1)}", headers={"Accept": "text/event-stream"})
    with urlopen(request, timeout=30) as stream:
        assert stream.readline() == b": waiting\n"
        clock.set(clock.true_minute)
        wait_for(lambda: hidden in node.pool(), "the entry's return")
        plant(node, [wallet.pay()])
        shown = entries_in(stream)
        assert next(shown) == hidden
        assert next(shown) == node.pool()[2]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("minutes", [30, 10 * 365 * 24 * 60])
def test_a_clock_that_starts_ahead_and_is_soon_put_right_costs_nothing(network, wallet, clock, minutes, restarts):
    hub = network.public()
    node = network.public(env=clock.env)
    only_here = plant(node, wallet.pay_many(20))
    before = node.pool()
    node.stop()
    meanwhile = plant(hub, wallet.pay_many(20, minutes=10))

    clock.set(clock.true_minute + minutes)
    node.flags += ["--connect", hub.listen]
    node.start().wait_ready()
    assert node.pool() == []
    assert node.status()["pool"] == {"transactions": 0, "bytes": 0}
    assert node.state(only_here[0]) == "expired"
    assert node.submit(only_here[0]).body["code"] == "bad-expiry"

    if restarts:
        node.kill()
    clock.set(clock.true_minute)
    if restarts:
        node.start()
    hub.wait_holds(only_here)
    everything = only_here + meanwhile + node.accept([wallet.pay(minutes=10)])
    node.wait_ready().wait_holds(everything)
    assert node.pool()[:20] == before
    assert len(node.pool()) == len(everything)
    assert "not ready" not in node.log.read_text()


def test_after_a_clock_that_stayed_ahead_a_node_says_why_it_is_not_ready(network, wallet, clock, no_probation):
    hub = network.public()
    home = network.home(hub, env=clock.env, flags=no_probation).wait_ready()
    home.wait_holds(payments := plant(hub, wallet.pay_many(20)))
    home.stop()
    clock.set(clock.true_minute + 30)
    outlast_probation(home.start().wait_ready(), clock)

    clock.set(clock.true_minute)
    minutes = max(map(expiry, payments)) - clock.true_minute
    wait_for(lambda: f"expire in the next {minutes} minutes" in home.log.read_text(), "the log to say so")
    status = home.status()
    assert (status["ready"], status["closed_minutes"]) == (False, minutes)
    assert f"larkspur_pool_closed_seconds {60 * minutes}\n" in home.get("/metrics")

    clock.set(clock.true_minute + minutes)
    assert home.wait_ready().status()["closed_minutes"] == 0
    wait_for(lambda: "takes all payments again" in home.log.read_text(), "the log to say that it is over")


def test_staying_years_ahead_empties_the_pool_but_reuses_no_seq_and_is_not_the_end(
    network, wallet, clock, no_probation
):
    node = network.public(env=clock.env, flags=no_probation)
    payments = plant(node, wallet.pay_many(100))
    node.stop()
    clock.set(clock.true_minute + 10 * 365 * 24 * 60)
    assert node.start().pool() == []
    outlast_probation(node, clock)
    node.stop()
    assert sum(path.stat().st_size for path in node.data.iterdir() if path.name != "room-to-start") < 1000

    clock.set(clock.true_minute)
    offer_again(node.start(), payments, marker := wallet.pay(minutes=40))
    assert [(entry["seq"], entry["hex"]) for entry in node.pool()] == [(101, marker.hex())]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("for_long", [False, True])
def test_acknowledged_payments_get_out_once_a_clock_that_started_years_ahead_is_right(
    network, wallet, clock, no_probation, restarts, for_long
):
    hub = network.public()
    home = network.home(hub, env=clock.env, flags=no_probation if for_long else []).wait_ready()
    home.wait_holds(plant(hub, wallet.pay_many(5, minutes=40)))  # their expiry will close the pool to the rest
    hub.stop()
    own = home.accept(wallet.pay_many(10))
    home.stop()

    clock.set(clock.true_minute + 10 * 365 * 24 * 60)
    home.start()
    hub.start()
    wait_for(home.peers, "the link to come back")
    assert {home.state(payment) for payment in own} == {"expired"}
    if for_long:
        outlast_probation(home, clock)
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
