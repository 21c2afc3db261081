"""Links between real nodes, and strangers on the peer port."""

import os
import socket
import struct
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest

from nodes import connect, wait_for
from raw_peer import ALL_SLICES, BODIES, EMPTY_TALLY, GET_WHOLE_TALLY, PREAMBLE, RawPeer, bodies, hangs_up, plant, subscribe


def has_ipv6():
    with suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


def test_a_payment_from_every_node_reaches_every_pool_once(network, wallet):
    publics = []
    for _ in range(4):
        publics.append(network.public(*publics))
    nodes = publics + [network.home(*publics) for _ in range(6)]
    payments = [payment for node in nodes for payment in node.wait_ready().accept(wallet.pay_many(20))]
    for node in nodes:
        node.wait_holds(payments)
        assert len(node.pool()) == len(payments)


def test_a_frozen_peer_is_noticed_and_a_spare_replaces_it(network, wallet):
    first = network.public()
    backup = network.public(first)
    home = network.home(first, backup, flags=["--outbound", 1]).wait_ready()
    assert home.peers() == {first.listen}

    first.pause()
    payments = home.accept([wallet.pay()])
    wait_for(lambda: home.peers() == {backup.listen}, "the backup", seconds=10)
    assert "fell silent" in home.log.read_text()
    backup.wait_holds(payments)
    first.resume()
    first.wait_holds(payments)


def test_a_primary_with_no_room_never_takes_the_slot_of_a_backup(network, wallet):
    backup = network.public()
    primary = network.public(backup, flags=["--max-inbound", 0])
    home = network.home(primary, backup, flags=["--outbound", 1]).wait_ready()
    backup.wait_holds(home.accept([wallet.pay()]))
    assert home.peers() == {backup.listen}


def test_a_node_that_was_frozen_does_not_blame_peers_that_kept_talking(network, tmp_path):
    (tmp_path / "patient.toml").write_text("[protocol]\nkeep_alive = 0.2\ndead_after = 60\n")
    (tmp_path / "hasty.toml").write_text("[protocol]\nkeep_alive = 0.2\ndead_after = 1.5\n")
    hub = network.public(flags=["--config", tmp_path / "patient.toml"])
    home = network.home(hub, flags=["--config", tmp_path / "hasty.toml"]).wait_ready()
    home.pause()
    time.sleep(3)
    home.resume()
    time.sleep(1)
    assert "closed" not in home.log.read_text()


def test_a_dialled_peer_pays_for_the_unfinished_frame_that_it_hangs_up_on_and_is_blamed_for_it(network):
    hub = network.public()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(30)
        # A node forgives a debt that most of its peers have, so it needs an honest one too.
        home = network.home(hub, flags=["--connect", f"127.0.0.1:{listener.getsockname()[1]}"])
        with (peer := RawPeer.accept(listener)).socket:
            wait_for(lambda: home.status()["peers"]["outbound"] == 2, "both links")
            for _ in range(26):  # all but 12 kB of what it may waste
                peer.send(b"\x63" + bytes(60_000))
            peer.socket.sendall(b"\xff\xff" + bytes(65_000))
            peer.socket.shutdown(socket.SHUT_WR)
            assert hangs_up(peer.socket)
        wait_for(lambda: "closed" in home.log.read_text(), "the link's end to be logged")
        assert "broke the protocol" in home.log.read_text()


def test_garbage_on_the_peer_port_costs_only_its_own_link(network, wallet):
    hub = network.public(env={"SPDLOG_LEVEL": "debug"})
    home = network.home(hub).wait_ready()
    sealed_junk = struct.pack("<H", 100) + os.urandom(100)
    for garbage in b"GET / HTTP/1.1\r\n\r\n", PREAMBLE + bytes(32), PREAMBLE + os.urandom(56) + sealed_junk:
        with connect(hub.listen) as sock:
            sock.sendall(garbage)
            assert hangs_up(sock)
    for message in b"", bodies([b"short"]), bodies([wallet.pay()[:-64] + bytes(64)]):
        peer = RawPeer(hub)
        peer.send(message)
        assert hangs_up(peer.socket)
    for reason in "does not speak", "frame was corrupt", "malformed message", "broke the protocol":
        wait_for(lambda: reason in hub.log.read_text(), f"the log to say: {reason}")
    for _ in range(500):
        with connect(hub.listen) as sock:
            sock.sendall(os.urandom(2000))

    hub.wait_holds(home.accept([wallet.pay()]))
    assert len(hub.pool()) == 1
    assert "closed" not in home.log.read_text()
    assert len(hub.log.read_text().splitlines()) < 40


def test_a_newer_peer_is_served_despite_its_versions_features_and_messages(lone, wallet):
    peer = RawPeer(lone, preamble=b"LSP\1\7test", features=2**32 - 1 - 8)  # 8 would make the link quiet
    peer.send(b"\xff" + os.urandom(1000))
    lone.wait_holds(peer.fluff([wallet.pay()]))


@pytest.mark.parametrize("compact", [False, True])
def test_bodies_are_compact_only_for_a_peer_that_states_that_feature(lone, wallet, compact):
    peer, heard = RawPeer(lone, features=compact), []
    peer.send(subscribe(pushed=ALL_SLICES))
    peer.send(GET_WHOLE_TALLY)
    wait_for(lambda: EMPTY_TALLY in peer.poll(), "the subscription to be read")
    (payment,) = plant(lone, [wallet.pay(payee=os.urandom(32), amount=5, nonce=9, size=200)])
    wait_for(lambda: heard.extend(it for it in peer.poll() if payment[99:] in it) or heard, "the push")
    packed = b"\x0f\0\xb8" + payment[:69] + bytes([5, 200, 1, 9]) + payment[93:97] + bytes([37]) + payment[99:]
    assert heard == [packed if compact else BODIES + b"\0" + payment]


def test_a_peer_with_no_version_in_common_or_a_flood_of_unknown_messages_is_dropped(network):
    hub = network.public(env={"SPDLOG_LEVEL": "debug"})
    with connect(hub.listen) as sock:
        sock.sendall(b"LSP\2\7test" + os.urandom(32))
        assert hangs_up(sock)
    peer = RawPeer(hub)
    with suppress(ConnectionError):
        for _ in range(28):  # half a megabyte is allowed, and one more may be overdrawn
            peer.send(b"\xff" + bytes(60_000))
    assert hangs_up(peer.socket)
    wait_for(lambda: all(why in hub.log.read_text() for why in ("shares no version", "broke the")), "both reasons")


def test_a_host_name_is_dialled(network, lone):
    address = lone.listen.replace("127.0.0.1", "localhost")
    assert network.home(flags=["--connect", address]).wait_ready().peers() == {address}


@pytest.mark.skipif(not has_ipv6(), reason="this machine has no IPv6 loopback")
def test_peers_and_the_api_work_over_ipv6(network, wallet):
    hub = network.public(listen="[::1]:0")
    hub.wait_holds(network.home(hub, api="[::1]:0").accept([wallet.pay()]))


def test_a_node_that_lists_itself_keeps_no_link(lone):
    lone.stop()
    lone.flags += ["--connect", lone.listen]
    lone.start()
    wait_for(lambda: "this very node" in lone.log.read_text(), "the node to notice")
    assert lone.peers() == set()


def test_a_link_dialled_as_inbound_takes_no_slot_hears_fluff_and_is_redialled(network, wallet):
    hub, supernode = network.public(), network.public()
    home = network.home(hub, flags=["--outbound", 1, "--dial-as-inbound", supernode.listen])
    supernode.kill()
    supernode.start()
    wait_for(lambda: home.status()["peers"] == {"outbound": 1, "inbound": 1}, "both links")
    supernode.wait_holds(plant(hub, [wallet.pay()]))


def test_a_flooder_queues_about_a_second_of_a_slow_line(tmp_path):
    unshare = ["unshare", "--net", "--map-root-user"]
    options = {"env": os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"}, "capture_output": True, "text": True}
    probe = subprocess.run([*unshare, "ip", "link", "add", "name", "probe", "type", "ifb"], **options)
    if probe.returncode != 0:
        pytest.skip(f"the kernel refuses a network namespace with a shaped line: {probe.stderr.strip()}")
    script = Path(__file__).with_name("flooded_line.py")
    run = subprocess.run([*unshare, sys.executable, script, tmp_path], timeout=120, **options)
    if run.returncode == 2:
        pytest.skip(f"the kernel can't shape a line: {run.stderr.strip()}")
    assert run.returncode == 0, run.stderr
    assert 30_000 < int(run.stdout) < 3 * 125_000  # the line carries 125,000 bytes a second
