"""GET /v1/events, the stream of a shop, on real nodes."""

import http.client
import json
import random
import shutil
import struct
from contextlib import contextmanager

import pytest

from nodes import connect, preloading, wait_for
from payments import Wallet, tx_id
from raw_peer import RawPeer, plant

SHOP = bytes([7]) * 32
CHAIN = ["--ledger", "chain"]


class Shop:
    """Reads pages from where it left off."""

    def __init__(self, node, key=SHOP):
        self.node, self.key, self.cursor = node, key, None

    def page(self, limit=1000):
        after = f"&after={self.cursor}" if self.cursor else ""
        page = self.node.get(f"/v1/events?payee={self.key.hex()}&limit={limit}{after}")
        self.cursor = page["next_after"]
        return page["events"]

    def take(self, count):
        events = []
        wait_for(lambda: events.extend(self.page(count - len(events))) or len(events) == count, f"{count} events")
        return events

    def hears(self, *expected):
        """Exactly these, and then nothing. Each is a type, or a type and a payment."""
        wanted = [(it, None) if isinstance(it, str) else (it[0], tx_id(it[1])) for it in expected]
        events = self.take(len(wanted)) if wanted else []
        assert [(event["type"], event.get("id")) for event in events + self.page()] == wanted
        return events


@contextmanager
def stream(node, cursor=""):
    def events(response):
        for line in response:
            if line.startswith(b"id: "):
                event = json.loads(response.readline().removeprefix(b"data: "))
                assert event["cursor"] == line[4:].decode().strip()
                yield event

    with node.connection() as connection:
        headers = {"Accept": "text/event-stream", "Last-Event-ID": cursor}
        connection.request("GET", f"/v1/events?payee={SHOP.hex()}", headers=headers)
        response = connection.getresponse()
        assert (response.status, response.headers["Content-Type"]) == (200, "text/event-stream")
        yield events(response)


def following(node):
    shop = Shop(node)
    shop.hears("start")
    return shop


def test_a_node_that_no_shop_has_asked_keeps_no_events(lone, wallet):
    plant(lone, wallet.pay_many(10, payee=SHOP))
    lone.stop()
    assert [*lone.data.glob("events-*"), *lone.data.glob("ledger-tables")] == []


def test_a_stream_starts_with_what_the_pool_holds_for_its_payee(lone, wallet):
    done, _, waiting = plant(lone, [wallet.pay(SHOP), wallet.pay(), wallet.pay(SHOP, amount=2**63)])
    lone.take_block(1, [done], [wallet.account(0, next_nonce=1)])
    events = Shop(lone).hears("start", ("seen", done), ("seen", waiting), ("confirmed", done))
    assert [event["seq"] for event in events] == [1, 2, 3, 4]
    terms = {"payer": wallet.account(0)["key"], "payee": SHOP.hex(), "amount": str(2**63), "fee": "300", "nonce": "2",
             "expiry": struct.unpack_from("<I", waiting, 93)[0], "hex": waiting.hex()}
    for described in events[2], lone.pool()[-1], lone.get(f"/v1/transactions/{tx_id(waiting)}"):
        assert described.items() >= terms.items()


def test_a_live_stream_has_the_events_of_the_pages_and_resumes(lone, wallet):
    with stream(lone) as events:
        heard = [next(events)]
        first, _ = plant(lone, wallet.pay_many(2, payee=SHOP))
        heard += [next(events), next(events)]
    lone.take_block(1, [first])
    with stream(lone, heard[-1]["cursor"]) as events:
        heard.append(next(events))
    assert heard == Shop(lone).page() and heard[-1]["type"] == "confirmed"


@pytest.mark.parametrize("query", ["", "payee=00", "payee=KEY&after=7", "payee=KEY&after=0000000g-1", "payee=KEY&limit=0"])
def test_a_bad_query_is_refused_and_follows_nobody(lone, query):
    answer = lone.request("GET", "/v1/events?" + query.replace("KEY", SHOP.hex()))
    assert (answer.status, answer.body["code"]) == (400, "bad-request")
    lone.stop()
    assert [*lone.data.glob("events-*"), *lone.data.glob("ledger-tables")] == []


@pytest.mark.parametrize("other_comes", ["first", "second"])
def test_a_conflict_is_reported_though_its_other_half_pays_somebody_else(lone, wallet, other_comes):
    shop = following(lone)
    ours, other = wallet.pay(SHOP, nonce=0), wallet.pay(nonce=0)
    for payment in [other, ours] if other_comes == "first" else [ours, other]:
        plant(lone, [payment])
    assert shop.hears(("seen", ours), ("conflict", ours))[1]["conflicts"] == [tx_id(other)]
    lone.take_block(1, [other], [wallet.account(0, next_nonce=1)])
    shop.hears(("replaced", ours))


def test_a_shop_that_was_away_hears_all_that_its_node_did_through_restarts(lone, wallet):
    shop = following(lone)
    [payment] = plant(lone, [wallet.pay(SHOP)])
    lone.kill()
    lone.start().take_block(1, [payment])
    lone.kill()
    lone.start()
    shop.hears(("seen", payment), ("confirmed", payment))
    lone.stop()
    lone.start()
    shop.hears()


def test_no_event_is_lost_repeated_or_changed_whenever_the_node_is_killed(lone):
    shop, heard, payments, chance = following(lone), [], [], random.Random(1)
    for height in range(1, 13):
        lone.take_block(height, payments[-20:])
        payments += RawPeer(lone).fluff(Wallet().pay_many(20, payee=SHOP))
        for _ in range(chance.randrange(3)):
            heard += shop.page(chance.randrange(1, 40))
        lone.kill()
        plant(lone.start(), payments[-20:])
    heard += shop.take(2 * len(payments) - 20 - len(heard))
    assert shop.page() == [] and Shop(lone).page()[1:] == heard
    expected = [("seen", tx_id(it)) for it in payments] + [("confirmed", tx_id(it)) for it in payments[:-20]]
    assert sorted((event["type"], event["id"]) for event in heard) == sorted(expected)


def test_an_event_does_not_show_before_it_is_on_disk(network, wallet):
    disk = network.folder / "disk"
    node = network.public(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(disk)))
    shop = following(node)
    disk.with_suffix(".hangs").touch()
    peer = RawPeer(node)  # kept, since closing it could lose what the node has not read
    [payment] = peer.fluff([wallet.pay(SHOP)])
    wait_for(lambda: node.status()["pool"]["transactions"], "the delivery")
    answer = node.request("GET", f"/v1/events?payee={SHOP.hex()}&after={shop.cursor}")
    disk.with_suffix(".hangs").unlink()
    assert (answer.status, answer.body.get("code")) == (503, "events-pending"), "nor is the shop called up to date"
    shop.hears(("seen", payment))


@pytest.mark.parametrize("accept", ["application/json", "text/event-stream"])
@pytest.mark.parametrize("after", ["", "01020304-5"])
@pytest.mark.parametrize("files", ["ledger-", "events-0000000000"])
def test_no_request_for_a_new_key_succeeds_before_the_key_is_on_disk(network, accept, after, files):
    disk = network.folder / "disk"
    node = network.public(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(disk), TROUBLED_FILES=files))
    disk.with_suffix(".hangs").touch()
    connection = http.client.HTTPConnection(node.api, timeout=30)
    try:
        connection.request("GET", f"/v1/events?payee={SHOP.hex()}&after={after}", headers={"Accept": accept})
        assert connection.getresponse().status == 503
    finally:
        connection.close()
        disk.with_suffix(".hangs").unlink()
    following(node)


def test_a_shop_is_up_to_date_though_another_shops_events_wait_for_the_disk(network, wallet):
    disk = network.folder / "disk"
    node = network.public(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(disk), TROUBLED_FILES="ledger-"))
    quiet = Shop(node, bytes([8]) * 32)
    quiet.hears("start")
    following(node)
    disk.with_suffix(".hangs").touch()
    try:
        peer = RawPeer(node)
        peer.fluff([wallet.pay(SHOP)])
        wait_for(lambda: node.status()["pool"]["transactions"], "the delivery")
        quiet.hears()
    finally:
        disk.with_suffix(".hangs").unlink()


@pytest.mark.parametrize("disk", ["wiped", "restored"])
def test_a_cursor_from_another_life_of_the_disk_gets_a_gap(lone, wallet, tmp_path, disk):
    shop = following(lone)
    lone.stop()
    shutil.copytree(lone.data, tmp_path / "backup")
    [lost] = plant(lone.start(), [wallet.pay(SHOP)])
    shop.hears(("seen", lost))
    lone.stop()
    shutil.rmtree(lone.data)
    if disk == "restored":
        shutil.copytree(tmp_path / "backup", lone.data)
    first, second = plant(lone.start(), wallet.pay_many(2, payee=SHOP))
    Shop(lone).take(3)  # so that the old cursor's number is in use again
    gap = shop.hears("gap", "start", ("seen", first), ("seen", second))[0]
    assert gap["reason"] == "unknown-cursor" and "seq" not in gap


def block_hash(name):
    return name.encode().hex().ljust(64, "0")


@pytest.fixture
def chained(network, wallet):
    """A node on the chain's ledger, whose first block gives the wallet 1,000 coins."""
    node = network.public(flags=CHAIN)
    node.take_block(1, accounts=[wallet.account(1000)], hash=block_hash("1"), parent=block_hash("0"))
    return node


def covered(node, payment):
    return node.get(f"/v1/transactions/{tx_id(payment)}")["covered"]


def test_a_double_spend_of_an_earlier_nonce_ends_the_cover_until_the_chain_settles_it(chained, wallet):
    shop = following(chained)
    earlier, ours = plant(chained, [wallet.pay(), wallet.pay(SHOP)])
    shop.hears(("seen", ours), ("covered", ours))
    assert covered(chained, ours)
    plant(chained, [wallet.pay(nonce=0, amount=2)])
    shop.hears(("uncovered", ours))
    assert not covered(chained, ours)
    chained.take_block(2, [earlier], [wallet.account(699, next_nonce=1)])
    shop.hears(("covered", ours))
    chained.kill()
    chained.start()
    shop.hears()
    chained.take_block(3, accounts=[wallet.account(10, next_nonce=1)])
    shop.hears(("uncovered", ours))


def test_a_reorganisation_leaves_unsettled_only_what_the_new_block_does_not_settle_again(chained, wallet):
    shop = following(chained)
    kept, dropped = plant(chained, wallet.pay_many(2, payee=SHOP))
    shop.take(4)
    chained.take_block(2, [kept, dropped], [wallet.account(398, 2)], hash=block_hash("2a"), parent=block_hash("1"))
    shop.hears(("confirmed", kept), ("confirmed", dropped))
    chained.take_block(2, [kept], [wallet.account(699, 1)], hash=block_hash("2b"), parent=block_hash("1"))
    told = shop.take(4)
    for payment, types in (kept, ["unsettled", "confirmed"]), (dropped, ["unsettled", "covered"]):
        assert [event["type"] for event in told if event["id"] == tx_id(payment)] == types
    chained.take_block(3, [], [wallet.account(0, 2)], hash=block_hash("3b"), parent=block_hash("2b"))
    shop.hears(("replaced", dropped))
    chained.take_block(3, hash=block_hash("3c"), parent=block_hash("2b"))
    chained.kill()
    chained.start()
    shop.hears(("unsettled", dropped), ("covered", dropped))


def test_an_expired_payment_can_still_be_confirmed_by_a_late_block_and_unsettled_again(chained, wallet):
    shop = following(chained)
    [payment] = plant(chained, [wallet.pay(SHOP, minutes=10)])
    shop.hears(("seen", payment), ("covered", payment))
    chained.stop()
    chained.env = preloading("liblarkspur-shim.so", LARKSPUR_SHIM_SKEW_MS=str(11 * 60_000))
    chained.start()
    assert chained.state(payment) == "seen"
    chained.take_block(2, hash=block_hash("2c"), parent=block_hash("1"))
    wait_for(lambda: [event for event in shop.page() if event["type"] == "expired"], "the expiry")
    chained.take_block(2, [payment], [wallet.account(699, 1)], hash=block_hash("2a"), parent=block_hash("1"),
                       time=chained.wall_seconds() - 11 * 60)
    shop.hears(("confirmed", payment))
    chained.kill()
    chained.start()
    shop.hears()
    chained.take_block(2, hash=block_hash("2b"), parent=block_hash("1"))
    shop.hears(("unsettled", payment), ("expired", payment))


@pytest.mark.parametrize("catching_up", [True, False])
def test_a_snapshot_after_hours_is_a_gap_whatever_an_older_block_said_of_itself(chained, catching_up):
    shop = following(chained)
    chained.stop()
    chained.env = preloading("liblarkspur-shim.so", LARKSPUR_SHIM_SKEW_MS=str(180 * 60_000))
    chained.start().take_block(2, catching_up=catching_up)
    shop.hears()
    chained.take_block(500, since=300)
    gaps = shop.hears("gap")
    assert [(gap["reason"], gap["height"]) for gap in gaps] == [("skipped-blocks", 301)]


def test_a_shop_whose_node_was_down_gets_the_sale_that_it_missed_and_one_that_no_peer_has(pair, wallet):
    hub, home = pair
    shop = following(home)
    home.kill()
    [sale], unknown = plant(hub, [wallet.pay(SHOP)]), Wallet().pay(SHOP)
    hub.take_block(1, [sale, unknown])
    home.start().take_block(1, [sale, unknown])
    told = shop.take(4)
    for payment in sale, unknown:
        assert [event["type"] for event in told if event["id"] == tx_id(payment)] == ["seen", "confirmed"]
    shop.hears()


def test_a_stream_that_its_reader_has_closed_gives_up_its_place(lone):
    target = f"/v1/events?payee={SHOP.hex()}"
    for _ in range(512):
        with connect(lone.api) as client:
            client.sendall(f"GET {target} HTTP/1.1\r\nHost: 127.0.0.1\r\nAccept: text/event-stream\r\n\r\n".encode())
            received = b""
            while b"data:" not in received:
                received += client.recv(4096) or pytest.fail("the stream ended")
    wait_for(lambda: lone.request("GET", target).status == 200, "a place", seconds=10)  # two heartbeats take 20 s
