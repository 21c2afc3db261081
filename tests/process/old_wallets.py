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
from old_folders import OldNode, network_of

WALLETS = ROOT / "tests/data/old-wallets"
PAYEE = "ab" * 32
# Both clients' `Wallet` write the same book. This one's third payment never leaves.
CLIENT = f"""
import sys, larkspur
node = larkspur.Node(sys.argv[1])
wallet = larkspur.Wallet(larkspur.Key("07" * 32), node, network="test", file=sys.argv[2])
named = {{"order": "Müller-17"}} if "order" in wallet.pay.__code__.co_varnames[:6] else {{}}
first, third = ({{"order": each}} if sys.argv[3:] else {{}} for each in ("first", "third"))
wallet.pay("{PAYEE}", 1, **first), wallet.pay("{PAYEE}", 2, **named)
node.submit = lambda payment, **_: sys.exit()
wallet.pay("{PAYEE}", 3, **third)
"""


def make(commit, program, scratch):
    archive = subprocess.check_output(["git", "archive", commit, "examples", "clients"], cwd=ROOT)
    subprocess.run(["tar", "-x", "-C", scratch], input=archive, check=True)
    network = network_of(program, scratch)
    env = preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(scratch / "disk"))
    node = network.home(network.public(), env=env).wait_ready()
    command_line, example = WALLETS / f"{commit}.wallet", scratch / "wallet.json"
    subprocess.run([program, "wallet", "new", "--wallet", command_line], check=True)

    needs_ids = not issubclass(network.make_node, OldNode)

    def commands(amount):
        order = PAYEE, str(amount), "--api", node.api, *[f"--order=order-{amount}"] * needs_ids
        return (
            [program, "wallet", "pay", *order, "--wallet", command_line],
            [sys.executable, scratch / "examples/wallet.py", *order, "--file", example],
        )

    for command in *commands(1), *commands(2):
        subprocess.run(command, check=True)
    (scratch / "disk.hangs").touch()
    failing, waiting = map(subprocess.Popen, commands(3))
    assert failing.wait() == 1
    its_book = Path(f"{example}.test.book")

    def has_saved():
        return "order-3" in its_book.read_text() if needs_ids else json.loads(example.read_text())["unsent"]

    wait_for(has_saved, "the example to save its payment")
    waiting.kill()
    if needs_ids:
        (WALLETS / f"{commit}.json.test.book").write_bytes(its_book.read_bytes())
    (WALLETS / f"{commit}.json").write_bytes(example.read_bytes())
    os.unlink(scratch / "disk.hangs")
    if (scratch / "clients/python/larkspur/wallet.py").exists():
        book = scratch / "book.json"
        command = [sys.executable, "-c", CLIENT, node.api, book, *["with ids"] * needs_ids]
        subprocess.run(command, cwd=scratch / "clients/python", check=True)
        (WALLETS / f"{commit}.book.json").write_bytes(book.read_bytes())
    network.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        make(sys.argv[1], Path(sys.argv[2], "larkspur").resolve(), Path(folder))
