"""Sends a payment that may have been sent before, and judges whether it is on its way."""

from contextlib import suppress
from typing import Any

from .backend import Backend
from .errors import InDoubt, LarkspurError, Refused, TimedOut
from .gateways import Gateways
from .node import Node, firm_state
from .payment import LATE_BLOCK_MINUTES, Payment, this_minute

HELD = "relaying", "seen"


def is_trusted(backend: Backend) -> bool:
    """If not, any answer may be a lie, and whatever was submitted may come out at any time until it expires."""
    return isinstance(backend, Node)


def is_current(account: dict[str, Any]) -> bool:
    """Of its ledger. A node that is not `watching` may only lack peers. Gateways and older nodes don't say."""
    return bool(account.get("watching", True) or account.get("current"))


def is_firmly(backend: Backend, payment: Payment, state: str) -> bool:
    """Asks again, for a node may say in that same answer that its ledger is old."""
    if isinstance(backend, Node):
        return firm_state(backend.transaction(payment.id) or {}) == state
    return backend.state(payment.id) == state


def check_may_win(backend: Backend, payment: Payment) -> Payment:
    """Returns one that is sent, and has a bump or is one. A block that an old ledger lacks may have the other."""
    try:
        account = backend.account(payment.payer)
        if is_current(account) and (payment.nonce >= account["next_nonce"] or is_firmly(backend, payment, "confirmed")):
            return payment
    except Refused as refused:
        raise Refused(refused.problem, may_travel=True) from None
    why = "a ledger that may be old can't say which version of it the chain takes"
    raise TimedOut(f"payment {payment.id} is sent, but {why}", "ledger-behind")


def is_plainly_confirmed(backend: Backend, payment: Payment) -> bool:
    """One cheap try, for which no call should wait or fail."""
    with suppress(LarkspurError):
        if isinstance(backend, Node):
            return firm_state(backend.request("GET", f"/v1/transactions/{payment.id}", timeout=0)) == "confirmed"
        if isinstance(backend, Gateways):
            return payment.expiry > this_minute() and backend.is_plainly_confirmed(payment.id)
        return backend.state(payment.id) == "confirmed"
    return False


def was_undone(backend: Backend, payment: Payment) -> bool:
    """Whether a fork took its confirmation back. Nodes know that long after they have forgotten the payment."""
    try:
        if isinstance(backend, Node):
            return backend.request("GET", f"/v1/accounts/{payment.payer}?payment={payment.id}").get("undone") is True
        return isinstance(backend, Gateways) and backend.was_undone(payment)
    except Refused as refused:
        if refused.status != 400:  # which older ones say
            raise
        return False


def send(backend: Backend, payment: Payment, *, replace: bool, is_new: bool = False) -> str:
    """Returns its state afterwards. Gateways are not shown one that is out already."""
    if not is_new and not is_trusted(backend):
        with suppress(LarkspurError):
            if (state := backend.state(payment.id)) in ("seen", "confirmed", "replaced"):
                return state
    try:
        backend.submit(payment, replace=replace)
    except Refused as refused:
        if refused.may_travel and refused.code == "conflict":  # it may have spent the nonce itself
            with suppress(LarkspurError):
                if (state := backend.state(payment.id)) in ("confirmed", "replaced"):
                    return state
        raise
    try:
        # A node repeats its 202 whatever has become of the payment.
        state = backend.state(payment.id) if is_trusted(backend) else "seen"
    except Refused as refused:
        raise Refused(refused.problem, may_travel=True) from None
    if state == "unknown":
        raise InDoubt(payment.id, "was taken, but the node can't say what has become of it")
    return state


def judge(payment: Payment, state: str) -> Payment:
    """Returns a payment that `send` has left in this state, if that is a success. Its nonce must be unspent."""
    if state == "replaced":
        raise InDoubt(payment.id, "has lost its nonce to another, but a reorganisation could still confirm it")
    if state == "expired" or (state != "confirmed" and payment.expiry <= this_minute()):
        raise InDoubt(
            payment.id,
            f"has expired. A ledger that is `watching` can tell {LATE_BLOCK_MINUTES} minutes later whether it was made",
        )
    return payment
