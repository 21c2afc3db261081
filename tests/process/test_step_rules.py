"""`GET` and `POST /v1/chain` at real nodes, held to docs/chains/blocks.md: each member, and each refusal."""

import json
from contextlib import closing

import pytest

from nodes import connect, wait_for
from old_folders import events_of
from payments import Wallet, tx_id
from raw_peer import plant
from test_clock_jumps import WallClock
from test_events import SHOP, following

CHAIN = ["--ledger", "chain", "--block-timeout", 600]
FUNDS = 10**6
PROMPTS = "covered", "uncovered", "pledged"
ZEROS, OTHER = "0" * 64, "b" * 64
MEMBERS = "version", "keep", "blocks", "accounts", "final", "newest", "makers"


def refusal(answer):
    return answer.status, answer.body["code"]


def balance(node, wallet):
    return node.get("/v1/accounts/" + wallet.account(0)["key"])["balance"]


def heights(head):
    return [block["height"] for block in head["recent"]]


def standing(node):
    """All that a refused step must leave alone."""
    return {name: value for name, value in node.chain().items() if name != "version"}


def events(node):
    return events_of(node, SHOP.hex())


def story(node, sale):
    return [it["type"] for it in events(node) if it.get("id") == tx_id(sale) and it["type"] not in PROMPTS]


def gaps(node):
    return [event["reason"] for event in events(node) if event["type"] == "gap"]


def head_of_post(node, length, more="", request="POST /v1/chain"):
    return (f"{request} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n{more}"
            f"Authorization: {node.chain_header()['Authorization']}\r\n\r\n").encode()


@pytest.fixture
def node(network, wallet):
    """It follows the shop, and its first block has funded the wallet."""
    node = network.public(flags=CHAIN)
    following(node)
    node.take_block(1, accounts=[wallet.account(FUNDS)])
    return node


def test_a_new_node_has_no_block_and_draws_a_version_at_each_step_and_each_start(lone):
    head = lone.chain()
    assert set(head) >= {"version", "height", "hash", "final", "needs_snapshot", "recent"}
    assert (head["height"], head["hash"], head["final"], head["needs_snapshot"]) == (0, ZEROS, 0, False)
    assert lone.chain() == head
    answer = lone.post_step(lone.step(1, hash=OTHER))
    assert answer.body == lone.chain() and answer.body["recent"][-1] == {"height": 1, "hash": OTHER}
    lone.beat()
    before = lone.chain()
    lone.kill()
    after = lone.start().chain()
    assert len({each["version"] for each in (head, answer.body, before, after)}) == 4
    assert after == before | {"version": after["version"]}
    assert refusal(lone.post_step(lone.step(2) | {"version": before["version"]})) == (409, "stale-version")


def test_recent_begins_at_the_newest_final_block_and_has_the_newest_thousand_at_most(lone):
    lone.take_block(1500, since=0)
    assert heights(lone.chain()) == list(range(501, 1501))
    lone.beat(final=1498)
    assert heights(lone.chain()) == [1498, 1499, 1500]
    lone.take_block(1600, final=1550)
    assert heights(lone.chain()) == [1500, 1600]


def test_final_counts_as_at_most_the_height_and_only_a_snapshot_lowers_it(lone):
    def finals():
        return {lone.chain()["final"], lone.status()["chain"]["final"]}

    lone.take_block(5, since=0, final=99)
    assert finals() == {5}
    lone.take_block(6, final=2)
    lone.kill(), lone.start()
    assert finals() == {5}
    lone.take_block(7, final=2, snapshot=True)
    assert finals() == {2}


@pytest.mark.parametrize("keep", [{"height": 1, "hash": OTHER}, {"height": 2, "hash": "1".zfill(64)},
                                  {"height": 5, "hash": "5".zfill(64)}, {"height": 10, "hash": "9".zfill(64)}])
def test_a_step_on_a_block_that_the_node_lacks_is_refused(node, wallet, keep):
    node.take_block(9)
    before, step = standing(node), node.step(11, accounts=[wallet.account(1)]) | {"keep": keep}
    assert refusal(node.post_step(step)) == refusal(node.put_snapshot(step)) == (409, "unknown-parent")
    assert (standing(node), balance(node, wallet)) == (before, FUNDS)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_fork_must_restate_each_account_that_the_dropped_blocks_changed(node, wallet, restarts):
    others = [Wallet() for _ in range(3)]
    for height, other in enumerate(others, 2):
        node.take_block(height, accounts=[other.account(7)])
    if restarts:
        node.kill(), node.start()
    before, step = standing(node), node.step(3, hash=OTHER)
    answer = node.post_step(step | {"accounts": [others[1].account(0), wallet.account(1)]})
    assert (*refusal(answer), answer.body["keys"]) == (409, "missing-accounts", [others[2].account(0)["key"]])
    assert (standing(node), balance(node, wallet)) == (before, FUNDS)
    node.take_block(3, hash=OTHER)
    assert [balance(node, other) for other in others] == [7, 0, 0]


@pytest.mark.parametrize("why", ["final", "old", "in a snapshot"])
def test_only_a_snapshot_drops_a_block_that_is(network, wallet, tmp_path, why):
    clock = WallClock(tmp_path / "clock")
    node = network.public(flags=CHAIN, env=clock.env)
    node.take_block(1)
    node.take_block(2, accounts=[wallet.account(5)], final=2 * (why == "final"), snapshot=why == "in a snapshot")
    for minutes in range(10, 200 * (why == "old"), 10):
        clock.set(clock.true_minute + minutes)
        node.take_block(2 + minutes // 10)
    before, step = standing(node), node.step(2, hash=OTHER, parent="1".zfill(64), accounts=[wallet.account(6)])
    assert refusal(node.post_step(step)) == (409, "needs-snapshot") and standing(node) == before
    assert (node.put_snapshot(step).body["hash"], balance(node, wallet)) == (OTHER, 6)


def test_a_block_of_75_minutes_ago_can_be_dropped_however_many_follow_it(network, wallet, tmp_path):
    clock = WallClock(tmp_path / "clock")
    node = network.public(flags=CHAIN, env=clock.env)
    node.take_block(1, accounts=[wallet.account(5)])
    for minutes in range(0, 76, 5):
        clock.set(clock.true_minute + minutes)
        node.take_block(100 + 20 * minutes, accounts=[wallet.account(6)], since=0)
    step = node.step(2, hash=OTHER, parent="1".zfill(64))
    assert (node.post_step(step).status, balance(node, wallet)) == (200, 5)


def without(step, name):
    return {each: value for each, value in step.items() if each != name}


def with_block(step, **members):
    return step | {"blocks": [step["blocks"][0] | members]}


BAD_STEPS = [
    *((name, lambda step, name=name: without(step, name)) for name in MEMBERS),
    *((name, lambda step, name=name: step | {"blocks": [without(step["blocks"][0], name)]})
      for name in ("height", "hash", "time", "transactions", "failed")),
    *((name, lambda step, name=name: step | {"accounts": [without(step["accounts"][0], name)]})
      for name in ("key", "balance", "next_nonce")),
    ("hash", lambda step: step | {"keep": {"height": 1}}),
    ("catching_up", lambda step: step | {"catching_up": True}),
    ("confirmed", lambda step: with_block(step, confirmed=[])),
    ("transactions", lambda step: with_block(step, transactions=[tx_id(b"U3: an id is no transaction")])),
    ("transactions", lambda step: with_block(step, transactions=[step["blocks"][0]["transactions"][0] + "00"])),
    ("failed", lambda step: with_block(step, failed=["not hex"])),
    ("height", lambda step: with_block(step, height=1)),
    ("height", lambda step: step | {"blocks": [*step["blocks"], step["blocks"][0] | {"height": 4}]}),
    ("newest", lambda step: step | {"newest": 1}),
    ("final", lambda step: step | {"final": -1}),
    ("keys", lambda step: step | {"makers": {"epoch": 1, "keys": [f"{number:064x}" for number in range(1, 10)]}}),
    ("epoch", lambda step: step | {"makers": {"keys": []}}),
]


def test_a_bad_step_is_refused_by_name_and_changes_nothing(node, wallet):
    before, sale = standing(node), wallet.pay(SHOP)
    for name, spoil in BAD_STEPS:
        answer = node.post_step(spoil(node.step(2, [sale])))
        assert refusal(answer) == (400, "bad-request") and name in answer.body["detail"] + answer.body["field"], name
    assert (standing(node), balance(node, wallet), node.state(sale), story(node, sale)) == (before, FUNDS, None, [])


@pytest.mark.parametrize("member", ["confirmed", "failed"])
@pytest.mark.parametrize("is_listed", [False, True])
def test_a_step_whose_accounts_do_not_show_a_payment_as_spent_is_refused(node, wallet, member, is_listed):
    """Otherwise `best` would offer it again."""
    payments = plant(node, wallet.pay_many(2))
    step = node.step(2, **{member: payments}) | {"accounts": [wallet.account(5, 1)] * is_listed}
    for answer in node.post_step(step), node.put_snapshot(step):
        assert refusal(answer) == (400, "bad-request") and "accounts" in answer.body["detail"] + answer.body["field"]
    assert (node.chain()["height"], set(map(node.state, payments))) == (1, {"seen"})
    node.take_block(2, **{member: payments})
    assert node.get("/v1/pool/best?max_bytes=9999")["entries"] == []


@pytest.mark.parametrize("is_held", [False, True])
def test_a_payment_that_failed_is_replaced_and_no_shop_hears_that_it_is_confirmed(node, wallet, is_held):
    sale = wallet.pay(SHOP)
    plant(node, [sale] * is_held)
    node.take_block(2, failed=[sale])
    for _ in range(2):
        assert node.state(sale) == "replaced" and "confirmed" not in story(node, sale)
        assert not is_held or story(node, sale) == ["seen", "replaced"]
        node.kill(), node.start()
    node.take_block(2, [sale], hash=OTHER)
    assert (node.state(sale), story(node, sale)[-1]) == ("confirmed", "confirmed")


def test_a_chain_may_drop_its_newest_block_and_add_none(node, wallet):
    [sale] = plant(node, [wallet.pay(SHOP)])
    first = node.chain()["recent"][-1]
    node.take_block(2, [sale])
    step = node.step(2) | {"keep": first, "accounts": [wallet.account(FUNDS)]}
    assert node.post_step(step).body["hash"] == first["hash"]
    assert (node.state(sale), story(node, sale)) == ("seen", ["seen", "confirmed", "unsettled"])
    node.post_step(node.step(1) | {"keep": {"height": 0, "hash": ZEROS}, "accounts": [wallet.account(0)]})
    assert (node.chain()["height"], node.chain()["hash"], balance(node, wallet)) == (0, ZEROS, 0)


def test_each_block_of_a_step_has_its_own_sales_and_only_skipped_blocks_are_a_gap(node, wallet):
    sales = wallet.pay_many(3, payee=SHOP)
    step = node.step(4, sales, since=1)
    for block, sale in zip(step["blocks"], sales, strict=True):
        block["transactions"] = [sale.hex()]
    assert node.post_step(step).status == 200
    told = [(it["id"], it["height"], it["hash"]) for it in events(node) if it["type"] == "confirmed"]
    assert told == [(tx_id(sale), it["height"], it["hash"]) for it, sale in zip(step["blocks"], sales)]
    assert [node.get(f"/v1/transactions/{tx_id(sale)}")["height"] for sale in sales] == [2, 3, 4]
    assert gaps(node) == []
    node.take_block(9, since=5)
    node.kill()
    node.start().take_block(10)
    assert gaps(node) == ["skipped-blocks"]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_payment_that_only_a_block_brought_shows_everywhere_and_is_relayed_if_that_is_dropped(
        network, wallet, restarts):
    node, sale = network.public(flags=[*CHAIN, "--public-api", "127.0.0.1:0"]), wallet.pay(SHOP)
    following(node)
    peer = network.home(node, flags=CHAIN).wait_ready()
    for each in node, peer:
        each.take_block(1, accounts=[wallet.account(FUNDS)])
    peer.pause()
    node.take_block(2, [sale])
    assert (story(node, sale), gaps(node), node.status()["missed_payments"]) == (["seen", "confirmed"], [], 0)

    def at_the_gateway():
        address = (node.data / "public-api.address").read_text().strip()
        with closing(connect(address)) as link, link.makefile("rb") as answer:
            link.sendall(f"GET /v1/payments?payee_prefix={SHOP.hex()} HTTP/1.0\r\n\r\n".encode())
            return answer.read()

    wait_for(lambda: sale.hex().encode() in at_the_gateway(), "the gateway to show it")
    peer.kill()
    if restarts:
        node.kill(), node.start()
    node.take_block(2, hash=OTHER)
    peer.start().take_block(2, hash=OTHER)
    peer.wait_holds([sale])
    assert story(node, sale) == ["seen", "confirmed", "unsettled"]


def test_a_sale_that_expired_before_its_block_came_is_shown_and_is_no_gap(node, wallet):
    sale = wallet.pay(SHOP, minutes=-30)
    node.take_block(2, [sale], time=node.wall_seconds() - 40 * 60, catching_up=True)
    node.take_block(3)
    assert (story(node, sale), gaps(node)) == (["seen", "confirmed"], [])


def test_blocks_of_yesterday_make_no_valid_payment_a_bad_one(network, wallet):
    node, payment = network.public(flags=CHAIN), wallet.pay()
    for height in range(1, 8):
        node.take_block(height, accounts=[wallet.account(FUNDS)], time=node.wall_seconds() - 86_400 + height)
        assert node.submit(payment).body.get("code") in (None, "ledger-behind")
    for height in range(8, 13):
        node.take_block(height)
    node.accept([payment])


def test_a_ledger_below_those_of_its_peers_is_not_current_whatever_its_chain_says(network, wallet):
    hubs = [network.public(flags=CHAIN) for _ in range(3)]
    node = network.home(*hubs, flags=CHAIN)
    for each in *hubs, node:
        each.wait_watching(1)
    hubs[0].take_block(50, accounts=[wallet.account(FUNDS)], since=1)

    def is_current():
        node.beat()
        return node.status()["chain"]["current"]

    with pytest.raises(AssertionError, match="waited"):
        wait_for(lambda: not is_current(), "one peer to have a say", 14)
    hubs[1].take_block(50, accounts=[wallet.account(FUNDS)], since=1)
    wait_for(lambda: not is_current(), "the ledger to count as old")
    assert (node.status()["watching"], node.submit(wallet.pay()).body["code"]) == (False, "ledger-behind")
    node.wait_watching(50, accounts=[wallet.account(FUNDS)], since=1).accept([wallet.pay(nonce=0)])


def test_the_status_shows_that_two_nodes_are_on_different_forks(pair):
    for node, name in zip(pair, "ab"):
        node.take_block(1, hash=name * 64)
    assert [node.status()["chain"]["hash"] for node in pair] == ["a" * 64, "b" * 64]


def refused_at_its_head(length, more=""):
    def post(node):
        with closing(connect(node.api)) as link:
            link.sendall(head_of_post(node, length, more))
            assert link.recv(10) == b"HTTP/1.1 4"
    return post


def broken_off(request):
    def post(node):
        with closing(connect(node.api)) as link:
            link.sendall(head_of_post(node, 100, request=request) + b"{")
    return post


FAILURES = {
    "member": lambda node: node.offer_block(2, tiem=5),
    "unknown-parent": lambda node: node.offer_block(3, parent=OTHER),
    "json": lambda node: node.request("POST", "/v1/chain", "{", node.chain_header()),
    "query": lambda node: node.request("POST", "/v1/chain?height=2", "{}", node.chain_header()),
    "snapshot": lambda node: node.request("PUT", "/v1/chain/snapshot", "{}\n", node.chain_header()),
    "too-large": refused_at_its_head(1 << 30),
    "header": refused_at_its_head(2, "Content-Encoding: gzip\r\n"),
    "broken-off": broken_off("POST /v1/chain"),
    "broken-off snapshot": broken_off("PUT /v1/chain/snapshot"),
    "not the newest": lambda node: node.beat(newest=False),
}


@pytest.mark.parametrize("fail", FAILURES.values(), ids=FAILURES)
def test_a_post_that_is_not_taken_leaves_the_node_behind_until_one_is(network, fail):
    _, node = network.watching_pair()
    fail(node)
    wait_for(lambda: not node.status()["watching"], "the node to stop watching", 5)
    assert node.submit(Wallet().pay()).body["code"] == "ledger-behind"
    assert node.wait_watching(2).submit(Wallet().pay()).body["code"] == "unfunded"


def test_a_strangers_post_and_the_chains_reading_leave_the_ledger_current(network):
    _, node = network.watching_pair()
    for headers in {}, node.api_header():
        assert node.request("POST", "/v1/chain", "{", headers).status == 401
    node.chain()
    assert node.submit(Wallet().pay()).body["code"] == "unfunded"


def test_a_post_that_stalls_half_sent_ends_watching_until_it_is_taken(network):
    _, node = network.watching_pair()
    body = json.dumps(node.step(2)).ljust(100_000).encode()
    with closing(connect(node.api)) as link:
        link.sendall(head_of_post(node, len(body)) + body[:10])
        wait_for(lambda: not node.status()["watching"], "the node to stop watching", seconds=30)
        link.sendall(body[10:])
        assert link.recv(12) == b"HTTP/1.1 200"
    wait_for(lambda: node.status()["watching"], "the node to watch again")


def test_the_old_request_is_gone(lone):
    assert lone.request("POST", "/v1/chain/blocks", '{"height": 1}', lone.chain_header()).status in (401, 404)
    assert lone.chain()["height"] == 0
