"""A processor, its two real nodes, and a model chain. failover.py plays faults on them."""

import http.client
import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import closing, contextmanager, suppress

from faulty_proxy import FaultyProxy, problem
from nodes import connect, exchange, preloading, wait_for
from old_folders import clock_at
from ports import claim_port

LOST = OSError, http.client.HTTPException
FLAGS = "--ledger", "chain", "--block-timeout", 600
PATIENCE = 60  # seconds


class ModelChain:
    """Its time is every node's wall clock too, and stands still between leaps."""

    def __init__(self, folder):
        self.clock, self.now, self.blocks = folder / "clock", int(time.time()), []
        self.env = clock_at(self.clock, self.now)
        self.add()

    def add(self, confirmed=(), accounts=(), dropping=0):
        kept = self.blocks[:len(self.blocks) - dropping]
        block = {"height": len(kept) + 1, "hash": os.urandom(32).hex(), "time": self.now, "accounts": list(accounts),
                 "parent": kept[-1]["hash"] if kept else "00" * 32, "confirmed": list(confirmed)}
        self.blocks = [*kept, block]

    def leap(self, seconds):
        self.now += seconds
        clock_at(self.clock, self.now)
        for _ in range(5):  # a node goes by the median of so many
            self.add()


class Gate(FaultyProxy):
    """The processor's way to a node. It is `open`, `closed` or `refusing`, or `closes` after a page of events."""

    def __init__(self, node):
        super().__init__(node, GET=self, POST=self)  # as a list of faults that never ends
        self.state, self.pages, self.asking, self.entrance = "open", 0, set(), threading.Lock()

    def pop(self, _):
        return problem(401, "unauthorized") if self.state == "refusing" else self.answer

    @contextmanager
    def holding(self):
        with self.entrance:
            wait_for(lambda: not self.asking, "the last answers")
            yield

    def answer(self, forward):
        with self.entrance:
            self.asking.add(forward)
        try:
            answer = b"" if self.state == "closed" else forward()
        finally:
            self.asking.remove(forward)
        self.pages += b'"next_after"' in answer
        if self.state == "closes" and answer.count(b'"cursor"') > 1:
            self.state = "closed"
        return answer


class Site:
    """A node, with the chain's connector beside it. The disk of its blocks and events is `well`, `slow` or `hung`."""

    def __init__(self, network, chain, *peers):
        self.chain, self.disk = chain, network.folder / f"disk{len(network.nodes)}"
        env = preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(self.disk), TROUBLED_FILES="ledger-")
        env = env | chain.env | {"LD_PRELOAD": f"{env['LD_PRELOAD']} {chain.env['LD_PRELOAD']}"}
        self.node = (network.home if peers else network.public)(*peers, flags=FLAGS, env=env)
        self.gate, self.given = Gate(self.node), []
        self.repeats = None  # the blocks that a connector which is stuck has
        self.posting = threading.Lock()
        self.gets_blocks, self.is_well, self.is_slow, self.ended = True, True, False, threading.Event()
        self.threads = [threading.Thread(target=work) for work in (self._connect, self._pass_slow_syncs)]
        for thread in self.threads:
            thread.start()

    def _connect(self):
        while not self.ended.wait(0.1):
            blocks = self.repeats or self.chain.blocks
            shared = sum(ours is given for ours, given in zip(blocks[:-1], self.given))
            with self.posting, suppress(*LOST):
                for block in blocks[shared:] if self.gets_blocks else ():
                    status = self.node.offer_block(**block, catching_up=block is not blocks[-1]).status
                    self.given = blocks[:block["height"] if status == 200 else 0]
                    if status != 200:
                        break

    def _pass_slow_syncs(self):
        while not self.ended.wait(0.7):
            if self.is_slow:
                self.disk.with_suffix(".passes").touch()

    def set_disk(self, state):
        self.is_well = state == "well"
        self.is_slow, hangs = state == "slow", self.disk.with_suffix(".hangs")
        hangs.unlink(missing_ok=True) if state == "well" else hangs.touch()

    def suffer(self, fault):
        if fault in ("slow", "hung"):
            self.set_disk(fault)
        elif fault in ("closed", "closes", "refusing"):
            self.gate.state = fault
        elif fault:
            {"killed": self.node.kill, "frozen": self.node.pause}[fault]()

    def heal(self):
        self.set_disk("well")
        self.gate.state, self.gets_blocks, self.repeats = "open", True, None
        self.node.resume() if self.node.process else self.node.restart()
        self.wait_current()

    def wait_current(self):
        wait_for(lambda: self.given == self.chain.blocks and self.node.status()["watching"], "it to watch", PATIENCE)

    def wait_synced(self):
        after = ""
        while (page := self.node.get(f"/v1/watches/orders/events?limit=10000&after={after}"))["events"]:
            after = page["next_after"]

    def back_up(self):
        self.node.pause()
        shutil.rmtree(self.disk, ignore_errors=True)
        shutil.copytree(self.node.data, self.disk)
        self.node.resume()

    def lose_folder(self, restores):
        self.node.kill()
        shutil.rmtree(self.node.data)
        if restores:
            shutil.copytree(self.disk, self.node.data)
        self.node.restart()
        self.wait_current()

    def close(self):
        self.set_disk("well")
        if self.node.process:
            self.node.resume()
        self.ended.set()
        for thread in self.threads:
            thread.join()
        self.gate.__exit__()


class Processor:
    def __init__(self, command, folder, sites):
        self.listen, self.output = f"127.0.0.1:{claim_port()}", folder / "said"
        self.command = [*command, *(it.gate.api for it in sites), "--listen", self.listen, "--books", folder / "books"]
        self.process = None

    def come_back(self):
        if self.process:
            return self.process.send_signal(signal.SIGCONT)
        with self.output.open("a") as output:
            self.process = subprocess.Popen(self.command, stdout=output, stderr=output)
        wait_for(self._listens, "the processor to listen")

    def _listens(self):
        with suppress(OSError), connect(self.listen):
            return True

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def order(self, name):
        with closing(http.client.HTTPConnection(self.listen, timeout=PATIENCE)) as connection:
            answer = exchange(connection, "POST", f"/{name}", "price=25")
        assert answer.status == 200, f"an order was refused: {answer.body}"
        return bytes.fromhex(answer.body)

    def times_said(self, text):
        assert not self.process or self.process.poll() is None, f"the processor has ended: {self.output.read_text()}"
        return self.output.read_text().count(text)
