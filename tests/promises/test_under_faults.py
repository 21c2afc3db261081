"""The promises under load and faults. `python3 -m tests.promises` runs more seeds and heavier load."""

import pytest

from . import checker, cluster, plans, shipping_checker, shop_checker
from .attacker import DISCOVERERS
from .chain_cluster import ChainCluster


@pytest.mark.parametrize("name", plans.KINDS)
def test_the_promises_hold(name):
    if name == "spike" and plans.CORES < 16:
        pytest.skip("9,000 submissions a second need 16 cores")
    public, home, rate = (3, 3, 400) if name == "spike" else plans.default_size()
    plan = plans.make(name, 1, public, home, rate)
    print(plan.replay)
    run = cluster.run(plan)
    print(run.summary())
    violations = checker.check(run.record)
    assert not violations, f"{plan.replay}\n{checker.describe(violations, run.origin)}"

    # A run in which little happened proves little.
    record = run.record
    assert len(record.acknowledged()) > 500
    assert sum(reading.how == "last" for reading in record.readings) == len(record.nodes)
    assert run.attacker.echoed and run.attacker.junk_sent and any(record.flags.values())
    assert {how for link in record.forwarded for _, how, _ in link.sightings} == {"stem", "body", "offer"}
    assert run.hostile_company() > 0.25
    assert name != "blackouts" or run.writes_lost
    assert name != "orphaned" or any(link.node == DISCOVERERS and link.sightings for link in record.forwarded)
    assert name != "quiet" or any(one.code == "first-hop-away" for one in record.submissions)
    assert name != "full" or any(one.code == "pool-full" for one in record.submissions)


def test_a_run_on_disks_that_only_pretend_to_sync_is_caught():
    """From outside, this is a node that acknowledges and shows entries before it syncs them."""
    plan = plans.make("blackouts", 1, public=2, home=1, rate=30)
    plan.disk_trouble, plan.phases, plan.faults = "lie", [(7, 30)], plan.faults[:1]
    plan.faults[0].start, plan.faults[0].end = 6, 6.5
    found = {violation.kind for violation in checker.check(cluster.run(plan).record)}
    assert {"lost", "not-caught-up", "evicted"} <= found


def test_the_promises_hold_with_a_chain():
    plan = plans.make("chain", 1, *((4, 4, 200) if plans.CORES >= 16 else plans.default_size()))
    run = cluster.run(plan, kind=ChainCluster)
    print(plan.replay, run.summary(), sep="\n")
    violations = checker.check(run.record)
    assert not violations, f"{plan.replay}\n{checker.describe(violations, run.origin)}"

    record, chain = run.record, run.record.chain
    assert len(record.acknowledged()) > 500
    assert sum(look.last and look.what == "covered" for look in chain.looks) == len(record.nodes)
    assert {"unfunded", "fee-too-low"} <= {one.code for one in record.submissions}
    states = {state for look in chain.looks if look.what == "states" for state in look.value.values()}
    assert {"seen", "confirmed", "replaced"} <= states
    posted = {post.how for posts in chain.posts.values() for post in posts}
    assert {"next", "snapshot", "repeat", "stale", "orphan", "malformed", "no-token"} <= posted
    assert all(any(sale.conflicts for sale in sales) for sales in chain.shops.values())
    told = {event.type for events in chain.events.values() for event in events}
    assert {*shop_checker.STEPS, "conflict"} <= told
    assert shop_checker.contested(shop_checker.Shops(record))["overspender"]
    assert shipping_checker.shipments(shop_checker.Shops(record))


def test_blocks_on_disks_that_only_pretend_to_sync_are_caught():
    plan = plans.make("chain-blackouts", 1, public=2, home=1, rate=30)
    plan.disk_trouble, plan.phases, plan.faults, plan.block_lag = "lie", [(7, 30)], plan.faults[:1], 1
    plan.faults[0].start, plan.faults[0].end = 6, 6.5
    found = {violation.kind for violation in checker.check(cluster.run(plan, kind=ChainCluster).record)}
    assert "wrong-height" in found
