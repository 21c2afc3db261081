"""Strangers with 5,000 addresses try to keep a restarted home node out of three public nodes.

They dial urgently from each address in turn. So they come to hold the best ranks, and take each token as it comes.
An honest newcomer can still get in by luck.

Promise 2: within 30 s of a restart every connected honest node holds everything, whatever strangers send.
Control: the same strangers, but they stop dialling once the slots are full.
"""

import asyncio
import itertools
import time
from contextlib import suppress

import strangers
from strangers import wire

PUBLIC, ADDRESSES = 3, 5000


class Strangers:
    def __init__(self, node):
        self.node, self.held, self.dials, self.insist = node, set(), 0, False

    async def hold(self, link):
        try:
            strangers.hello(link)
            strangers.send(link, wire.SUBSCRIBE, 0, 0)
            while True:
                await link.receive()
                strangers.send(link, wire.KEEP_ALIVE)
        except strangers.BROKEN:
            pass
        finally:
            link.writer.close()
            self.held.discard(asyncio.current_task())

    async def run(self):
        for index in itertools.cycle(range(ADDRESSES)):
            with suppress(*strangers.BROKEN):
                link = await strangers.dial(self.node.listen, f"127.{1 + index // 250}.{index % 250}.9")
                strangers.send(link, wire.INTRODUCE, 2 if self.insist else 1, 0, wire.NOWHERE)
                self.dials += self.insist
                if (await link.receive())[1][0] == wire.WELCOME:
                    self.held.add(asyncio.create_task(self.hold(link)))
                    continue
                link.writer.close()
                await asyncio.sleep(0.001 if self.insist else 0.2)


def test():
    with strangers.network() as net:
        publics = [net.public(flags=["--dial-from", "127.0.0.10"])]
        for index in range(1, PUBLIC):
            publics.append(net.public(flags=["--dial-from", f"127.0.0.{10 + index}", "--seed-node", publics[0].listen]))
        home = net.home(flags=["--dial-from", "127.0.0.50", "--seed-node", publics[0].listen]).wait_ready()
        strangers.wait_for(lambda: home.status()["peers"]["outbound"] == PUBLIC, "the home node to find everybody")
        background, crowds, wallet, took = strangers.Background(), [Strangers(node) for node in publics], strangers.Wallet(), {}
        try:
            for each in crowds:
                background.start(each.run())
            for name in "control", "attack":
                home.stop()
                time.sleep(3)
                for each in crowds if name == "attack" else ():
                    each.insist = True
                strangers.wait_for(lambda: all(each.dials >= ADDRESSES * each.insist for each in crowds), "the dials", 90)
                (payment,) = publics[1].accept([wallet.pay()])
                home.start()
                took[name] = strangers.seconds_until(lambda: home.state(payment), 40)
        finally:
            background.stop()
    assert took["control"] is not None and took["control"] <= 30, "the control failed"
    return took["attack"] is None or took["attack"] > 30, (
        f"the restarted home node was back after {'over 40' if took['attack'] is None else took['attack']} s "
        f"(control: {took['control']} s)"
    )


strangers.main(test)
