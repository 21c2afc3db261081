"""Both clients, installed as a user would install them, held to the same tests against real nodes.

A driver in each language makes one call. It prints a line of JSON for each retry and each event, and one for its result.
"""

import functools
import json
import os
import re
import shutil
import socket
import struct
import subprocess
import sys
import time
from contextlib import suppress
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Event, Thread

import pytest

from dev_chain import dev_chain
from embedding import made_once, run
from faulty_proxy import FaultyProxy, lose_answer, pass_on, plain, problem
from makers_apart import join, two_makers_apart
from nodes import ROOT, preloading, wait_for
from payments import Wallet, tx_id
from raw_peer import plant
from test_clock_jumps import WallClock

DRIVERS = Path(__file__).with_name("client_drivers")
SHOP = bytes(range(32))
NPM_QUIETLY = "--prefer-offline", "--no-audit", "--no-fund"


def install(folder):
    shutil.copytree(ROOT / "clients", folder, ignore=shutil.ignore_patterns("node_modules", "dist", "build"))
    run(sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-deps",
        "--target", folder / "site", folder / "python")
    run("npm", "ci", "--ignore-scripts", *NPM_QUIETLY, cwd=folder / "typescript")
    run("npm", "pack", cwd=folder / "typescript")
    app = folder / "app"
    app.mkdir()
    (app / "package.json").write_text("{}")
    run("npm", "install", *NPM_QUIETLY, *folder.glob("typescript/*.tgz"), cwd=app)
    shutil.copy(DRIVERS / "drive.mts", app)
    shutil.copy(DRIVERS / "light.mjs", app)
    shutil.copy(DRIVERS / "feed.mjs", app)
    shutil.copy(ROOT / "examples/shop.mjs", app)
    (app / "readme.mts").write_text("declare const process: any;\n" + readme_example("typescript"))
    run(folder / "typescript/node_modules/.bin/tsc", "--strict", "--module", "nodenext", "--target", "es2022",
        "drive.mts", "readme.mts", cwd=app)
    (app / "try.mjs").write_text(readme_example("typescript"))


def readme_example(language):
    return re.search(r"```(?:ts|python)\n(.*?)```", (ROOT / f"clients/{language}/README.md").read_text(), re.S)[1]


@pytest.fixture(scope="session")
def installed(tmp_path_factory):
    return made_once(tmp_path_factory, "clients", install)


class Call:
    def __init__(self, command, env, arguments):
        self.process = subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        with self.process.stdin as pipe:
            json.dump(arguments, pipe)
        self.lines = []
        self.reader = Thread(target=lambda: [self.lines.append(json.loads(line)) for line in self.process.stdout])
        self.reader.start()

    def having(self, member):
        return [line for line in self.lines if isinstance(line, dict) and member in line]

    def wait_retries(self, why=""):
        before = len(self.having("retry"))
        wait_for(lambda: any(why in line["retry"] for line in self.having("retry")[before:]), "a retry")

    def result(self):
        assert self.process.wait(90) == 0
        self.reader.join()
        return self.lines[-1]


class Client:
    def __init__(self, language, installed):
        self.language, self.calls = language, []
        self.env = os.environ | {"PYTHONPATH": str(installed / "site")}
        self.driver = ["node", installed / "app/drive.mjs"]
        self.readme = ["node", installed / "app/try.mjs"]
        if language == "python":
            self.driver = [sys.executable, DRIVERS / "drive.py"]
            self.readme = [sys.executable, "-c", readme_example(language)]

    def start(self, api, call, **arguments):
        self.calls.append(Call([*self.driver, api, call], self.env, arguments))
        return self.calls[-1]

    def ask(self, api, call, **arguments):
        return self.start(api, call, **arguments).result()

    def wait(self, node, payment, **more):
        return self.start(node.api, "wait", **{"payment": tx_id(payment), "payee": SHOP.hex(), "amount": 1} | more)


@pytest.fixture(params=["python", "typescript"])
def client(request, installed):
    made = Client(request.param, installed)
    yield made
    for call in made.calls:
        call.process.kill()
        call.process.wait()


def error(name, code=None, field=None, may_travel=False):
    return {"error": name, "code": code, "field": field, "may_travel": may_travel}


def test_the_readmes_example_pays_and_ships_on_the_dev_chain(client):
    with dev_chain() as dev:
        env = client.env | {"LARKSPUR_API": dev["api"], "SEED": dev["accounts"][0]["seed"]}
        assert run(*client.readme, env=env) == "ship order-17\n"


def test_it_signs_the_published_examples_byte_for_byte_and_refuses_numbers_that_would_wrap(client):
    vectors = json.loads((ROOT / "tests/data/transaction-vectors.json").read_text())
    for vector in vectors["valid"]:
        raw = bytes.fromhex(vector["hex"])
        amount, fee, nonce, expiry = struct.unpack_from("<QQQI", raw, 69)
        order = {"seed": vectors["payer_seed"], "network": "test", "payee": raw[37:69].hex(), "amount": str(amount),
                 "fee": str(fee), "nonce": str(nonce), "expiry": expiry, "memo": raw[99:-64].hex()}
        assert client.ask("unused", "sign", **order) == {"hex": vector["hex"], "id": vector["id"]}
    for wrong in {"amount": str(2**64 + 1)}, {"nonce": "-1"}, {"payee": "07"}, {"seed": ""}, {"memo": "00" * 862}:
        assert client.ask("unused", "sign", **order | wrong)["error"] in ("ValueError", "RangeError")


def test_it_sends_the_same_payment_through_a_hung_disk_and_a_crash(client, network, wallet, tmp_path):
    hub = network.public()
    home = network.home(hub, env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk")))
    (tmp_path / "disk.hangs").touch()
    payment = wallet.pay()
    call = client.start(home.api, "submit", payment=payment.hex())
    call.wait_retries("queue-full")
    assert client.ask(home.api, "submit", payment=payment.hex(), retry_for=0) == error("TimedOut", "queue-full", may_travel=True)
    home.kill()
    (tmp_path / "disk.hangs").unlink()
    call.wait_retries()
    home.restart()
    assert call.result() == tx_id(payment)
    assert wait_for(hub.pool_ids, "the payment") == {tx_id(payment)}


def test_it_waits_for_a_ledger_that_is_behind(client, network, wallet):
    node, payment = network.public(flags=["--ledger", "chain"]), wallet.pay()
    call = client.start(node.api, "submit", payment=payment.hex())
    call.wait_retries("ledger-behind")
    node.take_block(1, accounts=[wallet.account(1000)])
    assert call.result() == tx_id(payment)


def test_it_waits_for_the_nodes_send_proxy_and_names_it_if_it_gives_up(client, network, wallet, proxy):
    home, payment = network.home(network.public(), flags=["--send-proxy", proxy.address]), wallet.pay()
    assert client.ask(home.api, "submit", payment=payment.hex(), retry_for=0)["code"] == "proxy-down"
    call = client.start(home.api, "submit", payment=payment.hex())
    call.wait_retries(f"{proxy.address} is down")
    proxy.start()
    assert call.result() == tx_id(payment)


def test_a_refusal_says_whether_an_earlier_try_may_have_got_through(client, lone, wallet):
    payment = wallet.pay(network=b"lark").hex()
    assert client.ask(lone.api, "submit", payment=payment) == error("Refused", "wrong-network", "network")
    with FaultyProxy(lone, POST=[lose_answer]) as proxy:
        assert client.ask(proxy.api, "submit", payment=payment) == error("Refused", "wrong-network", "network", may_travel=True)


@pytest.mark.parametrize("first_try, travels", [(lose_answer, True), (pass_on, True), (None, False)],
                         ids=["unanswered", "taken", "refused"])
def test_a_refusal_says_whether_an_earlier_call_may_have_got_through(client, lone, first_try, travels):
    def final(code):
        refused = {"status": 422, "code": code, "detail": "No.", "run": lone.get(f"/v1/accounts/{SHOP.hex()}")["run"]}
        return plain(200, json.dumps({"results": [refused]}), "application/json")

    with FaultyProxy(lone, POST=[first_try or final("conflict"), final("unfunded")]) as proxy:
        order = {"seed": "07" * 32, "payee": SHOP.hex()}
        results = client.ask(proxy.api, "sign_and_submit", order=order, times=2, retry_for=0)
    assert results[1] == error("Refused", "unfunded", may_travel=travels)


def test_a_saved_payment_that_is_refused_may_have_gone_out_before(client, lone, wallet):
    assert client.ask(lone.api, "submit", payment=wallet.pay(minutes=1).hex()) == error("Refused", "bad-expiry", "expiry", True)


def test_a_proxys_refusal_does_not_show_that_the_node_lacks_the_payment(client, lone):
    with FaultyProxy(lone, POST=[plain(404)]) as proxy:
        results = client.ask(proxy.api, "sign_and_submit", order={"seed": "07" * 32, "payee": SHOP.hex()}, times=1)
    assert results == [error("Refused", "http-404", may_travel=True)]


@pytest.mark.parametrize("cut", [lambda answer: answer[:30], lambda answer: re.sub(rb"Content-Length.*\n", b"", answer)[:-20]],
                         ids=["in-the-headers", "in-a-body-of-no-length"])
def test_it_asks_again_when_an_answer_is_cut_short(client, lone, wallet, cut):
    def cutting(forward):
        return cut(forward())

    payment = wallet.pay(SHOP)
    with FaultyProxy(lone, POST=[cutting], GET=[cutting, pass_on, cutting]) as proxy:
        waiting = client.wait(proxy, payment)
        wait_for(lambda: len(waiting.having("retry")) == 2 or waiting.process.poll() is not None, "two cut 404s")
        assert client.ask(proxy.api, "submit", payment=payment.hex()) == tx_id(payment)
        lone.take_block(1, [payment])
        assert waiting.result().get("state") == "confirmed"


def test_a_wait_for_something_that_is_no_id_is_refused(client, lone):
    waited = client.ask(lone.api, "wait", payment="ab" * 32 + "\n", payee=SHOP.hex(), amount=1, timeout=5)
    assert waited == error("Refused", "bad-request", "id")


def test_a_wait_for_a_confirmed_payment_ends_after_its_expiry_too(client, network, wallet, tmp_path):
    clock, payment = WallClock(tmp_path / "clock"), wallet.pay(SHOP)
    expiry = int.from_bytes(payment[93:97], "little")
    body = payment[:37] + bytes(32) + payment[69:85] + struct.pack("<Q", 1) + payment[93:-64]
    to_another = body + wallet.key.sign(body).signature  # with the same expiry
    clock.set(expiry - 1)
    node = network.public(env=clock.env)
    node.get(f"/v1/events?payee={SHOP.hex()}")
    node.take_block(1, plant(node, [payment, to_another]))
    wait_for(lambda: "confirmed" in str(node.get(f"/v1/events?payee={SHOP.hex()}")), "the event")
    clock.set(expiry)
    node.take_block(2)
    wait_for(lambda: "payee" not in node.get(f"/v1/transactions/{tx_id(to_another)}"), "the expiry")
    safe = client.wait(node, payment, timeout=5).result()
    assert (safe.get("state"), safe.get("payee")) == ("confirmed", SHOP.hex())
    assert client.wait(node, payment, amount=2, timeout=5).result() == error("NotPaid")
    assert client.wait(node, to_another, timeout=5).result() == error("Forgotten")


def test_a_wait_whose_node_was_down_until_after_the_expiry_ends_at_the_next_block(client, network, wallet, tmp_path):
    clock, payment = WallClock(tmp_path / "clock"), wallet.pay(SHOP)
    expiry = int.from_bytes(payment[93:97], "little")
    clock.set(expiry - 1)
    node = network.public(flags=["--ledger", "chain"], env=clock.env)
    node.get(f"/v1/events?payee={SHOP.hex()}")
    node.take_block(1, accounts=[wallet.account(10**6)])
    block = 2, plant(node, [payment]), [wallet.account(1000, 1)]
    wait = client.wait(node, payment, timeout=60)
    api = node.api
    node.stop()
    wait.wait_retries()
    clock.set(expiry + 3)
    node.start().take_block(*block)  # at another port, where the wait can't see it
    node.stop()
    node.api = api
    node.restart()
    assert node.state(payment) == "confirmed"
    time.sleep(2)
    assert wait.process.poll() is None, "a fork may have come while the node was down"
    node.take_block(*block)
    assert wait.result().get("state") == "confirmed"


def test_a_wait_for_a_confirmed_sale_ends_at_a_restarted_node_that_gets_no_block(client, network, wallet, request):
    node, payment = network.public(flags=["--ledger", "chain"]), wallet.pay(SHOP)
    node.get(f"/v1/events?payee={SHOP.hex()}")
    node.take_block(1, accounts=[wallet.account(10**6)])
    node.take_block(2, plant(node, [payment]), [wallet.account(1000, 1)])
    assert client.wait(node, payment, timeout=60).result().get("state") == "confirmed"
    node.stop()
    node.restart()
    result = client.wait(node, payment, timeout=1).result()
    request.applymarker(pytest.mark.xfail(strict=True, reason="a known issue"))
    assert result.get("error") != "TimedOut"


def test_a_wait_ends_when_the_node_forgets_the_payment(client, lone):
    known = {"id": "ab" * 32, "state": "seen", "payer": "00" * 32, "payee": SHOP.hex(), "amount": "1", "fee": "0", "nonce": "0",
             "expiry": 1, "hex": ""}
    with FaultyProxy(lone, GET=[plain(200, json.dumps(known))]) as proxy:
        assert client.ask(proxy.api, "wait", payment=known["id"], payee=SHOP.hex(), amount=1, timeout=5) == error("Forgotten")


def answers_of_an_expiry(*, watching, next_nonce, seconds):
    """What a wait reads of a payment that it has seen: it expires, and is confirmed that much later."""
    terms = {"id": "ab" * 32, "payer": "00" * 32, "payee": SHOP.hex(), "amount": "1", "fee": "0", "nonce": "0", "expiry": 1, "hex": ""}
    expired = {"id": terms["id"], "state": "expired"}
    status_and_account = {"watching": watching, "chain": {"ledger": "chain"}, "balance": 0, "next_nonce": next_nonce}
    # A turn of the wait makes two requests, and then sleeps for 0.2 s.
    answers = [terms | {"state": "seen"}, *[expired | status_and_account] * (10 * seconds)]
    answers += [expired | {"state": "confirmed"}] * 4  # it asks again, between two looks at the status
    return [plain(200, json.dumps(answer)) for answer in answers]


@pytest.mark.parametrize("watching, next_nonce, seconds, outcome",
                         [(False, 0, 67, None), (True, 0, 7, None), (True, 1, 67, "Forgotten"), (True, 0, 67, "NotPaid")])
def test_an_expired_payment_is_not_paid_only_if_a_watching_node_has_its_nonce_unspent(client, lone, watching, next_nonce, seconds, outcome):
    with FaultyProxy(lone, GET=answers_of_an_expiry(watching=watching, next_nonce=next_nonce, seconds=seconds)) as proxy:
        result = client.ask(proxy.api, "wait", payment="ab" * 32, payee=SHOP.hex(), amount=1, timeout=180)
    assert result == error(outcome) if outcome else result.get("state") == "confirmed"


def test_an_account_from_a_node_that_lags_does_not_show_that_a_payment_was_not_paid(client, lone):
    terms = {"id": "ab" * 32, "payer": "00" * 32, "payee": SHOP.hex(), "amount": "1", "fee": "0", "nonce": "0", "expiry": 1, "hex": ""}
    expired = plain(200, json.dumps({"id": terms["id"], "state": "expired", "watching": True, "chain": {"ledger": "chain"}}))

    def all_but_accounts(forward):
        answer = forward()
        return answer if b"next_nonce" in answer else expired(forward)

    with FaultyProxy(lone, GET=[plain(200, json.dumps(terms | {"state": "seen"})), *[all_but_accounts] * 1000]) as proxy:
        assert client.ask(proxy.api, "wait", payment=terms["id"], payee=SHOP.hex(), amount=1, timeout=180) == error("Forgotten")


def test_a_sale_that_only_an_old_ledger_calls_replaced_is_not_called_unpaid(client, network, wallet):
    node, sale = network.public(flags=["--ledger", "chain"]), wallet.pay(SHOP, nonce=0)
    node.take_block(1, accounts=[wallet.account(10**6)])
    plant(node, [sale])
    node.take_block(2, [wallet.pay(nonce=0)], [wallet.account(1000, 1)])
    node.stop()
    node.restart()
    with FaultyProxy(node, GET=[lambda forward: forward().replace(b'"current":false}', b'"current":true }', 1)] * 99) as proxy:
        for way in node, proxy:  # as if a current node gave each status
            assert client.wait(way, sale, timeout=1).result()["error"] == "TimedOut"
    node.take_block(3)
    assert client.wait(node, sale, timeout=10).result() == error("NotPaid")


@pytest.mark.parametrize("is_named", [False, True])
def test_only_the_named_nodes_refusal_is_final(client, lone, is_named):
    run = lone.get(f"/v1/accounts/{SHOP.hex()}")["run"] if is_named else "another"
    refused = json.dumps({"results": [{"status": 422, "code": "unfunded", "detail": "No.", "run": run}]})
    with FaultyProxy(lone, POST=[plain(200, refused, "application/json")]) as proxy:
        results = client.ask(proxy.api, "sign_and_submit", order={"seed": "07" * 32, "payee": SHOP.hex()}, times=1)
    assert results == [error("Refused", "unfunded", may_travel=not is_named)]


def test_it_submits_though_a_proxy_has_no_account_to_give(client, lone, wallet):
    with FaultyProxy(lone, GET=[plain(200, "<html>")] * 9) as proxy:
        assert client.ask(proxy.api, "submit", payment=(payment := wallet.pay()).hex(), retry_for=0) == tx_id(payment)


def test_it_splits_a_large_batch_and_keeps_the_results_in_order(client, lone, wallet):
    payments = wallet.pay_many(1002, size=163)
    payments[1000] = wallet.pay(minutes=1)
    results = client.ask(lone.api, "batch", payments=[payment.hex() for payment in payments])
    assert results.pop(1000)["code"] == "bad-expiry"
    assert results == list(map(tx_id, payments[:1000] + payments[1001:]))


def test_a_batchs_busy_part_holds_up_no_later_one(client, lone, wallet):
    payments = [payment.hex() for payment in wallet.pay_many(1001, size=163)]
    busy = json.dumps({"results": [{"status": 503, "code": "queue-full", "detail": "No."}] * 1000})
    with FaultyProxy(lone, POST=[plain(200, busy, "application/json")]) as proxy:
        client.ask(proxy.api, "batch", payments=payments)
    assert json.loads(proxy.posted[1])["transactions"] == payments[1000:]


def test_it_gives_a_large_batch_the_time_to_cross_a_slow_link(client, lone, wallet):
    def slow(forward):
        time.sleep(7)
        return forward()

    payments = wallet.pay_many(1000, size=163)
    with FaultyProxy(lone, POST=[slow]) as proxy:
        assert client.ask(proxy.api, "batch", payments=[payment.hex() for payment in payments]) == list(map(tx_id, payments))
        assert len(proxy.posted) == 1


def test_it_retries_a_large_batch_after_a_dead_connection(client, lone, wallet):
    done = Event()

    def dead(_):
        done.wait(60)
        return b""

    payments = wallet.pay_many(120, size=163)  # a try lasts 15 s
    with FaultyProxy(lone, POST=[dead]) as proxy:
        results = client.ask(proxy.api, "batch", payments=[payment.hex() for payment in payments], retry_for=14)
        done.set()
    assert results == list(map(tx_id, payments))


@pytest.mark.parametrize("client", ["typescript"], indirect=True)
def test_it_leaves_a_dead_connection_though_fetch_ignores_the_abort(client, lone, wallet):
    """As in Node.js 18, once garbage has been collected."""
    done, payment = Event(), wallet.pay()

    def dead(_):
        done.wait(60)
        return b""

    with FaultyProxy(lone, POST=[dead]) as proxy:
        call = client.start(proxy.api, "submit", payment=payment.hex(), deaf_fetch=True)
        wait_for(lambda: tx_id(payment) in call.lines, "a second try")
        done.set()


@pytest.mark.parametrize("client", ["typescript"], indirect=True)
def test_it_closes_an_answer_that_comes_after_fetch_has_ignored_the_abort(client):
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(30)
        call = client.start(f"127.0.0.1:{server.getsockname()[1]}", "balance", key=SHOP.hex(), deaf_fetch=True)
        with server.accept()[0] as late:
            wait_for(lambda: call.having("retry"), "a retry")
            late.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{")
            late.settimeout(20)
            with suppress(ConnectionResetError):
                while late.recv(4096):
                    pass


def test_it_can_abort_a_fetch_that_holds_its_own_controller_weakly(installed):
    driver = shutil.copy(DRIVERS / "weak_fetch.mjs", installed / "app")
    subprocess.run(["node", "--expose-gc", driver], check=True, timeout=60)


@pytest.mark.parametrize("status, more", [(200, {"state": "expired"}), (404, {"code": "not-found", "detail": "No."})])
def test_a_wait_ends_once_the_node_calls_its_outcome_unknown(client, lone, status, more):
    answer = json.dumps({"status": status, "outcome": "unknown"} | more)
    with FaultyProxy(lone, GET=[plain(status, answer, "application/problem+json")]) as proxy:
        assert client.ask(proxy.api, "wait", payment=SHOP.hex(), payee=SHOP.hex(), amount=1) == error("Forgotten")


def test_it_bears_the_token_and_does_not_retry_without_one(client, network):
    node = network.home(api="0.0.0.0:0")
    assert client.ask(node.api, "events", payee=SHOP.hex()) == error("Refused", "unauthorized")
    token = (node.data / "api.token").read_text().strip()
    assert client.ask(f"http://{node.api}/", "balance", key=SHOP.hex(), token=token) == "0"


def test_it_yields_each_event_once_through_restarts_of_the_node_and_of_itself(client, pair):
    def seen(call, count):
        wait_for(lambda: len(call.having("payer")) >= count, "the events")
        return [event["id"] for event in call.having("payer")]

    hub, home = pair
    first, second, third = (Wallet().pay(SHOP) for _ in range(3))
    call = client.start(home.api, "events", payee=SHOP.hex())
    plant(hub, [first])
    seen(call, 1)
    home.kill()
    plant(hub, [second])
    call.wait_retries()
    home.restart()
    assert seen(call, 2) == [tx_id(first), tx_id(second)]
    assert [event["seq"] for event in call.having("cursor")] == [1, 2, 3]
    call.process.kill()
    plant(hub, [third])
    resumed = client.start(home.api, "events", payee=SHOP.hex(), after=call.having("cursor")[-1]["cursor"])
    assert seen(resumed, 1) == [tx_id(third)]
    for reader, is_newest in (call, False), (resumed, True):
        cursor = reader.having("cursor")[-1]["cursor"]
        assert client.ask(home.api, "up_to_date", payee=SHOP.hex(), cursor=cursor) is is_newest


def test_a_payment_is_safe_once_it_is_pledged_if_it_is_what_the_shop_expects(client, network, wallet):
    hub, home = network.watching_pair(wallet.account(2**64 - 1), maker=True)
    assert client.ask(home.api, "balance", key=wallet.account(0)["key"]) == str(2**64 - 1)
    payment = wallet.pay(SHOP, amount=25)
    waiting = client.wait(home, payment, amount=25)  # before the node knows of it, or follows any key
    hub.accept([payment])
    safe = waiting.result()
    assert (safe["state"], safe["pledged"]) == ("seen", True) and safe["covered_for_ms"] < 10_000
    longer = safe["covered_for_ms"] + 1500
    assert client.wait(home, payment, amount=25, covered_for_ms=longer).result()["covered_for_ms"] >= longer
    for other in {"amount": 26}, {"payee": "0" * 64}:
        assert client.wait(home, payment, **other).result() == error("NotPaid")


def test_a_double_spend_is_not_safe_until_the_chain_has_chosen(client, network, wallet):
    loser, winner = wallet.pay(SHOP, nonce=0), wallet.pay(SHOP, nonce=0, amount=2)
    hub, _, far_maker = two_makers_apart(network, winner, wallet.account(10**6))
    plant(hub, [loser])
    wait_for(lambda: hub.status()["pledged_bytes"], "the near maker to sign")
    join(far_maker, hub)
    hub.wait_holds([winner])
    lost, won = (client.wait(hub, payment) for payment in (loser, winner))
    assert client.wait(hub, winner, timeout=0.5).result()["error"] == "TimedOut"
    hub.take_block(2, [winner], [wallet.account(1000, next_nonce=1)])
    assert (lost.result(), won.result()["state"]) == (error("NotPaid"), "confirmed")


def test_a_covered_payment_is_not_safe_at_a_node_that_is_cut_off_from_the_maker(client, network, wallet):
    hub, home = network.watching_pair(wallet.account(2**64 - 1), maker=True)
    [payment] = plant(hub, [wallet.pay(SHOP)])
    home.wait_holds([payment])
    hub.stop()
    wait_for(lambda: not home.status()["watching"], "the node to notice")
    assert home.get(f"/v1/transactions/{tx_id(payment)}")["covered"]
    assert client.wait(home, payment, timeout=0.5).result()["error"] == "TimedOut"


def test_the_javascript_shop_ships_each_paid_order_once_through_its_own_crashes(installed, network, tmp_path):
    books, out = tmp_path / "books.json", tmp_path / "shipped.txt"

    def shipped():
        return sorted(line.split(":")[0] for line in out.read_text().splitlines())

    def run_shop_until(condition):
        orders = [f"{order}=5" for order in ("waiting", "away", "cheated", "short", "last")]
        with out.open("a") as file:
            shop = subprocess.Popen(["node", installed / "app/shop.mjs", SHOP.hex(), *orders], cwd=tmp_path, stdout=file,
                                    env=os.environ | {"LARKSPUR_API": hub.api})
        try:
            wait_for(condition, "the shop")
        finally:
            shop.kill()
            shop.wait()

    honest, cheat = Wallet(), Wallet()
    hub, _, far_maker = two_makers_apart(network, cheat.pay(nonce=0), honest.account(10**6), cheat.account(10**6))
    plant(hub, [cheat.pay(SHOP, amount=5, nonce=0, memo=b"cheated"),
                honest.pay(SHOP, amount=4, memo=b"short"), honest.pay(SHOP, amount=5, memo=b"waiting")])
    run_shop_until(lambda: books.exists() and "waiting" in books.read_text())
    plant(hub, [honest.pay(SHOP, amount=5, memo=memo) for memo in (b"waiting", b"away")])
    join(far_maker, hub)
    run_shop_until(lambda: {"away", "waiting"} <= set(shipped()))
    hub.take_block(2, plant(hub, [honest.pay(SHOP, amount=5, memo=b"last")]))
    run_shop_until(lambda: "last" in shipped())
    assert shipped() == ["away", "last", "waiting"]


@pytest.mark.parametrize("order", ["tea", "YWI="])
def test_the_javascript_shop_saves_a_cursor_before_its_first_sale_of_an_order_of_any_name(installed, lone, tmp_path, order):
    out = tmp_path / "shipped.txt"
    with out.open("w") as file:
        shop = subprocess.Popen(["node", installed / "app/shop.mjs", SHOP.hex(), f"{order}=5"], cwd=tmp_path, stdout=file,
                                env=os.environ | {"LARKSPUR_API": lone.api})
    try:
        wait_for((tmp_path / "books.json").exists, "its cursor")
        short, paid = plant(lone, [Wallet().pay(SHOP, amount=1, memo=b"YWI"), Wallet().pay(SHOP, amount=5, memo=order.encode())])
        lone.take_block(1, [short, paid])
        assert wait_for(out.read_text, "it to ship") == f"{order}: SHIPPED for {tx_id(paid)}\n"
    finally:
        shop.kill()
        shop.wait()


def test_a_web_page_from_an_allowed_origin_runs_the_readmes_example(installed, browser):
    noble = {f"@noble/{name}{ending}": f"/node_modules/@noble/{name.replace('/', '/esm/')}.js" for ending in ("", ".js")
             for name in ("curves/ed25519", "hashes/blake2", "hashes/crypto", "hashes/sha2", "hashes/utils")}
    imports = json.dumps({"imports": noble | {"larkspur-client": "/node_modules/larkspur-client/dist/index.js"}})
    files = functools.partial(SimpleHTTPRequestHandler, directory=installed / "app")
    with ThreadingHTTPServer(("127.0.0.1", 0), files) as site:
        Thread(target=site.serve_forever, daemon=True).start()
        origin = f"http://localhost:{site.server_port}"
        with dev_chain("--allow-origin", origin) as dev:
            env = json.dumps({"LARKSPUR_API": dev["api"], "SEED": dev["accounts"][0]["seed"]})
            (installed / "app/index.html").write_text(f"""
                <link rel="icon" href="data:,"><script type="importmap">{imports}</script>
                <script>process = {{env: {env}}}; console.log = (...words) => document.title = words.join(" ")</script>
                <script type="module" src="try.mjs"></script>""")
            browser.open(origin)
            browser.wait_for(lambda: browser.driver.title == "ship order-17")
        site.shutdown()


def test_the_pools_changes_go_on_through_a_block_and_a_restart(client, lone, wallet):
    def wait_hears(*expected):
        wait_for(lambda: len(call.having("type")) >= len(expected), "the changes")
        assert [(change["type"], change.get("id")) for change in call.having("type")] == list(expected)

    first, second = map(tx_id, payments := plant(lone, wallet.pay_many(2)))
    call = client.start(lone.api, "changes")
    wait_hears(*(so_far := [("added", first), ("added", second), ("current", None)]))
    lone.take_block(1, payments[:1])
    wait_hears(*so_far, ("removed", first))
    lone.kill()
    lone.restart()
    wait_hears(*so_far, ("removed", first), ("reset", None), ("added", second), ("current", None))
