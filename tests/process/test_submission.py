"""POST /v1/transactions and GET /v1/transactions/ID."""

import resource
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from nodes import connect, preloading, wait_for
from payments import tx_id
from raw_peer import RawPeer, plant, stem

REFUSALS = {
    "empty": (lambda wallet: b"", 422, "malformed"),
    "cut short": (lambda wallet: wallet.pay()[:-1], 422, "malformed"),
    "no amount": (lambda wallet: wallet.pay(amount=0), 422, "malformed"),
    "other network": (lambda wallet: wallet.pay(network=b"lark"), 422, "wrong-network"),
    "unsigned": (lambda wallet: wallet.pay()[:-64] + bytes(64), 422, "bad-signature"),
    "too soon": (lambda wallet: wallet.pay(minutes=4), 422, "bad-expiry"),
    "too late": (lambda wallet: wallet.pay(minutes=62), 422, "bad-expiry"),
    "one byte over": (lambda wallet: wallet.pay(size=1025), 413, "too-large"),
    "megabytes over": (lambda wallet: bytes(5 << 20), 413, "too-large"),
}


@pytest.fixture
def troubled(network, tmp_path):
    return network.public(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk")))


@pytest.mark.parametrize("make, status, code", REFUSALS.values(), ids=REFUSALS)
def test_an_invalid_payment_is_refused_with_a_problem_document(lone, wallet, make, status, code):
    transaction = make(wallet)
    answer = lone.submit(transaction)
    assert (answer.status, answer.body["status"], answer.body["code"]) == (status, status, code)
    assert answer.headers["Content-Type"] == "application/problem+json"
    assert lone.state(transaction) is None


def test_a_payment_is_relaying_and_then_seen_and_a_repeat_always_gets_the_same_answer(network, lone, wallet):
    payments = [wallet.pay(size=163), wallet.pay(size=1024)]
    lone.accept(payments * 16)
    assert [lone.state(payment) for payment in payments] == ["relaying"] * 2
    assert lone.pool() == []

    other = network.public(lone)
    for node in lone, other:
        node.wait_holds(payments)
        assert node.state(payments[0]) == "seen"
        node.accept(payments)
        assert len(node.pool()) == 2


def test_a_conflict_with_the_pool_is_refused_but_one_from_a_peer_is_kept_and_flagged(lone, wallet):
    first, second = wallet.pay(nonce=7, amount=1), wallet.pay(nonce=7, amount=2)
    plant(lone, [first])
    answer = lone.submit(second)
    assert (answer.status, answer.body["code"]) == (409, "conflict")

    plant(lone, [second])
    for one, other in (first, second), (second, first):
        expected = {"id": tx_id(one), "state": "seen", "conflicts": [tx_id(other)], "hex": one.hex()}
        assert lone.get(f"/v1/transactions/{tx_id(one)}").items() >= expected.items()


def test_payments_expire_from_the_pool_and_the_outbox_and_no_seq_is_used_again(lone, wallet):
    [pooled] = plant(lone, [wallet.pay(minutes=10)])
    wait_for(lambda: not lone.peers(), "the link to close")
    [own] = lone.accept([wallet.pay(minutes=10)])
    lone.stop()
    lone.env = preloading("liblarkspur-shim.so", LARKSPUR_SHIM_SKEW_MS=str(11 * 60_000))
    lone.start()
    wait_for(lambda: lone.state(pooled) == lone.state(own) == "expired", "both to expire")
    assert lone.pool() == []
    plant(lone, [wallet.pay(minutes=30)])
    assert [entry["seq"] for entry in lone.pool()] == [2]


def test_a_stem_never_shows_in_the_api(network, wallet, tmp_path):
    config = tmp_path / "hold.toml"
    config.write_text('[protocol]\nrelay_embargo = 4\ndead_after = 60\n')
    next_hop = network.public()
    node = network.public(next_hop, flags=["--config", config]).wait_ready()
    next_hop.pause()
    peer = RawPeer(node)
    hidden, marker = wallet.pay(nonce=1), wallet.pay(nonce=2)
    peer.send(stem([hidden]))
    node.wait_holds(peer.fluff([marker]))  # so the stem has been read too

    held, unknown = (node.request("GET", f"/v1/transactions/{tx_id(tx)}") for tx in (hidden, wallet.pay()))
    assert (held.status, held.body) == (404, unknown.body)
    assert node.pool_ids() == {tx_id(marker)}
    assert node.status()["pool"] == {"transactions": 1, "bytes": len(marker)}
    assert "larkspur_pool_transactions 1\n" in node.get("/metrics")
    assert node.submit(wallet.pay(nonce=1, amount=2)).status == 202  # no conflict with a stem

    node.wait_holds([hidden])  # it was held all along


def test_thousands_of_wallets_at_once_are_all_acknowledged(lone, wallet):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    head = b"POST /v1/transactions HTTP/1.1\r\nContent-Type: application/octet-stream\r\nContent-Length: 300\r\n\r\n"
    payments = wallet.pay_many(2000)
    sockets = [connect(lone.api) for _ in payments]
    for sock, payment in zip(sockets, payments):
        sock.sendall(head + payment)
    for sock, payment in zip(sockets, payments):
        with sock:
            answer = sock.recv(4096)
        assert answer.startswith(b"HTTP/1.1 202 ") and tx_id(payment).encode() in answer


def test_a_hung_disk_means_a_refusal_within_a_second_and_a_retry_works_afterwards(troubled, wallet, tmp_path):
    payment = wallet.pay()
    (tmp_path / "disk.hangs").touch()
    started = time.monotonic()
    answer = troubled.submit(payment)
    assert time.monotonic() - started < 1
    assert (answer.status, answer.body["code"], answer.headers["Retry-After"]) == (503, "queue-full", "1")
    assert troubled.submit(payment).status == 503

    (tmp_path / "disk.hangs").unlink()
    troubled.accept([payment])


@pytest.mark.parametrize("interruption", ["frozen", "told to stop"])
def test_a_wallet_that_waits_for_the_disk_is_acknowledged_though_the_node_is(troubled, wallet, tmp_path, interruption):
    (tmp_path / "disk.hangs").touch()
    with ThreadPoolExecutor() as background:
        answer = background.submit(troubled.submit, wallet.pay())
        time.sleep(0.2)
        if interruption == "frozen":
            troubled.pause()
            time.sleep(1.5)
            troubled.resume()
        else:
            troubled.process.terminate()
        time.sleep(0.05)
        (tmp_path / "disk.hangs").unlink()
        assert answer.result().status == 202
    if interruption == "told to stop":
        assert troubled.wait_exit() == 0


def test_a_failed_sync_is_never_acknowledged_and_the_node_stops_saying_why(troubled, wallet, tmp_path):
    (tmp_path / "disk.fails").touch()
    assert troubled.submit(wallet.pay()).body["code"] == "disk-failed"
    (tmp_path / "disk.fails").unlink()
    assert troubled.submit(wallet.pay()).body["code"] == "disk-failed"
    assert troubled.wait_exit() == 1
    assert "Input/output error" in troubled.log.read_text()


def test_the_log_never_names_an_own_payment(network, wallet):
    hub = network.public()
    home = network.home(hub, env={"SPDLOG_LEVEL": "trace"}).wait_ready()
    wait_for(lambda: "connected" in home.log.read_text(), "the link's line")
    before = home.log.read_text()
    home.wait_holds(home.accept([wallet.pay()]))
    assert home.log.read_text() == before


@pytest.mark.parametrize(
    "field, make",
    [
        ("version", lambda wallet: wallet.pay().hex().encode()),
        ("network", lambda wallet: wallet.pay(network=b"lark")),
        ("amount", lambda wallet: wallet.pay(amount=0)),
        ("fee", lambda wallet: wallet.pay(amount=2**64 - 1)),
        ("expiry", lambda wallet: wallet.pay(minutes=0)),
        ("memo_length", lambda wallet: wallet.pay() + b"\n"),
        ("signature", lambda wallet: wallet.pay()[:-64] + bytes(64)),
    ],
)
def test_a_refusal_names_the_field_that_is_wrong(lone, wallet, field, make):
    refusal = lone.submit(make(wallet)).body
    assert refusal["field"] == field and field.replace("_", " ") in refusal["detail"]
