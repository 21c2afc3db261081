"""What `cmake --install` installs, and the code in docs/chains/embedding.md, taken from the page itself."""

import subprocess
import sys
import time
from contextlib import closing
from unittest.mock import ANY

import pytest

from embedding import build, code_blocks, install, node_of, run
from nodes import BUILD, ROOT, Network, wait_for
from pages import files_of
from payments import tx_id

GUIDE = ROOT / "docs/chains/embedding.md"


@pytest.fixture
def prefix(tmp_path):
    return install(tmp_path)


@pytest.fixture
def project(tmp_path):
    """The tutorial's three files."""
    (folder := tmp_path / "notes").mkdir()
    for name, text in files_of(ROOT / "docs/chains/tutorial.md").items():
        (folder / name).write_text(text)
    return folder


def test_only_the_public_headers_one_archive_and_the_package_are_installed(prefix):
    files = [file for file in prefix.rglob("*") if file.is_file()]
    headers = {file.relative_to(prefix) for file in files if file.suffix == ".hpp"}
    assert headers == {file.relative_to(ROOT) for file in (ROOT / "include").rglob("*.hpp")}
    assert [file.name for file in files if file.suffix not in (".hpp", ".cmake")] == ["liblarkspur.a"]
    package = "".join(file.read_text() for file in files if file.suffix == ".cmake")
    assert "Larkspur::Larkspur" in package and f"{ROOT}/" not in package and f"{BUILD}/" not in package


def test_each_public_header_compiles_alone_and_without_a_warning(prefix):
    headers = sorted((prefix / "include/larkspur").rglob("*.hpp"))
    sources = [prefix / f"{header.stem}.cpp" for header in headers]
    for header, source in zip(headers, sources):
        source.write_text(f"#include <{header.relative_to(prefix / 'include')}>\n")
    run("c++", "-std=c++20", "-fsyntax-only", "-Wall", "-Wextra", "-Wpedantic", "-Werror", f"-I{prefix}/include", *sources)


def test_the_guides_policy_holds_notes_back_until_a_block_gives_a_quota(prefix, project):
    chain, [policy] = (project / "notes.cpp").read_text(), code_blocks(GUIDE, "cpp")
    (project / "notes.cpp").write_text(chain[: chain.index("int main")].replace("AccountChain", "Chain") + policy)
    note = subprocess.check_output([sys.executable, project / "sign.py", "alice", "1", "0", "hello"])
    author = {"key": note[:32].hex(), "quota": 100, "unused": 0}

    with closing(Network(project, node_of(build(project, prefix) / "notes"))) as network:
        hub = network.public()
        home, uninformed = network.home(hub).wait_ready(), network.home(hub).wait_ready()
        refusal = home.submit(note)
        assert (refusal.status, refusal.body["code"]) == (422, "over-quota")

        for node in hub, home:
            node.take_block(1, accounts=[author], time=int(time.time()))
        added = {"height": 1, "watching": ANY, "current": True, "run": ANY}
        assert home.get(f"/v1/accounts/{author['key']}") == author | added
        assert home.submit(note[:-1] + bytes([note[-1] ^ 1])).body["code"] == "bad-signature"
        hub.wait_holds(home.accept([note]))

        # A later note shows that the hub has had the time to pass on the first.
        later = subprocess.check_output([sys.executable, project / "sign.py", "bob", "1", "0", "later"])
        other = author | {"key": later[:32].hex()}
        hub.take_block(2, accounts=[other], time=int(time.time()))
        uninformed.take_block(1, accounts=[other], time=int(time.time()))
        uninformed.wait_holds(hub.accept([later]))
        assert uninformed.pool_ids() == {tx_id(later)}
        uninformed.take_block(2, accounts=[author], time=int(time.time()))
        uninformed.wait_holds([note])

        hub.take_block(3, confirmed=[note], time=int(time.time()))
        wait_for(lambda: hub.state(note) == "confirmed", "the note to be confirmed")
