"""The commands in the README, taken from its text. scripts/try-clean-root runs its `make` commands in full."""

import json
import os
import re
import shlex
import signal
import socket
import subprocess
from contextlib import suppress

import pytest

from nodes import BUILD, ROOT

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
    """Looks like the repository after `make`, and takes whatever the commands write."""
    for folder in BUILD, ROOT / "scenarios", ROOT / "examples":
        (tmp_path / ("build" if folder == BUILD else folder.name)).symlink_to(folder)
    return tmp_path


def paste(block, folder):
    """Runs it all at once, as pasting does, and returns what it printed."""
    with (folder / "output").open("w+") as output:
        environment = os.environ | {"TMPDIR": str(folder)}
        options = {"cwd": folder, "env": environment, "stdout": output, "stderr": output, "start_new_session": True}
        with subprocess.Popen(["bash", "-e", "-o", "pipefail", "-c", block], **options) as shell:
            try:
                status = shell.wait(120)
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(shell.pid, signal.SIGKILL)
    printed = (folder / "output").read_text()
    assert status == 0, printed
    return printed


def test_make_knows_each_target():
    assert {"make demo", "make test"} <= set(commands("make"))
    for command in commands("make"):
        subprocess.run([*shlex.split(command), "--dry-run"], cwd=ROOT, capture_output=True, check=True)


def test_the_first_payment_arrives(clone):
    [block] = [block for block in blocks((ROOT / "docs/shops-and-wallets/wallet.md").read_text()) if "larkspur node" in block]
    with socket.create_server(("127.0.0.1", 0)) as free:
        block = block.replace(":7400", f":{free.getsockname()[1]}")
    printed = paste(block, clone)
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


def test_the_examples_work_as_their_readme_shows(clone, pair):
    [block] = blocks((ROOT / "examples/README.md").read_text())
    assert "order-17: SHIPPED" in paste(block.replace(".py ", f".py --api {pair[1].api} "), clone)
