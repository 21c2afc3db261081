"""Real nodes beside a chain: who may post steps, the ledger's rules, and what becomes of payments."""

import json
import os
import stat
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from nodes import connect, exchange, preloading, wait_for
from payments import Wallet, ids, tx_id, unsigned
from raw_peer import RawPeer, plant

CHAIN = ["--ledger", "chain"]
PLENTY = 10**12
NO_CHAIN = {"height": 0, "hash": "0" * 64, "final": 0}
STEPS, SNAPSHOT = "/v1/chain", "/v1/chain/snapshot"


def refusal(answer):
    return answer.status, answer.body["code"]


def height(node):
    return node.status()["chain"]["height"]


def settled_account(node, wallet):
    """Of a wallet that has nothing pending."""
    account = node.get(f"/v1/accounts/{wallet.account(0)['key']}")
    assert (account.pop("available"), account.pop("pending_nonce")) == (account["balance"], account["next_nonce"])
    assert account.pop("run")
    return account


def conflicts(node, payment):
    return node.get(f"/v1/transactions/{tx_id(payment)}")["conflicts"]


def test_only_the_chains_token_posts_blocks_and_it_opens_nothing_else(network):
    node = network.public(api="0.0.0.0:0")
    chain = node.chain_header()
    api = {"Authorization": "Bearer " + (node.data / "api.token").read_text().strip()}
    assert stat.S_IMODE((node.data / "chain.token").stat().st_mode) == 0o600
    for headers in {}, api, {"Authorization": "Bearer " + "0" * 64}:
        for method, target in ("GET", STEPS), ("POST", STEPS), ("PUT", SNAPSHOT):
            body = None if method == "GET" else json.dumps(node.step(1))
            assert refusal(node.request(method, target, body, headers)) == (401, "unauthorized")
    assert node.request("GET", "/v1/status", headers=chain).status == 401
    assert node.request("GET", "/v1/status", headers=api).body["chain"]["height"] == 0
    node.kill()
    assert node.start().request("POST", STEPS, json.dumps(node.step(1)), chain).status == 200


def test_a_stranger_is_refused_before_its_large_body_is_read_even_on_loopback(lone):
    def status_for(size, headers="", request=f"POST {STEPS}"):
        with connect(lone.api) as client:
            client.sendall(f"{request} HTTP/1.1\r\nContent-Length: {size}\r\n{headers}\r\n".encode())
            return int(client.recv(100).split()[1])

    assert status_for(20_000_000) == status_for(2**40, request=f"PUT {SNAPSHOT}") == 401
    assert status_for(2**28 + 1, f"Authorization: {lone.chain_header()['Authorization']}\r\n") == 413
    assert lone.request("POST", "/v1/transactions", bytes(20_000), lone.chain_header()).status == 413


def test_a_repeat_of_a_step_changes_nothing_and_blocks_may_skip_heights(lone, wallet):
    def account():
        return settled_account(lone, wallet)

    assert account() == wallet.account(0) | {"height": 0}
    assert lone.post_step(first := lone.step(1, accounts=[wallet.account(5)])).status == 200
    lone.take_block(2, accounts=[wallet.account(2**64 - 1, 2**53 + 1)])
    assert refusal(lone.post_step(first)) == refusal(lone.put_snapshot(first)) == (409, "stale-version")
    assert refusal(lone.offer_block(4, accounts=[wallet.account(7)], parent="3" * 64)) == (409, "unknown-parent")
    assert account() == wallet.account(2**64 - 1, 2**53 + 1) | {"height": 2}
    lone.take_block(900, accounts=[wallet.account(9)])
    lone.take_block(901)
    assert account() == wallet.account(9) | {"height": 901}
    assert "larkspur_chain_height 901\n" in lone.get("/metrics")


def test_a_bad_block_is_refused_whole_and_the_connection_lives_on(lone, wallet):
    bad = lone.step(1, accounts=[wallet.account(5), Wallet().account(-1)])
    with lone.connection() as connection:
        answer = exchange(connection, "POST", STEPS, json.dumps(bad), lone.chain_header())
        assert refusal(answer) == (400, "bad-request") and "accounts[1]" in answer.body["detail"]
        assert exchange(connection, "POST", STEPS, json.dumps(lone.step(1)), lone.chain_header()).status == 200
        assert exchange(connection, "GET", f"/v1/accounts/{wallet.account(0)['key']}").body["balance"] == 0


def test_several_chain_processes_may_post_the_same_blocks_at_once(lone, wallet):
    def post_all(_):
        for number in range(1, 21):
            lone.take_block(number, accounts=[wallet.account(number)])
            assert height(lone) >= number

    with ThreadPoolExecutor(6) as threads:
        list(threads.map(post_all, range(6)))
    assert settled_account(lone, wallet) == wallet.account(20) | {"height": 20}


def test_a_huge_block_fits_and_wallets_are_answered_meanwhile(lone, wallet):
    accounts = [{"key": os.urandom(32).hex(), "balance": number, "next_nonce": 0} for number in range(100_000)]
    confirmed = unsigned(180_000)
    with ThreadPoolExecutor(1) as chain:
        posting = chain.submit(lone.offer_block, 1, confirmed, accounts)
        while not posting.done():
            assert lone.submit(wallet.pay()).status == 202
    assert posting.result().status == 200
    for _ in range(2):
        assert lone.get(f"/v1/accounts/{accounts[-1]['key']}")["balance"] == 99_999
        assert set(map(lone.state, confirmed[::9000])) == {"confirmed"}
        lone.kill()
        lone.start()


def test_a_block_shows_only_once_synced_and_holds_up_no_wallet(network, wallet, tmp_path):
    disk = tmp_path / "disk"
    node = network.public(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(disk), TROUBLED_FILES="ledger"))
    [payment] = plant(node, [wallet.pay()])
    disk.with_suffix(".hangs").touch()
    with ThreadPoolExecutor(1) as chain:
        posting = chain.submit(node.take_block, 1, [payment])
        try:
            wait_for(lambda: list(node.data.glob("ledger*")), "the block to reach the disk")
            node.accept(wallet.pay_many(50))
            assert (posting.done(), height(node), node.state(payment)) == (False, 0, "seen")
        finally:
            disk.with_suffix(".hangs").unlink()
    posting.result()
    assert node.state(payment) == "confirmed"

    disk.with_suffix(".fails").touch()
    assert refusal(node.offer_block(2)) == (503, "disk-failed")
    assert height(node) == 1
    node.kill()


def test_a_stop_refuses_no_step_that_the_node_then_has(network, tmp_path):
    disk = tmp_path / "disk"
    node = network.public(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(disk), TROUBLED_FILES="ledger"))
    node.take_block(1)
    step = node.step(2)
    disk.with_suffix(".hangs").touch()
    with ThreadPoolExecutor(1) as chain:
        posting = chain.submit(node.post_step, step)
        try:
            wait_for(disk.with_suffix(".waits").exists, "the step to reach the disk")
            node.process.terminate()
            was_answered = posting.exception() is None
        finally:
            disk.with_suffix(".hangs").unlink()
    assert node.wait_exit() == 0
    assert not (was_answered and height(node.start()) == 2), posting.result().body


def test_what_is_settled_leaves_the_pool_and_never_comes_back_though_no_account_is_listed(lone, wallet):
    confirmed, unseen, waiting = wallet.pay_many(3)
    replaced = wallet.pay(nonce=0, amount=2)
    plant(lone, [confirmed, replaced, waiting])
    lone.take_block(1, [confirmed, unseen])
    for life in range(2):
        lone.kill()
        lone.start()
        assert list(map(lone.state, (confirmed, replaced, unseen))) == ["confirmed", "replaced", "confirmed"]
        marker = wallet.pay(nonce=10 + life)
        peer = RawPeer(lone)
        peer.fluff([confirmed, replaced, unseen, marker])
        lone.wait_holds([marker])
        assert not lone.pool_ids() & ids([confirmed, replaced, unseen])
        assert lone.status()["pool"] == {"transactions": 2 + life, "bytes": 300 * (2 + life)}
    assert lone.submit(confirmed).status == lone.submit(unseen).status == 202
    assert refusal(lone.submit(wallet.pay(nonce=0, amount=3))) == (409, "conflict")
    assert conflicts(lone, replaced) == [tx_id(confirmed)]


def test_a_payment_that_is_settled_in_its_stem_never_becomes_unknown_and_if_replaced_never_travels(network, lone, wallet):
    confirmed, outbid, outrun = lone.accept([wallet.pay(), wallet.pay(), Wallet().pay()])
    lone.take_block(1, [confirmed], [wallet.account(0, 2)])
    assert list(map(lone.state, (confirmed, outbid, outrun))) == ["confirmed", "replaced", "relaying"]
    other = network.home(lone)
    other.wait_holds([outrun])
    for end in lone.stop, lone.kill:
        end()
        lone.start()
        assert list(map(lone.state, (confirmed, outbid))) == ["confirmed", "replaced"]
    other.wait_holds(lone.accept([Wallet().pay()]))
    assert tx_id(outbid) not in other.pool_ids()  # the confirmed one may, since the chain may drop its block


def test_with_the_chains_ledger_a_payer_must_be_funded_and_pay_for_each_byte(network, wallet):
    node = network.public(flags=CHAIN)
    assert (node.status()["min_fee"], node.status()["chain"]) == (1, {"ledger": "chain", "current": False} | NO_CHAIN)
    assert refusal(node.submit(wallet.pay(nonce=5))) == (503, "ledger-behind")
    node.take_block(1, accounts=[wallet.account(1000, 5)])
    cheap = node.submit(wallet.pay(nonce=5, fee=299))
    assert (*refusal(cheap), cheap.body["min_fee"]) == (402, "fee-too-low", 1)
    assert refusal(node.submit(wallet.pay(nonce=4))) == (409, "conflict")
    assert refusal(node.submit(wallet.pay(nonce=5, amount=701))) == (422, "unfunded")
    node.accept([wallet.pay(nonce=5, amount=400)])
    assert refusal(node.submit(wallet.pay(nonce=6))) == (422, "unfunded")

    spam, honest = [Wallet().pay(), wallet.pay(nonce=7, fee=0)], Wallet()
    node.take_block(2, accounts=[honest.account(PLENTY)])
    peer = RawPeer(node)
    peer.fluff([spam[0], marker := honest.pay()])
    node.wait_holds([marker])
    peer.fluff([spam[1]])
    wait_for(lambda: not node.peers(), "the peer to be dropped for a fee that no block can excuse")
    assert not node.pool_ids() & ids(spam)


def test_what_a_block_leaves_unaffordable_takes_no_room_and_comes_back_in_place_after_a_restart(network, wallet):
    node = network.public(flags=CHAIN)
    node.take_block(1, accounts=[wallet.account(PLENTY)])
    payments = [wallet.pay(nonce=nonce) for nonce in range(3)]
    peer = RawPeer(node)  # If it hung up at once, the node might never read them.
    peer.fluff(payments)
    node.wait_holds(payments)
    before = node.get("/v1/pool")["entries"]
    node.take_block(2, accounts=[wallet.account(0)])
    for _ in range(2):
        assert (node.status()["pool"]["bytes"], node.pool_ids()) == (0, set())
        answer = node.get(f"/v1/transactions/{tx_id(payments[2])}")
        assert (answer["state"], answer["covered"]) == ("seen", False)
        node.kill()
        node.start()
    node.take_block(3, accounts=[wallet.account(PLENTY)])
    assert node.get("/v1/pool")["entries"] == before
    assert node.get(f"/v1/transactions/{tx_id(payments[2])}")["covered"]


def test_the_least_fee_rises_with_the_pool_binds_only_wallets_and_falls_with_a_block(network, wallet):
    hub = network.public(flags=[*CHAIN, "--pool-mb", 0.5])
    home = network.home(hub, flags=CHAIN).wait_ready()
    for node in hub, home:
        node.take_block(1, accounts=[wallet.account(PLENTY)])
    filling = plant(hub, wallet.pay_many(262, size=1000))
    assert hub.status()["min_fee"] == 1
    filling += plant(hub, wallet.pay_many(6, size=1000))
    least = hub.status()["min_fee"]
    cheap = wallet.pay(fee=300 * least - 1)
    answer = hub.submit(cheap)
    assert least > 1 and (*refusal(answer), answer.body["min_fee"]) == (402, "fee-too-low", least)
    hub.accept([wallet.pay(fee=300 * least)])
    hub.wait_holds(home.accept([wallet.pay()]))
    hub.take_block(2, filling)
    assert hub.status()["min_fee"] == 1
    hub.accept([cheap])


def test_nodes_that_hear_of_blocks_seconds_apart_lose_no_payment_and_drop_no_peer(network):
    early = network.public(flags=CHAIN)
    late = network.public(early, flags=CHAIN).wait_ready()
    homes = [network.home(hub, flags=CHAIN).wait_ready() for hub in (early, late)]
    nodes = [early, late, *homes]
    rich, newcomer = Wallet(), Wallet()
    for node in nodes:
        node.take_block(1, accounts=[rich.account(PLENTY)])
    links = [node.peers() for node in nodes]
    settled = homes[1].accept(rich.pay_many(50))
    for node in nodes:
        node.wait_holds(settled)

    block = 2, settled, [rich.account(PLENTY, 50), newcomer.account(PLENTY)]
    for node in early, homes[0]:
        node.take_block(*block)
    payments = homes[0].accept(newcomer.pay_many(100)) + homes[1].accept(rich.pay_many(100))
    early.wait_holds(payments)
    time.sleep(4)  # two rounds of tallies, across the difference
    assert not late.pool_ids() & ids(payments[:100])
    late.take_block(*block)
    time.sleep(2)
    homes[1].take_block(*block)

    for node in nodes:
        node.wait_holds(payments)
        assert node.pool_ids() == ids(payments)
        endings = [line for line in node.get("/metrics").splitlines() if line.startswith("larkspur_link_endings")]
        assert all(line.endswith(" 0") for line in endings), endings
    assert [node.peers() for node in nodes] == links
