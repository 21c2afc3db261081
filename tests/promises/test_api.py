"""What docs/interfaces.md and docs/shops-and-wallets/api.md promise to wallets and shops."""

import asyncio
import json
import statistics
import time

import pytest

from . import wire
from .node import REPOSITORY, Node, until
from .peer import Peer
from .plans import CORES
from .wallet import JUNK, Wallet, id_of

TERMS = "payer", "payee", "amount", "fee", "nonce", "expiry"


async def test_the_published_vectors_get_the_published_answers(bench):
    vectors = json.loads((REPOSITORY / "tests/data/transaction-vectors.json").read_text())
    bench.nodes.append(Node(bench.folder, clock_shift=int(vectors["now_minutes"] * 60 - time.time()) + 10))
    node = await bench.nodes[0].start()
    for vector in vectors["invalid"]:
        status = 413 if vector["code"] == "too-large" else 422
        assert (await node.api.submit(bytes.fromhex(vector["hex"]))).outcome == (status, vector["code"]), vector["why"]
    assert await bench.pay(node, *(bytes.fromhex(v["hex"]) for v in vectors["valid"])) == [
        vector["id"] for vector in vectors["valid"]]


async def test_junk_is_refused_with_a_problem_document_and_leaves_no_trace(bench, wallet):
    node = await bench.node()
    for raw, expected in [(wallet.junk(how), JUNK[how]) for how in JUNK] + [(b"", (422, "malformed"))]:
        answer = await node.api.submit(raw)
        assert answer.outcome == expected
        assert answer.headers["content-type"] == "application/problem+json"
        assert answer.json["status"] == answer.status and answer.json["title"]
        assert (await node.api.transaction(id_of(raw))).status == 404
    await bench.pay(node, wallet.pay(amount=2**64 - 2, fee=1), wallet.pay(fee=0), wallet.pay(nonce=2**64 - 1))


async def test_a_wallets_expiry_must_lie_5_to_60_minutes_ahead(bench, wallet):
    node = await bench.node()
    await until(lambda: 2 < time.time() % 60 < 55)
    answers = {minutes: (await node.api.submit(wallet.pay(minutes=minutes))).status for minutes in (0, 4, 6, 60, 61)}
    assert answers == {0: 422, 4: 422, 6: 202, 60: 202, 61: 422}


async def test_a_repeat_gets_the_same_answer_at_every_stage_and_one_delivery(bench, wallet):
    hub, home = await bench.pair()
    raw = wallet.pay()
    (tx,), *_ = await asyncio.gather(*(bench.pay(home, raw) for _ in range(20)))
    await home.holds([tx])
    await hub.holds([tx])
    home.kill()
    home.clock_shift = 17 * 60  # By now too near its expiry to be taken as new.
    await home.start()
    await bench.pay(home, raw)
    await bench.pay(hub, raw)
    await asyncio.sleep(2.5)
    assert await home.api.ids() == await hub.api.ids() == [tx]


async def test_a_payment_is_relaying_then_seen_then_expired(bench, wallet):
    hub, home = await bench.pair()
    early, late = await bench.pay(home, wallet.pay(minutes=10), wallet.pay(minutes=40))
    answer = (await home.api.transaction(early)).json
    own = "acknowledged_at_ms", "hops_tried"
    assert set(answer) == {"id", "state", "conflicts", "hex", "pledged", "waiting_for", "signed_by", *TERMS, *own}
    assert (answer["id"], answer["state"], answer["conflicts"]) == (early, "relaying", [])
    await home.holds([early, late])
    assert (await home.api.transaction(early)).json["state"] == "seen"
    assert (await home.api.status())["pool"] == {"transactions": 2, "bytes": 600}
    survivor = [entry for entry in await home.api.page() if entry["id"] == late]
    home.kill()
    home.clock_shift = 11 * 60
    await home.start()
    await home.ready()
    assert await home.api.page() == survivor
    assert (await home.api.transaction(early)).json.get("state") == "expired"


async def test_a_swallowed_payment_is_relaying_until_a_peer_holds_it(bench, wallet):
    swallowers = [await bench.listener() for _ in range(2)]
    hub = await bench.node(*(flag for one in swallowers for flag in ("--connect", one.address)), public=True)
    (tx,) = await bench.pay(hub, wallet.pay())
    await hub.holds([tx])
    await asyncio.sleep(3)
    assert await hub.state(tx) == "relaying"
    assert [one.stems() for one in swallowers] == [[tx], [tx]]
    await hub.restart()
    await hub.holds([tx])
    assert await hub.state(tx) == "relaying"
    await (await bench.node("--connect", hub.address)).holds([tx])
    honest = await bench.node(public=True)
    hub.flags += ["--connect", honest.address]
    await hub.restart()
    await honest.holds([tx])
    await hub.reaches(tx, "seen", 30)


@pytest.mark.parametrize("full", [2, 3])
async def test_wallets_are_refused_only_while_most_outbound_peers_are_full(bench, wallet, full):
    """Two of four are not most, and inbound peers have no say."""
    outbound = [await bench.listener() for _ in range(4)]
    hub = await bench.node(*(flag for one in outbound for flag in ("--connect", one.address)), public=True)
    await until(lambda: all(one.peers and one.peers[0].heard for one in outbound), what="four links")
    claimants = [one.peers[0] for one in outbound[:full]] + [await bench.peer(hub, listens=True) for _ in range(8)]
    earlier = wallet.pay()
    await bench.pay(hub, earlier)
    for peer in claimants:
        peer.send(wire.STATUS, True, 0)
        await peer.whole_tally()
    raw = wallet.pay()
    if full == 3:
        answer = await hub.api.submit(raw)
        assert answer.outcome == (503, "pool-full") and "retry-after" in answer.headers
        await bench.pay(hub, earlier)
        claimants[0].send(wire.STATUS, False, 0)
        await claimants[0].whole_tally()
    await bench.pay(hub, raw)


async def test_a_node_with_a_larger_pool_than_its_full_peer_acknowledges_nothing_that_would_go_nowhere(bench, wallet):
    hub = await bench.node("--pool-mb", 1, public=True)
    home = await bench.node("--connect", hub.address)
    await home.ready()
    acknowledged = []
    for _ in range(150):
        payments = [wallet.pay(size=1000, fee=2**30) for _ in range(10)]
        answers = await asyncio.gather(*map(home.api.submit, payments))
        acknowledged += [id_of(raw) for raw, answer in zip(payments, answers) if answer.status == 202]
        if refused := [answer for answer in answers if answer.status != 202]:
            break
        await hub.holds(acknowledged[:-100])
    assert refused and {answer.outcome for answer in refused} == {(503, "pool-full")}
    await hub.holds(acknowledged)


class PulsingPeer(Peer):
    features = wire.WITH_PULSES


@pytest.mark.skipif(CORES < 8, reason="checking 9,000 signatures a second needs cores to spare")
@pytest.mark.parametrize("rate, least, seconds", [(9000, 7000, 6), (4500, 4000, 20)])
async def test_while_a_busy_network_lags_a_busy_wallet_is_refused_and_its_retry_is_delivered(
        bench, wallet, rate, least, seconds):
    """A mild overload must last, since a new node takes its first 15 s for the rush after a fault."""
    network = await bench.listener(make_peer=lambda link: PulsingPeer(link, listens=True))
    flood = Wallet("flood")
    batches = [[flood.pay(size=163) for _ in range(rate // 50)] for _ in range(50 * seconds)]
    home = await bench.node("--connect", network.address)
    await home.ready()
    await until(lambda: network.peers[0].messages(wire.SUBSCRIBE))  # Until then, a home node ignores pushes.
    network.peers[0].on_stem = lambda peer, bodies: peer.push(bodies)
    start, own, waiting = time.monotonic(), [], []
    for tick, batch in enumerate(batches):
        await asyncio.sleep(start + tick / 50 - time.monotonic())
        network.peers[0].push(batch)
        if tick % 5 == 0:
            network.peers[0].send(wire.PULSE, 20 * tick, rate, 50, 0, [])
        own += [wallet.pay(), wallet.pay()]
        waiting += [asyncio.create_task(home.api.submit(raw)) for raw in own[-2:]]
    if (await home.api.status())["pool"]["transactions"] < least * (time.monotonic() - start):
        pytest.skip(f"this machine could not take {least} a second")
    refused = [(raw, answer) for raw, answer in zip(own, await asyncio.gather(*waiting)) if answer.status != 202]
    assert refused and all(answer.outcome == (503, "queue-full") for _, answer in refused)
    raw, last = refused[-1]

    async def retry():
        await asyncio.sleep(int(last.headers["retry-after"]))
        return (await home.api.submit(raw)).status == 202

    await until(retry, 10, "the refusals to end")
    delivered = home.api.stream(f"after={rate * seconds}&hex=false")
    while (await anext(delivered))[1]["id"] != id_of(raw):
        pass


async def test_a_conflict_is_refused_against_the_pool_but_two_that_race_are_both_flagged(bench, wallet):
    """The nodes are linked only once both have acknowledged, since a stem can outrun the next request."""
    hub, home = await bench.node(public=True), await bench.node()
    first = wallet.pay()
    ids = await bench.pay(home, first) + await bench.pay(hub, wallet.spend_again(first))
    home.flags += ["--connect", hub.address]
    await home.restart()
    for node in (hub, home):
        await node.holds(ids)
        assert [(await node.api.transaction(tx)).json["conflicts"] for tx in ids] == [ids[1:], ids[:1]]
        assert (await node.api.submit(wallet.spend_again(first, amount=3))).outcome == (409, "conflict")
        await bench.pay(node, first)


async def test_of_many_spends_of_one_nonce_every_node_flags_two(bench, wallet):
    hub, home = await bench.pair()
    first = wallet.pay()
    spends = [wallet.spend_again(first, amount) for amount in range(2, 40)]
    (await bench.peer(hub, listens=True)).stem(spends)

    async def flagged(node):
        return any([(await node.api.transaction(tx)).json["conflicts"] for tx in await node.api.ids()])

    for node in (hub, home):
        await until(lambda: flagged(node), 10)


async def test_the_pool_pages_filters_and_resumes(bench, wallet):
    hub, home = await bench.pair()
    shop = Wallet("shop").key
    payments = [wallet.pay(payee=shop if i % 3 == 0 else bytes(32)) for i in range(30)]
    await hub.holds(await bench.pay(home, *payments))
    entries = await hub.api.page("limit=10000")
    assert [entry["seq"] for entry in entries] == list(range(1, 31))
    assert {entry["id"]: entry["hex"] for entry in entries} == {id_of(raw): raw.hex() for raw in payments}
    page = (await hub.api.get(await hub.api.pool("after=5&limit=7"))).json
    assert page.pop("epoch") and page == {"entries": entries[5:12], "next_after": 12}
    assert await hub.api.page("after=30") == []
    assert await hub.api.page("limit=999999") == entries
    assert set((await hub.api.page("hex=false"))[0]) == {"seq", "id", "at_ms", *TERMS}
    for_the_shop = [entry for entry in entries if entry["hex"][74:138] == shop.hex()]
    assert len(for_the_shop) == 10 and await hub.api.page(f"payee={shop.hex()}") == for_the_shop
    stream = hub.api.stream(f"payee={shop.hex()}", last_event=for_the_shop[6]["seq"])
    assert [await anext(stream) for _ in range(3)] == [(entry["seq"], entry) for entry in for_the_shop[7:]]
    _, tx = await bench.pay(home, wallet.pay(), wallet.pay(payee=shop))
    assert (await anext(stream))[1]["id"] == tx


async def test_a_reader_waits_about_100_ms_past_at_ms(bench, wallet):
    hub = await bench.node(public=True)
    peer, stream, waits = await bench.peer(hub, listens=True), hub.api.stream(), []
    for _ in range(15):
        peer.offer([wallet.pay()])
        _, entry = await anext(stream)
        waits.append(time.time() - entry["at_ms"] / 1000)
    assert 0 <= min(waits) and statistics.median(waits) < 0.15, waits


async def test_a_node_is_ready_only_once_it_has_peers_and_has_caught_up(bench, wallet):
    hub = await bench.node(public=True)
    assert not (await hub.api.status())["ready"]
    peer = await bench.peer(hub, listens=True)
    payments = [wallet.pay() for _ in range(3000)]
    peer.offer(payments)
    await hub.holds(map(id_of, payments))
    assert len(await hub.api.page("hex=false")) == 1000
    home = await bench.node("--connect", hub.address)
    await home.ready()
    status = await home.api.status()
    assert (status["peers"], status["pool"]["transactions"]) == ({"outbound": 1, "inbound": 0}, 3000)
    assert {"min_fee", "network", "behind", "traffic"} <= set(status)


async def test_the_peer_table_metrics_and_description_are_served(bench):
    hub, home = await bench.pair()
    (peer,) = (await home.api.get("/v1/peers")).json["peers"]
    assert (peer["address"], peer["direction"], peer["listens"]) == (hub.address, "outbound", True)
    assert {"connected_seconds", "slices_pushed", "catching_up", "traffic"} <= set(peer)
    samples = [line for line in (await home.api.get("/metrics")).body.decode().splitlines() if line[0] != "#"]
    assert samples and all(float(line.rsplit(" ", 1)[1]) >= 0 for line in samples)
    paths = (await home.api.get("/openapi.json")).json["paths"]
    assert {"/v1/transactions", "/v1/transactions/{id}", "/v1/pool", "/v1/status", "/v1/peers"} <= set(paths)


async def test_bad_requests_get_their_documented_codes(bench, wallet):
    api = (await bench.node()).api
    for expected, request in [
        ((400, "bad-request"), ("GET", "/v1/pool?after=-1")),
        ((400, "bad-request"), ("GET", "/v1/pool?payee=zz")),
        ((404, "not-found"), ("GET", "/v2/status")),
        ((405, "method-not-allowed"), ("DELETE", "/v1/pool")),
        ((415, "unsupported-media-type"), ("POST", "/v1/transactions", wallet.pay(), {"Content-Type": "text/plain"})),
        ((413, "too-large"), ("POST", "/v1/transactions", bytes(20000), {"Content-Type": "application/octet-stream"})),
        ((431, "too-large"), ("GET", "/v1/status", b"", {"X-Padding": "x" * 9000})),
        ((403, "forbidden"), ("GET", "/v1/status", b"", {"Origin": "https://example.org"})),
        ((403, "forbidden"), ("GET", "/v1/status", b"", {"Sec-Fetch-Site": "cross-site"})),
        ((403, "forbidden"), ("GET", "/v1/status", b"", {"Host": "example.org"})),
    ]:
        assert (await api.request(*request)).outcome == expected, request[:2]
    assert (await api.get("/v1/status")).status == 200


async def test_off_loopback_every_request_needs_the_token(bench, wallet):
    node = await bench.node("--api", "0.0.0.0:0")
    token = (node.disk.folder / "api.token").read_text().strip()
    assert (await node.api.submit(wallet.pay())).outcome == (401, "unauthorized")
    for path in ("/v1/status", "/v1/pool", "/v1/peers", "/metrics", "/openapi.json"):
        for offered, status in (("", 401), (token[:-1], 401), (token + "0", 401), (token, 200)):
            assert (await node.api.get(path, {"Authorization": f"Bearer {offered}"})).status == status
