"""Prometheus runs the rules that ship, a second for each minute, on a real node in each alert's condition."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from itertools import count
from socketserver import ThreadingTCPServer
from threading import Event, Thread

import pytest

from nodes import OCTETS, GuardedNode, Network, exchange, preloading, wait_for
from payments import Wallet
from ports import claim_port
from test_clock_jumps import WallClock
from test_gateway import ask as ask_gateway
from test_monitoring import ALERTS, MONITORING, prometheus  # noqa: F401
from test_thin_line import Throttle

ONE_PEER = ["--outbound", 1]
SMALL = [*ONE_PEER, "--pool-mb", 16]


def hastened(rules):
    rules = re.sub(r"\[(\d+)m\]", r"[\1s]", rules)
    return re.sub(r"for: (\d+)[mh]", lambda found: f"for: {min(5, int(found[1]))}s", rules)


@contextmanager
def repeating(*acts):
    def repeat(act):
        while not over.wait(0.2):
            act()

    over = Event()
    with ThreadPoolExecutor(len(acts)) as threads:
        ends = threads.map(repeat, acts)
        try:
            yield
        finally:
            over.set()
        list(ends)


@pytest.fixture
def lark(tmp_path):
    (tmp_path / "lark").mkdir()
    with closing(Network(tmp_path / "lark", GuardedNode)) as nodes:
        yield nodes


@pytest.fixture
def line():
    with ThreadingTCPServer(("127.0.0.1", 0), Throttle) as server:
        server.daemon_threads, server.bytes_per_second = True, 5000
        Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def hangs(network, tmp_path):
    yield (cue := tmp_path / "disk.hangs")
    cue.unlink(missing_ok=True)


def test_each_alert_fires_at_a_node_in_its_condition_and_at_no_other(
    network, lark, line, hangs, prometheus, tmp_path  # noqa: F811
):
    hub, busy_hub, clock = network.public(), network.public(), WallClock(tmp_path / "clock")
    line.far_end, dated = busy_hub.listen, [*SMALL, "--ledger", "chain"]
    clock.set(clock.true_minute + 30)
    disk = preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk"), TROUBLED_FILES="outbox-")
    small_disk = preloading("tests/libtroubled_disk.so", TROUBLED_FREE_MB="2048")
    due = {
        (well := network.home(hub, flags=dated)): [],
        (down := network.home(hub, flags=SMALL)): ["Down"],
        (restarting := network.home(hub, flags=SMALL)): ["Restarting"],
        network.home(flags=SMALL): ["NoPeers", "FewOutboundPeers"],
        network.home(hub, flags=["--pool-mb", 16]): ["FewOutboundPeers"],
        network.public(hub, flags=SMALL): ["Unreachable"],
        network.home(flags=[*SMALL, "--connect", f"127.0.0.1:{line.server_address[1]}"]): ["Behind", "LineTooThin"],
        lark.home(lark.public(), flags=SMALL): ["HearsNothing", "NoBlocks"],
        (slow := network.home(hub, flags=SMALL, env=disk)): ["RefusingWallets", "DiskSlow"],
        (gateway := network.public(hub, flags=[*SMALL, "--public-api", "127.0.0.1:0"], env=disk)):
            ["RefusingWallets", "DiskSlow", "Unreachable"],
        network.home(hub, flags=[*SMALL, "--send-proxy", f"127.0.0.1:{claim_port()}"]): ["ProxyDown"],
        (filling := network.home(roomy := network.public(), flags=[*ONE_PEER, "--pool-mb", 0.25])): ["PoolFilling"],
        (ahead := network.home(hub, flags=dated, env=clock.env)): ["ClockWrong"],
        network.home(hub, flags=[*ONE_PEER, "--pool-mb", 2048], env=small_disk): ["DiskLow"],
        (lagging := network.home(leader := network.public(), flags=dated)): ["LedgerBehind"],
        (misled := network.home(hub, flags=SMALL)): ["RejectingPayments"],
        (stingy := network.public(hub, flags=[*SMALL, "--public-api", "127.0.0.1:0", "--public-api-rate", 1])):
            ["GatewayLimiting", "Unreachable"],
        (drained := network.home(hub, flags=SMALL)): ["LeftDraining"],
    }
    expected = {(node.api, f"Larkspur{name}") for node, names in due.items() for name in names}
    assert {name for _, name in expected} == {rule["alert"] for rule in ALERTS}
    filling.wait_holds(roomy.accept(Wallet().pay_many(550, fee=10**6)))  # its own wallets would be refused sooner
    for node in lark.nodes:
        node.take_block(1, time=int(time.time()))
    ask = prometheus(list(due), hastened((MONITORING / "alerts.yml").read_text()))
    down.stop()
    with drained.connection() as connection:
        connection.request("POST", "/v1/drain")
        wait_for(lambda: drained.status().get("draining"), "the drain to begin")
    hangs.touch()
    payer, heights, flood = Wallet(), count(1), Wallet()

    def pay_and_make_a_block():
        block = {"height": next(heights), "accounts": [payer.account(10**9)], "time": int(time.time())}
        for node in well, ahead, lagging:
            node.take_block(**block)
        leader.take_block(block["height"] + 9)
        hub.accept([payer.pay()])

    def pay_as_a_guest():
        with closing(HTTPConnection((gateway.data / "public-api.address").read_text().strip(), timeout=30)) as guest:
            exchange(guest, "POST", "/v1/transactions", Wallet().pay(), OCTETS)

    def firing():
        alerts = [alert["labels"] for alert in ask("alerts")["alerts"] if alert["state"] == "firing"]
        return {(alert["instance"], alert["alertname"]) for alert in alerts}

    with repeating(
        pay_and_make_a_block,
        pay_as_a_guest,
        lambda: [misled.submit(b"junk"), *(ask_gateway(stingy, "/readyz") for _ in range(3))],
        lambda: slow.submit(Wallet().pay()),
        lambda: [busy_hub.submit(payment) for payment in flood.pay_many(40)],
        lambda: (restarting.kill(), restarting.restart(), time.sleep(2)),
    ):
        deadline = time.monotonic() + 120
        while (found := firing()) != expected and time.monotonic() < deadline:
            time.sleep(0.2)
    assert found == expected, {node.api: names for node, names in due.items()}
