"""Answers of a real node that are wrong, or that refuse a valid payment. docs/known-issues.md describes them."""

from nodes import wait_for
from payments import tx_id
from raw_peer import plant
from runs import demand, fails_by
from test_clock_jumps import WallClock
from test_proven_answers import pass_minutes

CHAIN = ["--ledger", "chain", "--block-timeout", 600]


def code(answer):
    return answer.body.get("code", "acknowledged")


@fails_by("refused_needlessly")
def test_a_funded_payer_can_have_two_thousand_payments_in_an_empty_pool(network, wallet):
    node = network.public(flags=CHAIN)
    node.take_block(1, accounts=[wallet.account(10**12)])
    plant(node, wallet.pay_many(1700))
    answers = {code(node.submit(payment)) for payment in wallet.pay_many(300)}
    demand(answers - {"acknowledged"}, set(), refused_needlessly={"queue-full"})


@fails_by("no_height")
def test_a_strangers_confirmed_payment_has_its_height_after_its_expiry(network, wallet, tmp_path):
    clock = WallClock(tmp_path / "clock")
    node = network.public(flags=CHAIN, env=clock.env)
    node.take_block(1, accounts=[wallet.account(10**6)], time=clock.true_minute * 60)
    [payment] = plant(node, [wallet.pay(minutes=7)])
    node.take_block(2, [payment], accounts=[wallet.account(10**5, 1)], time=clock.true_minute * 60)
    pass_minutes(node, clock, 20)
    wait_for(lambda: "hex" not in node.get("/v1/transactions/" + tx_id(payment)), "the expiry")
    answer = node.get("/v1/transactions/" + tx_id(payment))
    demand((answer["state"], answer.get("height")), ("confirmed", 2), no_height=("confirmed", None))
