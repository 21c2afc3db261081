"""A node starts whatever is damaged, and tells everybody what that has cost: src/store/repairs.hpp."""

import os
import re
import shutil
import threading
import time
from pathlib import Path

import pytest

from nodes import ROOT, wait_for
from old_folders import clock_at
from payments import ids, tx_id
from raw_peer import plant
from test_disk_trouble import FIRST_SEGMENT, cut_short, damage_both, flip_a_bit, troubled
from test_watches import WATCH, block, change, read

CHAIN = ["--ledger", "chain", "--block-timeout", 600]
SHOP = bytes([7]) * 32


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


def largest(node, files):
    paths = [path for path in node.data.glob(f"{files}*") if "-spare-" not in path.name]
    return max(paths, key=lambda each: each.stat().st_size)


def spoil_a_sector(path):
    os.utime(path, (0, 0))
    cue = path.parents[1] / "disk.unreadable"
    if "-spare-" not in path.name:
        cue.write_text(path.name)
        return
    cue.write_text(path.name.split("-")[0])
    os.utime(cue, (1, 1))  # so it takes in just the files that were spoilt


@pytest.mark.parametrize("damage", [cut_short, Path.unlink, spoil_a_sector])
def test_a_damaged_file_of_the_ledger_or_the_events_costs_nothing(shop, wallet, damage):
    for files in "ledger-accounts", "ledger-blocks-", "events-":
        damage(path := largest(shop, files))
        assert read(shop.start())[0] == shop.events
        assert set(map(shop.state, shop.sales)) == {"confirmed"} and shop.status()["chain"]["height"] == 7
        assert shop.get("/v1/accounts/" + wallet.account(0)["key"])["next_nonce"] == 6
        shop.stop()
        assert f"{path.name} is damaged" in shop.log.read_text()


def test_a_watch_keeps_the_keys_of_the_newest_file_of_events_though_that_vanishes(lone, wallet):
    change(lone, add=[bytes([1]) * 32])
    cursor = read(lone)[1]
    lone.stop()
    change(lone.start(), add=[SHOP])
    lone.stop()
    max(lone.data.glob("events-[0-9]*")).unlink()
    lone.start().take_block(1, sales := plant(lone, [wallet.pay(SHOP)]))
    assert tx_id(sales[0]) in [event.get("id") for event in read(lone, f"after={cursor}")[0]]
    assert "is damaged" in lone.log.read_text()


def test_the_log_and_a_metric_show_that_the_spares_are_gone(network, tmp_path):
    node = network.public(env=troubled(tmp_path, "ledger-spare"))
    node.take_block(1)
    assert "\nlarkspur_disk_spare_bytes 0\n" not in node.get("/metrics")
    (tmp_path / "disk.full").touch()
    node.take_block(2)
    assert "\nlarkspur_disk_spare_bytes 0\n" in node.get("/metrics")
    wait_for(lambda: "no room for spare files" in node.log.read_text(), "the warning")


def test_a_backup_that_is_unpacked_over_newer_events_is_a_gap(lone, wallet, tmp_path):
    change(lone, add=[bytes([1]) * 32])
    cursor = lone.get(f"/v1/events?payee={SHOP.hex()}")["next_after"]
    backup = shutil.copytree(lone.data, tmp_path / "backup", ignore=shutil.ignore_patterns("*.new"))
    for _ in range(2):
        change(lone, add=[SHOP])
        plant(lone, [wallet.pay(SHOP)])
        read(lone)
        lone.stop(), lone.start()
    lone.stop()
    shutil.copytree(backup, lone.data, dirs_exist_ok=True)
    assert lone.start().request("GET", f"{WATCH}/events").status == 404
    assert lone.get(f"/v1/events?payee={SHOP.hex()}&after={cursor}")["events"][0]["reason"] == "unknown-cursor"


def test_the_guides_way_to_make_a_node_forget_its_watches_works(lone):
    advice = re.search("To make a node forget them all.*", (ROOT / "docs/shops.md").read_text())[0]
    change(lone, add=[SHOP])
    lone.stop()
    for prefix in re.findall("`(.*?)`", advice):
        for path in lone.data.glob(f"{prefix}[0-9]*"):
            path.unlink()
    assert lone.start().request("GET", f"{WATCH}/events").status == 404


def test_a_missing_file_of_events_and_an_empty_one_after_it_stop_no_start(lone):
    for number in range(3):
        change(lone, add=[bytes([number]) * 32])
        lone.stop(), lone.start()
    lone.stop()
    missing, empty = sorted(lone.data.glob("events-[0-9]*"))[-2:]
    damage_both(Path.unlink, missing)
    damage_both(lambda path: path.write_bytes(b""), empty)
    assert "events and watches are given up" in lone.start().log.read_text()


def test_no_spare_undoes_an_operators_reset(shop):
    for path in shop.data / "ledger-accounts", *shop.data.glob("ledger-blocks-*"):
        path.unlink()
    assert shop.start().status()["chain"]["height"] == 0 and not list(shop.data.glob("ledger-*"))


def test_one_damaged_byte_in_a_file_and_its_spare_costs_nothing(shop):
    for files in "ledger-accounts", "ledger-blocks-", "events-":
        damage_both(flip_a_bit, path := largest(shop, files))
        assert read(shop.start())[0] == shop.events
        assert set(map(shop.state, shop.sales)) == {"confirmed"} and shop.status()["chain"]["height"] == 7
        shop.stop()
        assert f"{path.name} is damaged" in shop.log.read_text()


@pytest.mark.parametrize("damage", [cut_short, Path.unlink, spoil_a_sector])
@pytest.mark.parametrize("files", ["ledger-accounts", "ledger-blocks-"])
def test_a_ledger_beyond_repair_is_reset_and_the_chain_wallets_and_shops_are_told(network, shop, wallet, files, damage):
    damage_both(damage, largest(shop, files))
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


@pytest.mark.parametrize("damage", [cut_short, spoil_a_sector])
def test_events_beyond_repair_are_given_up_and_each_reader_is_told(shop, damage):
    damage_both(damage, largest(shop, "events-"))
    assert "events and watches are given up" in shop.start().log.read_text()
    assert set(map(shop.state, shop.sales)) == {"confirmed"} and shop.state(shop.own[0]) == "relaying"
    assert shop.get(f"/v1/events?payee={SHOP.hex()}&after={shop.cursor}")["events"][0]["reason"] == "unknown-cursor"
    assert shop.request("GET", f"{WATCH}/events").status == 404
    change(shop, add=[SHOP])
    assert read(shop, f"after={shop.events[-1]['cursor']}")[0][0]["reason"] == "unknown-cursor"
    assert read(shop, "from_height=1")[0][0]["reason"] == "late-watch"


@pytest.mark.parametrize("files", ["ledger-", "events-", "pool-segment-"])
def test_a_read_error_that_passes_costs_nothing(shop, tmp_path, files):
    before = shop.start().get("/v1/pool?settled=true")["entries"]
    shop.stop()
    for path in shop.data.glob(f"{files}*"):
        os.utime(path, (0, 0))
    (cue := tmp_path / "disk.unreadable").write_text(files)
    threading.Timer(0.5, cue.unlink).start()
    assert read(shop.start())[0] == shop.events and shop.status()["chain"]["height"] == 7
    assert shop.get("/v1/pool?settled=true")["entries"] == before


def test_files_that_are_given_up_are_kept_under_other_names(shop):
    for files in "ledger-", "events-":
        damage_both(cut_short, largest(shop, files))
    paths = [*shop.data.glob("ledger-*"), *shop.data.glob("events-*")]
    before = {f"damaged-{path.name}": path.read_bytes() for path in paths if "-spare-" not in path.name}
    assert {path.name: path.read_bytes() for path in shop.start().data.glob("damaged-*")} == before


def test_a_plain_step_that_may_have_been_made_for_the_lost_ledger_is_refused(shop, wallet):
    damage_both(cut_short, shop.data / "ledger-accounts")
    shop.start()
    for since in 0, 7:
        shop.kill(), shop.start()
        assert refusal(shop.post_step(shop.step(9, since=since))) == (409, "needs-snapshot")
    shop.take_block(9, accounts=[wallet.account(10**6, 6)], snapshot=True, since=7)
    shop.accept([wallet.pay()])


def test_accounts_that_were_copied_later_than_the_blocks_are_damage(shop, wallet, tmp_path):
    backup = shutil.copytree(shop.data, tmp_path / "backup", ignore=shutil.ignore_patterns("*-accounts"))
    block(shop.start(), "a8", "a7", *shop.own, accounts=[wallet.account(10**6, 7)])
    shop.stop()
    shutil.copytree(backup, shop.data, dirs_exist_ok=True)
    assert shop.start().status()["chain"]["height"] == 0 and shop.state(shop.own[0]) != "replaced"


def test_no_spare_joins_a_backup_of_an_older_format(shop, tmp_path):
    backup = shutil.copytree(shop.data, tmp_path / "backup", ignore=shutil.ignore_patterns("ledger-spare-*"))
    (backup / "format").write_text("larkspur data, format 4, network test\n")
    block(shop.start(), "a8", "a7")
    shop.stop()
    shutil.copytree(backup, shop.data, dirs_exist_ok=True)
    assert shop.start().status()["chain"]["height"] == 7


def test_no_reader_goes_on_across_a_loss_of_entries_and_every_reader_can_start_again(pair, wallet):
    hub, home = pair
    home.wait_holds(payments := plant(hub, wallet.pay_many(20)))
    stale = []
    segments = [FIRST_SEGMENT, FIRST_SEGMENT.replace("pool-", "pool-spare-")]
    for lost in segments, ["pool-manifest", "pool-spare-manifest"]:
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
    damage_both(Path.unlink, lone.data / FIRST_SEGMENT)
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
    damage_both(Path.unlink, home.data / FIRST_SEGMENT)
    sales += plant(hub, [wallet.pay(SHOP)])
    home.start()
    wait_for(lambda: len(home.get("/v1/pool?settled=true")["entries"]) == 5, "the pool to be whole")
    told = sorted((event["type"], event.get("id")) for event in read(home)[0][1:])
    assert told == sorted([("seen", tx_id(sale)) for sale in sales] + [("confirmed", tx_id(it)) for it in sales[:2]])
