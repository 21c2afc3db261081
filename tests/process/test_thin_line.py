"""A real home node whose download can't carry the network."""

import time
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer
from threading import Thread

from nodes import connect, wait_for


class Throttle(BaseRequestHandler):
    def handle(self):
        def carry(source, sink, slow):
            with suppress(OSError):
                while data := source.recv(2000):
                    sink.sendall(data)
                    time.sleep(len(data) / self.server.bytes_per_second if slow else 0)

        with connect(self.server.far_end) as far:
            Thread(target=carry, args=[self.request, far, False], daemon=True).start()
            carry(far, self.request, True)


def test_a_node_says_that_its_line_is_too_thin_pays_meanwhile_and_recovers(network, wallet):
    peer = network.public()
    with ThreadingTCPServer(("127.0.0.1", 0), Throttle) as line:
        line.daemon_threads, line.far_end, line.bytes_per_second = True, peer.listen, 20_000
        Thread(target=line.handle_request, daemon=True).start()
        node = network.home(flags=["--connect", f"127.0.0.1:{line.server_address[1]}"]).wait_ready()
        assert not node.status()["line_too_thin"]

        def too_thin_under_load():
            peer.accept([wallet.pay() for _ in range(40)])
            time.sleep(0.05)
            return node.status()["line_too_thin"]

        wait_for(too_thin_under_load, "the node to own up")
        assert not node.status()["watching"]
        wait_for(lambda: "faster than this node can take" in node.log.read_text(), "the warning")
        own = [wallet.pay()]
        node.accept(own)
        peer.wait_holds(own)

        line.bytes_per_second = 10_000_000
        wait_for(lambda: node.status()["watching"], "the node to watch again")
        wait_for(lambda: "carries the network again" in node.log.read_text(), "the all-clear")
        wait_for(lambda: set(node.pool_ids()) == set(peer.pool_ids()), "the backlog")
