"""The `Feeder` of both clients, installed as a user would install them, between a model chain and real nodes.

`FEEDER_SEEDS=1..50` plays more of the random stories.
"""

import os
import random
import shutil
import sys
import time

import pytest

from forking_chain import ForkingChain
from nodes import makers_of, wait_for
from payments import tx_id
from test_clients import DRIVERS, Call
from test_clients import installed  # noqa: F401, a fixture
from test_events import SHOP, following
from test_step_rules import CHAIN, PROMPTS, events, gaps, story

FIRST_SEED, LAST_SEED = map(int, os.environ.get("FEEDER_SEEDS", "1..2").split(".."))


class Feeders:
    def __init__(self, command, env, chain):
        self.command, self.env, self.chain, self.calls = command, env, chain, []

    def start(self, node, call="run", api=None, **given):
        arguments = [api or node.api, node.data, self.chain.publish().file, call]
        self.calls.append(Call([*self.command, *arguments], self.env, given))
        return self.calls[-1]

    def feed(self, node, **given):
        assert "error" not in (said := self.start(node, "feed", **given).result()), said
        self.chain.assert_is_at(node)


@pytest.fixture
def chain(tmp_path):
    return ForkingChain(tmp_path / "chain.json")


@pytest.fixture(params=["python", "typescript"])
def feeders(request, installed, chain):  # noqa: F811
    commands = {"python": [sys.executable, DRIVERS / "feed.py"], "typescript": ["node", installed / "app/feed.mjs"]}
    made = Feeders(commands[request.param], os.environ | {"PYTHONPATH": str(installed / "site")}, chain)
    yield made
    for call in made.calls:
        call.process.kill()
        call.process.wait()


@pytest.fixture
def node(network, feeders):
    """It follows the shop, and has been fed the first block."""
    node = network.public(flags=CHAIN)
    following(node)
    feeders.feed(node)
    return node


def sell(chain, count=1, **more):
    sales = []
    for _ in range(count):
        chain.add([sale := chain.pay(chain.wallets[0], SHOP)], **more)
        sales.append(sale)
    return sales


class RandomStory:
    def __init__(self, seed, chain, node, feeders):
        self.draw, self.chain, self.node, self.feeders = random.Random(seed), chain, node, feeders
        self.feeder, self.backup, self.signed = feeders.start(node), node.data.with_suffix(".backup"), set()
        chain.keeps_states = seed % 2 == 0

    def grow(self):
        for _ in range(self.draw.choice([1, 1, 2, 8])):
            payers = self.draw.sample(self.chain.wallets, self.draw.randrange(4))
            payments = [self.chain.pay(it, self.draw.choice([SHOP, self.draw.randbytes(32)]),
                                       amount=self.draw.randint(1, 10**6)) for it in payers]
            paid = self.draw.choice([3, 3, 3, 1])
            self.chain.add(payments[:paid], payments[paid:])
            self.signed.update(payments)
        self.chain.final = max(self.chain.final, len(self.chain.blocks) - self.draw.randint(5, 30))

    def fork(self):
        self.chain.drop(self.draw.randint(0, len(self.chain.blocks) - max(1, self.chain.final)))
        if self.draw.random() < 0.8:
            self.grow()

    def restart_the_feeder(self):
        self.feeder.process.kill()
        self.feeder = self.feeders.start(self.node)

    def kill(self):
        self.node.kill()
        self.grow()
        self.chain.publish()
        fate = self.draw.choice(["kept", "copied", "wiped", "restored"])
        if fate == "copied":
            shutil.rmtree(self.backup, ignore_errors=True)
            shutil.copytree(self.node.data, self.backup)
        elif fate != "kept":
            shutil.rmtree(self.node.data)
            if fate == "restored" and self.backup.exists():
                shutil.copytree(self.backup, self.node.data)
        is_whole = fate in ("kept", "copied")
        self.node.restart()
        self.follows &= is_whole

    def check(self):
        wait_for(lambda: self.node.chain()["hash"] == self.chain.blocks[-1]["hash"]
                 and self.node.status()["chain"]["current"], "the node to be fed")
        self.chain.assert_is_at(self.node)
        heights = {body: block["height"] for block in self.chain.blocks for body in block["transactions"]}
        for raw in self.signed:
            said = self.node.request("GET", f"/v1/transactions/{tx_id(raw)}").body
            assert (said.get("state") == "confirmed" and said["height"]) == heights.get(raw.hex(), False), said
        if self.follows:
            last = {it.get("id"): it["type"] for it in events(self.node) if it["type"] not in (*PROMPTS, "conflict")}
            sales = {tx_id(raw) for raw in self.signed if raw[37:69] == SHOP and raw.hex() in heights}
            assert {sale for sale, word in last.items() if word == "confirmed"} == sales and not gaps(self.node)

    def play(self):
        self.follows = True  # the shop, since before the first block
        for _ in range(40):
            self.draw.choice([self.grow] * 4 + [self.fork] * 4 + [self.kill, self.restart_the_feeder])()
            self.chain.publish()
            time.sleep(self.draw.choice([0, 0.05, 0.1, 0.15]))
            if self.draw.random() < 0.25:
                self.check()
        self.check()


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_a_node_ends_equal_to_a_forking_chain_through_kills_wipes_and_restores(node, feeders, chain, seed):
    RandomStory(seed, chain, node, feeders).play()
    errors = [line["error"] for call in feeders.calls for line in call.having("error")]
    assert [error for error in errors if "chain.token" not in error] == []


def test_heartbeats_keep_a_node_watching_and_bring_it_back_after_a_restart(network, feeders):
    node = network.home(network.public(), flags=["--ledger", "chain", "--block-timeout", 8])
    feeders.start(node)
    wait_for(lambda: node.status()["watching"], "it to watch")
    with pytest.raises(AssertionError, match="waited"):
        wait_for(lambda: not node.status()["chain"]["current"], "the timeout", 10)
    node.kill()
    wait_for(lambda node=node.restart(): node.status()["watching"], "it to watch again")


def test_a_chain_that_is_catching_up_says_so_and_drops_none_of_the_blocks_that_it_lacks(node, feeders, chain):
    [sale], chain.newest = sell(chain), False
    feeders.feed(node)
    assert not node.status()["chain"]["current"]
    chain.drop(1)
    assert feeders.start(node, "feed").result()["height"] == 2
    chain.newest = True
    feeders.feed(node)
    assert story(node, sale) == ["seen", "confirmed", "unsettled"] and node.status()["chain"]["current"]


def test_a_new_node_gets_the_blocks_of_the_last_80_minutes(network, feeders, chain):
    now = int(time.time())
    chain.blocks[0]["time"] = now - 10**5
    sales = [sell(chain, time=now - 60 * minutes)[0] for minutes in (200, 90, 79, 0)]
    feeders.feed(node := network.public(flags=CHAIN))
    assert [block["height"] for block in node.chain()["recent"] if block["height"]] == [4, 5]
    assert list(map(node.state, sales)) == [None, None, "confirmed", "confirmed"]


def test_blocks_that_the_chain_has_pruned_are_one_gap_and_what_was_final_stays_confirmed(node, feeders, chain):
    [early], chain.final = sell(chain), 2
    feeders.feed(node)
    _, late = sell(chain, 2)
    chain.pruned = 3
    feeders.feed(node)
    assert (story(node, early), story(node, late)) == (["seen", "confirmed"],) * 2
    assert gaps(node) == ["skipped-blocks"]


@pytest.mark.parametrize("depth, final", [(3, 3), (1100, 0)], ids=["final", "deeper than recent"])
def test_a_fork_that_no_step_can_make_takes_a_snapshot(node, feeders, chain, depth, final):
    chain.keeps_states = False
    kept, dropped = sell(chain, 2)
    for _ in range(depth - 1):
        chain.add()
    chain.final = final
    feeders.feed(node)
    chain.drop(depth).add().final = 0
    feeders.feed(node)
    assert (node.state(kept), story(node, kept)[-1]) == ("confirmed",) * 2 and story(node, dropped)[-1] == "unsettled"


@pytest.mark.parametrize("keeps_states", [True, False])
def test_an_absence_of_over_256_mib_is_made_up_without_a_gap(network, feeders, chain, keeps_states):
    node, chain.keeps_states = network.public(), keeps_states
    following(node)
    feeders.feed(node)
    sales = []
    for _ in range(18):
        sales.append(chain.pay(chain.wallets[1], SHOP))
        chain.add([chain.pay(chain.wallets[0], size=1024), sales[-1]], bulk=7500)
    feeders.feed(node)
    assert ([story(node, sale) for sale in sales], gaps(node)) == ([["seen", "confirmed"]] * 18, [])
    assert (node.post_step(node.step(19, hash="b" * 64)).body.get("code") == "needs-snapshot") != keeps_states


def test_a_proxy_that_takes_only_small_requests_gets_smaller_steps(node, feeders, chain, nginx):
    proxy = nginx(f"client_max_body_size 8k; location / {{ proxy_pass http://{node.api}; }}")
    sales = sell(chain, 40)
    feeders.feed(node, api=proxy)
    assert set(map(node.state, sales)) == {"confirmed"}


def test_a_snapshot_is_streamed_and_is_sent_again_if_the_node_dies_meanwhile(network, feeders, chain):
    def peak_mib():
        with open(f"/proc/{feeder.process.pid}/status") as status:
            return int(status.read().split("VmHWM:")[1].split()[0]) / 1024

    def bytes_written():
        with open(f"/proc/{node.process.pid}/io") as counts:
            return int(counts.read().split("wchar:")[1].split()[0])

    node, chain.fillers = network.public(flags=CHAIN), 3_000_000  # 310 MB
    feeder = feeders.start(node)
    wait_for(lambda: node.cpu_seconds() > 0.3 or bytes_written() > 10**6, "the snapshot to begin")
    node.kill()
    node.restart()
    wait_for(lambda: node.status()["chain"]["current"], "the snapshot", 300)
    assert node.get(f"/v1/accounts/{chain.fillers - 1:064x}")["balance"] == chain.fillers - 1
    assert peak_mib() < 250
    chain.assert_is_at(node)


def test_the_chains_own_failure_is_raised_as_it_is_and_a_running_feeder_outlasts_it(network, feeders, chain):
    node, chain.fillers, chain.breaks = network.public(flags=CHAIN), 10_000, True
    call = feeders.start(node, "feed")
    assert call.result() == {"error": "the chain's database went away"} and not call.having("retry")
    running = feeders.start(node)
    wait_for(lambda: running.having("error"), "the failure")
    assert node.chain()["height"] == 0
    chain.breaks = False
    chain.publish()
    wait_for(lambda: node.chain()["height"], "the snapshot")


def test_a_block_that_leaves_out_its_payer_and_a_node_that_stays_away_give_clear_errors(node, feeders, chain):
    sell(chain, changed=[])
    assert "bad-request" in feeders.start(node, "feed").result()["error"] and node.chain()["height"] == 1
    node.stop()
    assert "gave up on the node" in feeders.start(node, "feed", timeout=2).result()["error"]


def test_a_draft_is_made_on_the_chains_newest_block(network, feeders, chain):
    hub = network.public(flags=CHAIN)
    maker = network.home(hub, flags=[*CHAIN, "--make-blocks", 100_000]).wait_ready()
    chain.add(makers=makers_of(maker))
    for each in hub, maker:
        feeders.feed(each)
    paid, waiting = payments = hub.accept([chain.pay(wallet) for wallet in chain.wallets[:2]])
    maker.wait_holds(payments)
    chain.add([paid], makers=makers_of(maker))
    draft = feeders.start(maker, "draft", parent=chain.blocks[-1]["hash"], time=int(time.time()), max_bytes=100_000)
    assert [entry["hex"] for entry in draft.result()["entries"]] == [waiting.hex()] and draft.result()["complete"]
