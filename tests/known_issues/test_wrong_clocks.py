"""What a wrong clock still does to a real node whose blocks carry their time, and what it no longer does.

Until one block has shown that its clock is slow, or three that it is fast, a node that has started goes by that clock.
"""

import pytest

from nodes import wait_for
from raw_peer import plant
from runs import demand, fails_by
from test_chain_time import CHAIN, Chain, restart_at
from test_clock_jumps import WallClock, outlast_probation


@pytest.fixture
def clock(tmp_path):
    return WallClock(tmp_path / "clock")


@pytest.fixture
def chain(wallet):
    return Chain(wallet)


@pytest.fixture
def node(network, clock, chain):
    """It has had three blocks, under a clock that was right."""
    return chain.grow(network.public(flags=[*CHAIN, "--block-timeout", 600], env=clock.env))


def final_answer(node, payment):
    """None if the wallet is told to try again."""
    answer = node.submit(payment)
    return None if answer.status == 503 else answer.body.get("code", "acknowledged")


@pytest.mark.parametrize("blocks", [pytest.param(0, marks=fails_by("lost")), 1])
def test_a_start_with_a_slow_clock_acknowledges_nothing_that_has_expired(network, wallet, clock, chain, blocks):
    """Its clock stood still for the ten minutes that it was down, as on a machine with no battery."""
    clock.set(clock.true_minute - 10)
    node = chain.grow(network.public(flags=CHAIN, env=clock.env), minutes_ahead=-10)
    chain.grow(restart_at(node, clock, -10), blocks)
    demand(final_answer(node, wallet.pay(minutes=-3)) == "acknowledged", False, lost=True)


@pytest.mark.parametrize("blocks", [pytest.param(2, marks=fails_by("late")), 3])
def test_a_start_with_a_fast_clock_acknowledges_nothing_that_no_peer_takes(node, wallet, clock, chain, blocks):
    chain.grow(restart_at(node, clock, 180), blocks)
    demand(final_answer(node, wallet.pay(minutes=200)) == "acknowledged", False, late=True)


@pytest.mark.parametrize("blocks", [pytest.param(2, marks=fails_by("refused_for_good")), 3])
def test_a_start_with_a_fast_clock_calls_no_good_payment_badly_dated(node, wallet, clock, chain, blocks):
    chain.grow(restart_at(node, clock, 30), blocks)
    demand(final_answer(node, wallet.pay()) or "acknowledged", "acknowledged", refused_for_good="bad-expiry")


@pytest.mark.parametrize("blocks", [pytest.param(2, marks=fails_by("wrong_state")), 3])
def test_a_start_with_a_fast_clock_calls_no_good_payment_expired(node, wallet, clock, chain, blocks):
    [payment] = plant(node, [wallet.pay()])
    chain.grow(restart_at(node, clock, 30), blocks)
    demand(node.state(payment), "seen", wrong_state="expired")


@pytest.mark.parametrize("minutes", [-180, 30, 24 * 60])
def test_a_leap_under_a_running_node_and_its_end_change_no_answer(node, wallet, clock, minutes):
    [payment] = plant(node, [wallet.pay()])
    for minute in clock.true_minute + minutes, clock.true_minute:
        clock.set(minute)
        assert node.state(payment) == "seen"
        for life, answer in (20, "acknowledged"), (-3, "bad-expiry"), (85, "bad-expiry"):
            signed = wallet.pay(minutes=life)
            assert wait_for(lambda: final_answer(node, signed), "an answer") == answer


def test_a_clock_that_stays_fast_beyond_its_probation_closes_no_pool(network, wallet, clock, chain, tmp_path):
    (config := tmp_path / "brief.toml").write_text("[protocol]\nclock_probation = 0.01\n")
    node = chain.grow(network.public(flags=[*CHAIN, "--config", config], env=clock.env))
    payments = plant(node, wallet.pay_many(5))
    for minutes in 180, 181, 182, 0:
        clock.set(clock.true_minute + minutes)
        payments += plant(chain.grow(node), [wallet.pay()])
    assert node.status()["closed_minutes"] == 0
    assert {node.state(payment) for payment in payments} == {"seen"}


@fails_by("closed")
def test_a_fast_start_whose_chain_stays_away_beyond_the_probation_closes_no_pool(node, wallet, clock, chain, tmp_path):
    plant(node, wallet.pay_many(5))
    (config := tmp_path / "brief.toml").write_text("[protocol]\nclock_probation = 0.01\n")
    node.flags += ["--config", config]
    outlast_probation(restart_at(node, clock, 30), clock)
    chain.grow(restart_at(node, clock, 0))
    demand(node.status()["closed_minutes"] > 0, False, closed=True)
