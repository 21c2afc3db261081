"""Holds a record against tests/promises/LIST.md. Each violation is (promise, kind, node, seconds into the run, detail).

With under 100 nodes, 99% is all of them. A delivery counts from its `at_ms`, corrected for that node's clock.
"""
import bisect, collections, copy

NEVER = float("inf")
LEAP = 7200  # How far the fault fast-clock puts a clock ahead. No run is as long.
MOVES = {"seen": {None: "open"}, "covered": {"open": "covered"}, "uncovered": {"covered": "open"},
         "conflict": {s: s for s in ("open", "covered", "confirmed", "replaced", "expired")},
         "confirmed": dict.fromkeys(["open", "covered", "expired"], "confirmed"), "replaced": dict.fromkeys(["open", "covered", "expired"], "replaced"),
         "expired": dict.fromkeys(["open", "covered"], "expired"), "unsettled": dict.fromkeys(["confirmed", "replaced", "expired"], "open")}


class Judge:
    def __init__(self, r):
        self.r, self.bad, self.counts = r, [], collections.Counter()
        self.nodes = range(r.plan.public + r.plan.home)
        self.cuts = [f for f in r.faults if f.kind.startswith("cut")]
        self.stops = [[f for f in r.faults if not f.kind.startswith("cut") and f.kind != "disk-low" and n in f.nodes] for n in self.nodes]
        self.losses = [sorted(f.start for f in self.stops[n] if f.kind in ("wipe", "restore")) for n in self.nodes]
        self.clock = [r.plan.clocks.get(n, 0) for n in self.nodes]
        self.peer_lists = [[(t, peers) for i, t, peers in r.peers if i == n] for n in self.nodes]
        self.got = collections.defaultdict(dict)  # (node, life): id: time
        self.acks = {}  # Id: (time, node) of its first acknowledgement.
        self.owned = collections.defaultdict(set)  # (node, life): the ids that it acknowledged
        self.rivals_of = r.rivals.get

    def flag(self, promise, kind, node, time, detail=""):
        if promise not in ("R4", "R6", "S8") or node not in self.r.plan.too_slow:
            self.bad.append((promise, kind, node, round(time - self.r.origin, 1), detail))

    def true_time(self, n, stamp):
        """When the node's clock showed this time."""
        t = stamp - self.clock[n]
        return t - LEAP if self.suffers(n, ["fast-clock"], t - LEAP, t - LEAP) else t

    def life(self, n, t):
        return bisect.bisect(self.losses[n], t)

    def last_reset(self, n, t):
        return max((f.start for f in self.stops[n] if f.kind == "reset" and f.start < t), default=0)

    def down(self, n, a, b):
        return any(f.start < b and f.end > a for f in self.stops[n])

    def suffers(self, n, kinds, a, b):
        return any(f.kind in kinds and n in f.nodes and f.start < b and f.end > a for f in self.r.faults)

    def drained(self, id, a, b):
        """Whether some node may hold that the payer has no money."""
        return any(s < b and e + self.r.plan.block_lag + 1 > a for s, e in self.r.drained.get(self.r.txs[id].payer, ()))

    def apart(self, n, m, a, b):
        return any(f.start < b and f.end > a and (n in f.nodes) != (m in f.nodes) for f in self.cuts)

    def joined(self, n, m, a, b):
        """Both run, on one side that has a public node."""
        return not (self.down(n, a, b) or self.down(m, a, b) or self.apart(n, m, a, b)) and any(
            not self.down(p, a, b) and not self.apart(n, p, a, b) for p in range(self.r.plan.public))

    def when(self, n, id, t):
        """When the disk that the node has at time t got the payment."""
        return self.got[n, self.life(n, t)].get(id, NEVER)

    def peers(self, n, t):
        return self.peer_lists[n][max(0, bisect.bisect(self.peer_lists[n], (t,)) - 1)][1]

    def valid_at(self, n, tx, a, b):
        return tx.expiry * 60 > b + self.clock[n] + 10 and tx.expiry - (a + self.clock[n]) // 60 <= 70

    def open(self, id, a, b):
        return not any(s < b and e > a for i in (id, self.rivals_of(id)) for s, e in self.r.settled.get(i, ())) and not self.drained(id, a, b)

    def window(self, n, m, after):
        """The start of the first 30 s through which both are joined, and no cut begins."""
        for start in sorted({after} | {f.end for f in self.r.faults if f.end > after}):
            if self.joined(n, m, start, start + 30) and not any(start - 10 < f.start < start + 30 and f.end > start for f in self.cuts):
                return start
        return NEVER

    def streams(self):
        meaning = collections.defaultdict(dict)
        for n, life, read, entries in self.r.entries:
            seqs, got = meaning[n, life], self.got[n, life]
            for seq, id, at in entries:
                if seq in seqs:
                    if seqs[seq] != id:
                        self.flag("A8", "seq-rewritten", n, read, seq)
                    continue
                if id in got:
                    self.flag("R15", "delivered-twice", n, read, id)
                if id not in self.r.txs:
                    self.flag("R13", "never-sent", n, read, id)
                seqs[seq], got[id] = id, self.true_time(n, at)
            self.counts["deliveries"] += len(entries)
        for n, final in enumerate(self.r.final):
            for id, (seq, _) in final["pool"].items() if final else ():
                if meaning[n, final["life"]].get(seq) != id and self.got[n, final["life"]].get(id, 0 if seq < max(meaning[n, final["life"]], default=0) else NEVER) < self.r.end:
                    self.flag("A8", "seq-rewritten-or-skipped", n, self.r.end, seq)

    def excuses(self, n, code, asked, answered):
        """A subclass may know of more refusals that the promises allow."""
        return False

    def answers(self):
        r, limit = self.r, (self.r.plan.pool_mb or 512) << 19
        half_full = [t for _, _, t, _, _, _, size in r.status if size > 0.9 * limit]
        for n, life, asked, answered, ids, codes in sorted(r.answers, key=lambda a: a[3]):
            stopped = self.down(n, asked - 0.05, answered + 0.05)
            stalled = sum(min(b, answered) - max(a, asked) for a, b in r.stalls if a < answered and b > asked) if answered - asked > 1 else 0
            if (not stopped or self.suffers(n, ["disk-stalls"], asked, answered)) and (answered - asked - stalled > 1 or "no-answer" in codes):
                self.flag("R17", "unanswered", n, asked, f"{answered - asked:.2f} s for {len(ids)}")
            for id, code in zip(ids, codes):
                self.counts[code or "acknowledged"] += 1
                if code is None:
                    self.acks.setdefault(id, (answered, n))
                    self.owned[n, life].add(id)
                elif code in ("unfunded", "ledger-behind") and self.drained(id, max([f.start for f in self.stops[n] if asked - 3 < f.end and f.start < asked] or [asked]) - r.plan.block_lag, answered):
                    if id in self.owned[n, life]:
                        self.flag("A1", "repeat-refused", n, asked, id)
                elif code == "pool-full" and self.suffers(n, ["disk-low", "disk-full"], asked - 2, answered):
                    pass
                elif code == "queue-full" and self.suffers(n, ["disk-stalls"], asked - 1, answered):
                    pass
                elif code == "pool-full" and half_full and half_full[0] - 2 < asked < half_full[-1] + 10:
                    pass
                elif code == "conflict" and id in r.rivals or code == "bad-expiry" and not 5 < r.txs[id].expiry - (answered + self.clock[n]) // 60 < 60:
                    pass
                elif code == "ledger-behind" and not any(p[:2] == [n, life] and p[5] == 200 and not p[6] and self.last_reset(n, asked) < p[4] < asked for p in r.posts):
                    pass  # An empty ledger has been told of no account yet.
                elif code != "no-answer" and not stopped and not self.excuses(n, code, asked, answered):
                    self.flag("R19", f"refused-{code}", n, asked)

    def signals(self):
        """A node that is told to stop answers what it has taken. A payment that spread before any retry was taken."""
        asks = collections.defaultdict(list)
        for _, _, asked, _, ids, _ in self.r.answers:
            for id in ids:
                asks[id].append(asked)
        for n, _, asked, answered, ids, codes in self.r.answers:
            if "no-answer" in codes and self.suffers(n, ["term"], answered, answered):
                self.counts["requests cut by SIGTERM"] += 1
                for id in ids:
                    if min(self.when(m, id, asked) for m in self.nodes) < min((t for t in asks[id] if t != asked), default=NEVER):
                        self.flag("O2", "taken-but-unanswered", n, asked, f"a request of {len(ids)}")
                        break

    def deadlines(self):
        r, slowest = self.r, 0
        for id, (acked, s) in self.acks.items():
            tx = r.txs[id]
            for n in self.nodes:
                if not self.losses[n] and (took := self.got[n, 0].get(id, NEVER) - acked) <= 10 and took <= slowest:
                    continue
                took = self.when(n, id, acked) - acked
                if self.joined(n, s, acked, acked + 10) and not any(abs(f.start - acked) < 10 for f in self.cuts) and self.open(id, acked, acked + 10) and self.valid_at(n, tx, acked, acked + 10):
                    slowest = max(slowest, min(took, 10))
                    if took > 10:
                        self.flag("R4", "late", n, acked, f"{took:.1f} s from node {s}")
                dropped = [e for i in (id, self.rivals_of(id)) for _, e in r.settled.get(i, ()) if e < NEVER]
                refunds = [e + r.plan.block_lag + 1 for _, e in r.drained.get(tx.payer, ()) if e > acked]
                for after in [acked] + [t for t in self.losses[n] if t > acked] + dropped[-1:] + refunds[-1:]:
                    if self.when(n, id, after + 0.01) <= after + 30:
                        continue
                    source = s
                    if self.life(s, r.end) != self.life(s, acked):  # Its sender lost its disk, so it counts only if it had got out.
                        source = next((m for m in self.nodes if not self.losses[m] and self.got[m, 0].get(id, NEVER) < after), None)
                    start = NEVER if source is None else self.window(n, source, after)
                    if start + 30 < r.end and self.open(id, start, start + 30) and self.valid_at(n, tx, start, start + 30):
                        took = self.when(n, id, start + 1) - start
                        self.counts["slowest catch-up"] = max(self.counts["slowest catch-up"], round(took, 1))
                        if took > 30:
                            self.flag("R6", "not-in-30-s", n, start, f"{took:.1f} s from node {s}")
        self.counts["slowest fresh"] = round(slowest, 1)

    def truth(self, tx, t):
        if not self.open(tx.id, self.r.end, NEVER):
            return "confirmed" if any(e == NEVER for _, e in self.r.settled.get(tx.id, ())) else "replaced"
        return "expired" if tx.expiry * 60 <= t else "open"

    def ending(self):
        r = self.r
        for n, code in r.died:
            self.flag("R29", "died", n, r.end, code)
        for n, log in r.logs.items():
            for line in (line for line in log.splitlines() if "it broke the protocol" in line):
                self.flag("R30", "honest-peer-blamed", n, r.end, line)
        for n, _, _, asked, _, status, _ in r.posts:
            if status not in (200, 503, None):
                self.flag("C2", "block-refused", n, asked, status)
        for n, final in enumerate(r.final):
            if not final:
                continue
            if not (final["status"]["ready"] and final["status"]["watching"]):
                self.flag("A13", "not-watching-at-the-end", n, r.end, {k: final["status"][k] for k in ("ready", "watching", "behind", "pool")})
            for id in self.owned[n, final["life"]] - final["pool"].keys():
                if r.txs[id].expiry * 60 > final["read"] + self.clock[n] and self.truth(r.txs[id], 0) == "open":
                    self.flag("S23" if self.drained(id, 0, r.end) else "B1", "acknowledged-and-gone", n, r.end, id)
            for id in (id for id, at in self.got[n, final["life"]].items() if at < r.end - 0.5):
                tx = r.txs.get(id)
                if tx and tx.expiry * 60 > final["read"] + self.clock[n]:
                    state = final["pool"].get(id, (0, "gone"))[1]
                    if {"seen": "open", "relaying": "open"}.get(state, state) != self.truth(tx, 0):
                        self.flag("R16" if state == "gone" else "A5", "wrong-state", n, r.end, f"{state}, chain {self.truth(tx, 0)}")

    def readiness(self):
        """A node that says `watching` is at most 5 s behind most of its outbound peers, and one that says `ready` has caught up."""
        for n in self.nodes:
            lags = []  # (when most outbound peers had it, when this node did, its life)
            for life in range(len(self.losses[n]) + 1):
                mine = self.got[n, life]
                for id, (acked, _) in self.acks.items():
                    if (at := mine.get(id, NEVER)) - acked > 5:
                        lags.append((acked, at, life, id))
            lags.sort()
            for i, life, asked, answered, ready, watching, _ in self.r.status:
                if i != n or not ready or asked < self.r.origin or self.down(n, asked, answered):
                    continue
                self.counts["ready answers"] += 1
                back = max((f.end for f in self.stops[n] if f.end <= asked and f.end - f.start > 3), default=0)
                horizon = asked - 5.5 if watching else max(asked - 11, back - 1)
                if not (peers := self.peers(n, asked)) or set(peers) != set(self.peers(n, asked + 1)):
                    continue
                if self.life(n, asked) != life:
                    continue
                lags = [x for x in lags if x[2] > life or x[2] == life and x[1] > answered]
                for acked, at, l, id in lags[:400]:
                    if l == life and acked < horizon and self.open(id, 0, answered) and self.valid_at(n, self.r.txs[id], horizon - 60, answered):
                        times = sorted(self.when(p, id, asked) for p in peers)
                        if (most := times[len(peers) // 2]) < horizon:
                            self.flag(*(("S4", "watching-behind") if watching else ("A10", "ready-behind")), n, asked,
                                      f"lacks what most of its {len(peers)} peers have had for {asked - most:.1f} s")
                            break

    def shipping(self):
        for n, asked, id, covered, for_ms in self.r.tills:
            self.counts["double spends asked about"] += 1
            rival, then = self.r.rivals[id], asked - 10
            side = [m for m in self.nodes if not self.apart(n, m, then - 30, asked)]
            if for_ms >= 10000 and abs(self.clock[n]) <= 60 and 2 * sum(self.when(m, rival, then) < then for m in side) > len(side):
                self.flag("S12", "unpaid-sale", n, asked, f"covered_for_ms {for_ms}")
            if covered and self.when(n, rival, asked) < asked - 0.5:
                self.flag("S3", "covered-beside-rival", n, asked, id)

    def cover(self):
        """Once all is quiet, an honest sale is covered just if its whole run is in the pool. With no makers, no count runs."""
        r = self.r
        for n, final in enumerate(r.final):
            if not final or not r.plan.chain:
                continue
            spends = {(r.txs[id].payer, r.txs[id].nonce): r.txs[id] for id, (_, state) in final["pool"].items() if state in ("seen", "relaying")}
            words = {e["id"]: e["type"] for e in final["events"] if e["type"] in MOVES and e["type"] != "conflict"}
            for tx in (tx for tx in spends.values() if tx.payee == r.shop and tx.id not in r.rivals):
                run = [spends.get((tx.payer, nonce)) for nonce in range(r.accounts[tx.payer][1], tx.nonce + 1)]
                if all(run) and not all(4 < spend.expiry - (r.end + self.clock[n]) / 60 < 63 for spend in run):
                    continue
                self.counts["covers compared"] += 1
                if (words.get(tx.id) == "covered") != all(run):
                    self.flag("S19", "wrong-cover", n, r.end, f"{tx.id}: the stream says {words.get(tx.id)}")
                if quote := final["quotes"].get(tx.id):
                    if quote["covered"] != all(run):
                        self.flag("S1", "wrong-cover", n, r.end, f"{tx.id}: covered is {quote['covered']}")
                    elif quote["covered_for_ms"]:
                        self.flag("S6", "count-without-makers", n, r.end, f"{tx.id}: {quote['covered_for_ms']} ms")

    def shops(self):
        r = self.r
        for n, final in enumerate(r.final):
            read, cursors, last = [(life, t, e) for i, life, t, e in r.events if i == n], {}, None
            for (life, t, e), before in zip(read, [None] + read):
                self.counts["events"] += 1
                if before and before[0] != life and e.get("reason") != "unknown-cursor":
                    self.flag("S15", "no-gap-after-lost-disk", n, t, f"{before[2].get('cursor')} was followed by {e['cursor']}")
                if "seq" in e and last is not None and e["seq"] != last + 1:
                    self.flag("S13", "hole-or-repeat", n, t, e["seq"])
                last = e.get("seq")
                if "seq" in e and life == (final or {}).get("life_of_events"):
                    cursors[e["cursor"]] = e["type"], e.get("id")
            if not final:
                continue
            states, seen, gaps, posted = {}, {}, {}, {}
            for i, _, block, asked, _, _, _ in r.posts:
                if i == n:
                    posted.setdefault(block, asked)
            for e in final["events"]:
                at, id = self.true_time(n, e.get("at_ms", 0) / 1000), e.get("id")
                if cursors.get(e["cursor"], (e["type"], id)) != (e["type"], id):
                    self.flag("S14", "event-rewritten", n, at, e["cursor"])
                if e["type"] in MOVES:
                    if states.get(id) not in MOVES[e["type"]]:
                        self.flag("S17", "impossible-event", n, at, f"{e['type']} after {states.get(id)}")
                    states[id] = MOVES[e["type"]].get(states.get(id), states.get(id))
                    seen.setdefault(id, at)
                if e["type"] == "confirmed" and not (posted.get(e.get("hash"), NEVER) <= at + 0.01 and r.blocks[e["hash"]][0] == e["height"] and id in r.blocks[e["hash"]][1]):
                    self.flag("S20", "false-confirmed", n, at, f"{id} at {e.get('height')}")
                if e["type"] == "expired" and r.txs[id].expiry * 60 > e["at_ms"] / 1000 + 0.01:
                    self.flag("S21", "expired-early", n, at, id)
                if e["type"] == "gap":
                    gaps |= dict.fromkeys(e.get("ids", ()), at) | ({None: at} if e.get("count", 0) > len(e.get("ids", ())) else {})
                self.counts["expired events"] += e["type"] == "expired"
            for id, at in gaps.items():
                self.counts["ids in gaps"] += 1
                if id and self.valid_at(n, r.txs[id], at - 60, at):
                    holders = [m for m in self.peers(n, at) if self.when(m, id, at) < at - 3 and self.joined(n, m, at - 5, at) and self.valid_at(m, r.txs[id], at, at)]
                    if holders:
                        self.flag("S10", "false-gap", n, at, f"peers {holders} hold it")
            since = max(self.losses[n], default=0)
            if self.last_reset(n, r.end) > since and not any(e.get("reason") == "ledger-reset" for e in final["events"]):
                self.flag("S16", "no-gap-after-reset", n, r.end)
            for id, tx in r.txs.items():
                if tx.payee != r.shop:
                    continue
                truth, state = self.truth(tx, r.end + self.clock[n]), states.get(id)
                if state and state.replace("covered", "open") not in (truth, self.truth(tx, final["read"] + self.clock[n])) and {state, truth} != {"replaced", "expired"}:
                    self.flag("S11", "stream-differs-from-chain", n, r.end, f"{state}, chain {truth}")
                if state == "covered" and self.rivals_of(id) in self.acks and self.rivals_of(id) in final["pool"]:
                    self.flag("S7", "silent-rival", n, r.end, id)
                if truth != "confirmed":
                    continue
                self.counts["sales"] += 1
                confirmed = max(r.settled[id][-1][0], since)
                if seen.get(id, NEVER) > confirmed + 30:
                    holders = [m for m in range(r.plan.public) if m != n and self.when(m, id, r.end) < confirmed]
                    start = min((self.window(n, m, confirmed) for m in holders), default=NEVER)
                    if start + 30 < r.end and self.valid_at(n, tx, start, start + 30) and self.valid_at(holders[0], tx, start, start + 30):
                        if seen.get(id, NEVER) > start + 30:
                            self.flag("S8", "missed-sale", n, start, f"after {seen.get(id, NEVER) - start:.1f} s; gap: {id in gaps}")
                    elif id not in seen and id not in gaps and None not in gaps:
                        self.flag("S9", "no-gap", n, confirmed, id)

    def all(self):
        for check in self.streams, self.answers, self.signals, self.deadlines, self.ending, self.readiness, self.shipping, self.cover, self.shops:
            check()
        return self.bad


def doctored(r):
    """Yields (the promise that must be reported, a damaged copy of the record). It needs a run with a chain."""
    judge = Judge(r)
    judge.all()
    n = next(n for n in reversed(judge.nodes) if not judge.stops[n])
    calm = [id for id, (t, s) in judge.acks.items() if judge.open(id, 0, NEVER) and judge.joined(n, s, t - 15, t + 45) and id not in r.rivals
            and not any(abs(f.start - t) < 45 for f in judge.cuts)][0]
    sale = next(e["id"] for e in r.final[n]["events"] if e["type"] == "confirmed" and judge.truth(r.txs[e["id"]], 0) == "confirmed")

    def with_(**fields):
        other = copy.copy(r)
        vars(other).update(fields)
        return other

    def delayed(seconds):
        return with_(entries=[(i, l, t, [(q, id, at + seconds * (i == n and id == calm)) for q, id, at in es]) for i, l, t, es in r.entries])

    def final(**fields):
        return with_(final=[f | fields if i == n else f for i, f in enumerate(r.final)])

    events, mine = r.final[n]["events"], [k for k, e in enumerate(r.events) if e[0] == n]
    yield "R4", delayed(11)
    yield "R6", delayed(31)
    yield "S4", delayed(9)
    yield "R15", with_(entries=r.entries + [(n, 0, r.end, [(10**9, calm, r.end)])])
    yield "A8", with_(entries=r.entries + [(n, 0, r.end, [(1, "other", r.end)])])
    yield "R16", final(pool={id: v for id, v in r.final[n]["pool"].items() if id != calm})
    yield "R17", with_(answers=r.answers + [(n, 0, r.end - 3, r.end - 1, [calm], [None])])
    yield "R19", with_(answers=r.answers + [(n, 0, r.end - 1, r.end - 1, [calm], ["queue-full"])])
    yield "S8", final(events=[e for e in events if e.get("id") != sale])
    yield "S10", final(events=events + [dict(type="gap", cursor="x", at_ms=r.end * 1000, ids=[sale], count=1)])
    yield "S11", final(events=events + [dict(type="unsettled", cursor="x", at_ms=r.end * 1000, id=sale)])
    yield "S13", with_(events=r.events[:mine[5]] + r.events[mine[5] + 1:])
    yield "S20", final(events=[e | {"height": 1} if e["type"] == "confirmed" else e for e in events])
    if cheat := next((id for id, rival in r.rivals.items() if all(judge.when(m, rival, r.end) < r.end - 15 for m in judge.nodes)), None):
        yield "S12", with_(tills=r.tills + [(n, r.end, cheat, True, 10000)])
