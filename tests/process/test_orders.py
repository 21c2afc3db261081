"""The rules of docs/shops-and-wallets/orders.md, which hold for all three wallets at a node and through gateways."""

import json
import os
import shutil
import subprocess
import sys
from itertools import count
from resource import RLIMIT_FSIZE, prlimit

import pytest

from light_wallets import KINDS, SHOP
from mock_gateways import refusal
from model_chain import FUNDS, Signed
from nodes import BUILD, ROOT, larkspur, wait_for
from old_wallets import WALLETS
from payments import tx_id
from test_clients import installed  # noqa: F401
from wallet_stage import SEED, Stage, order_to_finish, payment_to_give_up

NO_STATE_FOLDER = {"XDG_STATE_HOME": os.devnull}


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
    assert first != second and stage.paid(25, order="Rent, May", again=True) == first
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
@only("again", False, True)
def test_a_kill_at_any_sync_leaves_an_order_without_an_id_paid_once(stage, again):
    doubts = 0
    for sync in range(1, 8):
        result = stage.pay(100 + sync, again=again, die_at_sync=sync)
        stage.chain.block()
        result = result if result.id else stage.pay(100 + sync, again=again)
        if not result.id:
            doubts += 1
            assert stage.pay(100 + sync, again=again) == result
            stage.paid(100 + sync, order=order_to_finish(result.said))
        stage.chain.block()
        assert stage.chain.times_paid(100 + sync) == 1
        stage.paid(100 + sync, again=again)
        stage.chain.block()
        assert stage.chain.times_paid(100 + sync) == 2
        if doubts:
            break
    assert doubts


@only("gateways", 0)
@only("kind", "python", "typescript")
class TestAProgramsEnd:
    def test_an_order_whose_program_died_as_pay_returned_is_listed_as_unfinished(self, stage, kind):
        assert not stage.pay(25, die_at_sync=5 if kind == "python" else 4).id
        stage.chain.block()
        assert stage.call("start_twice")[0] == 2 * list(stage.chain.posted) and stage.call("unfinished")[0] == []

    @only("end", "exit", "pay")
    def test_a_clean_exit_or_a_further_call_shows_that_it_had_the_answer(self, stage, end):
        assert stage.call("pay_and", end, SHOP, 25, again=True)[0]
        assert stage.call("unfinished")[0] == [] and len(stage.chain.posted) == 1 + (end == "pay")

    @only("state", {}, NO_STATE_FOLDER)
    def test_one_that_ends_abruptly_at_each_run_is_not_held_up_beyond_the_expiry(self, stage, state):
        stage.env |= state
        first = stage.call("pay_and", "abruptly", SHOP, 25)[0]["id"]
        stage.chain.block()
        stage.let_minutes_pass(20)
        assert stage.call("unfinished")[0] == [] and stage.paid(25) != first

    def test_a_late_retry_after_a_kill_at_the_last_sync_pays_nothing(self, stage, kind):
        assert not stage.pay(25, die_at_sync=5 if kind == "python" else 4).id
        stage.chain.block()
        stage.let_minutes_pass(200)
        stage.pay(25)
        assert len(stage.chain.posted) == 1

    @only("call", ["pay", SHOP, 25], ["unfinished"])
    def test_an_id_that_a_caller_was_told_outlasts_the_doubt(self, stage, call):
        stage.env |= NO_STATE_FOLDER
        first = stage.call("pay_and", "abruptly", SHOP, 25)[0]["id"]
        stage.chain.block()
        assert first in str(stage.call(*call))
        stage.let_minutes_pass(27)
        assert stage.paid(25, order=first) == first

    def test_so_does_running_on(self, stage):
        def is_heard():
            text, marks = stage.wallet.file.read_text(), stage.wallet.file.parent.glob("*.returning")
            return json.loads(text)["signed"][0]["finished"] and "unheard" not in text and not list(marks)

        def started(process):
            stage.wait_for_posts(1)
            wait_for(is_heard, "the wallet to note that its caller has run on")
            process.kill()

        first = stage.call("pay_and", "linger", SHOP, 25, started=started)[0]["id"]
        stage.chain.block()
        assert stage.paid(25) != first


@only("gateways", 0)
@only("kind", "command-line", "python")
def test_a_caller_that_fails_after_the_wallets_last_write_pays_once_without_an_id(stage, kind, request):
    stage.env["DIE_AT_EXIT"] = "1"
    assert not stage.call(*(["pay_and", "fail"] if kind == "python" else ["pay"]), SHOP, 25)[0]
    del stage.env["DIE_AT_EXIT"]
    stage.chain.block()
    assert stage.chain.confirmed
    stage.pay(25)
    request.applymarker(pytest.mark.xfail(strict=True, reason="a known issue"))
    assert len(stage.chain.posted) == 1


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
def test_a_call_without_an_id_does_not_take_an_order_that_has_one(stage):
    named = stage.fail_to_pay(25, order="rent")
    assert named in stage.pay(25).said
    stage.chain.block()
    assert stage.paid(25) != named == stage.paid(25, order="rent")


@only("gateways", 0)
def test_without_a_chain_a_taken_nonce_behind_a_gap_is_passed_over(stage):
    stage.set_all(has_chain=False)
    stage.paid(25)
    stage.let_minutes_pass(30)
    stage.chain.out["00" * 32] = Signed("00" * 32, 7, 163, 1, stage.chain.minute + 20)
    assert stage.chain.posted[stage.paid(40)].nonce == 2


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


@only("gateways", 0)
@only("kind", "command-line")
@only("minutes", 0, 27)
def test_a_command_with_give_up_and_no_id_means_that_payments_order_for_good(stage, minutes):
    first = stage.fail_to_pay(25)
    stage.let_minutes_pass(minutes)
    paid = stage.paid(25, give_up=first)
    stage.chain.block()
    assert stage.paid(25, give_up=first) == paid


@only("gateways", 0)
@only("kind", "python", "typescript")
def test_a_listed_order_that_has_an_id_is_neither_taken_over_nor_paid_again_without_it(stage):
    stage.fail_to_pay(25, order="rent")
    stage.chain.block()
    assert "finish the order rent" in stage.call("start_twice")[1] and len(stage.chain.posted) == 1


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
def test_without_an_id_the_payees_word_finishes_that_order_and_no_later_one(stage, is_given_up):
    first = stage.fail_to_pay(25)
    stage.chain.block()
    stage.let_minutes_pass(200)
    assert not stage.pay(25, give_up=is_given_up and first, max_fee=100).id
    assert stage.paid(25, was_paid=first) == first != stage.paid(25)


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
@only("kind", "typescript")
def test_no_write_that_an_exit_may_tear_reaches_the_book(stage):
    stage.env |= NO_STATE_FOLDER
    stage.paid(25, is_async="whole")
    second = stage.paid(40, is_async="torn")
    assert stage.call("unfinished", is_async="whole")[0] == [second]


@only("gateways", 0)
@only("kind", "typescript")
@pytest.mark.parametrize("storage", ["nameless", "nameless writes"])
@only("state", {}, NO_STATE_FOLDER)
def test_an_asynchronous_storage_that_ignores_names_leaves_no_doubt(stage, storage, state):
    stage.env |= state
    assert len({stage.paid(25, again=True, is_async=storage) for _ in range(2)}) == 2


@only("gateways", 0)
@only("kind", "typescript")
def test_a_program_that_closes_its_storage_at_once_is_never_held_up_and_leaves_no_files(stage):
    for _ in range(2):
        assert stage.call("pay_and", "abruptly", SHOP, 25)[0]
        stage.chain.block()
    stage.paid(25)
    assert len(stage.chain.posted) == 3 and not list(stage.wallet.file.parent.glob("state/larkspur/*"))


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
    def test_a_mistaken_word_ends_once_a_node_shows_the_other_confirmed(self, stage, payments, asks_first):
        known, stage.chain.out = stage.chain.out, {}
        stage.paid(25, order="rent", was_paid=payments[0])
        stage.chain.out = known
        if asks_first:
            assert stage.paid(40, order="food") == payments[1]
            stage.let_minutes_pass(200)
        assert not stage.pay(25, order="rent").id and not stage.pay(25, order="rent", was_paid=payments[0]).id

    @only("is_first_wrong", False, True)
    def test_a_later_word_corrects_an_earlier_one(self, stage, payments, is_first_wrong):
        stage.let_minutes_pass(200)
        calls = [{"amount": 25, "order": "rent"}, {"amount": 40, "order": "food"}]
        for each in not is_first_wrong, is_first_wrong:
            stage.paid(**calls[each], was_paid=payments[each])
        assert not stage.pay(**calls[not is_first_wrong]).id and stage.paid(**calls[is_first_wrong])


@only("is_confirmed_again", False, True)
def test_a_confirmation_that_an_unseen_fork_undid_is_not_repeated(stage, is_confirmed_again):
    first = stage.paid(25, order="rent")
    stage.chain.block()
    stage.paid(25, order="rent")
    stage.chain.undone.add(stage.chain.confirmed.pop().id)
    stage.chain.block() if is_confirmed_again else stage.chain.spend_elsewhere()
    stage.let_minutes_pass(200)
    assert stage.pay(25, order="rent").id == (first if is_confirmed_again else None)
    assert stage.paid(25, order="rent", was_paid=first) == first == stage.paid(25, order="rent")


def test_a_saved_confirmation_holds_at_a_node_that_is_too_old_to_tell_of_forks(stage):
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
@only("order", None, "rent")
class TestARefusalThatSeemedFinal:
    """The last release saved a proxy's second node's so."""

    @pytest.fixture
    def first(self, stage, order):
        stage.set_all(refuses_after=refusal(422, "unfunded", run=stage.servers[0].run))
        assert not stage.pay(25, order=order).id
        stage.heal()
        stage.let_minutes_pass(1)
        return next(iter(stage.chain.out))

    def pay_another_with_its_nonce(self, stage):
        in_the_stem, stage.chain.out = stage.chain.out, {}
        assert stage.chain.posted[stage.paid(40)].nonce == 0
        return in_the_stem

    def test_the_retry_finds_the_payment_that_the_first_node_took(self, stage, order, first):
        stage.paid(40)
        assert stage.paid(25, order=order) == first

    def test_so_it_does_if_the_lookup_goes_to_the_second_node(self, stage, order, first):
        node, answers = stage.servers[0], [refusal(404, "not-found")]
        node._get_transactions = lambda *it, usual=node._get_transactions: answers.pop() if answers else usual(*it)
        assert stage.paid(25, order=order) == first

    def test_so_it_does_if_that_has_beaten_the_next_order(self, stage, order, first):
        in_the_stem = self.pay_another_with_its_nonce(stage)
        stage.chain.out |= in_the_stem
        stage.chain.block()
        assert stage.paid(25, order=order) == first

    @only("minutes", 0, 200)
    def test_a_retry_is_in_doubt_at_a_node_that_lacks_the_payment(self, stage, order, first, minutes):
        stage.chain.block()
        stage.chain.out = {}
        stage.let_minutes_pass(minutes)
        stage.paid(40)
        assert payment_to_give_up(stage.pay(25, order=order).said) == first

    @only("minutes", 0, 30, 200)
    def test_a_true_refusal_leaves_no_doubt(self, stage, order, first, minutes):
        self.pay_another_with_its_nonce(stage)
        for amount in 41, 42:
            stage.chain.block()
            stage.let_minutes_pass(minutes)
            stage.paid(amount)
        assert stage.paid(25, order=order) != first


@only("gateways", 0)
@only("order", None, "rent")
@only("fault", {}, {"takes_turns": True}, {"is_older": True})
def test_an_order_that_a_proxys_second_node_refuses_keeps_its_nonce(stage, order, fault):
    stage.set_all(refuses_after=refusal(422, "unfunded", run="second"), **fault)
    assert not stage.pay(25, order=order).id
    stage.heal()
    in_the_stem, stage.chain.out = stage.chain.out, {}
    assert stage.chain.posted[stage.paid(40)].nonce == 1
    stage.chain.out |= in_the_stem
    stage.chain.block()
    stage.let_minutes_pass(200)
    stage.pay(25, order=order)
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
    flags = ["--seed", SEED, "--file", tmp_path / "example", "--api", stage.servers[0].address]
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
    stage.let_minutes_pass(200 * has_seen_it_paid)
    assert stage.paid(25, order="rent") == first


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
    stage.chain.after_post = lambda *_: stage.chain.block()
    assert not stage.call("cancel", first, started=started)[0] and stage.chain.confirmed[0].amount == 1
    stage.heal()
    stage.chain.confirmed = [stage.chain.out[first]]
    assert "may be old" in stage.pay(25, order="rent").said


def test_a_cancellation_that_only_an_old_ledger_confirms_is_no_success(stage):
    def started(process):
        def after_request():
            if (number := next(requests)) == 5:
                stage.chain.block()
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


def test_an_unconfirmed_order_is_repeated_only_with_again(stage):
    first = stage.paid(25)
    assert first in stage.pay(25).said and stage.paid(25, again=True) != first


@only("is_confirmed", False, True)
def test_again_may_be_a_retry_so_it_makes_a_second_order_only_once_the_first_is_finished(stage, is_confirmed):
    first = stage.fail_to_pay(25)
    if is_confirmed:
        stage.chain.block()
    assert first in stage.pay(25, again=True).said and len(stage.chain.posted) == 1
    assert stage.paid(25) == first
    stage.chain.block()
    second = stage.fail_to_pay(25, again=True)
    assert stage.paid(25, again=True) == second != first


@only("gateways", 0)
def test_again_is_not_refused_beside_an_unfinished_order(stage, request):
    stage.fail_to_pay(25)
    result = stage.pay(25, again=True)
    assert result.id or "unfinished" in result.said
    request.applymarker(pytest.mark.xfail(strict=True, reason="a known issue"))
    assert result.id


def test_again_makes_no_second_order_beside_one_that_is_in_doubt(stage):
    stage.fail_to_pay(25)
    stage.chain.block()
    stage.let_minutes_pass(200)
    assert not stage.pay(25).id and "unfinished" in stage.pay(25, again=True).said and len(stage.chain.posted) == 1


@only("gateways", 0)
@only("kind", "python", "typescript")
def test_again_resumes_an_order_that_the_wallet_has_listed(stage):
    first = stage.fail_to_pay(25)
    assert stage.call("start_twice", again=True)[0] == [first, first]


@only("kind", "python")
def test_white_space_in_a_payee_makes_no_other_order(stage):
    assert stage.fail_to_pay(25, payee=SHOP + "\n") == stage.paid(25, payee=SHOP + "\n")


@only("kind", "python", "typescript")
def test_two_programs_that_list_the_same_unfinished_order_pay_it_once(stage):
    first = stage.fail_to_pay(25)
    stage.chain.block()
    assert stage.call("start_twice")[0] == [first, first]


@only("kind", "command-line")
@only("flags", ({"fee": 169}, {}), ({"max_fee": 200}, {"max_fee": 5000}))
def test_other_fee_flags_make_no_new_order_even_once_the_first_is_confirmed(stage, flags):
    first = stage.paid(25, **flags[0])
    stage.chain.block()
    assert first in stage.pay(25, **flags[1]).said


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


@only("order", None, "rent")
def test_a_cancelled_order_stays_cancelled(stage, order):
    assert stage.cancel(stage.fail_to_pay(25, order=order)).id
    for minutes in 0, 200:
        stage.let_minutes_pass(minutes)
        assert "was cancelled" in stage.pay(25, order=order).said
    assert stage.paid(25, again=True) and stage.chain.nonces_signed(25) == {0, 1}


@only("gateways", 0)
def test_a_program_that_always_sets_again_can_pay_the_terms_of_a_cancelled_order(stage):
    assert stage.cancel(stage.fail_to_pay(25, again=True)).id
    assert "was cancelled" in stage.pay(25, again=True).said
    stage.let_minutes_pass(27)
    assert stage.chain.posted[stage.paid(25, again=True)].nonce == 1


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


def test_a_payment_that_a_risen_fee_keeps_out_holds_up_no_later_one(stage):
    stage.fail_to_pay(25, "loses_payments")
    stage.chain.min_fee = 3
    stage.paid(40)
    stage.chain.block()
    assert [(each.amount, each.fee) for each in stage.chain.confirmed] == [(25, 3 * 163), (40, 3 * 163)]
    assert stage.paid(25) == stage.chain.confirmed[0].id


@only("gateways", 0)
def test_any_call_that_can_see_a_fork_forgets_the_confirmations_that_it_undid(stage):
    stage.paid(25, order="rent")
    stage.chain.block()
    stage.paid(25, order="rent")
    stage.chain.confirmed.pop()
    stage.paid(40)
    stage.let_minutes_pass(200)
    stage.chain.spend_elsewhere()
    assert not stage.pay(25, order="rent").id


@only("gateways", 0)
def test_a_saved_confirmation_waits_while_a_stale_ledger_has_its_nonce_unspent(stage):
    first = stage.paid(25, order="rent")
    stage.chain.block()
    stage.paid(25, order="rent")
    stage.let_minutes_pass(200)
    stage.set_all(stale_at=0)
    assert "may be old" in stage.pay(25, order="rent").said
    stage.heal()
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
    assert first in stage.pay(25).said


@only("gateways", 0)
@only("kind", "python", "typescript")
@only("by_id", False, True)
def test_an_old_book_keeps_its_unfinished_order_and_is_then_closed_to_old_clients(stage, by_id):
    shutil.copy(WALLETS / "a106f72f.book.json", stage.wallet.file)
    left = bytes.fromhex(json.loads(stage.wallet.file.read_text())["spends"][2]["payment"])
    stage.let_minutes_pass(int.from_bytes(left[93:97], "little") - 19 - stage.chain.minute)
    assert stage.call("unfinished")[0] == [tx_id(left)]
    assert stage.paid(3, order=by_id and tx_id(left)) == tx_id(left) and len(stage.chain.out) == 3
    assert stage.call("unfinished")[0] == [] and "spends" not in json.loads(stage.wallet.file.read_text())


@only("gateways", 3)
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

    def test_a_signals_exception_as_the_book_is_closed_does_not_count_as_an_answer(self, stage):
        source = (
            "import contextlib, sys; real = larkspur.wallet.open_book\n"
            "@contextlib.contextmanager\n"
            "def interrupted(*given):\n"
            "    with real(*given) as book: yield book\n"
            "    sys.exit(143)\n"
            "larkspur.wallet.open_book = interrupted\n"
            f"larkspur.Wallet(larkspur.Key('{SEED}'), larkspur.Node(api), network='test', file=file).pay('{SHOP}', 25)"
        )
        assert self.run(stage, source).returncode == 143
        stage.chain.block()
        assert order_to_finish(stage.pay(25).said)

    @only("sync", *range(1, 6))
    def test_a_disk_error_is_raised_only_if_the_retry_pays_once(self, stage, sync):
        source = (
            f"syncs = iter(range(1, 99)); os.fsync = lambda file: next(syncs) == {sync} and os.close(-1)\n"
            f"key, node = larkspur.Key('{SEED}'), larkspur.Node(api)\n"
            f"larkspur.Wallet(key, node, network='test', file=file).pay('{SHOP}', 25)"
        )
        if self.run(stage, source).returncode:
            stage.chain.block()
            stage.paid(25)
        assert stage.chain.nonces_signed(25) == {0}


def test_a_wallet_that_could_not_be_written_leaves_its_name_free(tmp_path):
    command = [BUILD / "larkspur", "wallet", "new", "--wallet", tmp_path / "wallet"]
    failed = subprocess.run(["prlimit", "--fsize=9", *command], capture_output=True, restore_signals=False)
    assert failed.returncode == 1 and larkspur(*command[1:]).returncode == 0
