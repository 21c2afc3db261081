"""Runs what shows a bug that is still open. Each such test is expected to fail, and only by the violations that it names."""

import os
import re
import subprocess
import sys
from functools import cache, wraps
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
LAB = Path(os.environ.get("LARKSPUR_BUILD", ROOT / "build")).resolve() / "larkspur-lab"
JUDGED = r"BROKEN: \d+ (\w+)"


@cache
def broken(*kinds):
    """An exception for exactly these kinds of violation, so that a run which is pinned as late can't lose unseen."""
    if list(kinds) != sorted(set(kinds)):
        return broken(*sorted(set(kinds)))
    return type("Broken: " + ", ".join(kinds), (Exception,), {})


def fails_by(*kinds):
    """Strict, so that whoever fixes the bug also takes it off docs/known-issues.md."""
    return pytest.mark.xfail(raises=broken(*kinds), strict=True, reason="a known issue: " + ", ".join(kinds))


def usually_fails(*kinds):
    """It depends on the timing of real processes. So the bug has five runs to show, and is called gone after those."""
    def repeated(test):
        @fails_by(*kinds)
        @wraps(test)
        def five_times():
            for _ in range(5):
                test()
        return five_times
    return repeated


def run(command, violation):
    """`violation` is a pattern for each line that reports one, with a group for its kind."""
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=1800, check=False)
    if result.returncode == 1 and (first := re.search(violation, result.stdout)):
        raise broken(*re.findall(violation, result.stdout))(result.stdout[first.start():])
    assert result.returncode == 0, result.stdout + result.stderr


def swarm(flags):
    run([LAB, "swarm", "--threads", "1", *flags.split()], JUDGED)


def simulate(scenario, *flags):
    run([LAB, "sim", HERE / "scenarios" / f"{scenario}.toml", "--threads", "2", *flags], JUDGED)


def soak(plan, seed, violation):
    """Only that violation counts, since a long plan may meet other known issues too."""
    command = [sys.executable, "-B", "tests/soak/soak.py", plan, str(seed)]
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=3600, check=False)
    assert result.returncode in (0, 1) and f" {plan} {seed}: " in result.stdout, result.stdout + result.stderr
    if f"VIOLATION {violation}:" in result.stdout:
        raise broken(violation)(result.stdout)


def script(name, *arguments):
    """Each script looks for one thing, whose kind is BUG."""
    run([sys.executable, "-B", HERE / "scripts" / f"{name}.py", *arguments], "(BUG)")


def demand(found, right, **wrong):
    """What was found must be right. Each known wrong value is named by its kind, and any other is a plain failure."""
    for kind, value in wrong.items():
        if found == value:
            raise broken(kind)(f"{found!r} in place of {right!r}")
    assert found == right
