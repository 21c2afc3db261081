"""Runs that once showed a known issue, and now keep every promise."""

import pytest
from runs import simulate, swarm


# Fixed: 158 other runs of that swarm kept every promise.
@pytest.mark.parametrize("seed", [86, 118])
def test_a_busy_wallet_that_nearly_fills_its_upload_is_neither_refused_nor_late(seed):
    swarm(f"--uploads --seed {seed}")


@pytest.mark.parametrize("seed", [50, 34, 31, 20])
def test_rivals_in_two_full_pools_do_not_stay_covered(seed):
    simulate("full-pools-apart", "--seed", str(seed))


# Other seeds still show the bug of these two.
def test_on_its_own_seed_payments_are_in_time_at_a_node_that_loses_most_peers_at_once():
    simulate("most-peers-lost")


def test_a_payment_that_two_first_hops_swallow_is_in_time_though_most_public_nodes_fail():
    swarm("--seed 3690")


# Other dice still show this bug.
def test_round_trips_of_a_second_among_traitors_make_no_payment_late():
    swarm("--lines --seed 1375")


# It passes by chance, and another run still shows that bug.
def test_a_wiped_node_is_in_time_though_its_only_seed_knew_nobody_and_left():
    swarm("--shops --seed 3300195")


@pytest.mark.parametrize("seed", range(1, 61))
def test_payments_are_in_time_on_most_seeds_though_most_nodes_fail_on_slow_links(seed):
    simulate("most-nodes-fail", "--seed", str(seed))


@pytest.mark.parametrize("seed", [130, 136, 233, 1054, 1118, 1157, 1221, 1238])
def test_payments_are_in_time_on_seeds_that_were_late_when_most_nodes_fail_on_slow_links(seed):
    simulate("most-nodes-fail", "--seed", str(seed))


# Other seeds still show each of these bugs.
@pytest.mark.parametrize("flags", ["--shops --seed 12102793", "--shops --seed 212 --set network.pool_mb=0.1",
                                   "--shops --seed 9210135", "--seed 63000796", "--seed 14037221",
                                   "--seed 63010533", "--shops --seed 116 --set network.pool_mb=0.1",
                                   "--shops --seed 708652"])
def test_a_swarm_that_came_to_keep_every_promise_still_does(flags):
    swarm(flags)


@pytest.mark.parametrize("scenario", ["burst-after-a-heal", "liars-around-a-peer"])
def test_a_scenario_that_came_to_keep_every_promise_on_its_own_seed_still_does(scenario):
    simulate(scenario)


@pytest.mark.parametrize("seed", [1, 4])
def test_on_other_seeds_a_payment_is_in_time_after_its_senders_return_at_a_node_with_a_backlog(seed):
    simulate("return-beside-a-backlog", "--seed", str(seed))


def test_a_shop_gets_no_gap_for_a_held_payment_among_wrong_clocks_and_wiped_nodes():
    swarm("--shops --seed 62004558")


# Fixed: the seeds 1 to 220 keep every promise.
@pytest.mark.parametrize("seed", ["96", "138"])
def test_a_burst_on_a_thin_upload_is_in_time_after_a_heal_among_hostile_peers(seed):
    simulate("burst-after-a-heal", "--seed", seed)


def test_a_payment_that_was_over_the_cap_is_in_time_at_a_paused_node_whose_chain_starts_late():
    swarm("--shops --seed 14109502")


# Fixed: the judge had left what dropped blocks brought out of the pool's bytes.
def test_a_pool_that_dropped_blocks_have_half_filled_may_raise_its_fee():
    swarm("--seed 96201047")


# Fixed: a sale no longer needs its shop's peers to vouch for it.
def test_honest_sales_are_counted_though_three_peers_lie_and_liars_surround_a_fourth():
    swarm("--shops --seed 31100585")


def test_honest_sales_are_counted_among_such_liars_at_the_edges_too():
    simulate("liars-around-a-peer", "--seed", "14")
