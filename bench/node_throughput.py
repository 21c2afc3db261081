"""Whether a public node on four cores, with 16 peers, relays 30,000 payments a second for a minute.

  /usr/bin/python3 bench/node_throughput.py build/larkspur      (about 12 cores in all)

The node dials two real public nodes, which are both given every payment. So it is pushed each one twice, and compares
tallies with both. A real home node has it as its only peer. Thirteen stand-ins each subscribe to a third of the slices.
Of an average peer, a real public node asks a quarter, and a home node an eighth. Every payment must reach both real pools
within 10 s, and every stand-in that has its slice.

To time an older commit, copy this file, four_cores.py and load.py into its bench/.
"""

import multiprocessing
import re
import selectors
import struct
import sys
import time
from array import array
from collections import deque
from contextlib import suppress

from four_cores import MARK, cpu_by_thread, pinned_to, pool_size, reserve_cores, sign_payments
from load import Load, parse_options, quantile, started_network
from payments import tx_id
from raw_peer import RawPeer

import raw_peer

PROMISED_SECONDS = 10
NUMBER = re.compile(MARK + b"(....)", re.DOTALL)
LISTENERS = 3  # processes that run the stand-ins
REQUEST_SIZE = 1024
COMPACT_BODIES, END_OF_ANSWER = 1, b"\x0f\1"
OLD_WIRE = not hasattr(raw_peer, "subscribe")  # that of 75cfe4c
SLICES = 32 if OLD_WIRE else 60


class StandIn:
    """Notes the number of each payment that it gets. If it falls behind it is offered ids, and asks for them."""

    def __init__(self, node, slices):
        self.peer = RawPeer(node, features=COMPACT_BODIES)  # which cost the node what a real peer's do
        self.numbers, self.offered, self.unanswered = array("I"), deque(), 0
        self.slices, mask = slices, sum(1 << index for index in slices)
        self.peer.send(
            raw_peer.SUBSCRIBE + struct.pack("<II?B", mask, 0, True, 0) if OLD_WIRE else raw_peer.subscribe(mask)
        )

    def got_its_share(self, slice_of):
        return set(self.numbers) >= {number for number, index in enumerate(slice_of) if index in self.slices}

    def poll(self):
        for message in self.peer.poll():
            self.numbers.frombytes(b"".join(NUMBER.findall(message)))
            if message[:1] == raw_peer.OFFER and not OLD_WIRE:
                self.offered.extend(raw_peer.named_in(message))
            self.unanswered -= message.startswith(END_OF_ANSWER)
        while self.offered and self.unanswered < 2:
            asked = [self.offered.popleft() for _ in range(min(len(self.offered), REQUEST_SIZE))]
            self.peer.send(raw_peer.REQUEST + b"\0" + raw_peer.listed(b"".join(asked)))
            self.unanswered += 1


def listen(node, shares, slice_of, stop, results):
    stand_ins = [StandIn(node, slices) for slices in shares]
    sockets = selectors.DefaultSelector()
    for stand_in in stand_ins:
        sockets.register(stand_in.peer.socket, selectors.EVENT_READ)
    with suppress(OSError):  # a lost link shows in the result
        while not stop.is_set():
            sockets.select(0.1)
            for stand_in in stand_ins:
                stand_in.poll()
    results.put(sum(stand_in.got_its_share(slice_of) for stand_in in stand_ins))


def feed(node, payments, rate, start):
    """Sends each payment when it is due, or as soon afterwards as the node will take it."""
    peer, sent = RawPeer(node), 0
    while True:
        due = min(int((time.time() - start) * rate), len(payments), sent + 1000)
        sent += len(peer.fluff(payments[sent : max(sent, due)]))
        peer.poll()
        time.sleep(0.005)


def start_helpers(node, sources, payments, names, options):
    """Returns when the load starts, and a function that ends it and counts the stand-ins that got their share."""
    slice_of = bytes(int.from_bytes(bytes.fromhex(name[:8]), "little") % SLICES for name in names)
    each = SLICES * options.percent // 100
    shares = [{(first * each + index) % SLICES for index in range(each)} for first in range(options.stand_ins)]
    stop, results, start = multiprocessing.Event(), multiprocessing.Queue(), time.time() + 3
    jobs = [(listen, (node, shares[first::LISTENERS], slice_of, stop, results)) for first in range(LISTENERS)]
    jobs += [(feed, (source, payments, options.rate, start)) for source in sources]
    helpers = [multiprocessing.Process(target=work, args=arguments, daemon=True) for work, arguments in jobs]
    for helper in helpers:
        helper.start()

    def finish():
        stop.set()
        complete = sum(results.get() for _ in range(LISTENERS))
        for helper in helpers:
            helper.kill()
        return complete

    return start, finish


def check_pools(node, home, names, start, options):
    """Returns how many of the two hold exactly the payments, and the longest that one took to the home node."""
    expected = Load([], options.rate, options.seconds)
    expected.acknowledged, expected.id_sum = len(names), sum(map(hash, names))
    expected.sampled = {name: (number, start + number / options.rate) for number, name in enumerate(names)}
    delays = [delay for _, delay in expected.delivery_delays(home)]
    print(f"to the home node: p50 {quantile(delays, 0.5):.2f}, p99 {quantile(delays, 0.99):.2f}, max {max(delays):.2f} s")
    return sum(map(expected.is_held_by, (node, home))), max(delays)


def measure(network, flags, payments, options):
    names = list(map(tx_id, payments))
    cores = reserve_cores(options.cores)
    sources = [network.public(flags=flags) for _ in range(2)]
    with pinned_to(cores):
        node = network.public(*sources, flags=flags)
    home = network.home(node, flags=flags)
    node.wait_ready()
    home.wait_ready()

    start, finish = start_helpers(node, sources, payments, names, options)
    while time.time() < start + options.seconds + PROMISED_SECONDS and pool_size(home) < len(payments):
        time.sleep(0.1)
    relayed, seconds = pool_size(home), time.time() - start
    loop, others = cpu_by_thread(node)
    peers = sum(node.status()["peers"].values())
    print(f"with {peers} peers: event loop {loop / seconds:.2f} cores, other threads {others / seconds:.2f},", end=" ")
    print(f"{node.private_mib():.0f} MiB")
    time.sleep(2)  # for the stand-ins to read the last
    complete = finish()

    pools, slowest = check_pools(node, home, names, start, options)
    passed = pools == 2 and complete == options.stand_ins and slowest <= PROMISED_SECONDS
    print(f"{'' if passed else 'FAILED: '}{pools} of 2 pools hold exactly the {len(payments)} payments,", end=" ")
    print(f"and {complete} of {options.stand_ins} stand-ins got their whole share")
    print(f"relayed {relayed / seconds:.0f} tx/s")
    return passed


def main():
    options = parse_options(
        __doc__,
        rate=(30_000, "payments a second"),
        seconds=(60, "of load"),
        stand_ins=(13, "peers that only listen"),
        percent=(34, "of the slices, for each of them"),
        cores=(4, "for the node"),
        pool_mb=(2048, "each pool's limit"),
    )
    payments = sign_payments(options.rate * options.seconds)
    with started_network(options) as (network, flags):
        return 0 if measure(network, [*flags, "--pool-mb", options.pool_mb], payments, options) else 1


if __name__ == "__main__":
    sys.exit(main())
