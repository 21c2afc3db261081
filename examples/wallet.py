#!/usr/bin/python3
"""A wallet on the Python client: it pays once, whatever goes wrong, and follows the payment.

    examples/wallet.py PAYEE 25 --order 17 --memo order-17 --api 127.0.0.1:7401
"""

import argparse
import fcntl
import json
import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "clients/python"))  # unless it is installed
from larkspur import FeeTooHigh, Key, Node, Payment, Refused, fee_for

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("payee", type=bytes.fromhex)
parser.add_argument("amount", type=int)
parser.add_argument("--memo", default="")
parser.add_argument("--order", help="your id for this order, which is then paid only once")
parser.add_argument("--token-file", type=Path, help="the api.token in the node's folder")
parser.add_argument("--api", default="127.0.0.1:7401")
parser.add_argument("--network", default="test", choices=["test", "lark"])
parser.add_argument("--file", default="wallet.json", help="the key and its used nonces; made if missing")
parser.add_argument("--seed", help="the secret for a new file, such as one that `larkspur-lab dev` prints")
parser.add_argument("--most-fee", type=int, default=100_000, help="it pays the suggested fee, up to this")
parser.add_argument("--until", default="seen", choices=["seen", "confirmed"])
args = parser.parse_args()
if len(args.payee) != 32:
    parser.error("the payee is 64 hex digits")
if args.order == "":
    parser.error("the order's id is empty")
args.file = os.path.realpath(args.file)  # or saving would replace a link, and leave two wallets with one key

LATE_BLOCKS = 5  # minutes for which a block may still bring a payment that has expired


def save(**changes):
    wallet.update(changes)
    with open(os.open(args.file + ".new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        json.dump(wallet, file)
        file.flush()
        os.fsync(file.fileno())
    os.replace(args.file + ".new", args.file)
    sync_folder()


def load():
    """It stops at anything that it does not understand, since a payment that it overlooked might be made twice."""
    def once_each(members):
        if len(dict(members)) < len(members):
            raise ValueError("it has a member twice")
        return dict(members)

    try:
        found = json.loads(Path(args.file).read_bytes(), object_pairs_hook=once_each)
        if set(found) - {"orders", "refused"} not in ({"seed", "expiries", "unsent"}, {"seed", "expiries", "unsent", "aside"}, {"seed", "nonce", "unsent"}):
            raise ValueError("its members must be seed, expiries, unsent and perhaps aside, refused and orders")
        public = Key(found["seed"]).public
        unsent = [] if found["unsent"] is None else [Payment.from_hex(found["unsent"])]
        for kept in {"aside", "refused"} & set(found):
            found[kept] = [Payment.from_hex(each).hex for each in found[kept]]
        found["expiries"] = {str(int(nonce)): int(expiry) for nonce, expiry in found.get("expiries", {}).items()}
    except (ValueError, TypeError, AttributeError, OverflowError) as error:
        sys.exit(f"cannot read {args.file}: {error}. Mend it, and keep it: it holds your key.")
    if args.seed and Key(args.seed).public != public:
        sys.exit(f"{args.file} has another key than --seed. Name a new file with --file.")
    if "nonce" in found:  # the first layout counted nonces, and each payment lasted 20 minutes
        used = range(node.account(public)["next_nonce"], found.pop("nonce"))
        found["expiries"] = {str(nonce): int(time.time() // 60) + 20 for nonce in used}
        found["expiries"] |= {str(payment.nonce): payment.expiry for payment in unsent}
    return found


def sync_folder():
    """Or a power cut could bring back a file that knows nothing of a payment that went out."""
    folder = os.open(Path(args.file).parent, os.O_RDONLY)
    os.fsync(folder)
    os.close(folder)


def ask_chain():
    """The next nonce, and the minute by which a payment must have expired to be surely dead if its nonce is unspent."""
    minute, account = time.time() // 60, node.account(key.public)
    return account["next_nonce"], minute - LATE_BLOCKS if account.get("watching") else 0


def choose_nonce():
    """The lowest that is free, since the chain takes nonces in order."""
    nonce, dead_through = ask_chain()
    while (expiry := wallet["expiries"].get(str(nonce), 0)) > dead_through:
        if expiry * 60 <= time.time() and node.status()["chain"]["ledger"] == "chain":
            sys.exit(f"not paid: the payment with nonce {nonce} has expired, and the node can't tell yet whether it was made")
        nonce += 1
    return nonce


def state_of(payment):
    found = node.transaction(payment.id) or {"state": "unknown"}
    if found.get("current") is False:  # the node may be on a lost branch
        sys.exit(f"the node's ledger may be old, so it can't tell whether {payment.id} was paid. Run this again.")
    return found["state"]


def has_the_terms(payment):
    return (payment.payee, payment.amount, payment.memo) == (args.payee.hex(), args.amount, args.memo.encode())


def order_of(payment):
    return wallet.get("orders", {}).get(payment.id)


def is_requested(payment):
    if args.order and order_of(payment) == args.order and not has_the_terms(payment):
        sys.exit("not paid: that --order has another payee, amount or memo")
    return has_the_terms(payment) and order_of(payment) == args.order


def earlier_attempts():
    return [payment for payment in map(Payment.from_hex, wallet.get("aside", [])) if is_requested(payment)]


def aside_without(payments):
    return [each for each in wallet.get("aside", []) if each not in {payment.hex for payment in payments}]


def set_aside(payment):
    """Its own command may be run again, and must then know of it. Even an expired one may be on another branch of the chain."""
    save(unsent=None, aside=[*wallet.get("aside", []), payment.hex])


def refused_attempts():
    """A proxy may have tried another node before the one that refused them."""
    refused = map(Payment.from_hex, wallet.get("refused", []))
    return [payment for payment in refused if order_of(payment) == args.order and (args.order or has_the_terms(payment))]


def has_travelled(payment):
    if (state := state_of(payment)) not in ("unknown", "expired"):
        return state != "replaced"
    is_passed = wallet["expiries"].get(str(payment.nonce), 0) >= payment.expiry
    return not is_passed and payment.nonce < ask_chain()[0]


def forget_refused(payments):
    if "refused" in wallet:
        wallet["refused"] = [each for each in wallet["refused"] if each not in {payment.hex for payment in payments}]


def sign():
    nonce = choose_nonce()
    for earlier in earlier_attempts():
        if earlier.nonce != nonce:  # so the chain could confirm both
            sys.exit(f"the node can't tell whether {earlier.id} was paid. Ask the payee, and then take this out of `aside` "
                     f"in {args.file}:\n{earlier.hex}")
    try:
        fee = fee_for(node.fees(), 163 + len(args.memo.encode()), args.most_fee)
    except FeeTooHigh as error:
        sys.exit(f"not paid: {error}")
    account = node.account(key.public)  # a refused payment may hold its nonce until it expires
    if account.get("watching") and args.amount + fee > account.get("available", account["balance"]):
        sys.exit(f"refused: unfunded: the wallet can't afford {args.amount} and a fee of {fee}")
    return key.sign(network=args.network, payee=args.payee.hex(), amount=args.amount, memo=args.memo, nonce=nonce, fee=fee)


def finish(payment):
    """For a payment that was made. It ends the program."""
    if not is_requested(payment):
        set_aside(payment)
        if args.order and earlier_attempts():
            sys.exit("that was the last run's payment, for another order. Run this again.")
        sys.exit("not paid: that was the last run's payment. Run this again to make the new one.")
    forget_refused(refused_attempts())
    if args.order:
        set_aside(payment)
    else:
        save(unsent=None, aside=aside_without(earlier_attempts()))
    sys.exit(0)


def go_by_the_chain(payment, why):
    """For a payment that may have gone out, and that the node has refused or forgotten. It ends the program."""
    next_nonce, dead_through = ask_chain()
    state = state_of(payment)
    if state == "replaced":
        set_aside(payment)
        if len(earlier_attempts()) > 1:
            sys.exit(f"the chain has replaced {payment.id}, but it may have confirmed an earlier attempt. Run this again.")
        sys.exit(f"not paid: the chain has spent the nonce of {payment.id} otherwise")
    if state == "confirmed":
        print(payment.id, "confirmed", flush=True)
        finish(payment)
    has_expired = payment.expiry * 60 <= time.time()
    if payment.nonce < next_nonce or (has_expired and node.status()["chain"]["ledger"] != "chain"):
        # A spent nonce proves nothing, since another wallet may have this key.
        if order_of(payment):  # which must not be forgotten
            set_aside(payment)
            sys.exit(f"the node can't tell whether {payment.id} was paid. It is set aside, so run this again.")
        sys.exit(f"the node can't tell whether {payment.id} was paid. Ask the payee, and then set `unsent` to null in {args.file}.")
    if payment.expiry <= dead_through and state in ("unknown", "expired"):
        set_aside(payment)
        sys.exit(f"not paid: {payment.id} has expired")
    sys.exit(f"{why}\n{payment.id} may be paid all the same. Run this again to finish it.")


def explain(kind, error, trace):
    if isinstance(error, Refused) and error.status == 401:
        print(f"{error}\nRun this again with --token-file.", file=sys.stderr)
    else:
        sys.__excepthook__(kind, error, trace)


sys.excepthook = explain
token = args.token_file and args.token_file.read_text()
node = Node(args.api, token=token, timeout=None, on_retry=lambda why: print(f"trying again: {why}", file=sys.stderr))
lock = open(args.file + ".lock", "w")
fcntl.flock(lock, fcntl.LOCK_EX)  # or two runs at once would sign with one nonce
sync_folder()  # the last run may have died before it did
if os.path.exists(args.file):
    wallet = load()
    save()
else:
    wallet = {"seed": (Key(args.seed) if args.seed else Key.generate()).seed, "expiries": {}, "unsent": None}
    save()
key = Key(wallet["seed"])
for attempt in earlier_attempts():
    if wallet["unsent"] is None and state_of(attempt) in ("relaying", "seen", "confirmed"):
        save(unsent=attempt.hex, aside=aside_without([attempt]))
for attempt in refused_attempts():
    if wallet["unsent"] is None and has_travelled(attempt):
        forget_refused([attempt])
        expiry = max(attempt.expiry, wallet["expiries"].get(str(attempt.nonce), 0))
        save(unsent=attempt.hex, expiries=wallet["expiries"] | {str(attempt.nonce): expiry})

# The signed bytes are saved before they are sent, and kept until this program has said how the payment ended. After a 503, no
# answer, or a crash, they may be on their way. Then only the same bytes are safe: any others would pay twice, or be a double spend.
in_doubt = wallet["unsent"] is not None
if in_doubt:
    print("finishing the last payment, and making no new one", file=sys.stderr)
    payment = Payment.from_hex(wallet["unsent"])
while True:
    if not in_doubt:
        forget_refused([payment := sign()])
        if args.order or order_of(payment):
            wallet.setdefault("orders", {})[payment.id] = args.order
        save(unsent=payment.hex, expiries=wallet["expiries"] | {str(payment.nonce): payment.expiry})
    try:
        node.submit(payment)
        break
    except Refused as refused:
        in_doubt |= refused.may_travel
        if not in_doubt:
            if refused.code != "conflict":  # or else the nonce is somebody's
                del wallet["expiries"][str(payment.nonce)]
            save(unsent=None, refused=[*wallet.get("refused", []), payment.hex])
        if refused.code != "fee-too-low":
            if in_doubt:
                go_by_the_chain(payment, f"refused: {refused}")
            sys.exit(f"refused: {refused}")
    print("the fee has risen", file=sys.stderr)  # sign for the new one or, if in doubt, wait for it to fall
    time.sleep(1)

state = None
while True:
    last, state = state, state_of(payment)
    if state != last:
        print(payment.id, state, flush=True)
    if state in (args.until, "confirmed"):
        break
    if state in ("replaced", "expired", "unknown"):
        go_by_the_chain(payment, f"the payment is {state}")
    time.sleep(0.2)
finish(payment)
