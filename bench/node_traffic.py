"""A home node's traffic, in socket bytes and as an Ethernet interface counts it. It builds nothing.

  unshare --map-root-user --net /usr/bin/python3 bench/node_traffic.py build/larkspur --rate 10

The node has a network namespace to itself, and reaches its 8 public peers over a veth with an MTU of 1,500 and no
offloads. Wallets submit to other home nodes. With --rate 0 it measures an idle node.
"""

import ctypes
import os
import socket
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

from load import SIZE, Load, parse_options, started_network

CLONE_NEWNET = 0x40000000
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

    def counters(self, node):
        """The time, and then socket bytes, interface bytes and packets, each both ways together."""
        with self.entered():
            fields = [int(field) for field in Path("/proc/self/net/dev").read_text().split("home:")[1].split()[:16]]
            traffic = node.status()["traffic"]
        return time.monotonic(), sum(traffic.values()), fields[0] + fields[8], fields[1] + fields[9]


def measure(network, flags, options):
    home, publics = Home(), []
    for _ in range(8):
        publics.append(network.public(*publics, listen=f"{OUTSIDE}:0", flags=flags))
    senders = [network.home(*publics, flags=flags).wait_ready() for _ in range(SENDERS)]
    with home.entered():
        node = network.home(*publics, flags=flags).wait_ready()
    time.sleep(5)  # past the first catch-up

    load = Load(senders, options.rate, options.seconds)
    before = home.counters(node)
    load.run()
    time.sleep(max(0, before[0] + options.seconds - time.monotonic()))
    with home.entered():
        load.wait_delivered([node])
    seconds, in_sockets, on_wire, packets = (now - then for now, then in zip(home.counters(node), before))

    with home.entered():
        passed, verdict = load.verdict([node])
    print(f"{options.rate} tx/s for {seconds:.0f} s: {packets / seconds:.1f} packets a second")
    for name, count in ("socket bytes", in_sockets), ("with Ethernet, IP and TCP headers", on_wire):
        overhead = f", overhead {count / (SIZE * load.acknowledged) - 1:.1%}" if load.acknowledged else ""
        print(f"{name}: {count / seconds * 86400 / 1e6:.1f} MB a day{overhead}")
    print(verdict)
    return passed


def main():
    options = parse_options(__doc__, rate=(400, "payments a second"), seconds=(60, "of load"))
    with started_network(options) as (network, flags):
        return 0 if measure(network, flags, options) else 1


if __name__ == "__main__":
    sys.exit(main())
