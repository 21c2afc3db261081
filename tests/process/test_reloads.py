"""`--ban-list`, and what SIGHUP reloads. Each node has a loopback address of its own."""

import json
import os
import signal

import pytest

from nodes import connect, larkspur, wait_for
from payments import Wallet
from raw_peer import RawPeer, hangs_up
from test_discovery import outbound
from test_gateway import ask, gateway
from test_quiet_links import hops, wait_settled

QUIET = 8
MANY = "".join(f"10.{n >> 9}.{n >> 1 & 255}.{n % 2 * 128}/26\n" for n in range(100_000))


@pytest.fixture
def banned(tmp_path):
    (tmp_path / "banned").touch()
    return tmp_path / "banned"


def at(network, number, *flags):
    return network.public(listen=f"127.1.{number}.1:0", flags=["--dial-from", f"127.1.{number}.1", *flags])


def host(address):
    return address.rpartition(":")[0]


def reload(node):
    """Returns the line that it logs."""
    def lines():
        return [line for line in node.log.read_text().splitlines() if "SIGHUP" in line]

    before = len(lines())
    node.process.send_signal(signal.SIGHUP)
    return wait_for(lambda: lines()[before:], "the reload")[0]


def is_turned_away(node, caller):
    with connect(node.listen, caller) as link:
        return link.recv(1) == b""


def test_a_list_as_people_keep_it_turns_away_just_its_callers(network, banned):
    text = f"\ufeff# spies\n\n 127.2.0.5\t# one\n127.3.9.9/16 ; a range\n{MANY}::/0\n\ufeff[::ffff:127.4.0.0]/120\u00a0"
    banned.write_bytes(text.replace("\n", "\r\n").encode())
    node = at(network, 0, "--ban-list", banned)
    assert all(is_turned_away(node, caller) for caller in ("127.2.0.5", "127.3.0.1", "127.3.255.254", "127.4.0.255"))
    for caller in "127.2.0.4", "127.2.0.6", "127.2.255.254", "127.4.1.1":
        RawPeer(node, caller).socket.close()
    assert "100004 banned ranges" in reload(node)


@pytest.mark.parametrize("line", ["192.0.2.1:7400", "spy.example", "192.0.2.0/33", "192.0.2/24",
                                  "010.0.0.1", "::1 ::2", "1.2.3.4/", "::ffff:1.2.3.0/24"])
def test_a_bad_line_is_named(banned, tmp_path, line):
    banned.write_text(f"192.0.2.1\n\n{line}\n")
    result = larkspur("node", "--data", tmp_path / "data", "--ban-list", banned, "--check")
    assert result.returncode == 2 and f"{banned}:3: '{line}'" in result.stderr


def test_a_reload_ends_every_kind_of_named_or_inbound_link_and_another_brings_them_back(network, banned):
    peer, first, quiet, other = (at(network, number) for number in range(1, 5))
    named = ["--connect", peer.listen, "--connect", other.listen]
    named += ["--first-hop", first.listen, "--quiet-hop", quiet.listen]
    node = at(network, 0, "--ban-list", banned, *named)
    everybody = {peer.listen, other.listen, first.listen, quiet.listen}
    wait_for(lambda: outbound(node) | hops(node) == everybody, "its links")
    callers = [RawPeer(node, "127.1.1.9").socket, RawPeer(node, "127.1.1.9", features=QUIET).socket]
    wait_for(lambda: node.status()["peers"]["inbound"], "a caller")

    banned.write_text("127.1.0.0/22\n")
    reload(node)
    assert node.peers() | hops(node) == {other.listen} and all(map(hangs_up, callers))
    wait_for(lambda: node.log.read_text().count("failed: it is on the ban list") >= 2, "it to refuse to dial")
    wait_for(lambda: not any(each.peers() for each in (peer, first, quiet)), "the far ends to be alone")

    banned.write_text("")
    reload(node)
    wait_for(lambda: outbound(node) | hops(node) == everybody, "its links again")


def test_a_name_is_not_dialled_at_a_banned_address_nor_is_one_through_a_proxy(network, lone, banned, proxy):
    proxy.start()
    banned.write_text("127.0.0.1\n::1\n")
    other = at(network, 1)
    by_name = network.home(flags=["--ban-list", banned, "--seed-node", lone.listen.replace("127.0.0.1", "localhost")])
    proxied = network.home(lone, other, flags=["--ban-list", banned, *proxy.flags])
    for node in by_name, proxied:
        wait_for(lambda node=node: "it is on the ban list" in node.log.read_text(), "it to refuse to dial")
    wait_for(lambda: proxied.peers() == {other.listen}, "the proxy to serve, though its own address is banned")
    assert lone.listen not in proxy.log.read_text() and not lone.peers()


def test_discovery_replaces_banned_peers_and_hops_and_payments_go_on(network, banned):
    seed = at(network, 0)
    publics = [at(network, number, "--seed-node", seed.listen) for number in range(1, 22)]
    wait_for(lambda: "larkspur_known_addresses 21\n" in seed.get("/metrics"), "the seed to know everybody", 60)
    home = wait_settled(network.home(flags=["--seed-node", seed.listen, "--ban-list", banned]))
    publics[0].wait_holds(home.accept([Wallet().pay()]))
    spies = hops(home) | set(sorted(outbound(home))[:2])
    banned.write_text("\n".join(map(host, spies)))
    reload(home)
    assert not spies & (hops(home) | outbound(home))
    assert not spies & (hops(wait_settled(home)) | outbound(home))
    publics[0].wait_holds(home.accept([Wallet().pay()]))


def test_no_payment_goes_through_the_proxy_to_a_banned_recipient(network, banned, proxy):
    proxy.start()
    seed = at(network, 0)
    spies = [at(network, number, "--seed-node", seed.listen) for number in range(1, 4)]
    wait_for(lambda: "larkspur_known_addresses 3\n" in seed.get("/metrics"), "the seed to know everybody", 60)
    node = network.home(flags=["--seed-node", seed.listen, "--send-proxy", proxy.address, "--ban-list", banned])
    wait_for(lambda: node.status()["send_proxy"]["recipients"] == 4, "recipients")
    banned.write_text("\n".join(host(spy.listen) for spy in spies))
    reload(node)
    assert node.status()["send_proxy"]["recipients"] == 1
    seed.wait_holds(node.accept([Wallet().pay() for _ in range(20)]))
    assert seed.listen in proxy.log.read_text() and not any(spy.listen in proxy.log.read_text() for spy in spies)


def test_a_reload_takes_the_level_and_the_limits_or_else_nothing(network, banned, tmp_path):
    def configure(**keys):
        file.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items()))

    def limits():
        names = "larkspur_pool_limit", 'larkspur_peer_slots{direction="in'
        return [line.split()[1] for line in node.get("/metrics").splitlines() if line.startswith(names)]

    file = tmp_path / "node.toml"
    configure(pool_mb=0.05, max_inbound=3)
    node = gateway(network, flags=["--config", file])
    homes = [network.home(node).wait_ready() for _ in range(3)]
    while (answer := node.submit(refused := Wallet().pay(size=1000, fee=10**9))).status == 202:
        homes[0].wait_holds([refused])
    assert answer.body["code"] in ("pool-full", "queue-full")

    wanted = {"pool_mb": 1, "max_inbound": 1, "log_level": "debug", "public_api_rate": 1, "ban_list": str(banned)}
    banned.write_text("127.0.0.1\nspy\n")
    os.mkfifo(tmp_path / "pipe")
    for keys, fault in [({}, f"{banned}:2: 'spy'"), ({"outbound": "x"}, f"{file}:6: outbound"),
                        ({"ban_list": "/no/such"}, "/no/such"), ({"ban_list": str(tmp_path / "pipe")}, "is a pipe")]:
        configure(**wanted | keys)
        assert "changes nothing" in (line := reload(node)) and fault in line
        assert limits() == ["3", "52428"] and len(node.peers()) == 3 and " debug " not in node.log.read_text()

    banned.write_text("")
    configure(**wanted)
    assert "restart" not in reload(node) and limits() == ["1", "1048576"]
    wait_for(lambda: [bool(home.status()["peers"]["outbound"]) for home in homes].count(True) == 1, "two to be dropped")
    assert " debug " in node.log.read_text()
    node.accept([refused])
    wait_for(lambda: ask(node, "/readyz").status == 429, "the new rate")

    configure(**wanted | {"max_inbound": 3, "outbound": 5})
    assert "the other changes need a restart" in reload(node)
    wait_for(lambda: len(node.peers()) == 3, "all to be back", 60)
