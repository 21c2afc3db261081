"""examples/, run as a user would, against real nodes."""

import json
import struct
import subprocess
import sys
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread
from types import SimpleNamespace

import pytest
from nacl.signing import SigningKey

from dev_chain import ApiOnly, dev_chain
from faulty_proxy import FaultyProxy, lose_answer, plain
from makers_apart import join, two_makers_apart
from nodes import MAKER, OCTETS, ROOT, makers_of, preloading, wait_for
from payments import Wallet, tx_id
from raw_peer import plant

SHOP = bytes(range(32))


class Example:
    def __init__(self, folder, name, arguments):
        self.out, self.err = (folder / f"{name}-{time.monotonic_ns()}.{stream}" for stream in ("out", "err"))
        command = [sys.executable, ROOT / f"examples/{name}.py", SHOP.hex(), *map(str, arguments)]
        with self.out.open("w") as out, self.err.open("w") as err:
            self.process = subprocess.Popen(command, cwd=folder, stdout=out, stderr=err)

    def lines(self):
        return self.out.read_text().splitlines()

    def wait_says(self, text, times=1):
        wait_for(lambda: (self.out.read_text() + self.err.read_text()).count(text) >= times, f"it to say {text!r}")

    def finish(self, status=0):
        assert self.process.wait(60) == status, self.err.read_text()
        return self.lines()


@pytest.fixture
def example(tmp_path):
    started = []

    def start(name, node, *arguments):
        if name == "wallet" and "--order" not in arguments:  # each amount is one
            arguments += "--order", arguments[0]
        started.append(Example(tmp_path, name, [*arguments, "--api", node.api]))
        return started[-1]

    yield start
    for one in started:
        one.process.kill()
        one.process.wait()


def signed(folder):
    return [bytes.fromhex(each["payment"]) for each in json.loads((folder / "wallet.json.test.book").read_text())["signed"]]


def save_old_file(folder, wallet, unsent):
    """As earlier releases left an unfinished order 25."""
    saved = {"seed": bytes(wallet.key).hex(), "expiries": {}, "unsent": unsent.hex(), "orders": {tx_id(unsent): "25"}}
    (folder / "wallet.json").write_text(json.dumps(saved))


def spends(node):
    """The amount, fee and nonce of all in its pool."""
    return [struct.unpack_from("<QQQ", bytes.fromhex(entry["hex"]), 69) for entry in node.pool()]


def test_the_wallet_pays_the_shop_on_the_dev_chain(example):
    with dev_chain() as dev:
        shop = example("shop", ApiOnly(dev["api"]), "tea=25")
        example("wallet", ApiOnly(dev["api"]), 25, "--memo", "tea", "--seed", dev["accounts"][0]["seed"]).finish()
        assert "tea: SHIPPED" in shop.finish()[-1]


def test_the_wallet_pays_the_shop_at_another_node(example, network, wallet):
    hub, home = network.watching_pair(wallet.account(1000), maker=True)
    shop = example("shop", hub, "tea=25", "cake=40")
    paid = [
        example("wallet", home, amount, "--order", f"{amount} {memo}", "--memo", memo, "--seed", bytes(wallet.key).hex()).finish()[-1].removesuffix(" seen")
        for amount, memo in [(24, "tea"), (40, "nothing we sell"), (25, "tea"), (40, "cake")]
    ]
    assert sorted(line for line in shop.finish() if "pledged" not in line) == [
        f"cake: SHIPPED for {paid[3]}",
        f"cake: arrived in {paid[3]}",
        f"tea: SHIPPED for {paid[2]}",
        f"tea: arrived in {paid[2]}",
        f"tea: too little in {paid[0]}",
    ]
    assert [nonce for _, _, nonce in spends(hub)] == [0, 1, 2, 3]


def test_the_wallet_pays_once_through_a_hung_disk_and_crashes_of_the_node_and_of_itself(example, network, tmp_path):
    hub = network.public()
    troubled = preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk"))
    home = network.home(hub, env=troubled).wait_ready()
    (tmp_path / "disk.hangs").touch()
    first = example("wallet", home, 25)
    first.wait_says("queue-full")
    [unsent] = signed(tmp_path)
    first.process.kill()
    home.kill()
    (tmp_path / "disk.hangs").unlink()

    second = example("wallet", home, 25)
    second.wait_says("trying again")
    home.restart()
    assert second.finish()[-1] == f"{tx_id(unsent)} seen"
    example("wallet", home, 30).finish()
    wait_for(lambda: len(hub.pool()) >= 2, "the payments")
    assert spends(hub) == [(25, 163, 0), (30, 163, 1)]


def test_the_wallet_pays_once_when_it_is_killed_while_it_waits(example, network, lone):
    first = example("wallet", lone, 25)
    first.wait_says("relaying")
    first.process.kill()
    network.home(lone)
    assert example("wallet", lone, 25).finish()[-1] == first.lines()[0].replace("relaying", "seen")


def test_the_wallet_keeps_the_bytes_when_a_proxy_refuses_its_retry(example, pair):
    _, home = pair
    with FaultyProxy(home, POST=[lose_answer, plain(404)]) as proxy:
        example("wallet", proxy, 25).finish(status=1)
        second = example("wallet", proxy, 25)
        [first] = json.loads(proxy.posted[0])["transactions"]
        assert second.finish()[-1] == f"{tx_id(bytes.fromhex(first))} seen"
    assert len(set(proxy.posted)) == 1


def test_the_wallet_does_not_call_a_payment_confirmed_because_its_nonce_is_spent(example, network, wallet, tmp_path):
    """Another copy of the key may have spent it."""
    _, home = network.watching_pair(wallet.account(1000, 1))
    expired = wallet.pay(SHOP, nonce=0, amount=25, minutes=-30, memo=b"")
    save_old_file(tmp_path, wallet, expired)
    assert example("wallet", home, 25).finish(status=1) == []
    assert signed(tmp_path) == [expired]


def test_the_wallet_does_not_take_a_payment_for_dead_by_an_account_from_a_node_that_lags(example, network, wallet, tmp_path):
    _, home = network.watching_pair(wallet.account(1000, 1))
    expired = wallet.pay(SHOP, nonce=0, amount=25, minutes=-30, memo=b"")
    save_old_file(tmp_path, wallet, expired)
    lagging = plain(200, json.dumps(wallet.account(1000) | {"height": 0, "watching": False}))

    def by_path(forward):
        answer = forward()
        return lagging(forward) if b"next_nonce" in answer else answer

    with FaultyProxy(home, GET=[by_path] * 5) as proxy:
        example("wallet", proxy, 25).finish(status=1)
    assert signed(tmp_path) == [expired]


def test_the_wallet_pays_once_when_another_order_comes_between_its_crash_and_its_next_run(example, network, lone):
    first = example("wallet", lone, 25)
    first.wait_says("relaying")
    first.process.kill()
    network.home(lone)
    example("wallet", lone, 40).finish()
    assert example("wallet", lone, 25).finish()[-1] == first.lines()[0].replace("relaying", "seen")
    example("wallet", lone, 25, "--order", "next").finish()
    assert sorted((nonce, amount) for amount, _, nonce in spends(lone)) == [(0, 25), (1, 40), (2, 25)]


@pytest.mark.parametrize("amount", [25, 40], ids=["the-same-order", "another-order"])
def test_the_wallet_pays_once_when_a_fork_confirms_a_payment_whose_nonce_it_has_used_again(example, network, wallet, tmp_path, amount):
    _, home = network.watching_pair(wallet.account(1000))
    home.take_block(2, hash="02" * 32)
    home.take_block(3, hash="03" * 32, parent="02" * 32)
    expired = wallet.pay(SHOP, nonce=0, amount=25, minutes=-30, memo=b"")
    save_old_file(tmp_path, wallet, expired)
    second = example("wallet", home, amount, "--until", "confirmed")
    second.wait_says("seen")
    home.take_block(3, [expired], [wallet.account(675, 1)], hash="13" * 32, parent="02" * 32)
    second.finish(status=amount != 25)
    assert example("wallet", home, 25).finish()[-1] == f"{tx_id(expired)} confirmed"


def test_the_wallet_pays_once_when_the_chain_returns_to_a_payment_that_it_had_replaced(example, network, wallet, tmp_path):
    _, home = network.watching_pair(wallet.account(1000))
    payment = wallet.pay(SHOP, nonce=0, amount=25, memo=b"")
    save_old_file(tmp_path, wallet, payment)
    first = example("wallet", home, 25, "--until", "confirmed")
    first.wait_says("seen")
    home.take_block(2, hash="02" * 32)
    home.take_block(3, [], [wallet.account(1000, 1)], hash="03" * 32, parent="02" * 32)
    first.finish(status=1)
    assert example("wallet", home, 25).finish(status=1) == []
    home.take_block(3, [payment], [wallet.account(675, 1)], hash="13" * 32, parent="02" * 32)
    assert example("wallet", home, 25).finish()[-1] == f"{tx_id(payment)} confirmed"


def test_the_wallet_gives_no_higher_nonce_to_an_order_that_a_fork_may_yet_confirm(example, network, wallet, tmp_path):
    _, home = network.watching_pair(wallet.account(1000))
    expired = wallet.pay(SHOP, nonce=0, amount=25, minutes=-30, memo=b"")
    save_old_file(tmp_path, wallet, expired)
    example("wallet", home, 40).finish()
    again = example("wallet", home, 25)
    assert again.finish(status=1) == [] and "Ask the payee" in again.err.read_text()


def test_the_wallets_runs_at_once_take_a_nonce_each(example, pair):
    _, home = pair
    example("wallet", home, 1).finish()
    for run in [example("wallet", home, amount) for amount in range(2, 6)]:
        run.finish()
    assert sorted(nonce for _, _, nonce in spends(home)) == [0, 1, 2, 3, 4]


def test_the_wallet_syncs_its_folder_before_it_sends(pair, tmp_path):
    spy = """import os, runpy, sys
sync, replace = os.fsync, os.replace
os.fsync = lambda file: print("synced", os.path.isdir(file)) or sync(file)
os.replace = lambda *names: print("replaced") or replace(*names)
sys.argv.pop(0)
runpy.run_path(sys.argv[0])"""
    command = [sys.executable, "-c", spy, ROOT / "examples/wallet.py", SHOP.hex(), "25", "--order=1", "--api", pair[1].api]
    said = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60, check=True).stdout
    assert said.count("replaced\nsynced True") == said.count("replaced") > 0


def test_the_wallet_keeps_its_nonce_after_a_plain_refusal(example, pair):
    _, home = pair
    refused = example("wallet", home, 25, "--network", "lark")
    assert refused.finish(status=1) == [] and "wrong-network" in refused.err.read_text()
    example("wallet", home, 30).finish()
    assert spends(home) == [(30, 163, 0)]


def test_the_wallet_bumps_its_payment_when_the_fee_rises_under_it(example, network, wallet):
    hub = network.public(flags=["--pool-mb", 1])
    network.home(hub).wait_ready()
    statuses = []

    class FillsThePoolBeforeTheFirstPost(BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if body and not statuses:
                plant(hub, wallet.pay_many(1800))
            answer = hub.request(self.command, self.path, body, OCTETS)
            statuses.extend(result.get("status", 202) for result in answer.body.get("results", []))
            self.send_response_only(answer.status)
            self.send_header("Content-Type", answer.headers["Content-Type"])
            self.end_headers()
            self.wfile.write(json.dumps(answer.body).encode())

        do_GET = do_POST = forward

    with HTTPServer(("127.0.0.1", 0), FillsThePoolBeforeTheFirstPost) as proxy:
        Thread(target=proxy.serve_forever, daemon=True).start()
        example("wallet", SimpleNamespace(api=f"127.0.0.1:{proxy.server_port}"), 25).finish()
        proxy.shutdown()
    min_fee = hub.status()["min_fee"]
    assert statuses in ([402, 202], [402, 202, 202]) and min_fee > 1
    wait_for(lambda: spends(hub)[1800:] == [(25, 163 * min_fee, 0)], "the one payment")
    dear = example("wallet", hub, 26, "--most-fee", 163)
    assert dear.finish(status=1) == [] and "not paid" in dear.err.read_text()


def test_the_wallet_waits_for_the_chain_and_a_shop_that_was_away_still_sees_the_payment(example, network, tmp_path):
    hub = network.public(flags=["--ledger", "chain"])
    home = network.home(hub, flags=["--ledger", "chain"]).wait_ready()
    for node in hub, home:
        node.take_block(1)
    unfunded = example("wallet", home, 25)
    assert unfunded.finish(status=1) == [] and "unfunded" in unfunded.err.read_text()
    payer = Wallet()
    payer.key = SigningKey(bytes.fromhex(json.loads((tmp_path / "wallet.json").read_text())["seed"]))
    for node in hub, home:
        node.take_block(2, accounts=[payer.account(1000)])

    paying = example("wallet", home, 25, "--memo", "tea", "--until", "confirmed")
    paying.wait_says("seen")
    payment = bytes.fromhex(wait_for(hub.pool, "the payment")[0]["hex"])
    assert paying.process.poll() is None
    for node in hub, home:
        node.take_block(3, [payment], [payer.account(1000 - 25 - 166, next_nonce=1)])
    assert paying.finish()[-1] == f"{tx_id(payment)} confirmed"
    assert example("shop", hub, "tea=25").finish()[-1] == f"tea: SHIPPED for {tx_id(payment)}"


@pytest.mark.parametrize("other_comes", ["first", "second"])
def test_the_shop_keeps_the_goods_when_the_nonce_also_pays_somebody_else(example, network, wallet, other_comes):
    honest_payer = Wallet()
    cheat, other = wallet.pay(SHOP, nonce=0, memo=b"tea"), wallet.pay(nonce=0, memo=b"tea")
    hub, home, far_maker = two_makers_apart(network, other, wallet.account(1000), honest_payer.account(1000))
    shop = example("shop", home, "tea=1")
    if other_comes == "second":
        plant(hub, [cheat])
        shop.wait_says("arrived")
    plant(hub, [other, cheat] if other_comes == "first" else [other])
    shop.wait_says(f"tea: DOUBLE SPEND: {tx_id(cheat)}")
    shop.wait_says(f"tea: held, since {tx_id(cheat)} waits for: rival")
    join(far_maker, hub)
    [honest] = plant(hub, [honest_payer.pay(SHOP, memo=b"tea")])
    assert [line for line in shop.finish() if "SHIPPED" in line] == [f"tea: SHIPPED for {tx_id(honest)}"]
    assert tx_id(other) not in shop.out.read_text()


def test_the_shop_misses_nothing_and_repeats_nothing_when_its_node_restarts(example, network, wallet):
    hub, home = network.watching_pair(wallet.account(1000), maker=True)
    shop = example("shop", home, "a=1", "b=1")
    earlier, first, second = (wallet.pay(SHOP, memo=memo) for memo in (b"", b"a", b"b"))
    plant(hub, [first])  # which no maker signs without the earlier one
    shop.wait_says("a: arrived")
    home.kill()
    plant(hub, [earlier, second])
    shop.wait_says("lost the node", times=3)
    assert len(shop.lines()) == 1
    home.restart().wait_holds([second])
    home.wait_watching(2)
    lines = shop.finish()
    for order, payment in ("a", first), ("b", second):
        assert [line for line in lines if line.startswith(order)] == [
            f"{order}: {news} {tx_id(payment)}" for news in ("arrived in", "pledged:", "SHIPPED for")
        ]


def test_the_shop_does_not_trust_the_silence_of_a_node_that_is_cut_off(example, network, wallet):
    lone, maker = network.public(flags=["--ledger", "chain"]), network.home(flags=["--ledger", "chain", *MAKER])
    for node in lone, maker:
        node.take_block(1, accounts=[wallet.account(1000)], makers=makers_of(maker))
    plant(lone, [wallet.pay(SHOP, memo=b"tea")])
    wait_for(lambda: not lone.peers(), "the link to end")
    shop = example("shop", lone, "tea=1")
    shop.wait_says("waits for: absent-maker")
    assert "SHIPPED" not in shop.out.read_text()
    join(maker, lone)
    assert "SHIPPED" in shop.finish()[-1]


def test_the_shop_ships_on_a_pledge_and_keeps_its_books_through_kills_a_reorganisation_and_a_gap(example, network, wallet):
    def take_block(name, parent, *contents):
        for node in hub, home:
            node.take_block(int(name[0]), *contents, hash=name.ljust(64, "0"), parent=parent.ljust(64, "0"))

    def start_shop():
        return example("shop", home, "tea=1", "cake=1", "--until", "confirmed")

    hub = network.public(flags=["--ledger", "chain", *MAKER])
    home = network.home(hub, flags=["--ledger", "chain"]).wait_ready()
    for node in hub, home:
        node.wait_watching(1, [], [wallet.account(1000)], hash="1a".ljust(64, "0"), makers=makers_of(hub))
    shop = start_shop()
    tea, cake = wallet.pay(SHOP, memo=b"tea"), wallet.pay(SHOP, memo=b"cake")
    plant(hub, [tea])
    shop.wait_says("tea: SHIPPED")
    shop.process.kill()
    shop.process.wait()
    assert shop.lines() == [f"tea: {news} {tx_id(tea)}" for news in ("arrived in", "pledged:", "SHIPPED for")]

    take_block("2a", "1a", [tea], [wallet.account(699, next_nonce=1)])
    wait_for(lambda: "confirmed" in str(home.get(f"/v1/events?payee={SHOP.hex()}")), "the event")
    take_block("2b", "1a")
    home.kill()
    home.restart()
    shop = start_shop()
    shop.wait_says("unsettled")
    assert shop.lines() == [f"tea: {news} {tx_id(tea)}" for news in ("confirmed:", "unsettled again:")]

    home.stop()
    for file in home.data.glob("events-*"):
        file.unlink()
    home.restart()
    shop.wait_says("GAP (unknown-cursor)")
    plant(hub, [cake])
    take_block("3b", "2b", [tea, cake], [wallet.account(398, next_nonce=2)])
    assert [line for line in shop.finish() if "SHIPPED" in line or "arrived" in line] == [
        f"cake: {news} {tx_id(cake)}" for news in ("arrived in", "SHIPPED for")
    ]


def test_the_shop_keeps_the_goods_while_an_earlier_payment_is_in_doubt(example, network, wallet):
    hub, peer, far_maker = two_makers_apart(network, wallet.pay(nonce=0, amount=2), wallet.account(1000))
    earlier, tea = wallet.pay(nonce=0), wallet.pay(SHOP, nonce=1, memo=b"tea")
    plant(hub, [earlier, tea])
    wait_for(lambda: hub.status()["pledged_bytes"], "the near maker to sign")
    shop = example("shop", hub, "tea=1")
    join(far_maker, hub)
    shop.wait_says("waits for: earlier-payment")
    assert "SHIPPED" not in shop.out.read_text()
    for node in hub, peer, far_maker:
        node.take_block(2, [earlier], [wallet.account(699, next_nonce=1)])
    assert shop.finish()[-2:] == [f"tea: {news} {tx_id(tea)}" for news in ("pledged:", "SHIPPED for")]
