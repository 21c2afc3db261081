"""The network, for a wallet with no node. src/cli/gateway_backend.hpp has the rules, and their reasons."""

import hashlib
import random
import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from . import doubt
from .backend import Report
from .errors import LarkspurError, Refused, TimedOut, not_signed
from .gateway import WHOLE_ID_BITS, Gateway, RateLimited
from .payment import LATE_BLOCK_MINUTES, LONGEST_LIFE_MINUTES, Key, Payment, doubts_our_clock, this_minute

MOST_GATEWAYS = 12
TRIES, RETRY_SECONDS = 4, 1
FIRST_CHECK_SECONDS, SECOND_CHECK_SECONDS, CHECK_AFTER_RESEND_SECONDS = (1.5, 3), 1, 2
LEAST_ROUNDS = 4  # of checks, unless the payment is out
PATIENT_ROUNDS = 2  # after which each round gives it to two more carriers, and not one
ENOUGH_REFUSALS = 2
NOBODY = "00" * 32  # a key
OUT = "seen", "confirmed"
LONGEST_PREFIX_BITS = 20  # no pool has enough ids to cut a list of those
STAND_IN_SECONDS = 20  # after which the own gateway is tried again
LATE_START_SECONDS = 60  # a watcher's first page may take this long without a gap

T = TypeVar("T")


def _first_answer(
    gateways: Sequence[Gateway], ask: Callable[[Gateway], T], unless: tuple[type[Exception], ...] = ()
) -> tuple[Gateway, T]:
    troubles = []
    for gateway in gateways:
        try:
            return gateway, ask(gateway)
        except unless:
            raise
        except LarkspurError as trouble:
            troubles.append(str(trouble))
    raise TimedOut("no gateway can be used: " + "; ".join(troubles))


def _listing(gateway: Gateway, payment_id: str, bits: int, most_bits: int = 0) -> Report | None:
    """None is silence. While the list is cut, it asks by a longer prefix, up to `most_bits`."""
    with suppress(LarkspurError):
        for length in range(bits, max(bits, most_bits) + 1):
            if report := gateway.listing(payment_id, length):
                return report
    return None


def _joint(state: str, reports: Sequence[Report]) -> Report:
    names = dict.fromkeys(name for report in reports for name in report.reported_by)
    return Report(state, all(report.final for report in reports), reported_by=tuple(names))


def _hex_key(text: str) -> str:
    if not re.fullmatch(r"[0-9a-fA-F]{64}", text):
        raise ValueError("a key or an id must be 64 hex digits")
    return text.lower()


def _sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))


class _Delivery:
    """One payment's way down the carriers."""

    def __init__(self, payment: Payment, replace: bool, carriers: list[Gateway]):
        self._payment, self._replace, self.waiting = payment, replace, carriers
        self._given: list[Gateway] = []
        self.is_taken = False
        self.witnesses: dict[str, None] = {}  # those that have listed it
        self.was_cut = False  # a checker's list
        self._refusals = 0
        self._denied = False  # the last check was answered, and did not list it
        self._call_it_replaced: set[Gateway] = set()
        self.trouble: LarkspurError = TimedOut("gateways have taken the payment, but it has not come out")

    def hand_on(self) -> bool:
        """Whether one more carrier has taken it."""
        while self.waiting and self._refusals < ENOUGH_REFUSALS:
            self._given.append(carrier := self.waiting.pop(0))
            try:
                carrier.submit(self._payment, self._replace)
                self.is_taken = True
                return True
            except Refused as refusal:
                self._refusals, self.trouble = self._refusals + 1, refusal
            except TimedOut as silence:
                self.trouble = self.trouble if self._refusals else silence
        return False

    def is_out_after(self, seconds: float, checkers: list[Gateway], bits: int) -> bool:
        time.sleep(seconds)
        self._denied = False
        with suppress(TimedOut):
            checker, report = _first_answer(checkers, lambda each: each.listing(self._payment.id, bits))
            self.was_cut = report is None
            self._denied = not self._hear(checker, report)
            return not self._denied
        return False

    def next_carrier_agrees(self, bits: int) -> bool:
        """An earlier call may have given it the payment, so a taker must list that too."""
        is_listed = any(self._is_listed_by(carrier, bits) for carrier in self.waiting[:1])
        return is_listed and any(self._is_listed_by(taker, WHOLE_ID_BITS) for taker in self._given)

    def _is_listed_by(self, gateway: Gateway, bits: int) -> bool:
        return self._hear(gateway, _listing(gateway, self._payment.id, bits))

    def takers_outvote_the_rest(self, least: int) -> bool:
        votes = sum(self._is_listed_by(taker, WHOLE_ID_BITS) for taker in self._given)
        return votes >= least and votes > self._refusals + self._denied

    def _hear(self, gateway: Gateway, report: Report | None) -> bool:
        """Whether that is a yes. A second `replaced` ends the delivery."""
        state = report and report.state
        if state in OUT:
            self.witnesses[gateway.name] = None
        if state == "replaced" and gateway not in self._call_it_replaced:
            self._call_it_replaced.add(gateway)
            if len(self._call_it_replaced) > 1:
                detail = "two gateways say that the chain has spent the payment's nonce otherwise"
                raise Refused({"status": 409, "code": "conflict", "detail": detail}, may_travel=True)
            for taker in self._given:
                self._is_listed_by(taker, WHOLE_ID_BITS)
        return state in OUT


class Gateways:
    def __init__(self, addresses: Iterable[str], key: Key, *, network: str, proxied: bool = False):
        """Each address is HOST:PORT or a URL. Their roles follow from `key`'s secret, and so last from run to run.

        `proxied` says that they are reached through Tor, which takes longer.
        """

        def rank(gateway: Gateway) -> bytes:
            return hashlib.blake2b(bytes.fromhex(key.seed) + gateway.name.encode(), digest_size=32).digest()

        given = (Gateway(address, proxied) for address in ([addresses] if isinstance(addresses, str) else addresses))
        named = {gateway.name: gateway for gateway in given}
        if not named:
            raise ValueError("give at least one gateway")
        self._network = network
        ranked = sorted(named.values(), key=rank)[:MOST_GATEWAYS]
        self._checkers = ranked[1:4:2] if len(ranked) > 2 else []
        self._carriers = [gateway for gateway in ranked if gateway not in self._checkers]
        self._quorum = min(2, len(ranked))
        self._chosen: tuple[Gateway, dict[str, Any]] | None = None
        self._chosen_at = 0.0
        self._known_out: dict[str, Report] = {}

    def fees(self) -> dict[str, Any]:
        """`min_fee` and `suggested`, for each byte. Above the chain's least, each is the lower of two gateways'.

        It refuses a clock by which they would refuse a payment, since that would hold its nonce until it expired.
        """
        own, fees = self._choose()
        second, other = own, fees
        if max(fees["min_fee"], fees["suggested"]) > 1 or doubts_our_clock(fees):
            with suppress(TimedOut):
                second, other = _first_answer(self._carriers_after(own) + self._checkers, self._quote)
        if doubts_our_clock(fees) and doubts_our_clock(other):
            raise not_signed(422, "bad-expiry", "the gateways' time is far from this machine's. Check the clock")
        lower = {member: min(fees[member], other[member]) for member in ("min_fee", "suggested")}
        return lower | {"reported_by": list(dict.fromkeys([own.name, second.name]))}

    def account(self, key: str) -> dict[str, Any]:
        """On the word of the wallet's own gateway. Only while its ledger may be old is the stand-in asked."""
        key = _hex_key(key)
        for pause in 0, RETRY_SECONDS:
            time.sleep(pause)
            own, account = self._ask_own(lambda gateway: (gateway, gateway.account(key)))
            if account.get("watching", True):
                return account
        with suppress(LarkspurError):
            other = _first_answer(self._carriers_after(own), self._quote)[0].account(key)
            if other.get("watching") and other["height"] >= account["height"]:
                return other
        return account

    def submit(self, payment: Payment, replace: bool = False) -> str:
        """Returns its id once it is out. After any error it may be on its way all the same, since a gateway may lie."""
        self.deliver(payment, replace)
        return payment.id

    def deliver(self, payment: Payment, replace: bool = False) -> Report:
        """As `submit`, and says who reported it out."""
        doubt.note_try(payment.id)
        own, fees = self._own()
        delivery, bits = _Delivery(payment, replace, [own, *self._carriers_after(own)]), fees["prefix_bits"]

        def comes_out(is_first_round: bool) -> bool:
            nonlocal bits
            first_wait = random.SystemRandom().uniform(*FIRST_CHECK_SECONDS)
            if is_first_round and delivery.is_out_after(first_wait, self._checkers, bits):
                return True
            if is_first_round and delivery.was_cut:
                bits = max(bits, self._others_prefix_bits(own))
            wait = SECOND_CHECK_SECONDS if is_first_round else CHECK_AFTER_RESEND_SECONDS
            return delivery.is_out_after(wait, self._checkers[::-1], bits) or delivery.next_carrier_agrees(bits)

        attempt, had_carriers = 0, True
        while attempt < LEAST_ROUNDS or had_carriers:
            had_carriers = any([delivery.hand_on() for _ in range(1 if attempt < PATIENT_ROUNDS else 2)])
            is_last_carrier = not had_carriers or not delivery.waiting
            if not delivery.is_taken:
                break
            if comes_out(attempt == 0) or (is_last_carrier and delivery.takers_outvote_the_rest(self._quorum)):
                self._known_out[payment.id] = Report("seen", reported_by=tuple(delivery.witnesses))
                return self._known_out[payment.id]
            attempt += 1
        raise delivery.trouble

    def state(self, payment_id: str) -> str:
        """What two gateways agree on: `unknown`, `seen`, `confirmed` or `replaced`. TimedOut if too few answer."""
        return self.report(payment_id).state

    def report(self, payment_id: str) -> Report:
        """That state, and who has reported it. It is `final` only if they all say so."""
        payment_id, said = _hex_key(payment_id), []
        for word in filter(None, self._opinions(payment_id)):
            said.append(word)
            alike = [each for each in said if each.state == word.state]
            if len(alike) == self._quorum or (len(said) == 1 and word.state == "seen" and self._is_no_news(payment_id)):
                report = _joint(word.state, alike)
                break
        else:
            if len(said) < self._quorum or any(each.state == "replaced" for each in said):
                raise TimedOut(f"too few gateways answer, or agree, about payment {payment_id}")
            out = [each for each in said if each.state in OUT]
            if payment_id in self._known_out:
                out = [self._known_out[payment_id], *out]
            is_out = len(out) > 1 or payment_id in self._known_out
            report = _joint("seen" if is_out else "unknown", out if is_out else said)._replace(final=False)
        self._known_out.pop(payment_id, None)
        if report.state in OUT:
            self._known_out[payment_id] = report
        return report

    def glance(self, payment_id: str) -> Report:
        """The own gateway's word, and a checker's if that is `final`. It shows them no more than paying did."""
        own = self._own()[0]
        report = _listing(own, payment_id, WHOLE_ID_BITS) or Report("unknown")
        if not report.final:
            return report
        return self._seconded(own, payment_id, report) or report._replace(final=False)

    def incoming(
        self, payee: str, on_retry: Callable[[Exception], None] = lambda why: None
    ) -> Iterator[dict[str, Any]]:
        """For ever: `{"type": "arrived", "payment", "state", "reported_by"}` once for each payment to this key.

        `seen` is one gateway's word, and any other state two's. `{"type": "gap"}` says that some may have been missed.
        """
        payee, after, began_at, is_first = _hex_key(payee), "", time.time(), True
        ahead = 0  # minutes by which this machine's clock is fast
        shown: dict[str, int] = {}  # with their expiries, since a gateway that restarts lists them again
        while True:
            asked_at = time.monotonic()
            try:
                own, page = self._ask_own(lambda gateway: (gateway, gateway.payments(payee, after)))
            except (Refused, TimedOut) as why:
                if isinstance(why, Refused) and why.code != "stale-cursor":
                    raise
                after = "" if isinstance(why, Refused) else after
                on_retry(why)
                _sleep_until(asked_at + RETRY_SECONDS)
                continue
            oldest, may_be_fast = this_minute() - LATE_BLOCK_MINUTES, False
            if any(payment.expiry < oldest for payment, _ in page.payments):  # a replay, or this machine's clock
                minute = self._minute()
                ahead, may_be_fast = ahead if minute is None else max(0, this_minute() - minute), minute is None
            oldest -= ahead
            # A payment may come out just before it expires, so a lost cursor is a gap however soon it is noticed.
            is_late = not is_first or time.time() >= began_at + LATE_START_SECONDS
            if page.gap or may_be_fast or (not after and is_late):
                yield {"type": "gap"}
            after, is_first = page.next_after, False
            shown = {each: expiry for each, expiry in shown.items() if expiry + LONGEST_LIFE_MINUTES >= oldest}
            is_in_step = True  # or a checker that is down would hold up each of them
            for payment, state in page.payments:
                if payment.id not in shown and payment.network == self._network and payment.expiry >= oldest:
                    shown[payment.id] = payment.expiry
                    report = Report("seen", reported_by=(own.name,))
                    if is_in_step and state != "seen":
                        seconded = self._seconded(own, payment.id, report._replace(state=state))
                        is_in_step, report = bool(seconded), seconded or report
                    names = list(report.reported_by)
                    yield {"type": "arrived", "payment": payment, "state": report.state, "reported_by": names}
            if not page.more:
                _sleep_until(asked_at + RETRY_SECONDS)

    def _carriers_after(self, own: Gateway) -> list[Gateway]:
        stand_in = self._carriers.index(own) + 1
        return self._carriers[stand_in:]

    def _is_no_news(self, payment_id: str) -> bool:
        """Whether the own gateway's `seen` will do: it was so already, and that one would have heard of a block."""
        with suppress(LarkspurError):
            was_seen = payment_id in self._known_out and self._known_out[payment_id].state == "seen"
            return was_seen and self._own()[0].account(NOBODY).get("watching", True)
        return False

    def _minute(self) -> int | None:
        """The later of two gateways' times. Older ones name none."""
        with suppress(LarkspurError):
            own, fees = self._choose()
            with suppress(TimedOut):
                other = _first_answer(self._carriers_after(own) + self._checkers, self._quote)[1]
                fees = max(fees, other, key=lambda quote: quote.get("minute", 0))
            return fees.get("minute")
        return None

    def _seconded(self, own: Gateway, payment_id: str, report: Report) -> Report | None:
        """With a checker's word, if that gives it the same state under the usual prefix."""
        if self._quorum == 1:
            return report
        with suppress(TimedOut):
            others, bits = self._checkers or self._carriers_after(own), self._own()[1]["prefix_bits"]
            second = _first_answer(others, lambda each: each.listing(payment_id, bits))[1]
            if second and second.state == report.state:
                return _joint(report.state, [report, second])
        return None

    def _quote(self, gateway: Gateway) -> dict[str, Any]:
        fees = gateway.fees()
        if fees["network"] != self._network:
            raise TimedOut(f"{gateway.name} is not on the network {self._network}")
        return fees

    def _others_prefix_bits(self, own: Gateway) -> int:
        """A gateway that has just started names too few. A spy would name too many, so more take two gateways' word."""
        with suppress(TimedOut):
            groups = self._carriers_after(own), self._checkers
            return min(int(_first_answer(group, self._quote)[1]["prefix_bits"]) for group in groups)
        return 0

    def _own(self) -> tuple[Gateway, dict[str, Any]]:
        """The wallet's own gateway, or its stand-in for a while, and its fees."""
        chosen, is_recent = self._chosen, time.monotonic() < self._chosen_at + STAND_IN_SECONDS
        return chosen if chosen and (is_recent or chosen[0] is self._carriers[0]) else self._choose()

    def _choose(self) -> tuple[Gateway, dict[str, Any]]:
        try:
            chosen = self._carriers[0], self._quote(self._carriers[0])
        except RateLimited:
            raise
        except LarkspurError:
            time.sleep(RETRY_SECONDS)  # it may have been our own line that was down
            chosen = _first_answer(self._carriers, self._quote, unless=(RateLimited,))
        self._chosen, self._chosen_at = chosen, time.monotonic()
        return chosen

    def _ask_own(self, ask: Callable[[Gateway], T], tries: int = TRIES) -> T:
        own = self._own()[0]
        try:
            return ask(own)
        except RateLimited:
            raise
        except TimedOut:
            self._chosen = None
            if tries == 1:
                raise
        time.sleep(RETRY_SECONDS)
        return self._ask_own(ask, tries - 1)

    def _opinions(self, payment_id: str) -> Iterator[Report | None]:
        """Each gateway's word, once at most. A checker is shown a longer prefix only when nobody else is left."""
        own, word = self._ask_own(lambda gateway: (gateway, gateway.listing(payment_id, WHOLE_ID_BITS)))
        yield word
        bits, cut = self._own()[1]["prefix_bits"], []
        for checker in self._checkers:
            with suppress(LarkspurError):
                if not (word := checker.listing(payment_id, bits)):
                    cut.append(checker)
                yield word
        for gateway in self._carriers_after(own) + cut:
            yield _listing(gateway, payment_id, bits + bool(cut), LONGEST_PREFIX_BITS)
