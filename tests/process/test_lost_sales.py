"""Ways to lose a payment that a block has listed, or to leave a shop with the wrong news of it."""

import time

import pytest

from nodes import wait_for
from payments import tx_id
from test_events import CHAIN, SHOP, Shop
from test_unpaid_sales import clocks  # noqa: F401, a fixture


def branch(name, parent):
    return {"hash": name.ljust(64, "0"), "parent": parent.ljust(64, "0")}


def story(node, payment):
    events = node.get(f"/v1/events?payee={SHOP.hex()}")["events"]
    return [event["type"] for event in events if tx_id(payment) in (event.get("id"), *event.get("ids", ()))]


def test_a_payment_that_a_block_listed_before_its_submission_survives_that_block(network, wallet):
    hub = network.public(flags=CHAIN)
    home = network.home(hub, flags=CHAIN)
    sale = wallet.pay(SHOP)
    hub.pause()
    home.take_block(1, accounts=[wallet.account(1000)], **branch("1a", "0a"))
    home.take_block(2, [sale], [wallet.account(699, next_nonce=1)], **branch("2a", "1a"))
    home.accept([sale])
    home.kill()
    hub.resume()
    hub.take_block(1, accounts=[wallet.account(1000)], **branch("1a", "0a"))
    home.start().take_block(2, **branch("2b", "1a"))
    hub.wait_holds([sale])


def test_a_shop_gets_a_confirmed_sale_that_only_its_senders_outbox_holds(network, wallet):
    shop, sender = network.public(), network.home()
    stream = Shop(shop)
    stream.hears("start")
    (sale,) = sender.accept([wallet.pay(SHOP)])
    for node in shop, sender:
        node.take_block(1, [sale], **branch("1a", "0a"))
    sender.kill()
    sender.flags = ["--connect", shop.listen]
    sender.start()
    _, confirmed = stream.hears(("seen", sale), ("confirmed", sale))
    assert (confirmed["height"], confirmed["hash"]) == (1, "1a".ljust(64, "0"))


def test_a_new_nodes_first_snapshot_may_list_a_sale(network, wallet):
    hub = network.public(flags=CHAIN)
    hub.take_block(1, accounts=[wallet.account(1000)])
    stream = Shop(network.home(hub, flags=CHAIN).wait_ready())
    stream.hears("start")
    (sale,) = hub.accept([wallet.pay(SHOP)])
    hub.wait_holds([sale])
    time.sleep(3)  # for the shop's node to turn it away, since it knows of no funds yet
    block = 2, [sale], [wallet.account(699, next_nonce=1)]
    hub.take_block(*block)
    stream.node.take_block(*block, snapshot=True, since=0)
    stream.hears(("seen", sale), ("confirmed", sale))


def test_a_confirmed_event_names_its_block_though_the_key_was_followed_later(pair, wallet):
    hub, home = pair
    (sale,) = home.accept([wallet.pay(SHOP)])
    hub.wait_holds([sale])
    hub.take_block(1, [sale])
    hub.take_block(2)
    hub.stop()
    hub.start()
    events = wait_for(lambda: hub.get(f"/v1/events?payee={SHOP.hex()}&after=")["events"][2:], "the events")
    assert [(event["type"], event["height"], event["hash"]) for event in events] == [("confirmed", 1, "1".zfill(64))]


def test_a_late_block_causes_no_gap(network, wallet, clocks):
    clock = clocks(4)
    shop = network.public(env=clock.env)
    Shop(shop).hears("start")
    sale, other, unknown = (clocks.pay(wallet, 5, payee=payee) for payee in (SHOP, bytes(32), SHOP))
    shop.wait_holds(network.home(shop, env=clocks().env).accept([sale, other]))
    clock.set(clocks.minute + 5)
    wait_for(lambda: "expired" in story(shop, sale), "the sale to expire")
    shop.take_block(1, [sale, other, unknown])
    wait_for(lambda: story(shop, unknown) == ["seen", "confirmed"], "the sale that only the block has")
    assert (story(shop, sale), story(shop, other)) == (["seen", "expired", "confirmed"], [])


@pytest.mark.parametrize("cause", ["a crash in a reorganisation", "a reset of the ledger"])
def test_a_shop_hears_that_an_expired_sale_is_confirmed_no_more(network, wallet, clocks, cause):
    clock = clocks(4)
    shop = network.public(env=clock.env)
    Shop(shop).hears("start")
    sale = clocks.pay(wallet, 5, payee=SHOP)
    shop.take_block(1, **branch("1a", "0a"))
    shop.take_block(2, [sale], **branch("2a", "1a"))  # it overtakes the payment
    network.home(shop, env=clocks().env).accept([sale])
    wait_for(lambda: story(shop, sale) == ["seen", "confirmed"], "the confirmation")
    clock.set(clocks.minute + 5)
    shop.take_block(3, **branch("3a", "2a"))
    wait_for(lambda: not shop.get("/v1/pool?settled=true")["entries"], "the sale to expire")
    shop.stop()
    if cause == "a reset of the ledger":
        shop.reset_ledger()
    else:  # just after the ledger has taken the new branch
        shop.start().take_block(2, **branch("2b", "1a"))
        shop.kill()
    shop.start()
    last = "unknown" if cause == "a reset of the ledger" else "expired"  # the lost block may still stand
    assert story(shop, sale) == ["seen", "confirmed", "unsettled", last]
    reasons = [event["reason"] for event in Shop(shop).page() if event["type"] == "gap"]
    assert reasons == (["ledger-reset"] if cause == "a reset of the ledger" else [])
