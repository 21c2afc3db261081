"""The quick part of wallet_cases.py."""

import shutil

import pytest

from light_wallets import KINDS
from test_clients import installed  # noqa: F401
from wallet_cases import failure_of


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", [*range(10)])
def test_a_wallet_pays_each_order_once_and_says_only_what_is_true(kind, seed, installed, tmp_path):  # noqa: F811
    if failure := failure_of(kind, seed, installed, tmp_path):
        pytest.fail(failure, pytrace=False)


# What a line of the Python wallet is, what it becomes, and a seed that shows it.
PLANTED = {
    "a retry that comes after the answer is a new order": (
        "if spend.order.id == name), None)",
        "if spend.order.id == name and not spend.order.finished), None)",
        0,
    ),
    "a refusal erases the payment": (
        'if refused.code != "fee-too-low" or',
        'if (is_new and book.spends.pop() and book.save()) or refused.code != "fee-too-low" or',
        10,
    ),
}


def with_planted(bug, installed, folder):  # noqa: F811
    sound, faulty, _ = PLANTED[bug]
    file = shutil.copytree(installed / "site", folder / "site") / "larkspur/wallet.py"
    assert file.read_text().count(sound) == 1
    file.write_text(file.read_text().replace(sound, faulty))
    return folder


@pytest.mark.parametrize("bug", PLANTED)
def test_the_model_finds_a_planted_way_to_pay_twice(bug, installed, tmp_path):  # noqa: F811
    clients = with_planted(bug, installed, tmp_path)
    assert "can be paid twice" in failure_of("python", PLANTED[bug][2], clients, tmp_path)
