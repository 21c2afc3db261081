"""What a node can't say while its machine has booted and its chain makes no block."""

import time

from nodes import wait_for
from runs import demand, fails_by
from test_chain_time import CHAIN, boot_at
from test_clock_jumps import WallClock
from test_wrong_clocks import lookup


@fails_by("stalled")
def test_a_wallet_learns_that_its_order_has_expired_after_a_boot_in_a_halt(network, wallet, tmp_path):
    clock = WallClock(tmp_path / "clock")
    clock.set(time.time() / 60 - 30)
    node = network.public(flags=CHAIN, env=clock.env)
    last = {"accounts": [wallet.account(10**12)], "time": int(time.time()) - 1800}
    node.take_block(1, **last)
    [payment] = node.accept([wallet.pay(nonce=0, minutes=-10)])
    boot_at(node, clock, 0).take_block(1, **last)
    demand(lookup(node, payment), "expired", stalled="ledger-behind")


def test_it_does_learn_that_if_the_nodes_peers_have_kept_the_time(network, wallet, tmp_path):
    clock, of_hub = WallClock(tmp_path / "clock"), {"accounts": [wallet.account(10**12)], "time": int(time.time())}
    clock.set(time.time() / 60 - 30)
    hub = network.public(flags=CHAIN)
    hub.stop()
    node = network.public(hub, flags=CHAIN, env=clock.env)
    last = of_hub | {"time": of_hub["time"] - 1800}
    node.take_block(1, **last)
    expired, live = node.accept([wallet.pay(minutes=-10), wallet.pay(minutes=20)])
    node.stop()
    hub.start().take_block(1, **of_hub)
    boot_at(node.start(), clock, 40).take_block(1, **last)
    assert lookup(node.wait_ready(), live) != "expired"
    boot_at(node, clock, 0).take_block(1, **last)
    wait_for(lambda: lookup(node, expired) == "expired", "its peer to bear its clock out")
