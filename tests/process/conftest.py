"""Fixtures for tests of real processes. Run: /usr/bin/python3 -m pytest tests/process"""

import pytest

from browser import Browser
from nginx_servers import nginx_servers
from nodes import Network
from payments import Wallet
from ports import release_ports
from socks_proxies import Microsocks


@pytest.fixture(autouse=True)
def claimed_ports():
    yield
    release_ports()


@pytest.fixture
def network(tmp_path):
    """Starts nodes. Afterwards it stops those still running, and demands that they exit cleanly."""
    nodes = Network(tmp_path)
    yield nodes
    nodes.close()


@pytest.fixture
def wallet():
    return Wallet()


@pytest.fixture
def lone(network):
    """A public node with no peers."""
    return network.public()


@pytest.fixture
def pair(network):
    """A public node, and a home node that is linked to it."""
    hub = network.public()
    return hub, network.home(hub).wait_ready()


@pytest.fixture
def proxy(tmp_path):
    """A SOCKS5 proxy that has yet to be started."""
    server = Microsocks(tmp_path / "proxy.log")
    yield server
    server.stop()


@pytest.fixture
def nginx(tmp_path):
    """Starts nginx on loopback, with the given lines in its `server` block."""
    with nginx_servers(tmp_path) as start:
        yield start


@pytest.fixture
def browser():
    """Headless Chromium. Afterwards it demands that the console shows no error."""
    chromium = Browser()
    yield chromium
    errors = chromium.errors()
    chromium.close()
    assert errors == []
