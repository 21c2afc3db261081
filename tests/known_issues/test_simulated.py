"""Open bugs that a quick, deterministic run of the simulator shows. The README's "Known issues" describes them."""

import pytest

from runs import always_fails, simulate, swarm

pytestmark = always_fails


@pytest.mark.parametrize("seed", [707743, 800066, 11100237])
def test_payments_are_in_time_at_a_node_whose_chain_starts_late(seed):
    swarm(f"--shops --seed {seed}")


def test_payments_are_in_time_at_a_node_that_loses_most_peers_at_once():
    simulate("most-peers-lost")


def test_a_wiped_node_is_in_time_though_its_only_seed_knew_nobody_and_left():
    swarm("--shops --seed 3300195")


def test_a_wiped_node_tells_its_shop_in_time_though_its_only_seed_is_cut_off():
    swarm("--shops --seed 12101897")


def test_no_payment_is_a_little_late_among_overspenders():
    """Any one of these can pass by luck."""
    for flags in ["--seed 12100860", "--seed 12104616", "--edges --seed 12100144", "--edges --seed 12104461"]:
        swarm(f"--shops {flags}")


def test_a_flooder_makes_no_payment_late_on_a_slow_line():
    """Any one of these can pass by luck."""
    for flags in ["--seed 121399", "--shops --seed 707890", "--shops --seed 222414", "--seed 616270"]:
        swarm(flags)


@pytest.mark.parametrize("seed", [86, 118])
def test_a_busy_wallet_that_nearly_fills_its_upload_is_neither_refused_nor_late(seed):
    swarm(f"--uploads --seed {seed}")


@pytest.mark.parametrize("seed", [708652, 7202779, 9210135, 9210242])
def test_payments_are_in_time_at_a_node_whose_chain_starts_late_after_other_faults(seed):
    swarm(f"--shops --seed {seed}")
