"""A run with `--ledger chain`: the chain's software and a shop beside every node, wallets that retry, and spammers."""

import asyncio
import collections
import contextlib
import itertools
import json
import time

from . import wire
from .api import BROKEN
from .chain import Chain
from .chain_checker import alert_seconds, known_cheats
from .chain_record import CHEATS, History, Look, Post, Sale
from .cluster import Cluster
from .deadlines import EVERYWHERE, Deadlines
from .economy import BLOCK_SECONDS, Economy
from .node import until
from .peer import Peer
from .wallet import id_of


class ChainCluster(Cluster):
    flags = ["--ledger", "chain", "--log-format", "json"]
    whole = "&settled=true"

    def __init__(self, plan, folder):
        super().__init__(plan, folder)
        self.economy = Economy(plan)
        self.notes = self.record.chain = self.economy.record
        self.chain = Chain(self.notes, self.economy, self.random)
        self.chain.make_block()
        self.heights, self.tokens, self.latest_seq = collections.Counter(), {}, collections.Counter()
        self.recent = collections.deque(maxlen=3000)
        self.keys = sorted({key for funds in self.economy.funds.values() for key in funds})

    def _load(self):
        return self.economy.load

    async def _beside_the_load(self, public):
        await until(lambda: all(self.heights[name] for name in self.nodes), what="the first block")
        hostile = await super()._beside_the_load(public) if self.plan.hostile else []
        return [self._make_blocks(), self._spam_as_peers(), *hostile]

    async def _start(self, name):
        await super()._start(name)
        if (name, self.wipes[name]) not in self.tokens:  # Read once for each disk, since it must outlast a power loss.
            self.tokens[name, self.wipes[name]] = self.nodes[name].chain_token()
            self.heights[name], self.notes.shops[name, "stream"] = 0, []
        life = self.nodes[name].api
        self.readers[name] += [asyncio.create_task(self._while_up(task, name, life))
                               for task in (self._feed, self._question, self._keep_shop)]

    async def _kill(self, name):
        await super()._kill(name)
        for task in self.readers[name][2:]:
            task.cancel()

    @staticmethod
    async def _while_up(task, name, api):
        with contextlib.suppress(*BROKEN):
            while True:
                await task(name, api)

    def _note(self, reading, entry):
        super()._note(reading, entry)
        if reading.how == "live":
            self.chain.notice(entry["id"])
            self.latest_seq[reading.node] = entry["seq"]

    async def _pay(self, name, raw, junk):
        """An honest wallet sends the same bytes again, to this node or another, as docs/node.md tells it to."""
        payment = self.notes.payments.get(id_of(raw))
        persistent = payment and payment.role not in CHEATS
        self.recent += [id_of(raw)] if persistent else []
        while await super()._pay(name, raw, junk) not in (202, 409) and persistent:
            await asyncio.sleep(self.random.uniform(1, 3) if self.plan.pool_mb else 0.7)
            if time.time() > self.origin + self.economy.seconds + 3:
                return
            name = self.random.choice(self.record.nodes)

    async def _make_blocks(self):
        for number in range(1, int(self.economy.seconds / BLOCK_SECONDS) + 3):
            await asyncio.sleep(self.origin + number * BLOCK_SECONDS - time.time())
            self.chain.make_block(time.time() > self.origin + self.plan.first_settlement)

    async def _feed(self, name, api):
        """Each node's feed is mostly prompt and now and then stalls. It also sends what must change nothing."""
        height, blocks = self.heights[name], self.notes.blocks
        while len(blocks) == height:
            await asyncio.sleep(0.02)
        lag = self.plan.block_lag * self.random.random() ** 4 if height else 0
        await asyncio.sleep(blocks[height].made + lag - time.time())
        if len(blocks) > height + 2 and self.random.random() < 0.3:
            how, block = "snapshot", self.chain.document(height + 1, len(blocks)) | {"snapshot": True}
        else:
            how, block = "next", self.chain.document(height + 1, height + 1)
        if await self._post(name, api, how, block) != 204:
            await asyncio.sleep(0.5)
            return
        height = self.heights[name] = block["height"]
        await self._ask_states(name, api, self.random.sample(block["confirmed"], min(3, len(block["confirmed"]))))
        await self._ask_page(name, api, "open")
        if self.random.random() < 0.4:
            mistakes = [("repeat", height), ("repeat", 1), ("gap", height + 2), ("no-token", height + 1)]
            how, wrong = self.random.choice(mistakes)
            ruin = [{"key": key, "balance": 0, "next_nonce": 10**6} for key in self.random.sample(self.keys, 20)]
            await self._post(name, api, how, {"height": wrong, "confirmed": list(self.recent)[-20:], "accounts": ruin})

    async def _post(self, name, api, how, block):
        post = Post(name, how, block["height"], time.time())
        self.notes.posts[name].append(post)
        answer = await api.post_block("0" * 64 if how == "no-token" else self.tokens[name, self.wipes[name]], **block)
        post.answered, post.status = time.time(), answer.status
        post.said_height = answer.json.get("height") if answer.body else None
        return post.status

    async def _look(self, name, api, what, path, digest=lambda answer: answer, last=False):
        sent = time.time()
        answer = await api.get(path)
        self.notes.looks.append(Look(name, what, sent, time.time(), digest(answer.json), last))

    async def _ask_states(self, name, api, ids):
        for tx in ids:
            await self._look(name, api, "states", f"/v1/transactions/{tx}", lambda answer: {tx: answer.get("state")})

    async def _ask_page(self, name, api, what):
        after = max(0, self.latest_seq[name] - int(200 * 50 ** self.random.random()))
        path = f"/v1/pool?hex=false&limit=200&after={after}"
        if what == "open":
            await self._look(name, api, what, path, lambda page: [entry["id"] for entry in page["entries"]])
        else:
            await self._look(name, api, what, path + self.whole,
                             lambda page: {entry["id"]: entry["state"] for entry in page["entries"]})

    async def _question(self, name, api):
        """Begins as soon as a node is back, before its feed can have mended anything."""
        await self._look(name, api, "status", "/v1/status")
        await self._look(name, api, "account", f"/v1/accounts/{self.random.choice(self.keys)}")
        await self._ask_page(name, api, "open")
        await self._ask_page(name, api, "states")
        await self._ask_states(name, api, self.random.choices(self.recent, k=4) if self.recent else ())
        await asyncio.sleep(0.5)

    async def _keep_shop(self, name, api):
        """Hangs up after a few events, and resumes."""
        sales = self.notes.shops[name, "stream"]
        query, left = f"payee={self.notes.shop}&hex=false{self.whole}", self.random.randint(1, 200)
        async with contextlib.aclosing(api.stream(query, sales[-1].seq if sales else None)) as events:
            async for event, entry in events:
                sales.append(Sale(event, entry["id"], entry.get("conflicts", []), time.time()))
                if not (left := left - 1):
                    return

    async def _spam_as_peers(self):
        """Each kind has links of its own, since some end a link. A spammer that is dropped dials again."""
        peers = {}
        try:
            for tenth, batch in itertools.groupby(self.economy.peer_spam, lambda spam: int(spam[0] * 10)):
                batch = list(batch)
                await asyncio.sleep(self.origin + tenth / 10 - time.time())
                for kind in range(4):
                    name, bodies = self.random.choice(self.plan.public), [raw for _, k, raw in batch if k == kind][:60]
                    if name in self.stopped or not bodies:
                        continue
                    with contextlib.suppress(*BROKEN, asyncio.TimeoutError):
                        if (name, kind) not in peers or peers[name, kind].dropped:
                            dial = Peer.dial(self.nodes[name].address, listens=True)
                            peers[name, kind] = await asyncio.wait_for(dial, 1)
                        peer = peers[name, kind]
                        peer.offer(bodies) if self.random.random() < 0.5 else peer.send(wire.STEM, bodies)
            await asyncio.sleep(1)
        finally:
            for peer in peers.values():
                peer.close()

    async def _drain(self):
        """Waits out the last deadline, unless every node has had all that it is owed, and no more, for five seconds."""
        await asyncio.sleep(self.origin + self.economy.seconds + 3 * BLOCK_SECONDS - time.time())
        deadline, quiet, before = time.time() + EVERYWHERE + self.plan.block_lag + 1, 0, None
        while time.time() < deadline and quiet < 5:
            await asyncio.sleep(1)
            history = History(self.record)
            pools = {r.node: {entry.tx for entry in r.entries} for r in self.record.readings if r.how == "live"}
            wiped = {node: fault.start for fault in self.record.faults if fault.kind == "wipe" for node in fault.nodes}
            known = {one.tx for one in self.record.acknowledged() if one.sent > wiped.get(one.node, 0)}
            known = known.union(*pools.values())
            owed = {tx for tx in known if not history.cheats(tx) and history.settled_time(tx) == float("inf")}
            cheats, sizes = known_cheats(self.notes, known), [len(pool) for pool in pools.values()]
            level = all(owed <= pool and known_cheats(self.notes, pool) == cheats for pool in pools.values())
            fed = all(self.heights[name] == len(self.notes.blocks) for name in self.nodes)
            quiet, before = quiet + 1 if level and fed and sizes == before else 0, sizes
        self.record.end = float("inf") if quiet else time.time()

    def _contested(self):
        spends = collections.Counter(payment.spend for payment in self.notes.payments.values())
        return {tx for tx, payment in self.notes.payments.items() if spends[payment.spend] > 1}

    async def _look_one_last_time(self):
        self._note_broken_links()
        await super()._look_one_last_time()
        for name, node in self.nodes.items():
            with contextlib.suppress(*BROKEN):
                sent = time.time()
                ids = [entry["id"] for entry in await self._all_pages(node.api, "limit=10000")]
                self.notes.looks.append(Look(name, "open", sent, time.time(), ids, last=True))
                entries = await self._all_pages(node.api, f"limit=97&payee={self.notes.shop}{self.whole}")
                sales = [Sale(entry["seq"], entry["id"], entry.get("conflicts", []), sent) for entry in entries]
                self.notes.shops[name, "pages"] = sales

    @staticmethod
    async def _all_pages(api, query):
        entries, after = [], 0
        while (page := (await api.get(f"/v1/pool?hex=false&after={after}&{query}")).json)["next_after"] != after:
            entries, after = entries + page["entries"], page["next_after"]
        return entries

    def _note_broken_links(self):
        for name, node in self.nodes.items():
            honest = {f"127.0.0.1:{port}": target for (dialler, target), port in self.network.ports.items()
                      if dialler == name and target in self.plan.public}
            for line in map(json.loads, node.log.read_text().splitlines()):
                if line.get("event") == "link-closed" and line["peer"] in honest:
                    self.notes.broken_links.append((name, honest[line["peer"]], line["reason"]))

    def summary(self):
        history, clocks, notes = History(self.record), Deadlines(self.record), self.notes
        states = collections.Counter(s for look in notes.looks if look.what == "states" for s in look.value.values())
        posts = collections.Counter(post.how for posts in notes.posts.values() for post in posts)
        paid = [tx for tx in history.confirmed if notes.payments[tx].payee == notes.shop]
        missed = sum(clocks.shown(tx, node, float("inf")) == float("inf") for tx in paid for node in self.nodes)
        alerts = alert_seconds(self.record) or [0]
        return "\n".join([
            super().summary(),
            f"{len(notes.blocks)} blocks, up to {self.plan.block_lag} s late, confirmed {len(history.confirmed)}; "
            f"posts: {dict(posts)}; states read: {dict(states)}",
            f"alerts: median {alerts[len(alerts) // 2]:.2f} s, p99 {alerts[len(alerts) * 99 // 100]:.2f} s; "
            f"shops never saw {missed} of {len(paid) * len(self.nodes)} confirmed sales; "
            f"honest links ended: {dict(collections.Counter(reason for *_, reason in notes.broken_links))}",
        ])
