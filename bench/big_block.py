#!/usr/bin/python3
"""How long a real node keeps a wallet waiting while it takes a minute's spike in one block, how long it then
takes to restart, and the same wait while it drops that block. journal/ledger-store.md has the figures."""

import itertools
import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "process"))

from nodes import Network, wait_for
from payments import Wallet, tx_id
from raw_peer import RawPeer

PAYERS, EACH, IDLE_ACCOUNTS, PLENTY = 1800, 100, 100_000, 10**12


def post(node, wallets, name, block):
    body = json.dumps(block).encode()
    waits, before, began = [], node.private_mib(), time.monotonic()
    with ThreadPoolExecutor(1) as chain:
        posting = chain.submit(node.request, "POST", "/v1/chain/blocks", body, node.chain_header())
        while not posting.done():
            payment, asked = next(wallets).pay(), time.monotonic()
            answer = node.submit(payment)
            assert answer.status == 202, answer.body
            waits.append(time.monotonic() - asked)
            time.sleep(0.005)
    assert posting.result().status == 204
    print(f"{name} of {len(body) / 1e6:.0f} MB was answered in {time.monotonic() - began:.2f} s")
    print(f"the longest of {len(waits)} acknowledgements meanwhile took {max(waits):.3f} s")
    print(f"private memory went from {before:.0f} to {node.private_mib():.0f} MiB")


def measure(node):
    payers, bystanders = [Wallet() for _ in range(PAYERS)], [Wallet() for _ in range(100)]
    wallets = itertools.cycle(bystanders)  # one would reach its cap
    node.take_block(1, accounts=[one.account(PLENTY) for one in bystanders + payers])
    payments = [payer.pay() for _ in range(EACH) for payer in payers]
    peer = RawPeer(node)
    for first in range(0, len(payments), 5000):
        peer.fluff(payments[first : first + 5000])
        peer.discard_input()
    wait_for(lambda: node.status()["pool"]["transactions"] == len(payments), "the pool to fill")
    peer.socket.close()
    time.sleep(10)  # after such a flood, the node refuses wallets for a while

    accounts = [payer.account(PLENTY, EACH) for payer in payers]
    accounts += [{"key": f"{number:064x}", "balance": 1, "next_nonce": 0} for number in range(IDLE_ACCOUNTS)]
    confirmed, parent = list(map(tx_id, payments)), "1" * 64
    block = {"height": 2, "hash": "a" * 64, "parent": parent, "confirmed": confirmed, "accounts": accounts}
    post(node, wallets, "a block", block)
    time.sleep(3)  # for the pool's sync
    node.kill()
    began = time.monotonic()
    node.start()
    print(f"a restart took {time.monotonic() - began:.2f} s, to {node.private_mib():.0f} MiB")
    post(node, wallets, "its empty rival", {"height": 2, "hash": "b" * 64, "parent": parent})
    assert node.status()["pool"]["transactions"] >= len(payments)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        network = Network(Path(folder))
        try:
            measure(network.public(flags=["--ledger", "chain"]))
        finally:
            network.close()
