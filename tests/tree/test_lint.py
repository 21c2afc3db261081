"""scripts/lint, on a small tree that has no .git. `make lint-packages` installs what it needs."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
UNUSED_IMPORT = "import os\n"
WRONG_TYPE = 'count: int = "one"\n'
NULL_AS_ZERO = "inline int* nothing() { return 0; }\n"


@pytest.fixture
def tree(tmp_path):
    shutil.copytree(ROOT / "scripts/linters", tmp_path / "scripts/linters",
                    ignore=shutil.ignore_patterns("node_modules"))
    (tmp_path / "scripts/linters/node_modules").symlink_to(ROOT / "scripts/linters/node_modules")
    for name in ("scripts/lint", ".clang-tidy", "clients/typescript/tsconfig.json"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, tmp_path / name)
    command = {"directory": str(tmp_path), "file": "src/any.cpp", "command": "c++ -std=c++20 -c src/any.cpp"}
    plant(tmp_path, "build/compile_commands.json", json.dumps([command]))
    return tmp_path


def plant(tree, name, text):
    (tree / name).parent.mkdir(parents=True, exist_ok=True)
    (tree / name).write_text(text)


def lint(tree, *arguments):
    return subprocess.run([tree / "scripts/lint", *arguments], cwd=tree, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("name, text, complaint", [
    ("tests/process/test_new.py", UNUSED_IMPORT, "F401"),
    ("scripts/new", "#!/usr/bin/env python3\n" + UNUSED_IMPORT, "F401"),
    ("clients/python/larkspur/new.py", WRONG_TYPE, "[assignment]"),
    ("bench/new.py", "def twice(count):\n    return 2 * count\n", "[no-untyped-def]"),
    ("clients/typescript/src/new.ts", "export let count: any;\n", "no-explicit-any"),
    ("clients/typescript/src/new.ts", 'export const count: number = "one";\n', "TS2322"),
    ("examples/new.mjs", "console.log(count);\n", "no-undef"),
    ("scripts/new", "#!/bin/sh\nls $1\n", "SC2086"),
    ("src/relay/new.cpp", NULL_AS_ZERO, "modernize-use-nullptr"),
    ("tests/relay/new_test.cpp", NULL_AS_ZERO, "modernize-use-nullptr"),
    ("tests/relay/new.hpp", NULL_AS_ZERO, "modernize-use-nullptr"),
    ("bench/new_bench.cpp", NULL_AS_ZERO, "modernize-use-nullptr"),
    ("fuzz/new_fuzz.cpp", NULL_AS_ZERO, "modernize-use-nullptr"),
], ids=lambda value: "" if "\n" in value else value)
def test_an_error_in_a_new_file_fails(tree, name, text, complaint):
    plant(tree, name, text)
    linted = lint(tree, Path(name).parts[0])
    assert linted.returncode == 1 and complaint in linted.stdout, linted


def test_sound_new_files_pass_and_so_do_older_ones_and_untyped_tests(tree):
    plant(tree, "examples/wallet.py", UNUSED_IMPORT + WRONG_TYPE)
    plant(tree, "src/relay/relay.cpp", NULL_AS_ZERO)
    plant(tree, "tests/process/test_new.py", WRONG_TYPE)
    plant(tree, "tests/relay/new.hpp", "#pragma once\n" + NULL_AS_ZERO.replace("0", "nullptr"))
    plant(tree, "build-asan/generated.py", UNUSED_IMPORT)
    linted = lint(tree)
    assert linted.returncode == 0, linted


def test_a_thorough_run_gives_clang_tidy_the_older_source_too(tree):
    plant(tree, "src/relay/relay.cpp", NULL_AS_ZERO)
    assert "modernize-use-nullptr" in lint(tree, "--thorough", "src").stdout


@pytest.mark.parametrize("thorough", ["yes", "no"])
def test_make_test_lints_the_whole_tree_on_a_machine_of_any_size(thorough):
    make = ["make", "--dry-run", "test", "JOBS=2", f"THOROUGH={thorough}"]
    recipe = subprocess.check_output(make, cwd=ROOT, text=True)
    expected = ["scripts/lint", "--jobs", "2", *(["--thorough"] if thorough == "yes" else [])]
    assert expected in [line.split() for line in recipe.splitlines()]
