"""Sends a payment that may have been sent before, and judges whether it is on its way."""

from contextlib import suppress
from typing import Any, NamedTuple

from .backend import Backend, Report
from .errors import InDoubt, LarkspurError, Refused, TimedOut
from .gateways import Gateways
from .node import Node
from .payment import LATE_BLOCK_MINUTES, Payment, this_minute

HELD, SETTLED = ("relaying", "seen"), ("confirmed", "replaced")


class Sent(NamedTuple):
    payment: Payment
    report: Report


def is_trusted(backend: Backend) -> bool:
    """If not, any answer may be a lie."""
    return isinstance(backend, Node)


def is_current(account: dict[str, Any]) -> bool:
    """Of its ledger. A node that is not `watching` may only lack peers. Gateways and older nodes don't say."""
    return bool(account.get("watching", True) or account.get("current"))


def _report_of(found: dict[str, Any] | None) -> Report:
    if not found or found.get("outcome") == "unknown":
        return Report("unknown")
    return Report(found["state"], found.get("final") is True, found.get("current", True), found.get("conflicts", ()))


def look_up(backend: Backend, payment_id: str) -> Report:
    if isinstance(backend, Node):
        return _report_of(backend.transaction(payment_id))
    return backend.report(payment_id) if isinstance(backend, Gateways) else Report(backend.state(payment_id))


def glance(backend: Backend, payment: Payment) -> Report:
    """One cheap try, for which no call should wait or fail."""
    with suppress(LarkspurError):
        if isinstance(backend, Node):
            return _report_of(backend.request("GET", f"/v1/transactions/{payment.id}", timeout=0))
        if isinstance(backend, Gateways) and payment.expiry > this_minute():
            return backend.glance(payment.id)
    return Report("unknown")


def check_may_win(backend: Backend, sent: Sent) -> Sent:
    """For one that has a bump or is one. A block that an old ledger lacks may have the other."""
    try:
        account = backend.account(sent.payment.payer)
        if is_current(account) and sent.payment.nonce >= account["next_nonce"]:
            return sent
        report = look_up(backend, sent.payment.id)
    except Refused as refused:
        raise Refused(refused.problem, may_travel=True) from None
    if report.state == "confirmed" and (report.final or (is_current(account) and report.current)):
        return Sent(sent.payment, report)
    why = "a ledger that may be old can't say which version of it the chain takes"
    raise TimedOut(f"payment {sent.payment.id} is sent, but {why}", "ledger-behind")


def send(backend: Backend, payment: Payment, *, replace: bool, is_new: bool = False) -> Sent:
    """With its state afterwards. Gateways are not shown one that is out already."""
    if not is_new and not is_trusted(backend):
        with suppress(LarkspurError):
            if (report := look_up(backend, payment.id)).state in ("seen", *SETTLED):
                return Sent(payment, report)
    try:
        if isinstance(backend, Gateways):
            return Sent(payment, backend.deliver(payment, replace))
        backend.submit(payment, replace=replace)
    except Refused as refused:
        if refused.code == "conflict":  # it may have spent the nonce itself
            with suppress(LarkspurError):
                if (report := look_up(backend, payment.id)).state in SETTLED:
                    return Sent(payment, report)
        raise
    try:
        # A node repeats its 202 whatever has become of the payment.
        report = look_up(backend, payment.id) if is_trusted(backend) else Report("seen")
    except Refused as refused:
        raise Refused(refused.problem, may_travel=True) from None
    if report.state == "unknown":
        raise InDoubt(payment.id, "was taken, but the node can't say what has become of it")
    return Sent(payment, report)


def judge(sent: Sent) -> Sent:
    """Returns it if that is a success. Its nonce must be unspent."""
    payment, state = sent.payment, sent.report.state
    if state == "replaced":
        raise InDoubt(payment.id, "has lost its nonce to another, but a reorganisation could still confirm it")
    if state == "expired" or (state != "confirmed" and payment.expiry <= this_minute()):
        raise InDoubt(
            payment.id,
            f"has expired. A ledger that is `watching` can tell {LATE_BLOCK_MINUTES} minutes later whether it was made",
        )
    return sent
