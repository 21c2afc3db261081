"""POST /v1/drain. Each takes 15 s, so a test drains several nodes at once."""

import time
from concurrent.futures import ThreadPoolExecutor

from nodes import ROOT, larkspur, wait_for
from payments import Wallet, tx_id
from raw_peer import HELLO, KEEP_ALIVE, RawPeer
from rolling_drain import Run
from test_gateway import PAY, ask, gateway

QUIET = 8
LOOK_ELSEWHERE = bytes([18, 1])


def drain(node):
    began = time.monotonic()
    answer = node.request("POST", "/v1/drain")
    assert time.monotonic() - began >= 15
    return answer


def slices_from(source, node):
    return sum(peer["slices_pushed"] for peer in node.get("/v1/peers")["peers"] if peer["address"] == source.listen)


def test_a_drained_node_sends_wallets_and_peers_elsewhere_and_says_what_remains(network):
    hub, alone = network.public(), gateway(network)
    gateways = [gateway(network, hub).wait_ready() for _ in range(2)]
    home = network.home(hub, *gateways).wait_ready()
    wait_for(lambda: len(home.peers()) == 3, "all its peers")
    node = wait_for(lambda: next((each for each in gateways if slices_from(each, home)), None), "a source")
    own, guests, stuck = (Wallet().pay() for _ in range(3))
    node.accept([own])
    alone.accept([stuck])
    assert [ask(node, PAY, guests).status, ask(alone, PAY, Wallet().pay()).status] == [202, 202]
    assert ask(node, "/readyz").status == 200

    with ThreadPoolExecutor() as threads:
        began = time.monotonic()
        drained, left = threads.submit(drain, node), threads.submit(drain, alone)
        command = threads.submit(larkspur, "drain", "--data", node.data)
        failing = threads.submit(larkspur, "drain", "--data", alone.data)
        wait_for(lambda: node.status().get("draining"), "the drain to begin")
        assert node.request("GET", "/readyz").body["code"] == ask(node, "/readyz").body["code"] == "draining"
        assert node.get("/livez")
        taken = []
        while (answer := node.submit(payment := Wallet().pay())).status == 202:
            taken.append(payment)
            time.sleep(0.1)
        assert time.monotonic() - began >= 5 and taken
        assert (answer.status, answer.body["code"], answer.headers["Retry-After"]) == (503, "draining", "1")
        assert node.submit(own).body == {"id": tx_id(own)}
        answers = [ask(node, PAY, body) for body in (own, guests, payment, b"junk")]
        assert all((each.status, each.body) == (503, answers[0].body) for each in answers)
        assert answers[0].body["code"] == "draining"
        wait_for(lambda: not slices_from(node, home), "the home node to turn to its other peers")

    assert (drained.result().status, command.result().returncode) == (204, 0)
    assert [left.result().body[key] for key in ("status", "remaining", "remaining_for_guests")] == [503, 2, 1]
    assert failing.result().returncode == 1 and "2 of them" in failing.result().stderr
    node.stop()
    home.wait_holds([own, guests, *taken])
    assert tx_id(payment) not in home.pool_ids()
    node.start().wait_ready().accept([payment])


def test_every_peer_hears_of_a_drain_and_no_quiet_link_does(lone):
    peers, quiet = [RawPeer(lone), RawPeer(lone, listens=True)], RawPeer(lone, features=QUIET)
    heard = {link: [] for link in [*peers, quiet]}

    def all_have_heard():
        for link, messages in heard.items():
            messages += link.poll()
        return all(LOOK_ELSEWHERE in heard[peer] for peer in peers) and len(heard[quiet]) > 2

    with lone.connection() as connection:
        connection.request("POST", "/v1/drain")
        wait_for(all_have_heard, "word of the drain, and a keep-alive after it")
    assert {message[:1] for message in heard[quiet]} == {HELLO, KEEP_ALIVE}


def test_no_wallet_behind_a_balancer_notices_a_restart(network):
    run = Run(network, 4)
    run.roll(10, victims=1)
    assert set(run.answers) == {"ok"} and run.drains == {204: 1}
    assert len(run.seconds()) == run.answers["ok"] > 100


def test_the_unit_drains_before_it_stops():
    unit = (ROOT / "packaging/larkspur.service").read_text().splitlines()
    assert "ExecStop=-/usr/bin/larkspur drain --data /var/lib/larkspur" in unit
