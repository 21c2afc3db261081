"""The three light wallets behind one face. Each call is a new process, so all that a wallet remembers is on disk."""

import json
import os
import subprocess
import sys
from collections import namedtuple

from nodes import BUILD
from test_clients import DRIVERS, Call
from test_clock_jumps import WallClock

KINDS = "command-line", "python", "typescript"
SHOP = "ab" * 32

Outcome = namedtuple("Outcome", "id said")


class LightWallet:
    def __init__(self, kind, installed, folder, seed, addresses):
        folder.mkdir()
        self.kind, self.seed, self.addresses = kind, seed, list(addresses)
        self.file, self.clock, self.minutes_later = folder / "wallet", WallClock(folder / "clock"), 0
        self.env = os.environ | {"PYTHONPATH": str(installed / "site")}
        self.driver = (
            [sys.executable, DRIVERS / "light.py"] if kind == "python" else ["node", installed / "app/light.mjs"]
        )
        if kind == "command-line":
            self.file.write_text(f"larkspur-secret-key {seed}\n")

    def let_minutes_pass(self, minutes):
        self.minutes_later += minutes
        self.clock.set(self.clock.true_minute + self.minutes_later)
        self.env |= self.clock.env if self.kind == "command-line" else {}

    def command(self, call, words, options):
        """Unless it is given an `order`, each amount is one."""
        self.addresses.reverse()  # their order must not matter
        if call == "pay":
            options = {"order": f"bill of {words[1]}"} | options
        if self.kind != "command-line":
            given = {
                "gateways": self.addresses,
                "seed": self.seed,
                "file": str(self.file),
                "minutes_later": self.minutes_later,
            }
            return [*self.driver, call, json.dumps(given | options), *map(str, words)]
        flags = [
            f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}") for name, value in options.items()
        ]
        flags += [f"--gateway={address}" for address in self.addresses if "api" not in options]
        return [BUILD / "larkspur", "wallet", call, *map(str, words), "--json", "--wallet", self.file, *flags]

    def run(self, call, *words, **options):
        done = subprocess.run(
            self.command(call, words, options), env=self.env, capture_output=True, text=True, timeout=150, check=False
        )
        assert done.returncode == 0 or (done.returncode == 1 and "larkspur: " in done.stderr), done.stderr
        return json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else {}, done.stderr

    def pay(self, amount, payee=SHOP, **options):
        """Its `id` is None if it failed."""
        paid, said = self.run("pay", payee, amount, **options)
        return Outcome(paid.get("id"), said)

    def paid(self, amount, **options):
        outcome = self.pay(amount, **options)
        assert outcome.id, outcome.said
        return outcome.id

    def state(self, payment_id):
        return self.run("status", payment_id)[0].get("state", "unknown")

    def start(self, call, *words):
        return Call(self.command(call, words, {}), self.env, {})
