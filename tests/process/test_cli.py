"""The `larkspur` command, as a person or a script uses it."""

import json
import shutil
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from nodes import BUILD, larkspur, wait_for
from payments import ids, tx_id
from raw_peer import plant
from test_clock_jumps import WallClock

KEY = "ab" * 32


@pytest.fixture
def run(tmp_path):
    def succeed(*arguments):
        result = larkspur(*arguments, cwd=tmp_path)
        assert result.returncode == 0, result.stderr
        return [json.loads(line) for line in result.stdout.splitlines()] if "--json" in arguments else result.stdout

    return succeed


@pytest.mark.parametrize(
    "arguments, message",
    [
        ("", "subcommand"),
        ("node", "--data is required"),
        ("node --data d --frobnicate", "--frobnicate"),
        ("node --data d --data e", "--data"),
        ("node --data d --pool-mb -1", "--pool-mb"),
        ("node --data d --listen 7400", "HOST:PORT"),
        ("node --data d --seed-node a:0", "port above 0"),
        ("node --data d --advertise 192.0.2.1:1", "--listen"),
        ("node --data d --listen [::]:1 --advertise a.example:1 --proxy 127.0.0.1:1", "looks up no names"),
        ("node --data d --send-proxy tor.example:9050", "needs an IP address"),
        ("node --data d --check --send-proxy 127.0.0.1:9050 --first-hop a.example:1", "give only one"),
        ("node --data d --allow-origin https://shop.example/", "no path"),
        ("node --data d --allow-origin *", "--allow-origin"),
        ("node --data d --dial-from nowhere", "not an IP address"),
        ("node --data d --ledger closed", "--ledger"),
        ("node --data d --config missing.toml", "missing.toml"),
        ("node --data d --log-format xml", "neither text nor json"),
        ("node --data d --log-level loud", "--log-level"),
        ("node --data d --check --outbound many", "--outbound"),
        ("wallet pay nobody 5 --order 1", "64 hex digits"),
        (f"wallet pay {KEY} 5", "--order is required"),
        (f"wallet pay {KEY} 0 --order 1", "whole number"),
        (f"wallet pay {KEY} --amount=-5 --order 1", "whole number"),
        ("peers --api nowhere", "HOST:PORT"),
    ],
)
def test_bad_usage_exits_2_says_why_and_touches_nothing(tmp_path, arguments, message):
    result = larkspur(*arguments.split(), cwd=tmp_path)
    assert result.returncode == 2 and message in result.stderr
    assert not list(tmp_path.iterdir())


def test_a_port_in_use_exits_1(lone, tmp_path):
    for flag, address in ("--api", lone.api), ("--listen", lone.listen):
        result = larkspur("node", "--data", tmp_path / "second", flag, address)
        assert result.returncode == 1 and f"cannot listen on {address}" in result.stderr


def test_several_nodes_run_with_no_api_flag(network):
    first, second = (network.home(api=None, flags=["--ledger", "open"]) for _ in range(2))
    assert first.api != second.api and first.status() | {"behind_ms": 0} == second.status() | {"behind_ms": 0}


def test_a_wallet_is_private_and_never_overwritten(run, tmp_path):
    run("wallet", "new")
    file = tmp_path / "larkspur.wallet"
    assert stat.S_IMODE(file.stat().st_mode) == 0o600
    before = file.read_bytes()
    assert larkspur("wallet", "new", cwd=tmp_path).returncode == 1
    assert file.read_bytes() == before


def test_a_shop_sees_the_payment_that_a_wallet_makes(run, pair):
    hub, home = pair
    [payer], [shop] = run("wallet", "new", "--json"), run("wallet", "new", "--wallet", "shop", "--json")
    run("wallet", "pay", KEY, 1, "--order=1", "--data", home.data, "--wait")
    with ThreadPoolExecutor() as background:
        watch = background.submit(run, "wallet", "watch", "--wallet", "shop", "--api", hub.api, "--count", 1, "--json")
        [paid] = run("wallet", "pay", shop["key"], "025", "--order=2", "--memo", "tea", "--api", home.api, "--wait", "--json")
        [seen] = watch.result()
    assert (seen["id"], seen["payer"], seen["amount"], seen["fee"]) == (paid["id"], payer["key"], 25, 166)
    assert bytes.fromhex(seen["hex"])[99:-64] == b"tea"

    assert run("wallet", "status", paid["id"], "--data", hub.data).startswith("seen")
    assert payer["key"] in run("wallet", "status", "--data", hub.data)
    assert hub.listen in run("peers", "--data", home.data)
    assert run("peers", "--data", hub.data, "--json")[0]["peers"][0]["direction"] == "inbound"


def test_a_payment_that_waits_for_a_peer_has_shown_its_id_already(run, network, lone, tmp_path):
    run("wallet", "new")
    command = [BUILD / "larkspur", "wallet", "pay", KEY, "1", "--order=1", "--api", lone.api, "--wait", "--json"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as paying:
        paid = json.loads(paying.stdout.readline())
        assert lone.get(f"/v1/transactions/{paid['id']}")["state"] == "relaying" and paying.poll() is None
        network.home(lone)
        assert paying.wait(60) == 0


def test_no_nonce_is_reused_by_commands_at_once_or_after_a_torn_write(run, lone, tmp_path):
    run("wallet", "new")

    def pay(order):
        return run("wallet", "pay", KEY, 1, "--order", order, "--api", lone.api, "--json")[0]["nonce"]

    with ThreadPoolExecutor(16) as threads:
        assert sorted(threads.map(pay, range(32))) == list(range(32))
    file = tmp_path / "larkspur.wallet"
    file.write_bytes(file.read_bytes()[:-5])
    assert [pay(32), pay(33)] == [32, 33]


def test_failures_exit_1_and_say_what_to_do(run, lone, tmp_path):
    def failure(*arguments):
        result = larkspur(*arguments, cwd=tmp_path)
        assert result.returncode == 1
        return result.stderr

    assert "wallet new" in failure("wallet", "pay", KEY, 1, "--order=1", "--api", lone.api)
    assert "not-found" in failure("wallet", "status", KEY, "--api", lone.api)
    run("wallet", "new")
    assert "malformed" in failure("wallet", "pay", KEY, 2**64 - 1, "--order=1", "--api", lone.api)
    lone.stop()
    assert "no answer" in failure("peers", "--api", lone.api)
    assert "no node is running" in failure("peers", "--data", lone.data)


def test_commands_do_not_take_another_node_for_the_one_that_was_killed_in_a_folder(run, network, lone):
    lone.kill()
    other = network.home(api=lone.api)
    assert "no node is running" in larkspur("peers", "--data", lone.data).stderr
    other.stop()
    assert run("peers", "--data", lone.start().data) == "No peers.\n"


def test_a_watch_shows_nothing_again_after_the_nodes_clock_was_put_back(network, wallet, tmp_path):
    clock, payments, out = WallClock(tmp_path / "clock"), wallet.pay_many(3), tmp_path / "shown"
    node = network.public(env=clock.env)
    command = [BUILD / "larkspur", "wallet", "watch", "--all", "--json", "--api", node.api]

    def expect(payment):
        plant(node, [payment])
        wait_for(lambda: tx_id(payment) in out.read_text(), "the watch to show it")

    with out.open("w") as file, subprocess.Popen(command, stdout=file) as watch:
        try:
            expect(payments[0])
            clock.set(clock.true_minute - 1)
            expect(payments[1])
            node.stop()
            node.restart()
            expect(payments[2])
        finally:
            watch.kill()
    assert out.read_text().count('"seq"') == 3


def test_a_watch_notices_a_new_pool_though_the_nodes_clock_was_once_fast(network, wallet, tmp_path):
    clock, payments, out = WallClock(tmp_path / "clock"), wallet.pay_many(3), tmp_path / "shown"
    node = network.public(env=clock.env)
    command = [BUILD / "larkspur", "wallet", "watch", "--all", "--json", "--api", node.api]

    def expect(payment, minutes_later):
        clock.set(clock.true_minute + minutes_later)
        plant(node, [payment])
        wait_for(lambda: tx_id(payment) in out.read_text(), "the watch to show it")

    with out.open("w") as file, subprocess.Popen(command, stdout=file) as watch:
        try:
            expect(payments[0], 2)
            expect(payments[1], 0)
            node.stop()
            shutil.rmtree(node.data)
            node.restart()
            expect(payments[2], 1)
        finally:
            watch.kill()


def test_a_watch_shows_each_payment_once_through_a_restart_and_the_loss_of_the_nodes_folder(lone, wallet, tmp_path):
    payments, out = wallet.pay_many(5), tmp_path / "shown"
    command = [BUILD / "larkspur", "wallet", "watch", "--all", "--json", "--api", lone.api]

    def shown():
        return [json.loads(line)["id"] for line in out.read_text().split("\n")[:-1]]

    def expect(first, end):
        plant(lone, payments[first:end])
        wait_for(lambda: len(shown()) >= end, "the watch to show them")
        assert sorted(shown()) == sorted(ids(payments[:end]))

    with out.open("w") as file, subprocess.Popen(command, stdout=file) as watch:
        try:
            expect(0, 2)
            lone.kill()
            lone.restart()
            expect(2, 3)
            lone.stop()
            shutil.rmtree(lone.data)
            lone.restart()
            expect(3, 5)
        finally:
            watch.kill()


def test_commands_find_the_token_in_the_nodes_folder(run, network):
    node = network.home(api="0.0.0.0:0")
    assert "unauthorized" in larkspur("peers", "--api", node.api).stderr
    assert run("peers", "--data", node.data) == "No peers.\n"
    assert run("peers", "--api", node.api, "--token-file", node.data / "api.token") == "No peers.\n"
