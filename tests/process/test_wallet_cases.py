"""The quick part of wallet_cases.py."""

import pytest

from light_wallets import KINDS
from test_clients import installed  # noqa: F401
from wallet_cases import failure_of


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", [*range(10), 70016, 81054])
def test_a_wallet_pays_each_order_once_and_says_only_what_is_true(kind, seed, installed, tmp_path):  # noqa: F811
    if failure := failure_of(kind, seed, installed, tmp_path):
        pytest.fail(failure, pytrace=False)


@pytest.mark.parametrize("kind", KINDS)
def test_a_stale_ledger_gets_no_bump_reported_that_has_lost(kind, installed, tmp_path, request):  # noqa: F811
    failure = failure_of(kind, 81011, installed, tmp_path)
    assert not failure or failure.endswith("a false success\n"), failure
    request.applymarker(pytest.mark.xfail(strict=True, reason="a known issue: a false success"))
    assert not failure
