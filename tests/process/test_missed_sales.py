"""Real nodes that were away while the chain confirmed payments."""

import pytest

from nodes import wait_for
from payments import ids
from test_events import SHOP, Shop


def settled_pool(node):
    return node.get(f"/v1/pool?settled=true&payee={SHOP.hex()}")["entries"]


@pytest.mark.parametrize("absence", ["killed", "paused", "killed again after the block"])
def test_a_shop_hears_of_the_sales_that_were_confirmed_while_its_node_was_away(network, wallet, absence):
    peer = network.public()
    node = network.home(peer).wait_ready()
    shop = Shop(node)
    shop.hears("start")
    node.pause() if absence == "paused" else node.kill()
    wait_for(lambda: not peer.peers(), "the link to end")
    sales = [wallet.pay(payee=SHOP) for _ in range(100)]
    other = network.home(peer).wait_ready()
    other.accept(sales)
    peer.wait_holds(sales)
    for each in peer, other:
        each.take_block(1, confirmed=sales)

    if absence == "killed again after the block":
        peer.pause()
        node.start().take_block(1, confirmed=sales)
        node.kill()
        peer.resume()
        node.start()
    else:
        node.resume() if absence == "paused" else node.start()
        node.take_block(1, confirmed=sales)

    events = {(event["type"], event.get("id")) for event in shop.take(200)}
    assert events == {(kind, sale) for kind in ("seen", "confirmed") for sale in ids(sales)}
    shop.hears()
    assert {(entry["id"], entry["state"]) for entry in settled_pool(node)} == {(sale, "confirmed") for sale in ids(sales)}
    assert node.pool() == []
    assert node.status()["missed_payments"] == 0


def test_a_sale_that_no_peer_has_comes_with_its_block_and_survives_a_crash(network, wallet):
    node = network.home(network.public()).wait_ready()
    shop = Shop(node)
    shop.hears("start")
    node.take_block(1, confirmed=[sale := wallet.pay(payee=SHOP)])
    node.kill()
    assert node.start().status()["missed_payments"] == 0
    seen, confirmed = shop.hears(("seen", sale), ("confirmed", sale))
    assert (seen["hex"], confirmed["height"]) == (sale.hex(), 1)
