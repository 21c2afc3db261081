"""A node with `--send-proxy`, and a scripted proxy that gives each of SOCKS5's replies, hangs up, or holds requests."""

import socket
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer
from threading import Thread

import pytest

from nodes import connect, wait_for

FAULTS = [*range(1, 10), *range(0xF0, 0xF8), 0xFF, "hang up at the login", "hang up at the request"]


class Visit(BaseRequestHandler):
    def read(self, size):
        if len(data := self.request.recv(size, socket.MSG_WAITALL)) < size:
            raise ConnectionError
        return data

    def counted(self):
        return self.read(self.read(1)[0])

    def handle(self):
        with suppress(OSError):
            self.read(1), self.counted()
            self.request.sendall(b"\5\2")
            self.read(1)
            self.serve(self.server.fault_for(self.counted() + self.counted()))

    def serve(self, fault):
        if fault == "hang up at the login":
            return
        self.request.sendall(b"\1\0")
        self.read(4) if self.read(4)[3] == 1 else self.counted()
        self.read(2)
        if fault == "hold":
            self.request.recv(1)
        elif fault != "hang up at the request":
            self.request.sendall(bytes([5, fault or 0, 0, 1, 0, 0, 0, 0, 0, 0]))
        if not fault:
            with connect(self.server.hub.listen) as far:
                Thread(target=carry, args=[far, self.request], daemon=True).start()
                carry(self.request, far)


def carry(source, sink):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


class ScriptedProxy(ThreadingTCPServer):
    """It connects every request to the hub. `lasting` befalls all connections, and `once` the next visit."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self, hub):
        super().__init__(("127.0.0.1", 0), Visit)
        self.hub, self.once, self.lasting, self.circuits = hub, [], None, set()
        self.flags = ["--send-proxy", f"127.0.0.1:{self.server_address[1]}"]
        Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def fault_for(self, circuit):
        """The node's tests of the proxy never log in twice alike, so what does is a visit."""
        with suppress(IndexError):
            if circuit in self.circuits:
                return self.once.pop()
        self.circuits.add(circuit)
        return self.lasting


@pytest.fixture
def scripted(lone):
    with ScriptedProxy(lone) as proxy:
        yield proxy
        proxy.shutdown()


def send_proxy_of(node):
    return node.status()["send_proxy"]


def test_no_single_reply_or_hang_up_gets_a_wallet_refused_or_loses_a_payment(network, lone, scripted, wallet):
    sender = network.home(lone, flags=scripted.flags).wait_ready()
    payments = []
    for fault in FAULTS:
        scripted.once.append(fault)
        wait_for(lambda: payments.extend(sender.accept([wallet.pay()])) or not scripted.once, f"the fault {fault}")
    lone.wait_holds(payments + sender.accept([wallet.pay()]))


@pytest.mark.parametrize("fault, cause", [(7, "refused"), (2, "forbid"), ("hold", "nothing has got through")])
def test_an_idle_node_notices_a_lasting_fault_and_its_end_before_the_first_wallet(
    network, lone, scripted, wallet, fault, cause
):
    scripted.lasting = fault
    sender = network.home(lone, flags=scripted.flags).wait_ready()
    wait_for(lambda: not send_proxy_of(sender)["up"], "the proxy to be called down")
    assert cause in send_proxy_of(sender)["problem"]
    scripted.lasting = None
    wait_for(lambda: send_proxy_of(sender)["up"], "the proxy to be called up")
    lone.wait_holds(sender.accept([wallet.pay()]))
