#!/usr/bin/python3
"""A wallet on the Python client: it pays an order once, whatever goes wrong, and follows the payment.

    examples/wallet.py PAYEE 25 --order 17 --memo order-17 --api 127.0.0.1:7401

After an error or a crash, run the same command again.
"""

import argparse
import sys
import time
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / folder) for folder in ("clients/python", "examples")]
from key_file import KeyFile, NodeBesideOldFile
from larkspur import LarkspurError, Refused, Wallet

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("payee")
parser.add_argument("amount", type=int)
parser.add_argument("--memo", default="")
parser.add_argument("--order", required=True, help="your id for this order, which is paid only once")
parser.add_argument("--give-up", metavar="ID", help="pay anew, if the payee never got this payment that is in doubt")
parser.add_argument("--was-paid", metavar="ID", help="or note that the payee has got it")
parser.add_argument("--token-file", type=Path, help="the api.token in the node's folder")
parser.add_argument("--api", default="127.0.0.1:7401")
parser.add_argument("--network", default="test", choices=["test", "lark"])
parser.add_argument("--file", type=Path, default="wallet.json", help="the key; made if missing. Its book lies beside it")
parser.add_argument("--seed", help="the secret for a new file, such as one that `larkspur-lab dev` prints")
parser.add_argument("--most-fee", type=int, default=100_000, help="it pays the suggested fee, up to this")
parser.add_argument("--until", default="seen", choices=["seen", "confirmed"])
args = parser.parse_args()


def pay_and_follow() -> None:
    file, token = KeyFile(args.file, args.seed), args.token_file and args.token_file.read_text()
    node = NodeBesideOldFile(file, args.api, token=token, timeout=None,
                             on_retry=lambda why: print(f"trying again: {why}", file=sys.stderr))
    wallet = Wallet(file.key, node, network=args.network, file=file.book(args.network), max_fee=args.most_fee)
    if args.give_up:
        wallet.give_up(args.give_up)
    if args.was_paid:
        wallet.mark_paid(args.was_paid, order=args.order)
    shown = None
    while True:
        payment = wallet.pay(args.payee, args.amount, args.memo, order=args.order)
        if shown != (shown := (payment.id, payment.state)):
            print(*shown, flush=True)
        if payment.state in (args.until, "confirmed"):
            return
        time.sleep(0.2)
        while node.state(payment.id) == payment.state:  # the wallet judges any news
            time.sleep(0.2)


try:
    pay_and_follow()
except LarkspurError as error:
    if isinstance(error, Refused) and error.status == 401:
        sys.exit(f"{error}\nRun this again with --token-file.")
    sys.exit(f"{error}\nIt may be paid all the same. Run this again to finish it." if error.may_travel else f"not paid: {error}")
except ValueError as error:
    sys.exit(str(error))
