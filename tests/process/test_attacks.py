"""Attacks that once broke the promises, on real nodes. attacks.py has the attackers."""

import time
from contextlib import ExitStack

import pytest

from attacks import Censor, FalseBacklog, HollowPeer, ParkedOffers, running, short_id
from nodes import wait_for
from payments import Wallet, ids, tx_id
from raw_peer import RawPeer, plant

LATE_AFTER = 10
# A sender with two first hops fluffs its own payment after two embargoes of at least 1.85 s.
SENDER_FLUFFS_AFTER = 3.7


def pay(node, payments):
    """Returns when each was sent, by id."""
    sent = dict.fromkeys(ids(payments), time.time())
    node.accept(payments)
    return sent


def longest_wait(nodes, sent):
    """Seconds from sending a payment to its entry in a pool. Infinite if one is still missing when it is late."""
    deadline = max(sent.values()) + LATE_AFTER + 1
    while time.time() < deadline and not all(sent.keys() <= node.pool_ids() for node in nodes):
        time.sleep(0.1)
    entered = [{entry["id"]: entry["at_ms"] / 1e3 for entry in node.pool()} for node in nodes]
    return max(pool.get(payment, float("inf")) - at for pool in entered for payment, at in sent.items())


@pytest.fixture
def ring(network):
    """Eight public nodes that each dial the one before. Most can get a payment only by requesting it."""
    nodes = [network.public()]
    for _ in range(7):
        nodes.append(network.public(nodes[-1]))
    nodes[0].stop()
    nodes[0].flags += ["--connect", nodes[-1].listen]
    nodes[0].start()
    wait_for(lambda: all(node.status()["peers"] == {"outbound": 1, "inbound": 1} for node in nodes), "the ring")
    return [node.wait_ready() for node in nodes]


def wait_asked_everywhere(censor, payments):
    wanted = set(map(short_id, payments))
    wait_for(lambda: all(wanted <= asked for asked in censor.asked.values()), "every node to ask the censor")


def test_a_censor_that_learns_ids_from_offers_makes_no_payment_late(network, ring):
    home = network.home(ring[0]).wait_ready()
    payments, sent = [], {}

    def pay_until_censored():
        payments.append(Wallet().pay())
        sent.update(pay(home, payments[-1:]))
        time.sleep(0.2)
        return sum(map(censor.was_asked_for, payments)) >= 5

    with running(Censor(ring)) as censor:
        wait_for(pay_until_censored, "the censor to get ahead of five payments")
        assert longest_wait([*ring, home], sent) < LATE_AFTER


def test_a_censor_cannot_hide_the_second_half_of_its_double_spend(network, ring, wallet):
    shop = network.home(ring[4]).wait_ready()
    first, second = wallet.pay(nonce=0), wallet.pay(nonce=0, amount=2)
    assert longest_wait([*ring, shop], pay(shop, [first])) < LATE_AFTER
    with running(Censor(ring, known=[second])) as censor:
        wait_asked_everywhere(censor, [second])
        sent = {tx_id(second): time.time()}
        plant(ring[0], [second])
        assert longest_wait([*ring, shop], sent) < LATE_AFTER
    assert shop.get(f"/v1/transactions/{tx_id(first)}")["conflicts"] == [tx_id(second)]


def test_a_censor_cannot_make_a_sender_fluff_its_own_payment(network):
    first_hops = [network.public(), network.public()]
    sender = network.public(*first_hops)
    wait_for(lambda: sender.status()["peers"]["outbound"] == 2, "both first hops")
    sender.wait_holds(sender.accept([Wallet().pay()]))  # a new node holds its payments back for a second
    payments = [Wallet().pay() for _ in range(20)]
    with running(Censor([*first_hops, sender], known=payments)) as censor:
        wait_asked_everywhere(censor, payments)
        assert longest_wait([sender], pay(sender, payments)) < SENDER_FLUFFS_AFTER


def test_offers_that_are_parked_on_many_links_neither_delay_a_node_nor_keep_it_busy(network, wallet):
    upstream = network.public()
    victim = network.public(upstream).wait_ready()
    batches = [wallet.pay_many(20) for _ in range(100)]
    with running(ParkedOffers(victim)) as attack:
        wait_for(attack.done, "the offers to be sent", seconds=120)
        cpu_before, started, sent = victim.cpu_seconds(), time.monotonic(), {}
        with (source := RawPeer(upstream)).socket:
            for batch in batches:
                sent |= dict.fromkeys(ids(source.fluff(batch)), time.time())
                time.sleep(0.05)
            sent |= pay(victim, [Wallet().pay()])
            assert longest_wait([upstream, victim], sent) < LATE_AFTER
        # A loaded machine only lowers this share.
        busy = (victim.cpu_seconds() - cpu_before) / (time.monotonic() - started)
        assert busy < 0.5 or victim.is_sanitized()


@pytest.fixture
def misled(network):
    """A public node that has taken a stranger's false backlog, its honest peer, a shop, and the stranger."""
    other = network.public()
    victim = network.public(other).wait_ready()
    shop = network.home(victim, other).wait_ready()
    with running(FalseBacklog(victim)) as attack:
        victim.wait_holds(attack.backlog)
        yield victim, other, shop, attack


def supply(attack, victim, payment):
    attack.pages.put([payment])
    victim.wait_holds([payment])
    return payment


def test_a_strangers_endless_backlog_leaves_a_node_ready(misled, wallet):
    victim, _, _, attack = misled
    for payment in wallet.pay_many(5):
        supply(attack, victim, payment)
        assert victim.status()["ready"]


def test_a_shop_sees_each_sale_that_comes_as_a_strangers_backlog_and_is_confirmed_at_once(misled, wallet):
    victim, other, shop, attack = misled
    payee = bytes([9] * 32)
    sales = wallet.pay_many(5, payee=payee)
    for height, sale in enumerate(sales, 1):
        supply(attack, victim, sale)
        for node in victim, other, shop:
            node.take_block(height, [sale], [wallet.account(10**6, next_nonce=height)])

    def shown():
        return {entry["id"] for entry in shop.get(f"/v1/pool?settled=true&payee={payee.hex()}")["entries"]}

    wait_for(lambda: shown() == ids(sales), "the shop to see every sale")


def is_refused_as_full(answer):
    return (answer.status, answer.body.get("code")) == (503, "pool-full")


def test_a_node_with_a_larger_pool_refuses_wallets_when_its_peers_are_full(network):
    peers = [network.public(flags=["--pool-mb", 1]) for _ in range(3)]
    roomy = network.home(*peers, flags=["--pool-mb", 32]).wait_ready()
    filling = [Wallet().pay(size=1024) for _ in range(1100)]
    for peer in peers:
        with (source := RawPeer(peer)).socket:
            source.fluff(filling)
            wait_for(lambda: peer.status()["pool"]["bytes"] > 2**20 - 2048, "a peer to fill")
    wait_for(lambda: is_refused_as_full(roomy.submit(Wallet().pay())), "a refusal", seconds=LATE_AFTER)


@pytest.fixture
def hollow_peers():
    with ExitStack() as stack:
        yield [stack.enter_context(running(HollowPeer())) for _ in range(8)]


def test_wallets_are_refused_only_while_over_half_of_the_outbound_peers_say_that_they_are_full(
    network, hollow_peers, wallet
):
    node = network.public(*hollow_peers)
    wait_for(lambda: node.status()["peers"]["outbound"] == 8, "eight peers")
    for liar in hollow_peers[:4]:
        liar.claim_full(True)
        node.accept([wallet.pay()])
    hollow_peers[4].claim_full(True)
    assert is_refused_as_full(node.submit(wallet.pay()))
    hollow_peers[0].claim_full(False)
    node.accept([wallet.pay()])


def test_an_own_payment_is_not_seen_until_a_peer_holds_it(network, wallet):
    honest = network.public()
    honest.stop()
    with running(HollowPeer()) as hollow:
        node = network.public(hollow, honest)
        [payment] = node.accept([wallet.pay()])
        node.wait_holds([payment])  # it has fluffed the payment itself
        assert node.state(payment) == "relaying"
        honest.start().wait_holds([payment])
        wait_for(lambda: node.state(payment) == "seen", "the payment to be seen")


def test_a_replay_of_what_the_chain_has_confirmed_gets_no_wallet_refused(network, wallet):
    node = network.public(network.public()).wait_ready()
    old = Wallet().pay_many(36_000, size=163)
    node.take_block(1, old)
    stranger = RawPeer(node)
    with stranger.socket:
        for first in range(0, len(old), 900):
            stranger.fluff(old[first : first + 900])
            if first >= 24_000:
                node.accept(wallet.pay_many(20))
            time.sleep(0.1)
