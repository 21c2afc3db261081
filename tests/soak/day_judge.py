"""Holds the record of day.py against the promises. `python3 -m tests.soak.day_judge FOLDER [GRACE]` judges one."""
import collections
import json
import math
import sys
from bisect import bisect_left
from operator import attrgetter
from pathlib import Path
from types import SimpleNamespace

MINUTE, HOUR, MIB = 60, 3600, 1 << 20
REACH = 30  # seconds in which a payment must be in every pool
SLACK = 0.75  # true seconds, for what the recorder times itself
BLOCK_EVERY, READ_EVERY = 10, 8
MOST_EVENTS = 800 * MIB  # 0.6 GB, and 2 KiB for each sale of the last hours


class Judge:
    def __init__(self, folder, grace):
        self.folder, self.breaches = folder, collections.defaultdict(list)
        self.lines = collections.defaultdict(list)  # by kind, and by kind and node
        with open(folder / "record") as record:
            for text in record:
                if text.endswith("\n"):  # the run may still be going
                    line = SimpleNamespace(**json.loads(text))
                    self.lines[line.kind].append(line)
                    self.lines[line.kind, line.node].append(line)
        self.begin, self.nodes, self.end = self.lines["begin"][0].at, self.lines["begin"][0].nodes, line.at
        self.grace, self.slack = (seconds * self.lines["begin"][0].speed for seconds in (grace, SLACK))
        self.payments, self.spends = {pay.id: pay for pay in self.lines["pay"]}, collections.defaultdict(list)
        for pay in self.lines["pay"]:
            self.spends[pay.spend].append(pay.id)
        self.read_chain()
        self.read_faults()
        self.pools = {node: {id: at for page in self.lines["pool", node] for _, id, at in page.entries}
                      for node in self.nodes}
        self.taken = {node: [post for post in self.lines["post", node] if post.status == 200] for node in self.nodes}

    def read_chain(self):
        branch, self.listings = [], collections.defaultdict(list)
        for block in self.lines["block"]:
            branch[block.height - 1:] = [block]
            for id in block.ids:
                self.listings[id].append(block)
        self.confirmed = {id: block for block in branch for id in block.ids}

    def read_faults(self):
        self.faults = collections.defaultdict(list)
        for fault in self.lines["fault"]:
            ends = (line.at for line in self.lines["mended"] if line.nodes == fault.nodes and line.at >= fault.at)
            fault.until = next(ends, math.inf)
            for node in fault.nodes:
                self.faults[node].append(fault)

    def calm(self, node, start, end):
        return end < self.end and not any(f.at <= end and start <= f.until for f in self.faults[node])

    def deadline(self, start, *nodes, wait=REACH):
        """The end of the first `wait` seconds from `start` in which none of the nodes has a fault."""
        for fault in sorted((fault for node in nodes for fault in self.faults[node] if fault.until > start),
                            key=lambda fault: fault.at):
            if fault.at > start + wait + self.slack:
                break
            start = max(start, fault.until)
        return start + wait

    def due_in_pool(self, pay, node):
        """Promise 2 ends for what the chain has settled. A node that returns must still fetch that, given its block."""
        wait = REACH + self.grace
        due, block = self.deadline(pay.at, node, pay.node, wait=wait), self.confirmed.get(pay.id)
        if block is None or block.at > due - wait:
            return due
        posts = self.taken[node]
        first = bisect_left(posts, block.at, key=attrgetter("at"))
        given = next((post.at for post in posts[first:] if post.height >= block.height), math.inf)
        return max(due, self.deadline(given, node, wait=wait))

    def side_of(self, node, start, end):
        """A partition counts as lasting until promise 2's deadline after its heal."""
        cuts = [cut.nodes for cut in self.lines["fault"]
                if cut.what == "cut" and cut.at <= end and start <= cut.until + REACH + self.grace]
        return [other for other in self.nodes if all((other in cut) == (node in cut) for cut in cuts)]

    def is_catching_up(self, node, at):
        """The chain's software may take as long as it likes, and until it is done no node may be `watching`."""
        posts = self.taken[node]
        return posts[bisect_left(posts, at, key=attrgetter("at")) - 1].catching_up

    def owed_until(self, pay):
        """A block that lists the payment ends nothing, but one that lists a rival does."""
        rivals = [self.listings[id][0].at for id in self.spends[pay.spend] if id != pay.id and self.listings[id]]
        return min(pay.expiry - self.slack, self.end - self.slack, *rivals)

    def is_excused(self, node, status, asked, at):
        """Only a fault excuses silence. A refusal may outlast it by the time that a node has to catch up."""
        return status in (0, 503) and not self.calm(node, asked - self.grace - (REACH if status else 0), at)

    def demand(self, holds, promise, node, at, detail=""):
        if not holds:
            self.breaches[promise].append(f"{node} at {at - self.begin:.0f} s: {detail}")

    def check_answers(self):
        for pay in self.lines["pay"]:
            in_time = pay.at - pay.sent <= 1 + self.slack + self.grace
            self.demand(in_time or self.is_excused(pay.node, 0, pay.sent, pay.at), "R17 slow", pay.node, pay.at, pay)
            rivals = len(self.spends[pay.spend]) - 1
            contested = rivals > 0 if pay.status in (402, 409) else rivals > 1 and pay.code == "ledger-behind"
            excused = self.is_excused(pay.node, pay.status, pay.sent, pay.at)
            # The node's own deadline for a sync is a few hundredths of a true second, and gets no grace.
            excused |= self.grace > 0 and pay.code == "queue-full" and "disk" in (pay.detail or "")
            self.demand(pay.status == 202 or contested or excused, f"R19 refused: {pay.code}", pay.node, pay.at, pay)
        for line in self.lines["forged"]:
            self.demand(line.status in (0, 422, 503), "R13 a forgery is taken", line.node, line.at, line)
        for line in self.lines["post"] + self.lines["unread"]:
            excused = line.status in (0, 410, 503) and self.is_excused(line.node, 503, line.at - self.slack, line.at)
            excused |= line.code == "events-pending"
            self.demand(line.status == 200 or excused, f"C2, A8 refused: {line.code}", line.node, line.at, line)

    def check_looks(self):
        for look in self.lines["look"]:
            pay, where = self.payments[look.id], (look.node, look.at, look)
            self.demand(look.told in (None, look.account), "C8 a wrong account", *where)
            if look.at < max(pay.expiry, pay.sent + 71 * MINUTE):
                for status, owed, promise in (look.status, 200, "A20 no state"), (look.repeat, 202, "A1 refused"):
                    excused = self.is_excused(look.node, status, look.asked, look.at)
                    self.demand(status == owed or excused, promise, *where)
            true = {look.truth}
            if look.truth == "open" and look.asked < pay.expiry + MINUTE:
                true |= {"seen", "relaying"}
            if look.truth == "open" and look.at >= pay.expiry:
                true |= {"expired"}
            self.demand(look.state in true | {None}, f"A5 {look.state}, though {look.truth}", *where)
            self.demand(not look.covered or look.truth == "open", "S1 covered, though settled", *where)

    def check_pools(self):
        for node in self.nodes:
            last, delivered = 0, set()
            for seq, id, at in (entry for page in self.lines["pool", node] for entry in page.entries):
                self.demand(seq > last and id not in delivered, "R15 delivered twice", node, at, id)
                self.demand(id in self.payments or at > self.end - 3 * MINUTE, "R13 nobody sent it", node, at, id)
                delivered.add(id)
                last = seq

    def check_reach(self):
        for pay in (pay for pay in self.lines["pay"] if pay.status == 202):
            for node in self.nodes:
                came = self.pools[node].get(pay.id, math.inf)
                if came <= pay.at + 10:
                    continue
                due = self.due_in_pool(pay, node)
                promise = "R6, R10 late" if came < math.inf else "B1, R3, R6 it never came"
                if came <= due and all(self.calm(each, pay.sent - REACH, came) for each in (node, pay.node)):
                    due, promise = pay.at + 10 + self.grace, "R4 late"  # 99% of seven nodes are all of them
                self.demand(came <= due or due >= self.owed_until(pay), promise, node, due, (came - due, pay))

    def check_stream(self, node, stream):
        payees = ("till",) if stream == "till" else ("till", "order")
        verdicts, missed, covered, last = {}, set(), {}, 0
        events = (event for page in self.lines["events", node] if page.stream == stream for event in page.events)
        for event in events:
            kind, id, at = event["type"], event.get("id"), event.get("at_ms", 0) / 1000
            where = f"{node} {stream}", at, event
            self.demand(event.get("seq") == last + 1, "S13 a hole in the stream", *where)
            last = event.get("seq", last)
            if kind == "gap":
                self.demand(event["reason"] == "missed-payments", "C13, S16 a needless gap", *where)
                missed.update(lacked[:14] for lacked in event.get("ids", []))
                if event.get("count", 0) > len(event.get("ids", [])):
                    missed.add(event["height"])
                self.check_told_in_time(node, event, at)
                for lacked in event.get("ids", []):
                    self.demand(not self.held_by_a_peer(lacked[:14], node, at), "S10 a gap for what a peer holds",
                                node, at, lacked)
            elif pay := self.payments.get(id):
                self.demand((kind == "seen") != (id in verdicts) and pay.to in payees, "S17 seen once, first", *where)
                self.demand(self.is_true(node, event, pay, at), f"S20 to S22, S12 a false {kind}", *where)
                said = verdicts.get(id, {}).get("type")
                follows = {"covered": id not in covered and said in ("seen", "unsettled"), "uncovered": id in covered,
                           "safe": id in covered, "unsettled": said not in ("seen", "unsettled")}
                self.demand(follows.get(kind, True), f"S19 {kind} is no change", *where)
                if kind == "covered":
                    covered[id] = at
                elif kind not in ("safe", "conflict"):
                    covered.pop(id, None)
                if kind == "safe":
                    self.demand(at >= self.pools[node].get(id, 0) + 9.99, "N12 safe too soon", *where)
                if kind == "confirmed":
                    self.check_told_in_time(node, event, at)
                if kind in ("seen", "confirmed", "replaced", "expired", "unsettled"):
                    verdicts[id] = event
        for pay in self.lines["pay"]:
            if pay.to in payees:
                self.check_last_word(node, pay, verdicts.get(pay.id), missed)

    def check_told_in_time(self, node, event, at):
        posted = [when for when in self.posted[event.get("height")] if when <= at + self.slack]
        due = self.deadline(max(posted, default=at), *self.nodes, wait=REACH + self.grace)
        self.demand(at <= due, f"S8, S9 a late {event['type']}", node, at, event)

    def held_by_a_peer(self, id, node, at):
        if id not in self.payments or self.payments[id].expiry < at + self.slack or not self.calm(node, at - REACH, at):
            return False
        return any(self.pools[peer].get(id, math.inf) < at - REACH and self.calm(peer, at - REACH, at)
                   for peer in self.nodes if peer.startswith("public"))

    def is_true(self, node, event, pay, at):
        rivals = [self.payments[id] for id in self.spends[pay.spend] if id != pay.id]
        match event["type"]:
            case "confirmed":
                return any((b.height, b.hash) == (event["height"], event["hash"]) for b in self.listings[pay.id])
            case "replaced":
                return any(block.at <= at + 1 for rival in rivals for block in self.listings[rival.id])
            case "expired":
                return at >= pay.expiry
            case "conflict":
                return bool(rivals)
            case "safe":
                pools = [self.pools[each] for each in self.side_of(node, at - 10, at)]
                return not any(sum(pool.get(rival.id, math.inf) < at - 10 for pool in pools) > len(pools) / 2
                               for rival in rivals if rival.expiry > at)
        return True

    def check_last_word(self, node, pay, event, missed):
        """What the stream last said of a sale must be what the chain did with it in the end."""
        blocks = [block for id in self.spends[pay.spend] for block in self.listings[id]]
        if self.deadline(max([pay.expiry] + [block.at for block in blocks]), node, wait=10 * MINUTE) > self.end:
            return
        where, said = (node, pay.at, (pay, event)), event and event["type"]
        if (block := self.confirmed.get(pay.id)) is None:
            self.demand(said in (None, "replaced", "expired"), f"S11, S21 an unpaid sale stays {said}", *where)
        elif said == "confirmed":
            self.demand(event["hash"] == block.hash or event["height"] in self.snapshots, "S11 a stale block", *where)
        else:
            heights = {height for height, since in self.snapshots.items() if since < block.height <= height}
            # A gap that names the sale excuses it only if the node was not following it.
            is_followed = event and max(block.at, event["at_ms"] / 1000) <= pay.expiry + 2 * HOUR
            named = set() if is_followed else {pay.id}
            self.demand(missed & (heights | {block.height} | named),
                        f"S8, S9 a paid sale stays {said}, with no gap", *where)

    def check_shops(self):
        for node, stream in {(page.node, page.stream) for page in self.lines["events"]}:
            self.posted = collections.defaultdict(list)
            for post in self.lines["post", node]:
                for height in range(post.height if post.since is None else post.since + 1, post.height + 1):
                    self.posted[height].append(post.at)
            self.check_stream(node, stream)

    def check_gateways(self):
        for node in {page.node for page in self.lines["listed"]}:
            listed = {id: page.at for page in reversed(self.lines["listed", node]) for id in page.ids}
            for id, at in self.pools[node].items():
                pay, due = self.payments.get(id), at + 1 + READ_EVERY + self.slack + self.grace
                if pay and pay.to == "till" and due < min(listed.get(id, math.inf), pay.expiry):
                    self.demand(not self.calm(node, at, due), "N4 not listed in time", node, at, pay)

    def check_makers(self):
        for best in self.lines["best"]:
            taken = collections.Counter()
            for payer, place in best.entries:
                self.demand(place == taken[payer], "M1 no block could take the best", best.node, best.at, payer)
                taken[payer] += 1
        for node in self.nodes:
            copy, lag = set(), BLOCK_EVERY + self.slack + self.grace
            for number, page in enumerate(self.lines["changes", node]):
                for kind, id in page.changes:
                    if kind in ("added", "reopened"):
                        copy.add(id)
                    elif kind == "removed":
                        copy.discard(id)
                    elif kind == "reset":
                        copy.clear()
                if number % 30 == 0 and page.current and self.calm(node, page.at - 5 * MINUTE, page.at):
                    for pay in map(self.payments.get, copy & self.payments.keys()):
                        ends = [self.confirmed[id].at for id in self.spends[pay.spend] if id in self.confirmed]
                        self.demand(page.at < min([pay.expiry, *ends]) + lag, "N10 a copy keeps a payment",
                                    node, page.at, pay)

    def check_health(self):
        for node in self.nodes:
            well = self.begin
            for status in self.lines["status", node]:
                halted = any(halt.at <= status.at <= halt.until for halt in self.lines["halt"])
                lacks_blocks = halted or self.is_catching_up(node, status.at)
                if status.watching or lacks_blocks or not self.calm(node, well, status.at):
                    well = status.at
                self.demand(status.at - well < MINUTE + self.grace, "A13 not watching", node, status.at, status)
            for line in (self.folder / f"{node}.log").read_text().splitlines():
                self.demand("misbehaved" not in line, "R30 an honest peer is dropped", node, self.begin, line)
                self.demand('"level":"error"' not in line, "O1 an error is logged", node, self.begin, line)
                self.demand("clock-wrong" not in line, "Z5 a right clock is overruled", node, self.begin, line)
        for line in self.lines["exit"]:
            self.demand(line.status == (-9 if line.what == "kill" else 0), "O1, O2 a crash", line.node, line.at, line)

    def check_growth(self):
        """The last third may not need much more than the others. Events have a bound that takes over a day to reach."""
        third = (self.end - self.begin) / 3
        measures = {"memory": (lambda use: use.memory / MIB, 8), "open files": (lambda use: use.open_files, 100),
                    "disk": (lambda use: sum(size for of, size in use.disk.items() if "events" not in of) / MIB, 32)}
        for node in self.nodes:
            uses = self.lines["use", node]
            for use in uses:
                self.demand(use.disk.get("events", 0) < MOST_EVENTS, "O13 events grow", node, use.at, use)
            for name, (measure, noise) in measures.items():
                peaks = [round(max((measure(use) for use in uses if (use.at - self.begin) // third == part), default=0))
                         for part in range(3)]
                levels_off = peaks[2] <= 1.25 * max(peaks[:2]) + noise
                comparable = third >= 3 * HOUR and (name != "memory" or not self.faults[node])
                print(f"{node}: the most {name} in each third: {peaks}", "" if comparable else "(not judged)")
                self.demand(levels_off or not comparable, f"V9, O13 {name} grows", node, self.end, peaks)


def judge(folder, grace=0):
    """Prints what it finds. Returns whether a promise was broken, and a summary."""
    it = Judge(folder, grace)
    for check in (it.check_answers, it.check_looks, it.check_pools, it.check_reach, it.check_shops,
                  it.check_gateways, it.check_makers, it.check_health, it.check_growth):
        check()
    for promise, cases in it.breaches.items():
        print(f"{promise}: {len(cases)}", *(case[:500] for case in cases[::len(cases) // 4 + 1]), sep="\n    ")
    acknowledged = sum(pay.status == 202 for pay in it.lines["pay"])
    faults = dict(collections.Counter(fault.what for fault in it.lines["fault"]))
    return bool(it.breaches), (f"{(it.end - it.begin) / HOUR:.1f} hours, {acknowledged} acknowledged, faults {faults}, "
                               f"{sum(map(len, it.breaches.values()))} breaches")


if __name__ == "__main__":
    broken, summary = judge(Path(sys.argv[1]), *map(float, sys.argv[2:]))
    print(summary)
    sys.exit(broken)
