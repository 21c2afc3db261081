"""Rare runs of the swarm that break a promise. Few of them are traced. `make test-known-issues` runs them.

Nearly any change to the relay changes what a seed does. If one passes, seek another before you call its bug gone.
"""

import pytest

from runs import fails_by, simulate, swarm


def seeds(numbers, *kinds):
    return [pytest.param(number, marks=fails_by(*kinds)) for number in numbers]


@pytest.mark.parametrize("seed", seeds([85010058], "late") +
                         seeds([62013859, 62019440, 85004606], "refused_needlessly") + [62015105])
def test_rare_swarms_with_shops_keep_their_promises(seed):
    swarm(f"--shops --seed {seed}")


@pytest.mark.parametrize("seed", seeds([61003582, 61005414], "late") + seeds([97301385], "late", "lost") +
                         [61002547, 61014707, 61015982, 61010599])
def test_rare_swarms_with_shops_keep_their_promises_at_the_edges(seed):
    swarm(f"--shops --edges --seed {seed}")


# The judge is wrong here, and the shops are right: journal/many-seeds.md
@fails_by("missed_sale")
def test_a_sale_whose_block_is_dropped_just_at_its_deadline_is_not_called_missed():
    swarm("--shops --edges --seed 97301908")


@fails_by("late")
def test_a_rare_swarm_is_in_time():
    swarm("--seed 72013677")


@fails_by("late", "lost")
def test_no_node_of_a_rare_swarm_misses_the_thirty_seconds():
    swarm("--seed 73001224")


@pytest.mark.parametrize("seed", seeds([20], "duplicate") + [86002314])
def test_a_full_sender_among_three_public_nodes_does_not_repeat_a_stem_over_and_over(seed):
    simulate("full-sender-among-three", "--seed", str(seed))


# The next two are traced in journal/bugs/three-swarms-said-lost.md. The payments come, but after the 30 s.
@fails_by("late", "lost")
def test_wiped_nodes_catch_up_though_their_only_seed_pauses_before_it_answers():
    swarm("--shops --edges --seed 61012659")


@fails_by("late", "lost")
def test_senders_that_use_tor_acknowledge_no_more_than_a_pool_holds_while_it_is_down():
    swarm("--shops --edges --seed 61018216")


@pytest.mark.parametrize("seed", seeds([4135], "late", "lost") + seeds([4215], "refused_needlessly") +
                         seeds([64000121], "late", "refused_needlessly") + [4238])
def test_rare_swarms_on_thin_uploads_keep_their_promises(seed):
    swarm(f"--uploads --seed {seed}")


@pytest.mark.parametrize("seed", seeds([1010], "late"))
def test_every_payment_crosses_thin_and_lossy_lines_in_half_a_minute(seed):
    swarm(f"--uploads --lines --seed {seed}")


# Fixed, as are five other seeds. Their clocks are minutes apart, and their first three blocks take over 10 s.
@pytest.mark.parametrize("seed", ["72000456", "85002504 --shops"])
def test_sales_are_counted_in_time_among_wrong_clocks_and_slow_first_blocks(seed):
    swarm(f"--seed {seed}")


# The drop counts as `invalid`. journal/bugs/wallets-overfill-an-upload.md
@pytest.mark.parametrize("seed", seeds([41], "invalid", "late", "lost", "refused_needlessly") +
                         seeds([71132], "late", "lost", "refused_needlessly"))
def test_a_node_on_a_very_thin_line_drops_no_honest_peer(seed):
    simulate("very-thin-uploads", "--seed", str(seed))


def test_nothing_is_covered_too_near_its_expiry_among_wrong_clocks():
    swarm("--shops --seed 85011060")
