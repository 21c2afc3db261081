"""A node's folder on a disk that can lose power. disk_recorder.cpp is the half that runs inside the node."""

import atexit
import collections
import functools
import os
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

ENTRY = struct.Struct("<4Q")
WRITE, RESIZE, FILE_SYNCED, FOLDER_SYNCED = range(4)


def folder_in_memory():
    """None unless it has room, and programs may run from it."""
    memory = "/dev/shm"
    is_roomy = Path(memory).is_dir() and shutil.disk_usage(memory).free > 4 << 30
    return memory if is_roomy and not os.statvfs(memory).f_flag & os.ST_NOEXEC else None


def scratch_folder():
    """The recorder decides what is durable, so a shared disk would only add stalls."""
    return tempfile.TemporaryDirectory(prefix="promises-", dir=folder_in_memory())


@functools.cache
def recorder_library():
    folder = tempfile.mkdtemp(prefix="promises-")
    atexit.register(shutil.rmtree, folder)
    source = Path(__file__).with_name("disk_recorder.cpp")
    subprocess.run(["g++", "-std=c++20", "-O1", "-shared", "-fPIC", "-o", f"{folder}/disk.so", source], check=True)
    return f"{folder}/disk.so"


class Disk:
    def __init__(self, home):
        self.folder = Path(home).resolve() / "data"
        self.recorder = self.folder.with_name("recorder")
        self.journal = self.recorder / "journal"
        self.wipe()

    def environment(self):
        return {"LD_PRELOAD": recorder_library(), "RECORDED_FOLDER": str(self.folder), "RECORDER": str(self.recorder)}

    def set_trouble(self, trouble):
        """Makes syncs "stall", "fail" or "lie", or with None work again."""
        for name in ("stall", "fail", "lie"):
            (self.recorder / name).unlink(missing_ok=True)
        if trouble:
            (self.recorder / trouble).touch()

    def wipe(self):
        for folder in (self.folder, self.recorder):
            shutil.rmtree(folder, ignore_errors=True)
        self.recorder.mkdir(parents=True)
        self.journal.touch()

    def after_kill(self):
        """Drops a journal entry that the kill cut short, so that the next life can append."""
        whole = max((end for end, *_ in self._entries()), default=0)
        with self.journal.open("r+b") as journal:
            journal.truncate(whole)

    def lose_power(self, survives=lambda: False):
        """Keeps what was synced, and each other write if `survives()`. Returns how many writes were lost."""
        entries = list(self._entries())
        covered, listings = collections.Counter(), collections.defaultdict(list)
        for _, kind, inode, number, data in entries:
            if kind == FILE_SYNCED:
                covered[inode] = max(covered[inode], number)
            elif kind == FOLDER_SYNCED:
                folder, *lines = data.decode().splitlines()
                listings[Path(folder)] = [line.split(" ", 1) for line in lines]
        files, lost = collections.defaultdict(bytearray), 0
        for end, kind, inode, number, data in entries:
            if kind not in (WRITE, RESIZE):
                continue
            if end > covered[inode] and not survives():
                lost += kind == WRITE
                continue
            content = files[inode]
            content.extend(bytes(max(0, number - len(content))))
            content[number : number + len(data) if kind == WRITE else None] = data

        def listed(folder):
            for inode, name in listings[folder]:
                yield from listed(folder / name) if inode == "0" else [(folder / name, files[int(inode)])]

        self.restore(dict(listed(Path())))
        return lost

    def contents(self):
        """Each file as it is now, by its path within the folder."""
        return {path.relative_to(self.folder): path.read_bytes() for path in self.folder.rglob("*") if path.is_file()}

    def _entries(self):
        journal, start = self.journal.read_bytes(), 0
        while start + ENTRY.size <= len(journal):
            kind, inode, number, size = ENTRY.unpack_from(journal, start)
            start += ENTRY.size + size
            if start <= len(journal):
                yield start, kind, inode, number, journal[start - size : start]

    def restore(self, contents):
        """The folder then has just these files, all synced."""
        self.wipe()
        self.folder.mkdir(mode=0o700)
        journal, listings = bytearray(), collections.defaultdict(set, {Path(): set()})
        for name, content in contents.items():
            path = self.folder / name
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            path.touch(mode=0o600)
            path.write_bytes(content)
            inode = path.stat().st_ino
            (self.recorder / f"inode-{inode}").hardlink_to(path)
            journal += ENTRY.pack(WRITE, inode, 0, len(content)) + content
            journal += ENTRY.pack(FILE_SYNCED, inode, len(journal), 0)
            listings[Path(name).parent].add(f"{inode} {path.name}\n")
            for folder in Path(name).parents[:-1]:
                listings[folder.parent].add(f"0 {folder.name}\n")
        for folder, lines in listings.items():
            listing = "".join([f"{folder}\n", *lines]).encode()
            journal += ENTRY.pack(FOLDER_SYNCED, 0, 0, len(listing)) + listing
        self.journal.write_bytes(journal)
