"""What the command line's light wallet takes on its gateways' word. docs/known-issues.md describes each."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from light_wallets import SHOP
from mock_gateways import MockGateway, MockNetwork, refusal, terms_of
from nodes import larkspur, wait_for
from ports import lasting
from runs import demand, fails_by
from test_lying_gateways import Scene


@pytest.fixture
def scene(tmp_path):
    with Scene("command-line", tmp_path, tmp_path / "wallet") as made:
        yield made


@fails_by("blocked")
def test_a_payment_that_every_gateway_refuses_holds_up_no_later_one(scene):
    for gateway in scene.all:
        gateway.answer_transactions = lambda query, payment, honest=gateway.answer_transactions: (
            refusal(422, "unfunded") if terms_of(payment).amount == 25 else honest(query, payment))
    assert not scene.wallet.pay(25).id
    scene.wallet.pay(40)
    first = [(each.payee, each.amount) for each in map(terms_of, scene.network.payments) if each.nonce == 0]
    demand(first, [(SHOP, 40)], blocked=[])


def seconds_past_three_swallowers(folder):
    folder.mkdir()
    with Scene("command-line", folder, folder / "wallet") as scene:
        for gateway in scene.own, scene.stand_in, scene.spare:
            gateway.swallows = True
        began = time.monotonic()
        scene.start("pay", SHOP, 25)
        wait_for(lambda: scene.network.payments, "the payment to get out", 120)
        return time.monotonic() - began


def test_a_payment_that_three_gateways_swallow_is_out_with_three_seconds_left_to_spread(tmp_path):
    """Each wallet draws its first wait, and one in three is in time by that luck."""
    with ThreadPoolExecutor(12) as wallets:
        slowest = max(wallets.map(seconds_past_three_swallowers, (tmp_path / str(number) for number in range(12))))
    assert slowest < 7


@fails_by("read")
def test_an_impostor_at_the_address_of_a_gateway_that_was_found_reads_no_request(network, tmp_path):
    host, port = (address := lasting("127.0.0.1:0")).split(":")

    class Impostor(MockGateway):
        def server_bind(self):
            self.server_address = host, int(port)
            super().server_bind()

    gateway = network.public(flags=["--public-api", address])
    status = "wallet", "status", "--network", "test", "--seed-node", gateway.listen
    larkspur("wallet", "new", cwd=tmp_path)
    assert larkspur(*status, cwd=tmp_path).returncode == 0
    gateway.stop()
    with closing(Impostor(MockNetwork())) as impostor:
        larkspur(*status, cwd=tmp_path)
        demand(bool(impostor.asked("accounts")), False, read=True)
