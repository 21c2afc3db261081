"""A run with `--ledger chain`: the chain's software and a shop beside every node, wallets that retry, and spammers."""

import asyncio
import collections
import contextlib
import functools
import itertools
import json
import time

from . import shipping_checker, shop_checker
from .api import BROKEN
from .chain import Chain
from .chain_checker import alert_seconds
from .chain_record import CHEATS, Event, History, Look, Post, Sale
from .cluster import Cluster
from .deadlines import EVERYWHERE
from .economy import BLOCK_SECONDS, OTHER_SHOP, SHOP, Economy
from .node import until
from .peer import Peer
from .steps import hash_of, heartbeat
from .till import Till
from .wallet import id_of

BEHIND = 4  # Seconds behind the chain from which its software denies `newest`.
HEARTBEAT = 2  # Seconds without a block after which it posts a step with none.


class ChainCluster(Cluster):
    flags = ["--ledger", "chain", "--log-format", "json"]
    whole = "&settled=true"

    def __init__(self, plan, folder):
        super().__init__(plan, folder)
        self.economy = Economy(plan)
        self.notes = self.record.chain = self.economy.record
        self.chain = Chain(self.notes, self.economy, self.random)
        self.chain.make_block()
        self.notes.hostile, self.notes.block_lag = plan.hostile, plan.block_lag
        self.tills = {}
        self.tokens, self.cursors, self.latest_seq = {}, {}, collections.Counter()
        self.taken = {}  # The block that each node has last acknowledged.
        self.last_step = {}
        self.makers = {"epoch": 0, "keys": []}  # The first public node is the only one.
        self.recent = collections.deque(maxlen=3000)
        self.keys = sorted({key for funds in self.economy.funds.values() for key in funds})

    async def _own_flags(self, name):
        return await super()._own_flags(name) + ["--make-blocks", 10**8] * (name == self.plan.public[0])

    def _load(self):
        return self.economy.load

    async def _beside_the_load(self, public):
        await until(lambda: all(self.taken[name] for name in self.nodes), what="the first block")
        hostile = await super()._beside_the_load(public) if self.plan.hostile else []
        self.notes.outbound = self.dialled
        return [self._make_blocks(), self._spam_as_peers(), *map(self._push_to, public), *hostile]

    async def _start(self, name):
        await super()._start(name)
        if (name, self.wipes[name]) not in self.tokens:  # Read once for each disk, since it must outlast a power loss.
            self.tokens[name, self.wipes[name]] = self.nodes[name].chain_token()
            self.taken[name], self.notes.shops[name, "stream"] = 0, []
            self.tills[name] = Till(name, self.notes)
        life, followers = self.nodes[name].api, []
        if (key := (await life.status()).get("maker_key")) and [key] != self.makers["keys"]:
            self.makers = {"epoch": self.makers["epoch"] + 1, "keys": [key]}
        for payee in (SHOP.hex(), OTHER_SHOP.hex()):
            await life.get(f"/v1/events?payee={payee}&limit=1")  # A shop asks once before it takes payments.
            followers.append(functools.partial(self._follow_events, payee))
        self.readers[name] += [asyncio.create_task(self._while_up(task, name, life))
                               for task in (self._feed, self._question, self._keep_shop, self._ask_to_ship, *followers)]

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
        """An honest wallet sends the same bytes again, to this node or another, as docs/shops-and-wallets/api.md tells it to."""
        payment = self.notes.payments.get(id_of(raw))
        persistent = payment and payment.role not in CHEATS
        self.recent += [id_of(raw)] if persistent else []
        while await super()._pay(name, raw, junk) not in (202, 409) and persistent:
            await asyncio.sleep(self.random.uniform(1, 3) if self.plan.pool_mb else 0.7)
            if time.time() > self.origin + self.economy.seconds + 3:
                return
            name = self.random.choice(self.record.nodes)

    async def _make_blocks(self):
        forked_at = 0
        for number in range(1, int(self.economy.seconds / BLOCK_SECONDS) + 3):
            await asyncio.sleep(self.origin + number * BLOCK_SECONDS - time.time())
            # The dice alone leave some runs with none that unsettles a sale. The first blocks confirm little.
            overdue = self.plan.reorganisations > 0 and number == 12 and forked_at < 5
            if self.random.random() < self.plan.reorganisations or overdue:
                self.chain.reorganise(self.random.randint(1, 5))
                forked_at = number
            self.chain.make_block(0.5 if time.time() > self.origin + self.plan.first_settlement else 0)

    async def _feed(self, name, api):
        """Each node's feed is mostly prompt and now and then stalls. It also sends what must change nothing."""
        head = await self._head(name, api)
        if int(head["hash"], 16) == self.taken[name] != 0:
            await self._wait_for_a_block(name, api)
            head = await self._head(name, api)
        held, branch = self.chain.ancestors(int(head["hash"], 16)), self.chain.branch
        kept = sum(ours == theirs for ours, theirs in zip(branch, held))
        height = len(branch) if self.random.random() < 0.3 else min(kept + 1, len(branch))
        whole = head["needs_snapshot"] or self.random.random() < 0.05
        number, parent, keys = branch[height - 1], held[kept - 1] if kept else 0, []
        wanted = branch[:height]  # A copy, since the chain may fork again between two tries.
        for _ in range(3):  # A fork may have to restate more accounts, or to come as a snapshot.
            step = heartbeat(head, **self.chain.step(held, kept, wanted, whole, keys))
            answer = await self._post(name, api, "snapshot" if whole else "next", step, number, parent)
            code = answer.status == 409 and kept < len(held) and not whole and answer.outcome[1]
            if code != "needs-snapshot" and (code != "missing-accounts" or keys):
                break
            self.notes.posts[name][-1].how, whole, keys = "too-deep", code == "needs-snapshot", answer.json.get("keys")
        if answer.status != 200:
            await asyncio.sleep(0.5)
            return
        self.taken[name], self.last_step[name] = number, step
        confirmed = [id_of(bytes.fromhex(body)) for block in step["blocks"] for body in block["transactions"]]
        for node, raw in filter(None, map(self.economy.paid_late.get, confirmed)):
            if node == name:
                await super()._pay(name, raw, None)
        await self._ask_states(name, api, self.random.sample(confirmed, min(3, len(confirmed))))
        await self._ask_page(name, api, "open")
        if self.random.random() < self.plan.mistakes:
            await self._post(name, api, *self._mistake(name, answer.json))

    async def _head(self, name, api):
        sent = time.time()
        head = await api.chain(self.tokens[name, self.wipes[name]])
        self.notes.looks.append(Look(name, "head", sent, time.time(), int(head["hash"], 16)))
        return head

    async def _wait_for_a_block(self, name, api):
        while self.taken[name] == self.chain.branch[-1]:
            await asyncio.sleep(0.02)
            if time.time() > self.notes.posts[name][-1].sent + HEARTBEAT:
                await self._post(name, api, "repeat", heartbeat(await self._head(name, api)))
        due = next(number for number in self.chain.branch if number > self.taken[name])
        lag = self.plan.block_lag * self.random.random() ** 4
        await asyncio.sleep(self.notes.blocks[due - 1].made + lag - time.time())

    def _mistake(self, name, head):
        """A heartbeat, or else a step that would ruin accounts if it were taken."""
        ruin = [{"key": key, "balance": 0, "next_nonce": 10**6} for key in self.random.sample(self.keys, 20)]
        block = {"height": head["height"] + 1, "hash": hash_of(2**200), "time": int(time.time()), "failed": []}
        wrong = heartbeat(head, blocks=[block | {"transactions": []}], accounts=ruin)
        return self.random.choice([
            ("repeat", heartbeat(head)),
            ("stale", wrong | {"version": self.last_step[name]["version"]}),
            ("orphan", wrong | {"keep": {"height": head["height"], "hash": hash_of(2**201)}}),
            ("malformed", wrong | {"blocks": [block | {"transactions": ["00"]}]}),
            ("no-token", wrong),
        ])

    async def _post(self, name, api, how, step, number=0, parent=0):
        behind = any(later.made < time.time() - BEHIND for later in self.notes.blocks[number or self.taken[name]:])
        post = Post(name, how, number, time.time(), parent=parent, catching_up=behind)
        self.notes.posts[name].append(post)
        token = "0" * 64 if how == "no-token" else self.tokens[name, self.wipes[name]]
        members = {"newest": not behind, "makers": self.makers if self.makers["keys"] else None}
        answer = await api.post_step(token, step | members, how == "snapshot")
        post.answered, post.status, post.said_height = time.time(), answer.status, answer.json.get("height")
        return answer

    async def _look(self, name, api, what, path, digest=lambda answer: answer, last=False):
        sent = time.time()
        answer = await api.get(path)
        self.notes.looks.append(Look(name, what, sent, time.time(), digest(answer.json), last))

    async def _ask_states(self, name, api, ids):
        for tx in ids:
            await self._look(name, api, "states", f"/v1/transactions/{tx}", lambda answer: {tx: answer.get("state")})

    async def _ask_page(self, name, api, what):
        after = max(0, self.latest_seq[name] - int(200 * 50 ** self.random.random()))
        path = await api.pool(f"hex=false&limit=200&after={after}")
        if what == "open":
            await self._look(name, api, what, path, lambda page: [entry["id"] for entry in page["entries"]])
        else:
            await self._look(name, api, what, path + self.whole,
                             lambda page: {entry["id"]: entry["state"] for entry in page["entries"]})

    async def _question(self, name, api):
        """Begins as soon as a node is back, before its feed can have mended anything."""
        await self._look(name, api, "account", f"/v1/accounts/{self.random.choice(self.keys)}")
        await self._ask_page(name, api, "open")
        await self._ask_page(name, api, "states")
        await self._ask_states(name, api, self.random.choices(self.recent, k=4) if self.recent else ())
        await asyncio.sleep(0.5)

    async def _ask_to_ship(self, name, api, count=3):
        await asyncio.gather(self._look(name, api, "status", "/v1/status"), *self.tills[name].questions(api, count))
        await asyncio.sleep(0.3)

    async def _while_frozen(self, name, seconds):
        """Leaves many questions waiting, so that they are the first that the node answers."""
        await asyncio.sleep(seconds / 2)
        self.readers[name].append(asyncio.create_task(self._ask_many(name, self.nodes[name].api)))
        await asyncio.sleep(seconds / 2)

    async def _ask_many(self, name, api):
        with contextlib.suppress(*BROKEN):
            await self._ask_to_ship(name, api, 40)

    async def _keep_shop(self, name, api):
        """Hangs up after a few events, and resumes."""
        sales = self.notes.shops[name, "stream"]
        query, left = f"payee={self.notes.shop}&hex=false{self.whole}", self.random.randint(1, 200)
        async with contextlib.aclosing(api.stream(query, sales[-1].seq if sales else None)) as events:
            async for event, entry in events:
                sales.append(Sale(event, entry["id"], entry.get("conflicts", []), time.time()))
                if not (left := left - 1):
                    return

    def _event(self, name, data):
        at = data.get("at_ms", 0) / 1000 - self.nodes[name].clock_shift
        ids = tuple(data.get("conflicts") or data.get("ids") or ())
        return Event(data.get("seq"), data["type"], data.get("id"), time.time(), at, ids, data.get("count", 0))

    async def _follow_events(self, payee, name, api):
        """Hangs up after a few events, and resumes from its cursor, as it does after the node's restart."""
        place, left = (name, self.wipes[name], payee), self.random.randint(1, 400)
        async with contextlib.aclosing(api.follow(f"/v1/events?payee={payee}", self.cursors.get(place))) as events:
            async for self.cursors[place], data in events:
                self.notes.events.setdefault(place, []).append(self._event(name, data))
                self.tills[name].note(self.notes.events[place][-1])
                if not (left := left - 1):
                    return

    async def _push_to(self, name):
        """A stranger sends a cheat's transactions unasked, and dials again if it is dropped."""
        peer = None
        try:
            for due, _, bodies in (push for push in self.economy.pushes if push[1] == name):
                await asyncio.sleep(self.origin + due - time.time())
                while not peer or peer.dropped:
                    try:
                        peer = await asyncio.wait_for(Peer.dial(self.nodes[name].address), 1)
                    except (*BROKEN, asyncio.TimeoutError):
                        await asyncio.sleep(0.2)
                peer.push(bodies)
            await asyncio.sleep(5)
        finally:
            if peer:
                peer.close()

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
                        peer.offer(bodies) if self.random.random() < 0.5 else peer.stem(bodies)
            await asyncio.sleep(1)
        finally:
            for peer in peers.values():
                peer.close()

    async def _drain(self):
        """Waits out the last deadline, which runs from the last fault or the last node's last block."""
        await asyncio.sleep(self.origin + self.economy.seconds + 3 * BLOCK_SECONDS + self.plan.block_lag - time.time())
        await asyncio.sleep(EVERYWHERE + 1)
        self.record.end = time.time()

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
                for payee in (SHOP.hex(), OTHER_SHOP.hex()):
                    events = await node.api.events(payee)
                    self.notes.reread[name, self.wipes[name], payee] = [self._event(name, data) for data in events]
                asked = self.random.sample(ids, min(300, len(ids)))
                covered = {tx: (await node.api.transaction(tx)).json.get("covered") for tx in asked}
                self.notes.looks.append(Look(name, "covered", sent, time.time(), covered, last=True))

    @staticmethod
    async def _all_pages(api, query):
        entries, after = [], 0
        while (page := (await api.get(await api.pool(f"hex=false&after={after}&{query}"))).json)["next_after"] != after:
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
        history, notes = History(self.record), self.notes
        states = collections.Counter(s for look in notes.looks if look.what == "states" for s in look.value.values())
        posts = collections.Counter(post.how for posts in notes.posts.values() for post in posts)
        alerts = alert_seconds(self.record) or [0]
        return "\n".join([
            super().summary(),
            f"{len(notes.blocks)} blocks, {history.tip - history.height[-1]} dropped, "
            f"up to {self.plan.block_lag} s late, confirmed {len(history.confirmed)}; "
            f"posts: {dict(posts)}; states read: {dict(states)}",
            f"alerts in the pool stream: median {alerts[len(alerts) // 2]:.2f} s, "
            f"p99 {alerts[len(alerts) * 99 // 100]:.2f} s; "
            f"honest links ended: {dict(collections.Counter(reason for *_, reason in notes.broken_links))}",
            shop_checker.summary(self.record),
            shipping_checker.summary(self.record),
        ])
