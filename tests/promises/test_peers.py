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


async def test_a_second_implementation_can_catch_up(bench, wallet):
    payments = [wallet.pay(minutes=20 + i % 2) for i in range(400)]
    peer = await bench.peer(await filled_hub(bench, payments))
    minutes = {}
    for raw in payments:
        minutes.setdefault(int.from_bytes(raw[93:97], "little"), []).append(id_of(raw))
    (summary,) = await peer.ask(wire.SUMMARY, wire.GET_SUMMARY)
    assert sorted(summary) == [
        [minute, len(ids), sum(int.from_bytes(bytes.fromhex(tx)[8:16], "little") for tx in ids) % 2**64]
        for minute, ids in sorted(minutes.items())]

    lacking = id_of(payments[0])
    held = {minute: wire.buckets(set(ids) - {lacking}, 12) for minute, ids in minutes.items()}
    digests = [(minute, [wire.salted_xor(bucket, peer.salt) % 2**32 for bucket in held[minute]]) for minute in held]
    (differing,) = [bucket for ids in minutes.values() for bucket in wire.buckets(ids, 12) if lacking in bucket]
    kind, shorts, checksum, _ = await peer.ask(wire.OFFER, wire.DIGESTS, digests)
    assert (kind, sorted(shorts)) == (wire.LAST_PAGE, sorted(map(wire.short_id, differing)))
    assert checksum == wire.salted_xor(differing, peer.messages(wire.HELLO)[0][1]) % 2**32
    assert await peer.ask(wire.BODIES, wire.REQUEST, True, [wire.short_id(lacking)], []) == [payments[:1]]
    assert (await peer.ask(wire.OFFER, wire.GET_FULL_IDS, [wire.short_id(lacking)]))[3] == [bytes.fromhex(lacking)]


async def test_a_peer_hears_what_it_subscribed_to_once_and_tallies_add_up(bench, wallet):
    hub = await bench.node(public=True)
    source, silent, subscriber = [await bench.peer(hub, listens=listens) for listens in (True, False, False)]
    subscriber.subscribe(push=0xFFFF, offer=0xFF0000, tallies=True)
    await subscriber.ask(wire.SUMMARY, wire.GET_SUMMARY)
    payments = [wallet.pay() for _ in range(100)]
    ids = [id_of(raw) for raw in payments]
    source.offer(payments)
    await hub.holds(ids)
    source.send(wire.BODIES, payments)
    source.send(wire.STEM, payments)
    source.offer(payments)
    await bench.pay(hub, *payments[:10])
    await asyncio.sleep(3)
    assert sorted(subscriber.ids_in(wire.BODIES)) == sorted(tx for tx in ids if wire.short_id(tx) % 32 < 16)
    assert sorted(subscriber.offered()) == sorted(short for short in map(wire.short_id, ids) if 16 <= short % 32 < 24)
    assert not any(peer.ids_in(wire.STEM) for peer in (source, silent, subscriber))
    assert not silent.offered() and not silent.ids_in(wire.BODIES)
    tallied = []
    for number, sums, salt in (tally for tally in subscriber.messages(wire.TALLY) if tally[1]):
        _, shorts, _, _ = await subscriber.ask(wire.OFFER, wire.ITEMIZE, number, list(range(len(sums))))
        itemized = [tx for tx in ids if wire.short_id(tx) in shorts]
        assert sums == [wire.salted_xor(bucket, salt) for bucket in wire.buckets(itemized, len(sums))]
        tallied += itemized
    assert sorted(tallied) == sorted(ids)


@pytest.mark.parametrize("how", ["forged", "network", "no-amount", "overflow", "version", "oversized", "truncated"])
async def test_an_invalid_stem_goes_nowhere_and_ends_the_link(bench, wallet, how):
    onward = await bench.listener()
    hub = await bench.node("--connect", onward.address, public=True)
    await until(lambda: onward.peers)
    peer, raw = await bench.peer(hub), wallet.junk(how)
    peer.send(wire.STEM, [raw])
    await until(lambda: peer.dropped, 4, "the link to end")
    valid = wallet.pay()
    (await bench.peer(hub)).send(wire.STEM, [valid])
    await until(onward.stems, 10)
    assert onward.stems() == [id_of(valid)] and id_of(raw) not in await hub.api.ids()


async def test_a_peers_expiry_may_lie_70_minutes_ahead_and_a_wrong_one_is_no_offence(bench, wallet):
    hub = await bench.node(public=True)
    peer = await bench.peer(hub)
    payments = [wallet.pay(minutes=minutes) for minutes in (-1, 72, 2, 70)]
    peer.send(wire.STEM, payments)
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
    sender.send(wire.STEM, [held])
    await until(lambda: sender.ids_in(wire.STEM) or prober.ids_in(wire.STEM), 10)  # Inwards, it may go straight back.

    prober.send(wire.REQUEST, False, shorts, [bytes.fromhex(tx) for tx in ids])
    prober.send(wire.GET_FULL_IDS, shorts)
    prober.send(wire.DIGESTS, [(int.from_bytes(held[93:97], "little"), [1])])
    assert await prober.ask(wire.SUMMARY, wire.GET_SUMMARY) == [[]]
    answers = [await hub.api.transaction(tx) for tx in ids]
    assert [answer.status for answer in answers] == [404, 404] and answers[0].body == answers[1].body
    assert (await hub.api.status())["pool"] == {"transactions": 0, "bytes": 0} and await hub.api.page() == []
    await bench.pay(hub, wallet.spend_again(held))
    prober.offer([held, unknown])
    await until(lambda: prober.messages(wire.REQUEST), 10)
    assert sorted(prober.messages(wire.REQUEST)[0][1]) == shorts
    assert not set(ids) & set(prober.ids_in(wire.BODIES)) and not set(shorts) & set(prober.offered())
    assert not any(full_ids for *_, full_ids in prober.messages(wire.OFFER))


async def test_a_nodes_own_payment_cannot_be_probed_for(bench, wallet):
    onward = await bench.listener()
    home = await bench.node("--connect", onward.address)
    raw = wallet.pay()
    (tx,) = await bench.pay(home, raw)
    await until(onward.stems, 10)
    (prober,) = onward.peers
    prober.send(wire.REQUEST, False, [wire.short_id(tx)], [bytes.fromhex(tx)])
    prober.send(wire.GET_FULL_IDS, [wire.short_id(tx)])
    assert await prober.ask(wire.SUMMARY, wire.GET_SUMMARY) == [[]]
    assert not prober.ids_in(wire.BODIES) and not any(full_ids for *_, full_ids in prober.messages(wire.OFFER))


async def test_a_swallowed_stem_is_fluffed_after_its_embargo_and_a_second_copy_is_ignored(bench, wallet):
    onward = await bench.listener()
    hub = await bench.node("--connect", onward.address, public=True)
    await until(lambda: onward.peers)
    peer, raw, start = await bench.peer(hub), wallet.pay(), time.time()
    peer.send(wire.STEM, [raw])
    peer.send(wire.STEM, [raw])
    await hub.holds([id_of(raw)])
    assert (await hub.api.page())[0]["at_ms"] / 1000 - start > 1
    assert onward.stems() == [id_of(raw)]


async def test_own_payments_leave_by_one_hop_kept_across_restarts_then_by_a_second(bench, wallet):
    listeners = [await bench.listener() for _ in range(8)]
    home = await bench.node(*(flag for listener in listeners for flag in ("--connect", listener.address)))

    def hops(tx):
        return [listener for listener in listeners if tx in listener.stems()]

    first_hops = set()
    for _ in range(4):
        raw = wallet.pay()
        (tx,) = await bench.pay(home, raw)
        (hop,) = await until(lambda: hops(tx), 10)
        first_hops.add(hop)
        for listener in listeners:
            listener.peers[-1].send(wire.BODIES, [raw])
        await home.holds([tx])
        home.kill()
        home.disk.lose_power()
        await home.start()
    assert len(first_hops) == 1
    (tx,) = await bench.pay(home, wallet.pay())
    await home.holds([tx])
    assert len(hops(tx)) == 2 and first_hops < set(hops(tx))


async def test_links_end_for_silence_surveys_waste_and_nonsense_and_the_node_lives(bench, wallet):
    pooled = [wallet.pay(size=1000) for _ in range(50)]
    hub = await filled_hub(bench, pooled)
    polite, silent, surveyor, waster, greeter = [await bench.peer(hub) for _ in range(5)]
    silent.keeping_alive.cancel()
    greeter.send(wire.HELLO, False, 1, 0)
    for _ in range(20):
        surveyor.send(wire.GET_SUMMARY)
        waster.send(wire.BODIES, pooled)
    draw = random.Random(1)
    for kind in range(max(wire.LAYOUTS) + 2):
        for size in (0, 1, 2, 5, 14, 200):
            peer = await bench.peer(hub)
            peer.link.send_bytes(bytes([kind]) + draw.randbytes(size))
            peer.send(wire.KEEP_ALIVE)
            await asyncio.sleep(0.01)
            peer.close()
    await until(lambda: all(peer.dropped for peer in (silent, surveyor, waster, greeter)), 7, "links to end")
    times = [time for time, _, _ in polite.heard] + [time.time()]
    assert not polite.dropped and max(later - earlier for earlier, later in zip(times, times[1:])) < 2.5
    assert len(await hub.api.ids()) == len(pooled)


async def test_a_peer_that_sent_junk_is_not_redialled_at_once(bench):
    liar = await bench.listener(on_peer=lambda peer: peer.send(wire.STEM, [Wallet("liar").junk("forged")]))
    await bench.node("--connect", liar.address)
    await until(lambda: liar.peers and liar.peers[0].dropped, 10)
    await asyncio.sleep(5)
    assert len(liar.peers) == 1


async def test_catch_up_offers_the_newest_first_and_then_the_rest_from_the_oldest_on(bench, wallet):
    hub, payments = await bench.node(public=True), [wallet.pay(size=163) for _ in range(9000)]
    source = await bench.peer(hub, listens=True)
    for start in range(0, len(payments), 300):
        source.send(wire.BODIES, payments[start : start + 300])
    await hub.holds(map(id_of, payments))
    shorts = [wire.short_id(tx) for tx in await hub.api.ids()]
    peer, minutes = await bench.peer(hub), {int.from_bytes(raw[93:97], "little") for raw in payments}
    await peer.ask(wire.SUMMARY, wire.GET_SUMMARY)
    pages = [await peer.ask(wire.OFFER, wire.DIGESTS, [(minute, [1]) for minute in sorted(minutes)])]
    while pages[-1][0] != wire.LAST_PAGE:
        pages.append(await peer.ask(wire.OFFER, wire.NEXT_PAGE))
    expected, offered = shorts[-2048:] + shorts[:-2048], 0
    for _, page, _, full_ids in pages:
        page = page + [wire.short_id(tx.hex()) for tx in full_ids]
        assert sorted(page) == sorted(expected[offered : (offered := offered + len(page))])
    assert offered == len(payments) and len(pages) > 2
