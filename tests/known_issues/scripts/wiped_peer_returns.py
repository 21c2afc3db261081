"""Five public nodes share a network group. One stops, is wiped, and joins again by the node that used to dial it.

That node must not become an island with it. Run it in a network namespace of its own.
"""

import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "process"))

from nodes import Network, wait_for  # noqa: E402
from payments import Wallet  # noqa: E402


def dials(node):
    return [peer["address"] for peer in node.get("/v1/peers")["peers"] if peer["direction"] == "outbound"]


def crosses(sender, receiver):
    payments = sender.accept([Wallet().pay()])
    with suppress(AssertionError):
        receiver.wait_holds(payments)
    return receiver.state(payments[0]) == "seen"


for command in "ip link set lo up", "ip route add local 44.1.0.0/16 dev lo":
    subprocess.run(command.split(), check=True)
with tempfile.TemporaryDirectory() as folder, closing(Network(Path(folder))) as network:
    for index, seed in enumerate([1, 0, 0, 0, 3]):
        network.public(listen=f"44.1.{index}.1:7400", flags=["--seed-node", f"44.1.{seed}.1:7400"])
        time.sleep(1.5)
    first, _, _, wiped, dialler = network.nodes
    wait_for(lambda: wiped.listen in dials(dialler), "the first link")
    dialler.stop()
    dialler.flags += ["--seed-node", first.listen]
    dialler.start()
    wait_for(lambda: wiped.listen in dials(dialler), "the same link")
    wiped.stop()
    wait_for(lambda: dials(dialler) not in ([], [wiped.listen]), "another peer")
    assert crosses(first, dialler)
    shutil.rmtree(wiped.data)
    wiped.flags = ["--seed-node", dialler.listen]
    wiped.start()
    time.sleep(15)
    if not crosses(first, dialler):
        print(f"BUG: no payment reaches the dialler, whose peers are {dials(dialler)}")
        sys.exit(1)
