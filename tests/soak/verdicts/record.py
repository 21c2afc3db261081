"""Runs one plan on real nodes, and records what the chain's software, wallets, shops and readers send and get."""

import asyncio
import collections
import contextlib
import dataclasses
import gc
import hashlib
import os
import random
import signal
import struct
import types
from pathlib import Path

from .. import feeding
from ..lib import BROKEN, GATEWAY, PROGRAM, Key, Net, Tx, now, until
from .chain import RICH, Chain, Step, View
from .readers import Readers
from .services import Services
from .wallets import Wallets

Terms = collections.namedtuple("Terms", "payee amount fee size known")
NEVER = float("inf")
WRONG_CLOCKS = (0, 0, 90, -90, 900, -900, 7200, -7200, 86400 * 400)
RESET = "restore({path: data for path, data in d.contents().items() if not str(path).startswith('ledger-')})"


@dataclasses.dataclass
class Plan:
    seconds: int = 80
    rate: int = 200
    orders: int = 50  # Further payments each second, to a watch's keys. Many go by gateways, or are replaced.
    commands: int = 0  # Wallets that use `larkspur wallet`.
    ambushes: bool = False  # Gateways lose power as they answer, and the network splits in two.
    keys: int = 2000  # Every node follows them all.
    faults: tuple = ("crash", "power", "power", "term", "pause", "cut", "reset")
    mean_gap: float = 18  # Seconds between one node's faults.
    wrong_clocks: bool = False  # Each start draws a clock, but for the first two nodes.
    sleeps: tuple = ()  # (when, seconds): the whole network is off for so long, by the clocks and the chain.
    upgrades: bool = False  # Nodes begin as $LARKSPUR_OLD. All but the first are upgraded, the second with a reset.


class Run:
    def __init__(self, plan, seed):
        self.plan, self.draw, self.slept = plan, random.Random(seed), 0
        self.r = types.SimpleNamespace(plan=plan, txs={}, terms={}, secret=set(), sleeps=[], answers=[], nodes=[])
        self.waiting = collections.defaultdict(dict)  # payer: nonce: [(when a block may take it, the payment)]
        self.sent, self.signed, self.orders, self.drained = [], [], [], set()

    def time(self):
        return now() + self.slept

    async def every(self, seconds, work, *arguments):
        while True:
            with contextlib.suppress(*BROKEN):
                await work(*arguments)
            await asyncio.sleep(seconds)

    # Wallets.

    def sign(self, key, nonce=None, payee=None, fee=300 * 256):
        shop = self.r.keys[int(len(self.r.keys) * self.draw.random() ** 4)] if self.draw.random() < 0.5 else None
        tx = key.pay(payee or shop, nonce, int(self.time() // 60) + self.draw.choice([7, 20, 55]), fee=fee)
        return self.learn(tx.raw, None if payee else shop)

    def learn(self, raw, shop=None):
        """A payment in the record has a `payee` only if that key has a stream of its own."""
        payer, payee, amount, fee, nonce, expiry = struct.unpack_from("<32s32sQQQI", raw, 5)
        tx = Tx(hashlib.blake2b(raw, digest_size=32).hexdigest(), raw, payer.hex(), shop, nonce, expiry, amount + fee)
        if tx.id not in self.r.txs:
            self.r.txs[tx.id] = tx._replace(raw=None)
            self.r.terms[tx.id] = Terms(payee.hex(), amount, fee, len(raw), now())
            self.signed.append(tx.id)
        return tx

    def offer(self, tx, seconds):
        self.waiting[tx.payer].setdefault(tx.nonce, []).append((now() + seconds, tx))

    async def send(self, node, tx):
        asked = now()
        try:
            (code,) = await node.submit(tx)
        except BROKEN:
            code = "no-answer"
        self.r.answers.append((node.index, asked, now(), tx.id, code))
        if code is None:
            node.own.append(tx)
            self.sent.append(tx)
            self.offer(tx, self.draw.uniform(1, 12))
        elif code not in ("conflict", "bad-expiry") and tx.payer in self.chain.history and now() < self.calm:
            await asyncio.sleep(1)
            await self.send(self.draw.choice(self.net.nodes), tx)

    async def pay(self, tasks):
        """Most payments are honest. The rest are repeats, double spends and those of payers with no account."""
        start, made = now(), 0
        while now() < start + self.plan.seconds:
            await asyncio.sleep(0.02)
            while made < (now() - start) * self.plan.rate:
                made += 1
                node, chance, key = self.draw.choice(self.net.nodes), self.draw.random(), self.draw.choice(self.payers)
                if chance < 0.15 and node.own:
                    tx = self.draw.choice(node.own if chance < 0.1 else self.sent)
                else:
                    tx = self.sign(Key() if chance > 0.98 else key)
                    if 0.15 < chance < 0.25:
                        tasks.create_task(self.send(self.draw.choice(self.net.nodes), self.sign(key, tx.nonce)))
                    elif 0.25 < chance < 0.251:
                        self.offer(rival := self.sign(key, tx.nonce), 1)
                        self.r.secret.add(rival.id)
                tasks.create_task(self.send(node, tx))

    # The chain, and its software beside each node.

    def add_block(self, share):
        hashes, txs, accounts = {block.hash for block in self.chain.tip.branch}, [], {}
        for payer, nonces in self.waiting.items():
            balance, nonce = self.chain.account(payer, hashes)
            while payer < "c" and balance and nonce in nonces and self.draw.random() < share:
                due = [tx for time, tx in nonces[nonce] if time < now() and tx.expiry * 60 > self.time()]
                if not due:
                    break
                txs.append(self.draw.choice(due))
                balance, nonce = accounts[payer] = balance - txs[-1].cost, nonce + 1
        # A few payers lose all their money, and get it back.
        self.drained |= {key.hex for key in self.draw.sample(self.payers, 3) if now() < self.calm}
        for payer in sorted(self.drained - accounts.keys()):
            balance, nonce = self.chain.account(payer, hashes)
            if now() > self.calm or self.draw.random() < (0.02 if balance else 0.3):
                accounts[payer] = 0 if balance and now() < self.calm else RICH, nonce
        self.chain.add(txs, accounts, self.time())

    async def mine(self):
        if now() < self.calm and self.draw.random() < 0.15:
            depth = min(self.draw.choice([1, 1, 2, 3, 6, 15]), self.chain.tip.height - 1)
            self.chain.tip = self.chain.tip.branch[-1 - depth]
            for _ in range(depth):
                self.add_block(0.1)
        self.add_block(0.7 * (now() < self.calm + 5))

    def next_posts(self, node):
        """Each is a step, what it keeps, and the view that the node has once it has taken it."""
        tip, view, posts = self.chain.tip, node.view.shared_with(self.chain.tip), []
        base = view.steps[-1].top.height if view.steps else 0
        if tip.height - base > 2 and not node.old and (not base or self.draw.random() < 0.6):
            since = self.draw.choice([base] * 3 + [self.draw.randrange(base, tip.height)])
            steps = [Step(base, tip, since, not base or self.draw.random() < 0.5)]
        else:
            steps = [Step(block.height - 1, block, block.height - 1) for block in tip.branch[base:]]
        for step in steps:
            posts.append((step, view, view := View(view.steps + (step,))))
        return posts

    async def feed(self, node):
        if now() < self.calm and self.draw.random() < 0.01:
            await asyncio.sleep(self.draw.uniform(2, 8))
        posts = node.posts = node.posts or self.next_posts(node)
        while posts and node.posts is posts and not node.down:
            step, kept, view = posts[0]
            post = types.SimpleNamespace(asked=now(), answered=NEVER, status=None, height=step.top.height,
                                         since=step.since, behind=len(posts) > 1,
                                         is_refused_or_streamed=step.snapshot or kept.hashes != node.view.hashes)
            node.r.posts.append(post)
            node.r.views += [[kept, now(), NEVER], [view, now(), NEVER]]
            since = step.since if step.since > step.base else 0
            post.status, post.text = await feeding.bring(node, step.top, not post.behind, since, step.snapshot)
            post.answered = now()
            if post.status != 200 or node.posts is not posts:
                return
            posts.pop(0)
            self.settle(node, view)
            if step.snapshot and now() < self.calm and self.draw.random() < 0.08:
                await self.strike(node, self.draw.choice(["crash", "power"]), 0)

    @staticmethod
    def settle(node, view):
        for other in node.r.views:
            other[2] = min(other[2], now())
        node.view = view
        node.r.views.append([view, now(), NEVER])

    # Faults.

    async def start(self, node, cut_short=0):
        wrong = self.draw.choice(WRONG_CLOCKS) if self.plan.wrong_clocks and node.index > 1 else 0
        node.clock = self.slept + wrong
        node.r.starts.append((now(), wrong))
        node.r.clocks.append((now(), wrong))
        node.flags += GATEWAY * (node.public and not node.old and GATEWAY[0] not in node.flags)
        for _ in range(cut_short):
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(node.start(self.slept), self.draw.uniform(0.01, 0.6))
            await self.lose_power(node)
        await node.start(self.slept)

    @staticmethod
    async def lose_power(node):
        await node.stop()
        await node.on_disk("lose_power(lambda: random.random() < 0.5)")

    async def strike(self, node, kind, seconds):
        async with node.lock:
            start = now()
            if node.process.poll() is not None:
                node.r.died.append(start)
            if kind == "cut":
                self.net.cut([node])
                await asyncio.sleep(3 * seconds)
                self.net.cut([node], False)
            elif kind == "step":
                wrong = self.draw.choice(WRONG_CLOCKS) * (node.index > 1)
                node.r.clocks.append((now(), wrong))
                node.step_clock(self.slept + wrong - node.clock)
            elif kind == "pause":
                node.process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(seconds)
                node.process.send_signal(signal.SIGCONT)
            else:
                await self.restart(node, kind, seconds)
            node.r.faults.append(types.SimpleNamespace(kind=kind, start=start, end=now()))

    async def split(self, side, seconds):
        """Other faults may strike meanwhile."""
        start = now()
        self.net.cut(side)
        await asyncio.sleep(seconds)
        self.net.cut(side, False)
        kind = "split" if side[1:] else "cut"
        for node in self.net.nodes if side[1:] else side:
            node.r.faults.append(types.SimpleNamespace(kind=kind, start=start, end=now()))

    async def halve(self):
        await asyncio.sleep(self.draw.uniform(0.1, 0.6) * self.plan.seconds)
        if self.plan.ambushes:
            await self.split(self.net.nodes[::2], 15)

    async def restart(self, node, kind, seconds):
        node.down = True
        if kind == "power" or kind in ("upgrade", "sleep") and self.draw.random() < 0.5:
            await self.lose_power(node)
        else:
            await node.stop(signal.SIGTERM if kind in ("term", "reset") else signal.SIGKILL)
        if kind == "reset" or kind == "upgrade" and node.index == 1:
            await node.on_disk(RESET)
            node.posts, node.r.was_reset = [], True
            node.readers.start_over()
            node.services.start_over()
            self.settle(node, View())
        if kind == "upgrade":
            node.program, node.old, node.r.new_from = PROGRAM, False, now()
        await (self.asleep.wait() if kind == "sleep" else asyncio.sleep(seconds))
        await self.start(node, self.draw.randrange(4) if kind == "upgrade" else 0)
        await asyncio.sleep(self.draw.choice([0, 0.5, 2]))  # It answers before its first block.
        node.down = False

    async def trouble(self, node):
        upgrade = self.r.origin + self.draw.uniform(0.35, 0.8) * self.plan.seconds if node.old and node.index else NEVER
        while (at := min(upgrade, now() + self.draw.expovariate(1 / self.plan.mean_gap))) < self.calm - 10:
            await asyncio.sleep(at - now())
            await self.strike(node, "upgrade" if at == upgrade else self.draw.choice(self.plan.faults),
                              self.draw.uniform(0.2, 5))
            upgrade = upgrade if node.old else NEVER

    async def sleep(self, when, seconds):
        await asyncio.sleep(self.r.origin + when - now())
        self.asleep = asyncio.Barrier(len(self.net.nodes) + 1)
        stops = asyncio.gather(*(self.strike(node, "sleep", 0) for node in self.net.nodes))
        while self.asleep.n_waiting < len(self.net.nodes):
            await asyncio.sleep(0.05)
        self.slept += seconds
        self.r.sleeps.append((now(), seconds))
        await self.asleep.wait()
        await stops

    async def set_up(self, node):
        node.old, node.down, node.lock = self.plan.upgrades, False, asyncio.Lock()
        node.view, node.posts, node.own, node.unknown, node.looked = View(), [], [], [], 0
        node.r = types.SimpleNamespace(index=node.index, new_from=NEVER if node.old else 0, posts=[], faults=[],
                                       views=[[node.view, 0, NEVER]], starts=[], clocks=[], died=[], was_reset=False)
        node.program = Path(os.environ["LARKSPUR_OLD"]).resolve() if node.old else PROGRAM
        self.r.nodes.append(node.r)
        self.net.line(node, delay=self.draw.uniform(0.005, 0.05))
        node.record_disk()
        await self.start(node)

    async def run(self):
        r, plan, self.calm = self.r, self.plan, 0
        self.net = Net(4, 3, ["--ledger", "chain"])
        self.payers, r.keys = [Key() for _ in range(2000)], [os.urandom(32).hex() for _ in range(plan.keys)]
        wallets = Wallets(self)
        r.chain = self.chain = Chain([key.hex for key in self.payers] + list(wallets.files), self.time())
        for node in self.net.nodes:
            await self.set_up(node)
        readers = [Readers(node, self) for node in self.net.nodes]
        await asyncio.gather(*(reader.follow_keys() for reader in readers))
        services = [Services(node, self) for node in self.net.nodes]
        gc.disable()
        async with asyncio.TaskGroup() as tasks:
            loops = [(1, self.mine)] + [(0.1, self.feed, node) for node in self.net.nodes]
            loops += [loop for client in readers + services for loop in client.loops()]
            loops += [(0.2, wallets.find_their_payments, node) for node in self.net.nodes]
            loops = [tasks.create_task(self.every(*loop)) for loop in loops]
            for node in self.net.nodes:
                await until(lambda: node.is_("watching"), 60, f"{node.name} to watch")
            r.origin, self.calm = now(), now() + plan.seconds
            await asyncio.gather(self.pay(tasks), *map(self.trouble, self.net.nodes), self.halve(), wallets.pay(tasks),
                                 wallets.ambush(tasks), *map(wallets.use_the_command_line, wallets.files),
                                 *(self.sleep(*sleep) for sleep in plan.sleeps))
            await asyncio.sleep(35)
            r.end = now()
            for loop in loops[1 + len(readers):]:
                loop.cancel()
            await asyncio.gather(*(service.read_everything(readers[0].each) for service in services))
            await asyncio.gather(*(reader.read_everything() for reader in readers))
            for loop in loops:
                loop.cancel()
        for node in self.net.nodes:
            node.r.log = (node.home / "log").read_text()
        wallets.read_files()
        self.net.close()
        return r
