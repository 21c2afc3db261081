"""A peer on the wire that remembers all that it hears, claims an empty pool, and passes nothing on."""

import asyncio
import time

from . import wire
from .api import BROKEN
from .node import until
from .wallet import id_of


class Peer:
    salt = 0x1122334455667788
    keep_alive_seconds = 1
    silent = False
    features = 0
    denies = True  # It ends each answer, which denies that it has any more. Otherwise it leaves the node waiting.

    def __init__(self, link, listens=False, on_stem=None):
        self.link, self.listens, self.on_stem = link, listens, on_stem
        self.heard = []  # (time, kind, fields)
        self.garbled = None
        self.shown = {}  # What it has offered and will hand over, by short id.
        self.send(wire.HELLO, listens, self.salt, self.features)
        self._listening = asyncio.create_task(self._listen())
        self._keeping_alive = asyncio.create_task(self._keep_alive())

    @classmethod
    async def dial(cls, address, **options):
        return cls(await wire.Link.dial(address), **options)

    @property
    def dropped(self):
        return self._listening.done()

    def close(self):
        self._listening.cancel()

    def fall_silent(self):
        self.send(wire.KEEP_ALIVE)
        self.silent = True

    def send(self, kind, *fields):
        if not self.silent:
            self.link.send_bytes(wire.encode(kind, *fields))

    @property
    def nodes_salt(self):
        return self.messages(wire.HELLO)[0][1]

    def subscribe(self, push=0, offer=0):
        self.send(wire.SUBSCRIBE, push, offer)

    def stem(self, bodies, hops=1):
        self.send(wire.STEM, hops, bodies)

    def push(self, bodies):
        self.send(wire.BODIES, wire.ENDS_NOTHING, bodies)

    def offer(self, bodies):
        """Names them in both ways. A node heeds offers if it has subscribed, and inventories if it is public."""
        ids = sorted(map(id_of, bodies))
        self.shown |= {wire.short_id(id_of(raw)): raw for raw in bodies}
        self.send(wire.OFFER, [wire.short_id(tx) for tx in ids])
        self.send(wire.INVENTORY, wire.UNASKED, [wire.long_id(tx, self.nodes_salt) for tx in ids])

    def messages(self, wanted):
        return [fields for _, kind, fields in self.heard if kind == wanted]

    def ids_in(self, kind):
        return [id_of(raw) for _, bodies in self.messages(kind) for raw in bodies]

    def offered(self):
        return [short for (shorts,) in self.messages(wire.OFFER) for short in shorts]

    async def ask(self, answer_kind, kind, *fields):
        before = len(self.messages(answer_kind))
        self.send(kind, *fields)
        return (await until(lambda: self.messages(answer_kind)[before:], 10, f"message {answer_kind}"))[0]

    async def whole_tally(self):
        """Its answer also shows that the node has read all that was sent before."""
        return await self.ask(wire.TALLY, wire.GET_TALLY, True, [])

    async def _keep_alive(self):
        while True:
            await asyncio.sleep(self.keep_alive_seconds)
            self.send(wire.KEEP_ALIVE)

    async def _listen(self):
        try:
            while True:
                kind, fields = await self.link.receive()
                self.heard.append((time.time(), kind, fields))
                self._answer(kind, fields)
        except BROKEN:
            pass
        except Exception as error:  # Whatever else goes wrong, the node sent what the page does not describe.
            self.garbled = repr(error)
        finally:
            self._keeping_alive.cancel()
            self.link.writer.close()

    def _answer(self, kind, fields):
        if kind == wire.GET_TALLY:
            self.send(wire.TALLY, [], [])
        elif kind == wire.STEM and self.on_stem:
            self.on_stem(self, fields[1])
        elif kind == wire.REQUEST:
            backlog, shorts = fields
            for short in set(shorts) & self.shown.keys():
                self.push([self.shown[short]])
            if self.denies:
                self.send(wire.BODIES, wire.ENDS_BACKLOG_REQUEST if backlog else wire.ENDS_FRESH_REQUEST, [])


async def visit(address, wanted, listening_at=None):
    """Introduces itself to a node, and returns the addresses that it is told."""
    link = await wire.Link.dial(address)
    own = wire.address(listening_at) if listening_at else wire.NOWHERE
    link.send_bytes(wire.encode(wire.INTRODUCE, wire.VISIT, wanted, own))
    kind, fields = await link.receive()
    link.writer.close()
    assert (kind, fields[0]) == (wire.ADDRESSES, wire.GOODBYE)
    return fields[1]


class Listener:
    """A public address at which each dialler meets a `Peer`. One that is `discoverable` expects an introduction."""

    def __init__(self, on_stem=None, on_peer=None, discoverable=False, make_peer=None):
        self.on_stem, self.on_peer, self.discoverable = on_stem, on_peer, discoverable
        self.make_peer = make_peer or (lambda link: Peer(link, listens=True, on_stem=self.on_stem))
        self.peers = []
        self.address = self._server = None

    async def start(self):
        self._server = await asyncio.start_server(self._accept, "127.0.0.1")
        self.address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        return self

    def close(self):
        self._server.close()
        for peer in self.peers:
            peer.close()

    def stems(self):
        return [tx for peer in self.peers for tx in peer.ids_in(wire.STEM)]

    async def _accept(self, reader, writer):
        try:
            link = await wire.Link(reader, writer).shake_hands(dialled=False)
            if self.discoverable:
                _, (purpose, *_) = await link.receive()
                answer = wire.GOODBYE if purpose == wire.VISIT else wire.WELCOME
                link.send_bytes(wire.encode(wire.ADDRESSES, answer, []))
                if purpose == wire.VISIT:
                    writer.close()
                    return
        except BROKEN:
            writer.close()
            return
        self.peers.append(self.make_peer(link))
        if self.on_peer:
            self.on_peer(self.peers[-1])
