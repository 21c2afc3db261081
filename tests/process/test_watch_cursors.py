"""What a watch's page vouches for, and what its cursor shows of a restored node."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from nodes import wait_for
from payments import tx_id
from raw_peer import plant
from test_disk_trouble import troubled
from test_watches import ONE, THREE, TWO, WATCH, block, change, hears, read


def test_a_page_is_caught_up_only_if_no_event_is_left_out_or_waits_for_the_disk(network, wallet, tmp_path):
    node, hangs = network.public(env=troubled(tmp_path, "ledger-")), tmp_path / "disk.hangs"
    change(node, add=[ONE])
    block(node, "a1", "0")
    block(node, "a2", "a1", *plant(node, [wallet.pay(ONE)]))
    read(node)
    page = node.get(f"{WATCH}/events")
    standing = {"caught_up": True, "watching": False, "height": 2, "hash": "a2".zfill(64), "complete_through": 2}
    wait_for(lambda: node.get(f"{WATCH}/events").items() >= standing.items(), "its only peer to have left")
    assert not node.get(f"{WATCH}/events?limit=2")["caught_up"]
    hangs.touch()
    plant(node, [wallet.pay(ONE)])
    stale = node.get(f"{WATCH}/events")
    hangs.unlink()
    assert (stale["events"], stale["caught_up"], "watching" in stale) == (page["events"], False, False)


def test_a_page_is_not_caught_up_while_a_fork_waits_for_the_disk(network, wallet, tmp_path):
    node, hangs = network.public(env=troubled(tmp_path, "ledger-")), tmp_path / "disk.hangs"
    change(node, add=[ONE])
    block(node, "a1", "0")
    block(node, "a2", "a1", wallet.pay(ONE))
    after = read(node)[1]
    hangs.touch()
    with ThreadPoolExecutor() as chain:
        try:
            chain.submit(block, node, "b2", "a1")
            wait_for((tmp_path / "disk.waits").exists, "the fork's sync")
            assert node.request("GET", f"{WATCH}/events?after={after}").body["code"] == "events-pending"
        finally:
            hangs.unlink()
    assert node.get(f"{WATCH}/events?after={after}")["events"][0]["type"] == "unsettled"


def test_a_page_is_complete_through_a_block_whose_sale_the_node_never_had(lone, wallet):
    change(lone, add=[ONE])
    for height, confirmed in enumerate([[], [wallet.pay(ONE)], []], 1):
        lone.take_block(height, confirmed)
    page = lone.get(f"{WATCH}/events?after={read(lone)[1]}")
    assert (page["height"], page["complete_through"]) == (3, 3) and read(lone)[0][-1]["type"] == "confirmed"


def last_id_of_stream(node):
    with node.connection() as connection:
        connection.request("GET", f"{WATCH}/events", headers={"Accept": "text/event-stream"})
        ids = (line[4:].strip().decode() for line in connection.getresponse() if line.startswith((b"id: ", b":")))
        return [next(ids), next(ids)][-1]


@pytest.mark.parametrize("last_cursor", [lambda node: read(node)[1], last_id_of_stream], ids=["page", "stream"])
def test_a_cursor_is_unknown_at_a_backup_that_lacks_a_key_but_not_after_restarts(lone, tmp_path, last_cursor):
    change(lone, add=[ONE])
    change(lone, add=[bytes(32)])
    early = last_cursor(lone)
    lone.pause()
    shutil.copytree(lone.data, tmp_path / "backup")
    lone.resume()
    change(lone, add=[TWO], fresh=True)
    late = last_cursor(lone)
    for keys in {"remove": [TWO]}, {}:
        lone.kill()
        change(lone.start(), **keys)
        hears(lone, f"after={late}")

    lone.stop()
    shutil.rmtree(lone.data)
    shutil.copytree(tmp_path / "backup", lone.data)
    change(lone.start(), add=[THREE], fresh=True)
    hears(lone, f"after={early}")
    hears(lone, f"after={late}", "unknown-cursor", "start")
    assert [(it["type"], "seq" in it) for it in read(lone, f"after={late}&from_height=0")[0]] == [("start", False)]


@pytest.mark.parametrize("events", [f"{WATCH}/events", f"/v1/events?payee={ONE.hex()}"], ids=["watch", "key"])
def test_the_last_confirmed_names_the_block_that_stands(lone, wallet, events):
    def wait_for_blocks(*expected):
        def told():
            return [it.get("hash", it["type"]).lstrip("0") for it in lone.get(events)["events"][2:]]

        wait_for(lambda: told() == list(expected), json.dumps(expected))

    change(lone, add=[ONE])
    lone.get(events)
    [paid] = plant(lone, [wallet.pay(ONE)])
    block(lone, "a1", "0")
    block(lone, "a2", "a1", paid)
    wait_for_blocks("a2")
    block(lone, "b2", "a1", paid)
    wait_for_blocks("a2", "unsettled", "b2")
    lone.kill()
    block(lone.start(), "c9", "a1", paid, since=0)
    wait_for_blocks("a2", "unsettled", "b2", "unsettled", "c9")


def test_a_sale_that_changes_between_two_pages_from_a_height_is_told_once(network, wallet):
    node = network.public()
    change(node, add=[ONE])
    node.take_block(1)
    sales = plant(node, [wallet.pay(ONE) for _ in range(3)])
    wait_for(lambda: len(read(node)[0]) == 4, "the events")
    page = node.get(f"{WATCH}/events?from_height=1&limit=2")
    node.take_block(2, sales)
    wait_for(lambda: len(read(node)[0]) == 7, "the events")
    events = page["events"] + read(node, f"after={page['next_after']}")[0]
    seen = [event["id"] for event in events if event["type"] == "seen"]
    assert sorted(seen) == sorted(map(tx_id, sales))
