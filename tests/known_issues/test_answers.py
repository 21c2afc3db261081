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


@fails_by("joined")
def test_a_correction_with_no_number_takes_in_no_part_of_the_wrong_snapshot(network, wallet):
    node = network.public(flags=CHAIN)
    head = {"snapshot": True, "since": 0, "hash": "09" * 32, "parent": "00" * 32}
    node.take_block(9, accounts=[wallet.account(500)], more=True, **head)
    node.take_block(9, **head)
    node.take_block(9, accounts=[{"key": "07" * 32, "balance": 7, "next_nonce": 0}], **head)
    demand(node.get("/v1/accounts/" + wallet.account(0)["key"])["balance"], 0, joined=500)
