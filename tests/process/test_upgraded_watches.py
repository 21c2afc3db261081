"""Today's node on a folder with watches, which the last release left at a kill (old_watches.py)."""

import json
import shutil

import pytest

from old_folders import CHAIN, after_a_boot, name_of
from old_watches import EARLY_BLOCKS, FOLDER
from payments import Wallet, tx_id
from test_disk_trouble import cut_short
from test_watches import ONE, THREE, TWO, WATCH, change, read

SAID = json.loads((FOLDER / "answers.json").read_text())


@pytest.fixture
def data(network):
    return shutil.copytree(FOLDER / "data", network.folder / "node0")


def start(network):
    return network.public(flags=CHAIN, env=after_a_boot(network.folder / "clock", SAID["clock"]))


def test_every_saved_cursor_and_height_gives_the_events_that_it_gave(network, data):
    node = start(network)
    for _ in range(2):
        assert {query: read(node, query)[0] for query in SAID["answers"]} == SAID["answers"]
        assert node.request("GET", "/v1/watches/ended/events").status == 404
        node.kill(), node.start()


@pytest.mark.parametrize("is_reset", [False, True])
def test_it_follows_the_keys_that_it_had_and_no_other(network, data, is_reset):
    node = start(network)
    if is_reset:
        node.stop(), node.lose_tables(), node.start()
    payers = [Wallet() for _ in range(3)]
    sales = [payer.pay(key) for payer, key in zip(payers, (ONE, TWO, THREE), strict=True)]
    node.take_block(41, sales, [payer.account(1, 1) for payer in payers], snapshot=True, since=40, parent="0" * 64)
    confirmed = [event["id"] for event in read(node)[0] if event["type"] == "confirmed" and event["height"] == 41]
    assert confirmed == [tx_id(sale) for sale in sales[:2]]


@pytest.mark.parametrize("first", [1, 3])
def test_a_new_key_is_late_only_for_a_block_whose_payment_the_node_still_lacks(network, first):
    said = json.loads((EARLY_BLOCKS / "answers.json").read_text())
    shutil.copytree(EARLY_BLOCKS / "data", network.folder / "node0")
    node = network.public(flags=CHAIN, env=after_a_boot(network.folder / "clock", said["clock"]))

    def late_heights_on_adding(key):
        place = read(node)[1]
        change(node, add=[key])
        return [event["height"] for event in read(node, f"after={place}")[0] if event.get("reason") == "late-key"]

    assert late_heights_on_adding(THREE) == [2]
    step = node.step(4, accounts=[said["account"]], snapshot=True, since=first - 1, parent="0" * 64)
    for block in step["blocks"]:
        height = block["height"]
        block |= {"hash": name_of(str(height)), "transactions": said["payments"][height - 2:height - 1]}
    assert node.put_snapshot(step).status == 200
    assert late_heights_on_adding(TWO) == ([] if first == 1 else [2])
    assert sum(event["type"] == "confirmed" for event in read(node)[0]) == (2 if first == 1 else 1)


def test_damaged_events_stop_no_upgrade_and_are_kept_under_other_names(network, data):
    for name in "events-0000000001", "events-spare-0000000001":
        cut_short(data / name)
    node = start(network)
    assert "given up" in node.log.read_text() and (data / "damaged-events-0000000001").exists()
    assert node.request("GET", f"{WATCH}/events").status == 404 and node.chain()["height"] == 40
