#!/usr/bin/python3
"""How long a real node with a full pool keeps wallets waiting: through catch-ups, blocks and expiry.

The pool is as full as wallets may make it at the default size. They must be answered within 100 ms at p99, and 300 ms at worst.
It takes about seven minutes, and 2 GB of disk. The node's wall clock is moved by build/tests/libjumping_clock.so.
Run: /usr/bin/python3 bench/full_pool.py [LARKSPUR]
"""

import gc
import itertools
import json
import multiprocessing
import os
import re
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from load import PAYERS, Load, parse_options, quantile, started_network
from nodes import BUILD, preloading, snapshot_lines, wait_for
from payments import Wallet, tx_id
from raw_peer import RawPeer
from siege import siege

import raw_peer

CLOCK_LIBRARY = preloading("tests/libjumping_clock.so")
P99_SECONDS, WORST_SECONDS = 0.1, 0.3
RATE, PLENTY, HIGH_FEE = 100, 10**12, 10**8
SPIKE = 180_000  # the oldest payments, which all expire in one minute
SPIKE_LIVES, USUAL_MINUTE = 10, 24_000  # minutes; and the payments that expire in each later one
MOST_ACCOUNTS = 350_000  # in a block that has as many ids
STRANGERS, DROPPED_AFTER = 110, 7
SHARES = 65  # in which the payments are signed
LEAP_SECONDS = 120  # until a node believes a clock that has leapt


class Clock:
    """The nodes' wall clock, which stands still unless it is set."""

    def __init__(self, folder, minute):
        self.file = folder / "clock"
        self.env = CLOCK_LIBRARY | {"JUMPING_CLOCK": str(self.file)}
        self.set(minute)

    def set(self, minute):
        self.minute = minute
        self.file.with_suffix(".new").write_text(str(minute * 60))
        self.file.with_suffix(".new").replace(self.file)


def minutes_until(minute):
    return minute - int(time.time() // 60)


def count(node):
    return node.status()["pool"]["transactions"]


def sign(job):
    """The payments of some payers, as pairs of a payer's key and its payments."""
    payers, expiries = job
    wallets = [Wallet() for _ in range(payers)]
    return [
        (bytes(wallet.key.verify_key).hex(), [wallet.pay(minutes=minutes_until(expiry)) for expiry in expiries[number::payers]])
        for number, wallet in enumerate(wallets)
    ]


def make_stock(network, flags, options, stock):
    """Fills a node's pool, and leaves its data folder and a list of the payers in `stock`."""
    clock = Clock(network.folder, int(time.time() // 60))
    first = clock.minute + SPIKE_LIVES
    expiries = [first + max(0, 1 + (number - SPIKE) // USUAL_MINUTE) for number in range(options.payments)]
    # Each payer's payments are spread evenly over the pool.
    shares = [expiries[part::SHARES] for part in range(SHARES)]
    jobs = [(len(share) // options.each, share) for share in shares]
    with multiprocessing.Pool(4) as workers:
        signed = [payer for part in workers.map(sign, jobs, 1) for payer in part]
    payments = sorted((payment for _, its in signed for payment in its), key=lambda payment: payment[93:97][::-1])
    node = network.public(flags=flags, env=clock.env)
    peer = RawPeer(node)
    for at in range(0, len(payments), 5000):
        peer.fluff(payments[at : at + 5000])
        peer.discard_input()
    wait_for(lambda: count(node) == len(payments), "the pool to fill", 120)
    node.stop()
    shutil.move(node.data, stock / "data")
    listing = {"minute": clock.minute, "payers": [(key, list(map(tx_id, its))) for key, its in signed]}
    (stock / "payers.json").write_text(json.dumps(listing))


class Wallets(Load):
    """Pay by the node's clock, for as long as something else takes."""

    def __init__(self, clock):
        super().__init__([], RATE, 600)
        self.clock, self.lines, self.missed = clock, [], False

    def payment(self, number):
        return self.wallets[number % PAYERS].pay(minutes=minutes_until(self.clock.minute + 50), fee=HIGH_FEE)

    def during(self, name, node, action, excused=None):
        """`action` may return a remark. `excused` is a refusal that it causes by itself."""

        def act():
            try:
                time.sleep(0.5)
                began = time.monotonic()
                return action(), time.monotonic() - began
            finally:
                self.count = len(self.sent_to) + RATE

        self.senders, self.sent_to, self.count = [node], [], len(self.answer_delays)
        self.refusals.clear()
        with ThreadPoolExecutor(1) as helper:
            acting = helper.submit(act)
            self.run()
        (remark, seconds), waits = acting.result(), self.answer_delays[: self.count]
        del self.refusals[excused]
        p99, worst = quantile(waits, 0.99), max(waits)
        self.missed |= p99 > P99_SECONDS or worst > WORST_SECONDS or bool(self.refusals)
        remarks = [remark, self.refusals and f"refused: {dict(self.refusals)}"]
        line = f"{name:<30}{seconds:6.1f} s  p99 {p99 * 1000:5.0f} ms  worst {worst * 1000:5.0f} ms  "
        self.lines.append(line + "; ".join(filter(None, remarks)))
        print(self.lines[-1], file=sys.stderr)


def posting(node, **block):
    """Its step is made beforehand, so that wallets in this process wait only for the node."""
    step = node.step(**block, charges=False)
    lines = snapshot_lines(step) if block.get("snapshot") else [json.dumps(step).encode()]
    request = ("PUT", "/v1/chain/snapshot") if block.get("snapshot") else ("POST", "/v1/chain")

    def post():
        with node.connection() as connection:
            connection.timeout = 600
            connection.request(*request, body, node.chain_header())
            assert connection.getresponse().status == 200

    body = b"".join(lines)
    return post


def peer_bytes(node):
    metrics = node.request("GET", "/metrics").body
    return sum(map(int, re.findall(r"^\w*peer_bytes_total{.*} (\d+)$", metrics, re.MULTILINE)))


def ask_for_passes():
    """What a stranger sends to make the node read its whole pool, for as long as a new link's budget lasts."""
    for _ in range(4):
        yield raw_peer.GET_WHOLE_TALLY
        time.sleep(1)


def catch_ups(network, flags, wallets, node, twin, witness):
    """The witness stays linked throughout. Without a peer, the wallets' payments would wait outside the pool."""

    def relink():
        """The twin sleeps until its link is dropped, so it misses 200 payments or more."""
        twin.pause()
        time.sleep(DROPPED_AFTER)
        held, began, cpu, sent = count(node), time.monotonic(), node.cpu_seconds(), peer_bytes(node)
        twin.resume()
        wait_for(lambda: count(twin) >= held and twin.status()["ready"], "the twin to catch up", 240)
        cost = f"{node.cpu_seconds() - cpu:.2f} CPU-s and {(peer_bytes(node) - sent) // 1024} KiB"
        return f"caught up in {time.monotonic() - began:.2f} s, for {cost} at the node"

    twin.wait_ready()
    witness.wait_ready()
    os.sync()  # or the copies would be written out while wallets wait for the disk
    wallets.during("a peer returns", node, relink)
    if hasattr(raw_peer, "GET_WHOLE_TALLY"):  # 75cfe4c caught up by other messages
        with siege(node, [ask_for_passes], STRANGERS, idlers=1, processes=2):
            wallets.during(f"the same, by {STRANGERS} strangers", node, relink)
    newcomer = network.home(node, flags=flags, env=node.env)
    wallets.during("a newcomer fetches", node, lambda: time.sleep(8))
    for peer in newcomer, twin, witness:
        peer.stop()
    rewrites(wallets, twin)


def rewrites(wallets, node):
    """With no funds for its payers it sets the whole pool aside, which is more than it may now keep on disk."""

    def log_mib():
        return sum(file.stat().st_size for file in os.scandir(node.data) if re.fullmatch(r"pool-segment-\d+", file.name)) >> 20

    def wait():
        before = log_mib()
        time.sleep(8)
        return f"the log went from {before} to {log_mib()} MiB"

    node.flags += ["--ledger", "chain", "--pool-mb", 16]
    node.start().take_block(1, accounts=[wallet.account(PLENTY) for wallet in wallets.wallets])
    wallets.during("the log is rewritten", node, wait)
    node.stop()


def blocks(wallets, node, payers):
    accounts = [wallet.account(PLENTY) for wallet in wallets.wallets]
    accounts += [{"key": key, "balance": PLENTY, "next_nonce": 0} for key, _ in payers]
    wallets.during("a first snapshot", node, posting(node, height=1, accounts=accounts, snapshot=True))
    node.stop()
    node.flags += ["--ledger", "chain"]
    node.start()

    def follow():
        with node.connection() as connection:
            connection.request("GET", f"/v1/events?payee={'5' * 64}")
            assert connection.getresponse().status == 200
        time.sleep(3)

    wallets.during("a first shop", node, follow)
    taken = [(key, its[: (len(its) + 1) // 2]) for key, its in payers[-MOST_ACCOUNTS:]]
    ids = [name for names in itertools.zip_longest(*(its for _, its in taken)) for name in names if name]
    bodies = [body for at in range(0, len(ids), 10_000) for body in node.bodies(ids[at : at + 10_000])]
    spent = [{"key": key, "balance": PLENTY, "next_nonce": len(its)} for key, its in taken]
    before = count(node)
    wallets.during(f"a block of {len(ids)} payments", node, posting(node, height=2, confirmed=bodies, accounts=spent))
    assert count(node) < before - len(ids) + len(wallets.sent_to) + 1
    wallets.during("its reorganisation", node, posting(node, height=2, hash="b" * 64))
    assert count(node) >= before


def expiries(wallets, node, clock):
    def pass_minutes():
        for _ in range(SPIKE_LIVES + 1):
            clock.set(clock.minute + 1)
            time.sleep(2)

    def leap():
        clock.set(clock.minute + 70)
        time.sleep(3)

    before = count(node)
    wallets.during("a spike's minute expires", node, pass_minutes)
    assert count(node) < max(before - SPIKE, 0) + len(wallets.sent_to) + 1
    leapt_at = time.monotonic()
    wallets.during("the clock leaps", node, leap, excused="bad-expiry")  # of a payment that was signed just before
    time.sleep(leapt_at + LEAP_SECONDS - time.monotonic() - 1)
    wallets.during("the whole pool expires", node, lambda: time.sleep(6))
    assert count(node) <= 20 * RATE


def main():
    def add_more(parser):
        # These save time, by reusing a full pool or stopping early. The saving was not measured. They are off, so that
        # a run is whole and leaves nothing behind. Turn them on to repeat one part. journal/pauses.md,
        # journal/digests.md
        parser.add_argument("--stock", type=Path, help="a folder that keeps the full pool for the next run")
        parser.add_argument("--only", choices=["catch-ups", "blocks"], help="stop after these")

    options = parse_options(__doc__, add_more, payments=(1_300_000, "in the pool"), each=(1, "payments of each payer, up to 1,700"))
    options.set.append("clock_probation=1")  # as in a node that has run for ten minutes
    options.larkspur = options.larkspur or BUILD / "larkspur"
    with started_network(options) as (network, flags):
        stock = options.stock or network.folder / "stock"
        if not (stock / "payers.json").exists():
            stock.mkdir(exist_ok=True)
            make_stock(network, flags, options, stock)
        listing = json.loads((stock / "payers.json").read_text())
        clock = Clock(network.folder, listing["minute"])
        wallets = Wallets(clock)

        def full_node(*peers, **more):
            shutil.copytree(stock / "data", network.folder / f"node{len(network.nodes)}")
            return network.home(*peers, flags=flags, env=clock.env, **more)

        node = full_node(listen="127.0.0.1:0")
        gc.freeze()  # or a collection would hold up the wallets
        catch_ups(network, flags, wallets, node, full_node(node), full_node(node))
        if options.only != "catch-ups":
            blocks(wallets, node, listing["payers"])
        if not options.only:
            expiries(wallets, node, clock)
    print(*wallets.lines, "MISSED" if wallets.missed else "met", sep="\n")


if __name__ == "__main__":
    main()
