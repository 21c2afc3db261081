"""What follows a snapshot from zeros whose parts had no numbers. docs/known-issues.md describes each."""

import pytest

from runs import demand, fails_by

HEAD = {"height": 9, "snapshot": True, "since": 0, "hash": "09" * 32, "parent": "00" * 32}


def last(**balances):
    return HEAD | {"accounts": [{"key": key * 64, "balance": it, "next_nonce": 0} for key, it in balances.items()]}


def first(**balances):
    return last(**balances) | {"more": True}


@pytest.fixture
def node(network):
    return network.public(flags=["--ledger", "chain"])


@fails_by("wrong_balance")
@pytest.mark.parametrize(
    "correction, right",
    [([first(a=7), last(c=1)], 7), ([last(b=1, c=1)], 0)],
    ids=["another first part", "no first part"],
)
def test_a_correction_that_gets_204_leaves_nothing_of_the_wrong_parts(node, correction, right):
    statuses = [node.post_block(post).status for post in (first(a=500), first(b=1), last(c=1), *correction)]
    assert set(statuses[:-1]) == {204}
    if statuses[-1] != 409:
        demand(node.get("/v1/accounts/" + "a" * 64)["balance"], right, wrong_balance=500)


@fails_by("refused")
def test_a_repeat_in_one_piece_is_taken_though_the_parts_had_overlapped(node):
    statuses = [node.post_block(post).status for post in (first(a=500, b=1), last(b=1, c=2), last(a=500, b=1, c=2))]
    demand(statuses, [204] * 3, refused=[204, 204, 409])


@fails_by("dropped")
def test_a_repeat_with_numbers_drops_no_later_block(node):
    later = {"height": 10, "hash": "0a" * 32, "parent": "09" * 32}
    posts = first(a=1), last(b=1), later, first(a=1) | {"part": 1}, last(b=1) | {"part": 2}
    assert {node.post_block(post).status for post in posts} == {204}
    demand(node.status()["chain"]["height"], 10, dropped=9)
