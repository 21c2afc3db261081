"""The payers of a run with a chain, and all that they sign. Honest ones own exactly what they will spend."""

import collections
import itertools
import random

from .chain_record import ChainRecord, Payment
from .wallet import HEAD, LARGEST, Wallet, id_of

SHOP, ELSEWHERE = bytes([1] * 32), bytes([2] * 32)
BLOCK_SECONDS = 1
REGULARS = 90


class Economy:
    def __init__(self, plan):
        self.plan, self.draw = plan, random.Random(f"economy {plan.seed}")
        self.nodes = plan.public + plan.home
        self.record = ChainRecord(SHOP.hex(), posts={node: [] for node in self.nodes}, alert_seconds=plan.alert_seconds)
        self.funds = collections.defaultdict(collections.Counter)  # By height, then payer.
        self.bytes, self.private_rivals = {}, {}
        self.load, self.peer_spam = [], []
        self._names = itertools.count()
        ((self.seconds, rate),) = plan.phases
        regulars = [self._wallet() for _ in range(REGULARS)]
        for time in self._times(rate):
            chance = self.draw.random()
            if chance < 0.88:
                self._pay_honestly(time, regulars)
            else:
                rare = (self._spend_twice, self._spend_twice, self._go_behind, self._pay_new_money, self._pay_new_money,
                        self._spend_many_times, self._race if plan.crowd else self._overspend)
                self.draw.choice(rare)(time, self._wallet())
        self._spam()
        self.load.sort(key=lambda submission: submission[0])

    def _wallet(self):
        return Wallet(f"payer {next(self._names)} {self.plan.seed}")

    def _times(self, rate):
        return sorted(self.draw.uniform(0, self.seconds) for _ in range(int(self.seconds * rate)))

    def _sign(self, wallet, role, payee=ELSEWHERE, funded=1, size=300, **fields):
        raw = wallet.pay(size, payee=payee, **{"fee": size} | fields)
        self.bytes[id_of(raw)] = raw
        nonce = HEAD.unpack_from(raw)[6]
        self.record.payments[id_of(raw)] = Payment(wallet.key.hex(), nonce, payee.hex(), size, role, funded)
        return raw

    def _fund(self, raw, height=1):
        _, _, payer, _, amount, fee, *_ = HEAD.unpack_from(raw)
        self.funds[height][payer.hex()] += amount + fee

    def _send(self, time, *payments):
        """At one moment, to different nodes as far as there are any."""
        nodes = itertools.cycle(self.draw.sample(self.nodes, len(self.nodes)))
        self.load += [(time, node, raw, None) for raw, node in zip(payments, nodes)]

    def _pay_honestly(self, time, regulars):
        """The chain ignores a third of these payers, so that their deadlines run to the end."""
        number, size = self.draw.randrange(REGULARS), self.draw.randint(250, 350)
        payee = SHOP if self.draw.random() < 0.2 else ELSEWHERE
        fee = size * self.draw.choice([1, 8, 2**30, 2**30])
        raw = self._sign(regulars[number], "honest" if number % 3 else "ignored", payee, size=size, fee=fee)
        self._fund(raw)
        self._send(time, raw)
        self._maybe_repeat(0.03)

    def _maybe_repeat(self, chance):
        time, *submission = self.load[-1]
        if self.draw.random() < chance and (again := time + self.draw.uniform(0, 10)) < self.seconds:
            self.load.append((again, *submission))

    def _spend_twice(self, time, wallet):
        role = "double-spender" if self.draw.random() < 0.7 else "ignored"
        pair = [self._sign(wallet, role, payee, nonce=1) for payee in (SHOP, ELSEWHERE)]
        self._fund(pair[0])
        self._send(time, *pair)
        self._maybe_repeat(0.3)

    def _go_behind(self, time, wallet):
        """Pays the shop, and gives another spend straight to the chain."""
        raw, rival = (self._sign(wallet, "behind", payee, nonce=1) for payee in (SHOP, ELSEWHERE))
        self.private_rivals[id_of(raw)] = id_of(rival)
        self._fund(raw)
        self._send(time, raw)
        self._maybe_repeat(0.3)

    def _pay_new_money(self, time, wallet):
        """Spends what the latest block brings, of which most nodes have not heard."""
        height = 2 + int(time / BLOCK_SECONDS)
        raw = self._sign(wallet, self.draw.choice(["honest", "ignored"]), SHOP, height)
        self._fund(raw, height)
        self._send(time, raw)

    def _spend_many_times(self, time, wallet):
        spends = [self._sign(wallet, "many-spends", SHOP if i == 0 else ELSEWHERE, nonce=1, amount=5 - i)
                  for i in range(5)]
        self._fund(spends[0])
        self._send(time, *spends)

    def _overspend(self, time, wallet):
        """Owns enough for one payment, and makes three, of which two conflict."""
        spends = [self._sign(wallet, "overspender", payee, nonce=nonce)
                  for payee, nonce in ((ELSEWHERE, 1), (SHOP, 2), (ELSEWHERE, 2))]
        self._fund(spends[0])
        self._send(time, *spends)

    def _race(self, time, wallet):
        """Owns enough for one payment, and gives each node another nonce, but for two that get rivals."""
        twice = self.draw.randint(1, len(self.nodes) - 1)
        spends = [self._sign(wallet, "overspender", nonce=nonce) for nonce in range(1, len(self.nodes))]
        self._fund(spends[0])
        self._send(time, *spends, self._sign(wallet, "overspender", SHOP, nonce=twice))

    def _spam(self):
        """Empty accounts, low fees, large self-payments and conflicts: a third by wallets, the rest by peers."""
        miser, large, conflicting = self._wallet(), self._wallet(), self._wallet()
        self.funds[1].update({wallet.key.hex(): 2**50 for wallet in (miser, large, conflicting)})
        for number, time in enumerate(self._times(self.plan.spam_rate)):
            junk = None
            if number % 4 == 0:
                raw, junk = self._wallet().pay(fee=2**40), "unfunded"
            elif number % 4 == 1:
                raw, junk = miser.pay(fee=self.draw.choice([0, 299])), "underpaid"
            elif number % 4 == 2:
                raw = self._sign(large, "flooder", large.key, size=LARGEST)
            else:
                raw = self._sign(conflicting, "flooder", nonce=1 + number // 40, amount=1 + number)
            if number % 3 == 0:
                self.load.append((time, self.draw.choice(self.nodes), raw, junk))
            else:
                self.peer_spam.append((time, number % 4, raw))
                self.record.injected |= set() if junk else {id_of(raw)}
