"""A public node takes payments from visitors, all of whom may share one Tor exit's address with its enemies."""

import itertools
import multiprocessing
import os
import select
import time
from collections import deque
from contextlib import contextmanager, suppress

from nodes import connect, wait_for
from payments import tx_id
from raw_peer import HELLO, RawPeer, hangs_up, plant, stem
from siege import attacking

EXIT, ELSEWHERE = "127.0.0.9", "127.0.0.10"
JUST_VISITING, GOODBYE = bytes([13]) + bytes(21), bytes([14, 0, 0])
NONSENSE = HELLO


class Visitor(RawPeer):
    def __init__(self, node, from_host=EXIT):
        self.greeted = False
        super().__init__(node, from_host)

    def send(self, message):
        """It leaves out the hello that asks for a slot, and sends no keep-alives."""
        if self.greeted:
            super().send(message)
        self.greeted, self.sent_at = True, float("inf")

    def say(self, *messages):
        """Returns whether the node heard it out."""
        with self.socket, suppress(ConnectionError):
            for message in *messages, JUST_VISITING:
                self.send(message)
            while select.select([self.socket], [], [], 30)[0]:
                if answers := self.poll():
                    return answers == [GOODBYE]
        return False


def forged(wallet):
    return wallet.pay()[:-64] + wallet.pay()[-64:]


def test_a_full_node_takes_a_visitors_payments_and_keeps_its_peers(network, wallet):
    hub = network.public(flags=["--max-inbound", 2])
    homes = [network.home(hub).wait_ready() for _ in range(2)]
    peers, payments = hub.peers(), wallet.pay_many(100)
    assert Visitor(hub).say(stem(payments, hops=0))
    for home in homes:
        home.wait_holds(payments)
    assert hub.peers() == peers


def test_neither_a_bad_visitor_nor_a_banned_peer_locks_out_the_next_visitor_from_its_address(lone, wallet):
    for message in stem([forged(wallet)]), NONSENSE:
        assert not Visitor(lone).say(message)
    with (peer := RawPeer(lone, EXIT)).socket:
        wait_for(lambda: peer.poll() and lone.peers(), "a slot, since visits ban nobody")
        peer.send(NONSENSE)
        assert hangs_up(peer.socket)
    with (banned := RawPeer(lone, EXIT)).socket:
        assert hangs_up(banned.socket) and not lone.peers()

    payment = wallet.pay()
    assert Visitor(lone).say(stem([payment]))
    lone.wait_holds([payment])


def visit_badly(node, speeches, count):
    for speech in itertools.cycle(speeches):
        with suppress(OSError, AssertionError):
            Visitor(node).say(*speech)
            count.value += 1


def loiter(node, host, most, count):
    """Keeps opening connections that say nothing, half of them not even a greeting."""
    held = deque()
    for greets in itertools.cycle([True, False]):
        with suppress(OSError, AssertionError):
            held.append(Visitor(node, host).socket if greets else connect(node.listen, host))
            count.value += 1
        if len(held) > most:
            held.popleft().close()


@contextmanager
def flood_of_visits(node, wallet):
    """The exit's loiterers fill most of the node's tables, and those from elsewhere overfill them."""
    held = plant(node, wallet.pay_many(200))
    speeches = [[stem([forged(wallet)])], [os.urandom(60_000)], [stem(held)] * 5, [stem(wallet.pay_many(200, minutes=-5))]]
    fork = multiprocessing.get_context("fork")
    count = fork.RawValue("q")
    work = [(visit_badly, speeches), (loiter, EXIT, 150), (loiter, ELSEWHERE, 900)]
    with attacking([fork.Process(target=target, args=(node, *more, count)) for target, *more in work]):
        wait_for(lambda: count.value > 2000, "the flood")
        yield count


def test_slow_visitors_peers_and_wallets_are_all_served_during_a_flood_of_visits(network, wallet):
    hub = network.public()
    home = network.home(hub).wait_ready()
    peers, waits, acknowledgements, started = hub.peers(), [], [], time.monotonic()
    with flood_of_visits(hub, wallet) as count:
        for _ in range(5):
            visitor, payment = Visitor(hub), wallet.pay()
            time.sleep(0.5)  # a round trip through Tor
            sent = time.monotonic()
            assert visitor.say(stem([payment]))
            wait_for(lambda: home.state(payment) == "seen", f"{tx_id(payment)} to reach the home node")
            waits.append(time.monotonic() - sent)
            hub.wait_holds(home.accept(wallet.pay_many(20)))
            own, sent = wallet.pay_many(20), time.monotonic()
            hub.accept(own)
            acknowledgements.append(time.monotonic() - sent)
            home.wait_holds(own)
        print(
            f"\n{count.value / (time.monotonic() - started):,.0f} bad connections a second. At worst a good one's payment took",
            f"{max(waits):.2f} s to reach a peer, and 20 wallets {max(acknowledgements):.2f} s to be answered.",
        )
    assert hub.peers() == peers
    assert len(hub.log.read_text().splitlines()) < 10
