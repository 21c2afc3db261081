"""`old_watches.py PROGRAM` has `96436352` write tests/data/old-watches: a folder with watches, and its answers.

The watch `orders` gains and loses keys in two runs, and has gaps between its sales. The watch `ended` is deleted.
In tests/data/old-early-blocks, the node never got the payment of block 2, and got that of block 3 only afterwards.
"""

import json
import shutil
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from nodes import ROOT, wait_for
from old_folders import CHAIN, clock_at, name_of, network_of
from payments import Wallet
from raw_peer import RawPeer, plant
from test_watches import ONE, THREE, TWO, WATCH, change, read

FOLDER = ROOT / "tests/data/old-watches"
EARLY_BLOCKS = ROOT / "tests/data/old-early-blocks"


def tell(node):
    wallet, parent, places = Wallet(), "0" * 64, []

    def block(height, confirmed=(), **more):
        nonlocal parent
        accounts = [wallet.account(10**6, len(confirmed))] if confirmed or height == 1 else []
        node.take_block(height, confirmed, accounts, hash=name_of(str(height)), parent=parent, **more)
        parent = name_of(str(height))

    block(1)
    change(node, "/v1/watches/ended", add=[THREE])
    change(node, add=[ONE, THREE])
    paid = plant(node, wallet.pay_many(2, payee=ONE))
    block(2, paid)
    for height in 10, 20, 30:
        block(height, snapshot=True, since=height - 1)
        places.append(read(node)[1])
    change(node, add=[TWO], fresh=True)
    places.append(read(node)[1])
    node.stop()
    change(node.start(), remove=[THREE])
    assert node.request("DELETE", "/v1/watches/ended").status == 204
    plant(node, [wallet.pay(TWO)])
    wait_for(lambda: read(node)[0][-1]["type"] == "covered", "its cover")
    block(40, snapshot=True, since=39)
    change(node, add=[bytes([9]) * 32], fresh=True)
    places += [read(node)[1], node.get(f"{WATCH}/events?from_height=1&limit=2")["next_after"]]
    queries = ["", "from_height=2", *(f"after={place}" for place in places)]
    return {"answers": {query: read(node, query)[0] for query in queries}}


def tell_of_early_blocks(node):
    change(node, add=[ONE])
    wallet = Wallet()
    payments = wallet.pay_many(2, payee=TWO)
    for height, confirmed in enumerate(([], payments[:1], payments[1:]), start=1):
        parent = name_of(str(height - 1)) if height > 1 else "0" * 64
        accounts = [wallet.account(10**6, height - 1)]
        node.take_block(height, confirmed, accounts, hash=name_of(str(height)), parent=parent)
    with (peer := RawPeer(node)).socket:
        peer.fluff(payments[1:])
        wait_for(lambda: node.get("/v1/pool?settled=true")["entries"], "the payment")
    node.take_block(4, hash=name_of("4"), parent=name_of("3"))
    return {"payments": [each.hex() for each in payments], "account": wallet.account(10**6, 2)}


def make(folder, story):
    with tempfile.TemporaryDirectory() as scratch, closing(network_of(sys.argv[1], Path(scratch))) as network:
        now = int(time.time())
        old = network.public(flags=CHAIN, env=clock_at(Path(scratch, "clock"), now))
        said = story(old) | {"clock": now}
        old.kill()
        needless = shutil.ignore_patterns("*.token", "*.address", "lock", "room-to-start")
        shutil.copytree(old.data, folder / "data", ignore=needless)
        (folder / "answers.json").write_text(json.dumps(said, indent=1) + "\n")


if __name__ == "__main__":
    for folder, story in (FOLDER, tell), (EARLY_BLOCKS, tell_of_early_blocks):
        if not folder.exists():
            make(folder, story)
