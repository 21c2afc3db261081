"""The command line's files, under the rules that flock(2) gives for NFS and SMB."""

import fcntl
import json
import os
import re
import subprocess
from pathlib import Path

import pytest

from nodes import BUILD, larkspur, preloading, wait_for


@pytest.fixture(params=["NFS", "SMB"])
def start(request, tmp_path):
    assert larkspur("wallet", "new", cwd=tmp_path).returncode == 0
    env = os.environ | preloading("tests/libstrict_host.so", **{f"{request.param}_LOCKS": "1"})
    options = {"cwd": tmp_path, "env": env, "stdout": subprocess.PIPE, "text": True}
    return lambda *words: subprocess.Popen([BUILD / "larkspur", "wallet", *words, "--json"], **options)


def answer_of(command):
    printed = command.communicate(timeout=60)[0]
    assert command.returncode == 0
    return json.loads(printed)


def test_a_wallet_of_the_first_release_pays_at_a_node_and_asks_a_gateway(start, network, tmp_path):
    hub = network.public(flags=["--public-api", "127.0.0.1:0"])
    node, file = network.home(hub).wait_ready(), tmp_path / "larkspur.wallet"
    file.write_text(file.read_text().replace("secret-v2", "secret-key"))
    paid = [answer_of(start("pay", "ab" * 32, "5", "--order", order, "--api", node.api)) for order in "aba"]
    assert [each["nonce"] for each in paid] == [0, 1, 0] and file.read_text().startswith("larkspur-secret-v2")
    gateway = (hub.data / "public-api.address").read_text().strip()
    for _ in range(2):
        answer_of(start("status", "--gateway", gateway))
    assert gateway in (tmp_path / "larkspur.wallet.gateways").read_text()


def test_a_command_waits_while_another_has_the_file(start, pair, tmp_path):
    with (tmp_path / "larkspur.wallet").open("a") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        paying = start("pay", "ab" * 32, "5", "--order", "a", "--api", pair[1].api)

        def is_waiting():
            return re.search(rf"-> FLOCK .* {paying.pid} ", Path("/proc/locks").read_text())

        wait_for(lambda: is_waiting() or paying.poll() is not None, "it to ask for the lock")
    assert answer_of(paying)["nonce"] == 0
