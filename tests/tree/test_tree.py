"""The source tree against what ARCHITECTURE.md and the other documents say of it. Nothing here needs a build."""

import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
CODE = sorted(file for top in ("include", "src", "lab") for file in (ROOT / top).rglob("*.[ch]pp"))
DOCUMENTS = sorted([*ROOT.glob("*.md"), *(file for top in ("docs", "journal", "examples", "tests", "tools")
                                          for file in (ROOT / top).rglob("*.md") if ".pytest_cache" not in file.parts)])
IMPURE = r"#include <(boost/asio.*|sys/.*|thread|mutex|random|ctime|unistd\.h|fstream|filesystem)>|_clock::now|randombytes_"


def folder_of(file):
    return file.parent.relative_to(ROOT).as_posix()


def includes(file):
    """The project's own headers. Those of src/ and include/ are named from there, and the lab's from the root."""
    names = re.findall(r'^#include "(.+\.hpp)"', file.read_text(), re.M)
    tops = {"lab": ROOT, "larkspur": ROOT / "include"}
    return [(tops.get(name.split("/")[0], ROOT / "src") / name).resolve() for name in names]


def layers():
    """The folders of ARCHITECTURE.md's map from the bottom up, so each after its sub-folders."""
    done, unfinished = [], []
    for indent, name in re.findall(r"^( *)(\w+)/ ", (ROOT / "ARCHITECTURE.md").read_text().split("```")[1], re.M):
        while len(unfinished) > len(indent) // 2:
            done.append("/".join(unfinished))
            unfinished.pop()
        unfinished.append(name)
    return done + unfinished


def test_the_map_has_every_folder_of_code_and_none_that_is_gone():
    assert {folder_of(file) for file in CODE} - set(layers()) == set()
    assert [folder for folder in layers() if not (ROOT / folder).is_dir()] == []


def test_includes_run_one_way_in_the_order_of_the_map():
    height = layers().index
    assert [(file, header) for file in CODE for header in includes(file)
            if not header.exists() or height(folder_of(header)) > height(folder_of(file))] == []


@pytest.mark.parametrize("user, barred", [
    ("src", "lab"),
    ("src/relay/fluff", "src/relay/stem"),
    ("src/relay/tallies", "src/relay/stem"),
    ("src/relay/catch_up", "src/relay/stem"),
    ("src/relay/admission", "src/relay/stem"),
    ("src/relay/fluff.hpp", "src/relay/stem"),
    ("src/relay/fluff.cpp", "src/relay/stem"),
])
def test_the_node_never_includes_the_lab_nor_the_fluff_the_stem(user, barred):
    files = [file for file in CODE if file.is_relative_to(ROOT / user)]
    assert files and (ROOT / barred).is_dir()
    assert [(file, header) for file in files for header in includes(file) if header.is_relative_to(ROOT / barred)] == []


@pytest.mark.parametrize("folder", ["src/relay", "src/peers"])
def test_the_state_machines_reach_for_no_socket_clock_thread_or_entropy(folder):
    files = [file for file in CODE if file.is_relative_to(ROOT / folder)]
    assert files and [file for file in files if re.search(IMPURE, file.read_text())] == []


def test_every_link_in_the_documents_leads_to_a_file():
    links = [(file, link) for file in DOCUMENTS for link in re.findall(r"\]\(([^)#:\s]+)[)#]", file.read_text())]
    assert links and [(file, link) for file, link in links if not (file.parent / link).exists()] == []


def test_every_document_that_the_code_names_exists():
    names = {name for file in CODE for name in re.findall(r"\b(?:docs|journal)/[\w-]+\.md", file.read_text())}
    assert names and [name for name in names if not (ROOT / name).exists()] == []


def test_the_journal_is_all_in_its_index():
    listed = set(re.findall(r"\]\(([\w-]+\.md)\)", (ROOT / "journal/README.md").read_text()))
    assert {file.name for file in (ROOT / "journal").glob("*.md")} - listed == {"README.md"}


@pytest.mark.parametrize("patch", sorted((ROOT / "tests/planted").glob("*.patch")), ids=lambda patch: patch.stem)
def test_a_planted_bug_still_applies(patch):
    applied = subprocess.run(["git", "apply", "--check", patch], cwd=ROOT, capture_output=True, text=True)
    assert applied.returncode == 0, applied.stderr
