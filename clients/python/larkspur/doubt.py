"""Whether a payment that was refused may be on its way all the same.

A refusal speaks only for one try. So the answer is no only for a payment that this process signed, and whose every try a node
has refused for good. A saved payment may have been sent before. It is in doubt unless its bytes are ones that no node takes.

A proxy may have tried another node before the one that refuses. So each try names one node's `run`, and only that
node's refusal counts.
"""

import threading
from collections import OrderedDict
from dataclasses import dataclass

REMEMBERED = 65_536  # an older payment counts as a saved one
NEVER_TAKEN = "malformed", "too-large", "wrong-network", "bad-signature"
# The node says "try again", and surely did not take that try.
NOT_KEPT = "first-hop-away", "ledger-behind", "proxy-down"


@dataclass
class _History:
    signed_here: bool
    open_tries: int = 0


_lock = threading.Lock()
_histories: OrderedDict[str, _History] = OrderedDict()


def _history(payment_id: str, signed_here: bool = False) -> _History:
    history = _histories.setdefault(payment_id, _History(signed_here))
    if len(_histories) > REMEMBERED:
        _histories.popitem(last=False)
    return history


def note_signed(payment_id: str) -> None:
    with _lock:
        _history(payment_id, signed_here=True)


def note_try(payment_id: str) -> None:
    with _lock:
        _history(payment_id).open_tries += 1


def note_refusal(payment_id: str) -> None:
    """A node has refused one try for good."""
    with _lock:
        history = _history(payment_id)
        history.open_tries = max(0, history.open_tries - 1)


def may_travel(payment_id: str, code: str) -> bool:
    with _lock:
        history = _history(payment_id)
        return history.open_tries > 0 or not (history.signed_here or code in NEVER_TAKEN)
