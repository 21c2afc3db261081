"""Ways to turn what nodes have set aside, or dropped, against a shop."""

import time

from nodes import wait_for
from payments import Wallet
from raw_peer import plant
from test_events import CHAIN, SHOP, Shop
from test_unpaid_sales import clocks, covered, fund  # noqa: F401, `clocks` is a fixture


def set_aside(network, hub, wallet, rivals, **options):
    """Leaves the hub with rivals for nonce 1 that their payer can no longer afford. Returns the newest block."""
    fund([hub], wallet.account(20_000))
    for rival in rivals:  # a node of its own for each, which has seen no other
        cheat = network.home(flags=["--ledger", "open"], **options)
        cheat.accept([rival])
        cheat.kill()
        cheat.flags += ["--connect", hub.listen]
        cheat.start()
        hub.wait_holds([rival])
        cheat.stop()
    accounts = [wallet.account(10_000, next_nonce=1)]
    hub.take_block(2, accounts=accounts)
    assert hub.pool() == []
    time.sleep(3)  # so that they are old news, which only catch-up brings
    return accounts


def must_hear_in_time(shop, sale):
    shop.wait_holds([sale])
    wait_for(lambda: not covered(shop, sale), "the shop to hear of the rival", seconds=10)


def test_a_decoy_that_has_expired_does_not_hide_a_rival(network, wallet, clocks):
    clock = clocks(4)
    hub = network.public(flags=CHAIN, env=clock.env)
    decoy, rival = (clocks.pay(wallet, minutes, nonce=1, amount=18_000) for minutes in (5, 40))
    accounts = set_aside(network, hub, wallet, [decoy, rival], env=clocks().env)
    clock.set(clocks.minute + 5)
    hub.take_block(3)
    wait_for(lambda: hub.state(decoy) == "expired", "the decoy to expire")
    shop = network.home(hub, flags=CHAIN, env=clock.env).wait_watching(3, accounts=accounts, since=0)
    (sale,) = hub.accept([clocks.pay(wallet, 30, nonce=1, amount=9000, payee=SHOP)])
    must_hear_in_time(shop, sale)


def test_a_rival_counts_though_it_came_before_the_node_knew_its_payer(network, wallet):
    hub = network.public(flags=CHAIN)
    accounts = set_aside(network, hub, wallet, [wallet.pay(nonce=1, amount=18_000)])
    (sale,) = network.home(hub, flags=["--ledger", "open"]).accept([wallet.pay(SHOP, 9000, nonce=1)])
    wait_for(lambda: len(hub.pool()) == 2, "the hub to show the rival")
    shop = network.home(hub, flags=CHAIN)
    wait_for(lambda: "larkspur_declined_transactions 2\n" in shop.request("GET", "/metrics").body, "both offers")
    shop.wait_watching(2, accounts=accounts, since=0)
    must_hear_in_time(shop, sale)


def drop_spends_around_nonce_1(network, node):
    """Makes the node drop a payer's spends of nonces 0 and 2 to 99. Returns that payer, and the node's height."""
    source = network.home(node, flags=["--ledger", "open"]).wait_ready()
    payers, spam = [Wallet() for _ in range(14)], []
    for height, payer in enumerate(payers, 1):
        node.take_block(height, accounts=[*(each.account(900) for each in payers[: height - 1]), payer.account(10**6)])
        spam.append(source.accept([payer.pay(nonce=nonce, size=1024, minutes=40) for nonce in (0, *range(2, 100))]))
        node.wait_holds(spam[-1])
    source.stop()

    def all_dropped():
        return [payer for payer, spends in zip(payers, spam) if not any(map(node.state, spends))]

    return wait_for(all_dropped, "spends to be dropped")[0], len(payers)


def test_a_node_takes_a_sale_whose_nonce_lies_among_spends_that_it_has_dropped(network):
    """Otherwise a shop that was away would ship for a payment that can't reach the chain."""
    hub = network.public(flags=[*CHAIN, "--pool-mb", 0.25])
    stream = Shop(hub)
    stream.hears("start")
    payer, height = drop_spends_around_nonce_1(network, hub)
    accounts = [payer.account(900, next_nonce=1)]
    hub.take_block(height + 1, accounts=accounts)
    shop = network.public(hub, flags=CHAIN).wait_watching(height + 1, accounts=accounts, since=0)
    (sale,) = network.home(shop, flags=["--ledger", "open"]).accept([payer.pay(SHOP, nonce=1)])
    wait_for(lambda: covered(shop, sale), "cover")
    hub.wait_holds([sale])
    hub.take_block(height + 2, [sale], [payer.account(599, next_nonce=2)])
    stream.hears(("seen", sale), ("confirmed", sale))


def test_a_rival_counts_though_its_payer_was_unknown_and_the_node_could_remember_no_more(network, wallet, clocks):
    """The clocks stand still, since a new minute would have the node look again."""
    filler, options = Wallet(), {"flags": CHAIN, "env": clocks().env}
    shop, hub = network.public(**options), network.public(**options)
    fund([shop, hub], filler.account(10**6))
    for node, first in (shop, 10_000), (hub, 20_000):  # each fills the payer's cap, and so declines the other's
        plant(node, [filler.pay(nonce=first + more) for more in range(1747)])
    hub.stop()
    hub.flags += ["--connect", shop.listen]
    hub.start().wait_ready()
    shop.wait_watching(1, accounts=[filler.account(10**6)])
    time.sleep(5)
    accounts = [wallet.account(10_000)]
    hub.take_block(2, accounts=accounts)
    plant(hub, [wallet.pay(nonce=0)])
    time.sleep(4)  # the shop's chain software is late, by less than it may be
    shop.take_block(2, accounts=accounts)
    must_hear_in_time(shop, *plant(shop, [wallet.pay(SHOP, nonce=0)]))


def test_a_restarted_node_shows_a_rival_though_it_takes_the_sale_for_a_spend_that_it_has_dropped(network):
    hub = network.public(flags=[*CHAIN, "--pool-mb", 0.25])
    payer, height = drop_spends_around_nonce_1(network, hub)
    hub.take_block(height + 1, accounts=[payer.account(5000, next_nonce=1)])
    (rival,) = plant(hub, [payer.pay(nonce=1, amount=4000)])
    accounts = [payer.account(900, next_nonce=1)]
    hub.take_block(height + 2, accounts=accounts)
    hub.stop()
    assert hub.start().state(rival) == "seen"
    time.sleep(3)  # so that it is old news, which only catch-up brings
    shop = network.public(hub, flags=CHAIN).wait_watching(height + 2, accounts=accounts, since=0)
    must_hear_in_time(shop, *plant(shop, [payer.pay(SHOP, nonce=1)]))
