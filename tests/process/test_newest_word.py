"""Both clients' `Watch`, on the same pages: an older word never overrules a newer one, even across a saved cursor."""

import json
import sys

import pytest

from embedding import made_once, run
from nodes import ROOT
from test_failover import build_typescript

PYTHON = """
import json, sys
from larkspur.watch_place import Place
text = ""
for page in json.loads(sys.argv[1]):
    place = Place(text, ["first", "spare"], 20)
    print(json.dumps(place.take(place.nodes[page["node"]], page, True)[1]))
    text = str(place)
"""
JAVASCRIPT = """
import { Place } from "./dist/watch_place.js";
let text = "";
for (const page of JSON.parse(process.argv[1])) {
  const place = new Place(text, ["first", "spare"], 20);
  console.log(place.take(place.nodes[page.node], { ...page, startsOver: page.starts_over }, true).caughtUp);
  text = String(place);
}
"""
FIRST, SPARE = 0, 1


def page(node, block, counts, **more):
    usual = {"events": [], "next_after": "c", "caught_up": True, "watching": True, "starts_over": node == SPARE}
    tip = {"height": int(block[0]), "complete_through": int(block[0]), "hash": block}
    return usual | tip | {"node": node, "counts": counts} | more


CASES = {
    "the fork is read from a node that is not watching":
        [page(FIRST, "5b", False, watching=False), page(SPARE, "3a", False), page(SPARE, "5b", True)],
    "the fork is read in a backlog":
        [page(FIRST, "2b", False, caught_up=False, events=[{"type": "replaced"}]), page(SPARE, "2a", False),
         page(SPARE, "3b", True)],
    "the node goes back to a backup":
        [page(FIRST, "5b", True), page(FIRST, "3a", False, starts_over=True), page(FIRST, "3a", False),
         page(FIRST, "5b", True)],
    "a backlog has no fork": [page(FIRST, "2a", False, caught_up=False), page(SPARE, "2a", True)],
    "the node forks to a shorter branch": [page(FIRST, "5a", True), page(FIRST, "4b", True), page(SPARE, "5a", False)],
}


@pytest.mark.parametrize("pages", CASES.values(), ids=CASES)
def test_a_page_is_caught_up_only_if_it_is_behind_none_that_was_read(pages, tmp_path_factory):
    pages = [page(FIRST, "2a", True, starts_over=True), *pages]
    built = made_once(tmp_path_factory, "failover", build_typescript)
    for command, folder in (([sys.executable, "-Bc", PYTHON], ROOT / "clients/python"),
                            (["node", "--input-type=module", "-e", JAVASCRIPT], built)):
        said = run(*command, json.dumps(pages), cwd=folder).split()
        assert list(map(json.loads, said)) == [each["counts"] for each in pages], command[0]
