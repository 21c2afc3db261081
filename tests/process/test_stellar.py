"""examples/stellar, built outside the tree against the installed package. Stellar's own library signs and hashes each payment."""

import json
import os
import shutil
import subprocess
import sys
import time
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from nacl.signing import SigningKey

from embedding import build, code_blocks, environment, install, made_once, node_of, run
from nodes import ROOT, Network, Node, wait_for
from pages import paste
from raw_peer import PREAMBLE, REQUEST, RawPeer, bodies, inventory, stem

sys.path.append(str(ROOT / "tests"))
from promises import proxy  # noqa: E402

Payment = namedtuple("Payment", "id raw")
SHOP = "5e" * 32  # a seed, as every key in an order is


def forged(payment):
    """It has the real payment's id, and the signature of somebody else."""
    return Payment(payment.id, payment.raw[:-64] + SigningKey.generate().sign(bytes.fromhex(payment.id)).signature)


def changed(payment, offset, byte):
    raw = bytearray(payment.raw)
    assert raw[offset] != byte
    raw[offset] = byte
    return Payment(payment.id, bytes(raw))


def with_wrong_hint(payment):
    """Neither the id nor the signature covers this byte."""
    return changed(payment, -69, payment.raw[-69] ^ 1)


def public_key(seed):
    return bytes(SigningKey(bytes.fromhex(seed)).verify_key).hex()


class StellarNode(Node):
    def pay(self, payment):
        """Returns None if it is acknowledged, under Stellar's hash, and otherwise the refusal's status and code."""
        answer = self.submit(payment.raw)
        if answer.status != 202:
            return answer.status, answer.body["code"]
        assert answer.body == {"id": payment.id}
        return None

    def held(self):
        entries = self.pool()
        assert len({entry["id"] for entry in entries}) == len(entries), "an id was delivered twice"
        return {Payment(entry["id"], bytes.fromhex(entry["hex"])) for entry in entries}


def wait_all_hold(nodes, payments, seconds=30):
    wait_for(lambda: all(set(payments) <= node.held() for node in nodes), f"{len(payments)} payments to arrive", seconds)


class Stranger(RawPeer):
    """Each comes from an address of its own, since a node bans that of a forger."""

    expected_preamble = PREAMBLE[:-4] + b"xlmt"
    count = 0

    def __init__(self, node):
        Stranger.count += 1
        super().__init__(node, f"127.0.1.{Stranger.count}", self.expected_preamble)

    def wait_request(self):
        self.socket.setblocking(False)
        return wait_for(lambda: [message for message in self.poll() if message[:1] == REQUEST], "a request")[0]

    def wait_disconnected(self):
        """It keeps the link alive meanwhile, so silence is not the reason."""
        self.socket.setblocking(False)
        with pytest.raises(ConnectionError):
            wait_for(lambda: self.poll() and False, "the node to hang up", 10)


def as_stem(node, payment):
    (peer := Stranger(node)).send(stem([payment.raw]))
    return peer


def as_fluff(node, payment):
    (peer := Stranger(node)).send(bodies([payment.raw]))
    return peer


def as_answer(node, payment):
    (peer := Stranger(node)).send(inventory([bytes.fromhex(payment.id)[:8]]))
    peer.send(bodies([payment.raw], answering=peer.wait_request()))
    return peer


@pytest.fixture(scope="session")
def example(tmp_path_factory):
    """A copy of the example, built, with its wallet installed."""

    def make(folder):
        shutil.copytree(ROOT / "examples/stellar", folder / "example", ignore=shutil.ignore_patterns("build", "node_modules"))
        run("npm", "ci", "--ignore-scripts", "--prefer-offline", "--no-audit", "--no-fund", cwd=folder / "example/wallet")
        build(folder / "example", install(folder))

    return made_once(tmp_path_factory, "stellar", make) / "example"


@pytest.fixture
def sign(example):
    """Signs orders, as stellar_signer.cjs reads them. By default each is the first payment of a new key."""

    def sign_orders(*orders):
        defaults = {"sequence": 1, "destination": SHOP, "max_time": int(time.time()) + 30 * 60}
        orders = [defaults | {"source": os.urandom(32).hex()} | order for order in orders]
        signed = subprocess.check_output(["node", Path(__file__).with_name("stellar_signer.cjs")], input=json.dumps(orders).encode(),
                                         env=os.environ | {"NODE_PATH": str(example / "wallet/node_modules")}, timeout=300)
        return [Payment(payment["id"], bytes.fromhex(payment["hex"])) for payment in json.loads(signed)]

    return sign_orders


@pytest.fixture
def network(example, tmp_path):
    """Replaces the usual one, so `pair` is a pair of Stellar relays."""
    with closing(Network(tmp_path, node_of(example / "build/stellar-relay", base=StellarNode))) as nodes:
        yield nodes


def test_the_readmes_commands_relay_a_payment_under_stellars_hash(example, tmp_path):
    copy = shutil.copytree(ROOT / "examples/stellar", tmp_path / "copy", ignore=shutil.ignore_patterns("build", "node_modules"))
    [script] = code_blocks(copy / "README.md", "sh")
    printed = paste(script, copy, environment(example.parent / "prefix"))
    stellars_hash = printed.split("Stellar's hash: ")[1][:64]
    assert printed.count(f'"id":"{stellars_hash}"') == 2  # in the answer, and in the other node's pool


def test_the_lock_file_pins_every_package_and_names_no_host():
    text = (ROOT / "examples/stellar/wallet/package-lock.json").read_text()
    packages = [package for name, package in json.loads(text)["packages"].items() if name]
    assert packages and all("integrity" in package for package in packages) and "://" not in text


def test_every_shape_of_payment_travels_under_stellars_hash(pair, sign):
    hub, home = pair
    memos = [None, ["id", str(2**64 - 1)], ["hash", "ab" * 32], ["return", "cd" * 32], *(["text", "x" * n] for n in range(29))]
    payments = sign(*({"memo": memo, "muxed": muxed} for memo in memos for muxed in (False, True)))
    assert {216, 264} < {len(payment.raw) for payment in payments}
    assert [home.pay(payment) for payment in payments] == [None] * len(payments)
    wait_all_hold(pair, payments)

    source, payee, sequence = "01" * 32, "02" * 32, str(2**63 - 1)
    [payment] = sign({"source": source, "destination": payee, "sequence": sequence, "amount": "12.5", "muxed": True})
    assert home.pay(payment) is None
    [entry] = wait_for(lambda: hub.get(f"/v1/pool?payee={public_key(payee)}")["entries"], "the payee's payment")
    assert entry.items() >= {"id": payment.id, "source": public_key(source), "destination": public_key(payee),
                             "sequence": sequence, "stroops": "125000000"}.items()


def test_a_wallet_is_told_why_any_other_envelope_is_refused(lone, sign):
    now, source = int(time.time()), "01" * 32
    orders = [
        ({"asset": "USD"}, "malformed"),
        ({"signers": []}, "malformed"),
        ({"fee": 99}, "malformed"),
        ({"operations": 2}, "too-large"),
        ({"source": source, "signers": [source, SHOP]}, "too-large"),
        ({"signers": [SHOP]}, "bad-signature"),
        ({"network": "STANDALONE"}, "bad-signature"),
        ({"max_time": 0}, "bad-expiry"),
        ({"max_time": now - 1}, "bad-expiry"),
        ({"max_time": now + 2 * 3600}, "bad-expiry"),
        ({"max_time": 2**53 - 1}, "bad-expiry"),
    ]
    assert [lone.pay(payment)[1] for payment in sign(*(order for order, _ in orders))] == [code for _, code in orders]

    [real] = sign({"memo": ["text", "x"]})
    damaged = [real._replace(raw=real.raw[:size]) for size in range(1, len(real.raw))]
    damaged += [real._replace(raw=real.raw + bytes(4)), changed(real, real.raw.index(b"\0\0\0\1x\0\0\0") + 5, 1)]
    assert {lone.pay(payment) for payment in damaged} == {(422, "malformed")}
    assert {lone.pay(changed(real, offset, byte ^ 1))[0] for offset, byte in enumerate(real.raw)} == {422}
    assert lone.pay(real) is None


@pytest.mark.parametrize("forge", [forged, with_wrong_hint])
def test_a_forgery_with_a_real_id_that_comes_first_does_not_keep_the_real_payment_out(network, sign, forge):
    """The forgery comes to the hub in each of four ways, and then the real payment in each of five."""
    hub = network.public()
    home = network.home(hub).wait_ready()

    def from_wallet(node):
        return lambda payment: node.pay(payment) is None or pytest.fail("the real payment was refused")

    def from_peer(way):
        return lambda payment: links.append(way(hub, payment))

    def refused_wallet(payment):
        assert hub.pay(payment) == (422, "bad-signature")

    def dropped_peer(way):
        return lambda payment: way(hub, payment).wait_disconnected()

    ways, links = (as_stem, as_fluff, as_answer), []
    cases = [(first, second) for first in (refused_wallet, *map(dropped_peer, ways))
             for second in (from_wallet(hub), from_wallet(home), *map(from_peer, ways))]
    payments = sign(*[{}] * len(cases))
    for (send_forgery, send_real), payment in zip(cases, payments):
        send_forgery(forge(payment))
        send_real(payment)
    wait_all_hold([hub, home], payments, 10)
    assert hub.held() == home.held() == set(payments)


def test_a_forgery_with_a_real_id_that_comes_second_replaces_nothing(pair, sign):
    hub, home = pair
    [payment] = sign({})
    assert home.pay(payment) is None
    assert home.pay(forged(payment)) == (422, "bad-signature")  # the real one is in the outbox
    wait_all_hold(pair, [payment])
    assert hub.pay(forged(payment)) == (422, "bad-signature")  # and now in the pool
    links = [way(hub, forged(payment)) for way in (as_stem, as_fluff)]
    [later] = sign({})
    links.append(as_fluff(hub, later))
    wait_all_hold(pair, [later])
    assert hub.held() == home.held() == {payment, later}


class TenNodes:
    """Four public nodes and six at home, with pools of 1 MiB. Every link passes through a proxy that can cut it."""

    def __init__(self, network):
        public, everyone = range(4), range(10)
        self.proxy = proxy.Network([(str(a), str(b), 0.01) for a in everyone for b in public if a != b])
        self.nodes = []
        for a in everyone:
            links = [word for b in public if a != b for word in ("--connect", f"127.0.0.1:{self.proxy.ports[str(a), str(b)]}")]
            self.nodes.append(network.home(flags=[*links, "--pool-mb", 1], listen="127.0.0.1:0" if a in public else None))
        self.proxy.addresses = {str(b): self.nodes[b].listen for b in public}
        self.cut_off()
        for node in self.nodes:
            node.wait_ready()

    def cut_off(self, *side):
        """Replaces the last cut. With no nodes it heals."""
        self.proxy.cuts = [[str(self.nodes.index(node)) for node in side]]
        self.proxy.apply()

    def close(self):
        self.proxy.close()


def test_ten_nodes_keep_the_first_four_promises_through_crashes_a_partition_and_forgeries(network, sign):
    shops = [os.urandom(32).hex() for _ in range(50)]
    fresh = iter(sign(*({"source": source, "sequence": n, "memo": ["hash", "ab" * 32]} for n in range(1, 101) for source in shops)))
    rivals = sign({"source": SHOP, "amount": "1"}, {"source": SHOP, "amount": "2"})
    acknowledged, answer_times = set(), []

    def pay(node, payment):
        start = time.monotonic()
        refusal = node.pay(payment)
        answer_times.append(time.monotonic() - start)
        if refusal is None:
            acknowledged.add(payment)
        return refusal

    def pay_at_each(senders, count):
        payments = [(node, next(fresh)) for _ in range(count) for node in senders]
        assert [pay(node, payment) for node, payment in payments] == [None] * len(payments)
        return {payment for _, payment in payments}

    def assert_fast(senders, receivers):
        """The 10 s count from before the first acknowledgement, and end at the time that each pool recorded."""
        start = time.time()
        payments = pay_at_each(senders, 3)
        wait_all_hold(receivers, payments)
        wanted = {payment.id for payment in payments}
        assert max(entry["at_ms"] for node in receivers for entry in node.pool() if entry["id"] in wanted) / 1000 - start < 10
        return payments

    with closing(TenNodes(network)) as ten:
        nodes = ten.nodes
        assert_fast(nodes, nodes)

        # Clean: forgeries of payments that nobody will send, from a wallet and from a peer.
        for node in nodes:
            assert pay(node, forged(next(fresh))) == (422, "bad-signature")
        for node in nodes[:4]:
            for way in as_stem, as_fluff, as_answer:
                way(node, forged(next(fresh))).wait_disconnected()

        # Durable: these exist only on the disk of a node that is killed.
        sender, others = nodes[9], nodes[:9]
        stream = [(entry["seq"], entry["id"]) for entry in sender.pool()]
        ten.cut_off(sender)
        stranded = pay_at_each([sender], 10)
        sender.kill()
        assert_fast(others, others)
        assert not any(stranded & node.held() for node in others)
        ten.cut_off()
        sender.start()
        wait_all_hold(nodes, acknowledged, 30)
        assert [(entry["seq"], entry["id"]) for entry in sender.pool()][: len(stream)] == stream

        # A partition, with a double spend across it and a public node's crash inside it. The promise of speed holds
        # on each side from 10 s after the cut.
        west, east = nodes[::2], nodes[1::2]
        ten.cut_off(*west)
        assert [pay(west[-1], rivals[0]), pay(east[-1], rivals[1])] == [None, None]
        pay_at_each(nodes, 3)
        time.sleep(10)
        western, eastern = assert_fast(west, west), assert_fast(east, east)
        assert not any(eastern & node.held() for node in west) and not any(western & node.held() for node in east)
        pay_at_each(west, 3)
        west[0].kill()
        west[0].start()
        ten.cut_off()
        wait_all_hold(nodes, acknowledged, 30)
        for node in nodes:
            assert node.get(f"/v1/transactions/{rivals[0].id}")["conflicts"] == [rivals[1].id]
            assert pay(node, next(iter(western))) is None  # a repeat, which must not be delivered again

        # Explicit when full: every node refuses with a reason, and what any of them acknowledged still reaches all.
        def fill(node, payments):
            refusals = (pay(node, payment) for payment in payments)
            return next((refusal for refusal in refusals if refusal not in (None, (503, "queue-full"))), "never refused")

        rest = list(fresh)
        with ThreadPoolExecutor(len(nodes)) as threads:
            assert list(threads.map(fill, nodes, [rest[first :: len(nodes)] for first in range(len(nodes))])) == [(503, "pool-full")] * 10
        wait_all_hold(nodes, acknowledged, 30)
        assert sum(len(payment.raw) for payment in acknowledged) > 1 << 19
        assert max(answer_times) < 1
        assert [node.held() == acknowledged for node in nodes] == [True] * 10
