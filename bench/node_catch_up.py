"""How long a new node on four cores takes to fetch a large pool, against the bare signature checks.

  /usr/bin/python3 bench/node_catch_up.py build/larkspur

The time runs from starting the process until its pool holds everything. Its peers are real public nodes on the other
cores. The bare checks are timed on the same four cores, just before and just after. To time an older commit, copy this
file, four_cores.py and load.py into its bench/, since the pool is planted in that commit's own protocol.
"""

import shutil
import statistics
import sys
import time

from four_cores import bare_checks_per_second, cpu_by_thread, pinned_to, pool_size, reserve_cores, sign_payments
from load import Load, parse_options, started_network
from nodes import wait_for
from payments import tx_id
from raw_peer import RawPeer

PATIENCE = 600


def fill(network, flags, payments, count):
    """Public nodes that all hold these payments. The later ones start from copies of the first one's pool."""
    first = network.public(flags=flags)
    planter = RawPeer(first)
    planter.fluff(payments)
    wait_for(lambda: planter.poll() is None or pool_size(first) == len(payments), "the first pool", PATIENCE)
    planter.socket.close()
    first.stop()
    for _ in range(count - 1):
        shutil.copytree(first.data, network.folder / f"node{len(network.nodes)}")
        network.public(flags=flags)
    first.start()
    return list(network.nodes)


def fetch(network, flags, sources, cores, expected, options):
    started = time.monotonic()
    with pinned_to(cores):
        node = (network.public if options.listen else network.home)(*sources, flags=flags)
    wait_for(lambda: pool_size(node) >= expected.acknowledged, "the whole pool", PATIENCE)
    seconds = time.monotonic() - started
    loop, others = cpu_by_thread(node)
    memory = node.private_mib()
    node.wait_ready()
    time.sleep(0.2)  # a page may lag a delivery by 100 ms
    assert expected.is_held_by(node), "the pool does not hold exactly the payments"
    node.stop()
    shutil.rmtree(node.data)
    return seconds, f"CPU: event loop {loop:.1f} s, other threads {others:.1f} s; {memory:.0f} MiB"


def main():
    options = parse_options(
        __doc__,
        payments=(850_000, "in the pool"),
        peers=(8, "that hold it"),
        cores=(4, "for the new node"),
        # Gains only another measurement. Off, since most nodes are at home. Turn it on to time a public node.
        # journal/several-cores.md
        listen=(0, "1 makes the new node a public one"),
        runs=(3, "new nodes, one after another"),
    )
    payments = sign_payments(options.payments)
    expected = Load([], len(payments), 1)
    expected.acknowledged, expected.id_sum = len(payments), sum(hash(tx_id(payment)) for payment in payments)
    cores = reserve_cores(options.cores)
    times, ratios = [], []
    with started_network(options) as (network, flags):
        sources = fill(network, flags, payments, options.peers)
        for _ in range(options.runs):
            rate_before = bare_checks_per_second(cores, payments)
            seconds, costs = fetch(network, flags, sources, cores, expected, options)
            bare = len(payments) / statistics.mean([rate_before, bare_checks_per_second(cores, payments)])
            print(f"{seconds:.1f} s, where bare checks take {bare:.1f} s: {seconds / bare:.2f} times; {costs}", flush=True)
            times.append(seconds)
            ratios.append(seconds / bare)
    print(f"every pool held exactly the {len(payments)} payments")
    print(f"median: fetched in {statistics.median(times):.1f} s, {statistics.median(ratios):.2f} times the bare checks")


if __name__ == "__main__":
    sys.exit(main())
