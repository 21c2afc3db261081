"""GET /v1/pool/best and POST /v1/transactions/lookup, on real nodes and through both clients."""

import json
import random

import pytest

from payments import Wallet, tx_id
from raw_peer import plant
from test_clients import client, installed

__all__ = ["client", "installed"]  # fixtures


def look_up(node, body):
    return node.request("POST", "/v1/transactions/lookup", json.dumps(body))


def test_long_answers_keep_their_order_after_a_restart(lone):
    fees = random.Random(1).sample(range(300, 10**6), 2500)
    by_fee = dict(zip(fees, plant(lone, [Wallet().pay(fee=fee) for fee in fees]), strict=True))
    lone.kill()
    best = lone.start().get(f"/v1/pool/best?max_bytes={2200 * 300 + 299}")["entries"]
    assert [entry["hex"] for entry in best] == [by_fee[fee].hex() for fee in sorted(fees, reverse=True)[:2200]]
    found = look_up(lone, {"ids": [entry["id"] for entry in best]})
    assert found.body == {"found": [entry["hex"] for entry in best], "missing": []}
    assert lone.get("/v1/pool/best?max_bytes=0") == {"height": 0, "entries": []}
    assert look_up(lone, {"ids": []}).body == {"found": [], "missing": []}


def test_a_client_gets_no_gap_no_rival_and_no_stem_and_finds_what_is_settled(client, network, wallet):
    node, other = network.public(flags=["--ledger", "chain"]), Wallet()
    node.take_block(1, accounts=[wallet.account(10**6), other.account(10**6)])
    settled, _, bumped, dear, _, middle = plant(node, [
        *(wallet.pay(nonce=nonce, fee=fee) for nonce, fee in [(0, 300), (1, 300), (1, 600), (2, 9000), (4, 9000)]),
        other.pay(fee=900)])
    node.take_block(2, [settled], [wallet.account(10**5, 1)])
    [stem] = node.accept([other.pay(fee=9000)])
    expected = [{"id": tx_id(payment)} for payment in (middle, bumped, dear)]
    assert client.ask(node.api, "best", max_bytes=10**12) == {"height": 2, "entries": expected}
    unknown = [tx_id(stem), *(f"{number:064x}" for number in range(10_000))]
    assert client.ask(node.api, "lookup", ids=[tx_id(dear), *unknown, tx_id(settled)]) == {
        "found": [dear.hex(), settled.hex()], "missing": unknown}


@pytest.mark.parametrize("query", ["", "?max_bytes=", "?max_bytes=-1", "?max_bytes=1e6"])
def test_best_needs_a_size(lone, query):
    answer = lone.request("GET", f"/v1/pool/best{query}")
    assert (answer.status, answer.body["field"]) == (400, "max_bytes")


def test_a_lookup_names_what_is_wrong_with_it(lone):
    for body, status, field in [({}, 400, "ids"), ({"ids": [], "id": 1}, 400, "id"),
                                ({"ids": ["0" * 64, 7]}, 400, "ids[1]"), ({"ids": ["0" * 64] * 10_001}, 413, "ids")]:
        answer = look_up(lone, body)
        assert (answer.status, answer.body["field"]) == (status, field)
