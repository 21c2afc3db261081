"""Floods a node whose line has 1 Mbit/s and a deep queue, over the kernel's TCP. test_links.py runs it under `unshare`.

It prints the most bytes that waited in that queue. They would still cross the line if the flooder were dropped.
"""

import json
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from nodes import Network
from raw_peer import RawPeer

UNKNOWN_TYPE, SECONDS = b"\xff", 8
# On the way in, so that the sender feels it as a router's queue.
LINE = [
    "ip link set lo up mtu 1500 gso_max_size 1500",
    "ip link add name line up type ifb",
    "tc qdisc add dev line root tbf rate 1mbit burst 3k latency 10s",
    "tc qdisc add dev lo handle ffff: ingress",
    "tc filter add dev lo parent ffff: protocol ip u32 match ip dst 127.0.0.51/32 action mirred egress redirect dev line",
]


def flood(peer):
    with suppress(OSError):
        while True:
            peer.send(UNKNOWN_TYPE + bytes(16_000))


def longest_queue(network):
    peer = RawPeer(network.public(listen="127.0.0.51:7001"), "127.0.0.1")
    peer.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")  # it fills any queue
    flooder = threading.Thread(target=flood, args=[peer])
    flooder.start()
    longest, end = 0, time.monotonic() + SECONDS
    while time.monotonic() < end:
        longest = max(longest, json.loads(subprocess.check_output("tc -s -j qdisc show dev line".split()))[0]["backlog"])
        time.sleep(0.1)
    with suppress(OSError):
        peer.socket.shutdown(socket.SHUT_RDWR)
    flooder.join()
    return longest


if __name__ == "__main__":
    for command in LINE:
        if subprocess.run(command.split(), check=False).returncode != 0:
            sys.exit(2)
    nodes = Network(Path(sys.argv[1]))
    try:
        print(longest_queue(nodes))
    finally:
        nodes.close()
