"""The clients and the command line take a secret as its file has it, and quote it in no error. And pip installs."""

import os
import shutil
import sys

import pytest

from embedding import code_blocks, run
from faulty_proxy import FaultyProxy, plain
from nodes import ROOT, larkspur
from test_clients import installed  # noqa: F401

SECRET = "5ec2e7" * 10 + "5ec2"
# Each prints the objects and whatever is thrown, as a log would.
PROGRAMS = {
    "python": """import os, traceback
from larkspur import Key, Node
try:
    key, node = Key(os.environ["SEED"]), Node(os.environ["API"], token=os.environ["TOKEN"], timeout=0)
    print(repr(key), repr(node), "it works" if node.status() else "")
except Exception as error:
    print(repr(error), vars(error))
    traceback.print_exc()""",
    "typescript": """import { Key, LarkspurNode } from "larkspur-client";
try {
  const { SEED, API, TOKEN } = process.env;
  const [key, node] = [new Key(SEED), new LarkspurNode(API, { token: TOKEN, timeoutMs: 0 })];
  console.log(key, node, JSON.stringify([key, node]), (await node.status()) && "it works");
} catch (error) {
  console.dir(error, { depth: null, showHidden: true });
}""",
}


@pytest.fixture(params=PROGRAMS)
def says(request, installed):  # noqa: F811
    program = [sys.executable, "-c"] if request.param == "python" else ["node", "--input-type=module", "-e"]

    def call(api, token="", seed=SECRET):
        env = os.environ | {"PYTHONPATH": str(installed / "site"), "API": api, "TOKEN": token, "SEED": seed}
        said = run(*program, PROGRAMS[request.param], env=env, cwd=installed / "app")
        assert SECRET[:12] not in said
        return said

    return call


def test_a_token_and_a_seed_work_as_an_editor_saves_them(says, network, tmp_path):
    (tmp_path / "node0").mkdir()
    (tmp_path / "node0/api.token").write_text(SECRET + "\n")
    node = network.home(api="0.0.0.0:0")
    for text in SECRET + "\n", f"\ufeff{SECRET} \r\n":
        assert "it works" in says(node.api, token=text, seed=text)


def test_a_secret_in_the_wrong_form_or_place_is_refused_and_not_quoted(says, lone):
    for token in f"{SECRET}\n{SECRET}", f"Bearer {SECRET}", SECRET + "\u201d":
        assert "one word" in says(lone.api, token=token)
    for api in f"shop:{SECRET}@{lone.api}", f"http://shop:{SECRET}/x@{lone.api}", f"{lone.api}/?token={SECRET}":
        assert "a login or a query" in says(api)
    assert "HOST:PORT" in says(f"127.0.0.1:{SECRET}")
    assert "64 hex digits" in says(lone.api, seed=SECRET + "x")


@pytest.mark.parametrize("status", [400, 502])
def test_a_proxys_page_that_quotes_the_token_is_not_passed_on(says, lone, status):
    with FaultyProxy(lone, GET=[plain(status, f"Bad header: Bearer {SECRET}")]) as proxy:
        assert "Bad header" in says(proxy.api, token=SECRET)


def test_an_onion_name_is_refused_before_any_request(installed):  # noqa: F811
    python = "from larkspur import Node\ntry: Node('shop.onion:7401')\nexcept ValueError as error: print(error)"
    assert "name server" in run(sys.executable, "-c", python, cwd=installed / "site")
    script = 'import("larkspur-client").then((it) => new it.LarkspurNode("shop.onion:7401")).catch(console.log)'
    assert "name server" in run("node", "-e", script, cwd=installed / "app")


def test_the_command_line_quotes_neither_a_login_nor_a_token_that_is_given_for_its_file(lone):
    for flags in ["--api", f"http://shop:{SECRET}@{lone.api}"], ["--api", lone.api, "--token-file", SECRET]:
        result = larkspur("peers", *flags)
        assert result.returncode == 2 and "--token-file" in result.stderr and SECRET not in result.stderr


def test_the_python_readmes_commands_install_the_client(tmp_path):
    """Debian's own packages stand in for those that pip would fetch."""
    shutil.copytree(ROOT / "clients/python", tmp_path / "clients/python", ignore=shutil.ignore_patterns("build"))
    apt, *commands = code_blocks(ROOT / "clients/python/README.md", "sh")[0].splitlines()
    assert set(apt.removeprefix("sudo apt-get install").split()) <= set(
        (ROOT / "scripts/packages.txt").read_text().split()
    )
    script = "\n".join([*commands, "python3 -c 'import larkspur; print(larkspur.__file__)'"])
    env = {"PATH": "/usr/bin:/bin", "HOME": str(tmp_path), "PIP_NO_INDEX": "1", "PIP_NO_DEPS": "1"}
    env["PIP_NO_BUILD_ISOLATION"] = "0"  # pip reads that as --no-build-isolation
    assert str(tmp_path / ".venv") in run("bash", "-ec", script, cwd=tmp_path, env=env).splitlines()[-1]
