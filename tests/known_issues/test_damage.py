"""What damage to the disk still costs. docs/known-issues.md describes it."""

from raw_peer import plant
from runs import demand, fails_by
from test_disk_trouble import cut_short
from test_watches import change, read

SHOP = bytes([7]) * 32


@fails_by("blocks_lost")
def test_a_damaged_ledger_keeps_its_blocks(network, wallet):
    lone = network.public()
    lone.take_block(1, accounts=[wallet.account(5)])
    lone.stop()
    cut_short(lone.data / "ledger-accounts")
    demand(lone.start().status()["chain"]["height"], 1, blocks_lost=0)


@fails_by("refused_needlessly")
def test_a_reset_ledger_takes_a_whole_snapshot_that_has_no_parent(network, wallet):
    lone = network.public()
    lone.take_block(1, accounts=[wallet.account(5)])
    lone.stop()
    cut_short(lone.data / "ledger-accounts")
    answer = lone.start().post_block({"height": 2, "snapshot": True, "since": 0, "accounts": [wallet.account(5)]})
    demand(answer.status, 204, refused_needlessly=409)


@fails_by("sale_missed")
def test_the_loss_of_the_newest_file_of_events_is_noticed(network, wallet):
    lone = network.public()
    change(lone, add=[bytes([1]) * 32])
    cursor = read(lone)[1]
    lone.stop()
    change(lone.start(), add=[SHOP])
    lone.stop()
    max(lone.data.glob("events-[0-9]*")).unlink()
    lone.start().take_block(1, plant(lone, [wallet.pay(SHOP)]))
    noticed = "events-" in lone.log.read_text() or bool(read(lone, f"after={cursor}")[0])
    demand(noticed, True, sale_missed=False)
