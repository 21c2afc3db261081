"""Fees, pending accounts and replacements, through the API, the command line and both clients."""

import json
import os
import subprocess
import sys
import time

import pytest

from dev_chain import ApiOnly, dev_chain
from faulty_proxy import FaultyProxy, lose_answer, pass_on, problem
from nodes import BUILD, OCTETS, ROOT, larkspur, wait_for
from pages import follow
from payments import Wallet, tx_id
from raw_peer import RawPeer, plant
from test_clients import client, installed
from test_paying_once import SHOP, TRIES, payer

__all__ = ["client", "installed", "payer"]  # fixtures


def replace(node, payment):
    answer = node.request("POST", "/v1/transactions?replace=true", payment, OCTETS)
    return answer.status, answer.body.get("code")


def command(payer, node, *words):
    return larkspur("wallet", *words, "--json", "--wallet", payer.file, "--api", node.api)


def done(result):
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def failed(result):
    assert (result.returncode, result.stdout) == (1, "")
    return result.stderr


def confirm(node, payer, name):
    node.take_block(2, node.bodies([name]), [payer.account(1)])


@pytest.fixture
def hub(network, payer, wallet):
    return network.watching_pair(payer.account(), wallet.account(10**9))[0]


def spike(node, wallet):
    plant(node, wallet.pay_many(300, fee=50 * 300))


@pytest.mark.parametrize("page", ["shops-and-wallets/fees.md", "chains/making-blocks.md"])
def test_a_guide_prints_what_its_page_shows(page, tmp_path):
    follow(ROOT / "docs" / page, tmp_path)


def test_an_open_ledger_suggests_more_than_a_backlog_pays_until_blocks_have_taken_it(lone, wallet):
    backlog = plant(lone, wallet.pay_many(2000, fee=50 * 300))
    histogram = [{"fee_per_byte": 50, "bytes": 600_000}]
    assert lone.get("/v1/fees") == {"min_fee": 0, "suggested": 51, "histogram": histogram}
    lone.take_block(1, backlog)
    assert lone.get("/v1/fees") == {"min_fee": 0, "suggested": 0, "histogram": []}


def test_an_account_counts_a_payment_from_its_acknowledgement_and_a_bumped_one_once(network, wallet):
    node = network.public(flags=["--ledger", "chain"])
    node.take_block(1, accounts=[wallet.account(10_000)])
    plant(node, [wallet.pay(nonce=0, amount=700), wallet.pay(nonce=3, amount=200)])
    node.accept([wallet.pay(nonce=1, amount=1700)])
    assert replace(node, wallet.pay(nonce=0, amount=700, fee=600)) == (202, None)
    account = node.get(f"/v1/accounts/{wallet.account(0)['key']}")
    assert (account["balance"], account["available"], account["pending_nonce"]) == (10_000, 6200, 2)


@pytest.mark.parametrize("proxied", [False, True])
def test_a_nonce_gets_one_replacement_though_the_node_is_killed_at_once(network, wallet, proxy, proxied):
    proxy.start()
    node = network.public(network.public(), flags=["--send-proxy", proxy.address]) if proxied else network.public()
    first, second, third = (wallet.pay(nonce=0, fee=fee) for fee in (300, 600, 5000))
    peer = RawPeer(node)
    peer.fluff([first])
    wait_for(lambda: node.status()["pool"]["transactions"], "the payment")  # which does not sync it
    wait_for(lambda: replace(node, second) == (202, None), "the proxy to be up")
    node.kill()
    node.start()
    assert [replace(node, third), replace(node, second)] == [(409, "conflict"), (202, None)]


def test_a_replacement_needs_the_parameter_and_twice_the_fee_and_reaches_other_nodes_as_a_conflict(pair, wallet):
    hub, home = pair
    [first] = home.accept([wallet.pay(nonce=0)])
    home.wait_holds([first])
    second = wallet.pay(nonce=0, fee=600)
    refusal = home.request("POST", "/v1/transactions?replace=true", wallet.pay(nonce=0, fee=599), OCTETS)
    assert (refusal.status, refusal.body["code"], refusal.body["min_fee"]) == (402, "fee-too-low", 2)
    for query, status in ("", 409), ("?replace=false", 409), ("?replace=yes", 400), ("?replace=true", 202):
        assert home.request("POST", f"/v1/transactions{query}", second, OCTETS).status == status
    hub.wait_holds([second])
    assert hub.get(f"/v1/transactions/{tx_id(first)}")["conflicts"] == [tx_id(second)]


def test_the_wallet_pays_the_suggested_fee_up_to_its_limit_and_shows_what_is_pending(hub, payer, wallet):
    spike(hub, wallet)
    assert payer.pay(hub, 1)["fee"] == 51 * 163
    assert payer.pay(hub, 2, "--max-fee", "1000")["fee"] == 1000
    assert "signed nothing" in payer.fail(hub, 3, "--max-fee", "100")
    me = bytes.fromhex(payer.key)
    plant(hub, [wallet.pay(me, 7, 300), wallet.pay(me, 7, 300, fee=600)])
    plant(hub, [wallet.pay(me, 90, 301), wallet.pay(nonce=301)])
    status = done(command(payer, hub, "status"))
    assert (status["account"]["available"], status["incoming"]) == (10**6 - 51 * 163 - 1003, 7)


def test_the_wallet_pays_the_least_fee_at_a_node_that_suggests_none(hub, payer):
    with FaultyProxy(hub, GET=[pass_on, pass_on, problem(404, "not-found")]) as older:
        assert payer.pay(older, 1)["fee"] == 163


def test_a_repeated_payment_is_the_same_one_though_the_suggestion_has_moved(hub, payer, wallet):
    with FaultyProxy(hub, POST=[lose_answer, problem(400, "bad-request")]) as proxy:
        payer.fail(proxy, 25)
    spike(hub, wallet)
    again = payer.pay(hub, 25, "--max-fee", "1")
    assert (again["id"], again["fee"], again["resumed"]) == (tx_id(proxy.posted[0]), 163, True)


@pytest.mark.parametrize("winner", [0, 1, None])
def test_an_unfinished_payment_that_was_bumped_is_not_paid_again(hub, payer, winner):
    with FaultyProxy(hub, POST=[lose_answer, problem(400, "bad-request")]) as proxy:
        payer.fail(proxy, 25)
    both = [first := tx_id(proxy.posted[0]), done(command(payer, hub, "bump", first))["id"]]
    if winner is not None:
        confirm(hub, payer, both[winner])
    assert payer.pay(hub, 25)["id"] == both[1 if winner is None else winner]
    assert payer.pay(hub, 25, "--order=next")["nonce"] == 1


def test_the_wallet_signs_one_replacement_whatever_is_lost_or_repeated(hub, payer, wallet):
    first = payer.pay(hub, 25)["id"]
    assert "twice the fee" in failed(command(payer, hub, "bump", first, "--fee", 325))
    assert "--max-fee" in failed(command(payer, hub, "bump", first, "--max-fee", 325))
    assert "afford" in failed(command(payer, hub, "bump", first, "--fee", 10**6))
    run = hub.get(f"/v1/accounts/{payer.key}")["run"]
    with FaultyProxy(hub, POST=[problem(422, "unfunded", run=run)] + [lose_answer] * TRIES) as proxy:
        assert "may still travel" in failed(command(payer, proxy, "bump", first, "--fee", 400))
        assert "may still travel" in failed(command(payer, proxy, "bump", first))
    spike(hub, wallet)
    second = tx_id(proxy.posted[0])
    assert len(set(proxy.posted)) == 1
    for name in first, second:
        assert done(command(payer, hub, "bump", name, "--fee", 9000)).items() >= {
            "id": second, "replaces": first, "amount": 25, "fee": 400, "nonce": 0, "resumed": True}.items()
        assert "one replacement" in failed(command(payer, hub, "cancel", name))


@pytest.mark.parametrize("cancelled", [True, False])
def test_cancel_succeeds_only_once_the_chain_has_confirmed_the_cancellation(hub, payer, cancelled):
    first = payer.pay(hub, 25)["id"]
    second = failed(command(payer, hub, "cancel", first, "--timeout", 0)).split()[-1]
    words = [BUILD / "larkspur", "wallet", "cancel", first, "--json", "--wallet", payer.file, "--api", hub.api]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as waiting:
        assert payer.pay(hub, 30)["nonce"] == 1
        assert waiting.poll() is None
        confirm(hub, payer, second if cancelled else first)
        printed = waiting.communicate(timeout=30)[0]
    assert (waiting.returncode, second in printed) == ((0, True) if cancelled else (1, False))
    assert hub.get(f"/v1/transactions/{second}")["payee"] == payer.key


def test_a_client_bumps_once_and_cancels_only_with_the_chain(client, hub, wallet):
    def ask(call, payment, **more):
        started = client.start(hub.api, call, seed=bytes(wallet.key).hex(), payment=payment.hex(), **more)
        return started.result(), [bytes.fromhex(line["saved"]) for line in started.having("saved")]

    first, other = hub.accept(wallet.pay_many(2))
    assert [client.ask(hub.api, "fee", size=200, max_fee=most) for most in (None, 200)] == [200, 200]
    refusal, saved = ask("bump", first, max_fee=599)
    assert (refusal["error"], saved) == ("FeeTooHigh", [])
    name, [bumped] = ask("bump", first)
    assert (name, hub.get(f"/v1/transactions/{name}")["fee"]) == (tx_id(bumped), "600")
    assert ask("bump", first, saved=bumped.hex(), max_fee=1) == (name, [])
    assert ask("cancel", first, saved=bumped.hex())[0]["error"] == "TooLate"
    waited, [cancellation] = ask("cancel", other, timeout=0)
    assert waited["error"] == "TimedOut"
    hub.take_block(2, [first, cancellation], [wallet.account(10**8, 2)])
    assert ask("cancel", other, saved=cancellation.hex()) == (tx_id(cancellation), [])
    assert ask("bump", first, saved=bumped.hex())[0]["error"] == "TooLate"
    spike(hub, wallet)
    assert [client.ask(hub.api, "fee", size=200, max_fee=most) for most in (None, 999)] == [51 * 200, 999]


def test_a_payment_that_is_bumped_out_of_a_spike_is_confirmed_once_and_both_shops_ship_once(installed, tmp_path):
    with dev_chain("--block-bytes", "3000") as dev:
        node, crowd = ApiOnly(dev["api"]), Wallet()
        crowd.key = type(crowd.key)(bytes.fromhex(dev["accounts"][1]["seed"]))

        def wallet(*words):
            file = dev["accounts"][0]["wallet"]
            return done(larkspur("wallet", *words, "--json", "--wallet", file, "--api", node.api))

        node.accept(crowd.pay_many(600, fee=50 * 300))
        wait_for(lambda: node.get("/v1/fees")["suggested"] == 51, "the spike")
        time.sleep(11)  # makers pledge any fee that was suggested in the last 10 s, and a pledge can't be bumped
        ApiOnly(dev["other_api"]).get(f"/v1/events?payee={SHOP}")
        orders = SHOP, "tea=25", "cake=40"
        env, flags = os.environ | {"LARKSPUR_API": dev["other_api"]}, ["--api", dev["other_api"], "--books", "b.json"]
        commands = {"python": [sys.executable, ROOT / "examples/shop.py", *orders, *flags],
                    "node": ["node", installed / "app/shop.mjs", *orders]}
        shops = []
        try:
            for name, words in commands.items():
                with (tmp_path / name).open("w") as out:
                    shops.append(subprocess.Popen(words, cwd=tmp_path, stdout=out, env=env))
            first = wallet("pay", SHOP, 25, "--order=tea", "--memo", "tea", "--fee", 166, "--wait")["id"]
            second = wallet("bump", first)["id"]
            last = wallet("pay", SHOP, 40, "--order=cake", "--memo", "cake")["id"]

            def shipped():
                return [sorted(order for line in (tmp_path / name).read_text().lower().splitlines()
                               for order in ("tea", "cake") if "ship" in line and order in line) for name in commands]

            wait_for(lambda: all({"tea", "cake"} <= set(each) for each in shipped()), "both shops")
            wait_for(lambda: node.get(f"/v1/transactions/{last}")["state"] == "confirmed", "the block")
            assert shipped() == [["cake", "tea"]] * 2
        finally:
            for shop in shops:
                shop.kill()
                shop.wait()
        assert [node.get(f"/v1/transactions/{name}")["state"] for name in (first, second)] == ["replaced", "confirmed"]
        assert node.get(f"/v1/accounts/{SHOP}")["balance"] == 65
