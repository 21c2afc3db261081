"""Watches and `from_height`, on real nodes."""

import json
import time

import pytest

from nodes import ROOT, wait_for
from old_folders import clock_at
from pages import follow
from payments import tx_id
from raw_peer import plant

ONE, TWO, THREE = (bytes([number]) * 32 for number in (1, 2, 3))
WATCH = "/v1/watches/orders"


def change(node, watch=WATCH, fresh=False, **lists):
    body = json.dumps({name: [key.hex() for key in keys] for name, keys in lists.items()} | {"fresh": fresh})
    assert node.request("POST", f"{watch}/keys", body).status == 204


def read(node, query="", limit=1000, watch=WATCH):
    """All events, and the cursor after them."""
    events = []
    while (page := node.get(f"{watch}/events?limit={limit}&{query}"))["events"]:
        events, query = events + page["events"], f"after={page['next_after']}"
    return events, page["next_after"]


def hears(node, query, *expected, **options):
    """Each is a type or a gap's reason, perhaps with a payment."""
    events, cursor = read(node, query, **options)
    heard = [(event.get("reason", event["type"]), event.get("id"), event.get("payee")) for event in events]
    assert heard == [
        (it, None, None) if isinstance(it, str) else (it[0], tx_id(it[1]), it[1][37:69].hex()) for it in expected
    ]
    return f"after={cursor}"


def block(node, name, parent, *confirmed, **more):
    """A name is a branch's letter and a height."""
    node.take_block(int(name[1:]), confirmed, hash=name.zfill(64), parent=parent.zfill(64), **more)


def test_the_guide_prints_what_its_page_shows(tmp_path):
    follow(ROOT / "docs/shops-and-wallets/many-keys.md", tmp_path)


def test_keys_come_and_go_through_kills_and_a_seen_sale_is_followed_to_its_end(lone, wallet):
    change(lone, add=[ONE, TWO])
    first, second, before_its_key = plant(lone, [wallet.pay(key) for key in (ONE, TWO, THREE)])
    place = hears(lone, "", "start", ("seen", first), ("seen", second))
    change(lone, add=[THREE, TWO], remove=[ONE])
    lone.kill()
    lone.start()
    place = hears(lone, place, ("seen", before_its_key))
    plant(lone, [wallet.pay(ONE)])
    lone.take_block(1, [first])
    hears(lone, place, ("confirmed", first))


def test_a_key_in_two_watches_and_a_stream_of_its_own_is_reported_whole_to_each(lone, wallet):
    change(lone, add=[ONE])
    [paid] = plant(lone, [wallet.pay(ONE)])
    lone.take_block(1, [paid])
    place = hears(lone, "", "start", ("seen", paid), ("confirmed", paid))
    change(lone, "/v1/watches/other", add=[ONE])
    hears(lone, "", "start", ("seen", paid), ("confirmed", paid), watch="/v1/watches/other")
    own = wait_for(lambda: lone.get(f"/v1/events?payee={ONE.hex()}")["events"][2:], "the key's own events")
    assert [(event["type"], "payee" in event) for event in own] == [("confirmed", False)]
    hears(lone, place)
    assert lone.get(f"/v1/transactions/{tx_id(paid)}")["height"] == 1


def test_deleting_a_watch_ends_its_stream_and_a_new_one_of_that_name_has_nothing_of_it(lone, wallet):
    change(lone, add=[ONE])
    place = hears(lone, "", "start")
    with lone.connection() as connection:
        connection.request("GET", f"{WATCH}/events?from_height=0", headers={"Accept": "text/event-stream"})
        stream = connection.getresponse()
        [paid] = plant(lone, [wallet.pay(ONE)])
        assert json.loads(next(line for line in stream if line.startswith(b"data:"))[5:])["id"] == tx_id(paid)
        assert lone.request("DELETE", WATCH).status == 204
        assert b"data:" not in stream.read()
    lone.kill()
    lone.start()
    assert [lone.request(*it).status for it in (("DELETE", WATCH), ("GET", f"{WATCH}/events"))] == [404, 404]
    change(lone)
    lone.take_block(1, [paid, *plant(lone, [wallet.pay(ONE)])])
    hears(lone, place, "unknown-cursor", "start")


def test_a_bad_request_is_refused_by_name_and_begins_no_watch(lone):
    key = ONE.hex()
    for method, path, body, status, field in [
        ("POST", "orders/keys", {"add": [key, "00"]}, 400, "add[1]"),
        ("POST", "orders/keys", {"remove": key}, 400, "remove"),
        ("POST", "orders/keys", {"ad": [key]}, 400, "ad"),
        ("POST", "orders/keys", {"add": [key], "fresh": 1}, 400, "fresh"),
        ("POST", "orders/keys", [key], 400, "add"),
        ("POST", "orders/keys", {"add": [key], "remove": [key]}, 400, "remove"),
        ("POST", "orders/keys", {"add": [f"{it:064}" for it in range(10_000)], "remove": [key]}, 413, "add"),
        ("POST", "orders/keys", {"add": [key] * 10_001}, 413, "add"),
        ("POST", "my%20orders/keys", {}, 400, "name"),
        ("POST", "x" * 65 + "/keys", {}, 400, "name"),
        ("DELETE", "orders", {"remove": [key]}, 400, "body"),
        ("GET", "orders/events?from_height=-1", None, 400, "from_height"),
        ("GET", "orders/events?after=7", None, 400, "after"),
    ]:
        answer = lone.request(method, f"/v1/watches/{path}", None if body is None else json.dumps(body, indent=4))
        assert (answer.status, answer.body["field"]) == (status, field)
    lone.stop()
    assert [*lone.data.glob("events-*"), *lone.data.glob("ledger-tables")] == []


@pytest.mark.parametrize("limit", [1, 1000])
def test_a_height_gives_what_is_open_or_was_settled_above_it_and_whatever_a_fork_reopens(lone, wallet, limit):
    change(lone, add=[ONE, TWO])
    waiting, early, late = plant(lone, [wallet.pay(ONE, nonce=9), wallet.pay(ONE), wallet.pay(TWO)])
    block(lone, "a1", "0")
    block(lone, "a2", "a1", early)
    read(lone)
    block(lone, "a3", "a2", late)
    above_two = ("seen", waiting), ("seen", late), ("confirmed", late)
    hears(lone, "from_height=2&after=0123abcd-3", "start", *above_two, limit=limit)
    hears(lone, "from_height=99", ("seen", waiting), limit=limit)
    place = hears(lone, "from_height=2", *above_two, limit=limit)
    lone.kill()
    lone.start()
    block(lone, "b3", "a2", late, waiting)
    moved = ("unsettled", late), ("confirmed", late)
    place = hears(lone, f"from_height=2&{place}", *moved, ("confirmed", waiting), limit=limit)
    block(lone, "c2", "a1")
    events, _ = read(lone, place, limit)
    assert [it["type"] for it in events if it["id"] == tx_id(early)] == ["seen", "confirmed", "unsettled"]
    assert [it["type"] for it in events if it["id"] != tx_id(early)] == ["unsettled"] * 2


def test_a_sale_that_one_reorganisation_moves_to_a_higher_block_is_found_from_between_the_two(lone, wallet):
    change(lone, add=[ONE])
    [paid] = plant(lone, [wallet.pay(ONE)])
    block(lone, "a1", "0")
    block(lone, "a2", "a1", paid)
    read(lone)
    block(lone, "b3", "a1", paid, since=0)
    assert [event.get("height") for event in read(lone, "from_height=2")[0]] == [None, 2, None, 3]


def test_a_height_before_the_watch_or_an_incomplete_snapshot_begins_with_a_gap(lone, wallet):
    [waiting] = plant(lone, [wallet.pay(ONE)])
    lone.take_block(1)
    change(lone, add=[ONE])
    hears(lone, "from_height=0", "late-watch", ("seen", waiting))
    hears(lone, "from_height=1", ("seen", waiting))
    lone.take_block(9, since=5)
    hears(lone, "from_height=1", "skipped-blocks", ("seen", waiting), "skipped-blocks")
    assert read(lone, "from_height=0")[0][0].items() >= {"reason": "late-watch", "height": 6}.items()
    hears(lone, "from_height=9", ("seen", waiting))


@pytest.fixture
def ageing(network):
    """A node with a watch, and a function that lets a payment of six minutes expire there by block 4."""
    clock, now = network.folder / "clock", int(time.time())
    node = network.public(env=clock_at(clock, now))
    change(node)

    def expire(payment):
        clock_at(clock, now + 600)
        for height in 2, 3, 4:
            node.take_block(height, time=now + 600)
        wait_for(lambda: "hex" not in node.request("GET", f"/v1/transactions/{tx_id(payment)}").body, "the expiry")

    return node, expire


@pytest.fixture(params=["runs on", "restarts"])
def perhaps_restart(request):
    return lambda node: request.param == "restarts" and (node.stop(), node.start())


def test_a_late_key_is_a_gap_only_once_a_payment_that_was_confirmed_above_the_height_has_expired(
    ageing, wallet, perhaps_restart
):
    node, expire = ageing
    found, lost = plant(node, [wallet.pay(ONE, minutes=6), wallet.pay(TWO, minutes=6)])
    node.take_block(1, [found, lost])
    perhaps_restart(node)
    change(node, add=[ONE])
    hears(node, "from_height=0", ("seen", found), ("confirmed", found))
    expire(lost)
    perhaps_restart(node)
    change(node, add=[THREE], fresh=True)
    place = hears(node, "from_height=0", ("seen", found), ("confirmed", found))
    change(node, add=[TWO])
    hears(node, place, "late-key")
    hears(node, "from_height=0", "late-key", ("seen", found), ("confirmed", found), "late-key")
    assert [(it["height"], "seq" in it) for it in read(node, "from_height=1")[0]] == [(1, True)]
    hears(node, "from_height=4")


def test_a_block_that_names_an_expired_payment_brings_it_to_a_watch_that_got_its_key_since(
    ageing, wallet, perhaps_restart
):
    node, expire = ageing
    early = "/v1/watches/early"
    [lost] = plant(node, [wallet.pay(ONE, minutes=6)])
    node.take_block(1)
    change(node, early, add=[TWO])
    hears(node, "", "start", watch=early)
    expire(lost)
    change(node, early, add=[THREE], fresh=True)
    change(node, add=[ONE])
    place = hears(node, "from_height=4")
    node.take_block(5, [lost])
    hears(node, place, ("seen", lost), ("confirmed", lost))
    perhaps_restart(node)
    hears(node, "from_height=4", ("seen", lost), ("confirmed", lost))
    hears(node, "from_height=5")
    hears(node, "from_height=4", watch=early)


def test_a_browser_may_delete_a_watch(network):
    origin = "http://localhost:5173"
    node = network.public(flags=["--allow-origin", origin])
    answer = node.request("OPTIONS", WATCH, headers={"Origin": origin, "Access-Control-Request-Method": "DELETE"})
    assert "DELETE" in answer.headers["Access-Control-Allow-Methods"]
    assert answer.headers["Access-Control-Allow-Origin"] == origin


def test_a_page_of_a_restarted_open_ledger_is_watching_only_once_its_chain_has_spoken(network):
    def is_watching():
        return node.get(f"{WATCH}/events").get("watching")

    node = network.home(network.public())
    change(node)
    wait_for(is_watching, "a page that needs no block")
    node.take_block(1)
    node.stop()
    node.restart()
    wait_for(lambda: node.status()["watching"], "its peer")
    assert not is_watching()
    node.take_block(1)
    wait_for(is_watching, "a page")
