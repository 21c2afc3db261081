#!/usr/bin/python3
"""A shop's checkout on the node's HTTP API: waits until each order is paid, and not spent twice.

    examples/shop.py KEY order-17=25 order-18=40 --api 127.0.0.1:7401

A payment is for the order that its memo names. It has arrived, but only the chain can settle it.
"""

import argparse
import http.client
import json
import queue
import struct
import sys
import threading
import time
from contextlib import closing, suppress

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("key", type=bytes.fromhex)
parser.add_argument("orders", nargs="+", metavar="ORDER=PRICE")
parser.add_argument("--api", default="127.0.0.1:7401")
parser.add_argument("--wait", type=float, default=5, help="seconds to listen for a double spend")
args = parser.parse_args()
if len(args.key) != 32:
    parser.error("the key is 64 hex digits")
LOST = OSError, http.client.HTTPException


def get(path, headers=None):
    node = http.client.HTTPConnection(args.api, timeout=30)  # a quiet stream has a comment every 10 s
    node.request("GET", path, headers={"Connection": "close", **(headers or {})})
    return closing(node.getresponse())


def follow(events):
    """Queues each entry once, however often the node restarts, and None at each new connection."""
    last, path = 0, f"/v1/pool?payee={args.key.hex()}&settled=true"  # or it would miss what settled meanwhile
    while True:
        headers = {"Accept": "text/event-stream", "Last-Event-ID": last}
        with suppress(*LOST), get(path, headers) as stream:
            events.put(None)
            for line in stream:
                if line.startswith(b"data:") and line.endswith(b"\n"):  # not one that was cut short
                    entry = json.loads(line[5:])
                    events.put(entry)
                    last = entry["seq"]
        print("lost the node; trying again", file=sys.stderr)
        time.sleep(1)


def looks_good(payment_id):
    """Silence proves nothing unless the node is hearing the network."""
    with suppress(*LOST), get("/v1/status") as status, get(f"/v1/transactions/{payment_id}") as state:
        ready, payment = json.load(status).get("ready"), json.load(state)
        unchallenged = payment.get("state") == "seen" and not payment["conflicts"]
        return (ready and unchallenged) or payment.get("state") == "confirmed"


def say(order, news, payment_id):
    print(f"{order}: {news} {payment_id}", flush=True)


def take(entry):
    # The other spend of a nonce is in this stream too, whomever it pays.
    for other in entry.get("conflicts", []):
        if other in waiting:
            say(waiting.pop(other)[0], "DOUBLE SPEND, keep the goods:", other)
    payment = bytes.fromhex(entry["hex"])
    payee, amount = struct.unpack_from("<32sQ", payment, 37)
    order = payment[99:-64].decode(errors="replace")
    if payee != args.key or order not in prices:
        return
    if entry["state"] == "replaced" or (entry["state"] == "seen" and entry.get("conflicts")):
        say(order, "DOUBLE SPEND, keep the goods:", entry["id"])
    elif amount < prices[order]:
        say(order, "too little in", entry["id"])
    else:
        say(order, "arrived in", entry["id"])
        waiting[entry["id"]] = order, time.monotonic()


prices = {order: int(price) for order, price in (text.rsplit("=", 1) for text in args.orders)}
waiting = {}  # a payment's id: its order, and since when all has been well
events = queue.Queue(1000)
threading.Thread(target=follow, args=[events], daemon=True).start()
while prices:
    with suppress(queue.Empty):
        if entry := events.get(timeout=0.2):
            take(entry)
        else:  # an alert may have been missed meanwhile, so every wait starts again
            waiting = {payment_id: (order, time.monotonic()) for payment_id, (order, _) in waiting.items()}
    for payment_id, (order, since) in list(waiting.items()):
        if time.monotonic() - since < args.wait or order not in prices:
            continue
        if looks_good(payment_id):
            say(order, "PAID by", payment_id)
            del prices[order], waiting[payment_id]
        else:
            waiting[payment_id] = order, time.monotonic()
