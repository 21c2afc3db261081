"""Holds what services.py and wallets.py recorded against the blocks that the node had been given."""

import collections

from .judge import LAG, MOVES, NEVER, OPEN, Judge
from .services import PREFIX, WHOLE_BLOCK

UNPUBLISHED = 0.5  # Seconds for which a gateway keeps a new entry of its pool to itself.


class ServiceJudge(Judge):
    def __init__(self, r, node, counts):
        super().__init__(r, node, counts)
        self.listed = {id: read for read, _, id, _ in reversed(node.entries)}
        self.by_payer = collections.defaultdict(list)
        for tx in r.txs.values():
            self.by_payer[tx.payer].append(tx)
        self.drained = {key for key, blocks in r.chain.history.items() if not all(b.accounts[key][0] for b in blocks)}

    def answers(self, kind):
        asks = [ask for ask in self.node.asks[kind] if ask.status < 300]
        self.counts[f"asked: {kind}"] += len(asks)
        return asks

    def lives(self, tx, a, b):
        return tx.expiry * 60 > self.time(b) + max(self.clock_error(a), self.clock_error(b), 0) + 15

    def is_held(self, tx, a, b):
        """The pool has listed it, and no block ever left it unaffordable."""
        return self.listed.get(tx.id, NEVER) < a and tx.payer not in self.drained and self.lives(tx, a, b)

    def was_set_aside(self, tx):
        """At some moment since the pool listed it, if only halfway through a reorganisation."""
        views = self.held_views(self.listed[tx.id] - LAG, self.r.end)
        poor = tx.payer in self.drained or not all(self.r.chain.account(tx.payer, view.hashes)[0] for view in views)
        return poor or self.is_in_doubt(tx, self.listed[tx.id] - LAG, self.r.end)

    def is_in_doubt(self, tx, a, b):
        """A snapshot spent its nonce, and did not say on what. So it is set aside."""
        return any(len(self.r.chain.verdicts(tx, view)) > 1 for view in self.held_views(a, b))

    def is_open(self, tx, a, b):
        return self.lives(tx, a, b) and not any(self.r.chain.spend(tx, view)[0] for view in self.held_views(a, b))

    def account_at(self, key, view, height):
        """Halfway through a reorganisation, a node is at a lower block of its view."""
        blocks = reversed(self.r.chain.history[key])
        return next((b.accounts[key] for b in blocks if b.hash in view.hashes and b.height <= height), (0, 0))

    def began_again(self, a, b):
        """It started, or its clock may have been put back."""
        return any(a < at < b for at, _ in self.node.clocks) or self.clock_error(a - 1) > 0

    def refusals(self):
        for kind, asks in self.node.asks.items():
            for before, ask in zip([None, *asks], asks, strict=False):
                code = ask.answer.get("code")
                if code == "stale-cursor" and self.began_again(before.asked, ask.answered):
                    continue
                waited = code == "events-pending" and ask.answered - ask.asked > 2
                if code and not (waited or ask.status == 503 and self.struck(ask.asked, ask.answered)):
                    self.flag(f"{kind}-got-{code}", ask.asked, ask.answer)

    def payments(self):
        found = {id for ask in self.node.asks["lookup"] if ask.asked > self.r.end for id in ask.answer["found"]}
        for paid in self.r.paid:
            tx, times = self.r.txs[paid.id], (paid.asked, paid.answered)
            if paid.code is None and self.is_open(tx, self.r.end, self.node.read) and paid.id not in found:
                self.flag("acknowledged-and-not-found", paid.asked, paid)
            if paid.node != self.node.index:
                continue
            self.counts[f"{'gateway' if paid.gateway else 'own'} {paid.kind}: {paid.code or 202}"] += 1
            if paid.code is None:
                earlier = self.rivals[tx.payer, tx.nonce]
                if paid.kind in ("cheap", "third") and all(self.lives(other, *times) for other in earlier):
                    self.flag(f"took-a-{paid.kind}-spend", paid.asked, paid)
                if self.verdicts(tx, self.r.end, self.r.end) == {"confirmed"} and paid.id not in found:
                    if self.lives(tx, self.r.end, self.node.read):
                        self.flag("confirmed-and-lost-by-its-sender", paid.asked, paid)
            elif paid.code == "conflict":
                if paid.kind != "third" and self.is_open(tx, *times) and self.all_live(tx, *times):
                    self.flag(f"needless-conflict-for-a-{paid.kind}", paid.asked, paid)
            elif (paid.kind, paid.code) != ("cheap", "fee-too-low") and not self.refusal_is_true(tx, paid.code, *times):
                self.flag(f"needless-{paid.code}-for-a-{paid.kind}", paid.asked, paid)
        may_travel = {paid.id for paid in self.r.paid if paid.code in (None, "no-answer")}
        for id in ({paid.id for paid in self.r.paid} - may_travel) & self.listed.keys():
            self.flag("refused-and-in-the-pool", self.listed[id], id)

    def all_live(self, tx, a, b):
        return all(self.lives(other, a, b) for other in self.rivals[tx.payer, tx.nonce])

    def commands(self):
        """However often a command was killed, an order has one nonce, and a nonce at most two spends."""
        for payer in {command.payer for command in self.r.commands}:
            nonces = collections.defaultdict(set)
            for tx in self.by_payer[payer]:
                nonces[self.r.terms[tx.id].amount].add(tx.nonce)
                if len(self.rivals[payer, tx.nonce]) > 2:
                    self.flag("command-made-a-third-spend", self.r.end, tx.id)
            for amount in (amount for amount in nonces if amount > 1 and len(nonces[amount]) > 1):
                self.flag("command-paid-twice", self.r.end, (payer, amount))
        for command in self.r.commands:
            self.counts[f"wallet {command.verb}: {command.status}"] += self.node.index == 1
            if command.status == 0:
                tx = next((tx for tx in self.by_payer[command.payer] if f'"id":"{tx.id}"' in command.output), None)
                if not tx or tx.id not in self.listed and self.is_open(tx, self.r.end, self.node.read):
                    self.flag("command-reported-what-no-pool-has", command.end, command)
                elif command.verb == "cancel" and tx.id not in dict(self.r.chain.spends[tx.payer, tx.nonce]).values():
                    self.flag("command-cancelled-with-no-block", command.end, command)

    def could_confirm(self, txs, view, height):
        accounts = {}
        for tx in txs:
            balance, nonce = accounts.get(tx.payer) or self.account_at(tx.payer, view, height)
            if nonce != tx.nonce or balance < tx.cost:
                return False
            accounts[tx.payer] = balance - tx.cost, nonce + 1
        return True

    def best(self):
        for a, b, size, _, answer in self.answers("best"):
            txs, views = [self.r.txs[entry["id"]] for entry in answer["entries"]], self.held_views(a, b)
            heights = {view.steps[-1].top.height if view.steps else 0 for view in views}
            if len(set(views)) == 1 and answer["height"] not in heights:
                self.flag("best-has-a-wrong-height", a, answer["height"])
            if not any(self.could_confirm(txs, view, answer["height"]) for view in views):
                self.flag("best-is-no-block", a, answer["height"])
            for tx in txs:
                self.shown("best", tx.id, b)
            if sum(self.r.terms[tx.id].size for tx in txs) > size:
                self.flag("best-is-too-large", a, size)
            if size == WHOLE_BLOCK:
                self.whole_block(txs, views[-1], a, b)

    def whole_block(self, txs, view, a, b):
        """Nothing that could come next is left out, and none goes before a better one that was ready."""
        place, rates = {}, [self.r.terms[tx.id].fee // self.r.terms[tx.id].size for tx in txs]
        for i, tx in enumerate(txs):
            place[tx.payer, tx.nonce] = i
            if i and txs[i - 1].payer != tx.payer and rates[i - 1] < rates[i]:
                self.flag("best-is-out-of-order", a, tx.id)
        for tx in map(self.r.txs.get, self.node.lists[-1][2]):
            ready = (tx.payer, tx.nonce - 1) in place or self.r.chain.account(tx.payer, view.hashes)[1] == tx.nonce
            if ready and (tx.payer, tx.nonce) not in place and self.is_open(tx, a, b):
                self.flag("best-leaves-out", a, tx.id)

    def lookup(self):
        for a, b, ids, _, answer in self.answers("lookup"):
            found = set(answer["found"])
            if answer["missing"] + answer["found"] != sorted(ids, key=found.__contains__):
                self.flag("lookup-is-out-of-order", a)
            for id in ids:
                if id not in found and id in self.r.txs and self.is_held(self.r.txs[id], a, b):
                    self.flag("lookup-misses", a, id)
                if id in found:
                    self.shown("lookup", id, b)

    def shown(self, where, id, t):
        """What a node shows is in its pool, and not in a stem. Only a crash or a block hides that from the reader."""
        tx = self.r.txs[id]
        if self.listed.get(id, NEVER) > t + LAG and tx.payer not in self.drained and not self.struck(t - 1, t + LAG):
            if self.lives(tx, t, t + LAG):
                self.flag(f"{where}-shows-what-the-pool-lacks", t, id)
        if id in self.arrived and not self.may_hold(id, t - UNPUBLISHED * (where == "gateway")):
            self.flag(f"{where}-shows-it-too-soon", t, id)

    def accounts(self):
        for a, b, (key, gateway), _, answer in self.answers("account"):
            balance, nonce, pending, available = (
                int(answer[name]) for name in ("balance", "next_nonce", "pending_nonce", "available"))
            views = self.held_views(a, b)
            if (balance, nonce) not in {self.account_at(key, view, answer["height"]) for view in views}:
                if len(set(views)) == 1:
                    self.flag("wrong-account", a, answer)
            for tx in self.rivals[key, pending] if not gateway and key not in self.drained else ():
                known = min(self.acknowledged.get(tx.id, NEVER), self.listed.get(tx.id, NEVER))
                if known < a and self.is_open(tx, a, b) and balance:
                    self.flag("pending-nonce-is-taken", a, tx.id)
            txs = [tx for tx in self.by_payer[key] if tx.id in self.node.lists[-1][2] and tx.nonce >= nonce]
            if a > self.r.end and all(self.lives(tx, a, b) for tx in txs):
                costs = {tx.nonce: tx.cost for tx in sorted(txs, key=lambda tx: tx.cost)}
                free = min(set(range(nonce, nonce + len(costs) + 1)) - costs.keys())
                if (pending, available) != (free, balance - sum(costs.values())):
                    self.flag("wrong-pending-account", a, answer)
        for ask in self.answers("fees"):
            fees = [row["fee_per_byte"] for row in ask.answer["histogram"]]
            if ask.answer["suggested"] < ask.answer["min_fee"] or fees != sorted(set(fees), reverse=True):
                self.flag("wrong-fees", ask.asked, ask.answer)

    def published(self, entries, a, b):
        for entry in entries:
            tx = self.r.txs[entry["id"]]
            self.counts[f"published: {entry['state']}"] += 1
            self.shown("gateway", tx.id, b)
            if OPEN.get(entry["state"], entry["state"]) not in (allowed := self.verdicts(tx, a, b)):
                self.flag(f"gateway-says-{entry['state']}-where-{'-or-'.join(sorted(allowed))}", a, tx.id)

    def lists_of_the_gateway(self):
        for a, b, prefix, _, answer in self.answers("ids"):
            self.published(answer["ids"], a, b)
            if prefix in self.r.txs and self.is_held(self.r.txs[prefix], a - LAG, b) and not answer["ids"]:
                self.flag("gateway-does-not-list", a, prefix)
        read, set_aside = collections.Counter(), {id for _, _, id, why in self.node.changes if why == "set-aside"}
        for a, b, cursor, _, answer in self.answers("payments"):
            self.published(answer["entries"], a, b)
            read = read if cursor else collections.Counter()
            read.update([entry["id"] for entry in answer["entries"]] + ["gap"] * answer.get("gap", False))
        for id in self.listed if self.node.asks["payments"] else ():
            tx, times = self.r.txs[id], (self.r.end, self.node.read)
            if self.r.terms[id].payee[0] == PREFIX and self.lives(tx, *times):
                if not read[id] or read[id] > 1 and id not in set_aside and not self.was_set_aside(tx):
                    self.flag(f"payee-is-told-{read[id]}-times", self.listed[id], id)

    def watch(self):
        readings = collections.defaultdict(list)
        for ask in self.answers("from_height"):
            readings[ask.question].append(ask)
        whole = next([e for ask in asks for e in ask.answer["events"]] for (h, _), asks in readings.items() if h < 0)
        read = [(ask.answered, event) for ask in self.answers("watch") for event in ask.answer["events"]]
        if whole[:len(read)] != [event for _, event in read]:
            self.flag("watch-rewritten", self.r.end)
        states, keys = self.stream(whole), {key for ask in self.answers("keys") for key in ask.question}
        for id, tx in self.r.txs.items():
            allowed = self.may_say(tx, self.r.end, self.node.read) if self.r.terms[id].payee in keys else set()
            if id in states and states[id].replace("covered", "open") not in allowed:
                self.flag(f"watch-ends-{states[id]}-where-{'-or-'.join(sorted(allowed))}", self.r.end, id)
            if allowed and id not in states and id in self.listed:
                if self.lives(tx, self.r.end, self.node.read):
                    self.flag("watch-misses", self.listed[id], id)
        self.safe(whole)
        told = {event["id"]: time for time, event in read if event["type"] == "seen"}
        for (height, start), asks in readings.items():
            if height >= 0 and not asks[-1].answer["events"]:
                events = [event for ask in asks for event in ask.answer["events"]]
                self.from_height(height, events, told, start, asks[-1].answered)

    def safe(self, events):
        """This chain names no makers, so nothing is pledged."""
        for event in events:
            if event["type"] in ("safe", "pledged") and event["at_ms"] / 1000 > self.node.new_from:
                self.flag("safe-without-makers", event["at_ms"] / 1000, event)

    def from_height(self, height, events, told, a, b):
        gap = events[0] if events and events[0]["type"] == "gap" and "seq" not in events[0] else {}
        self.counts[f"from a height: {gap.get('reason', 'no gap')}"] += 1
        states = {}
        for event in (event for event in events if event["type"] in MOVES):
            if event["id"] not in states and event["type"] != "seen":
                self.flag("from-height-begins-in-the-middle", a, event)
            states[event["id"]] = OPEN.get(event["type"], event["type"]).replace("covered", "open")
        for id in (id for id, time in told.items() if time < a):
            tx = self.r.txs[id]
            blocks = [self.r.chain.spend(tx, view)[0] for view in self.held_views(a, b)]
            if id not in states and self.lives(tx, a, b) and all(not one or one.height > height for one in blocks):
                self.flag("from-height-misses", a, (height, id))
            if id in states and states[id] not in self.may_say(tx, a, b):
                self.flag(f"from-height-ends-{states[id]}", a, (height, id))

    def checks(self):
        return [*super().checks(), self.refusals, self.payments, self.commands, self.best, self.lookup, self.accounts,
                self.lists_of_the_gateway, self.watch]
