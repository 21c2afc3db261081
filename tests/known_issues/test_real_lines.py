"""Open bugs that only simulated TCP shows. journal/simulated-tcp.md"""

import pytest

from runs import fails_by, simulate, swarm


@pytest.mark.parametrize("seed", [1036, pytest.param(1102, marks=fails_by("late", "refused_needlessly")), 1133])
def test_a_node_acknowledges_no_more_than_its_thin_upload_sends_in_time(seed):
    swarm(f"--uploads --lines --seed {seed}")


@fails_by("late")
def test_round_trips_of_a_second_make_no_payment_late():
    simulate("far-among-traitors", "--seed", "22")
