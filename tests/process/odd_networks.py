"""Seeds in unusual places. test_hosts.py runs this where there is only loopback, which takes any address."""

import socket
import subprocess
import threading
from contextlib import suppress

import pytest

from nodes import tool, wait_for
from ports import claim_port


@pytest.fixture(scope="module", autouse=True)
def only_loopback():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "run test_hosts.py instead"
    subprocess.run([tool("ip"), "link", "set", "lo", "up"], check=True)


def own(address):
    """Gives this machine the address, and returns it as a flag has it."""
    if ":" in address and not subprocess.check_output([tool("ip"), "-6", "address"]):
        pytest.skip("the kernel has no IPv6")
    subprocess.run([tool("ip"), "address", "replace", address, "dev", "lo", *["nodad"] * (":" in address)], check=True)
    return f"[{address}]" if ":" in address else address


@pytest.mark.parametrize("address", ["64:ff9b::b01:1", "64:ff9b:1::b01:1", "fec0::1", "240.1.0.1"])
def test_a_seed_that_answers_becomes_a_peer(network, address):
    seed = network.public(listen=f"{own(address)}:0")
    assert network.home(flags=["--seed-node", seed.listen]).wait_ready().peers() == {seed.listen}


def test_a_node_with_only_ipv6_reaches_ipv4_nodes_by_the_translator_that_led_to_its_seed(network):
    publics = []
    for number in range(1, 4):
        own(f"64:ff9b::12.{number}.0.1")
        seeds = ["--seed-node", f"12.1.0.1:{publics[0].listen.rpartition(':')[2]}"] if publics else []
        publics.append(network.public(listen="[::]:0", flags=["--dial-from", own(f"12.{number}.0.1"), *seeds]))
    wait_for(lambda: "larkspur_known_addresses 2\n" in publics[0].get("/metrics"), "the seed to know the others")
    seed = publics[0].listen.replace("::", "64:ff9b::12.1.0.1")
    home = network.home(flags=["--seed-node", seed, "--dial-from", own("2a00:1::1").strip("[]")])
    wait_for(lambda: home.status()["peers"]["outbound"] == 3, "peers beside the seed")


def test_the_log_says_why_a_link_local_seed_gives_no_peer(network):
    own("fe80::1")
    seed = network.public(listen="[fe80::1%lo]:0")
    home = network.home(flags=["--seed-node", seed.listen])
    wait_for(lambda: "only --connect can use" in home.log.read_text(), "a warning")


def publish(seed, source):
    """A port that leads to the seed, at which every caller seems to come from `source`."""
    def pump(one, other):
        with suppress(OSError):
            while data := one.recv(65536):
                other.sendall(data)
        with suppress(OSError):
            other.shutdown(socket.SHUT_RDWR)

    def serve(port):
        host, number = seed.listen.split(":")
        with suppress(OSError):
            while True:
                ends = port.accept()[0], socket.create_connection((host, int(number)), source_address=(source, 0))
                for way in ends, ends[::-1]:
                    threading.Thread(target=pump, args=way, daemon=True).start()

    port = socket.create_server((own("11.99.0.1"), claim_port()))
    threading.Thread(target=serve, args=[port], daemon=True).start()
    return "{}:{}".format(*port.getsockname())


def join(network, source, prefix):
    """Four nodes that listen on every address. They are on other machines, so `source` does not lead to them."""
    seed = network.public(listen=f"{own('10.0.0.2')}:0")
    door, nodes = publish(seed, own(source)), []
    for number in range(1, 5):
        port, table = claim_port(), f"ip closed{source[-1]}{number}"
        rule = f"type filter hook input priority 0; ip daddr {source} tcp dport {port} reject with tcp reset;"
        subprocess.run([tool("nft"), f"table {table} {{ chain in {{ {rule} }}; }}"], check=True)
        flags = ["--seed-node", door, "--dial-from", own(f"{prefix}.{number}.0.1")]
        nodes.append(network.public(listen=f"0.0.0.0:{port}", flags=flags))
    return seed, nodes


def test_nodes_with_addresses_of_their_own_find_each_other_through_a_hidden_seed(network):
    _, nodes = join(network, "10.0.0.3", 11)
    wait_for(lambda: all(node.status()["peers"]["outbound"] > 1 for node in nodes), "peers beside the seed", 60)


def test_a_hidden_seed_warns_if_its_callers_cannot_say_where_they_are(network):
    seed, _ = join(network, "10.0.0.4", 10)
    wait_for(lambda: "hides their addresses" in seed.log.read_text(), "a warning", 60)
