"""Promises 1 and 2: by when each acknowledged transaction must be in which pools.

A delivery counts from when a reader saw it, never from the node's `at_ms`.
"""

import collections
import math

from .chain_record import History

FAST, EVERYWHERE = 10, 30


class Deadlines:
    def __init__(self, record):
        self.record = record
        self.history = record.chain and History(record)
        self.partitions = [fault for fault in record.faults if fault.kind == "partition"]
        times = sorted({-math.inf, math.inf} | {time for fault in record.faults for time in (fault.start, fault.end)})
        self.periods = [(start, end, self._sides(start)) for start, end in zip(times, times[1:])]
        self.first_shown = collections.defaultdict(dict)  # id -> (node, disk) -> time
        for reading in record.readings:
            for entry in reading.entries:
                shown, place = self.first_shown[entry.tx], (reading.node, reading.disk)
                shown[place] = min(entry.shown, shown.get(place, math.inf))
        self.wipes = {node: [] for node in record.nodes}
        for fault in record.faults:
            for node in fault.nodes if fault.kind == "wipe" else ():
                self.wipes[node].append(fault.start)

    def _sides(self, time):
        """Each node's side, and the nodes that are running with an honest public node on theirs."""
        active = [fault for fault in self.record.faults if fault.start <= time < fault.end]
        side = {node: [node in f.nodes for f in active if f.kind == "partition"] for node in self.record.nodes}
        running = {node for node in side if not any(node in f.nodes for f in active if f.kind != "partition")}
        served = [side[node] for node in self.record.public if node in running]
        return side, {node for node in running if side[node] in served}

    def connected(self, sender, start, end):
        nodes = set(self.record.nodes)
        for first, last, (side, able) in self.periods:
            if first < end and start < last:
                nodes = {node for node in nodes & able if side[node] == side[sender]}
        return nodes

    def shown(self, tx, node, deadline):
        """When the disk that the node had at the deadline first showed the transaction."""
        disk = sum(wipe < deadline for wipe in self.wipes[node])
        return self.first_shown[tx].get((node, disk), math.inf)

    def is_wiped_out(self, submission):
        """Its sender was wiped, and no disk that outlasted the run ever showed it."""
        survives = any(disk == len(self.wipes[node]) for node, disk in self.first_shown[submission.tx])
        return not survives and any(wipe >= submission.sent for wipe in self.wipes[submission.node])

    def clock_start(self, submission):
        start, sender = submission.answered, submission.node
        while True:
            others = self.connected(sender, start, start + FAST) - {sender}
            got_out = min([self.shown(submission.tx, node, start + FAST) for node in others] + [start + FAST])
            later = [cut.end for cut in self.partitions if abs(start - cut.start) <= FAST]
            later += [last for first, last, (_, able) in self.periods if sender not in able and first < got_out]
            later += [fault.end for fault in self.record.proxy_outages(sender) if fault.start < got_out]
            later += self._funding(submission.tx, others, start)
            if max(later, default=start) <= start:
                return start
            start = max(later)

    def _funding(self, tx, nodes, start):
        """When each of those nodes heard of the block that funds the payer, unless that is the first."""
        height = self.record.chain.payments[tx].funded if self.history else 1
        return [self.history.heard(node, lambda block: self.history.height[block] >= height, start)
                for node in nodes if height > 1]

    def missing(self, tx, nodes, deadline):
        if deadline > self.record.end or (self.history and self.history.settled_time(tx) < deadline):
            return []
        return sorted(node for node in nodes if self.shown(tx, node, deadline) > deadline)

    def quiet_returns(self):
        """The heals, restarts and resumes that 30 s without any fault follow."""
        faults = self.record.faults
        ends = {fault.end for fault in faults}
        return [end for end in ends if not any(f.start < end + EVERYWHERE and end < f.end for f in faults)]

    def violations(self):
        returns = self.quiet_returns()
        for submission in self.record.acknowledged():
            if self.is_wiped_out(submission) or (self.history and self.history.cheats(submission.tx)):
                continue
            tx, start = submission.tx, self.clock_start(submission)
            nodes = self.connected(submission.node, start, start + FAST)
            late = self.missing(tx, nodes, start + FAST)
            if len(late) > len(nodes) / 100:
                yield "late", tx, late, start
            if lost := self.missing(tx, self.connected(submission.node, start, start + EVERYWHERE), start + EVERYWHERE):
                yield "lost", tx, lost, start
            for end in returns:
                if start <= end and (behind := self.missing(tx, self.record.nodes, end + EVERYWHERE)):
                    yield "not-caught-up", tx, behind, end

    def exemptions(self):
        """The reason for each acknowledgement that is not held to the 10 s."""
        for submission in self.record.acknowledged():
            if self.is_wiped_out(submission):
                yield "sender wiped"
            elif self.history and self.history.cheats(submission.tx):
                yield "payer cheats"
            elif (deadline := self.clock_start(submission) + FAST) > self.record.end:
                yield "run over"
            elif self.history and self.history.settled_time(submission.tx) < deadline:
                yield "settled first"

    def reach_seconds(self):
        """For each acknowledgement, from the start of its clock until the last connected node showed it."""
        for submission in self.record.acknowledged():
            settled = self.history and self.history.settled_time(submission.tx) < math.inf
            if not (self.is_wiped_out(submission) or settled or (self.history and self.history.cheats(submission.tx))):
                start = self.clock_start(submission)
                nodes = self.connected(submission.node, start, start + FAST)
                yield max([self.shown(submission.tx, node, start + FAST) - start for node in nodes] + [0])
