"""Which peer a node's own payments leave by, whether it is given its peers or discovers them."""

import pytest

from . import wire
from .node import until
from .source_probe import ProbedNetwork
from .wallet import id_of

both_ways = pytest.mark.parametrize("flag", ["--connect", "--seed-node"])


class Sender:
    """A home node among six public peers that keep what they are sent."""

    @classmethod
    async def start(cls, bench, flag, trusted=None):
        self = cls()
        self.bench, self.spread = bench, []
        self.listeners = [await bench.listener(discoverable=flag == "--seed-node") for _ in range(6)]
        flags = [word for listener in self.listeners for word in (flag, listener.address)]
        if trusted:
            self.listeners.append(trusted)
            flags += ["--first-hop", trusted.address]
        self.node = await bench.node(*flags)
        await self.linked()
        return self

    async def linked(self):
        await until(lambda: all(one.peers and one.peers[-1].heard and not one.peers[-1].dropped for one in self.listeners))
        await until(lambda: any(one.peers[-1].messages(wire.SUBSCRIBE) for one in self.listeners))

    def hops(self, raw):
        return [listener for listener in self.listeners if id_of(raw) in listener.stems()]

    async def first_hop_of(self, raw):
        """Pays, and then has the payment come back as if it had spread."""
        await self.bench.pay(self.node, raw)
        (hop,) = await until(lambda: self.hops(raw), 10)
        await self.linked()
        self.spread.append(raw)
        for listener in self.listeners:
            listener.peers[-1].offer(self.spread)  # A power loss may have undone the return of the earlier ones.
        await self.node.holds([id_of(raw)])
        return hop

    async def swallowed(self, raw):
        """Pays, and returns the hops that were tried before the node fluffed the payment itself."""
        await self.node.holds(await self.bench.pay(self.node, raw))
        return self.hops(raw)

    async def lose_power(self):
        self.node.kill()
        self.node.disk.lose_power()
        await self.node.start()


@both_ways
async def test_own_payments_leave_by_one_hop_kept_across_restarts_and_redials_then_by_a_second(bench, wallet, flag):
    sender = await Sender.start(bench, flag)
    first = await sender.first_hop_of(wallet.pay())
    for _ in range(3):
        await sender.lose_power()
        assert await sender.first_hop_of(wallet.pay()) is first
    await sender.linked()
    first.peers[-1].close()
    await until(lambda: first.peers[-1].dropped)
    await sender.linked()
    assert await sender.first_hop_of(wallet.pay()) is first
    hops = await sender.swallowed(wallet.pay())
    assert len(hops) == 2 and first in hops


@both_ways
async def test_own_payments_leave_by_a_trusted_hop_while_it_is_up_and_passes_them_on(bench, wallet, flag):
    trusted = await bench.listener()
    sender = await Sender.start(bench, flag, trusted)
    assert (await sender.node.api.status())["peers"]["outbound"] == 7
    assert await sender.first_hop_of(wallet.pay()) is trusted
    assert trusted.peers[0].messages(wire.STEM)[0][0] == 4, "it should go on as a public node's own payment would"

    hops = await sender.swallowed(wallet.pay())
    assert len(hops) == 2 and trusted in hops
    trusted.peers[0].close()
    await until(lambda: trusted.peers[1:] and trusted.peers[1].heard, what="a new link")
    assert await sender.first_hop_of(wallet.pay()) is trusted
    await sender.lose_power()
    assert await sender.first_hop_of(wallet.pay()) is trusted

    trusted.close()
    sender.listeners.remove(trusted)
    assert await sender.first_hop_of(wallet.pay()) is not trusted


async def test_a_trusted_hop_that_is_also_listed_is_dialled_once(bench, wallet):
    trusted = await bench.listener()
    home = await bench.node("--connect", trusted.address, "--first-hop", trusted.address)
    await home.ready()
    ids = await bench.pay(home, wallet.pay())
    assert await until(trusted.stems, 10) == ids and len(trusted.peers) == 1


@pytest.mark.parametrize("quiet_hops", [2, 0])
async def test_a_peer_that_delays_a_payments_return_cannot_name_a_sender_whose_first_hop_is_honest(bench, quiet_hops):
    network, judged = await ProbedNetwork(bench, quiet_hops).start(), []
    for _ in range(4):
        trials = await network.trials(homes=6, publics=3, payments=2)
        judged += [trial for trial in trials if not trial.first_hop_is_prober and not trial.stalled]
        assert [trial for trial in judged if trial.named] == []
        if len(judged) >= 10:
            return
    assert network.stalled_at, "the prober was nearly always the first hop"
    pytest.skip(f"this machine stalled the test's own links in all but {len(judged)} trials")
