"""Whether a public node on four cores, with 16 peers, relays 30,000 payments a second for a minute.

  /usr/bin/python3 bench/node_throughput.py build/larkspur      (about 12 cores in all)

The node dials two real public nodes, which are both given every payment. So it is pushed each one twice, and compares
tallies with both. A real home node has it as its only peer. Thirteen stand-ins are each pushed everything, which is four
times what a home node asks of a peer. Every payment must reach both real pools and every stand-in within 10 s.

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
STAND_INS_IN_A_PROCESS = 5
REQUEST_SIZE = 1024
COMPACT_BODIES, END_OF_ANSWER = 1, b"\x0f\1"
OLD_WIRE = not hasattr(raw_peer, "subscribe")  # that of 75cfe4c


class StandIn:
    """Notes the number of each payment that it gets. If it falls behind it is offered ids, and asks for them."""

    def __init__(self, node):
        self.peer = RawPeer(node, features=COMPACT_BODIES)  # which cost the node what a real peer's do
        self.numbers, self.offered, self.unanswered = array("I"), deque(), 0
        if OLD_WIRE:
            self.peer.send(raw_peer.SUBSCRIBE + struct.pack("<II?B", 2**32 - 1, 0, True, 0))
        else:
            self.peer.send(raw_peer.subscribe(raw_peer.ALL_SLICES))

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


def listen(node, links, count, stop, results):
    stand_ins = [StandIn(node) for _ in range(links)]
    sockets = selectors.DefaultSelector()
    for stand_in in stand_ins:
        sockets.register(stand_in.peer.socket, selectors.EVENT_READ)
    with suppress(OSError):  # a lost link shows in the result
        while not stop.is_set():
            sockets.select(0.1)
            for stand_in in stand_ins:
                stand_in.poll()
    # A request may bring a second copy of a payment whose short id is the same as the one asked for.
    results.put(sum(set(stand_in.numbers) == set(range(count)) for stand_in in stand_ins))


def feed(node, payments, rate, start):
    """Sends each payment when it is due, or as soon afterwards as the node will take it."""
    peer, sent = RawPeer(node), 0
    while True:
        due = min(int((time.time() - start) * rate), len(payments), sent + 1000)
        sent += len(peer.fluff(payments[sent : max(sent, due)]))
        peer.poll()
        time.sleep(0.005)


def measure(network, flags, payments, options):
    cores = reserve_cores(options.cores)
    sources = [network.public(flags=flags) for _ in range(2)]
    with pinned_to(cores):
        node = network.public(*sources, flags=flags)
    home = network.home(node, flags=flags)
    node.wait_ready()
    home.wait_ready()

    stop, results, start = multiprocessing.Event(), multiprocessing.Queue(), time.time() + 3
    shares = [min(STAND_INS_IN_A_PROCESS, left) for left in range(options.stand_ins, 0, -STAND_INS_IN_A_PROCESS)]
    jobs = [(listen, (node, links, len(payments), stop, results)) for links in shares]
    jobs += [(feed, (source, payments, options.rate, start)) for source in sources]
    helpers = [multiprocessing.Process(target=work, args=arguments, daemon=True) for work, arguments in jobs]
    for helper in helpers:
        helper.start()
    end = start + options.seconds + PROMISED_SECONDS
    while time.time() < end and pool_size(home) < len(payments):
        time.sleep(0.1)
    relayed, seconds = pool_size(home), time.time() - start
    loop, others = cpu_by_thread(node)
    peers = sum(node.status()["peers"].values())
    print(f"with {peers} peers: event loop {loop / seconds:.2f} cores, other threads {others / seconds:.2f},", end=" ")
    print(f"{node.private_mib():.0f} MiB")
    time.sleep(1)
    stop.set()
    complete = sum(results.get() for _ in shares)
    for helper in helpers:
        helper.kill()

    expected = Load([], options.rate, options.seconds)
    expected.acknowledged = len(payments)
    for number, name in enumerate(map(tx_id, payments)):
        expected.id_sum += hash(name)
        expected.sampled[name] = number, start + number / options.rate
    arrivals = list(expected.delivery_delays(home))
    delays, slowest = [delay for _, delay in arrivals], max(arrivals, key=lambda arrival: arrival[1])[0]
    pools = sum(map(expected.is_held_by, (node, home)))
    print(f"to the home node: p50 {quantile(delays, 0.5):.2f}, p99 {quantile(delays, 0.99):.2f}, max {max(delays):.2f} s,", end=" ")
    print(f"which was in second {slowest // options.rate + 1}")
    passed = pools == 2 and complete == options.stand_ins and max(delays) <= PROMISED_SECONDS
    print(f"{'' if passed else 'FAILED: '}{pools} of 2 pools and {complete} of {options.stand_ins} stand-ins", end=" ")
    print(f"got all {len(payments)} payments")
    print(f"relayed {relayed / seconds:.0f} tx/s")
    return passed


def main():
    options = parse_options(
        __doc__,
        rate=(30_000, "payments a second"),
        seconds=(60, "of load"),
        stand_ins=(13, "peers that only listen"),
        cores=(4, "for the node"),
        pool_mb=(2048, "each pool's limit"),
    )
    payments = sign_payments(options.rate * options.seconds)
    with started_network(options) as (network, flags):
        return 0 if measure(network, [*flags, "--pool-mb", options.pool_mb], payments, options) else 1


if __name__ == "__main__":
    sys.exit(main())
