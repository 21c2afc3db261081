#!/usr/bin/python3
"""A wallet on the Python client: it pays once, whatever goes wrong, and follows the payment.

    examples/wallet.py PAYEE 25 --memo order-17 --api 127.0.0.1:7401
"""

import argparse
import json
import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "clients/python"))  # unless it is installed
from larkspur import Key, Node, Payment, Refused

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("payee", type=bytes.fromhex)
parser.add_argument("amount", type=int)
parser.add_argument("--memo", default="")
parser.add_argument("--api", default="127.0.0.1:7401")
parser.add_argument("--network", default="test", choices=["test", "lark"])
parser.add_argument("--file", default="wallet.json", help="the key and the next nonce; made if missing")
parser.add_argument("--seed", help="the secret for a new file, such as one that `larkspur-lab dev` prints")
parser.add_argument("--most-fee", type=int, default=100_000, help="give up rather than pay more")
parser.add_argument("--until", default="seen", choices=["seen", "confirmed"])
args = parser.parse_args()
if len(args.payee) != 32:
    parser.error("the payee is 64 hex digits")


def save(wallet):
    with open(os.open(args.file + ".new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        json.dump(wallet, file)
        file.flush()
        os.fsync(file.fileno())
    os.replace(args.file + ".new", args.file)


def sign(wallet):
    payment = Key(wallet["seed"]).sign(network=args.network, payee=args.payee.hex(), amount=args.amount, memo=args.memo,
                                       nonce=wallet["nonce"], fee_per_byte=node.status()["min_fee"])
    if payment.fee > args.most_fee:
        sys.exit(f"not paid: the fee would be {payment.fee}")
    return payment


node = Node(args.api, timeout=None, on_retry=lambda why: print(f"trying again: {why}", file=sys.stderr))
if not os.path.exists(args.file):
    key = Key(args.seed) if args.seed else Key.generate()
    save({"seed": key.seed, "nonce": node.account(key.public)["next_nonce"], "unsent": None})
with open(args.file) as saved:
    wallet = json.load(saved)

# The signed bytes are saved before they are sent. After a 503, no answer, or a crash of this program, they may
# be on their way. Then only the same bytes are safe: any others would pay twice, or be a double spend.
in_doubt = wallet["unsent"] is not None
if in_doubt:
    print("finishing the last payment, and making no new one", file=sys.stderr)
    payment = Payment.from_hex(wallet["unsent"])
while True:
    if not in_doubt:
        payment = sign(wallet)
        save(wallet | {"unsent": payment.hex})
    try:
        node.submit(payment)
        break
    except Refused as refused:
        in_doubt |= refused.may_travel
        if refused.code != "fee-too-low":
            save(wallet | {"nonce": wallet["nonce"] + (refused.code == "conflict"), "unsent": None})
            sys.exit(f"refused: {refused}" + (f" Look for {payment.id} before paying again." if in_doubt else ""))
    print("the fee has risen", file=sys.stderr)  # sign for the new one or, if in doubt, wait for it to fall
    if not in_doubt:
        save(wallet)
    time.sleep(1)

save(wallet | {"nonce": wallet["nonce"] + 1, "unsent": None})
state = None
while state not in (args.until, "confirmed"):
    last, state = state, (node.transaction(payment.id) or {"state": "unknown"})["state"]
    if state != last:
        print(payment.id, state, flush=True)
    if state == "expired":  # the chain takes nonces in order, so this one must be used after all
        save(wallet | {"unsent": None})
    if state in ("replaced", "expired", "unknown"):
        sys.exit(1)
    time.sleep(0.2)
