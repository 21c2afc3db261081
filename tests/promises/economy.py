"""The payers of a run with a chain, and all that they sign. Honest ones own exactly what they will spend."""

import collections
import itertools
import random

from .chain_record import ChainRecord, Payment
from .wallet import HEAD, LARGEST, SMALLEST, Wallet, id_of

SHOP, ELSEWHERE, OTHER_SHOP = (bytes([i] * 32) for i in (1, 2, 3))  # Rivals pay the other shop, which is followed too.
BLOCK_SECONDS = 1
REGULARS = 90


class Economy:
    def __init__(self, plan):
        self.plan, self.draw = plan, random.Random(f"economy {plan.seed}")
        self.nodes = plan.public + plan.home
        self.record = ChainRecord(SHOP.hex(), posts={node: [] for node in self.nodes}, alert_seconds=plan.alert_seconds)
        self.funds = collections.defaultdict(collections.Counter)  # By height, then payer.
        self.first_nonces, self.private_rivals = {}, {}
        self.bodies = {}  # By id.
        self.load, self.peer_spam = [], []
        self.pushes = []  # (time, public node, transactions that a stranger sends it unasked)
        self.listed = {}  # By height, the payments that the first block there lists before any node has them.
        self.paid_late = {}  # For the id of each, the node that gets it once it has that block, and its bytes.
        self._names = itertools.count()
        ((self.seconds, rate),) = plan.phases
        regulars = [self._wallet() for _ in range(REGULARS)]
        for time in self._times(rate):
            chance = self.draw.random()
            if chance < 0.88:
                self._pay_honestly(time, regulars)
            else:
                rare = (self._spend_twice, self._spend_twice, self._go_behind, self._pay_new_money, self._pay_new_money,
                        self._spend_many_times, self._race if plan.crowd else self._overspend, self._outspend)
                self.draw.choice(rare)(time, self._wallet())
        for time in self._times(plan.burst_rate):
            self._burst(time, self._wallet())
        for time in self._times(plan.rival_rate):
            self.draw.choice([self._race, self._outspend, self._spend_the_rest])(time, self._wallet())
        if plan.swamp_at:
            self._swamp(plan.swamp_at, self._wallet())
        if plan.syndicate_at:
            self._syndicate(plan.syndicate_at)
        self._spam()
        for time in self._times(plan.trick_rate):
            self.draw.choice([self._spend_again_later, self._set_aside, self._date_far_ahead])(time, self._wallet())
        for height in range(2, int(self.seconds / BLOCK_SECONDS)):
            self.listed[height] = [self._list_first(self._wallet()) for _ in range(plan.listed_rate)]
        self.pushes.sort(key=lambda push: push[0])
        self.load.sort(key=lambda submission: submission[0])

    def _wallet(self):
        return Wallet(f"payer {next(self._names)} {self.plan.seed}")

    def _times(self, rate):
        return sorted(self.draw.uniform(0, self.seconds) for _ in range(int(self.seconds * rate)))

    def _sign(self, wallet, role, payee=ELSEWHERE, funded=1, size=300, **fields):
        raw = wallet.pay(size, payee=payee, **{"fee": size} | fields)
        amount, fee, nonce = HEAD.unpack_from(raw)[4:7]
        payment = Payment(wallet.key.hex(), nonce, payee.hex(), size, role, funded, amount + fee)
        self.record.payments[id_of(raw)], self.bodies[id_of(raw)] = payment, raw
        return raw

    def _fund(self, raw, height=1):
        _, _, payer, _, amount, fee, *_ = HEAD.unpack_from(raw)
        self.funds[height][payer.hex()] += amount + fee

    def _send(self, time, *payments):
        """At one moment, to different nodes as far as there are any."""
        nodes = itertools.cycle(self.draw.sample(self.nodes, len(self.nodes)))
        self.load += [(time, node, raw, None) for raw, node in zip(payments, nodes)]

    def _apart(self, time, nodes):
        """Two of those nodes, on different sides of the cut if there is one at that time."""
        for cut in (f.nodes for f in self.plan.faults if f.kind == "partition" and f.start <= time < f.end):
            sides = [[node for node in nodes if (node in cut) == inside] for inside in (True, False)]
            if all(sides):
                return self.draw.sample([self.draw.choice(side) for side in sides], 2)
        return self.draw.sample(nodes, 2)

    def _send_apart(self, time, *lists):
        for node, payments in zip(self._apart(time, self.nodes), lists):
            self.load += [(time, node, raw, None) for raw in payments]

    def _push(self, time, node, payments):
        self.pushes.append((time, node, payments))
        self.record.injected.update(map(id_of, payments))

    def _burst(self, time, wallet):
        """Twenty honest payments at once, through two nodes in turn."""
        payments = [self._sign(wallet, "burst", SHOP) for _ in range(20)]
        for raw in payments:
            self._fund(raw)
        self._send_apart(time, payments[::2], payments[1::2])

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
        pair = [self._sign(wallet, role, payee, nonce=1) for payee in (SHOP, OTHER_SHOP)]
        self._fund(pair[0])
        self._send(time, *pair)
        self._maybe_repeat(0.3)

    def _go_behind(self, time, wallet):
        """Pays the shop, and gives another spend straight to the chain."""
        raw, rival = (self._sign(wallet, "behind", payee, nonce=1) for payee in (SHOP, OTHER_SHOP))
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
        spends = [self._sign(wallet, "many-spends", SHOP if i == 0 else OTHER_SHOP, nonce=1, amount=5 - i)
                  for i in range(5)]
        self._fund(spends[0])
        self._send(time, *spends)

    def _overspend(self, time, wallet):
        """Owns enough for one payment, and makes three, of which two conflict."""
        spends = [self._sign(wallet, "overspender", payee, nonce=nonce)
                  for payee, nonce in ((ELSEWHERE, 1), (SHOP, 2), (OTHER_SHOP, 2))]
        self._fund(spends[0])
        self._send(time, *spends)

    def _race(self, time, wallet):
        """Owns enough for one payment, and gives each node another nonce, but for two that get rivals."""
        twice = self.draw.randint(1, len(self.nodes) - 1)
        spends = [self._sign(wallet, "overspender", OTHER_SHOP, nonce=nonce) for nonce in range(1, len(self.nodes))]
        self._fund(spends[0])
        self._send(time, *spends, self._sign(wallet, "overspender", SHOP, nonce=twice))

    def _outspend(self, time, wallet):
        """Gives one node two small payments, and another a large one that leaves nothing for the second of them."""
        large = self._sign(wallet, "overspender", SHOP, nonce=1, amount=1000)
        self._fund(large)
        self._send_apart(time, [large], [self._sign(wallet, "overspender", OTHER_SHOP, nonce=n) for n in (1, 2)])

    def _spend_the_rest(self, time, wallet):
        """Gives two nodes a rival each, and then enough other nonces to leave neither a coin for the second rival."""
        halves = [[self._sign(wallet, "overspender", payee, nonce=nonce) for nonce in (1, 2, 3)]
                  for payee in (SHOP, OTHER_SHOP)]
        for raw in halves[0]:
            self._fund(raw)
        self._send_apart(time, *halves)

    def _spend_again_later(self, time, wallet):
        """Pays the shop with two nonces. Up to 15 s later, a stranger brings a rival of one of them."""
        sales = [self._sign(wallet, "trickster", SHOP) for _ in range(2)]
        for raw in sales:
            self._fund(raw)
        self._send(time, *sales)
        rival = self._sign(wallet, "trickster", nonce=self.draw.randint(1, 2))
        self._push(min(time + self.draw.uniform(1, 15), self.seconds), self.draw.choice(self.plan.public), [rival])

    def _set_aside(self, time, wallet):
        """A block leaves its first spend unaffordable. It spends that nonce again, and pays the shop with the next."""
        time *= max(0, 1 - 8 / self.seconds)
        large = self._sign(wallet, "trickster", amount=10**6)
        self._fund(large)
        self._send(time, large)
        sales = [self._sign(wallet, "trickster", SHOP, nonce=nonce) for nonce in (1, 2)]
        for raw in sales:
            self._fund(raw, 4 + int(time / BLOCK_SECONDS))
        self._push(time + 8, self.draw.choice(self.plan.public), sales)

    def _date_far_ahead(self, time, wallet):
        """Its rival expires so late that only nodes with fast clocks take it."""
        sale = self._sign(wallet, "trickster", SHOP)
        self._fund(sale)
        self._send(time, sale)
        rival = self._sign(wallet, "trickster", nonce=1, minutes=self.draw.randint(67, 71))
        self._push(time, self.draw.choice(self.plan.public), [rival])

    def _list_first(self, wallet):
        raw = self._sign(wallet, "listed")
        self._fund(raw)
        self.paid_late[id_of(raw)] = self.draw.choice(self.nodes), raw
        return id_of(raw)

    def _swamp(self, time, wallet):
        """Hides two rivals among 100,000 other nonces, half higher and half lower, which go to every public node.

        The chain has spent all but 1,000 of the lower ones: with more than the cap below it, no rival could be covered.
        """
        middle, key = 50_001, wallet.key.hex()
        self.funds[1][key], self.first_nonces[key] = 2**40, middle - 1000
        others = [self._sign(wallet, "swamper", size=SMALLEST, nonce=nonce)
                  for nonce in range(1, 2 * middle) if nonce != middle]
        needed, rest = others[middle - 1001 : middle - 1], others[: middle - 1001] + others[middle - 1 :]
        self.draw.shuffle(rest)
        for number, batch in enumerate(batches := [rest[i : i + 330] for i in range(0, len(rest), 330)]):
            self._push(self.seconds * number / len(batches), self.draw.choice(self.plan.public), batch)
        for node, payee in zip(self._apart(time, self.plan.public), (SHOP, OTHER_SHOP)):
            spends = needed + [self._sign(wallet, "swamper", payee, size=SMALLEST, nonce=middle)]
            for i in range(0, len(spends), 330):
                self._push(time, node, spends[i : i + 330])

    def _syndicate(self, time):
        """Within four seconds, each of 1,000 accounts spends all it has on higher nonces, and then on two rivals."""
        for number in range(1000):
            wallet, when = self._wallet(), time + number / 250
            rivals = [self._sign(wallet, "syndicate", payee, nonce=1) for payee in (SHOP, OTHER_SHOP)]
            self._fund(rivals[0])
            for node, raw in zip(self._apart(when, self.plan.public), rivals):
                higher = [self._sign(wallet, "syndicate", nonce=self.draw.randint(2, 50)) for _ in range(2)]
                self._push(when, node, [*higher, raw])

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
