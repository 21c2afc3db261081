"""What `AccountChain` gives the tutorial's chain, built from the page's own text against the installed library."""

import struct
import time
from contextlib import closing

import pytest
from nacl.signing import SigningKey

from embedding import build, install, made_once, node_of
from makers_chain import BLOCK_BYTES, MakersChain, Terms
from nodes import OCTETS, ROOT, Network, wait_for
from pages import files_of
from payments import ids, tx_id

SMALLEST, BALANCE, SHOP = 161, 100_000, bytes([7]) * 32  # Larkspur's smallest has 163 bytes
ALICE, BOB, PAUPER = (SigningKey(bytes([number]) * 32) for number in (1, 2, 3))


def key_of(payer):
    return bytes(payer.verify_key).hex()


def note(payer, nonce, fee=SMALLEST, amount=1000, text=b""):
    numbers = struct.pack("<QQQQB", amount, fee, nonce, int(time.time()) + 1200, len(text))
    message = bytes(payer.verify_key) + SHOP + numbers + text
    return message + payer.sign(message).signature


class NotesChain(MakersChain):
    @staticmethod
    def terms_of(raw):
        payer, payee, *numbers = struct.unpack_from("<32s32sQQQ", raw)
        return Terms(payer.hex(), payee.hex(), *numbers)


class Town:
    def __init__(self, network):
        self.network, self.maker = network, network.public(flags=["--make-blocks", BLOCK_BYTES])
        self.shop, self.wallet = (network.home(self.maker).wait_ready() for _ in range(2))
        self.chain = NotesChain({key_of(ALICE): BALANCE, key_of(BOB): BALANCE})
        self.chain.start(network.nodes, [self.maker])
        wait_for(lambda: all(node.status()["chain"]["current"] for node in network.nodes), "the first block")

    def close(self):
        self.chain.stop()

    def send(self, *notes):
        for node in self.network.nodes:
            node.wait_holds(self.wallet.accept(notes))
        return notes

    def refusal(self, sent, query=""):
        answer = self.wallet.request("POST", "/v1/transactions" + query, sent, OCTETS)
        return answer.status, answer.body.get("code"), answer.body.get("field")

    def lookup(self, sent):
        return self.shop.get(f"/v1/transactions/{tx_id(sent)}")

    def events(self):
        return [event["type"] for event in self.shop.get(f"/v1/events?payee={SHOP.hex()}")["events"]]

    def best(self, max_bytes):
        return [entry["id"] for entry in self.shop.get(f"/v1/pool/best?max_bytes={max_bytes}")["entries"]]


@pytest.fixture
def program(tmp_path_factory):
    def make(folder):
        folder.mkdir()
        for name, text in files_of(ROOT / "docs/chains/tutorial.md").items():
            (folder / name).write_text(text)
        build(folder, install(folder))

    return made_once(tmp_path_factory, "notes", make) / "build/notes"


@pytest.fixture
def town(program, tmp_path):
    with closing(Network(tmp_path, node_of(program))) as network, closing(Town(network)) as made:
        yield made


def test_the_best_block_goes_by_fee_and_nonce_and_is_filled_to_the_last_byte(town):
    low, high, _, middle = town.send(note(ALICE, 0, 200), note(ALICE, 1, 900), note(ALICE, 3, 999), note(BOB, 0, 500))
    assert town.best(10_000) == [tx_id(each) for each in (middle, low, high)]
    assert town.best(2 * SMALLEST) == [tx_id(middle), tx_id(low)]
    fees = town.shop.get("/v1/fees")
    assert fees["min_fee"] == 1
    assert fees["histogram"] == [{"fee_per_byte": rate, "bytes": SMALLEST} for rate in (6, 5, 3, 1)]
    account = town.shop.get(f"/v1/accounts/{key_of(BOB)}")
    assert (int(account["available"]), int(account["pending_nonce"])) == (BALANCE - 1500, 1)


def test_a_sale_is_pledged_and_a_dearer_rival_can_not_take_its_place(town):
    town.events()
    [sale] = town.send(note(ALICE, 0))
    wait_for(lambda: "pledged" in town.events(), "the pledge")
    assert town.lookup(sale)["pledged"]

    rival = note(ALICE, 0, fee=10 * SMALLEST)
    assert town.refusal(rival) == (409, "conflict", "nonce")
    assert town.refusal(note(ALICE, 0, fee=SMALLEST + 1), "?replace=true") == (402, "fee-too-low", "fee")
    assert town.refusal(rival, "?replace=true")[0] == 202
    wait_for(lambda: town.lookup(sale)["conflicts"] == [tx_id(rival)], "the shop to see the rival")
    town.maker.wait_holds([rival])
    assert town.refusal(note(ALICE, 0, fee=99 * SMALLEST), "?replace=true") == (409, "conflict", "nonce")

    assert town.chain.build(town.maker) and town.chain.confirmed() == {tx_id(sale)}
    wait_for(lambda: town.lookup(sale)["state"] == "confirmed", "the block")
    assert town.lookup(rival)["state"] == "replaced"

    town.chain.fork(1)
    town.chain.add([])
    wait_for(lambda: town.lookup(sale)["state"] == "seen", "the fork")
    assert town.chain.build(town.maker) and town.chain.confirmed() == {tx_id(sale)}


def test_a_wallet_is_refused_what_its_account_can_not_pay_for(town):
    assert town.refusal(note(PAUPER, 0)) == (422, "unfunded", "payer")
    assert town.refusal(note(ALICE, 0, fee=SMALLEST - 1)) == (402, "fee-too-low", "fee")
    assert town.refusal(note(ALICE, 0, amount=2**64 - 1))[:2] == (422, "malformed")
    [most] = town.send(note(ALICE, 0, amount=BALANCE - 1000))
    assert town.refusal(note(ALICE, 1)) == (422, "unfunded", "payer")

    town.chain.add([most])
    wait_for(lambda: town.wallet.state(most) == "confirmed", "the block")
    late = town.wallet.submit(note(ALICE, 0, amount=1))
    assert (late.status, int(late.body["next_nonce"])) == (409, 1)


def test_a_peers_unfunded_spam_enters_no_pool_until_a_block_funds_it(town):
    spammer = town.network.home(town.maker).wait_ready()
    lies = [{"key": key_of(each), "balance": BALANCE, "next_nonce": 0} for each in (PAUPER, BOB)]
    spammer.wait_watching(1, accounts=lies)
    spammer.wait_holds(spam := spammer.accept([note(PAUPER, nonce) for nonce in range(20)]))
    town.shop.wait_holds(later := spammer.accept([note(BOB, 0)]))  # so the spam has had its time
    assert town.maker.pool_ids() == town.shop.pool_ids() == ids(later)

    town.chain.states[town.chain.tip().hash][key_of(PAUPER)] = BALANCE, 0
    town.chain.add([], changed=[key_of(PAUPER)])
    town.shop.wait_holds(spam)
