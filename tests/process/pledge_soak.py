"""The pledges' recorder, on machines that also lose power and whose clocks jump. It is too slow for `make test`.

    /usr/bin/python3 tests/process/pledge_soak.py FIRST_SEED LAST_SEED SECONDS
"""

import random
import shutil
import sys
import tempfile
import threading
import time
import uuid
from contextlib import closing
from pathlib import Path

from nodes import BUILD, Network, Node
from old_folders import clock_at
from pledge_recorder import FAULTS, Recorder
from promises.disk import Disk

CLOCK_ERRORS = -3 * 3600, -1200, -150, 150, 1200, 3 * 3600, 400 * 86400  # in seconds


class Machine(Node):
    def __init__(self, home, *others):
        self.disk = Disk(home)
        super().__init__(self.disk.folder, *others)
        self.clock, self.clock_error, self.is_ticking = home / "clock", 0, threading.Lock()
        self.tick()
        self.boot()
        self.env = self.disk.environment() | {"JUMPING_CLOCK": str(self.clock)}
        self.env["LD_PRELOAD"] += f":{BUILD}/tests/libjumping_clock.so"

    def tick(self):
        with self.is_ticking:
            clock_at(self.clock, int(time.time()) + self.clock_error)

    def boot(self):
        self.clock.with_suffix(".boot").write_text(f"{uuid.uuid4()}\n")

    def kill(self):
        super().kill()
        self.disk.after_kill()


class RecorderOnMachines(Recorder):
    faults = (*FAULTS, "power", "power", "clock", "clock")

    def run(self, seconds):
        ticking = self.keep_doing(0.2, lambda: [node.tick() for node in self.nodes.values()])
        try:
            super().run(seconds)
        finally:
            ticking.join()

    def replace_folder(self, node, backup):
        if not backup:
            return node.disk.wipe()
        node.disk.restore({path.relative_to(backup): path.read_bytes() for path in backup.rglob("*") if path.is_file()})
        return shutil.rmtree(backup)

    def inflict(self, kind):
        """A wrong clock stays so until its machine's next such fault."""
        if kind in FAULTS:
            return super().inflict(kind)
        nodes = self.random.choice([self.makers, [self.any_node()], [self.random.choice(self.makers)]])
        self.counts[f"{kind} of {'every maker' if len(nodes) > 1 else 'one node'}"] += 1
        for node in nodes:
            if kind == "clock":
                node.clock_error = 0 if node.clock_error else self.random.choice(CLOCK_ERRORS)
                node.tick()
            else:
                node.kill()
        for node in nodes if kind == "power" else ():
            share = self.random.choice([0, 0.5])
            self.counts["writes lost"] += node.disk.lose_power(lambda share=share: random.random() < share)
            node.boot()
            node.restart()
        return None


def main(first, last, seconds):
    failures = 0
    for seed in range(first, last + 1):
        with (tempfile.TemporaryDirectory() as folder, closing(Network(Path(folder), Machine)) as network,
              RecorderOnMachines(network, seed, cheats=100 + 10 * seconds) as recorder):
            recorder.run(seconds)
        is_kept = None not in recorder.unpaid() and not recorder.told_twice
        failures += not is_kept
        print(f"seed {seed}: {'kept' if is_kept else 'BROKEN'} {recorder.summary()}", flush=True)
    return min(failures, 1)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
