"""What was found broken, each reduced to a few payments."""

import asyncio

from . import wire
from .chain import tell
from .node import until
from .wallet import id_of

SHOP = bytes([1] * 32)


async def test_every_node_learns_of_an_overspenders_two_acknowledged_spends(bench, wallet):
    """The payer owns enough for one payment. Two nodes acknowledge rival spends before another nonce gets there."""
    hub = await bench.node("--ledger", "chain", public=True)
    homes = [await bench.node("--ledger", "chain", "--connect", hub.address) for _ in range(2)]
    for node in (hub, *homes):
        await tell(node, 1, wallet, 2001)
    hub.kill()
    rivals = [wallet.pay(nonce=2, payee=payee) for payee in (SHOP, bytes(32))]
    for home, raw in zip(homes, rivals):
        await bench.pay(home, raw)
        home.kill()
    hub.flags[hub.flags.index("--listen") + 1] = hub.address
    await hub.start()
    payer = await bench.node("--ledger", "chain", "--connect", hub.address)
    await tell(payer, 1, wallet, 2001)
    await hub.holds(await bench.pay(payer, wallet.pay(nonce=1)))
    for home in homes:
        await home.start()
    await hub.holds(map(id_of, rivals))


async def test_no_race_of_other_nonces_hides_a_double_spend_on_a_line_of_nodes(bench, wallet):
    """The ends acknowledge a half each, once the two nodes between them are full of forty other nonces."""
    between = [await bench.node("--ledger", "chain", public=True)]
    between.append(await bench.node("--ledger", "chain", "--connect", between[0].address, public=True))
    others = [wallet.pay(nonce=nonce) for nonce in range(1, 41)]
    for node in between:
        await tell(node, 1, wallet, 2001)
        (await bench.peer(node)).send(wire.BODIES, others)
        await node.holds(map(id_of, others[:4]))
    ends, rivals = [], [wallet.pay(nonce=50, payee=payee) for payee in (SHOP, bytes(32))]
    for raw in rivals:
        ends.append(await bench.node("--ledger", "chain"))
        await tell(ends[-1], 1, wallet, 2001)
        await bench.pay(ends[-1], raw)
    for end, hub in zip(ends, between):
        end.flags += ["--connect", hub.address]
        await end.restart()
    for node in ends + between:
        await node.holds(map(id_of, rivals))
    assert (await ends[0].api.get(f"/v1/transactions/{id_of(rivals[0])}")).json["conflicts"] == [id_of(rivals[1])]


async def test_a_repeat_gets_the_same_answer_after_the_chain_has_replaced_it(bench, wallet):
    swallower = await bench.listener()
    node, raw = await bench.node("--ledger", "chain", "--connect", swallower.address), wallet.pay()
    await tell(node, 1, wallet, 10**6)
    await bench.pay(node, raw)
    await tell(node, 2, wallet, 10**5, 2, [id_of(wallet.spend_again(raw))])
    await asyncio.sleep(6)  # Until its timers have run out.
    await bench.pay(node, raw)


async def test_a_payment_that_was_confirmed_while_a_shops_node_was_down_is_known_only_by_its_id(bench, wallet):
    """By design, and docs/node.md tells shops so: catch-up leaves out what is settled."""
    hub, shop = await bench.pair("--ledger", "chain")
    for node in (hub, shop):
        await tell(node, 1, wallet, 10**6)
    shop.kill()
    payer = await bench.node("--ledger", "chain", "--connect", hub.address)
    await tell(payer, 1, wallet, 10**6)
    ids = await bench.pay(payer, wallet.pay(payee=SHOP))
    await hub.holds(ids)
    await tell(hub, 2, wallet, 10**5, 2, ids)
    await asyncio.sleep(5)  # Until no tally covers it any more.
    await shop.start()
    await tell(shop, 2, wallet, 10**5, 2, ids)
    await shop.ready()
    assert not await shop.api.page(f"payee={SHOP.hex()}&settled=true")
    for tx in ids:
        assert (await shop.api.get(f"/v1/transactions/{tx}")).json["state"] == "confirmed"


async def test_a_shop_that_gets_a_snapshot_reads_a_payment_of_new_money(bench, wallet):
    """Its node stays linked, declines the payment as unfunded, and then a snapshot funds and confirms it."""
    hub, shop = await bench.pair("--ledger", "chain")
    await tell(hub, 1, wallet, 2001)
    ids = await bench.pay(hub, wallet.pay(payee=SHOP))
    await hub.holds(ids)
    await asyncio.sleep(4)
    await tell(hub, 2, wallet, 0, 2, ids)
    await tell(shop, 2, wallet, 0, 2, ids, snapshot=True)
    await until(lambda: shop.api.page(f"payee={SHOP.hex()}&settled=true"), 10, "the sale")


async def test_a_restarted_node_passes_on_an_overspenders_conflict(bench, wallet):
    """Without the restart of the node that holds the pair, catch-up does bring it."""
    swallower = await bench.listener()
    hub = await bench.node("--ledger", "chain", "--connect", swallower.address, public=True)
    hub.flags[hub.flags.index("--listen") + 1] = hub.address
    home = await bench.node("--ledger", "chain", "--connect", hub.address, "--connect", swallower.address)
    for node in (hub, home):
        await tell(node, 1, wallet, 2001)
    ids = await bench.pay(hub, wallet.pay(nonce=1))
    for node in (hub, home):
        await node.holds(ids)
    hub.kill()
    rivals = [wallet.pay(nonce=2, payee=payee) for payee in (SHOP, bytes(32))]
    for peer in swallower.peers:
        peer.offer(rivals)
    await home.holds(map(id_of, rivals))
    await home.restart()
    await hub.start()
    await hub.holds(map(id_of, rivals))


async def test_a_node_whose_clock_has_been_put_right_takes_new_payments(bench, wallet):
    hub, home = await bench.pair()
    await home.holds(await bench.pay(hub, wallet.pay()))
    await home.restart(clock_shift=1800)
    await asyncio.sleep(3)
    await home.restart()
    await home.ready()
    await home.holds(await bench.pay(hub, wallet.pay(minutes=10)))
    await bench.pay(home, wallet.pay(minutes=10))
