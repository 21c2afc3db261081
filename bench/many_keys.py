"""The example processor, with a million keys and two nodes, one of which is killed. It needs about 7 cores.

  /usr/bin/python3 bench/many_keys.py build/larkspur

Wallets pay at a public node, which feeds the processor's two. A tenth of the payments are sales, and fresh orders come
all the time. The node that is being read is killed, and later started again. What was shipped, and all the events of
both nodes, are then held against the chain.
"""

import argparse
import itertools
import json
import math
import multiprocessing
import random
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

from load import parse_options, quantile, real_payment, started_network
from node_cost import in_background
from nodes import ROOT, Node, wait_for
from payments import Wallet, tx_id

sys.path.append(str(ROOT / "examples"))
from processor import Processor  # type: ignore[import]  # noqa: E402

PAYERS, BALANCE, BATCH = 20_000, 10**15, 250
BLOCK_SECONDS = 2
WATCH = "/v1/watches/orders"
WALLETS = [Wallet() for _ in range(PAYERS)]


def sign(payer: int, nonce: int, payee: str | None) -> bytes:
    WALLETS[payer].nonces = itertools.count(nonce)
    return bytes(real_payment(WALLETS[payer], bytes.fromhex(payee) if payee else None, largest_amount=10**6))


def serve(apis: list[str], books: Path, orders_a_second: int) -> None:
    with books.with_suffix(".log").open("w", buffering=1) as log:
        processor = Processor(apis, books, lambda line: log.write(f"{time.time()} {line}\n"))
        threading.Thread(target=processor.run, daemon=True).start()
        for number in itertools.count():
            processor.order(f"fresh-{number}", 1)
            time.sleep(1 / orders_a_second)


def all_events(node: Node, query: str) -> Iterator[dict[str, Any]]:
    while (page := node.get(f"{WATCH}/events?limit=10000&{query}"))["events"]:
        yield from page["events"]
        query = f"after={page['next_after']}"


class Run:
    def __init__(self, options: argparse.Namespace, hub: Node, ours: list[Node]):
        self.options, self.hub, self.ours = options, hub, ours
        self.keys = [random.randbytes(32).hex() for _ in range(options.keys)]
        count = options.rate * options.seconds
        weights = [(rank + 1) ** (-options.skew / 10) for rank in range(PAYERS)]
        self.payers = random.choices(range(PAYERS), weights, k=count)
        # Some customers pay twice.
        orders = [random.randrange(options.keys) if random.random() < 0.1 else None for _ in range(count)]
        self.nonces = [next(WALLETS[payer].nonces) for payer in self.payers]
        payees = [None if order is None else self.keys[order] for order in orders]
        with multiprocessing.Pool(8) as pool:
            self.payments = pool.starmap(sign, zip(self.payers, self.nonces, payees, strict=True))
        self.ids = list(map(tx_id, self.payments))
        self.sales = {self.ids[index]: order for index, order in enumerate(orders) if order is not None}
        self.blocks: list[tuple[int, list[bytes], list[dict[str, object]]]] = []
        self.blocks.append((1, [], [it.account(BALANCE) for it in WALLETS]))
        self.confirmed: dict[str, tuple[int, float]] = {}  # each sale's height, and when that was made
        self.acknowledged, self.started, self.over = 0, 0.0, threading.Event()
        self.shipped_at: dict[int, float] = {}
        self.answered_at: list[float] = []  # each batch
        self.refusals: Counter[str] = Counter()

    def add_keys(self, books: Path) -> None:
        with closing(Processor([self.hub.api], books, print).open_books()) as db, db:
            db.executemany("insert into orders values (?, ?, '', 1, null)", enumerate(self.keys))
        for node in self.ours:
            memory, began = node.private_mib(), time.time()
            for start in range(0, len(self.keys), 10_000):
                body = json.dumps({"add": self.keys[start:start + 10_000]})
                assert node.request("POST", f"{WATCH}/keys", body).status == 204
            print(f"{len(self.keys)} keys: {time.time() - began:.1f} s, {node.private_mib() - memory:.0f} MiB")

    def send(self, start: int) -> float:
        """Returns how long after it was due the batch was acknowledged."""
        due = self.started + start / self.options.rate
        time.sleep(max(0, due - time.time()))
        left = [payment.hex() for payment in self.payments[start:start + BATCH]]
        while left:
            answer = self.hub.request("POST", "/v1/transactions/batch", json.dumps({"transactions": left})).body
            results = answer.get("results", [answer] * len(left))
            left = [payment for payment, result in zip(left, results, strict=True) if "code" in result]
            self.refusals.update(result["code"] for result in results if "code" in result)
            time.sleep(0.2 if left else 0)
        return float(time.time() - due)

    def make_blocks(self) -> None:
        """Each confirms what had been acknowledged some blocks earlier."""
        ends = [0] * (self.options.lag + 1)
        while ends[0] < len(self.ids):
            time.sleep(BLOCK_SECONDS)
            taken, height = range(ends.pop(0), ends[0]), len(self.blocks) + 1
            ends.append(self.acknowledged)
            nonces = {self.payers[index]: self.nonces[index] + 1 for index in taken}
            ids = self.ids[taken.start:taken.stop]
            self.confirmed |= dict.fromkeys(self.sales.keys() & ids, (height, time.time()))
            accounts = [WALLETS[payer].account(BALANCE, nonce) for payer, nonce in nonces.items()]
            self.blocks.append((height, self.payments[taken.start:taken.stop], accounts))

    def post_blocks(self, node: Node) -> None:
        posted = 0
        while not self.over.wait(0.01):
            try:
                for block in self.blocks[posted:posted + 1]:
                    posted += node.offer_block(*block, charges=False).status == 200
            except OSError:
                continue

    def kill_and_restart(self) -> None:
        time.sleep(0.6 * self.options.seconds)
        self.ours[0].kill()
        time.sleep(0.15 * self.options.seconds)
        self.ours[0].restart()

    def load(self) -> None:
        with ThreadPoolExecutor(5) as chain, ThreadPoolExecutor(16) as wallets:
            work = [chain.submit(self.post_blocks, node) for node in (self.hub, *self.ours)]
            try:
                self.started = time.time()
                blocks, fault = chain.submit(self.make_blocks), chain.submit(self.kill_and_restart)
                waits = []
                for wait in wallets.map(self.send, range(0, len(self.ids), BATCH)):
                    waits.append(wait)
                    self.answered_at.append(time.time())
                    self.acknowledged = min(self.acknowledged + BATCH, len(self.ids))
                rate = self.acknowledged / (time.time() - self.started)
                print(f"{rate:.0f} payments a second; slowest answer {max(waits):.2f} s; refused {dict(self.refusals)}")
                blocks.result()
                fault.result()
                wait_for(lambda: all(map(self.has_caught_up, self.ours)), "both nodes", 120)
            finally:
                self.over.set()
        for each in work:
            each.result()

    def has_caught_up(self, node: Node) -> bool:
        status = node.status()
        return status["chain"]["height"] == len(self.blocks) and not status["missed_payments"]

    def check_shipping(self, log: Path) -> bool:
        lines = [line.replace(",", "").replace(":", "").split() for line in log.read_text().splitlines()]
        shipped = [line for line in lines if line[2] == "SHIPPED"]
        self.shipped_at = times = {int(line[1]): float(line[0]) for line in shipped}
        faults = {
            "missed": len(set(self.sales.values()) - times.keys()),
            "twice": len(shipped) - len(times),
            "unpaid": sum(self.sales.get(line[4]) != int(line[1]) for line in shipped),
            "gaps": len(lines) - len(shipped),
        }
        print(f"{len(self.sales)} sales; shipped on {dict(Counter(line[-1] for line in shipped))}; {faults}")
        waits = [float(line[0]) - self.confirmed[line[4]][1] for line in shipped]
        print(f"from a sale's block to its shipping: p50 {quantile(waits, 0.5):.2f} s, at most {max(waits):.2f} s")
        return not any(faults.values())

    def check_events(self, node: Node, above: int) -> bool:
        began = time.time()
        told: dict[str, list[dict[str, Any]]] = {}
        for event in all_events(node, f"from_height={above}"):
            if node is self.ours[0] and event.get("reason") == "late-key":
                continue  # it did get the keys late that were made while it was down
            told.setdefault(event.get("id", ""), []).append(event)
        took = time.time() - began
        wrong = [f"no sale: {told[each]}" for each in told.keys() - self.sales.keys()]
        for index, sale in enumerate(self.ids):
            if sale in self.sales and not self.is_right(index, told.get(sale, []), above):
                wrong.append(f"payment {index}, of block {self.confirmed[sale][0]}: {told.get(sale)}")
        print(f"{node.data.name}, above block {above}: {len(told)} sales in {took:.2f} s; {len(wrong)} wrong")
        sys.stdout.writelines(f"  {line[:2000]}\n" for line in wrong[:5])
        return not wrong

    def is_right(self, index: int, events: list[dict[str, Any]], above: int) -> bool:
        order, (height, _) = self.sales[self.ids[index]], self.confirmed[self.ids[index]]
        if not events:  # the processor drops the key of a shipped order, so a second payment may come too late
            return height <= above or self.shipped_at.get(order, math.inf) < self.answered_at[index // BATCH] + 1
        types = [event["type"] for event in events]
        payees = {event["payee"] for event in events}
        found = types[0], types.count("seen"), types[-1], events[-1].get("height"), payees
        return found == ("seen", 1, "confirmed", height, {self.keys[order]})


def main() -> int:
    options = parse_options(
        __doc__,
        keys=(1_000_000, "in the watch"),
        rate=(10_000, "payments a second"),
        seconds=(90, "of load"),
        lag=(1, "blocks that a payment waits; with 8, sales ship on `safe`"),
        skew=(8, "of the payers, as tenths in Zipf's law; with a long lag, the busiest must not reach its cap"),
        orders=(50, "fresh ones a second, at most"),
    )
    with started_network(options) as (network, flags):
        flags = [*flags, "--ledger", "chain"]
        hub = network.public(flags=flags)
        run = Run(options, hub, [network.home(hub, flags=flags).wait_ready() for _ in range(2)])
        for node in network.nodes:
            node.wait_watching(*run.blocks[0])
        books = network.folder / "books.db"
        run.add_keys(books)
        with in_background(serve, [node.api for node in run.ours], books, options.orders):
            time.sleep(8)  # it begins by giving its node all keys again
            run.load()
            time.sleep(3)
        right = [run.check_shipping(books.with_suffix(".log"))]
        survivor = run.ours[1]
        disk = sum(file.stat().st_size for file in survivor.data.glob("ledger-tables/*")) / 2**20
        print(f"the surviving node: {survivor.private_mib():.0f} MiB of memory, {disk:.0f} MiB of tables")
        survivor.kill()
        began = time.time()
        survivor.restart().status()
        print(f"its restart after a kill: {time.time() - began:.2f} s, and then {survivor.private_mib():.0f} MiB")
        right += [run.check_events(node, above) for node in run.ours for above in (1, max(1, len(run.blocks) - 20))]
        began = time.time()
        right.append(survivor.request("DELETE", WATCH).status == 204)
        print(f"deleting the watch: {time.time() - began:.2f} s")
        return 0 if all(right) else 1


if __name__ == "__main__":
    sys.exit(main())
