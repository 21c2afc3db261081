"""Whatever a user may quote in a report names the release and the commit."""

import json
import re
import shutil
import subprocess

import pytest

from nodes import BUILD, ROOT, larkspur

TINY = ["--set", "network.public=10", "--set", "network.home=10", "--set", "load.seconds=2", "--threads", "1"]


def run(*command, cwd=None):
    return subprocess.run(command, cwd=cwd, capture_output=True, text=True, check=True).stdout


@pytest.fixture
def version():
    return re.fullmatch(r"larkspur (\S+) \((\S+)\)\n", larkspur("--version").stdout).groups()


def test_the_metrics_and_the_log_name_the_release_and_the_commit(network, version):
    node = network.home(flags=["--log-format", "json"])
    [info] = re.findall(r"^larkspur_info.*", node.get("/metrics"), re.MULTILINE)
    assert f'version="{version[0]}"' in info and f'commit="{version[1]}"' in info
    [started] = [line for line in map(json.loads, node.log.read_text().splitlines()) if line.get("event") == "started"]
    assert (started["version"], started["commit"]) == version


def test_the_labs_text_json_and_page_name_them(tmp_path, browser):
    heading = run(BUILD / "larkspur-lab", "--version")
    text = run(BUILD / "larkspur-lab", "sim", ROOT / "scenarios/small.toml", *TINY,
               "--json", "a.json", "--html", "a.html", cwd=tmp_path)
    result = json.loads((tmp_path / "a.json").read_text())
    assert text.startswith(heading) and heading == f"larkspur-lab {result['version']} ({result['commit']})\n"
    browser.open((tmp_path / "a.html").as_uri())
    assert f"Larkspur {result['version']}, commit {result['commit']}" in browser.text("body")


def test_the_clients_and_the_changelog_have_the_same_release(version):
    assert json.loads((ROOT / "clients/typescript/package.json").read_text())["version"] == version[0]
    assert f'version = "{version[0]}"' in (ROOT / "clients/python/pyproject.toml").read_text()
    assert re.search(r"^## ([\d.]+)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)[1] == version[0]


def test_the_commit_is_found_in_a_clone_and_an_archive_and_is_never_another_repositorys(tmp_path):
    clone, output = tmp_path / "clone", tmp_path / "version.cpp"

    def commit_of(source):
        run("cmake", f"-DSOURCE={source}", "-DRELEASE=1.2.3", f"-DOUTPUT={output}", "-P", ROOT / "cmake/version.cmake")
        return re.search(r'commit\(\) \{ return "(.*)"', output.read_text())[1]

    def git(*words):
        return run("git", "-c", "user.name=A", "-c", "user.email=a@example.org", *words, cwd=clone).strip()

    (clone / "cmake").mkdir(parents=True)
    (clone / "cmake/commit.txt").write_text("$Format:%h$\n")
    shutil.copy(ROOT / ".gitattributes", clone)
    git("init")
    git("add", ".")
    git("commit", "-m", "First")
    git("tag", "-a", "v1", "-m", "A tag is no commit")
    head = git("rev-parse", "HEAD")
    assert commit_of(clone) == head[:8]
    written = output.stat().st_mtime_ns
    assert commit_of(clone) == head[:8] and output.stat().st_mtime_ns == written, "it would be compiled again"

    git("archive", "--prefix=archive/", "-o", "source.tar", "HEAD")
    run("tar", "-xf", "source.tar", cwd=clone)
    assert commit_of(clone / "archive") == head[:7]
    shutil.copytree(clone / "cmake", clone / "copy/cmake")
    assert commit_of(clone / "copy") == "unknown"
    (clone / ".gitattributes").write_text("")
    assert commit_of(clone) == head[:8] + "-dirty"
