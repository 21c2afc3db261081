"""The network, for a wallet with no node. src/cli/gateway_backend.hpp has the rules, and their reasons."""

import hashlib
import random
import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from . import doubt
from .errors import LarkspurError, Refused, TimedOut
from .gateway import WHOLE_ID_BITS, Gateway
from .payment import LATE_BLOCK_MINUTES, Key, Payment

MOST_GATEWAYS = 6
TRIES, RETRY_SECONDS = 4, 1
FIRST_CHECK_SECONDS, SECOND_CHECK_SECONDS, CHECK_AFTER_RESEND_SECONDS = (1.5, 3), 1, 2
DELIVERY_ROUNDS = 4
ENOUGH_REFUSALS = 2
NOT_LISTED = None, "unknown"
MOST_EXTRA_BITS = 9
SHORTEST_LIFE_SECONDS = 300  # so a watcher that was away for less has missed nothing

T = TypeVar("T")


def _first_answer(gateways: Sequence[Gateway], ask: Callable[[Gateway], T]) -> tuple[Gateway, T]:
    troubles = []
    for gateway in gateways:
        try:
            return gateway, ask(gateway)
        except LarkspurError as trouble:
            troubles.append(str(trouble))
    raise TimedOut("no gateway can be used: " + "; ".join(troubles))


def _listing(gateways: Sequence[Gateway], payment_id: str, bits: int) -> str | None:
    with suppress(TimedOut):
        return _first_answer(gateways, lambda gateway: gateway.listing(payment_id, bits))[1]
    return "unknown"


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
        self.takers: list[Gateway] = []
        self._refusals = 0
        self._denied = False  # the last check was answered, and did not list it
        self.trouble: LarkspurError = TimedOut("gateways have taken the payment, but it has not come out")

    def hand_on(self) -> bool:
        """Whether one more carrier has taken it."""
        while self.waiting and self._refusals < ENOUGH_REFUSALS:
            carrier = self.waiting.pop(0)
            try:
                carrier.submit(self._payment, self._replace)
                self.takers.append(carrier)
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
            _, state = _first_answer(checkers, lambda checker: checker.listing(self._payment.id, bits))
            self._denied = state in NOT_LISTED
            return not self._denied
        return False

    def takers_outvote_the_rest(self) -> bool:
        states = [_listing([taker], self._payment.id, WHOLE_ID_BITS) for taker in self.takers]
        return sum(state not in NOT_LISTED for state in states) > self._refusals + self._denied


class Gateways:
    def __init__(self, addresses: Iterable[str], key: Key, *, network: str):
        """Each address is HOST:PORT or a URL. Their roles follow from `key`'s secret, and so last from run to run."""

        def rank(gateway: Gateway) -> bytes:
            return hashlib.blake2b(bytes.fromhex(key.seed) + gateway.name.encode(), digest_size=32).digest()

        named = {
            gateway.name: gateway for gateway in map(Gateway, [addresses] if isinstance(addresses, str) else addresses)
        }
        if not named:
            raise ValueError("give at least one gateway")
        self._network = network
        ranked = sorted(named.values(), key=rank)[:MOST_GATEWAYS]
        self._checkers = ranked[1:4:2] if len(ranked) > 2 else []
        self._carriers = [gateway for gateway in ranked if gateway not in self._checkers]
        self._chosen: tuple[Gateway, dict[str, Any]] | None = None
        self._known_out: set[str] = set()

    def fees(self) -> dict[str, Any]:
        """`min_fee` and `suggested`, for each byte. Above the chain's least, each is the lower of two gateways'."""
        own, fees = self._choose()
        other = fees
        if max(fees["min_fee"], fees["suggested"]) > 1:
            with suppress(TimedOut):
                other = _first_answer(self._carriers_after(own) + self._checkers, self._quote)[1]
        return {member: min(fees[member], other[member]) for member in ("min_fee", "suggested")}

    def account(self, key: str) -> dict[str, Any]:
        """On the word of the wallet's own gateway, which is the only one that is asked."""
        return self._ask_own(lambda own: own.account(_hex_key(key)))

    def submit(self, payment: Payment, replace: bool = False) -> str:
        """Returns its id once it is out. After any error it may be on its way all the same, since a gateway may lie."""
        doubt.note_try(payment.id)
        own, fees = self._chosen or self._choose()
        delivery = _Delivery(payment, replace, [own, *self._carriers_after(own)])

        def comes_out(is_first_round: bool) -> bool:
            checkers, bits = self._checkers or delivery.waiting, fees["prefix_bits"]
            first_wait = random.SystemRandom().uniform(*FIRST_CHECK_SECONDS)
            if is_first_round and delivery.is_out_after(first_wait, checkers, bits):
                return True
            wait = SECOND_CHECK_SECONDS if is_first_round else CHECK_AFTER_RESEND_SECONDS
            if delivery.is_out_after(wait, checkers[::-1], bits):
                return True
            return _listing(delivery.waiting[:1], payment.id, bits) not in NOT_LISTED

        for attempt in range(DELIVERY_ROUNDS):
            is_last_carrier = not delivery.hand_on() or not delivery.waiting
            if not delivery.takers:
                break
            if comes_out(attempt == 0) or (is_last_carrier and delivery.takers_outvote_the_rest()):
                self._known_out.add(payment.id)
                return payment.id
        raise delivery.trouble

    def state(self, payment_id: str) -> str:
        """`confirmed` or `replaced` if two gateways say so. Otherwise `seen` if it is out, or else `unknown`."""
        payment_id = _hex_key(payment_id)
        own, state = self._ask_own(lambda own: (own, own.listing(payment_id, WHOLE_ID_BITS) or "unknown"))
        if len(self._carriers) == 1 or (state == "seen" and payment_id in self._known_out):
            return state
        other = self._second_opinion(own, payment_id)
        if other != "unknown":
            self._known_out.add(payment_id)
        return state if other == state else "seen" if payment_id in self._known_out else "unknown"

    def incoming(
        self, payee: str, on_retry: Callable[[Exception], None] = lambda why: None
    ) -> Iterator[dict[str, Any]]:
        """For ever: `{"type": "arrived", "payment", "state"}` once for each of the pool's payments to this key.

        All but its signature is one gateway's word. `{"type": "gap"}` says that some may have been missed.
        """
        payee, after, heard_at = _hex_key(payee), "", time.time()
        shown: dict[str, Payment] = {}  # a gateway that restarts lists them again
        while True:
            asked_at = time.monotonic()
            try:
                page = self._ask_own(lambda own: own.payments(payee, after))
            except (Refused, TimedOut) as why:
                if isinstance(why, Refused) and why.code != "stale-cursor":
                    raise
                after = "" if isinstance(why, Refused) else after
                on_retry(why)
                _sleep_until(asked_at + RETRY_SECONDS)
                continue
            if page.gap or (not after and time.time() >= heard_at + SHORTEST_LIFE_SECONDS):
                yield {"type": "gap"}
            after, heard_at = page.next_after, time.time()
            oldest = heard_at // 60 - LATE_BLOCK_MINUTES
            shown = {payment.id: payment for payment in shown.values() if payment.expiry >= oldest}
            for payment, state in page.payments:
                if payment.id not in shown and payment.network == self._network and payment.expiry >= oldest:
                    shown[payment.id] = payment
                    yield {"type": "arrived", "payment": payment, "state": state}
            if not page.more:
                _sleep_until(asked_at + RETRY_SECONDS)

    def _carriers_after(self, own: Gateway) -> list[Gateway]:
        stand_in = self._carriers.index(own) + 1
        return self._carriers[stand_in:]

    def _quote(self, gateway: Gateway) -> dict[str, Any]:
        fees = gateway.fees()
        if fees["network"] != self._network:
            raise TimedOut(f"{gateway.name} is not on the network {self._network}")
        return fees

    def _choose(self) -> tuple[Gateway, dict[str, Any]]:
        """The wallet's own gateway, and its fees."""
        chosen = None
        with suppress(TimedOut):
            chosen = _first_answer(self._carriers, self._quote)
        if not chosen or chosen[0] is not self._carriers[0]:  # it may have been our own line that was down
            time.sleep(RETRY_SECONDS)
            chosen = _first_answer(self._carriers, self._quote)
        self._chosen = chosen
        return chosen

    def _ask_own(self, ask: Callable[[Gateway], T], tries: int = TRIES) -> T:
        own = (self._chosen or self._choose())[0]
        try:
            return ask(own)
        except TimedOut:
            self._chosen = None
            if tries == 1:
                raise
        time.sleep(RETRY_SECONDS)
        return self._ask_own(ask, tries - 1)

    def _second_opinion(self, own: Gateway, payment_id: str) -> str:
        bits, others = (self._chosen or self._choose())[1]["prefix_bits"], self._carriers_after(own)
        state = _listing(self._checkers or others, payment_id, bits)
        for extra in range(1, MOST_EXTRA_BITS + 1):
            state = state or _listing(others + self._checkers, payment_id, bits + extra)
        return state or "unknown"
