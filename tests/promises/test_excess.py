"""`Excess` and `Conflict`, and the promises to cheats and to honest payers that pass through them."""

import asyncio
import random
import signal
import time

import pytest

from . import wire
from .chain import tell
from .node import until
from .wallet import Wallet, id_of

ONE_PAYMENT = 2001
PACE, BURST = 16_000, 256 << 10


async def chained(bench, wallet, *peers, public=False):
    dials = (flag for peer in peers for flag in ("--connect", peer.address))
    node = await bench.node("--ledger", "chain", *dials, public=public)
    if public:
        node.flags[node.flags.index("--listen") + 1] = node.address
    await tell(node, 1, wallet, ONE_PAYMENT)
    return node


async def overdrawn(bench, wallet):
    """A public node whose pool has all that it will take of this payer, and the peer that brought it."""
    hub = await chained(bench, wallet, public=True)
    source, first = await bench.peer(hub, listens=True), [wallet.pay(nonce=nonce) for nonce in range(1, 5)]
    source.send(wire.BODIES, first)
    await hub.holds(map(id_of, first))
    return hub, source


def rivals(wallet, nonce, **fields):
    return [wallet.pay(nonce=nonce, payee=bytes([payee] * 32), **fields) for payee in (1, 2)]


async def hub_with_excess(bench, wallet):
    hub, source = await overdrawn(bench, wallet)
    spends = [wallet.pay(size=1000, nonce=nonce) for nonce in range(5, 405)]
    shuffled = random.Random(1).sample(spends, len(spends))
    for start in range(0, len(spends), 50):
        source.send(wire.BODIES, shuffled[start : start + 50])
    await source.ask(wire.SUMMARY, wire.SURVEY)
    return hub, source, spends


async def test_excess_goes_once_to_peers_that_listen_and_lowest_nonce_first(bench, wallet):
    hub, source, spends = await hub_with_excess(bench, wallet)
    start = time.time()
    public, home = await bench.peer(hub, listens=True), await bench.peer(hub)
    await until(lambda: public.ids_in(wire.EXCESS), 5)
    source.send(wire.EXCESS, spends[:50])
    await until(lambda: len(public.ids_in(wire.EXCESS)) >= len(spends), 15, "all the excess")
    assert time.time() - start > 8, "138 kB lie beyond the burst"
    await asyncio.sleep(1)
    sent = 0
    for (bodies,) in public.messages(wire.EXCESS):
        assert sorted(bodies) == sorted(spends[sent : (sent := sent + len(bodies))])
    assert sent == len(spends) and not home.ids_in(wire.EXCESS) and len(await hub.api.ids()) == 4


async def test_excess_keeps_to_the_documented_pace(bench, wallet):
    hub, _, spends = await hub_with_excess(bench, wallet)
    public = await bench.peer(hub, listens=True)
    await until(lambda: len(public.ids_in(wire.EXCESS)) >= len(spends), 15, "all the excess")
    arrivals = [(at, sum(map(len, fields[0]))) for at, kind, fields in public.heard if kind == wire.EXCESS]
    sent = 0
    for at, size in arrivals:
        assert (sent := sent + size) <= BURST + PACE * (at - arrivals[0][0])


@pytest.mark.parametrize("kind", [wire.EXCESS, wire.CONFLICT], ids=["excess", "conflict"])
async def test_what_no_pool_may_take_gets_no_further_in_these_messages(bench, wallet, kind):
    hub, _ = await overdrawn(bench, wallet)
    await tell(hub, 2, wallet, ONE_PAYMENT, next_nonce=2)
    onward, before = await bench.peer(hub, listens=True), await hub.api.ids()
    flaws = [{"fee": 299}, {"amount": 2}, {"minutes": -3}, {"minutes": 90}, {"network": b"lark"}, {"nonce": 1}]
    for pair in [rivals(Wallet("penniless"), 1), *(rivals(wallet, **{"nonce": 9} | flaw) for flaw in flaws)]:
        (await bench.peer(hub, listens=True)).send(kind, pair)
    await asyncio.sleep(2)
    assert await hub.api.ids() == before and not onward.ids_in(wire.EXCESS) and not onward.ids_in(wire.CONFLICT)


async def test_conflicts_bring_no_third_spend_and_no_way_round_the_balance(bench, wallet):
    hub, source = await overdrawn(bench, wallet)
    onward, pair = await bench.peer(hub, listens=True), rivals(wallet, 9)
    source.send(wire.CONFLICT, pair)
    await hub.holds(map(id_of, pair))
    thirds = [[pair[0], wallet.pay(nonce=9)], rivals(wallet, 9, size=301)]
    for more in thirds + [rivals(wallet, nonce) for nonce in range(10, 60)]:
        source.send(wire.CONFLICT, more)
    await asyncio.sleep(2)
    assert len(await hub.api.ids()) == 6 and sorted(onward.ids_in(wire.CONFLICT)) == sorted(map(id_of, pair))


async def test_a_home_node_ignores_excess_so_it_cannot_serve_as_an_echo(bench, wallet):
    public = await bench.listener()
    home = await chained(bench, wallet, public)
    await home.ready()
    public.peers[0].send(wire.EXCESS, [wallet.pay()])
    await asyncio.sleep(1.5)
    assert await home.api.ids() == [] and not public.peers[0].dropped


@pytest.mark.parametrize(
    "how", ["forged excess", "forged half", "two nonces", "two payers", "one twice", "one", "three"])
async def test_a_false_excess_or_conflict_is_neither_taken_nor_forwarded(bench, wallet, how):
    hub, source = await overdrawn(bench, wallet)
    onward = await bench.peer(hub, listens=True)
    first, second = rivals(wallet, 9)
    forged = second[:100] + b"!" + second[101:]
    source.send(wire.EXCESS if how == "forged excess" else wire.CONFLICT, {
        "forged excess": [forged],
        "forged half": [first, forged],
        "two nonces": [first, wallet.pay(nonce=10)],
        "two payers": [first, Wallet("other").pay(nonce=9)],
        "one twice": [first, first],
        "one": [first],
        "three": [first, second, wallet.pay(nonce=9)],
    }[how])
    await until(lambda: source.dropped, 4, "the link to end")
    await asyncio.sleep(1)
    assert len(await hub.api.ids()) == 4 and not onward.ids_in(wire.EXCESS) and not onward.ids_in(wire.CONFLICT)


async def test_a_conflict_goes_once_to_every_peer_and_ends_its_payers_excess(bench, wallet):
    hub, source = await overdrawn(bench, wallet)
    peers, pair = [await bench.peer(hub, listens=listens) for listens in (True, False)], rivals(wallet, 9)
    for _ in range(3):
        source.send(wire.CONFLICT, pair)
        await hub.holds(map(id_of, pair))
        source.send(wire.EXCESS, [wallet.pay(nonce=8), *pair])
        await asyncio.sleep(0.5)
    for peer in peers:
        assert sorted(peer.ids_in(wire.CONFLICT)) == sorted(map(id_of, pair)) and not peer.ids_in(wire.EXCESS)
    assert len(await hub.api.ids()) == 6


@pytest.mark.parametrize("victim", ["hub", "sender", "both"])
async def test_an_acknowledged_half_that_is_excess_meets_its_rival_after_a_power_loss(bench, wallet, victim):
    """Only memory holds an excess spend, so the node that acknowledged it has to send it again."""
    hub, _ = await overdrawn(bench, wallet)
    others, pair = await hub.api.ids(), rivals(wallet, 9)
    sender = await chained(bench, wallet)
    await bench.pay(sender, pair[0])
    sender.flags += ["--connect", hub.address]
    await sender.restart()
    await sender.holds(others)
    witness = await bench.peer(hub, listens=True)
    await until(lambda: id_of(pair[0]) in witness.ids_in(wire.EXCESS), 15, "the first half")
    for node in {"hub": [hub], "sender": [sender], "both": [hub, sender]}[victim]:
        node.kill()
        node.disk.lose_power()
        await node.start()
    (await bench.peer(hub, listens=True)).send(wire.EXCESS, pair[1:])
    await asyncio.gather(*(node.holds(map(id_of, pair), 30) for node in (hub, sender)))


@pytest.mark.parametrize("echoed", [False, True])
async def test_a_home_nodes_half_that_became_excess_meets_its_rival_though_its_stem_is_swallowed(bench, wallet, echoed):
    """Other nonces reach the sender's pool just after it acknowledged the half. Its honest peer has the rival."""
    hub, source = await overdrawn(bench, wallet)
    pair, swallower = rivals(wallet, 9), await bench.listener()
    source.send(wire.EXCESS, pair[1:])
    await source.ask(wire.SUMMARY, wire.SURVEY)
    others = [bytes.fromhex(entry["hex"]) for entry in await hub.api.page()]
    hub.process.send_signal(signal.SIGSTOP)
    home = await chained(bench, wallet, swallower, hub)
    await bench.pay(home, pair[0])
    await until(swallower.stems, 10)
    hub.process.send_signal(signal.SIGCONT)
    swallower.peers[0].offer(others)
    await home.holds(map(id_of, others))
    if echoed:
        swallower.peers[0].offer(pair[:1])
    await asyncio.gather(*(node.holds(map(id_of, pair), 30) for node in (hub, home)))


@pytest.mark.parametrize("spends_twice", [False, True])
async def test_honest_payments_that_look_like_excess_until_a_block_arrive_after_it(bench, wallet, spends_twice):
    hub = await chained(bench, wallet, public=True)
    sender, shop = [await chained(bench, wallet, hub) for _ in range(2)]
    await asyncio.sleep(3)  # Past the catch-up of a new link.
    await tell(sender, 2, wallet, 30 * ONE_PAYMENT)
    payments = [wallet.pay() for _ in range(30)]
    if spends_twice:
        (await bench.peer(hub, listens=True)).send(wire.BODIES, [payments[0], rivals(wallet, 1)[0]])
    ids = await bench.pay(sender, *payments)
    await sender.holds(ids)
    await asyncio.sleep(5)
    assert len(await hub.api.ids()) < len(ids)
    for node in (shop, hub):
        await tell(node, 2, wallet, 30 * ONE_PAYMENT)
    await asyncio.gather(*(node.holds(ids) for node in (hub, shop)))


async def test_a_flood_of_excess_ends_its_link_and_no_other(bench, wallet):
    hub, source = await overdrawn(bench, wallet)
    polite, spends = await bench.peer(hub, listens=True), [wallet.pay(size=1000, nonce=5 + n) for n in range(1500)]
    for start in range(0, len(spends), 50):
        source.send(wire.EXCESS, spends[start : start + 50])
    await until(lambda: source.dropped, 4, "the link to end")
    assert not polite.dropped and len(await hub.api.ids()) == 4
