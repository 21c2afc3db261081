"""What docs/operators/node.md and `--help` promise to an operator, and to a user of the wallet commands."""

import asyncio
import json
import signal
import subprocess

from .node import PROGRAM, until
from .wallet import id_of


def larkspur(*arguments):
    return subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True, timeout=30)


def test_bad_usage_exits_with_2_and_a_bad_file_is_named_with_its_line_and_key(tmp_path):
    data = ("node", "--data", tmp_path / "data")
    for arguments in (("node",), ("nonsense",), (*data, "--pool-mb", "0"), (*data, "--network", "main"),
                      (*data, "--connect", "nowhere"), (*data, "--config", tmp_path / "missing"),
                      (*data, "--ledger", "closed"), (*data, "--proxy", "proxy.example.org:9050")):
        assert larkspur(*arguments).returncode == 2, arguments
    files = {"pool_size": "\npool_size = 1", "pool_mb": '\npool_mb = "big"', "epoc": "[protocol]\nepoc = 1"}
    for key, text in files.items():
        (tmp_path / "node.toml").write_text(text)
        result = larkspur(*data, "--config", tmp_path / "node.toml")
        assert result.returncode == 2 and "node.toml:2" in result.stderr and key in result.stderr, result.stderr


async def test_a_flag_replaces_the_files_value(bench):
    unwanted, wanted = await bench.listener(), await bench.listener()
    (bench.folder / "node.toml").write_text(f'connect = ["{unwanted.address}"]\nlisten = "127.0.0.1:0"')
    node = await bench.node("--config", bench.folder / "node.toml", "--connect", wanted.address)
    await node.ready()
    assert wanted.peers and not unwanted.peers and (node.disk.folder / "listen.address").exists()


async def test_a_folder_is_private_and_serves_one_node_and_one_network(bench, wallet):
    hub, home = await bench.pair()
    (tx,) = await bench.pay(hub, wallet.pay())
    await home.holds([tx])
    folder = hub.disk.folder
    assert folder.stat().st_mode & 0o077 == 0
    assert larkspur("node", "--data", folder, "--network", "test", "--api", "127.0.0.1:0").returncode == 1
    assert (folder / "api.address").exists()
    hub.process.send_signal(signal.SIGINT)
    assert await hub.exit_status() == 0
    assert not list(folder.glob("*.address"))
    assert larkspur("node", "--data", folder, "--network", "lark", "--api", "127.0.0.1:0").returncode == 1
    assert tx[:8] not in hub.log.read_text() + home.log.read_text()


async def test_links_are_dialled_in_order_with_spares_and_inbound_slots_are_limited(bench):
    listeners = [await bench.listener() for _ in range(3)]
    connect = (flag for listener in listeners for flag in ("--connect", listener.address))
    hub = await bench.node("--outbound", 2, "--max-inbound", 1, *connect, public=True)
    for _ in range(2):
        await bench.node("--connect", hub.address)
    await asyncio.sleep(1.5)
    assert (await hub.api.status())["peers"] == {"outbound": 2, "inbound": 1}
    assert not listeners[2].peers
    listeners[0].close()
    await until(lambda: listeners[2].peers, 10, "the spare to be dialled")


async def test_the_documented_session_pays_from_one_node_to_another(bench):
    hub, home = await bench.pair()
    wallet = ("--wallet", bench.folder / "wallet", "--json")
    key = json.loads(larkspur("wallet", "new", *wallet).stdout)["key"]
    assert wallet[1].stat().st_mode & 0o077 == 0
    assert larkspur("wallet", "new", *wallet).returncode == 1
    paid = [json.loads(larkspur("wallet", "pay", key, 25, "--data", home.disk.folder, "--wait", *wallet,
                                "--order", order).stdout) for order in range(2)]
    assert paid[0]["nonce"] != paid[1]["nonce"]
    watched = larkspur("wallet", "watch", "--data", hub.disk.folder, "--count", 2, *wallet).stdout.splitlines()
    assert [json.loads(line)["id"] for line in watched] == [payment["id"] for payment in paid]
    raw = bytes.fromhex((await hub.api.page())[0]["hex"])
    assert (id_of(raw), raw[5:69].hex(), int.from_bytes(raw[69:77], "little")) == (paid[0]["id"], key * 2, 25)
    status = larkspur("wallet", "status", paid[0]["id"], "--data", home.disk.folder, *wallet)
    assert json.loads(status.stdout)["state"] == "seen"
    assert hub.address in larkspur("peers", "--data", home.disk.folder).stdout
