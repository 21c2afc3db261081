"""Holds the record of day.py against the promises. `python3 -m tests.soak.day_judge FOLDER` judges a kept one."""
import bisect
import collections
import json
import math
import sys
from pathlib import Path
from types import SimpleNamespace

MINUTE, HOUR, MIB = 60, 3600, 1 << 20
REACH = 30  # seconds in which a payment must be in every pool
SLACK = 30  # for what the recorder times itself, since a moment's delay is seconds on a fast clock
GRACE = 2  # true seconds more for a catch-up, since neither the processor nor TCP is any faster
MOST_EVENTS = 800 * MIB  # 0.6 GB, and 2 KiB for each sale of the last hours


class Judge:
    def __init__(self, folder):
        self.folder, self.breaches = folder, collections.defaultdict(list)
        self.lines = collections.defaultdict(list)  # by kind, and by kind and node
        with open(folder / "record") as record:
            for text in record:
                if text.endswith("\n"):  # the run may still be going
                    line = SimpleNamespace(**json.loads(text))
                    self.lines[line.kind].append(line)
                    self.lines[line.kind, line.node].append(line)
        self.begin, self.nodes, self.end = self.lines["begin"][0].at, self.lines["begin"][0].nodes, line.at
        self.grace = GRACE * self.lines["begin"][0].speed
        self.payments, self.spends = {pay.id: pay for pay in self.lines["pay"]}, collections.defaultdict(list)
        for pay in self.lines["pay"]:
            self.spends[pay.spend].append(pay.id)
        self.read_chain()
        self.read_faults()
        self.pools = {node: {id: at for page in self.lines["pool", node] for _, id, at in page.entries}
                      for node in self.nodes}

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
            if fault.at > start + wait + SLACK:
                break
            start = max(start, fault.until)
        return start + wait

    def open_until(self, pay):
        blocks = [self.listings[id][0].at for id in self.spends[pay.spend] if self.listings[id]]
        return min(pay.expiry - SLACK, self.end - SLACK, *blocks)

    def demand(self, holds, promise, node, at, detail=""):
        if not holds:
            self.breaches[promise].append(f"{node} at {at - self.begin:.0f} s: {detail}")

    def check_answers(self):
        # A sync of 0.85 s causes a refusal, and that is a few hundredths of a true second.
        held_up = {pay.id for pay in self.lines["pay"] if pay.code == "queue-full" and pay.at - pay.sent > 0.8}
        self.demand(len(held_up) <= len(self.payments) / 500, "R19 many waits for the disk", "all", self.end)
        for pay in (pay for pay in self.lines["pay"] if pay.id not in held_up):
            rivals = len(self.spends[pay.spend]) - 1
            contested = rivals > 0 if pay.status in (402, 409) else rivals > 1 and pay.code == "ledger-behind"
            excused = pay.status in (0, 503) and not self.calm(pay.node, pay.sent - 2 * MINUTE, pay.at)
            self.demand(pay.status == 202 or contested or excused, f"R19 refused: {pay.code}", pay.node, pay.at, pay)
        for line in self.lines["forged"]:
            self.demand(line.status in (0, 422, 503), "R13 a forgery is taken", line.node, line.at, line)
        for line in self.lines["post"] + self.lines["unread"]:
            excused = line.status in (0, 410, 503) and not self.calm(line.node, line.at - 2 * MINUTE, line.at)
            excused |= line.code == "events-pending"
            self.demand(line.status == 204 or excused, f"C2, A8 refused: {line.code}", line.node, line.at, line)

    def check_looks(self):
        for look in self.lines["look"]:
            pay, where = self.payments[look.id], (look.node, look.at, look)
            self.demand(look.told in (None, look.account), "C8 a wrong account", *where)
            if look.at < max(pay.expiry, pay.sent + 70 * MINUTE):
                self.demand(look.status != 404, "A20 an acknowledged payment is unknown", *where)
                self.demand(look.repeat in (0, 202, 503), "A1 a repeat is refused", *where)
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
        waits, overdue = [], []
        for pay in (pay for pay in self.lines["pay"] if pay.status == 202):
            open_until = self.open_until(pay)
            calm = {node for node in self.nodes if self.calm(node, pay.sent - REACH, pay.at + REACH)}
            for node in self.nodes:
                came = self.pools[node].get(pay.id, math.inf)
                if came < math.inf and node in calm and pay.node in calm:
                    waits.append(came - pay.at)
                if came > pay.at + REACH and (due := self.deadline(pay.at, node, pay.node)) < open_until:
                    overdue += [came - due] * (due < came < math.inf)
                    due = self.deadline(pay.at, node, pay.node, wait=REACH + self.grace)
                    promise = "R6, R10 late" if came < math.inf else "B1, R6 it never came"
                    self.demand(came <= due or due >= open_until, promise, node, due, pay)
        print(f"{len(overdue)} deliveries missed their {REACH} s, by up to {max(overdue, default=0):.0f} s")
        waits.sort()
        late = len(waits) - bisect.bisect(waits, 10)
        print(f"{len(waits)} deliveries with no fault: p99 {waits[len(waits) * 99 // 100]:.1f} s, {late} over 10 s")
        self.demand(late <= len(waits) / 100, "R4 over 1% are late", "all", self.end)

    def check_stream(self, node, stream):
        payees = ("till",) if stream == "till" else ("till", "order")
        verdicts, missed, last = {}, set(), 0
        events = (event for page in self.lines["events", node] if page.stream == stream for event in page.events)
        for event in events:
            kind, id, at = event["type"], event.get("id"), event.get("at_ms", 0) / 1000
            where = f"{node} {stream}", at, event
            self.demand(event.get("seq") == last + 1, "S13 a hole in the stream", *where)
            last = event.get("seq", last)
            if kind == "gap":
                self.demand(event["reason"] == "missed-payments", "C13, S16 a needless gap", *where)
                missed.add(event.get("height"))
                for lacked in event.get("ids", []):
                    self.demand(not self.held_by_a_peer(lacked[:14], node, at), "S10 a gap for what a peer holds",
                                node, at, lacked)
            elif pay := self.payments.get(id):
                self.demand((kind == "seen") != (id in verdicts) and pay.to in payees, "S17 seen once, first", *where)
                self.demand(self.is_true(event, pay, at), f"S20 to S22, S12 a false {kind}", *where)
                if kind in ("seen", "confirmed", "replaced", "expired", "unsettled"):
                    verdicts[id] = event
        for pay in self.lines["pay"]:
            if pay.to in payees:
                self.check_last_word(node, pay, verdicts.get(pay.id), missed)

    def held_by_a_peer(self, id, node, at):
        if id not in self.payments or self.payments[id].expiry < at + SLACK or not self.calm(node, at - REACH, at):
            return False
        return any(self.pools[peer].get(id, math.inf) < at - REACH and self.calm(peer, at - REACH, at)
                   for peer in self.nodes if peer.startswith("public"))

    def is_true(self, event, pay, at):
        rivals = [self.payments[id] for id in self.spends[pay.spend] if id != pay.id]
        match event["type"]:
            case "confirmed":
                return any((b.height, b.hash) == (event["height"], event["hash"]) for b in self.listings[pay.id]) or (
                    bool(self.listings[pay.id]) and event["height"] in self.snapshots)
            case "replaced":
                return any(block.at <= at + 1 for rival in rivals for block in self.listings[rival.id])
            case "expired":
                return at >= pay.expiry
            case "safe":
                return not any(sum(pool.get(rival.id, math.inf) < at - 10 for pool in self.pools.values()) >= 5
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
            self.demand(missed & (heights | {block.height}), f"S8, S9 a paid sale stays {said}, with no gap", *where)

    def check_shops(self):
        for node, stream in {(page.node, page.stream) for page in self.lines["events"]}:
            self.snapshots = {post.height: post.since for post in self.lines["post", node] if post.since is not None}
            self.check_stream(node, stream)

    def check_gateways(self):
        for node in {page.node for page in self.lines["listed"]}:
            listed = {id for page in self.lines["listed", node] for id in page.ids}
            for id, at in self.pools[node].items():
                pay = self.payments.get(id)
                if pay and pay.to == "till" and id not in listed and at + MINUTE < pay.expiry:
                    self.demand(not self.calm(node, at, at + MINUTE), "N4 a payment is not listed", node, at, pay)

    def check_makers(self):
        for best in self.lines["best"]:
            taken = collections.Counter()
            for payer, place in best.entries:
                self.demand(place == taken[payer], "M1 no block could take the best", best.node, best.at, payer)
                taken[payer] += 1
        for node in self.nodes:
            copy = set()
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
                        self.demand(page.at < min([pay.expiry, *ends]) + 2 * MINUTE, "N10 a copy keeps a payment",
                                    node, page.at, pay)

    def check_health(self):
        for node in self.nodes:
            well = self.begin
            for status in self.lines["status", node]:
                halted = any(halt.at <= status.at <= halt.until for halt in self.lines["halt"])
                if status.watching or halted or not self.calm(node, well, status.at):
                    well = status.at
                self.demand(status.at - well < MINUTE + 4 * self.grace, "A13 not watching", node, status.at, status)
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
                    "disk": (lambda use: (sum(use.disk.values()) - use.disk.get("events", 0)) / MIB, 32)}
        for node in self.nodes:
            uses = self.lines["use", node]
            for use in uses:
                self.demand(use.disk.get("events", 0) < MOST_EVENTS, "O13 events grow", node, use.at, use)
            for name, (measure, noise) in measures.items():
                peaks = [round(max((measure(use) for use in uses if (use.at - self.begin) // third == part), default=0))
                         for part in range(3)]
                print(f"{node}: the most {name} in each third: {peaks}")
                levels_off = peaks[2] <= 1.25 * max(peaks[:2]) + noise
                comparable = third >= 3 * HOUR and (name != "memory" or not self.faults[node])
                self.demand(levels_off or not comparable, f"V9, O13 {name} grows", node, self.end, peaks)


def judge(folder):
    """Prints what it finds. Returns whether a promise was broken, and a summary."""
    it = Judge(folder)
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
    broken, summary = judge(Path(sys.argv[1]))
    print(summary)
    sys.exit(broken)
