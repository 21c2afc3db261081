"""A node on a machine that has been suspended, so that its two monotonic clocks differ."""

import json
import os
import time
from pathlib import Path

from nodes import MAKER, makers_of, wait_for
from old_folders import CHAIN, clock_at
from raw_peer import plant


def cpu_seconds(node):
    ticks = Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def test_a_sale_that_waits_to_be_safe_costs_no_cpu_on_a_machine_that_has_slept(network, wallet, tmp_path):
    slept = clock_at(tmp_path / "clock", int(time.time())) | {"SLEPT_AN_HOUR": "1"}
    node = network.public(flags=[*CHAIN, *MAKER], env=slept)
    shop = bytes([1]) * 32
    assert node.request("POST", "/v1/watches/orders/keys", json.dumps({"add": [shop.hex()]})).status == 204
    node.take_block(1, accounts=[wallet.account(10**9)], makers=makers_of(node))
    plant(node, [wallet.pay(shop)])
    wait_for(lambda: "pledged" in str(node.get("/v1/watches/orders/events")["events"]), "the sale")
    before = cpu_seconds(node)
    time.sleep(3)
    assert cpu_seconds(node) - before < 0.5
