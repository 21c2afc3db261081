"""The rules of `watching` and of cover, and payments that a block listed first, each with a few nodes and one payer."""

import asyncio
import signal

import pytest

from .chain import tell
from .node import until
from .test_shops import SHOP, chained, covered, link, lose_power, push, told
from .wallet import Wallet, id_of


async def watching(node):
    return (await node.api.status())["watching"]


async def covered_for_ms(node, raw):
    return (await node.api.transaction(id_of(raw))).json["covered_for_ms"]


async def repeat_until_watching(node, wallet, **members):
    async def repeat():
        await tell(node, 1, wallet, 10**6, **link(1, 0), **members)
        return await watching(node)

    await until(repeat, what="the node to watch")


async def a_covered_sale(bench, wallet, *flags):
    hub, raw = await bench.node("--ledger", "chain", "--make-blocks", 10**6, public=True), wallet.pay(payee=SHOP)
    makers = {"epoch": 1, "keys": [(await hub.api.status())["maker_key"]]}
    shop = await bench.node("--ledger", "chain", "--connect", hub.address, *flags)
    await shop.api.events(SHOP.hex())
    for node in hub, shop:
        await repeat_until_watching(node, wallet, makers=makers)
    await push(bench, hub, [raw])
    await shop.holds([id_of(raw)])

    async def counts():  # The pledge may take longer than a short block timeout lasts.
        await repeat_until_watching(shop, wallet)
        return await covered_for_ms(shop, raw)

    await until(counts, what="the count to start")
    return hub, shop, raw


async def test_a_frozen_node_is_not_ready_at_its_first_answer_and_watches_only_after_a_later_block(bench, wallet):
    _, shop, raw = await a_covered_sale(bench, wallet)
    shop.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(0.2)
    first = asyncio.gather(shop.api.status(), covered_for_ms(shop, raw))
    await asyncio.sleep(3)
    shop.process.send_signal(signal.SIGCONT)
    status, count = await first
    assert (status["ready"], status["watching"], count) == (False, False, 0)
    await shop.ready()
    assert await covered(shop, raw) and not await watching(shop)
    await repeat_until_watching(shop, wallet)


async def test_a_block_that_says_catching_up_starts_no_count(bench, wallet):
    _, shop, raw = await a_covered_sale(bench, wallet)
    await shop.restart()
    await shop.ready()
    await tell(shop, 2, wallet, 10**6, catching_up=True, **link(2, 1))
    assert (await covered(shop, raw), await watching(shop), await covered_for_ms(shop, raw)) == (True, False, 0)


async def test_a_node_stops_watching_once_blocks_have_stopped_for_the_block_timeout(bench, wallet):
    _, shop, raw = await a_covered_sale(bench, wallet, "--block-timeout", 2)
    await asyncio.sleep(2.1)
    assert (await covered(shop, raw), await watching(shop), await covered_for_ms(shop, raw)) == (True, False, 0)


async def test_the_count_does_not_begin_without_a_pledge(bench, wallet):
    """These peers keep up, in that they answer every round. Their pools are empty."""
    listeners, raw = [await bench.listener() for _ in range(3)], wallet.pay(payee=SHOP)
    shop = await chained(bench, wallet, 10**6, *listeners, public=True)
    await shop.ready()
    await repeat_until_watching(shop, wallet)
    await push(bench, shop, [raw])
    await shop.holds([id_of(raw)])
    await asyncio.sleep(10.5)
    assert (await covered(shop, raw), await watching(shop), await covered_for_ms(shop, raw)) == (True, True, 0)


@pytest.mark.parametrize("minutes, is_covered", [(2, False), (4, True), (64, True), (68, False)])
async def test_cover_needs_an_expiry_2_to_65_minutes_ahead_of_every_earlier_spend(bench, wallet, minutes, is_covered):
    node = await chained(bench, wallet, 10**6, public=True)
    spends = [wallet.pay(minutes=minutes), wallet.pay(payee=SHOP)]
    await push(bench, node, spends)
    await node.holds(map(id_of, spends))
    assert await covered(node, spends[1]) is is_covered


async def test_a_rival_that_is_dated_too_far_ahead_for_the_pool_ends_the_cover(bench, wallet):
    node, raw = await chained(bench, wallet, 10**6, public=True), wallet.pay(payee=SHOP)
    await push(bench, node, [raw])
    await told(node, raw, "covered")
    await push(bench, node, [wallet.pay(nonce=1, minutes=74)])
    await told(node, raw, "uncovered")
    assert await node.api.ids() == [id_of(raw)]


@pytest.mark.parametrize("power_fails", ["before the drop", "after the drop"])
async def test_a_payment_that_a_block_had_listed_outlasts_a_power_loss_and_that_block(bench, wallet, power_fails):
    """Its only peer swallows it, so nothing but the node's own disk can bring it to the hub."""
    node, raw = await chained(bench, wallet, 10**6, await bench.listener()), wallet.pay()
    await tell(node, 2, wallet, 10**5, 2, [raw], **link(2, 1))
    await bench.pay(node, raw)
    if power_fails == "before the drop":
        await lose_power(node)
    await tell(node, 2, Wallet("another"), 1, **link(3, 1))
    hub = await chained(bench, wallet, 10**6, public=True)
    node.flags += ["--connect", hub.address]
    await lose_power(node)
    await hub.holds([id_of(raw)], 30)
