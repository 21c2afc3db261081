"""An operator's reset drops the ledger, and leaves the shops their events."""

import pytest

from payments import Wallet, tx_id
from raw_peer import plant
from test_proven_answers import CHAIN, SHOP, events, told
from test_watches import block, change, read


@pytest.fixture
def shop(network):
    """It is stopped. Its block 2 has confirmed two sales and replaced a third, and a fourth is open."""
    node, payers = network.public(flags=CHAIN), [Wallet() for _ in range(4)]
    block(node, "a1", "0", accounts=[payer.account(10**6) for payer in payers])
    change(node, add=[SHOP]), events(node)
    node.kept, node.dropped, node.replaced, node.open = plant(node, [payer.pay(SHOP) for payer in payers])
    block(node, "a2", "a1", node.kept, node.dropped, payers[2].pay(nonce=0))
    node.accounts = [payers[0].account(10**5, 1), *(payer.account(10**6) for payer in payers[1:])]
    node.before, node.place = read(node)
    node.stop()
    return node


def news(node):
    return [(event.get("reason", event["type"]), event.get("id")) for event in read(node, f"after={node.place}")[0]]


def assert_all_is_taken_back(shop):
    settled = shop.kept, shop.dropped, shop.replaced
    heard = [each for each in news(shop) if each[0] not in ("covered", "uncovered", "conflict")]
    assert heard[0] == ("ledger-reset", None)
    assert sorted(heard[1:]) == sorted(("unsettled", tx_id(each)) for each in settled)
    assert read(shop)[0][: len(shop.before)] == shop.before
    assert {shop.state(each) for each in (*settled, shop.open)} == {"seen"}
    assert (shop.chain()["height"], shop.chain()["needs_snapshot"]) == (0, True)


def test_a_shops_cursor_goes_on_with_a_gap_and_each_verdict_is_taken_back_until_the_snapshot_repeats_it(shop):
    shop.reset_ledger()
    assert_all_is_taken_back(shop.start())
    assert shop.get(f"/v1/accounts/{shop.accounts[0]['key']}")["balance"] == 0
    assert read(shop, "from_height=1")[0][0]["reason"] == "ledger-reset"
    shop.kill()
    assert_all_is_taken_back(shop.start())

    block(shop, "b5", "0", shop.kept, accounts=shop.accounts, snapshot=True, since=0)
    shop.stop(), shop.start()
    assert shop.chain()["height"] == 5
    verdicts = [[word for word in told(shop, each) if "covered" not in word] for each in (shop.kept, shop.dropped)]
    assert verdicts == [["seen", "confirmed", "unsettled", "confirmed"], ["seen", "confirmed", "unsettled"]]
    assert [event["reason"] for event in events(shop) if event["type"] == "gap"] == ["ledger-reset"]


def test_a_reset_that_is_asked_for_again_before_any_block_tells_nothing_twice(shop):
    for _ in range(2):
        shop.reset_ledger()
        assert_all_is_taken_back(shop.start())
        shop.stop()


def test_the_last_releases_way_with_a_snapshot_from_zeros_needs_no_file(shop):
    block(shop.start(), "b5", "0", shop.kept, accounts=shop.accounts, snapshot=True, since=0)
    assert {("unsettled", tx_id(shop.dropped)), ("unsettled", tx_id(shop.replaced))} <= set(news(shop))
    assert [shop.state(each) for each in (shop.kept, shop.dropped)] == ["confirmed", "seen"]


def test_a_node_that_has_had_no_block_has_nothing_to_reset(lone):
    lone.stop(), lone.reset_ledger()
    assert not lone.start().chain()["needs_snapshot"] and not (lone.data / "reset-ledger").exists()
