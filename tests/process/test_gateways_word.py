"""What all three light wallets take for a gateway's yes, no and silence, and how gateways keep their roles."""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from fcntl import LOCK_EX, flock
from pathlib import Path

import pytest
from nacl.signing import SigningKey

from light_wallets import KINDS
from mock_gateways import MockGateway, MockNetwork
from nodes import wait_for
from payments import Wallet, tx_id
from socks_proxies import Microsocks
from test_clients import installed
from test_orders import kind, only, stage
from wallet_stage import SEED, Stage

__all__ = ["installed", "kind", "stage"]  # fixtures


@pytest.fixture
def gateways():
    return 3


def test_a_stand_in_that_was_given_the_payment_cannot_alone_call_it_out(stage):
    own, checker, stand_in = stage.servers
    own.loses_payments, checker.whole_from, stand_in.swallows, stand_in.calls_all = True, 1, True, "seen"
    assert not stage.pay(25).id
    own.loses_payments = False
    assert stage.paid(25) in stage.chain.out


@only("fault", {"is_down": True}, {"busy_for": 2}, {"busy_for": 99}, {"calls_all": "unknown"})
def test_a_checker_cannot_hide_what_two_others_say(stage, fault):
    first = stage.paid(25)
    stage.chain.block()
    vars(stage.servers[1]).update(fault)
    assert stage.call("status", first)[0].get("state") == "confirmed"


@only("gateways", 12)
@only("fault", "swallows", "loses_payments")
@only("failing", 0, 5, 9)
def test_a_payment_goes_on_to_further_gateways_until_it_is_out(stage, fault, failing):
    carriers = [server for place, server in enumerate(stage.servers) if place not in (1, 3)]
    for carrier in carriers[:failing]:
        setattr(carrier, fault, True)
    assert stage.paid(25) in stage.chain.out
    given = [server for server in stage.servers if server.given]
    assert given == carriers[:len(given)] and len(given) <= failing + 1 + bool(failing)


def test_a_list_is_narrowed_until_it_is_whole(stage):
    first = stage.paid(25)
    stage.set_all(whole_from=12)
    assert stage.call("status", first)[0].get("state") == "seen"


def test_a_list_that_is_cut_by_too_short_a_prefix_gets_the_payment_shown_to_nobody_else(stage):
    stage.set_all(whole_from=5, prefix_bits=5)
    stage.servers[0].prefix_bits = 0
    assert stage.paid(25) and not stage.servers[2].given


def test_one_gateways_word_is_not_enough_when_the_others_are_silent(stage):
    stage.set_all(is_down=True)
    vars(stage.servers[0]).update(is_down=False, swallows=True, calls_all="seen")
    assert not stage.pay(25).id
    assert "too few gateways" in stage.call("status", *stage.chain.posted)[1]


@only("requests", 5, 99)
def test_a_busy_gateway_keeps_its_role(stage, requests):
    stage.paid(25)
    stage.servers[0].busy_for = requests
    assert bool(stage.pay(40).id) == (requests == 5) and "accounts" not in stage.servers[2].asked


def test_the_stand_in_gives_the_account_while_the_own_gateways_ledger_is_stale(stage):
    stage.chain.spend_elsewhere()
    stage.servers[0].stale_at = 0
    assert stage.chain.posted[stage.paid(25)].nonce == 1


def test_an_own_gateway_that_gets_no_blocks_hides_no_cancellation(stage):
    first = stage.paid(25)
    stage.servers[0].stale_at = 0
    assert stage.cancel(first).id


@only("kind", "command-line")
def test_through_a_proxy_no_gateway_is_struck_out_for_its_port(stage, tmp_path):
    proxy, port = Microsocks(tmp_path / "socks"), stage.servers[0].server_port
    stage.callback(proxy.stop)
    proxy.start()
    addresses = [*(server.address for server in stage.servers[1:]), f"127.0.0.2:{port}", f"localhost:{port}"]
    file = stage.wallet.file.with_suffix(".gateways")
    file.write_text("".join(f"{address} test\n" for address in addresses))
    stage.wallet.addresses = []
    assert stage.call("status", seed_node=addresses[-1], proxy=proxy.address)[0]
    assert file.read_text().split()[::2] == addresses


@only("kind", "command-line")
def test_new_gateways_do_not_change_the_network(stage):
    stage.wallet.file.with_suffix(".gateways").write_text("gone.invalid:80 lark\n")
    assert "not on the network lark" in stage.pay(25).said


@only("kind", "command-line")
def test_a_seed_that_is_known_by_name_and_by_address_is_one_gateway(stage):
    addresses, file = [server.address for server in stage.servers], stage.wallet.file.with_suffix(".gateways")
    seed = f"localhost:{stage.servers[0].server_port}"
    file.write_text("".join(f"{address} test\n" for address in [addresses[0], seed, *addresses[1:]]))
    assert stage.call("status", seed_node=seed)[0] and file.read_text().split()[::2] == addresses


@only("kind", "command-line")
def test_a_slow_look_up_does_not_use_up_a_gateways_time(stage):
    stage.wallet.addresses, stage.env["SLOW_LOOKUPS"] = [f"localhost:{stage.servers[0].server_port}"], "1"
    assert stage.call("status", network="test")[0]


def test_watchers_return_to_their_own_gateway_once_it_is_back(installed, tmp_path):
    with ExitStack() as stack:
        stages = [stack.enter_context(Stage(name, installed, tmp_path / name, 3)) for name in KINDS]
        for each in stages:
            each.servers[0].is_down = True
            stack.callback(each.wallet.start("watch").process.kill)
            wait_for(lambda: "payments" in each.servers[2].asked, "a poll of the stand-in")
            each.heal()
        wait_for(lambda: all("payments" in each.servers[0].asked for each in stages), "polls of the own gateways", 90)


def start_watching(stage):
    """Returns the file of all that it says."""
    said = stage.wallet.file.with_name("said")
    with said.open("w") as out:
        command = stage.wallet.command("watch", [], {})
        stage.callback(subprocess.Popen(command, env=stage.env | {"DIE_AT_SYNC": "0"}, stdout=out, stderr=out).kill)
    return said


def test_a_watcher_that_loses_its_cursor_says_gap_however_soon_it_notices(stage):
    def has_said_gap():
        return '"gap"' in said.read_text() or "expired unseen" in said.read_text()

    said = start_watching(stage)
    wait_for(lambda: stage.servers[0].asked.count("payments") > 2, "three polls")
    assert not has_said_gap()
    stage.servers[0].cursor = "new"
    wait_for(has_said_gap, "the gap")


@only("is_older", False, True)
def test_a_fast_clock_hides_no_arrival(stage, is_older):
    payment = Wallet().pay(bytes(SigningKey(bytes.fromhex(SEED)).verify_key), minutes=20)
    stage.set_all(is_older=is_older, arrivals=[{"id": tx_id(payment), "state": "seen", "hex": payment.hex()}])
    stage.wallet.clock.set(stage.chain.minute + 40)
    said, words = start_watching(stage), ['"gap"', "expired unseen"] if is_older else [tx_id(payment)]
    wait_for(lambda: any(word in said.read_text() for word in words), "the payment, or a gap")
    wait_for(lambda: stage.servers[0].asked.count("payments") > 2, "three polls")
    assert said.read_text().count(tx_id(payment)) == (not is_older)


def test_a_watchers_first_page_may_be_slow(stage):
    own, queries = stage.servers[0], []
    at_once = own._get_payments
    own._get_payments = lambda path, query: queries.append(query) or time.sleep(3.2) or at_once(path, query)
    start_watching(stage)
    wait_for(lambda: any("after" in query for query in queries), "a poll with the first page's cursor")


def test_an_interim_answer_and_a_long_head_are_passed_over(stage):
    def answer(out):
        document = {"ids": [{"id": "11" * 32, "state": "seen"}], "more": False, "network": "test"}
        body = json.dumps(document | dict.fromkeys(["min_fee", "suggested", "prefix_bits"], 1)).encode()
        out.write(b"HTTP/1.1 103 Early Hints\r\nLink: </a>; rel=preload\r\n\r\n")
        out.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\n" + 3 * b"Policy: %b\r\n" % (3 * (b"a" * 3000,)))
        out.write(b"Content-Length: %d\r\n\r\n%b" % (len(body), body))

    proxied = stage.enter_context(closing(MockGateway(MockNetwork())))
    proxied.raw, stage.wallet.addresses = answer, [proxied.address]
    assert stage.call("status", "11" * 32)[0].get("state") == "seen"


def test_a_chunk_with_no_size_is_not_read_to_its_end(stage):
    def answer(out):
        out.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n-1\r\n")
        for _ in range(64):
            out.write(bytes(1 << 20))
        whole.append(True)

    whole, hostile = [], stage.enter_context(closing(MockGateway(MockNetwork())))
    hostile.raw, stage.wallet.addresses = answer, [hostile.address]
    assert not stage.pay(25).id and not whole


@only("kind", "command-line")
def test_a_command_waits_for_the_list_that_another_is_drawing(stage):
    file, last = stage.wallet.file.with_suffix(".gateways"), stage.servers[2].address
    with ThreadPoolExecutor() as background:
        with open(f"{file}.lock", "w") as lock:
            flock(lock, LOCK_EX)
            status, inode = background.submit(stage.call, "status"), f":{os.fstat(lock.fileno()).st_ino} "
            wait_for(lambda: status.done() or Path("/proc/locks").read_text().count(inode) > 1, "the command")
            assert not status.done()
            file.write_text(f"{last} test\n")
        assert status.result()[0]["gateway"] == last


@only("kind", "command-line")
@only("sync", 1, 2)
def test_the_list_and_its_folder_are_synced_before_a_gateway_learns_the_key(stage, sync):
    stage.call("status", die_at_sync=sync)
    assert not any("accounts" in server.asked for server in stage.servers)


@only("kind", "python", "typescript")
def test_a_client_that_goes_through_tor_waits_for_a_slow_circuit(stage):
    own = stage.servers[0]
    stage.chain.after_post = lambda _, is_new: is_new and time.sleep(3.5)
    assert stage.paid(25, proxied=True) and [server for server in stage.servers if server.given] == [own]
