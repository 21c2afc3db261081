"""Bugs that only simulated TCP shows. journal/simulated-tcp.md"""

import pytest

from runs import fails_by, swarm


@pytest.mark.parametrize("seed", [1021, pytest.param(1084, marks=fails_by("refused_needlessly"))])
def test_a_node_acknowledges_no_more_than_its_thin_upload_sends_in_time(seed):
    swarm(f"--uploads --lines --seed {seed}")


# Each had thousands of late payments.
@pytest.mark.parametrize("seed", [1008, 1129])
def test_a_wallet_that_overfills_its_upload_is_refused_before_payments_are_late(seed):
    swarm(f"--uploads --lines --seed {seed}")
