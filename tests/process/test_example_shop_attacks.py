"""Ways to make examples/shop.py ship for nothing, ship twice, or keep goods that were paid for."""

import json
import subprocess

import pytest

from nodes import wait_for
from payments import tx_id
from raw_peer import plant
from test_examples import SHOP, example  # noqa: F401, a fixture
from test_lost_sales import branch
from test_unpaid_sales import clocks  # noqa: F401, a fixture


def last_event(node):
    return node.get(f"/v1/events?payee={SHOP.hex()}")["events"][-1]


def confirmed_and_expired(network, wallet, clocks):
    """A node that has told of a sale and its block, and no longer has the sale's bytes."""
    clock = clocks(4)
    node = network.public(env=clock.env)
    node.get(f"/v1/events?payee={SHOP.hex()}")
    sale = clocks.pay(wallet, 5, payee=SHOP, memo=b"tea")
    node.wait_holds(network.home(node, env=clocks().env).accept([sale]))
    node.take_block(1, **branch("1a", "0a"))
    node.take_block(2, [sale], **branch("2a", "1a"))
    clock.set(clocks.minute + 5)
    node.take_block(3, **branch("3a", "2a"))
    wait_for(lambda: "hex" not in node.get(f"/v1/transactions/{tx_id(sale)}"), "the sale to expire")
    return node, sale


def test_a_shop_that_was_away_ships_for_a_confirmed_sale_that_has_since_expired(example, network, wallet, clocks):
    node, sale = confirmed_and_expired(network, wallet, clocks)
    example("shop", node, "tea=1").wait_says(f"tea: SHIPPED for {tx_id(sale)}")


@pytest.mark.parametrize("events", ["kept", "lost"])
def test_a_shop_does_not_ship_on_an_old_confirmation_that_its_node_has_forgotten(
        example, network, wallet, clocks, tmp_path, events):
    node, sale = confirmed_and_expired(network, wallet, clocks)
    books = {"cursor": last_event(node)["cursor"], "payments": {tx_id(sale): {"order": "tea", "last": "confirmed"}}}
    (tmp_path / "shop.json").write_text(json.dumps(books | {"shipped": []}))  # it stopped just after that event
    node.take_block(2, **branch("2b", "1a"))
    wait_for(lambda: last_event(node)["type"] == "expired", "the news")
    node.stop()
    for file in node.data.glob("events-*") if events == "lost" else ():
        file.unlink()
    shop = example("shop", node, "tea=1")
    shop.wait_says("lost the node")
    node.restart()
    wait_for(shop.lines, "any news")
    with pytest.raises(subprocess.TimeoutExpired):
        shop.process.wait(1.5)
    assert "SHIPPED" not in shop.out.read_text()


def test_a_shop_does_not_ship_on_a_confirmation_from_before_a_reset_of_the_ledger(example, network, wallet, clocks):
    clock = clocks()
    node = network.public(env=clock.env)
    node.get(f"/v1/events?payee={SHOP.hex()}")
    node.take_block(1, plant(node, [clocks.pay(wallet, 20, payee=SHOP, memo=b"tea")]))
    wait_for(lambda: last_event(node)["type"] == "confirmed", "the event")
    node.stop()
    node.reset_ledger()
    clock.set(clocks.minute + 90)
    node.start().take_block(500, since=100)
    shop = example("shop", node, "tea=1")
    shop.wait_says("GAP (ledger-reset)")
    with pytest.raises(subprocess.TimeoutExpired):
        shop.process.wait(1.5)
    assert "SHIPPED" not in shop.out.read_text()


def test_a_flood_of_events_does_not_hold_up_a_sale(example, network, wallet):
    hub, home = network.watching_pair(wallet.account(10**9), maker=True)
    hub.get(f"/v1/events?payee={SHOP.hex()}")
    sale = wallet.pay(SHOP, 5, memo=b"tea")
    hub.wait_holds(home.accept([sale]))
    wait_for(lambda: hub.get(f"/v1/transactions/{tx_id(sale)}")["pledged"], "the pledge")
    hub.wait_holds(home.accept(wallet.pay_many(1500, payee=SHOP, memo=b"tea", size=166)))
    *before, last = example("shop", hub, "tea=5").finish()
    assert "SHIPPED" in last and len(before) < 1500, "it read the whole flood first"


def test_a_second_shop_may_not_open_the_same_books(example, lone):
    lone.kill()
    example("shop", lone, "tea=1").wait_says("lost the node")
    second = example("shop", lone, "tea=1")
    second.wait_says("in use")
    assert second.finish(status=1) == []
