#!/usr/bin/python3
"""One gateway under many light wallets, first alone and then beside a caller who ignores its limit.

Each wallet has an address of its own, and waits for payments to its key. All the network's payments are made
through the gateway, and up to 400 a second are to those wallets. Some payers also ask what a wallet asks.
It fails if a wallet is refused, or hears of a payment not exactly once.
"""

import json
import multiprocessing
import random
import resource
import select
import socket
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from ipaddress import IPv4Address
from typing import Any

from load import HEAD, parse_options, quantile, real_payment, started_network

from payments import Wallet, tx_id

MOST_SALES = 400  # a second
GREEDY_CONNECTIONS = 300
MOST_CONNECTIONS = 13_500  # a gateway with 20,000 open files takes 14,000
Handler = Callable[[int, bytes], None]


def get(target: str) -> bytes:
    return f"GET {target} HTTP/1.1\r\n\r\n".encode()


class Callers:
    """Many requests at once on one thread. A connection is used again if it can be."""

    def __init__(self, port: int, one_host: str = "") -> None:
        self.port, self.one_host, self.dialled = port, one_host, 0
        self.idle: list[socket.socket] = []
        self.waiting: dict[int, tuple[socket.socket, bytearray, Handler]] = {}
        self.poller = select.epoll()

    def dial(self) -> socket.socket:
        self.dialled += 1
        line = socket.socket()
        line.bind((self.one_host or str(IPv4Address("127.1.0.0") + self.dialled), 0))
        line.connect(("127.0.0.1", self.port))
        self.poller.register(line, select.EPOLLIN)
        return line

    def ask(self, request: bytes, handler: Handler) -> None:
        line = self.idle.pop() if self.idle else self.dial()
        line.send(request)
        self.waiting[line.fileno()] = line, bytearray(), handler

    def poll(self) -> None:
        for number, _ in self.poller.poll(0.001):
            line, received, handler = self.waiting[number]
            if not (more := line.recv(1 << 16)):
                sys.exit("the gateway hung up")
            received += more
            head, found, body = received.partition(b"\r\n\r\n")
            if found and len(body) == int(head.rpartition(b" ")[2]):
                del self.waiting[number]
                if b"Connection: close" in head:
                    line.close()
                else:
                    self.idle.append(line)
                handler(int(head[9:12]), body)

    def poll_for(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.poll()


def be_greedy(port: int, seconds: int) -> None:
    callers, statuses = Callers(port, "127.0.0.99"), Counter[int]()

    def again(status: int, _body: bytes) -> None:
        statuses[status] += 1
        callers.ask(get("/v1/ids?prefix="), again)

    for _ in range(GREEDY_CONNECTIONS):
        callers.ask(get("/v1/ids?prefix="), again)
    callers.poll_for(seconds)
    print(f"  the greedy caller got {dict(statuses)}", flush=True)


class Town:
    def __init__(self, port: int, wallets: int) -> None:
        self.callers = Callers(port)
        self.keys = [random.randbytes(32) for _ in range(wallets)]
        self.unheard: dict[str, float] = {}  # sales, and when they were due
        self.delays: dict[str, list[float]] = defaultdict(list)
        self.wrong = Counter[str]()
        for number, key in enumerate(self.keys):
            self.watch(key, "now")
            if number % 100 == 0:
                self.callers.poll_for(0.02)

    def watch(self, key: bytes, after: str) -> None:
        target = f"/v1/payments?payee_prefix={key.hex()}&after={after}&wait={random.randint(30, 55)}"
        self.callers.ask(get(target), partial(self.hear, key))

    def hear(self, key: bytes, status: int, body: bytes) -> None:
        if status != 200:
            sys.exit(f"a waiting wallet got {body!r}")
        page = json.loads(body)
        for entry in page["entries"]:
            self.delays["payee told"].append(time.monotonic() - self.unheard.pop(entry["id"]))
        self.watch(key, page["next_after"])

    def answered(self, what: str, due: float, status: int, _body: bytes) -> None:
        self.delays[what].append(time.monotonic() - due)
        if status >= 300:
            self.wrong[f"{what} {status}"] += 1

    def sign(self, rate: int, seconds: int) -> list[tuple[bytes, str]]:
        """Each request, and its id if it is a sale."""
        payers, requests = [Wallet() for _ in range(1000)], []
        for _ in range(rate * seconds):
            # A few wallets are paid far more often than the rest.
            key = self.keys[int(len(self.keys) * random.random() ** 2)]
            payee = key if random.random() * rate < MOST_SALES else None
            payment = real_payment(random.choice(payers), payee)
            requests.append((HEAD % len(payment) + payment, tx_id(payment) if payee else ""))
        return requests

    def pay(self, requests: list[tuple[bytes, str]], rate: int, askers: int) -> None:
        while len(self.callers.idle) < rate * 0.3:
            self.callers.idle.append(self.callers.dial())
        started = time.monotonic()
        for number, (request, sale) in enumerate(requests):
            due = started + number / rate
            if number % 32 == 0:
                self.callers.poll()
            while time.monotonic() < due or len(self.callers.waiting) >= MOST_CONNECTIONS:
                self.callers.poll()
            self.callers.ask(request, partial(self.answered, "acknowledged", due))
            if sale:
                self.unheard[sale] = due
            if random.random() * rate < askers:
                key, bits = random.randbytes(32).hex(), (rate // 30).bit_length()
                for target in "/v1/fees", f"/v1/accounts/{key}", f"/v1/ids?prefix={key}&bits={bits}&limit=400":
                    self.callers.ask(get(target), partial(self.answered, "question", due))
        self.callers.poll_for(4)


def measure(town: Town, node: Any, options: Any, greedy: bool) -> None:
    requests = town.sign(options.rate, options.seconds)
    print("beside a greedy caller" if greedy else "alone", flush=True)
    flood = multiprocessing.get_context("spawn").Process(target=be_greedy, args=(town.callers.port, options.seconds))
    if greedy:
        flood.start()
    cpu = node.cpu_seconds()
    town.pay(requests, options.rate, options.askers)
    if greedy:
        flood.join()
    for what, delays in sorted(town.delays.items()):
        figures = f"p50 {quantile(delays, 0.5):.3f}  p99 {quantile(delays, 0.99):.3f}  max {max(delays):.3f}"
        print(f"  {what:13} {len(delays):7}  {figures} s")
    print(f"  the node took {(node.cpu_seconds() - cpu) / options.seconds:.2f} cores and {node.private_mib():.0f} MiB")
    town.delays.clear()
    if town.wrong or town.unheard:
        sys.exit(f"refused: {dict(town.wrong)}; sales unheard: {len(town.unheard)}")


def main() -> None:
    options = parse_options(
        __doc__,
        wallets=(10_000, "that wait for payments"),
        rate=(400, "payments a second"),
        askers=(50, "payers a second that also ask for fees, their account and ids"),
        seconds=(30, "of each half"),
    )
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with started_network(options) as (network, flags):
        node = network.public(network.public(flags=flags), flags=[*flags, "--public-api", "127.0.0.1:0"]).wait_ready()
        town = Town(int((node.data / "public-api.address").read_text().split(":")[1]), options.wallets)
        for greedy in False, True:
            measure(town, node, options, greedy)


if __name__ == "__main__":
    main()
