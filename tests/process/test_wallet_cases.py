"""The quick part of wallet_cases.py."""

import pytest

from light_wallets import KINDS
from test_clients import installed  # noqa: F401
from wallet_cases import failure_of


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", [*range(10), 70016, 81011, 81054])
def test_a_wallet_pays_each_order_once_and_says_only_what_is_true(kind, seed, installed, tmp_path):  # noqa: F811
    if failure := failure_of(kind, seed, installed, tmp_path):
        pytest.fail(failure, pytrace=False)
