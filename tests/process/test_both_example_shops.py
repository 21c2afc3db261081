"""examples/shop.py and examples/shop.mjs, held to the same cases."""

import json
import os
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest

from nodes import ROOT, GuardedNode, wait_for
from payments import Wallet, tx_id
from raw_peer import plant
from test_clients import SHOP, installed  # noqa: F401, a fixture
from test_example_shop_attacks import last_event
from test_lost_sales import branch
from test_unpaid_sales import clocks  # noqa: F401, a fixture


class Shop:
    def __init__(self, folder, script):
        self.folder, self.script, self.out = folder, script, folder / "shop.out"
        self.books = folder / ("shop.json" if script.suffix == ".py" else "books.json")

    @contextmanager
    def running(self, node, *orders):
        token = "/dev/stdin"  # it can be read only once
        command = ["node", self.script, SHOP.hex(), *orders]
        if self.script.suffix == ".py":
            command = [sys.executable, *command[1:], "--api", node.api, "--token-file", token]
        with self.out.open("a") as out:
            process = subprocess.Popen(command, cwd=self.folder, stdin=subprocess.PIPE, stdout=out, stderr=out,
                                       env=os.environ | {"LARKSPUR_API": node.api, "LARKSPUR_TOKEN_FILE": token})
        try:
            with process.stdin:
                process.stdin.write((node.data / "api.token").read_bytes())
            yield
        finally:
            process.kill()
            process.wait()

    def wait_has_read(self, node, *or_up_to):
        """A shop need not save its cursor after an event that concerns none of its orders."""

        def has_read():
            return any(f'"{event["cursor"]}"' in self.books.read_text() for event in (last_event(node), *or_up_to))

        wait_for(lambda: self.books.exists() and has_read(), "the shop to read its events")
        time.sleep(1)  # it looks for what to ship five times a second

    def shipped(self):
        return sorted(line.split(":")[0] for line in self.out.read_text().splitlines() if "SHIPPED" in line)

    def wait_ships(self, order):
        wait_for(lambda: order in self.shipped(), f"{order} to ship")


@pytest.fixture(params=["python", "javascript"])
def shop(request, tmp_path):
    if request.param == "python":
        return Shop(tmp_path, ROOT / "examples/shop.py")
    return Shop(tmp_path, request.getfixturevalue("installed") / "app/shop.mjs")


def wait_told(node, kind, sale):
    wait_for(lambda: {"type": kind, "id": tx_id(sale)}.items() <= last_event(node).items(), f"the event {kind}")


@pytest.mark.parametrize("ledger", ["chain", "open"])
def test_a_confirmation_counts_only_once_a_restarted_node_has_heard_from_its_chain(shop, network, ledger):
    node, honest, cheat = network.public(flags=["--ledger", ledger]), Wallet(), Wallet()
    node.get(f"/v1/events?payee={SHOP.hex()}")
    node.take_block(1, accounts=[honest.account(10**6), cheat.account(10**6)], **branch("1a", "0a"))
    paid, undone = plant(node, [honest.pay(SHOP, amount=5, memo=b"paid"), cheat.pay(SHOP, amount=5, memo=b"undone")])
    node.take_block(2, [paid], [honest.account(1000, 1)], **branch("2a", "1a"))
    node.take_block(3, [undone], [cheat.account(1000, 1)], **branch("3a", "2a"))
    wait_told(node, "confirmed", undone)
    node.stop()
    node.restart()
    with shop.running(node, "paid=5", "undone=5"):
        shop.wait_has_read(node)
        node.take_block(3, [cheat.pay(nonce=0)], [cheat.account(1000, 1)], **branch("3b", "2a"))
        shop.wait_ships("paid")
        shop.wait_has_read(node)
    assert shop.shipped() == ["paid"]


def test_an_order_ships_that_was_paid_while_the_shop_had_only_others(shop, network):
    node = network.public()
    node.get(f"/v1/events?payee={SHOP.hex()}")
    for height, order in enumerate([b"cake", b"cheap", b"tea"], 1):
        node.take_block(height, sales := plant(node, [Wallet().pay(SHOP, amount=5, memo=order)]))
    wait_told(node, "confirmed", *sales)
    with shop.running(node, "tea=5"):
        shop.wait_ships("tea")
    with shop.running(node, "tea=5", "cheap=6", "cake=5"):
        shop.wait_ships("cake")
        shop.wait_has_read(node)
    assert shop.shipped() == ["cake", "tea"]


def test_such_an_order_does_not_ship_on_a_word_from_before_a_reset(shop, network, wallet, clocks):  # noqa: F811
    clock = clocks()
    node = network.public(env=clock.env)
    node.get(f"/v1/events?payee={SHOP.hex()}")
    node.take_block(1, sales := plant(node, [clocks.pay(wallet, 20, payee=SHOP, memo=b"cake")]))
    wait_told(node, "confirmed", *sales)
    node.stop()
    node.reset_ledger()
    clock.set(clocks.minute + 90)
    node.start().take_block(500, since=100)
    gaps = [event for event in node.get(f"/v1/events?payee={SHOP.hex()}")["events"] if event["type"] == "gap"]
    for order in "tea=1", "cake=1":
        with shop.running(node, order):
            shop.wait_has_read(node, gaps[-1])
            time.sleep(1)
    assert shop.shipped() == []


def test_a_payment_of_an_orders_old_price_does_not_ship_it_at_a_higher_one(shop, network):
    network.make_node = GuardedNode
    node = network.public(flags=["--ledger", "open"])
    node.get(f"/v1/events?payee={SHOP.hex()}")
    sales = [Wallet().pay(SHOP, amount=5, memo=order, network=b"lark") for order in (b"tea", b"cake")]
    node.wait_holds(network.home(node, flags=["--ledger", "open"]).accept(sales))
    wait_for(lambda: str(node.get(f"/v1/events?payee={SHOP.hex()}")).count("'seen'") == 2, "the events")
    with shop.running(node, "tea=5", "cake=5"):
        shop.wait_has_read(node)
    node.take_block(1, sales, time=int(time.time()))
    with shop.running(node, "tea=500", "cake=5"):
        shop.wait_ships("cake")
        shop.wait_has_read(node)
    with shop.running(node, "milk=5"):
        time.sleep(3)
    assert shop.shipped() == ["cake"]


def test_nor_does_it_from_books_that_lack_the_amount_once_only_events_remain(shop, network, clocks):  # noqa: F811
    clock = clocks()
    node = network.public(env=clock.env)
    node.get(f"/v1/events?payee={SHOP.hex()}")
    sales = plant(node, [clocks.pay(Wallet(), 20, payee=SHOP, amount=5, memo=order) for order in (b"tea", b"cake")])
    node.take_block(1, sales)
    wait_told(node, "confirmed", sales[-1])
    payments = {tx_id(sale): {"order": order, "last": "confirmed"} for sale, order in zip(sales, ["tea", "cake"])}
    shop.books.write_text(json.dumps({"cursor": last_event(node)["cursor"], "payments": payments, "shipped": []}))
    node.stop()
    clock.set(clocks.minute + 90)
    node.start().take_block(2)
    with shop.running(node, "tea=500", "cake=5"):
        shop.wait_ships("cake")
        time.sleep(1)
    assert shop.shipped() == ["cake"]
