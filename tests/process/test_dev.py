"""`larkspur-lab dev`: a chain to develop against."""

import subprocess
from pathlib import Path

import pytest
from nacl.signing import SigningKey

from dev_chain import ApiOnly, dev_chain
from nodes import BUILD, connect, wait_for
from payments import Wallet, tx_id


def wallet_of(account):
    wallet = Wallet()
    wallet.key = SigningKey(bytes.fromhex(account["seed"]))
    assert bytes(wallet.key.verify_key).hex() == account["key"]
    return wallet


def test_its_node_is_watching_at_once_and_confirmed_money_can_be_spent_again():
    with dev_chain() as dev:
        node, other = ApiOnly(dev["api"]), ApiOnly(dev["other_api"])
        assert node.status()["watching"]
        assert all(node.get(f"/v1/accounts/{it['key']}")["balance"] == 10**9 for it in dev["accounts"])
        newcomer = Wallet()
        assert node.submit(newcomer.pay(nonce=0)).body["code"] == "unfunded"
        [gift] = other.accept([wallet_of(dev["accounts"][0]).pay(bytes(newcomer.key.verify_key), 1000)])
        wait_for(lambda: node.state(gift) == "confirmed", "the gift to be confirmed")
        [onward] = node.accept([newcomer.pay(amount=600)])
        wait_for(lambda: other.state(onward) == "confirmed", "the second payment to be confirmed")
        assert other.get(f"/v1/accounts/{bytes(newcomer.key.verify_key).hex()}")["balance"] == 1000 - 600 - 300
    assert not Path(dev["accounts"][0]["wallet"]).exists()
    with pytest.raises(ConnectionRefusedError):
        connect(dev["api"])


def test_it_can_hold_payments_back_so_that_a_shop_sees_their_cover_grow():
    with dev_chain("--confirm-after", "3600") as dev:
        node = ApiOnly(dev["api"])
        shop = dev["accounts"][0]["key"]
        node.get(f"/v1/events?payee={shop}")
        [payment] = node.accept([wallet_of(dev["accounts"][1]).pay(bytes.fromhex(shop))])
        wait_for(lambda: node.get(f"/v1/transactions/{tx_id(payment)}")["covered_for_ms"] > 2500, "a block to pass it by")
        assert node.get(f"/v1/transactions/{tx_id(payment)}")["pledged"] and len(node.status()["makers"]) == 3


def test_without_makers_it_pledges_nothing_and_still_confirms():
    with dev_chain("--makers", "0") as dev:
        node = ApiOnly(dev["api"])
        [payment] = node.accept([wallet_of(dev["accounts"][1]).pay()])
        wait_for(lambda: node.state(payment) == "confirmed", "the block")
        assert node.status()["makers"] == []


def test_off_loopback_it_prints_the_token():
    with dev_chain(api="0.0.0.0:0") as dev:
        node = ApiOnly(dev["api"])
        assert node.request("GET", "/v1/status").status == 401
        assert node.request("GET", "/v1/status", headers={"Authorization": "Bearer " + dev["token"]}).body["watching"]


def test_the_command_that_it_prints_makes_a_payment():
    with subprocess.Popen([BUILD / "larkspur-lab", "dev", "--api", "127.0.0.1:0"], stdout=subprocess.PIPE, text=True) as lab:
        try:
            command = next(line for line in lab.stdout if " wallet pay " in line)
            assert "Paid 25" in subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout
        finally:
            lab.terminate()


def test_a_port_that_is_taken_is_an_error_that_names_it(lone):
    result = subprocess.run([BUILD / "larkspur-lab", "dev", "--api", lone.api], capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and lone.api in result.stderr
