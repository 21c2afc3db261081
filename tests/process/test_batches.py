"""POST /v1/transactions/batch."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from nodes import preloading
from payments import Wallet, ids, tx_id

BATCH = "/v1/transactions/batch"


def submit(node, transactions):
    listed = [it.hex() if isinstance(it, bytes) else it for it in transactions]
    answer = node.request("POST", BATCH, json.dumps({"transactions": listed}), {"Content-Type": "application/json"})
    assert answer.status == 200, answer.body
    return answer.body["results"]


def accept(node, transactions):
    """A loaded machine may miss the second that a batch has, and the wallet then sends the rest again."""
    while transactions:
        results = dict(zip(transactions, submit(node, transactions), strict=True))
        transactions = [payment for payment, result in results.items() if result != {"id": tx_id(payment)}]
        assert {results[payment]["code"] for payment in transactions} <= {"queue-full"}


def test_each_transaction_gets_its_own_answer_in_order(lone, wallet):
    first, second = wallet.pay_many(2)
    results = submit(lone, [first, wallet.pay(network=b"lark"), "0g", 7, first, bytes(1025), second])
    assert [result.get("id") or (result["status"], result["code"], result.get("field")) for result in results] == [
        tx_id(first),
        (422, "wrong-network", "network"),
        (422, "malformed", "transactions[2]"),
        (422, "malformed", "transactions[3]"),
        tx_id(first),
        (413, "too-large", None),
        tx_id(second),
    ]
    assert submit(lone, []) == []


def test_full_batches_at_once_all_survive_a_crash_and_reach_a_peer(network):
    home = network.home()
    batches = [Wallet().pay_many(1000, size=size) for size in (163, 300, 1024)]
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda batch: accept(home, batch), batches))
    home.kill()
    hub = network.public()
    home.flags += ["--connect", hub.listen]
    home.start()
    hub.wait_holds(sum(batches, []))
    assert hub.pool_ids() == ids(sum(batches, []))


def test_nothing_in_a_batch_is_acknowledged_unless_it_was_synced(network, wallet):
    disk = network.folder / "disk"
    node = network.home(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(disk)))
    disk.with_suffix(".fails").touch()
    assert {result.get("status") for result in submit(node, wallet.pay_many(200))} == {503}
    node.process.terminate()
    node.wait_exit()


@pytest.mark.parametrize(
    "body, status",
    [("", 400), ("[]", 400), ("{}", 400), ('{"transactions": "00"}', 400), (json.dumps({"transactions": [""] * 1001}), 413)],
    ids=["empty", "a list", "no member", "not a list", "too many"],
)
def test_a_body_of_the_wrong_shape_is_refused_whole(lone, body, status):
    answer = lone.request("POST", BATCH, body)
    assert (answer.status, answer.body["field"]) == (status, "transactions")


def test_a_batch_that_is_under_way_when_the_node_is_told_to_stop_gets_its_whole_answer(network, wallet):
    """Its first payment waits for the disk, so the batch is surely unanswered. The answer takes several writes."""
    disk = network.folder / "disk"
    node = network.public(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(disk)))
    listed = [wallet.pay().hex(), *["not hex"] * 999]
    disk.with_suffix(".hangs").touch()
    with node.connection() as connection:
        connection.request("POST", BATCH, json.dumps({"transactions": listed}))
        node.get("/livez")  # so the node has read the batch, which came first
        node.get("/livez")
        node.process.terminate()
        try:
            results = json.load(connection.getresponse())["results"]
        finally:
            disk.with_suffix(".hangs").unlink()
    assert [result["code"] for result in results] == ["queue-full", *["malformed"] * 999]
    assert node.wait_exit() == 0
