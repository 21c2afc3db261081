"""The network `lark` carries the money, so it demands what a test network waives: the token, and blocks' time."""

import asyncio
import http.client
import json
import shutil
import subprocess
import sys
import threading
import time
from contextlib import closing, suppress

import pytest

from nodes import BUILD, ROOT, GuardedNode, Network, exchange, larkspur, wait_for

PRIVATE = [("GET", path) for path in ("/v1/status", "/v1/peers", "/v1/pool", "/metrics", "/openapi.json", "/nothing",
                                      "/v1/transactions/" + "00" * 32, "/readyz/../v1/status", "/livez/")]
PRIVATE += [("DELETE", "/v1/watches/orders"), ("POST", "/v1/transactions"), ("OPTIONS", "/v1/status")]


@pytest.fixture
def network(tmp_path):
    with closing(Network(tmp_path, GuardedNode)) as nodes:
        yield nodes


@pytest.fixture
def tunnel():
    """Passes bytes on unchanged, as `ssh -L` or an onion service does."""
    loop = asyncio.new_event_loop()
    (thread := threading.Thread(target=loop.run_forever)).start()

    async def pipe(reader, writer):
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(65536):
                writer.write(data)

    def open_to(address):
        async def serve(reader, writer):
            far_reader, far_writer = await asyncio.open_connection(*address.split(":"))
            await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))

        server = asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, "127.0.0.1", 0), loop).result()
        return "127.0.0.1:%d" % server.sockets[0].getsockname()[1]

    yield open_to
    loop.call_soon_threadsafe(loop.stop)
    thread.join()


def ask(address, method, target, headers=None):
    with closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        return exchange(connection, method, target, None, headers)


def test_only_the_two_probes_answer_without_the_token_however_the_caller_comes(lone, nginx, tunnel):
    for address in lone.api, nginx(f"location / {{ proxy_pass http://{lone.api}; }}"), tunnel(lone.api):
        for method, target in PRIVATE:
            for headers in {}, {"Host": "localhost"}, lone.chain_header():
                answer = ask(address, method, target, headers)
                assert answer.status == 401 and "api.token" in answer.body["detail"], (address, target)
        assert ask(address, "GET", "/v1/status", lone.api_header()).status == 200
        for headers in {}, {"Host": "node.example.org", "X-Forwarded-For": "203.0.113.5"}:
            assert ask(address, "GET", "/livez", headers).status == 200
            assert ask(address, "GET", "/readyz?watching=true", headers).status == 503
        assert ask(address, "GET", "/livez", {"Origin": "https://example.org"}).status == 403


def test_the_commands_take_the_token_from_the_folder_or_a_copy_and_say_so_if_they_lack_it(lone):
    assert larkspur("peers", "--data", lone.data).returncode == 0
    assert larkspur("peers", "--api", lone.api, "--token-file", lone.data / "api.token").returncode == 0
    refused = larkspur("peers", "--api", lone.api)
    assert refused.returncode == 1 and "api.token" in refused.stderr and "--token-file" in refused.stderr


def test_the_wallet_pays(pair, tmp_path):
    file = ["--wallet", tmp_path / "wallet"]
    key = larkspur("wallet", "new", *file).stdout.split()[-1]
    for node in pair:
        node.wait_watching(1, accounts=[{"key": key, "balance": 10_000, "next_nonce": 0}], time=int(time.time()))
    paid = larkspur("wallet", "pay", "07" * 32, 25, "--order=1", *file, "--data", pair[1].data, "--wait", "--json")
    assert paid.returncode == 0, paid.stderr
    assert pair[0].get("/v1/transactions/" + json.loads(paid.stdout.splitlines()[-1])["id"])["state"] == "seen"


def test_a_watch_goes_on_at_a_node_that_has_lost_its_folder_and_its_token(network, wallet):
    hub = network.public(flags=["--ledger", "open"])
    node = network.home(hub, flags=hub.flags)
    command = [BUILD / "larkspur", "wallet", "watch", "--all", "--count", "1", "--data", node.data]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as watch:
        try:
            assert "Watching" in watch.stderr.readline()
            node.kill()
            shutil.rmtree(node.data)
            node.restart().wait_ready()
            hub.accept([wallet.pay(network=b"lark")])
            assert watch.wait(60) == 0
        finally:
            watch.kill()


@pytest.mark.parametrize("more", [{}, {"catching_up": True}, {"snapshot": True}])
@pytest.mark.parametrize("dated", [{}, {"time": None}])
def test_a_block_without_time_is_refused(lone, more, dated):
    lone.take_block(1)
    step = lone.step(2, **more)
    del step["blocks"][0]["time"]
    step["blocks"][0] |= dated
    answer = lone.put_snapshot(step) if "snapshot" in more else lone.post_step(step)
    assert (answer.status, answer.body["field"][-4:], lone.status()["chain"]["height"]) == (400, "time", 1)


def test_the_processor_starts_while_its_spare_has_no_folder_and_uses_it_once_it_is_back(network, tmp_path):
    nodes = first, spare = network.public(), network.public()
    spare.kill()
    shutil.rmtree(spare.data)
    command = [sys.executable, "-B", ROOT / "examples/processor.py", first.api, spare.api, "--listen", "127.0.0.1:0"]
    command += [f"--token-file={node.data}/api.token" for node in nodes]
    with subprocess.Popen(command, cwd=tmp_path) as processor:
        try:
            wait_for(lambda: first.request("GET", "/v1/watches/orders/events").status == 200, "the watch")
            spare.restart()
            wait_for(lambda: spare.request("GET", "/v1/watches/orders/events").status == 200, "the spare's watch")
        finally:
            processor.kill()
