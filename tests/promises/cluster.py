"""Runs a plan on real nodes, and records what wallets, shops and hostile peers see."""

import asyncio
import collections
import contextlib
import gc
import os
import random
import resource
import signal
import time
from pathlib import Path

from . import plans
from .api import BROKEN
from .attacker import Attacker
from .deadlines import EVERYWHERE, Deadlines
from .disk import scratch_folder
from .node import Node, reserve_port
from .proxy import Network
from .record import Entry, Fault, Reading, Record, Submission
from .wallet import fee_of, id_of, spend_of


class Cluster:
    flags = []  # For every node.
    whole = ""  # What a query needs to list every entry.

    def __init__(self, plan, folder):
        self.plan, self.folder = plan, Path(folder)
        self.random = random.Random(f"cluster {plan.seed}")
        self.record = Record(plan.public, plan.home, (plan.pool_mb or 512) << 20)
        self.attacker = Attacker(random.Random(f"attacker {plan.seed}"))
        self.nodes, self.network, self.seed = {}, None, None
        self.stopped, self.reserved = set(), []
        self.wipes = collections.Counter()
        self.readers, self.dialled = {}, {}
        self.origin = self.writes_lost = 0

    async def run(self):
        load = self._load()
        background = [asyncio.create_task(self._note_stalls())]
        try:
            await (self._discover() if self.plan.seed_dies else self._build())
            public = {name: self.nodes[name] for name in self.plan.public}
            background += map(asyncio.create_task, await self._beside_the_load(public))
            for node in self.nodes.values():
                node.disk.set_trouble(self.plan.disk_trouble)
            self.origin = time.time()
            await asyncio.gather(self._offer(load), self._kill_seed(), *map(self._inflict, self.plan.faults))
            await self._drain()
            await self._look_one_last_time()
        finally:
            for task in background + [task for tasks in self.readers.values() for task in tasks]:
                task.cancel()
            self.attacker.close()
            for node in filter(None, [self.seed, *self.nodes.values()]):
                node.close()
            for reservation in self.reserved:
                reservation.close()
            if self.network:
                self.network.close()
        self.record.forwarded = self.attacker.evidence()

    def _load(self):
        return plans.submissions(self.plan)

    async def _beside_the_load(self, public):
        return [self.attacker.harass(public)]

    async def _own_flags(self, name):
        return []

    async def _build(self):
        """Every node is told of every public node in an order of its own, the hostile ones among the first eight."""
        targets = {}
        for name in self.record.nodes:
            honest = [other for other in self.plan.public if other != name]
            self.random.shuffle(honest)
            hostile = [f"hostile{i}-{name}" for i in range(self.plan.hostile)]
            first = hostile + honest[: 8 - len(hostile)]
            targets[name] = self.random.sample(first, len(first)) + honest[8 - len(hostile) :]
        self.dialled = {name: [peer for peer in targets[name][:8] if peer in targets] for name in targets}
        hops = self.record.hops = {name: self._draw_hops(name) for name in targets}
        self.network = Network([(a, b, self.random.uniform(0.005, 0.05))
                                for a in targets for b in dict.fromkeys(targets[a] + hops[a])])
        for name in targets:
            flags = self.flags + (["--pool-mb", self.plan.pool_mb] if self.plan.pool_mb else [])
            flags += await self._own_flags(name)
            for flag, dialled in ("--connect", targets[name]), ("--quiet-hop", hops[name]):
                for target in dialled:
                    flags += [flag, f"127.0.0.1:{self.network.ports[name, target]}"]
                    if target not in self.plan.public:
                        self.network.addresses[target] = await self.attacker.listen_for(name)
            self.nodes[name] = Node(self.folder / name, name in self.plan.public, flags, self.random.randint(-60, 60))
        self.network.dark += self.record.nodes
        self.network.apply()
        await asyncio.gather(*map(self._start, self.nodes))
        await asyncio.gather(*(node.ready() for node in self.nodes.values()))

    def _draw_hops(self, name):
        if not self.plan.quiet_hops:
            return []
        hostile = [f"hostile-hop-{name}"] if self.plan.hostile and self.record.nodes.index(name) % 3 == 0 else []
        return hostile + self.random.sample([other for other in self.plan.public if other != name], 2 - len(hostile))

    async def _discover(self):
        """No proxy lies between these nodes. Each public one has an IP address of its own."""
        self.network = Network([])
        self.seed = await Node(self.folder / "seed", public=True).start()
        for _ in range(self.plan.hostile):
            await self.attacker.join(self.seed.address)
        for number, name in enumerate(self.record.nodes):
            flags, public = ["--seed-node", self.seed.address], name in self.plan.public
            if public:
                host = f"127.{1 + os.getpid() % 250}.{os.getpid() // 250 % 250}.{1 + number}"
                self.reserved.append(reserve_port(host))
                flags += ["--listen", f"{host}:{self.reserved[-1].getsockname()[1]}", "--dial-from", host]
            self.nodes[name] = Node(self.folder / name, public, flags, self.random.randint(-60, 60))
        await asyncio.gather(*map(self._start, self.nodes))
        await asyncio.gather(*(node.ready() for node in self.nodes.values()))

    async def _kill_seed(self):
        if self.seed:
            await asyncio.sleep(self.plan.seed_dies)
            self.seed.kill()

    async def _start(self, name):
        node = await self.nodes[name].start()
        if node.public:
            self.network.addresses[name] = node.address
        if name in self.network.dark:
            self.network.dark.remove(name)
        self.network.apply()
        self.readers[name] = [asyncio.create_task(read(name)) for read in (self._read_live, self._read_pages)]

    async def _kill(self, name):
        node = self.nodes[name]
        self._note_death(name)
        node.process.kill()
        await node.exit_status()
        node.api.close()
        self.network.addresses.pop(name, None)

    def _note_death(self, name):
        node = self.nodes[name]
        if node.process.poll() is not None:
            self.record.deaths.append((name, f"status {node.process.returncode}: {node.log.read_text()[-300:]}"))
        for line in node.log.read_text(errors="replace").splitlines():  # a node survives an exception from one connection, but each is a bug
            if "; please report this" in line:
                self.record.deaths.append((name, line))

    async def _inflict(self, planned):
        await asyncio.sleep(self.origin + planned.start - time.time())
        if planned.kind != "partition":
            await asyncio.gather(*(self._stop_for_a_while(name, planned) for name in planned.nodes))
            return
        start = time.time()
        self.network.cuts.append(planned.nodes)
        self.network.apply()
        await asyncio.sleep(planned.end - planned.start)
        self.network.cuts.remove(planned.nodes)
        self.network.apply()
        self.record.faults.append(Fault("partition", planned.nodes, start, time.time()))

    async def _stop_for_a_while(self, name, planned):
        while name in self.stopped:
            await asyncio.sleep(0.05)
        node, start = self.nodes[name], time.time()
        self.stopped.add(name)
        killed = None
        if planned.kind == "pause":
            node.process.send_signal(signal.SIGSTOP)
            await self._while_frozen(name, planned.end - planned.start)
            node.process.send_signal(signal.SIGCONT)
        else:
            if planned.kind == "power-loss":
                self.network.dark.append(name)
                self.network.apply()
            await self._kill(name)
            killed = time.time()
            self.network.apply()
            await asyncio.sleep(planned.end - planned.start)
            self._damage_disk(name, planned.kind)
            await self._start(name)
        self.stopped.remove(name)
        self.record.faults.append(Fault(planned.kind, [name], start, time.time(), killed))

    async def _while_frozen(self, name, seconds):
        await asyncio.sleep(seconds)

    def _damage_disk(self, name, kind):
        disk = self.nodes[name].disk
        if kind == "wipe":
            self.wipes[name] += 1
            disk.wipe()
        elif kind == "power-loss":
            # A lying disk that kept half of its writes would be found damaged, and the node would not start.
            share_surviving = 0 if self.plan.disk_trouble else self.random.choice([0, 0, 0.5])
            self.writes_lost += disk.lose_power(lambda: self.random.random() < share_surviving)
        else:
            disk.after_kill()

    async def _offer(self, load):
        """Wallets keep to their times, whatever the nodes answer."""
        waiting, sends = set(), []
        for number, (due, name, raw, junk) in enumerate(load):
            if number % 32 == 0:
                await asyncio.sleep(0)  # Lets answers in, even when sending has fallen behind.
            if (early := self.origin + due - time.time()) > 0:
                await asyncio.sleep(early)
            sends.append((due, time.time() - self.origin))
            task = asyncio.create_task(self._pay(name, raw, junk))
            waiting.add(task)
            task.add_done_callback(waiting.discard)
        self.record.overloads = [(self.origin + start, self.origin + end) for start, end in plans.overloads(self.plan, sends)]
        if waiting:
            await asyncio.wait(waiting, timeout=15)

    async def _pay(self, name, raw, junk):
        if name in self.stopped:
            return None
        submission = Submission(name, id_of(raw), len(raw), time.time(), spend_of(raw), junk, fee=fee_of(raw))
        self.record.submissions.append(submission)
        with contextlib.suppress(*BROKEN):
            answer = await self.nodes[submission.node].api.submit(raw)
            body = answer.json
            submission.answered, submission.status = time.time(), answer.status
            submission.code, submission.answered_id = body.get("code"), body.get("id")
            submission.retry_after = "retry-after" in answer.headers
            submission.min_fee = body.get("min_fee")
        return submission.status

    def _open_reading(self, name, how):
        self.record.readings.append(Reading(name, self.wipes[name], how, time.time()))
        return self.record.readings[-1]

    def _note(self, reading, entry):
        at = entry["at_ms"] / 1000 - self.nodes[reading.node].clock_shift
        reading.entries.append(Entry(entry["seq"], entry["id"], at, time.time()))
        if "hex" in entry and id_of(bytes.fromhex(entry["hex"])) != entry["id"]:
            reading.damaged.append(entry["id"])

    async def _read_live(self, name):
        reading = self._open_reading(name, "live")
        with contextlib.suppress(*BROKEN):
            async for event, entry in self.nodes[name].api.stream("hex=false" + self.whole):
                self._note(reading, entry)
                if event != entry["seq"]:
                    reading.damaged.append(entry["id"])

    async def _read_to_the_end(self, api, reading, query):
        while page := await api.page(f"after={reading.entries[-1].seq if reading.entries else 0}&{query}{self.whole}"):
            for entry in page:
                self._note(reading, entry)
            if len(page) < 1000:
                return

    async def _read_pages(self, name):
        reading, api = self._open_reading(name, "paged"), self.nodes[name].api
        with contextlib.suppress(*BROKEN):
            while True:
                await self._read_to_the_end(api, reading, "hex=false")
                await asyncio.sleep(0.5)

    async def _note_stalls(self):
        while True:
            due = time.time() + 0.01
            await asyncio.sleep(0.01)
            if time.time() > due + 0.05:
                self.record.stalls.append((due, time.time()))

    async def _drain(self):
        """Waits out the last deadline, unless every pool has had everything for long enough that embargoes are over."""
        deadline, settled = time.time() + EVERYWHERE + 1, 0
        while time.time() < deadline and settled < 5:
            await asyncio.sleep(1)
            pools = {r.node: {entry.tx for entry in r.entries} for r in self.record.readings if r.how == "live"}
            wiped = {node: fault.start for fault in self.record.faults if fault.kind == "wipe" for node in fault.nodes}
            owed = {one.tx for one in self.record.acknowledged() if one.sent > wiped.get(one.node, 0)}
            owed = owed.union(*pools.values())
            settled = settled + 1 if all(pool == owed for pool in pools.values()) else 0
        # Once all pools agree, later deadlines can be judged too: nothing is left to arrive.
        self.record.end = float("inf") if settled else time.time()

    def _contested(self):
        spends = collections.defaultdict(set)
        for submission in self.record.submissions:
            spends[submission.spend].add(submission.tx)
        return {tx for ids in spends.values() if len(ids) > 1 for tx in ids}

    async def _look_one_last_time(self):
        contested = self._contested()
        for name, node in self.nodes.items():
            self._note_death(name)
            with contextlib.suppress(*BROKEN):
                last = self._open_reading(name, "last")
                await self._read_to_the_end(node.api, last, "hex=true")
                for tx in contested.intersection(entry.tx for entry in last.entries):
                    self.record.flags[name, tx] = (await node.api.transaction(tx)).json.get("conflicts", [])

    def hostile_company(self):
        return self.record.hostile_company(self.origin, self.origin + sum(seconds for seconds, _ in self.plan.phases))

    def summary(self):
        record = self.record
        outcomes = collections.Counter(one.code or one.status or "cut off" for one in record.submissions)
        by_second = collections.Counter(int(one.sent - self.origin) for one in record.submissions)
        deadlines = Deadlines(record)
        reach = sorted(deadlines.reach_seconds()) or [0]
        lines = [f"{f.start - self.origin:6.2f} to {f.end - self.origin:6.2f} s  {f.kind}: {' '.join(f.nodes)}"
                 for f in sorted(record.faults, key=lambda fault: fault.start)]
        return "\n".join(lines + [
            f"answers: {dict(outcomes)}; {max(by_second.values(), default=0)} sent in the busiest second",
            f"to the last connected node: median {reach[len(reach) // 2]:.2f} s, longest {reach[-1]:.2f} s",
            f"acknowledgements with no deadline: {dict(collections.Counter(deadlines.exemptions()))}",
            f"a node had {self.hostile_company():.2f} hostile outbound peers on average, of {self.plan.hostile}",
            f"{self.writes_lost} unsynced writes lost, {self.attacker.echoed} stems swallowed and echoed, "
            f"{self.attacker.junk_sent} invalid sent by peers, "
            f"{sum(len(link.sightings) for link in record.forwarded)} forwards examined, "
            f"the checker stalled for {sum(end - start for start, end in record.stalls):.1f} s",
        ])


def run(plan, folder=None, kind=Cluster):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    gc.disable()  # A collection over a large record would stall the wallets.
    try:
        with scratch_folder() as scratch:
            cluster = kind(plan, folder or scratch)
            asyncio.run(cluster.run())
            return cluster
    finally:
        gc.enable()
