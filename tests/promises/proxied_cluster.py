"""A run in which each home node pays through a SOCKS5 proxy of its own, Debian's microsocks, which crashes and freezes.

The seeds, and so the recipients, are the honest public nodes and one hostile node.
"""

import asyncio
import contextlib
import signal
import subprocess
import time

from .cluster import Cluster
from .node import reserve_port, until
from .record import Fault


class SendProxy:
    def __init__(self):
        self._reserved = reserve_port("127.0.0.1")
        self.port, self.process = self._reserved.getsockname()[1], None

    async def start(self):
        command = ["microsocks", "-i", "127.0.0.1", "-p", str(self.port)]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        await until(self._answers, what="a send proxy to start")

    async def _answers(self):
        with contextlib.suppress(OSError):
            (await asyncio.open_connection("127.0.0.1", self.port))[1].close()
            return True

    def kill(self):
        self.process.kill()
        self.process.wait()

    def close(self):
        self.kill()
        self._reserved.close()


class ProxiedCluster(Cluster):
    def __init__(self, plan, folder):
        super().__init__(plan, folder)
        self.record.proxied = plan.home
        self.proxies = {}

    async def run(self):
        try:
            await super().run()
        finally:
            for proxy in self.proxies.values():
                proxy.close()

    async def _own_flags(self, name):
        if name not in self.record.proxied:
            return []
        proxy = self.proxies[name] = SendProxy()
        await proxy.start()
        flags = ["--send-proxy", f"127.0.0.1:{proxy.port}", "--seed-node", await self.attacker.receive_for(name)]
        for seed in self.plan.public:
            flags += ["--seed-node", f"127.0.0.1:{self.network.ports[name, seed]}"]
        return flags

    async def _offer(self, load):
        await asyncio.gather(super()._offer(load), *map(self._stop_proxy, self.plan.proxy_faults))

    async def _stop_proxy(self, planned):
        await asyncio.sleep(self.origin + planned.start - time.time())
        proxy, start = self.proxies[planned.nodes[0]], time.time()
        if planned.kind == "pause":
            proxy.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(planned.end - planned.start)
            proxy.process.send_signal(signal.SIGCONT)
        else:
            proxy.kill()
            await asyncio.sleep(planned.end - planned.start)
            await proxy.start()
        self.record.proxy_faults.append(Fault(planned.kind, planned.nodes, start, time.time()))

    def summary(self):
        lines = [f"{f.start - self.origin:6.2f} to {f.end - self.origin:6.2f} s  {f.kind}: the proxy of {f.nodes[0]}"
                 for f in sorted(self.record.proxy_faults, key=lambda fault: fault.start)]
        proxied = sum(one.node in self.record.proxied for one in self.record.acknowledged())
        counts = f"{proxied} acknowledged by nodes with a proxy, {self.attacker.brought} brought to hostile recipients"
        return "\n".join([*lines, super().summary(), counts])
