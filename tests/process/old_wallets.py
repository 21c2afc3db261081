"""`old_wallets.py COMMIT BUILD` writes the files of that release's wallets to tests/data/old-wallets.

Each has paid 1 and then 2, and has then failed to pay 3, since its node's disk hung. The keys hold no money.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from nodes import ROOT, preloading, wait_for
from old_folders import network_of

WALLETS = ROOT / "tests/data/old-wallets"
PAYEE = "ab" * 32
# Both clients' `Wallet` write the same book. This one's third payment never leaves.
CLIENT = f"""
import sys, larkspur
node = larkspur.Node(sys.argv[1])
wallet = larkspur.Wallet(larkspur.Key("07" * 32), node, network="test", file=sys.argv[2])
named = {{"order": "Müller-17"}} if "order" in wallet.pay.__code__.co_varnames[:6] else {{}}
wallet.pay("{PAYEE}", 1), wallet.pay("{PAYEE}", 2, **named)
node.submit = lambda payment, **_: sys.exit()
wallet.pay("{PAYEE}", 3)
"""


def make(commit, program, scratch):
    archive = subprocess.check_output(["git", "archive", commit, "examples", "clients"], cwd=ROOT)
    subprocess.run(["tar", "-x", "-C", scratch], input=archive, check=True)
    network = network_of(program, scratch)
    env = preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(scratch / "disk"))
    node = network.home(network.public(), env=env).wait_ready()
    command_line, example = WALLETS / f"{commit}.wallet", scratch / "wallet.json"
    subprocess.run([program, "wallet", "new", "--wallet", command_line], check=True)

    def commands(amount):
        order = PAYEE, str(amount), "--api", node.api
        return (
            [program, "wallet", "pay", *order, "--wallet", command_line],
            [sys.executable, scratch / "examples/wallet.py", *order, "--file", example],
        )

    for command in *commands(1), *commands(2):
        subprocess.run(command, check=True)
    (scratch / "disk.hangs").touch()
    failing, waiting = map(subprocess.Popen, commands(3))
    assert failing.wait() == 1
    wait_for(lambda: json.loads(example.read_text())["unsent"], "the example to save its payment")
    waiting.kill()
    (WALLETS / f"{commit}.json").write_bytes(example.read_bytes())
    os.unlink(scratch / "disk.hangs")
    if (scratch / "clients/python/larkspur/wallet.py").exists():
        book = scratch / "book.json"
        subprocess.run([sys.executable, "-c", CLIENT, node.api, book], cwd=scratch / "clients/python", check=True)
        (WALLETS / f"{commit}.book.json").write_bytes(book.read_bytes())
    network.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        make(sys.argv[1], Path(sys.argv[2], "larkspur").resolve(), Path(folder))
