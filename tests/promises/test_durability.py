"""Promise 1, and disk trouble, one step at a time."""

import asyncio
import collections
import signal
import time

import pytest

from . import wire
from .node import until
from .wallet import id_of


async def test_what_was_acknowledged_just_before_a_power_loss_is_relayed_after_it(bench, wallet):
    hub = await bench.node(public=True)
    home, ids = await bench.node(), []
    for _ in range(10):
        ids += await bench.pay(home, wallet.pay())
        home.kill()
        home.disk.lose_power()
        await home.start()
    home.kill()
    home.flags += ["--connect", hub.address]
    await home.start()
    await hub.holds(ids)


async def test_a_stalled_disk_brings_a_refusal_within_a_second_and_a_retry_is_safe(bench, wallet):
    hub, home = await bench.pair()
    raw = wallet.pay()
    home.disk.set_trouble("stall")
    for _ in range(2):
        start = time.monotonic()
        answer = await home.api.submit(raw)
        assert time.monotonic() - start < 1
        assert answer.outcome == (503, "queue-full") and int(answer.headers["retry-after"]) > 0
    home.disk.set_trouble(None)
    ids = await bench.pay(home, raw)
    await hub.holds(ids)
    assert await hub.api.ids() == ids


async def test_only_synced_entries_show(bench, wallet):
    hub, home = await bench.pair()
    hub.disk.set_trouble("stall")
    ids = await bench.pay(home, wallet.pay())
    await home.holds(ids)
    await asyncio.sleep(0.5)
    assert await hub.api.page() == []
    hub.disk.set_trouble(None)
    await hub.holds(ids)


async def test_after_a_failed_sync_wallets_are_refused_and_the_node_stops(bench, wallet):
    node = await bench.node()
    (kept,) = await bench.pay(node, wallet.pay())
    for trouble in ("fail", None):  # A later sync that succeeds says nothing of the pages that were lost.
        node.disk.set_trouble(trouble)
        answer = await node.api.submit(wallet.pay())
        assert answer.outcome == (503, "disk-failed") and "retry-after" in answer.headers
    assert await node.exit_status(15) == 1
    node.kill()
    node.disk.lose_power()
    await node.start()
    assert (await node.api.transaction(kept)).json["state"] == "relaying"


async def test_a_signal_lets_waiting_wallets_have_their_answer(bench, wallet):
    node = await bench.node()
    node.disk.set_trouble("stall")
    waiting = asyncio.create_task(bench.pay(node, wallet.pay()))
    await asyncio.sleep(0.2)
    node.process.send_signal(signal.SIGTERM)
    await asyncio.sleep(0.1)
    node.disk.set_trouble(None)
    await waiting
    assert await node.exit_status() == 0


async def test_hostile_echoes_and_a_power_loss_do_not_end_the_relaying(bench, wallet):
    def echo(_, bodies):
        for peer in (peer for listener in league for peer in listener.peers):
            peer.subscribe(push=wire.ALL_SLICES)
            peer.push(bodies)
            peer.offer(bodies)

    league = [await bench.listener(on_stem=echo) for _ in range(7)]
    hub = await bench.node(public=True)
    hub.process.send_signal(signal.SIGSTOP)
    home = await bench.node(*(flag for peer in [*league, hub] for flag in ("--connect", peer.address)))
    ids = await bench.pay(home, *(wallet.pay() for _ in range(20)))
    await home.holds(ids)
    home.kill()
    home.disk.lose_power()
    hub.process.send_signal(signal.SIGCONT)
    assert await hub.api.ids() == []
    await home.start()
    await hub.holds(ids)


@pytest.mark.parametrize("stem_to_echo, delay", [(1, 0), (2, 1.6)], ids=["at once", "at the last moment"])
async def test_one_honest_peer_is_enough_against_seven_that_swallow_and_echo(bench, wallet, stem_to_echo, delay):
    swallowed = collections.Counter()

    def echo(peer, bodies):
        swallowed.update(bodies)
        if due := [raw for raw in bodies if swallowed[raw] == stem_to_echo]:
            asyncio.get_running_loop().call_later(delay, lambda: (peer.push(due), peer.offer(due)))

    league = [await bench.listener(on_stem=echo) for _ in range(7)]
    hub = await bench.node(public=True)
    home = await bench.node(*(flag for peer in [*league, hub] for flag in ("--connect", peer.address)))
    await until(lambda: all(listener.peers for listener in league))
    await asyncio.sleep(3)  # Past the catch-up of a new link, which would hand everything over by itself.
    outgoing, incoming = [wallet.pay() for _ in range(40)], [wallet.pay() for _ in range(40)]
    await bench.pay(home, *outgoing)
    (await bench.peer(hub, listens=True)).offer(incoming)
    await asyncio.gather(*(node.holds(map(id_of, outgoing + incoming)) for node in (hub, home)))
