#!/usr/bin/python3
"""A shop's checkout on the node's stream of events: it ships each order once a payment is pledged or confirmed.

    examples/shop.py KEY order-17=25 order-18=40 --api 127.0.0.1:7401

A payment is for the order that its memo names. docs/shops.md explains the events.
"""

import argparse
import fcntl
import json
import math
import os
import queue
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "clients/python"))  # unless it is installed
from larkspur import LarkspurError, Node, Payment

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("key", type=bytes.fromhex)
parser.add_argument("orders", nargs="+", metavar="ORDER=PRICE")
parser.add_argument("--api", default="127.0.0.1:7401")
parser.add_argument("--token-file", type=Path, help="the node's api.token")
parser.add_argument("--books", type=Path, default="shop.json", help="where it keeps its cursor and its payments")
parser.add_argument("--until", choices=["shipped", "confirmed"], default="shipped", help="when to stop")
args = parser.parse_args()
if len(args.key) != 32:
    parser.error("the key is 64 hex digits")

NEWS = {
    "pledged": "pledged:",
    "conflict": "DOUBLE SPEND:",
    "confirmed": "confirmed:",
    "replaced": "NOT PAID, replaced:",
    "expired": "NOT PAID, expired:",
    "unknown": "UNKNOWN, so look it up on the chain:",
    "unsettled": "unsettled again:",
}
OUT_OF_DATE = "too-old", "unknown-cursor", "ledger-reset"  # gaps that may hide an `unsettled`
UNPAID = "replaced", "expired", "unknown"
PATIENCE_SECONDS = 3  # after which it says why a sale is held, and between two such looks


def take_earlier_payments(cursor):
    """Earlier runs had other orders, and so passed over the payments for the new ones."""
    page, wanted = {"next_after": ""}, set()
    while True:
        page = node.request("GET", f"/v1/events?payee={args.key.hex()}&after={page['next_after']}", timeout=math.inf)
        for event in page["events"]:
            if event["type"] == "seen" and event["id"] in payments:
                payments[event["id"]]["amount"] = int(event["amount"])  # older books lack it
            elif event["type"] == "seen" and order_of(event) in new_orders:
                wanted.add(event["id"])
            if event.get("id") in wanted:
                take(event | {"cursor": cursor})
            for payment_id in wanted & payments.keys() if event.get("reason") in OUT_OF_DATE else ():
                payments[payment_id]["last"] = "gap"
            if event["cursor"] == cursor:
                return
        if not page["events"]:
            return


def follow(cursor):
    try:
        for event in node.events(args.key.hex(), cursor):
            events.put(event)
    except LarkspurError as error:
        print(error, file=sys.stderr)
        os._exit(1)


def save():
    """The cursor and the payments go to disk together, so a crash can't part them."""
    draft = args.books.with_suffix(".new")
    with draft.open("w") as file:
        json.dump(books, file)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(args.books)
    folder = os.open(args.books.parent, os.O_RDONLY)
    os.fsync(folder)  # or a power cut could bring back books in which an order is not yet shipped
    os.close(folder)


def say(order, news, payment_id):
    print(f"{order}: {news} {payment_id}", flush=True)


def order_of(event):
    return Payment.from_hex(event["hex"]).memo.decode(errors="replace")


def take(event):
    kind, payment_id = event["type"], event.get("id")
    if kind == "gap":
        print(f"GAP ({event['reason']}): look up the open orders on the chain", flush=True)
        for payment in payments.values() if event["reason"] in OUT_OF_DATE else ():
            if payment["order"] not in books["shipped"]:
                payment["last"] = "gap"  # its events may be lost or out of date, so only the node can speak for it
    elif kind == "seen" and payment_id not in payments:  # after a gap it may come again
        order = order_of(event)
        if order in prices and int(event["amount"]) < prices[order]:
            say(order, "too little in", payment_id)
        elif order in prices:
            say(order, "arrived in", payment_id)
            payments[payment_id] = {"order": order, "amount": int(event["amount"])}
        else:
            print(f"no such order: {order!r}, in {payment_id}", file=sys.stderr)
    elif kind in NEWS and payment_id in payments:
        say(payments[payment_id]["order"], NEWS[kind], payment_id)
    if payment_id in payments and (kind == "seen" or kind in NEWS):
        payment = payments[payment_id]
        payment["last"] = kind
        payment["pledged"] = kind == "pledged" or (payment.get("pledged", False) and kind not in UNPAID)
    books["cursor"] = event["cursor"]


def safe_to_ship(payment_id, order):
    """A pledge holds however late it is read. A block may have been dropped since, so for that it asks the node."""
    if payments[payment_id].get("pledged"):
        return True
    if payments[payment_id]["last"] not in ("confirmed", "gap"):
        return say_why_held(payment_id, order)
    with suppress(LarkspurError):
        if payments[payment_id]["last"] == "confirmed" and "payee" not in (node.transaction(payment_id) or {}):
            return node.is_up_to_date(args.key.hex(), books["cursor"])  # it has expired, and only events remain
        return node.wait_until_safe(payment_id, payee=args.key.hex(), amount=prices[order], timeout=0)


def say_why_held(payment_id, order):
    looked, said = held.setdefault(payment_id, (time.monotonic(), None))
    if payments[payment_id]["last"] not in UNPAID and time.monotonic() > looked + PATIENCE_SECONDS:
        reason = said
        with suppress(LarkspurError):
            reason = (node.transaction(payment_id) or {}).get("waiting_for")
        if reason and reason != said:
            print(f"{order}: held, since {payment_id} waits for: {reason}", file=sys.stderr)
        held[payment_id] = time.monotonic(), reason


def is_done(order):
    confirmed = any((payment["order"], payment["last"]) == (order, "confirmed") for payment in payments.values())
    return order in books["shipped"] and (confirmed or args.until == "shipped")


prices = {order: int(price) for order, price in (text.rsplit("=", 1) for text in args.orders)}
lock = args.books.with_suffix(".lock").open("a")
try:
    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
except BlockingIOError:
    sys.exit(f"{args.books} is in use by another shop, and both would ship")
books = json.loads(args.books.read_bytes()) if args.books.exists() else {"cursor": "", "payments": {}, "shipped": []}
payments = books["payments"]  # by id: its order, its amount, its last event, and whether it is pledged
held = {}  # by id: when it last asked why, and the answer
node = Node(args.api, token=args.token_file and (lambda: args.token_file.read_text("utf-8")), timeout=0,
            on_retry=lambda why: print("lost the node; trying again", file=sys.stderr))
new_orders = {order for order, price in prices.items() if books.get("prices", {}).get(order) != price}
books["prices"] = prices
try:
    if new_orders and books["cursor"]:
        take_earlier_payments(books["cursor"])
except LarkspurError as error:
    sys.exit(str(error))
events = queue.Queue(1000)
threading.Thread(target=follow, args=[books["cursor"]], daemon=True).start()
while not all(map(is_done, prices)):
    with suppress(queue.Empty):
        take(events.get(timeout=0.2))
        for _ in range(events.qsize()):  # one sync for all, since anybody can flood a shop with tiny payments
            take(events.get())
        save()
    for payment_id, payment in payments.items():
        order = payment["order"]
        may_ship = order in prices and order not in books["shipped"]
        if may_ship and payment.get("amount", math.inf) >= prices[order] and safe_to_ship(payment_id, order):
            books["shipped"].append(order)
            save()
            say(order, "SHIPPED for", payment_id)
