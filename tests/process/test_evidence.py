"""Evidence of a rival crosses a real node that may not forward the rival itself."""

import time

import pytest

from nodes import wait_for
from test_events import CHAIN, SHOP
from test_unpaid_sales import clocks, covered, fund  # noqa: F401 (`clocks` is a fixture)


@pytest.mark.parametrize("error, minutes", [(1, 1), (-1, 70), (-10, 70)], ids=["fast", "slow", "very slow"])
def test_a_rival_ends_a_cover_beyond_a_node_that_refuses_it(network, wallet, clocks, error, minutes):  # noqa: F811
    near = network.public(flags=CHAIN, env=clocks().env)
    between = network.public(near, flags=CHAIN, env=clocks(error).env)
    far = network.public(between, flags=CHAIN, env=clocks().env)
    shop = network.home(near, flags=CHAIN, env=clocks().env)
    cheat = network.home(flags=CHAIN, env=clocks(minutes - 30).env)
    fund([near, between, far, shop, cheat], wallet.account(10_000))
    rival, sale = clocks.pay(wallet, minutes, nonce=0), clocks.pay(wallet, 20, nonce=0, payee=SHOP)
    cheat.accept([rival])
    far.wait_holds(near.wait_ready().accept([sale]))
    wait_for(lambda: covered(shop, sale), "cover")
    cheat.kill()
    cheat.flags = [*CHAIN, "--connect", far.listen]
    cheat.start()
    far.wait_holds([rival])
    wait_for(lambda: not covered(shop, sale), "the cover to end", seconds=10)
    time.sleep(1)
    assert [node.state(rival) for node in (between, near, shop)] == [None] * 3
