"""A client for a Larkspur node: sign and send payments, and know when a shop can ship."""

from .backend import Backend, Report
from .chain_source import Block, ChainSource, Tip
from .errors import BookLost, Forgotten, InDoubt, LarkspurError, NotPaid, Refused, TimedOut
from .feeder import Feeder
from .fees import FeeTooHigh, TooLate, bump, cancel, fee_for
from .gateways import Gateways
from .node import Node
from .payment import Key, Payment
from .payment_request import PaymentRequest
from .wallet import Wallet
from .watch import Watch

__all__ = ["Backend", "Forgotten", "Key", "LarkspurError", "Node", "NotPaid", "Payment", "Refused", "TimedOut", "Watch"]
__all__ += ["FeeTooHigh", "TooLate", "bump", "cancel", "fee_for"]
__all__ += ["BookLost", "Gateways", "InDoubt", "PaymentRequest", "Report", "Wallet"]
__all__ += ["Block", "ChainSource", "Feeder", "Tip"]
