"""A client for a Larkspur node: sign and send payments, and know when a shop can ship."""

from .errors import Forgotten, LarkspurError, NotPaid, Refused, TimedOut
from .node import Node
from .payment import Key, Payment

__all__ = ["Forgotten", "Key", "LarkspurError", "Node", "NotPaid", "Payment", "Refused", "TimedOut"]
