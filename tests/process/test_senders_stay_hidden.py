"""With honest hops up, a real home node launches no payment and gives none to a third hop, whatever befalls it.

Each story runs by itself. With LARKSPUR_STORIES=100, one node also lives through that many, in a random order.
"""

import os
import random
import time

import pytest
from nodes import OCTETS, wait_for
from payments import Wallet
from raw_peer import plant
from wiretap import Line, Tap

CHAIN = ["--ledger", "chain", "--block-timeout", 600]
PLENTY = 10**12
PAST_THE_DEADLINE = 8.5  # seconds; a sender's waits end after 8 at most
BEFORE_THE_LAST_RESORT = 1.5  # a valid payment that both hops refuse goes to a third after 4
NO_LONGER_FRESH = 2.5  # a new link is offered the last two seconds' payments


class World:
    def __init__(self, network):
        self.publics = []
        for _ in range(4):
            self.publics.append(network.public(*self.publics, flags=CHAIN))
        self.line, self.quiet_line = Line(), Line()
        self.blocks, self.made, self.sent = [], 0, []
        self.peers = [Tap(self.publics[number % 4], self.line) for number in range(6)]
        self.hops = [Tap(node, self.quiet_line) for node in self.publics[2:]]
        quiet = [word for hop in self.hops for word in ("--quiet-hop", hop.listen)]
        self.home = network.home(*self.peers, flags=CHAIN + quiet)
        self.nodes = [*self.publics, self.home]
        self.post(self.block())

    def block(self, accounts=(), confirmed=()):
        self.made += 1
        self.blocks.append({"height": len(self.blocks) + 1, "hash": f"{self.made:064x}", "time": int(time.time()),
                            "parent": self.blocks[-1]["hash"] if self.blocks else "0" * 64,
                            "accounts": list(accounts), "confirmed": list(confirmed)})
        return self.blocks[-1]

    def post(self, block, nodes=None):
        for node in nodes or self.nodes:
            node.take_block(**block)
        return block

    def wallet(self):
        wallet = Wallet()
        self.post(self.block([wallet.account(PLENTY)]))
        self.settle()
        return wallet

    def settle(self):
        def linked():
            links = self.home.get("/v1/peers")
            return (len(links["peers"]), len(links["quiet_links"])) == (6, 2)

        wait_for(linked, "the home node's links")
        for node in self.nodes:
            node.wait_ready()

    def pay(self, payment, query=""):
        target = "/v1/transactions" + query
        wait_for(lambda: self.home.request("POST", target, payment, OCTETS).status == 202, "an acknowledgement")
        self.sent.append(payment)
        return payment

    def wait_out(self, payment):
        for node in self.publics:
            wait_for(lambda node=node: node.state(payment) == "seen", "the payment to get out")

    def wait_state(self, payment, state="seen"):
        wait_for(lambda: self.home.state(payment) == state, f"the payment to be {state}")

    def counts(self):
        return {"launches": sum(any(tap.launched(each) for tap in self.peers) for each in self.sent),
                "third hops": sum(any(tap.stemmed(each) for tap in self.peers) for each in self.sent)}


def a_bump_beside_a_late_block(world):
    wallet = world.wallet()
    world.wait_state(original := world.pay(wallet.pay()))
    block = world.post(world.block([wallet.account(PLENTY, 1)], [original]), world.publics)
    bump = world.pay(wallet.pay(nonce=0, fee=900), "?replace=true")
    time.sleep(PAST_THE_DEADLINE)
    world.post(block, [world.home])
    world.wait_state(bump, "replaced")


def a_repeat_after_a_start(world):
    wallet = world.wallet()
    world.home.stop()
    world.wait_out(payment := plant(world.publics[0], [wallet.pay()])[0])
    block = world.post(world.block([wallet.account(PLENTY, 1)], [payment]), world.publics)
    time.sleep(NO_LONGER_FRESH)
    world.home.start()
    world.settle()
    world.pay(payment)
    time.sleep(PAST_THE_DEADLINE)
    world.post(block, [world.home])
    world.wait_state(payment, "confirmed")


def a_crash_just_after_paying(world):
    wallet = world.wallet()
    world.wait_out(payment := world.pay(wallet.pay()))
    world.home.kill()
    block = world.post(world.block([wallet.account(PLENTY, 1)], [payment]), world.publics)
    time.sleep(NO_LONGER_FRESH)
    world.home.start()
    time.sleep(PAST_THE_DEADLINE)
    world.post(block, [world.home])
    world.wait_state(payment, "confirmed")


def a_repeat_in_a_catch_up(world):
    backlog = world.wallet().pay_many(400)
    world.home.stop()
    plant(world.publics[0], backlog)
    for node in world.publics:
        node.wait_holds(backlog)
    time.sleep(NO_LONGER_FRESH)
    world.line.backlogs.clear()
    world.home.start()
    world.pay(backlog[0])
    time.sleep(PAST_THE_DEADLINE)
    world.line.mend()
    world.wait_state(backlog[0])


def funds_that_the_others_hear_of_late(world):
    world.settle()
    wallet = Wallet()
    block = world.post(world.block([wallet.account(PLENTY)]), [world.home])
    payment = world.pay(wallet.pay())
    time.sleep(BEFORE_THE_LAST_RESORT)
    world.post(block, world.publics)
    world.wait_state(payment)


def a_fork_that_the_others_hear_of_late(world):
    wallet = world.wallet()
    world.post(world.block([wallet.account(0, 1)]))
    world.blocks.pop()
    branch = [world.post(world.block(), [world.home]) for _ in range(2)]
    payment = world.pay(wallet.pay())
    time.sleep(BEFORE_THE_LAST_RESORT)
    for block in branch:
        world.post(block, world.publics)
    world.wait_state(payment)


def a_pause_just_after_paying(world):
    payment = world.pay(world.wallet().pay())
    world.home.pause()
    time.sleep(4)
    world.home.resume()
    world.wait_state(payment)


def a_download_that_stands_still(world):
    wallet = world.wallet()
    world.line.downloads.clear()
    payment = world.pay(wallet.pay())
    time.sleep(3)
    world.line.mend()
    world.wait_state(payment)


def four_seconds_without_a_line(world):
    wallet = world.wallet()
    for line in world.line, world.quiet_line:
        line.uploads.clear()
        line.downloads.clear()
    payment = world.pay(wallet.pay())
    time.sleep(4.2)
    world.line.mend()
    time.sleep(0.5)  # each connection waits for its own retransmission
    world.quiet_line.mend()
    world.wait_state(payment)


def a_line_that_returns_for_moments(world):
    wallet = world.wallet()
    for line in world.line, world.quiet_line:
        line.uploads.clear()
        line.downloads.clear()
    payment = world.pay(wallet.pay())
    for _ in range(3):
        time.sleep(3.6)
        world.line.mend()
        time.sleep(0.2)
        world.line.uploads.clear()
        world.line.downloads.clear()
    time.sleep(3.6)
    world.quiet_line.mend()
    world.line.mend()
    world.wait_state(payment)


STORIES = [a_bump_beside_a_late_block, a_repeat_after_a_start, a_crash_just_after_paying, a_repeat_in_a_catch_up,
           funds_that_the_others_hear_of_late, a_fork_that_the_others_hear_of_late, a_pause_just_after_paying,
           a_download_that_stands_still, four_seconds_without_a_line, a_line_that_returns_for_moments]
LIVES = {story.__name__: [story] for story in STORIES}
if "LARKSPUR_STORIES" in os.environ:
    LIVES["a_long_life"] = random.choices(STORIES, k=int(os.environ["LARKSPUR_STORIES"]))


@pytest.fixture
def world(network):
    made = World(network)
    yield made
    made.line.mend()
    made.quiet_line.mend()
    for tap in made.peers + made.hops:
        tap.close()


@pytest.mark.parametrize("life", LIVES)
def test_a_sender_launches_nothing_and_uses_no_third_hop_through(world, life):
    for story in LIVES[life]:
        print(story.__name__)
        story(world)
        # Hops that were blamed would be passed over now.
        world.wait_state(world.pay(world.wallet().pay()))
        assert world.counts() == {"launches": 0, "third hops": 0}
        assert any(hop.stemmed(world.sent[-1]) for hop in world.hops), "the taps must see what leaves"
