"""What the benchmarks of real nodes share: their options, an open-loop load, and the check of every pool."""

import argparse
import hashlib
import random
import re
import selectors
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "process"))

import nodes
from payments import Wallet

SIZE = 300  # on average
HEAD = b"POST /v1/transactions HTTP/1.1\r\nContent-Type: application/octet-stream\r\nContent-Length: %d\r\n\r\n"
PAYERS = 256
SAMPLES = 20_000  # payments whose way to a pool is timed
MOST_UNANSWERED = 4096
MOST_IN_A_BURST = 32  # payments sent before answers are read again
DRAIN_SECONDS = 240  # the textbook's embargo is long


def parse_options(description, add_more=lambda parser: None, **numbers):
    """Each keyword is an option: its default, and its help."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("larkspur", nargs="?", type=Path, help="the program (larkspur, or larkspur-baseline with --set)")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of [protocol]")
    for name, (default, text) in numbers.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default, help=f"{text} ({default})")
    add_more(parser)
    return parser.parse_args()


@contextmanager
def started_network(options):
    """Yields an empty network, and the flags for its nodes."""
    with tempfile.TemporaryDirectory() as folder:
        program = Path(folder, "larkspur")
        chosen = options.larkspur or nodes.BUILD / ("larkspur-baseline" if options.set else "larkspur")
        program.symlink_to(chosen.resolve(strict=True))
        nodes.Node.program = (program, *nodes.Node.program[1:])
        config = Path(folder, "node.toml")
        keys = (setting.split("=", 1) for setting in options.set)
        config.write_text("[protocol]\n" + "".join(f'{key} = "{value}"\n' for key, value in keys))
        with closing(nodes.Network(Path(folder))) as network:
            yield network, ["--config", config]


def quantile(values, share):
    return sorted(values)[int(share * (len(values) - 1))]


def real_payment(wallet, payee=None, largest_amount=10**9):
    """One that flatters no compression. It is drawn as docs/scenario-format.md says."""
    size = random.randint(SIZE - 50, SIZE + 50)
    amount, fee = int(largest_amount ** random.random()), size + random.randrange(size)
    return wallet.pay(payee or random.randbytes(32), amount, minutes=30, memo=random.randbytes(size - 163), fee=fee)


class Load:
    """Payments at a steady rate, each to a random sender. Delays count from when a payment was due."""

    def __init__(self, senders, rate, seconds, samples=SAMPLES):
        self.senders, self.rate, self.count = senders, rate, rate * seconds
        self.wallets = [Wallet() for _ in range(PAYERS)]
        self.answer_delays = [0.0] * self.count
        self.send_delays = [0.0] * self.count  # the benchmark's own share of those
        self.sent_to = []
        self.sample_every = self.count // samples + 1
        self.refusals = Counter()
        self.acknowledged = self.acknowledged_bytes = self.id_sum = 0
        self.sampled = {}  # id: the payment's number, and the wall clock when it was due

    def payment(self, number):
        return real_payment(self.wallets[number % PAYERS])

    def run(self):
        idle, waiting = {sender: [] for sender in self.senders}, selectors.DefaultSelector()
        started, wall_started, sent = time.monotonic(), time.time(), 0
        while sent < self.count or waiting.get_map():
            # Unread answers count as waiting, and each one makes the next payment dial a new connection.
            burst_end = sent + MOST_IN_A_BURST
            while (
                sent < min(self.count, burst_end)
                and started + sent / self.rate <= time.monotonic()
                and len(waiting.get_map()) < MOST_UNANSWERED
            ):
                sender = random.choice(self.senders)
                payment = self.payment(sent)
                self.sent_to.append(sender)
                sock = idle[sender].pop(0) if idle[sender] else nodes.connect(sender.api)
                sock.sendall(HEAD % len(payment) + payment)
                self.send_delays[sent] = time.monotonic() - started - sent / self.rate
                waiting.register(sock, selectors.EVENT_READ, (sent, sender, payment))
                sent += 1
            for key, _ in waiting.select(0 if sent == burst_end else 0.001):
                number, sender, payment = key.data
                self.answer_delays[number] = time.monotonic() - started - number / self.rate
                self.note_answer(key.fileobj.recv(4096), number, payment, wall_started + number / self.rate)
                idle[sender].append(waiting.unregister(key.fileobj).fileobj)

    def note_answer(self, answer, number, payment, due):
        if not answer.startswith(b"HTTP/1.1 202 "):
            code = re.search(rb'"code":"([a-z-]+)"', answer)
            self.refusals[code[1].decode() if code else "no answer"] += 1
            return
        name = hashlib.blake2b(payment, digest_size=32).hexdigest()
        self.acknowledged += 1
        self.acknowledged_bytes += len(payment)
        self.id_sum += hash(name)
        if number % self.sample_every == 0:
            self.sampled[name] = number, due

    def wait_delivered(self, holders):
        for node in holders:
            nodes.wait_for(
                lambda: node.status()["pool"]["transactions"] >= self.acknowledged, "every pool", DRAIN_SECONDS
            )

    def is_held_by(self, node):
        """Whether its pool shows exactly what was acknowledged, once each."""
        count = id_sum = 0
        for page in pages(node):
            names = re.findall(r'"id":"(\w+)"', page)
            count, id_sum = count + len(names), id_sum + sum(map(hash, names))
        return (count, id_sum) == (self.acknowledged, self.id_sum)

    def delivery_delays(self, node, after=0):
        """Pairs of a payment's number and its seconds to this node's pool."""
        for page in pages(node, after):
            for name, at_ms in re.findall(r'"id":"(\w+)","at_ms":(\d+)', page):
                if name in self.sampled:
                    number, due = self.sampled[name]
                    yield number, int(at_ms) / 1000 - due

    def verdict(self, holders):
        """Whether nothing was refused and every pool is right, and a line that says so."""
        time.sleep(0.2)  # a page may lag a delivery by 100 ms
        right = sum(map(self.is_held_by, holders))
        line = f"{right} of {len(holders)} pools hold exactly the {self.acknowledged} acknowledged"
        if self.refusals or right < len(holders):
            return False, f"FAILED: {line}; refused: {dict(self.refusals)}"
        return True, f"{line}; none refused"


def pages(node, after=0):
    with node.connection() as connection:
        while True:
            connection.request("GET", f"/v1/pool?{node.after(after)}&limit=10000&hex=false&terms=false")
            page = connection.getresponse().read().decode()
            if '"id"' not in page:
                return
            yield page
            after = int(re.match(r'"seq":(\d+)', page[page.rindex('"seq"') :])[1])
