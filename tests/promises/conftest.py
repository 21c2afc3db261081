"""Runs `async def` tests, and gives each a bench of nodes and peers that is cleared away afterwards."""

import asyncio
import inspect
from pathlib import Path

import pytest

from .disk import scratch_folder
from .node import Node, until
from .peer import Listener, Peer
from .wallet import Wallet, id_of


class Bench:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.nodes, self.peers = [], []

    async def node(self, *flags, public=False):
        self.nodes.append(Node(self.folder / str(len(self.nodes)), public, flags))
        return await self.nodes[-1].start()

    async def pair(self, *flags):
        """A public node, and a home node that is connected to it."""
        hub = await self.node(*flags, public=True)
        home = await self.node("--connect", hub.address, *flags)
        await home.ready()
        return hub, home

    async def peer(self, node, **options):
        self.peers.append(await Peer.dial(node.address, **options))
        await until(lambda: self.peers[-1].heard, what="a hello")
        return self.peers[-1]

    async def listener(self, **options):
        self.peers.append(await Listener(**options).start())
        return self.peers[-1]

    @staticmethod
    async def pay(node, *payments):
        """Submits each in turn, and returns their ids."""
        for raw in payments:
            answer = await node.api.submit(raw)
            assert (answer.status, answer.json) == (202, {"id": id_of(raw)})
        return [id_of(raw) for raw in payments]

    def clear(self):
        for peer in self.peers:
            peer.close()
        for node in self.nodes:
            node.close()


@pytest.fixture
def bench():
    with scratch_folder() as folder:
        yield Bench(folder)


@pytest.fixture
def wallet(request):
    return Wallet(request.node.name)


def pytest_pyfunc_call(pyfuncitem):
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    arguments = {name: pyfuncitem.funcargs[name] for name in inspect.signature(pyfuncitem.obj).parameters}

    async def run():
        try:
            await asyncio.wait_for(pyfuncitem.obj(**arguments), 120)
        finally:
            arguments["bench"].clear()

    asyncio.run(run())
    return True
