"""A node beside a name server and a Tor that has no directory. test_tor.py runs this where there is only loopback."""

import socket
import subprocess
import threading
import time

import pytest

from nodes import larkspur, tool, wait_for

ONION = "a" * 56 + ".onion"
SEEDS = [word for letter in "abc" for word in ("--seed-node", f"{letter}.example:7400")]


@pytest.fixture(scope="module", autouse=True)
def only_loopback():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "run test_tor.py instead"
    subprocess.run([tool("ip"), "link", "set", "lo", "up"], check=True)


@pytest.fixture
def tor(tmp_path):
    """Starts Tor with these further settings, and returns its log. Its only authority is a closed port."""
    processes, log = [], tmp_path / "tor.log"

    def start(settings=""):
        (tmp_path / "torrc").write_text(
            f"SocksPort 9050 ExtendedErrors\nDataDirectory {tmp_path}/tor\nLog notice file {log}\n{settings}\n"
            f"UseDefaultFallbackDirs 0\nDirAuthority closed orport=1 v3ident={'A' * 40} 127.0.0.1:2 {'B' * 40}\n"
        )
        processes.append(subprocess.Popen([tool("tor"), "-f", tmp_path / "torrc", "--quiet"]))
        wait_for(lambda: log.exists() and "Starting with guard context" in log.read_text(), "Tor to start")
        return log

    yield start
    for process in processes:
        process.kill()
        process.wait()


@pytest.fixture(scope="module")
def queries(tmp_path_factory, only_loopback):
    """Each query that the system's name server gets. It answers that there is no such name."""
    (settings := tmp_path_factory.mktemp("dns") / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    subprocess.run(["mount", "--bind", settings, "/etc/resolv.conf"], check=True)
    heard, server = [], socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))

    def serve():
        while True:
            query, client = server.recvfrom(512)
            heard.append(query.lower())
            server.sendto(query[:2] + b"\x81\x83" + query[4:], client)

    threading.Thread(target=serve, daemon=True).start()
    return heard


@pytest.mark.parametrize("name", [ONION, ONION.upper(), f"{ONION}.", f"www.{ONION}"])
def test_no_onion_name_goes_to_the_name_server(network, queries, tmp_path, name):
    for flag in "--connect", "--seed-node", "--first-hop", "--dial-as-inbound", "--listen", "--api", "--advertise":
        result = larkspur("node", "--network", "test", "--data", tmp_path / "unused", flag, f"{name}:7400")
        assert result.returncode == 2 and f"{flag}: the onion address" in result.stderr
    assert "is an onion address" in larkspur("peers", "--api", f"{name}:7401").stderr
    queries.clear()
    network.home(flags=["--send-proxy", "127.0.0.1:9050", "--seed-node", f"{name}:7400", *SEEDS[:2]])
    wait_for(lambda: sum(b"example" in query for query in queries) > 4, "the other seed to be looked up again")
    assert not any(b"onion" in query for query in queries)


def test_an_idle_node_leaves_the_log_of_a_starting_tor_readable(network, tor):
    log = tor()
    node = network.home(flags=["--send-proxy", "127.0.0.1:9050", *SEEDS])
    time.sleep(20)
    assert node.status()["send_proxy"]["problem"]
    assert 20 < len(log.read_text().splitlines()) < 400


@pytest.mark.parametrize(
    "settings, port, peer, reason",
    [
        ("", 9050, f"{ONION}.:7400", "Tor says that this is no valid onion address"),
        ("SafeSocks 1", 9050, "192.0.2.1:7400", "the proxy's rules, or its exit's, forbid that address"),
        ("SocksTimeout 1", 9050, "a.example:7400", "the proxy found no way there"),
        ("SocksPolicy reject *", 9050, "a.example:7400", "the proxy refused, or does not speak SOCKS5"),
        ("ControlPort 9051", 9051, "a.example:7400", "the proxy refused, or does not speak SOCKS5"),
    ],
)
def test_what_tor_answers_is_told_rightly(network, tor, settings, port, peer, reason):
    tor(settings)
    node = network.home(flags=["--proxy", f"127.0.0.1:{port}", "--connect", peer])
    wait_for(lambda: " failed: " in node.log.read_text(), "the dial to fail", 60)
    assert reason in node.log.read_text()


def test_the_status_says_why_nothing_gets_through(network, tor):
    tor("SafeSocks 1")
    node = network.home(flags=["--send-proxy", "127.0.0.1:9050", "--seed-node", "192.0.2.1:7400"])
    assert "forbid that address" in wait_for(lambda: node.status()["send_proxy"].get("problem"), "a problem")


def test_a_light_wallet_with_a_proxy_looks_up_no_name(queries, tmp_path):
    command = "wallet", "status", "ab" * 32, "--network", "test", "--gateway", "gateway.example:80"
    larkspur(*command, "--seed-node", "wallets-seed.example:7400", "--proxy", "localhost:9050", cwd=tmp_path)
    assert not [query for query in queries if b"gateway" in query or b"wallets-seed" in query or b"localhost" in query]
    larkspur(*command, cwd=tmp_path)
    assert any(b"gateway" in query for query in queries)
