"""Rare runs of the swarm that break a promise. Few of them are traced. `make test-known-issues` runs them.

Nearly any change to the relay changes what a seed does. If one passes, seek another before you call its bug gone.
"""

import pytest

from runs import fails_by, swarm


def seeds(numbers, *kinds):
    return [pytest.param(number, marks=fails_by(*kinds)) for number in numbers]


@pytest.mark.parametrize("seed", seeds([62015105], "late") + seeds([62013859, 62019440], "refused_needlessly"))
def test_rare_swarms_with_shops_keep_their_promises(seed):
    swarm(f"--shops --seed {seed}")


@pytest.mark.parametrize("seed", seeds([61005414, 61003582], "late") + [61002547, 61014707, 61015982, 61010599])
def test_rare_swarms_with_shops_keep_their_promises_at_the_edges(seed):
    swarm(f"--shops --edges --seed {seed}")


# The next two are traced in journal/bugs/three-swarms-said-lost.md. The payments come, but after the 30 s.
@fails_by("late", "lost")
def test_wiped_nodes_catch_up_though_their_only_seed_pauses_before_it_answers():
    swarm("--shops --edges --seed 61012659")


@fails_by("late", "lost")
def test_senders_that_use_tor_acknowledge_no_more_than_a_pool_holds_while_it_is_down():
    swarm("--shops --edges --seed 61018216")


@pytest.mark.parametrize("seed", seeds([4135], "late") + seeds([4215, 4238, 64000121], "refused_needlessly"))
def test_rare_swarms_on_thin_uploads_keep_their_promises(seed):
    swarm(f"--uploads --seed {seed}")


@pytest.mark.parametrize("seed", seeds([1010], "late", "lost"))
def test_every_payment_crosses_thin_and_lossy_lines_in_half_a_minute(seed):
    swarm(f"--uploads --lines --seed {seed}")
