"""What `make dist` built, unpacked by other people's tools and run. `make test-dist` runs this."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from dev_chain import ApiOnly
from embedding import run
from nodes import ROOT, Network, Node, larkspur, wait_for

pytestmark = pytest.mark.skipif("LARKSPUR_DIST" not in os.environ, reason="`make test-dist` runs these")
DIST = Path(os.environ.get("LARKSPUR_DIST", ""))
IS_ROOT = os.geteuid() == 0


@pytest.fixture
def version():
    return larkspur("--version").stdout.split()[1]


def test_the_checksums_cover_both_files_and_the_changelog_has_the_version(version):
    assert run("sha256sum", "--check", "SHA256SUMS", cwd=DIST).count(": OK") == 2
    assert f"\n## {version}" in (ROOT / "CHANGELOG.md").read_text()


def test_the_tarballs_node_relays_a_payment(tmp_path, lone, wallet, version):
    run("tar", "-xf", *DIST.glob("*.tar.gz"), "-C", tmp_path)
    folder = tmp_path / f"larkspur-{version}"

    class Unpacked(Node):
        program = (folder / "bin/larkspur", "node", "--config", folder / "node.toml", "--network", "test")

    (folder / "nodes").mkdir()
    network = Network(folder / "nodes", Unpacked)
    try:
        lone.wait_holds(network.home(lone).accept([wallet.pay()]))
    finally:
        network.close()


def test_the_tarball_has_every_file_that_its_documents_link_to(tmp_path):
    run("tar", "-xf", *DIST.glob("*.tar.gz"), "-C", tmp_path)
    targets = [
        page.parent / target
        for page in tmp_path.glob("**/*.md")
        for target in re.findall(r"\]\(([^)#:]+)[)#]", page.read_text())
    ]
    assert len(targets) > 100 and [each for each in targets if not each.exists()] == []
    assert not [*tmp_path.glob("**/node_modules"), *tmp_path.glob("**/__pycache__")]


def test_the_image_can_be_read_in_dockers_format_and_in_the_open_one(version):
    [image] = DIST.glob("*.image.tar")
    configs = [json.loads(run("skopeo", "inspect", "--config", f"{form}:{image}:larkspur:{version}"))
               for form in ("docker-archive", "oci-archive")]
    assert configs[0] == configs[1] and configs[0]["config"]["User"] == "65532:65532"


def test_the_image_runs_with_nothing_but_its_own_files_and_finds_a_peer_by_name(tmp_path, lone, wallet, version):
    layout, root = tmp_path / "layout", tmp_path / "bundle/rootfs"
    shutil.unpack_archive(*DIST.glob("*.image.tar"), layout)
    run("umoci", "unpack", *([] if IS_ROOT else ["--rootless"]), "--image", f"{layout}:larkspur:{version}", root.parent)
    process = json.loads((root.parent / "config.json").read_text())["process"]
    (root / "etc/hosts").write_text("127.0.0.1 hub.example\n")  # as an engine would
    (root / "etc/nsswitch.conf").write_text("hosts: foreign files\n")
    (root / "lib").mkdir(exist_ok=True)
    os.mkfifo(root / "lib/libnss_foreign.so.2")  # a program that tries to load the host's code waits for ever
    enter = ["chroot", "--userspec={uid}:{gid}".format(**process["user"])] if IS_ROOT else ["unshare", "--user", "--map-root-user", "--root"]
    flags = ["--network", "test", "--api", "0.0.0.0:0", "--connect", lone.listen.replace("127.0.0.1", "hub.example")]
    data = root / "var/lib/larkspur"
    with subprocess.Popen([*enter, root, *process["args"], *flags]) as container:
        try:
            wait_for((data / "api.address").exists, "the node to start")
            node = ApiOnly((data / "api.address").read_text().strip())
            headers = {"Authorization": "Bearer " + (data / "api.token").read_text().strip()}
            payment = wallet.pay()
            node.request("POST", "/v1/transactions", payment, headers | {"Content-Type": "application/octet-stream"})
            lone.wait_holds([payment])
            assert node.request("GET", "/metrics", headers=headers).status == 200
        finally:
            container.terminate()
    assert container.returncode == 0
    assert '\napi = "0.0.0.0:7401"' in (root / "etc/larkspur/node.toml").read_text()
