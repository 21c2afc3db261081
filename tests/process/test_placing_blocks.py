"""A node takes only the blocks that it can place, keeps what it has taken, and is behind after any other post."""

import json
import shutil
import socket
from contextlib import closing

import pytest

from nodes import connect, wait_for
from payments import Wallet, tx_id

CHAIN = ["--ledger", "chain", "--block-timeout", 600]


def named(name, parent=None):
    return {"hash": name * 32} | ({"parent": parent * 32} if parent else {})


def balance(node, wallet):
    return node.get("/v1/accounts/" + wallet.account(0)["key"])["balance"]


def head_of_post(node, length, more=""):
    return (f"POST /v1/chain/blocks HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n{more}"
            f"Authorization: {node.chain_header()['Authorization']}\r\n\r\n").encode()


def sent(node, block):
    body = json.dumps(block).encode()
    (link := connect(node.api)).sendall(head_of_post(node, len(body)) + body)
    return link


@pytest.mark.parametrize("crash", [False, True])
def test_a_part_of_a_block_that_the_node_has_is_kept_for_when_the_chain_returns_to_it(network, wallet, crash):
    shop = Wallet()
    hub = network.public(flags=CHAIN)
    node = network.home(hub, flags=CHAIN)
    for each in hub, node:
        each.take_block(1, accounts=[wallet.account(10_000)], **named("01"))
    node.wait_holds(sale := hub.accept([wallet.pay()]))
    node.take_block(2, sale, [wallet.account(9000, 1), shop.account(25)], **named("2a", "01"))
    head = {"snapshot": True, "since": 1} | named("2a", "01")
    node.take_block(2, sale, [shop.account(25)], more=True, **head)
    if crash:
        node.kill()
        node.start()
    node.take_block(2, **named("2b", "01"))
    node.take_block(2, accounts=[wallet.account(9000, 1)], **head)
    assert (node.state(sale[0]), balance(node, shop)) == ("confirmed", 25)


@pytest.mark.parametrize("height", [0, 1], ids=["wiped", "restored"])
def test_a_snapshot_on_a_block_that_the_node_lost_with_its_disk_is_refused(network, wallet, tmp_path, height):
    node = network.public(flags=CHAIN)
    node.take_block(1, **named("01"))
    node.stop()
    shutil.copytree(node.data, tmp_path / "copy")
    node.start().take_block(2, accounts=[wallet.account(500)], **named("02", "01"))
    node.stop()
    shutil.rmtree(node.data)
    if height:
        shutil.copytree(tmp_path / "copy", node.data)
    node.start()
    for more in True, False:
        answer = node.post_block({"height": 5, "snapshot": True, "since": 2, "more": more} | named("05", "02"))
        assert (answer.status, answer.body["code"], answer.body["height"]) == (409, "unknown-parent", height)
    node.take_block(5, accounts=[wallet.account(500)], snapshot=True, since=0, **named("05", "00"))
    assert balance(node, wallet) == 500


def test_a_chain_that_names_parents_must_name_a_snapshots_too(lone):
    lone.take_block(1, **named("01"))
    lone.take_block(3, snapshot=True, since=1, **named("03"))
    lone.take_block(4, **named("4a", "03"))
    answer = lone.post_block({"height": 9, "snapshot": True, "since": 3} | named("9b"))
    assert (answer.status, answer.body["code"], answer.body["hash"]) == (409, "unknown-parent", "4a" * 32)


@pytest.mark.parametrize("height", [2, 3])
def test_a_snapshot_that_builds_on_nothing_mends_the_ledger_though_the_node_has_its_block(network, wallet, height):
    node = network.home(network.public(flags=CHAIN), flags=CHAIN)
    node.take_block(1, **named("01"))
    node.take_block(2, **named("02", "01"))
    node.wait_watching(3, **named("03", "02"))
    snapshot = {"accounts": [wallet.account(500)], "snapshot": True, "since": 0} | named(f"0{height}", "00")
    node.take_block(height, **snapshot)
    assert (balance(node, wallet), node.status()["watching"]) == (500, height == 3)
    node.take_block(height + 1, accounts=[wallet.account(400)], **named(f"0{height + 1}", f"0{height}"))
    node.take_block(height, **snapshot)
    assert balance(node, wallet) == 400, "a repeat changes nothing"


def test_it_also_mends_a_ledger_that_came_from_such_a_snapshot_of_the_same_block(network, wallet):
    node = network.public(flags=CHAIN)
    for stated in 5, 500:
        node.take_block(9, accounts=[wallet.account(stated)], snapshot=True, since=0, **named("09", "00"))
        assert balance(node, wallet) == stated


def refused_at_its_head(length, more=""):
    def post(node):
        with closing(connect(node.api)) as link:
            link.sendall(head_of_post(node, length, more))
            assert link.recv(10) == b"HTTP/1.1 4"
    return post


def broken_off(node):
    with closing(connect(node.api)) as link:
        link.sendall(head_of_post(node, 100) + b"{")


@pytest.mark.parametrize("fail", [
    lambda node: node.post_block({"height": 2, "tiem": 5}),
    lambda node: node.post_block({"height": 5, "snapshot": True}),
    lambda node: node.post_block({"height": 3}),
    lambda node: node.request("POST", "/v1/chain/blocks", "{", node.chain_header()),
    lambda node: node.request("POST", "/v1/chain/blocks?height=2", "{}", node.chain_header()),
    refused_at_its_head(1 << 30),
    refused_at_its_head(2, "Content-Encoding: gzip\r\n"),
    broken_off,
], ids=["member", "since", "gap", "json", "query", "too-large", "header", "broken-off"])
def test_a_post_that_is_not_taken_leaves_the_node_behind_until_one_is(network, fail):
    _, node = network.watching_pair()
    fail(node)
    wait_for(lambda: not node.status()["watching"], "the node to stop watching", 5)
    assert node.submit(Wallet().pay()).body["code"] == "ledger-behind"
    assert node.wait_watching(2).submit(Wallet().pay()).body["code"] == "unfunded"


def test_a_strangers_post_leaves_the_ledger_current(network):
    _, node = network.watching_pair()
    for headers in {}, node.api_header():
        assert node.request("POST", "/v1/chain/blocks", "{", headers).status == 401
    assert node.submit(Wallet().pay()).body["code"] == "unfunded"


def test_a_post_that_was_given_up_in_the_listen_queue_drops_no_later_block(lone, wallet):
    sale = wallet.pay()
    with lone.connection() as kept:
        kept.request("POST", "/v1/chain/blocks", json.dumps({"height": 1} | named("01")), lone.chain_header())
        kept.getresponse().read()
        lone.pause()
        for _ in range(600):
            connect(lone.api).close()
        abandoned = sent(lone, {"height": 2, "confirmed": [tx_id(sale)]} | named("2a", "01"))
        abandoned.shutdown(socket.SHUT_WR)
        kept.request("POST", "/v1/chain/blocks", json.dumps({"height": 2} | named("2b", "01")), lone.chain_header())
        lone.resume()
        assert kept.getresponse().status == 204
    with closing(abandoned):
        assert abandoned.recv(12).startswith(b"HTTP/1.1")
    assert lone.post_block({"height": 9}).body["hash"] == "2b" * 32


def test_a_poster_that_closes_its_side_after_each_post_can_drop_blocks(lone):
    for block in {"height": 1} | named("01"), *({"height": 2} | named(name, "01") for name in ("2a", "2b", "2c")):
        with closing(sent(lone, block)) as link:
            link.shutdown(socket.SHUT_WR)
            assert link.recv(12) == b"HTTP/1.1 204"


def test_a_post_that_stalls_half_sent_ends_watching_until_it_is_taken(network):
    _, node = network.watching_pair()
    body = json.dumps({"height": 2}).ljust(100_000).encode()
    with closing(connect(node.api)) as link:
        link.sendall(head_of_post(node, len(body)) + body[:10])
        wait_for(lambda: not node.status()["watching"], "the node to stop watching", seconds=30)
        link.sendall(body[10:])
        assert link.recv(12) == b"HTTP/1.1 204"
    wait_for(lambda: node.status()["watching"], "the node to watch again")


def test_numbered_parts_show_that_one_was_lost_or_that_the_chain_began_again(network, wallet):
    node, other = network.public(flags=CHAIN), Wallet()
    head = {"snapshot": True, "since": 0} | named("09", "00")
    node.take_block(9, accounts=[other.account(7)], part=1, more=True, **head)
    node.stop()
    shutil.rmtree(node.data)
    answer = node.start().post_block({"height": 9, "part": 2} | head)
    assert (answer.status, answer.body["code"], answer.body["height"]) == (409, "missing-part", 0)
    for part in 1, 2:
        node.take_block(9, accounts=[wallet.account(500 + part)], part=part, more=True, **head)
    node.take_block(9, accounts=[other.account(7)], part=1, more=True, **head)
    for _ in range(2):
        node.kill()
        node.start().take_block(9, part=2, **head)
        assert (balance(node, wallet), balance(node, other)) == (0, 7)
    node.take_block(9, part=1, **head)
    assert balance(node, other) == 0


def test_a_snapshot_from_zeros_takes_in_no_part_of_one_with_another_parent(network, wallet):
    node = network.public(flags=CHAIN)
    for _ in range(3):
        node.take_block(9, accounts=[wallet.account(500)], snapshot=True, since=0, more=True, **named("09"))
        node.take_block(9, snapshot=True, since=0, **named("09"))
        node.kill()
        node.start()
    assert len(list(node.data.glob("ledger-part-*"))) == 2
    node.take_block(9, snapshot=True, since=0, **named("09", "00"))
    assert balance(node, wallet) == 0


def test_a_last_part_that_is_sent_again_in_halves_loses_no_account_though_it_lands_between_them(network):
    node, wallets = network.public(flags=CHAIN), [Wallet() for _ in range(3)]
    first, second, third = (each.account(7) for each in wallets)
    for accounts, more in ([first], True), ([second], True), ([second, third], False), ([third], False):
        node.take_block(9, accounts=accounts, snapshot=True, since=0, more=more, **named("09", "00"))
    assert [balance(node, each) for each in wallets] == [7, 7, 7]


def test_a_correction_with_no_number_takes_in_no_part_of_the_wrong_snapshot(network, wallet):
    node = network.public(flags=CHAIN)
    head = {"snapshot": True, "since": 0} | named("09", "00")
    node.take_block(9, accounts=[wallet.account(500)], more=True, **head)
    node.take_block(9, **head)
    right = Wallet()
    assert node.post_block({"height": 9, "accounts": [right.account(7)]} | head).body["code"] == "missing-part"
    node.take_block(9, accounts=[right.account(7)], part=1, **head)
    assert (balance(node, wallet), balance(node, right)) == (0, 7)


def test_a_snapshot_from_zeros_may_correct_just_its_since(network, wallet):
    node = network.public(flags=CHAIN)
    node.take_block(1, accounts=[wallet.account(10**6)], **named("01", "00"))
    [own] = node.accept([wallet.pay()])
    head = {"snapshot": True, "accounts": [wallet.account(10**5, 1)]} | named("09", "00")
    node.take_block(9, since=0, **head)
    assert node.state(own) == "replaced"
    node.take_block(9, since=8, **head)
    assert node.state(own) != "replaced"


def test_a_numbered_correction_may_be_just_the_old_last_part(network, wallet):
    node, right = network.public(flags=CHAIN), Wallet()
    last = {"snapshot": True, "since": 0, "accounts": [right.account(7)]} | named("09", "00")
    node.take_block(9, **last | {"accounts": [wallet.account(500)], "more": True})
    node.take_block(9, **last)
    node.take_block(9, part=1, **last)
    assert (balance(node, wallet), balance(node, right)) == (0, 7)
    node.take_block(10, **named("0a", "09"))
    node.kill()
    node.start().take_block(9, part=1, **last)
    assert node.status()["chain"]["height"] == 10


@pytest.mark.parametrize("is_correction", [True, False])
def test_parts_from_before_a_fork_join_only_what_adds_up_to_them(network, wallet, is_correction):
    node, accounts = network.public(flags=CHAIN), [wallet.account(500), Wallet().account(7)]
    head = {"height": 9, "snapshot": True, "since": 0} | named("09", "00")
    node.take_block(accounts=accounts[:1], more=True, **head)
    node.take_block(accounts=accounts[1:], **head)
    node.take_block(**head | named("19", "00"))
    answer = node.post_block(head | {"accounts": [Wallet().account(8)] if is_correction else accounts})
    assert (answer.status, balance(node, wallet)) == ((409, 0) if is_correction else (204, 500))


def test_a_repeat_in_any_split_changes_nothing_though_the_first_try_was_abandoned(network):
    node, accounts = network.public(flags=CHAIN), [Wallet().account(7) for _ in range(4)]
    head = {"snapshot": True, "since": 0} | named("09", "00")
    node.take_block(9, accounts=accounts[:1], more=True, **head)
    for order in "1230", "0123", "2031", "3102", "1230":
        for number in order:
            node.take_block(9, accounts=[accounts[int(number)]], more=number != order[-1], **head)
        node.take_block(10, **named("0a", "09"))
    for split in (2, 3):
        node.take_block(9, accounts=accounts[:split], more=True, **head)
        node.take_block(9, accounts=accounts[split:], **head)
    assert node.status()["chain"]["height"] == 10


def test_a_numbered_part_joins_no_snapshot_that_has_no_number(network, wallet):
    node = network.public(flags=CHAIN)
    head = {"snapshot": True, "since": 0} | named("09", "00")
    node.take_block(9, accounts=[wallet.account(500)], part=1, more=True, **head)
    assert node.post_block({"height": 9} | head).body["code"] == "missing-part"
    node.take_block(9, **head | {"since": 1})
    assert balance(node, wallet) == 0
