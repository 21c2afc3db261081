"""Runs through_tor.py in a network namespace of its own. `pytest -s` shows the time that Tor adds."""

import subprocess
import sys
from pathlib import Path

import pytest

# Whoever runs it, it is an ordinary user in there, with the rights to set up that network and to capture on it.
ENCLOSED = ["unshare", "--net", "--map-user=1", "--map-group=1", "--keep-caps"]


def test_payments_get_out_through_real_tor_and_by_no_other_way(tmp_path):
    probe = subprocess.run([*ENCLOSED, "true"], capture_output=True, text=True, check=False)
    if probe.returncode != 0:
        pytest.skip(f"the kernel refuses a network namespace: {probe.stderr.strip()}")
    options = ["-q", "-s", "-x", "--tb=short", "-p", "no:cacheprovider", "--basetemp", tmp_path / "enclosed"]
    command = [*ENCLOSED, sys.executable, "-m", "pytest", *options, Path(__file__).with_name("through_tor.py")]
    run = subprocess.run(command, capture_output=True, text=True, timeout=1200, check=False)
    print(run.stdout)
    assert run.returncode == 0, run.stdout + run.stderr
