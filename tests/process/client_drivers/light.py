"""light.py CALL OPTIONS WORD...: `larkspur wallet CALL WORD... --json`, on the Python client's light wallet.

With $JUMPING_CLOCK it acts as the command line does under jumping_clock.cpp and hasty_wallet.cpp.
"""

import itertools
import json
import os
import re
import sys
import time
from pathlib import Path

from larkspur import Gateways, Key, LarkspurError, Node, Wallet


def shown(receipt):
    return {name: getattr(receipt, name) for name in ("id", "state", "versions", "final", "reported_by")}


def status(payment_id=None):
    return gateways.report(payment_id)._asdict() if payment_id else gateways.account(key.public)


def pay(payee, amount):
    if "give_up" in given:
        wallet.give_up(given["give_up"])
    if "was_paid" in given:
        wallet.mark_paid(given["was_paid"], order=given["order"])
    return shown(wallet.pay(payee, int(amount), order=given["order"]))


def watch():
    for event in gateways.incoming(key.public):
        payment = event.pop("payment", None)
        print(json.dumps(event | ({"id": payment.id} if payment else {})), flush=True)


call, given, true_time = sys.argv[1], json.loads(sys.argv[2]), time.time
time.time = lambda: true_time() + 60 * given["minutes_later"]
patience = {}
if "JUMPING_CLOCK" in os.environ:
    sleep, fsync, syncs, patience = time.sleep, os.fsync, itertools.count(1), {"timeout": 0}
    time.time = lambda: int(Path(os.environ["JUMPING_CLOCK"]).read_text())
    time.sleep = lambda seconds: sleep(seconds / 50)
    os.fsync = lambda file: os.kill(os.getpid(), 9) if next(syncs) == int(os.environ["DIE_AT_SYNC"]) else fsync(file)
key = Key(given["seed"])
gateways = Gateways(given["gateways"], key, network="test", **{"proxied": True} if "proxied" in given else {})
backend = Node(given["api"], **patience) if "api" in given else gateways
wallet = Wallet(key, backend, network="test", file=given["file"], max_fee=given.get("max_fee"))
calls = {
    "pay": pay,
    "unfinished": lambda: [payment.order for payment in wallet.unfinished()],
    "watch": watch,
    "status": status,
    "bump": lambda payment: shown(wallet.bump(payment)),
    "cancel": lambda payment: shown(wallet.cancel(payment)),
}
try:
    answer = calls[call](*sys.argv[3:])
    if "DIE_AT_EXIT" in os.environ:
        os.kill(os.getpid(), 9)
    print(json.dumps(answer))
except (LarkspurError, ValueError) as error:
    if isinstance(error, ValueError) and not re.search("no such payment|cannot read", str(error)):
        raise
    sys.exit(f"larkspur: {error}")
