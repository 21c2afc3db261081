"""`PUT /v1/chain/snapshot` at real nodes. It is taken whole or not at all, and the ledger then holds just that."""

import json
import shutil
from contextlib import closing, suppress

import pytest

from nodes import connect, exchange, snapshot_lines, wait_for
from payments import Wallet, tx_id, unsigned
from raw_peer import plant
from test_disk_trouble import troubled
from test_events import SHOP
from test_step_rules import CHAIN, FUNDS, OTHER, ZEROS, balance, gaps, head_of_post, refusal, standing, story
from test_step_rules import node  # noqa: F401, a fixture

# flake8: noqa: F811
SNAPSHOT = "/v1/chain/snapshot"


def put(node, lines):
    """An iterator goes in chunks, and a list with its length."""
    with node.connection() as connection:
        connection.timeout = 600
        body = b"".join(lines) if isinstance(lines, list) else lines
        return exchange(connection, "PUT", SNAPSHOT, body, node.chain_header())


def numbered(count):
    return [{"key": f"{number:064x}", "balance": number, "next_nonce": 0} for number in range(1, count + 1)]


@pytest.mark.parametrize("height, parent", [(1, ZEROS), (2, None), (9, None), (9, ZEROS)])
def test_a_snapshot_replaces_every_account(node, wallet, height, parent):
    other = Wallet()
    answer = node.put_snapshot(node.step(height, accounts=[other.account(7)], snapshot=True, parent=parent))
    assert answer.body == node.chain() and answer.body["height"] == height
    for _ in range(2):
        assert (balance(node, wallet), balance(node, other)) == (0, 7)
        node.kill(), node.start()


@pytest.mark.parametrize("has_blocks", [False, True])
def test_a_correction_of_the_same_block_leaves_nothing_of_the_wrong_snapshot(node, wallet, has_blocks):
    right = Wallet()
    node.take_block(9, accounts=[wallet.account(500), right.account(1)], snapshot=True)
    step = node.step(9, snapshot=has_blocks) | {"accounts": [right.account(7)]}
    assert node.put_snapshot(step).status == 200
    assert (balance(node, wallet), balance(node, right), node.chain()["height"]) == (0, 7, 9)


def test_a_snapshot_that_skips_blocks_gives_no_verdict_and_one_gap_and_a_whole_one_then_confirms(node, wallet):
    [sale], spent = plant(node, [wallet.pay(SHOP)]), [wallet.account(5, next_nonce=1)]
    node.take_block(500, accounts=spent, snapshot=True, since=2)
    for height in 501, 502:
        node.take_block(height, accounts=[wallet.account(height, next_nonce=1)])
        answer = node.get(f"/v1/transactions/{tx_id(sale)}")
        assert (answer["state"], answer["covered"], gaps(node)) == ("seen", False, ["skipped-blocks"])
        node.kill(), node.start()
    step = node.step(502, accounts=spent, snapshot=True, since=0, parent="1".zfill(64))
    step["blocks"][0]["transactions"] = [sale.hex()]
    assert node.put_snapshot(step).status == 200
    assert (node.state(sale), story(node, sale), gaps(node)) == ("confirmed", ["seen", "confirmed"], ["skipped-blocks"])


def test_a_whole_snapshot_replaces_a_sale_whose_rival_it_has_and_is_no_gap(node, wallet):
    [sale] = plant(node, [wallet.pay(SHOP)])
    node.take_block(500, [wallet.pay(nonce=0)], snapshot=True, since=1)
    assert (node.state(sale), story(node, sale)[-1], gaps(node)) == ("replaced", "replaced", [])


def test_a_snapshot_across_a_fork_is_no_gap_if_it_reaches_back_to_the_fork(node):
    node.take_block(5, since=1)
    node.take_block(9, hash=OTHER, parent="4".zfill(64), snapshot=True, since=4)
    assert gaps(node) == []
    node.take_block(10, hash="c" * 64, parent="3".zfill(64), snapshot=True, since=4)
    assert gaps(node) == ["skipped-blocks"]


@pytest.mark.parametrize("lists_the_rival", [False, True])
def test_a_snapshot_of_another_branch_replaces_a_payment_only_if_it_lists_the_rival(network, wallet, lists_the_rival):
    node = network.public(flags=["--ledger", "chain"])
    node.take_block(1, accounts=[wallet.account(10**6)])
    node.take_block(2, final=2)
    [payment], rival = plant(node, [wallet.pay(nonce=0)]), wallet.pay(nonce=0, amount=2)
    accounts = [wallet.account(10**5, 1)]
    node.take_block(9, [rival] * lists_the_rival, accounts, hash=OTHER, parent="0" * 64, snapshot=True, since=8)
    answer = node.request("GET", f"/v1/transactions/{tx_id(payment)}").body
    assert (answer["state"], answer["pledged"]) == ("replaced" if lists_the_rival else "seen", False)


@pytest.mark.parametrize("height", [0, 1], ids=["wiped", "restored"])
def test_a_snapshot_on_a_block_that_the_node_lost_with_its_disk_is_refused(node, wallet, tmp_path, height):
    node.stop()
    shutil.copytree(node.data, tmp_path / "copy")
    node.start().take_block(2)
    step = node.step(5, accounts=[wallet.account(500)], snapshot=True, since=2)
    node.stop()
    shutil.rmtree(node.data)
    if height:
        shutil.copytree(tmp_path / "copy", node.data)
    assert refusal(node.start().put_snapshot(step)) == (409, "stale-version")
    assert refusal(node.put_snapshot(step | {"version": node.chain()["version"]})) == (409, "unknown-parent")
    assert node.chain()["height"] == height


SPOILT = {
    "no last line": lambda lines: lines[:-1],
    "a lost account": lambda lines: lines[:-2] + lines[-1:],
    "no first line": lambda lines: lines[1:],
    "falling keys": lambda lines: [*lines[:-3], lines[-2], lines[-3], lines[-1]],
    "a key twice": lambda lines: [*lines[:-2], lines[-3], lines[-1]],
    "a block among the accounts": lambda lines: [*lines[:2], lines[3], lines[2], *lines[4:]],
    "blocks out of order": lambda lines: [lines[0], lines[2], lines[1], *lines[3:]],
    "more after the end": lambda lines: lines + lines[-1:],
    "half a line": lambda lines: [*lines[:-1], lines[-1][:-3]],
    "blocks in the first line": lambda lines: [lines[0][:-2] + b', "blocks": []}\n', *lines[1:]],
    "nothing": lambda lines: [],
}


@pytest.mark.parametrize("spoil", SPOILT.values(), ids=SPOILT)
def test_a_bad_snapshot_changes_nothing_and_joins_no_later_one(node, wallet, spoil):
    before = standing(node)
    lines = snapshot_lines(node.step(3, accounts=numbered(5), snapshot=True, since=1))
    assert refusal(put(node, spoil(lines))) == (400, "bad-request")
    assert (standing(node), balance(node, wallet)) == (before, FUNDS)
    node.take_block(3, snapshot=True, since=1)
    assert node.get("/v1/accounts/" + "1".zfill(64))["balance"] == 0


def test_lines_may_be_cut_anywhere_and_end_as_windows_ends_them(node):
    body = b"".join(snapshot_lines(node.step(2, accounts=numbered(50), snapshot=True))).replace(b"\n", b"\r\n").strip()
    assert put(node, (body[at:at + 7] for at in range(0, len(body), 7))).status == 200
    assert node.get("/v1/accounts/" + "32".zfill(64))["balance"] == 50


@pytest.mark.parametrize("fault", ["hung up", "killed", "wiped", "overtaken"])
def test_nothing_shows_of_a_snapshot_that_does_not_end(node, wallet, fault):
    [sale] = plant(node, [wallet.pay(SHOP)])
    lines = snapshot_lines(node.step(2, [sale], numbered(100_000), snapshot=True))
    with closing(connect(node.api)) as link:
        link.sendall(head_of_post(node, sum(map(len, lines)), request=f"PUT {SNAPSHOT}") + b"".join(lines[:-1]))
        assert (node.chain()["height"], balance(node, wallet), node.state(sale)) == (1, FUNDS, "seen")
        if fault == "overtaken":
            node.beat()
            link.sendall(lines[-1])
            assert link.recv(12) == b"HTTP/1.1 409"
        elif fault != "hung up":
            node.kill()
    if fault == "wiped":
        shutil.rmtree(node.data)
    if not node.process:
        node.start()
    assert (node.chain()["height"], balance(node, wallet)) == ((0, 0) if fault == "wiped" else (1, FUNDS))
    assert "confirmed" not in story(node, sale)
    wait_for(lambda: node.offer_block(2, accounts=[wallet.account(5)], snapshot=True).status == 200, "another")
    assert (balance(node, wallet), node.get("/v1/accounts/" + "1".zfill(64))["balance"]) == (5, 0)


def test_a_snapshot_that_meets_a_full_disk_is_refused_and_the_ledger_stays(network, wallet, tmp_path):
    node = network.public(flags=CHAIN, env=troubled(tmp_path, ""))
    node.take_block(1, accounts=[wallet.account(FUNDS)])
    (full := tmp_path / "disk.full").touch()
    with suppress(ConnectionError):
        assert node.offer_block(2, accounts=numbered(100_000), snapshot=True).status == 503
    full.unlink()
    node.kill()
    assert (node.start().chain()["height"], balance(node, wallet)) == (1, FUNDS)
    node.take_block(2, accounts=numbered(100_000), snapshot=True)
    assert node.get("/v1/accounts/" + f"{100_000:064x}")["balance"] == 100_000


def test_a_snapshot_may_be_larger_than_any_step(lone):
    count, step = 2**28 // 100, lone.step(5000, snapshot=True, since=4000)
    for block in step["blocks"][::100]:
        block["transactions"] = [raw.hex() for raw in unsigned(1000)]

    def lines():
        yield from snapshot_lines(step)[:-1]
        for first in range(0, count, 10_000):
            some = range(first, min(count, first + 10_000))
            yield b"".join(b'{"key": "%064x", "balance": %d, "next_nonce": 0}\n' % (it, it) for it in some)
        yield json.dumps({"accounts": count}).encode()

    assert put(lone, lines()).status == 200
    assert lone.get(f"/v1/accounts/{count - 1:064x}")["balance"] == count - 1
    assert {lone.state(bytes.fromhex(block["transactions"][0])) for block in step["blocks"][::100]} == {"confirmed"}
