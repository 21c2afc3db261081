"""Real makers and a shop's node. For a longer record: PLEDGE_SEEDS=1..20 PLEDGE_SECONDS=120 pytest -s -k faults"""

import json
import os
import shutil
import time
from contextlib import closing

import pytest

from makers_chain import BLOCK_BYTES, MakersChain
from nodes import OCTETS, wait_for
from payments import Wallet, tx_id
from pledge_recorder import FLAGS, SHOP, Recorder

FIRST_SEED, LAST_SEED = map(int, os.environ.get("PLEDGE_SEEDS", "1..1").split(".."))
SECONDS = int(os.environ.get("PLEDGE_SECONDS", "25"))


class Town:
    def __init__(self, network):
        self.payer, self.hub = Wallet(), network.public(flags=FLAGS)
        self.maker = network.public(self.hub, flags=[*FLAGS, "--make-blocks", BLOCK_BYTES])
        self.shop = network.home(self.hub, flags=FLAGS)
        self.chain = MakersChain({self.payer.account(0)["key"]: 10**6})
        self.chain.start([self.hub, self.maker, self.shop], [self.maker])
        wait_for(lambda: all(node.status()["chain"]["current"] for node in network.nodes), "the first block")

    def close(self):
        self.chain.stop()

    def events(self):
        return [event["type"] for event in self.shop.get(f"/v1/events?payee={SHOP.hex()}")["events"]]

    def lookup(self, sale):
        return self.shop.get(f"/v1/transactions/{tx_id(sale)}")

    def sell(self):
        self.shop.wait_holds(sales := self.hub.accept([self.payer.pay(SHOP)]))
        return sales[0]

    def pledged_sale(self):
        self.events()
        sale = self.sell()
        wait_for(lambda: self.lookup(sale)["pledged"], "the pledge")
        return sale

    def draft(self, node=None, **changes):
        node = node or self.maker
        asked = {"parent": self.chain.tip().hash, "time": int(time.time()), "max_bytes": BLOCK_BYTES} | changes
        return node.request("POST", "/v1/chain/draft", json.dumps(asked), node.chain_header())


@pytest.fixture
def town(network):
    with closing(Town(network)) as made:
        yield made


def test_a_shop_is_told_of_a_pledge_once_and_keeps_it_when_no_sheet_is_left(town):
    sale = town.sell()
    assert (town.lookup(sale)["pledged"], town.lookup(sale)["waiting_for"]) == (False, "no-watch")
    wait_for(lambda: "pledged" in town.events(), "the event")
    assert "waiting_for" not in town.lookup(sale)
    (maker,) = town.shop.status()["makers"]
    assert maker["key"] == town.maker.status()["maker_key"] and maker["sheet_age_ms"] >= 0

    town.shop.kill()
    town.shop.restart()
    wait_for(lambda: town.lookup(sale)["covered_for_ms"], "the count")
    for node in town.maker, town.hub, town.shop:
        node.kill()
    assert town.shop.restart() and town.lookup(sale)["pledged"]
    assert town.events().count("pledged") == 1


def test_a_held_sale_says_that_a_maker_is_absent(town):
    town.pledged_sale()
    town.maker.pause()
    sale = town.sell()
    wait_for(lambda: town.lookup(sale)["waiting_for"] == "absent-maker", "the reason")
    assert (town.lookup(sale)["signed_by"], town.lookup(sale)["covered_for_ms"]) == ([], 0)
    town.maker.resume()
    wait_for(lambda: town.lookup(sale)["pledged"], "the pledge")


def test_a_maker_that_is_killed_keeps_its_key_and_drafts_the_sale_and_not_its_cancellation(town):
    sale, key = town.pledged_sale(), town.maker.status()["maker_key"]
    town.maker.kill()
    for file in town.maker.data.glob("marks-0*"):
        file.write_bytes(file.read_bytes()[:40])
    town.maker.restart()
    town.chain.feeders[town.maker].feed()
    cancellation = town.payer.pay(nonce=0, fee=900)
    assert town.hub.request("POST", "/v1/transactions?replace=true", cancellation, OCTETS).status == 202
    town.maker.wait_holds([cancellation])
    draft = town.draft().body
    assert ([entry["hex"] for entry in draft["entries"]], draft["complete"]) == ([sale.hex()], True)
    assert (town.maker.status()["maker_key"], town.maker.status()["pledged_bytes"]) == (key, len(sale))
    assert "the other has mended it" in town.maker.log.read_text()
    assert town.draft(max_bytes=len(sale) - 1).body["complete"] is False


def test_a_maker_on_a_restored_disk_drafts_nothing_until_it_is_let_in_under_a_new_key(town):
    key = town.maker.status()["maker_key"]
    town.maker.stop()
    backup = shutil.copytree(town.maker.data, town.maker.data.with_suffix(".backup"))
    town.maker.restart()
    town.pledged_sale()
    town.maker.stop()
    shutil.rmtree(town.maker.data)
    backup.rename(town.maker.data)
    town.maker.restart()
    town.chain.feeders[town.maker].feed()
    assert town.draft().body["code"] == "not-a-maker"
    assert town.maker.status()["maker_key"] != key
    assert "takes a new key" in town.maker.log.read_text()

    town.chain.set_key(town.maker, town.maker.status()["maker_key"])
    town.chain.add([])
    town.pledged_sale()


def test_a_draft_is_refused_with_its_reason(town):
    assert town.draft(parent="1" * 64).body["code"] == "stale-parent"
    assert town.draft(town.hub).body["code"] == "not-a-maker"
    assert town.maker.request("GET", "/v1/pool/best?max_bytes=999").body["code"] == "use-draft"
    assert town.maker.request("POST", "/v1/chain/draft", "{}").status == 401
    for field, value in ("parent", "00"), ("time", 1.5), ("time", 2 * 10**12), ("max_bytes", -1), ("height", 1):
        answer = town.draft(**{field: value})
        assert (answer.status, answer.body["field"]) == (400, field)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_no_pledged_sale_is_left_unpaid_through_faults_cheats_and_forks(network, seed):
    with Recorder(network, seed, cheats=100 + 10 * SECONDS) as recorder:
        recorder.run(SECONDS)
    print(recorder.summary())
    assert None not in recorder.unpaid(), recorder.summary()
    assert not recorder.told_twice
