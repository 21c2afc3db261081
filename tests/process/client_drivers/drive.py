"""drive.py API CALL < ARGUMENTS: makes one call with the installed Python client. test_clients.py says what it prints."""

import json
import sys

from larkspur import Key, LarkspurError, Node, Payment, bump, cancel, fee_for


def say(value):
    print(json.dumps(value), flush=True)


def described(result):
    if not isinstance(result, Exception):
        return result
    return {"error": type(result).__name__, "code": getattr(result, "code", None),
            "field": getattr(result, "field", None), "may_travel": getattr(result, "may_travel", False)}


def sign(seed, memo, **order):
    numbers = {name: int(order[name]) for name in ("amount", "fee", "nonce")}
    payment = Key(seed).sign(**order | numbers, memo=bytes.fromhex(memo))
    return {"hex": payment.hex, "id": payment.id}


def submit_in_turn(order, times):
    payment = Key(order.pop("seed")).sign(network="test", amount=1, nonce=0, **order)
    return [described(node.submit_batch([payment])[0]) for _ in range(times)]


def replace(seed, payment, saved=None, **more):
    return {"bump": bump, "cancel": cancel}[call](node, Key(seed), Payment.from_hex(payment), save=lambda it: say({"saved": it.hex}),
                                                  saved=saved and Payment.from_hex(saved), **more).id


def events(payee, after=None):
    for event in node.events(payee, after):
        say(event)


api, call, given = sys.argv[1], sys.argv[2], json.load(sys.stdin)
node = Node(api, token=given.pop("token", None), timeout=given.pop("retry_for", 60),
            on_retry=lambda why: say({"retry": str(why)}))
calls = {
    "sign": sign,
    "balance": lambda key: str(node.account(key)["balance"]),
    "submit": lambda payment: node.submit(Payment.from_hex(payment)),
    "batch": lambda payments: list(map(described, node.submit_batch(list(map(Payment.from_hex, payments))))),
    "sign_and_submit": submit_in_turn,
    "fee": lambda size, max_fee: fee_for(node.fees(), size, max_fee),
    "bump": replace,
    "cancel": replace,
    "best": lambda max_bytes: node.best(max_bytes, ids_only=True),
    "lookup": node.lookup,
    "events": events,
    "changes": lambda: [say(change) for change in node.pool_changes()],
    "up_to_date": node.is_up_to_date,
    "wait": lambda payment, **expected: node.wait_until_safe(payment, **expected),
}
try:
    say(calls[call](**given))
except (LarkspurError, ValueError) as error:
    say(described(error))
