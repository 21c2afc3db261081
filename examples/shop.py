#!/usr/bin/python3
"""A shop's checkout on the node's stream of events: it ships each order once a payment for it is covered.

    examples/shop.py KEY order-17=25 order-18=40 --api 127.0.0.1:7401

A payment is for the order that its memo names. docs/shops.md explains the events.
"""

import argparse
import http.client
import json
import os
import queue
import sys
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("key", type=bytes.fromhex)
parser.add_argument("orders", nargs="+", metavar="ORDER=PRICE")
parser.add_argument("--api", default="127.0.0.1:7401")
parser.add_argument("--books", type=Path, default="shop.json", help="where it keeps its cursor and its payments")
parser.add_argument("--wait", type=float, default=5, help="seconds to listen for a double spend")
parser.add_argument("--until", choices=["shipped", "confirmed"], default="shipped", help="when to stop")
args = parser.parse_args()
if len(args.key) != 32:
    parser.error("the key is 64 hex digits")

LOST = OSError, http.client.HTTPException
NEWS = {
    "covered": "covered:",
    "uncovered": "no longer covered:",
    "conflict": "DOUBLE SPEND:",
    "confirmed": "confirmed:",
    "replaced": "NOT PAID, replaced:",
    "expired": "NOT PAID, expired:",
    "unsettled": "unsettled again:",
}


def get(path, headers=None):
    node = http.client.HTTPConnection(args.api, timeout=30)  # a quiet stream has a comment every 10 s
    node.request("GET", path, headers={"Connection": "close", **(headers or {})})
    return closing(node.getresponse())


def follow(events, cursor):
    """Queues each event once, however often the node restarts, and None at each new connection."""
    while True:
        headers = {"Accept": "text/event-stream", "Last-Event-ID": cursor}
        with suppress(*LOST), get(f"/v1/events?payee={args.key.hex()}", headers) as stream:
            events.put(None)
            if stream.status != 200:
                print(stream.read().decode(), file=sys.stderr)
            for line in stream:
                if line.startswith(b"data:") and line.endswith(b"\n"):  # not one that was cut short
                    event = json.loads(line[5:])
                    events.put(event)
                    cursor = event["cursor"]
        print("lost the node; trying again", file=sys.stderr)
        time.sleep(1)


def save():
    """The cursor and the payments go to disk together, so a crash can't part them."""
    draft = args.books.with_suffix(".new")
    with draft.open("w") as file:
        json.dump(books, file)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(args.books)


def say(order, news, payment_id):
    print(f"{order}: {news} {payment_id}", flush=True)


def take(event):
    kind, payment_id = event["type"], event.get("id")
    if kind == "gap":
        print(f"GAP ({event['reason']}): look up the open orders on the chain", flush=True)
    elif kind == "seen" and payment_id not in payments:  # after a gap it may come again
        order = bytes.fromhex(event["hex"])[99:-64].decode(errors="replace")
        if order in prices and int(event["amount"]) < prices[order]:
            say(order, "too little in", payment_id)
        elif order in prices:
            say(order, "arrived in", payment_id)
            payments[payment_id] = {"order": order}
    elif kind in NEWS and payment_id in payments:
        say(payments[payment_id]["order"], NEWS[kind], payment_id)
    if payment_id in payments and (kind == "seen" or kind in NEWS):
        payments[payment_id]["last"] = kind
        quiet_since[payment_id] = time.monotonic()
    books["cursor"] = event["cursor"]


def safe_to_ship(payment_id):
    """The last event may be old, so this asks again. Silence proves nothing unless the node hears the network."""
    last = payments[payment_id]["last"]
    with suppress(*LOST), get("/v1/status") as status, get(f"/v1/transactions/{payment_id}") as answer:
        node, payment = json.load(status), json.load(answer)
        if last == "confirmed":
            return answer.status == 404 or payment.get("state") == "confirmed"  # a node forgets old payments
        if not node.get("ready") or payment.get("state") != "seen":
            return False
        if node["chain"]["ledger"] == "open":  # a test network, where nothing is covered and every payer is funded
            return not payment["conflicts"]
        return last == "covered" and payment["covered"]


def is_done(order):
    confirmed = any(payment == {"order": order, "last": "confirmed"} for payment in payments.values())
    return order in books["shipped"] and (confirmed or args.until == "shipped")


prices = {order: int(price) for order, price in (text.rsplit("=", 1) for text in args.orders)}
books = json.loads(args.books.read_text()) if args.books.exists() else {"cursor": "", "payments": {}, "shipped": []}
payments = books["payments"]  # by id: its order and its last event
quiet_since = {}  # by id, for those that may yet be shipped
events = queue.Queue(1000)
threading.Thread(target=follow, args=[events, books["cursor"]], daemon=True).start()
while not all(map(is_done, prices)):
    with suppress(queue.Empty):
        if event := events.get(timeout=0.2):
            take(event)
            save()
        else:  # the node may have been deaf meanwhile, so every wait starts again
            quiet_since = dict.fromkeys(payments, time.monotonic())
    for payment_id, since in list(quiet_since.items()):
        order = payments[payment_id]["order"]
        if order in books["shipped"] or payments[payment_id]["last"] in ("replaced", "expired"):
            del quiet_since[payment_id]
        elif events.empty() and time.monotonic() - since >= args.wait:
            quiet_since[payment_id] = time.monotonic()
            if safe_to_ship(payment_id):
                books["shipped"].append(order)
                save()
                say(order, "SHIPPED for", payment_id)
