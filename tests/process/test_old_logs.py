"""A log that lacks a fork, since it is damaged or older than the ledger, keeps no verdict of the dropped branch."""

import json
import shutil

import pytest

from nodes import ROOT, wait_for
from old_folders import clock_at, name_of, start_on_copy
from raw_peer import plant
from test_proven_answers import CHAIN, SHOP, events, told
from test_watches import block


@pytest.fixture
def paid(network, wallet):
    """A stopped node, whose block 2 has confirmed an own payment, a sale and a second sale."""
    node = network.public(flags=CHAIN)
    block(node, "a1", "0", accounts=[wallet.account(10**6)])
    events(node)
    node.moved, node.own, node.sale = wallet.pay(SHOP), wallet.pay(), wallet.pay(SHOP)
    node.spent = wallet.account(10**6, 1)
    plant(node, [node.own, node.sale, node.moved])
    node.accept([node.own])
    block(node, "a2", "a1", node.moved, node.own, node.sale, accounts=[wallet.account(10**6, 3)])
    wait_for(lambda: told(node, node.moved)[-1] == "confirmed", "the events")
    node.stop()
    return node


def files_of(node, prefix):
    return [path for path in node.data.glob(prefix + "*") if "clock" not in path.name]


def put_back(node, prefix, backup):
    for path in files_of(node, prefix):
        path.unlink()
    for path in backup.glob(prefix + "*"):
        shutil.copy(path, node.data)


def fork(node):
    block(node.start(), "b2", "a1", node.moved, accounts=[node.spent])
    wait_for(lambda: "unsettled" in told(node, node.sale), "the fork")
    node.stop()


@pytest.mark.parametrize("prefix", ["events-", "outbox-"])
def test_a_log_that_was_copied_before_a_fork_keeps_no_confirmation_that_it_undid(paid, tmp_path, prefix):
    backup = shutil.copytree(paid.data, tmp_path / "backup")
    fork(paid)
    put_back(paid, prefix, backup)
    for _ in range(2):
        paid.start()
        assert [paid.state(each) for each in (paid.own, paid.sale, paid.moved)] == ["seen", "seen", "confirmed"]
        wait_for(lambda: told(paid, paid.moved)[-2:] == ["unsettled", "confirmed"], "the new block")
        assert told(paid, paid.sale).count("unsettled") == 1
        paid.stop()


def test_nor_does_an_outbox_whose_payment_was_confirmed_before_it_reached_the_pool(network, wallet, tmp_path):
    node = network.public(flags=CHAIN)
    block(node, "a1", "0", accounts=[wallet.account(10**6)])
    [own] = node.accept([wallet.pay()])
    block(node, "a2", "a1", own, accounts=[wallet.account(10**6, 1)])
    node.stop()
    backup = shutil.copytree(node.data, tmp_path / "backup")
    block(node.start(), "b2", "a1")
    node.stop()
    put_back(node, "outbox-", backup)
    assert node.start().state(own) == "relaying"


def test_nor_does_an_outbox_whose_confirmations_are_all_from_before_an_upgrade(network, tmp_path):
    """`a106f72f` wrote this folder, and was stopped in order. Its block 2 confirmed its one own payment."""
    old = ROOT / "tests/data/stopped-folder"
    said = json.loads((old / "answers.json").read_text())
    node = start_on_copy(network, old / "data", clock_at(tmp_path / "clock", said["clock"]))
    own = "/v1/transactions/" + said["own confirmed"]
    assert node.get(own)["state"] == "confirmed"
    node.stop()
    backup = shutil.copytree(node.data, tmp_path / "backup")
    node.start().take_block(2, hash=name_of("another"), parent=name_of("first"))
    node.stop(), node.start().stop()
    put_back(node, "outbox-", backup)
    assert node.start().get(own)["state"] in ("seen", "relaying")


def test_a_copy_whose_tables_were_taken_before_a_fork_and_the_rest_after_gives_no_gap(paid, tmp_path):
    backup = shutil.copytree(paid.data / "ledger-tables", tmp_path / "backup")
    fork(paid)
    paid.lose_tables()
    shutil.copytree(backup, paid.data / "ledger-tables")
    fork(paid)
    assert "gap" not in [event["type"] for event in events(paid.start())]
    assert told(paid, paid.moved)[-2:] == ["unsettled", "confirmed"] and told(paid, paid.sale).count("unsettled") == 1


def test_damage_to_both_copies_of_what_a_fork_undid_brings_no_confirmation_back(paid):
    before = set(files_of(paid, "outbox-"))
    fork(paid)
    for path in set(files_of(paid, "outbox-")) - before:
        path.write_bytes(bytes(path.stat().st_size))
    assert paid.start().state(paid.own) != "confirmed"


def test_an_own_sale_is_seen_though_the_outbox_was_lost_after_it_got_out(network, wallet):
    home = network.home(network.public()).wait_ready()
    events(home)
    [sale] = home.accept([wallet.pay(SHOP)])
    wait_for(lambda: home.state(sale) == "seen", "a witness")
    [later] = home.accept([wallet.pay(SHOP)])
    wait_for(lambda: told(home, later), "a later batch of the events' log")
    home.stop()
    for path in home.data.glob("outbox-*"):
        path.unlink()
    assert home.start().wait_ready().state(sale) == "seen"
