"""What was found broken, each reduced to a few payments."""

import asyncio

import pytest

from .chain import hash_of, tell
from .node import until
from .test_shops import link

SHOP = bytes([1] * 32)


async def test_a_repeat_gets_the_same_answer_after_the_chain_has_replaced_it(bench, wallet):
    swallower = await bench.listener()
    node, raw = await bench.node("--ledger", "chain", "--connect", swallower.address), wallet.pay()
    await tell(node, 1, wallet, 10**6)
    await bench.pay(node, raw)
    await tell(node, 2, wallet, 10**5, 2, [wallet.spend_again(raw)])
    await asyncio.sleep(6)  # Until its timers have run out.
    await bench.pay(node, raw)


async def test_a_shop_that_gets_a_snapshot_reads_a_payment_of_new_money(bench, wallet):
    """Its node stays linked, declines the payment as unfunded, and then a snapshot funds and confirms it."""
    hub, shop = await bench.pair("--ledger", "chain")
    for node in (hub, shop):
        await tell(node, 1, wallet, 0)
    await tell(hub, 2, wallet, 2001)
    ids = await bench.pay(hub, raw := wallet.pay(payee=SHOP))
    await hub.holds(ids)
    await asyncio.sleep(4)
    await tell(hub, 3, wallet, 0, 2, [raw])
    await tell(shop, 3, wallet, 0, 2, [raw], snapshot=True, since=1)
    await until(lambda: shop.api.page(f"payee={SHOP.hex()}&settled=true"), 10, "the sale")


@pytest.mark.parametrize("spends_twice", [False, True])
async def test_honest_payments_that_look_like_overspending_until_a_block_arrive_after_it(bench, wallet, spends_twice):
    hub = await bench.node("--ledger", "chain", public=True)
    sender, shop = [await bench.node("--ledger", "chain", "--connect", hub.address) for _ in range(2)]
    for node in (hub, sender, shop):
        await tell(node, 1, wallet, 2001)
    await asyncio.sleep(3)  # Past the catch-up of a new link.
    await tell(sender, 2, wallet, 30 * 2001)
    payments = [wallet.pay() for _ in range(30)]
    if spends_twice:
        (await bench.peer(hub, listens=True)).push([payments[0], wallet.pay(nonce=1, payee=SHOP)])
    ids = await bench.pay(sender, *payments)
    await sender.holds(ids)
    await asyncio.sleep(5)
    assert len(await hub.api.ids()) < len(ids)
    for node in (shop, hub):
        await tell(node, 2, wallet, 30 * 2001)
    await asyncio.gather(*(node.holds(ids) for node in (hub, shop)))


async def test_a_node_whose_clock_has_been_put_right_takes_new_payments(bench, wallet):
    hub, home = await bench.pair()
    await home.holds(await bench.pay(hub, wallet.pay()))
    await home.restart(clock_shift=1800)
    await asyncio.sleep(3)
    await home.restart()
    await home.ready()
    await home.holds(await bench.pay(hub, wallet.pay(minutes=10)))
    await bench.pay(home, wallet.pay(minutes=10))


async def test_an_account_is_as_of_the_height_that_comes_with_it(bench):
    """Each block gives 20,000 accounts a balance equal to its height. The last one drops two blocks."""
    node, keys, answers = await bench.node("--ledger", "chain"), [hash_of(i) for i in range(20_000)], set()
    for height, block, parent in (1, 1, 0), (2, 2, 1), (3, 3, 2), (2, 4, 1):
        accounts = [{"key": key, "balance": height, "next_nonce": 1} for key in keys]
        post = asyncio.create_task(node.take_block(height, accounts=accounts, **link(block, parent)))
        while not post.done():
            account = (await node.api.get(f"/v1/accounts/{keys[0]}")).json
            answers.add((account["height"], account["balance"]))
        post.result()
    assert answers and all(height == balance for height, balance in answers), answers
