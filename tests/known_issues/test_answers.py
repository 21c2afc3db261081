"""Answers of a real node that are wrong, or that refuse a valid payment. docs/known-issues.md describes them."""

from contextlib import suppress

import pytest

from nodes import wait_for
from payments import tx_id
from raw_peer import RawPeer, plant
from runs import demand, fails_by
from test_clock_jumps import WallClock
from test_disk_trouble import troubled
from test_watches import WATCH, change, read

CHAIN = ["--ledger", "chain", "--block-timeout", 600]
SHOP = bytes([7]) * 32


def code(answer):
    return answer.body.get("code", "acknowledged")


@pytest.fixture
def clock(tmp_path):
    return WallClock(tmp_path / "clock")


def pass_minutes(node, clock, minutes):
    """By the wall clock and by the blocks."""
    clock.set(clock.true_minute + minutes)
    for _ in range(3):
        node.take_block(node.status()["chain"]["height"] + 1, time=(clock.true_minute + minutes) * 60)


def reset_ledger(node):
    node.stop()
    for file in node.data.glob("ledger-*"):
        file.unlink()
    node.start()


@fails_by("refused_for_good")
def test_a_node_that_is_a_block_behind_calls_no_funded_payer_unfunded(network, wallet):
    hub, home = network.watching_pair()
    hub.take_block(2, accounts=[wallet.account(10**6)])
    [payment] = plant(hub, [wallet.pay()])
    final = wait_for(lambda: (answer := home.submit(payment)).status != 503 and answer, "a final answer")
    demand(code(final), "acknowledged", refused_for_good="unfunded")


@fails_by("false_ready")
def test_a_node_with_no_ledger_is_not_ready_while_it_lacks_its_peers_payments(network, wallet):
    hub = network.public(flags=CHAIN)
    hub.take_block(1, accounts=[wallet.account(10**6)])
    plant(hub, wallet.pay_many(5))
    node = network.public(hub, flags=CHAIN)
    with suppress(AssertionError):
        node.wait_ready()
    assert not node.pool()
    demand(node.status()["ready"], False, false_ready=True)


@fails_by("forgotten")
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
    demand(answer.status == 409 and tx_id(rival) not in node.start().pool_ids(), False, forgotten=True)


@pytest.mark.parametrize("restarts", [False, pytest.param(True, marks=fails_by("needless_gap"))])
def test_a_late_block_of_payments_to_others_gives_a_shop_no_gap(network, wallet, clock, restarts):
    hub = network.public(flags=CHAIN, env=clock.env)
    node = network.public(hub, flags=CHAIN, env=clock.env)
    for each in hub, node:
        each.take_block(1, accounts=[wallet.account(10**6)], time=clock.true_minute * 60)
    events = f"/v1/events?payee={SHOP.hex()}"
    node.get(events)
    paid = plant(node, [wallet.pay(minutes=7)])
    for each in hub, node:
        pass_minutes(each, clock, 9)
    wait_for(lambda: not node.pool() and not hub.pool(), "the payment to be deleted")
    if restarts:
        node.stop()
        node.start()
    node.wait_ready().take_block(5, paid, [wallet.account(10**5, 1)], time=(clock.true_minute + 9) * 60)
    wait_for(lambda: node.status()["missed_payments"] == 0, "the search to end", 60)

    def gaps():
        return [event["reason"] for event in node.get(events)["events"] if event["type"] == "gap"]

    with suppress(AssertionError):
        wait_for(gaps, "a gap, which comes a moment after the search", 10)
    demand(gaps(), [], needless_gap=["missed-payments"])


@fails_by("forgotten")
def test_a_confirmed_payment_is_still_known_after_a_reset_of_the_ledger(network, wallet, clock):
    node = network.public(flags=CHAIN, env=clock.env)
    node.take_block(1, accounts=[wallet.account(10**6)], time=clock.true_minute * 60)
    [payment] = plant(node, [wallet.pay(minutes=7)])
    node.take_block(2, [payment], [wallet.account(10**5, 1)], time=clock.true_minute * 60)
    pass_minutes(node, clock, 9)
    assert node.state(payment) == "confirmed"
    reset_ledger(node)
    demand(node.request("GET", f"/v1/transactions/{tx_id(payment)}").status == 404, False, forgotten=True)


@fails_by("wrong_height")
def test_a_snapshot_that_lists_a_payment_again_is_not_named_as_its_block(network, wallet):
    node = network.public(flags=CHAIN)
    node.take_block(1, accounts=[wallet.account(10**6)])
    [payment] = plant(node, [wallet.pay()])
    node.take_block(2, [payment], [wallet.account(10**5, 1)])
    reset_ledger(node)
    node.take_block(9, [payment], [wallet.account(10**5, 1)], snapshot=True, since=0)
    demand(node.get(f"/v1/transactions/{tx_id(payment)}").get("height", 2), 2, wrong_height=9)


@fails_by("wrong_state")
def test_a_payment_that_was_made_in_blocks_which_a_snapshot_skips_is_not_called_expired(network, wallet, clock):
    node = network.public(flags=CHAIN, env=clock.env)
    node.take_block(1, accounts=[wallet.account(10**6)], time=clock.true_minute * 60)
    node.get(f"/v1/events?payee={SHOP.hex()}")
    [sale] = plant(node, [wallet.pay(SHOP, minutes=7)])
    node.take_block(900, accounts=[wallet.account(10**5, 1)], snapshot=True, since=800, time=clock.true_minute * 60)
    pass_minutes(node, clock, 9)
    wait_for(lambda: node.state(sale) != "seen", "the expiry")
    demand(node.state(sale) == "expired", False, wrong_state=True)


@fails_by("told_twice")
def test_a_sale_that_changes_between_two_pages_from_a_height_is_told_once(network, wallet):
    node = network.public()
    change(node, add=[SHOP])
    node.take_block(1)
    sales = plant(node, [wallet.pay(SHOP) for _ in range(3)])
    wait_for(lambda: len(read(node)[0]) == 4, "the events")
    page = node.get(f"{WATCH}/events?from_height=1&limit=2")
    node.take_block(2, sales)
    wait_for(lambda: len(read(node)[0]) == 7, "the events")
    events = page["events"] + read(node, f"after={page['next_after']}")[0]
    seen = [event["id"] for event in events if event["type"] == "seen"]
    assert set(seen) == set(map(tx_id, sales))
    demand(len(seen) > len(sales), False, told_twice=True)


@fails_by("refused_needlessly")
def test_a_funded_payer_can_have_two_thousand_payments_in_an_empty_pool(network, wallet):
    node = network.public(flags=CHAIN)
    node.take_block(1, accounts=[wallet.account(10**12)])
    plant(node, wallet.pay_many(1700))
    answers = {code(node.submit(payment)) for payment in wallet.pay_many(300)}
    demand(answers - {"acknowledged"}, set(), refused_needlessly={"queue-full"})


@fails_by("refused_needlessly")
def test_a_payer_whose_higher_nonces_use_up_its_balance_can_send_the_lowest(network, wallet):
    node = network.public(flags=CHAIN)
    node.take_block(1, accounts=[wallet.account(2000)])
    plant(node, [wallet.pay(nonce=nonce, amount=700) for nonce in (1, 2)])
    demand(code(node.submit(wallet.pay(nonce=0, amount=700))), "acknowledged", refused_needlessly="queue-full")
