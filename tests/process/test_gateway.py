"""`--public-api` on real nodes: what anybody may ask, how often, and that it shows nothing of the node's secrets."""

import http.client
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from email.utils import parsedate_to_datetime

from nodes import OCTETS, ROOT, connect, exchange, larkspur, preloading, wait_for
from pages import follow
from payments import Wallet, tx_id
from ports import claim_port
from raw_peer import STEM, RawPeer, carried_in
from test_clock_jumps import WallClock

GUIDE = ROOT / "docs/operators/gateway.md"
PAY = "/v1/transactions"
ANY_ACCOUNT = "/v1/accounts/" + "0" * 64
CHAIN = ["--ledger", "chain", "--block-timeout", 600]
STINGY = ["--public-api-rate", 1]


def gateway(network, *peers, flags=(), **options):
    return network.public(*peers, flags=["--public-api", "127.0.0.1:0", *flags], **options)


def door(node):
    return (node.data / "public-api.address").read_text().strip()


def line_to(address, from_host=None, first=b""):
    connection = http.client.HTTPConnection(address, timeout=30)
    connection.sock = connect(address, from_host)
    connection.sock.sendall(first)
    return closing(connection)


def ask(node, target, body=None, method=None, headers=OCTETS):
    with line_to(door(node)) as connection:
        return exchange(connection, method or ("GET" if body is None else "POST"), target, body, headers)


def states(node, payment):
    return [item["state"] for item in ask(node, f"/v1/ids?prefix={tx_id(payment)}&after=&wait=10").body["ids"]]


def burst(address, count=20, headers=lambda _: {}, **line):
    """The statuses of so many requests at once."""

    def one(number):
        with line_to(address, **line) as connection:
            return exchange(connection, "GET", ANY_ACCOUNT, None, headers(number)).status

    with ThreadPoolExecutor(count) as threads:
        return set(threads.map(one, range(count)))


def a_new_name(number):
    return {"X-Forwarded-For": f"192.0.2.{number}"}


def test_a_payment_at_one_gateway_wakes_its_payee_at_another_and_is_then_confirmed(network, wallet):
    first = gateway(network, flags=CHAIN)
    second = gateway(network, first, flags=CHAIN)
    for node in first, second:
        node.wait_watching(1, accounts=[wallet.account(10_000)])
    payee = bytes(range(32))
    payment, sales = wallet.pay(payee), f"/v1/payments?payee_prefix={payee.hex()}"
    cursor = ask(second, f"{sales}&after=now").body["next_after"]
    with ThreadPoolExecutor() as thread:
        waiting = thread.submit(ask, second, f"{sales}&after={cursor}&wait=25")
        paid_at = time.monotonic()
        assert ask(first, PAY, payment)[::2] == (202, {"id": tx_id(payment)})
        page = waiting.result().body
    assert time.monotonic() - paid_at >= 0.5
    assert page["entries"] == [{"id": tx_id(payment), "state": "seen", "hex": payment.hex()}]
    assert ask(second, f"{sales}&after={page['next_after']}").body["entries"] == []
    account = ask(second, f"/v1/accounts/{payment[5:37].hex()}").body
    assert (account["next_nonce"], account["pending_nonce"], account["available"]) == (0, 1, 10_000 - 301)

    bump = wallet.pay(payee, nonce=0, fee=600)
    assert [ask(second, PAY, sent).status for sent in (payment, bump)] == [202, 409]
    assert ask(second, PAY + "?replace=true", bump).status == 202
    assert states(first, bump) == ["seen"]
    first.take_block(2, [bump], [wallet.account(9399, next_nonce=1)])
    assert states(first, payment) + states(first, bump) == ["replaced", "confirmed"]


def test_it_serves_any_origin_with_no_token_and_nothing_but_its_five_requests(network):
    node = gateway(network)
    page = {"Origin": "https://wallet.example", "Host": "gateway.example"}
    for method, target, status in [
        ("GET", "/v1/fees", 200),
        ("OPTIONS", PAY, 204),
        ("GET", "/v1/ids", 400),
        ("GET", "/v1/ids?prefix=xy", 400),
        ("GET", "/v1/ids?prefix=a&bits=5", 400),
        ("GET", "/v1/ids?prefix=a&prefix=b", 400),
        ("GET", "/v1/ids?prefix=" + "0" * 65, 400),
        ("GET", "/v1/payments?payee_prefix=&after=1", 400),
        ("GET", "/v1/payments?payee=00", 400),
        ("GET", "/v1/accounts/00", 400),
        *[("GET", path, 404) for path in ("/v1/status", "/v1/pool", "/v1/peers", "/metrics", "/livez")],
        *[("GET", path, 404) for path in (PAY, f"{PAY}/{'0' * 64}", "/v1/pool/best", "/v1/events", "/openapi.json")],
        *[("POST", path, 404) for path in (f"{PAY}/batch", f"{PAY}/lookup", "/v1/chain", "/v1/fees", "/v1/drain")],
    ]:
        answer = ask(node, target, method=method, headers=page | node.chain_header())
        assert (target, answer.status, answer.headers["Access-Control-Allow-Origin"]) == (target, status, "*")
    refused = larkspur("node", "--data", node.data, "--public-api", "127.0.0.1:0", "--check")
    assert refused.returncode == 2 and "--public-api needs --listen" in refused.stderr


def test_it_names_its_minute(network):
    before, node = time.time() // 60, gateway(network)
    assert before <= wait_for(lambda: ask(node, "/v1/fees").body.get("minute"), "its fees") <= time.time() // 60


def test_a_node_that_holds_an_own_payment_answers_as_one_that_does_not_and_never_early(network, wallet):
    holder, bystander = gateway(network, flags=CHAIN), gateway(network, flags=CHAIN)
    own, rival, next_one = wallet.pay(amount=600), wallet.pay(nonce=0), wallet.pay(amount=600)
    questions = [(f"/v1/accounts/{own[5:37].hex()}", None), ("/v1/fees", None), ("/v1/ids?prefix=", None)]
    questions += [("/v1/payments?payee_prefix=", None), (PAY, own[:-1] + bytes([own[-1] ^ 1])), (PAY, next_one)]
    questions += [(PAY + "?replace=true", rival), (PAY, own)]

    def answers(node):
        for target, body in questions:
            asked_at = time.monotonic()
            answer = ask(node, target, body)
            assert time.monotonic() - asked_at >= (0.25 if body else 0.05)
            yield answer.status, answer.body | {"next_after": None, "minute": None}

    for node in holder, bystander:
        node.take_block(1, accounts=[wallet.account(1500)])
    holder.accept([own])  # with no peers, it stays there
    time.sleep(1.1)
    assert holder.state(own) == "relaying"
    assert list(answers(holder)) == list(answers(bystander))


def test_a_copy_of_an_own_payment_waits_for_the_disk_like_any_other(network, wallet, tmp_path):
    node = gateway(network, env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk")))
    [own] = node.accept([wallet.pay()])
    (tmp_path / "disk.hangs").touch()
    codes = [ask(node, PAY, payment).body.get("code") for payment in (own, wallet.pay())]
    (tmp_path / "disk.hangs").unlink()
    assert codes == ["queue-full"] * 2


def test_an_answer_is_dated_by_its_request_and_not_by_the_work_for_it(network):
    node, asked_at = gateway(network), time.time()
    answer = ask(node, "/v1/payments?payee_prefix=&wait=3")
    assert asked_at - 2 < parsedate_to_datetime(answer.headers["Date"]).timestamp() <= time.time() - 3


def test_a_stop_lets_an_answer_wait_for_its_beat(network, wallet):
    def stop_before_the_beat():
        node = gateway(network)
        with line_to(door(node)) as line:
            asked_at = time.monotonic()
            line.request("POST", PAY, wallet.pay(), OCTETS)
            wait_for(lambda: 'gateway_submissions_total{answer="accepted"} 1' in node.get("/metrics"), "it to be taken")
            node.process.terminate()
            wait_for(lambda: "stopping" in node.log.read_text(), "the stop to begin")
            in_time = time.monotonic() - asked_at < 0.2
            assert line.getresponse().status == 202
        assert node.wait_exit() == 0
        return in_time

    wait_for(stop_before_the_beat, "a stop that comes before the answer is due", seconds=120)


def test_a_repeat_gets_202_though_a_fork_has_taken_its_funds_but_a_copy_of_an_own_payment_does_not(network):
    node, guest, owner = gateway(network, flags=CHAIN), Wallet(), Wallet()
    node.take_block(1, hash="01" * 32, parent="00" * 32)
    node.take_block(2, accounts=[guest.account(10**6), owner.account(10**6)], hash="02" * 32, parent="01" * 32)
    [own], hosted = node.accept([owner.pay()]), guest.pay()
    assert ask(node, PAY, hosted).status == 202
    assert node.state(hosted) == "relaying"
    node.take_block(2, hash="03" * 32, parent="01" * 32)
    for _ in range(2):
        assert ask(node, PAY, hosted).status == node.submit(hosted).status == 202
        assert ask(node, PAY, own).status != 202
        node.kill()
        node.start()


def test_what_both_branches_confirm_is_listed_as_confirmed_all_through_a_fork(network, wallet):
    node, payments = gateway(network, flags=[*CHAIN, "--public-api-rate", 100_000]), wallet.pay_many(3000)
    accounts = [wallet.account(1, next_nonce=len(payments))]
    node.take_block(1, accounts=[wallet.account(10**9)], hash="01" * 32, parent="00" * 32)
    node.take_block(2, payments, accounts, hash="02" * 32, parent="01" * 32)
    wait_for(lambda: states(node, payments[-1]) == ["confirmed"], "the lists")

    def fork_often():
        for branch in range(3, 11):
            node.take_block(2, payments, accounts, hash=f"{branch:02x}" * 32, parent="01" * 32)

    def read_meanwhile():
        shown = set()
        while not forking.done():
            shown |= {item["state"] for item in ask(node, "/v1/ids?prefix=0&after=").body["ids"]}
        return shown

    with ThreadPoolExecutor(17) as threads:
        forking = threads.submit(fork_often)
        readers = [threads.submit(read_meanwhile) for _ in range(16)]
    forking.result()
    assert set().union(*(reader.result() for reader in readers)) == {"confirmed"}


def test_a_guests_payment_is_seen_once_a_peer_holds_it_and_no_sooner(network, wallet):
    node, payment = gateway(network), wallet.pay()
    assert ask(node, PAY, payment).status == 202
    node.wait_holds([payment])
    assert node.state(payment) == "relaying"
    node.accept([payment])
    assert node.state(payment) == "relaying"
    network.public(node)
    wait_for(lambda: node.state(payment) == "seen", "a witness")


def test_a_payee_is_told_of_a_gap_when_the_chain_skips_blocks(network, wallet):
    node = gateway(network, network.public()).wait_ready()
    payments = "/v1/payments?payee_prefix=&after="
    before = ask(node, payments).body
    node.take_block(1, [unheard := wallet.pay()])
    later = payments + before["next_after"] + "&wait=5"
    shown = wait_for(lambda: (page := ask(node, later).body)["entries"] and page, "it")
    assert "gap" not in before | shown and [entry["id"] for entry in shown["entries"]] == [tx_id(unheard)]
    node.take_block(3)
    wait_for(lambda: ask(node, payments + before["next_after"] + "&wait=5").body.get("gap"), "the gap")


def test_a_payment_outlives_a_crash_and_leaves_as_a_stem_though_the_send_proxy_is_down(network, wallet, tmp_path):
    def stems_at(listener):
        peer = RawPeer.accept(listener)
        stack.enter_context(peer.socket)
        return lambda: [carried_in(message) for message in peer.poll() if message[:1] == STEM]

    (config := tmp_path / "node.toml").write_text("protocol.origin_embargo = 20")  # so that it is not launched
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        listener.settimeout(30)
        flags = ["--connect", f"127.0.0.1:{listener.getsockname()[1]}", "--send-proxy", f"127.0.0.1:{claim_port()}"]
        node, payment = gateway(network, flags=[*flags, "--config", config]), wallet.pay()
        stems = stems_at(listener)
        wait_for(node.peers, "the link")
        assert node.submit(payment).body["code"] == "proxy-down"
        cursor = ask(node, "/v1/payments?payee_prefix=").body["next_after"]
        assert ask(node, PAY, payment).status == 202
        assert wait_for(stems, "its stem") == [[payment]]
        assert node.state(payment) == "relaying"
        node.kill()
        node.start()
        assert wait_for(stems_at(listener), "its stem after the crash") == [[payment]]
        assert ask(node, f"/v1/payments?payee_prefix=&after={cursor}").body["code"] == "stale-cursor"
    node.stop()
    network.nodes[-1].flags = []  # no gateway any more, and no proxy
    node.start().wait_holds([payment])


def test_a_caller_over_its_limit_is_told_when_to_return_and_cannot_rename_itself(network):
    node = gateway(network, flags=STINGY)
    assert burst(door(node), headers=a_new_name) == {200, 429}
    refused = wait_for(lambda: (answer := ask(node, "/v1/fees")).status == 429 and answer, "a refusal")
    assert refused.body["code"] == "rate-limited" and refused.headers["Retry-After"] == "1"
    assert burst(door(node), 4, from_host="127.0.0.2") == {200}
    wait_for(lambda: ask(node, ANY_ACCOUNT).status == 200, "the limit to let it in again")
    assert re.search(r'larkspur_gateway_requests_total\{result="limited"\} [1-9]', node.get("/metrics"))
    assert node.log.read_text().count("--trusted-proxy") == 1


def test_a_caller_with_too_many_connections_cannot_keep_another(network):
    node = gateway(network, flags=STINGY)
    with ExitStack() as stack:
        lines = [stack.enter_context(line_to(door(node))) for _ in range(5)]
        assert {exchange(line, "GET", ANY_ACCOUNT).headers["Connection"] for line in lines[:4]} == {"keep-alive"}
        asked_at = time.monotonic()
        answer = exchange(lines[4], "GET", "/v1/payments?payee_prefix=&wait=55")
    assert (answer.status, answer.headers["Connection"]) == (200, "close")
    assert time.monotonic() - asked_at >= 0.5


def test_behind_the_documented_nginx_each_caller_has_its_own_limit(network, nginx, wallet):
    node = gateway(network, flags=[*STINGY, "--trusted-proxy", "127.0.0.1"])
    settings = re.search(r"```nginx\n(.*?)```", GUIDE.read_text(), re.DOTALL)[1]
    front = nginx(settings.replace("127.0.0.1:7402", door(node)))
    assert burst(front, headers=a_new_name, from_host="127.0.0.2") == {200, 429}
    with line_to(front, "127.0.0.3") as connection:
        assert exchange(connection, "POST", PAY, wallet.pay(), OCTETS).status == 202


def test_an_ipv6_network_is_one_caller_and_so_is_each_circuit_of_tor(network):
    address = door(gateway(network, flags=[*STINGY, "--trusted-proxy", "127.0.0.1"]))
    assert burst(address, headers=lambda host: {"X-Forwarded-For": f"192.0.2.{host}, 3fff:0:0:1::{host}"}) == {200, 429}
    assert burst(address, 4, headers=lambda host: {"X-Forwarded-For": f"[3fff:0:0:2::{host}]:443"}) == {200}
    circuit = b"PROXY TCP6 fc00:dead:beef:4dad::0:%d ::1 %d 80\r\n"
    assert burst(address, headers=a_new_name, first=circuit % (1, 1)) == {200, 429}
    assert burst(address, 4, first=circuit % (2, 2)) == {200}


def test_the_guide_does_what_it_shows(tmp_path):
    follow(GUIDE, tmp_path)


def test_a_payee_is_told_of_a_gap_when_the_gateway_has_long_had_no_block(network, tmp_path):
    clock = WallClock(tmp_path / "clock")
    node = gateway(network, network.public(), flags=CHAIN, env=clock.env | {"SLEEPS_AT": str(tmp_path / "sleep")})
    node.wait_ready()
    payments = "/v1/payments?payee_prefix=00&wait=2&after="
    before = ask(node, payments + wait_for(lambda: ask(node, payments).body.get("next_after"), "a list")).body
    assert "gap" not in before
    (tmp_path / "sleep").touch()
    wait_for(lambda: ask(node, payments + before["next_after"]).body.get("gap"), "the gap")


def test_a_gateway_names_the_minute_that_it_goes_by(network, tmp_path):
    clock = WallClock(tmp_path / "clock")
    clock.set(clock.true_minute - 60)
    node = gateway(network, flags=CHAIN, env=clock.env)
    for height in range(1, 6):
        node.take_block(height, time=clock.true_minute * 60)
    wait_for(lambda: ask(node, "/v1/fees").body.get("minute", 0) >= clock.true_minute, "the chain's minute")
