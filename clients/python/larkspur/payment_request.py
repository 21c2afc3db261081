"""A request for payment, as a till shows it: `larkspur:KEY?amount=25&memo=order-17`."""

import re
from dataclasses import dataclass
from urllib.parse import quote, unquote_to_bytes

from .payment import LARGEST, SMALLEST


@dataclass(frozen=True, init=False)
class PaymentRequest:
    payee: str
    amount: int | None
    """None leaves it to the payer."""
    memo: bytes

    def __init__(self, payee: str, amount: int | None = None, memo: str | bytes = b""):
        memo = memo.encode() if isinstance(memo, str) else memo
        if not re.fullmatch(r"[0-9a-fA-F]{64}", payee):
            raise ValueError("a request's key must be 64 hex digits")
        if amount is not None and not (type(amount) is int and 0 < amount < 2**64):
            raise ValueError("a request's amount must be a whole number above 0, and fit in 64 bits")
        if SMALLEST + len(memo) > LARGEST:
            raise ValueError(f"a request's memo must be at most {LARGEST - SMALLEST} bytes")
        vars(self).update(payee=payee.lower(), amount=amount, memo=memo)

    def __str__(self) -> str:
        fields = [f"amount={self.amount}"] if self.amount else []
        fields += [f"memo={quote(self.memo, safe='')}"] if self.memo else []
        return f"larkspur:{self.payee}" + "?" * bool(fields) + "&".join(fields)

    @classmethod
    def parse(cls, text: str) -> "PaymentRequest":
        """It refuses whatever it would have to pass over, since a payment with part of its memo pays for nothing."""
        shape = re.fullmatch(r"larkspur:([^?]*)\??(.*)", text.strip(" \t\r\n"), re.IGNORECASE | re.DOTALL | re.ASCII)
        if not shape:
            raise ValueError("a request must begin with larkspur:")
        if re.search(r"[\0-\x1f\x7f#]|%(?![0-9a-fA-F]{2})", shape[0]):
            raise ValueError("a request must have any #, % or control character percent-encoded")
        fields: dict[str, bytes] = {}
        for name, equals, value in (field.partition("=") for field in shape[2].split("&") if field):
            if name not in ("amount", "memo") or name in fields or not equals:
                raise ValueError("a request's only fields are amount= and memo=, each at most once")
            fields[name] = unquote_to_bytes(value.replace("+", " "))
        amount = re.fullmatch(rb"0*(\d{1,20})", fields.get("amount", b""))
        return cls(shape[1], int(amount[1]) if amount else 0 if "amount" in fields else None, fields.get("memo", b""))
