"""Wallets that pay at gateways and replace their payments: by hand, and by `larkspur wallet`, which gets killed."""

import asyncio
import collections
import contextlib
import json
import os
import re
import subprocess

from ..lib import BROKEN, GATEWAY_PORT, PROGRAM, now

Paid = collections.namedtuple("Paid", "node gateway kind asked answered id code")
Command = collections.namedtuple("Command", "payer amount verb start end status output errors")
FEE = 300 * 256


class Wallets:
    """A payment that is acknowledged is never sent to a second node, so the first has to keep it."""

    def __init__(self, run):
        self.run, self.draw = run, run.draw
        run.r.paid, run.r.commands = [], []
        self.files = {}
        while len(self.files) < run.plan.commands:
            file = run.net.folder / f"{os.urandom(4).hex()}.wallet"
            key = subprocess.check_output([PROGRAM, "wallet", "new", "--wallet", file], text=True).split()[-1]
            self.files |= {key: file} if key < "c" else {}  # The chain confirms no others.

    async def send(self, node, gateway, tx, kind):
        asked, path = now(), "/v1/transactions" + "?replace=true" * (kind != "first")
        try:
            status, text = await node.call(path, tx.raw, {"Content-Type": "application/octet-stream"},
                                           *[GATEWAY_PORT] * gateway)
            code = None if (status, json.loads(text)) == (202, {"id": tx.id}) else json.loads(text)["code"]
        except BROKEN:
            code = "no-answer"
        self.run.r.paid.append(Paid(node.index, gateway, kind, asked, now(), tx.id, code))
        if code is None and gateway:
            self.run.offer(tx, self.draw.uniform(0, 25))
        elif code is None:
            self.run.r.answers.append((node.index, asked, now(), tx.id, None))
            node.own.append(tx)
            self.run.offer(tx, self.draw.uniform(0, 25))
        return code

    async def insist(self, *what):
        while (code := await self.send(*what)) in ("no-answer", "queue-full", "ledger-behind", "unfunded"):
            if now() > self.run.calm:
                break
            await asyncio.sleep(0.7)
        return code is None

    async def order(self, node, gateway):
        """Some are then replaced: too cheaply, rightly, and once too often. Only a node's own API must see through
        the first and the last, since a gateway judges by its pool alone."""
        key, orders = self.draw.choice(self.run.payers), self.run.orders
        orders.append(os.urandom(32).hex())
        payee = self.draw.choice(orders[-100:])
        first = self.run.sign(key, payee=payee)
        if not await self.insist(node, gateway, first, "first") or self.draw.random() < 0.6:
            return
        for kind, fee in ("cheap", 2 * FEE - 1), ("replacement", 2 * FEE), ("third", 8 * FEE):
            await asyncio.sleep(self.draw.choice([0, 0.3, 3, 8]))
            if now() < self.run.calm and (kind == "replacement" or not gateway):
                tx = self.run.sign(key, first.nonce, self.draw.choice([payee, key.hex]), fee)
                if await self.insist(node, gateway, tx, kind) != (kind == "replacement"):
                    return

    async def pay(self, tasks):
        start, made = now(), 0
        while now() < self.run.calm:
            await asyncio.sleep(0.02)
            while made < (now() - start) * self.run.plan.orders:
                made += 1
                if not (node := self.draw.choice(self.run.net.nodes)).old:
                    tasks.create_task(self.order(node, node.public and self.draw.random() < 0.8))

    async def ambush(self, tasks):
        """A gateway loses power amid its answers, and often it is cut off too. Or all nodes lose power."""
        while self.run.plan.ambushes and now() + (gap := self.draw.uniform(4, 12)) < self.run.calm - 10:
            await asyncio.sleep(gap)
            node, chance = self.draw.choice(self.run.net.public), self.draw.random()
            if chance < 0.6:
                tasks.create_task(self.run.split([node], self.draw.uniform(1, 8)))
            for _ in range(40):
                tasks.create_task(self.order(node, True))
                await asyncio.sleep(0.01)
            victims = self.run.net.nodes if chance > 0.85 else [node]
            await asyncio.gather(*(self.run.strike(victim, "power", 0) for victim in victims))

    async def command(self, payer, amount, node, *words):
        """Runs it until it reports an id, or fails of itself three times."""
        flags = [f"--gateway={other.ip}:{GATEWAY_PORT}" for other in self.run.net.public] * (not node.public)
        failures = 0
        while failures < 3 and now() < self.run.calm:
            start, patience = now(), self.draw.choice([0.03, 0.5, 3, 40]) * self.draw.random()
            with node.inside():
                child = subprocess.Popen([PROGRAM, "wallet", *words, "--json", "--wallet", self.files[payer], *flags],
                                         stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            try:
                while child.poll() is None and now() < min(start + patience, self.run.calm):
                    await asyncio.sleep(0.01)
            finally:
                child.kill()
            output, errors = child.communicate()
            self.run.r.commands.append(Command(payer, amount, words[0], start, now(), child.returncode, output, errors))
            failures += child.returncode > 0
            if child.returncode <= 0 and output:
                return json.loads(output.splitlines()[0])["id"]

    async def use_the_command_line(self, payer):
        """Each order has an amount of its own. On a home node's machine the wallet is a light one."""
        node, amount = self.draw.choice(self.run.net.nodes[2:]), 1
        while now() < self.run.calm:
            amount += 1
            id = await self.command(payer, amount, node, "pay", "ab" * 32, str(amount), f"--order={amount}")
            for verb in self.draw.choices(["bump", "cancel"], k=self.draw.randrange(3)) if id else ():
                await self.command(payer, amount, node, verb, id, f"--max-fee={4 * FEE}")
            await asyncio.sleep(0.5)

    async def find_their_payments(self, node):
        """The chain hears of what the commands have sent only from the pools."""
        entries, node.looked = node.r.entries[node.looked:], len(node.r.entries)
        node.unknown = [id for id in node.unknown + [entry[2] for entry in entries] if id not in self.run.r.txs]
        if node.unknown:
            body = json.dumps({"ids": node.unknown}).encode()
            _, text = await node.call("/v1/transactions/lookup", body, {"Content-Type": "application/json"})
            with contextlib.suppress(KeyError):
                for raw in json.loads(text)["found"]:
                    self.run.offer(self.run.learn(bytes.fromhex(raw)), self.draw.uniform(2, 8))

    def read_files(self):
        """For the payments that were signed, and that no reader of a pool met."""
        for file in self.files.values():
            for text in re.findall("01[0-9a-f]{324,}", file.read_text()):
                self.run.learn(bytes.fromhex(text))
