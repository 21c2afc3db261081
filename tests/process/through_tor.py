"""Real nodes and a private network of real Tor, under a packet capture. test_tor.py runs it in a network namespace.

The sender and its Tor client are the only programs that dial from HOME. So every packet from there is theirs.
"""

import statistics
import time
from collections import defaultdict

import pytest

from capture import TCP, Capture
from nodes import Network, wait_for
from payments import Wallet, ids, tx_id
from raw_peer import STEM
from tor_network import AUTHORITIES, DIR_PORT, EXITS, HOME, OR_PORT, PATIENCE, PROXY, SOCKS_PORT, TorNetwork, enclose

PUBLIC = [f"198.18.2.{number}" for number in range(1, 7)]
PORT = 7400
SEED = "seed.larkspur.invalid"  # only Tor can resolve it
TOR_PORTS = {(relay, port) for relay in AUTHORITIES + EXITS for port in (OR_PORT, DIR_PORT)}
DIRECT_PEERS = [word for host in PUBLIC[1:4] for word in ("--connect", f"{host}:{PORT}")]
FLAGS = {
    "--send-proxy": ["--send-proxy", PROXY, "--seed-node", f"{SEED}:{PORT}", *DIRECT_PEERS],
    # It believes addresses like ours only from a seed that it knows to have one.
    "--proxy": ["--proxy", PROXY, "--seed-node", f"{SEED}:{PORT}", "--seed-node", f"{PUBLIC[1]}:{PORT}"],
    "no proxy": DIRECT_PEERS,
}
# A node without a proxy has by then tried two first hops, and started the fluff itself.
LONGER_THAN_ANY_EMBARGO = 8


@pytest.fixture(scope="module")
def tor(tmp_path_factory):
    enclose()
    network = TorNetwork(tmp_path_factory.mktemp("tor"), {SEED: PUBLIC[0]})
    try:
        network.start()
        yield network
    finally:
        network.close()


@pytest.fixture(scope="module")
def others(tor, tmp_path_factory):
    """Six public nodes and one at home, which have found each other."""
    network, seed = Network(tmp_path_factory.mktemp("others")), ["--seed-node", f"{PUBLIC[0]}:{PORT}"]
    try:
        for host in PUBLIC:
            network.public(listen=f"{host}:{PORT}", flags=["--dial-from", host, *seed])
        network.home(flags=["--dial-from", "198.18.3.1", *seed])
        wait_for(lambda: all(node.status()["peers"]["outbound"] >= 3 for node in network.nodes), "links", PATIENCE)
        yield network.nodes
    finally:
        network.close()


@pytest.fixture
def capture(tor, tmp_path):
    running = Capture(tmp_path)
    yield running
    running.process.kill()
    running.process.wait()
    tor.freeze_exits(False)


def start_sender(network, capture, way):
    sender = network.home(flags=FLAGS[way], env=capture.env)
    wait_for(lambda: sender.request("GET", "/readyz").status == 200, "the sender to be ready", PATIENCE)
    return sender


def wait_everywhere(nodes, payments):
    wait_for(lambda: all(ids(payments) <= node.pool_ids() for node in nodes), "every node to hold them", PATIENCE)


def new_payers(count):
    return [Wallet().pay() for _ in range(count)]


def carrying(messages, payment):
    """Every encoding of a payment has its signature."""
    return [message for message in messages if payment[-64:] in message.plain]


def leaks(capture, payments):
    """The payments that went out on a direct link as a stem, or before one had brought them in.

    It demands that nothing else left HOME than Tor's own connections, and links of which it can read every byte.
    """
    sent = [packet for packet in capture.packets if packet.source[0] in (HOME, "IPv6")]
    assert [packet for packet in sent if packet.protocol != TCP] == [], "a look-up, perhaps"
    assert [packet for packet in capture.packets if packet.destination[1] == 53] == []
    out, back = [], []
    for stream in capture.streams:
        if stream.source[0] == HOME and stream.destination not in TOR_PORTS:
            out += stream.messages(capture.keys)
        if stream.destination[0] == HOME and stream.source not in TOR_PORTS:
            back += stream.messages(capture.keys, sent=False)

    def leaked(payment):
        returned = min((message.packet for message in carrying(back, payment)), default=len(capture.packets))
        return any(message.packet < returned or message.plain[:1] == STEM for message in carrying(out, payment))

    return list(filter(leaked, payments))


def dialled_from_home(capture):
    return {stream.destination for stream in capture.streams if stream.source[0] == HOME}


def payers_by_circuit(tor, capture, payments):
    """Tor's control port says which circuit carried each SOCKS connection, and the capture what was on it."""
    payers = defaultdict(set)
    for stream in capture.streams:
        if stream.destination[1] == SOCKS_PORT and (messages := list(stream.messages(capture.keys))):
            caller = stream.source[1], stream.reassembled()[0][6:38]  # the user name follows the list of methods
            circuit = wait_for(lambda: tor.circuits.get(caller), "Tor to name a connection's circuit")
            payers[circuit] |= {payment[5:37] for payment in payments if carrying(messages, payment)}
    return {circuit: keys for circuit, keys in payers.items() if keys}


def seconds_to_reach_all(sender, others, payments):
    """The median, of payments that are sent one at a time."""
    seconds = []
    for payment in payments:
        started = time.time()
        wait_everywhere(others, sender.accept([payment]))
        arrivals = [entry["at_ms"] for node in others for entry in node.pool() if entry["id"] == tx_id(payment)]
        seconds.append(max(arrivals) / 1000 - started)
    return statistics.median(seconds)


def report_time(way, sender, others):
    fresh, regular = new_payers(5), Wallet().pay_many(5)
    seconds = [seconds_to_reach_all(sender, others, payments) for payments in (fresh, regular)]
    print(f"\n{way}: in every pool after {seconds[0]:.2f} s with a new key each time, and {seconds[1]:.2f} s with one key in a hurry")
    return fresh + regular


def test_the_capture_catches_every_payment_of_a_node_that_has_no_proxy(network, others, capture):
    sender = start_sender(network, capture, "no proxy")
    payments = report_time("no proxy", sender, others)
    sender.stop()
    capture.stop()
    assert leaks(capture, payments) == payments


@pytest.mark.parametrize("way", ["--send-proxy", "--proxy"])
def test_payments_outlast_a_restart_of_tor_and_of_the_node_and_leave_by_no_other_way(tor, network, others, capture, way):
    sender = start_sender(network, capture, way)
    payments = report_time(way, sender, others)

    tor.freeze_exits()
    stuck = sender.accept(new_payers(3))
    time.sleep(LONGER_THAN_ANY_EMBARGO / 2)
    tor.client.kill()
    if way == "--send-proxy":
        wait_for(lambda: not sender.status()["send_proxy"]["up"], "the node to miss Tor")
        assert sender.submit(Wallet().pay()).body["code"] == "proxy-down"
    time.sleep(LONGER_THAN_ANY_EMBARGO / 2)
    assert not any(ids(stuck) & node.pool_ids() for node in others)
    tor.freeze_exits(False)
    tor.start_client()
    wait_everywhere([sender, *others], stuck)

    tor.freeze_exits()
    lost_in_tor = sender.accept(new_payers(3))
    sender.kill()
    tor.client.kill()
    sender.start()
    tor.freeze_exits(False)
    tor.start_client()
    wait_everywhere([sender, *others], lost_in_tor)

    payments += stuck + lost_in_tor
    wait_for(lambda: {sender.state(payment) for payment in payments} == {"seen"}, "the sender to know", PATIENCE)
    sender.stop()
    capture.stop()
    assert leaks(capture, payments) == []
    assert set().union(*payers_by_circuit(tor, capture, payments).values()) == {payment[5:37] for payment in payments}
    assert (dialled_from_home(capture) <= TOR_PORTS) == (way == "--proxy")


def test_no_two_keys_share_a_circuit_and_a_busy_shop_builds_few(tor, network, others, capture):
    sender, shop = start_sender(network, capture, "--send-proxy"), Wallet()
    payments, launched, started = shop.pay_many(250), tor.launched, time.monotonic()
    for number, payment in enumerate(payments):
        time.sleep(max(0, started + number / 50 - time.monotonic()))
        assert sender.submit(payment).status == 202
    wait_everywhere(others, payments)
    launched = tor.launched - launched
    payments += sender.accept(new_payers(8) + shop.pay_many(8))
    wait_everywhere([sender, *others], payments)
    sender.stop()
    capture.stop()

    payers = payers_by_circuit(tor, capture, payments).values()
    assert set(map(len, payers)) == {1} and len(set().union(*payers)) == 9
    shops = sum(bytes(shop.key.verify_key) in keys for keys in payers)
    print(f"\n250 payments of one key, 50 a second, took {shops} circuits. Tor began {launched} meanwhile, spares included")
    # A new node in so small a network also keeps asking its seed, by five circuits each time.
    assert shops <= 25 and launched < 125
    assert leaks(capture, payments) == []
