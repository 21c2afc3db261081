"""Open bugs that only simulated TCP shows. journal/simulated-tcp.md"""

from runs import fails_by, simulate, swarm


@fails_by("late", "refused_needlessly")
def test_a_node_acknowledges_no_more_than_its_thin_upload_sends_in_time():
    swarm("--uploads --lines --seed 1040")


@fails_by("late")
def test_round_trips_of_a_second_make_no_payment_late():
    simulate("far-among-traitors", "--seed", "22")
