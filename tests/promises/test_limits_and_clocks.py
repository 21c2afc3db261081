"""The payer's cap, the balance, and nodes whose clocks are wrong."""

import asyncio
import math
import time

import pytest

from .chain import tell
from .chain_record import CAP
from .test_shops import chained, push
from .wallet import HEAD, LARGEST, id_of


async def test_a_payer_at_its_cap_waits_until_a_block_makes_room(bench, wallet):
    hub, home = await bench.pair("--ledger", "chain")
    for node in (hub, home):
        await tell(node, 1, wallet, 10**9)
    ids = await bench.pay(home, *(payments := [wallet.pay(LARGEST) for _ in range(CAP // LARGEST)]))
    await hub.holds(ids)
    extra = wallet.pay()
    for node in (hub, home):
        answer = await node.api.submit(extra)
        assert answer.outcome == (503, "queue-full") and "retry-after" in answer.headers
    await home.holds(ids)
    for node in (hub, home):
        await tell(node, 2, wallet, 10**8, 2, payments[:1])
    await hub.holds(await bench.pay(home, extra))


async def test_unfunded_counts_the_payers_other_unsettled_payments(bench, wallet):
    node = await bench.node("--ledger", "chain")
    await tell(node, 1, wallet, 2 * 301 - 1)
    await bench.pay(node, wallet.pay(fee=300))
    assert (await node.api.submit(wallet.pay(fee=300))).outcome == (422, "unfunded")
    await bench.pay(node, wallet.pay(299, fee=299))


@pytest.mark.parametrize("seconds_left, is_taken", [(20, True), (9, False)])
async def test_with_a_chain_a_pool_takes_nothing_in_its_last_10_seconds(bench, wallet, seconds_left, is_taken):
    node, raw, later = await chained(bench, wallet, 10**6, public=True), wallet.pay(minutes=2), wallet.pay()
    expiry = 60 * HEAD.unpack_from(raw)[7]
    await node.restart(math.ceil(expiry - seconds_left - time.time()))
    await push(bench, node, [raw, later])
    await node.holds([id_of(later)])
    assert time.time() + node.clock_shift < expiry
    assert (id_of(raw) in await node.api.ids()) is is_taken


async def test_a_node_that_is_hours_off_refuses_good_payments_but_keeps_its_links(bench, wallet):
    hub, home = await bench.pair()
    await home.restart(3 * 3600)
    await home.ready()
    assert (await home.api.submit(wallet.pay())).outcome == (422, "bad-expiry")
    await home.holds(await bench.pay(home, *(wallet.pay(minutes=200) for _ in range(50))))
    await hub.holds(await bench.pay(hub, *(wallet.pay() for _ in range(50))))
    await asyncio.sleep(3)
    for node in (hub, home):
        assert len(await node.api.ids()) == 50
        assert 'larkspur_link_endings_total{reason="misbehaved"} 0\n' in (await node.api.get("/metrics")).body.decode()
    assert (await home.api.status())["peers"]["outbound"] == 1


async def test_a_clock_that_runs_ahead_and_is_put_right_brings_back_nothing_settled(bench, wallet):
    hub, home = await bench.pair("--ledger", "chain")
    for node in (hub, home):
        await tell(node, 1, wallet, 10**6)
    settled, unsettled = wallet.pay(), wallet.pay()
    await home.holds(await bench.pay(hub, settled, unsettled))
    before = {(entry["seq"], entry["id"]) for entry in await home.api.page()}
    await tell(home, 2, wallet, 10**5, 2, [settled])
    await home.restart(3 * 3600)
    await asyncio.sleep(3)
    await home.restart(0)
    await home.ready()
    (fresh,) = await bench.pay(hub, wallet.pay(minutes=50))
    await home.holds([fresh])
    assert id_of(settled) not in await home.api.ids()
    assert {(e["seq"], e["id"]) for e in await home.api.page("settled=true") if e["id"] != fresh} <= before
