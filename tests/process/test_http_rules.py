"""What HTTP asks of every server, and queries of which no part may be passed over."""

import resource
import time
from contextlib import ExitStack
from email.utils import parsedate_to_datetime

import pytest

from nodes import OCTETS, connect, exchange
from payments import tx_id

KEY, OTHER = "ab" * 32, "cd" * 32
STREAM = b"GET /v1/pool HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n"


def first_answer(node, head):
    with connect(node.api) as sock:
        sock.sendall(head.encode() + b"\r\n\r\n")
        return sock.recv(65536).decode()


@pytest.mark.parametrize("accept", ["*/*", "text/event-stream"])
@pytest.mark.parametrize("target", ["/livez", "/readyz", "/metrics", "/v1/pool", f"/v1/events?payee={KEY}", "/nothing"])
def test_head_is_get_without_the_body_and_the_connection_lives_on(lone, target, accept):
    with lone.connection() as connection:
        connection.request("GET", target, headers={"Accept": accept})
        got = connection.getresponse()
    with lone.connection() as connection:
        head = exchange(connection, "HEAD", target, headers={"Accept": accept})
        assert (head.status, head.headers["Content-Type"]) == (got.status, got.headers["Content-Type"])
        assert abs(parsedate_to_datetime(head.headers["Date"]).timestamp() - time.time()) < 60
        first_socket = connection.sock
        assert exchange(connection, "GET", "/livez").body == {"ok": True} and connection.sock is first_socket


@pytest.mark.parametrize("target, allowed", [("/v1/pool", "GET, HEAD, OPTIONS"), ("/v1/transactions", "POST, OPTIONS")])
def test_options_and_a_wrong_method_list_the_right_ones(lone, target, allowed):
    for method, status in ("OPTIONS", 204), ("PUT", 405):
        answer = lone.request(method, target)
        assert (answer.status, answer.headers["Allow"]) == (status, allowed)
    assert lone.request("OPTIONS", "*").status == 204


@pytest.mark.parametrize(
    "head, status",
    [
        ("GET http://localhost/livez HTTP/1.1\r\nHost: example.org", 200),
        ("GET HTTP://127.0.0.1:7401/v1/pool?limit=1 HTTP/1.1", 200),
        ("GET http://example.org/livez HTTP/1.1\r\nHost: localhost", 403),
        ("GET /%6Civez HTTP/1.1", 200),
        ("POST /v1/chain/%62locks HTTP/1.1", 401),
        ("GET /livez%2 HTTP/1.1", 400),
        ("GET /v1/pool?after=%zz HTTP/1.1", 400),
        (f"GET /v1/accounts/more/{KEY} HTTP/1.1", 404),
        ("GET /livez HTTP/1.1\r\nHost: localhost\r\nHost: example.org", 400),
        ("GET /v1/pool HTTP/1.1\r\nLast-Event-ID: 1\r\nLast-Event-ID: 2", 400),
        ("POST /v1/transactions/batch HTTP/1.1\r\nTransfer-Encoding: gzip", 400),
        ("POST /v1/transactions HTTP/1.1\r\nContent-Encoding: gzip", 400),
    ],
)
def test_a_head_is_read_in_its_one_meaning_or_refused(lone, head, status):
    assert first_answer(lone, head).startswith(f"HTTP/1.1 {status} ")


def test_a_query_may_be_percent_encoded(pair, wallet):
    hub, home = pair
    hub.wait_holds(home.accept(wallet.pay_many(2)))
    payee = "".join(f"%{ord(digit):02X}" for digit in hub.pool()[0]["payee"])
    assert len(hub.get(f"/v1/pool?%6Cimit=%31&payee={payee}")["entries"]) == 1


@pytest.mark.parametrize(
    "target, body, field",
    [
        (f"/v1/events?payee={KEY}&payee={OTHER}", None, "payee"),
        (f"/v1/pool?payee={KEY}&limit=1&p%61yee={KEY}", None, "payee"),
        ("/v1/pool?after=1&after", None, "after"),
        (f"/v1/pool?payee[]={KEY}", None, "payee[]"),
        ("/v1/pool", f'{{"payee": "{KEY}"}}', "body"),
    ],
)
def test_a_filter_that_would_be_passed_over_is_named(lone, target, body, field):
    answer = lone.request("GET", target, body)
    assert (answer.status, answer.body["code"], answer.body["field"]) == (400, "bad-request", field)


@pytest.mark.parametrize(
    "accept, streams",
    [
        ("Text/Event-Stream; charset=utf-8", True),
        ("application/json, text/event-stream", True),
        ("text/html\r\nAccept: text/event-stream", True),
        ("text/html, text/event-stream;q=0.9, */*;q=0.8", True),
        ("text/event-stream; q=0", False),
        ("text/event-stream;q=0.5, application/json", False),
        ("text/html,application/xhtml+xml,*/*;q=0.8", False),
    ],
)
def test_a_list_in_accept_is_weighed(lone, accept, streams):
    answer = first_answer(lone, f"GET /v1/pool HTTP/1.1\r\nAccept: {accept}")
    assert f"Content-Type: {'text/event-stream' if streams else 'application/json'}\r\n" in answer


def test_a_payment_may_come_in_chunks_with_its_type_in_any_spelling(lone, wallet):
    payment = wallet.pay()
    headers = {"Content-Type": "Application/Octet-Stream ; charset=binary"}
    assert lone.request("POST", "/v1/transactions", iter([payment[:7], payment[7:]]), headers).body == {
        "id": tx_id(payment)
    }


def test_http_1_0_gets_no_100_continue(lone, wallet):
    with connect(lone.api) as sock:
        sock.sendall(b"POST /v1/transactions HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 300\r\n"
                     b"Content-Type: application/octet-stream\r\n\r\n")
        lone.get("/livez")  # so the node has seen the head alone
        sock.sendall(wallet.pay())
        assert sock.recv(4096).startswith(b"HTTP/1.1 202 ")


@pytest.mark.parametrize("kind, readers", [("home", 512), ("public", 90)])
def test_with_1024_files_streams_leave_room_for_everybody_else(network, wallet, kind, readers):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node = getattr(network, kind)(descriptors=1024)
    with ExitStack() as streams:
        answers = []
        for _ in range(600):
            stream = streams.enter_context(connect(node.api))
            stream.sendall(STREAM)
            answers.append(stream.recv(4096))
        assert all(answer.startswith(b"HTTP/1.1 200 ") for answer in answers[:readers])
        assert all(b'"too-many-readers"' in answer for answer in answers[readers:])
        assert node.request("POST", "/v1/transactions", wallet.pay(), OCTETS).status == 202
        node.take_block(1)
        node.get("/metrics")
    assert ("ulimit -n" in node.log.read_text()) == (readers < 512)
