"""Short experiments on real nodes, for promises of tests/promises/LIST.md that the recorders' plans don't reach.

    /usr/bin/python3 tests/soak/probes.py PROBE SEED

It needs what soak.py needs, and exits in the same way.
"""
import asyncio, collections, contextlib, random, shutil, signal, socket, sys

sys.dont_write_bytecode = True
import lib
from lib import BROKEN, Block, Key, Net, minute, now, until
from tests.promises import wire
from tests.promises.peer import Peer

CHAIN, RICH = ["--ledger", "chain"], 10**15
bad, counts = [], collections.Counter()


def flag(promise, what):
    bad.append(promise)
    print(f"VIOLATION {promise} {what}", flush=True)


def funding(keys):
    return Block(None, accounts={key.hex: (RICH, 0) for key in keys})


async def stream(node):
    return {e["seq"]: e["id"] for e in await node.pool("&settled=true")}


async def lacking(node, ids, seconds):
    async def holds():
        return set(ids) <= set((await stream(node)).values())

    await until(holds, seconds)
    return set(ids) - set((await stream(node)).values())


async def dial(source, address):
    with source.inside():
        sock = socket.socket()
    sock.setblocking(False)
    await asyncio.get_running_loop().sock_connect(sock, (address.split(":")[0], int(address.split(":")[1])))
    return await asyncio.open_connection(sock=sock)


async def serve(node, host, port, handler):
    async def quietly(reader, writer):
        with contextlib.suppress(*BROKEN, asyncio.CancelledError), contextlib.closing(writer):
            await handler(reader, writer)

    with node.inside():
        return await asyncio.start_server(quietly, sock=socket.create_server((host, port)))


async def pipe(reader, writer, record):
    with contextlib.suppress(*BROKEN), contextlib.closing(writer):
        while data := await reader.read(65536):
            record += data
            writer.write(data)


async def damage(draw):
    """O4, R15, B1: one file of a stopped node is damaged, and the node starts on it, often with a wrong clock."""
    net = Net(1, 1, CHAIN)
    (hub, node), keys, shop = net.nodes, [Key() for _ in range(40)], Key().hex
    await net.start()
    blocks, txs = [funding(keys)], []
    await node.events(shop)
    for nonce in range(5):
        for n in net.nodes:
            await n.post(blocks[-1])
        txs += (batch := [key.pay(shop) for key in keys])
        assert not any(await node.submit(*batch[:30]) + await hub.submit(*batch[30:]))
        assert not await lacking(node, [tx.id for tx in txs], 20)
        blocks.append(Block(blocks[-1], batch[:10], {tx.payer: (RICH // 2, nonce + 1) for tx in batch[:10]}))
    await node.post(blocks[-1])
    await hub.stop()
    own = [key.pay(shop) for key in keys[10:]]  # These have not got out.
    assert not any(await node.submit(*own))
    await asyncio.sleep(1)
    before, events = await stream(node), {e["cursor"]: (e["type"], e.get("id")) for e in await node.events(shop)}
    await node.stop(draw.choice([signal.SIGTERM, signal.SIGKILL]))
    good = shutil.copytree(node.data, node.home / "good")
    names = sorted(f.name for f in good.iterdir() if f.stat().st_size and not f.name.endswith(".token"))
    for name, how in [(name, how) for name in names for how in ("flip", "flip", "flip", "flip", "zero", "cut", "cut")]:
        shutil.rmtree(node.data)
        shutil.copytree(good, node.data)
        data = bytearray((good / name).read_bytes())
        at = draw.randrange(len(data.rstrip(b"\0")) or 1)
        if how == "flip":
            data[at] ^= 1 << draw.randrange(8)
        else:
            data[at:at + 512 if how == "zero" else None] = bytes(len(data[at:at + 512])) if how == "zero" else b""
        (node.data / name).write_bytes(data)
        (node.home / "log").write_text("")
        clock = node.clock = draw.choice([0, 0, 7200, -7200])
        case = f"{name}, {how} at {at}, clock {clock}"
        try:
            await node.start()
            if node.clock:
                await node.stop()
                node.clock = 0
                await node.start()
        except RuntimeError:
            counts["refused"] += 1
            flag("O4", f"it does not start: {case}: {(node.home / 'log').read_text()[-300:]}")
            continue
        counts["started"] += 1
        await asyncio.sleep(0.3)
        known = [(await node.call(f"/v1/transactions/{tx.id}"))[0] == 200 for tx in own]
        await node.submit(*txs, *own)
        after, seqs = await stream(node), {id: seq for seq, id in before.items()}
        told = {(await node.call(await node.path_after(seq)))[0] for seq in (min(before), max(before))} == {409}
        if any(before.get(seq, id) != id or (seqs.get(id, seq) != seq and not told) for seq, id in after.items()):
            flag("O4", f"a seq changed its meaning: {case}")
        if any(events.get(e["cursor"], said := (e["type"], e.get("id"))) != said for e in await node.events(shop)):
            flag("S14", f"a cursor changed its meaning: {case}")
        if (await node.get(f"/v1/accounts/{keys[0].hex}")).get("next_nonce") != 5:
            flag("O4", f"a block is lost: {case}")
        if not events.keys() <= {e["cursor"] for e in await node.events(shop)}:
            flag("S13", f"an event is lost: {case}")
        if not all(known):
            flag("B1", f"{known.count(False)} acknowledged payments are unknown: {case}")
        await node.stop()


async def leaps(draw):
    """B1, O10, O11: a node takes payments, alone or not, through power cuts and starts with wrong clocks. At last its only peer comes back empty."""
    net = Net(1, 1)
    (hub, node), acknowledged, seqs = net.nodes, [], {}
    node.record_disk()
    await net.start()

    async def pay():
        while True:
            txs = [Key().pay(expiry=minute(node.clock) + draw.choice([10, 30, 55])) for _ in range(draw.choice([1, 5, 40]))]
            with contextlib.suppress(*BROKEN):
                codes = await node.submit(*txs)
                counts.update(code or "acknowledged" for code in codes)
                acknowledged.extend(tx for tx, code in zip(txs, codes) if code is None)
            await asyncio.sleep(0.05)

    async def read():
        for seq, id in (await stream(node)).items():
            if seqs.setdefault(id, seq) != seq:
                flag("O10", f"{id} was delivered twice")

    for step in range(14):
        paying = asyncio.create_task(pay())
        await asyncio.sleep(draw.uniform(0.3, 3))
        await read()
        await node.stop()
        paying.cancel()
        await node.on_disk("lose_power(lambda: random.random() < 0.5)")
        node.clock = draw.choice([0, 0, 0, 900, 2400, 7200, 86400 * 400, -600, -7200]) if step < 13 else 0
        if step == 13:
            await hub.stop()
            shutil.rmtree(hub.data)
            await hub.start()
        await node.start()
    start, valid = now(), [tx.id for tx in acknowledged if 2 < tx.expiry - minute() < 68]
    if lost := await lacking(hub, valid, 30):
        flag("O11", f"{len(lost)} of {len(valid)} acknowledged payments did not get out in 30 s, and {len(await lacking(hub, valid, 30))} not in 60")
    counts["valid at the end"], counts["seconds"] = len(valid), round(now() - start)
    await read()


async def snapshots(draw):
    """C5, S8, S9, S22: a shop's node is away, and then gets a step or a snapshot that is whole, or skips the sales."""
    net = Net(3, 4, CHAIN)
    keys, shop = [Key() for _ in range(60)], Key().hex
    await net.start()
    first = funding(keys)
    for node in net.nodes:
        await node.events(shop)
        await node.post(first)
    early, late = [key.pay(shop) for key in keys[:30]], [key.pay(shop) for key in keys[30:]]
    assert not any(await net.public[0].submit(*early))
    for node in net.nodes:
        assert not await lacking(node, [tx.id for tx in early], 15)
    for node in net.home:
        await node.stop()
    assert not any(await net.public[1].submit(*late[:25]))  # Nobody gets the last five.
    assert not await lacking(net.public[2], [tx.id for tx in late[:25]], 15)
    sales = early + late
    second = Block(first, sales, {tx.payer: (RICH // 2, 1) for tx in sales})
    third = Block(second)
    for node in net.public:
        await node.post(second), await node.post(third)

    async def returns(node, skips, snapshot):
        await node.start()
        assert await node.post(third, since=second.height * skips, snapshot=snapshot) == 200
        if draw.random() < 0.7:
            await asyncio.sleep(draw.choice([0, 0.02, 0.3]))
            await node.stop()
            await node.start()
        for _ in range(20):
            await node.post(third)
            await asyncio.sleep(2)
        events = await node.events(shop)
        gaps = [e for e in events if e["type"] == "gap"]
        reasons = [e["reason"] for e in gaps]
        counts.update(e["type"] for e in events)
        if any(e["type"] == "replaced" for e in events):
            flag("S22", f"{node.name} calls a paid sale replaced")
        if reasons != ["skipped-blocks"] * skips:
            flag("S9", f"{node.name} had {skips:d} blocks skipped, and its gaps are {reasons}")
        if not skips and (missed := {tx.id for tx in sales} - {e["id"] for e in events if e["type"] == "confirmed"}):
            flag("S8", f"{node.name} missed {len(missed)} sales")

    await asyncio.gather(*map(returns, net.home, [False, False, True, True], [False, True] * 2))


async def health(draw):
    """A14: /readyz and /livez against the status before and after them, through cuts, pauses and disk trouble."""
    net = Net(2, 1)
    node = net.nodes[2]
    node.record_disk()
    await net.start()

    async def sample(condition, seconds):
        end = now() + seconds
        while now() < end:
            one, ready, live, two = await node.is_("ready"), await node.call("/readyz"), await node.call("/livez"), await node.is_("ready")
            counts[f"{condition}: {ready[0]} {live[0]}"] += 1
            if one == two != (ready[0] == 200) or live[0] != 200 and two or any(status != 200 and len(body) < 5 for status, body in (ready, live)):
                flag("A14", f"{condition}: ready is {one}, with {ready} and {live}")
            await asyncio.sleep(draw.uniform(0, 0.05))

    await sample("calm", 1)
    for on, condition in (True, "cut"), (False, "healed"):
        net.cut([node], on)
        await sample(condition, 7)
    node.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(6)
    node.process.send_signal(signal.SIGCONT)
    await sample("resumed", 4)
    for trouble in "stall", None, "fail":
        node.disk.set_trouble(trouble)
        paying = asyncio.create_task(node.submit(Key().pay()))
        await sample(f"disk {trouble or 'mended'}", 6)
        await paying


async def links(draw):
    """R27, R28: a wiretap between a home node and a public one, which also rewrites greetings. Strangers ask for addresses."""
    net = Net(4, 2, discover=True)
    hub, tapped, stranger, taps, rewrite = net.nodes[0], net.nodes[4], net.nodes[5], [], False

    async def tap(reader, writer):
        far_reader, far_writer = await dial(tapped, hub.address)
        greeting = bytearray(await reader.readexactly(41))
        greeting[4] += rewrite  # The highest version that it speaks.
        far_writer.write(greeting)
        taps.append((greeting, bytearray()))
        await asyncio.gather(pipe(reader, far_writer, taps[-1][0]), pipe(far_reader, writer, taps[-1][1]))

    await serve(tapped, "127.0.0.1", 9000, tap)
    tapped.flags = ["--connect", "127.0.0.1:9000"]
    await net.start()
    txs = [Key().pay() for _ in range(200)]
    await tapped.submit(*txs[:100]), await stranger.submit(*txs[100:])
    assert not await lacking(tapped, [tx.id for tx in txs], 20)
    for _ in range(5):
        await tapped.stop()
        await net.start([tapped])
    seen = b"".join(up + down for up, down in taps)
    counts["bytes tapped"] = len(seen)
    if any(part in seen for tx in txs for part in (tx.raw[5:21], tx.raw[-16:], bytes.fromhex(tx.id)[:8])):
        flag("R28", "part of a payment crossed in the clear")
    if len({bytes(side[9:41]) for pair in taps for side in pair}) < 2 * len(taps):
        flag("R27", "a key was used on two links")
    peers = [Peer(await wire.Link(*await dial(stranger, hub.address)).shake_hands(True)) for _ in range(2)]
    await asyncio.sleep(1)
    if peers[0].nodes_salt == peers[1].nodes_salt:
        flag("R27", "a salt was used on two links")
    for node in net.public:
        link = await wire.Link(*await dial(tapped, node.address)).shake_hands(True)
        link.send_bytes(wire.encode(wire.INTRODUCE, wire.VISIT, 1000, wire.NOWHERE))
        told = {socket.inet_ntoa(host[12:]) for host, _ in (await link.receive())[1][1]}
        counts["addresses told"] += len(told)
        if told & {home.ip for home in net.home}:
            flag("R27", f"{node.name} names a home node")
    await tapped.stop()
    rewrite, before = True, len(taps)
    await tapped.start()
    await tapped.submit(tx := Key().pay())
    if await until(lambda: tapped.is_("ready"), 8) or not await lacking(hub, [tx.id], 1):
        flag("R28", "a link with a rewritten greeting works")
    counts["greetings rewritten"] = len(taps) - before


async def circuits(draw):
    """T1, T4, T5, T6: a scripted proxy reads every visit, and at first swallows all that carry payments."""
    net = Net(6, 2, discover=True)
    sender, exit_, by_credentials, swallow = net.nodes[6], net.nodes[7], collections.defaultdict(set), True
    txs = [key.pay() for key in [Key() for _ in range(12)] for _ in range(3)]

    async def socks(reader, writer):
        async def counted():
            return await reader.readexactly((await reader.readexactly(1))[0])

        await reader.readexactly(1), await counted()
        writer.write(b"\5\2")
        await reader.readexactly(1)
        credentials = await counted(), await counted()
        writer.write(b"\1\0")
        kind = (await reader.readexactly(4))[3]
        host = (await counted()).decode() if kind == 3 else socket.inet_ntoa(await reader.readexactly(4))
        far = await dial(exit_, f"{host}:{int.from_bytes(await reader.readexactly(2), 'big')}")
        writer.write(b"\5\0\0\1" + bytes(6))
        near, far = await asyncio.gather(wire.Link(reader, writer).shake_hands(False), wire.Link(*far).shake_hands(True))

        async def relay(source, sink):
            with contextlib.suppress(*BROKEN), contextlib.closing(sink.writer):
                while True:
                    sealed = await source.reader.readexactly(int.from_bytes(await source.reader.readexactly(2), "little"))
                    message = wire.bindings.crypto_secretstream_xchacha20poly1305_pull(source._opener, sealed)[0]
                    carried = {tx.payer for tx in txs if tx.raw[-64:] in message or bytes.fromhex(tx.id)[:4] in message} if source is near else set()
                    by_credentials[credentials] |= carried
                    if not (carried and swallow):
                        sink.send_bytes(message)

        await asyncio.gather(relay(near, far), relay(far, near))

    await serve(sender, "127.0.0.1", 9050, socks)
    direct, sender.flags = sender.flags, sender.flags + ["--send-proxy", "127.0.0.1:9050"]
    await net.start()

    async def takes():
        return not any(await sender.submit(*txs))

    await until(takes, 30, "the proxy to count as up")
    await asyncio.sleep(20)
    await sender.stop()
    proxied, sender.flags = sender.flags, direct
    for sender.clock in 0, 7200, -7200:
        with contextlib.suppress(RuntimeError):
            await sender.start()
            await asyncio.sleep(4)
            await sender.stop()
            if not sender.clock:
                flag("T5", "the node started without its proxy")
            counts[f"started without the proxy, with clock {sender.clock}"] += 1
    sender.flags, sender.clock = proxied, 0
    await net.start([sender])
    await asyncio.sleep(5)
    for node in net.nodes:
        if await stream(node):
            flag("T1", f"{node.name} has payments that the proxy swallowed")
    swallow, start = False, now()
    if lost := await lacking(net.nodes[0], [tx.id for tx in txs], 30):
        flag("T4", f"{len(lost)} payments did not get out in 30 s")
    counts["seconds"], counts["circuits with payments"] = round(now() - start), sum(map(bool, by_credentials.values()))
    if shared := sum(len(payers) > 1 for payers in by_credentials.values()):
        flag("T6", f"{shared} circuits carried more than one key")


PROBES = {probe.__name__: probe for probe in (damage, leaps, snapshots, health, links, circuits)}


async def probe():
    name, seed = sys.argv[1:] or sys.exit(__doc__ + "\nProbes:\n" + "\n".join(f"  {n}: {p.__doc__}" for n, p in PROBES.items()))
    await PROBES[name](random.Random(f"{name} {seed}"))
    print(dict(counts))
    return bool(bad), f"{name} {seed}: {dict(collections.Counter(bad)) or 'no violations'}"


if __name__ == "__main__":
    lib.main(probe)
