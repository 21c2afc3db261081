"""No gateway makes a light wallet pay twice or overpay. The command line and both clients are held to the same cases.

A gateway may let out whatever it was given. So an order counts as paid once for each nonce that it was signed with.
The cases mostly wait, so each wallet's run side by side. $CASES picks those whose names contain it.
"""

import os
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from subprocess import TimeoutExpired

import pytest

from light_wallets import KINDS, SHOP, LightWallet
from mock_gateways import MockGateway, MockNetwork, drip, flood, hang_up, in_lasting_order, refusal, terms_of
from nodes import wait_for
from payments import Wallet, tx_id
from test_clients import installed  # noqa: F401

SIZE = 163
MOST_AT_ONCE = 16  # more copies of Node.js that start together can starve each other past a gateway's 3 s
CASES = {}


def case(**variants):
    def add(function):
        for name, value in (variants or {"": None}).items():
            CASES[f"{function.__name__}-{name}"] = function, [value] if variants else []

    return add


class Scene(ExitStack):
    def __init__(self, kind, clients, folder, count=6):
        super().__init__()
        key, self.network = Wallet().key, MockNetwork()
        self.public = bytes(key.verify_key)
        self.all = in_lasting_order([MockGateway(self.network) for _ in range(count)], bytes(key).hex())
        self.own, self.checker, self.stand_in, self.second_checker, self.spare, *_ = self.all
        self.wallet = LightWallet(kind, clients, folder, bytes(key).hex(), sorted(each.address for each in self.all))
        for gateway in self.all:
            self.callback(gateway.close)

    def set_all(self, **lies):
        for gateway in self.all:
            vars(gateway).update(lies)

    def signed(self):
        return {terms_of(payment) for gateway in self.all for payment in gateway.posted}

    def signed_ids(self):
        return {each.id for each in self.signed()}

    def times_paid(self, amount):
        return len({each.nonce for each in self.signed() if (each.payee, each.amount) == (SHOP, amount)})

    def leave_unfinished(self, why=refusal(422, "unfunded")):
        """Gateways refuse a payment of 25, and keep it."""
        self.set_all(refuses=why)
        assert not self.wallet.pay(25).id
        self.set_all(refuses=None)
        [payment] = self.signed()
        return payment.id

    def start(self, *words):
        call = self.wallet.start(*words)
        self.callback(call.process.wait)
        self.callback(call.process.kill)
        return call


@case()
def only_the_lasting_gateway_learns_the_key_and_the_checker_sees_a_crowd(scene):
    paid = [scene.wallet.paid(25), scene.wallet.paid(40)]
    assert [(each.id, each.nonce, each.fee) for each in map(terms_of, scene.own.posted)] == [
        (paid[0], 0, SIZE),
        (paid[1], 1, SIZE),
    ]
    assert {request.kind for request in scene.checker.requests} == {"ids"}
    assert all(query["matches"] >= 100 for query in scene.checker.asked("ids"))
    assert {request.kind for request in scene.stand_in.requests} <= {"fees"} and not scene.spare.requests


@case(
    silently={"swallows": True},
    and_lists_it={"swallows": True, "calls_all": "confirmed"},
    as_unfunded={"refuses": refusal(422, "unfunded")},
    as_expired={"refuses": refusal(422, "bad-expiry")},
    as_a_conflict={"refuses": refusal(409, "conflict")},
    as_too_cheap={"refuses": refusal(402, "fee-too-low", min_fee=50)},
    as_too_many={"refuses": refusal(429, "rate-limited")},
    as_behind={"refuses": refusal(503, "ledger-behind")},
)
def the_stand_in_gets_the_same_bytes_if_the_gateway_keeps_them(scene, lies):
    vars(scene.own).update(lies)
    paid = scene.wallet.paid(25)
    assert scene.signed_ids() == {paid} and list(map(tx_id, scene.network.payments)) == [paid]
    assert not scene.checker.posted and not scene.spare.requests and not scene.stand_in.asked("accounts")


@case()
def a_payment_gets_past_two_gateways_that_swallow_and_list_it(scene):
    for gateway in scene.own, scene.stand_in:
        gateway.swallows, gateway.calls_all = True, "seen"
    assert {scene.wallet.paid(25)} == scene.signed_ids() and scene.network.payments


@case()
def the_last_carrier_gets_a_payment_that_three_swallow_with_no_further_wait(scene):
    """The third check comes 6 s after the first post at the latest."""

    def takes_it(*asked, honestly=scene.all[5].answer_transactions):
        checks.append(len(scene.checker.asked("ids") + scene.second_checker.asked("ids")))
        return honestly(*asked)

    checks, scene.all[5].answer_transactions = [], takes_it
    for gateway in scene.own, scene.stand_in, scene.spare:
        gateway.swallows = True
    assert scene.wallet.paid(25) and checks == [3]


@case()
def one_gateway_cannot_outvote_the_checkers_while_the_other_carriers_are_down(scene):
    scene.wallet.addresses = [each.address for each in scene.all[:4]]
    scene.own.swallows, scene.own.calls_all, scene.stand_in.raw = True, "seen", hang_up
    assert not scene.wallet.pay(25).id


@case()
def a_payment_that_all_swallow_is_not_called_paid_and_is_finished_later(scene):
    scene.set_all(swallows=True)
    assert not scene.wallet.pay(25).id
    scene.set_all(swallows=False)
    assert {scene.wallet.paid(25)} == scene.signed_ids() and scene.network.payments


@case(
    unfunded=refusal(422, "unfunded"),
    expired=refusal(422, "bad-expiry"),
    conflict=refusal(409, "conflict"),
    forged=refusal(422, "bad-signature"),
    too_cheap=refusal(402, "fee-too-low", min_fee=50),
    behind=refusal(503, "ledger-behind"),
)
def no_refusal_frees_an_order_for_another_nonce(scene, why):
    first = scene.leave_unfinished(why)
    scene.own.account = {"next_nonce": 1}
    scene.wallet.pay(25)
    assert scene.signed_ids() == {first}


@case()
def a_refused_payment_that_comes_out_after_all_is_the_one_that_is_reported(scene):
    first = scene.leave_unfinished()
    scene.network.confirm(first)
    assert scene.wallet.paid(25) == first and scene.signed_ids() == {first} and not scene.spare.posted


@case()
def a_later_order_takes_an_unfinished_one_along(scene):
    first = scene.leave_unfinished()
    second = scene.wallet.paid(40)
    assert [(each.id, each.nonce) for each in map(terms_of, scene.network.payments)] == [(first, 0), (second, 1)]
    assert scene.wallet.paid(25) == first


@case(replaced="replaced", expired="expired", unknown=None)
def a_payment_that_may_be_held_back_is_not_given_up_whatever_all_gateways_say(scene, state):
    first = scene.leave_unfinished()
    scene.set_all(calls_all=state, account={"next_nonce": 1}, refuses=refusal(422, "bad-expiry"))
    assert not scene.wallet.pay(25, give_up=first).id
    assert scene.signed_ids() == {first}


@case()
def a_gateway_that_hides_a_confirmation_gets_the_order_again_only_with_the_same_nonce(scene):
    first = scene.leave_unfinished()
    scene.network.account["next_nonce"] = 1
    scene.own.account = {"next_nonce": 0}
    scene.wallet.let_minutes_pass(60)
    assert scene.wallet.paid(25) != first and scene.times_paid(25) == 1


@case()
def an_expired_payment_whose_nonce_is_called_spent_is_made_anew_only_if_it_is_given_up(scene):
    first = scene.leave_unfinished()
    scene.own.account = {"next_nonce": 1}
    scene.wallet.let_minutes_pass(60)
    assert "Ask the payee" in scene.wallet.pay(25).said and scene.signed_ids() == {first}
    assert scene.wallet.paid(25, give_up=first) != first


@case(own=0, checker=1)
def an_order_that_a_high_nonce_has_stranded_is_not_repeated_on_one_gateways_word(scene, liar):
    scene.own.account = {"next_nonce": 1}
    first = scene.wallet.paid(25)
    scene.own.account, scene.all[liar].calls_all = {}, "confirmed"
    assert scene.wallet.state(first) == "seen"
    assert not scene.wallet.pay(25).id and scene.times_paid(25) == 1


@case(confirmed=False, unconfirmed=True)
def an_order_is_paid_a_second_time_if_that_is_meant(scene, is_open):
    first = scene.wallet.paid(25)
    if not is_open:
        scene.network.confirm(first)
    scene.wallet.paid(25, order="next")
    assert scene.times_paid(25) == 2


@case()
def what_two_liars_make_up_is_shown_as_their_report_and_frees_no_nonce(scene):
    for liar in scene.own, scene.checker:
        vars(liar).update(swallows=True, calls_all="seen", posted=scene.own.posted)
    paid = scene.wallet.run("pay", SHOP, 25)[0]
    assert paid["reported_by"] == [scene.checker.address] and not scene.network.payments
    assert scene.wallet.run("status", paid["id"])[0]["reported_by"] == [scene.own.address, scene.checker.address]
    scene.set_all(calls_all="replaced", account={"next_nonce": 1}, posted=scene.own.posted)
    assert not scene.wallet.pay(25).id and scene.times_paid(25) == 1


@case()
def a_balance_is_shown_as_its_gateways_report(scene):
    assert scene.wallet.run("status")[0]["reported_by"] == [scene.own.address]


@case()
def a_low_nonce_gets_no_rival_signed(scene):
    scene.network.confirm(scene.wallet.paid(25))
    scene.own.account = {"next_nonce": 0}
    scene.wallet.paid(40)
    assert sorted(each.nonce for each in scene.signed()) == [0, 1]


@case(own=0, stand_in=2)
def one_gateway_cannot_raise_the_fee(scene, liar):
    scene.network.suggested, scene.all[liar].fees = 3, {"min_fee": 200, "suggested": 200}
    scene.wallet.paid(25)
    assert [each.fee for each in scene.signed()] == [3 * SIZE] and not scene.checker.asked("fees")


@case(by_default=(10**4, {}), past_64_bits=(2**64 // SIZE + 2, {}), as_set=(3, {"max_fee": 2 * SIZE}))
def all_gateways_together_cannot_raise_it_past_the_limit(scene, limit):
    scene.set_all(fees={"min_fee": limit[0], "suggested": limit[0]}, account={"balance": 2**64 - 1})
    assert "fee" in scene.wallet.pay(25, **limit[1]).said and not scene.signed()


@case()
def a_balance_that_seems_too_low_gets_nothing_signed_and_holds_no_nonce(scene):
    scene.own.account = {"balance": SIZE + 24}
    assert "balance" in scene.wallet.pay(25).said and not scene.signed()
    scene.wallet.paid(24)
    assert "balance" in scene.wallet.pay(1).said and [each.nonce for each in scene.signed()] == [0]


@case(negative=-1, fraction=0.5, too_large=2**64, words="\x1b[2J", nothing=None)
def a_nonce_that_is_none_gets_nothing_signed(scene, nonce):
    scene.own.account = {"next_nonce": nonce}
    assert "not as a gateway does" in scene.wallet.pay(25).said and not scene.signed()


@case()
def a_gateway_cannot_have_a_payment_signed_for_another_network(scene):
    scene.own.fees = {"network": "lark"}
    scene.wallet.pay(25)
    scene.own.fees = {}
    scene.wallet.paid(30)
    scene.set_all(fees={"network": "lark"})
    assert "not on the network test" in scene.wallet.pay(40).said
    assert {payment[1:5] for gateway in scene.all for payment in gateway.posted} == {b"test"}


@case()
def a_gateways_words_are_quoted_and_cannot_steer_the_terminal(scene):
    scene.set_all(refuses=refusal(422, "unfunded", detail='\x1b[2J"\nNothing was paid.'))
    assert '?[2J??Nothing was paid."' in scene.wallet.pay(25).said


@case(hangs_up=hang_up, drips=drip, floods=flood)
def the_stand_in_serves_only_while_the_gateway_gives_no_answer(scene, fault):
    scene.own.raw = fault
    first = scene.wallet.paid(25)
    scene.own.raw = None
    second = scene.wallet.paid(40)
    assert [list(map(tx_id, gateway.posted)) for gateway in scene.all] == [[second], [], [first], [], [], []]
    assert [len(gateway.asked("accounts")) for gateway in scene.all] == [1, 0, 1, 0, 0, 0]


@case(hides={"hides": True}, is_down={"raw": hang_up})
def a_bad_checker_gets_the_payment_shown_to_nobody_else(scene, lies):
    vars(scene.checker).update(lies)
    scene.wallet.paid(25)
    assert [gateway for gateway in scene.all if gateway.posted] == [scene.own]


@case()
def a_line_too_thin_for_a_whole_list_gets_the_payment_shown_to_nobody_else(scene):
    scene.set_all(bytes_per_second=4000)
    scene.wallet.paid(25)
    assert [gateway for gateway in scene.all if gateway.posted] == [scene.own]


@case()
def two_bad_checkers_are_never_given_the_payment_and_cannot_fail_it(scene):
    scene.checker.hides = scene.second_checker.hides = True
    assert {scene.wallet.paid(25)} == scene.signed_ids() and not scene.checker.posted + scene.second_checker.posted
    assert [gateway for gateway in scene.all if gateway.posted] == [scene.own]


@case(one=1, two=2)
def fewer_gateways_will_do(scene, count):
    scene.wallet.addresses = [each.address for each in scene.all[:count]]
    scene.own.swallows, scene.own.calls_all = count == 2, "seen"
    assert {scene.wallet.paid(25)} == scene.signed_ids() and scene.network.payments


@case()
def an_old_payment_is_found_with_no_longer_prefix_at_the_checker(scene):
    scene.network.confirm(first := scene.wallet.paid(25))
    scene.network.states |= {os.urandom(32).hex(): "seen" for _ in range(30_000)}
    assert scene.wallet.state(first) == "confirmed"
    assert len({query["bits"] for query in scene.checker.asked("ids")}) == 1
    assert min(query["matches"] for query in scene.stand_in.asked("ids")) >= 100


@case()
def a_refused_bump_is_sent_again_and_never_signed_again(scene):
    first = scene.wallet.paid(25)
    scene.set_all(refuses=refusal(402, "fee-too-low", min_fee=50))
    assert not scene.wallet.run("bump", first)[0]
    scene.set_all(refuses=None)
    scene.network.suggested = 9
    bumped, said = scene.wallet.run("bump", first)
    assert {(each.id, each.fee) for each in scene.signed()} == {(first, SIZE), (bumped.get("id"), 2 * SIZE)}, said
    assert scene.wallet.paid(25) == bumped["id"] and scene.times_paid(25) == 1


@case(own=0, checker=1)
def one_gateway_cannot_make_a_payment_seem_cancelled(scene, liar):
    first = scene.wallet.paid(25)
    cancelling = scene.start("cancel", first)
    [second] = wait_for(lambda: scene.signed_ids() - {first}, "the cancelling payment")
    scene.all[liar].calls_all = "confirmed"
    wait_for(lambda: sum(query["prefix"] == second for query in scene.own.asked("ids")) >= 3, "the wallet to ask on")
    scene.all[liar].calls_all = None
    assert cancelling.process.poll() is None
    scene.network.confirm(second)
    assert cancelling.result()["id"] == second


@case()
def a_refused_question_does_not_get_a_third_spend_signed(scene):
    first, honestly = scene.wallet.paid(25), scene.own.answer_ids
    scene.own.answer_ids = lambda *asked: refusal(422, "malformed") if len(scene.signed()) > 1 else honestly(*asked)
    cancelling = scene.start("cancel", first)
    [second] = wait_for(lambda: scene.signed_ids() - {first}, "the cancelling payment")
    wait_for(lambda: any(query["prefix"] == second for query in scene.own.asked("ids")), "the question")
    with suppress(TimeoutExpired):  # the command line asks on
        cancelling.process.wait(1)
    scene.own.answer_ids = honestly
    assert "one replacement" in scene.wallet.run("bump", first)[1] and scene.signed_ids() == {first, second}


@case()
def a_watcher_shows_each_sound_payment_once_through_a_restart_and_tells_only_its_gateway(scene):
    def shown():
        return [line["id"] for line in watching.having("id")]

    payer = Wallet()
    first, second = payer.pay_many(2, payee=scene.public)
    scene.own.more_entries = [
        payer.pay(scene.public)[:-64] + bytes(64),
        payer.pay(scene.public[:-1] + bytes([scene.public[-1] ^ 1])),
        payer.pay(scene.public, network=b"lark"),
        payer.pay(scene.public, minutes=-60),
        b"short",
    ]
    scene.network.put_out(first)
    watching = scene.start("watch")
    wait_for(shown, "the first payment")
    scene.own.run = "second"
    scene.network.put_out(second)
    wait_for(lambda: tx_id(second) in shown(), "the second payment")
    assert shown() == [tx_id(first), tx_id(second)]
    assert [gateway for gateway in scene.all if gateway.asked("payments")] == [scene.own]


@case(alone=False, with_the_checker=True)
def a_watcher_says_confirmed_only_on_two_gateways_word(scene, is_true):
    payment, honestly = Wallet().pay(scene.public), scene.own.answer_payments

    def calls_it_confirmed(*asked):
        status, page = honestly(*asked)
        return status, page | {"entries": [entry | {"state": "confirmed"} for entry in page["entries"]]}

    scene.own.more_entries, scene.own.answer_payments = [payment], calls_it_confirmed
    if is_true:
        scene.network.confirm(tx_id(payment))
    watching = scene.start("watch")
    [shown] = wait_for(lambda: watching.having("id"), "the payment")
    assert shown["state"] == ("confirmed" if is_true else "seen")
    assert shown["reported_by"] == [scene.own.address] + [scene.checker.address] * is_true
    assert all(query["matches"] >= 100 for query in scene.checker.asked("ids")) and not scene.stand_in.asked("ids")


@pytest.mark.parametrize("kind", KINDS)
def test_a_light_wallet_passes_every_case(kind, installed, tmp_path):  # noqa: F811
    def failure_of(name):
        function, values = CASES[name]
        try:
            with Scene(kind, installed, tmp_path / name) as scene:
                function(scene, *values)
        except Exception:
            return f"{name}\n{traceback.format_exc()}"

    names = [name for name in CASES if os.environ.get("CASES", "") in name]
    with ThreadPoolExecutor(MOST_AT_ONCE) as threads:
        if failures := list(filter(None, threads.map(failure_of, names))):
            pytest.fail("\n".join(failures), pytrace=False)
