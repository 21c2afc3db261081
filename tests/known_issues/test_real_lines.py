"""Open bugs that only simulated TCP shows. journal/simulated-tcp.md"""

from runs import fails_by, swarm


@fails_by("refused_needlessly")
def test_a_node_acknowledges_no_more_than_its_thin_upload_sends_in_time():
    swarm("--uploads --lines --seed 1021")
