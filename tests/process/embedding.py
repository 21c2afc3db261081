"""The library as another project sees it: installed, moved, and found by CMake from outside the tree."""

import fcntl
import os
import re
import shutil
import subprocess

from nodes import BUILD, GuardedNode

# The examples and the public headers must compile without a warning.
STRICT_COMPILER = {"CXXFLAGS": "-Wall -Wextra -Werror -Wno-missing-field-initializers"}


def run(*command, **options):
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=600, **options)
    assert done.returncode == 0, done.stdout
    return done.stdout


def made_once(tmp_path_factory, name, make):
    """The folder that `make` creates. All of pytest's workers share it."""
    base = tmp_path_factory.getbasetemp()
    folder = (base.parent if "PYTEST_XDIST_WORKER" in os.environ else base) / name
    with folder.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.with_suffix(".done").exists():
            shutil.rmtree(folder, ignore_errors=True)
            make(folder)
            folder.with_suffix(".done").touch()
    return folder


def install(folder):
    """Returns the prefix. It has been moved, so a package that remembered where it was installed would fail."""
    run("cmake", "--install", BUILD, "--prefix", folder / "first-prefix")
    return (folder / "first-prefix").rename(folder / "prefix")


def environment(prefix):
    return os.environ | STRICT_COMPILER | {"CMAKE_PREFIX_PATH": str(prefix)}


def build(project, prefix):
    run("cmake", "-S", project, "-B", project / "build", env=environment(prefix))
    run("cmake", "--build", project / "build")
    return project / "build"


def code_blocks(document, language):
    return re.findall(rf"^```{language}\n(.*?)^```", document.read_text(), re.M | re.S)


def node_of(*command, base=GuardedNode):
    """A kind of node, for `Network`, that this command starts."""
    return type("EmbeddedNode", (base,), {"program": command, "charges": False})
