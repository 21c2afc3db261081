"""The rules of docs/shops-and-wallets/orders.md, which hold for all three wallets at a node and through gateways."""

import os
import re
import shutil
import subprocess
import sys
from itertools import count
from resource import RLIMIT_FSIZE, prlimit

import pytest

from light_wallets import KINDS, SHOP
from mock_gateways import refusal
from model_chain import FUNDS, Signed
from nodes import BUILD, ROOT, larkspur
from test_clients import installed  # noqa: F401
from wallet_stage import SEED, Stage, payment_to_give_up


def only(name, *values):
    return pytest.mark.parametrize(name, values)


@pytest.fixture(params=KINDS)
def kind(request):
    return request.param


@pytest.fixture(params=[0, 3], ids=["node", "gateways"])
def gateways(request):
    return request.param


@pytest.fixture
def stage(kind, gateways, installed, tmp_path):  # noqa: F811
    with Stage(kind, installed, tmp_path / "stage", gateways) as ready:
        yield ready


def test_an_id_is_paid_once_however_late_it_is_repeated_and_never_with_other_terms(stage):
    first, second = stage.paid(25, order="Rent, May"), stage.paid(25, order="rent, may")
    assert first != second and stage.paid(25, order="Rent, May") == first
    stage.chain.block()
    stage.paid(39)  # which sees the two confirmed
    stage.chain.block()
    stage.let_minutes_pass(1000)
    stage.paid(40)
    assert [stage.paid(25, order=name) for name in ("Rent, May", "rent, may")] == [first, second]
    assert "another payee, amount or memo" in stage.pay(26, order="Rent, May").said
    assert len(stage.chain.posted) == 4


@only("gateways", 0)
def test_a_kill_at_any_sync_leaves_an_id_paid_once(stage):
    for sync in range(1, 7):
        stage.pay(100 + sync, order=f"bill-{sync}", die_at_sync=sync)
        stage.chain.block()
        stage.paid(100 + sync, order=f"bill-{sync}")
        stage.chain.block()
        assert stage.chain.times_paid(100 + sync) == 1


@only("gateways", 0)
def test_a_caller_that_fails_after_the_wallets_last_write_pays_once(stage):
    stage.env["DIE_AT_EXIT"] = "1"
    assert not stage.pay(25).id
    del stage.env["DIE_AT_EXIT"]
    stage.chain.block()
    assert [stage.paid(25)] == [each.id for each in stage.chain.confirmed] == list(stage.chain.posted)


@only("gateways", 0)
@only("order", None, "", "x" * 201)
def test_nothing_is_signed_without_an_id(stage, order):
    command = stage.wallet.command("pay", [SHOP, 25], {"order": order, "api": stage.servers[0].address})
    command = [part for word in command for part in {"--order=None": [], "--order=": ["--order", ""]}.get(word, [word])]
    done = subprocess.run(command, env=stage.env | {"DIE_AT_SYNC": "0"}, capture_output=True, text=True, timeout=60)
    assert done.returncode and "order" in done.stderr and not stage.chain.posted


def test_an_expired_payment_is_no_success_and_is_signed_again_with_its_nonce(stage):
    first = stage.fail_to_pay(25)
    stage.let_minutes_pass(22)
    assert "expired" in stage.pay(25).said
    stage.let_minutes_pass(5)
    assert stage.paid(25) != first and stage.chain.nonces_signed(25) == {0}


def test_a_finished_id_whose_nonce_went_to_another_order_is_not_called_paid(stage):
    stage.paid(25, order="rent")
    stage.let_minutes_pass(27)
    for amount in 40, 41, 42:
        stage.paid(amount)
        stage.chain.block()
        stage.let_minutes_pass(200)
    doubtful = payment_to_give_up(stage.pay(25, order="rent").said)
    assert len({stage.paid(25, order="rent", give_up=doubtful) for _ in range(2)} | {doubtful}) == 2


@only("is_ours", False, True)
def test_an_order_gets_another_nonce_only_once_its_own_node_shows_a_final_rival(stage, gateways, is_ours):
    first = stage.paid(25, order="rent")
    if is_ours:
        stage.let_minutes_pass(27)
        stage.paid(40)
    stage.chain.block(final=False) if is_ours else stage.chain.spend_elsewhere()
    assert not stage.pay(25, order="rent").id
    stage.chain.final = 1
    second = stage.pay(25, order="rent").id
    assert stage.chain.nonces_signed(25) == ({0} if gateways else {0, 1})
    assert gateways or first != second == stage.paid(25, order="rent")


@only("gateways", 0)
def test_an_order_gets_no_other_nonce_if_a_copy_or_a_newer_file_has_used_a_later_one(stage):
    stage.paid(25)
    stage.chain.spend_elsewhere(final=True)
    stage.chain.spend_elsewhere(final=True, amount=25)
    assert not stage.pay(25).id and len(stage.chain.posted) == 1


@only("gateways", 0)
def test_a_restored_file_takes_no_third_nonce_though_it_has_another_orders_payment_for_the_second(stage):
    stage.paid(25)
    stage.paid(40)
    stage.let_minutes_pass(27)
    stage.chain.spend_elsewhere(final=True)
    with stage.restored():
        second = stage.paid(25)
        stage.chain.block()
    assert payment_to_give_up(stage.pay(25).said) and stage.chain.nonces_signed(25) == {0, 1}
    assert stage.paid(25, was_paid=second) == second


@only("gateways", 0)
def test_a_backup_from_after_a_second_try_that_signed_nothing_takes_no_third_nonce(stage):
    stage.paid(25)
    stage.chain.spend_elsewhere(final=True)
    assert not stage.pay(25, max_fee=100).id
    with stage.restored():
        stage.paid(25)
        stage.chain.block()
    assert payment_to_give_up(stage.pay(25).said) and stage.chain.nonces_signed(25) == {0, 1}


class TestAFileThatIsRestoredFromBeforeAConfirmedBump:
    @pytest.fixture
    def payments(self, stage, gateways):
        first = stage.paid(25, order="rent")
        with stage.restored():
            bump = stage.call("bump", first)[0]["id"]
            stage.chain.block(final=False)
        stage.let_minutes_pass(30 if gateways else 0)
        return first, bump

    @only("minutes", 0, 200)
    def test_the_payees_id_finishes_the_order_for_good(self, stage, payments, minutes):
        (first, bump), stage.chain.final = payments, 1
        stage.let_minutes_pass(minutes)
        said = stage.pay(25, order="rent").said
        assert payment_to_give_up(said) == first and re.search("was-paid|mark_paid|markPaid", said)
        answer = stage.pay(25, order="rent", was_paid=bump).answer
        assert (answer["id"], answer["state"], answer["final"]) == (bump, "confirmed", False)
        stage.let_minutes_pass(200)
        assert stage.paid(25, order="rent", give_up=first) == bump and len(stage.chain.posted) == 2

    @only("gateways", 0)
    def test_the_word_ends_once_a_fork_has_undone_the_bump(self, stage, payments):
        stage.paid(25, order="rent", was_paid=payments[1])
        stage.chain.confirmed.pop()
        stage.chain.spend_elsewhere()
        for minutes in 0, 200:
            stage.let_minutes_pass(minutes)
            assert payment_to_give_up(stage.pay(25, order="rent").said) == payments[0]

    @only("gateways", 0)
    def test_no_word_is_taken_for_a_payment_that_is_known_not_to_have_paid(self, stage, payments):
        with stage.restored():
            unconfirmed = stage.paid(25, order="food")
        stage.chain.spend_elsewhere()
        strangers, of_another_order = f"{1:064x}", stage.paid(40)
        for wrong in payments[0], unconfirmed, strangers, of_another_order:
            assert "known not to have paid" in stage.pay(25, order="rent", was_paid=wrong).said

    @only("gateways", 0)
    def test_one_payment_finishes_only_the_order_that_was_named_last(self, stage, payments):
        stage.paid(25, order="food")
        stage.chain.spend_elsewhere(amount=25)
        for order in "food", "rent":
            stage.paid(25, order=order, was_paid=payments[1])
        assert not stage.pay(25, order="food").id and stage.paid(25, order="rent") == payments[1]


@only("gateways", 0)
@only("minutes", 0, 30)
def test_a_final_rival_with_equal_or_forgotten_terms_may_be_a_copys_bump_of_the_order(stage, minutes):
    stage.paid(25)
    stage.chain.spend_elsewhere(final=True, amount=25)
    stage.let_minutes_pass(minutes)
    assert not stage.pay(25).id and len(stage.chain.posted) == 1


def test_an_answer_has_every_version_until_one_is_final_and_names_the_gateways_that_made_it(stage, gateways):
    def says(answer):
        names = set(answer.get("reported_by", ()))
        assert bool(names) == bool(gateways) and names <= set(stage.wallet.addresses)
        return answer["state"], set(answer["versions"]), answer["final"]

    first = stage.pay(25).answer
    assert says(first) == ("seen", {first["id"]}, False)
    bumped = stage.call("bump", first["id"])[0]
    assert says(bumped) == says(stage.pay(25).answer) == ("seen", {first["id"], bumped["id"]}, False)
    stage.chain.block(lambda rivals: rivals[0], final=False)
    assert says(stage.pay(25).answer) == ("confirmed", {first["id"], bumped["id"]}, False)
    stage.chain.final = 1
    for minutes in 0, 200:
        stage.let_minutes_pass(minutes)
        assert says(stage.pay(25).answer) == ("confirmed", {first["id"]}, True)


def test_a_new_order_saves_the_final_payments_below_those_that_are_not_final_yet(stage):
    paid = [stage.paid(amount) for amount in range(20, 25)]
    stage.chain.block(final=False)
    stage.chain.final = 2
    stage.paid(40)
    stage.let_minutes_pass(200)
    assert [stage.pay(amount).id for amount in range(20, 25)] == paid[:2] + [None] * 3


@only("gateways", 3)
@only("is_lost", False, True)
def test_a_forgotten_order_is_paid_only_by_the_version_that_its_payee_names(stage, is_lost):
    stage.paid(25, order="rent")
    stage.set_all(loses_payments=is_lost)
    stage.call("bump", *stage.chain.posted)
    stage.chain.block(lambda rivals: rivals[0])
    stage.let_minutes_pass(30)
    assert "unknown whether" in stage.pay(25, order="rent").said
    paid = stage.chain.confirmed[0].id
    assert stage.paid(25, order="rent", was_paid=paid) == paid == stage.paid(25, order="rent")


@only("says_unknown", False, True)
def test_an_id_whose_nonce_another_copy_spent_long_ago_is_not_called_paid(stage, says_unknown):
    first = stage.paid(25, order="rent")
    stage.let_minutes_pass(200)
    stage.chain.spend_elsewhere()
    stage.set_all(says_unknown=says_unknown)
    assert payment_to_give_up(stage.pay(25, order="rent").said) == first and len(stage.chain.posted) == 1


@only("gateways", 0)
def test_no_word_of_the_payees_makes_a_live_or_dead_payment_count_as_confirmed(stage):
    first = stage.paid(25, order="rent")
    for minutes in 0, 27:
        stage.let_minutes_pass(minutes)
        assert "not in doubt" in stage.pay(25, order="rent", was_paid=first).said


@only("gateways", 3)
def test_a_confirmation_that_a_cancellation_saw_is_remembered(stage):
    assert not stage.cancel(first := stage.paid(25, order="rent"), lambda rivals: rivals[0]).id
    stage.let_minutes_pass(30)
    assert stage.paid(25, order="rent") == first


@only("gateways", 0)
def test_without_a_chain_an_order_keeps_a_nonce_that_is_taken_and_holds_up_no_other(stage):
    stage.set_all(has_chain=False)
    stage.paid(25)
    stage.let_minutes_pass(30)
    stage.chain.out["00" * 32] = Signed("00" * 32, 7, 163, 1, stage.chain.minute + 20)
    assert not stage.pay(40).id and not stage.pay(40).id and stage.chain.nonces_signed(40) == {1}
    assert stage.chain.posted[stage.paid(41)].nonce == 2


@only("gateways", 0)
def test_giving_up_an_older_attempt_frees_no_newer_one(stage):
    stage.paid(24, order="food")
    first = stage.paid(25, order="rent")
    stage.let_minutes_pass(27)
    assert payment_to_give_up(stage.pay(25, order="rent").said) == first
    stage.paid(24, order="food")
    stage.paid(25, order="rent")
    stage.chain.block()
    stage.let_minutes_pass(200)
    stage.pay(25, order="rent", give_up=first)
    assert stage.chain.nonces_signed(25) == {1}


@only("gateways", 3)
def test_a_bump_that_lost_to_its_forgotten_payment_does_not_make_the_order_unpaid(stage):
    first = stage.paid(25, order="rent")
    stage.let_minutes_pass(10)
    assert stage.call("bump", first)[0]
    stage.chain.block(lambda rivals: rivals[0])
    stage.let_minutes_pass(11)
    assert "not paid" not in stage.pay(25, order="rent").said
    stage.let_minutes_pass(15)
    assert stage.paid(25, order="rent", was_paid=first) == first


@only("gateways", 0)
def test_a_slow_clock_gets_nothing_signed_behind_an_expired_nonce(stage):
    stage.paid(25)
    stage.let_minutes_pass(21)
    stage.wallet.clock.set(stage.chain.minute - 10)
    assert not stage.pay(40).id and len(stage.chain.posted) == 1


@only("gateways", 0)
@only("kind", "command-line")
def test_a_line_whose_sync_has_failed_is_not_left_for_the_next_command_to_trust(stage):
    stage.paid(24)
    before = stage.wallet.file.read_text()
    stage.env["FAIL_AT_SYNC"] = "3"
    assert "cannot update" in stage.pay(25).said and stage.wallet.file.read_text() == before


@only("gateways", 0)
@only("is_given_up", False, True)
def test_the_payees_word_finishes_that_order_and_no_later_one(stage, is_given_up):
    first = stage.fail_to_pay(25)
    stage.chain.block()
    stage.let_minutes_pass(200)
    assert not stage.pay(25, give_up=is_given_up and first, max_fee=100).id
    assert stage.paid(25, was_paid=first) == first != stage.paid(25, order="next")


@only("gateways", 3)
def test_the_payees_word_counts_though_a_lie_has_had_the_nonce_signed_again(stage):
    first = stage.paid(25, order="rent")
    stage.chain.block()
    stage.paid(25, order="rent")
    stage.let_minutes_pass(27)
    truth = stage.chain.confirmed.pop()
    stage.paid(40)
    stage.chain.confirmed.append(truth)
    stage.let_minutes_pass(27)
    assert not stage.pay(25, order="rent").id
    assert stage.paid(25, order="rent", was_paid=first) == first == stage.paid(25, order="rent")


@only("gateways", 0)
def test_the_payees_word_does_not_overrule_another_orders_confirmation(stage):
    first = stage.paid(25, order="rent")
    stage.let_minutes_pass(27)
    for _ in range(2):
        stage.paid(40, order="food")
        stage.chain.block()
    stage.let_minutes_pass(200)
    assert "known not to have paid" in stage.pay(25, order="rent", was_paid=first).said


class TestTwoOrdersOfOneNonce:
    @pytest.fixture
    def payments(self, stage):
        """The second is confirmed, and the wallet has yet to see that."""
        rent = stage.paid(25, order="rent")
        stage.let_minutes_pass(27)
        food = stage.paid(40, order="food")
        stage.chain.block()
        return rent, food

    def test_the_payees_word_is_held_against_what_nodes_know_of_the_other(self, stage, payments):
        stage.chain.lose_pool()
        assert "known not to have paid" in stage.pay(25, order="rent", was_paid=payments[0]).said

    @only("asks_first", False, True)
    def test_a_mistaken_word_ends_once_a_node_shows_the_other_confirmed(self, stage, gateways, payments, asks_first):
        known, stage.chain.out = stage.chain.out, {}
        stage.paid(25, order="rent", was_paid=payments[0])
        stage.chain.out = known
        if asks_first:
            assert stage.paid(40, order="food") == payments[1]
            stage.let_minutes_pass(200)
        again = stage.pay(25, order="rent")
        if gateways:  # whose word frees no nonce
            assert payment_to_give_up(again.said) == payments[0]
        else:
            assert stage.chain.posted[again.id].nonce == 1
        assert "known not to have paid" in stage.pay(25, order="rent", was_paid=payments[0]).said
        assert len(stage.chain.posted) == (2 if gateways else 3)

    @only("is_first_wrong", False, True)
    def test_a_later_word_corrects_an_earlier_one(self, stage, payments, is_first_wrong):
        stage.let_minutes_pass(200)
        calls = [{"amount": 25, "order": "rent"}, {"amount": 40, "order": "food"}]
        for each in not is_first_wrong, is_first_wrong:
            stage.paid(**calls[each], was_paid=payments[each])
        assert not stage.pay(**calls[not is_first_wrong]).id and stage.paid(**calls[is_first_wrong])


@only("is_confirmed_again", False, True)
def test_a_confirmation_that_is_not_final_is_not_repeated_after_an_unseen_fork(stage, is_confirmed_again):
    first = stage.paid(25, order="rent")
    stage.chain.block(final=False)
    stage.paid(25, order="rent")
    stage.paid(40)
    stage.chain.confirmed.pop()
    stage.chain.block() if is_confirmed_again else stage.chain.spend_elsewhere()
    stage.let_minutes_pass(200)
    assert payment_to_give_up(stage.pay(25, order="rent").said) == first
    assert stage.paid(25, order="rent", was_paid=first) == first == stage.paid(25, order="rent")


def test_a_saved_confirmation_holds_at_a_node_that_is_too_old_to_know_of_final(stage):
    first = stage.paid(25, order="rent")
    stage.chain.block()
    stage.paid(25, order="rent")
    stage.let_minutes_pass(200)
    stage.set_all(is_older=True)
    assert stage.paid(25, order="rent") == first


def test_money_in_a_block_that_is_seconds_late_is_waited_for(stage):
    def fund_at_the_fifth_question():
        stage.chain.funds = FUNDS if stage.servers[0].asked.count("accounts") >= 5 else 188 * len(stage.chain.out)

    stage.chain.after_request = fund_at_the_fifth_question
    first = stage.paid(25)
    stage.servers[0].asked.clear()
    assert stage.call("bump", first)[0]
    assert "unfunded" in stage.pay(FUNDS).said


@only("gateways", 0)
@only("is_current", False, True)
def test_only_a_current_ledger_says_unfunded_though_its_node_is_not_watching(stage, is_current):
    node, said = stage.servers[0], {"watching": False, "current": is_current}
    node._get_accounts = lambda *asked, usual=node._get_accounts: (200, usual(*asked)[1] | said)
    assert ("unfunded" if is_current else "ledger-behind") in stage.pay(FUNDS).said


@only("gateways", 0)
def test_a_node_below_the_block_that_showed_the_money_gives_no_final_unfunded(stage):
    def lag_at_payments():
        is_behind = stage.servers[0].asked[-1] == "transactions"
        stage.chain.funds, stage.chain.other_blocks = (0, 0) if is_behind else (FUNDS, 1)

    stage.chain.after_request = lag_at_payments
    said = stage.pay(25).said
    assert "ledger-behind" in said and "unfunded" not in said
    stage.heal()
    stage.chain.funds = FUNDS
    assert stage.chain.posted[stage.paid(25)].nonce == 0


@only("gateways", 0)
class TestARefusalThatSeemsFinal:
    """It even has the `run` of the node that gave the nonce."""

    @pytest.fixture
    def first(self, stage):
        stage.set_all(refuses_after=refusal(422, "unfunded", run=stage.servers[0].run))
        assert not stage.pay(25).id
        stage.heal()
        stage.let_minutes_pass(1)
        return next(iter(stage.chain.out))

    def test_the_retry_finds_the_payment_that_the_first_node_took(self, stage, first):
        stage.paid(40)
        assert stage.paid(25) == first

    def test_a_lookup_that_goes_to_the_second_node_gets_nothing_else_signed(self, stage, first):
        node, answers = stage.servers[0], [refusal(404, "not-found")]
        node._get_transactions = lambda *it, usual=node._get_transactions: answers.pop() if answers else usual(*it)
        assert stage.pay(25).id in (None, first) and stage.paid(25) == first

    def test_the_next_order_does_not_take_its_nonce_while_it_is_in_the_stem(self, stage, first):
        stage.chain.out = {}
        assert stage.chain.posted[stage.paid(40)].nonce == 1
        stage.chain.block()
        assert stage.paid(25) == first

    @only("minutes", 0, 200)
    def test_a_retry_is_in_doubt_at_a_node_that_lacks_the_payment(self, stage, first, minutes):
        stage.chain.block()
        stage.chain.out = {}
        stage.let_minutes_pass(minutes)
        stage.paid(40)
        assert payment_to_give_up(stage.pay(25).said) == first

    def test_a_late_retry_pays_nothing_if_it_has_beaten_the_order_that_took_its_nonce(self, stage, first):
        stage.chain.block()
        truth = stage.chain.confirmed.pop()  # on a branch that the node has yet to hear of
        stage.let_minutes_pass(27)
        assert stage.chain.posted[stage.paid(40)].nonce == 0
        stage.chain.confirmed.append(truth)
        stage.let_minutes_pass(200)
        assert not stage.pay(25).id and stage.chain.nonces_signed(25) == {0}


@only("gateways", 0)
@only("fault", {}, {"takes_turns": True}, {"is_older": True})
def test_an_order_that_a_proxys_second_node_refuses_keeps_its_nonce(stage, fault):
    stage.set_all(refuses_after=refusal(422, "unfunded", run="second"), **fault)
    assert not stage.pay(25).id
    stage.heal()
    in_the_stem, stage.chain.out = stage.chain.out, {}
    assert stage.chain.posted[stage.paid(40)].nonce == 1
    stage.chain.out |= in_the_stem
    stage.chain.block()
    stage.let_minutes_pass(200)
    stage.pay(25)
    assert stage.chain.nonces_signed(25) == {0}


@only("gateways", 0)
@only("kind", "python")
@only("run", "first", "second")
def test_the_example_wallet_finds_a_refused_payment_that_has_travelled(stage, run):
    def pay(amount):
        flags = ["--order=rent", "--seed", SEED, "--file", stage.wallet.file, "--api", stage.servers[0].address]
        command = [sys.executable, ROOT / "examples/wallet.py", SHOP, amount, *flags]
        return subprocess.run(command, timeout=60).returncode

    stage.set_all(refuses_after=refusal(422, "unfunded", run=run))
    assert pay("25") == 1
    stage.heal()
    stage.chain.block()
    assert (pay("20"), pay("25")) == (1, 0) and len(stage.chain.posted) == 1


def refused_bump_that_wins(stage, run):
    first = stage.paid(25, order="rent")
    stage.set_all(refuses_after=refusal(422, "unfunded", run=run))
    assert not stage.call("bump", first)[0]
    stage.heal()
    stage.chain.block()
    assert stage.chain.confirmed[0].id != first
    return stage.chain.confirmed[0].id


@only("gateways", 0)
@only("run", "first", "second")
class TestARefusedBumpThatIsConfirmedAllTheSame:
    def test_it_pays_its_order(self, stage, run):
        bump = refused_bump_that_wins(stage, run)
        for minutes in 0, 200:
            stage.let_minutes_pass(minutes)
            assert stage.paid(25, order="rent") == bump

    def test_the_payee_may_name_it_once_nodes_have_forgotten_it(self, stage, run):
        bump = refused_bump_that_wins(stage, run)
        stage.let_minutes_pass(200)
        assert stage.paid(25, order="rent", was_paid=bump) == bump


@only("gateways", 0)
def test_a_bump_is_not_reported_if_only_a_later_answer_is_current(stage):
    first = stage.paid(25)
    stage.chain.block()
    stage.set_all(stale_at=0)
    stage.servers[0]._get_transactions = lambda *_: (200, {"state": "seen"})  # as the node that lags says
    stage.chain.after_post = lambda *_: stage.set_all(stale_at=None)
    assert not stage.call("bump", first)[0] and len(stage.chain.out) == 2


@only("gateways", 0)
@only("kind", "command-line")
def test_a_mistyped_number_holds_up_no_wallet_whose_refusals_are_not_final(stage, tmp_path):
    stage.set_all(is_older=True)
    flags = ["--order=rent", "--seed", SEED, "--file", tmp_path / "example", "--api", stage.servers[0].address]
    example = subprocess.run([sys.executable, ROOT / "examples/wallet.py", SHOP, str(FUNDS), *flags], timeout=60)
    assert example.returncode == 1 and "fee-too-low" in stage.pay(25, fee=1).said and not stage.chain.posted


def test_an_old_ledger_takes_a_bump_but_names_neither_version(stage):
    first = stage.paid(25, order="rent")
    stage.chain.block()
    stage.set_all(stale_at=0)
    for said in stage.call("bump", first)[1], stage.pay(25, order="rent").said:
        assert "may be old" in said and len(stage.chain.out) == 2
    stage.heal()
    assert stage.paid(25, order="rent") == first


@only("gateways", 0)
@only("is_current", False, True)
def test_only_a_current_ledger_confirms_a_payment_that_was_seen_replaced(stage, is_current):
    first, node = stage.paid(25, order="rent"), stage.servers[0]
    stage.chain.spend_elsewhere()
    assert not stage.pay(25, order="rent").id
    stage.chain.confirmed, node.stale_at = [stage.chain.out[first]], 1
    node._get_accounts = lambda *asked, usual=node._get_accounts: (200, usual(*asked)[1] | {"current": is_current})
    assert stage.pay(25, order="rent").id == (first if is_current else None)


@only("has_seen_it_paid", False, True)
def test_an_old_ledger_on_a_lost_branch_calls_no_order_cancelled(stage, has_seen_it_paid):
    first = stage.paid(25, order="rent")
    stage.set_all(loses_answers=True)
    assert not stage.call("cancel", first)[0]
    payment, cancellation = stage.chain.out.values()
    stage.chain.confirmed = [payment]
    assert not has_seen_it_paid or stage.paid(25, order="rent")
    stage.chain.confirmed = [cancellation]
    stage.set_all(stale_at=1)
    assert "may be old" in stage.pay(25, order="rent").said
    stage.heal()
    stage.chain.confirmed = [payment]
    assert stage.paid(25, order="rent") == first
    stage.let_minutes_pass(200)  # it was never final, and nodes have forgotten it
    late = stage.pay(25, order="rent")
    assert not late.id and payment_to_give_up(late.said) == first and stage.chain.nonces_signed(25) == {0}


@only("gateways", 0)
@only("minutes", 0, 30)
def test_an_old_ledger_on_a_lost_branch_calls_no_order_paid_that_is_cancelled_or_expired(stage, minutes):
    first = stage.paid(25, order="rent")
    if not minutes:
        stage.set_all(loses_answers=True)
        assert not stage.call("cancel", first)[0]
        stage.heal()
    stage.chain.confirmed = [stage.chain.out[first]]
    stage.let_minutes_pass(minutes)
    stage.set_all(stale_at=1)
    stage.paid(40)  # which notes earlier orders' confirmations
    assert "may be old" in stage.pay(25, order="rent").said


@only("gateways", 0)
def test_no_other_answer_vouches_for_a_lookup_that_says_its_ledger_is_old(stage):
    def started(process):
        requests = count()
        stage.chain.after_request = lambda: next(requests) == 60 and process.kill()

    first, node = stage.paid(25, order="rent"), stage.servers[0]
    usual = node._get_transactions
    node._get_transactions = lambda *asked: (usual(*asked)[0], usual(*asked)[1] | {"current": False})
    stage.chain.after_post = lambda *_: stage.chain.block(final=False)
    assert not stage.call("cancel", first, started=started)[0] and stage.chain.confirmed[0].amount == 1
    stage.heal()
    stage.chain.confirmed = [stage.chain.out[first]]
    assert "may be old" in stage.pay(25, order="rent").said


def test_a_cancellation_that_only_an_old_ledger_confirms_is_no_success(stage):
    def started(process):
        def after_request():
            if (number := next(requests)) == 5:
                stage.chain.block(final=False)
                stage.set_all(stale_at=1)
            elif number == 40:
                process.kill()

        stage.chain.after_post = lambda *_: setattr(stage.chain, "after_request", after_request)

    first, requests = stage.paid(25), count()
    assert not stage.call("cancel", first, started=started)[0] and stage.chain.confirmed[0].amount == 1
    stage.heal()
    assert stage.call("cancel", first)[0]


@only("gateways", 0)
def test_nothing_is_signed_behind_a_payment_that_a_fork_has_left_unaffordable(stage):
    stage.paid(5000)
    node, stage.chain.funds = stage.servers[0], 1000
    node._get_accounts = lambda *asked, usual=node._get_accounts: (200, usual(*asked)[1] | {"available": 1000})
    assert "unfunded" in stage.pay(25).said and len(stage.chain.posted) == 1


@only("gateways", 0)
@only("kind", "command-line")
def test_the_status_of_an_expired_payment_says_if_it_may_have_been_made(stage):
    stage.servers[0]._get_transactions = lambda *_: (200, {"state": "expired", "outcome": "unknown", "conflicts": []})
    assert "may have been made" in larkspur("wallet", "status", "00" * 32, "--api", stage.servers[0].address).stdout


def test_a_bump_leaves_its_order_unfinished(stage):
    bumped = stage.call("bump", stage.fail_to_pay(25))[0]["id"]
    stage.chain.block()
    assert stage.paid(25) == bumped


def test_a_bump_that_has_lost_is_no_success_when_it_is_repeated(stage):
    assert stage.call("bump", first := stage.paid(25))[0]
    stage.chain.spend_elsewhere()
    assert not stage.call("bump", first)[0]


def test_a_bump_that_cannot_be_afforded_leaves_the_payment_to_be_cancelled(stage):
    assert not stage.call("bump", first := stage.paid(FUNDS - 200))[0]
    assert stage.cancel(first).id


def test_equal_terms_with_another_id_are_another_order(stage):
    first = stage.fail_to_pay(25)
    assert stage.paid(25, order="next") != first == stage.paid(25)


@only("gateways", 0)
@only("kind", "python", "typescript")
def test_an_order_is_listed_as_unfinished_until_a_call_has_returned_it(stage):
    stage.paid(24)
    stage.fail_to_pay(25, order="rent")
    assert stage.call("unfinished")[0] == ["rent"]
    assert stage.paid(25, order="rent") and stage.call("unfinished")[0] == []


@only("kind", "python")
def test_white_space_in_a_payee_makes_no_other_order(stage):
    assert stage.fail_to_pay(25, payee=SHOP + "\n") == stage.paid(25, payee=SHOP + "\n")


@only("kind", "command-line")
@only("flags", ({"fee": 169}, {}), ({"max_fee": 200}, {"max_fee": 5000}))
def test_other_fee_flags_make_no_new_order_even_once_the_first_is_confirmed(stage, flags):
    first = stage.paid(25, **flags[0])
    stage.chain.block()
    assert stage.paid(25, **flags[1]) == first


def test_an_order_that_has_lost_its_nonce_cannot_replace_the_one_that_has_it(stage):
    old = stage.fail_to_pay(25, "loses_payments")
    stage.let_minutes_pass(27)
    new = stage.paid(40)
    assert not stage.call("bump", old)[0] and not stage.cancel(old).id
    assert set(stage.chain.posted) == {old, new}


def test_a_payment_whose_cancellation_was_lost_is_not_given_up(stage):
    first = stage.fail_to_pay(25)
    stage.set_all(loses_payments=True)
    assert not stage.cancel(first).id
    assert not payment_to_give_up(stage.pay(25).said) and not stage.pay(25, give_up=first).id
    assert stage.chain.nonces_signed(25) == {0}


def test_a_cancelled_order_stays_cancelled(stage):
    assert stage.cancel(stage.fail_to_pay(25)).id
    for minutes in 0, 200:
        stage.let_minutes_pass(minutes)
        assert "was cancelled" in stage.pay(25).said
    assert stage.paid(25, order="next") and stage.chain.nonces_signed(25) == {0, 1}


def test_a_cancellation_that_is_not_final_does_not_call_the_order_unpaid(stage):
    first = stage.paid(25)
    stage.chain.after_post = lambda *_: stage.chain.block(final=False)
    assert stage.call("cancel", first)[0]["final"] is False
    stage.heal()
    assert "not final" in stage.pay(25).said
    stage.chain.confirmed = [stage.chain.out[first]]
    assert stage.paid(25) == first


@only("gateways", 0)
@only("kind", "command-line", "python")
def test_other_calls_go_on_while_a_cancellation_waits(stage):
    def started(process):
        stage.wait_for_posts(2)
        stage.paid(40)
        stage.chain.block()

    assert stage.call("cancel", stage.paid(25), started=started)[0]


def test_a_reported_payment_that_was_lost_is_sent_again_before_the_next(stage):
    stage.paid(25)
    stage.chain.lose_pool()
    stage.paid(40)
    stage.chain.block()
    assert [each.amount for each in stage.chain.confirmed] == [25, 40]


@only("gateways", 0)
def test_a_payment_that_the_least_fee_overtakes_is_bumped_with_its_nonce(stage):
    def raise_the_fee():
        stage.chain.min_fee = 3 if "transactions" in stage.servers[0].asked else 1

    stage.chain.after_request = raise_the_fee
    assert stage.chain.out[stage.paid(25)].fee == 3 * 163 and stage.chain.nonces_signed(25) == {0}


def test_a_payment_that_a_risen_fee_keeps_out_holds_up_no_later_one(stage):
    stage.fail_to_pay(25, "loses_payments")
    stage.chain.min_fee = 3
    stage.paid(40)
    stage.chain.block()
    assert [(each.amount, each.fee) for each in stage.chain.confirmed] == [(25, 3 * 163), (40, 3 * 163)]
    assert stage.paid(25) == stage.chain.confirmed[0].id


@only("gateways", 0)
def test_a_confirmation_that_a_fork_undid_is_not_repeated_once_another_copy_has_spent_the_nonce(stage):
    stage.paid(25, order="rent")
    stage.chain.block(final=False)
    stage.paid(25, order="rent")
    stage.chain.confirmed.pop()
    stage.paid(40)
    stage.let_minutes_pass(200)
    stage.chain.spend_elsewhere()
    assert not stage.pay(25, order="rent").id


@only("gateways", 0)
def test_a_final_confirmation_needs_no_current_ledger(stage):
    first = stage.paid(25, order="rent")
    stage.chain.block()
    stage.paid(25, order="rent")
    stage.let_minutes_pass(200)
    stage.set_all(stale_at=0)
    assert stage.paid(25, order="rent") == first


def test_a_stale_ledger_gets_no_spent_nonce_signed(stage):
    for amount in 25, 26:
        stage.paid(amount)
        stage.chain.block()
        stage.let_minutes_pass(27)
    stage.set_all(stale_at=0)
    assert not stage.pay(40).id and not stage.chain.nonces_signed(40)


def test_a_nonce_that_somebody_elses_payment_holds_is_passed_over(stage):
    stage.chain.out["00" * 32] = Signed("00" * 32, 7, 163, 0, stage.chain.minute + 20)
    assert stage.chain.posted[stage.paid(25)].nonce == 1


def test_a_rival_of_an_unfinished_payment_holds_up_no_later_order(stage):
    stage.fail_to_pay(25, "loses_payments")
    stage.chain.out["00" * 32] = Signed("00" * 32, 7, 163, 0, stage.chain.minute + 20)
    assert stage.chain.posted[stage.paid(40)].nonce == 1


@only("gateways", 0)
def test_a_202_is_no_success_if_the_node_cannot_say_what_became_of_the_payment(stage):
    stage.set_all(swallows=True)
    assert "can't say" in stage.pay(25).said


def test_a_payment_that_is_replaced_at_once_is_no_success(stage):
    stage.chain.after_post = lambda payment, is_new: is_new and stage.chain.spend_elsewhere()
    assert not stage.pay(25).id and not stage.pay(25).id and len(stage.chain.posted) == 1


@only("gateways", 0)
@only("kind", "command-line")
@only("request_number", 1, 4)
def test_an_editor_may_save_the_file_while_a_command_runs(stage, request_number):
    def save():
        if len(stage.servers[0].asked) == request_number:
            os.replace(shutil.copy(stage.wallet.file, f"{stage.wallet.file}~"), stage.wallet.file)

    stage.chain.after_request = save
    first = stage.paid(25)
    assert stage.paid(25) == first and len(stage.chain.posted) == 1


@only("is_older", False, True)
def test_a_payment_under_a_fast_clock_blocks_no_later_one(stage, is_older):
    stage.set_all(is_older=is_older)
    stage.wallet.clock.set(stage.chain.minute + 1440)
    assert not stage.pay(25).id and len(stage.chain.posted) == is_older
    stage.let_minutes_pass(0)
    assert all(stage.cancel(payment).id for payment in list(stage.chain.posted)) and stage.paid(40)


@only("gateways", 0)
@only("kind", "command-line")
def test_a_command_that_cannot_save_its_end_fails_and_swallows_no_later_order(stage):
    def fill_the_disk(process):
        stage.chain.after_post = lambda *_: prlimit(process.pid, RLIMIT_FSIZE, [stage.wallet.file.stat().st_size] * 2)

    assert "Run the same command again" in stage.pay(25, started=fill_the_disk).said


@only("gateways", 0)
@only("kind", "python")
class TestPythonClient:
    def run(self, stage, source):
        start = f"import larkspur, os; api, file = {stage.servers[0].address!r}, {str(stage.wallet.file)!r}\n"
        return subprocess.run([sys.executable, "-c", start + source], env=stage.env, capture_output=True, timeout=60)

    def test_it_pauses_even_at_retry_after_0(self, stage):
        stage.servers[0].busy_for = 99
        self.run(stage, "larkspur.Node(api, timeout=0.9).fees()")
        assert stage.servers[0].asked == ["fees"]

    def test_a_process_that_is_forked_during_a_call_does_not_keep_its_turn(self, stage):
        source = (
            "import pathlib; until_the_end, end = os.pipe()\n"
            "for _ in range(2):\n"
            "    with larkspur.wallet.open_book(pathlib.Path(file), '', 'test'):\n"
            "        os.fork() or (os.close(end), os.read(until_the_end, 1), os._exit(0))"
        )
        assert self.run(stage, source).returncode == 0

    @only("sync", *range(1, 6))
    def test_a_disk_error_is_raised_only_if_the_retry_pays_once(self, stage, sync):
        source = (
            f"syncs = iter(range(1, 99)); os.fsync = lambda file: next(syncs) == {sync} and os.close(-1)\n"
            f"key, node = larkspur.Key('{SEED}'), larkspur.Node(api)\n"
            f"larkspur.Wallet(key, node, network='test', file=file).pay('{SHOP}', 25, order='bill of 25')"
        )
        if self.run(stage, source).returncode:
            stage.chain.block()
            stage.paid(25)
        assert stage.chain.nonces_signed(25) == {0}


def test_a_wallet_that_could_not_be_written_leaves_its_name_free(tmp_path):
    command = [BUILD / "larkspur", "wallet", "new", "--wallet", tmp_path / "wallet"]
    failed = subprocess.run(["prlimit", "--fsize=9", *command], capture_output=True, restore_signals=False)
    assert failed.returncode == 1 and larkspur(*command[1:]).returncode == 0
