"""The Python client keeps its connections to its own node, and never takes one's end for an answer."""

import json
import os
import ssl
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from embedding import run
from nodes import ROOT, wait_for

sys.path.append(str(ROOT / "clients/python"))
from larkspur import Key, Node, Refused  # noqa: E402

STATUS = {"run": "1"}
REFUSAL = {"status": 422, "code": "unfunded", "detail": "No.", "run": "1"}


class Answers(BaseHTTPRequestHandler):
    protocol_version, wbufsize = "HTTP/1.1", -1

    def setup(self):
        super().setup()
        self.server.connections.append(self.connection)

    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.faults.pop(0) if self.server.faults else None
        self.close_connection = fault in ("hangs up", "hangs up afterwards")
        if fault == "hangs up":
            return
        status, document = 200, STATUS if self.command == "GET" else {"results": [REFUSAL]}
        if "/transactions/00" in self.path or fault == "drains":
            status, code = (503, "draining") if fault else (404, "not-found")
            document = {"status": status, "code": code, "detail": "No."}
        body, kind = json.dumps(document).encode(), "json" if status == 200 else "problem+json"
        self.wfile.write(b"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n" * (fault == "hints"))
        head = f"HTTP/1.1 {status} X\r\nContent-Type: application/{kind}\r\nContent-Length: {len(body)}\r\n\r\n"
        self.wfile.write(head.encode() + body)

    do_POST = do_GET


@pytest.fixture
def server(monkeypatch):
    monkeypatch.setattr("larkspur.connections.Connections.kept.__defaults__", (600,))  # for a busy machine
    with ThreadingHTTPServer(("127.0.0.1", 0), Answers) as made:
        made.connections, made.faults, made.retries = [], [], []
        made.node = Node(f"127.0.0.1:{made.server_port}", on_retry=made.retries.append)
        threading.Thread(target=made.serve_forever, args=[0.02], daemon=True).start()
        yield made
        made.shutdown()


def test_answers_of_every_kind_share_one_connection_and_threads_have_one_each_at_most(server):
    server.faults = [None, "hints"]
    assert [server.node.status(), server.node.status(), server.node.transaction("00")] == [STATUS, STATUS, None]
    assert (server.node.status(), len(server.connections)) == (STATUS, 1)
    with ThreadPoolExecutor(4) as threads:
        assert all(threads.map(lambda _: server.node.status() == STATUS, range(200)))
    assert len(server.connections) <= 4 and server.retries == []


@pytest.mark.parametrize("fault", ["hangs up", "hangs up afterwards"])
def test_a_kept_connection_that_ends_costs_a_question_no_retry(server, fault):
    server.node.status()
    server.faults = [fault]
    assert [server.node.status(), server.node.status()] == [STATUS, STATUS]
    assert (len(server.connections), server.retries) == (2, [])


@pytest.mark.parametrize("fault, may_travel", [("hangs up", True), ("hangs up afterwards", False)])
def test_a_payment_may_travel_only_if_it_was_sent_on_a_connection_that_ended(server, fault, may_travel):
    payment = Key.generate().sign(network="test", payee="ab" * 32, amount=1, nonce=0)
    server.faults = [None, fault] if may_travel else [fault]
    server.node.account(payment.payer)
    wait_for(lambda: may_travel or server.connections[0].fileno() < 0, "the server to hang up")
    with pytest.raises(Refused) as refused:
        server.node.submit(payment)
    assert (refused.value.may_travel, len(server.retries)) == (may_travel, may_travel)


def test_after_a_busy_answer_it_dials_again_so_that_a_balancer_can_choose_another_node(server):
    server.faults = [None, "drains"]
    assert [server.node.status(), server.node.status(), len(server.connections)] == [STATUS, STATUS, 2]


def test_a_forked_process_makes_its_own_connection(server):
    server.node.status()
    if (child := os.fork()) == 0:
        try:
            server.node.status()
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    assert len(server.connections) == 2
    assert (server.node.status(), len(server.connections)) == (STATUS, 2)


def test_the_authorities_are_loaded_once_and_again_only_after_a_bad_certificate(server, tmp_path, monkeypatch):
    file, trusted = tmp_path / "node.pem", tmp_path / "trusted.pem"
    run(*"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node".split(),
        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", f"{file}.key", "-out", file)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(file, f"{file}.key")
    server.socket = context.wrap_socket(server.socket, server_side=True)
    loads, load = [], ssl.SSLContext.load_default_certs
    monkeypatch.setattr(ssl.SSLContext, "load_default_certs", lambda *given: loads.append(load(*given)))
    monkeypatch.setenv("SSL_CERT_FILE", str(trusted))
    for _ in range(3):
        node = Node(f"https://127.0.0.1:{server.server_port}", on_retry=lambda _: trusted.write_text(file.read_text()))
        assert node.status() == STATUS
    assert len(loads) == 2
