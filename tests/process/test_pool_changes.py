"""GET /v1/pool/changes, and the epoch of GET /v1/pool."""

import http.client
import json
import random
import shutil
from collections import Counter
from contextlib import suppress
from threading import Event, Thread

import pytest

from nodes import larkspur, wait_for
from payments import Wallet, ids, tx_id
from raw_peer import plant
from test_clock_jumps import WallClock, expiry, offer_again
from test_pool_feed import stream
from test_reorganisations import CHAIN, PLENTY, block, take


class Copy:
    def __init__(self, node):
        self.node, self.open, self.cursor, self.heard = node, {}, "", Counter()

    def apply(self, change):
        if change["type"] in ("added", "reopened"):
            assert change["id"] not in self.open
            self.open[change["id"]] = change["hex"]
        elif change["type"] == "removed":
            self.open.pop(change["id"], None)
        elif change["type"] == "reset":
            self.open.clear()
        self.heard[change.get("reason", change["type"])] += 1
        self.cursor = change["cursor"]

    def read_page(self, limit=1000):
        page = self.node.get(f"/v1/pool/changes?after={self.cursor}&limit={limit}")
        assert len(page["changes"]) <= limit
        for change in page["changes"]:
            self.apply(change)
        self.cursor = page["next_after"]
        return page["current"]

    def catch_up(self):
        while not self.read_page():
            pass
        return self.open

    def follow(self, done, changes_on_a_connection):
        while not done.is_set():
            headers = {"Accept": "text/event-stream", "Last-Event-ID": self.cursor}
            with suppress(OSError, http.client.HTTPException), self.node.connection() as connection:
                connection.timeout = 1
                connection.request("GET", "/v1/pool/changes", headers=headers)
                lines = (line for line in connection.getresponse() if line[:6] == b"data: " and line[-1:] == b"\n")
                for _, line in zip(range(changes_on_a_connection), lines):
                    self.apply(json.loads(line[6:]))
            done.wait(0.02)


def listed(node):
    return {entry["id"]: entry["hex"] for entry in node.pool()}


@pytest.mark.parametrize("seed", range(3))
def test_copies_stay_exact_through_forks_rivals_lost_funds_reconnections_and_a_restart(network, seed):
    dice, wallets, bystander = random.Random(seed), [Wallet() for _ in range(6)], Wallet()
    hub = network.public(flags=CHAIN)
    maker = network.home(hub, flags=CHAIN)
    branch = [("a1", dict.fromkeys(wallets, 0))]  # each block's name, and the next nonces after it
    spends = {wallet: [] for wallet in wallets}  # by nonce, each with any rival
    for node in hub, maker:
        take(node, block("a1", "a0", accounts=[wallet.account(PLENTY) for wallet in [*wallets, bystander]]))

    def pay():
        new = []
        for wallet in dice.choices(wallets, k=30):
            rivals = [wallet.pay(nonce=len(spends[wallet]), amount=1 + more) for more in range(dice.choice([1, 2]))]
            spends[wallet].append(rivals)
            new += rivals
        offer_again(hub, new, marker := bystander.pay())
        maker.wait_holds([marker])

    def make_block(number):
        del branch[max(1, len(branch) - dice.choice([0, 0, 1, 3])):]
        parent, nonces = branch[-1][0], dict(branch[-1][1])
        confirmed = []
        for wallet in dice.sample(wallets, 3):
            taken = spends[wallet][nonces[wallet]:][:dice.randint(1, 10)]
            confirmed += map(dice.choice, taken)
            nonces[wallet] += len(taken)
        accounts = [wallet.account(dice.choice([0, PLENTY, PLENTY]), nonces[wallet]) for wallet in wallets]
        branch.append((f"{chr(0x100 + number)}{len(branch) + 1}", nonces))
        for node in hub, maker:
            take(node, block(branch[-1][0], parent, confirmed, accounts))

    done, steady, fickle, slow = Event(), *(Copy(maker) for _ in range(3))
    threads = [Thread(target=steady.follow, args=(done, 10**9)), Thread(target=fickle.follow, args=(done, 17))]
    for thread in threads:
        thread.start()
    try:
        for number in range(30):
            pay()
            make_block(number)
            slow.read_page(limit=5)
            if number == 15:
                maker.kill()
                maker.restart()
            if number % 5 == 4:
                wait_for(lambda: steady.open == fickle.open == listed(maker), "the copies to be the pool")
    finally:
        done.set()
        for thread in threads:
            thread.join()
    wait_for(lambda: slow.catch_up() == listed(maker), "the slow copy to be the pool")
    assert steady.heard.keys() >= {"added", "reopened", "confirmed", "replaced", "set-aside", "current"}
    assert [copy.heard["reset"] for copy in (steady, fickle, slow)] == [1, 1, 1]


def test_a_copy_loses_what_expires_and_gets_it_back_with_the_clock(network, wallet, tmp_path):
    clock = WallClock(tmp_path / "clock")
    node = network.public(env=clock.env)
    brief, lasting = plant(node, [wallet.pay(minutes=10), wallet.pay(minutes=50)])
    node.stop()
    clock.set(expiry(brief) - 1)
    copy = Copy(node.start())
    assert copy.catch_up().keys() == ids([brief, lasting])
    clock.set(expiry(brief))
    wait_for(lambda: copy.catch_up().keys() == ids([lasting]), "the expiry")
    assert copy.heard == {"added": 2, "expired": 1}
    clock.set(clock.true_minute)
    wait_for(lambda: copy.catch_up().keys() == ids([brief, lasting]), "the payment's return")


@pytest.mark.parametrize("cursor", ["7", "1-2", "0-0-0", "a-b-c", "1-2-3-4", "1--1-1"])
def test_a_malformed_cursor_is_refused_by_name(lone, cursor):
    answer = lone.request("GET", f"/v1/pool/changes?after={cursor}")
    assert (answer.status, answer.body["field"]) == (400, "after")


def test_a_cursor_from_the_future_starts_again(lone, wallet):
    (payment,) = plant(lone, [wallet.pay()])
    epoch, change, position = lone.get("/v1/pool/changes")["next_after"].split("-")
    for cursor in f"{epoch}-{int(change) + 1}-{position}", f"{epoch}-{change}-{2**64 - 1}":
        changes = lone.get(f"/v1/pool/changes?after={cursor}&hex=false&terms=false")["changes"]
        assert [(one["type"], one.get("id"), "hex" in one) for one in changes] == [
            ("reset", None, False),
            ("added", tx_id(payment), False),
        ]


@pytest.mark.parametrize("files", ["*", "pool-*"])
@pytest.mark.parametrize("restored", [False, True])
def test_a_reader_notices_a_wiped_or_restored_pool_but_not_a_restart(lone, wallet, tmp_path, files, restored):
    def resume(page):
        return lone.request("GET", f"/v1/pool?after={page['next_after']}&epoch={page['epoch']}")

    plant(lone, wallet.pay_many(2))
    early = lone.get("/v1/pool?epoch=")
    lone.stop()
    shutil.copytree(lone.data, tmp_path / "backup")
    plant(lone.start(), wallet.pay_many(2))
    late = resume(early).body
    assert [entry["seq"] for entry in late["entries"]] == [3, 4]
    with stream(lone, "?epoch=") as entries:
        assert next(entries)["seq"] == 1
    lone.kill()
    lone.start()
    assert resume(late).body["entries"] == []
    as_a_browser = {"Accept": "text/event-stream", "Last-Event-ID": f"{late['epoch']}-3"}
    with stream(lone, f"?epoch={early['epoch']}", as_a_browser) as entries:
        assert next(entries)["seq"] == 4

    lone.stop()
    for file in lone.data.glob(files):
        file.unlink()
    for file in (tmp_path / "backup").glob(files) if restored else ():
        shutil.copy(file, lone.data)
    plant(lone.start(), wallet.pay_many(5))
    assert (resume(late).status, resume(late).body["code"]) == (409, "unknown-cursor")
    assert lone.request("GET", "/v1/pool?epoch=", headers=as_a_browser).status == 409
    assert resume(early).status == (200 if restored else 409)


def test_a_reader_notices_a_new_pool_though_its_first_start_could_not_save_its_epoch(lone, wallet):
    plant(lone, wallet.pay_many(2))
    page = lone.get("/v1/pool?epoch=")
    lone.stop()
    for file in lone.data.glob("pool-*"):
        file.unlink()
    (lone.data / "epochs.new").mkdir()
    plant(lone.start(), wallet.pay_many(5))
    lone.stop()
    (lone.data / "epochs.new").rmdir()
    assert lone.start().request("GET", f"/v1/pool?after={page['next_after']}&epoch={page['epoch']}").status == 409


def test_a_node_that_can_neither_replace_nor_remove_its_old_epochs_serves_no_reader(lone):
    lone.stop()
    (lone.data / "epochs").unlink()
    (lone.data / "epochs").mkdir()
    result = larkspur("node", "--network", "test", "--data", lone.data, "--api", "127.0.0.1:0")
    assert result.returncode == 1 and "neither replace nor remove" in result.stderr


def test_a_payment_that_both_branches_confirm_is_never_shown_as_reopened(network):
    wallets = [Wallet() for _ in range(10)]
    node = network.public(flags=CHAIN)
    take(node, block("a1", "a0", accounts=[wallet.account(PLENTY) for wallet in wallets]))
    payments = plant(node, [payment for wallet in wallets for payment in wallet.pay_many(1000)])
    copy, done = Copy(node), Event()
    assert len(copy.catch_up()) == len(payments)
    spent = [wallet.account(PLENTY // 2, 1000) for wallet in wallets]
    take(node, block("a2", "a1", payments, spent))
    assert copy.catch_up() == {}

    def keep_reading():
        while not done.is_set():
            copy.read_page()

    reader = Thread(target=keep_reading)
    reader.start()
    try:
        take(node, *(block(f"{branch}2", "a1", payments, spent) for branch in "bcd"))
    finally:
        done.set()
        reader.join()
    assert (copy.catch_up(), copy.heard["reopened"], copy.heard["added"]) == ({}, 0, len(payments))
