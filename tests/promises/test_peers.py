"""docs/protocol.md, and promises 3 and 5 on the wire, against a peer written from that page."""

import asyncio
import random
import time

import pytest

from . import wire
from .node import until
from .wallet import Wallet, id_of


async def filled_hub(bench, payments):
    hub = await bench.node(public=True)
    (await bench.peer(hub, listens=True)).offer(payments)
    await hub.holds(map(id_of, payments))
    return hub


def bucketed(tally, payments):
    """The ids that belong in each bucket of a tally. A row for minute 0 is for every expiry."""
    rows, _ = tally
    return [bucket for minute, count in rows for bucket in wire.buckets(
        [id_of(raw) for raw in payments if minute in (0, int.from_bytes(raw[93:97], "little"))], count)]


async def test_a_second_implementation_can_catch_up(bench, wallet):
    payments = [wallet.pay(minutes=20 + i % 2) for i in range(400)]
    peer = await bench.peer(await filled_hub(bench, payments))
    tally = await peer.whole_tally()
    assert sum(map(len, bucketed(tally, payments))) == len(payments)
    assert tally[1] == [wire.salted_xor(bucket, peer.salt) for bucket in bucketed(tally, payments)]

    lacking = id_of(payments[0])
    ((number, differing),) = [each for each in enumerate(bucketed(tally, payments)) if lacking in each[1]]
    listed = sorted(wire.long_id(tx, peer.salt) for tx in differing)
    assert await peer.ask(wire.INVENTORY, wire.ITEMIZE, [number]) == [wire.LAST_PAGE, listed]
    answer = await peer.ask(wire.BODIES, wire.REQUEST, True, [wire.short_id(lacking)])
    assert answer == [wire.ENDS_BACKLOG_REQUEST, payments[:1]]


async def test_a_peer_hears_what_it_subscribed_to_once_and_tallies_add_up(bench, wallet):
    hub = await bench.node(public=True)
    source, silent, subscriber = [await bench.peer(hub, listens=listens) for listens in (True, False, False)]
    subscriber.subscribe(push=2**30 - 1, offer=2**45 - 2**30)
    await subscriber.whole_tally()
    payments = [wallet.pay() for _ in range(100)]
    ids = [id_of(raw) for raw in payments]
    source.offer(payments)
    await hub.holds(ids)
    source.push(payments)
    source.stem(payments)
    source.offer(payments)
    await bench.pay(hub, *payments[:10])
    await asyncio.sleep(3)
    slices = {tx: wire.short_id(tx) % wire.SLICES for tx in ids}
    assert sorted(subscriber.ids_in(wire.BODIES)) == sorted(tx for tx in ids if slices[tx] < 30)
    assert sorted(subscriber.offered()) == sorted(wire.short_id(tx) for tx in ids if 30 <= slices[tx] < 45)
    assert not any(peer.ids_in(wire.STEM) for peer in (source, silent, subscriber))
    assert not silent.offered() and not silent.ids_in(wire.BODIES)
    tally = await subscriber.ask(wire.TALLY, wire.GET_TALLY, False)
    assert tally[1] and tally[1] == [wire.salted_xor(bucket, subscriber.salt) for bucket in bucketed(tally, payments)]
    _, listed = await subscriber.ask(wire.INVENTORY, wire.ITEMIZE, list(range(len(tally[1]))))
    assert listed == sorted(wire.long_id(tx, subscriber.salt) for tx in ids)
    assert await subscriber.ask(wire.TALLY, wire.GET_TALLY, False) == [[], []]


@pytest.mark.parametrize("how", ["forged", "network", "no-amount", "overflow", "version", "oversized", "truncated"])
async def test_an_invalid_stem_goes_nowhere_and_ends_the_link(bench, wallet, how):
    onward = await bench.listener()
    hub = await bench.node("--connect", onward.address, public=True)
    await until(lambda: onward.peers)
    peer, raw = await bench.peer(hub), wallet.junk(how)
    peer.stem([raw])
    await until(lambda: peer.dropped, 4, "the link to end")
    valid = wallet.pay()
    (await bench.peer(hub)).stem([valid])
    await until(onward.stems, 10)
    assert onward.stems() == [id_of(valid)] and id_of(raw) not in await hub.api.ids()


async def test_a_peers_expiry_may_lie_70_minutes_ahead_and_a_wrong_one_is_no_offence(bench, wallet):
    hub = await bench.node(public=True)
    peer = await bench.peer(hub)
    payments = [wallet.pay(minutes=minutes) for minutes in (-1, 72, 2, 70)]
    peer.stem(payments)
    await hub.holds(map(id_of, payments[2:]))
    assert len(await hub.api.ids()) == 2 and not peer.dropped


async def test_a_held_stem_cannot_be_probed_for(bench, wallet):
    """Each probe is made for a stem that the node holds and for a transaction that it has never seen."""
    onward = await bench.listener()
    hub = await bench.node("--connect", onward.address, public=True)
    await until(lambda: onward.peers)
    sender, prober = await bench.peer(hub), await bench.peer(hub, listens=True)
    prober.subscribe(push=wire.ALL_SLICES)
    held, unknown = wallet.pay(), wallet.pay()
    ids = [id_of(held), id_of(unknown)]
    shorts = sorted(map(wire.short_id, ids))
    sender.stem([held], hops=7)  # The most, which is held for longest.
    await until(onward.stems, 10)

    assert await prober.ask(wire.BODIES, wire.REQUEST, False, shorts) == [wire.ENDS_FRESH_REQUEST, []]
    assert await prober.ask(wire.TALLY, wire.GET_TALLY, False) == await prober.whole_tally() == [[], []]
    answers = [await hub.api.transaction(tx) for tx in ids]
    assert [answer.status for answer in answers] == [404, 404] and answers[0].body == answers[1].body
    assert (await hub.api.status())["pool"] == {"transactions": 0, "bytes": 0} and await hub.api.page() == []
    await bench.pay(hub, wallet.spend_again(held))
    prober.offer([held, unknown])
    prober.shown.clear()
    await until(lambda: prober.messages(wire.REQUEST), 10)
    assert sorted(prober.messages(wire.REQUEST)[0][1]) == shorts
    assert not set(ids) & set(prober.ids_in(wire.BODIES)) and not set(shorts) & set(prober.offered())
    assert not prober.messages(wire.INVENTORY)


async def test_a_nodes_own_payment_cannot_be_probed_for(bench, wallet):
    onward = await bench.listener()
    home = await bench.node("--connect", onward.address)
    raw = wallet.pay()
    (tx,) = await bench.pay(home, raw)
    await until(onward.stems, 10)
    (prober,) = onward.peers
    prober.subscribe(push=wire.ALL_SLICES)
    assert await prober.ask(wire.BODIES, wire.REQUEST, False, [wire.short_id(tx)]) == [wire.ENDS_FRESH_REQUEST, []]
    assert await prober.whole_tally() == [[], []]
    assert not prober.ids_in(wire.BODIES) and not prober.offered() and not prober.messages(wire.INVENTORY)


async def test_a_swallowed_stem_is_fluffed_after_its_embargo_and_a_second_copy_is_ignored(bench, wallet):
    onward = await bench.listener()
    hub = await bench.node("--connect", onward.address, public=True)
    await until(lambda: onward.peers)
    peer, raw, start = await bench.peer(hub), wallet.pay(), time.time()
    for _ in range(4):
        peer.stem([raw], hops=4)
    await hub.holds([id_of(raw)])
    assert (await hub.api.page())[0]["at_ms"] - int(start * 1000) >= 20 + 3 * 250  # for three more hops
    assert [(hops, each) for hops, raws in onward.peers[0].messages(wire.STEM) for each in raws] == [(3, raw)]


async def test_links_end_for_silence_waste_and_nonsense_and_the_node_lives(bench, wallet):
    pooled = [wallet.pay(size=1000) for _ in range(50)]
    hub = await filled_hub(bench, pooled)
    polite, silent, answerer, waster, greeter = [await bench.peer(hub) for _ in range(5)]
    silent.fall_silent()
    greeter.send(wire.HELLO, False, 1, 0)
    answerer.send(wire.BODIES, wire.ENDS_FRESH_REQUEST, [])
    for _ in range(40):  # Half a megabyte is allowed, and one more may be overdrawn.
        waster.push(pooled)
    draw = random.Random(1)
    for kind in range(max(wire.LAYOUTS) + 2):
        for size in (0, 1, 2, 5, 14, 200):
            peer = await bench.peer(hub)
            peer.link.send_bytes(bytes([kind]) + draw.randbytes(size))
            peer.send(wire.KEEP_ALIVE)
            await asyncio.sleep(0.01)
            peer.close()
    await until(lambda: all(peer.dropped for peer in (silent, answerer, waster, greeter)), 7, "links to end")
    times = [time for time, _, _ in polite.heard] + [time.time()]
    assert not polite.dropped and max(later - earlier for earlier, later in zip(times, times[1:])) < 2.5
    assert len(await hub.api.ids()) == len(pooled)


async def test_a_peer_that_asks_for_the_pool_over_and_over_gets_little_more_than_a_megabyte(bench, wallet):
    pooled = [wallet.pay(size=1000) for _ in range(50)]
    hub = await filled_hub(bench, pooled)
    greedy, modest = await bench.peer(hub), await bench.peer(hub)
    shorts = [wire.short_id(id_of(raw)) for raw in pooled]
    for _ in range(100):
        greedy.send(wire.REQUEST, True, shorts)
    await until(lambda: len(greedy.ids_in(wire.BODIES)) >= 1000)
    await asyncio.sleep(2)
    assert len(greedy.ids_in(wire.BODIES)) < 1500
    assert await modest.ask(wire.BODIES, wire.REQUEST, True, shorts[:1]) == [wire.ENDS_BACKLOG_REQUEST, pooled[:1]]


async def test_a_peer_that_sent_junk_is_not_redialled_at_once(bench):
    liar = await bench.listener()
    await bench.node("--connect", liar.address)
    await until(lambda: liar.peers and liar.peers[0].messages(wire.SUBSCRIBE), 10)
    liar.peers[0].push([Wallet("liar").junk("forged")])
    await until(lambda: liar.peers[0].dropped, 10)
    await asyncio.sleep(5)
    assert len(liar.peers) == 1


async def test_a_long_inventory_comes_in_pages_that_name_each_entry_once(bench, wallet):
    hub, payments = await bench.node(public=True), [wallet.pay(size=163) for _ in range(9000)]
    source = await bench.peer(hub, listens=True)
    for start in range(0, len(payments), 300):
        source.push(payments[start : start + 300])
    await hub.holds(map(id_of, payments))
    peer = await bench.peer(hub)
    _, buckets = await peer.whole_tally()
    pages = [await peer.ask(wire.INVENTORY, wire.ITEMIZE, list(range(len(buckets))))]
    while pages[-1][0] != wire.LAST_PAGE:
        pages.append(await peer.ask(wire.INVENTORY, wire.ITEMIZE, []))
    assert len(pages) > 2 and all(page == sorted(page) for _, page in pages)
    listed = [name for _, page in pages for name in page]
    assert sorted(listed) == sorted(wire.long_id(id_of(raw), peer.salt) for raw in payments)
