"""What to pay, and how to hurry or cancel a payment that blocks pass over.

A nonce gets one replacement, since a third spend makes its payer a cheat. So `bump` and `cancel` give theirs to `save`
before they send it. Pass it back as `saved` in any later call for that payment, which then signs nothing.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from typing import Any

from .backend import Backend
from .errors import InDoubt, LarkspurError, TimedOut, not_affordable
from .orders import terms_of
from .payment import LONGEST_LIFE_MINUTES, SMALLEST, USUAL_LIFE_MINUTES, Key, Payment, this_minute
from .sending import SETTLED, Sent, check_may_win, is_current, judge, look_up, send

USUAL_LIMIT_PER_BYTE = 256  # the most that any node demands, so a full pool alone never stops a wallet
POLL_SECONDS = 1
CANCEL_SECONDS = 120


class FeeTooHigh(LarkspurError):
    """No fee within the limit would be taken. Nothing was signed."""


class TooLate(LarkspurError):
    """The chain has spent the nonce, or the payment has had its one replacement."""


def fee_for(fees: dict[str, Any], size: int, max_fee: int | None = None, least: int = 0) -> int:
    """The suggested fee for a payment of this size (163 bytes and its memo), or the limit if that is lower."""
    limit = USUAL_LIMIT_PER_BYTE * size if max_fee is None else max_fee
    needed = max(fees["min_fee"] * size, size, least)
    if needed > limit:
        raise FeeTooHigh(f"this needs a fee of {needed}, and the limit is {limit}")
    return int(min(limit, max(needed, fees["suggested"] * size)))


def bump(backend: Backend, key: Key, payment: Payment, *, save: Callable[[Payment], object],
         saved: Payment | None = None, fee: int | None = None, max_fee: int | None = None) -> Payment:
    """Sends the same order again, at twice the fee or the suggested one. The chain confirms one of the two."""
    return check_may_win(backend, send_rival(backend, key, payment, payment, save, saved, fee, max_fee)).payment


def cancel(backend: Backend, key: Key, payment: Payment, *, save: Callable[[Payment], object],
           saved: Payment | None = None, fee: int | None = None, max_fee: int | None = None,
           timeout: float = CANCEL_SECONDS) -> Payment:
    """Spends the nonce on paying 1 to the payer itself, and returns only once the chain has confirmed that."""
    cancellation = send_rival(backend, key, payment, cancelling(payment), save, saved, fee, max_fee).payment
    cancelled = demand_cancelled(payment, wait_for_either(backend, payment, cancellation, timeout))
    return replace(cancellation, final=cancelled.report.final, reported_by=cancelled.report.reported_by)


def cancelling(payment: Payment) -> Payment:
    """The terms of its cancellation."""
    return replace(payment, payee=payment.payer, amount=1, memo=b"")


def demand_cancelled(payment: Payment, winner: Sent | None) -> Sent:
    if not winner or winner.payment == payment:
        raise TooLate(f"the chain has spent the nonce of payment {payment.id}")
    return winner


def wait_for_either(backend: Backend, payment: Payment, cancellation: Payment,
                    timeout: float = CANCEL_SECONDS) -> Sent | None:
    """The one that the chain confirms, or None if it spends their nonce otherwise."""

    def ask(version: Payment) -> Sent:
        return Sent(version, look_up(backend, version.id))

    def holds(settled: Sent) -> bool:
        """An old ledger may be on a lost branch, and may have been one a moment ago."""
        if settled.report.final or not is_current(backend.account(payment.payer)):
            return settled.report.final
        again = ask(settled.payment).report
        return again.current and again.state == settled.report.state

    deadline = time.monotonic() + timeout
    while True:
        with suppress(TimedOut):
            said = ask(cancellation)
            if said.report.state != "confirmed" and (first := ask(payment)).report.state == "confirmed":
                said = first
            if said.report.state in SETTLED and holds(said):
                return said if said.report.state == "confirmed" else None
        if time.monotonic() >= deadline:
            raise TimedOut(f"payment {payment.id} is not known to be cancelled, and may still be made")
        time.sleep(POLL_SECONDS)


def send_rival(backend: Backend, key: Key, payment: Payment, order: Payment, save: Callable[[Payment], object],
               saved: Payment | None, fee: int | None, max_fee: int | None, checks_funds: bool = True) -> Sent:
    """Returns the payment's replacement, which has the terms of `order`, once that is confirmed or on its way."""
    if key.public != payment.payer or (saved and (saved.payer, saved.nonce) != (payment.payer, payment.nonce)):
        raise ValueError("the key, the payment and any saved replacement must have one payer and nonce")
    if saved and terms_of(saved) != terms_of(order):
        raise TooLate(f"payment {payment.id} has had its one replacement, {saved.id}")
    account = backend.account(key.public)
    is_spent = payment.nonce < account["next_nonce"]
    said = Sent(saved or payment, look_up(backend, (saved or payment).id))
    if saved and said.report.state == "confirmed":
        return said
    if said.report.state in SETTLED or (backend.state(payment.id) == "confirmed" if saved else is_spent):
        if saved and not is_current(account):
            raise TimedOut(f"a ledger that may be old can't say what has become of {saved.id}", "ledger-behind")
        raise TooLate(f"the chain has spent the nonce of payment {payment.id}")
    if saved and is_spent:
        raise InDoubt(saved.id, "may have been confirmed, since its nonce is said to be spent")
    if saved:
        return judge(send(backend, judge(said).payment, replace=True))
    least = max(2 * payment.fee, 1)
    limit = USUAL_LIMIT_PER_BYTE * (SMALLEST + len(payment.memo)) if max_fee is None else max_fee
    size, is_exact = SMALLEST + len(order.memo), fee is not None
    fee = fee_for(backend.fees(), size, limit, least) if fee is None else fee
    if fee < least:
        raise ValueError(f"a replacement needs twice the fee, which is {least}")
    # A refusal may not give the nonce its one replacement back.
    if is_exact:
        fee_for(backend.fees(), size, fee)
    more = order.amount + fee - payment.amount - payment.fee
    if checks_funds and "watching" in account and more > account.get("available", more):
        raise not_affordable(is_current(account), account["height"])
    now = this_minute()  # the payment may have been signed under a fast clock
    expiry = max(payment.expiry if payment.expiry <= now + LONGEST_LIFE_MINUTES else 0, now + USUAL_LIFE_MINUTES)
    rival = key.sign(network=order.network, payee=order.payee, amount=order.amount, nonce=order.nonce, memo=order.memo,
                     fee=fee, expiry=expiry)
    save(rival)
    return judge(send(backend, rival, replace=True, is_new=True))
