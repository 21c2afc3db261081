"""`larkspur wallet pay` pays once, signs once for each nonce, and leaves no gap, whatever goes wrong."""

import json
import os
import subprocess

import pytest

from faulty_proxy import FaultyProxy, lose_answer, pass_on, plain, problem
from light_wallets import KINDS, LightWallet
from nodes import BUILD, larkspur, preloading, wait_for
from payments import tx_id
from test_clients import installed
from test_clock_jumps import WallClock

__all__ = ["installed"]  # a fixture

SHOP = "ab" * 32
CHAIN = ["--ledger", "chain", "--block-timeout", 600]
TRIES = 4  # of one command


class Payer:
    def __init__(self, folder):
        self.file, self.clock = folder / "wallet", WallClock(folder / "clock")
        self.key = json.loads(larkspur("wallet", "new", "--json", "--wallet", self.file).stdout)["key"]

    def account(self, next_nonce=0):
        return {"key": self.key, "balance": 10**6, "next_nonce": next_nonce}

    def command(self, node, amount, *more):
        """Unless it is given an order, each amount is one."""
        more = more if "--order=next" in more else [*more, f"--order=bill of {amount}"]
        return [BUILD / "larkspur", "wallet", "pay", SHOP, str(amount), "--json", "--wallet", self.file, "--api", node.api, *more]

    def run(self, node, amount, *more, before=()):
        return subprocess.run([*before, *self.command(node, amount, *more)], capture_output=True, text=True, timeout=60,
                              env=os.environ | self.clock.env, check=False)

    def pay(self, node, amount, *more):
        result = self.run(node, amount, *more)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def fail(self, node, amount, *more, before=()):
        result = self.run(node, amount, *more, before=before)
        assert result.returncode != 0 and result.stdout == ""
        return result.stderr


@pytest.fixture
def payer(tmp_path):
    return Payer(tmp_path)


def watching_node(network, payer, minutes_later=0, next_nonce=0):
    """It has never heard of the wallet's payments."""
    payer.clock.set(payer.clock.true_minute + minutes_later)
    hub = network.public(flags=CHAIN, env=payer.clock.env)
    return network.home(hub, flags=CHAIN, env=payer.clock.env).wait_watching(1, accounts=[payer.account(next_nonce)])


def test_a_payment_that_is_being_saved_is_not_called_unknown(network, wallet, tmp_path):
    node = network.public(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk")))
    payment = wallet.pay()
    (tmp_path / "disk.hangs").touch()
    answers = node.submit(payment), node.request("GET", f"/v1/transactions/{tx_id(payment)}")
    (tmp_path / "disk.hangs").unlink()
    assert [answer.status for answer in answers] == [503, 503]
    wait_for(lambda: node.state(payment) == "relaying", "the disk")


@pytest.mark.parametrize("later_answer", [lose_answer, problem(422, "unfunded")], ids=["none", "a-refusal"])
def test_a_command_that_failed_pays_once_when_it_is_run_again(payer, lone, later_answer):
    with FaultyProxy(lone, POST=[lose_answer] + [later_answer] * (TRIES - 1)) as proxy:
        payer.fail(proxy, 25)
    first = payer.pay(lone, 25)
    assert first["id"] == tx_id(proxy.posted[0])
    assert payer.pay(lone, 25, "--order=next")["nonce"] == 1


def test_a_command_that_was_killed_while_it_waited_pays_once_when_it_is_run_again(payer, lone):
    with subprocess.Popen(payer.command(lone, 25, "--wait"), stdout=subprocess.PIPE) as paying:
        first = json.loads(paying.stdout.readline())
        paying.kill()
    assert payer.pay(lone, 25)["id"] == first["id"]


@pytest.mark.parametrize("status, body", [(504, "<h1>Timeout</h1>"), (502, '{"message": "no"}'), (404, ""), (200, "{}")])
def test_a_proxys_answer_is_not_taken_for_the_nodes(payer, lone, status, body):
    with FaultyProxy(lone, POST=[plain(status, body, after_forwarding=status != 200)]) as proxy:
        paid = [payer.pay(proxy, amount) for amount in (25, 40)]
    assert [each["nonce"] for each in paid] == [0, 1] and len(set(proxy.posted)) == 2
    assert all(map(lone.state, proxy.posted))


def test_a_new_payment_follows_one_that_got_a_503_which_is_still_paid_only_once(payer, network):
    node = watching_node(network, payer)
    with FaultyProxy(node, POST=[problem(503, "pool-full")] * TRIES) as proxy:
        payer.fail(proxy, 25)
    assert payer.pay(node, 40)["nonce"] == 1 and node.state(proxy.posted[0])
    assert payer.pay(node, 25)["id"] == tx_id(proxy.posted[0])


def test_a_node_that_has_lost_an_earlier_payment_is_given_it_again(payer, network):
    first = payer.pay(watching_node(network, payer), 25)
    node = watching_node(network, payer)
    assert payer.pay(node, 40)["nonce"] == 1
    assert node.request("GET", f"/v1/transactions/{first['id']}").status == 200


def test_a_write_that_was_cut_short_leaves_no_gap(payer, network):
    node = watching_node(network, payer)
    payer.fail(node, 25, before=["prlimit", f"--fsize={payer.file.stat().st_size + 9}"])
    assert payer.pay(node, 25)["nonce"] == 0


def test_the_nonce_of_an_expired_payment_is_used_again_only_once_the_ledger_is_current(payer, network):
    payer.pay(watching_node(network, payer), 25)
    node = watching_node(network, payer, minutes_later=60)
    node.take_block(2, catching_up=True)
    assert "signed nothing" in payer.fail(node, 40)
    assert payer.pay(node.wait_watching(3), 40)["nonce"] == 0


def leave_unfinished(payer, node):
    with FaultyProxy(node, POST=[lose_answer, problem(401, "unauthorized")]) as proxy:
        payer.fail(proxy, 25)
    return proxy.posted[0]


@pytest.mark.parametrize("was_confirmed", [True, False])
def test_a_command_that_is_run_again_an_hour_later_goes_by_the_chain(payer, network, was_confirmed):
    first = leave_unfinished(payer, watching_node(network, payer))
    node = watching_node(network, payer, minutes_later=60)
    if was_confirmed:
        node.take_block(2, [first], [payer.account(1)])
    paid = payer.pay(node, 25)
    assert paid["nonce"] == 0 and (paid["id"] == tx_id(first)) == was_confirmed


@pytest.mark.parametrize("ledger", ["chain", "open"])
def test_a_payment_whose_end_nobody_knows_is_neither_called_paid_nor_made_again_until_it_is_given_up(payer, network, ledger):
    """On the chain its nonce is spent, perhaps by a copy of the wallet."""
    first = tx_id(leave_unfinished(payer, watching_node(network, payer)))
    node = watching_node(network, payer, minutes_later=60, next_nonce=1)
    node = node if ledger == "chain" else network.public(env=payer.clock.env)
    for more in [], [], ["--give-up", "0" * 64]:
        assert f"--give-up {first}" in payer.fail(node, 25, *more)
    with FaultyProxy(node, POST=[lose_answer] * TRIES) as proxy:
        payer.fail(proxy, 25, "--give-up", first)
    paid = payer.pay(node, 25, "--give-up", first)
    assert (paid["nonce"], paid["id"]) == (1, tx_id(proxy.posted[-1]))


def test_a_payment_that_can_still_be_made_is_not_given_up(payer, network):
    first = tx_id(leave_unfinished(payer, watching_node(network, payer)))
    payer.clock.set(payer.clock.true_minute + 17)  # too late to send it again
    assert "may still be made" in payer.fail(network.public(env=payer.clock.env), 25, "--give-up", first)


def test_a_payment_is_not_taken_for_dead_if_a_reorganisation_begins_between_two_requests(payer, network):
    first = leave_unfinished(payer, watching_node(network, payer))
    node = watching_node(network, payer, minutes_later=60)
    node.take_block(2, hash="02" * 32)
    node.take_block(3, [first], [payer.account(1)], hash="03" * 32, parent="02" * 32)

    def after_a_fork(forward):
        node.take_block(3, hash="13" * 32, parent="02" * 32, catching_up=True)
        return forward()

    with FaultyProxy(node, GET=[pass_on, after_a_fork]) as proxy:
        payer.fail(proxy, 25)
    assert set(proxy.posted) <= {first}
    node.take_block(4, [first], [payer.account(1)], hash="14" * 32, parent="13" * 32)
    assert payer.pay(node, 25)["id"] == tx_id(first)


def node_that_may_fork(network, payer):
    """An hour later, on a branch that has none of the wallet's payments."""
    node = watching_node(network, payer, minutes_later=60)
    node.take_block(2, hash="02" * 32)
    node.take_block(3, hash="03" * 32, parent="02" * 32)
    return node


def fork(node, payer, confirmed=()):
    node.take_block(3, confirmed, [payer.account(1)], hash="13" * 32, parent="02" * 32)


@pytest.mark.parametrize("reused_for", ["the-same-order", "another-order"])
def test_a_payment_whose_nonce_was_used_again_is_not_made_twice_if_a_fork_confirms_it(payer, network, reused_for):
    first = leave_unfinished(payer, watching_node(network, payer))
    node = node_that_may_fork(network, payer)
    leave_unfinished(payer, node) if reused_for == "the-same-order" else payer.pay(node, 40)
    fork(node, payer, [first])
    assert payer.pay(node, 25)["id"] == tx_id(first)
    later = payer.pay(node, 25, "--order=next")
    assert (later["nonce"], later["resumed"]) == (1, False)


def test_a_payment_that_an_earlier_attempt_may_have_replaced_is_in_doubt(payer, network):
    leave_unfinished(payer, watching_node(network, payer))
    node = node_that_may_fork(network, payer)
    second = leave_unfinished(payer, node)
    fork(node, payer)
    assert node.state(second) == "replaced"
    for _ in range(2):
        assert f"--give-up {tx_id(second)}" in payer.fail(node, 25)
    assert payer.pay(node, 25, "--give-up", tx_id(second))["nonce"] == 1


def test_a_replaced_payment_is_not_made_twice_if_the_chain_returns_to_its_branch(payer, network):
    node = watching_node(network, payer)
    first = leave_unfinished(payer, node)
    node.take_block(2, hash="02" * 32)
    node.take_block(3, [], [payer.account(1)], hash="03" * 32, parent="02" * 32)
    assert "not paid" in payer.fail(node, 25)
    assert f"--give-up {tx_id(first)}" in payer.fail(node, 25)
    fork(node, payer, [first])
    assert payer.pay(node, 25)["id"] == tx_id(first)


def test_a_payment_that_has_lost_its_nonce_gets_a_higher_one_only_if_it_is_given_up(payer, network):
    """A fork that has the first attempt could confirm the second too."""
    first = tx_id(leave_unfinished(payer, watching_node(network, payer)))
    node = node_that_may_fork(network, payer)
    assert payer.pay(node, 40)["nonce"] == 0
    assert f"--give-up {first}" in payer.fail(node, 25)
    assert payer.pay(node, 25, "--give-up", first)["nonce"] == 1
    assert payer.pay(node, 25, "--order=next")["nonce"] == 2


def test_a_fast_clock_does_not_get_a_live_payment_signed_again_with_a_lower_nonce(payer, network, tmp_path):
    node = watching_node(network, payer)
    earlier = payer.pay(node, 40)["id"]
    with FaultyProxy(node, POST=[pass_on, lose_answer, problem(401, "unauthorized")]) as proxy:
        payer.fail(proxy, 25)

    def without_the_earlier(forward):
        answer = forward()
        return problem(404, "not-found")(forward) if earlier.encode() in answer else answer

    payer.clock = WallClock(tmp_path / "fast-clock")
    payer.clock.set(payer.clock.true_minute + 30)
    with FaultyProxy(node, GET=[without_the_earlier] * 9) as proxy:
        assert "Check the clocks" in payer.fail(proxy, 25)
    assert not proxy.posted


def test_a_payment_that_the_node_has_never_heard_of_gets_a_lower_nonce_only_if_it_is_given_up(payer, network, tmp_path):
    """The wallet's clock is fast, so other nodes still hold it."""
    home, stranger = watching_node(network, payer), watching_node(network, payer)
    payer.pay(home, 40)
    with FaultyProxy(home, POST=[pass_on, lose_answer, problem(401, "unauthorized")]) as proxy:
        payer.fail(proxy, 25)
    first = tx_id(proxy.posted[-1])
    payer.clock = WallClock(tmp_path / "fast-clock")
    payer.clock.set(payer.clock.true_minute + 30)
    assert f"--give-up {first}" in payer.fail(stranger, 25)
    assert payer.pay(stranger, 25, "--give-up", first)["nonce"] == 0


@pytest.mark.parametrize("kind", KINDS)
def test_an_order_is_signed_anew_once_a_real_node_shows_its_rival_final(kind, network, wallet, installed, tmp_path):
    node = network.watching_pair(wallet.account(10**6))[1]
    light = LightWallet(kind, installed, tmp_path / kind, bytes(wallet.key).hex(), [node.api])
    first = light.paid(25, api=node.api)
    node.take_block(2, [wallet.pay(nonce=0)], [wallet.account(10**5, 1)], final=1)
    assert not light.pay(25, api=node.api).id
    node.take_block(3, final=2)
    second = light.paid(25, api=node.api)
    node.take_block(4, node.bodies([second]), [wallet.account(10**4, 2)], final=4)
    answer = light.run("pay", SHOP, 25, api=node.api)[0]
    assert first != second and (answer["id"], answer["final"]) == (second, True)
