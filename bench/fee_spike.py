#!/usr/bin/python3
"""How many payments at the suggested fee get into the next three blocks, in spikes that overfill the blocks.

Each shape runs on three real nodes of its own. A crowd pays at one, wallets ask for the fee and pay at another, and the
chain takes the best of the third's pool. The seed draws each shape's size of block, load and fees.
Nine in ten must get in. It takes about two minutes. Run: /usr/bin/python3 bench/fee_spike.py [LARKSPUR]
"""

import argparse
import json
import math
import multiprocessing
import random
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass

from load import parse_options, started_network
from nodes import Node
from payments import Wallet, tx_id

TICK, TICKS_PER_BLOCK = 0.1, 20
CALM_BLOCKS, SPIKE_BLOCKS = 5, 40
FLAGS = ["--ledger", "chain", "--block-timeout", "600"]


@dataclass
class Shape:
    load: Callable[[float], float]  # in blocks' worth, by the share of the spike that has passed
    fee: Callable[[float], float]  # draws one of the crowd's, for each byte
    followers: float = 0.05  # the share of all payments that pay the suggested fee
    gap: Callable[[], float] = lambda: 1  # draws the time until the next block, in usual ones


def shapes(draw: random.Random) -> dict[str, Shape]:
    load, usual, spread = draw.uniform(2, 4), draw.uniform(10, 80), draw.uniform(0.4, 1.2)

    def around(fee: float) -> float:
        return fee * draw.lognormvariate(0, spread)

    return {
        "plateau": Shape(lambda _: load, lambda _: around(usual)),
        "bell": Shape(lambda at: 1 + load * math.sin(math.pi * at),
                      lambda at: around(2 + usual * math.sin(math.pi * at))),
        "waves": Shape(lambda at: load * (1.5 if at * 5 % 1 < 0.5 else 0.2), lambda _: around(usual)),
        "flash": Shape(lambda at: 0.8 + 4 * load * math.exp(-10 * at), lambda _: around(usual)),
        "heavy tail": Shape(lambda _: load, lambda _: usual / 4 * draw.paretovariate(1.1)),
        "round fees": Shape(lambda _: load, lambda _: draw.choice([5, 10, 10, 20, 20, 50, 100])),
        "bidding war": Shape(lambda _: load, lambda at: around(3 * 100**at)),
        "many follow": Shape(lambda _: load, lambda _: around(usual), followers=0.6 / load),
        "random blocks": Shape(lambda _: load, lambda _: around(usual), gap=lambda: 0.3 + draw.expovariate(1 / 0.7)),
        "staircase": Shape(lambda at: 1.2 + load * int(at * 4) / 3, lambda at: around(usual * 1.5 ** int(at * 4))),
        "sawtooth": Shape(lambda at: 1 + load * (at * 3 % 1), lambda at: around(usual * (0.5 + at * 3 % 1))),
        "two crowds": Shape(lambda _: load, lambda at: around(usual * (8 if draw.random() < at / 2 else 1))),
        "barely full": Shape(lambda _: 1.15, lambda _: around(usual), followers=0.1),
    }


class Chain:
    """Each payer pays once, so that nobody waits behind a cheaper payment of its own."""

    def __init__(self, nodes: list[Node], room: int, payers: int):
        self.nodes, self.room, self.height = nodes, room, 1
        self.wallets = [Wallet() for _ in range(payers)]
        self.confirmed_at: dict[str, int] = {}
        self.cheapest: dict[int, float] = {}  # by height, the fee below which a twentieth of the block lies
        for node in nodes:
            node.take_block(1, accounts=[wallet.account(10**15) for wallet in self.wallets])

    def make_block(self) -> None:
        entries = self.nodes[0].get(f"/v1/pool/best?max_bytes={300 * self.room}")["entries"]
        self.height += 1
        self.confirmed_at |= dict.fromkeys((entry["id"] for entry in entries), self.height)
        fees = sorted(2 * int(entry["fee"]) / len(entry["hex"]) for entry in entries) or [1]
        self.cheapest[self.height] = fees[len(fees) // 20]
        accounts = [{"key": entry["payer"], "balance": 0, "next_nonce": 1} for entry in entries]
        for node in self.nodes:
            node.take_block(self.height, [bytes.fromhex(entry["hex"]) for entry in entries], accounts)

    def pay(self, node: Node, fees: list[float]) -> list[str]:
        sizes = [random.randint(200, 400) for _ in fees]
        payments = [self.wallets.pop().pay(size=size, fee=int(max(fee, 1) * size))
                    for fee, size in zip(fees, sizes, strict=True)]
        body = json.dumps({"transactions": [payment.hex() for payment in payments]})
        results = node.request("POST", "/v1/transactions/batch", body).body["results"]
        assert all("id" in result for result in results), results
        return list(map(tx_id, payments))


def run(options: argparse.Namespace, name: str) -> tuple[float, str]:
    draw = random.Random(f"{options.seed} {name}")
    shape, room = shapes(draw)[name], draw.randint(100, 300)
    with started_network(options) as (network, flags):
        maker = network.public(flags=flags + FLAGS)
        crowd = network.public(maker, flags=flags + FLAGS)
        home = network.home(maker, crowd, flags=flags + FLAGS)
        chain = Chain([maker, crowd, home], room, 7 * room * SPIKE_BLOCKS)
        home.wait_ready()
        sent: dict[str, tuple[int, int]] = {}  # the height then, and the fee
        due = time.monotonic()
        for block in range(-CALM_BLOCKS, SPIKE_BLOCKS + 2):
            ticks = round(TICKS_PER_BLOCK * shape.gap())
            for tick in range(ticks):
                at = min((block + tick / ticks) / SPIKE_BLOCKS, 0.999)
                count = int(draw.random() + room / TICKS_PER_BLOCK * (shape.load(at) if block >= 0 else 0.4))
                followers = sum(draw.random() < shape.followers for _ in range(count) if 0 <= block < SPIKE_BLOCKS)
                chain.pay(crowd, [shape.fee(at) if block >= 0 else draw.uniform(1, 3)
                                  for _ in range(count - followers)])
                fee = home.get("/v1/fees")["suggested"]
                sent |= dict.fromkeys(chain.pay(home, [fee] * followers), (chain.height, fee))
                due += TICK
                time.sleep(max(0, due - time.monotonic()))
            chain.make_block()
        left = maker.status()["pool"]["transactions"] / room
    share = statistics.mean(chain.confirmed_at.get(name, math.inf) <= height + 3 for name, (height, _) in sent.items())
    paid = statistics.median(fee / min(chain.cheapest[height + more] for more in (1, 2, 3))
                             for height, fee in sent.values())
    return share, (f"{name:<14}{share:7.1%} of {len(sent):5}   paid {paid:4.2f} times the lowest that got in   "
                   f"{left:3.0f} blocks of {room} left")


def main() -> None:
    options = parse_options(__doc__, seed=(1, "of the shapes"))
    names = list(shapes(random.Random()))
    with multiprocessing.Pool(len(names)) as workers:
        shares, lines = zip(*workers.starmap(run, [(options, name) for name in names]), strict=True)
    print(*lines, "met" if min(shares) >= 0.9 else "MISSED", sep="\n")


if __name__ == "__main__":
    main()
