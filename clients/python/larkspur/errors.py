"""What can go wrong in a call to a node."""


class LarkspurError(Exception):
    may_travel = False
    """Whether the payment may be on its way all the same. If so, send only the same bytes again."""


class Refused(LarkspurError):
    """The node said no. `code` is for programs, and `field` names what is wrong, if one thing is."""

    def __init__(self, problem: dict, may_travel: bool = False):
        super().__init__(f"{problem['code']}: {problem['detail']}")
        self.problem = problem
        self.status: int = problem["status"]
        self.code: str = problem["code"]
        self.field: str | None = problem.get("field")
        self.min_fee: int | None = problem.get("min_fee")
        self.may_travel = may_travel


class TimedOut(LarkspurError):
    """The time ran out with no answer either way. `code` says why the node was last busy, such as `proxy-down`."""

    may_travel = True

    def __init__(self, message: str, code: str | None = None):
        super().__init__(message)
        self.code = code


class NotPaid(LarkspurError):
    """The payment was replaced, has expired unpaid, or is not the one that the shop expects."""


class Forgotten(LarkspurError):
    """The payment is past its expiry, and the node can no longer say enough about it. It may have been paid."""


class InDoubt(LarkspurError):
    """A wallet has signed nothing, since the earlier payment `id` may pay the same order."""

    may_travel = True

    def __init__(self, payment_id: str, why: str):
        super().__init__(f"payment {payment_id} {why}")
        self.id = payment_id


class BookLost(LarkspurError):
    """A wallet's book is gone, so it can't tell which orders it has paid. It has signed nothing."""


def not_signed(status: int, code: str, detail: str) -> Refused:
    """A wallet's own refusal."""
    return Refused({"status": status, "code": code, "detail": f"{detail}; nothing was signed"})


def not_affordable(is_current: bool, height: int) -> Refused:
    if is_current:
        why = f"the balance at height {height} does not cover this payment and the others that are open"
        return not_signed(422, "unfunded", why)
    return not_signed(503, "ledger-behind", "the balance does not cover this payment, but the ledger may be old")
