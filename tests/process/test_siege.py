"""A public node under attack keeps its promises. It is as large as the machine allows; `pytest -s` shows figures.

LARKSPUR_SIEGE=full is 100 flooders, 5,000 idle or slow connections and 400 honest payments a second for 30 s.
"""

import os
import resource
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import ROOT, wait_for
from payments import ids
from raw_peer import RawPeer, hangs_up, plant
from siege import diets, siege

MOST_MIB = 200


def sizes():
    """Flooders, idlers, attacking processes, payments a second, and seconds."""
    # The full siege has 100 flooders and 5,000 idlers, at the usual rate of payments. What more it catches was not
    # measured. Off, since it needs a large machine. Turn it on after a change to budgets or slots. journal/budgets.md
    if os.environ.get("LARKSPUR_SIEGE") == "full":
        return 100, 5000, 8, 400, 30
    cores = int(subprocess.check_output(ROOT / "scripts" / "count-jobs"))
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    return min(100, 13 * cores), min(5000, 500 * cores, descriptors // 2), min(4, cores // 4 + 1), 100, 12


def links(node):
    """An inbound link that was dropped and made again has another port."""
    return {address for address in node.peers() if address.startswith("127.0.0.1:")}


def pay_steadily(node, batches):
    """A batch a second. Returns when each payment was sent, which is before its promise begins."""
    sent, started = {}, time.monotonic()
    for second, batch in enumerate(batches):
        time.sleep(max(0, started + second - time.monotonic()))
        sent |= dict.fromkeys(ids(batch), time.time())
        node.accept(batch)
    return sent


def test_honest_peers_keep_their_links_and_the_promise_while_strangers_flood_and_idle(network, wallet):
    flooders, idlers, processes, rate, seconds = sizes()
    upstream = network.public()
    victim = network.public(upstream)
    homes = [network.home(victim).wait_ready() for _ in range(2)]  # they have no way round it
    held = plant(victim, wallet.pay_many(2000))
    senders = [upstream, victim, *homes]
    batches = [[wallet.pay_many(rate // len(senders)) for _ in range(seconds)] for _ in senders]
    links_before, cpu_before, started = links(upstream) | links(victim), victim.cpu_seconds(), time.time()

    with siege(victim, diets(held), flooders, idlers, processes) as counts, ThreadPoolExecutor() as threads:
        wait_for(lambda: counts["links"].value >= flooders and counts["idlers"].value >= idlers, "the siege")
        paying = [threads.submit(pay_steadily, *work) for work in zip(senders, batches)]
        newcomer, mib = network.home(victim), 0
        while not all(work.done() for work in paying):
            mib = max(mib, victim.private_mib())
            time.sleep(0.2)
        sent = {payment: at for work in paying for payment, at in work.result().items()}
        everything = [payment for batch in sum(batches, []) for payment in batch]
        for node in [*senders, newcomer]:
            node.wait_holds(everything)
        busy = (victim.cpu_seconds() - cpu_before) / (time.time() - started)
        assert links_before <= links(upstream) | links(victim)

    waits = sorted(e["at_ms"] / 1e3 - sent[e["id"]] for node in senders for e in node.pool() if e["id"] in sent)
    print(
        f"\n{flooders} flooders: {counts['links'].value:,} links, {counts['bytes'].value / 1e6:,.0f} MB;",
        f"{idlers} idlers: {counts['idlers'].value:,} connections. {len(sent):,} payments:",
        f"p50 {waits[len(waits) // 2]:.2f} s, max {waits[-1]:.2f} s. The node: {mib:.0f} MiB, {busy:.0%} of a core.",
    )
    assert waits[-1] < 10
    assert mib < MOST_MIB or victim.is_sanitized()
    assert len(victim.log.read_text().splitlines()) < 10


def test_strangers_cannot_fill_the_log_even_at_debug_level(network):
    node = network.public(env={"SPDLOG_LEVEL": "debug"})
    for _ in range(300):
        with RawPeer(node).socket as sock:
            sock.sendall(os.urandom(100))
        assert node.request("GET", "/nothing").status == 404
    assert 30 <= len(node.log.read_text().splitlines()) < 40


def test_frames_that_never_end_cost_little_and_not_for_long(lone):
    before = lone.private_mib()
    peers = [RawPeer(lone) for _ in range(100)]
    for peer in peers:
        peer.socket.sendall(b"\xff\xff" + bytes(65_534))
    time.sleep(1)
    assert lone.private_mib() - before < 10 or lone.is_sanitized()
    for peer in peers:
        with peer.socket:
            assert hangs_up(peer.socket)
