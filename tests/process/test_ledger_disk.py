"""The ledger's files on a disk that can't read them, for a moment or for good."""

import os
import threading

import pytest
from test_disk_trouble import troubled


@pytest.fixture
def node(network, wallet, tmp_path):
    """It is stopped, and has a snapshot's file of accounts."""
    node = network.public(flags=["--ledger", "chain", "--block-timeout", 600], env=troubled(tmp_path, "none"))
    node.take_block(1, accounts=[wallet.account(77)], snapshot=True)
    node.stop()
    return node


@pytest.fixture(params=["COMMITS", "*.sst"])
def bad_sector(request, node, tmp_path):
    """Reads fail while the file that this gives exists."""
    path = max((node.data / "ledger-tables").glob(request.param))
    os.utime(path, (0, 0))
    (cue := tmp_path / "disk.unreadable").write_text(path.name)
    os.utime(cue, (1, 1))
    return cue


def test_a_read_error_that_passes_costs_nothing(node, wallet, bad_sector):
    threading.Timer(0.5, bad_sector.unlink).start()
    assert not node.start().chain()["needs_snapshot"]
    assert node.get("/v1/accounts/" + wallet.account(0)["key"])["balance"] == 77


def test_a_bad_sector_has_the_ledger_reset_and_a_snapshot_mends_that(node, wallet, bad_sector):
    assert "The ledger is reset" in node.start().log.read_text()
    assert node.chain()["needs_snapshot"] and node.submit(wallet.pay()).body["code"] == "ledger-behind"
    node.take_block(2, accounts=[wallet.account(78)], snapshot=True)
    assert node.get("/v1/accounts/" + wallet.account(0)["key"])["balance"] == 78
