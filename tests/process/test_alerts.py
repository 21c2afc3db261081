"""What a shop and a wallet see of double spends and of blocks, by the API and by the commands."""

import json
import subprocess

import pytest

from nodes import BUILD, larkspur
from payments import Wallet, tx_id
from raw_peer import plant
from test_chain import CHAIN, PLENTY, conflicts
from test_pool_feed import SHOP, stream, take

TO_SHOP = f"?payee={SHOP.hex()}"


def brief(entries):
    return [(entry["id"], entry.get("conflicts", [])) for entry in entries]


def flagged(payment, *rivals):
    return tx_id(payment), list(map(tx_id, rivals))


@pytest.fixture
def command(tmp_path):
    """Runs a wallet command, with a wallet that exists."""

    def run(node, *arguments):
        return larkspur("wallet", *arguments, "--data", node.data, cwd=tmp_path)

    run.key = json.loads(larkspur("wallet", "new", "--json", cwd=tmp_path).stdout)["key"]
    return run


def test_a_shop_hears_of_a_second_spend_that_pays_somebody_else_once_and_wherever_it_resumes(lone, wallet):
    paid, stolen = wallet.pay(payee=SHOP, nonce=0), wallet.pay(nonce=0)
    early, too_late = wallet.pay(nonce=1), wallet.pay(payee=SHOP, nonce=1)
    twins = [wallet.pay(payee=SHOP, nonce=2, amount=amount) for amount in (1, 2)]
    others = [wallet.pay(nonce=3, amount=amount) for amount in (1, 2)]
    last = wallet.pay(payee=SHOP, nonce=4)
    with stream(lone, TO_SHOP) as events:
        plant(lone, [paid])
        assert brief(take(events, 1)) == [flagged(paid)]
        plant(lone, [early, *others, stolen])
        live = take(events, 1)
        plant(lone, [too_late, *twins, last])
        live += take(events, 4)
    assert [entry["id"] for entry in live] == list(map(tx_id, [stolen, too_late, *twins, last]))
    assert brief(live[:2]) == [flagged(stolen, paid), flagged(too_late, early)]

    lone.kill()
    page = lone.start().get("/v1/pool" + TO_SHOP)["entries"]
    expected = [(paid, stolen), (early, too_late), (stolen, paid), (too_late, early), twins, twins[::-1], [last]]
    assert brief(page) == [flagged(*one) for one in expected]
    for index, entry in enumerate(page[:-1], 1):
        with stream(lone, f"{TO_SHOP}&{lone.after(0)}", {"Last-Event-ID": str(entry["seq"])}) as events:
            assert take(events, len(page) - index) == page[index:]


def test_two_spends_sent_to_different_nodes_are_flagged_on_both(network, wallet):
    first, second = wallet.pay(payee=SHOP, nonce=0), wallet.pay(nonce=0)
    one = network.public()
    other = network.home(one)
    one.stop()
    other.accept([second])
    other.pause()
    one.start().accept([first])
    other.resume()
    for node in one, other:
        node.wait_holds([first, second])
        assert (conflicts(node, first), conflicts(node, second)) == ([tx_id(second)], [tx_id(first)])


def test_a_relaying_payment_shows_its_rival_in_the_pool_which_shows_no_stem(network, wallet):
    config = network.folder / "node.toml"
    config.write_text("[protocol]\norigin_embargo = 60\n")
    node = network.public(flags=["--config", config])
    [own] = node.accept([wallet.pay(nonce=0)])
    [rival] = plant(node, [wallet.pay(nonce=0, amount=2)])
    assert (node.state(own), conflicts(node, own)) == ("relaying", [tx_id(rival)])
    assert conflicts(node, rival) == [] and brief(node.pool()) == [flagged(rival)]

    node.take_block(1, [rival])
    assert (node.state(own), conflicts(node, own), conflicts(node, rival)) == ("replaced", [tx_id(rival)], [])


def test_a_shop_that_was_away_finds_what_the_chain_has_settled_since(lone, wallet, command):
    paid, cheated, waiting = wallet.pay_many(3, payee=SHOP)
    stolen = wallet.pay(nonce=1)
    plant(lone, [paid, cheated, stolen, waiting])
    lone.take_block(1, [paid, stolen])
    assert brief(lone.get("/v1/pool" + TO_SHOP)["entries"]) == [flagged(waiting)]
    page = lone.get(f"/v1/pool{TO_SHOP}&settled=true")["entries"]
    assert [entry["state"] for entry in page] == ["confirmed", "replaced", "confirmed", "seen"]
    with stream(lone, TO_SHOP + "&settled=true") as events:
        assert take(events, 4) == page

    watch = "watch", "--payee", SHOP.hex(), "--count", 4
    shown = [json.loads(line) for line in command(lone, *watch, "--json").stdout.splitlines()]
    assert brief(shown) == brief(page) and [entry["alert"] for entry in shown] == [False, False, True, False]
    text = command(lone, *watch).stdout
    assert text.count("ALERT") == 1 and text.count("double spend") == 2
    assert command(lone, "status", tx_id(paid)).stdout.startswith("confirmed: ")
    assert command(lone, "status", tx_id(cheated)).stdout.startswith("replaced: ")


def test_a_watching_wallet_is_alerted_to_a_rival_that_came_before_its_payment(lone, wallet):
    words = "wallet", "watch", "--payee", SHOP.hex(), "--count", "3", "--json", "--api", lone.api
    with subprocess.Popen([BUILD / "larkspur", *words], stdout=subprocess.PIPE) as watching:
        plant(lone, [wallet.pay(payee=SHOP, nonce=0), stolen := wallet.pay(nonce=1)])
        watching.stdout.readline()
        plant(lone, [wallet.pay(payee=SHOP, nonce=1), wallet.pay(payee=SHOP, nonce=2)])
        assert [entry["id"] for entry in map(json.loads, watching.stdout) if entry["alert"]] == [tx_id(stolen)]


def test_the_wallet_starts_at_the_chains_nonce_and_leaves_no_gap_after_a_refusal(network, command):
    node = network.public(flags=CHAIN)

    def pay(amount, *more, order="first"):
        return command(node, "pay", SHOP.hex(), amount, "--json", "--order", order, *more)

    assert "signed nothing" in (refused := pay(1).stderr) and "ledger-behind" in refused
    node.take_block(1, accounts=[{"key": command.key, "balance": 1000, "next_nonce": 7}])
    assert json.loads(pay(1).stdout)["nonce"] == 7
    assert "unfunded" in pay(5000, order="next").stderr
    assert "needs a fee of 163" in pay(1, "--fee", 5, order="next").stderr
    assert json.loads(pay(1, order="next").stdout)["nonce"] == 8
    assert "balance 1000 at height 1" in command(node, "status").stdout


def test_the_wallet_pays_the_least_fee_of_a_filling_pool(network, command):
    node, filler = network.public(flags=[*CHAIN, "--pool-mb", 0.5]), Wallet()
    node.take_block(1, accounts=[filler.account(PLENTY), {"key": command.key, "balance": PLENTY, "next_nonce": 0}])
    plant(node, filler.pay_many(268, size=1000))
    least = node.status()["min_fee"]
    assert least > 1 and json.loads(command(node, "pay", SHOP.hex(), 1, "--order=1", "--json").stdout)["fee"] == 163 * least
