"""Two gateways have the same blocks, and only one has a payment as its own. Can their answers tell which?"""

import itertools
import json
import time
from functools import partial

from nodes import wait_for
from payments import Wallet, tx_id
from raw_peer import plant
from test_gateway import CHAIN, PAY, ask, gateway, states
from test_safekeeping import flood

MORE_THAN_ARE_SHELVED = 17_000


def demand_alike(twins, target, body=None, rounds=20):
    for _ in range(rounds):
        answers = [ask(node, target, body).body | {"next_after": None, "minute": None} for node in twins]
        assert answers[0] == answers[1]
        time.sleep(0.5)


def twins_with(network, accounts, flags=CHAIN):
    twins = gateway(network, flags=flags), gateway(network, flags=flags)
    for node in twins:
        node.take_block(1, accounts=accounts)
    return twins


def test_an_own_payment_that_a_block_took_from_its_stem_does_not_show(network, wallet):
    twins = twins_with(network, [wallet.account(5000)])
    [own] = twins[0].accept([wallet.pay()])
    for node in twins:
        node.take_block(2, [own], [wallet.account(4699, 1)])
    demand_alike(twins, f"/v1/ids?prefix={tx_id(own)}")
    twins[0].kill()
    twins[0].start()
    demand_alike(twins, f"/v1/ids?prefix={tx_id(own)}", rounds=2)

    peer = gateway(network, twins[0], flags=CHAIN)  # it asks for what its blocks confirm, and gets it
    peer.take_block(1, accounts=[wallet.account(5000)])
    peer.take_block(2, [own], [wallet.account(4699, 1)])
    for node in peer, twins[0]:
        assert wait_for(partial(states, node, own), "the payment to be listed") == ["confirmed"]


def test_own_payments_that_overflow_the_shelf_do_not_show(network):
    payers = [Wallet() for _ in range(MORE_THAN_ARE_SHELVED // 10)]
    twins = twins_with(network, [payer.account(10**5) for payer in payers])
    left = [payment.hex() for payer in payers for payment in payer.pay_many(10, size=163)]
    while left:
        batch = json.dumps({"transactions": left[:1000]})
        results = twins[0].request("POST", PAY + "/batch", batch, {"Content-Type": "application/json"}).body["results"]
        left = [payment for payment, result in zip(left, results) if result.get("status") == 503] + left[1000:]
    for node in twins:
        node.take_block(2, accounts=[payer.account(0) for payer in payers])
    demand_alike(twins, "/v1/fees")


def test_a_flood_drops_an_own_payment_like_any_other_and_it_still_gets_out(network, wallet):
    own, other = wallet.pay(), Wallet()  # the other's payment keeps the cursors from going stale
    twins = twins_with(network, [wallet.account(1000), other.account(1000)], [*CHAIN, "--pool-mb", 0.25])
    listing, answers = f"/v1/ids?prefix={tx_id(own)}", []
    twins[0].accept([own])
    for node in twins:
        cursor, heights = ask(node, f"{listing}&after=now").body["next_after"], itertools.count(2)
        plant(node, [other.pay(nonce=0), own])
        assert states(node, own) == ["seen"]
        node.take_block(next(heights), accounts=[wallet.account(0)])
        flood(node, heights)
        answers.append(ask(node, f"{listing}&after={cursor}").body | {"next_after": None, "prefix_bits": None})
        node.take_block(next(heights), accounts=[wallet.account(1000)])
    assert answers[0] == answers[1]
    demand_alike(twins, f"/v1/accounts/{own[5:37].hex()}", rounds=3)

    peer = network.public(flags=CHAIN)
    peer.take_block(1, accounts=[wallet.account(1000)])
    twins[0].kill()
    twins[0].flags += ["--connect", peer.listen]
    twins[0].start()
    peer.wait_holds([own])
