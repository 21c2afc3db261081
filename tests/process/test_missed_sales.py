"""Real nodes that were away while the chain confirmed payments."""

import pytest

from nodes import wait_for
from payments import ids, tx_id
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
    wait_for(lambda: node.status()["missed_payments"] == 0, "nothing to be missing")


def test_a_gap_survives_a_crash_and_its_payment_still_comes_once_a_peer_has_it(network, wallet):
    peer = network.public()
    node = network.home(peer).wait_ready()
    shop = Shop(node)
    shop.hears("start")
    sale = wallet.pay(payee=SHOP)
    node.take_block(1, confirmed=[sale])
    node.kill()
    assert node.start().status()["missed_payments"] == 1
    (gap,) = shop.hears("gap")
    assert (gap["height"], gap["ids"]) == (1, [tx_id(sale)])

    holder = network.public()
    holder.accept([sale])
    source = network.home(holder)
    source.wait_holds([sale])
    for each in source, holder, peer:
        each.take_block(1, confirmed=[sale])
    network.public(peer, holder).take_block(1, confirmed=[sale])
    shop.hears(("seen", sale), ("confirmed", sale))


def test_a_brand_new_node_leaves_the_payments_of_its_first_snapshot_alone(lone, wallet):
    lone.take_block(500, confirmed=[wallet.pay()], snapshot=True, since=400)
    assert lone.status()["missed_payments"] == 0
    lone.take_block(600, confirmed=[wallet.pay()], snapshot=True, since=500)
    assert lone.status()["missed_payments"] == 1
