"""The books of earlier releases. An order that had no id gets that of its first payment."""

from pathlib import Path
from typing import Any

from .orders import Order, Spend, Terms, Winner, terms_of
from .payment import Payment


def _from_format_1(saved: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Its unfinished payments with equal terms are attempts at one order."""
    firsts: dict[Terms, str] = {}
    for each in saved:
        payment = Payment.from_hex(each["payment"])
        name = None if each["finished"] is True else firsts.setdefault(terms_of(payment), payment.id)
        each.update(order=name, outcome=None, given_up=False)
    return saved


def read_old_book(saved: dict[str, Any], file: Path) -> tuple[list[Spend], dict[int, Winner]]:
    orders: dict[str, Order] = {}
    spends: list[Spend] = []
    struck_out: list[Spend] = []
    winners: dict[int, Winner] = {}
    for each in saved["signed"] if "format" in saved else _from_format_1(saved["spends"]):
        payment = Payment.from_hex(each["payment"])
        # These say that its program may have died before it had the answer.
        is_unheard = each.get("may_be_unheard") or Path(f"{file}.{payment.id[:16]}.returning").exists()
        name = each["order"] or payment.id
        order = orders.setdefault(name, Order(name, terms_of(payment)))
        order.finished = each["finished"] is True and not is_unheard and not each.get("handover")
        replacement = each["replacement"] and Payment.from_hex(each["replacement"])
        is_withdrawn = each["outcome"] == "withdrawn"
        spends.append(Spend(order, payment, replacement, each["given_up"] or is_withdrawn))
        order.finished |= is_withdrawn or (spends[-1].is_cancelled and each["outcome"] == spends[-1].newest.id)
        for refused in map(Payment.from_hex, each.get("refused", [])):
            struck_out.append(Spend(order, payment, refused, spends[-1].given_up, struck_out=True))
        if any(version.id == each["outcome"] for version in spends[-1].payments):
            winners[payment.nonce] = Winner(each["outcome"], "payee" if each.get("by_word") else "report")
    signed_again = set(orders)
    for each in saved.get("refused", []):
        payment = Payment.from_hex(each["payment"])
        name = each["order"] or payment.id
        order = orders.setdefault(name, Order(name, terms_of(payment), finished=True))
        struck_out.append(Spend(order, payment, given_up=name in signed_again, struck_out=True))
    return struck_out + spends, winners
