"""What real nodes cost under load, on loopback. Every node is linked to every public node. It builds nothing.

  CPU, with 120 real peers (about 30 cores):  /usr/bin/python3 bench/node_cost.py build/larkspur
  CPU, on 4 cores:                            ... --home 4 --senders 2 --stand-ins 109
  memory, holding 480,000:                    ... --home 4 --senders 2 --stand-ins 109 --seconds 160
  ten minutes:                                ... --public 3 --home 4 --senders 3 --seconds 600 --pool-mb 1024

Here 8 public nodes relay the stems that 2,000 would share, and check each again when it returns as fluff.

A stand-in subscribes as a home node does and throws away what it gets. It costs a public node nearly what a real
peer does, and the machine next to nothing. It speaks only this commit's protocol.
"""

import ctypes.util
import multiprocessing
import os
import resource
import selectors
import statistics
import sys
import time
from contextlib import contextmanager
from pathlib import Path

from load import Load, parse_options, quantile, started_network
from payments import Wallet
from raw_peer import GET_TALLY, RawPeer, subscribe

SLICES = 60


def cpu_seconds(node):
    """Of all its threads, with the kernel's share."""
    threads = Path(f"/proc/{node.process.pid}/task").iterdir()
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


@contextmanager
def in_background(work, *arguments):
    process = multiprocessing.Process(target=work, args=arguments)
    process.start()
    try:
        yield
        assert process.is_alive(), f"{work.__name__} gave up"
    finally:
        process.kill()
        process.join()


def time_signatures(timings):
    """Ten batches a second of bare checks by the libsodium that the node uses, in CPU time. They visit
    every core in turn, since a core whose sibling thread is busy is slower by half."""
    sodium = ctypes.CDLL(ctypes.util.find_library("sodium"))
    assert sodium.sodium_init() >= 0
    payments = [Wallet().pay() for _ in range(100)]
    batch = [(paid[-64:], paid[:-64], ctypes.c_ulonglong(len(paid) - 64), paid[5:37]) for paid in payments]
    cores = sorted(os.sched_getaffinity(0))
    for index in range(len(timings)):
        os.sched_setaffinity(0, {cores[index % len(cores)]})
        started = time.process_time()
        assert not any(sodium.crypto_sign_verify_detached(*check) for check in batch)
        timings[index] = (time.process_time() - started) / len(batch)
        time.sleep(0.1)
    time.sleep(3600)


def stand_in(publics, count):
    links = selectors.DefaultSelector()
    for number in range(count):
        for place, public in enumerate(publics):
            pushed = sum(1 << index for index in range(SLICES) if (index + number) % len(publics) == place)
            peer = RawPeer(public)
            peer.send(subscribe(pushed))
            links.register(peer.socket, selectors.EVENT_READ, peer)
    spoke_at = 0
    while True:
        for key, _ in links.select(1):
            assert key.fileobj.recv(1 << 16), "a public node hung up"
        if time.monotonic() - spoke_at > 2:
            spoke_at = time.monotonic()
            for key in links.get_map().values():
                key.data.send(GET_TALLY + b"\0")
        time.sleep(0.05)


def print_latency(load, observer, seconds):
    deliveries = list(load.delivery_delays(observer))

    def line(name, first, end):
        answers, sends = load.answer_delays[first:end], load.send_delays[first:end]
        delays = [delay for number, delay in deliveries if first <= number < end]
        print(
            f"{name}: acknowledged p50 {quantile(answers, 0.5) * 1e3:.1f}, p99 {quantile(answers, 0.99) * 1e3:.1f} ms",
            f"(sent {quantile(sends, 0.99) * 1e3:.1f} late);",
            f"in a home pool p50 {quantile(delays, 0.5):.2f}, p99 {quantile(delays, 0.99):.2f} s",
        )

    for minute in range(seconds // 60 if seconds >= 120 else 0):
        line(f"minute {minute + 1}", minute * 60 * load.rate, (minute + 1) * 60 * load.rate)
    line("whole run", 0, load.count)


def measure(network, flags, options):
    flags = [*flags, "--pool-mb", options.pool_mb]
    publics = []
    for _ in range(options.public):
        publics.append(network.public(*publics, flags=flags))
    homes = [network.home(*publics, flags=flags) for _ in range(options.home)]
    load = Load(homes[: options.senders], options.rate, options.seconds)
    timings = multiprocessing.Array("d", 10 * options.seconds, lock=False)
    for node in network.nodes:
        node.wait_ready()  # before the stand-ins come, who never finish a catch-up
    with in_background(stand_in, publics, options.stand_ins):
        time.sleep(2)  # for first hops to settle
        before = {node: cpu_seconds(node) for node in network.nodes}
        with in_background(time_signatures, timings):
            load.run()
        load.wait_delivered(network.nodes)
        spent = {node: (cpu_seconds(node) - before[node]) / load.acknowledged for node in network.nodes}
        memory = {node: node.private_mib() for node in network.nodes}
        peers = min(sum(node.status()["peers"].values()) for node in publics)

    passed, verdict = load.verdict(network.nodes)
    print_latency(load, homes[-1], options.seconds)
    checks = [seconds for seconds in timings if seconds]
    mean, best = statistics.mean(checks), min(checks)
    print(f"a bare signature check during the load: mean {mean * 1e6:.1f} us, best {best * 1e6:.1f} us")
    kinds = {"sender": load.senders, "home": homes[options.senders :], f"public with {peers} peers": publics}
    for kind, group in kinds.items():
        costs = [spent[node] for node in group]
        cost = statistics.median(costs)
        print(
            f"{kind}: median {cost * 1e6:.1f} us a transaction ({min(costs) * 1e6:.0f} to {max(costs) * 1e6:.0f}),",
            f"{cost / mean:.2f} mean checks, {cost / best:.2f} best checks;",
            f"at most {max(memory[node] for node in group):.1f} MiB",
        )
    print(verdict)
    return passed


def main():
    options = parse_options(
        __doc__,
        public=(8, "public nodes"),
        home=(113, "home nodes"),
        senders=(16, "of the home nodes, those that wallets submit to; fewer than all"),
        # Gives a public node many peers without a process for each; the saving was not measured. Off, since they
        # swallow stems and so leave out that cost. Turn it on if cores are short. journal/node-cost.md
        stand_ins=(0, "further home peers that only listen"),
        rate=(3000, "payments a second"),
        seconds=(15, "of load"),
        pool_mb=(512, "each pool's limit"),
    )
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    with started_network(options) as (network, flags):
        return 0 if measure(network, flags, options) else 1


if __name__ == "__main__":
    sys.exit(main())
