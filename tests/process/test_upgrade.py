"""Today's node on the folders that earlier releases left at a kill (old_folders.py)."""

import json
import lzma
import os
import shutil
import subprocess
from collections import Counter

import pytest

from nodes import MAKER, wait_for
from old_folders import (
    BALANCE,
    CHAIN,
    FIRST_FORMAT_WITH_STEPS,
    FOLDERS,
    SHOPS,
    after_a_boot,
    clock_at,
    events_of,
    events_of_watch,
    format_of,
    name_of,
    start_on_copy,
    what_a_maker_owes,
)

WAITING = "own waiting", "own waiting elsewhere", "own at the kill"
GUESSED = "left out of a snapshot"
LOOKED_UP = "state", "conflicts", "hex", "covered"


class OldFolder:
    def __init__(self, path, network, proxy):
        self.path, self.network = path, network
        self.flags = ["--send-proxy", proxy.address] if path.name.endswith("proxied") else []
        self.said = json.loads(lzma.decompress((path / "answers.json.xz").read_bytes()))
        self.env = after_a_boot(network.folder / "clock", self.said["clock"])
        self.unprovable = self.ids(GUESSED)

    def start(self, *peers):
        return start_on_copy(self.network, self.path / "data", self.env, *peers, flags=self.flags)

    def ids(self, *roles):
        return [each for role in roles for each in self.said["roles"][role]]

    def news(self, node):
        """What a shop that kept its cursors hears next, apart from cover and the end of a guess."""
        events = [
            event
            for key, old in self.said["events"].items()
            if old
            for event in events_of(node, key, old[-1]["cursor"])
        ]
        news = [(event["type"], event.get("id")) for event in events if event.get("id") not in self.unprovable]
        return Counter(each for each in news if each[0] not in ("covered", "uncovered"))

    def bodies(self, *roles):
        events = {event["id"]: event for events in self.said["events"].values() for event in events if "hex" in event}
        known = [self.said["lookups"][each].get("hex") or events.get(each, {}).get("hex") for each in self.ids(*roles)]
        return [bytes.fromhex(each) for each in known if each]

    def rivals(self, *roles):
        """The story's own are not in the folder. A node checks no signature in a block."""
        return [raw[:37] + bytes(32) + raw[69:] for raw in self.bodies(*roles)]

    def last_block(self):
        return self.bodies("confirmed last", "own confirmed last") + self.rivals("replaced last")

    def accounts_before_the_last(self):
        payers = {raw[5:37].hex() for raw in self.last_block()}
        return [{"key": key, "balance": BALANCE, "next_nonce": 0} for key in payers]

    def snapshot(self, node, drops_the_last=False, since=0, **more):
        """The story's chain, as its software would give it after the upgrade."""
        sales = self.bodies("confirmed", "own confirmed", "own confirmed elsewhere")
        held = {
            101: ("early", self.bodies("confirmed, then past its expiry")),
            102: ("sales", sales + self.rivals("replaced", "own replaced")),
            103: ("branch", []),
            104: ("branch again", self.bodies("confirmed on both branches")),
            110: ("snapshot", self.bodies("confirmed by a snapshot")),
            111: ("unheard of", []),
            112: ("another", []) if drops_the_last else ("last", self.last_block()),
        }
        if not held[101][1]:  # a rotated folder has lost those bytes, so this chain is not quite the story's
            self.unprovable += self.ids("confirmed, then past its expiry")
        accounts = {key: only(("key", "balance", "next_nonce"), each) for key, each in self.said["accounts"].items()}
        accounts |= {each["key"]: each for each in self.accounts_before_the_last() * drops_the_last}
        if not held[101][1]:  # the folder has lost those bodies, so the blocks begin with one that it knows
            since = max(since, 101)
        step = node.step(112, accounts=accounts.values(), snapshot=True, since=since, parent="0" * 64, **more)
        for block in step["blocks"]:
            name, transactions = held.get(block["height"], (str(block["height"]), []))
            block |= {"hash": name_of(name), "transactions": [raw.hex() for raw in transactions]}
        assert (answer := node.put_snapshot(step)).status == 200, answer.body
        return node

    def hub(self):
        """A new public node that knows the accounts."""
        hub = self.network.public(flags=CHAIN, env=self.env)
        accounts = [
            {name: each[name] for name in ("key", "balance", "next_nonce")} for each in self.said["accounts"].values()
        ]
        hub.take_block(1, accounts=accounts)
        return hub


@pytest.fixture(params=sorted(path.name for path in FOLDERS.glob("*-*")))
def old(request, network, proxy):
    return OldFolder(FOLDERS / request.param, network, proxy)


def folders(wanted):
    names = sorted(path.name for path in FOLDERS.glob("*-*") if wanted(format_of(path / "data")))
    return pytest.mark.parametrize("old", names, indirect=True)


FROM_BLOCKS = folders(lambda format: format < FIRST_FORMAT_WITH_STEPS)
FROM_STEPS = folders(lambda format: format >= FIRST_FORMAT_WITH_STEPS)


def states(node, ids):
    return {node.request("GET", f"/v1/transactions/{each}").body.get("state") for each in ids}


def only(names, answer):
    return {name: answer[name] for name in names if name in answer}


def assert_same_answers(old, node):
    for role, ids in old.said["roles"].items():
        for each in ids if role != GUESSED else ():
            then = only(LOOKED_UP, old.said["lookups"][each])
            assert only(then or LOOKED_UP, node.request("GET", f"/v1/transactions/{each}").body) == then, role
    for key, then in old.said["accounts"].items():
        lasting = then.keys() - {"run"}  # each start draws another
        assert only(lasting, node.get(f"/v1/accounts/{key}")) == only(lasting, then)
    pool = node.pool()
    assert [only(then, now) for then, now in zip(old.said["pool"], pool)] == old.said["pool"]
    assert {entry["id"] for entry in pool} - {entry["id"] for entry in old.said["pool"]} <= set(old.ids(*WAITING))
    for key, then in old.said["events"].items():
        now = {event.get("seq"): event for event in events_of(node, key)}
        assert [only(event, now.get(event["seq"], {})) for event in then] == then
        for event, following in list(zip(then, then[1:]))[:: max(1, len(then) // 200)]:
            assert (
                node.get(f"/v1/events?payee={key}&limit=1&after={event['cursor']}")["events"][0]["cursor"]
                == following["cursor"]
            )
        assert "unknown-cursor" not in [
            event.get("reason") for event in events_of(node, key, old.said["last_cursors"][key])
        ]
    told = {event["id"] for events in old.said["events"].values() for event in events if event["type"] == "seen"}
    assert set(old.news(node)) <= {("seen", each) for each in old.ids(*WAITING) if each not in told}


def test_it_gives_the_answers_and_honours_the_cursors_of_the_old_program_also_after_a_crash(old):
    node = old.start()
    assert_same_answers(old, node)
    node.kill()
    assert_same_answers(old, node.start())


def test_what_was_waiting_gets_out_and_only_by_the_way_that_was_promised(old, proxy):
    hub = old.hub()
    node = old.start(hub)
    if old.flags:
        wait_for(lambda: set(old.ids("open")) <= hub.pool_ids(), "the hub to get the pool")
        assert not hub.pool_ids() & set(old.ids("own waiting", "own waiting elsewhere"))
        node.stop()
        unproxied = subprocess.run(
            [*node.program, "--data", node.data, "--api", "127.0.0.1:0", "--connect", hub.listen],
            env=os.environ | old.env,
            capture_output=True,
            text=True,
            timeout=30,
        )
        assert unproxied.returncode == 1 and "must not leave by a direct link" in unproxied.stderr
        proxy.start()
        node.start()
    wait_for(lambda: set(old.ids(*WAITING, "own seen", "own reopened")) <= hub.pool_ids(), "the hub to get them")
    wait_for(lambda: states(node, old.ids(*WAITING)) == {"seen"}, "them to be seen")


def pledges_and_rest(owed, pledged_bytes):
    """The old pledges come first, in their order. A sheet may pledge the rest at any moment, and reorder its payers."""
    pledges, rest = [], list(owed["draft"]["entries"])
    while pledged_bytes > 0:
        pledges.append(rest.pop(0))
        pledged_bytes -= len(pledges[-1]["hex"]) // 2
    assert pledged_bytes == 0
    return owed["key"], owed["draft"] | {"entries": pledges}, sorted(rest, key=lambda entry: entry["payer"])


@FROM_STEPS
def test_it_takes_a_plain_step_and_has_its_watch_and_what_it_pledged_as_a_maker(old):
    old.flags += MAKER
    node = old.start()
    assert not node.chain()["needs_snapshot"] and node.chain()["hash"] == name_of("last")
    assert events_of_watch(node)[: len(old.said["watch"])] == old.said["watch"]
    pledged_bytes = node.status()["pledged_bytes"]
    assert pledged_bytes > 0
    owed = what_a_maker_owes(node)
    assert pledges_and_rest(owed, pledged_bytes) == pledges_and_rest(old.said["maker"], pledged_bytes)
    node.take_block(112, hash=name_of("another"), parent=name_of("unheard of"), accounts=old.accounts_before_the_last())
    undone = set(old.ids("confirmed last", "own confirmed last", "replaced last"))
    wait_for(lambda: {each for kind, each in old.news(node) if kind == "unsettled"} == undone, "the shop to hear")


@pytest.mark.parametrize("old", ["185ce3b3-direct", "96436352-direct"], indirect=True)
def test_files_that_are_only_named_like_its_events_cost_nothing_and_stay(old, tmp_path):
    old.path = shutil.copytree(old.path, tmp_path / "with-strays")
    strays = "events-0000002024", "events-2024"
    for name in strays:
        (old.path / "data" / name).write_text("what happened in that year\n" * 9)
    node = old.start()
    assert_same_answers(old, node)
    assert all((node.data / name).read_text().startswith("what happened") for name in strays)


@FROM_BLOCKS
def test_it_is_not_current_until_a_snapshot_has_come_and_shops_hear_nothing_of_what_that_bears_out(old):
    node = old.start()
    before, looked_up = old.news(node), {each: states(node, [each]) for each in old.ids("confirmed", "replaced")}
    assert node.chain()["needs_snapshot"] and not node.status()["chain"]["current"]
    assert node.post_step(node.step(113)).body["code"] == "needs-snapshot"
    wait_for(lambda: old.snapshot(node).status()["chain"]["current"], "the ledger to be current")
    assert old.news(node) == before and {each: states(node, [each]) for each in looked_up} == looked_up


def test_a_fork_undoes_what_a_block_from_before_the_upgrade_settled_and_no_more(old):
    node = old.snapshot(old.start(), drops_the_last=True)
    undone = old.ids("confirmed last", "own confirmed last", "replaced last")
    wait_for(lambda: states(node, undone) <= {"seen", "relaying"}, "them to be open")
    assert states(
        node, old.ids("confirmed", "own confirmed", "confirmed on both branches", "confirmed by a snapshot")
    ) == {"confirmed"}
    assert states(node, old.ids("replaced", "own replaced")) == {"replaced"}
    wait_for(lambda: {each for kind, each in old.news(node) if kind == "unsettled"} == set(undone), "the shop to hear")


def test_an_incomplete_snapshot_on_a_fork_from_before_the_upgrade_is_a_gap(old):
    node, key = old.start(), SHOPS[0].hex()
    cursor = events_of(node, key)[-1]["cursor"]
    old.snapshot(node, drops_the_last=True, since=111)
    wait_for(lambda: "skipped-blocks" in [event.get("reason") for event in events_of(node, key, cursor)], "the gap")


def test_a_new_block_settles_old_sales_and_the_shop_hears_of_each_once(old):
    node, sales = old.snapshot(old.start()), old.ids("open", "own seen")
    last = [old.said["lookups"][each] for each in sales]
    accounts = {
        each["payer"]: {"key": each["payer"], "balance": BALANCE, "next_nonce": int(each["nonce"]) + 1} for each in last
    }
    node.take_block(113, old.bodies("open", "own seen"), accounts.values())
    heard = Counter(("confirmed", each) for each in sales)
    wait_for(
        lambda: {news: count for news, count in old.news(node).items() if news[1] in sales} == heard, "the shop to hear"
    )


def test_a_day_later_the_shop_hears_only_that_its_open_sales_have_expired(old, network):
    clock_at(network.folder / "clock", old.said["clock"] + 86_400)
    node, sales = old.start(), old.ids("open", "own seen", "reopened")
    assert states(node, sales) == {"seen"}, "only a block's time expires them"
    old.snapshot(node, time=old.said["clock"])
    node.take_block(113)
    wait_for(lambda: {("expired", each) for each in sales} <= set(old.news(node)), "the shop to hear")
    assert {kind for kind, each in old.news(node) if each not in old.ids(*WAITING)} == {"expired"}
    assert states(node, old.ids("confirmed", "own confirmed", "confirmed last")) <= {"confirmed", None}


@FROM_BLOCKS
def test_a_sale_that_was_replaced_only_by_a_guess_from_a_snapshots_accounts_is_open_again(old):
    node, (sale,), key = old.start(), old.ids(GUESSED), SHOPS[0].hex()
    assert states(node, [sale]) == {"seen"}
    last = [event["type"] for event in events_of(node, key) if event.get("id") == sale][-1]
    assert last == ("unsettled" if old.said["lookups"][sale]["state"] == "replaced" else "uncovered")
