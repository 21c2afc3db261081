#!/usr/bin/python3
"""A wallet on the node's HTTP API: pays once, whatever goes wrong, and follows the payment. Needs PyNaCl.

    examples/wallet.py PAYEE 25 --memo order-17 --api 127.0.0.1:7401
"""

import argparse
import hashlib
import http.client
import json
import os
import struct
import sys
import time
from contextlib import closing

from nacl.signing import SigningKey

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("payee", type=bytes.fromhex)
parser.add_argument("amount", type=int)
parser.add_argument("--memo", default="")
parser.add_argument("--api", default="127.0.0.1:7401")
parser.add_argument("--network", default="test", choices=["test", "lark"])
parser.add_argument("--file", default="wallet.json", help="the key and the next nonce; made if missing")
parser.add_argument("--most-fee", type=int, default=100_000, help="give up rather than pay more")
parser.add_argument("--until", default="seen", choices=["seen", "confirmed"])
args = parser.parse_args()
if len(args.payee) != 32:
    parser.error("the payee is 64 hex digits")


def ask(method, path, body=None):
    """Returns the status, the answer, and whether an earlier try may have reached the node."""
    retried = False
    while True:
        try:
            with closing(http.client.HTTPConnection(args.api, timeout=5)) as node:
                node.request(method, path, body, {"Content-Type": "application/octet-stream"})
                response = node.getresponse()
                if response.status != 503:
                    return response.status, json.load(response), retried
                why, pause = json.load(response)["code"], int(response.headers["Retry-After"])
        except (OSError, http.client.HTTPException) as error:
            why, pause = error, 1
        print(f"trying again: {why}", file=sys.stderr)
        retried = True
        time.sleep(pause)


def save(wallet):
    with open(os.open(args.file + ".new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        json.dump(wallet, file)
        file.flush()
        os.fsync(file.fileno())
    os.replace(args.file + ".new", args.file)


def sign(wallet):
    key, memo = SigningKey(bytes.fromhex(wallet["seed"])), args.memo.encode()
    fee = (163 + len(memo)) * max(1, ask("GET", "/v1/status")[1]["min_fee"])  # min_fee is for each byte
    if fee > args.most_fee:
        sys.exit(f"not paid: the fee would be {fee}")
    expiry = int(time.time() // 60) + 20
    fields = args.network.encode(), bytes(key.verify_key), args.payee, args.amount, fee, wallet["nonce"], expiry
    body = struct.pack("<B4s32s32sQQQIH", 1, *fields, len(memo)) + memo
    return body + key.sign(body).signature


if not os.path.exists(args.file):
    save({"seed": os.urandom(32).hex(), "nonce": 0, "unsent": None})
with open(args.file) as saved:
    wallet = json.load(saved)

# The signed bytes are saved before they are sent. After a 503, no answer, or a crash of this program, they may
# be on their way. Then only the same bytes are safe: any others would pay twice, or be a double spend.
in_doubt = wallet["unsent"] is not None
if in_doubt:
    print("finishing the last payment, and making no new one", file=sys.stderr)
while True:
    payment = bytes.fromhex(wallet["unsent"]) if in_doubt else sign(wallet)
    save(wallet | {"unsent": payment.hex()})
    status, answer, retried = ask("POST", "/v1/transactions", payment)
    wallet["unsent"], in_doubt = payment.hex(), in_doubt or retried
    if status != 402:
        break
    print("the fee has risen", file=sys.stderr)  # sign for the new one or, if in doubt, wait for it to fall
    if not in_doubt:
        save(wallet | {"unsent": None})
    time.sleep(1)

payment_id, state = hashlib.blake2b(payment, digest_size=32).hexdigest(), None
save(wallet | {"nonce": wallet["nonce"] + (status in (202, 409)), "unsent": None})
if status != 202:
    sys.exit(f"refused: {answer['code']}" + (f". Look for {payment_id} before paying again" if in_doubt else ""))
while state not in (args.until, "confirmed"):
    last, state = state, ask("GET", f"/v1/transactions/{payment_id}")[1].get("state", "unknown")
    if state != last:
        print(payment_id, state, flush=True)
    if state == "expired":  # the chain takes nonces in order, so this one must be used after all
        save(wallet | {"unsent": None})
    if state in ("replaced", "expired", "unknown"):
        sys.exit(1)
    time.sleep(0.2)
