"""The model of bench/hop_turnover.py, against the cases that have a formula."""

import math
import runpy
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "bench/hop_turnover.py"
World, Rules, Fate, shares = map(runpy.run_path(str(SCRIPT)).get, ["World", "Rules", "Fate", "shares"])


@pytest.mark.parametrize(
    "world, rules, named",
    [
        (World(restarts=0, departures=0), Rules(), 0.1),
        (World(restarts=5, departures=0), Rules(), 1 - 0.9**2),
        (World(restarts=5, departures=0), Rules(waits=True), 0.1),
        (World(restarts=0, departures=0, knock_outs=1), Rules(), 1 - 0.9 * math.exp(-0.1 * 7)),
        # The first stand-in was drawn before the slots filled, and every later one is a spy.
        (World(restarts=0, departures=0, knock_outs=0.2, full=1), Rules(), 1 - 0.9 * math.exp(-1.4) * (1 + 0.9 * 1.4)),
        (World(restarts=0, departures=0, knock_outs=5), Rules(most_hops=2), 1 - 0.9**2),
    ],
)
def test_the_share_that_is_named_in_a_week_follows_the_formula(world, rules, named):
    assert shares(world, rules, days=7)[Fate.NAMED] == pytest.approx(named, abs=0.01)


def test_a_limit_on_hops_strands_those_that_it_hides_from_knock_outs():
    fates = shares(World(departures=0, knock_outs=5), Rules(most_hops=2), days=7)
    assert fates[Fate.STRANDED] == pytest.approx(0.9**2, abs=0.01)


def test_it_prints_a_row_for_each_world():
    table = subprocess.run([sys.executable, SCRIPT, "--senders", "200"], capture_output=True, text=True, check=True)
    assert table.stdout.count("%") > 21 and "| both attacks |" in table.stdout
