"""The promises at a public node whose outbound peers swallow everything, and for what a stranger has just pushed to it."""

import asyncio
import itertools
import signal
import time

import pytest

from . import wire
from .node import until
from .wallet import Wallet, id_of


def payers(count=40):
    return [Wallet(f"payer {number}") for number in range(count)]


def chatter(peer):
    peer.keep_alive_seconds = 0.2


async def fund(node, wallets, balance, height=1, next_nonce=1, confirmed=()):
    accounts = [{"key": one.key.hex(), "balance": balance, "next_nonce": next_nonce} for one in wallets]
    await node.take_block(height, confirmed, accounts)


def collision(first_payer, second_payer):
    """A payment of each with one short id, which takes some 130,000 signatures."""
    seen = {}, {}
    for side, payer in itertools.cycle(enumerate((first_payer, second_payer))):
        raw = payer.pay(size=163)
        seen[side][short := wire.short_id(id_of(raw))] = raw
        if short in seen[1 - side]:
            return seen[0][short], seen[1][short]


class Watched:
    """A public node whose outbound peers swallow everything, and talk often."""

    @classmethod
    async def start(cls, bench, *flags, outbound=8):
        self = cls()
        self.listeners = [await bench.listener(on_peer=chatter) for _ in range(outbound)]
        dials = (flag for listener in self.listeners for flag in ("--connect", listener.address))
        self.node = await bench.node(*dials, *flags, public=True)
        await until(lambda: all(listener.peers for listener in self.listeners))
        await self.node.ready()
        self.peers = [listener.peers[-1] for listener in self.listeners]
        self.stranger = await bench.peer(self.node, listens=True)
        return self

    async def push(self, payments):
        """Returns once the node has read them, which is before it has synced them."""
        self.stranger.push(payments)
        await self.stranger.whole_tally()
        return payments


@pytest.mark.parametrize("stop", ["crash", "power-loss"])
async def test_a_pushed_payment_that_a_wallet_repeats_is_durable_once_acknowledged(bench, stop):
    watched = await Watched.start(bench)
    node, pushed = watched.node, await watched.push([wallet.pay() for wallet in payers()])
    await asyncio.gather(*(bench.pay(node, raw) for raw in pushed))
    node.kill()
    node.disk.lose_power() if stop == "power-loss" else node.disk.after_kill()
    await node.start()
    other = await bench.node("--connect", node.address)
    for one in (node, other):
        await one.holds(map(id_of, pushed))
        assert len(ids := await one.api.ids()) == len(set(ids))


async def test_a_pushed_payment_is_not_acknowledged_while_the_disk_is_stalled(bench):
    watched = await Watched.start(bench)
    watched.node.disk.set_trouble("stall")
    pushed = await watched.push([wallet.pay() for wallet in payers()])
    answers = await asyncio.gather(*map(watched.node.api.submit, pushed))
    assert {answer.outcome for answer in answers} == {(503, "queue-full")}


async def test_repeats_of_a_pushed_payment_are_not_forwarded(bench):
    watched = await Watched.start(bench)
    reader = await bench.peer(watched.node)
    reader.subscribe(push=wire.ALL_SLICES)
    await reader.whole_tally()
    payments = [wallet.pay() for wallet in payers()]
    await watched.push(payments)
    for repeat in (watched.stranger.push, watched.stranger.stem) * 3:
        repeat(payments)
        await asyncio.gather(*(bench.pay(watched.node, raw) for raw in payments))
        await asyncio.sleep(0.2)
    assert sorted(await watched.node.api.ids()) == sorted(map(id_of, payments))
    await asyncio.sleep(4)  # Past the timers of own payments and of stems.
    assert sorted(reader.ids_in(wire.BODIES)) == sorted(map(id_of, payments))
    assert not any(peer.ids_in(wire.BODIES) for peer in watched.peers)
    assert not any(peer.ids_in(wire.STEM) for peer in [*watched.peers, watched.stranger, reader])


async def test_a_rival_of_a_pushed_payment_is_relayed_and_both_are_flagged(bench):
    watched, wallets = await Watched.start(bench), payers()
    pairs = {raw: wallet.spend_again(raw) for wallet in wallets for raw in [wallet.pay()]}
    pushed = await watched.push(list(pairs))
    answers = await asyncio.gather(*(watched.node.api.submit(pairs[raw]) for raw in pushed))
    answered = time.time()
    await watched.node.holds(map(id_of, pushed))
    pooled = {entry["id"]: entry["at_ms"] / 1000 for entry in await watched.node.api.page()}
    for raw, answer in zip(pushed, answers):
        assert answer.status == 202 or (answer.status == 409 and pooled[id_of(raw)] <= answered)
        if answer.status == 202:
            await watched.node.holds([id_of(pairs[raw])])
            assert (await watched.node.api.transaction(id_of(raw))).json["conflicts"] == [id_of(pairs[raw])]


async def test_a_payment_that_is_confirmed_as_it_arrives_still_reaches_the_shop(bench):
    watched, wallets = await Watched.start(bench, "--ledger", "chain"), payers()
    await fund(watched.node, wallets, 2001)
    payments = [wallet.pay() for wallet in wallets]
    await watched.push(payments)
    await fund(watched.node, wallets, 0, 2, 2, payments)

    async def all_sales():
        return len(sales := await watched.node.api.page("settled=true")) >= len(payments) and sales

    sales = await until(all_sales, 10, "the sales")
    assert sorted((sale["id"], sale["state"]) for sale in sales) == sorted((id_of(p), "confirmed") for p in payments)
    assert await watched.node.api.page() == []


async def test_a_pushed_payment_hides_no_other_with_its_short_id(bench, wallet):
    watched = await Watched.start(bench)
    other = await bench.node("--connect", watched.node.address, public=True)
    await asyncio.sleep(3)  # Past the catch-up of a new link.
    pair = await asyncio.to_thread(collision, Wallet("other"), wallet)
    source = await bench.peer(other, listens=True)
    watched.stranger.push(pair[:1])
    source.push(pair[1:])
    await asyncio.gather(*(node.holds(map(id_of, pair)) for node in (watched.node, other)))


@pytest.mark.parametrize("echo, trouble", [
    (wire.BODIES, None), (wire.OFFER, None),
    (wire.BODIES, "power-loss"), (wire.BODIES, "late block")])
async def test_one_honest_peer_is_enough_for_a_public_sender_against_seven_that_echo(bench, echo, trouble):
    def swallow(peer, bodies):
        peer.offer(bodies) if echo == wire.OFFER else peer.push(bodies)

    league = [await bench.listener(on_stem=swallow, on_peer=chatter) for _ in range(7)]
    hub, wallets = await bench.node("--ledger", "chain", public=True), payers(200)
    dials = (flag for peer in [*league, hub] for flag in ("--connect", peer.address))
    sender = await bench.node("--ledger", "chain", *dials, public=True)
    for node in [sender] if trouble == "late block" else [sender, hub]:
        await fund(node, wallets, 2001)
    await asyncio.sleep(3)  # Past the catch-up of a new link, which would hand everything over by itself.
    payments = [wallet.pay() for wallet in wallets]
    await asyncio.gather(*(bench.pay(sender, raw) for raw in payments))
    if trouble == "power-loss":
        await asyncio.sleep(0.4)
        sender.kill()
        sender.disk.lose_power()
        await sender.start()
    elif trouble:
        await sender.holds(map(id_of, payments))
        await asyncio.sleep(1)
        await fund(hub, wallets, 2001)
    await asyncio.gather(*(node.holds(map(id_of, payments)) for node in (hub, sender)))


async def test_one_honest_peer_is_enough_for_a_busy_home_sender_against_seven_that_echo(bench):
    def echo(peer, bodies):
        for each in (one for listener in league for one in listener.peers):
            each.offer(bodies)

    league = [await bench.listener(on_stem=echo, on_peer=chatter) for _ in range(7)]
    hub = (await Watched.start(bench, outbound=4)).node  # With sources of its own, it takes no offers from home.
    first_hop = ("--first-hop", league[0].address)
    sender = await bench.node(*(flag for peer in [*league, hub] for flag in ("--connect", peer.address)), *first_hop)
    await asyncio.sleep(3)  # Past the catch-up of a new link.
    batches = [[wallet.pay(size=1000) for _ in range(40)] for wallet in payers(50)]
    await asyncio.gather(*(bench.pay(sender, *batch) for batch in batches))
    await hub.holds(id_of(raw) for batch in batches for raw in batch)


async def test_what_comes_just_before_a_pause_is_delivered_once(bench):
    watched, payments = await Watched.start(bench), [wallet.pay() for wallet in payers()]
    await watched.push(payments)
    watched.node.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(3.5)
    watched.node.process.send_signal(signal.SIGCONT)
    await watched.node.holds(map(id_of, payments))
    await asyncio.sleep(1)
    assert len(await watched.node.api.ids()) == len(payments)
    assert not any(peer.dropped for peer in watched.peers), "its own stall is not its peers' silence"


@pytest.mark.parametrize("silent, seconds", [(4, 5), (5, 2.8), (8, 5)])
async def test_silent_peers_are_dropped_early_only_if_they_are_most_but_not_all(bench, silent, seconds):
    watched = await Watched.start(bench)
    watched.stranger.close()
    for peer in watched.peers[:silent]:
        peer.fall_silent()
    start = time.time()
    await until(lambda: any(peer.dropped for peer in watched.peers), seconds + 1.5, "a link to end")

    def counts_as_silent_after(peer):
        """docs/behaviour.md: "For a peer whose answer is 0.6 s late, 2 s of silence is enough." """
        asked = [at - start for at, kind, _ in peer.heard if kind == wire.GET_TALLY and at > start]
        return min([seconds, *(max(2, at + 0.6) for at in asked)])

    earliest = max(map(counts_as_silent_after, watched.peers[:silent])) if seconds < 5 else seconds
    assert time.time() - start > earliest - 0.1
    await until(lambda: all(peer.dropped for peer in watched.peers[:silent]), 1, "the other silent links to end")
    assert not any(peer.dropped for peer in watched.peers[silent:])
