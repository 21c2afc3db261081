"""Strangers who speak the wire protocol well and use it against a node. All of it stays on loopback.

An attack has a `step`, which `running` calls again and again on a thread, and a `close`. Each link comes from
an address of its own, so a limit on the links from one address stops none of them.
"""

import os
import queue
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

from payments import Wallet, tx_id
from raw_peer import ALL_SLICES, BODIES, EMPTY_TALLY, GET_TALLY, GET_WHOLE_TALLY, ITEMIZE, PAGE, REQUEST, RESYNC_HINT
from raw_peer import STATUS, SUBSCRIBE, TALLY, RawPeer, bodies, carried_in, false_tally, inventory, named_in, offer
from raw_peer import subscribe
from siege import stranger_host


def full_id(transaction):
    return bytes.fromhex(tx_id(transaction))


def short_id(transaction):
    return full_id(transaction)[:4]


def stranger(node, pushed=0):
    """A new link that claims to be a public node."""
    peer = RawPeer(node, stranger_host(), listens=True)
    peer.send(subscribe(pushed))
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
    """Names ids and never delivers. Before a request times out, it hangs up and names the ids on a new link.

    It starts with the ids of `known`, and adds any that a node pushes to it. It names them in inventories,
    which a node acts on at once, and from any peer.
    """

    HANG_UP_AFTER = 0.25

    def __init__(self, nodes, known=()):
        self.targets = set(map(full_id, known))
        self.listeners = [stranger(node, ALL_SLICES) for node in nodes]
        self.decoys, self.named, self.hang_up_at = {}, {}, dict.fromkeys(nodes, 0)
        self.asked = {node: frozenset() for node in nodes}

    def was_asked_for(self, transaction):
        return any(short_id(transaction) in asked for asked in self.asked.values())

    def step(self):
        pushes = [message for link in self.listeners for message in link.poll() if message[:1] == BODIES]
        self.targets |= {full_id(payment) for message in pushes for payment in carried_in(message)}
        for node, due in self.hang_up_at.items():
            if time.monotonic() >= due:
                self.replace_decoy(node)
            decoy = self.decoys[node]
            for message in decoy.poll():
                if message[:1] == REQUEST:
                    self.asked[node] |= set(named_in(message))
            if decoy.nodes_salt is not None and (news := self.targets - self.named[node]):
                decoy.send(inventory(map(decoy.long_id, news)))
                self.named[node] |= news

    def replace_decoy(self, node):
        successor = stranger(node)
        if node in self.decoys:
            self.decoys[node].socket.close()
        self.decoys[node], self.named[node] = successor, set()
        self.hang_up_at[node] = time.monotonic() + self.HANG_UP_AFTER

    def close(self):
        for link in [*self.listeners, *self.decoys.values()]:
            link.socket.close()


class ParkedOffers:
    """Sends 768 KiB of offers and inventories on each of 110 links, all of one missing short id. Then it only keeps
    them open."""

    def __init__(self, node):
        self.missing, self.parked = os.urandom(4), 0
        self.links = [stranger(node) for _ in range(110)]

    def done(self):
        return self.parked == len(self.links)

    def step(self):
        for link in self.links:
            with suppress(ConnectionError):  # a node may hang up on this
                if any(message[:1] == SUBSCRIBE for message in link.poll()):  # until then, offers are ignored
                    self.park(link)
        time.sleep(0.1 if self.done() else 0)

    def park(self, link):
        self.parked += not self.done()
        for _ in range(16):
            link.send(offer([self.missing] * 4096))
            link.send(inventory([self.missing + os.urandom(4)] * 4096))

    def close(self):
        for link in self.links:
            link.socket.close()


class FalseBacklog:
    """Claims that the node is behind. It serves 300 valid payments as catch-up, then one more in each page.

    It pads each page with ids of nothing, so that the node takes all that it lists for a backlog.
    """

    PAGE_EVERY, PADDING = 0.2, 200

    def __init__(self, node):
        self.wallet, self.bodies = Wallet(), {}
        self.backlog = self.wallet.pay_many(300)
        self.pages = queue.SimpleQueue()  # these go before the payments that it makes up
        self.pages.put(self.backlog)
        self.page_wanted, self.page_at = False, 0
        self.link = stranger(node)
        self.link.send(RESYNC_HINT)

    def step(self):
        for message in self.link.poll():
            if message[:1] == GET_TALLY:
                self.link.send(false_tally([int(time.time() // 60) + 20]))
            elif message[:1] == ITEMIZE:
                self.page_wanted = True
            elif message[:1] == REQUEST:
                self.link.fluff([self.bodies[wanted] for wanted in named_in(message) if wanted in self.bodies])
                self.link.send(bodies([], answering=message))
        if self.page_wanted and time.monotonic() >= self.page_at:
            page = [self.wallet.pay()] if self.pages.empty() else self.pages.get()
            self.bodies |= {short_id(payment): payment for payment in page}
            padding = [os.urandom(8) for _ in range(self.PADDING)]
            self.link.send(inventory([*map(self.link.long_id, map(full_id, page)), *padding], PAGE))
            self.page_wanted, self.page_at = False, time.monotonic() + self.PAGE_EVERY

    def close(self):
        self.link.socket.close()


class HollowPeer:
    """Poses as a public node for one node to dial. It takes all that it is sent, and holds nothing."""

    def __init__(self):
        self.listener = socket.create_server((stranger_host(), 0))
        self.listener.setblocking(False)
        self.listen = "%s:%d" % self.listener.getsockname()
        self.link, self.to_send, self.tallies = None, queue.SimpleQueue(), threading.Semaphore(0)

    def claim_full(self, full):
        """Returns once the node has read the claim, which it has when it answers a later question."""
        self.to_send.put(STATUS + bytes([full, 0]))
        self.to_send.put(GET_WHOLE_TALLY)
        assert self.tallies.acquire(timeout=30)

    def step(self):
        with suppress(BlockingIOError):
            self.link = self.link or RawPeer.accept(self.listener)
        if not self.link:
            return
        while not self.to_send.empty():
            self.link.send(self.to_send.get())
        for message in self.link.poll():
            if message[:1] == GET_TALLY:
                self.link.send(EMPTY_TALLY)
            elif message[:1] == TALLY:
                self.tallies.release()

    def close(self):
        self.listener.close()
        if self.link:
            self.link.socket.close()
