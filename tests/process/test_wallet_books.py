"""The clients' books as tools change them, as they get lost, and as earlier releases wrote them."""

import json
import shutil
import struct
import unicodedata

import pytest

from mock_gateways import refusal
from old_wallets import WALLETS
from payments import tx_id
from test_clients import installed
from test_orders import kind, only, stage
from wallet_stage import Stage, order_to_finish, payment_to_give_up

__all__ = ["installed", "kind", "stage"]  # fixtures

CLIENTS = only("kind", "python", "typescript")
NAME = "Müller-17 \u2028\x7f\n\"🌸"


@pytest.fixture
def gateways():
    return 0


def resave(stage, change):
    text = json.dumps(json.loads(stage.wallet.file.read_bytes()), ensure_ascii=False, indent=1, sort_keys=True)
    stage.wallet.file.write_text(change(text))


@CLIENTS
def test_a_book_may_be_laid_out_anew_but_its_ids_may_not_change(stage):
    first = stage.paid(25, order=NAME)
    resave(stage, str)
    assert stage.paid(25, order=NAME) == first
    stage.wallet.file.write_text(stage.wallet.file.read_text(), "utf-8-sig", newline="\r\n")
    assert stage.paid(25, order=NAME) == first
    resave(stage, lambda text: unicodedata.normalize("NFD", text))
    assert "another Unicode form" in stage.pay(25, order=NAME).said and len(stage.chain.posted) == 1
    resave(stage, lambda text: unicodedata.normalize("NFC", text))
    assert stage.paid(25, order=NAME) == first


@only("kind", "python")
def test_either_client_reads_the_others_book(stage, installed, tmp_path):
    paid = [stage.paid(25, order=NAME), stage.chain.block() or stage.paid(40)]
    with Stage("typescript", installed, tmp_path / "other", 0) as other:
        shutil.copy(stage.wallet.file, other.wallet.file)
        assert other.paid(25, order=NAME) == paid[0] and not other.chain.posted
        other.chain.spend_elsewhere()
        other.paid(41)
        shutil.copy(other.wallet.file, stage.wallet.file)
    assert [stage.paid(25, order=NAME), stage.paid(40)] == paid


@only("kind", "python")
def test_a_lost_book_is_named_and_a_new_one_begins_only_on_request(stage):
    stage.paid(25)
    stage.wallet.file.unlink()
    said = stage.pay(25).said
    assert "is lost" in said and len(stage.chain.posted) == 1
    stage.wallet.file.with_suffix(".lock").unlink()
    assert said.strip().endswith("wallet.lock") and stage.paid(40)


def go_back_to(stage, payment):
    stage.let_minutes_pass(struct.unpack_from("<I", payment, 93)[0] - 19 - stage.chain.minute)


@CLIENTS
@pytest.mark.parametrize("commit, member", [("a106f72f", "spends"), ("54622ff0", "signed"), ("96436352", "signed")])
def test_an_old_book_keeps_its_unfinished_order_and_is_then_closed_to_old_clients(stage, commit, member):
    shutil.copy(WALLETS / f"{commit}.book.json", stage.wallet.file)
    _, second, left = (bytes.fromhex(each["payment"]) for each in json.loads(stage.wallet.file.read_text())[member])
    go_back_to(stage, left)
    assert stage.call("unfinished")[0] == [tx_id(left)]
    assert order_to_finish(stage.pay(3, order="new").said) == tx_id(left)
    assert stage.paid(3, order=tx_id(left)) == tx_id(left) and len(stage.chain.posted) == 3
    assert commit == "a106f72f" or stage.paid(2, order="Müller-17") == tx_id(second)
    book = json.loads(stage.wallet.file.read_text())
    assert stage.call("unfinished")[0] == [] and "spends" not in book and book["format"] > 2
    assert stage.chain.posted[stage.paid(3, order="new")].nonce == 3


def as_the_last_release_saved(stage, what):
    """The wallet's one payment, which was `refused`, `confirmed` or maybe `unheard`."""
    if stage.wallet.kind == "command-line":
        key, order, *_ = stage.wallet.file.read_text().splitlines()
        word = {"refused": "free-nonce", "confirmed": "confirmed", "unheard": "printed"}[what]
        stage.wallet.file.write_text(f"{key}\n{order}\n{word} 0 {next(iter(stage.chain.posted))} .\n")
        return
    [saved] = json.loads(stage.wallet.file.read_text())["signed"]
    name = tx_id(bytes.fromhex(saved["payment"]))
    saved |= {"finished": True, "outcome": name if what == "confirmed" else None}
    saved |= {"order": None, "may_be_unheard": True} if what == "unheard" else {}
    book = {"signed": [], "refused": [saved]} if what == "refused" else {"signed": [saved]}
    stage.wallet.file.write_text(json.dumps({"format": 2} | book))


@only("has_travelled", False, True)
def test_an_order_that_an_old_release_called_refused_is_sent_only_by_its_own_retry(stage, has_travelled):
    stage.set_all(**{"refuses_after": refusal(422, "unfunded")} if has_travelled else {"loses_payments": True})
    assert not stage.pay(25).id
    stage.heal()
    as_the_last_release_saved(stage, "refused")
    assert stage.chain.posted[stage.paid(40)].nonce == has_travelled
    stage.chain.block()
    assert stage.paid(25) == stage.paid(25)
    stage.chain.block()
    assert stage.chain.times_paid(25) == 1


@only("is_undone", False, True)
def test_an_old_releases_confirmation_stands_until_a_ledger_shows_otherwise(stage, is_undone):
    first = stage.paid(25)
    as_the_last_release_saved(stage, "confirmed")
    stage.chain.spend_elsewhere() if is_undone else stage.chain.block()
    stage.let_minutes_pass(0 if is_undone else 200)
    for _ in range(2):
        result = stage.pay(25)
        assert payment_to_give_up(result.said) == first if is_undone else result.id == first
        assert not result.answer.get("final")
        stage.let_minutes_pass(200)


@CLIENTS
def test_an_order_whose_old_program_may_have_died_before_its_answer_is_unfinished(stage):
    first = stage.paid(25)
    as_the_last_release_saved(stage, "unheard")
    assert order_to_finish(stage.pay(25).said) == first and stage.call("unfinished")[0] == [first]
