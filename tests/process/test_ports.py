"""The ports that the other tests listen on can't be taken from them."""

import subprocess
import sys
from pathlib import Path

from ports import KERNELS_LOWEST, claim_port
from socks_proxies import Microsocks


def test_a_node_and_a_proxy_come_back_on_ports_that_the_kernel_gives_to_nobody_else(lone, tmp_path):
    addresses = lone.api, lone.listen, Microsocks(tmp_path / "proxy.log").address
    assert [address for address in addresses if int(address.rsplit(":", 1)[1]) >= KERNELS_LOWEST] == []


def test_another_process_cannot_claim_a_port_on_which_nothing_listens_yet():
    script = f"import ports; print(ports.claim({claim_port()}))"
    other = subprocess.run([sys.executable, "-c", script], cwd=Path(__file__).parent, capture_output=True, text=True, check=True)
    assert other.stdout == "False\n"
