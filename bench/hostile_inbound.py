"""A public node with eight honest outbound peers, while strangers fill every inbound slot and do their worst.

It must get every payment within 10 s, and answer its wallets within 100 ms at p99. All traffic stays on loopback.
Run: /usr/bin/python3 bench/hostile_inbound.py
"""

import functools
import hashlib
import itertools
import math
import multiprocessing
import os
import shutil
import statistics
import sys
import threading
import time
from contextlib import nullcontext

from load import Load, parse_options, quantile, started_network
from nacl.signing import SigningKey
from nodes import wait_for
from payments import Wallet, tx_id
from raw_peer import ALL_SLICES, GET_WHOLE_TALLY, ITEMIZE, LAST_PAGE, REQUEST, RESYNC_HINT, RawPeer, bodies
from raw_peer import false_tally, inventory, listed, offer, stem, subscribe
from siege import diets, siege

EVERYTHING = subscribe(ALL_SLICES)
# Of unknown type. Ten a second are within a link's allowance, and after each one the flooder reads what it was sent.
FILLER = b"\xff" + bytes(1001)
PAYMENT_SECONDS, ANSWER_SECONDS = 10, 0.1
SPARE_SECONDS = 15  # for the attack to start and stop
BATCH = 200


class LeakyLoad(Load):
    """Tells the strangers each short id before any node has the payment, which no real spy could."""

    def __init__(self, senders, rate, seconds):
        super().__init__(senders, rate, seconds, samples=rate * seconds + 1)
        self.short_ids = multiprocessing.RawArray("c", 4 * self.count)
        self.leaked = multiprocessing.RawValue("q")

    def payment(self, number):
        payment = super().payment(number)
        self.short_ids[4 * number : 4 * number + 4] = hashlib.blake2b(payment, digest_size=32).digest()[:4]
        self.leaked.value = number + 1
        return payment


def steadily(make=tuple, seconds=math.inf):
    """Ten times a second, the messages that `make` gives."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        yield from (*make(), FILLER)
        time.sleep(0.1)


def hostile_diets(load, held):
    """By name. Each gives the messages of one link, which starts by asking to be pushed everything."""
    key, this_minute = SigningKey.generate(), int(time.time() // 60)
    minutes = range(this_minute + 1, this_minute + 61)
    tally = false_tally(minutes, buckets=68)
    held_ids = listed(b"".join(bytes.fromhex(tx_id(payment))[:4] for payment in held) * 10)

    def park():
        one = os.urandom(4)
        yield from (inventory([one + os.urandom(4)] * 4096) for _ in range(16))
        yield from steadily()

    def censor():
        """Names the newest ids, never delivers, and hangs up before a request times out."""

        def newest():
            end = load.leaked.value
            shorts = [load.short_ids[4 * at : 4 * at + 4] for at in range(max(0, end - min(4096, load.rate // 5)), end)]
            return [offer(shorts), inventory([short + bytes(4) for short in shorts])]

        return steadily(newest, 0.3)

    def scan():
        """Asks for passes over the whole pool for as long as a new link's budget lasts."""
        return steadily(lambda: [GET_WHOLE_TALLY], 3)

    def itemize():
        """Has one bucket listed again and again, which takes a whole pass each time."""
        yield GET_WHOLE_TALLY
        yield from steadily(seconds=1)
        for _ in range(4):
            yield ITEMIZE + listed(bytes(2), 2)
            yield from steadily(seconds=0.5)

    def hint():
        """Has the node compare its whole pool with a tally that explains nothing."""
        yield RESYNC_HINT
        yield from steadily(seconds=0.6)
        yield tally
        yield from steadily(seconds=2)
        yield inventory([os.urandom(8 * 4096)], LAST_PAGE)
        yield from steadily(seconds=1)

    @functools.cache
    def fresh_stems(period):
        wallet = Wallet()
        wallet.key, wallet.nonces = key, itertools.count(period * 400)
        minutes_left = this_minute + 50 - int(time.time() // 60)
        return stem(wallet.pay_many(400, size=163, minutes=minutes_left), hops=7)

    # Signed before the strangers start. Otherwise their threads would all sign the same stems at once, and
    # take the cores from the nodes and wallets that are being timed.
    now = time.time()
    for period in range(int(now / 2), int((now + load.count / load.rate + PAYMENT_SECONDS + SPARE_SECONDS) / 2)):
        fresh_stems(period)

    def restem():
        """All such links send the same 400 valid stems, the costliest message that there is, and the node checks each copy."""
        while True:
            yield fresh_stems(int(time.time() / 2))
            yield from steadily(seconds=2 - time.time() % 2)

    kinds = {
        "park": park,
        "censor": censor,
        "scan": scan,
        "itemize": itemize,
        "hint": hint,
        "restem": restem,
        "draw": lambda: steadily(lambda: [REQUEST + b"\1" + held_ids]),
        "subscribe": steadily,
        "unknown": lambda: itertools.repeat(b"\xff" + bytes(60_000)),
        "churn": tuple,
    }
    # Bad signatures, expired and repeated transactions, and storms of offers, requests, tallies and keep-alives.
    kinds |= {f"siege{number}": diet for number, diet in enumerate(diets(held))}
    return {name: lambda diet=diet: itertools.chain([EVERYTHING], diet()) for name, diet in kinds.items()}


def sign_batch(number):
    return b"".join(Wallet().pay_many(BATCH, minutes=40 + number % 20))


def fill(network, flags, count):
    """Returns a data folder whose pool holds at least `count` payments, and some of those."""
    node = network.public(flags=flags)
    peer, batches = RawPeer(node), max(1, math.ceil(count / BATCH))
    with multiprocessing.Pool(3) as signers, peer.socket:
        for batch in signers.imap(sign_batch, range(batches)):
            peer.send(bodies([batch]))
            peer.discard_input()
        wait_for(lambda: node.status()["pool"]["transactions"] == batches * BATCH, "the pool to fill")
    node.stop()
    return node.data, [batch[at : at + 300] for at in range(0, len(batch), 300)]


def start_nodes(network, flags, filled, homes):
    def start(kind, *peers):
        shutil.copytree(filled, network.folder / f"node{len(network.nodes)}")
        return kind(*peers, flags=flags)

    honest = []
    for _ in range(8):
        honest.append(start(network.public, *honest))
    victim = start(network.public, *honest)
    behind = [start(network.home, victim) for _ in range(homes)]
    for node in *honest, victim, *behind:
        node.wait_ready()
    os.sync()  # or the copies would be written out while wallets wait for the disk
    return honest, victim, behind


def watch(victim, done, seen):
    while not done.wait(0.5):
        seen.append(victim.status())


def report_arrivals(name, load, node, after):
    arrived = dict(load.delivery_delays(node, after))
    delays = [arrived.get(number, math.inf) for number, _ in load.sampled.values()]
    late = sum(delay > PAYMENT_SECONDS for delay in delays)
    print(
        f"{name}: {late} of {len(delays)} payments late or missing;",
        f"p50 {quantile(delays, 0.5):.2f} s, p99 {quantile(delays, 0.99):.2f} s, max {max(delays):.2f} s",
    )
    return late == 0


def report_answers(name, load, senders):
    numbers = [number for number, sender in enumerate(load.sent_to) if sender in senders]
    waits, own = ([delays[number] for number in numbers] for delays in (load.answer_delays, load.send_delays))
    print(
        f"{name}: {len(waits)} answers; p50 {quantile(waits, 0.5) * 1e3:.0f} ms, p99 {quantile(waits, 0.99) * 1e3:.0f} ms,",
        f"max {max(waits) * 1e3:.0f} ms (this script's own delay: p99 {quantile(own, 0.99) * 1e3:.0f} ms)",
    )
    return quantile(waits, 0.99) <= ANSWER_SECONDS


def measure(network, flags, options, filled, held):
    honest, victim, homes = start_nodes(network, flags, filled, options.homes)
    before = victim.status()["pool"]["transactions"]
    load = LeakyLoad([*honest, victim], options.rate, options.seconds)
    menu = [diet for name, diet in hostile_diets(load, held).items() if not options.only or name in options.only]
    attack = siege(victim, menu, options.strangers, options.idlers, options.processes)
    done, seen = threading.Event(), []
    with attack if options.strangers else nullcontext({}) as counts:
        time.sleep(3)
        threading.Thread(target=watch, args=(victim, done, seen), daemon=True).start()
        cpu_before, started = victim.cpu_seconds(), time.monotonic()
        load.run()
        busy = (victim.cpu_seconds() - cpu_before) / (time.monotonic() - started)
        time.sleep(PAYMENT_SECONDS)  # the attack goes on until the last payment is due
        done.set()
    time.sleep(1)

    inbound, outbound = ([status["peers"][side] for status in seen] for side in ("inbound", "outbound"))
    print(f"load average {os.getloadavg()[0]:.0f}; strangers:", {name: count.value for name, count in counts.items()})
    print(
        f"victim: {before} in its pool at first, {busy:.0%} of a core, {victim.private_mib():.0f} MiB,",
        f"{statistics.median(inbound):.0f} inbound peers at the median, {min(outbound)} outbound at least,",
        f"ready in {sum(status['ready'] for status in seen)} of {len(seen)} looks; refused: {dict(load.refusals)}",
    )
    report_answers("wallets of its peers, for comparison", load, honest)
    met = [report_arrivals("at a home node with no other peer", load, home, before) for home in homes]
    met += [report_arrivals("at one of its peers", load, honest[-1], before)]
    met += [report_arrivals("at the victim", load, victim, before), report_answers("its wallets", load, [victim])]
    return all(met) and not load.refusals


def main():
    # `--only` shows what one attack costs, and `--homes` what the victim's own peers suffer. Those gains were not
    # measured. Both are off, so that a run is the whole mix against public nodes. Turn them on to trace a slow run.
    # journal/sharing-the-thread.md
    options = parse_options(
        __doc__,
        lambda parser: parser.add_argument("--only", action="append", metavar="DIET", help="not the whole mix"),
        rate=(3000, "payments a second, spread over the nine public nodes"),
        seconds=(30, "of payments"),
        pool=(1_000_000, "payments in every pool beforehand"),
        strangers=(160, "that each hold a link or dial again; there are 120 slots"),
        idlers=(1000, "further connections that idle or dawdle"),
        processes=(6, "that the strangers run in"),
        homes=(0, "honest home nodes that have no peer but the victim"),
    )
    with started_network(options) as (network, flags):
        flags += ["--pool-mb", 2048]
        met = measure(network, flags, options, *fill(network, flags, options.pool))
        print("both targets met" if met else "MISSED")
    return 0 if met else 1


if __name__ == "__main__":
    sys.exit(main())
