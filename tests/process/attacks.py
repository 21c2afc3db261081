"""Strangers who speak the wire protocol well and use it against a node. All of it stays on loopback.

An attack has a `step`, which `running` calls again and again on a thread, and a `close`. Each link comes from
an address of its own, so a limit on the links from one address stops none of them.
"""

import os
import queue
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

from payments import Wallet, tx_id
from raw_peer import DIGESTS, FULL, NEXT_PAGE, OFFER, REQUEST, SUBSCRIBE, SUMMARY, GET_SUMMARY
from raw_peer import RawPeer, named_in, offer
from siege import stranger_host

ALL_SLICES = 2**32 - 1


def full_id(transaction):
    return bytes.fromhex(tx_id(transaction))


def short_id(transaction):
    return full_id(transaction)[:4]


def stranger(node, offered_slices=0):
    """A new link that claims to be a public node."""
    peer = RawPeer(node, stranger_host(), listens=True)
    peer.send(SUBSCRIBE + struct.pack("<IIBB", 0, offered_slices, 0, 0))
    return peer


@contextmanager
def running(attack):
    """An attack that raises fails the test, so that none passes because its attacker died."""
    stop = threading.Event()

    def loop():
        while not stop.wait(0.002):
            attack.step()

    with closing(attack), ThreadPoolExecutor(1) as thread:
        looping = thread.submit(loop)
        try:
            yield attack
        finally:
            stop.set()
            looping.result()


class Censor:
    """Offers ids and never delivers. Before a request times out, it hangs up and offers the ids on a new link.

    It starts with the ids of `known`, and adds any that a node offers it.
    """

    HANG_UP_AFTER = 0.45

    def __init__(self, nodes, known=()):
        self.targets = set(map(short_id, known))
        self.listeners = [stranger(node, ALL_SLICES) for node in nodes]
        self.decoys, self.hang_up_at = {}, dict.fromkeys(nodes, 0)
        self.asked = {node: frozenset() for node in nodes}

    def was_asked_for(self, transaction):
        return any(short_id(transaction) in asked for asked in self.asked.values())

    def step(self):
        offers = [message for link in self.listeners for message in link.poll() if message[:1] == OFFER]
        news = {short for message in offers for short in named_in(message)[0]} - self.targets
        self.targets |= news
        for node, due in self.hang_up_at.items():
            if time.monotonic() >= due:
                self.replace_decoy(node)
            elif news:
                self.decoys[node].send(offer(news))
            for message in self.decoys[node].poll():
                if message[:1] == REQUEST:
                    self.asked[node] |= set(named_in(message)[0])

    def replace_decoy(self, node):
        successor = stranger(node)
        if node in self.decoys:
            self.decoys[node].socket.close()
        if self.targets:
            successor.send(offer(self.targets))
        self.decoys[node], self.hang_up_at[node] = successor, time.monotonic() + self.HANG_UP_AFTER

    def close(self):
        for link in [*self.listeners, *self.decoys.values()]:
            link.socket.close()


class ParkedOffers:
    """Sends 256 KiB of offers on each of 110 links, all of one missing short id. Then it only keeps them open."""

    def __init__(self, node):
        self.node, self.links, self.parked = node, [], 0
        self.missing = os.urandom(4)

    def done(self):
        return self.parked == 110

    def step(self):
        # A node may hang up on this.
        if not self.done():
            self.links.append(link := stranger(self.node, offered_slices=1))
            with suppress(ConnectionError):
                for _ in range(16):
                    link.send(offer([self.missing] * 4096, [self.missing + os.urandom(28) for _ in range(4)]))
            self.parked += 1
        for link in self.links:
            with suppress(ConnectionError):
                link.poll()
        time.sleep(0.1 if self.done() else 0)

    def close(self):
        for link in self.links:
            link.socket.close()


class FalseBacklog:
    """Claims that the node is behind. It serves 300 valid payments as catch-up, then one more in each page."""

    PAGE_EVERY = 0.2
    PAGE_WITH_MORE = 2

    def __init__(self, node):
        self.wallet, self.bodies = Wallet(), {}
        self.backlog = self.wallet.pay_many(300)
        self.pages = queue.SimpleQueue()  # these go before the payments that it makes up
        self.pages.put(self.backlog)
        self.page_wanted, self.page_at = False, 0
        self.link = stranger(node)

    def step(self):
        for message in self.link.poll():
            if message[:1] == GET_SUMMARY:
                self.link.send(SUMMARY + b"\1" + struct.pack("<IIQ", int(time.time() // 60) + 20, 1, 1))
            elif message[:1] in (DIGESTS, NEXT_PAGE):
                self.page_wanted = True
            elif message[:1] == REQUEST:
                self.link.fluff([self.bodies[wanted] for wanted in named_in(message)[1]])
        if self.page_wanted and time.monotonic() >= self.page_at:
            page = [self.wallet.pay()] if self.pages.empty() else self.pages.get()
            self.bodies |= {full_id(payment): payment for payment in page}
            self.link.send(offer(ids=list(map(full_id, page)), kind=self.PAGE_WITH_MORE))
            self.page_wanted, self.page_at = False, time.monotonic() + self.PAGE_EVERY

    def close(self):
        self.link.socket.close()


class HollowPeer:
    """Poses as a public node for one node to dial. It takes all that it is sent, and holds nothing."""

    def __init__(self):
        self.listener = socket.create_server((stranger_host(), 0))
        self.listener.setblocking(False)
        self.listen = "%s:%d" % self.listener.getsockname()
        self.link, self.to_send, self.summaries = None, queue.SimpleQueue(), threading.Semaphore(0)

    def claim_full(self, full):
        """Returns once the node has read the claim, which it has when it answers a later survey."""
        self.to_send.put(FULL + bytes([full]))
        self.to_send.put(GET_SUMMARY)
        assert self.summaries.acquire(timeout=30)

    def step(self):
        with suppress(BlockingIOError):
            self.link = self.link or RawPeer.accept(self.listener)
        if not self.link:
            return
        while not self.to_send.empty():
            self.link.send(self.to_send.get())
        for message in self.link.poll():
            if message[:1] == GET_SUMMARY:
                self.link.send(SUMMARY + b"\0")
            elif message[:1] == SUMMARY:
                self.summaries.release()

    def close(self):
        self.listener.close()
        if self.link:
            self.link.socket.close()
