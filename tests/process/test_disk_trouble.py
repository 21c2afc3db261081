"""Disks that fill up, fail to sync, or give back less or other than they were given."""

import fcntl
import json
import os
import resource
import signal
import subprocess
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import pytest

from nodes import OCTETS, Node, exchange, larkspur, preloading, wait_for
from payments import ids, tx_id
from raw_peer import RawPeer, plant

JSON = {"Content-Type": "application/json"}
FIRST_SEGMENT = "pool-segment-" + 20 * "0"
FIRST_OUTBOX, ITS_COPY = "outbox-0000000001", "outbox-copy-0000000001"
TROUBLES = pytest.mark.parametrize(
    "trouble, message", [("full", "No space left on device"), ("fails", "Input/output error")], ids=["full", "fails"]
)


def flip_a_bit(path):
    with path.open("r+b") as file:
        middle = path.stat().st_size * 3 // 4
        byte = file.read()[middle]
        file.seek(middle)
        file.write(bytes([byte ^ 0x10]))


def cut_short(path):
    with path.open("r+b") as file:
        file.truncate(path.stat().st_size // 2)


DAMAGES = pytest.mark.parametrize("damage", [flip_a_bit, cut_short])


def troubled(tmp_path, files):
    return preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk"), TROUBLED_FILES=files)


def assert_refuses(node, payment):
    answer = node.submit(payment)
    assert (answer.status, answer.body["code"]) == (503, "disk-failed")
    assert "Retry-After" in answer.headers


def wait_logged(node, message):
    wait_for(lambda: message in node.log.read_text(), f"the log to say {message!r}")


def stop_failed(node):
    node.process.terminate()
    assert node.wait_exit() == 1


def start_in_vain(node):
    result = larkspur("node", "--data", node.data, "--network", "test", "--api", "127.0.0.1:0")
    assert result.returncode == 1
    return result.stderr


@TROUBLES
def test_an_outbox_that_fails_once_acknowledges_nothing_more_and_loses_nothing(
    network, wallet, tmp_path, trouble, message
):
    hub = network.public()
    hub.stop()
    home = network.home(hub, env=troubled(tmp_path, "outbox"))
    acknowledged = home.accept(wallet.pay_many(20))

    cue = tmp_path / f"disk.{trouble}"
    cue.touch()
    assert_refuses(home, refused := wallet.pay())
    wait_logged(home, f": {message}")
    assert "/outbox-" in home.log.read_text()
    cue.unlink()
    assert_refuses(home, refused)
    assert_refuses(home, wallet.pay())
    stop_failed(home)

    hub.start()
    hub.wait_holds(acknowledged + home.start().accept([refused]))


@TROUBLES
def test_a_pool_that_fails_shows_nothing_unsynced_and_carries_on_after_a_restart(
    network, wallet, tmp_path, trouble, message
):
    hub = network.public()
    home = network.home(hub, env=troubled(tmp_path, "pool")).wait_ready()
    home.wait_holds(payments := plant(hub, wallet.pay_many(50)))
    before = home.pool()

    cue = tmp_path / f"disk.{trouble}"
    cue.touch()
    payments += plant(hub, wallet.pay_many(51))
    wait_logged(home, f"{FIRST_SEGMENT}: {message}")
    cue.unlink()
    payments += plant(hub, wallet.pay_many(50))
    assert_refuses(home, wallet.pay())
    assert_refuses(home, payments[50])
    assert home.pool() == before
    stop_failed(home)

    home.start().wait_holds(payments)
    assert home.pool()[:50] == before
    assert [entry["seq"] for entry in home.pool()] == list(range(1, 152))


def test_a_node_that_the_kernel_lets_write_no_more_stops_by_itself_and_loses_nothing(pair, wallet):
    hub, home = pair
    resource.prlimit(home.process.pid, resource.RLIMIT_FSIZE, (100_000, 100_000))
    acknowledged = []
    while home.submit(payment := wallet.pay()).status == 202:
        acknowledged.append(payment)
        assert len(acknowledged) * len(payment) <= 100_000
    assert len(acknowledged) >= 200
    assert_refuses(home, payment)
    assert home.wait_exit() == 1
    assert "File too large" in home.log.read_text()

    for node in home.start(), hub:
        node.wait_holds(acknowledged)


@pytest.mark.parametrize("damage", [flip_a_bit, cut_short, Path.unlink])
def test_a_damaged_format_is_mended_from_its_spare(lone, wallet, damage):
    own = lone.accept(wallet.pay_many(3))
    for name in "format", "format-spare", "format":
        lone.stop()
        damage(lone.data / name)
        lone.start()
    assert {lone.state(payment) for payment in own} == {"relaying"}


@DAMAGES
@pytest.mark.parametrize("name", ["format"])
def test_a_node_will_not_start_on_a_damaged_file_and_harms_nothing_further(lone, wallet, damage, name):
    own = lone.accept(wallet.pay_many(10))
    plant(lone, wallet.pay_many(10))
    before = lone.pool()
    lone.stop()

    path = lone.data / name
    original = path.read_bytes()
    damage(path), damage(lone.data / "format-spare")
    assert f"{name} is damaged" in start_in_vain(lone)

    path.write_bytes(original)
    assert lone.start().pool() == before
    assert {lone.state(payment) for payment in own} == {"relaying"}


@DAMAGES
@pytest.mark.parametrize("both", [False, True])
def test_a_damaged_outbox_is_reported_and_what_is_readable_in_it_gets_out(network, lone, wallet, damage, both):
    own = lone.accept(wallet.pay_many(10))
    lone.stop()
    damage(path := lone.data / FIRST_OUTBOX)
    if both:
        damage(lone.data / ITS_COPY)
    damaged = path.read_bytes()
    readable = [payment for payment in own if payment in damaged]
    assert 4 <= len(readable) <= len(own)

    network.home(lone.start()).wait_holds(readable if both else own)
    assert "0000000001 is damaged" in lone.log.read_text()
    after = path.read_bytes()
    assert after == damaged if both else all(payment in after for payment in own), "only a sound copy may mend it"


@pytest.mark.parametrize("damage", [flip_a_bit, cut_short, Path.unlink])
@pytest.mark.parametrize("name", ["pool-manifest", FIRST_SEGMENT])
def test_a_node_mends_a_damaged_pool_shows_no_seq_or_id_twice_and_sends_its_outbox(pair, wallet, damage, name):
    hub, home = pair
    home.wait_holds(payments := plant(hub, wallet.pay_many(50)))
    before, cursor = home.pool(), home.after(50)
    hub.stop()
    own = home.accept(wallet.pay_many(5))
    home.kill()

    damage(home.data / name)
    hub.start(), home.start()
    hub.wait_holds(own)
    assert f"{name} is damaged" in home.log.read_text()
    home.wait_holds(payments + own + home.accept([wallet.pay()]))
    after = home.pool()
    assert len(after) == len(payments + own) + 1
    is_same_log = home.request("GET", f"/v1/pool?{cursor}").status == 200
    assert after[: len(before)] == before if is_same_log else name == FIRST_SEGMENT and after[0]["seq"] > len(before)


def test_an_own_payment_that_is_readable_between_two_damaged_records_still_gets_out(pair, wallet):
    hub, home = pair
    own = home.accept(wallet.pay_many(9))
    wait_for(lambda: {home.state(payment) for payment in own} == {"seen"}, "the payments to be seen")
    home.stop(), hub.stop()
    for path in home.data.glob("outbox-*"):
        path.unlink()

    path = home.data / FIRST_SEGMENT
    contents = path.read_bytes()
    own.sort(key=contents.index)
    for payment in own.pop(6), own.pop(2):
        contents = contents.replace(payment, bytes(len(payment)))
    path.write_bytes(contents)
    for forgotten in hub.data.glob("pool-*"):
        forgotten.unlink()
    hub.start(), home.start()
    hub.wait_holds(own)


@pytest.mark.parametrize("segment_too", [False, True])
def test_a_pool_without_either_manifest_is_refilled_and_keeps_the_outbox(pair, wallet, segment_too):
    hub, home = pair
    home.wait_holds(payments := plant(hub, wallet.pay_many(50)))
    hub.stop()
    payments += home.accept(wallet.pay_many(5))
    home.kill()

    if segment_too:
        (home.data / FIRST_SEGMENT).unlink()
    for name in "pool-manifest", "pool-spare-manifest":
        (flip_a_bit if segment_too else Path.unlink)(home.data / name)
    for node in hub.start(), home.start():
        node.wait_holds(payments)
    hub.wait_holds(home.wait_ready().accept([wallet.pay()]))
    assert home.request("GET", f"/v1/pool?{home.after(50)}").body["code"] == "unknown-cursor"


@pytest.mark.parametrize("name", [FIRST_OUTBOX, FIRST_SEGMENT])
def test_a_torn_tail_is_cut_off_and_the_log_goes_on_from_there(lone, wallet, name):
    own = lone.accept(wallet.pay_many(5))
    payments = plant(lone, wallet.pay_many(5))
    lone.kill()
    with (lone.data / name).open("ab") as file:
        file.write(wallet.pay()[:200])

    own += lone.start().accept(wallet.pay_many(5))
    payments += plant(lone, wallet.pay_many(5))
    lone.kill()
    assert ids(payments) <= lone.start().pool_ids() <= ids(payments + own)
    assert None not in {lone.state(payment) for payment in own}


def test_a_reader_is_told_of_damage_that_passes_for_a_torn_tail(lone, wallet):
    plant(lone, wallet.pay_many(5))
    cursor, synced = lone.after(5), (lone.data / FIRST_SEGMENT).read_bytes()
    plant(lone, wallet.pay_many(1))
    beyond = lone.after(6)
    lone.kill()
    (lone.data / FIRST_SEGMENT).write_bytes(synced + bytes(200))

    plant(lone.start(), wallet.pay_many(2))
    assert lone.request("GET", f"/v1/pool?{beyond}").body["code"] == "unknown-cursor"
    assert [entry["seq"] for entry in lone.get(f"/v1/pool?{cursor}")["entries"]] == [6, 7]


@DAMAGES
def test_a_record_damaged_under_a_running_node_reaches_no_reader_and_no_peer(network, lone, wallet, damage):
    payments = plant(lone, wallet.pay_many(100))
    before = lone.pool()
    lone.stop()
    lone.start()  # with no bodies in memory
    damage(lone.data / FIRST_SEGMENT)

    shown = lone.pool()
    assert 0 < len(shown) < 100 and shown == before[: len(shown)]
    wait_logged(lone, f"{FIRST_SEGMENT} is damaged")
    assert_refuses(lone, wallet.pay())

    home = network.home(lone)
    home.wait_holds(payments[: len(shown)])
    assert home.pool_ids() < ids(payments)
    assert home.peers(), "it would have hung up on a bad body"
    stop_failed(lone)


@pytest.mark.parametrize("signalled", [False, True])
def test_a_node_whose_disk_has_failed_ends_though_another_sync_hangs(network, wallet, tmp_path, signalled):
    node = network.public(env=troubled(tmp_path, "outbox"))
    (tmp_path / "disk.hangs").write_text("pool")
    peer = RawPeer(node)
    with peer.socket:
        peer.fluff([wallet.pay()])
        wait_for((tmp_path / "disk.waits").exists, "the pool's sync to hang")
    (tmp_path / "disk.fails").touch()
    assert_refuses(node, wallet.pay())
    wait_for(lambda: not (node.data / "api.address").exists(), "it to stop serving", 60)
    if signalled:
        node.process.terminate()
    assert node.process.wait(60) == (-signal.SIGTERM if signalled else 1)
    node.wait_exit()


@pytest.fixture
def held_up(network, wallet, tmp_path):
    """A gateway whose event loop waits for a read."""
    node = network.public(flags=["--public-api", "127.0.0.1:0"], env=troubled(tmp_path, "pool"))
    [payment] = plant(node, [wallet.pay()])
    node.stop(), node.start()  # with no bodies in memory
    (tmp_path / "disk.stalls").touch()
    with node.connection() as connection:
        connection.request("GET", f"/v1/transactions/{tx_id(payment)}")
        wait_for((tmp_path / "disk.waits").exists, "the read to hang")
        yield node


def test_a_node_whose_event_loop_waits_for_a_read_heeds_sigterm(held_up):
    held_up.process.terminate()
    assert held_up.process.wait(60) == 1
    held_up.wait_exit()
    assert "the stop takes too long" in held_up.log.read_text()


def test_a_node_whose_event_loop_waits_for_a_read_answers_wallets(held_up, wallet, tmp_path):
    def submit_batch(payment):
        return held_up.request("POST", "/v1/transactions/batch", json.dumps({"transactions": [payment.hex()]}), JSON)

    def submit_as_guest(payment):
        with closing(HTTPConnection((held_up.data / "public-api.address").read_text().strip(), timeout=30)) as gateway:
            return exchange(gateway, "POST", "/v1/transactions", payment, OCTETS)

    tries = [(submit, wallet.pay()) for submit in 2 * [submit_batch, held_up.submit, submit_as_guest]]
    for submit, payment in tries:
        answer = submit(payment)
        assert (answer.status, answer.body["code"]) == (503, "queue-full") and "Retry-After" in answer.headers
    (tmp_path / "disk.stalls").unlink()
    held_up.status()
    held_up.accept([payment for _, payment in tries])
    assert (submit_batch(wallet.pay()).status, submit_as_guest(wallet.pay()).status) == (200, 202)


def test_a_start_that_waits_for_the_disk_heeds_sigterm(tmp_path):
    (tmp_path / "disk.hangs").touch()
    command = [*Node.program, "--data", tmp_path / "data", "--api", "127.0.0.1:0"]
    with subprocess.Popen(command, env=os.environ | troubled(tmp_path, "pool")) as process:
        try:
            wait_for((tmp_path / "disk.waits").exists, "the start to hang")
            process.terminate()
            assert process.wait(30) == 0
        finally:
            process.kill()


def test_a_token_gets_its_name_only_once_it_is_synced(tmp_path):
    (tmp_path / "disk.hangs").touch()
    command = [*Node.program, "--data", tmp_path / "data", "--api", "127.0.0.1:0"]
    with subprocess.Popen(command, env=os.environ | troubled(tmp_path, "chain.token")) as process:
        try:
            wait_for((tmp_path / "disk.waits").exists, "its sync")
            assert not (tmp_path / "data/chain.token").exists()
        finally:
            process.kill()


def test_a_token_that_a_power_cut_left_full_of_zeros_is_made_anew(lone):
    lone.stop()
    (token := lone.data / "chain.token").write_bytes(bytes(65))
    lone.start()
    assert len(bytes.fromhex(token.read_text())) == 32


@pytest.mark.parametrize("name", [FIRST_OUTBOX, ITS_COPY, "pool-manifest", "pool-spare-manifest", FIRST_SEGMENT])
def test_a_bad_sector_in_the_outbox_or_the_pool_stops_no_start_and_no_payment(network, wallet, tmp_path, name):
    hub = network.public()
    hub.stop()
    home = network.home(hub, env=troubled(tmp_path, name))
    own = home.accept(wallet.pay_many(5))
    home.stop()
    os.utime(home.data / name, (0, 0))
    (tmp_path / "disk.unreadable").touch()
    hub.start(), home.start()
    hub.wait_holds(own)


@pytest.mark.parametrize("files", ["outbox-", "pool-"])
def test_a_read_error_in_every_copy_stops_one_start_and_loses_nothing(network, wallet, tmp_path, files):
    hub = network.public()
    home = network.home(hub, env=troubled(tmp_path, files))
    home.wait_holds(pooled := hub.accept(wallet.pay_many(3)))
    hub.stop()
    own = home.accept(wallet.pay_many(3))
    home.stop()
    for path in home.data.glob(files + "*"):
        os.utime(path, (0, 0))
    (tmp_path / "disk.unreadable").touch()
    with pytest.raises(AssertionError, match="Input/output error"):
        home.start()
    (tmp_path / "disk.unreadable").unlink()
    for node in hub.start(), home.start():
        node.wait_holds(pooled + own)


def test_damage_to_both_copies_of_a_payment_under_a_running_node_is_logged(lone, wallet):
    own = lone.accept(wallet.pay_many(10))
    lone.stop(), lone.start()
    for name in FIRST_OUTBOX, ITS_COPY:
        cut_short(lone.data / name)
    for payment in own:
        lone.state(payment)
    lone.accept([wallet.pay()])
    wait_logged(lone, f"{FIRST_OUTBOX} is damaged")


def test_damage_to_both_copies_of_the_last_payments_before_a_power_cut_is_logged(lone, wallet):
    paths = [lone.data / FIRST_OUTBOX, lone.data / ITS_COPY]
    lone.accept([wallet.pay()])
    marks = [path.read_bytes()[:32] for path in paths]
    (last,) = lone.accept([wallet.pay()])
    lone.kill()
    for path, older in zip(paths, marks, strict=True):
        path.write_bytes(older + path.read_bytes()[32:].replace(last, bytes(len(last))))
    assert lone.start().state(last) is None
    assert f"{FIRST_OUTBOX} ends in" in lone.log.read_text()


def test_a_log_that_takes_no_more_holds_up_no_wallet_and_loses_no_line(lone, wallet):
    lone.stop()
    reader, writer = os.pipe()
    filler = bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    os.write(writer, filler)
    command = [*lone.program, "--data", lone.data, "--api", lone.api]
    with open(reader, "rb") as log, subprocess.Popen(command, stderr=writer) as process:
        os.close(writer)
        try:
            wait_for((lone.data / "api.address").exists, "the node to start")
            assert lone.submit(wallet.pay()).status == 202
            assert log.read(len(filler)) == filler
            assert b"API at" in log.readline()
        finally:
            process.kill()
