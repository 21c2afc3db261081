"""A chain and its wallets, which drive a node through its HTTP interface alone.

The node gets its accounts in one snapshot. Wallets pay at a second node, whose ledger is open, and each payment
must reach the first one's pool within 10 s. Payers are drawn from all the accounts by Zipf's law, and payees evenly.
A block every 2 s confirms what was sent 2 s before it.
"""

import bisect
import hashlib
import json
import multiprocessing
import os
import random
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from four_cores import cpu_by_thread
from load import quantile
from nacl.signing import SigningKey
from payments import Wallet, tx_id

BALANCE = 10**12
PREFIXES = 1 << 16  # the accounts that never pay differ in these two bytes, and share the rest
ZIPF = 0.8
BATCHES_A_SECOND = 20
BLOCK_SECONDS = 2
PROMISED_SECONDS = 10


def zipf_rank(accounts: int) -> int:
    return int((1 + random.random() * (accounts ** (1 - ZIPF) - 1)) ** (1 / (1 - ZIPF)))


def signed(order: tuple[int, int, bytes, int]) -> bytes:
    rank, nonce, payee, memo = order
    wallet = Wallet.__new__(Wallet)
    wallet.key = SigningKey(hashlib.blake2b(b"%d" % rank, digest_size=32).digest())
    payment: bytes = wallet.pay(payee, nonce=nonce, minutes=55, memo=os.urandom(memo))
    return payment


class Chain:
    def __init__(self, accounts: int, count: int, memo: int = 0) -> None:
        self.tails = sorted(os.urandom(30).hex() for _ in range(-(-accounts // PREFIXES)))
        used: Counter[int] = Counter()
        orders = []
        for _ in range(count):
            rank = zipf_rank(accounts)
            orders.append((rank, used[rank], os.urandom(2) + bytes.fromhex(random.choice(self.tails)), memo))
            used[rank] += 1
        with multiprocessing.Pool(len(os.sched_getaffinity(0))) as signers:
            self.payments = signers.map(signed, orders, 1000)
        self.changed: dict[str, list[int]] = defaultdict(lambda: [BALANCE, 0])
        self.height = 1
        self.makers: dict[str, Any] | None = None

    def block(self, payments: list[bytes]) -> dict[str, Any]:
        transactions = [payment.hex() for payment in payments]
        return {"height": self.height, "hash": f"{self.height:064x}", "time": int(time.time()),
                "transactions": transactions, "failed": []}

    def head(self, node: Any, keep: int) -> dict[str, Any]:
        version = node.request("GET", "/v1/chain", headers=node.chain_header()).body["version"]
        return {"version": version, "keep": {"height": keep, "hash": f"{keep:064x}"},
                "final": keep, "newest": True, "makers": self.makers}

    def snapshot(self, node: Any) -> Iterator[bytes]:
        payers = defaultdict(set)
        for payment in self.payments:
            payers[payment[5:7].hex()].add(payment[7:37].hex())
        yield f"{json.dumps(self.head(node, 0))}\n{json.dumps(self.block([]))}\n".encode()
        count = 0
        for number in range(PREFIXES):
            prefix, tails = f"{number:04x}", self.tails.copy()
            for tail in payers[prefix]:
                bisect.insort(tails, tail)
            before, after = f'{{"key":"{prefix}', f'","balance":{BALANCE},"next_nonce":0}}\n'
            count += len(tails)
            yield (before + (after + before).join(tails) + after).encode()
        yield f'{{"accounts":{count}}}\n'.encode()

    def confirm(self, node: Any, payments: list[bytes]) -> float:
        """Returns the seconds that the node took."""
        for payment in payments:
            payer = self.changed[payment[5:37].hex()]
            payer[0], payer[1] = payer[0] - len(payment) - 1, payer[1] + 1
            self.changed[payment[37:69].hex()][0] += 1
        keys = {key.hex() for payment in payments for key in (payment[5:37], payment[37:69])}
        accounts = [{"key": key, "balance": self.changed[key][0], "next_nonce": self.changed[key][1]} for key in keys]
        self.height += 1
        step = json.dumps(self.head(node, self.height - 1) | {"blocks": [self.block(payments)], "accounts": accounts})
        started = time.monotonic()
        answer = node.request("POST", "/v1/chain", step, node.chain_header())
        assert answer.status == 200, answer.body
        return time.monotonic() - started


def in_groups(payments: list[bytes], size: int) -> list[list[bytes]]:
    return [payments[slice(first, first + size)] for first in range(0, len(payments), size)]


def peak_mib(node: Any) -> float:
    return int(Path(f"/proc/{node.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def carry(chain: Chain, node: Any, source: Any, rate: int) -> int:
    """Returns how many payments were late or refused."""
    size, start = rate // BATCHES_A_SECOND, time.time() + 1
    batches = in_groups(chain.payments, size)

    def send(number: int) -> int:
        body = json.dumps({"transactions": [payment.hex() for payment in batches[number]]})
        time.sleep(max(0, start + number / BATCHES_A_SECOND - time.time()))
        answer = source.request("POST", "/v1/transactions/batch", body, {"Content-Type": "application/json"})
        return len(batches[number]) - sum("id" in result for result in answer.body.get("results", []))

    steps, by_block = [], {}
    in_block = rate * BLOCK_SECONDS
    with ThreadPoolExecutor(BATCHES_A_SECOND) as wallets:
        refusals = wallets.map(send, range(len(batches)))
        for number, block in enumerate(in_groups(chain.payments, in_block)):
            time.sleep(max(0, start + (number + 2) * BLOCK_SECONDS - time.time()))
            by_block[number] = time.time()
            steps.append(chain.confirm(node, block))
        refused = sum(refusals)
    loop, others = (1e6 * seconds / len(chain.payments) for seconds in cpu_by_thread(node))
    arrived: dict[str, float] = {}
    page = node.get("/v1/pool?after=0&settled=true&limit=10000")
    while page["entries"]:
        arrived |= {entry["id"]: entry["at_ms"] / 1000 for entry in page["entries"]}
        page = node.get(f"/v1/pool?after={page['entries'][-1]['seq']}&epoch={page['epoch']}&settled=true&limit=10000")
    times = [arrived.get(tx_id(payment), float("inf")) for payment in chain.payments]
    delays = [at - start - index // size / BATCHES_A_SECOND for index, at in enumerate(times)]
    late = sum(delay > PROMISED_SECONDS for delay in delays)
    brought = sum(at > by_block[index // in_block] for index, at in enumerate(times))
    print(f"{len(delays)} payments: {refused} refused, {late} late, {brought} no sooner than their block")
    print(f"pooled, s: median {quantile(delays, 0.5):.2f}, p99 {quantile(delays, 0.99):.2f}, most {max(delays):.2f}")
    print(f"a step, s: median {quantile(steps, 0.5):.2f}, most {max(steps):.2f}")
    print(f"CPU for each payment, the snapshot included: event loop {loop:.0f} us, other threads {others:.0f} us")
    return int(refused + late)
