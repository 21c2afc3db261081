"""light.py CALL OPTIONS WORD...: `larkspur wallet CALL WORD... --json`, on the Python client's light wallet."""

import json
import sys
import time

from larkspur import Gateways, Key, LarkspurError, Node, Wallet


def pay(payee, amount):
    if "give_up" in given:
        wallet.give_up(given["give_up"])
    return {"id": wallet.pay(payee, int(amount), again=given.get("again", False)).id}


def watch():
    for event in gateways.incoming(key.public):
        print(json.dumps({"id": event["payment"].id}), flush=True)


call, given, true_time = sys.argv[1], json.loads(sys.argv[2]), time.time
time.time = lambda: true_time() + 60 * given["minutes_later"]
key = Key(given["seed"])
gateways = Gateways(given["gateways"], key, network="test")
backend = Node(given["api"]) if "api" in given else gateways
wallet = Wallet(key, backend, network="test", file=given["file"], max_fee=given.get("max_fee"))
calls = {
    "pay": pay,
    "watch": watch,
    "status": lambda payment: {"state": gateways.state(payment)},
    "bump": lambda payment: {"id": wallet.bump(payment).id},
    "cancel": lambda payment: {"id": wallet.cancel(payment).id},
}
try:
    print(json.dumps(calls[call](*sys.argv[3:])))
except LarkspurError as error:
    sys.exit(f"larkspur: {error}")
