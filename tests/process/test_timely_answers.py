"""Answers that depend on the time, or on work that the node puts off."""

import json
import subprocess
import sys

import pytest

from faulty_proxy import FaultyProxy, plain
from nodes import wait_for
from payments import tx_id
from raw_peer import plant
from test_clients import SHOP, client, installed
from test_unpaid_sales import clocks

__all__ = ["client", "clocks", "installed"]  # fixtures

BEST = "/v1/pool/best?max_bytes=1000"
# Each waits for an unknown payment, on a clock that gains five minutes at every look.
HURRIED_WAITS = {
    "python": [sys.executable, "-c", """
import itertools, sys, time, larkspur
time.monotonic = itertools.count(step=300).__next__
larkspur.Node(sys.argv[1]).wait_until_safe("ab" * 32, payee="ab" * 32, amount=1)"""],
    "typescript": ["node", "--input-type=module", "-e", """
import { LarkspurNode } from "larkspur-client";
let now = 0;
performance.now = () => (now += 300_000);
await new LarkspurNode(process.argv[1]).waitUntilSafe("ab".repeat(32), { payee: "ab".repeat(32), amount: 1n });"""],
}


@pytest.mark.parametrize("member, minutes", [("entries", 10), ("covered", 9)])
def test_the_first_answer_after_a_pause_goes_by_the_new_time(network, wallet, clocks, member, minutes):
    clock = clocks()
    node = network.public(flags=["--ledger", "chain"], env=clock.env)
    node.take_block(1, accounts=[wallet.account(10**6)])
    [payment] = plant(node, [clocks.pay(wallet, 10)])
    target = BEST if member == "entries" else f"/v1/transactions/{tx_id(payment)}"
    assert node.get(target)[member]
    clock.set(clocks.minute + minutes)  # and the question comes before the relay's next tick
    assert not node.get(target)[member]


def test_best_leaves_out_what_has_expired_by_the_blocks_time(network, wallet, clocks):
    clock = clocks()
    node = network.public(env=clock.env)
    plant(node, [clocks.pay(wallet, 1)])
    clock.set(clocks.minute + 0.5)
    assert node.get(BEST)["entries"]
    node.take_block(1, time=60 * clocks.minute + 70)
    assert not node.get(BEST)["entries"]


def test_best_has_a_next_nonce_that_came_after_ten_thousand_later_ones(lone, wallet):
    lone.take_block(1)
    first, *later = wallet.pay_many(10_001, size=163)
    plant(lone, later)
    plant(lone, [first])
    assert wait_for(lambda: lone.get(BEST)["entries"], "a block")[0]["id"] == tx_id(first)


def test_a_wait_on_an_open_ledger_outlasts_an_expiry_that_a_late_block_takes_back(client, lone):
    terms = {"id": "ab" * 32, "payee": SHOP.hex(), "amount": "1", "expiry": 1}
    status = {"watching": True, "chain": {"ledger": "open"}}
    answers = [terms | {"state": "expired"}, status, *[terms | {"state": "confirmed"}, status] * 2]
    with FaultyProxy(lone, GET=[plain(200, json.dumps(answer)) for answer in answers]) as proxy:
        result = client.ask(proxy.api, "wait", payment=terms["id"], payee=SHOP.hex(), amount=1)
    assert result.get("state") == "confirmed"


def test_a_wait_for_a_payment_that_stays_unknown_ends_after_the_longest_life(client, installed, lone):
    ended = subprocess.run([*HURRIED_WAITS[client.language], lone.api], env=client.env, cwd=installed / "app",
                           capture_output=True, text=True, timeout=30, check=False)
    assert "Forgotten" in ended.stderr
