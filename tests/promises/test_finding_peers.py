"""What docs/operators/node.md and docs/hardening.md promise of `--seed-node` and `--proxy`. The run `orphaned` has the rest."""

import asyncio
import socket

import pytest

from . import wire
from .node import until
from .peer import visit


async def test_a_seed_passes_on_only_addresses_that_answered_and_no_more_than_are_wanted(bench):
    seed = await bench.node(public=True)
    home = await bench.node("--seed-node", seed.address)
    await home.ready()
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        await visit(seed.address, 0, f"127.0.0.1:{closed.getsockname()[1]}")
        others = [await bench.node("--seed-node", seed.address, public=True) for _ in range(2)]

        async def home_found_all():
            return (await home.api.status())["peers"]["outbound"] == 3

        await until(home_found_all, what="the home node to find both latecomers")
        assert sorted(await visit(seed.address, 100)) == sorted(wire.address(node.address) for node in others)
    assert len(await visit(seed.address, 1)) == 1


@pytest.mark.parametrize("flag", ["--connect", "--seed-node"])
async def test_every_dial_goes_to_the_proxy_with_its_name_and_fresh_credentials_and_never_around_it(bench, flag):
    logins, targets, direct = [], [], []

    async def refuse(reader, writer):
        async def counted():
            return await reader.readexactly((await reader.readexactly(1))[0])

        await reader.readexactly(1)
        await counted()
        writer.write(b"\5\2")
        await reader.readexactly(1)
        logins.append((await counted(), await counted()))
        writer.write(b"\1\0")
        is_name = (await reader.readexactly(4))[3] == 3
        targets.append((await counted()).decode() if is_name else socket.inet_ntoa(await reader.readexactly(4)))
        writer.write(b"\5\5\0\1" + bytes(6))
        writer.close()

    proxy = await asyncio.start_server(refuse, "127.0.0.1")
    peer = await asyncio.start_server(lambda _, writer: direct.append(writer), "127.0.0.1")
    bench.peers += [proxy, peer]
    proxy_port, peer_port = (server.sockets[0].getsockname()[1] for server in (proxy, peer))
    node = await bench.node("--proxy", f"127.0.0.1:{proxy_port}", flag, f"127.0.0.1:{peer_port}", flag, "x.onion:7400")
    await until(lambda: len(targets) >= 4, what="both to be dialled, and again")
    assert set(targets) == {"127.0.0.1", "x.onion"} and len(set(logins)) == len(logins)
    assert not direct and (await node.api.status())["peers"]["outbound"] == 0
