"""Both wallets, on files as editors save them and as earlier releases wrote them."""

import json
import os
import re
import shutil
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from nacl.signing import SigningKey

from nodes import BUILD, ROOT, wait_for
from old_folders import clock_at
from old_wallets import PAYEE, WALLETS
from test_paying_once import Payer, watching_node
from wallet_stage import order_to_finish

HARMLESS = {
    "crlf": lambda text: text.replace("\n", "\r\n").encode(),
    "cr": lambda text: text.replace("\n", "\r").encode(),
    "trailing spaces": lambda text: text.replace("\n", " \t\n").encode(),
    "blank lines": lambda text: ("\n" + text.replace("\n", "\n\n")).encode(),
    "byte-order mark": lambda text: text.encode("utf-8-sig"),
    "no last newline": lambda text: text.rstrip().encode(),
    "no last full stop": lambda text: text.rstrip(".\n").encode(),
}
HARMFUL = {
    "UTF-16": lambda text: text.encode("utf-16"),
    "power cut": lambda text: text.encode() + bytes(100),
    "line 3 is not as": lambda text: (text[:-100] + "\n" + text[-100:]).encode(),
    "line 2 is not as": lambda text: text.replace("\n", "\n# savings\n", 1).encode(),
    "line 2 holds a payment that was changed": lambda text: text.replace(PAYEE, "ac" + PAYEE[2:]).encode(),
    "its key is not 64 hex digits": lambda text: text.replace("\n", "0\n", 1).encode(),
}


@pytest.fixture
def payer(tmp_path):
    return Payer(tmp_path)


def redirected(how):
    return ["sh", "-c", f'exec "$@" {how}', "sh"]


def leave_unfinished(payer, node):
    assert "never pays twice" in payer.fail(node, 25, before=redirected(">/dev/full"))
    return payer.file.read_text()


def test_an_editors_habits_lose_no_payment(payer, network, lone):
    text = leave_unfinished(payer, lone)
    for name, resave in HARMLESS.items():
        payer.file.write_bytes(resave(text))
        node = network.public()
        assert payer.pay(node, 25)["resumed"], name
        assert payer.pay(node, 26)["nonce"] == 1, name


def test_any_other_change_is_named_and_nothing_is_signed_or_quoted(payer, lone):
    text = leave_unfinished(payer, lone)
    for cause, resave in HARMFUL.items():
        payer.file.write_bytes(resave(text))
        said = payer.fail(lone, 25)
        assert cause in said and text.split()[1] not in said
        assert payer.file.read_bytes() == resave(text)


def test_a_line_that_a_crash_cut_short_is_named(payer, lone):
    payer.file.write_text(leave_unfinished(payer, lone) + "used-nonce 1 2")
    assert "line 3" in payer.run(lone, 25).stderr


@pytest.mark.parametrize("closed", [">&-", "2>&-", "<&- >&- 2>&-"])
def test_a_closed_stream_never_writes_into_the_wallet(payer, lone, closed):
    leave_unfinished(payer, lone)
    result = payer.run(lone, 25, before=redirected(closed))
    assert result.returncode == (0 if closed == "2>&-" else 1)
    assert {line.split()[0] for line in payer.file.read_text().splitlines()[1:]} <= {"order", "reported"}


@pytest.mark.parametrize("confirmed", [False, True])
def test_a_repeat_with_only_a_higher_fee_pays_twice_only_with_another_id(payer, network, confirmed):
    node = watching_node(network, payer)
    first = payer.pay(node, 25)["id"]
    if confirmed:
        node.take_block(2, node.bodies([first]), [payer.account(1)])
    assert payer.pay(node, 25, "--fee", "5000")["id"] == first
    assert payer.pay(node, 25, "--fee", "5000", "--order=next")["nonce"] == 1


def test_so_does_one_that_corrects_a_fee_downwards(payer, lone):
    first = payer.pay(lone, 25, "--fee", "50000")["id"]
    assert payer.pay(lone, 25, "--fee", "500")["id"] == first
    assert payer.pay(lone, 25, "--fee", "50000", "--order=next")["nonce"] == 1


def run_example(file, node, amount, *more, before=()):
    more = more if "--order" in more else [*more, "--order", f"bill of {amount}"]
    command = [*before, sys.executable, ROOT / "examples/wallet.py", PAYEE, str(amount), "--api", node.api]
    return subprocess.run([*command, "--file", file, *more], capture_output=True, text=True, timeout=60)


def payments_in(node):
    """The amount and nonce of each."""
    return sorted(struct.unpack_from("<Q8xQ", bytes.fromhex(entry["hex"]), 69) for entry in node.pool())


@pytest.mark.parametrize(
    "commit, amount", [("3fb37f5", 4), ("185ce3b3", 3), ("a106f72f", 3), ("54622ff0", 3), ("96436352", 3)]
)
def test_the_command_lines_old_file_keeps_its_nonces_and_its_unfinished_payment(network, tmp_path, commit, amount):
    """The first release kept no payments, only their nonces."""
    file = shutil.copy(WALLETS / f"{commit}.wallet", tmp_path)
    expiry = int((WALLETS / f"{commit}.wallet").read_text().splitlines()[1].split()[2])
    env = clock_at(tmp_path / "clock", (expiry - 19) * 60)
    node = network.public(env=env)
    command = [BUILD / "larkspur", "wallet", "pay", PAYEE, str(amount), "--json", "--wallet", file, "--api", node.api]
    done = subprocess.run([*command, "--order=new"], env=os.environ | env, capture_output=True, text=True, timeout=60)
    assert done.returncode == (amount == 3)
    order = f"--order={order_to_finish(done.stderr)}" if amount == 3 else "--order=new"
    paid = json.loads(done.stdout or subprocess.check_output([*command, order], env=os.environ | env, timeout=60))
    assert (paid["nonce"], paid["resumed"]) == (amount - 1, amount == 3)
    before, after = (WALLETS / f"{commit}.wallet").read_text().split(), Path(file).read_text().split()
    assert after[0] == "larkspur-secret-v2" and after[1:len(before)] == before[1:]  # which the oldest refuse


@pytest.mark.parametrize("commit", ["3fb37f5", "185ce3b3", "a106f72f", "54622ff0", "96436352"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_the_examples_old_file_keeps_its_key_its_nonces_and_its_unsent_payment(network, tmp_path, commit, encoding):
    old, file = json.loads((WALLETS / f"{commit}.json").read_text()), tmp_path / "wallet.json"
    file.write_text(json.dumps(old, indent=2), encoding=encoding, newline="\r\n")
    (expiry,) = struct.unpack_from("<I", bytes.fromhex(old["unsent"]), 93)
    env = clock_at(tmp_path / "clock", (expiry - 19) * 60)
    node = network.home(network.public(env=env), env=env).wait_ready()
    then = f"import runpy, sys, time; time.time = lambda: {(expiry - 19) * 60}; del sys.argv[:2]; "
    before = [sys.executable, "-c", then + "runpy.run_path(sys.argv[0])"]
    left = order_to_finish(run_example(file, node, 3, before=before).stderr)
    for order in (3, "--order", left), (4,):
        done = run_example(file, node, *order, before=before)
        assert done.returncode == 0, done.stderr
    assert payments_in(node) == [(3, 2), (4, 3)]
    assert json.loads(file.read_text())["seed"] == old["seed"]


@pytest.mark.parametrize("payer", ["command line", "example", "client"])
def test_a_file_with_order_ids_pays_none_of_them_again_and_finishes_the_last(network, tmp_path, payer):
    for old in WALLETS.glob("c800241b.*"):
        shutil.copy(old, tmp_path)
    kept = tmp_path / ("c800241b" + {"command line": ".wallet", "example": ".json.test.book"}.get(payer, ".book.json"))
    signed = [bytes.fromhex(each) for each in re.findall(r"\b0174657374[0-9a-f]{316}\b", kept.read_text())]
    seconds = (struct.unpack_from("<I", signed[2], 93)[0] - 19) * 60
    env = clock_at(tmp_path / "clock", seconds)
    node = network.home(network.public(env=env), env=env).wait_ready()
    then = f"import runpy, sys, time; time.time = lambda: {seconds}; "

    def pay(amount, order):
        if payer == "example":
            before = [sys.executable, "-c", then + "del sys.argv[:2]; runpy.run_path(sys.argv[0])"]
            return run_example(tmp_path / "c800241b.json", node, amount, "--order", order, before=before)
        command = [BUILD / "larkspur", "wallet", "pay", PAYEE, str(amount), "--order", order, "--wallet", kept]
        command += ["--api", node.api]
        if payer == "client":
            wallet = f"Wallet(Key('07' * 32), Node('{node.api}'), network='test', file='{kept}')"
            paying = f"from larkspur import *; {wallet}.pay('{PAYEE}', {amount}, order='{order}')"
            command = [sys.executable, "-c", then + paying]
        options = {"capture_output": True, "text": True, "timeout": 60, "cwd": ROOT / "clients/python"}
        return subprocess.run(command, env=os.environ | (env if payer == "command line" else {}), **options)

    orders = ["first", "Müller-17", "third"] if payer == "client" else ["order-1", "order-2", "order-3"]
    for amount, order in [*reversed([*enumerate(orders, start=1)]), (4, "new")]:
        done = pay(amount, order)
        assert done.returncode == 0, done.stderr
    wait_for(lambda: (4, 3) in payments_in(node), "the new order")
    assert payments_in(node) == [(1, 0), (2, 1), (3, 2), (4, 3)]
    assert {each.hex() for each in signed} < {entry["hex"] for entry in node.pool()}


def test_the_example_pays_once_whether_it_is_given_its_file_or_a_link_to_it(pair, tmp_path):
    home, file, link = pair[1], tmp_path / "wallet.json", tmp_path / "link.json"
    assert run_example(file, home, 4).returncode == 0
    link.symlink_to(file)
    assert run_example(link, home, 5, before=redirected(">/dev/full")).returncode != 0
    assert run_example(file, home, 5).returncode == 0
    assert payments_in(home) == [(4, 0), (5, 1)] and link.is_symlink()


def test_the_example_pays_an_id_once(pair, tmp_path):
    def status(amount, order):
        return run_example(tmp_path / "wallet.json", pair[1], amount, "--order", order).returncode

    assert [status(4, "May"), status(4, "June"), status(4, "May"), status(5, "May")] == [0, 0, 0, 1]
    assert payments_in(pair[1]) == [(4, 0), (4, 1)]


def test_the_example_neither_denies_nor_forgets_an_id_while_it_finishes_another(pair, network, tmp_path):
    def said(order, node=pair[1], **how):
        return run_example(file, node, order, "--order", str(order), **how).stderr

    file, stranger = tmp_path / "wallet.json", network.public()
    said(17), said(18, before=redirected(">/dev/full"))
    assert "not paid" not in said(17)
    said(19, before=redirected(">/dev/full"))
    key = SigningKey(bytes.fromhex(json.loads(file.read_text())["seed"])).verify_key
    stranger.take_block(1, accounts=[{"key": bytes(key).hex(), "balance": 10**6, "next_nonce": 3}])
    assert "Ask the payee" in said(19, stranger) and not stranger.pool()
    assert said(18) == said(19) == "" and payments_in(pair[1]) == [(17, 0), (18, 1), (19, 2)]


def test_the_example_names_what_it_cannot_read_and_leaves_the_file_alone(lone, tmp_path):
    text, file = (WALLETS / "185ce3b3.json").read_text(), tmp_path / "wallet.json"
    for changed, cause, more in [
        ("", "line 1 column 1", []),
        (text[:-1], "line 1 column", []),
        (text.replace('"unsent"', '"Unsent"'), "its members must be", []),
        (text[:-1] + ', "unsent": null}', "a member twice", []),
        (text, "another key than --seed", ["--seed", "07" * 32]),
    ]:
        file.write_text(changed)
        done = run_example(file, lone, 5, *more)
        assert done.returncode == 1 and cause in done.stderr and json.loads(text)["seed"] not in done.stderr
        assert file.read_text() == changed
