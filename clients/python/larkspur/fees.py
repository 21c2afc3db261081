"""What to pay, and how to hurry or cancel a payment that blocks pass over.

A nonce gets one replacement, since a third spend makes its payer a cheat. So `bump` and `cancel` give theirs to `save`
before they send it. Pass it back as `saved` in any later call for that payment, which then signs nothing.
"""

import time
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from .backend import Backend
from .errors import LarkspurError, TimedOut
from .payment import SMALLEST, USUAL_LIFE_MINUTES, Key, Payment

USUAL_LIMIT_PER_BYTE = 256  # the most that any node demands, so a full pool alone never stops a wallet
POLL_SECONDS = 1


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
    return _replace(backend, key, payment, payment, save, saved, fee, max_fee)


def cancel(backend: Backend, key: Key, payment: Payment, *, save: Callable[[Payment], object],
           saved: Payment | None = None, fee: int | None = None, max_fee: int | None = None,
           timeout: float = 120) -> Payment:
    """Spends the nonce on paying 1 to the payer itself, and returns only once the chain has confirmed that."""
    order = replace(payment, payee=key.public, amount=1, memo=b"")
    cancellation = _replace(backend, key, payment, order, save, saved, fee, max_fee)
    deadline = time.monotonic() + timeout
    while (state := backend.state(cancellation.id)) != "confirmed":
        if state == "replaced" or backend.state(payment.id) == "confirmed":
            raise TooLate(f"the chain has spent the nonce of payment {payment.id}")
        if time.monotonic() >= deadline:
            raise TimedOut(f"payment {payment.id} is not cancelled yet, and may still be made")
        time.sleep(POLL_SECONDS)
    return cancellation


def _replace(backend: Backend, key: Key, payment: Payment, order: Payment, save: Callable[[Payment], object],
             saved: Payment | None, fee: int | None, max_fee: int | None) -> Payment:
    if key.public != payment.payer or (saved and (saved.payer, saved.nonce) != (payment.payer, payment.nonce)):
        raise ValueError("the key, the payment and any saved replacement must have one payer and nonce")
    if saved and (saved.payee, saved.amount, saved.memo) != (order.payee, order.amount, order.memo):
        raise TooLate(f"payment {payment.id} has had its one replacement, {saved.id}")
    if saved and backend.state(saved.id) == "confirmed":
        return saved
    state = backend.state(payment.id)
    if state == "confirmed" or (state == "replaced" and not saved):
        raise TooLate(f"the chain has spent the nonce of payment {payment.id}")
    if not saved:
        least = max(2 * payment.fee, 1)
        limit = USUAL_LIMIT_PER_BYTE * (SMALLEST + len(payment.memo)) if max_fee is None else max_fee
        fee = fee_for(backend.fees(), SMALLEST + len(order.memo), limit, least) if fee is None else fee
        if fee < least:
            raise ValueError(f"a replacement needs twice the fee, which is {least}")
        expiry = max(payment.expiry, int(time.time() // 60) + USUAL_LIFE_MINUTES)
        saved = key.sign(network=order.network, payee=order.payee, amount=order.amount, nonce=order.nonce,
                         memo=order.memo, fee=fee, expiry=expiry)
        save(saved)
    backend.submit(saved, replace=True)
    return saved
