"""What `run_node` gives a chain that is not Larkspur's. The chain is in note_node.cpp."""

import hashlib
import os
import struct
import subprocess
import time
from unittest.mock import ANY

import pytest

from nodes import BUILD, GuardedNode, exchange, wait_for
from test_clock_jumps import WallClock
from test_proven_answers import pass_minutes, reset_ledger

PROGRAM = BUILD / "tests/note_node"
FULL = {"NOTE_PROGRAM": "1"}
ALICE, BOB, CAROL = (bytes([number]) * 32 for number in (1, 2, 3))
SMALLEST, LARGEST = 110, 16384


def digest(data):
    return hashlib.blake2b(data, digest_size=32).digest()


def note(sequence, text=b"", to=BOB, minutes=20):
    expiry = int(time.time()) // 60 + minutes
    signed = struct.pack("<H32s32sQI", SMALLEST + len(text), ALICE, to, sequence, expiry) + text
    return signed + digest(digest(signed))


def id_of(sent):
    return digest(sent[:-32]).hex()


def forged(sent):
    return sent[:-32] + bytes(32)


class NoteNode(GuardedNode):
    charges = False

    def start(self):
        address_file = self.data / "api.address"
        address_file.unlink(missing_ok=True)
        command = [PROGRAM, "--data", self.data, "--api", "127.0.0.1:0", *self.flags]
        command += ["--listen", self.listen] if self.listen else []
        with self.log.open("a") as log:
            self.process = subprocess.Popen(command, stderr=log, env=os.environ | self.env)
        wait_for(lambda: address_file.exists() or self.process.poll() is not None, "the node to start")
        assert self.process.poll() is None, self.log.read_text()
        self.api = address_file.read_text().strip()
        self.listen = self.listen and (self.data / "listen.address").read_text().strip()
        return self

    def state(self, transaction):
        return self.request("GET", f"/v1/transactions/{id_of(transaction)}").body.get("state")

    def says(self, *transactions):
        answers = [self.request("GET", f"/v1/transactions/{id_of(each)}").body for each in transactions]
        return [(answer.get("state"), answer.get("outcome")) for answer in answers]

    def accept(self, transactions):
        for sent in transactions:
            answer = self.submit(sent)
            assert (answer.status, answer.body) == (202, {"id": id_of(sent)})
        return transactions

    def wait_holds(self, transactions):
        wanted = {sent.hex() for sent in transactions}
        wait_for(lambda: wanted == {entry["hex"] for entry in self.pool()}, f"{self.data.name} to hold the notes")


@pytest.fixture
def start(network):
    def start_node(*flags, listen=None, env=None):
        network.nodes.append(NoteNode(network.folder / f"node{len(network.nodes)}", flags, listen, None, env, None))
        return network.nodes[-1].start()

    return start_node


def linked(start, env=None):
    hub = start(listen="127.0.0.1:0", env=env)
    return hub, start("--seed-node", hub.listen, env=env).wait_ready()


def run(*flags, env=None):
    return subprocess.run([PROGRAM, *flags], capture_output=True, text=True, timeout=60, check=False,
                          env=os.environ | (env or {}))


def test_notes_of_every_size_are_relayed_kept_through_a_crash_and_caught_up_on(start):
    hub, home = linked(start)
    sizes = [SMALLEST, 1023, 1024, 1025, 2048, 2049, 9000] + [LARGEST] * 40
    notes = home.accept([note(number, b"x" * (size - SMALLEST)) for number, size in enumerate(sizes)])
    for node in hub, home:
        node.wait_holds(notes)
    hub.kill()
    home.stop()
    assert hub.start().status()["pool"] == {"transactions": len(sizes), "bytes": sum(sizes)}
    hub.wait_holds(notes)
    start("--connect", hub.listen).wait_holds(notes)


def test_a_forgery_with_a_known_id_is_refused_at_every_stage_and_the_real_note_is_still_a_repeat(start):
    hub = start(listen="127.0.0.1:0")
    home = start("--connect", hub.listen).wait_ready()
    alone, unseen = start(), start()
    real = note(0, b"x" * 100)
    assert home.submit(forged(real)).body["code"] == "bad-signature"
    for node in home, alone:
        node.accept([real])
    hub.wait_holds([real])
    unseen.take_block(1, [real])
    for node, state in (alone, "relaying"), (hub, "seen"), (unseen, "confirmed"):
        assert node.state(real) == state
        assert node.submit(forged(real)).body.get("code") == "bad-signature"
        assert node.submit(real[:-32]).body.get("code") == "malformed"  # these bytes hash to the id
        node.accept([real])


def test_a_block_settles_rivals_and_a_reorganisation_reverses_that(start):
    hub, home = linked(start)
    other = start()
    rivals = home.accept([note(0, b"one")]) + other.accept([note(0, b"two")])
    other.stop()
    other.flags = ["--connect", hub.listen]
    other.start()
    hub.wait_holds(rivals)
    hub.take_block(1)
    for name, winner, states in ("0a", 0, ["confirmed", "replaced"]), ("0b", 1, ["replaced", "confirmed"]):
        hub.take_block(2, [rivals[winner]], hash=name * 32)
        assert [hub.state(sent) for sent in rivals] == states


@pytest.mark.parametrize("env, since, is_hidden, is_late", [
    ({}, 800, True, False), ({}, 800, True, True), ({}, 0, False, False), ({}, 0, False, True), (FULL, 800, False, False)])
def test_a_note_that_skipped_blocks_may_hide_is_not_called_expired_unless_its_account_shows_that(
        start, tmp_path, env, since, is_hidden, is_late):
    clock = WallClock(tmp_path / "clock")
    hub, home = linked(start, env | clock.env)
    pass_minutes(home, clock, 0)
    notes = home.accept([note(0)]) + hub.accept([note(1)])
    home.wait_holds(notes)
    pass_minutes(home, clock, minutes := 25 if is_late else 0)
    home.take_block(900, since=since, time=(clock.true_minute + minutes) * 60)
    expected = [("expired", "unknown"), (None, None)] if is_hidden else [("expired", None)] * 2
    for _ in range(2):
        pass_minutes(home, clock, 25)
        wait_for(lambda: home.state(notes[0]) == "expired", "the expiry")
        assert home.says(*notes) == expected
        home.kill()
        home.start()


def test_a_hidden_note_stays_in_doubt_once_the_snapshot_is_forgotten_and_a_later_one_just_expires(start, tmp_path):
    clock = WallClock(tmp_path / "clock")
    node = start(env=clock.env)
    node.take_block(900, since=800, time=clock.true_minute * 60)
    notes = node.accept([note(0)])
    pass_minutes(node, clock, 75)
    notes += node.accept([note(1, minutes=90)])
    for _ in range(40):
        pass_minutes(node, clock, 100)
    assert node.says(*notes) == [("expired", "unknown"), ("expired", None)]
    node.stop()
    assert node.start().says(*notes) == [("expired", "unknown"), ("expired", None)]


@pytest.mark.parametrize("env", [{}, FULL])
def test_a_reset_of_a_ledger_that_checks_no_accounts_leaves_no_confirmed_note_merely_expired(start, tmp_path, env):
    clock = WallClock(tmp_path / "clock")
    node = start(env=env | clock.env)
    paid, unpaid = node.accept([note(0), note(1)])
    node.take_block(1, [paid])
    pass_minutes(node, clock, 25)
    reset_ledger(node)
    wait_for(lambda: node.state(paid) == "expired", "the expiry")
    assert node.says(paid) == [("expired", "unknown")]
    node.take_block(9, [paid], snapshot=True, since=0)
    assert node.says(paid, unpaid) == [("confirmed", None), ("expired", None)]


def test_an_old_confirmed_note_keeps_its_rival_out_if_the_accounts_show_no_spends(start):
    hub, home = linked(start, {"NOTE_ACCOUNTS": "1"})

    def confirm(height, notes):
        for node in hub, home:
            wait_for(lambda: all(hub.state(sent) in ("seen", "confirmed") for sent in notes[-1:]), "the notes")
            node.take_block(height, notes)

    confirm(1, [])
    # 78 MiB. With accounts that show spends, only the newest 64 stay in memory.
    for batch in range(25):
        notes = [note(200 * batch + number, b"x" * (LARGEST - SMALLEST)) for number in range(200)]
        confirm(2 + batch, home.accept(notes))
    hub.stop()
    hub.start()
    confirm(27, [])
    assert hub.submit(note(0, b"rival")).body.get("code") == "conflict"


@pytest.mark.parametrize("flags, env, status", [((), None, 401), ((), FULL, 401), (("--network", "blue"), FULL, 200)])
def test_a_local_caller_needs_the_token_unless_the_program_says_that_the_network_is_for_tests(start, flags, env, status):
    with start(*flags, env=env).connection() as connection:
        assert exchange(connection, "GET", "/v1/status").status == status


@pytest.mark.parametrize("flags", [(), ("--network", "blue")])
def test_every_chain_must_date_its_blocks(start, flags):
    node = start(*flags, env=FULL | {"NOTE_ACCOUNTS": "1"})
    del (step := node.step(1))["blocks"][0]["time"]
    assert node.post_step(step).body["field"] == "blocks[0].time"


def test_the_simplest_chain_shows_nothing_that_is_larkspurs_own(start):
    hub, home = linked(start)
    hub.wait_holds(home.accept([note(7)]))
    [entry] = hub.pool()
    assert set(entry) == {"seq", "id", "at_ms", "sender", "conflict_key", "expiry", "hex"}
    assert (entry["sender"], entry["conflict_key"]) == (ALICE.hex(), "7")
    assert hub.get(f"/v1/pool?payee={'00' * 32}")["entries"] == []
    assert hub.status()["network"] == "note" and home.peers() == {hub.listen}
    assert "larkspur_pool_transactions 1\n" in hub.get("/metrics")
    assert [hub.request("GET", path).status for path in ("/openapi.json", f"/v1/accounts/{ALICE.hex()}")] == [404, 404]
    for text in run("--help").stdout, hub.get("/metrics"), str(hub.status()):
        assert [word for word in ("fee", "payer", "--ledger", "lark|") if word in text] == []


def test_a_chains_recipients_and_fields_reach_the_pools_filter_and_a_shops_stream(start):
    hub, home = linked(start, FULL)
    text = 'say "hi"\\\n\u00e9'
    hub.wait_holds(home.accept([note(0, text.encode(), to=CAROL), note(1)]))
    assert [entry["text"] for entry in hub.get(f"/v1/pool?payee={CAROL.hex()}")["entries"]] == [text]

    def seen():
        return [event["text"] for event in hub.get(f"/v1/events?payee={CAROL.hex()}")["events"] if event["type"] == "seen"]

    assert wait_for(seen, "the event") == [text]
    hub.kill()
    hub.start()
    assert seen() == [text]


def test_a_programs_options_accounts_gauges_and_answers_reach_the_api(start, tmp_path):
    (tmp_path / "node.toml").write_text("long_greeting = 'hello'\nnetwork = 'blue'")
    node = start("--config", tmp_path / "node.toml", env=FULL)
    assert (node.status()["network"], node.status()["greeting_size"]) == ("blue", 5)
    assert "larkspur_greeting_size 5\n" in node.get("/metrics")
    assert node.get("/openapi.json") == {"title": "notes"}
    assert node.submit(b"junk").body["tries"] == 3
    [own] = node.accept([note(0)])
    account = {"key": ALICE.hex(), "sequence": 1, "stamps": 9}
    node.take_block(1, accounts=[account])
    assert node.get(f"/v1/accounts/{ALICE.hex()}") == account | {"height": 1, "run": ANY}
    assert node.state(own) == "replaced"


def test_errors_name_the_programs_own_command_and_networks(start):
    node = start("--long-greeting", "hi", env=FULL)
    node.stop()
    for flags, env, status, error in [
        ([], None, 2, "note_node: --data is required"),
        (["--network", "lark"], FULL, 2, "notes: --network: 'lark' is neither red nor blue"),
        (["--data", node.data, "--dial-as-inbound", "a:1"], None, 2, "only for test networks"),
        (["--data", node.data], None, 1, "holds data of the network 'red.', and this node is on 'note'"),
    ]:
        result = run(*flags, env=env)
        assert result.returncode == status and error in result.stderr
