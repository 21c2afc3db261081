#!/usr/bin/python3
"""How long a real node with a million open payments takes to fill a block or look up ids, and if wallets notice.

Each must take 100 ms at most, from the request to the answer's last byte. It also shows what filling the pool cost the
node's deciding thread, which works with older programs too. Run: /usr/bin/python3 bench/best_block.py [LARKSPUR]
"""

import argparse
import gc
import heapq
import json
import multiprocessing
import pickle
import random
import statistics
import struct
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

from load import Load, parse_options, quantile, started_network
from nodes import Node, wait_for
from payments import Wallet, tx_id
from raw_peer import RawPeer

SHARES, REPEATS, LIMIT_SECONDS = 100, 15, 0.1
FLAGS = ["--ledger", "chain", "--block-timeout", "600", "--pool-mb", "1024"]


def sign(count: int) -> list[list[bytes]]:
    """Each payer's payments. Most have one, and a few have hundreds."""
    random.seed()
    payers = []
    while count > 0:
        wallet, its = Wallet(), min(count, int(random.paretovariate(2)), 1000)
        sizes = [random.randint(250, 350) for _ in range(its)]
        payers.append([wallet.pay(size=size, minutes=60, fee=int(size * (2 + random.lognormvariate(2, 1))))
                       for size in sizes])
        count -= its
    return payers


def signed(count: int, stock: Path | None) -> list[list[bytes]]:
    if stock and stock.exists():
        return list(pickle.loads(stock.read_bytes()))
    with multiprocessing.Pool(4) as workers:
        payers = [payer for part in workers.map(sign, [count // SHARES] * SHARES) for payer in part]
    if stock:
        stock.write_bytes(pickle.dumps(payers))
    return payers


def deciding_seconds(node: Node) -> float:
    assert node.process
    return int(Path(f"/proc/{node.process.pid}/schedstat").read_text().split()[0]) / 1e9


def fill(node: Node, twin: Node, payers: list[list[bytes]], wallets: list[Wallet]) -> None:
    accounts = [{"key": its[0][5:37].hex(), "balance": 10**12, "next_nonce": 0} for its in payers]
    accounts += [wallet.account(10**15) for wallet in wallets]
    for height, at in enumerate(range(0, len(accounts), 100_000), 1):
        for each in node, twin:
            each.take_block(height, accounts=accounts[at:at + 100_000])
    twin.stop()
    payments = [payment for its in payers for payment in its]
    peer, before = RawPeer(node), deciding_seconds(node)
    for at in range(0, len(payments), 5000):
        peer.fluff(payments[at:at + 5000])
        peer.discard_input()
    wait_for(lambda: node.status()["pool"]["transactions"] == len(payments), "the pool to fill", 300)
    cost = (deciding_seconds(node) - before) / len(payments)
    print(f"{len(payments)} payments of {len(payers)} payers: {cost * 1e6:.2f} µs each, {node.private_mib():.0f} MiB")


def expected_block(payers: list[list[bytes]], room: int) -> list[str]:
    def bid(payer: int, nonce: int) -> tuple[float, int, int]:
        payment = payers[payer][nonce]
        return -struct.unpack_from("<Q", payment, 77)[0] / len(payment), payer, nonce

    block, bids = [], sorted(bid(payer, 0) for payer in range(len(payers)))
    while bids and room >= 250:
        _, payer, nonce = heapq.heappop(bids)
        if len(payment := payers[payer][nonce]) <= room:
            block.append(tx_id(payment))
            room -= len(payment)
            if nonce + 1 < len(payers[payer]):
                heapq.heappush(bids, bid(payer, nonce + 1))
    return block


def timed(api: str, target: str, bodies: list[str | None]) -> tuple[list[float], bytes]:
    """The seconds that each took, and the last answer."""
    seconds, room = [], bytearray(b" " * (128 << 20))
    with closing(HTTPConnection(api)) as connection:
        for body in bodies:
            began = time.monotonic()
            connection.request("POST" if body else "GET", target, body)
            size = connection.getresponse().readinto(room)
            seconds.append(time.monotonic() - began)
            time.sleep(0.1)
    return seconds, bytes(room[:size])


def main() -> None:
    def add_more(parser: argparse.ArgumentParser) -> None:
        # It saves the minute of signing. It is off so that a run leaves nothing behind. Turn it on to
        # compare two programs within an hour. journal/best-block.md
        parser.add_argument("--stock", type=Path, help="a file that keeps the payments for the next run")

    options = parse_options(__doc__, add_more, payments=(1_000_000, "in the pool"),
                            block=(20_000, "payments in a block"))
    with started_network(options) as (network, flags), ProcessPoolExecutor(1) as maker:
        maker.submit(int).result()  # so that it forks while this process is small
        payers, wallets = signed(options.payments, options.stock), Load([], 1, 1).wallets
        node = network.public(flags=flags + FLAGS)
        twin = network.home(node, flags=flags + FLAGS)  # without a peer, wallets' payments would wait outside the pool
        fill(node, twin, payers, wallets)
        if options.block == 0:
            return
        expected = expected_block(payers, 300 * options.block)
        asked = min(options.block, 10_000)
        wanted = [[random.choice(its) for its in random.choices(payers, k=asked)] for _ in range(REPEATS)]
        twin.start()
        wait_for(lambda: twin.status()["pool"]["transactions"] == options.payments, "its peer", 600)
        gc.freeze()  # or a collection would hold up the wallets
        best, met = f"/v1/pool/best?max_bytes={300 * options.block}", True
        targets = {"best": best, "best, ids only": best + "&hex=false&terms=false", "lookup": "/v1/transactions/lookup"}
        for name, target in targets.items():
            bodies = [json.dumps({"ids": list(map(tx_id, each))}) if name == "lookup" else None for each in wanted]
            load = Load([node], 200, 3)
            load.wallets = wallets
            asking = maker.submit(timed, node.api, target, bodies)
            load.run()
            seconds, text = asking.result()
            if name == "lookup":
                assert json.loads(text) == {"found": [payment.hex() for payment in wanted[-1]], "missing": []}
            elif options.block < options.payments:  # or the wallets' payments are in it too
                assert [entry["id"] for entry in json.loads(text)["entries"]] == expected
            median, waits = statistics.median(seconds), load.answer_delays
            met &= median <= LIMIT_SECONDS and max(waits) < 1 and not load.refusals
            print(f"{name:<15} median {median * 1000:5.1f} ms, worst {max(seconds) * 1000:5.1f};  wallets p99 "
                  f"{quantile(waits, 0.99) * 1000:3.0f} ms, worst {max(waits) * 1000:3.0f}, "
                  f"refused {load.refusals.total()}")
        print("met" if met else "MISSED")


if __name__ == "__main__":
    main()
