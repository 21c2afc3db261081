"""The commands in the README, taken from its text. scripts/try-clean-root runs its `make` commands in full."""

import json
import re
import shlex
import subprocess

import pytest

from dev_chain import dev_chain
from nodes import BUILD, ROOT
from pages import follow, make_clone, paste

README = (ROOT / "README.md").read_text()
SMALLER = {
    "sim": "--threads 2 --set network.public=30 --set network.home=60 --set load.rate=5",
    "testnet": "--set network.public=3 --set network.home=3 --set load.rate=5 --set load.seconds=2",
}


def blocks(text):
    return re.findall(r"^```sh\n(.*?)^```", text, re.M | re.S)


def commands(program):
    """Those in blocks, and those in the running text."""
    lines = "".join(blocks(README)).splitlines() + re.findall(r"`([^`\n]+)`", README)
    return sorted({found[1] for line in lines if (found := re.match(rf"(?:build/)?({program} [^#]*[^# ])", line))})


def lab_commands():
    """NAME stands for each scenario that has a row in the table of figures."""
    rows = re.findall(r"\| `([\w-]+)` \|", README)
    return sorted({command.replace("NAME", name) for command in commands("larkspur-lab") for name in rows})


@pytest.fixture
def clone(tmp_path):
    return make_clone(tmp_path)


def test_make_knows_each_target():
    assert {"make demo", "make test"} <= set(commands("make"))
    for command in commands("make"):
        subprocess.run([*shlex.split(command), "--dry-run"], cwd=ROOT, capture_output=True, check=True)


def test_the_first_payment_arrives(tmp_path):
    printed = follow(ROOT / "docs/shops-and-wallets/wallet.md", tmp_path)
    assert re.search(r"Its id is\n(\w{64})\n.* id \1\n", printed, re.S), printed


def test_no_block_is_left_untried():
    for block in blocks(README):
        assert all(re.match(r"make |(build/)?larkspur-lab |#|$", line) for line in block.splitlines()), block


@pytest.mark.parametrize("command", lab_commands())
def test_each_command_of_the_lab_gives_a_result_on_a_smaller_network(clone, command):
    program, *words = shlex.split(command)
    result = subprocess.run(
        [BUILD / program, *words, *SMALLER.get(words[0], "").split(), *([] if "--json" in words else ["--json", "-"])],
        cwd=clone, capture_output=True, text=True, timeout=300, check=False,
    )
    assert result.returncode in (0, 1), result.stderr  # the promises are not made for such a network
    written = (clone / words[words.index("--json") + 1]).read_text() if "--json" in words else result.stdout
    runs = json.loads(written)
    assert all(run["acknowledged"] > 0 for run in (runs if isinstance(runs, list) else [runs]))


def test_the_examples_work_as_their_readme_shows(clone):
    [block] = blocks((ROOT / "examples/README.md").read_text())
    with dev_chain() as dev:
        printed = paste(block.replace(".py ", f".py --api {dev['api']} "), clone, {"SEED": dev["accounts"][0]["seed"]})
    assert "order-17: SHIPPED" in printed
