"""`old_watches.py PROGRAM` has `96436352` write tests/data/old-watches: a folder with watches, and its answers.

The watch `orders` gains and loses keys in two runs, and has gaps between its sales. The watch `ended` is deleted.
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
from raw_peer import plant
from test_watches import ONE, THREE, TWO, WATCH, change, read

FOLDER = ROOT / "tests/data/old-watches"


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


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, closing(network_of(sys.argv[1], Path(scratch))) as network:
        now = int(time.time())
        old = network.public(flags=CHAIN, env=clock_at(Path(scratch, "clock"), now))
        said = tell(old) | {"clock": now}
        old.kill()
        shutil.copytree(old.data, FOLDER / "data", ignore=shutil.ignore_patterns("*.token", "*.address", "lock"))
        (FOLDER / "answers.json").write_text(json.dumps(said, indent=1) + "\n")
