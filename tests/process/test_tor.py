"""Runs through_tor.py and beside_tor.py in network namespaces of their own. `pytest -s` shows the time that Tor adds."""

import subprocess
import sys
from pathlib import Path

import pytest

# Whoever runs it, it is an ordinary user in there, with the rights to set up that network and to capture on it.
ENCLOSED = ["unshare", "--net", "--map-user=1", "--map-group=1", "--keep-caps"]


def run_enclosed(enclosure, file, tmp_path):
    probe = subprocess.run([*enclosure, "true"], capture_output=True, text=True, check=False)
    if probe.returncode != 0:
        pytest.skip(f"the kernel refuses a network namespace: {probe.stderr.strip()}")
    options = ["-q", "-s", "-x", "--tb=short", "-p", "no:cacheprovider", "--basetemp", tmp_path / "enclosed"]
    command = [*enclosure, sys.executable, "-m", "pytest", *options, Path(__file__).with_name(file)]
    run = subprocess.run(command, capture_output=True, text=True, timeout=1200, check=False)
    print(run.stdout)
    assert run.returncode == 0, run.stdout + run.stderr


def test_payments_get_out_through_real_tor_and_by_no_other_way(tmp_path):
    run_enclosed(ENCLOSED, "through_tor.py", tmp_path)


def test_a_node_beside_tor_looks_up_no_onion_understands_its_replies_and_spares_its_log(tmp_path):
    run_enclosed(["unshare", "--net", "--mount", "--map-root-user"], "beside_tor.py", tmp_path)
