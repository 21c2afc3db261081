"""Real nodes beside a chain that drops blocks."""

import hashlib
import http.client
import json
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from nodes import connect, preloading, wait_for
from payments import Wallet, ids, tx_id
from raw_peer import plant

CHAIN = ["--ledger", "chain"]
PLENTY = 10**12


def hash_of(name):
    return hashlib.sha256(name.encode()).hexdigest()


def block(name, parent, confirmed=(), accounts=(), **more):
    """A block's name is a letter for its branch, and then its height."""
    members = {"hash": hash_of(name), "parent": hash_of(parent), "confirmed": confirmed}
    return {"height": int(name[1:]), "accounts": list(accounts), **members, **more}


def take(node, *blocks):
    for one in blocks:
        node.take_block(**one)


def refusal(answer):
    return answer.status, answer.body["code"]


def account(node, wallet):
    found = node.get(f"/v1/accounts/{wallet.account(0)['key']}")
    return found["height"], found["balance"], found["next_nonce"]


def test_a_node_follows_the_chain_to_another_branch_and_back(lone, wallet):
    kept, moved, waiting = wallet.pay_many(3)
    rival, unseen = wallet.pay(nonce=1, amount=2), Wallet().pay()
    plant(lone, [kept, moved, rival, waiting])
    stream = [(entry["seq"], entry["id"]) for entry in lone.pool()]
    first = block("a1", "a0", [kept], [wallet.account(90, 1)])
    old = [block("a2", "a1", [moved, unseen], [wallet.account(80, 2)]), block("a3", "a2", [waiting], [wallet.account(70, 3)])]

    def expect(states, standing):
        for _ in range(2):
            assert list(map(lone.state, (kept, moved, rival, waiting, unseen))) == ["confirmed", *states]
            assert account(lone, wallet) == standing
            assert lone.status()["pool"]["transactions"] == states.count("seen")
            lone.kill()
            lone.start()

    take(lone, first, *old, block("b2", "a1"))
    expect(["seen", "seen", "seen", "seen"], (2, 90, 1))
    assert [(entry["seq"], entry["id"]) for entry in lone.pool()] == [*stream[1:], (5, tx_id(unseen))]
    take(lone, block("b3", "b2", [rival], [wallet.account(60, 2)]))
    expect(["replaced", "confirmed", "seen", "seen"], (3, 60, 2))

    assert refusal(lone.offer_block(**old[1])) == (409, "unknown-parent")
    assert (lone.chain()["height"], lone.chain()["hash"]) == (3, hash_of("b3"))
    take(lone, *old, *old)
    expect(["confirmed", "replaced", "confirmed", "confirmed"], (3, 70, 3))


def test_a_wallet_that_both_branches_fund_is_not_called_unfunded_between_them(network, wallet, tmp_path):
    """A payment comes at each sync of the reorganisation."""
    hangs, waits, passes = (tmp_path / f"disk.{name}" for name in ("hangs", "waits", "passes"))
    disk = preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk"), TROUBLED_FILES="ledger-")
    node = network.public(flags=CHAIN, env=disk)
    take(node, block("a1", "a0"), block("a2", "a1", accounts=[wallet.account(PLENTY)]))
    hangs.touch()
    answers = []
    with ThreadPoolExecutor() as threads:
        try:
            posting = threads.submit(take, node, block("b2", "a1", accounts=[wallet.account(PLENTY)]))
            while wait_for(lambda: waits.exists() or posting.done(), "the next sync") and waits.exists():
                answers.append(node.submit(wallet.pay()).body.get("code"))
                waits.rename(passes)
        finally:
            hangs.unlink()
        posting.result()
    assert set(answers) == {None}
    assert refusal(node.submit(Wallet().pay())) == (422, "unfunded")


def test_what_is_unsettled_again_reaches_nodes_that_lack_it(network):
    payer, other = Wallet(), Wallet()
    funding = block("a1", "a0", accounts=[payer.account(PLENTY), other.account(PLENTY)])
    holder, sender, bystander = (network.public(flags=CHAIN) for _ in range(3))
    for node in holder, sender, bystander:
        take(node, funding)
    [pooled], [own] = plant(holder, [payer.pay()]), sender.accept([other.pay()])
    rivals = [payer.pay(nonce=0, amount=2), other.pay(nonce=0, amount=2)]
    for node in holder, sender:
        take(node, block("a2", "a1", rivals, [payer.account(5, 1), other.account(5, 1)]))
    assert (holder.state(pooled), sender.state(own)) == ("replaced", "replaced")
    sender.kill()
    sender.start()
    bystander.stop()
    bystander.flags += ["--connect", holder.listen, "--connect", sender.listen]
    bystander.start().wait_ready()
    wait_for(lambda: len(bystander.peers()) == 2, "both links")
    assert not bystander.pool_ids()

    for node in holder, sender, bystander:
        take(node, block("b2", "a1"))
    for node in holder, sender, bystander:
        node.wait_holds([pooled, own])


def test_a_kill_during_a_reorganisation_leaves_one_branch_or_the_other(lone, wallet):
    payments = plant(lone, wallet.pay_many(300))
    take(lone, block("a1", "a0", accounts=[wallet.account(1)]))
    chance = random.Random(1)
    confirmed_by_balance = {1: set()}
    for turn, branch in enumerate("bcdefghijk", start=2):
        confirmed = chance.sample(payments, 150)
        confirmed_by_balance[turn] = ids(confirmed)
        posted = block(f"{branch}2", "a1", confirmed, [wallet.account(turn)])
        with ThreadPoolExecutor(1) as chain, suppress(OSError, http.client.HTTPException):
            posting = chain.submit(lone.post_step, lone.step(**posted))
            time.sleep(chance.uniform(0, 0.02))
            lone.kill()
            posting.result()
        _, balance, _ = account(lone.start(), wallet)
        assert balance in (turn - 1, turn)
        assert lone.pool_ids() == ids(payments) - confirmed_by_balance[balance]
        take(lone, posted)
        assert lone.pool_ids() == ids(payments) - ids(confirmed)


def test_a_snapshot_after_a_reorganisation_that_is_too_deep_loses_no_payment(network, wallet):
    node = network.public(flags=CHAIN)
    # The node starts from a snapshot, so it can't go back to any block before that.
    whole = {"accounts": [wallet.account(PLENTY)], "snapshot": True, "since": 400, "parent": "00" * 32}
    take(node, block("a500", "a499") | whole)
    [pooled] = plant(node, [wallet.pay()])
    own = node.accept(wallet.pay_many(2))
    take(node, block("a501", "a500", [pooled, own[0]], [wallet.account(5, 3)]))
    assert refusal(node.post_step(node.step(500, hash=hash_of("b500")))) == (409, "needs-snapshot")

    take(node, block("b502", "b501") | whole)
    peer = network.home(node, flags=CHAIN)
    take(peer, block("b502", "b501") | whole)
    for each in peer, node:
        each.wait_holds([pooled, *own])
    assert (node.pool()[0]["seq"], node.pool()[0]["id"]) == (1, tx_id(pooled))


def begin_post(node, one):
    """Returns once the node has the head. What it returns sends the body, closes that side if asked, and gives the status."""
    body, connection = json.dumps(node.step(**one)).encode(), connect(node.api)
    answer = connection.makefile("rb")
    connection.sendall(f"POST /v1/chain HTTP/1.1\r\nHost: {node.api}\r\nAuthorization: {node.chain_header()['Authorization']}\r\n"
                       f"Expect: 100-continue\r\nContent-Length: {len(body)}\r\n\r\n".encode())
    assert b" 100 " in answer.readline() + answer.readline()

    def end(closing):
        with connection, answer:
            node.pause()  # so that it finds the body and the close together
            connection.sendall(body)
            if closing:
                connection.shutdown(socket.SHUT_WR)
            node.resume()
            return int(answer.readline().split()[1])

    return end


def test_a_post_that_was_given_up_and_overtaken_does_not_undo_a_later_fork(lone, wallet):
    take(lone, block("a1", "a0"))
    end = begin_post(lone, block("a2", "a1", accounts=[wallet.account(1)]))
    take(lone, block("b2", "a1", accounts=[wallet.account(2)]))
    assert end(closing=True) == 409
    assert account(lone, wallet) == (2, 2, 0)


def test_a_client_may_close_its_side_after_each_step_and_one_that_is_overtaken_is_told_to_read_again(lone, wallet):
    for one in block("a1", "a0"), block("a2", "a1"), block("b2", "a1"):
        assert begin_post(lone, one)(closing=True) == 200
    for one, closing in (block("c2", "a1"), False), (block("c3", "c2", accounts=[wallet.account(3)]), True):
        end = begin_post(lone, one)
        lone.beat()
        assert end(closing) == 409
        assert begin_post(lone, one)(closing) == 200
    assert account(lone, wallet) == (3, 3, 0)
