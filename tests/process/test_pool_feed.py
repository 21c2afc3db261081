"""GET /v1/pool, paged and live."""

import itertools
import json
import time
from contextlib import contextmanager
from unittest.mock import ANY

import pytest

from nodes import connect, wait_for
from payments import tx_id
from raw_peer import RawPeer, plant

SHOP = bytes([7]) * 32


@contextmanager
def stream(node, query="", headers=None):
    def events(response):
        for line in response:
            if line.startswith(b"id: "):
                entry = json.loads(response.readline().removeprefix(b"data: "))
                assert line[4:].decode().strip() == f"{entry.pop('epoch')}-{entry['seq']}"
                yield entry

    with node.connection() as connection:
        connection.request("GET", f"/v1/pool{query}", headers={"Accept": "text/event-stream", **(headers or {})})
        response = connection.getresponse()
        assert (response.status, response.headers["Content-Type"]) == (200, "text/event-stream")
        yield events(response)


def take(events, count):
    return list(itertools.islice(events, count))


def test_pages_list_deliveries_in_order_from_one(lone, wallet):
    started = time.time() * 1000
    payments = plant(lone, wallet.pay_many(200))
    entries = lone.pool()
    expected = [(seq, tx_id(payment), payment.hex()) for seq, payment in enumerate(payments, 1)]
    assert [(entry["seq"], entry["id"], entry["hex"]) for entry in entries] == expected
    assert all(started - 1 <= entry["at_ms"] <= time.time() * 1000 for entry in entries)

    assert lone.get(f"/v1/pool?{lone.after(10)}&limit=130") == {"entries": entries[10:140], "next_after": 140, "epoch": ANY}
    assert lone.get("/v1/pool?limit=1&hex=false")["entries"][0].keys() == entries[0].keys() - {"hex"}
    assert lone.get("/v1/pool?limit=1&hex=false&terms=false")["entries"][0].keys() == {"seq", "id", "at_ms"}
    for after in 200, 2**64 - 1:
        assert lone.get(f"/v1/pool?{lone.after(after)}")["entries"] == []


def test_a_page_has_whatever_was_delivered_a_tenth_of_a_second_before_it(lone, wallet):
    peer = RawPeer(lone)
    for count in range(1, 6):
        peer.fluff([wallet.pay()])
        wait_for(lambda: lone.status()["pool"]["transactions"] == count, "the delivery")
        time.sleep(0.1)
        assert len(lone.get("/v1/pool")["entries"]) == count


def test_the_payee_filter_fills_a_page_however_far_apart_the_matches_are(lone, wallet):
    payments = [wallet.pay(payee=SHOP if index % 300 == 299 else bytes(32)) for index in range(1000)]
    plant(lone, payments)
    assert [entry["seq"] for entry in lone.get(f"/v1/pool?payee={SHOP.hex()}&limit=2")["entries"]] == [300, 600]
    with stream(lone, f"?payee={SHOP.hex()}&{lone.after(300)}") as events:
        assert [entry["seq"] for entry in take(events, 2)] == [600, 900]


@pytest.mark.parametrize("query", ["after=-1", "after=x", "limit=0", "limit=", "payee=00", "hex=maybe", "terms=1"])
def test_a_bad_query_is_refused(lone, query):
    answer = lone.request("GET", f"/v1/pool?{query}")
    assert (answer.status, answer.body["code"]) == (400, "bad-request")


def test_the_stream_is_live_and_resumes_from_the_last_event_id(pair, wallet):
    hub, home = pair
    with stream(hub) as events:
        home.accept(wallet.pay_many(5))
        live = take(events, 5)
    assert live == hub.pool()
    with stream(hub, f"?{hub.after(1)}", {"Last-Event-ID": "3"}) as events:
        assert take(events, 2) == live[3:]


def test_a_stream_that_is_behind_gets_hundreds_of_entries_in_one_turn_of_the_node(lone, wallet):
    plant(lone, wallet.pay_many(600))
    with connect(lone.api) as reader, reader.makefile("rb") as lines:
        reader.sendall(b"GET /v1/pool?hex=false&terms=false HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n")
        next(line for line in lines if line == b"\r\n")
        first_chunk = lines.read(int(lines.readline(), 16))
    assert first_chunk.count(b"data: ") == 600


def test_stuck_readers_cost_little_and_hold_up_nobody_and_a_page_has_ten_thousand(lone, wallet):
    payments = wallet.pay_many(10_050, size=1000)
    plant(lone, payments)
    assert len(lone.get("/v1/pool?limit=20000&hex=false")["entries"]) == 10_000

    before = lone.private_mib()
    stuck = [connect(lone.api) for _ in range(20)]  # each asks for 20 MB
    for reader, accept in zip(stuck, itertools.cycle([b"text/event-stream", b"*/*"])):
        reader.sendall(b"GET /v1/pool?limit=10000 HTTP/1.1\r\nAccept: " + accept + b"\r\n\r\n")
    with stream(lone) as events:  # takes turns with them, so when it is through they have stalled
        assert [entry["seq"] for entry in take(events, 10_050)] == list(range(1, 10_051))
    lone.accept([wallet.pay()])
    if not lone.is_sanitized():
        assert lone.private_mib() - before < 10


@pytest.mark.parametrize("query, headers", [
    ("after=1", {}), ("after=1&epoch=", {}), ("", {"Accept": "text/event-stream", "Last-Event-ID": "1"})])
def test_a_reader_that_goes_on_must_name_its_log(lone, query, headers):
    answer = lone.request("GET", f"/v1/pool?{query}", headers=headers)
    assert (answer.status, answer.body["code"], answer.body["field"]) == (400, "bad-request", "epoch")
