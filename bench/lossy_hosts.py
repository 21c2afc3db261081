"""Network namespaces that reach each other by the kernel's own TCP, over links with delay and loss.

Each host has a tun device. A process holds the other end, and carries what the host sends.
"""

import ctypes
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import struct
import subprocess
import time
from pathlib import Path

CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
LAST_BYTE_OF_DESTINATION = 19
TICK = 0.002
LIBC = ctypes.CDLL(None)


def address_of(host):
    return f"10.0.0.{host + 1}"


class LossyHosts:
    """`round_trip` gives the seconds between two hosts, and `loss` the share of packets lost each way."""

    def __init__(self, congestion_control, round_trip, loss):
        self.congestion_control, self.round_trip, self.loss = congestion_control, round_trip, loss
        self.devices, self.processes = [], []

    def start(self, command):
        """Runs it on a new host. This process moves into that host's namespace too."""
        assert LIBC.unshare(CLONE_NEWNET) == 0, "run it as root, or under unshare --map-root-user"
        try:
            Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text(self.congestion_control)
        except PermissionError:
            raise SystemExit(f"{self.congestion_control} is not in net.ipv4.tcp_allowed_congestion_control") from None
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"line", IFF_TUN | IFF_NO_PI))
        Path("/proc/sys/net/ipv6/conf/line/disable_ipv6").write_text("1")
        # The lock keeps a node from choosing another congestion control.
        script = f"""link set lo up
            address add {address_of(len(self.devices))}/32 dev line
            link set line mtu 1500 txqueuelen 10000 up
            route add 10.0.0.0/24 dev line congctl lock {self.congestion_control}"""
        subprocess.run(["ip", "-batch", "-"], input=script, text=True, check=True)
        self.devices.append(device)
        self.processes.append(subprocess.Popen(command))

    def carry(self):
        """Until every command has ended. Returns the worst host's mean lateness of packets, in seconds."""
        over, lateness = multiprocessing.RawValue("b"), multiprocessing.RawArray("d", len(self.devices))
        carriers = [
            multiprocessing.Process(target=self.carry_from, args=(host, over, lateness), daemon=True)
            for host in range(len(self.devices))
        ]
        for carrier in carriers:
            carrier.start()
        for process in self.processes:
            process.wait()
        over.value = True
        for carrier in carriers:
            carrier.join()
        return max(lateness)

    def carry_from(self, host, over, lateness):
        paths = [(self.round_trip(host, other) / 2, self.loss(host, other)) for other in range(len(self.devices))]
        on_the_way, order, late, dice = [], itertools.count(), 0, random.Random()
        while not over.value:
            time.sleep(TICK)
            now = time.monotonic()
            for packet in packets_from(self.devices[host]):
                to = packet[LAST_BYTE_OF_DESTINATION] - 1
                delay, loss = paths[to]
                if dice.random() >= loss:  # it has waited half a tick already, and will wait another half
                    heapq.heappush(on_the_way, (now + delay - TICK, next(order), to, packet))
            while on_the_way and on_the_way[0][0] <= now:
                due, _, to, packet = heapq.heappop(on_the_way)
                os.write(self.devices[to], packet)
                late += now - due - TICK / 2
        lateness[host] = late / max(1, next(order))


def packets_from(device):
    try:
        while True:
            yield os.read(device, 2048)
    except BlockingIOError:
        return
