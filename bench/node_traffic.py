"""A home node's traffic, in socket bytes and in a capture of its packets. It builds nothing.

  unshare --map-root-user --net /usr/bin/python3 bench/node_traffic.py build/larkspur

The node has a network namespace to itself, and reaches its 8 public peers over a veth with an MTU of 1,500 and no
offloads. Wallets submit to other home nodes. With --rate 0 it measures an idle node. Every payment has a fresh payer and
payee, unless --keys says how many there are of each. Then the nth of them is drawn in proportion to 1/n.
"""

import ctypes
import itertools
import os
import random
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

from load import Load, Wallet, parse_options, real_payment, started_network

CLONE_NEWNET = 0x40000000
ALL_PROTOCOLS, PACKET_OPTIONS, PACKET_STATISTICS = 3, 263, 6
OUTSIDE, INSIDE = "10.0.0.1", "10.0.0.2"
SENDERS = 8
LIBC = ctypes.CDLL(None)


def run(command):
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def raise_interface(name, address):
    Path("/proc/sys/net/ipv6/conf", name, "disable_ipv6").write_text("1")
    run(f"ethtool --offload {name} tso off gso off gro off")
    run(f"ip address add {address}/24 dev {name}")
    run(f"ip link set {name} mtu 1500 up")
    run("ip link set lo up")


class Home:
    """A second network namespace, at the far end of a veth."""

    def __init__(self):
        assert [name for _, name in socket.if_nameindex()] == ["lo"], "run it in a new network namespace"
        self.outside = os.open("/proc/self/ns/net", os.O_RDONLY)
        assert LIBC.unshare(CLONE_NEWNET) == 0
        self.inside = os.open("/proc/self/ns/net", os.O_RDONLY)
        with self.entered():
            run(f"ip link add home type veth peer name street netns /proc/{os.getpid()}/fd/{self.outside}")
            raise_interface("home", INSIDE)
        raise_interface("street", OUTSIDE)

    @contextmanager
    def entered(self):
        assert LIBC.setns(self.inside, CLONE_NEWNET) == 0
        try:
            yield
        finally:
            assert LIBC.setns(self.outside, CLONE_NEWNET) == 0

    def socket_bytes(self, node):
        with self.entered():
            return sum(node.status()["traffic"].values())


class Capture:
    """Every Ethernet frame on the veth, in both directions, while this is entered."""

    def __enter__(self):
        self.packets, self.bytes, self.running = Counter(), 0, True
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
        self.socket.bind(("street", ALL_PROTOCOLS))
        self.socket.settimeout(0.01)
        self.thread = threading.Thread(target=self.read)
        self.thread.start()
        return self

    def read(self):
        while self.running:
            with suppress(TimeoutError):
                frame = self.socket.recv(1 << 16)
                headers = 34 + 4 * (frame[46] >> 4) if frame[12:14] == b"\x08\0" else len(frame)
                self.packets["too long" if len(frame) > 1514 else "data" if len(frame) > headers else "bare"] += 1
                self.bytes += len(frame)

    def __exit__(self, *_):
        self.running = False
        self.thread.join()
        with self.socket:
            assert self.socket.getsockopt(PACKET_OPTIONS, PACKET_STATISTICS, 8)[4:] == bytes(4), "frames were missed"
        assert self.packets["too long"] == 0, "an offload is on"


class KeyedLoad(Load):
    def __init__(self, senders, options):
        super().__init__(senders, options.rate, options.seconds)
        self.wallets = [Wallet() for _ in range(options.keys)]
        self.payees = [random.randbytes(32) for _ in range(options.keys)]
        self.weights = list(itertools.accumulate(1 / rank for rank in range(1, options.keys + 1)))

    def payment(self, _):
        if not self.wallets:
            return real_payment(Wallet())
        return real_payment(*(random.choices(keys, cum_weights=self.weights)[0] for keys in (self.wallets, self.payees)))


def measure(network, flags, options):
    home, publics = Home(), []
    for _ in range(8):
        publics.append(network.public(*publics, listen=f"{OUTSIDE}:0", flags=flags))
    senders = [network.home(*publics, flags=flags).wait_ready() for _ in range(SENDERS)]
    with home.entered():
        node = network.home(*publics, flags=flags).wait_ready()
    time.sleep(5)  # past the first catch-up

    load = KeyedLoad(senders, options)
    started, before = time.monotonic(), home.socket_bytes(node)
    with Capture() as capture:
        load.run()
        time.sleep(max(0, started + options.seconds - time.monotonic()))
        with home.entered():
            load.wait_delivered([node])
    seconds, in_sockets = time.monotonic() - started, home.socket_bytes(node) - before

    with home.entered():
        passed, verdict = load.verdict([node])
    print(verdict)
    data, bare = (capture.packets[kind] / seconds for kind in ("data", "bare"))
    print(f"{options.rate} tx/s for {seconds:.0f} s: {data:.1f} data packets and {bare:.1f} bare acknowledgements a second")
    for name, count in ("socket bytes", in_sockets), ("with Ethernet, IP and TCP headers", capture.bytes):
        overhead = f", overhead {count / load.acknowledged_bytes - 1:.1%}" if load.acknowledged else ""
        print(f"{name}: {count / seconds * 86400 / 1e6:.1f} MB a day{overhead}")
    return passed


def main():
    # `--keys` repeats payers and payees: with 14,000, overhead on the wire fell from about 6.5% to about -4%. Off,
    # since fresh keys are the worst case. Turn it on to see what a link's table of keys saves.
    # journal/compact-encoding.md
    options = parse_options(__doc__, rate=(400, "payments a second"), seconds=(60, "of load"), keys=(0, "of each kind"))
    with started_network(options) as (network, flags):
        return 0 if measure(network, flags, options) else 1


if __name__ == "__main__":
    sys.exit(main())
