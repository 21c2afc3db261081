"""A rival that can't cross a real node still keeps a shop from shipping."""

import json

import pytest

from nodes import MAKER, makers_of, wait_for
from payments import Wallet, tx_id
from raw_peer import plant
from test_events import CHAIN, SHOP, Shop
from test_unpaid_sales import about, clocks  # noqa: F401 (`clocks` is a fixture)


@pytest.mark.parametrize("error, minutes", [(1, 1), (-1, 70), (-10, 70)], ids=["fast", "slow", "very slow"])
def test_no_sale_is_pledged_while_a_maker_beyond_a_wrong_clock_builds_with_its_rival(
        network, wallet, clocks, error, minutes):  # noqa: F811
    flags, honest = [*CHAIN, "--block-timeout", 600], Wallet()
    near = network.public(flags=[*flags, *MAKER], env=clocks().env)
    between = network.public(near, flags=flags, env=clocks(error).env)
    far = network.public(between, flags=[*flags, *MAKER], env=clocks().env)
    shop = network.home(near, flags=flags, env=clocks().env)
    for node in near, between, far, shop:
        node.take_block(1, accounts=[wallet.account(10_000), honest.account(10_000)], makers=makers_of(near, far))
    Shop(shop).hears("start")
    rival, sale = clocks.pay(wallet, minutes, nonce=0), clocks.pay(wallet, 20, nonce=0, payee=SHOP)
    between.pause()
    plant(far, [rival])
    draft = {"parent": far.chain()["hash"], "time": far.wall_seconds() - 60, "max_bytes": 10_000}
    post = "POST", "/v1/chain/draft", json.dumps(draft), far.chain_header()
    built = wait_for(lambda: far.request(*post).body.get("entries"), "a draft")
    assert [entry["id"] for entry in built] == [tx_id(rival)]
    plant(near, [sale])
    between.resume()
    far.wait_holds([sale])
    [later] = plant(near, [clocks.pay(honest, 20, payee=SHOP)])
    wait_for(lambda: about(shop, later).get("pledged"), "an honest sale to be pledged")
    assert about(shop, sale)["pledged"] is False
