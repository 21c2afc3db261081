"""Light wallets at real gateways: the guide, a web page, finding gateways, and a proxy."""

import json
import re
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from resource import RLIMIT_NOFILE, getrlimit, setrlimit
from threading import Timer

from dev_chain import ApiOnly, dev_chain
from light_wallets import KINDS, SHOP, LightWallet
from mock_gateways import MockGateway, MockNetwork
from nodes import BUILD, ROOT, connect, larkspur, wait_for
from pages import follow
from payments import Wallet, tx_id
from ports import lasting
from raw_peer import plant
from socks_proxies import take_request
from test_clients import installed  # noqa: F401
from test_clock_jumps import WallClock
from test_reorganisations import block, hash_of, take
from web_wallet import WebWallet, front_of, site_of
from wallet_stage import payment_to_give_up

GUIDE = ROOT / "docs/shops-and-wallets/light-wallets.md"
GATEWAY = ["--public-api", "127.0.0.1:0"]


def public_api(node):
    return (node.data / "public-api.address").read_text().strip()


def named(*nodes):
    return [f"--gateway={public_api(node)}" for node in nodes]


def wallet_says(folder, *words):
    result = larkspur("wallet", *words, "--json", cwd=folder)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_the_guide_prints_what_it_shows(tmp_path):
    follow(GUIDE, tmp_path)


def test_a_web_page_pays_through_nginx_and_sees_a_payment_arrive(installed, nginx, browser, tmp_path):  # noqa: F811
    with dev_chain() as dev:
        ours, theirs = dev["accounts"][:2]
        fronts = [nginx(front_of(gateway)) for gateway in dev["gateways"]]
        page = WebWallet(browser, site := nginx(site_of(installed)), fronts, ours["seed"])
        sent = page.paid(25, theirs["key"], memo="two coffees")
        friend = LightWallet("typescript", installed, tmp_path / "friend", theirs["seed"], dev["gateways"])
        received = friend.paid(700, payee=ours["key"])
        browser.wait_for(lambda: page.state(sent) == page.state(received) == "confirmed")
        assert page.rows()[received].startswith(f"+700 from {theirs['key'][:8]}")
        payment = ApiOnly(dev["api"]).get(f"/v1/transactions/{sent}")
        assert (payment["payer"], payment["payee"], payment["amount"]) == (ours["key"], theirs["key"], "25")
        browser.wait_for(lambda: browser.text("#balance") == f"{10**9 + 700 - 25 - int(payment['fee']):,}")
        requests = browser.requests()
        assert {url.split("/")[2] for url in requests} <= {site, *fronts}
        assert len({url.split("/")[2] for url in requests if ours["key"][:16] in url or sent in url}) == 1
        assert not browser.overflows_sideways()
        browser.screenshot(tmp_path / "page.png")
        browser.open("about:blank")


def test_each_wallet_pays_bumps_and_cancels_by_gateways_and_a_node_in_turn(installed, network, tmp_path):  # noqa: F811
    def spend(kind):
        wallet = LightWallet(kind, installed, tmp_path / kind, bytes(keys[kind].key).hex(), map(public_api, nodes))
        first, second = wallet.paid(25), wallet.paid(40, api=hub.api)
        bumped, said = wallet.run("bump", second)
        assert hub.get(f"/v1/transactions/{second}")["conflicts"] == [bumped.get("id")], said
        return first, threads.submit(wallet.run, "cancel", first)

    def rival_of(payment):
        return wait_for(lambda: hub.get(f"/v1/transactions/{payment}")["conflicts"], "the cancellation")[0]

    keys, flags = {kind: Wallet() for kind in KINDS}, [*GATEWAY, "--ledger", "chain", "--block-timeout", 600]
    hub = network.public(flags=flags)
    nodes = [hub, network.public(hub, flags=flags), network.public(hub, flags=flags)]
    for node in nodes:
        node.wait_watching(1, accounts=[key.account(10**6) for key in keys.values()])
    with ThreadPoolExecutor(6) as threads:
        payments, cancelling = zip(*threads.map(spend, KINDS))
        rivals = list(map(rival_of, payments))
        assert not any(command.done() for command in cancelling)
        confirmed = hub.bodies(rivals)
        for node in nodes:
            node.take_block(2, confirmed, [key.account(10**5, 1) for key in keys.values()])
        assert [command.result()[0].get("id") for command in cancelling] == rivals


def test_the_gateway_lasts_when_others_are_added_and_the_file_says_which_it_is(network, tmp_path):
    first = network.public(flags=GATEWAY)
    others = [network.public(first, flags=GATEWAY) for _ in range(3)]
    wallet_says(tmp_path, "new")
    for nodes in [first], [*others, first]:
        assert wallet_says(tmp_path, "status", *named(*nodes))["gateway"] == public_api(first)
    file = tmp_path / "larkspur.wallet.gateways"
    file.write_text(f"\ufeff{public_api(others[1])}  test\r\n\r\n" + file.read_text())
    assert wallet_says(tmp_path, "status", *named(first, *others))["gateway"] == public_api(others[1])
    file.write_text("\n" + public_api(first))
    assert "line 2 of" in larkspur("wallet", "status", *named(first), cwd=tmp_path).stderr


def test_a_wallet_finds_gateways_through_a_proxy_keeps_them_and_finds_others_once_they_are_gone(
    network, proxy, tmp_path
):
    def gateway_at(host):
        flags = ["--public-api", f"{host}:0", "--seed-node", seed.listen]
        return network.public(listen=f"{host}:0", flags=flags).wait_ready()

    def own_gateway():
        return json.loads(larkspur("wallet", "status", "--json", *flags, cwd=tmp_path).stdout or "{}").get("gateway")

    seed = network.public()
    first, flags = gateway_at("127.1.0.1"), ["--seed-node", seed.listen, *proxy.flags]
    wallet_says(tmp_path, "new")
    proxy.start()
    assert wait_for(own_gateway, "the seed to know a gateway", 60) == public_api(first)
    paid = wallet_says(tmp_path, "pay", SHOP, 25, "--order=1", *flags)
    wait_for(lambda: paid["id"] in seed.pool_ids(), "the payment")
    assert public_api(first) in proxy.log.read_text()
    second = gateway_at("127.2.0.1")
    assert own_gateway() == public_api(first)
    first.stop()
    assert wait_for(own_gateway, "another gateway", 60) == public_api(second)


def test_the_checker_keeps_its_role_while_both_carriers_are_down(network, tmp_path):
    checker, file = network.public(flags=GATEWAY), tmp_path / "larkspur.wallet.gateways"
    own, stand_in = lasting("127.0.0.1:0"), lasting("127.0.0.1:0")
    file.write_text(saved := "".join(f"{address} test\n" for address in (own, public_api(checker), stand_in)))
    wallet_says(tmp_path, "new")
    assert larkspur("wallet", "status", "--seed-node", checker.listen, cwd=tmp_path).returncode == 1
    assert file.read_text() == saved


def test_a_wallet_finds_a_gateway_through_a_proxy_whose_circuits_are_slow(network, proxy, tmp_path):
    gateway = network.public(flags=GATEWAY)
    wallet_says(tmp_path, "new")
    proxy.start()
    proxy.process.send_signal(signal.SIGSTOP)
    Timer(11, proxy.process.send_signal, [signal.SIGCONT]).start()
    flags = "--network", "test", "--seed-node", gateway.listen, *proxy.flags
    assert wallet_says(tmp_path, "status", *flags)["gateway"] == public_api(gateway)


def test_a_proxy_that_is_down_is_never_bypassed(network, proxy, tmp_path):
    wallet_says(tmp_path, "new")
    result = larkspur("wallet", "status", *named(network.public(flags=GATEWAY)), *proxy.flags, cwd=tmp_path)
    assert result.returncode == 1 and f"through the proxy at {proxy.address}" in result.stderr


def test_names_go_to_the_proxy_unresolved_and_each_check_has_its_own_circuit(tmp_path):
    mocks, circuits = MockNetwork(), {}
    own, checker, stand_in = (MockGateway(mocks) for _ in range(3))
    gateways = {"own.invalid": own, "a" * 56 + ".onion": checker, "stand-in.invalid": stand_in}
    own.swallows = True
    wallet_says(tmp_path, "new")
    (tmp_path / "larkspur.wallet.gateways").write_text("".join(f"{name}:80 test\n" for name in gateways))
    with socket.create_server(("127.0.0.1", 0)) as server, closing(own), closing(checker), closing(stand_in):
        server.settimeout(0.1)
        flags = [f"--gateway={name}:80" for name in gateways] + [f"--proxy=localhost:{server.getsockname()[1]}"]
        flags.append("--order=1")
        with subprocess.Popen([BUILD / "larkspur", "wallet", "pay", SHOP, "25", *flags], cwd=tmp_path) as command:
            while command.poll() is None:
                with suppress(TimeoutError), server.accept()[0] as link:
                    credentials, name = take_request(link)
                    assert circuits.setdefault(credentials, gateway := gateways[name.decode()]) is gateway
                    link.sendall(b"\5\0\0\1" + bytes(6))
                    gateway.finish_request(link, link.getpeername())
    assert command.returncode == 0 and list(circuits.values()).count(checker) == len(checker.requests) == 3


def test_flags_that_would_leak_or_be_ignored_are_bad_usage(tmp_path):
    for flags, cause in [
        (["--gateway", "a" * 56 + ".onion:80"], "--proxy"),
        (["--proxy", "127.0.0.1:1"], "--gateway"),
        (["--gateway", "127.0.0.1:1", "--proxy", "proxy.invalid:9050"], "IP address"),
        (["--seed-node", "https://127.0.0.1:1"], "TLS"),
        (["--gateway", "127.0.0.1:1", "--data", "home"], "--data"),
    ]:
        result = larkspur("wallet", "status", *flags, cwd=tmp_path)
        assert result.returncode == 2 and cause in result.stderr, result.stderr


def test_each_wallet_repeats_no_confirmation_that_a_fork_undid_unseen(installed, network, tmp_path):  # noqa: F811
    def accounts(next_nonce):
        return [key.account(10**6, next_nonce) for key in keys]

    def pay_all():
        with ThreadPoolExecutor() as threads:
            return list(threads.map(lambda it: it[0].pay(25, order="rent", **it[1]), wallets))

    clock, keys = WallClock(tmp_path / "clock"), [Wallet() for _ in range(7)]
    flags = ["--ledger", "chain", "--block-timeout", 600]
    peer = network.public(flags=flags)
    node = network.public(peer, flags=[*flags, "--public-api", lasting("127.0.0.1:0")], env=clock.env)
    wallets = [
        (LightWallet(KINDS[at % 3], installed, tmp_path / str(at), bytes(key.key).hex(), [public_api(node)]), where)
        for at, (key, where) in enumerate(zip(keys, [{}] * 3 + [{"api": node.api}] * 4))
    ]
    for each in peer, node:
        each.wait_watching(1, accounts=accounts(0), hash=hash_of("a1"), parent=hash_of("a0"))
    paid = [each.id for each in pay_all()]
    take(node, block("a2", "a1", bodies := node.bodies(paid), accounts(1)))
    assert [each.id for each in pay_all()] == paid
    take(node, block("b2", "a1", bodies[-1:], accounts(1)))
    clock.set(clock.true_minute + 200)
    node.stop()
    for file in [*node.data.glob("pool-*"), *node.data.glob("outbox-*")]:
        file.unlink()
    node.restart()
    for wallet, _ in wallets:
        wallet.let_minutes_pass(200)
    *undone, last = pay_all()
    assert [(each.id, payment_to_give_up(each.said)) for each in undone] == [(None, each) for each in paid[:-1]]
    # Both branches confirm the last, but it is not final, and the node has had no block since its start.
    assert not last.id and "ledger-behind" in last.said and paid[-1] in last.said
    assert [len(re.findall(r"[0-9a-f]{326}", wallet.file.read_text())) for wallet, _ in wallets] == [1] * 7


def test_a_gateway_calls_a_payment_final_only_once_the_block_that_now_confirms_it_is(network, wallet):
    def listed():
        entries = ApiOnly(public_api(node)).get("/v1/ids?prefix=")["ids"]
        return {entry["id"]: "final" if entry.get("final") else entry["state"] for entry in entries}

    def wait_lists(*states):
        wait_for(lambda: listed() == dict(zip(map(tx_id, payments), states)), f"the states {states}")

    node, payments = network.public(flags=["--public-api", lasting("127.0.0.1:0")]), wallet.pay_many(2)
    node.take_block(1)
    plant(node, payments)
    wait_lists("seen", "seen")
    node.take_block(2, payments, hash=hash_of("a2"), final=1)
    wait_lists("confirmed", "confirmed")
    node.take_block(2, payments[:1], hash=hash_of("b2"), final=1)
    node.take_block(3, payments[1:], final=2)
    wait_lists("final", "confirmed")
    node.stop()
    node.restart()
    wait_for(lambda: listed().get(tx_id(payments[1])) == "confirmed", "the list")
    node.take_block(4, final=3)
    wait_lists("final", "final")


def test_a_wallet_pays_at_a_gateway_that_thousands_of_addresses_crowd(network, wallet, tmp_path):
    """Each keeps within its limit. Together they open more connections than the gateway has room for."""
    node = network.public(network.public(), flags=GATEWAY, descriptors=2400).wait_ready()
    node.wait_holds(node.accept(wallet.pay_many(300)))
    wait = b"GET /v1/payments?payee_prefix=ff&after=now&wait=55 HTTP/1.1\r\nHost: x\r\n\r\n"
    requests = [b"GET /v1/fe", wait, wait, 2 * b"GET /v1/ids?prefix= HTTP/1.1\r\nHost: x\r\n\r\n"]
    setrlimit(RLIMIT_NOFILE, [getrlimit(RLIMIT_NOFILE)[1]] * 2)
    with ExitStack() as crowd:
        for number in range(2000):
            caller = crowd.enter_context(connect(public_api(node), f"127.1.{number // 250}.{1 + number % 250}"))
            caller.sendall(requests[number % 4])
        payer = LightWallet("command-line", tmp_path, tmp_path / "payer", bytes(Wallet().key).hex(), [public_api(node)])
        assert payer.paid(25)
