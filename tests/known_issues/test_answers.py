"""Answers of a real node that are wrong, or that refuse a valid payment. docs/known-issues.md describes them."""

import signal
from contextlib import suppress

import pytest

from nodes import wait_for
from payments import tx_id
from raw_peer import plant
from runs import demand, fails_by
from socks_proxies import Microsocks
from test_watches import WATCH, change, read

CHAIN = ["--ledger", "chain", "--block-timeout", 600]
SHOP = bytes([7]) * 32


def code(answer):
    return answer.body.get("code", "acknowledged")


def starts(node, complaint):
    try:
        node.start()
    except AssertionError:
        assert node.wait_exit() > 0 and complaint in node.log.read_text()
    return node.process is not None


@fails_by("impostor")
def test_another_node_that_answers_in_place_of_the_trusted_first_hop_gets_no_payment(network, wallet):
    trusted = network.public()
    sender = network.home(trusted, flags=["--first-hop", trusted.listen]).wait_ready()
    trusted.stop()
    impostor, payment = network.public(listen=trusted.listen), wallet.pay()
    wait_for(lambda: sender.submit(payment).status == 202, "the acknowledgement")
    with suppress(AssertionError):
        impostor.wait_holds([payment])
    demand(impostor.pool_ids(), set(), impostor={tx_id(payment)})


@fails_by("refused_needlessly")
def test_a_funded_payer_can_have_two_thousand_payments_in_an_empty_pool(network, wallet):
    node = network.public(flags=CHAIN)
    node.take_block(1, accounts=[wallet.account(10**12)])
    plant(node, wallet.pay_many(1700))
    answers = {code(node.submit(payment)) for payment in wallet.pay_many(300)}
    demand(answers - {"acknowledged"}, set(), refused_needlessly={"queue-full"})


@fails_by("no_start")
def test_a_replaced_payment_stops_no_start_without_the_send_proxy(network, wallet, tmp_path):
    hub, proxy = network.public(flags=CHAIN), Microsocks(tmp_path / "proxy.log")
    proxy.start()
    try:
        sender = network.home(hub, flags=[*CHAIN, "--send-proxy", proxy.address])
        for node in hub, sender:
            node.take_block(1, accounts=[wallet.account(10**6)])
        sender.wait_ready()
        proxy.process.send_signal(signal.SIGSTOP)
        [payment] = sender.accept([wallet.pay()])
    finally:
        proxy.stop()
    sender.take_block(2, [wallet.pay(nonce=0, amount=7)], [wallet.account(10**5, 1)])
    wait_for(lambda: sender.state(payment) == "replaced", "the payment to be replaced")
    sender.stop()
    del sender.flags[-2:]
    demand(starts(sender, "have not been seen yet"), True, no_start=False)


@fails_by("no_start")
@pytest.mark.parametrize("files", ["ledger-blocks-", "events-"])
def test_one_damaged_byte_in_the_ledger_or_the_events_stops_no_start(network, wallet, files):
    node = network.public(flags=CHAIN)
    change(node, add=[SHOP])
    node.take_block(1, accounts=[wallet.account(10**6)])
    for nonce in range(10):
        node.take_block(nonce + 2, plant(node, [wallet.pay(SHOP)]), [wallet.account(10**6, nonce + 1)])
        read(node)
    node.stop()
    file = max(node.data.glob(f"{files}*"), key=lambda each: each.stat().st_size)
    content = bytearray(file.read_bytes())
    content[len(content) // 3] ^= 1
    file.write_bytes(content)
    demand(starts(node, file.name), True, no_start=False)


@fails_by("joined")
def test_the_parts_of_a_snapshot_that_was_given_up_join_no_other(network, wallet):
    node = network.public(flags=CHAIN)
    node.take_block(9, accounts=[wallet.account(500)], snapshot=True, since=0, more=True)
    node.take_block(9, snapshot=True, since=0)
    demand(node.get("/v1/accounts/" + wallet.account(0)["key"])["balance"], 0, joined=500)
