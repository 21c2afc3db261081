"""The library as another project sees it: installed, moved, and found by CMake from outside the tree."""

import fcntl
import os
import re
import shutil
import signal
import subprocess
from contextlib import suppress

from nodes import BUILD, Node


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
    """The examples and the public headers must compile without a warning."""
    return os.environ | {"CMAKE_PREFIX_PATH": str(prefix), "CXXFLAGS": "-Wall -Wextra -Werror -Wno-missing-field-initializers"}


def build(project, prefix):
    run("cmake", "-S", project, "-B", project / "build", env=environment(prefix))
    run("cmake", "--build", project / "build")
    return project / "build"


def code_blocks(document, language):
    return re.findall(rf"^```{language}\n(.*?)^```", document.read_text(), re.M | re.S)


def run_script(script, folder, prefix):
    """Runs a document's shell commands, and returns what they print. It leaves none of their processes behind."""
    with (folder / "script.log").open("w") as log:
        shell = subprocess.Popen(["sh", "-ec", script], cwd=folder, env=environment(prefix), stdout=log, stderr=log,
                                 start_new_session=True)
    with suppress(subprocess.TimeoutExpired):
        shell.wait(300)
    with suppress(ProcessLookupError):
        os.killpg(shell.pid, signal.SIGKILL)
    printed = (folder / "script.log").read_text()
    assert shell.wait() == 0, printed
    return printed


def node_of(*command, base=Node):
    """A kind of node, for `Network`, that this command starts."""
    return type("EmbeddedNode", (base,), {"program": command})
