"""What is lost when a node gives up its spare files. docs/known-issues.md describes it."""

from nodes import wait_for
from runs import demand, fails_by
from test_disk_trouble import troubled


@fails_by("ledger_lost")
def test_a_damaged_file_is_mended_before_its_spare_is_given_up(network, wallet, tmp_path):
    node = network.public(flags=["--ledger", "chain"], env=troubled(tmp_path, "ledger-spare"))
    node.take_block(1, accounts=[wallet.account(10**6)])
    [path] = node.data.glob("ledger-blocks-*")
    with path.open("r+b") as file:
        file.seek(-32, 2)
        file.write(b"\xff" * 32)
    (tmp_path / "disk.full").touch()
    node.take_block(2)
    wait_for(lambda: "no room for spare files" in node.log.read_text(), "the warning")
    node.stop()
    (tmp_path / "disk.full").unlink()
    demand(node.start().status()["chain"]["height"], 2, ledger_lost=0)
