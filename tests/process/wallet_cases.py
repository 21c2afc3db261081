"""`wallet_cases.py FIRST LAST [KIND...]` plays those seeds on all three wallets, and prints each case that fails.

A case is a user who pays, retries, bumps and cancels while things go wrong. The model chain judges it:

- An order gets another nonce only once a final block has given its last to another, or its owner has given it up.
- No nonce has three live spends, or live spends of two orders.
- Each success was true when it was given, of the very payment that it names. What it called final is final.
- Only what gateways said has `reported_by`.
- Once the faults end, retries and the wallet's own advice finish each order, even one whose payment a restored file
  lacks.

Orders are repeated after a success too. Those of an odd seed may have equal terms.
"""

import os
import random
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from light_wallets import KINDS
from mock_gateways import refusal
from test_clients import install
from wallet_stage import HastyStage, payment_to_give_up


@dataclass(eq=False)
class Order:
    id: str
    amount: int
    payment: str | None = None  # that a call has returned
    give_ups: int = 0
    ended: str | None = None  # an attempt after which it was signed anew. Giving that up must change nothing.
    may_be_cancelled: bool = False
    is_restored: bool = False  # from a backup that lacks the payment that the chain has confirmed


class Case:
    def __init__(self, stage, seed):
        self.stage, self.chain, self.random = stage, stage.chain, random.Random(seed)
        self.has_payees_word = False
        self.orders, self.log, self.balancer = [], [], random.Random(f"balancer {seed}")
        self.turns, self.has_twins = random.Random(f"turns {seed}"), seed % 2 == 1
        self.backups = random.Random(f"backups {seed}")

    def play(self):
        calls = [self.new_order] * 4 + [self.retry] * 4 + [self.two_at_once, self.bump, self.bump, self.cancel]
        events = [self.block] * 4 + [self.wait, self.fork] * 2 + [self.chain.lose_pool, self.other_copy, self.spike]
        for step in range(10):
            (self.random.choice(calls) if step else self.new_order)(**self.fault())
            self.stage.heal()
            self.stage.let_minutes_pass(0)
            self.check_signatures()
            for event in self.random.sample(events, self.random.choice([0, 0, 1, 2])):
                event()
                self.log.append(f"{event.__name__}: minute {self.chain.minute}, chain {self.chain}")
            if self.backups.random() < 0.2:
                self.restore()
        self.finish()

    def fault(self):
        """Befalls the next call, whose options it returns."""
        stage, pick, chain = self.stage, self.random.choice, self.chain
        place, has_gateways = self.random.randrange(len(stage.servers)), len(stage.servers) > 1
        name = pick(["none"] * 3 + ["answers", "answers", "payments", "kill", "kill", "stale", "rival", "one", "one"])
        skew = pick([0] * 8 + [-10, 3])  # minutes, of the wallet's clock
        stage.wallet.clock.set(chain.minute + skew)
        stage.set_all(says_unknown=pick([False, True]), takes_turns=self.turns.random() < 0.2)
        changes = {}
        if name == "answers" and not has_gateways and self.balancer.random() < 0.6:
            name = "balancer"
            stage.set_all(refuses_after=refusal(422, "unfunded"))
        elif name in ("answers", "payments"):
            stage.set_all(**{f"loses_{name}": True})
        elif name == "stale" and self.has_all_spends():  # no wallet could know of another
            changes = {"stale_at": self.random.randint(0, len(chain.confirmed))}
            place = 0
            if pick([False, True]):
                stage.set_all(**changes)
        elif name == "rival":
            nonce = len(chain.confirmed)
            if all(each.nonce != nonce for each in chain.posted.values()):
                chain.after_post = lambda payment, is_new: is_new and payment.nonce == nonce and chain.spend_elsewhere()
        elif name == "one":
            lies = [{"swallows": True, "calls_all": state} for state in ("seen", "confirmed", "replaced", "unknown")]
            doubts = {"doubts": pick([["transactions"], ["ids"], ["accounts"]])}
            changes = pick([{"is_down": True}, {"busy_for": pick([2, 50])}, doubts] + lies * has_gateways)
            stage.set_all(whole_from=pick([0, 2]))
            stage.servers[0].loses_payments = has_gateways and pick([False, True])
        vars(stage.servers[place]).update(changes)
        options = {"die_at_sync": self.random.randint(1, 6)} if name == "kill" else {}
        self.log.append(f"fault: {name}, clock {skew:+} {options or ''} {changes and (place, changes) or ''}")
        return options

    def has_all_spends(self):
        return all(each.id for each in self.chain.confirmed) and not any(each.is_restored for each in self.orders)

    def restore(self):
        """From a backup that has an order, but not the bump or the second try that a final block has confirmed."""
        chain, file = self.chain, self.stage.wallet.file
        if not (orders := [each for each in self.orders if each.payment and not each.may_be_cancelled]):
            return
        order = self.backups.choice([orders[-1], self.backups.choice(orders)])
        backup, before = file.read_bytes(), set(chain.posted)
        self.stage.call("bump", order.payment)
        answer = self.stage.pay(order.amount, order=order.id)
        chain.block()
        self.log.append(f"bump and pay {order.id} after a backup: {answer}, chain {chain}")
        self.check_signatures()
        if set(chain.posted) - before == {answer.id} and chain.posted[answer.id] in chain.confirmed:
            file.write_bytes(backup)
            order.payment, order.is_restored = answer.id, True
            self.log.append("the backup is restored")

    def new_order(self, **options):
        self.pay(self.add_order(), **options)

    def add_order(self):
        number = len(self.orders)
        is_twin = self.has_twins and self.orders and self.random.random() < 0.25
        amount = self.orders[-1].amount if is_twin else 100 + number
        self.orders.append(Order(f"Bill {number}", amount))
        return self.orders[-1]

    def any_order(self):
        return self.random.choice(self.orders)

    def retry(self, **options):
        order = self.any_order()
        self.pay(order, **options, give_up=self.random.random() < 0.5 and order.ended)

    def two_at_once(self, **_):
        first = self.any_order()
        with ThreadPoolExecutor() as callers:
            list(callers.map(self.pay, [first, first if self.random.random() < 0.7 else self.add_order()]))

    def pay(self, order, **options):
        result = self.stage.pay(order.amount, order=order.id, **options)
        self.log.append(f"pay {order.amount} {order.id} {options or ''}: {result}")
        if result.id:
            self.check_success(result.answer, order.amount)
            assert all(other.payment != result.id for other in self.orders if other is not order), "two orders are one"
            last = self.chain.posted.get(order.payment)
            if last and last.expiry + 25 <= self.chain.posted[result.id].expiry and result.id not in self.chain.rivals:
                order.ended = last.id
            order.payment = result.id
        return result

    def any_payment(self):
        payments = [each for each in self.chain.posted.values() if each.amount > 1]
        return payments and self.random.choice(payments)

    def bump(self, **options):
        if payment := self.any_payment():
            bumped, said = self.stage.call("bump", payment.id, **options)
            self.log.append(f"bump {payment}: {bumped} {said}")
            if bumped:
                self.check_success(bumped, payment.amount)

    def cancel(self, **options):
        if payment := self.any_payment():
            for order in self.orders:
                order.may_be_cancelled |= order.amount == payment.amount
            winner = self.random.choice([0, -1, -1])
            result = self.stage.cancel(payment.id, lambda rivals: rivals[winner], **options)
            self.log.append(f"cancel {payment}: {result}")
            assert not result.id or self.chain.posted[result.id] in self.chain.confirmed, "it was not cancelled"

    def block(self):
        self.chain.block(self.random.choice, final=self.random.random() < 0.5)

    def fork(self):
        """It may drop any block that is not final."""
        del self.chain.confirmed[self.random.randint(self.chain.final, len(self.chain.confirmed)):]

    def other_copy(self):
        """Once all that the wallet has signed has expired, a copy of it spends the next nonce."""
        self.stage.let_minutes_pass(self.random.choice([27, 120]))
        self.chain.spend_elsewhere(final=self.random.random() < 0.5)

    def spike(self):
        self.chain.min_fee = self.random.choice([1, 3, 9])

    def wait(self):
        self.stage.let_minutes_pass(self.random.choice([3, 17, 22, 22, 27, 27, 120]))

    def is_paid(self, payment, order):
        """By it or by another version of it. A twin's payment does not count."""
        twins = [other.payment for other in self.orders if order and other is not order]
        spent = [(each.nonce, each.amount) for each in self.chain.confirmed if each.id not in twins]
        return (payment.nonce, payment.amount) in spent

    def check_success(self, answer, amount):
        with self.chain.lock:
            payment = self.chain.posted[answer["id"]]
            is_paid = payment in self.chain.confirmed
            assert payment.amount == amount and (is_paid or self.chain.can_confirm(payment)), "a false success"
            assert not answer["final"] or (is_paid and payment.nonce < self.chain.final), "it is not final"
            rivals = {each.id for each in self.chain.waiting(payment.nonce) if each.amount == amount}
            assert answer["final"] or rivals <= set(answer["versions"]), "a version is missing"
            names = {server.address for server in self.stage.servers if server.is_gateway}
            assert set(answer.get("reported_by", ())) <= names, "it names a stranger"
            assert answer.get("reported_by") or not names or self.has_payees_word, "it names no gateway"

    def check_signatures(self):
        for amount in {order.amount for order in self.orders}:
            allowed = sum(1 + order.give_ups for order in self.orders if order.amount == amount)
            lost = {each.nonce for each in self.chain.confirmed[:self.chain.final] if each.amount != amount}
            assert len(self.chain.nonces_signed(amount) - lost) <= allowed, f"{amount} can be paid twice"
        for nonce in {each.nonce for each in self.chain.out.values()}:
            amounts = [each.amount for each in self.chain.waiting(nonce)]
            assert len(amounts) <= 2 and len(set(amounts) - {1}) <= 1, f"nonce {nonce} has the spends {amounts}"
            cancellable = {order.amount for order in self.orders if order.may_be_cancelled}
            assert 1 not in amounts or set(amounts) <= {1, *cancellable}, "another order was cancelled"

    def owed(self):
        """As their payee knows them."""
        firm = [order for order in self.orders if not order.may_be_cancelled]
        amounts = [order.amount for order in firm]
        return [order for order in firm if self.chain.times_paid(order.amount) < amounts.count(order.amount)]

    def finish(self):
        self.log.append("the faults end")
        self.chain.final = len(self.chain.confirmed)
        for order in (each for each in self.orders if each.is_restored):
            self.stage.let_minutes_pass(self.backups.choice([30, 120]) if self.stage.servers[0].is_gateway else 0)
            self.has_payees_word, paid = True, order.payment
            result = self.pay(order)  # a bump that is signed again in the same minute has the same id
            assert result.id == paid or payment_to_give_up(result.said), "it gives no advice"
            assert self.pay(order, was_paid=paid).id == paid == self.pay(order).id, "the payee's word is refused"
        for _ in range(3):
            for order in self.owed():
                doubtful = payment_to_give_up(self.pay(order).said)
                lost = self.chain.posted.get(doubtful)
                if doubtful and not (lost and self.is_paid(lost, order)):
                    order.give_ups += 1
                    self.pay(order, give_up=doubtful)
                elif doubtful:
                    self.has_payees_word = True
                    self.pay(order, was_paid=self.chain.confirmed[lost.nonce].id)
                self.chain.block()
            self.check_signatures()
            self.stage.let_minutes_pass(30)
        self.stage.let_minutes_pass(120)
        for order in (each for each in self.orders if each.ended):
            self.pay(order, give_up=order.ended)
        self.check_signatures()
        assert not self.owed(), f"never paid: {self.owed()}"
        amounts = [order.amount for order in self.orders]
        assert all(self.chain.times_paid(amount) <= amounts.count(amount) for amount in amounts), "paid twice"


def failure_of(kind, seed, clients, folder):
    with HastyStage(kind, clients, folder / f"{kind}-{seed}", gateways=[0, 3, 0, 3, 6][seed // 2 % 5]) as stage:
        case = Case(stage, seed)
        try:
            case.play()
        except Exception:
            return "\n".join([f"{kind}, seed {seed}:", *case.log, traceback.format_exc()])


if __name__ == "__main__":
    cases = [(kind, seed) for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1) for kind in sys.argv[3:] or KINDS]
    with tempfile.TemporaryDirectory() as name, ProcessPoolExecutor(3 * len(os.sched_getaffinity(0))) as workers:
        install(Path(name, "clients"))
        failed, play = 0, partial(failure_of, clients=Path(name, "clients"), folder=Path(name))
        for failure in workers.map(play, *zip(*cases)):
            failed += bool(failure)
            print(failure or "", end="", flush=True)
    print(f"{failed} of {len(cases)} cases failed")
    sys.exit(failed > 0)
