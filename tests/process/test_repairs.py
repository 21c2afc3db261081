"""A node starts whatever is damaged, and tells everybody what that has cost: src/store/repairs.hpp."""

import os
import re
import shutil
import threading
import time
from pathlib import Path

import pytest

from nodes import ROOT, wait_for
from old_folders import clock_at, events_of
from payments import ids, tx_id
from raw_peer import plant
from test_disk_trouble import FIRST_SEGMENT, cut_short, flip_a_bit, troubled
from test_watches import WATCH, block, change, read

CHAIN = ["--ledger", "chain", "--block-timeout", 600]
SHOP = bytes([7]) * 32
KEYS = "events-0000000000"  # the second copy of those that are followed


def refusal(answer):
    return answer.status, answer.body["code"]


@pytest.fixture
def shop(network, wallet, tmp_path):
    """A stopped node with six confirmed sales, and an own payment that has not got out."""
    node = network.public(flags=CHAIN, env=troubled(tmp_path, "none"))
    change(node, add=[SHOP])
    node.cursor = node.get(f"/v1/events?payee={SHOP.hex()}")["next_after"]
    block(node, "a1", "0", accounts=[wallet.account(10**6)])
    node.sales = plant(node, wallet.pay_many(6, payee=SHOP))
    for nonce, sale in enumerate(node.sales, 1):
        block(node, f"a{nonce + 1}", f"a{nonce}", sale, accounts=[wallet.account(10**6, nonce)])
    wait_for(lambda: sum(event["type"] == "confirmed" for event in read(node)[0]) == 6, "the events")
    node.events, node.own = read(node)[0], node.accept([wallet.pay()])
    node.stop()
    return node


def damage_the_ledger(node, damage):
    for path in (node.data / "ledger-tables").iterdir():
        if path.suffix in (".log", ".sst") and path.stat().st_size:
            damage(path)


def spoil_a_sector(path):
    os.utime(path, (0, 0))
    (path.parents[1] / "disk.unreadable").write_text(path.name)


@pytest.mark.parametrize("damage", [cut_short, Path.unlink, spoil_a_sector])
def test_a_damaged_copy_of_the_followed_keys_costs_nothing_and_is_made_again(shop, wallet, damage):
    damage(shop.data / KEYS)
    assert read(shop.start())[0] == shop.events
    shop.stop()
    shop.lose_tables()
    sale = wallet.pay(SHOP)
    block(shop.start(), "a7", "0", sale, accounts=[wallet.account(10**6, 8)], snapshot=True, since=0)
    wait_for(lambda: tx_id(sale) in [event.get("id") for event in read(shop)[0]], "the sale")


def test_a_watch_keeps_its_newest_keys_though_the_tables_are_put_back_to_an_older_copy(lone, wallet, tmp_path):
    change(lone, add=[bytes([1]) * 32])
    cursor = read(lone)[1]
    lone.stop()
    backup = shutil.copytree(lone.data / "ledger-tables", tmp_path / "backup")
    change(lone.start(), add=[SHOP])
    lone.stop()
    lone.lose_tables()
    shutil.copytree(backup, lone.data / "ledger-tables")
    lone.start().take_block(1, sales := plant(lone, [wallet.pay(SHOP)]))
    assert tx_id(sales[0]) in [event.get("id") for event in read(lone, f"after={cursor}")[0]]


def test_a_backup_that_is_unpacked_over_newer_events_is_a_gap(lone, wallet, tmp_path):
    change(lone, add=[bytes([1]) * 32])
    cursor = lone.get(f"/v1/events?payee={SHOP.hex()}")["next_after"]
    backup = shutil.copytree(lone.data, tmp_path / "backup", ignore=shutil.ignore_patterns("*.new"))
    for _ in range(2):
        change(lone, add=[SHOP])
        plant(lone, [wallet.pay(SHOP)])
        read(lone)
        lone.stop(), lone.start()
    place = read(lone)[1]
    lone.stop()
    shutil.copytree(backup, lone.data, dirs_exist_ok=True)
    assert read(lone.start(), f"after={place}")[0][0]["reason"] == "unknown-cursor"
    assert lone.get(f"/v1/events?payee={SHOP.hex()}&after={cursor}")["events"][0]["reason"] == "unknown-cursor"


def test_the_guides_way_to_make_a_node_forget_its_watches_works(lone):
    advice = re.search("To make a node forget them all.*", (ROOT / "docs/shops.md").read_text())[0]
    change(lone, add=[SHOP])
    lone.stop()
    for prefix in re.findall("`(.*?)`", advice):
        for path in lone.data.glob(f"{prefix}[0-9]*"):
            path.unlink()
    assert lone.start().request("GET", f"{WATCH}/events").status == 404
    change(lone, add=[SHOP])
    assert [event["type"] for event in read(lone)[0]] == ["start"]


def test_an_operators_reset_asks_the_chain_for_a_snapshot(shop):
    shop.lose_tables()
    assert (shop.start().chain()["height"], shop.chain()["needs_snapshot"]) == (0, True)


@pytest.mark.parametrize("damage", [flip_a_bit, cut_short, Path.unlink])
def test_no_damage_to_a_file_of_the_ledger_is_silent(shop, wallet, tmp_path, damage):
    """Each file in turn. The node then has every answer that it had, or asks for a snapshot."""
    whole = shutil.copytree(shop.data, tmp_path / "whole")
    for file in (file for file in (whole / "ledger-tables").iterdir() if file.stat().st_size):
        shutil.rmtree(shop.data)
        shutil.copytree(whole, shop.data)
        damage(shop.data / "ledger-tables" / file.name)
        account = shop.start().get("/v1/accounts/" + wallet.account(0)["key"])
        states, head = set(map(shop.state, shop.sales)), shop.chain()
        assert head["needs_snapshot"] or (head["height"], account["next_nonce"], states) == (7, 6, {"confirmed"}), file
        shop.stop()


@pytest.mark.parametrize("damage", [flip_a_bit, cut_short, Path.unlink])
def test_a_damaged_ledger_is_reset_and_the_chain_wallets_and_shops_are_told(network, shop, wallet, damage):
    damage_the_ledger(shop, damage)
    assert "The ledger is reset" in shop.start().log.read_text()
    assert "ledger-reset" in [event.get("reason") for event in read(shop)[0]]
    assert refusal(shop.submit(wallet.pay())) == (503, "ledger-behind")
    assert shop.chain()["needs_snapshot"] and shop.chain()["height"] == 0
    assert refusal(shop.post_step(shop.step(8, hash="a8".zfill(64), parent="a7".zfill(64))))[0] == 409

    peer = network.home(shop, flags=CHAIN)
    for node in shop, peer:
        block(node, "a7", "0", *shop.sales, accounts=[wallet.account(10**6, 6)], snapshot=True, since=0)
    assert set(map(shop.state, shop.sales)) == {"confirmed"}
    peer.wait_holds(shop.own)


@pytest.mark.parametrize("damage", [flip_a_bit, cut_short, Path.unlink])
def test_damaged_events_are_given_up_each_reader_is_told_and_every_key_is_still_followed(shop, wallet, damage):
    damage_the_ledger(shop, damage)
    assert "given up" in shop.start().log.read_text() and shop.state(shop.own[0]) == "relaying"
    block(shop, "a7", "0", *shop.sales, accounts=[wallet.account(10**6, 6)], snapshot=True, since=0)
    assert set(map(shop.state, shop.sales)) == {"confirmed"}
    block(shop, "a8", "a7", sale := wallet.pay(SHOP, nonce=6), accounts=[wallet.account(10**6, 7)])
    events = events_of(shop, SHOP.hex(), shop.cursor)
    for told in events, read(shop, f"after={shop.events[-1]['cursor']}")[0]:
        assert [event["reason"] for event in told if "reason" in event] == ["unknown-cursor", "ledger-reset"]
        assert [event["type"] for event in told if event.get("id") == tx_id(sale)] == ["seen", "confirmed"]
    assert read(shop, "from_height=1")[0][0]["type"] == "gap"


@pytest.mark.parametrize("files", ["events-", "pool-segment-"])
def test_a_read_error_that_passes_costs_nothing(shop, tmp_path, files):
    before = shop.start().get("/v1/pool?settled=true")["entries"]
    shop.stop()
    for path in shop.data.glob(f"{files}*"):
        os.utime(path, (0, 0))
    (cue := tmp_path / "disk.unreadable").write_text(files)
    (timer := threading.Timer(0.5, cue.unlink)).start()
    assert read(shop.start())[0] == shop.events and shop.status()["chain"]["height"] == 7
    assert shop.get("/v1/pool?settled=true")["entries"] == before
    timer.join()


def test_a_plain_step_that_may_have_been_made_for_the_lost_ledger_is_refused(shop, wallet):
    damage_the_ledger(shop, cut_short)
    shop.start()
    for since in 0, 7:
        shop.kill(), shop.start()
        assert refusal(shop.post_step(shop.step(9, since=since))) == (409, "needs-snapshot")
    shop.take_block(9, accounts=[wallet.account(10**6, 6)], snapshot=True, since=7)
    shop.accept([wallet.pay()])


def test_a_backup_that_is_unpacked_over_a_newer_ledger_gives_the_answers_of_one_block(shop, wallet, tmp_path):
    backup = shutil.copytree(shop.data, tmp_path / "backup")
    block(shop.start(), "a8", "a7", *shop.own, accounts=[wallet.account(10**6, 7)])
    shop.stop()
    shutil.copytree(backup, shop.data, dirs_exist_ok=True)
    account = shop.start().get("/v1/accounts/" + wallet.account(0)["key"])
    assert (account["height"], account["next_nonce"]) in ((0, 0), (7, 6), (8, 7))
    assert shop.state(shop.own[0]) in (["confirmed"] if account["height"] == 8 else ["relaying", "seen"])


def test_a_backup_that_is_unpacked_over_a_fork_does_not_confirm_a_replaced_sale_again(shop, wallet, tmp_path):
    backup = shutil.copytree(shop.data, tmp_path / "backup")
    rival = wallet.pay(nonce=5)
    block(shop.start(), "b7", "a6", rival, accounts=[wallet.account(10**6, 6)])
    wait_for(lambda: any(event["type"] == "replaced" for event in read(shop)[0]), "the sale to be replaced")
    cursor = read(shop)[0][-1]["cursor"]
    shop.stop(), shop.start(), shop.stop()
    shutil.copytree(backup, shop.data, dirs_exist_ok=True)
    assert shop.start().state(shop.sales[5]) != "confirmed"
    assert [event["type"] for event in read(shop, f"after={cursor}")[0]][:1] == ["gap"]


def test_no_reader_goes_on_across_a_loss_of_entries_and_every_reader_can_start_again(pair, wallet):
    hub, home = pair
    home.wait_holds(payments := plant(hub, wallet.pay_many(20)))
    stale = []
    for lost in [FIRST_SEGMENT], ["pool-manifest", "pool-spare-manifest"]:
        epoch = home.get("/v1/pool?epoch=")["epoch"]
        stale += [f"after={entry['seq']}&epoch={epoch}" for entry in home.pool()]
        home.stop()
        for name in lost:
            cut_short(home.data / name)
        payments += home.start().wait_ready().accept([wallet.pay()])
        home.wait_holds(payments)
        assert {refusal(home.request("GET", f"/v1/pool?{query}")) for query in stale} == {(409, "unknown-cursor")}

        first = home.get("/v1/pool?limit=3&epoch=")
        home.kill()
        rest = home.start().get(f"/v1/pool?after={first['next_after']}&epoch={first['epoch']}")
        assert sorted(entry["id"] for entry in first["entries"] + rest["entries"]) == sorted(ids(payments))


def test_a_page_says_where_to_read_again_in_the_new_numbers(lone, wallet, tmp_path):
    plant(lone, [wallet.pay()])
    lone.stop()
    (lone.data / FIRST_SEGMENT).unlink()
    plant(lone.start(), [wallet.pay(minutes=minutes) for minutes in (55, 10, 55)])
    first = lone.pool()[0]["seq"]
    lone.stop()
    lone.env = clock_at(tmp_path / "clock", int(time.time()) + 30 * 60)
    assert lone.start().get("/v1/pool")["read_again_after"] == first


def test_a_sale_that_the_pool_has_lost_and_got_again_is_seen_once(pair, wallet):
    hub, home = pair
    change(home, add=[SHOP])
    home.wait_holds(sales := plant(hub, wallet.pay_many(4, payee=SHOP)))
    home.take_block(1, sales[:2])
    wait_for(lambda: sum(event["type"] == "confirmed" for event in read(home)[0]) == 2, "the events")
    home.stop()
    (home.data / FIRST_SEGMENT).unlink()
    sales += plant(hub, [wallet.pay(SHOP)])
    home.start()
    wait_for(lambda: len(home.get("/v1/pool?settled=true")["entries"]) == 5, "the pool to be whole")
    told = sorted((event["type"], event.get("id")) for event in read(home)[0][1:])
    assert told == sorted([("seen", tx_id(sale)) for sale in sales] + [("confirmed", tx_id(it)) for it in sales[:2]])
