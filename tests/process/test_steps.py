"""GET and POST /v1/chain and PUT /v1/chain/snapshot, spoken by hand, with none of the feeder's help."""

import hashlib
import json
import time

import pytest

from nodes import connect, wait_for
from payments import Wallet, tx_id
from raw_peer import plant
from test_events import SHOP, Shop
from test_gateway import gateway, states

CHAIN = ["--ledger", "chain", "--block-timeout", 600]
NOTHING = {"height": 0, "hash": "0" * 64}
PUT = "/v1/chain/snapshot"


def block(height, *transactions, branch="a", failed=()):
    return {"height": height, "hash": hashlib.sha256(f"{branch}{height}".encode()).hexdigest(),
            "time": int(time.time()), "transactions": [each.hex() for each in transactions],
            "failed": [each.hex() for each in failed]}


def named(height, branch="a"):
    return {"height": height, "hash": block(height, branch=branch)["hash"]}


def read(node):
    answer = node.request("GET", "/v1/chain", None, node.chain_header())
    assert answer.status == 200, answer.body
    return answer.body


def head(node, **members):
    state = read(node)
    return {"version": state["version"], "keep": {"height": state["height"], "hash": state["hash"]}, "final": 0,
            "newest": True, "makers": None} | members


def post(node, *blocks, accounts=(), **members):
    body = head(node, blocks=blocks, accounts=list(accounts), **members)
    return node.request("POST", "/v1/chain", json.dumps(body), node.chain_header())


def step(node, *blocks, **members):
    answer = post(node, *blocks, **members)
    assert answer.status == 200, answer.body
    return answer.body


def lines(node, *blocks, accounts=(), **members):
    rising = sorted(accounts, key=lambda each: each["key"])
    every = [head(node, **members), *blocks, *rising, {"accounts": len(accounts)}]
    return [json.dumps(each).encode() + b"\n" for each in every]


def put(node, body):
    return node.request("PUT", PUT, body, node.chain_header())


def refusal(answer):
    return answer.status, answer.body.get("code")


def lookup(node, payment):
    return node.get(f"/v1/transactions/{tx_id(payment)}")


def balance(node, account):
    return int(node.get(f"/v1/accounts/{account['key']}")["balance"])


def crowd(count):
    return [{"key": f"{number + 1:064x}", "balance": number + 1, "next_nonce": 0} for number in range(count)]


@pytest.fixture
def node(network, wallet):
    """Its first block has funded the wallet."""
    node = network.public(flags=CHAIN)
    step(node, block(1), accounts=[wallet.account(10_000)])
    return node


def test_a_new_node_has_no_block_and_tells_only_the_chain_so(lone):
    state = read(lone)
    assert state == {"version": state["version"], **NOTHING, "final": 0, "needs_snapshot": False, "recent": []}
    for method, path in [("GET", "/v1/chain"), ("POST", "/v1/chain"), ("PUT", PUT)]:
        assert lone.request(method, path, headers=lone.api_header()).status == 401


def test_each_step_and_each_start_makes_the_version_stale_and_all_else_lasts(node):
    before = read(node)["version"]
    state = step(node, block(2), block(3), block(4), final=3)
    assert state["recent"] == [named(3), named(4)]
    assert refusal(post(node, block(5), version=before)) == (409, "stale-version")
    assert read(node) == state
    node.kill()
    node.start()
    assert read(node) | {"version": state["version"]} == state
    assert refusal(post(node, version=state["version"])) == (409, "stale-version")
    assert node.status()["chain"] == {"ledger": "chain", **named(4), "final": 3, "current": False}
    step(node)
    assert node.status()["chain"]["current"]


def test_final_counts_as_at_most_the_height_and_only_a_snapshot_lowers_it(node):
    assert step(node, block(2), final=99)["final"] == 2
    assert step(node, block(3), final=1)["final"] == 2
    assert refusal(post(node, keep=named(1))) == (409, "needs-snapshot")
    assert put(node, b"".join(lines(node, block(2, branch="b"), keep=named(1), final=1))).body["final"] == 1


def test_a_settled_lookup_says_whether_it_is_final(node, wallet):
    paid, loser = node.accept([wallet.pay(), wallet.pay()])
    assert "final" not in lookup(node, paid)
    step(node, block(2, paid), accounts=[wallet.account(9000, 1)])
    step(node, block(3, wallet.pay(nonce=1, amount=2)), accounts=[wallet.account(8000, 2)])
    for final, expected in [(1, [False, False]), (2, [True, False]), (3, [True, True])]:
        step(node, final=final)
        assert [(lookup(node, each)["state"], lookup(node, each)["final"]) for each in (paid, loser)] == list(
            zip(["confirmed", "replaced"], expected, strict=True))


@pytest.mark.parametrize("flags", [CHAIN, []], ids=["chain", "open"])
def test_a_failed_payment_is_replaced_and_no_sale(network, wallet, flags):
    node = network.public(flags=flags)
    step(node, block(1), accounts=[wallet.account(10_000)])
    shop = Shop(node)
    shop.hears("start")
    [sale] = plant(node, [wallet.pay(SHOP)])
    step(node, block(2, failed=[sale]), accounts=[wallet.account(9700, 1)] if flags else [])
    assert node.state(sale) == "replaced"
    told = []
    wait_for(lambda: told.extend(event["type"] for event in shop.page()) or "replaced" in told, "the verdict")
    assert "confirmed" not in told


def test_a_fork_with_no_block_needs_the_accounts_of_the_dropped_ones(node, wallet):
    [sale] = node.accept([wallet.pay(SHOP)])
    step(node, block(2, sale), accounts=[wallet.account(9699, 1)])
    assert refusal(post(node, keep=named(1, "b"))) == (409, "unknown-parent")
    answer = post(node, block(2, sale, branch="b"), keep=named(1))
    assert (refusal(answer), answer.body["keys"]) == ((409, "missing-accounts"), [wallet.account(0)["key"]])
    assert node.state(sale) == "confirmed"
    assert step(node, keep=named(1), accounts=[wallet.account(10_000)])["hash"] == named(1)["hash"]
    assert node.state(sale) in ("seen", "relaying")
    assert balance(node, wallet.account(0)) == 10_000


def test_a_step_with_no_block_corrects_an_account(node, wallet):
    step(node, accounts=[wallet.account(5)])
    node.kill()
    node.start()
    assert balance(node, wallet.account(0)) == 5


def test_skipped_blocks_give_a_shop_one_gap(node):
    shop = Shop(node)
    shop.hears("start")
    step(node, block(5), block(6), block(7))
    shop.hears("gap")


def test_what_only_a_block_brought_is_a_sale_shows_at_a_gateway_and_is_relayed_after_a_fork(network, wallet):
    first = gateway(network, flags=CHAIN)
    second = network.home(first, flags=CHAIN)
    for each in first, second:
        step(each, block(1), accounts=[wallet.account(10_000)])
    shop = Shop(first)
    shop.hears("start")
    sale = wallet.pay(SHOP)
    step(first, block(2, sale), accounts=[wallet.account(9699, 1)])
    shop.hears(("seen", sale), ("confirmed", sale))
    wait_for(lambda: states(first, sale) == ["confirmed"], "the gateway to show it")
    step(first, block(2, branch="b"), keep=named(1), accounts=[wallet.account(10_000)])
    second.wait_holds([sale])


def test_a_ledger_that_stays_below_its_peers_is_not_current(network, node):
    stuck = network.home(node, flags=CHAIN).wait_ready()
    step(stuck, block(1))
    step(node, block(2))
    began = time.monotonic()
    wait_for(lambda: step(stuck) and not stuck.status()["chain"]["current"], "the peer's height to count")
    assert time.monotonic() - began > 9
    assert refusal(stuck.submit(Wallet().pay())) == (503, "ledger-behind")
    step(stuck, block(2))
    assert stuck.status()["chain"]["current"]


def test_a_wrong_step_is_named_and_changes_nothing(node, wallet):
    paid = wallet.pay()
    spent = [wallet.account(1, 1)]
    before = read(node)
    for field, blocks, members in [
        ("blocks[0].transactions[0]", [block(2, bytes.fromhex(tx_id(paid)))], {"accounts": spent}),
        ("blocks[0].transactions[0]", [block(2, paid)], {}),
        ("blocks[0].failed[0]", [block(2, failed=[paid])], {"accounts": [wallet.account(1)]}),
        ("blocks[1].height", [block(2), block(4)], {}),
        ("blocks[0].height", [block(1)], {}),
        ("blocks[0].time", [block(2) | {"time": None}], {}),
        ("catching_up", [], {"catching_up": True}),
        ("makers.keys", [], {"makers": {"epoch": 1, "keys": [each["key"] for each in crowd(9)]}}),
    ]:
        answer = post(node, *blocks, **members)
        assert (refusal(answer), answer.body["field"]) == ((400, "bad-request"), field)
    assert read(node) == before
    assert not node.status()["chain"]["current"]


def test_a_step_over_256_mib_is_refused_before_it_is_sent(node):
    headers = node.chain_header() | {"Content-Length": str((256 << 20) + 1)}
    assert refusal(node.request("POST", "/v1/chain", None, headers)) == (413, "too-large")


@pytest.mark.parametrize("framing", [b"".join, iter], ids=["whole", "chunked"])
def test_a_snapshot_replaces_all_accounts_and_no_plain_step_drops_its_blocks(node, wallet, framing):
    accounts = crowd(100_000)
    answer = put(node, framing(lines(node, block(2), block(3), accounts=accounts)))
    assert (answer.status, answer.body) == (200, read(node))
    node.kill()
    node.start()
    assert [balance(node, each) for each in (accounts[0], accounts[-1], wallet.account(0))] == [1, 100_000, 0]
    assert refusal(post(node, keep=named(2), accounts=accounts)) == (409, "needs-snapshot")


def test_a_wrong_snapshot_is_answered_however_much_follows_and_changes_nothing(node, wallet):
    before = read(node)
    good = lines(node, block(2), accounts=crowd(200_000))
    unspent = lines(node, block(2, wallet.pay()), accounts=[wallet.account(1)])
    for body, expected in [
        (lines(node, version="0") + good[1:], (409, "stale-version")),
        (lines(node, keep=named(9)) + good[1:], (409, "unknown-parent")),
        (good[:-1], (400, "bad-request")),
        (good[:5] + good[6:], (400, "bad-request")),
        (good[:2] + good[:1:-1], (400, "bad-request")),
        ([*good[:3], good[1], *good[3:]], (400, "bad-request")),
        (good + good[-1:], (400, "bad-request")),
        (unspent, (400, "bad-request")),
        ([*unspent[:2], b'{"accounts": 0}'], (400, "bad-request")),
        ([], (400, "bad-request")),
    ]:
        assert refusal(put(node, b"".join(body))) == expected
    assert (read(node), balance(node, wallet.account(0))) == (before, 10_000)


def test_a_snapshot_that_hangs_or_breaks_off_keeps_nothing_out(node, wallet):
    def begin():
        body = b"".join(lines(node, block(2, branch="b"), accounts=crowd(1000)))
        line = connect(node.api)
        token = node.chain_header()["Authorization"]
        line.sendall(f"PUT {PUT} HTTP/1.1\r\nHost: {node.api}\r\nAuthorization: {token}\r\n"
                     f"Content-Length: {1 << 40}\r\n\r\n".encode() + body)
        wait_for(lambda: not node.status()["chain"]["current"], "the snapshot to begin")
        return line

    begin().close()
    assert balance(node, wallet.account(0)) == 10_000
    wait_for(lambda: step(node) and node.status()["chain"]["current"], "a heartbeat to count")
    with begin() as hung:
        assert put(node, b"".join(lines(node, block(2), accounts=crowd(1)))).body["hash"] == named(2)["hash"]
        assert hung.recv(12) == b"HTTP/1.1 503"
    step(node)
    with begin():
        node.stop()
