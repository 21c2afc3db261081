"""The judge of tests/soak/day.py demands what is promised after an absence and in a partition, and no more."""

import json
import runpy

import pytest

from nodes import ROOT

Judge = runpy.run_path(ROOT / "tests/soak/day_judge.py")["Judge"]
NODES = ["shop", *(f"public{number}" for number in range(6))]


@pytest.fixture
def judge(tmp_path):
    def of(*lines):
        lines = (0, "begin", None, {"nodes": NODES, "speed": 1}), *lines, (5000, "end", None, {})
        texts = (json.dumps({"at": at, "kind": kind, "node": node} | facts) + "\n" for at, kind, node, facts in lines)
        (tmp_path / "record").write_text("".join(texts))
        for node in NODES:
            (tmp_path / f"{node}.log").touch()
        return Judge(tmp_path, 0)

    return of


def fault(what, nodes, start, end):
    return [(at, kind, None, {"what": what, "nodes": nodes}) for at, kind in ((start, "fault"), (end, "mended"))]


def payment(name, holders):
    facts = {"id": name, "spend": "payer/0", "status": 202, "sent": 100, "expiry": 3000}
    return [(100, "pay", holders[0], facts), *((101, "pool", node, {"entries": [(1, name, 101)]}) for node in holders)]


def post(at, catching_up=False):
    return at, "post", "shop", {"status": 200, "height": 1, "catching_up": catching_up}


@pytest.mark.parametrize("settled, came, is_late", [(110, 1220, False), (110, 1240, True), (1100, 1220, True)])
def test_what_was_settled_in_an_absence_is_due_from_its_block_and_the_rest_at_once(judge, settled, came, is_late):
    block = settled, "block", None, {"height": 1, "ids": ["sale"]}
    delivery = came, "pool", "shop", {"entries": [(1, "sale", came)]}
    it = judge(*fault("kill", ["shop"], 50, 1000), *payment("sale", NODES[1:]), block, post(1200), delivery)
    it.check_reach()
    assert list(it.breaches) == ["R6, R10 late"] * is_late


@pytest.mark.parametrize("holders, at, is_true", [(NODES[2:], 500, True), (NODES[2:], 1100, False),
                                                  (NODES[3:], 1100, False), (NODES[:2], 500, False)])
def test_a_sale_is_not_safe_if_most_nodes_on_the_shops_side_hold_a_rival(judge, holders, at, is_true):
    it = judge(*fault("cut", NODES[:2], 50, 1000), *payment("sale", ["shop"]), *payment("rival", holders))
    assert it.is_true("shop", {"type": "safe"}, it.payments["sale"], at) == is_true


@pytest.mark.parametrize("catching_up", [False, True])
def test_a_node_must_be_watching_unless_its_chain_is_catching_up(judge, catching_up):
    it = judge(post(10, catching_up), (200, "status", "shop", {"watching": False}))
    it.check_health()
    assert bool(it.breaches) != catching_up
