"""The tutorials on the Debian packages alone, unpacked into a folder, with no clone.

The packages' files are taken from the ordinary build, by their own lists. After `make deb`, LARKSPUR_DEBS=build-deb
takes the real packages.
"""

import os
import shutil
from pathlib import Path

import pytest

from embedding import STRICT_COMPILER, made_once, run
from nodes import BUILD, ROOT
from pages import follow

DEBIAN = ROOT / "packaging/debian"


def rows(suffix):
    text = "".join(file.read_text() for file in DEBIAN.glob(f"*.{suffix}"))
    return [line.split() for line in text.splitlines() if not line.startswith("#")]


def stage(root):
    """As debhelper would. A row without a destination names what `cmake --install` has put in place."""
    run("cmake", "--install", BUILD, "--prefix", root / "usr")
    for name, folder in (row for row in rows("install") if len(row) == 2):
        source = BUILD / name.removeprefix("build/") if name.startswith("build/") else ROOT / name
        (root / folder).mkdir(parents=True, exist_ok=True)
        (shutil.copytree if source.is_dir() else shutil.copy)(source, root / folder / source.name)
    for target, link in rows("links"):
        (root / link).symlink_to(root / target)
    shutil.copytree(ROOT / "docs", root / "usr/share/doc/larkspur")


def unpack(root):
    for package in Path(os.environ["LARKSPUR_DEBS"]).glob("*.deb"):
        run("dpkg-deb", "--extract", package, root)


@pytest.fixture
def root(tmp_path_factory):
    return made_once(tmp_path_factory, "packages", unpack if "LARKSPUR_DEBS" in os.environ else stage)


def installed_in(root):
    return STRICT_COMPILER | {"PATH": f"{root}/usr/bin:/usr/bin:/bin", "CMAKE_PREFIX_PATH": f"{root}/usr",
                              "PYTHONPATH": f"{root}/usr/lib/python3/dist-packages"}


@pytest.mark.parametrize("reader", ["shops-and-wallets", "operators", "chains", "research"])
def test_a_packaged_tutorial_prints_what_its_page_shows(reader, root, tmp_path):
    follow(root / f"usr/share/doc/larkspur/{reader}/tutorial.md", tmp_path, installed_in(root), root)


def test_the_packaged_lab_finds_its_nodes_and_its_shim(root, tmp_path):
    (tmp_path / "cut.toml").write_text("""
        name = "cut"
        network = {public = 6, home = 4}
        protocol = {design = "no-stem"}
        load = [{seconds = 2, rate = 5}]
        fault = [{at = 1, seconds = 1, kind = "power-loss", share = 0.1}]""")
    printed = run("larkspur-lab", "testnet", "cut.toml", env=installed_in(root), cwd=tmp_path)
    assert "No promise was broken" in printed
