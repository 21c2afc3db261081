"""Hostile public nodes in league. They swallow every stem and show it as fluff to its sender alone, withhold all
else, send junk and repeats, and note what honest nodes forward to them."""

import asyncio
import collections
import contextlib

from . import wire
from .api import BROKEN
from .node import until
from .peer import Listener, Peer, visit
from .record import Forwarded
from .wallet import JUNK, Wallet, id_of

DISCOVERERS = "a node that discovered us"
CARRIERS = {wire.STEM: "stem", wire.BODIES: "body"}


class Attacker:
    def __init__(self, random):
        self.random = random
        self.wallet = Wallet("attacker")
        self.listeners = []
        self.links = collections.defaultdict(list)  # By the honest node at the other end.
        self.junk_sent = self.echoed = self.brought = 0

    async def listen_for(self, node):
        """Returns an address for that node alone, which is how the league knows whom each link leads to."""
        listener = Listener(lambda _, bodies: self._echo(node, bodies), lambda peer: self._adopt(node, peer))
        self.listeners.append(await listener.start())
        return listener.address

    async def receive_for(self, node):
        """Returns the address of a recipient that answers the node's visits, and swallows and echoes their stems."""

        async def receive(reader, writer):
            with contextlib.suppress(*BROKEN), contextlib.closing(writer):
                link = await wire.Link(reader, writer).shake_hands(dialled=False)
                while (message := await link.receive())[0] == wire.STEM:
                    _, (_, bodies) = message
                    self.brought += len(bodies)
                    self._echo(node, bodies)
                link.send_bytes(wire.encode(wire.ADDRESSES, wire.GOODBYE, []))

        self.listeners.append(await asyncio.start_server(receive, "127.0.0.1"))
        return f"127.0.0.1:{self.listeners[-1].sockets[0].getsockname()[1]}"

    async def join(self, seed):
        """Becomes a public node that the seed tells others of. It can't tell them apart, so it echoes link by link."""

        def echo(peer, bodies):
            self.echoed += len(bodies)
            peer.offer(bodies)
            peer.push(bodies)

        listener = Listener(echo, lambda peer: self._adopt(DISCOVERERS, peer), discoverable=True)
        self.listeners.append(await listener.start())
        await visit(seed, 0, listener.address)

    async def harass(self, public_nodes):
        while True:
            await asyncio.sleep(0.25)
            self._repeat_something()
            name = self.random.choice(sorted(public_nodes))
            with contextlib.suppress(*BROKEN, asyncio.TimeoutError):
                await asyncio.wait_for(self._visit(name, public_nodes[name].address), 1)

    def close(self):
        for listener in self.listeners:
            listener.close()
        for peers in self.links.values():
            for peer in peers:
                peer.close()

    def evidence(self):
        return [self._notes(node, peer) for node, peers in self.links.items() for peer in peers]

    def _adopt(self, node, peer):
        self.links[node].append(peer)
        peer.denies = self.random.random() < 0.5
        peer.subscribe(**{self.random.choice(["push", "offer"]): wire.ALL_SLICES})

    def _open_links(self, node):
        return [peer for peer in self.links[node] if peer.heard and not peer.dropped]

    def _echo(self, node, bodies):
        self.echoed += len(bodies)
        for peer in self._open_links(node):
            peer.offer(bodies)
            peer.push(bodies)

    def _repeat_something(self):
        for node in self.links:
            for peer in self._open_links(node):
                bodies = [raw for _, kind, fields in peer.heard[-20:] if kind == wire.BODIES for raw in fields[1][:1]]
                if bodies:
                    self.random.choice([peer.stem, peer.push])([self.random.choice(bodies)])

    async def _visit(self, node, address):
        if len(self._open_links(node)) < 3:
            self._adopt(node, await Peer.dial(address, on_stem=lambda _, bodies: self._echo(node, bodies)))
        raw = self.wallet.junk(self.random.choice(sorted(JUNK)))
        peer = await Peer.dial(address, listens=True)
        try:
            await until(lambda: peer.heard)
            self.random.choice([peer.stem, peer.push, peer.offer])([raw])
            self.junk_sent += 1
            await asyncio.sleep(0.2)
        finally:
            peer.close()

    @staticmethod
    def _notes(node, peer):
        notes = Forwarded(node, garbled=peer.garbled)
        if peer.listens and peer.heard:
            notes.heard = peer.heard[0][0], peer.heard[-1][0]
        for time, kind, fields in peer.heard:
            if kind in CARRIERS:
                notes.sightings += [(time, CARRIERS[kind], id_of(raw)) for raw in fields[1]]
            elif kind == wire.OFFER:
                notes.sightings += [(time, "offer", short) for short in fields[0]]
        return notes
