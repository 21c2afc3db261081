"""A client for a Larkspur node: sign and send payments, and know when a shop can ship."""

from .errors import LarkspurError, NotPaid, Refused, TimedOut
from .node import Node
from .payment import Key, Payment

__all__ = ["Key", "LarkspurError", "Node", "NotPaid", "Payment", "Refused", "TimedOut"]
