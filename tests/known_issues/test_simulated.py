"""Open bugs that a quick, deterministic run of the simulator shows. docs/known-issues.md describes them."""

import pytest

from runs import fails_by, simulate, swarm


@pytest.mark.parametrize("seed", [707743, 800066, 11100237, 12100860, 12109711])
@fails_by("late")
def test_payments_are_in_time_at_a_node_whose_chain_starts_late(seed):
    swarm(f"--shops --seed {seed}")


@pytest.mark.parametrize("seed", [2, 6])
@fails_by("late")
def test_a_payment_is_in_time_after_its_senders_return_at_a_node_with_a_backlog(seed):
    simulate("return-beside-a-backlog", "--seed", str(seed))


@pytest.mark.parametrize("seed", [4108])
@fails_by("late")
def test_payments_are_in_time_on_the_worst_seeds_though_most_nodes_fail_on_slow_links(seed):
    simulate("most-nodes-fail", "--seed", str(seed))


@fails_by("late")
def test_payments_are_in_time_at_a_node_that_loses_most_peers_at_once():
    simulate("most-peers-lost", "--seed", "4108")


@fails_by("late", "lost")
def test_a_wiped_node_is_in_time_though_its_only_seed_crashes_before_it_answers():
    swarm("--seed 73001224")


@fails_by("late", "lost")
def test_every_payment_arrives_though_pools_fill_on_both_sides_of_a_partition():
    simulate("full-pools-apart", "--seed", "23")


@fails_by("late", "refused_needlessly")
def test_a_senders_own_backlog_is_in_time_and_gets_no_wallet_refused():
    simulate("own-backlog")


@fails_by("late")
def test_nodes_that_are_short_of_cpu_acknowledge_no_more_than_they_carry():
    simulate("short-of-cpu")


@fails_by("late")
def test_a_wiped_node_is_in_time_in_a_network_of_four_public_nodes_and_one_seed():
    simulate("only-seed-gone")


@fails_by("late")
def test_senders_that_use_tor_acknowledge_no_more_than_small_pools_can_take():
    swarm("--shops --edges --seed 13000765")


@fails_by("late")
def test_a_payment_through_tor_is_in_time_though_two_honest_recipients_of_nineteen_are_left():
    swarm("--seed 702880 --set network.send_proxy=0.3")


@pytest.mark.parametrize("seed", [pytest.param(299, marks=fails_by("late", "lost"))])
def test_pools_that_a_few_seconds_of_payments_fill_break_no_promise(seed):
    swarm(f"--shops --seed {seed} --set network.pool_mb=0.1")


@fails_by("late")
def test_a_wiped_node_is_in_time_though_its_only_seed_was_wiped_as_it_answered():
    swarm("--seed 12205577")


@fails_by("refused_needlessly")
def test_a_download_that_suddenly_fills_gets_no_wallet_refused():
    simulate("../../../scenarios/lines/too-thin")


@pytest.mark.parametrize("seed", [
    *(pytest.param(seed, marks=fails_by("late")) for seed in (63005972, 63013028)),
    pytest.param(63005397, marks=fails_by("refused_needlessly"))])
def test_a_small_network_keeps_its_promises_though_faults_of_half_its_nodes_overlap(seed):
    swarm(f"--seed {seed}")
