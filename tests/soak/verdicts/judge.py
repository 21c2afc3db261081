"""Holds each answer of a record against the blocks that its node had been given. An old version's are not judged."""

import bisect
import collections

NEVER = float("inf")
SETTLING = 8  # Seconds of blocks in which a node that started with a wrong clock learns the time.
LAG = 5  # Seconds for which a busy recorder may leave a change unread.
MOVES = {"seen": {None}, "covered": {"open"}, "uncovered": {"covered"},
         "confirmed": {"open", "covered", "expired", "unknown"}, "replaced": {"open", "covered", "expired", "unknown"},
         "expired": {"open", "covered", "unknown"}, "unknown": {"open", "covered", "expired"},
         "unsettled": {"confirmed", "replaced", "expired", "unknown"}}
OPEN = {"seen": "open", "relaying": "open", "uncovered": "open", "unsettled": "open"}


class Judge:
    """Of one node. Each violation is (kind, seconds into the run, detail)."""

    def __init__(self, r, node, counts):
        self.r, self.node, self.counts, self.bad = r, node, counts, []
        self.views = sorted(node.views, key=lambda view: view[2])
        self.ends = [view[2] for view in self.views]
        self.acknowledged, self.rivals = {}, collections.defaultdict(list)
        for tx in r.txs.values():
            self.rivals[tx.payer, tx.nonce].append(tx)
        self.dated = not any(error for _, error in node.clocks) and not r.sleeps  # Otherwise `at_ms` is of no use.
        self.arrived = {id: at * self.dated for _, _, id, at in node.entries}
        told = [post.answered for post in node.posts if post.asked > node.new_from and not post.behind]
        self.knows_the_time = min(told[SETTLING - 1:], default=NEVER)
        for n, _, answered, id, code in r.answers:
            if n == node.index and code is None:
                self.acknowledged.setdefault(id, answered)

    def flag(self, kind, time, detail=""):
        self.bad.append((kind, round(time - self.r.origin, 2), detail))

    def held_views(self, a, b):
        """Those that it may have had at some moment between two times."""
        views = []
        for view, start, _ in self.views[bisect.bisect_left(self.ends, a):]:
            if start <= b:
                views.append(view)
            elif start > b + 30:
                break
        return views

    def verdicts(self, tx, a, b):
        return set().union(*(self.r.chain.verdicts(tx, view) for view in self.held_views(a, b)))

    def struck(self, a, b, node=None, but=("cut", "split", "step")):
        return any(f.start <= b and a <= f.end and f.kind not in but for f in (node or self.node).faults)

    def time(self, t):
        return t + sum(seconds for at, seconds in self.r.sleeps if at < t)

    def clock_error(self, t):
        """How wrong its clock is, until its first blocks have told it the time. No restart or step undoes that."""
        return self.node.clocks[bisect.bisect(self.node.clocks, (t,)) - 1][1] if t < self.knows_the_time else 0

    def may_doubt_the_time(self, t):
        """Until its first blocks, and under a fast clock until the first since its start."""
        if t < self.knows_the_time:
            return self.clock_error(t) or self.r.plan.upgrades
        start = max(at for at, _ in self.node.starts if at <= t)
        is_fast = self.node.clocks[bisect.bisect(self.node.clocks, (t,)) - 1][1] > 0
        return is_fast and not any(start < p.asked and p.answered < t - 2 and not p.behind for p in self.node.posts)

    def may_say(self, tx, a, b):
        """The verdicts, with `expired` or `unknown` where an open payment may or must be so."""
        verdicts, views = self.verdicts(tx, a, b), self.held_views(a, b)
        if "open" in verdicts and tx.expiry * 60 <= self.time(b) + 5:
            for view in views:
                verdicts.add("expired" if view.steps and not self.r.chain.spend(tx, view)[0] else "unknown")
            if all(view.steps and tx.expiry * 60 <= view.steps[-1].top.time for view in views):  # No clock has a say.
                verdicts.remove("open")
        return verdicts

    def lookups(self):
        known = dict(self.acknowledged)  # It may not forget these: own payments, and sales that it has shown.
        for read, _, event in self.node.events:
            if event["type"] == "seen":
                known[event["id"]] = min(read, known.get(event["id"], NEVER))
        listed = {id: read for read, _, id, _ in reversed(self.node.entries)}
        for asked, answered, id, state, height, covered in self.node.lookups:
            if asked < self.node.new_from:
                continue
            tx = self.r.txs[id]
            allowed, expired = self.may_say(tx, asked, answered), tx.expiry * 60 < self.time(answered) + 5
            self.counts[f"by id: {state}"] += 1
            if (expired or self.clock_error(asked) > 0) and id not in known:
                allowed |= {"expired", "not-found"}
            if self.clock_error(asked) > 3600 and self.was_confirmed_before_a_reset(tx, asked):
                allowed.add("unknown")  # By that clock, the confirmation is too old to be taken back.
            if state in ("not-found", "queue-full"):
                if state not in allowed and min(known.get(id, NEVER), listed.get(id, NEVER)) < asked:
                    self.flag(f"{state}-of-a-known-payment", asked, id)
            elif OPEN.get(state, state) not in allowed:
                self.flag(f"{state}-where-{'-or-'.join(sorted(allowed))}", asked, id)
            if covered and all(self.r.chain.spend(tx, view)[0] for view in self.held_views(asked, answered)):
                self.flag("covered-with-a-spent-nonce", asked, id)
            if height and height not in [self.confirming_height(tx, view) for view in self.held_views(asked, answered)]:
                self.flag("wrong-height", asked, id)

    def was_confirmed_before_a_reset(self, tx, t):
        return any(f.kind == "reset" and f.start < t and "confirmed" in self.verdicts(tx, f.start, f.start)
                   for f in self.node.faults)

    def confirming_height(self, tx, view):
        block, winner = self.r.chain.spend(tx, view)
        return winner == tx.id and block.height

    def witnesses(self):
        """`seen` needs another pool. One that has stopped since may have lost the entry before it was read."""
        others, held = [other for other in self.r.nodes if other is not self.node], {}
        right = not self.r.sleeps and not self.r.plan.wrong_clocks  # Otherwise `at_ms` is of no use.
        harmless = ("cut", "split", "pause", "term", "reset") if right else ("cut", "split")
        for other in others:
            for read, _, id, at in other.entries:
                held[id] = min(held.get(id, NEVER), at if right else read - 2)
        first = {id: (n, asked) for n, asked, _, id, _ in sorted(self.r.answers, key=lambda a: -a[1])}
        here = {id: at if right else read - 2 for read, _, id, at in self.node.entries}
        for asked, answered, id, state, *_ in self.node.lookups:
            if state == "seen" and asked > self.node.new_from and held.get(id, NEVER) > answered + 0.05:
                n, sent = first[id]
                if n != self.node.index and here.get(id, NEVER) < answered < self.acknowledged.get(id, NEVER):
                    continue  # Another node's stem ended here.
                alone = n == self.node.index and any(f.kind == "cut" and f.start < sent and answered < f.end
                                                     for f in self.node.faults)
                if alone or not any(self.struck(sent, answered + 2, other, harmless) for other in others):
                    self.flag("seen-with-no-witness", asked, id)

    def may_be_behind(self, a, b):
        """Whether its ledger may count as old at some moment between two times, and whether it may count as new."""
        start = max(start for start, _ in self.node.starts if start < b)
        posts = [post for post in self.node.posts if post.asked < b and (post.status or post.asked > start)]
        posts = [post for post in posts if post.answered > start]
        last = max((i for i, post in enumerate(posts) if post.answered < a and post.status == 200), default=None)
        is_told_of_more = any(post.is_refused_or_streamed and post.answered >= a for post in posts)
        return {post.behind for post in posts[last:]} | ({True} if last is None or is_told_of_more else set())

    def may_hold(self, id, t):
        """Its pool had the payment by then, or the node soon stopped and may have lost the entry unread."""
        return self.arrived.get(id, NEVER) <= t or self.struck(t, t + 1, but=("cut", "split", "step", "pause"))

    def may_be_reorganising(self, a, b):
        """It has dropped a block, and has not since been given the whole of the new branch."""
        whole = max((p.answered for p in self.node.posts if p.answered < a and p.status == 200 and not p.behind),
                    default=0)
        views = self.held_views(whole + 0.001, b)
        return any(view.hashes - views[-1].hashes for view in views)

    def expired_only_by_the_clock(self, tx, a, b):
        return tx.expiry * 60 <= self.time(b) and "open" in self.may_say(tx, a, b)

    def refusal_is_true(self, tx, code, a, b):
        views, chain = self.held_views(a, b), self.r.chain
        poor = any(chain.account(tx.payer, view.hashes)[0] < tx.cost for view in views)
        if code == "ledger-behind" and self.may_doubt_the_time(a):
            return True
        if code == "ledger-behind" and any(self.expired_only_by_the_clock(other, a, b)
                                           for other in self.rivals[tx.payer, tx.nonce]):
            return True
        if code in ("unfunded", "ledger-behind"):
            return poor and (code == "ledger-behind") in self.may_be_behind(a, b)
        if code == "conflict":  # Only against the pool or the chain, and never against a stem.
            spends = [(view, *chain.spend(tx, view)) for view in views]
            return any(self.may_hold(other.id, b) for other in self.rivals[tx.payer, tx.nonce] if other != tx) or any(
                winner != tx.id or block.height not in view.listed for view, block, winner in spends if block)
        if code == "bad-expiry":
            return tx.expiry * 60 < self.time(b) + 305
        if code == "queue-full":  # It is stopping, or halfway through a reorganisation, or its clock has just stepped.
            stepped = self.clock_error(a) and any(f.kind == "step" and a - 10 < f.start < b for f in self.node.faults)
            return stepped or self.struck(a, b) or self.may_be_reorganising(a, b)
        return code == "no-answer" and self.struck(a, b)

    def submissions(self):
        for n, asked, answered, id, code in self.r.answers:
            if n != self.node.index or asked < self.node.new_from:
                continue
            repeat = self.acknowledged.get(id, NEVER) < asked
            self.counts[f"{'repeats' if repeat else 'submissions'}: {code or 202}"] += 1
            if code is None:
                if self.r.txs[id].payer not in self.r.chain.history or not self.r.chain.history[self.r.txs[id].payer]:
                    self.flag("acknowledged-with-no-funds", asked, id)
            elif repeat and not (code in ("no-answer", "queue-full") and self.struck(asked, answered)):
                self.flag(f"repeat-got-{code}", asked, id)
            elif not self.refusal_is_true(self.r.txs[id], code, asked, answered):
                self.flag(f"needless-{code}", asked, id)

    def is_steady(self, tx, a, b):
        """No block has touched its payer, even for a moment. A change that is soon undone need not show."""
        return len({self.r.chain.account(tx.payer, view.hashes) for view in self.held_views(a - 1, b)}) == 1

    def copy(self):
        """The copy agrees with /v1/pool on each payment that did not change around the time of a listing."""
        changes, copy, done = self.node.changes, set(), 0
        times = [change[0] for change in changes]
        for time, kind, id, reason in changes:
            self.counts[f"changes: {reason or kind}"] += 1
            if reason in ("confirmed", "replaced") and not self.struck(time - 3, time):
                if reason not in self.verdicts(self.r.txs[id], time - 3, time):
                    self.flag(f"removed-as-{reason}", time, id)
        for asked, answered, ids in self.node.lists:
            if not self.node.new_from < asked < self.r.end - LAG or self.struck(asked - 2, answered + LAG):
                continue
            for _, kind, id, _ in changes[done:(done := bisect.bisect(times, asked))]:
                if kind == "reset":
                    copy.clear()
                elif id:
                    copy.discard(id) if kind == "removed" else copy.add(id)
            around = changes[bisect.bisect(times, asked - 1):bisect.bisect(times, answered + LAG)]
            moving = {id for _, _, id, _ in around}
            self.counts["copies compared"] += 1
            for id in (copy ^ ids) - moving:
                if self.is_steady(self.r.txs[id], asked, answered + LAG * (id not in copy)):
                    self.flag("copy-has-too-much" if id in copy else "copy-lacks", asked, id)
            for id in ids:
                if "open" not in self.may_say(self.r.txs[id], asked, answered):
                    self.flag("pool-lists-a-settled-payment", asked, id)

    def stream(self, events):
        """Returns each payment's last state."""
        states, dated = {}, self.dated
        for seq, event in enumerate(events, 1):
            kind, id, at = event["type"], event.get("id"), event["at_ms"] / 1000 if dated else self.r.end
            self.counts["events"] += 1
            if event["seq"] != seq:
                self.flag("hole-in-a-stream", at, event)
            if kind not in MOVES:
                continue
            if at > self.node.new_from:
                if states.get(id) not in MOVES[kind]:
                    self.flag(f"{kind}-after-{states.get(id)}", at, id)
                since = min([at] + [f.start for f in self.node.faults if f.start < at < f.end + 2]) if dated else 0
                if kind in ("confirmed", "replaced") and kind not in self.verdicts(self.r.txs[id], since - 2, at + .01):
                    self.flag(f"false-event-{kind}", at, id)
            states[id] = OPEN.get(kind, kind)
        return states

    def shops(self):
        """Every event that was read is still there under its cursor, and each stream ends on the truth."""
        end, states, read = self.r.end, {}, collections.defaultdict(list)
        for _, key, event in self.node.events:
            read[key].append(event)
        for key, events in self.node.streams.items():
            self.counts["cursors kept"] += len(read[key])
            if events[:len(read[key])] != read[key]:
                self.flag("stream-rewritten", end, next(x for x in zip(read[key], events + [None]) if x[0] != x[1]))
            states |= self.stream(events)
        for id, tx in self.r.txs.items():
            allowed = self.may_say(tx, end, self.node.read) if tx.payee else ()
            if id in states and states[id].replace("covered", "open") not in allowed:
                self.flag(f"stream-ends-{states[id]}-where-{'-or-'.join(sorted(allowed))}", end, id)
            if allowed == {"confirmed"} and id not in states:
                self.flag("sale-not-shown", end, id)

    def gaps(self):
        gaps = [[e for e in events if e["type"] == "gap"] for events in self.node.streams.values()]
        told = [{(e["reason"], e.get("height")) for e in one} for one in gaps]
        if any(one != told[0] for one in told):
            self.flag("keys-got-different-gaps", self.r.end)
        self.counts.update(f"gaps: {gap['reason']}" for gap in gaps[0])
        reset = max((f.end for f in self.node.faults if f.kind == "reset"), default=0)  # It took the earlier events.
        steps = {step for view, start, _ in self.views if start >= reset for step in view.steps}
        partial = {step.since + 1 for step in steps if step.since > step.base}
        skipped = {height for reason, height in told[0] if reason == "skipped-blocks"}
        self.counts["snapshots"] += sum(step.snapshot for step in steps)
        for height in partial - skipped - self.cut_short(partial):
            self.flag("no-gap-for-an-incomplete-snapshot", self.r.end, height)
        for height in skipped - partial:
            self.flag("needless-skipped-blocks", self.r.end, height)
        if self.node.was_reset != any(reason == "ledger-reset" for reason, _ in told[0]):
            self.flag("no-gap-for-a-reset" if self.node.was_reset else "needless-ledger-reset", self.r.end)
        for gap in gaps[0]:
            if gap["reason"] == "missed-payments" and gap["at_ms"] / 1000 > self.node.new_from:
                self.flag("gap-for-what-a-block-brought", gap["at_ms"] / 1000, gap)

    def cut_short(self, heights):
        """Those snapshots that never got their answer."""
        return heights - {post.since + 1 for post in self.node.posts if post.status == 200 and not post.behind}

    def ending(self):
        """Each open payment that any node acknowledged is in this pool, and none was delivered twice."""
        asked, answered, ids = self.node.lists[-1]
        for id in {id for *_, id, code in self.r.answers if code is None} - ids:
            tx = self.r.txs[id]
            unspent = not any(self.r.chain.spend(tx, view)[0] for view in self.held_views(asked, answered))
            if unspent and self.may_say(tx, asked, answered) == {"open"}:
                self.flag("acknowledged-and-not-in-the-pool", asked, id)
        for id, count in collections.Counter(id for _, _, id, _ in self.node.entries).items():
            if count > 1:
                self.flag("delivered-twice", self.r.end, id)
        if not self.node.status["watching"]:
            self.flag("not-watching-at-the-end", self.r.end, self.node.status)
        for time, path, code in self.node.refusals:
            if code != "events-pending" and time > self.node.new_from and not self.struck(time, time):
                self.flag(f"reader-got-{code}", time, path)
        for post in self.node.posts:
            if post.status not in (200, None) and not (post.status == 503 and self.struck(post.asked, post.answered)):
                self.flag("block-refused", post.asked, post.text)

    def checks(self):
        return self.lookups, self.witnesses, self.submissions, self.copy, self.gaps, self.shops, self.ending

    def all(self):
        self.counts.update(f"faults: {f.kind}" for f in self.node.faults)
        for time in self.node.died:
            self.flag("died", time, self.node.log[-300:])
        if self.node.streams and self.node.new_from < NEVER:
            for check in self.checks():
                check()
        return self.bad
