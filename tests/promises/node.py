"""One real `larkspur node` process, in its default configuration."""

import asyncio
import inspect
import os
import socket
import subprocess
import time
from pathlib import Path

from .api import Api
from .disk import Disk
from .steps import Teller

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("LARKSPUR_BUILD", REPOSITORY / "build")).resolve() / "larkspur"


async def until(condition, seconds=30, what="a condition"):
    """Polls a plain or asynchronous function, and returns its first true value."""
    deadline = time.monotonic() + seconds
    while True:
        value = condition()
        if value := (await value if inspect.isawaitable(value) else value):
            return value
        assert time.monotonic() < deadline, f"waited {seconds} s for {what}"
        await asyncio.sleep(0.02)


def reserve_port(host):
    """A socket that is bound but not listening. A server can share its port, but the kernel gives that to nobody else."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind((host, 0))
    return reservation


class Node:
    def __init__(self, home, public=False, flags=(), clock_shift=0):
        self.disk = Disk(home)
        self.log = Path(home) / "log"
        self.flags = ["--network", "test", *map(str, flags)]
        if public and "--listen" not in self.flags:
            self.flags += ["--listen", "127.0.0.1:0"]
        if "--api" not in self.flags:
            self.flags += ["--api", "127.0.0.1:0"]
        self.public = public
        self.clock_shift = clock_shift
        self.process = self.api = self.address = None
        self.teller = Teller()
        self.reserved = []

    def reserve_address(self):
        """No other test gets it while this node is down, and its peers go on dialling."""
        self.reserved.append(reserve_port("127.0.0.1"))
        return f"127.0.0.1:{self.reserved[-1].getsockname()[1]}"

    async def start(self):
        serving = self.disk.folder / "api.address"
        serving.unlink(missing_ok=True)
        environment = os.environ | self.disk.environment() | {"CLOCK_SHIFT": str(self.clock_shift)}
        flags = [self.reserve_address() if flag == "127.0.0.1:0" else flag for flag in self.flags]
        with self.log.open("ab") as log:
            command = [PROGRAM, "node", "--data", self.disk.folder, *flags]
            self.process = subprocess.Popen(command, env=environment, stdout=log, stderr=log, start_new_session=True)
        await until(lambda: serving.exists() or self.process.poll() is not None, what="a node to start")
        assert self.process.poll() is None, f"the node did not start:\n{self.log.read_text()[-1000:]}"
        self.api = Api(serving.read_text())
        if self.public:
            self.address = (self.disk.folder / "listen.address").read_text().strip()
        return self

    async def restart(self, clock_shift=0):
        self.kill()
        self.clock_shift = clock_shift
        await self.start()

    def chain_token(self):
        return (self.disk.folder / "chain.token").read_text().strip()

    async def step(self, *block, **more):
        """See `Teller.step`."""
        return self.teller.step(await self.api.chain(self.chain_token()), *block, **{"time": int(time.time())} | more)

    async def take_block(self, *block, **more):
        answer = await self.api.post_step(self.chain_token(), await self.step(*block, **more), more.get("snapshot"))
        assert answer.status == 200, answer.body

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        if self.api:
            self.api.close()

    def close(self):
        self.kill()
        while self.reserved:
            self.reserved.pop().close()

    async def exit_status(self, seconds=30):
        await until(lambda: self.process.poll() is not None, seconds, "the node to exit")
        return self.process.returncode

    async def ready(self):
        async def is_ready():
            return (await self.api.status())["ready"]

        await until(is_ready, what="the node to be ready")

    async def state(self, tx):
        return (await self.api.transaction(tx)).json.get("state")

    async def reaches(self, tx, state, seconds=10):
        async def is_there():
            return await self.state(tx) == state

        await until(is_there, seconds, f"a payment to be {state}")

    async def holds(self, ids, seconds=10):
        ids = set(ids)

        async def has_all():
            return ids <= set(await self.api.ids())

        await until(has_all, seconds, f"{len(ids)} transactions to reach a pool")
