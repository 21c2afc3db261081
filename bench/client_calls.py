#!/usr/bin/python3
"""`client_calls.py API [CLIENTS]` times both clients' calls at a node of the test network, one after another.

API may be an https URL. CLIENTS is a folder like clients/, in which `npm ci` and `npx tsc` have run.
It prints the median of each call's milliseconds, and the mean of those that the processor spent.
"""

import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

CALLS = 200
API, CLIENTS = sys.argv[1], Path(sys.argv[2] if sys.argv[2:] else Path(__file__).parents[1] / "clients").resolve()
sys.path.insert(0, str(CLIENTS / "python"))
from larkspur import Key, Node  # noqa: E402

TYPESCRIPT = """
const [, client, api, count] = process.argv, { Key, LarkspurNode } = await import(client);
const [node, key] = [new LarkspurNode(api), Key.generate()];
const sign = (nonce) => key.sign({ network: "test", payee: key.public, amount: 1n, nonce: BigInt(nonce) });
const payments = Array.from({ length: count }, (_, nonce) => sign(nonce));
await node.status();
const submit = (turn) => node.submit(payments[turn]), transaction = (turn) => node.transaction(payments[turn].id);
for (const [name, call] of Object.entries({ sign, submit, transaction })) {
  const [took, cpu] = [[], process.cpuUsage()];
  for (let turn = 0; turn < count; turn++) {
    const began = performance.now();
    await call(turn);
    took.push(performance.now() - began);
  }
  const { user, system } = process.cpuUsage(cpu), median = took.sort((a, b) => a - b)[count >> 1];
  console.log("typescript", name, median.toFixed(2), ((user + system) / 1000 / count).toFixed(2));
}
"""


def measure(name: str, call: Callable[[int], object]) -> None:
    took, cpu = [], time.process_time()
    for turn in range(CALLS):
        began = time.perf_counter()
        call(turn)
        took.append(time.perf_counter() - began)
    spent = (time.process_time() - cpu) / CALLS
    print(f"python {name} {1000 * statistics.median(took):.2f} {1000 * spent:.2f}", flush=True)


node, key = Node(API), Key.generate()
payments = [key.sign(network="test", payee=key.public, amount=1, nonce=nonce) for nonce in range(CALLS)]
node.status()
measure("sign", lambda turn: key.sign(network="test", payee=key.public, amount=2, nonce=turn))
measure("submit", lambda turn: node.submit(payments[turn]))
measure("transaction", lambda turn: node.transaction(payments[turn].id))
client = CLIENTS / "typescript/dist/index.js"
subprocess.run(["node", "--input-type=module", "-e", TYPESCRIPT, client, API, str(CALLS)], check=True)
