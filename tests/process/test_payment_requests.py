"""`larkspur:KEY?amount=…&memo=…`, in both clients and on the command line."""

import json
import os
import subprocess
import sys

import pytest

from nodes import ROOT, larkspur, wait_for
from test_clients import installed  # noqa: F401

VECTORS = json.loads((ROOT / "tests/data/request-vectors.json").read_text())
KEY = "ab" * 32
# Each reads a list of texts, and prints what it makes of them.
PYTHON = """
import json, sys, larkspur
def read(text):
    try:
        it = larkspur.PaymentRequest.parse(text)
    except ValueError as why:
        return {"error": str(why)}
    written = str(larkspur.PaymentRequest(it.payee.upper(), it.amount, it.memo))
    amount = it.amount and str(it.amount)
    return {"text": text, "payee": it.payee, "amount": amount, "memo": it.memo.hex(), "written": written}
print(json.dumps([read(text) for text in json.loads(sys.argv[1])]))
"""
TYPESCRIPT = """
import { readRequest, writeRequest } from "larkspur-client";
function read(text) {
  try {
    const it = readRequest(text), written = writeRequest({ ...it, payee: it.payee.toUpperCase() });
    const memo = Buffer.from(it.memo).toString("hex");
    return { text, payee: it.payee, amount: it.amount?.toString() ?? null, memo, written };
  } catch (why) {
    if (why instanceof RangeError) return { error: why.message };
    throw why;
  }
}
console.log(JSON.stringify(JSON.parse(process.argv[1]).map(read)));
"""


@pytest.mark.parametrize("language", ["python", "typescript"])
def test_a_client_reads_and_writes_the_published_examples_and_names_each_fault(installed, language):  # noqa: F811
    command = ["node", "--input-type=module", "-e", TYPESCRIPT]
    command = [sys.executable, "-c", PYTHON] if language == "python" else command
    env = os.environ | {"PYTHONPATH": str(installed / "site")}

    def read(vectors):
        texts = json.dumps([each["text"] for each in vectors])
        return json.loads(subprocess.check_output([*command, texts], cwd=installed / "app", env=env, timeout=60))

    assert read(VECTORS["valid"]) == VECTORS["valid"]
    for vector, answer in zip(VECTORS["invalid"], read(VECTORS["invalid"]), strict=True):
        assert vector["error"] in answer.get("error", ""), vector


@pytest.fixture
def pay(pair, tmp_path):
    assert larkspur("wallet", "new", cwd=tmp_path).returncode == 0
    return lambda *words: larkspur("wallet", "pay", *words, "--json", "--api", pair[1].api, cwd=tmp_path)


def test_the_command_line_pays_a_request_once_as_it_would_its_key_amount_and_memo(pair, pay):
    same = [f"larkspur:{KEY}?amount=25&memo=a%26b"], [KEY, 25, "--memo", "a&b"], [f"larkspur:{KEY}?memo=a%26b", 25]
    assert len({json.loads(pay(*words, "--order", "one").stdout)["id"] for words in same}) == 1
    assert pay(f"larkspur:{KEY}?amount=7&memo=%00%FF", 7, "--order", "two").returncode == 0
    wait_for(lambda: len(pair[0].pool()) == 2, "both payments")
    terms = {(entry["payee"], int(entry["amount"]), bytes.fromhex(entry["hex"])[99:-64]) for entry in pair[0].pool()}
    assert terms == {(KEY, 25, b"a&b"), (KEY, 7, b"\0\xff")}


def test_it_signs_nothing_for_a_request_that_is_wrong_or_that_the_command_contradicts(pay, tmp_path):
    before = (tmp_path / "larkspur.wallet").read_text()
    for words, cause in [
        ([f"larkspur:{KEY}?amount=25", 26], "the request is for 25"),
        ([f"larkspur:{KEY}?amount=25&memo=a", "--memo", "b"], "--memo"),
        ([f"larkspur:{KEY}?memo=a"], "--amount is required"),
        ([f"larkspur:{KEY}?amount=25&memo=fish&chips"], "only fields"),
        ([f"bitcoin:{KEY}?amount=25"], "must begin with larkspur:"),
    ]:
        done = pay(*words, "--order", "one")
        assert done.returncode == 2 and cause in done.stderr, done.stderr
    assert (tmp_path / "larkspur.wallet").read_text() == before
