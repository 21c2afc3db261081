"""What is common to the whole API: who may use it, and its limits."""

import re
import stat
import time

import pytest

from nodes import OCTETS, connect, exchange, wait_for
from payments import tx_id
from raw_peer import hangs_up

STATUS = b"GET /v1/status HTTP/1.1\r\n"


def raw_answer(node, request):
    with connect(node.api) as sock, sock.makefile("rb") as answer:
        sock.sendall(request)
        return answer.read()


def test_status_and_peers_describe_the_links(network, wallet):
    hub = network.public()
    assert hub.status() == {
        "ready": False,
        "watching": False,
        "behind": False,
        "behind_ms": pytest.approx(0, abs=30_000),
        "line_too_thin": False,
        "closed_minutes": 0,
        "missed_payments": 0,
        "makers": [],
        "minute": pytest.approx(time.time() / 60, abs=2),
        "network": "test",
        "peers": {"outbound": 0, "inbound": 0},
        "pool": {"transactions": 0, "bytes": 0},
        "min_fee": 0,
        "chain": {"ledger": "open", "height": 0, "hash": "0" * 64, "final": 0},
        "traffic": {"sent": 0, "received": 0},
    }
    home = network.home(hub).wait_ready()
    hub.wait_holds(home.accept(wallet.pay_many(10)))
    status = hub.status()
    assert (status["peers"], status["pool"]) == ({"outbound": 0, "inbound": 1}, {"transactions": 10, "bytes": 3000})
    [peer] = home.get("/v1/peers")["peers"]
    assert (peer["address"], peer["direction"], peer["listens"]) == (hub.listen, "outbound", True)
    assert peer["traffic"]["sent"] > 3000 and status["traffic"]["received"] > 3000
    assert 'larkspur_submissions_total{answer="accepted"} 10\n' in home.get("/metrics")


@pytest.mark.parametrize(
    "method, target, status, code",
    [
        ("GET", "/nothing", 404, "not-found"),
        ("GET", "/v1/transactions/" + "0" * 64, 404, "not-found"),
        ("GET", "/v1/transactions/xyz", 400, "bad-request"),
        ("GET", "/v1/transactions", 405, "method-not-allowed"),
        ("DELETE", "/v1/pool", 405, "method-not-allowed"),
    ],
)
def test_a_wrong_request_gets_a_problem_and_the_connection_lives_on(lone, method, target, status, code):
    with lone.connection() as connection:
        answer = exchange(connection, method, target)
        assert (answer.status, answer.body["code"]) == (status, code)
        first_socket = connection.sock
        assert exchange(connection, "GET", "/v1/status").status == 200
        assert connection.sock is first_socket


@pytest.mark.parametrize(
    "headers, status",
    [
        ({"Origin": "https://example.org"}, 403),
        ({"Origin": "null"}, 403),
        ({"Sec-Fetch-Site": "cross-site"}, 403),
        ({"Host": "example.org:7401"}, 403),
        ({"Host": "127.0.0.1.example.org"}, 403),
        ({"Host": "0.0.0.0:7401"}, 403),
        ({"Host": "[::]:7401"}, 403),
        ({"Host": "[::ffff:7f00:1]:7401"}, 403),
        ({"Host": "192.168.1.2:7401"}, 403),
        ({"Content-Type": "text/plain"}, 415),
        ({"Content-Type": "text/plain;a=,application/octet-stream"}, 415),
        ({"Host": "localhost:7401"}, 202),
        ({"Host": "[::1]"}, 202),
    ],
)
def test_a_web_page_can_neither_drive_nor_read_the_api(lone, wallet, headers, status):
    payment = wallet.pay()
    answer = lone.request("POST", "/v1/transactions", payment, OCTETS | headers)
    assert answer.status == status
    assert "Access-Control-Allow-Origin" not in answer.headers
    assert (lone.state(payment) is not None) == (status == 202)
    assert lone.request("GET", "/v1/pool", headers=headers).status == (403 if status == 403 else 200)


def test_only_an_allowed_origin_is_let_in_and_it_still_needs_the_token_and_cannot_post_blocks(network):
    shop = "https://shop.example"
    node = network.home(api="0.0.0.0:0", flags=["--allow-origin", shop])
    token = {"Authorization": "Bearer " + (node.data / "api.token").read_text().strip()}

    def ask(method, target, origin, headers):
        answer = node.request(method, target, headers={"Origin": origin, "Sec-Fetch-Site": "cross-site"} | headers)
        return answer.status, answer.headers["Access-Control-Allow-Origin"]

    assert ask("OPTIONS", "/v1/transactions", shop, {}) == (204, shop)
    assert ask("GET", "/v1/status", shop, {}) == (401, shop)
    assert ask("GET", "/v1/status", shop, token) == (200, shop)
    assert ask("POST", "/v1/chain", shop, node.chain_header()) == (403, None)
    for other in shop + ".evil.example", shop + ":8443", "http://shop.example", "null":
        assert ask("OPTIONS", "/v1/status", other, {}) == ask("GET", "/v1/status", other, token) == (403, None)


def test_a_node_without_peers_is_alive_and_says_why_it_is_not_ready(network):
    hub = network.public()
    answer = hub.request("GET", "/readyz")
    assert (answer.status, answer.body["code"], answer.body["detail"]) == (503, "not-ready", "The node has no peers.")
    hub.get("/livez")
    network.home(hub)
    wait_for(lambda: hub.request("GET", "/readyz").status == 200, "the node to be ready")


def test_an_unknown_parameter_is_named_in_valid_json_whatever_its_bytes(lone):
    assert b'"field":"p?y"' in raw_answer(lone, b"GET /v1/pool?after=0&&p\xffy HTTP/1.0\r\n\r\n")


def test_off_loopback_every_request_needs_the_token_which_survives_a_restart(network):
    node = network.home(api="0.0.0.0:0")
    token_file = node.data / "api.token"
    assert stat.S_IMODE(token_file.stat().st_mode) == 0o600
    token = token_file.read_text().strip()
    node.stop()
    node.start()
    for wrong in "", "Bearer ", f"Bearer {token[:-1]}", f"Bearer {token[:-1]}x", token:
        answer = node.request("GET", "/metrics", headers={"Authorization": wrong})
        assert (answer.status, answer.headers["WWW-Authenticate"]) == (401, "Bearer")
    headers = {"Authorization": f"Bearer {token}", "Host": "node.example.org"}
    assert node.request("GET", "/v1/status", headers=headers).status == 200
    assert token not in node.log.read_text()


@pytest.mark.parametrize(
    "request_bytes, statuses",
    [
        (b"\x16\x03\x01 not http\r\n\r\n", [400]),
        (STATUS + b"X: " + b"x" * 100_000 + b"\r\n\r\n", [431]),
        (b"POST /v1/transactions HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n", [413]),
        (b"POST /v1/transactions HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + b"x" * 100_000, [400]),
        ((STATUS + b"\r\n") * 2 + b"GET /v1/pool HTTP/1.0\r\n\r\n", [200] * 3),
    ],
    ids=["garbage", "long header", "long body", "endless chunk", "pipelined"],
)
def test_odd_http_is_answered_and_then_closed(lone, request_bytes, statuses):
    found = re.findall(rb"HTTP/1.1 (\d{3}) ", raw_answer(lone, request_bytes))
    assert list(map(int, found)) == statuses


def test_a_client_that_expects_100_continue_gets_it(lone, wallet):
    payment = wallet.pay()
    with connect(lone.api) as sock:
        sock.sendall(
            b"POST /v1/transactions HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 300\r\n"
            b"Content-Type: application/octet-stream\r\n\r\n"
        )
        assert sock.recv(4096).startswith(b"HTTP/1.1 100 ")
        sock.sendall(payment)
        assert tx_id(payment).encode() in sock.recv(4096)


def test_a_request_that_never_ends_is_cut_off(lone):
    with connect(lone.api) as sock:
        sock.sendall(STATUS)
        assert hangs_up(sock)


def test_idle_connections_cannot_lock_out_a_wallet_or_use_up_the_descriptors(network, wallet):
    node = network.public(descriptors=800)
    idle = [connect(node.api) for _ in range(900)]
    node.accept([wallet.pay()])
    assert hangs_up(idle[0])
    network.home(node).wait_ready()
