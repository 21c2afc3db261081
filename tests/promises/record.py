"""All that was seen of a run from outside. Times are seconds since the epoch, by the checker's own clock."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from .chain_record import ChainRecord


class Violation(NamedTuple):
    kind: str
    node: str
    tx: str
    time: float
    detail: str = ""


@dataclass
class Submission:
    node: str
    tx: str
    size: int
    sent: float
    spend: bytes = b""  # Its payer and nonce.
    junk: str | None = None  # The rule that it breaks.
    answered: float | None = None
    status: int | None = None
    code: str | None = None
    answered_id: str | None = None
    retry_after: bool = False
    fee: int = 0
    min_fee: int | None = None  # For each byte, as a refusal gave it.


class Entry(NamedTuple):
    seq: int
    tx: str
    at: float  # The node's own word, less the shift of its clock.
    shown: float


@dataclass
class Reading:
    """One pass over a pool stream from its start. `disk` counts the wipes before it."""

    node: str
    disk: int
    how: str  # "live", "paged", or "last": paged, once the run is over.
    opened: float
    entries: list[Entry] = field(default_factory=list)
    damaged: list[str] = field(default_factory=list)  # Ids that came with other bytes, or another event id.


@dataclass
class Fault:
    kind: str  # "crash", "power-loss", "wipe", "pause" or "partition"
    nodes: list[str]
    start: float
    end: float
    killed: float | None = None  # When the old process was gone, if the fault ended one.


@dataclass
class Forwarded:
    """What one link to a hostile peer carried, as (time, "stem" or "body", id) or (time, "offer", short id)."""

    node: str
    sightings: list[tuple] = field(default_factory=list)
    garbled: str | None = None
    heard: tuple[float, float] | None = None  # The first and last message, if the node dialled this link.


@dataclass
class Record:
    public: list[str]
    home: list[str]
    pool_bytes: int
    end: float = 0
    submissions: list[Submission] = field(default_factory=list)
    readings: list[Reading] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    forwarded: list[Forwarded] = field(default_factory=list)
    flags: dict[tuple[str, str], list[str]] = field(default_factory=dict)  # A node's `conflicts` for an id, at the end.
    overloads: list[tuple[float, float]] = field(default_factory=list)  # When over 3,000 a second were offered.
    stalls: list[tuple[float, float]] = field(default_factory=list)  # When the checker itself could not look.
    deaths: list[tuple[str, str]] = field(default_factory=list)  # Nodes that exited unasked, and their logs.
    chain: ChainRecord | None = None
    hops: dict[str, list[str]] = field(default_factory=dict)  # Where each node's quiet links go.
    proxied: list[str] = field(default_factory=list)  # The nodes that have a send proxy.
    proxy_faults: list[Fault] = field(default_factory=list)  # Crashes and pauses of those proxies, by their nodes.

    @property
    def nodes(self):
        return self.public + self.home

    def acknowledged(self):
        return [submission for submission in self.submissions if submission.status == 202]

    def disk_at(self, node, time):
        return sum(fault.kind == "wipe" and node in fault.nodes and fault.start < time for fault in self.faults)

    def next_stop(self, node, time):
        """When the node next went down or was paused: earlier than `time` if it already had."""
        stops = [fault for fault in self.faults if fault.kind != "partition" and node in fault.nodes]
        return min((fault.start for fault in stops if fault.end >= time), default=math.inf)

    def disturbed(self, node, start, end):
        return self.next_stop(node, start) <= end

    def outages(self, node, peer):
        """The faults that keep the two apart."""
        return [fault for fault in self.faults if (hit := {node, peer} & set(fault.nodes))
                and (fault.kind != "partition" or len(hit) == 1)]

    def proxy_outages(self, node):
        return [fault for fault in self.proxy_faults if node in fault.nodes]

    def hostile_company(self, start, end):
        """The mean number of hostile outbound peers that a node had. Without any, many checks would pass untested."""
        spans = [link.heard for link in self.forwarded if link.heard]
        seconds = sum(max(0, min(end, last) - max(start, first)) for first, last in spans)
        return seconds / (end - start) / len(self.nodes)

    def watched_seconds(self, start, end):
        """The time between the two for which a node can be blamed."""
        return end - start - sum(max(0, min(end, last) - max(start, first)) for first, last in self.stalls)
