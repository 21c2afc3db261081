"""Ports that stay free while nothing listens on them: before a program starts, and between its restarts.

A port that the kernel chose won't do. Once it is closed, the kernel may give it to any other socket. So these ports lie
below the kernel's range, and the tests keep them from each other by a lock for each.
"""

import random
import socket
from contextlib import suppress
from pathlib import Path

LOWEST = 10_081  # browsers and Node.js refuse to fetch from 10,080, and from no port above it
KERNELS_LOWEST = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])

locks = []


def claim(port):
    """The lock is a name among the Unix sockets, which one process at a time can hold, and which ends with it."""
    lock = socket.socket(socket.AF_UNIX)
    with suppress(OSError), socket.socket() as probe:
        lock.bind(f"\0larkspur-test-port-{port}")
        probe.bind(("", port))
        locks.append(lock)
        return True
    lock.close()
    return False


def claim_port():
    """It is the caller's on every address, until the test ends."""
    end = max(KERNELS_LOWEST, LOWEST + 2000)  # on some hosts the kernel's range leaves no room below it
    return next(filter(claim, random.SystemRandom().sample(range(LOWEST, end), 1000)))


def lasting(address):
    """Puts a claimed port in the place of port 0."""
    return f"{address[:-2]}:{claim_port()}" if address and address.endswith(":0") else address


def release_ports():
    while locks:
        locks.pop().close()
