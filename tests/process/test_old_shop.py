"""The example shop of `96436352` and its client, unchanged. `git archive` made tests/data/old-shops from those two.

With that release's node it shipped once a sale had been covered for its wait, and a cancellation then took the money.
"""

import subprocess
import sys
import tarfile
import time

import pytest

from nodes import OCTETS, ROOT, makers_of, wait_for
from payments import tx_id

SHOP = bytes(range(32))
WAIT_SECONDS = 1


@pytest.fixture
def old_shop(tmp_path):
    """Starts it at a node, and returns a function that gives all that it has said."""
    with tarfile.open(ROOT / "tests/data/old-shops/96436352.tar.xz") as archive:
        archive.extractall(tmp_path)
    said, started = tmp_path / "said", []

    def start(node):
        command = [sys.executable, "-E", "examples/shop.py", SHOP.hex(), "tea=1", "cake=1", "--api", node.api,
                   "--wait", str(WAIT_SECONDS)]
        with said.open("w") as out:
            started.append(subprocess.Popen(command, cwd=tmp_path, stdout=out))
        return said.read_text

    yield start
    for process in started:
        process.kill()
        process.wait()


def cancel(node, wallet):
    cancellation = wallet.pay(nonce=0, fee=900)
    assert node.request("POST", "/v1/transactions?replace=true", cancellation, OCTETS).status == 202
    node.wait_holds([cancellation])
    return cancellation


def test_it_ships_before_the_block_and_a_cancellation_then_loses(network, wallet, old_shop):
    maker, node = network.watching_pair(wallet.account(10**6), maker=True)
    said = old_shop(node)
    (sale,) = maker.accept([wallet.pay(SHOP, memo=b"tea")])
    wait_for(lambda: f"tea: SHIPPED for {tx_id(sale)}" in said(), "the tea")
    cancel(maker, wallet)
    asked = f'{{"parent": "{maker.chain()["hash"]}", "time": {int(time.time())}, "max_bytes": 100000}}'
    draft = maker.request("POST", "/v1/chain/draft", asked, maker.chain_header()).body
    assert [entry["hex"] for entry in draft["entries"]] == [sale.hex()]
    node.take_block(2, [sale], makers=makers_of(maker))
    wait_for(lambda: f"tea: confirmed: {tx_id(sale)}" in said(), "the confirmation")


def test_with_no_makers_it_ships_only_what_a_block_confirms(network, wallet, old_shop):
    hub, node = network.watching_pair(wallet.account(10**6))
    said = old_shop(node)
    (tea,) = hub.accept([wallet.pay(SHOP, memo=b"tea")])
    wait_for(lambda: f"tea: covered: {tx_id(tea)}" in said(), "the cover")
    time.sleep(2 * WAIT_SECONDS)  # the customer waits in vain
    cancellation = cancel(hub, wallet)
    (cake,) = hub.accept([wallet.pay(SHOP, nonce=1, memo=b"cake")])
    node.take_block(2, [cancellation, cake])
    wait_for(lambda: f"cake: SHIPPED for {tx_id(cake)}" in said() and "tea: NOT PAID" in said(), "the block's news")
    assert "tea: SHIPPED" not in said()
