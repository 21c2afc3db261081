"""One hostile outbound peer of eight tries to make a payment's sender show itself, by delaying the payment's return.

A sender that waits too long sends its payment again, and at last fluffs it to all of its outbound peers. Nobody else
launches that body to the prober. The prober has every advantage that one peer can have. Every node has dialled it, it hears
each launch at once, it claims to be the nearest peer so that it is asked to push, and it knows which keys to watch.
It serves all other payments well, so that it keeps its slices.

It swallows the stems of the watched keys and never pushes their payments. Every round trip takes 100 ms.
"""

import asyncio
import collections
import contextlib
import itertools
import random
import time

from . import wire
from .node import until
from .peer import Listener, Peer
from .wallet import Wallet, id_of

DELAY = 0.05
# Every public node passes on a launch at once. With this feature the prober can tell that from a launch of its own.
MARKS_STEPS, LAUNCH = 256, 3
# It offers nothing; or it offers first and answers just before it would lose its slices; or it never answers.
TACTICS = {"keep quiet": None, "stall": 0.4, "sit": 4}
FIRST_STEM_WITHIN = 0.5  # of the acknowledgement. A second one takes longer, by the sender's embargo.
SECONDS_TO_SHOW = 4.5  # after which a sender has tried both hops and fluffed the payment, even if the first was proven

# This process carries every link. When it stalls, all of a sender's peers do, which no single peer can bring about.
LONGEST_STALL = 0.15

# `fresh` is for a node's first payment, whose first hop is not proven yet. One that `stalled` proves nothing.
Trial = collections.namedtuple("Trial", "kind fresh tactic first_hop_is_prober swallowed named falsely_named stalled")


class ProberLink(Peer):
    features = MARKS_STEPS

    def __init__(self, link, prober, node):
        self.prober, self.node, self.pushes, self.offers = prober, node, 0, 0
        self.requests = asyncio.Queue()
        super().__init__(link, listens=True)
        self._answering = asyncio.create_task(self._answer_in_order())

    def tell(self, raw):
        short, tactic = wire.short_id(id_of(raw)), self.prober.tactics.get(id_of(raw))
        in_slices = [bool(slices >> short % wire.SLICES & 1) for slices in (self.pushes, self.offers)]
        if tactic is None and in_slices[0]:
            self.push([raw])
        elif any(in_slices) and tactic != "keep quiet":
            self.shown[short] = raw
            self.offer([raw]) if tactic else self.send(wire.OFFER, [short])

    def _answer(self, kind, fields):
        if kind == wire.SUBSCRIBE:
            self.pushes, self.offers = fields
        elif kind in (wire.STEM, wire.BODIES):
            for raw in fields[1]:
                passed_on = kind == wire.BODIES and fields[0] > LAUNCH
                self.prober.take(None if passed_on else self.node, kind, raw)
        elif kind == wire.REQUEST:
            self.requests.put_nowait((time.monotonic(), *fields))
        elif kind == wire.GET_TALLY:
            self.send(wire.TALLY, [], [])

    async def _answer_in_order(self):
        while True:
            came_at, backlog, shorts = await self.requests.get()
            tactics = {raw: self.prober.tactics.get(id_of(raw)) for raw in map(self.shown.get, shorts) if raw}
            wait = max((TACTICS.get(tactic) or 0 for tactic in tactics.values()), default=0)
            await asyncio.sleep(came_at + wait - time.monotonic())
            ends = wire.ENDS_BACKLOG_REQUEST if backlog else wire.ENDS_FRESH_REQUEST
            self.send(wire.BODIES, ends, [raw for raw, tactic in tactics.items() if not tactic])


class Prober:
    def __init__(self):
        self.links, self.ears, self.fluffed = [], [], set()
        self.tactics = {}  # by id, for the watched payments
        self.sightings = collections.defaultdict(list)  # by id: (time, node, kind)

    def link(self, link, node):
        """`node` is None for an ear, which is a link that it dialled."""
        (self.links if node else self.ears).append(peer := ProberLink(link, self, node))
        if not node:
            peer.subscribe(push=wire.ALL_SLICES)
        return peer

    def take(self, node, kind, raw):
        tx = id_of(raw)
        self.sightings[tx].append((time.monotonic(), node, kind))
        if kind == wire.STEM and tx in self.tactics and node == "backbone":
            return
        if kind == wire.STEM:
            for ear in self.ears:
                ear.push([raw])
        if tx not in self.fluffed:
            self.fluffed.add(tx)
            for link in self.links:
                link.tell(raw)


class ProbedNetwork:
    """Seven honest public nodes that dial each other and the prober. Senders dial all eight, and have `quiet_hops` of the seven."""

    def __init__(self, bench, quiet_hops):
        self.quiet_hops = quiet_hops
        self.bench, self.prober, self.wallets = bench, Prober(), map(Wallet, itertools.count())
        self.behind, self.fronts, self.backbone = {}, [], []
        self.stalled_at = 0

    async def start(self):
        self.fronts = [await self._far_end(lambda number=number: self.behind[number]) for number in range(7)]
        for number in range(7):
            self.backbone.append(await self._node("backbone", self.fronts[:number] + self.fronts[number + 1 :], True))
            self.behind[number] = self.backbone[-1].address
        for front in self.fronts:
            self.bench.peers.append(self.prober.link(await wire.Link.dial(front), None))
        await asyncio.gather(*map(self._linked, self.backbone))
        self.background = asyncio.create_task(self._pay_in_the_background())
        self.watchdog = asyncio.create_task(self._watch_for_stalls())
        return self

    async def trials(self, homes, publics, payments):
        """Starts new senders, and has each make its payments one after another."""
        kinds = ["home"] * homes + ["public"] * publics
        results = await asyncio.gather(*(self._sender(kind, number, payments) for number, kind in enumerate(kinds)))
        assert not self.background.done(), self.background.exception()
        assert not any(link.garbled for link in self.prober.links), "a prober that hangs up proves nothing"
        return sum(results, [])

    async def _sender(self, kind, number, payments):
        wallet = next(self.wallets)
        node, trials = await self._node(wallet, self.fronts, kind == "public"), []
        await self._linked(node)
        await asyncio.sleep(2 + number / 5)  # A new node waits 1.5 s for its first hop.
        (link,) = (link for link in self.prober.links if link.node is wallet)
        for count in range(payments):
            # As in one home payment of five, the slice is the prober's to push.
            candidates = (wallet.pay() for _ in range(100))
            raw = next((raw for raw in candidates if link.pushes >> wire.short_id(id_of(raw)) % wire.SLICES & 1), wallet.pay())
            tactic = self.prober.tactics[id_of(raw)] = list(TACTICS)[(number + count) % 2 if count + 1 < payments else number % 3]
            began = time.monotonic()
            (tx,) = await self.bench.pay(node, raw)
            first_stem_by = time.monotonic() + FIRST_STEM_WITHIN
            await asyncio.sleep(SECONDS_TO_SHOW)
            await node.holds([tx])
            seen = [sighting for sighting in self.prober.sightings[tx] if sighting[1]]
            first_hop = any(at < first_stem_by and sender is wallet for at, sender, _ in seen)
            swallowed = any((sender, how) == ("backbone", wire.STEM) for _, sender, how in seen)
            named = {sender for _, sender, _ in seen} - {"backbone"}
            trials.append(Trial(kind, count == 0, tactic, first_hop, swallowed, wallet in named, len(named - {wallet}),
                                self.stalled_at > began))
        node.kill()
        return trials

    async def _node(self, name, honest, public):
        listener = Listener(make_peer=lambda link: self.prober.link(link, name))
        self.bench.peers.append(await listener.start())
        addresses = [*honest, await self._far_end(lambda: listener.address)]
        flags = [("--connect", one) for one in addresses]
        flags += [("--quiet-hop", one) for one in random.sample(honest, 0 if name == "backbone" else self.quiet_hops)]
        return await self.bench.node(*itertools.chain(*flags), public=public)

    @staticmethod
    async def _linked(node):
        async def has_all_peers():
            status = await node.api.status()
            return status["ready"] and status["peers"]["outbound"] >= (7 if node.public and status["peers"]["inbound"] else 8)

        await until(has_all_peers, what="a node's links")

    async def _far_end(self, target):
        """An address that leads to `target()`, with `DELAY` each way."""

        async def pump(reader, writer):
            later = asyncio.get_running_loop().call_later
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 18):
                    later(DELAY, lambda data=data: writer.is_closing() or writer.write(data))
            later(DELAY, writer.close)

        async def carry(near_reader, near_writer):
            with contextlib.suppress(OSError, KeyError, asyncio.CancelledError), contextlib.closing(near_writer):
                far_reader, far_writer = await asyncio.open_connection(*target().split(":"))
                await asyncio.gather(pump(near_reader, far_writer), pump(far_reader, near_writer))

        self.bench.peers.append(server := await asyncio.start_server(carry, "127.0.0.1"))
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def _watch_for_stalls(self):
        while True:
            before = time.monotonic()
            await asyncio.sleep(0.01)
            if time.monotonic() - before > LONGEST_STALL:
                self.stalled_at = time.monotonic()

    async def _pay_in_the_background(self):
        for node in itertools.cycle(self.backbone):
            await self.bench.pay(node, next(self.wallets).pay())
            await asyncio.sleep(0.1)
