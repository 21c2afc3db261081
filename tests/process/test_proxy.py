"""Outbound links through a SOCKS5 proxy: Debian's microsocks, and a scripted one for what Tor does."""

import socket
import time
from contextlib import ExitStack

import pytest

from nodes import larkspur, wait_for
from socks_proxies import take_request


def hosts(node):
    return [address.rsplit(":", 1)[0] for address in node.peers()]


def test_payments_cross_the_proxy_both_ways_and_links_come_back_with_it(network, wallet, proxy):
    proxy.start()
    hubs = [network.public(), network.public()]
    home = network.home(*hubs, flags=proxy.flags)
    for _ in range(2):
        wait_for(lambda: [hosts(hub) for hub in hubs] == [["127.0.0.77"]] * 2, "both links")
        assert home.wait_ready().peers() == {hub.listen for hub in hubs}
        hubs[0].wait_holds(home.accept(wallet.pay_many(20)))
        home.wait_holds(hubs[1].accept(wallet.pay_many(20)))
        proxy.stop()
        wait_for(lambda: not any(node.peers() for node in [home, *hubs]), "the links to end")
        proxy.start()


def test_discovery_goes_through_the_proxy_too(network, proxy):
    proxy.start()
    seed = network.public()
    hubs = [seed, network.public(flags=["--seed-node", seed.listen])]
    wait_for(lambda: all(hub.peers() for hub in hubs), "the public nodes to meet")
    network.home(flags=[*proxy.flags, "--seed-node", seed.listen])
    wait_for(lambda: all("127.0.0.77" in hosts(hub) for hub in hubs), "a link to each through the proxy")


@pytest.mark.parametrize("trouble", ["cannot be reached", "refused"])
def test_a_proxy_that_is_down_or_refuses_is_never_bypassed(network, proxy, trouble):
    if trouble == "refused":
        proxy.start("-u", "somebody", "-P", "else")
    with socket.create_server(("127.0.0.1", 0)) as peer:
        home = network.home(flags=[*proxy.flags, "--connect", f"127.0.0.1:{peer.getsockname()[1]}"])
        wait_for(lambda: f"the proxy {trouble}" in home.log.read_text(), "the log to say why")
        peer.settimeout(3)
        with pytest.raises(TimeoutError):
            peer.accept()


def test_names_go_to_the_proxy_unresolved_with_fresh_credentials_and_it_may_take_its_time(network):
    names = {b"localhost", b"nowhere.invalid", b"a" * 56 + b".onion"}
    with socket.create_server(("127.0.0.1", 0)) as server, ExitStack() as stack:
        server.settimeout(30)
        peers = [word for name in names for word in ("--connect", f"{name.decode()}:7400")]
        network.home(flags=["--proxy", f"localhost:{server.getsockname()[1]}", *peers])
        links = [stack.enter_context(server.accept()[0]) for _ in names]
        credentials, asked = zip(*map(take_request, links))
        assert set(asked) == names and len(set(credentials)) == len(names)

        time.sleep(8)  # a circuit is built; a direct dial is given 2 s
        for link in links:
            link.sendall(b"\5\0\0\1" + bytes(6))
            assert link.recv(9, socket.MSG_WAITALL) == b"LSP\1\1test"


def test_a_proxy_that_would_have_to_be_looked_up_is_bad_usage(tmp_path):
    result = larkspur("node", "--data", tmp_path, "--proxy", "proxy.example.org:9050")
    assert result.returncode == 2 and "--proxy" in result.stderr and "IP address" in result.stderr
