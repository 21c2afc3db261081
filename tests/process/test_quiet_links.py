"""Real nodes with default settings find two hops, keep them through restarts, and tell only their operator."""

from nodes import wait_for
from test_discovery import outbound, seeded

USED = slice(21 + 18, -32, 20)  # the marks of the hops, as peers/saved_book.hpp lays them out


def hops(node):
    return {link["address"] for link in node.get("/v1/peers")["quiet_links"]}


def wait_settled(node):
    wait_for(lambda: (len(outbound(node)), len(hops(node))) == (6, 2), f"the peers and hops of {node.data.name}")
    return node.wait_ready()


def test_a_sender_keeps_its_hops_through_their_restarts_and_its_own(network, wallet):
    seed = network.public()
    publics = {node.listen: node for node in [seed, *(network.public(flags=seeded(seed.listen)) for _ in range(17))]}
    for node in publics.values():
        wait_settled(node)
    home = wait_settled(network.home(flags=[*seeded(seed.listen), "--log-level", "debug"]))
    drawn = hops(home)
    assert not drawn & outbound(home)

    # Each hop is away in turn, so the other must carry the payment.
    for away, staying in sorted(drawn), sorted(drawn, reverse=True):
        logged = len(home.log.read_text())
        publics[away].kill()
        wait_for(lambda: len(hops(home)) == 1, "the link to end")
        assert f"{away} closed: it hung up" not in home.log.read_text()[logged:]
        publics[staying].wait_holds(home.accept([wallet.pay()]))
        assert hops(home) == {staying}
        publics[away].start()
        wait_for(lambda: hops(home) == drawn, "the hop to be dialled again")

    wait_for((home.data / "quiet-hops").exists, "the hops to be saved")
    wait_for(lambda: (home.data / "quiet-hops").read_bytes()[USED] == b"\1\1", "both hops to be saved as used")
    home.kill()
    (home.data / "address-book").unlink()
    assert hops(wait_settled(home.start())) == drawn

    # A folder of the last release has a book and no hops.
    home.stop()
    (home.data / "quiet-hops").unlink()
    seed.wait_holds(wait_settled(home.start()).accept([wallet.pay()]))


def test_a_crash_just_after_the_first_payment_keeps_its_hop(network, wallet):
    seed = network.public()
    for node in [network.public(flags=seeded(seed.listen)) for _ in range(17)]:
        wait_settled(node)
    home = network.home(flags=seeded(seed.listen))
    wait_for(lambda: len(hops(home)) == 2, "its hops")
    [payment] = home.accept([wallet.pay()])
    wait_for(lambda: seed.status()["pool"]["transactions"], "the payment to get out")
    home.kill()
    assert seed.state(payment) == "seen"
    assert 1 in (home.data / "quiet-hops").read_bytes()[USED]


def test_a_full_node_admits_a_quiet_link_and_does_not_list_it(network, wallet):
    hub = network.public()
    hop = network.public(hub, flags=["--max-inbound", 0]).wait_ready()
    home = network.home(hub, flags=["--quiet-hop", hop.listen]).wait_ready()
    wait_for(lambda: hops(home) == {hop.listen}, "the quiet link")
    hop.wait_holds(home.accept([wallet.pay()]))
    assert hops(home) == {hop.listen} and home.peers() == hop.peers() == {hub.listen}
    assert hop.status()["peers"] == home.status()["peers"] == {"outbound": 1, "inbound": 0}
    assert hop.listen not in home.log.read_text()
