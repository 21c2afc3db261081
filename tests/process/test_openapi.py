"""/openapi.json against running nodes, both ways: all that they answer is in it, and all that is in it happens."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from jsonschema import Draft202012Validator

from nodes import OCTETS, ROOT, connect, preloading, wait_for
from payments import Wallet, tx_id
from raw_peer import plant
from test_steps import block as make_block
from test_steps import head, lines

DOCUMENT = json.loads((ROOT / "src/node/api/openapi.json").read_text())
OPERATIONS = {(method.upper(), path): it for path, item in DOCUMENT["paths"].items() for method, it in item.items()}
PAY, BATCH = "/v1/transactions", "/v1/transactions/batch"
STEPS, SNAPSHOT = "/v1/chain", "/v1/chain/snapshot"
WATCH = "/v1/watches/{name}"
LOOKUP = "/v1/transactions/lookup"
ANY = "0" * 64


def resolved(part):
    """With its references filled in, and no field allowed that it does not name."""
    if isinstance(part, list):
        return list(map(resolved, part))
    if not isinstance(part, dict):
        return part
    if "$ref" in part:
        _, _, kind, name = part["$ref"].split("/")
        part = DOCUMENT["components"][kind][name] | {key: value for key, value in part.items() if key != "$ref"}
    closed = {"additionalProperties": False} if "properties" in part else {}
    return closed | {key: resolved(value) for key, value in part.items()}


def validate(value, schema):
    Draft202012Validator.check_schema(schema)
    Draft202012Validator(schema).validate(value)


class Witness:
    """Asks, holds each answer against the document, and remembers which of its responses have happened."""

    def __init__(self):
        self.seen = set()

    def ask(self, node, method, path, body=None, headers=OCTETS, query="", name=ANY):
        answer = node.request(method, re.sub(r"\{\w+\}", name, path) + query, body, headers)
        operation = resolved(OPERATIONS[method, path])
        assert set(re.findall(r"[?&](\w+)=", query)) <= {it["name"] for it in operation.get("parameters", [])}
        status = str(answer.status) if str(answer.status) in operation["responses"] else "default"
        described = operation["responses"][status]
        if "content" in described:
            validate(answer.body, described["content"][answer.headers["Content-Type"].split(";")[0]]["schema"])
        else:
            assert answer.body == ""
        if answer.status >= 400:
            assert answer.body["code"] in described["description"], (method, path, answer.body)
        self.seen.add((method, path, status))
        return answer


def pay_and_settle(witness, network):
    node, payer = network.public(flags=["--ledger", "chain"]), Wallet()
    network.home(node, flags=["--ledger", "chain"]).wait_ready()
    assert witness.ask(node, "POST", PAY, payer.pay(nonce=1)).body["code"] == "ledger-behind"
    node.take_block(1, accounts=[payer.account(10**6)])

    won, lost = plant(node, [payer.pay(nonce=0), payer.pay(nonce=0, amount=2)])
    for payment in payer.pay(nonce=1), payer.pay(nonce=0, amount=3), payer.pay(nonce=2, fee=1), b"", bytes(1025):
        witness.ask(node, "POST", PAY, payment)
    for payment in Wallet().pay(), payer.pay(network=b"lark"), payer.pay(minutes=1), won[:-64] + bytes(64):
        assert witness.ask(node, "POST", PAY, payment).status == 422
    witness.ask(node, "POST", PAY, won, {"Content-Type": "text/plain"})
    for listed in [won.hex(), payer.pay(nonce=2, fee=1).hex(), "not hex"], [""] * 1001, None:
        witness.ask(node, "POST", BATCH, json.dumps({"transactions": listed}))
    assert witness.ask(node, "POST", PAY, payer.pay(nonce=0, fee=900), query="?replace=true").status == 409
    assert witness.ask(node, "GET", "/v1/fees").body["histogram"]
    for query in "?max_bytes=999", "?max_bytes=999&hex=false&terms=false", "":
        witness.ask(node, "GET", "/v1/pool/best", query=query)
    for listed in [tx_id(won), ANY], [ANY] * 10_001, None:
        witness.ask(node, "POST", LOOKUP, json.dumps({"ids": listed}))
    assert "conflicts" in witness.ask(node, "GET", "/v1/pool").body["entries"][1]

    witness.ask(node, "GET", "/v1/events", query=f"?payee={ANY}")
    copied = witness.ask(node, "GET", "/v1/pool/changes").body["next_after"]
    node.take_block(2, [won], [payer.account(10**5, next_nonce=1)])
    for query in f"?after={copied}&limit=9&hex=false&terms=false", "?after=1-1-1", "?after=1":
        witness.ask(node, "GET", "/v1/pool/changes", query=query)
    for query in "?epoch=", "?after=1&epoch=another":
        witness.ask(node, "GET", "/v1/pool", query=query)
    for name in tx_id(won), tx_id(lost), ANY, "nonsense":
        witness.ask(node, "GET", "/v1/transactions/{id}", name=name)
        witness.ask(node, "GET", "/v1/accounts/{key}", name=name)
    assert witness.ask(node, "GET", "/v1/pool", query=f"?after=0&limit=1&payee={ANY}&hex=false&settled=true").body["entries"]
    witness.ask(node, "GET", "/v1/pool", query="?after=-1&terms=false")

    def types():
        events = witness.ask(node, "GET", "/v1/events", query=f"?payee={ANY}&after=0123abcd-1&limit=99").body["events"]
        return {event["type"] for event in events}

    wait_for(lambda: types() >= {"gap", "start", "seen", "conflict", "confirmed", "replaced"}, "the events")
    witness.ask(node, "GET", "/v1/events")
    assert witness.ask(node, "GET", "/v1/peers").body["peers"]
    assert witness.ask(node, "GET", "/openapi.json").body == DOCUMENT
    node.wait_ready()
    for path in "/v1/status", "/metrics", "/readyz", "/livez":
        witness.ask(node, "GET", path)


def take_steps(witness, network):
    node, payer = network.public(flags=["--ledger", "chain"]), Wallet()
    token = node.chain_header()
    step = head(node, blocks=[make_block(1, payer.pay())], accounts=[payer.account(1, 1)], makers={"epoch": 1, "keys": [ANY]})
    validate(step, resolved(DOCUMENT["components"]["schemas"]["Step"]))
    for posted in step, step, {}:
        witness.ask(node, "POST", STEPS, json.dumps(posted), token)
    witness.ask(node, "POST", STEPS, b"", token | {"Content-Length": str(257 << 20)})
    snapshot = lines(node, make_block(2), accounts=[payer.account(2, 1)])
    for body in snapshot, snapshot, [], [b"[" * (1 << 20)] * 257:
        witness.ask(node, "PUT", SNAPSHOT, iter(body), token)
    witness.ask(node, "GET", STEPS, None, token)


def draft(witness, network):
    node = network.public(flags=["--make-blocks", 9999])
    asked = {"parent": ANY, "time": 1, "max_bytes": 999}
    plant(node, [Wallet().pay()])
    for body in asked, asked | {"parent": "1" * 64}, {}:
        witness.ask(node, "POST", "/v1/chain/draft", json.dumps(body), node.chain_header())
    witness.ask(node, "GET", "/v1/pool/best", query="?max_bytes=1")
    assert witness.ask(node, "GET", "/v1/status").body["maker_key"]


def watch(witness, network):
    node = network.public()
    node.take_block(1, plant(node, [Wallet().pay()]))
    for keys in [ANY], ["00"], [ANY] * 10_001:
        witness.ask(node, "POST", f"{WATCH}/keys", json.dumps({"add": keys}))
    wait_for(lambda: witness.ask(node, "GET", f"{WATCH}/events", query="?from_height=0").body["events"][2:], "the sale")
    witness.ask(node, "GET", f"{WATCH}/events", query="?after=7&limit=1")
    for _ in range(2):
        witness.ask(node, "DELETE", WATCH)
    witness.ask(node, "GET", f"{WATCH}/events")


def exhaust(witness, network):
    disk = network.folder / "disk"
    node = network.public(flags=["--ledger", "chain"], env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(disk)))
    payer = Wallet()
    node.take_block(1, accounts=[payer.account(10**6)])
    long = json.dumps({"ids": [tx_id(*plant(node, [payer.pay(size=1024)]))] * 10_000})
    with ExitStack() as readers:
        for _ in range(32):
            readers.enter_context(node.connection()).request("POST", LOOKUP, long)
        wait_for(lambda: witness.ask(node, "GET", "/v1/pool/best", query="?max_bytes=1").status == 503
                 or readers.enter_context(node.connection()).request("POST", LOOKUP, long), "the answers to be too many")
        witness.ask(node, "POST", LOOKUP, '{"ids": []}')
    with ExitStack() as readers:
        for _ in range(512):
            reader = readers.enter_context(connect(node.api))
            reader.sendall(b"GET /v1/pool HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n")
        wait_for(lambda: witness.ask(node, "GET", "/v1/pool").status == 503, "the readers to be too many")
        witness.ask(node, "GET", "/v1/pool/changes")
        witness.ask(node, "GET", "/v1/events", query=f"?payee={ANY}")
        witness.ask(node, "GET", f"{WATCH}/events")
    disk.with_suffix(".fails").touch()
    witness.ask(node, "POST", PAY, unsaved := payer.pay())
    witness.ask(node, "GET", "/v1/transactions/{id}", name=tx_id(unsaved))
    for method, path in ("GET", STEPS), ("POST", STEPS), ("PUT", SNAPSHOT):
        witness.ask(node, method, path, None, node.chain_header())
    witness.ask(node, "POST", f"{WATCH}/keys", "{}")
    witness.ask(node, "DELETE", WATCH)
    for path in "/readyz", "/livez":
        assert witness.ask(node, "GET", path).body["code"] == "disk-failed"
    node.process.terminate()
    node.wait_exit()


def lose_the_proxy(witness, network):
    node = network.home(flags=["--send-proxy", "127.0.0.1:1"])
    assert "problem" in witness.ask(node, "GET", "/v1/status").body["send_proxy"]
    assert witness.ask(node, "POST", PAY, Wallet().pay()).body["code"] == "proxy-down"
    assert witness.ask(node, "GET", "/readyz").body["code"] == "proxy-down"


def drain(witness, network):
    idle, stuck = network.home(), network.home()
    stuck.accept([Wallet().pay()])
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda node: witness.ask(node, "POST", "/v1/drain"), [idle, stuck]))
    for request in ("POST", PAY, Wallet().pay()), ("GET", "/readyz"), ("GET", "/v1/status"):
        witness.ask(idle, *request)


def intrude(witness, network):
    node = network.home(api="0.0.0.0:0")
    for method, path in OPERATIONS:
        is_probe = path in ("/livez", "/readyz")
        assert (witness.ask(node, method, path).status == 401) != is_probe
        assert (OPERATIONS[method, path].get("security") == []) == is_probe
        assert witness.ask(node, method, path, headers={"Origin": "https://example.org"}).status == 403


def test_every_answer_fits_the_document_and_every_response_in_it_happens(network):
    witness = Witness()
    for provoke in pay_and_settle, take_steps, draft, watch, exhaust, lose_the_proxy, drain, intrude:
        provoke(witness, network)
    assert witness.seen == {(*route, status) for route, it in OPERATIONS.items() for status in it["responses"]}


def test_the_document_has_exactly_the_paths_that_the_code_routes():
    files = ["node/api/api.cpp", "chain/account_chain.cpp", "chain/larkspur_node.cpp"]
    code = "".join((ROOT / "src" / file).read_text() for file in files)
    routed = set(re.findall(r'"(/[\w/.*]+)"', code))
    assert routed == {re.sub(r"\{\w+\}", "*", path) for path in DOCUMENT["paths"]}


def test_every_operation_has_an_id_of_its_own():
    assert len({operation["operationId"] for operation in OPERATIONS.values()}) == len(OPERATIONS)


@pytest.mark.parametrize("route", OPERATIONS, ids=" ".join)
def test_a_parameter_that_the_document_leaves_out_is_refused_by_name(lone, route):
    method, path = route
    taken = {it["name"] for it in OPERATIONS[route].get("parameters", []) if it["in"] == "query"}
    for name in {"payeee", "payee", "after", "limit", "hex", "terms", "settled"} - taken:
        answer = lone.request(method, re.sub(r"\{\w+\}", ANY, path) + f"?{name}=1", headers=lone.chain_header())
        assert (answer.status, answer.body["code"], answer.body["field"]) == (400, "bad-request", name)
        assert name in answer.body["detail"]


@pytest.mark.parametrize("path", DOCUMENT["paths"])
def test_no_path_takes_a_method_that_the_document_leaves_out(lone, path):
    documented = {method.upper() for method in DOCUMENT["paths"][path]}
    for method in {"GET", "POST", "PUT", "PATCH", "DELETE"} - documented:
        answer = lone.request(method, re.sub(r"\{\w+\}", ANY, path), headers=lone.chain_header())
        implied = {"OPTIONS", "HEAD"} if "GET" in documented else {"OPTIONS"}
        assert (answer.status, set(answer.headers["Allow"].split(", "))) == (405, documented | implied)
