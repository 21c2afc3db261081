"""Both clients' `Watch`, on two real nodes."""

import os
import shutil
import sys
import time

import pytest

from nodes import wait_for
from payments import tx_id
from raw_peer import plant
from test_clients import DRIVERS, Call, installed  # noqa: F401
from test_watches import change, read

DROPPED, FIRST, LATER = (bytes([number]) * 32 for number in (1, 2, 3))


@pytest.fixture(params=["python", "typescript"])
def read_watch(request, installed):  # noqa: F811
    command = [sys.executable, DRIVERS / "read_watch.py"]
    if request.param == "typescript":
        command = ["node", shutil.copy(DRIVERS / "read_watch.mjs", installed / "app")]
    calls = []

    def start(**arguments):
        calls.append(Call(command, os.environ | {"PYTHONPATH": str(installed / "site")}, arguments))
        return calls[-1]

    yield start
    for call in calls:
        call.process.kill()
        call.process.wait()


def test_it_goes_on_at_the_other_node_and_gives_a_wiped_one_its_keys_again(read_watch, network, wallet):
    funds = [wallet.account(10**6)]
    hub, one = network.watching_pair(*funds)
    two = network.home(flags=one.flags).wait_watching(1, accounts=funds)
    old, dropped, after_the_kill, last = (wallet.pay(key) for key in (FIRST, DROPPED, LATER, FIRST))
    keys = [DROPPED.hex(), *(f"{number:064}" for number in range(10_000)), FIRST.hex()]
    reader = read_watch(apis=[one.api, two.api], keys=keys, later=LATER.hex(), last=tx_id(last))

    def seen():
        return [event["id"] for event in reader.having("hex")]

    def wait_for_height(height):
        wait_for(lambda: any(it["place"].split("/")[1] == height for it in reader.having("place")), "its height")

    wait_for_height("0")
    hub.accept([old])
    for node in one, two:
        node.wait_holds([old])
    # The sale makes the reader remove a key. A spare that is a block behind just then would keep it for a while.
    wait_for(lambda: seen() and "place" in reader.lines[-1], "the reader to change its keys")
    for node in hub, one, two:
        node.take_block(2, [old], [wallet.account(10**5, 1)])
        node.take_block(3)
    wait_for_height("2")
    one.kill()
    two.wait_holds(hub.accept([dropped, after_the_kill]))
    wait_for(lambda: tx_id(after_the_kill) in seen(), "the sale")
    assert reader.having("reason") == []

    shutil.rmtree(one.data)
    one.restart().wait_watching(3, [old], [wallet.account(10**5, 1)], since=0)
    two.kill()
    assert wait_for(lambda: reader.having("reason"), "the gap")[0]["reason"] == "late-watch"
    two.restart()
    hub.accept([last])
    reader.result()
    assert seen()[:2] == [tx_id(old), tx_id(after_the_kill)]
    assert tx_id(dropped) not in seen()
    assert {node.request("GET", "/v1/watches/orders/events").status for node in (one, two)} == {404}


@pytest.mark.parametrize("restarts", [False, True])
def test_a_sale_in_one_nodes_gap_is_read_from_the_other_once_that_is_back(read_watch, network, wallet, restarts):
    funds, spent = [wallet.account(10**6)], [wallet.account(10**5, 1)]
    # They are not linked, so the first can't fetch the sale.
    (first_hub, one), (hub, two) = network.watching_pair(*funds), network.watching_pair(*funds)
    change(two, add=[FIRST])
    [sale] = hub.accept([wallet.pay(FIRST)])
    two.wait_holds([sale])
    for node in hub, two:
        node.take_block(2, [sale], spent)
        for height in 3, 4, 5:
            node.take_block(height)
    two.stop()
    for node in first_hub, one:
        node.take_block(5, [], spent, since=4)

    given = {"apis": [one.api, two.api], "keys": [FIRST.hex()], "later": FIRST.hex(), "last": tx_id(sale)}
    reader = read_watch(**given, after="/1/1")
    places = wait_for(lambda: reader.having("place")[3:], "some pages")
    assert ([gap["reason"] for gap in reader.having("reason")], reader.having("hex")) == (["late-watch"], [])
    if restarts:
        reader.process.kill()
        reader = read_watch(**given, after=places[-1]["place"])
    two.restart().wait_watching(5)
    wait_for(lambda: reader.having("hex"), "the sale")


def test_a_large_change_does_not_wait_out_its_long_timeout_at_a_frozen_spare(read_watch, network):
    one, two = network.public(), network.public()
    two.pause()
    reader = read_watch(apis=[one.api, two.api], keys=[f"{number:064}" for number in range(10_000)], later="", last="")
    wait_for(lambda: reader.having("place"), "a page")


def read_until_its_key_is_removed(read_watch, nodes):
    reader = read_watch(apis=[node.api for node in nodes], keys=[FIRST.hex()], later=LATER.hex(), last="")
    wait_for(lambda: reader.having("hex") and "place" in reader.lines[-1], "the removal")
    return reader


def test_a_spare_keeps_a_removed_key_while_its_seen_sale_may_be_on_its_way(read_watch, network, wallet):
    (first_hub, one), (hub, two) = (network.watching_pair(wallet.account(10**6)) for _ in range(2))
    [sale] = plant(first_hub, [wallet.pay(FIRST)])
    read_until_its_key_is_removed(read_watch, [one, two])
    two.wait_holds(plant(hub, [sale]))
    assert tx_id(sale) in [event.get("id") for event in read(two)[0]]


def test_a_spare_drops_a_key_that_was_removed_just_before_a_restart(read_watch, network, wallet):
    hub, one = network.watching_pair(wallet.account(10**6))
    two = network.home(flags=one.flags).wait_watching(1, accounts=[wallet.account(10**6)])
    plant(hub, [wallet.pay(FIRST)])
    reader = read_until_its_key_is_removed(read_watch, [one, two])
    after = reader.having("place")[-1]["place"]
    reader.process.kill()
    reader = read_watch(apis=[one.api, two.api], keys=[LATER.hex()], later=LATER.hex(), last="", after=after)
    wait_for(lambda: len(reader.having("place")) > 3, "it to catch up")
    time.sleep(17)  # a spare keeps it for 15 s on purpose
    unwanted, wanted = plant(hub, [wallet.pay(FIRST), wallet.pay(LATER)])
    wait_for(lambda: tx_id(wanted) in [event.get("id") for event in read(two)[0]], "a later sale")
    assert tx_id(unwanted) not in [event.get("id") for event in read(two)[0]]


def test_what_a_spare_that_was_down_still_reports_of_a_removed_key_is_real(read_watch, network, wallet):
    one, two = network.public(), network.public()
    for node in one, two:
        change(node, add=[DROPPED])
    two.stop()
    change(one, remove=[DROPPED])  # as the last reader did
    two.restart()
    reader = read_watch(apis=[one.api, two.api], keys=[LATER.hex()], later=LATER.hex(), last="")
    wait_for(lambda: len(reader.having("place")) > 3, "it to catch up")
    one.kill()
    unwanted, wanted = plant(two, [wallet.pay(DROPPED), wallet.pay(LATER)])
    wait_for(lambda: tx_id(wanted) in [event["id"] for event in reader.having("hex")], "a later sale")
    assert {event["hex"] for event in reader.having("hex")} <= {unwanted.hex(), wanted.hex()}


@pytest.mark.parametrize("dies_first", [False, True, "and the reader restarts twice"])
def test_a_removed_keys_sale_is_followed_at_a_spare_that_was_down_until_a_restart(
    read_watch, network, wallet, dies_first
):
    """If the first node is gone by then, nobody knows the key any more."""
    hub, one = network.watching_pair(wallet.account(10**6))
    two = network.home(flags=one.flags).wait_watching(1, accounts=[wallet.account(10**6)])
    change(two)
    two.stop()
    [sale] = plant(hub, [wallet.pay(FIRST)])
    reader = read_until_its_key_is_removed(read_watch, [one, two])
    after = reader.having("place")[-1]["place"]
    reader.process.kill()
    if dies_first:
        one.kill()
    two.restart()
    if dies_first == "and the reader restarts twice":
        reader = read_watch(apis=[one.api, two.api], keys=[LATER.hex()], later=LATER.hex(), last="", after=after)
        after = wait_for(lambda: reader.having("place"), "a page")[0]["place"]
        reader.process.kill()
    two.wait_watching(1, accounts=[wallet.account(10**6)]).wait_holds([sale])
    reader = read_watch(apis=[one.api, two.api], keys=[LATER.hex()], later=LATER.hex(), last="", after=after)
    if dies_first:
        assert wait_for(lambda: reader.having("reason"), "the gap")[0]["reason"] == "late-key"
        return
    wait_for(lambda: reader.having("place")[3:], "some pages")
    one.kill()
    two.take_block(2, [sale], [wallet.account(10**5, 1)])
    wait_for(lambda: "confirmed" in [event["type"] for event in reader.having("id")], "the sale's end")
    pages = len(reader.having("place"))
    wait_for(lambda: reader.having("place")[pages + 2:], "the key to be removed again")
    unwanted, wanted = plant(hub, [wallet.pay(FIRST), wallet.pay(LATER)])
    wait_for(lambda: tx_id(wanted) in [event["id"] for event in reader.having("hex")], "a later sale")
    assert tx_id(unwanted) not in [event["id"] for event in reader.having("id")] and not reader.having("reason")


def test_a_restart_at_a_spare_that_has_a_removed_keys_sale_is_no_gap(read_watch, network, wallet):
    hub, one = network.watching_pair(wallet.account(10**6))
    two = network.home(flags=one.flags).wait_watching(1, accounts=[wallet.account(10**6)])
    two.wait_holds(plant(hub, [wallet.pay(FIRST)]))
    reader = read_until_its_key_is_removed(read_watch, [one, two])
    reader.process.kill()
    one.kill()
    after = reader.having("place")[-1]["place"]
    reader = read_watch(apis=[one.api, two.api], keys=[LATER.hex()], later=LATER.hex(), last="", after=after)
    wait_for(lambda: reader.having("hex") and reader.having("place")[5:], "the sale and some pages")
    assert not reader.having("reason")
