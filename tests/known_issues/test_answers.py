"""Answers of a real node that are wrong, or that refuse a valid payment. docs/known-issues.md describes them."""

from raw_peer import plant
from runs import demand, fails_by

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
