"""What a node can't say while its machine has booted and its chain makes no block."""

import time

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
