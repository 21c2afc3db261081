"""A node with over a million accounts."""

from nodes import snapshot_lines, wait_for
from raw_peer import RawPeer, plant
from test_disk_trouble import troubled

IDLE_ACCOUNTS = 1 << 20


def large_node(network, wallet, tmp_path, memory_mb):
    env = troubled(tmp_path, "ledger") | {"TROUBLED_MEMORY_MB": str(memory_mb)}
    node = network.public(flags=["--ledger", "chain", "--block-timeout", 600], env=env)
    head, block, payer, _ = snapshot_lines(node.step(1, accounts=[wallet.account(10**6)], snapshot=True))
    idle = b"".join(b'{"key":"%064x","balance":1,"next_nonce":0}\n' % number for number in range(IDLE_ACCOUNTS))
    lines = head + block + idle + payer + b'{"accounts":%d}' % (IDLE_ACCOUNTS + 1)
    assert node.request("PUT", "/v1/chain/snapshot", lines, node.chain_header()).status == 200
    return node


def test_no_payer_waits_for_the_disk_if_all_accounts_fit_in_an_eighth_of_the_memory(network, wallet, tmp_path):
    node = large_node(network, wallet, tmp_path, memory_mb=1024)
    (stalls := tmp_path / "disk.stalls").touch()
    try:
        plant(node, [wallet.pay()])
        assert not (tmp_path / "disk.waits").exists()
    finally:
        stalls.unlink()


def test_a_payer_whose_account_is_in_memory_waits_for_the_disk_all_the_same(network, wallet, tmp_path):
    """Or a peer could time a payment of that key, and learn whether one of its stems had passed."""
    node = large_node(network, wallet, tmp_path, memory_mb=512)
    [first] = plant(node, [wallet.pay()])

    (stalls := tmp_path / "disk.stalls").touch()
    try:
        [second] = (peer := RawPeer(node)).fluff([wallet.pay()])
        wait_for((tmp_path / "disk.waits").exists, "a read of the account")
        assert node.status()["pool"]["transactions"] == 1
    finally:
        stalls.unlink()
    with peer.socket:
        node.wait_holds([first, second])
