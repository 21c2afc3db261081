"""Drains and restarts public nodes one by one under load, and records what wallets behind a load balancer meet.

    /usr/bin/python3 tests/process/rolling_drain.py NODES PAYMENTS_A_SECOND [--no-drain]

The nodes find each other by discovery, on loopback. There is no chain, so only the relay delivers. Half of the payments
go to gateways, and half to the nodes' own APIs. The balancer asks each port's /readyz every second, gives it up after
two failures, and repeats no request. A payment's time is from its first try to the last node that was running.
"""

import contextlib
import http.client
import json
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nodes import OCTETS, Network, exchange, wait_for
from payments import Wallet, tx_id
from ports import claim_port

SLOWEST = 2.5
HOME_NODES = 3


def ask(address, *request):
    try:
        with contextlib.closing(http.client.HTTPConnection(address, timeout=10)) as connection:
            answer = exchange(connection, *request)
        return answer.body["code"] if answer.status >= 400 else "ok"
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__


class Run:
    def __init__(self, network, count):
        self.public, self.failures, self.absences = [], {}, {}
        self.answers, self.drains, self.tried_at, self.over = Counter(), Counter(), {}, threading.Event()
        for _ in range(count):
            door = f"127.0.0.1:{claim_port()}"
            self.public.append(network.public(flags=[*self.seeds(), "--public-api", door, "--public-api-rate", 10**5]))
            self.failures |= {door: 0, self.public[-1].api: 0}
        self.nodes = self.public + [network.home(flags=self.seeds()) for _ in range(HOME_NODES)]
        for node in self.nodes:
            node.wait_ready()
            wait_for(lambda node=node: node.status()["peers"]["outbound"] >= min(count - 1, 4), "peers", 90)

    def seeds(self):
        return [word for seed in self.public[:3] for word in ("--seed-node", seed.listen)]

    def probe(self):
        def check(port):
            self.failures[port] = 0 if ask(port, "GET", "/readyz") == "ok" else self.failures[port] + 1

        with ThreadPoolExecutor(len(self.failures)) as threads:
            while not self.over.wait(1):
                list(threads.map(check, self.failures))

    def pay(self, payment):
        port = random.choice([port for port, failures in self.failures.items() if failures < 2])
        began = time.time()
        answer = ask(port, "POST", "/v1/transactions", payment, OCTETS)
        if answer == "ok":
            self.tried_at[tx_id(payment)] = began
        return answer

    def load(self, rate):
        wallets, calls, began = [Wallet() for _ in range(500)], [], time.monotonic()
        with ThreadPoolExecutor(rate // 2 + 8) as threads:
            while not self.over.wait(max(0, began + len(calls) / rate - time.monotonic())):
                calls.append(threads.submit(self.pay, wallets[int(500 * random.random() ** 3)].pay(minutes=50)))
        self.answers.update(call.result() for call in calls)

    def restart(self, node, drains):
        if drains:
            self.drains[node.request("POST", "/v1/drain").status] += 1
        left = time.time()
        node.stop()
        node.restart().wait_ready()
        self.absences[node] = left, time.time()
        wait_for(lambda: not any(self.failures.values()), "the balancer to have every port")

    def roll(self, rate, drains=True, victims=None):
        with ThreadPoolExecutor() as threads:
            helpers = threads.submit(self.probe), threads.submit(self.load, rate)
            try:
                wait_for(lambda: len(self.tried_at) > 3 * rate, "the load to begin")
                for node in self.public[:victims]:
                    self.restart(node, drains)
                    self.over.wait(2)
            finally:
                self.over.set()
        for helper in helpers:
            helper.result()

    def seconds(self):
        """Of each payment, the slowest last. It demands that every node has each in the end."""
        took = dict.fromkeys(self.tried_at, 0.0)
        for node in self.nodes:
            wait_for(lambda node=node: took.keys() <= node.pool_ids(), f"{node.data.name} to have every payment")
            left, back = self.absences.get(node, (0, 0))
            for entry in filter(lambda entry: entry["id"] in took, node.pool()):
                began, came = self.tried_at[entry["id"]], entry["at_ms"] / 1000
                if came < left or began > back:
                    took[entry["id"]] = max(took[entry["id"]], came - began)
                elif began < left:
                    took[entry["id"]] = max(took[entry["id"]], left - began)
        return sorted(took.values())


def main():
    count, rate = map(int, sys.argv[1:3]) if len(sys.argv) > 2 else sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(Network(Path(folder))) as network:
        run = Run(network, count)
        run.roll(rate, drains="--no-drain" not in sys.argv)
        seconds = run.seconds()
    shares = {f"p{share}": round(seconds[share * (len(seconds) - 1) // 100], 2) for share in (50, 99, 100)}
    print(json.dumps({"answers": run.answers, "drains": run.drains, "seconds": shares}))
    return int(set(run.answers) != {"ok"} or set(run.drains) - {204} != set() or seconds[-1] > SLOWEST)


if __name__ == "__main__":
    sys.exit(main())
