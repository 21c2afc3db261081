"""Lends the helpers of tests/process to the tests here that run real nodes."""

import sys
from contextlib import closing
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1] / "process"))

from nodes import Network  # noqa: E402
from payments import Wallet  # noqa: E402
from ports import release_ports  # noqa: E402


@pytest.fixture
def network(tmp_path):
    with closing(Network(tmp_path)) as nodes:
        yield nodes
    release_ports()


@pytest.fixture
def wallet():
    return Wallet()
