"""Real nodes that find each other, with only the documented flags."""

import socket
import time
from contextlib import suppress

import pytest

from nodes import wait_for
from raw_peer import RawPeer, hangs_up
from test_links import has_ipv6

KEEP_ALIVE, NONSENSE = b"\1", b"\1 has no fields"


def seeded(*addresses):
    return [word for address in addresses for word in ("--seed-node", address)]


def outbound(node):
    return {peer["address"] for peer in node.get("/v1/peers")["peers"] if peer["direction"] == "outbound"}


def wait_linked(node, publics):
    wanted = {public.listen.replace("0.0.0.0", "127.0.0.1") for public in publics if public is not node}
    wait_for(lambda: outbound(node) == wanted, f"{node.data.name} to link to {len(wanted)} public nodes")


def test_nodes_find_each_other_through_one_seed_and_outlive_it(network, wallet):
    seed = network.public()
    homes = [network.home(flags=seeded(seed.listen)).wait_ready() for _ in range(3)]
    publics = [network.public(listen="0.0.0.0:0", flags=seeded(seed.listen)) for _ in range(3)]
    for node in [seed, *publics, *homes]:
        wait_linked(node, [seed, *publics])

    seed.kill()
    payments = [payment for node in publics + homes for payment in node.accept([wallet.pay()])]
    for node in publics + homes:
        node.wait_holds(payments)


@pytest.mark.parametrize("host", ["localhost", "[::1]"])
def test_a_seed_may_be_a_name_or_an_ipv6_address(network, host):
    if host == "[::1]" and not has_ipv6():
        pytest.skip("this machine has no IPv6 loopback")
    listen = "127.0.0.1:0" if host == "localhost" else "[::1]:0"
    seed = network.public(listen=listen)
    flags = seeded("no-such-seed.invalid:1", f"{host}:{seed.listen.rsplit(':', 1)[1]}")
    other = network.public(listen=listen, flags=flags)
    wait_linked(network.home(flags=flags), [seed, other])


def test_peers_dial_back_at_the_address_of_an_advertised_name(network):
    seed = network.public()
    with socket.create_server(("127.0.0.1", 0)) as router:
        router.settimeout(30)
        network.public(flags=[*seeded(seed.listen), "--advertise", f"localhost:{router.getsockname()[1]}"])
        router.accept()[0].close()


def test_an_advertised_name_that_cannot_be_looked_up_is_a_warning(network):
    node = network.public(flags=[*seeded(network.public().listen), "--advertise", "no-such-node.invalid:7400"])
    assert "cannot look up --advertise no-such-node.invalid" in node.wait_ready().log.read_text()


def test_a_node_that_is_killed_returns_to_the_same_peers_with_its_seed_gone(network):
    seed = network.public(flags=["--max-inbound", 0])
    publics = [network.public(flags=seeded(seed.listen)) for _ in range(6)]
    for node in publics:
        wait_linked(node, publics)
    home = network.home(flags=[*seeded(seed.listen), "--outbound", 2]).wait_ready()
    wait_for((home.data / "address-book").exists, "the book to be saved")
    time.sleep(2)  # it saves within a second of a change
    before = outbound(home)
    assert len(before) == 2

    seed.kill()
    home.kill()
    home.start()
    wait_for(lambda: outbound(home) == before, "the same peers")


def test_a_damaged_address_book_costs_only_a_warning(network):
    seed = network.public()
    home = network.home(flags=seeded(seed.listen)).wait_ready()
    home.stop()
    book = home.data / "address-book"
    assert book.stat().st_mode & 0o077 == 0
    book.write_bytes(book.read_bytes()[:-1])
    home.start().wait_ready()
    assert "address-book is damaged" in home.log.read_text()


def test_connect_means_those_peers_only(network):
    seed = network.public()
    other = network.public(flags=seeded(seed.listen))
    fixed = network.public(seed, flags=seeded(other.listen))
    last = network.public(flags=seeded(seed.listen))
    for node in seed, other, last:
        wait_linked(node, [seed, other, last])
    assert fixed.peers() == {seed.listen}


def test_islands_join_when_a_seed_that_was_down_comes_up(network, wallet):
    late = network.public()
    late.stop()
    first = network.public()
    bridge = network.public(flags=seeded(first.listen, late.listen))
    home = network.home(flags=seeded(first.listen))
    payments = home.wait_ready().accept([wallet.pay()])
    late.start()
    stranger = network.home(flags=seeded(late.listen))
    stranger.wait_holds(payments)
    for node in home, stranger:
        wait_linked(node, [first, bridge, late])


def test_a_full_seed_points_a_newcomer_elsewhere(network):
    seed = network.public(flags=["--max-inbound", 1])
    other = network.public(flags=seeded(seed.listen))
    wait_linked(other, [seed])
    wait_linked(seed, [other])
    wait_linked(network.home(flags=[*seeded(seed.listen), "--outbound", 1]), [other])
    assert seed.status()["peers"]["inbound"] == 1


def test_idle_links_in_every_slot_do_not_lock_a_node_out(network):
    seed = network.public(flags=["--max-inbound", 5])
    idlers = [RawPeer(seed) for _ in range(5)]
    wait_for(lambda: seed.status()["peers"]["inbound"] == 5, "the slots to fill")
    home = network.home(flags=seeded(seed.listen))

    def is_in():
        for idler in idlers:
            with suppress(OSError):
                idler.send(KEEP_ALIVE)
        return outbound(home) == {seed.listen}

    wait_for(is_in, "a slot")
    assert seed.status()["peers"]["inbound"] == 5
    for idler in idlers:
        idler.socket.close()


def test_a_peer_that_misbehaves_is_kept_out_and_the_rest_of_loopback_is_not(network):
    seed = network.public()
    for source in "127.0.0.9", "127.0.0.1":
        peer = RawPeer(seed, source)
        with peer.socket:
            peer.send(NONSENSE)
            assert hangs_up(peer.socket)

    banned = network.home(seed, flags=["--dial-from", "127.0.0.9"])
    network.home(flags=seeded(seed.listen)).wait_ready()
    wait_for(lambda: banned.log.read_text().count("hung up") >= 2, "two refusals")
    assert [address.split(":")[0] for address in seed.peers()] == ["127.0.0.1"]
