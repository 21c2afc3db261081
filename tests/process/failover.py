"""Faults at one of a processor's two nodes. Each paid order must ship once, and no other may ship.

An episode has one paid order, and one whose payment loses to a rival. The faults befall one node, the victim. The other
has the key and the paid sale, so a gap excuses nothing while that one can be reached.

The loser is confirmed only while the processor is away, and is replaced before it returns. So no timing can excuse
shipping for it. A seed fixes the episodes, but real processes never repeat their timing.
"""

import dataclasses
import random
import time
from contextlib import ExitStack, closing

from failover_stage import PATIENCE, ModelChain, Processor, Site
from nodes import wait_for
from payments import Wallet, tx_id
from raw_peer import plant

DEPTH = 20  # as the clients have it
PAGE_SIZE = 5000


def one_of(*choices):
    return dataclasses.field(default=choices[0], metadata={"choices": choices})


@dataclasses.dataclass
class Episode:
    """In the order in which they happen."""

    victim: int = one_of(0, 1)  # the first is read at first
    at_order: str = one_of("", "", "killed", "killed", "closed", "frozen", "hung", "slow", "refusing")
    reader: str = one_of("", "stopped", "stopped", "paused")
    folder: str = one_of("", "", "", "wiped", "restored")
    spare_misses_fork: bool = one_of(False, True)
    backlog: bool = one_of(False, False, False, True)  # of over a page, before the fork
    at_fork: str = one_of("", "", "hung", "slow", "stale")
    buried: bool = one_of(False, True)
    expired: bool = one_of(False, True)
    at_return: str = one_of("", "alone", "closes", "closes", "killed", "frozen", "refusing")
    afterwards: str = one_of("", "", "", "stuck", "cut off")  # and one more order comes

    @classmethod
    def drawn(cls, seed, count):
        dice = random.Random(seed)
        *first, last = (it.metadata["choices"] for it in dataclasses.fields(cls))
        drawn = [[dice.choice(choices) for choices in first] for _ in range(count)]
        return [cls(*each, dice.choice(last)) for each in drawn]


class Failover(ExitStack):
    def __init__(self, network, command):
        super().__init__()
        self.network, self.command, self.played = network, command, 0

    def begin(self):
        self.chain = ModelChain(self.network.folder)
        self.hub = self.enter_context(closing(Site(self.network, self.chain)))
        self.sites = [self.enter_context(closing(Site(self.network, self.chain, self.hub.node))) for _ in range(2)]
        self.processor = Processor(self.command, self.network.folder, self.sites)
        self.callback(self.processor.stop)
        self.settle()
        self.processor.come_back()
        first, spare = self.sites
        wait_for(lambda: max(first.gate.pages, spare.gate.pages) > 5, "the processor to read a node", PATIENCE)
        if spare.gate.pages:  # one slow page is enough to send it there for good
            self.send_reader_to(first, spare)
            self.wait_in_touch(spare)
        return self

    def settle(self):
        for site in self.hub, *self.sites:
            if site.node.process and site.gets_blocks and site.is_well:
                site.wait_current()

    def wait_read(self, site):
        pages = site.gate.pages
        wait_for(lambda: site.gate.pages > pages + 5, "the processor to read a node", PATIENCE)

    def send_reader_to(self, site, other):
        """A reader rightly stays at a node that is current, even if another stands higher."""
        other.suffer("closed")
        self.wait_read(site)
        other.gate.state = "open"

    def wait_in_touch(self, site):
        """The last episode's victim may still count as failed, and would then miss this one's keys."""
        for number in range(3):  # a client may send two before it counts the node as well
            key = self.processor.order(f"idle-{self.played}-{number}").hex().encode()
            wait_for(lambda: any(key in body for body in site.gate.posted), "a node to get a key", PATIENCE)

    def funded_wallet(self):
        wallet = Wallet()
        self.chain.add(accounts=[wallet.account(10**9)])
        self.settle()
        return wallet

    def sign(self, wallet, payee, amount=25, **terms):
        return wallet.pay(payee, amount, minutes=self.chain.now // 60 - int(time.time() // 60) + 7, size=163, **terms)

    def spread(self, payments):
        plant(self.hub.node, payments)
        for site in self.sites:
            if site.node.process and site.gets_blocks and site.is_well:  # or it may not know of the funds
                site.node.wait_holds(payments)
        return payments

    def confirm(self, wallet, payment, dropping=0):
        self.chain.add([payment], [wallet.account(10**6, 1)], dropping)
        self.settle()

    def play(self, episode):
        print(episode)
        self.played += 1
        victim, spare = self.sites[episode.victim], self.sites[1 - episode.victim]
        self.wait_in_touch(spare)
        if episode.folder == "restored":
            victim.back_up()
        victim.suffer(episode.at_order)
        paid_key, unpaid_key = (self.processor.order(f"{kind}-{self.played}") for kind in ("honest", "cheat"))
        if episode.reader:
            self.processor.stop() if episode.reader == "stopped" else self.processor.pause()
        victim.heal()
        if episode.reader:
            wait_for(lambda: not victim.gate.asking and not spare.gate.asking, "the last answers")
        if episode.folder:
            victim.lose_folder(restores=episode.folder == "restored")
        self.cheat(episode, victim, spare, unpaid_key)
        self.pay(episode, paid_key)
        self.bring_reader_back(episode, victim, spare)
        for site in self.sites:
            site.heal()
        self.wait_shipped()
        if episode.afterwards:
            self.pay_past(victim, spare, episode.afterwards)

    def pay_past(self, victim, spare, fault):
        """The victim's chain repeats its last block. Or it has no peer, but gets each block before the spare does."""
        self.played += 1
        self.wait_in_touch(spare)
        wallet, key, flags = self.funded_wallet(), self.processor.order(f"honest-{self.played}"), victim.node.flags
        sale, rival = (self.sign(wallet, payee, nonce=0) for payee in (key, bytes(32)))
        self.spread([sale, rival])
        behind = victim if fault == "stuck" else spare
        behind.repeats = self.chain.blocks
        self.chain.add()
        if fault == "cut off":
            victim.wait_current()
            with victim.gate.holding():
                victim.node.stop()
                victim.node.flags = flags[2:]
                victim.node.restart()
        self.chain.add([sale], [wallet.account(10**6, 1)])

        def add_block():
            time.sleep(1)
            spare.repeats = spare.repeats and self.chain.blocks[:-1]
            self.chain.add()

        wait_for(lambda: self.has_shipped() or add_block(), "the order to ship", PATIENCE)
        if fault == "cut off":
            victim.node.stop()
            victim.node.flags = flags
        for site in self.sites:
            site.heal()

    def cheat(self, episode, victim, spare, key):
        cheat, others = self.funded_wallet(), self.funded_wallet()
        spare.suffer("killed" if episode.spare_misses_fork else "")
        loser, rival = self.spread([self.sign(cheat, payee, nonce=0) for payee in (key, bytes(32))])
        if episode.reader:
            self.confirm(cheat, loser)
        self.spread([self.sign(others, key, amount=1) for _ in range(PAGE_SIZE // 2 + 1 if episode.backlog else 1)])
        if not episode.folder:  # or it may have no watch
            victim.wait_synced()
        victim.gets_blocks = episode.at_fork != "stale"
        victim.suffer(episode.at_fork if victim.gets_blocks else "")
        self.confirm(cheat, rival, dropping=1 if episode.reader else 0)
        spare.heal()

    def pay(self, episode, key):
        wallet = self.funded_wallet()
        [sale] = self.spread([self.sign(wallet, key)])
        self.confirm(wallet, sale)
        for _ in range(DEPTH + 1 if episode.buried else 0):
            self.chain.add()
        if episode.expired:
            self.chain.leap(600)
            self.settle()
            for node in (site.node for site in self.sites if site.gets_blocks and site.is_well):
                wait_for(lambda: "hex" not in node.request("GET", f"/v1/transactions/{tx_id(sale)}").body, "the expiry")
        self.settle()

    def bring_reader_back(self, episode, victim, spare):
        gaps = self.processor.times_said("GAP")
        is_stale = episode.at_fork == "stale"
        if is_stale:  # nothing shows that until the reader has heard the other node
            victim.suffer("closed")
        elif episode.at_return == "alone":
            victim.set_disk("well")
            spare.suffer("closed")
        else:
            victim.suffer(episode.at_return)
        self.processor.come_back()
        if spare.gate.state == "closed" and episode.reader:
            wait_for(lambda: self.has_shipped() or self.processor.times_said("GAP") > gaps, "a sale or a gap", PATIENCE)
        spare.heal()
        self.wait_shipped()
        if is_stale:
            if episode.at_return == "killed":  # so that it is not even `watching`
                victim.node.kill()
                victim.node.restart()
            victim.gate.state, spare.gate.state = "open", "closed"
            self.wait_read(victim)

    def has_shipped(self):
        for number in range(1, self.played + 1):
            assert not self.processor.times_said(f"cheat-{number}: SHIPPED"), "it shipped unpaid"
            assert self.processor.times_said(f"honest-{number}: SHIPPED") <= 1, "it shipped twice"
        return self.processor.times_said(f"honest-{self.played}: SHIPPED")

    def wait_shipped(self):
        wait_for(self.has_shipped, "a paid order to ship", PATIENCE)
