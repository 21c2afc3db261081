"""A node says `expired`, names a block or reports a gap only by what it has stored, never by what it lacks."""

import time

import pytest

from nodes import wait_for
from payments import Wallet, tx_id
from raw_peer import RawPeer, plant
from test_clock_jumps import WallClock
from test_disk_trouble import troubled

CHAIN = ["--ledger", "chain", "--block-timeout", 600]
SHOP = bytes([7]) * 32
UNDECIDED = ("expired", "unknown"), (None, "unknown"), (None, None)  # An own payment, a sale, and a stranger's.


@pytest.fixture
def clock(tmp_path):
    return WallClock(tmp_path / "clock")


def pass_minutes(node, clock, minutes):
    """By the wall clock and by the blocks."""
    clock.set(clock.true_minute + minutes)
    for _ in range(3):
        node.take_block(node.status()["chain"]["height"] + 1, time=(clock.true_minute + minutes) * 60)


def forget_the_first_blocks(node, clock):
    """It takes 100 minutes. A node that can no longer drop them has forgotten what they held."""
    def are_forgotten():
        pass_minutes(node, clock, 100)
        every_block_dropped = node.step(1, hash="f" * 64) | {"accounts": []}
        return node.post_step(every_block_dropped).body["code"] == "needs-snapshot"

    wait_for(are_forgotten, "the first blocks to go")
    pass_minutes(node, clock, 100)


def reset_ledger(node):
    node.stop()
    node.reset_ledger()
    node.start()


def events(node):
    return node.get(f"/v1/events?payee={SHOP.hex()}")["events"]


def said(node, *payments):
    answers = [node.request("GET", f"/v1/transactions/{tx_id(each)}").body for each in payments]
    return [(answer.get("state"), answer.get("outcome")) for answer in answers]


def told(node, sale):
    return [event["type"] for event in events(node) if event.get("id") == tx_id(sale)]


@pytest.fixture
def paying(network, clock):
    """A node with an own payment, a sale, a stranger's payment and a second sale, and the first three's accounts."""
    node, payers = network.public(flags=CHAIN, env=clock.env), [Wallet() for _ in range(4)]
    node.take_block(1, accounts=[payer.account(10**6) for payer in payers], time=clock.true_minute * 60)
    pass_minutes(node, clock, 0)
    events(node)
    payments = [payer.pay(payee, minutes=7) for payer, payee in zip(payers, [bytes(32), SHOP] * 2, strict=True)]
    plant(node, payments)
    node.accept(payments[:1])
    return node, payments, [payer.account(10**5, 1) for payer in payers[:3]]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_late", [False, True])
def test_a_payment_that_skipped_blocks_may_have_made_is_not_called_expired(paying, clock, is_late, restarts):
    node, (own, sale, strangers, unpaid), spent = paying
    pass_minutes(node, clock, minutes := 9 if is_late else 0)
    node.take_block(900, accounts=spent, since=800, time=(clock.true_minute + minutes) * 60)
    if restarts:
        node.stop()
        node.start()
    pass_minutes(node, clock, 9)
    wait_for(lambda: (told(node, sale)[-1], told(node, unpaid)[-1]) == ("unknown", "expired"), "the expiry")
    assert said(node, own, sale, strangers, unpaid) == [*UNDECIDED, ("expired", None)]
    assert is_late or "expired" not in told(node, sale)
    node.take_block(900, [own, sale], spent, snapshot=True, since=0, parent="00" * 32,
                    time=(clock.true_minute + 9) * 60)
    wait_for(lambda: told(node, sale)[-2:] == ["unknown", "confirmed"], "the confirmation")
    assert node.state(own) == "confirmed"


@pytest.mark.parametrize("minutes", [9, 80])
def test_a_reset_of_the_ledger_leaves_a_confirmed_payment_known_and_not_expired(paying, clock, minutes):
    node, (own, sale, strangers, unpaid), spent = paying
    node.take_block(5, [own, sale, strangers], spent, time=clock.true_minute * 60)
    pass_minutes(node, clock, minutes)
    wait_for(lambda: told(node, sale)[-1] == "confirmed" and node.state(unpaid) == "expired", "the expiry")
    reset_ledger(node)
    assert said(node, own, sale, strangers) == [UNDECIDED[0 if minutes < 60 else 1], *UNDECIDED[1:]]
    node.take_block(9, [own, sale, strangers], spent, snapshot=True, since=0, time=(clock.true_minute + minutes) * 60)
    wait_for(lambda: told(node, unpaid)[-1] == "expired", "the new ledger's word")
    wait_for(lambda: told(node, sale)[-1] == "confirmed", "the sale to be confirmed again")
    assert node.state(own) == "confirmed" and "expired" not in told(node, sale)
    assert [event["reason"] for event in events(node) if event["type"] == "gap"] == ["ledger-reset"]


def test_a_snapshot_names_each_payments_block(network, wallet):
    node = network.public(flags=CHAIN)
    node.take_block(1, accounts=[wallet.account(10**6)])
    payments = plant(node, wallet.pay_many(2))
    node.take_block(2, payments[:1], [wallet.account(10**5, 1)])
    reset_ledger(node)
    node.take_block(9, payments[:1], [wallet.account(10**5, 1)], snapshot=True, since=0)
    node.take_block(20, payments[1:], [wallet.account(10**4, 2)], since=19)
    answers = [node.get(f"/v1/transactions/{tx_id(each)}") for each in payments]
    assert [(each["state"], each.get("height")) for each in answers] == [("confirmed", 9), ("confirmed", 20)]


def test_a_payment_that_is_too_old_to_send_may_have_been_made(lone, wallet):
    answers = [lone.submit(wallet.pay(minutes=minutes)).body for minutes in (-100, 2, 100)]
    assert [(each["code"], each.get("outcome")) for each in answers] == [
        ("bad-expiry", "unknown"), ("bad-expiry", "unknown"), ("bad-expiry", None)]


def test_a_lookup_of_a_relaying_payment_waits_for_the_sync_of_its_rival(network, wallet, tmp_path):
    node = network.public(flags=CHAIN, env=troubled(tmp_path, "pool-"))
    node.take_block(1, accounts=[wallet.account(10**6)])
    [own] = node.accept([wallet.pay()])
    (hangs := tmp_path / "disk.hangs").touch()
    peer = RawPeer(node)
    with peer.socket:
        peer.fluff([wallet.pay(nonce=0, amount=2)])

        def time_to_name_it():
            began = time.monotonic()
            return node.get(f"/v1/transactions/{tx_id(own)}")["conflicts"] and time.monotonic() - began

        waited = wait_for(time_to_name_it, "the rival")
    hangs.unlink()
    assert waited > 0.2 and node.state(own) == "relaying"


def test_a_rival_that_a_refusal_names_outlives_a_crash(network, wallet, tmp_path):
    node = network.public(flags=CHAIN, env=troubled(tmp_path, "pool-"))
    node.take_block(1, accounts=[wallet.account(10**6)])
    plant(node, [wallet.pay()])
    (hangs := tmp_path / "disk.hangs").touch()
    peer = RawPeer(node)
    with peer.socket:
        peer.fluff([wallet.pay()])
        wait_for((tmp_path / "disk.waits").exists, "a sync to hang")
        peer.fluff([rival := wallet.pay(nonce=2)])
        wait_for(lambda: node.status()["pool"]["transactions"] == 3, "the rival")
    answer = node.submit(wallet.pay(nonce=2, amount=2))
    node.kill()
    hangs.unlink()
    assert answer.status in (409, 503)
    assert answer.status == 503 or tx_id(rival) in node.start().pool_ids()


@pytest.mark.parametrize("restarts, new_key", [(False, False), (True, False), (True, True)])
def test_a_late_block_of_payments_to_others_is_no_gap(network, wallet, clock, restarts, new_key):
    hub = network.public(flags=CHAIN, env=clock.env)
    node = network.public(hub, flags=CHAIN, env=clock.env)
    for each in hub, node:
        each.take_block(1, accounts=[wallet.account(10**6)], time=clock.true_minute * 60)
    events(node)
    paid, nobodys = plant(node, [wallet.pay(minutes=7)]), Wallet().pay()
    for each in hub, node:
        pass_minutes(each, clock, 9)
    wait_for(lambda: not node.pool() and not hub.pool(), "the payment to be deleted")
    if restarts:
        node.stop()
        node.start()
    if new_key:
        node.get("/v1/events?payee=" + "08" * 32)
    node.wait_ready().take_block(5, [*paid, nobodys], [wallet.account(10**5, 1)], time=(clock.true_minute + 9) * 60)
    assert [event["type"] for event in events(node)] == ["start"]
    assert not new_key or [it["type"] for it in node.get("/v1/events?payee=" + "08" * 32)["events"]] == ["start"]


@pytest.mark.parametrize("height", [1, 9000])
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_snapshot_from_zeros_replaces_a_ledger_of_any_age(paying, clock, is_killed, height):
    node, (own, sale, strangers, _), spent = paying
    node.take_block(5, [own, sale, strangers], accounts=spent, time=clock.true_minute * 60)
    assert node.state(strangers) == "confirmed"
    forget_the_first_blocks(node, clock)
    assert (told(node, sale)[-1], node.state(sale)) == ("confirmed", "confirmed")
    newcomer = Wallet()
    node.take_block(height, accounts=[newcomer.account(7)], snapshot=True, since=0, hash="9" * 64,
                    parent="00" * 32, time=(clock.true_minute + 100) * 60)
    if is_killed:
        node.kill(), node.start()
    balances = [node.get("/v1/accounts/" + each["key"])["balance"] for each in [*spent, newcomer.account(0)]]
    assert balances == [0, 0, 0, 7]
    assert [event["reason"] for event in events(node) if event["type"] == "gap"] == ["ledger-reset"]
    wait_for(lambda: "unsettled" in told(node, sale), "the confirmation to be taken back")
    assert "confirmed" not in [state for state, _ in said(node, own, sale, strangers)]


@pytest.mark.parametrize("block_is_late", [False, True])
def test_a_strangers_confirmed_payment_has_its_height_and_turns_final_after_its_expiry(
        network, wallet, clock, block_is_late):
    node = network.public(flags=CHAIN, env=clock.env)
    node.take_block(1, accounts=[wallet.account(10**6)], time=clock.true_minute * 60)
    [payment] = plant(node, [wallet.pay(minutes=7)])
    path = "/v1/transactions/" + tx_id(payment)
    if block_is_late:
        pass_minutes(node, clock, 20)
    height = node.chain()["height"] + 1
    node.take_block(height, [payment], accounts=[wallet.account(10**5, 1)], time=clock.true_minute * 60)
    pass_minutes(node, clock, 20)
    wait_for(lambda: "hex" not in node.get(path), "the expiry")
    for final in (height - 1, height):
        node.beat(final=final)
        answer = node.get(path)
        assert (answer["state"], answer["height"], answer["final"]) == ("confirmed", height, final == height)


def test_a_nonce_that_only_an_account_shows_as_spent_is_final_with_that_block(network):
    node, wallet = network.public(flags=CHAIN), Wallet()
    node.take_block(1, accounts=[wallet.account(10**6)])
    [payment] = plant(node, [wallet.pay()])
    path = "/v1/transactions/" + tx_id(payment)
    node.take_block(2, accounts=[wallet.account(10**5, 1)], final=1)
    for final in (1, 2):
        node.take_block(final + 2, accounts=[wallet.account(10**5 + final, 1)], final=final)
        answer = node.get(path)
        assert (answer["state"], answer["final"]) == ("replaced", final == 2)


def test_a_fork_that_spends_it_in_a_later_block_makes_it_final_no_sooner(network):
    node, wallet = network.public(flags=CHAIN), Wallet()
    node.take_block(1, accounts=[wallet.account(10**6)])
    [payment] = plant(node, [wallet.pay()])
    path = "/v1/transactions/" + tx_id(payment)
    node.take_block(2, accounts=[wallet.account(10**5, 1)], final=1)
    fork = node.step(2, hash="a" * 64, accounts=[wallet.account(10**5, 1)], final=2)
    fork["blocks"].append(fork["blocks"][0] | {"height": 3, "hash": "b" * 64})
    assert node.post_step(fork).status == 200
    answer = node.get(path)
    assert (answer["state"], answer["final"]) == ("replaced", False)
    node.take_block(4, final=3)
    assert node.get(path)["final"]
