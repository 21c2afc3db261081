"""The example processor, and its twin on the TypeScript client, under the faults of failover.py.

FAILOVER_SEEDS=1..200 plays other seeds. To try another commit, give its tree as FAILOVER_TREE, with LARKSPUR_BUILD.
"""

import os
import runpy
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from embedding import made_once, run
from failover import DEPTH, Episode, Failover
from nodes import ROOT, GuardedNode, wait_for
from test_clients import DRIVERS, NPM_QUIETLY

TREE = Path(os.environ.get("FAILOVER_TREE", ROOT))
FIRST_SEED, LAST_SEED = map(int, os.environ.get("FAILOVER_SEEDS", "1..2").split(".."))


def build_typescript(folder):
    shutil.copytree(TREE / "clients/typescript", folder, ignore=shutil.ignore_patterns("node_modules", "dist"))
    run("npm", "ci", "--ignore-scripts", *NPM_QUIETLY, cwd=folder)
    run(folder / "node_modules/.bin/tsc", cwd=folder)
    shutil.copy(DRIVERS / "processor.mjs", folder)


@pytest.fixture(params=["python", "typescript"])
def failover(request, network, tmp_path_factory):
    command = [sys.executable, "-B", TREE / "examples/processor.py"]
    if request.param == "typescript":
        command = ["node", made_once(tmp_path_factory, "failover", build_typescript) / "processor.mjs"]
    with Failover(network, command) as made:
        yield made.begin()


def episodes(**named):
    return pytest.mark.parametrize("episode", named.values(), ids=named)


@episodes(
    its_undoing_waits_for_the_disk=Episode(reader="paused", at_fork="hung"),
    the_spare_lacks_the_fork=Episode(victim=1, reader="stopped", at_fork="stale"),
    the_spare_is_not_watching=Episode(victim=1, reader="stopped", at_fork="stale", at_return="killed"),
    the_spare_never_had_it=Episode(reader="stopped", spare_misses_fork=True, backlog=True, at_return="closes"),
)
def test_nothing_ships_on_a_confirmation_that_a_fork_has_undone(failover, episode):
    failover.play(episode)


@episodes(
    its_key_came_late=Episode(at_order="closed", reader="stopped", expired=True, at_return="alone"),
    its_key_was_lost=Episode(reader="paused", folder="restored", expired=True, at_return="alone"),
    its_events_wait_for_the_disk=Episode(at_fork="hung", buried=True),
    its_chain_repeats_its_last_block=Episode(afterwards="stuck"),
    it_is_cut_off_and_the_spare_lags=Episode(afterwards="cut off"),
    it_has_another_token=Episode(at_order="refusing", reader="stopped", at_return="refusing"),
)
def test_a_sale_that_one_node_cannot_tell_of_ships_from_the_other(failover, episode):
    failover.play(episode)


def test_orders_do_not_queue_behind_a_frozen_spare(failover):
    failover.sites[1].suffer("frozen")
    with ThreadPoolExecutor(20) as tills:  # at one timeout each, the last would wait for over a minute
        assert len(set(tills.map(failover.processor.order, range(20)))) == 20


def test_a_spare_that_lags_keeps_a_shipped_orders_key_until_it_has_seen_the_sale(failover):
    (first, spare), wallet = failover.sites, failover.funded_wallet()
    key = failover.processor.order("tea")
    flags, spare.gets_blocks = spare.node.flags, False
    with spare.gate.holding():  # so that no request fails
        spare.node.stop()
        spare.node.flags = flags[2:]  # with no peer
        spare.node.restart()
    failover.confirm(wallet, *failover.spread([failover.sign(wallet, key)]))
    wait_for(lambda: failover.processor.times_said("tea: SHIPPED"), "the order to ship")
    failover.wait_read(first)
    spare.node.stop()
    spare.node.flags = flags
    spare.heal()
    wait_for(lambda: spare.node.get("/v1/watches/orders/events")["events"][-1]["type"] == "confirmed", "the sale")


def test_a_height_that_no_node_has_any_more_stops_the_shipping_only_while_they_may_be_on_a_lost_branch(failover):
    (first, spare), wallet = failover.sites, failover.funded_wallet()
    first.gets_blocks = False
    with first.posting:  # a step that is still on its way would drop the high block again
        first.node.take_block(10**5, snapshot=True, hash="7" * 64, parent="0" * 64)
    failover.send_reader_to(first, spare)
    first.gets_blocks = True
    first.lose_folder(restores=False)
    failover.confirm(wallet, *failover.spread([failover.sign(wallet, failover.processor.order("tea"))]))
    for _ in range(2 * DEPTH):  # which the nodes get as a replay, and may end on a lost branch
        failover.chain.add()
    time.sleep(75)  # so far, nodes and chain might all have come from a backup
    assert not failover.processor.times_said("tea: SHIPPED")
    for _ in range(DEPTH // 2):  # and these might be the rest of a lost branch
        failover.chain.add()
        failover.settle()
    time.sleep(3)
    assert not failover.processor.times_said("tea: SHIPPED")

    def ships_after_a_block():
        failover.chain.add()
        time.sleep(1)
        return failover.processor.times_said("tea: SHIPPED")

    wait_for(ships_after_a_block, "the order to ship", 150)


def test_the_processor_refuses_another_price_for_an_order(tmp_path):
    example = runpy.run_path(TREE / "examples/processor.py")
    processor = example["Processor"](["127.0.0.1:1"], tmp_path / "books", print)
    processor.watch = Mock()
    with example["serve_orders"](processor, "127.0.0.1", 0) as server:
        statuses = []
        for price in 25, 250, 25:
            with closing(HTTPConnection(*server.server_address)) as till:
                till.request("POST", "/cart", f"price={price}")
                server.handle_request()
                statuses.append(till.getresponse().status)
    assert statuses == [200, 409, 200]


def test_the_processor_tells_of_a_failed_node_and_takes_the_token_that_it_makes_after_a_wipe(network, tmp_path):
    network.make_node = GuardedNode
    node, log = network.public(), tmp_path / "log"
    command = [sys.executable, "-B", TREE / "examples/processor.py", node.api, "--listen", "127.0.0.1:0"]
    with log.open("w") as file:
        processor = subprocess.Popen([*command, "--token-file", node.data / "api.token"], cwd=tmp_path, stderr=file)
    try:
        wait_for(lambda: node.request("GET", "/v1/watches/orders/events").status == 200, "the watch")
        node.kill()
        shutil.rmtree(node.data)
        wait_for(lambda: node.api in log.read_text(), "word of the failure")
        node.restart()
        wait_for(lambda: "works again" in log.read_text(), "word of the return")
        assert node.request("GET", "/v1/watches/orders/events").status == 200
    finally:
        processor.kill()
        processor.wait()


@pytest.mark.parametrize("later, ships", [
    ([], True), (["conflict", "uncovered"], True), (["gap"], True), (["confirmed", "unsettled"], True),
    (["replaced"], False), (["expired"], False), (["unknown"], False),
])
def test_the_processor_ships_on_a_pledge_at_once_and_asks_no_node(tmp_path, later, ships):
    example, said = runpy.run_path(TREE / "examples/processor.py"), []
    processor = example["Processor"](["127.0.0.1:1"], tmp_path / "books", said.append)
    page = SimpleNamespace(events=[], cursor="next", caught_up=False, starts_over=False)
    processor.watch = Mock(pages=lambda _: [page, page], node=None)
    for name, kinds in ("tea", ["seen", "pledged", *later]), ("cake", ["seen", "covered"]):
        sale = {"id": name, "payee": processor.order(name, 1), "amount": "1", "reason": "too-old"}
        page.events += [sale | {"type": kind} for kind in kinds]
    processor.run()
    assert [line for line in said if "SHIPPED" in line] == ["tea: SHIPPED for tea, which is pledged"] * ships


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_under_random_faults_each_paid_order_ships_once_and_no_other(failover, seed):
    for episode in Episode.drawn(seed, 2):
        failover.play(episode)
