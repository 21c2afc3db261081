"""What the benchmarks of a node on a few cores share: many payments, pinning, and the price of a bare check."""

import ctypes.util
import multiprocessing
import os
import struct
import time
from contextlib import contextmanager

from load import SIZE
from payments import Wallet

# Each memo begins with this and the payment's number, so they can be counted without decoding a message.
MARK = b"\xa5number\x5a"
PER_PAYER = 500


def sign_range(numbers):
    wallet = Wallet()
    memo = lambda number: (MARK + struct.pack("<I", number)).ljust(16) + os.urandom(SIZE - 163 - 16)
    return [wallet.pay(payee=os.urandom(32), minutes=50, memo=memo(number)) for number in numbers]


def sign_payments(count):
    with multiprocessing.Pool(min(8, len(os.sched_getaffinity(0)))) as signers:
        ranges = [range(first, min(first + PER_PAYER, count)) for first in range(0, count, PER_PAYER)]
        return [payment for signed in signers.map(sign_range, ranges) for payment in signed]


def reserve_cores(count):
    """Returns the last few cores. This process and its later children keep to the rest, if there are any."""
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) >= count, f"this needs {count} cores"
    os.sched_setaffinity(0, cores[:-count] or cores)
    return cores[-count:]


@contextmanager
def pinned_to(cores):
    """Processes that are started meanwhile stay on these cores, as under taskset."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


def check_on(core, payments):
    """The seconds that libsodium takes for these, less what calling it from Python takes."""
    os.sched_setaffinity(0, {core})
    sodium = ctypes.CDLL(ctypes.util.find_library("sodium"))
    assert sodium.sodium_init() >= 0
    calls = [(paid[-64:], paid[:-64], ctypes.c_ulonglong(len(paid) - 64), paid[5:37]) for paid in payments]

    def timed(function):
        started = time.monotonic()
        return [function(*call) for call in calls], time.monotonic() - started

    verdicts, seconds = timed(sodium.crypto_sign_verify_detached)
    assert not any(verdicts)
    return seconds - timed(sodium.crypto_sign_bytes)[1]


def bare_checks_per_second(cores, payments, each=40_000):
    """With all of these cores at it at once, since they may be slower together than alone."""
    sample = payments[:each]
    with multiprocessing.Pool(len(cores)) as checkers:
        return sum(len(sample) / seconds for seconds in checkers.starmap(check_on, [(core, sample) for core in cores], 1))


def cpu_by_thread(node):
    """Seconds of the event loop, and of all other threads."""
    folder = f"/proc/{node.process.pid}/task"
    spent = {}
    for thread in os.listdir(folder):
        with open(f"{folder}/{thread}/schedstat") as file:
            spent[int(thread)] = int(file.read().split()[0]) / 1e9
    return spent.pop(node.process.pid), sum(spent.values())


def pool_size(node):
    return node.status()["pool"]["transactions"]
