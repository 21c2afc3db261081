"""What a shop is promised, each with a few nodes and one payer. Runs with a chain check the same under load."""

import asyncio

import pytest

from .chain import hash_of, tell
from .chain_record import CAP
from .node import until
from .wallet import SMALLEST, Wallet, id_of

SHOP, OTHER_SHOP = bytes([1] * 32), bytes([2] * 32)
COST = 2001  # Of a wallet's usual payment.


async def chained(bench, wallet, balance, *peers, public=False, next_nonce=1):
    """A node that knows of the payer's funds and follows both shops. A public one keeps its port through restarts."""
    node = await bench.node("--ledger", "chain", *(flag for peer in peers for flag in ("--connect", peer.address)),
                            public=public)
    if public:
        node.flags[node.flags.index("--listen") + 1] = node.address
    for payee in (SHOP, OTHER_SHOP):
        await node.api.events(payee.hex())
    await tell(node, 1, wallet, balance, next_nonce, **link(1, 0))
    return node


def link(block, parent):
    return {"hash": hash_of(block), "parent": hash_of(parent)}


async def story(node, raw):
    """The types of a payment's events so far."""
    return [event["type"] for event in await node.api.events(raw[37:69].hex()) if event.get("id") == id_of(raw)]


async def told(node, raw, *last, seconds=10):
    async def has_come():
        return (await story(node, raw))[-len(last) :] == list(last)

    await until(has_come, seconds, f"the events {last}")


async def gaps(node):
    return [event for event in await node.api.events(SHOP.hex()) if event["type"] == "gap"]


async def covered(node, raw):
    return (await node.api.transaction(id_of(raw))).json.get("covered")


async def lose_cover(*sales):
    """Each (node, payment) must stop being covered within the 30 s that follow a heal, by id and in the stream."""

    async def all_lost():
        return all(["uncovered" in await story(*sale) and await covered(*sale) is False for sale in sales])

    await until(all_lost, 30, "both rivals to lose their cover")


async def push(bench, node, payments):
    """Sends them unasked, on as many links as it takes, and returns once the node has read them."""
    for start in range(0, len(payments), 9900):
        peer = await bench.peer(node)
        for i in range(start, min(start + 9900, len(payments)), 330):
            peer.push(payments[i : i + 330])
        await peer.whole_tally()
        peer.close()


async def lose_power(node):
    node.kill()
    node.disk.lose_power()
    await node.start()


async def join(ends, between):
    for end, hub in zip(ends, between):
        end.flags += ["--connect", hub.address]
        await end.restart()


@pytest.mark.parametrize("nonce", [1, 3])
@pytest.mark.parametrize("power_loss", [False, True])
async def test_no_race_of_other_nonces_keeps_a_rival_silent_on_a_line_of_nodes(bench, wallet, nonce, power_loss):
    """The ends cover a rival each with the payer's last coin. The two nodes between them are full of other nonces."""
    between = [await chained(bench, wallet, nonce * COST, public=True)]
    between.append(await chained(bench, wallet, nonce * COST, between[0], public=True))
    for node in between:
        await push(bench, node, [wallet.pay(nonce=other) for other in range(40, nonce, -1)])
        await until(node.api.ids, 10, "the other nonces")
    lower, ends = [wallet.pay(nonce=other) for other in range(1, nonce)], []
    rivals = [wallet.pay(nonce=nonce, payee=payee) for payee in (SHOP, OTHER_SHOP)]
    for raw in rivals:
        ends.append(await chained(bench, wallet, nonce * COST, public=True))
        await push(bench, ends[-1], [*lower, raw])
        await told(ends[-1], raw, "seen", "covered")
    for node in between + ends if power_loss else ():
        await lose_power(node)
    await join(ends, between)
    await lose_cover(*zip(ends, rivals))
    for end, raw, rival in zip(ends, rivals, rivals[::-1]):
        assert (await end.api.transaction(id_of(raw))).json["conflicts"] == [id_of(rival)]
        assert "conflict" in await story(end, raw)


async def test_an_acknowledged_rival_gets_out_though_its_stem_is_swallowed_and_its_payer_overspends(bench, wallet):
    hub, swallower = await chained(bench, wallet, COST, public=True), await bench.listener()
    rivals = [wallet.pay(nonce=1, payee=payee) for payee in (SHOP, OTHER_SHOP)]
    await push(bench, hub, [wallet.pay(nonce=9), rivals[0]])
    await told(hub, rivals[0], "seen", "covered")
    home = await chained(bench, wallet, COST, swallower)
    await bench.pay(home, rivals[1])
    await until(swallower.stems, 10)
    swallower.peers[0].offer([wallet.pay(nonce=2), rivals[1]])
    await told(home, rivals[1], "seen", "covered")
    home.flags += ["--connect", hub.address]
    await lose_power(home)
    await lose_cover((hub, rivals[0]), (home, rivals[1]))


async def test_rivals_with_different_nonces_both_lose_their_cover(bench, wallet):
    """One large payment and the second of two small ones can't both be confirmed."""
    large = wallet.pay(nonce=1, amount=COST + 1, payee=SHOP)
    small = [wallet.pay(nonce=1), wallet.pay(nonce=2, payee=SHOP)]
    hub, *ends = [await chained(bench, wallet, 2 * COST, public=True) for _ in range(3)]
    for end, payments in zip(ends, ([large], small)):
        await push(bench, end, payments)
        await told(end, payments[-1], "seen", "covered")
    await join(ends, [hub, hub])
    await lose_cover((ends[0], large), (ends[1], small[1]))


async def test_100000_other_nonces_keep_no_rival_silent_at_the_edge_of_the_cap(bench, wallet):
    """The node between the ends gets them all, highest first. The rivals are the last that the cap can cover."""
    middle, below = 50_001, CAP // SMALLEST - 1
    spends = [wallet.pay(size=SMALLEST, nonce=nonce) for nonce in range(1, 2 * middle) if nonce != middle]
    hub, *ends = [await chained(bench, wallet, 2**40, public=True, next_nonce=middle - below) for _ in range(3)]
    await push(bench, hub, spends[::-1])
    rivals = [wallet.pay(size=SMALLEST, nonce=middle, payee=payee) for payee in (SHOP, OTHER_SHOP)]
    for end, raw in zip(ends, rivals):
        await push(bench, end, [*spends[middle - 1 - below : middle - 1], raw])
        await told(end, raw, "seen", "covered")
    await join(ends, [hub, hub])
    await lose_cover(*zip(ends, rivals))


async def test_cover_needs_every_earlier_nonce_and_the_balance(bench, wallet):
    node = await chained(bench, wallet, 2 * COST, public=True)
    first, second = (wallet.pay(payee=SHOP) for _ in range(2))
    await push(bench, node, [second])
    await told(node, second, "seen")
    assert await covered(node, second) is False
    await push(bench, node, [first])
    await told(node, second, "seen", "covered")
    await tell(node, 2, wallet, 2 * COST - 1, **link(2, 1))
    assert [await covered(node, raw) for raw in (first, second)] == [True, False]
    await told(node, second, "uncovered")
    await tell(node, 3, wallet, 2 * COST, **link(3, 2))
    await told(node, second, "seen", "covered", "uncovered", "covered")
    assert await node.api.ids() == [id_of(second), id_of(first)]


async def confirmed_while_away(bench, wallet):
    """A hub that holds a confirmed sale, and the shop's node, which is down and has heard of neither."""
    hub = await chained(bench, wallet, 10**6, public=True)
    shop, raw = await chained(bench, wallet, 10**6, hub), wallet.pay(payee=SHOP)
    await shop.ready()
    shop.kill()
    await push(bench, hub, [raw])
    await hub.holds([id_of(raw)])
    await tell(hub, 2, wallet, 10**5, 2, [raw], **link(2, 1))
    await asyncio.sleep(5)  # Until no tally covers it any more.
    return hub, shop, raw


@pytest.mark.parametrize("trouble", [None, "cut off", "power loss"])
async def test_a_sale_that_was_confirmed_while_the_shops_node_was_down_is_shown(bench, wallet, trouble):
    hub, shop, raw = await confirmed_while_away(bench, wallet)
    if trouble:
        hub.kill()
    await shop.start()
    await tell(shop, 2, wallet, 10**5, 2, [raw], **link(2, 1))
    if trouble:
        await (lose_power(shop) if trouble == "power loss" else asyncio.sleep(8))
        await hub.start()
    await told(shop, raw, "seen", "confirmed", seconds=30)
    assert not await gaps(shop)


async def test_a_sale_that_no_peer_holds_is_shown_too(bench, wallet):
    _, shop, raw = await confirmed_while_away(bench, wallet)
    private = wallet.pay(payee=SHOP)
    await shop.start()
    await tell(shop, 2, wallet, 10**5, 3, [raw, private], **link(2, 1))
    assert [await story(shop, sale) for sale in (raw, private)] == [["seen", "confirmed"]] * 2
    assert not await gaps(shop)


@pytest.mark.parametrize("denies", [True, False])
async def test_hostile_peers_that_deny_a_sale_or_stall_cause_no_gap(bench, wallet, denies):
    hub, shop, raw = await confirmed_while_away(bench, wallet)
    liars = [await bench.listener(on_peer=lambda peer: setattr(peer, "denies", denies)) for _ in range(7)]
    shop.flags[2:2] = [flag for liar in liars for flag in ("--connect", liar.address)]
    await shop.start()
    await tell(shop, 2, wallet, 10**5, 2, [raw], **link(2, 1))
    await told(shop, raw, "seen", "confirmed", seconds=30)
    assert not await gaps(shop)


@pytest.mark.parametrize("depth", [1, 100])
@pytest.mark.parametrize("power_loss", [False, True])
async def test_what_only_a_dropped_block_settled_is_unsettled_again(bench, wallet, depth, power_loss):
    node = await chained(bench, wallet, 10**6, public=True)
    confirmed, replaced = (wallet.pay(payee=SHOP) for _ in range(2))
    ids = [id_of(confirmed), id_of(replaced)]
    for raw in (confirmed, replaced):
        await push(bench, node, [raw])
        await told(node, raw, "covered")
    entries = await node.api.page()
    for height in range(2, depth + 2):
        await tell(node, height, wallet, 5, 3, [confirmed] if height == 2 else [], **link(height, height - 1))
    await told(node, confirmed, "confirmed")
    await told(node, replaced, "replaced")
    await tell(node, 2, Wallet("another"), 1, **link(1000, 1))
    if power_loss:
        await lose_power(node)
    assert [await node.state(tx) for tx in ids] == ["seen", "seen"]
    assert await covered(node, replaced) and await node.api.page() == entries
    await told(node, confirmed, "seen", "covered", "confirmed", "unsettled", "covered")
    await told(node, replaced, "seen", "covered", "replaced", "unsettled", "covered")
    await (await chained(bench, wallet, 10**6, node)).holds(ids)


async def test_a_block_that_fits_no_branch_is_refused_and_changes_nothing(bench, wallet):
    node = await chained(bench, wallet, 10**6)
    ruin = [{"key": wallet.key.hex(), "balance": 0, "next_nonce": 9}]
    for code, step in (("unknown-parent", await node.step(2, accounts=ruin, **link(7, 6))),
                       ("missing-accounts", await node.step(1, **link(8, 0)) | {"accounts": []})):
        assert (await node.api.post_step(node.chain_token(), step)).outcome == (409, code)
    account = (await node.api.get(f"/v1/accounts/{wallet.key.hex()}")).json
    assert (account["balance"], account["height"]) == (10**6, 1)


async def test_a_stream_that_nobody_reads_loses_no_change_through_power_losses(bench, wallet):
    """Power fails straight after each answer that changes the payment."""
    node, raw = await chained(bench, wallet, 10**6, public=True), wallet.pay(payee=SHOP)
    await lose_power(node)
    await push(bench, node, [raw])
    await node.holds([id_of(raw)])
    await lose_power(node)
    for block, (next_nonce, confirmed) in enumerate([(2, [raw]), (1, []), (2, [])], 2):
        await tell(node, 2, wallet, 10**6, next_nonce, confirmed, **link(block, 1))
        await lose_power(node)
        await asyncio.sleep(1)
    await told(node, raw, "seen", "covered", "confirmed", "unsettled", "covered", "replaced")


async def test_a_cursor_from_a_wiped_disk_gets_a_gap(bench, wallet):
    node = await chained(bench, wallet, 10**6)
    (start,) = await node.api.events(SHOP.hex())
    node.kill()
    node.disk.wipe()
    await node.start()
    events = (await node.api.get(f"/v1/events?payee={SHOP.hex()}&after={start['cursor']}")).json["events"]
    assert (events[0]["type"], events[0]["reason"]) == ("gap", "unknown-cursor")
