"""Follows a page of the documents as its reader would, from the page's own text.

Each `sh` block is pasted into one shell, in order. A block after a line that ends in "`NAME`:" is saved as that file. A `text`
block is what the `sh` block before it must print, where "…" stands for anything.
"""

import os
import re
import signal
import subprocess
from contextlib import suppress

from nodes import BUILD, ROOT
from ports import claim_port

BLOCK = re.compile(r"(?:`([\w.]+)`:\n\n)?^```(\w+)\n(.*?)^```", re.M | re.S)
NEXT_STEP = "-- the next step --"


def files_of(page):
    return {name: text for name, language, text in BLOCK.findall(page.read_text()) if name and language not in ("sh", "text")}


def with_free_ports(text):
    free = {address: claim_port() for address in set(re.findall(r"127\.0\.0\.1:[1-9]\d+", text))}
    return re.sub(r"127\.0\.0\.1:[1-9]\d+", lambda address: f"127.0.0.1:{free[address[0]]}", text)


def make_clone(folder):
    """Looks like the repository after `make`, and takes whatever the commands write."""
    (folder / "build").symlink_to(BUILD)
    for source in ROOT.iterdir():
        if not source.name.startswith((".", "build")):
            (folder / source.name).symlink_to(source)
    return folder


def paste(script, folder, shell_variables=()):
    """Runs it all at once, and returns what it printed. It leaves none of its processes behind."""
    environment = os.environ | {"TMPDIR": str(folder), "no_proxy": "*"} | dict(shell_variables)
    environment["PATH"] += f":{BUILD}/tools/usr/bin"
    with (folder / "output").open("a") as output:
        options = {"cwd": folder, "env": environment, "stdout": output, "stderr": output, "start_new_session": True}
        shell = subprocess.Popen(["bash", "-e", "-c", script], **options)
    with suppress(subprocess.TimeoutExpired):
        shell.wait(400)
    with suppress(ProcessLookupError):
        os.killpg(shell.pid, signal.SIGKILL)
    printed = (folder / "output").read_text()
    assert shell.wait() == 0, printed
    return printed


def follow(page, folder, shell_variables=(), root=None):
    """Demands that every command succeeds and prints what the page shows. Returns all that was printed.

    With the `root` into which the packages are unpacked, there is no clone, and the block that is for one is skipped.
    """
    script, shown, words = "", [], with_free_ports(page.read_text())
    if root:
        words = re.sub(r"(?s)top of the repository:\n\n```sh.*?```", "", words).replace("/usr/share/", f"{root}/usr/share/")
    for name, language, text in BLOCK.findall(words):
        if language == "sh":
            script += f"echo; echo '{NEXT_STEP}'\n{text}"
            shown.append([])
        elif language == "text":
            shown[-1] += text.splitlines()
        else:
            assert name, f"the page does not say where this goes:\n{text}"
            script += f"cat > {name} <<'END OF FILE'\n{text}END OF FILE\n"
    printed = paste(script, folder if root else make_clone(folder), shell_variables)
    for lines, step in zip(shown, printed.split(NEXT_STEP)[1:], strict=True):
        pattern = r"[\s\S]*?".join(".*".join(r"\s+".join(map(re.escape, part.split())) for part in line.split("…")) for line in lines)
        assert re.search(pattern, step), "\n".join(["The page shows:", *lines, "The commands printed:", step])
    return printed
