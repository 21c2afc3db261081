"""Snapshots at a real node: what `since` decides, and parts with `more`."""

import hashlib
import random

import pytest

from nodes import wait_for
from payments import tx_id

CHAIN = ["--ledger", "chain"]
SHOP = bytes([7] * 32)
FUNDS = 10**6


def hash_of(name):
    return hashlib.sha256(str(name).encode()).hexdigest()


def gaps(node):
    events = node.get(f"/v1/events?payee={SHOP.hex()}")["events"]
    return [(event["reason"], event.get("height")) for event in events if event["type"] == "gap"]


@pytest.fixture
def shop(network, wallet):
    """Returns a shop's node at height 1, and a sale that it holds."""
    hub, home = network.watching_pair(wallet.account(FUNDS))
    gaps(hub)
    (sale,) = home.accept([wallet.pay(SHOP)])
    hub.wait_holds([sale])
    return hub, sale


def test_a_snapshot_must_say_what_it_covers(lone):
    answer = lone.post_block({"height": 9, "snapshot": True})
    assert (answer.status, answer.body["code"], answer.body["field"]) == (400, "bad-request", "since")


def test_a_complete_snapshot_replaces_a_sale_that_it_does_not_list_and_is_no_gap(shop, wallet):
    node, sale = shop
    node.take_block(500, accounts=[wallet.account(5, next_nonce=1)], snapshot=True, since=1)
    assert node.state(sale) == "replaced"
    wait_for(lambda: node.get(f"/v1/events?payee={SHOP.hex()}")["events"][-1]["type"] == "replaced", "the event")
    assert gaps(node) == []


def test_an_incomplete_snapshot_gives_no_verdict_and_one_gap(shop, wallet):
    node, sale = shop
    node.take_block(500, accounts=[wallet.account(5, next_nonce=1)], snapshot=True, since=2)
    for height in 501, 502:
        wait_for(lambda: gaps(node), "the gap")
        node.take_block(height, accounts=[wallet.account(height, next_nonce=1)])
        answer = node.get(f"/v1/transactions/{tx_id(sale)}")
        assert (answer["state"], answer["covered"]) == ("seen", False)
        assert gaps(node) == [("skipped-blocks", 500)]
        node.kill()
        node.start()


def test_a_snapshot_across_a_fork_is_no_gap_if_it_reaches_back_to_the_fork(lone):
    gaps(lone)
    for height in range(1, 6):
        lone.take_block(height, hash=hash_of(height), parent=hash_of(height - 1), catching_up=True)
    lone.take_block(9, hash=hash_of("9b"), parent=hash_of(4), snapshot=True, since=4)
    lone.take_block(10, hash=hash_of("10c"), parent=hash_of(3), snapshot=True, since=4)
    assert wait_for(lambda: gaps(lone), "the gap") == [("skipped-blocks", 10)]


def test_parts_count_as_one_block_though_the_node_is_killed_between_them(shop, wallet):
    node, sale = shop
    snapshot = {"snapshot": True, "since": 1}
    node.take_block(500, [sale], more=True, **snapshot)
    status = node.get("/v1/status")
    assert (status["chain"]["height"], status["watching"], node.state(sale)) == (1, False, "seen")
    node.kill()
    node.start()
    for _ in range(2):
        node.take_block(500, accounts=[wallet.account(5, next_nonce=1)], **snapshot)
    node.take_block(500, [sale], more=True, **snapshot)
    assert (node.get("/v1/status")["chain"]["height"], node.state(sale), gaps(node)) == (500, "confirmed", [])


def test_a_snapshot_in_parts_may_be_larger_than_one_request(lone):
    each_part = 2**28 // 67 // 2 + 1000  # an id takes 67 bytes of JSON
    firsts = []
    for part in range(2):
        ids = random.Random(part).randbytes(32 * each_part).hex(",", 32).split(",")
        block = {"height": 5000, "snapshot": True, "since": 4000, "more": part == 0, "confirmed": ids}
        assert lone.post_block(block).status == 204
        firsts.append(ids[0])
    assert {lone.get(f"/v1/transactions/{each}")["state"] for each in firsts} == {"confirmed"}
