"""What a shop's stream costs its node. It builds nothing, and needs about 6 cores.

  /usr/bin/python3 bench/shop_cost.py build/larkspur

Three home nodes on the chain's ledger get the same payments and blocks. One has no shop. One has a shop that gets 1% of
the payments, and reads them live. One follows every payee, which is what a log for all keys would cost any node.
"""

import json
import multiprocessing
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from load import Load, parse_options, quantile, real_payment, started_network
from node_cost import in_background

SHOP, OTHERS = bytes([7]) * 32, bytes(32)
BALANCE = 10**12


class ShopLoad(Load):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.made = []

    def payment(self, number):
        wallet = self.wallets[number % len(self.wallets)]
        self.made.append(real_payment(wallet, SHOP if number % 100 == 0 else OTHERS, largest_amount=1000))
        return self.made[-1]


def make_blocks(network, load, stop, every):
    """Each block confirms what had been sent by the time of the block before."""
    height, done, due, payers = 1, 0, 0, len(load.wallets)
    while not stop.wait(every):
        accounts = [it.account(BALANCE, (due - index + payers - 1) // payers) for index, it in enumerate(load.wallets)]
        height += 1
        block = height, load.made[done:due], accounts
        done, due = due, len(load.made)
        with ThreadPoolExecutor() as threads:
            list(threads.map(lambda node: node.take_block(*block), network.nodes))


def cpu_seconds(node):
    """Of threads that have ended too, since each batch of events is written by a new one."""
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_live(node, delays):
    with node.connection() as connection:
        connection.request("GET", f"/v1/events?payee={SHOP.hex()}", headers={"Accept": "text/event-stream"})
        for line in connection.getresponse():
            if line.startswith(b"data:") and (event := json.loads(line[5:]))["type"] == "covered":
                delays.append(time.time() * 1000 - event["at_ms"])


def main():
    options = parse_options(__doc__, rate=(3000, "payments a second"), seconds=(100, "of load"), block=(5, "seconds"))
    with started_network(options) as (network, flags), multiprocessing.Manager() as manager:
        flags = [*flags, "--ledger", "chain"]
        hub = network.public(flags=flags)
        *senders, none, one, every = (network.home(hub, flags=flags).wait_ready() for _ in range(5))
        measured = {"no shop": none, "a shop with 1%": one, "every payee": every}
        for key in SHOP, OTHERS:
            every.get(f"/v1/events?payee={key.hex()}")
        load, delays, stop = ShopLoad(senders, options.rate, options.seconds), manager.list(), threading.Event()
        for node in network.nodes:
            node.take_block(1, accounts=[wallet.account(BALANCE) for wallet in load.wallets])
        with in_background(read_live, one, delays), ThreadPoolExecutor() as threads:
            time.sleep(2)  # for first hops to settle
            before = {node: cpu_seconds(node) for node in measured.values()}
            blocks = threads.submit(make_blocks, network, load, stop, options.block)
            try:
                load.run()
            finally:
                stop.set()
            blocks.result()
            time.sleep(3)
        for name, node in measured.items():
            spent = (cpu_seconds(node) - before[node]) / load.acknowledged
            disk = sum(file.stat().st_size for file in node.data.glob("ledger-tables/*")) / 2**20
            print(f"{name}: {spent * 1e6:.1f} us a transaction, {node.private_mib():.1f} MiB, {disk:.1f} MiB of tables")
        first = every.get(f"/v1/events?payee={SHOP.hex()}&limit=1")["events"][0]
        print(f"following every payee, the shop's stream now begins with: {first['type']} {first.get('reason', '')}")
        delays = list(delays)
        print(f"from covered to the shop: p50 {quantile(delays, 0.5):.0f} ms, p99 {quantile(delays, 0.99):.0f} ms")
        print(f"{load.acknowledged} acknowledged, {len(delays)} covered at the shop; refused: {dict(load.refusals)}")
        return 1 if load.refusals else 0


if __name__ == "__main__":
    sys.exit(main())
