"""Runs what shows a bug that is still open. Each such test is expected to fail, and only by a broken promise."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
LAB = Path(os.environ.get("LARKSPUR_BUILD", ROOT / "build")).resolve() / "larkspur-lab"


class PromiseBroken(Exception):
    pass


# Strict, so that whoever fixes the bug also takes it off docs/known-issues.md.
always_fails = pytest.mark.xfail(raises=PromiseBroken, strict=True, reason="a known issue")
# It depends on the timing of real processes.
usually_fails = pytest.mark.xfail(raises=PromiseBroken, reason="a known issue")


def run(command, marker):
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=1800, check=False)
    if result.returncode == 1 and marker in result.stdout:
        raise PromiseBroken(result.stdout[result.stdout.index(marker):])
    assert result.returncode == 0, result.stdout + result.stderr


def swarm(flags):
    run([LAB, "swarm", "--threads", "1", *flags.split()], "BROKEN")


def simulate(scenario, *flags):
    run([LAB, "sim", HERE / "scenarios" / f"{scenario}.toml", "--threads", "2", *flags], "BROKEN")


def soak(plan, seed, violation):
    """Only that violation counts, since a long plan may meet other known issues too."""
    command = [sys.executable, "-B", "tests/soak/soak.py", plan, str(seed)]
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=3600, check=False)
    assert result.returncode in (0, 1) and f" {plan} {seed}: " in result.stdout, result.stdout + result.stderr
    if f"VIOLATION {violation}:" in result.stdout:
        raise PromiseBroken(result.stdout)


def script(name, *arguments):
    run([sys.executable, "-B", HERE / "scripts" / f"{name}.py", *arguments], "BUG")
