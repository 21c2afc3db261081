"""Times payments over the kernel's own TCP, when home links lose packets. It builds nothing.

  unshare --map-root-user --net /usr/bin/python3 bench/lossy_links.py build/larkspur

Each node has a network namespace. Eight are public, and the others are at home and dial those. Every node has
wallets. Round trips are spread evenly over a range, and a home link loses packets each way.

On machines of their own, with the delay and loss made by other means, run this on each, and then gather the records:

  lossy_links.py larkspur --hosts A,B,... --index N --start UNIX_SECONDS --records DIR
  lossy_links.py --records DIR

The public nodes come first in --hosts. A payment's amount is the moment when it was due, which is how it is timed.
"""

import json
import os
import random
import sys
import tempfile
import time
from pathlib import Path

from load import Load, parse_options, quantile, started_network
from lossy_hosts import LossyHosts, address_of
from payments import Wallet

PUBLIC, PORT = 8, 7400
SETTLE_SECONDS = 12


class DatedLoad(Load):
    """Payments with nothing in them to compress: a new payer and payee each, and a random memo."""

    def payment(self, number):
        due = int((self.start + number / self.rate) * 1e6)
        memo = os.urandom(self.size - 163)
        return Wallet().pay(payee=os.urandom(32), amount=due, minutes=30, memo=memo)


def run_member(options):
    hosts, index = options.hosts.split(","), options.index
    if index < PUBLIC:
        peers = [hosts[(index + step) % PUBLIC] for step in range(1, PUBLIC // 2 + 1)]
    else:
        peers = hosts[:PUBLIC]
    with started_network(options) as (network, flags):
        flags += [word for peer in peers for word in ("--connect", f"{peer}:{PORT}")]
        time.sleep(0 if index < PUBLIC else 2)
        node = network.home(flags=flags, listen=f"0.0.0.0:{PORT}" if index < PUBLIC else None)
        at_home = options.rate // max(len(hosts), 16)  # however few the home nodes are
        rate = at_home if index >= PUBLIC else (options.rate - at_home * (len(hosts) - PUBLIC)) // PUBLIC
        load = DatedLoad([node], rate, options.seconds)
        time.sleep(options.start + random.random() / load.rate - time.time())
        load.start, load.size = time.time(), options.size
        load.run()
        time.sleep(options.drain)
        record = {"acknowledged": load.acknowledged, "refused": sum(load.refusals.values()), "home": index >= PUBLIC}
        record |= {"received": node.status()["traffic"]["received"], "delays": {}}
        with node.connection() as connection:
            after = 0
            while True:
                connection.request("GET", f"/v1/pool?{node.after(after)}&limit=10000&hex=false")
                if not (entries := json.load(connection.getresponse())["entries"]):
                    break
                after = entries[-1]["seq"]
                record["delays"] |= {e["id"][:16]: e["at_ms"] - int(e["amount"]) // 1000 for e in entries}
        (options.records / f"{index}.json").write_text(json.dumps(record))


def percentiles(delays):
    return " / ".join(f"{quantile(delays, share) / 1000:.2f}" for share in (0.5, 0.99, 1))


def report(folder):
    records = [json.loads(path.read_text()) for path in sorted(folder.glob("*.json"), key=lambda path: int(path.stem))]
    acknowledged, refused = (sum(record[key] for record in records) for key in ("acknowledged", "refused"))
    for index, record in enumerate(records):
        if record["home"] or index == 0:  # a slow public node shows that the machine was too busy
            delays, kind = list(record["delays"].values()), "home" if record["home"] else "public"
            print(f"{kind} node {index}: {percentiles(delays)} s, {record['received'] / len(delays):.0f} bytes for each")
    everywhere = set.intersection(*(set(record["delays"]) for record in records))
    slowest = [max(record["delays"][name] for record in records) for name in everywhere]
    slowest += [float("inf")] * (acknowledged - len(everywhere))
    print(f"{acknowledged} acknowledged, {refused} refused, {len(everywhere)} at all {len(records)} nodes")
    print(f"to the last node, p50 / p99 / max: {percentiles(slowest)} s")
    return refused == 0 and len(everywhere) == acknowledged


def run_in_namespaces(options, records):
    count = PUBLIC + options.homes
    # Each home node has one peer at each of eight distances, in an order of its own.
    steps = [random.sample(range(PUBLIC), PUBLIC) for _ in range(count)]

    def round_trip(one, other):
        step = steps[max(one, other)][min(one, other) % PUBLIC]
        return (options.nearest + (options.farthest - options.nearest) * step / (PUBLIC - 1)) / 1000

    hosts = LossyHosts(options.congestion, round_trip, lambda *ends: options.loss / 100 * (max(ends) >= PUBLIC))
    shared = ["--hosts", ",".join(map(address_of, range(count))), "--records", records]
    shared += ["--start", str(int(time.time()) + SETTLE_SECONDS)]
    for index in range(count):
        hosts.start([sys.executable, *sys.argv, *shared, "--index", str(index)])
    print(f"{options.congestion}; the emulated links ran {hosts.carry() * 1000:.1f} ms late on average")
    return all(process.returncode == 0 for process in hosts.processes)


def add_options(parser):
    parser.add_argument("--congestion", default="cubic", help="the kernel's congestion control (cubic)")
    parser.add_argument("--hosts")
    parser.add_argument("--index", type=int)
    parser.add_argument("--start", type=int)
    parser.add_argument("--records", type=Path)


def main():
    options = parse_options(
        __doc__,
        add_options,
        rate=(3000, "payments a second"),
        size=(300, "of a payment, in bytes"),
        seconds=(60, "of load"),
        drain=(15, "seconds from then until the pools are read"),
        homes=(4, "home nodes"),
        loss=(2, "percent of a home link's packets, each way"),
        nearest=(30, "round trip, in ms"),
        farthest=(130, "round trip, in ms"),
    )
    if options.hosts:
        return run_member(options)
    if options.records:
        return 0 if report(options.records) else 1
    with tempfile.TemporaryDirectory() as records:
        return 0 if run_in_namespaces(options, records) and report(Path(records)) else 1


if __name__ == "__main__":
    sys.exit(main())
