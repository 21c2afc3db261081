"""Open bugs that only simulated TCP shows. journal/simulated-tcp.md"""

import pytest
from runs import always_fails, swarm

pytestmark = always_fails


@pytest.mark.parametrize("seed", [1021, 1036])
def test_a_node_acknowledges_no_more_than_its_thin_upload_sends_in_time(seed):
    swarm(f"--uploads --lines --seed {seed}")


def test_round_trips_of_a_second_among_traitors_make_no_payment_late():
    swarm("--lines --seed 1375")
