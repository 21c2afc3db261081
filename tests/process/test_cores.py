"""Real nodes that are busy enough to check signatures and to seal frames on other threads. `make test-races` runs these under the thread sanitizer."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from nodes import wait_for
from payments import Wallet, ids, tx_id
from raw_peer import RawPeer, hangs_up
from test_batches import accept, submit

WORKERS = ["--signature-threads", 3]
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493


def workers_of(node):
    return sum((task / "comm").read_text() == "worker\n" for task in Path(f"/proc/{node.process.pid}/task").iterdir())


def forgeries():
    """Libsodium refuses them all. The last two satisfy the signature's equation, so a laxer check would pass them."""
    payment = Wallet().pay()
    large_scalar = (int.from_bytes(payment[-32:], "little") + GROUP_ORDER).to_bytes(32, "little")
    identity = bytes([1]) + bytes(31)
    return [
        payment[:-65] + bytes([payment[-65] ^ 1]) + payment[-64:],
        payment[:-32] + large_scalar,
        payment[:5] + identity + payment[37:-64] + identity + bytes(32),
    ]


def test_a_busy_node_takes_every_genuine_payment_once_and_no_forgery(network):
    hub = network.public(flags=WORKERS)
    home = network.home(hub, flags=WORKERS).wait_ready()
    pushed, batched, single = Wallet().pay_many(4000), Wallet().pay_many(1500), Wallet().pay_many(200)

    def push_all():
        peer = RawPeer(hub)
        peer.fluff(pushed)
        return peer

    def forge(forgery):
        peer = RawPeer(hub)
        with peer.socket, suppress(ConnectionError):
            peer.fluff([*pushed[:500], forgery, *Wallet().pay_many(20)])
            hangs_up(peer.socket)

    with ThreadPoolExecutor(8) as threads:
        jobs = [threads.submit(push_all) for _ in range(2)]
        jobs += [threads.submit(forge, forgery) for forgery in forgeries()]
        jobs += [threads.submit(accept, hub, batched[first::2]) for first in range(2)]
        jobs += [threads.submit(accept, home, single)]
        still_linked = [job.result() for job in jobs]
    everything = pushed + batched + single
    for node in hub, home, network.home(hub, flags=WORKERS):
        node.wait_holds(everything)
        assert node.pool_ids() == ids(everything)
    assert 0 < workers_of(hub) <= 3
    del still_linked


def test_a_batch_that_workers_check_gets_libsodiums_verdicts_in_order(network):
    node = network.public(flags=WORKERS)
    forged = forgeries() * 30

    def check(genuine):
        batch = genuine[:600] + [payment for pair in zip(genuine[600:], forged) for payment in pair] + genuine[690:]
        expected = ["bad-signature" if payment in forged else tx_id(payment) for payment in batch]
        # A loaded machine may miss the second that a batch has.
        wait_for(lambda: [result.get("id") or result["code"] for result in submit(node, batch)] == expected, "the verdicts")

    # Checked eight at once, one batch alone is a light load.
    with ThreadPoolExecutor(3) as threads:
        list(threads.map(check, [Wallet().pay_many(900) for _ in range(3)]))
    assert workers_of(node) > 0


def test_a_node_stops_cleanly_while_its_workers_are_busy(network):
    node = network.public(flags=WORKERS)
    peer = RawPeer(node)
    payments = Wallet().pay_many(5000)
    with ThreadPoolExecutor(1) as threads, peer.socket:
        threads.submit(peer.fluff, payments)
        wait_for(lambda: workers_of(node) > 0, "a worker")
        node.stop()


def test_a_node_with_little_to_check_starts_no_worker(pair, wallet):
    hub, home = pair
    hub.wait_holds(home.accept(wallet.pay_many(10)))
    assert workers_of(hub) == workers_of(home) == 0
