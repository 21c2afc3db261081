#!/usr/bin/python3
"""A payment processor. Each order gets a fresh key, and is shipped once, even if a node fails.

    examples/processor.py 127.0.0.1:7401 127.0.0.1:7402 --listen 127.0.0.1:8000
    curl -d price=25 127.0.0.1:8000/order-17      # gives the key to pay

docs/shops-and-wallets/many-keys.md explains it.
"""

import argparse
import sqlite3
import sys
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import zip_longest
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs

sys.path.append(str(Path(__file__).resolve().parents[1] / "clients/python"))  # unless it is installed
from larkspur import Key, LarkspurError, Node, Watch  # noqa: E402

TABLES = """
pragma journal_mode = wal;
pragma synchronous = full;
create table if not exists orders (name text primary key, key text unique, seed text, price integer, shipped_for text);
create table if not exists payments (id text primary key, key text, last text);
create index if not exists payments_by_last_event on payments (last);
create table if not exists place as select '' as cursor;
"""
ENDS = "replaced", "expired", "unknown"  # only these undo a pledge
CHANGES = "pledged", "confirmed", "unsettled", *ENDS
Row = tuple[str, str, str]  # of the table `payments`


class OtherPrice(Exception):
    """An order of that name has another price."""


class Processor:
    def __init__(self, apis: Iterable[str], books: Path, say: Callable[[str], object],
                 tokens: Iterable[Callable[[], str]] = ()):
        self.books, self.say = books, say
        books.touch(0o600)  # it has the keys' secrets
        with closing(self.open_books()) as db:
            db.executescript(TABLES)
        nodes = [Node(api, token=token, timeout=0) for api, token in zip_longest(apis, tokens)]
        self.watch = Watch("orders", nodes, keys=self.open_keys)

    def open_books(self) -> sqlite3.Connection:
        return sqlite3.connect(self.books, timeout=60)

    def open_keys(self) -> list[str]:
        with closing(self.open_books()) as db:
            return [key for (key,) in db.execute("select key from orders where shipped_for is null")]

    def order(self, name: str, price: int) -> str:
        """Returns the key to pay. A repeat gets the same one."""
        fresh = Key.generate()
        with closing(self.open_books()) as db, db:
            row = name, fresh.public, fresh.seed, price
            db.execute("insert or ignore into orders values (?, ?, ?, ?, null)", row)
            query = "select key, shipped_for from orders where name = ? and price = ?"
            same = db.execute(query, [name, price]).fetchone()
        if not same:
            raise OtherPrice
        key, shipped_for = same
        if not shipped_for:
            self.watch.add([key], fresh=key == fresh.public)
        return str(key)

    def run(self) -> None:
        with closing(self.open_books()) as db:
            for page in self.watch.pages(db.execute("select cursor from place").fetchone()[0]):
                with db:  # the events, the marks and the cursor reach the disk together
                    if page.starts_over:  # this node may never have had a payment that the last one confirmed
                        db.execute("update payments set last = 'gap'")
                    for event in page.events:
                        self.take(db, event)
                    marked = self.mark(db, self.payments(db, "pledged"))
                    marked |= self.mark(db, self.payments(db, "confirmed")) if page.caught_up else {}
                    db.execute("update place set cursor = :new where cursor != :new", {"new": page.cursor})
                self.ship(marked)

    def take(self, db: sqlite3.Connection, event: dict[str, Any]) -> None:
        """Any event may come twice, once from each node."""
        if event["type"] == "seen":
            db.execute(
                "replace into payments select :id, key, 'seen' from orders"
                " where key = :payee and price <= cast(:amount as integer) and shipped_for is null",
                event,
            )
        elif event["type"] in CHANGES:
            update = "update payments set last = :type where id = :id and (last != 'pledged' or :ends)"
            db.execute(update, event | {"ends": event["type"] in ENDS})
            if event["type"] == "unknown":
                self.say(f"UNKNOWN: look up {event['id']} on the chain")
        elif event["type"] == "gap":
            self.say(f"GAP ({event['reason']}): look up the open orders on the chain")
            if event["reason"] not in ("missed-payments", "skipped-blocks", "late-key"):
                db.execute("update payments set last = 'gap' where last != 'pledged'")  # an `unsettled` may be lost

    def payments(self, db: sqlite3.Connection, last: str) -> list[Row]:
        return db.execute("select * from payments where last = ?", [last]).fetchall()

    def mark(self, db: sqlite3.Connection, payments: list[Row]) -> dict[str, str]:
        marked = {}
        for payment_id, key, last in payments:
            db.execute("delete from payments where id = ?", [payment_id])
            mark = "update orders set shipped_for = ? where key = ? and shipped_for is null returning name"
            for (name,) in db.execute(mark, [payment_id, key]).fetchall():
                marked[key] = f"{name}: SHIPPED for {payment_id}, which is {last}"
        return marked

    def ship(self, marked: dict[str, str]) -> None:
        for line in marked.values():  # a real warehouse works from the marks, so a crash here loses nothing
            self.say(line)
        with suppress(LarkspurError):  # the watch tries again later
            self.watch.remove(marked)


def serve_orders(processor: Processor, host: str, port: int) -> ThreadingHTTPServer:
    class Orders(BaseHTTPRequestHandler):
        def do_POST(self) -> None:  # noqa: N802
            try:
                form = parse_qs(self.rfile.read(int(self.headers.get("Content-Length", 0))).decode())
                status, text = 200, processor.order(self.path[1:], int(form["price"][0]))
            except (KeyError, OverflowError, ValueError):
                status, text = 400, "send price=NUMBER"
            except OtherPrice:
                status, text = 409, "this order has another price"
            except LarkspurError as error:
                status, text = 503, str(error)
            self.send_response_only(status)
            self.end_headers()
            self.wfile.write(f"{text}\n".encode())

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024  # with the usual 5, some of a burst of customers are cut off

    return Server((host, port), Orders)


def report_failures(watch: Watch) -> None:
    """The watch goes on without a failed node, so nobody would notice until the last one fails too."""
    known: dict[str, Exception] = {}
    while True:
        time.sleep(1)
        known, before = watch.failures, known
        for address in known.keys() ^ before.keys():
            print(f"{address}: {known.get(address, 'works again')}", file=sys.stderr)


def read_token(file: Path) -> str:
    """A node that has lost its folder has none until it starts again, and then a new one."""
    return file.read_text("utf-8") if file.exists() else ""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("apis", nargs="+", metavar="HOST:PORT", help="your nodes")
    parser.add_argument("--listen", default="127.0.0.1:8000", help="where it takes orders")
    parser.add_argument("--books", type=Path, default="processor.db")
    parser.add_argument("--token-file", type=Path, action="append", default=[], help="each node's api.token, in turn")
    args = parser.parse_args()
    if len(args.token_file) not in (0, len(args.apis)):
        parser.error("give one --token-file for each node")
    if args.token_file and not any(file.exists() for file in args.token_file):
        parser.error("no --token-file exists")
    tokens = [partial(read_token, file) for file in args.token_file]
    processor = Processor(args.apis, args.books, lambda line: print(line, flush=True), tokens)
    host, port = args.listen.rsplit(":", 1)
    threading.Thread(target=serve_orders(processor, host, int(port)).serve_forever, daemon=True).start()
    threading.Thread(target=report_failures, args=[processor.watch], daemon=True).start()
    processor.run()


if __name__ == "__main__":
    main()
