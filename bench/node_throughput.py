"""Whether a public node on four cores, with 16 peers, relays 30,000 payments a second for a minute.

  /usr/bin/python3 bench/node_throughput.py build/larkspur      (about 12 cores in all)

The node dials two real public nodes, which are both given every payment. So it is pushed each one twice, and compares
tallies with both. A real home node has it as its only peer. Thirteen stand-ins are each pushed everything, which is four
times what a home node asks of a peer. Every payment must reach both real pools and every stand-in, once, within 10 s.

To time an older commit, copy this file, four_cores.py and load.py into its bench/.
"""

import multiprocessing
import re
import selectors
import struct
import sys
import time
from array import array
from contextlib import suppress

from four_cores import MARK, cpu_by_thread, pinned_to, pool_size, reserve_cores, sign_payments
from load import Load, parse_options, quantile, started_network
from payments import tx_id
from raw_peer import RawPeer

import raw_peer

PROMISED_SECONDS = 10
NUMBER = re.compile(MARK + b"(....)", re.DOTALL)
STAND_INS_IN_A_PROCESS = 5
OLD_WIRE = not hasattr(raw_peer, "subscribe")  # that of 75cfe4c


def subscribe_to_all():
    if not OLD_WIRE:
        return raw_peer.subscribe(raw_peer.ALL_SLICES)
    return raw_peer.SUBSCRIBE + struct.pack("<II?B", 2**32 - 1, 0, True, 0)


def listen(node, links, count, stop, results):
    """Stand-ins that note the number of each payment that they get. One that falls behind is offered ids, and asks."""
    heard = {RawPeer(node): array("I") for _ in range(links)}
    sockets = selectors.DefaultSelector()
    for peer in heard:
        peer.send(subscribe_to_all())
        sockets.register(peer.socket, selectors.EVENT_READ)
    with suppress(OSError):
        while not stop.is_set():
            sockets.select(0.1)
            for peer, numbers in heard.items():
                for message in peer.poll():
                    numbers.frombytes(b"".join(NUMBER.findall(message)))
                    if message[:1] == raw_peer.OFFER and not OLD_WIRE:
                        peer.send(raw_peer.REQUEST + b"\0" + raw_peer.listed(b"".join(raw_peer.named_in(message))))
    results.put(sum(sorted(numbers) == list(range(count)) for numbers in heard.values()))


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
    delays = [delay for _, delay in expected.delivery_delays(home)]
    pools = sum(map(expected.is_held_by, (node, home)))
    print(f"to the home node: p50 {quantile(delays, 0.5):.2f}, p99 {quantile(delays, 0.99):.2f}, max {max(delays):.2f} s")
    passed = pools == 2 and complete == options.stand_ins and max(delays) <= PROMISED_SECONDS
    print(f"{'' if passed else 'FAILED: '}{pools} of 2 pools and {complete} of {options.stand_ins} stand-ins", end=" ")
    print(f"got exactly the {len(payments)} payments")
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
