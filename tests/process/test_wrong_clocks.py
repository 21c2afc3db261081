"""A wrong clock gets no wrong answer from a real node on a chain, even just after a start."""

import json
import time

import pytest

from nodes import wait_for
from payments import tx_id
from raw_peer import plant
from test_chain_time import CHAIN, Chain, boot_at, restart_at
from test_clock_jumps import WallClock
from test_unpaid_sales import covered


@pytest.fixture
def clock(tmp_path):
    return WallClock(tmp_path / "clock")


@pytest.fixture
def chain(wallet):
    return Chain(wallet)


@pytest.fixture
def node(network, clock, chain):
    """It has had three blocks, under a clock that was right."""
    return chain.grow(network.public(flags=[*CHAIN, "--block-timeout", 600], env=clock.env))


def final_answer(node, payment):
    """None if the wallet is told to try again."""
    answer = node.submit(payment)
    return None if answer.status == 503 else answer.body.get("code", "acknowledged")


def lookup(node, payment):
    body = node.request("GET", f"/v1/transactions/{tx_id(payment)}").body
    return body.get("state") or body["code"]


@pytest.mark.parametrize("blocks, catching_up", [(0, False), (0, True), (1, True), (3, True)])
def test_a_start_with_a_slow_clock_acknowledges_nothing_that_has_expired(
        network, wallet, clock, chain, blocks, catching_up):
    """Its clock stood still for the half hour that it was off, as on a machine with no battery."""
    clock.set(clock.true_minute - 30)
    node = chain.grow(network.public(flags=CHAIN, env=clock.env), minutes_ahead=-30)
    boot_at(node, clock, -30).take_block(4, time=int(time.time()) - 1800, catching_up=catching_up)
    node.beat()
    chain.grow(node, blocks)
    assert node.submit(wallet.pay(minutes=-3)).body["code"] == "ledger-behind"  # its own clock would take that
    assert final_answer(node, wallet.pay(minutes=-33)) == "bad-expiry"
    assert final_answer(node, wallet.pay(nonce=0)) == ("acknowledged" if blocks else None)


@pytest.mark.parametrize("blocks", [0, 2])
def test_a_restart_with_a_fast_clock_goes_by_the_chains_time(node, wallet, clock, chain, blocks):
    [payment] = plant(node, [wallet.pay()])
    chain.grow(restart_at(node, clock, 30), blocks)
    assert lookup(node, payment) == "seen"
    assert final_answer(node, wallet.pay(minutes=50)) == "acknowledged"
    assert final_answer(node, wallet.pay()) == ("acknowledged" if blocks else None)
    assert final_answer(node, wallet.pay(minutes=200)) == "bad-expiry"


def test_a_kill_just_after_the_third_block_keeps_the_chains_time(network, wallet, clock, chain):
    node = chain.grow(network.public(flags=[*CHAIN, "--block-timeout", 600], env=clock.env))
    node.kill()
    clock.set(clock.true_minute - 30)
    node.start()
    assert final_answer(node, wallet.pay()) == "acknowledged"


def test_a_boot_with_a_fast_clock_disowns_no_live_entry_whose_nonce_is_spent(node, wallet, clock):
    [payment] = plant(node, [wallet.pay()])
    wait_for(lambda: lookup(node, payment) == "seen", "the entry")
    node.take_block(9, accounts=[wallet.account(10**6, 1)], time=int(time.time()), since=8)
    assert lookup(node, payment) == "seen"
    assert lookup(boot_at(node, clock, 180), payment) == "seen"


@pytest.mark.parametrize("blocks", [0, 2])
def test_a_boot_with_a_fast_clock_gives_no_answer_that_rests_on_it(node, wallet, clock, chain, blocks):
    payments = [*plant(node, [wallet.pay()]), *node.accept([wallet.pay()])]
    good, early = wallet.pay(), wallet.pay(minutes=200)
    chain.grow(boot_at(node, clock, 180), blocks)
    assert node.status()["clock"]["in_doubt"]
    assert {lookup(node, payment) for payment in payments} <= {"seen", "relaying"}
    assert {node.submit(payment).body["code"] for payment in (good, early)} == {"ledger-behind"}
    assert final_answer(node, payments[1]) == "acknowledged"
    assert final_answer(node, wallet.pay(minutes=-3)) == "bad-expiry"

    chain.grow(node, 3 - blocks)
    assert {lookup(node, payment) for payment in payments} <= {"seen", "relaying"}
    assert wait_for(lambda: final_answer(node, good), "an answer") == "acknowledged"
    assert node.submit(early).body["code"] == "ledger-behind"  # its own clock would take that
    assert final_answer(node, wallet.pay(minutes=300)) == "bad-expiry"


@pytest.mark.parametrize("clock_is_right", [True, False])
def test_a_shop_hears_of_an_expiry_only_once_a_block_bears_it_out(node, wallet, clock, chain, clock_is_right):
    sale, marker = wallet.pay(minutes=10), wallet.pay(minutes=55)
    path = f"/v1/events?payee={sale[37:69].hex()}"

    def told(payment):
        return [event["type"] for event in node.get(path)["events"] if event.get("id") == tx_id(payment)]

    assert not told(sale)
    plant(node, [sale])
    wait_for(lambda: told(sale), "the sale")
    plant(boot_at(node, clock, 30), [marker])
    wait_for(lambda: told(marker), "the marker")
    assert "expired" not in told(sale)
    chain.grow(node, minutes_ahead=30 if clock_is_right else 0)
    wait_for(lambda: told(sale)[-1] == ("expired" if clock_is_right else "covered"), "the sale's true state")
    assert "unsettled" not in told(sale)


def test_the_first_answers_after_a_fast_clock_is_put_back_are_right(node, wallet, clock, chain):
    [payment] = plant(node, [wallet.pay()])
    boot_at(node, clock, 180).beat()
    chain.grow(node, 1)
    clock.set(time.time() / 60)
    assert lookup(node, payment) == "seen"
    assert final_answer(node, wallet.pay()) == "acknowledged"


def test_after_a_boot_in_a_halt_an_order_is_open_until_a_block_expires_it(network, wallet, clock, chain):
    clock.set(time.time() / 60 - 30)
    node = network.public(flags=CHAIN, env=clock.env)
    last = {"accounts": chain.accounts, "time": int(time.time()) - 1800}
    node.take_block(1, **last)
    [payment] = node.accept([wallet.pay(nonce=0, minutes=-10)])
    boot_at(node, clock, 0).take_block(1, **last)
    assert lookup(node, payment) == "relaying"
    assert lookup(chain.grow(node, 1), payment) == "expired"


def test_a_halted_chain_stops_no_wallet_until_the_machine_boots(network, wallet, clock, chain):
    clock.set(time.time() / 60 - 120)
    node = network.public(flags=[*CHAIN, "--block-timeout", 1], env=clock.env)
    last = {"accounts": chain.accounts, "time": int(time.time()) - 7200}
    node.take_block(1, **last)
    restart_at(node, clock, -120).accept([wallet.pay(nonce=1, minutes=7 - 120)])
    boot_at(node, clock, 0).take_block(1, **last)
    payment = wallet.pay(nonce=0)
    assert node.submit(payment).body["code"] == "ledger-behind"
    assert final_answer(chain.grow(node, 1), payment) == "acknowledged"


@pytest.mark.parametrize("minutes", [-180, 30, 24 * 60])
def test_a_leap_under_a_running_node_and_its_end_change_no_answer(node, wallet, clock, minutes):
    [payment] = plant(node, [wallet.pay()])
    for minute in clock.true_minute + minutes, clock.true_minute:
        clock.set(minute)
        assert node.state(payment) == "seen"
        for life in 20, -3, 85, -300, 3000:
            between = min(0, minute - clock.true_minute) + 5 <= life <= max(0, minute - clock.true_minute) + 60
            answer = node.submit(wallet.pay(minutes=life)).body.get("code")
            assert answer == (None if life == 20 else "ledger-behind" if between else "bad-expiry")


def test_a_clock_that_stays_fast_beyond_its_probation_closes_no_pool(network, wallet, clock, chain, tmp_path):
    (config := tmp_path / "brief.toml").write_text("[protocol]\nclock_probation = 0.01\n")
    node = chain.grow(network.public(flags=[*CHAIN, "--config", config], env=clock.env))
    payments = plant(node, wallet.pay_many(5))
    for minutes in 180, 181, 182, 0:
        clock.set(clock.true_minute + minutes)
        payments += plant(chain.grow(node), [wallet.pay()])
    assert node.status()["closed_minutes"] == 0
    assert {node.state(payment) for payment in payments} == {"seen"}


@pytest.mark.parametrize("start", [restart_at, boot_at])
def test_a_fast_start_whose_chain_stays_away_beyond_the_probation_closes_no_pool(
        node, wallet, clock, chain, tmp_path, start):
    payments = plant(node, wallet.pay_many(5))
    (config := tmp_path / "brief.toml").write_text("[protocol]\nclock_probation = 0.01\n")
    node.flags += ["--config", config]
    start(node, clock, 30)
    time.sleep(0.1)  # ten probations
    clock.set(clock.true_minute + 31)
    node.take_block(3, accounts=chain.accounts, time=int(time.time()) - 60, catching_up=True)  # has it read its clock
    chain.grow(start(node, clock, 0))
    assert node.status()["closed_minutes"] == 0
    assert {node.state(payment) for payment in payments} == {"seen"}


def test_a_lookup_calls_nothing_missing_that_only_a_fast_clock_calls_expired(node, wallet, clock, chain):
    def look_up(payment):
        body = json.dumps({"ids": [tx_id(payment)]})
        return node.request("POST", "/v1/transactions/lookup", body, {"Content-Type": "application/json"}).body

    [payment], unknown = plant(node, [wallet.pay()]), wallet.pay()
    boot_at(node, clock, 180)
    assert lookup(node, payment) == "seen"
    assert look_up(payment) == {"found": [payment.hex()], "missing": []}
    assert look_up(unknown) == {"found": [], "missing": [tx_id(unknown)]}
    chain.grow(node)
    assert look_up(payment) == {"found": [payment.hex()], "missing": []}


def test_peers_have_no_say_in_the_time_and_blocks_put_it_right(network, wallet, clock, chain):
    hub = chain.grow(network.public(flags=CHAIN))
    node = boot_at(chain.grow(network.home(hub, flags=CHAIN, env=clock.env)), clock, 180).wait_ready()
    payment = wallet.pay(nonce=0)
    assert node.submit(payment).body["code"] == "ledger-behind"
    assert node.status()["clock"] == {"source": "wall", "in_doubt": True}
    chain.grow(node).wait_holds([*node.accept([payment]), *hub.accept([wallet.pay(nonce=1)])])
    assert tx_id(payment) in [entry["id"] for entry in node.get("/v1/pool/best?max_bytes=9999")["entries"]]
    assert all(abs(entry["at_ms"] / 1000 - time.time()) < 300 for entry in node.pool())


@pytest.mark.parametrize("start", [restart_at, boot_at])
def test_in_a_halt_nothing_expires_and_its_nonce_waits_for_a_block(node, wallet, clock, chain, start):
    [payment] = plant(node, [wallet.pay(nonce=0, minutes=7)])
    chain.grow(start(node, clock, 5), 3, minutes_ahead=5)
    clock.set(clock.true_minute + 30)
    start(node, clock, 30)
    again = wallet.pay(nonce=0, minutes=45)
    assert (lookup(node, payment), node.pool_ids()) == ("seen", {tx_id(payment)})
    assert node.submit(again).body["code"] == ("ledger-behind" if start is boot_at else "conflict")
    node.beat()
    chain.grow(node, 1, minutes_ahead=30)
    assert (lookup(node, payment), final_answer(node, again)) == ("expired", "acknowledged")


@pytest.mark.parametrize("error, life, blocks", [(10, 7, 0), (10, 7, 3), (-20, 60, 0)])
def test_a_sale_meets_its_rival_though_the_only_node_between_boots_with_a_wrong_clock(
        network, wallet, clock, chain, error, life, blocks):
    near = chain.grow(network.public(flags=CHAIN))
    between = chain.grow(network.public(near, flags=CHAIN, env=clock.env))
    far = chain.grow(network.public(between, flags=CHAIN))
    between.stop()
    [sale] = plant(near, [wallet.pay(nonce=0, minutes=life)])
    [rival] = plant(far, [wallet.pay(nonce=0, minutes=life, amount=2)])
    wait_for(lambda: covered(near, sale) and covered(far, rival), "both covers")
    clock.boot()
    clock.set(clock.true_minute + error)
    chain.grow(between.start(), blocks)
    wait_for(lambda: between.peers(), "a link")
    chain.grow(between, 3 - blocks)
    wait_for(lambda: not covered(near, sale) and not covered(far, rival), "both covers to end")


def test_a_sale_meets_its_rival_once_the_only_node_between_has_the_block_that_funded_them(network, wallet, chain):
    no_funds = Chain(wallet)
    no_funds.accounts = []
    near = no_funds.grow(network.public(flags=CHAIN))
    between = no_funds.grow(network.public(near, flags=CHAIN))
    far = no_funds.grow(network.public(between, flags=CHAIN))
    between.stop()
    [sale] = plant(chain.grow(near), [wallet.pay(nonce=0)])
    [rival] = plant(chain.grow(far), [wallet.pay(nonce=0, amount=2)])
    wait_for(lambda: covered(near, sale) and covered(far, rival), "both covers")
    between.start()
    wait_for(lambda: len(between.peers()) == 2, "its links")
    assert between.pool() == []
    chain.grow(between)
    wait_for(lambda: not covered(near, sale) and not covered(far, rival), "both covers to end")
