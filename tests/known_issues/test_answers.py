"""Answers of a real node that are wrong, or that refuse a valid payment. docs/known-issues.md describes them."""

from contextlib import suppress

from nodes import wait_for
from raw_peer import plant
from runs import demand, fails_by
from test_clock_jumps import WallClock
from test_disk_trouble import damage_both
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


@fails_by("joined")
def test_a_correction_with_no_number_takes_in_no_part_of_the_wrong_snapshot(network, wallet):
    node = network.public(flags=CHAIN)
    head = {"snapshot": True, "since": 0, "hash": "09" * 32, "parent": "00" * 32}
    node.take_block(9, accounts=[wallet.account(500)], more=True, **head)
    node.take_block(9, **head)
    node.take_block(9, accounts=[{"key": "07" * 32, "balance": 7, "next_nonce": 0}], **head)
    demand(node.get("/v1/accounts/" + wallet.account(0)["key"])["balance"], 0, joined=500)


@fails_by("refused")
def test_a_snapshot_from_zeros_replaces_a_ledger_of_any_age(network, tmp_path):
    clock = WallClock(tmp_path / "clock")
    node = network.public(flags=CHAIN, env=clock.env)
    pass_minutes(node, clock, 0)
    [first_blocks] = node.data.glob("ledger-blocks-*")
    for _ in range(40):
        pass_minutes(node, clock, 100)
    wait_for(lambda: pass_minutes(node, clock, 100) or not first_blocks.exists(), "the first blocks to go")
    answer = node.post_block({"height": 9000, "snapshot": True, "since": 0, "hash": "09" * 32, "parent": "00" * 32})
    demand(answer.status, 204, refused=409)


@fails_by("stopped")
def test_a_node_starts_though_a_part_of_a_snapshot_and_its_spare_are_damaged(network, wallet):
    node = network.public(flags=CHAIN)
    node.take_block(9, accounts=[wallet.account(500)], snapshot=True, since=0, more=True)
    node.stop()
    damage_both(lambda path: path.write_bytes(b""), next(node.data.glob("ledger-part-*")))
    with suppress(AssertionError):
        node.start()
    status = node.process.poll()
    if status is not None:
        network.nodes.remove(node)
    demand(status, None, stopped=1)
