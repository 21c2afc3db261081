"""`larkspur-lab capacity` checks what it measures. No test here asks for any speed."""

import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest
from nodes import BUILD, wait_for

SMALL = ["--rate", "200", "--seconds", "3", "--accounts", "500", "--block-every", "0.5"]


def capacity(*arguments):
    return subprocess.Popen([BUILD / "larkspur-lab", "capacity", *arguments], text=True, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT)


def wrapped_node(folder, script):
    program = folder / "node"
    program.write_text(f'#!/bin/sh\n{script}\nexec "{BUILD}/larkspur" "$@"\n')
    program.chmod(0o755)
    return program


@pytest.mark.parametrize("shape", ["network --restart", "relay --peers 10", "wallets --one-at-a-time --questions 200",
                                   "gateway --questions 100", "alone --cold --restart", "wallets --away 1"])
def test_each_shape_carries_a_light_load(shape):
    lab = capacity(*shape.split(), *SMALL)
    output = lab.communicate(timeout=120)[0]
    assert lab.returncode == 0, output
    assert "600 sent, 600 acknowledged, 600 confirmed" in output
    assert output.endswith("\n200 payments a second were in time at every node.\n")
    assert bool(re.search(r"\d\d questions answered in .* 0 refused, .* 0 wrong", output)) == ("--questions" in shape)
    assert ("stand-ins were pushed" in output) == shape.startswith(("relay", "alone"))
    assert ("the node that was away had every block" in output) == ("--away" in shape) and " inf " not in output


def test_a_node_that_is_frozen_for_too_long_breaks_the_run(tmp_path):
    noted = tmp_path / "home"
    program = wrapped_node(tmp_path, f'case "$*" in *--listen*) ;; *) echo $$ "$@" > {noted} ;; esac')
    lab = capacity("wallets", "--rate", "100", "--seconds", "15", "--accounts", "500", "--program", program, "--json")
    wait_for(lambda: noted.exists() and noted.read_text().endswith("\n"), "the home node to start")
    words = noted.read_text().split()
    address = Path(next(word for word in words if word.startswith("--data=")).split("=")[1], "api.address")
    wait_for(address.exists, "its API")

    def has_a_payment():
        with urllib.request.urlopen(f"http://{address.read_text().strip()}/v1/pool?settled=true") as page:
            return b'"seq"' in page.read()

    wait_for(has_a_payment, "the load to begin")
    os.kill(int(words[0]), signal.SIGSTOP)
    time.sleep(13)
    os.kill(int(words[0]), signal.SIGCONT)
    output = lab.communicate(timeout=120)[0]
    public, home = (result := json.loads(output))["nodes"]
    assert lab.returncode == 1 and public["late"] == 0 and home["late"] > 0 and home["missing"] == home["wrong"] == 0
    assert result["in_time_everywhere"] == result["acknowledged"] - home["late"]


def test_a_node_that_does_not_start_is_named_with_its_last_words():
    lab = capacity("wallets", *SMALL, "--", "--no-such-option")
    output = lab.communicate(timeout=60)[0]
    assert lab.returncode == 1 and "node-0" in output and "--help" in output, output
