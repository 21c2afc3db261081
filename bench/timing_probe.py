"""Does a public node take longer over an offer of its own payment? All traffic stays on loopback.

A peer offers one short id a quarter of a million times, and times the answer to the question that follows.
The three rows must be alike. Run: /usr/bin/python3 bench/timing_probe.py
"""

import os
import random
import select
import socket
import time
from collections import defaultdict
from types import SimpleNamespace

from load import parse_options, quantile, started_network
from payments import Wallet, tx_id
from raw_peer import EMPTY_TALLY, GET_TALLY, TALLY, RawPeer, offer

OFFERS = 60  # which a new link's budget allows


def probe(node, short_id):
    """Returns milliseconds."""
    peer, message = RawPeer(node), offer([short_id] * 4096)
    with peer.socket:
        frames = b"".join(map(peer.seal, [*[message] * OFFERS, GET_TALLY + b"\0"]))
        started = time.perf_counter()
        peer.socket.sendall(frames)
        while not any(answer[:1] == TALLY for answer in peer.poll()):
            select.select([peer.socket], [], [])
        return (time.perf_counter() - started) * 1e3


def main():
    options = parse_options(__doc__, probes=(100, "of each kind"))
    with started_network(options) as (network, flags), socket.create_server(("127.0.0.1", 0)) as listener:
        node = network.public(SimpleNamespace(listen=f"127.0.0.1:{listener.getsockname()[1]}"), flags=flags)
        black_hole, wallet, times = RawPeer.accept(listener), Wallet(), defaultdict(list)

        def measure(kind, short_id):
            times[kind].append(probe(node, short_id))
            for message in black_hole.poll():
                if message[:1] == GET_TALLY:
                    black_hole.send(EMPTY_TALLY)

        for _ in range(options.probes):
            measure("any id, while it has no payment of its own", os.urandom(4))
        for payment in wallet.pay_many(options.probes):
            node.accept([payment])
            ids = {"another id, while it has one": os.urandom(4), "the id of its own": bytes.fromhex(tx_id(payment))[:4]}
            for kind in random.sample(list(ids), 2):
                measure(kind, ids[kind])
    for kind, taken in times.items():
        print(f"{kind}: least {min(taken):.2f} ms, p25 {quantile(taken, 0.25):.2f} ms, p50 {quantile(taken, 0.5):.2f} ms")


if __name__ == "__main__":
    main()
