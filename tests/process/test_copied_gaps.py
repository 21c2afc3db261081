"""A folder of `da49afda`, whose streams copied each gap. `test_copied_gaps.py THAT_PROGRAM` makes it again."""

import json
import shutil
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from nodes import ROOT, wait_for
from old_folders import CHAIN, SHOPS, clock_at, events_of, network_of, start_on_copy
from payments import Wallet, tx_id
from raw_peer import plant

FOLDER = ROOT / "tests/data/copied-gaps"


def make(network):
    wallet, now, keys = Wallet(), int(time.time()), [key.hex() for key in SHOPS[:2]]
    node = network.public(flags=CHAIN)
    network.home(node, flags=CHAIN).wait_ready()
    node.take_block(1, accounts=[wallet.account(10**6)])
    for key in keys:
        events_of(node, key)
    for height in 2, 3, 4:
        node.take_block(height, [Wallet().pay()])
    wait_for(lambda: len(events_of(node, keys[0])) == 4, "the gaps", 120)
    paid, waiting = plant(node, wallet.pay_many(2, payee=SHOPS[0]))
    node.take_block(5, [paid], [wallet.account(10**5, 1)])
    said = {"clock": now + 60, "waiting": tx_id(waiting), "events": {key: events_of(node, key) for key in keys}}
    node.kill()
    shutil.copytree(node.data, FOLDER / "data", ignore=shutil.ignore_patterns("*.token", "*.address", "lock"))
    (FOLDER / "answers.json").write_text(json.dumps(said) + "\n")


def test_it_opens_with_every_event_and_cursor_and_its_sales_go_on_beside_a_watch(network):
    said = json.loads((FOLDER / "answers.json").read_text())
    node = start_on_copy(network, FOLDER / "data", clock_at(network.folder / "clock", said["clock"]))
    for key, events in said["events"].items():
        for count, cursor in enumerate(["", *(event["cursor"] for event in events)]):
            assert events_of(node, key, cursor) == events[count:]
    key = SHOPS[0].hex()
    assert node.request("POST", "/v1/watches/new/keys", json.dumps({"add": [key]})).status == 204
    [paid] = [bytes.fromhex(it["hex"]) for it in said["events"][key] if "hex" in it and it["id"] != said["waiting"]]
    waiting = node.bodies([said["waiting"]])
    account = {"key": paid[5:37].hex(), "balance": 10**5, "next_nonce": 1}
    node.take_block(5, [paid], [account], since=0, snapshot=True, parent="0" * 64)
    node.take_block(6, waiting)
    news = events_of(node, key, said["events"][key][-1]["cursor"])
    assert [(event["type"], event["id"]) for event in news] == [("confirmed", said["waiting"])]
    watched = node.get("/v1/watches/new/events")["events"]
    assert [event["height"] for event in watched if event["type"] == "confirmed"] == [5, 6]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, closing(network_of(sys.argv[1], Path(scratch))) as old:
        make(old)
