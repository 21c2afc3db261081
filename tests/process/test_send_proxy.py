"""`--send-proxy` with an ordinary SOCKS5 proxy: what wallets and operators are told. test_tor.py has real Tor."""

import json
import os
import signal
import socket
import stat
import subprocess

import pytest

from nodes import BUILD, ROOT, larkspur, wait_for
from payments import tx_id
from raw_peer import PREAMBLE, RawPeer
from socks_proxies import take_request

KEY = "ab" * 32
STILL_SECRET = "not been seen yet (3 of them), and must not leave by a direct link"


@pytest.fixture
def hub(network):
    return network.public()


@pytest.fixture
def sender(network, hub, proxy):
    proxy.start()
    return network.home(hub, flags=["--send-proxy", proxy.address]).wait_ready()


def wait_proxy(node, up):
    return wait_for(lambda: (it := node.status()["send_proxy"])["up"] == up and it, f"the proxy to be up: {up}")


def acknowledge_unsent(sender, proxy, payments):
    """The node takes a while to give up on a proxy that has frozen."""
    proxy.process.send_signal(signal.SIGSTOP)
    sender.accept(payments)
    proxy.stop()
    return payments


def test_while_the_proxy_is_down_everything_says_so_and_old_payments_wait_for_it(hub, sender, proxy, wallet):
    waiting = acknowledge_unsent(sender, proxy, wallet.pay_many(3))
    wait_for(lambda: "it cannot be reached" in wait_proxy(sender, False)["problem"], "the reason")
    refused = wallet.pay()
    for answer in sender.submit(refused), sender.request("GET", "/readyz"):
        assert (answer.status, answer.body["code"]) == (503, "proxy-down") and "Retry-After" in answer.headers
        assert f"{proxy.address} is down: it cannot be reached" in answer.body["detail"]
    assert sender.submit(waiting[0]).status == 202 and sender.state(waiting[0]) == "relaying"
    assert sender.status()["send_proxy"]["waiting"] == 3 and sender.status()["ready"]
    for line in "send_proxy_down 1", "send_proxy_waiting_payments 3", 'submissions_total{answer="proxy-down"} 1':
        assert f"\nlarkspur_{line}\n" in sender.get("/metrics")
    assert "cannot be reached" in sender.log.read_text() and not hub.pool()

    proxy.start()
    wait_for(lambda: {sender.state(payment) for payment in waiting} == {"seen"}, "the payments to come back")
    assert wait_proxy(sender, True) and sender.get("/readyz")
    assert tx_id(refused) not in hub.pool_ids()


@pytest.mark.parametrize("trouble", ["cannot be reached", "refuses us", "does not answer"])
def test_the_very_first_wallet_hears_what_is_wrong_with_the_proxy(network, wallet, proxy, trouble):
    if trouble != "cannot be reached":
        proxy.start("-u", "somebody", "-P", "else")
    if trouble == "does not answer":
        proxy.process.send_signal(signal.SIGSTOP)
    assert trouble in network.home(flags=["--send-proxy", proxy.address]).submit(wallet.pay()).body["detail"]


def test_a_proxy_that_takes_no_credentials_is_used_with_a_warning(hub, sender, wallet):
    hub.wait_holds(sender.accept(wallet.pay_many(3)))
    assert "may let payments of different keys share a circuit" in wait_proxy(sender, True)["problem"]
    assert "takes no credentials" in sender.log.read_text()


def test_wallet_pay_names_the_proxy_and_finishes_its_payment_next_time(sender, proxy, tmp_path):
    def wallet(*arguments):
        return larkspur("wallet", *arguments, "--api", sender.api, cwd=tmp_path)

    assert larkspur("wallet", "new", cwd=tmp_path).returncode == 0
    proxy.stop()
    wait_proxy(sender, False)
    refused = wallet("pay", KEY, 5, "--order=1")
    assert refused.returncode == 1 and "proxy-down" in refused.stderr and "same command again" in refused.stderr
    assert f"{proxy.address} is down" in wallet("status").stdout
    proxy.start()
    wait_proxy(sender, True)
    assert json.loads(wallet("pay", KEY, 5, "--order=1", "--json", "--wait").stdout)["nonce"] == 0


def test_without_the_option_a_node_will_not_start_until_its_proxied_payments_have_been_seen(hub, sender, proxy, wallet):
    waiting = acknowledge_unsent(sender, proxy, wallet.pay_many(3))
    sender.kill()
    direct = ["--connect", hub.listen]
    for flags in direct, [*direct, *proxy.flags]:
        result = larkspur("node", "--data", sender.data, "--network", "test", "--api", "127.0.0.1:0", *flags)
        assert result.returncode == 1 and STILL_SECRET in result.stderr
    assert not hub.pool()

    proxy.start()
    sender.start().wait_holds(waiting)
    sender.kill()
    sender.flags = direct
    hub.wait_holds(sender.start().accept(wallet.pay_many(3)))


def test_proxied_payments_that_every_pool_has_lost_are_not_stranded_by_a_start_without_it(hub, sender, wallet):
    sender.wait_holds(payments := hub.accept(wallet.pay_many(3)))
    sender.accept(payments)  # like those that came back some seconds ago, they are in no outbox
    for node in sender, hub:
        node.stop()
        for path in node.data.glob("pool-*"):
            path.unlink()
    proxied, sender.flags = sender.flags, ["--connect", hub.listen]
    with pytest.raises(AssertionError, match="must not leave by a direct link"):
        sender.start()
    sender.flags = proxied
    hub.start(), sender.start()
    hub.wait_holds(payments)


def test_a_replaced_payment_stops_no_start_without_the_proxy_and_a_fork_is_logged(network, proxy, wallet):
    def block(node, name, parent, nonce):
        node.take_block(int(name[1]), [], [wallet.account(10**6, nonce)], hash=name.zfill(64), parent=parent.zfill(64))

    proxy.start()
    hub = network.public(flags=["--ledger", "chain"])
    sender = network.home(hub, flags=["--ledger", "chain", "--send-proxy", proxy.address])
    block(hub, "a1", "0", 0), block(sender, "a1", "0", 0)
    [payment] = acknowledge_unsent(sender.wait_ready(), proxy, [wallet.pay()])
    block(sender, "a2", "a1", 1)
    wait_for(lambda: sender.state(payment) == "replaced", "the payment to be replaced")
    sender.stop()
    proxied, sender.flags = sender.flags, sender.flags[:-2]
    assert "must be sent again" not in sender.start().wait_ready().log.read_text()

    block(sender, "b2", "a1", 0)
    wait_for(lambda: "must be sent again" in sender.log.read_text(), "the log to say so")
    assert sender.state(payment) == "relaying"
    sender.stop()
    assert not hub.pool()
    sender.flags = proxied
    proxy.start(), sender.start()
    hub.wait_holds([payment])


def test_payments_that_were_waiting_for_peers_go_by_the_proxy_once_there_is_one(network, hub, proxy, wallet):
    sender = network.home()
    waiting = sender.accept(wallet.pay_many(3))
    sender.stop()
    proxy.start()
    sender.flags = ["--send-proxy", proxy.address, "--seed-node", hub.listen, "--outbound", 0]
    sender.start()
    hub.wait_holds(waiting)


def test_the_recipients_are_kept_in_private_and_outlive_the_seed(network, hub, proxy, wallet):
    others = [network.public(flags=["--seed-node", hub.listen]) for _ in range(3)]
    wait_for(lambda: all(node.status()["peers"]["outbound"] == 3 for node in [hub, *others]), "the nodes to meet")
    proxy.start()
    sender = network.home(others[0], flags=["--send-proxy", proxy.address, "--seed-node", hub.listen])
    wait_for(lambda: sender.status()["send_proxy"]["recipients"] >= 3, "a list of recipients")
    sender.stop()
    assert stat.S_IMODE((sender.data / "recipients").stat().st_mode) == 0o600
    hub.stop()
    others[1].wait_holds(sender.start().accept(wallet.pay_many(3)))


def test_a_seeds_name_goes_to_the_proxy_and_a_visit_that_hangs_is_given_up(network, hub, wallet):
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(30)
        flags = ["--send-proxy", f"localhost:{server.getsockname()[1]}", "--seed-node", "nowhere.invalid:7400"]
        sender, request = network.home(hub, flags=flags), None
        while not request:
            link = server.accept()[0]
            request = take_request(link)
            if not request:
                link.close()
        with link:
            assert request[1] == b"nowhere.invalid"
            link.settimeout(30)
            assert link.recv(1) == b""
        assert 'visits_total{result="failed"} 0' not in sender.get("/metrics")


def test_a_visit_speaks_without_waiting_for_the_end_of_the_handshake(network, proxy):
    proxy.start()
    with socket.create_server(("127.0.0.1", 0)) as seed:
        seed.settimeout(30)
        flags = ["--seed-node", f"127.0.0.1:{seed.getsockname()[1]}", "--outbound", 0, "--connect", "127.0.0.1:1"]
        network.home(flags=["--send-proxy", proxy.address, *flags])
        with seed.accept()[0] as link:
            link.sendall(PREAMBLE + os.urandom(32))
            handshake_and_more = 41 + 24 + 1
            assert len(link.recv(handshake_and_more, socket.MSG_WAITALL)) == handshake_and_more


def test_a_visit_hangs_up_on_a_far_end_that_floods_it(network, proxy):
    class Flooder(RawPeer):
        def send(self, _):
            """In place of its hello, 200 MB of a type that is skipped. That is far more than the sockets hold."""
            for _ in range(4000):
                super().send(b"\x63" + bytes(50_000))

    proxy.start()
    with socket.create_server(("127.0.0.1", 0)) as seed:
        seed.settimeout(30)
        flags = ["--seed-node", f"127.0.0.1:{seed.getsockname()[1]}", "--outbound", 0, "--connect", "127.0.0.1:1"]
        network.home(flags=["--send-proxy", proxy.address, *flags])
        with pytest.raises(ConnectionError):
            Flooder.accept(seed)


@pytest.mark.parametrize(
    "flags, warning",
    [
        ("--send-proxy 127.0.0.1:9050 --seed-node a:1 --seed-node b:1 --seed-node c:1 --connect d:1 --proxy [::1]:1", ""),
        ("--send-proxy 127.0.0.1:9050 --seed-node a:1 --seed-node b:1", "three times or more"),
        ("--send-proxy 127.0.0.1:9050", "nobody to send payments to"),
        ("--send-proxy 127.0.0.1:9050 --connect b.example:1", "starts from the --connect peers"),
        ("--send-proxy 192.0.2.1:9050 --seed-node a.example:1", "not on this machine"),
    ],
)
def test_a_check_names_the_proxy_and_warns_of_what_weakens_it(tmp_path, flags, warning):
    result = larkspur("node", "--data", tmp_path, "--check", *flags.split())
    assert result.returncode == 0 and f"leave only through {flags.split()[1]}" in result.stdout
    assert warning in result.stderr and bool(warning) == bool(result.stderr)


def test_the_testnet_refuses_a_scenario_with_a_send_proxy_and_says_what_runs_it():
    command = [BUILD / "larkspur-lab", "testnet", ROOT / "scenarios/small.toml", "--set", "network.send_proxy=0.5"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 2 and "network.send_proxy: only `sim`" in result.stderr
