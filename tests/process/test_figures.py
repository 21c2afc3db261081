"""`make figures`, on copies of the documents and a tiny network."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from nodes import BUILD

ROOT = Path(__file__).resolve().parents[2]
DOCUMENTS = ["README.md", "journal/results.md", "docs/threat-model.md", "docs/shops.md"]
TINY = ["--set=network.public=20", "--set=network.home=20", "--set=load.seconds=1"]


@pytest.fixture
def copies(tmp_path):
    for name in DOCUMENTS:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        shutil.copy(ROOT / name, tmp_path / name)
    return tmp_path


def regenerate(copies, *arguments):
    return subprocess.run([ROOT / "scripts/results", f"--lab={BUILD / 'larkspur-lab'}", f"--documents={copies}",
                           f"--cache={copies / 'cache'}", "--cores=1", *TINY, *arguments], capture_output=True, text=True, timeout=180)


def changed_lines(copies, name):
    before, after = ((folder / name).read_text().splitlines() for folder in (ROOT, copies))
    return [new for old, new in zip(before, after, strict=True) if new != old]


def test_only_the_rows_asked_for_are_rewritten_and_with_the_worst_of_their_seeds(copies):
    assert regenerate(copies, "spies.default").returncode == 0
    runs = [json.loads(file.read_text()) for file in (copies / "cache").glob("*.json")]
    assert sorted(run["seed"] for run in runs) == [7001, 7002, 7003, 7004, 7005]
    p99 = max(run["reach99_seconds"]["p99"] for run in runs)
    named = max(run["privacy"]["best"]["hit_rate"] for run in runs)

    speed, privacy = changed_lines(copies, "journal/results.md")
    assert speed.startswith("| spies | default |") and f" / {p99:.2f} / " in speed
    assert privacy.startswith(f"| spies | default | {named:.1%} |")
    (headline,) = changed_lines(copies, "README.md")
    assert f"| {p99:.2f} |" in headline and headline.endswith(f"| {named:.1%} |")
    (threat,) = changed_lines(copies, "docs/threat-model.md")
    assert f"| {named:.1%} |" in threat


def test_a_second_pass_runs_only_what_is_missing_unless_told_to_run_again(copies):
    assert "5 of 5 runs to do" in regenerate(copies, "normal.default").stdout
    next((copies / "cache").glob("*.json")).unlink()
    assert "1 of 5 runs to do" in regenerate(copies, "normal.default").stdout
    assert "5 of 5 runs to do" in regenerate(copies, "normal.default", "--again").stdout


@pytest.mark.parametrize("arguments", [["no-such-row"], ["normal", "--set=network.hom=1"]])
def test_a_pass_that_fails_says_so_and_leaves_the_documents(copies, arguments):
    assert regenerate(copies, *arguments).returncode == 1
    assert [changed_lines(copies, name) for name in DOCUMENTS] == [[]] * len(DOCUMENTS)
