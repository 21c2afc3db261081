"""Adds to judge.py what timed_record.py records, and the deadlines of payments whose senders went down."""

import collections
import copy

from judge import NEVER, Judge

NOTICE = 8  # Seconds between two dials of a lost first hop, at most.
SILENCE = 2.8  # Seconds after which a silent hop is away.
PUBLISHED = 0.5, 1.05  # Seconds from a gateway's pool to its answer.
SLACK = 0.5  # For the recorder, in reading that answer.


class TimedJudge(Judge):
    def most(self, name, seconds):
        self.counts[name] = max(self.counts[name], round(seconds, 2))

    def excuses(self, n, code, asked, answered):
        """Both of the hops that it last had are down or cut off, or have not been dialled since they were."""
        if code != "first-hop-away":
            return False
        if any(f.kind == "pause" and f.end - f.start > SILENCE and 0 < asked - f.end < 0.5 for f in self.stops[n]):
            return True  # Its hops hung up while it was frozen.
        hops = next((hops for t, hops in reversed(self.hops[n]) if t < asked), ())
        return hops and all(self.down(hop, asked - NOTICE, answered) or self.apart(n, hop, asked - NOTICE, answered)
                            for hop in hops)

    def first_hops(self):
        began, last, refused, other = {}, {}, {}, set()
        for n, _, asked, answered, ids, codes in sorted(self.r.answers, key=lambda answer: answer[2]):
            for id, code in zip(ids, codes, strict=True):
                refused.update({id: n}) if code == "first-hop-away" else other.add(id)
            if "first-hop-away" in codes:
                began[n] = began[n] if asked < last.get(n, 0) + 5 else answered
                last[n] = asked
                self.most("longest first-hop-away", asked - began[n])
                if asked - began[n] > 20:
                    self.flag("N1", "first-hop-away-too-long", n, asked)
        for id in refused.keys() - other:
            if any(id in got for got in self.got.values()):
                self.flag("N1", "refused-and-kept", refused[id], self.r.end, id)

    def senders_that_went_down(self):
        """The 10 s run on if the payment had got out, and otherwise begin again at the sender's return."""
        for id, (acked, s) in self.acks.items():
            start = acked
            if not self.down(s, acked, acked + 10):
                continue
            for stop in sorted(self.stops[s], key=lambda stop: stop.start):
                if stop.start < start + 10 and stop.end > start and not any(
                        self.when(m, id, start) < stop.start and not self.down(m, start, start + 10)
                        for m in self.nodes):
                    start = NEVER if stop.kind in ("wipe", "restore") else stop.end
            if start + 10 > self.r.end or not self.open(id, acked, start + 10):
                continue
            if any(cut.start < start + 10 and acked < max(cut.end, cut.start + 10) for cut in self.cuts):
                continue  # Those are left to the 30 s after the heal.
            self.counts["timed from a return" if start > acked else "timed without their sender"] += 1
            for n in (n for n in self.nodes if not self.down(n, start, start + 10)):
                self.most("slowest whose sender went down", took := self.when(n, id, start) - start)
                if took > 10:
                    self.flag("R4", "late-after-its-sender-fell", n, start, f"{took:.1f} s {id[:8]} from node {s}")

    def beats(self):
        for n, asked, answered, code in self.r.beats:
            self.counts[f"at a gateway: {code or 202}"] += 1
            if answered - asked < 0.249 or code == "first-hop-away":
                self.flag("N3", "answer-tells-too-much", n, asked, f"{code} after {answered - asked:.3f} s")

    def lists(self):
        """A reader that waits gets each sale of the pool, neither sooner nor later than is documented."""
        told = {}
        for read in self.r.reads["gateway"]:
            for entry in read.answer.get("entries", ()):
                told.setdefault((read.node, read.life, entry["id"]), read.answered)
                if entry.keys() != {"id", "state", "hex"} or entry["state"] == "relaying":
                    self.flag("N3", "list-tells-too-much", read.node, read.answered, entry)
        for (n, life), got in list(self.got.items()):
            for id, at in got.items() if n < self.r.plan.public and n in self.r.upgraded else ():
                if self.r.txs[id].payee != self.r.shop:
                    continue
                took = told.get((n, life, id), NEVER) - at
                if at > self.r.upgraded[n] and not self.down(n, min(at, at + took) - 1, at + 2):
                    self.counts["publications timed"] += 1
                    self.most("slowest publication", took)
                    if not PUBLISHED[0] <= took <= PUBLISHED[1] + SLACK:
                        self.flag("N4", "published-out-of-time", n, at, f"{took:.2f} s")
                elif took == NEVER and life == len(self.losses[n]):
                    self.flag("N4", "never-published", n, at, id)

    def cursors(self):
        """A reader is told when its node has lost its disk. It is told so for no less than the documents allow."""
        signs = {"gateway": lambda read: read.status == 410, "epoch": lambda read: read.status == 409,
                 "changes": lambda read: any(change["type"] == "reset" for change in read.answer["changes"]),
                 "watch": lambda read: read.status == 404}
        for kind, is_warned in signs.items():
            last = {}
            for read in (read for read in self.r.reads[kind] if read.status != 503):
                before, last[read.node] = last.get(read.node), read
                if read.status != 200 and not is_warned(read):
                    self.flag("N13", f"{kind}-got-{read.status}", read.node, read.asked, read.answer)
                elif before and before.status == 200:
                    wiped = before.life != read.life
                    self.counts["cursors of a lost disk"] += wiped
                    may = kind in ("gateway", "changes") and self.suffers(
                        read.node, ("crash", "power", "term", "backup"), before.asked, read.answered)
                    if is_warned(read) != wiped and (wiped or not may):
                        self.flag("N13", f"{kind}-{'not' if wiped else 'needlessly'}-warned", read.node, read.asked)
                elif before and kind == "watch" and read.life and read.status == 200:
                    if [event["type"] for event in read.answer["events"]] != ["gap"]:
                        self.flag("N13", "no-gap-in-a-late-watch", read.node, read.asked, read.answer)

    def links_between_versions(self):
        for kind, lists in ("peer", self.r.peers), ("hop", self.r.hops):
            for n, t, others in lists if self.r.plan.old else ():
                ends = ["new" if self.r.upgraded.get(m, NEVER) < t else "old" for m in (n, *others)]
                self.counts.update(f"seconds {ends[0]} to {end} {kind}" for end in ends[1:] if end != ends[0])

    def all(self):
        self.hops = collections.defaultdict(list)
        for n, t, hops in self.r.hops:
            self.hops[n] += [(t, hops)] * (len(hops) == 2)
        super().all()
        for check in (self.first_hops, self.senders_that_went_down, self.beats, self.lists, self.cursors,
                      self.links_between_versions):
            check()
        return self.bad


def doctored(r):
    """Yields the promise that must be reported, and a damaged copy of the record. It needs a run of `failures`."""
    judge = TimedJudge(r)
    judge.all()

    def with_(**fields):
        other = copy.copy(r)
        vars(other).update(fields)
        return other

    def reading(kind, change):
        return with_(reads=r.reads | {kind: [change(read) for read in r.reads[kind]]})

    orphans = {id for id, (acked, sender) in judge.acks.items() if judge.down(sender, acked, acked + 10)}
    yield "R4", with_(entries=[(*page, [(seq, id, at + 11 * (id in orphans)) for seq, id, at in entries])
                               for *page, entries in r.entries])
    refusals = [(0, 0, r.end + t, r.end + t, ["none"], ["first-hop-away"]) for t in range(22)]
    yield "R19", with_(answers=r.answers + refusals[:1])
    yield "N1", with_(answers=r.answers + refusals)
    yield "N3", with_(beats=[(0, r.end, r.end + 0.1, None)])
    yield "N4", reading("gateway", lambda read: read._replace(answered=read.answered - 0.2))
    yield "N4", reading("gateway", lambda read: read._replace(answer=read.answer | {"entries": []}))
    yield "N13", reading("epoch", lambda read: read._replace(status=200))
    yield "N13", reading("changes", lambda read: read._replace(answer={"changes": []}))
