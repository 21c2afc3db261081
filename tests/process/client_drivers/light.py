"""light.py CALL OPTIONS WORD...: `larkspur wallet CALL WORD... --json`, on the Python client's light wallet.

With $JUMPING_CLOCK it acts as the command line does under jumping_clock.cpp and hasty_wallet.cpp.
"""

import itertools
import json
import os
import sys
import time
from pathlib import Path

from larkspur import Gateways, Key, LarkspurError, Node, Wallet


def pay(payee, amount):
    if "give_up" in given:
        wallet.give_up(given["give_up"])
    if "was_paid" in given:
        wallet.mark_paid(given["was_paid"])
    options = {name: given[name] for name in ("again", "order") if name in given}
    return {"id": wallet.pay(payee, int(amount), **options).id}


def start_twice():
    """Two programs list what is unfinished, and then each finishes it without its id."""
    lists = [(each, each.unfinished()) for each in (wallet, Wallet(key, backend, network="test", file=given["file"]))]
    again = given.get("again", False)
    return [each.pay(left.payee, left.amount, left.memo, again=again).id for each, listed in lists for left in listed]


def pay_and(end, payee, amount):
    answer = pay(payee, amount)
    if end == "fail":
        sys.exit("larkspur: the answer could not be saved")
    print(json.dumps(answer), flush=True)
    if end == "pay":
        given["again"] = True
        pay(payee, amount)
    if end == "abruptly":
        os._exit(0)
    while end == "linger":
        time.sleep(1)
    sys.exit()


def watch():
    for event in gateways.incoming(key.public):
        shown = {"id": event["payment"].id, "state": event["state"]} if "payment" in event else event
        print(json.dumps(shown), flush=True)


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
    "pay_and": pay_and,
    "start_twice": start_twice,
    "unfinished": lambda: [payment.order for payment in wallet.unfinished()],
    "watch": watch,
    "status": lambda payment: {"state": gateways.state(payment)},
    "bump": lambda payment: {"id": wallet.bump(payment).id},
    "cancel": lambda payment: {"id": wallet.cancel(payment).id},
}
try:
    print(json.dumps(calls[call](*sys.argv[3:])))
except (LarkspurError, ValueError) as error:
    if isinstance(error, ValueError) and "no such payment" not in str(error):
        raise
    sys.exit(f"larkspur: {error}")
