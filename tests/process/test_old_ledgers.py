"""A node gives no final refusal by a ledger that may be old, and says what its other refusals rest on."""

import json
import signal

import pytest

from nodes import wait_for
from payments import Wallet, tx_id
from raw_peer import plant

CHAIN = ["--ledger", "chain"]


def outcome(answer):
    return answer.status, answer.body["code"], answer.body.get("height")


def test_a_node_that_has_had_no_block_since_its_start_says_try_again(network, wallet):
    node = network.public(flags=CHAIN)
    answer = node.submit(wallet.pay())
    assert outcome(answer) == (503, "ledger-behind", 0) and "Retry-After" in answer.headers
    node.take_block(1)
    assert outcome(node.submit(wallet.pay())) == (422, "unfunded", 1)
    node.stop()
    assert outcome(node.start().submit(wallet.pay())) == (503, "ledger-behind", 1)
    node.take_block(1)
    assert outcome(node.submit(wallet.pay())) == (422, "unfunded", 1)


def test_so_does_one_whose_blocks_have_stopped_but_it_still_takes_what_is_funded(network, wallet):
    node = network.public(flags=[*CHAIN, "--block-timeout", 1])
    node.take_block(1, accounts=[wallet.account(1000)])
    wait_for(lambda: outcome(node.submit(Wallet().pay())) == (503, "ledger-behind", 1), "the timeout")
    node.accept([wallet.pay()])


@pytest.mark.parametrize("block", [
    {"height": 2, "catching_up": True},
    {"height": 9, "parent": "8" * 64},
    {"height": 9, "snapshot": True, "catching_up": True},
], ids=["catching-up", "unknown-parent", "snapshot"])
def test_so_does_one_that_knows_of_a_newer_block(network, wallet, block):
    node = network.public(flags=CHAIN)
    node.take_block(1)
    node.offer_block(**block)
    assert outcome(node.submit(wallet.pay()))[:2] == (503, "ledger-behind")


def test_a_conflict_says_whether_the_chain_has_spent_the_nonce(network, wallet):
    hub, home = network.watching_pair(wallet.account(10**6, next_nonce=5))
    hub.wait_holds(home.accept([wallet.pay(nonce=5)]))
    spent, held = (hub.submit(wallet.pay(nonce=nonce, amount=7)) for nonce in (4, 5))
    assert (spent.status, spent.body["code"], spent.body["next_nonce"]) == (409, "conflict", 5)
    assert (held.status, held.body["code"]) == (409, "conflict") and "next_nonce" not in held.body


def test_a_load_balancer_can_demand_a_node_that_is_watching(network):
    hub = network.public(flags=CHAIN)
    node = network.home(hub, flags=CHAIN).wait_ready()

    def readiness(query):
        return node.request("GET", "/readyz" + query)

    assert [readiness(query).status for query in ("", "?watching=false", "?watching=yes")] == [200, 200, 400]
    answer = readiness("?watching=true")
    assert (answer.status, answer.body["code"]) == (503, "not-ready") and "watching" in answer.body["detail"]
    hub.take_block(1)
    node.wait_watching(1)
    assert readiness("?watching=true").status == 200
    node.take_block(2, catching_up=True)
    assert (readiness("").status, readiness("?watching=true").status) == (200, 503)


def test_a_node_below_the_height_that_the_wallet_knows_calls_no_payer_unfunded(network, wallet):
    node, payment = network.public(flags=CHAIN), wallet.pay()
    node.take_block(1)

    def submit(height):
        return node.request("POST", f"/v1/transactions?min_height={height}", payment,
                            {"Content-Type": "application/octet-stream"})

    assert [outcome(submit(height)) for height in (1, 2, "x")] == [
        (422, "unfunded", 1), (503, "ledger-behind", 1), (400, "bad-request", None)]
    batch = node.request("POST", "/v1/transactions/batch?min_height=2", json.dumps({"transactions": [payment.hex()]}),
                         {"Content-Type": "application/json"})
    assert batch.body["results"][0]["code"] == "ledger-behind"
    node.take_block(2, accounts=[wallet.account(10**6)])
    assert submit(3).status == 202


def test_only_the_run_that_a_submission_names_takes_it(network, wallet):
    node, payment = network.public(flags=CHAIN), wallet.pay()
    node.take_block(1)
    account = f"/v1/accounts/{wallet.account(0)['key']}"

    def submit(run):
        return node.request("POST", f"/v1/transactions?run={run}", payment,
                            {"Content-Type": "application/octet-stream"})

    first = node.get(account)["run"]
    assert submit(first).body.items() >= {"code": "unfunded", "run": first}.items()
    node.stop()
    node.restart()
    node.take_block(2, accounts=[wallet.account(10**6)])
    second = node.get(account)["run"]
    batch = node.request("POST", f"/v1/transactions/batch?run={first}", json.dumps({"transactions": [payment.hex()]}),
                         {"Content-Type": "application/json"})
    assert [(answer.status, answer.body["run"]) for answer in (submit(first), batch)] == [(400, second)] * 2
    assert node.get(account)["pending_nonce"] == 0 and submit(second).status == 202


def test_a_payment_that_only_higher_nonces_crowd_out_is_taken_once_they_wait_for_it(network, wallet):
    node, _ = network.watching_pair(wallet.account(1400))
    plant(node, [wallet.pay(nonce=nonce, amount=400) for nonce in (2, 3)])
    lower = [wallet.pay(nonce=nonce, amount=400) for nonce in (0, 1)]
    assert outcome(node.submit(lower[1]))[:2] == (503, "queue-full")
    for hopeless in wallet.pay(nonce=4, amount=400), wallet.pay(nonce=0, amount=1101):
        assert outcome(node.submit(hopeless)) == (422, "unfunded", 1)
    assert [node.submit(payment).status for payment in lower] == [202, 202]

    def best():
        return [entry["id"] for entry in node.get("/v1/pool/best?max_bytes=9999")["entries"]]

    wait_for(lambda: best() == list(map(tx_id, lower)), "both to be fit for a block")


def test_a_first_block_makes_no_node_ready_before_it_has_what_it_declined(network):
    hub, payers = network.public(flags=CHAIN), [Wallet() for _ in range(3)]
    accounts = [payer.account(10**9) for payer in payers]
    hub.take_block(1, accounts=accounts)
    plant(hub, [payment for payer in payers for payment in payer.pay_many(800)])
    node = network.home(hub, flags=CHAIN)
    wait_for(lambda: "larkspur_declined_transactions 2400\n" in node.request("GET", "/metrics").body
             and not node.status()["behind"], "the node to decline them all")
    hub.process.send_signal(signal.SIGSTOP)
    try:
        node.take_block(1, accounts=accounts)
        status = node.status()
    finally:
        hub.process.send_signal(signal.SIGCONT)
    assert status["pool"]["transactions"] == 2400 or not (status["ready"] or status["watching"])
    assert node.wait_ready().status()["pool"]["transactions"] == 2400
    wait_for(lambda: not node.status()["behind"], "the node to keep up")
    assert not node.status()["watching"]  # Its only step came before it was ready.
    node.beat()
    assert node.status()["watching"]


def test_a_node_with_no_ledger_is_not_ready_while_it_lacks_its_peers_payments(network, wallet):
    hub = network.public(flags=CHAIN)
    hub.take_block(1, accounts=[wallet.account(10**6)])
    payments = plant(hub, wallet.pay_many(5))
    node = network.public(hub, flags=CHAIN)
    wait_for(lambda: "no block" in node.request("GET", "/readyz").body.get("detail", ""), "it to decline them")
    assert not node.status()["ready"]
    node.take_block(1, accounts=[wallet.account(10**6)])
    node.wait_ready().wait_holds(payments)
