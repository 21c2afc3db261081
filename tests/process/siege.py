"""Strangers at a node's door: flooders, and connections that idle or dawdle. All of it stays on loopback."""

import itertools
import multiprocessing
import os
import random
import resource
import select
import socket
import threading
import time
from contextlib import contextmanager, suppress

from payments import Wallet, tx_id
from raw_peer import ALL_SLICES, GET_WHOLE_TALLY, ITEMIZE, KEEP_ALIVE, OFFER, PREAMBLE, REQUEST, RawPeer, bodies
from raw_peer import inventory, listed, offer, stem, subscribe


def stranger_host():
    """A new one each time, so that keeping an address out keeps nobody out."""
    return f"127.{random.randrange(1, 255)}.{random.randrange(256)}.{random.randrange(1, 255)}"


def diets(held):
    """Each gives the messages of one link. `held` is at least 200 of the node's transactions."""
    wallet, forever = Wallet(), itertools.repeat
    held_ids = listed((b"".join(bytes.fromhex(tx_id(transaction))[:4] for transaction in held) * 21)[: 4 * 4096])
    expired = wallet.pay_many(200, minutes=-5)
    forged = [transaction[:-64] + held[0][-64:] for transaction in wallet.pay_many(200)]

    def repeated_stems():
        while True:
            yield from forever(stem([wallet.pay()] * 200), 20)

    return [
        lambda: forever(stem(forged)),
        lambda: forever(bodies(expired)),
        lambda: forever(stem(held[:200])),
        lambda: forever(bodies(held[:200])),
        repeated_stems,
        lambda: (offer([os.urandom(4 * 4096)]) for _ in itertools.count()),
        lambda: (inventory([os.urandom(8 * 4096)]) for _ in itertools.count()),
        lambda: forever(OFFER + held_ids),
        lambda: forever(REQUEST + b"\0" + held_ids),
        lambda: forever(KEEP_ALIVE),
        lambda: forever(GET_WHOLE_TALLY),
        lambda: itertools.cycle([subscribe(offered=ALL_SLICES), subscribe()]),
        lambda: [GET_WHOLE_TALLY, ITEMIZE + listed(bytes(2), 2)],
    ]


def flood(node, diet, counts):
    """Says all that it can, reads so that it is sent more, and comes straight back when it is dropped."""
    while True:
        with suppress(OSError, AssertionError), (peer := RawPeer(node, stranger_host())).socket:
            counts["links"].value += 1
            for message in diet():
                peer.send(message)
                counts["bytes"].value += len(message)
                if len(message) > 1000:
                    peer.discard_input()
        time.sleep(0.01)


def run_flooders(node, menu, numbers, counts):
    for number in numbers:
        threading.Thread(target=flood, args=(node, menu[number % len(menu)], counts)).start()


def run_idlers(node, count, counts):
    """Half are at the peer port and half at the API's; half of each send a byte a second. Closed ones return."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    doors = [(node.listen, PREAMBLE + os.urandom(55)), (node.api, b"GET /" + b"a" * 1000)]
    idlers, closed = {}, select.epoll()
    missing = list(range(count))
    while True:
        for number in missing:
            address, speech = doors[number % 2]
            sock = socket.socket()
            sock.setblocking(False)
            sock.bind((stranger_host(), 0))
            sock.connect_ex(("127.0.0.1", int(address.rsplit(":", 1)[1])))
            closed.register(sock, select.EPOLLRDHUP)
            idlers[sock.fileno()] = number, sock, iter(speech if number % 4 < 2 else b"")
        counts["idlers"].value += len(missing)
        time.sleep(1)
        for _, sock, speech in idlers.values():
            with suppress(OSError, StopIteration):
                sock.send(bytes([next(speech)]))
        gone = [idlers.pop(descriptor) for descriptor, _ in closed.poll(0, count)]
        missing = [number for number, _, _ in gone]
        for _, sock, _ in gone:
            sock.close()


@contextmanager
def attacking(attackers):
    """Runs these processes, and demands that none of them dies."""
    try:
        for attacker in attackers:
            attacker.start()
        yield
        assert all(attacker.is_alive() for attacker in attackers)
    finally:
        for attacker in attackers:
            attacker.kill()
            attacker.join()


@contextmanager
def siege(node, menu, flooders, idlers, processes):
    """The flooders share out the diets of `menu`. Gives rough counts of the flooders' links and bytes, and of the idlers' connections."""
    fork = multiprocessing.get_context("fork")
    counts = {name: fork.RawValue("q") for name in ("links", "bytes", "idlers")}
    attackers = [fork.Process(target=run_idlers, args=(node, idlers, counts))]
    for first in range(processes):
        attackers.append(fork.Process(target=run_flooders, args=(node, menu, range(first, flooders, processes), counts)))
    with attacking(attackers):
        yield counts
