"""What a run with a chain adds to the record: the blocks, who was told of them when, and what nodes and shops said."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

CAP = 512 << 10
BLOCK_TIMEOUT = 60
OVERDUE = 5  # A block is overdue once it has taken this many seconds longer than the last.
NO_NEW_BLOCK = "ledger-behind, with no new block yet"
CHEATS = {"many-spends", "overspender", "flooder", "swamper", "syndicate", "trickster"}


class Payment(NamedTuple):
    payer: str
    nonce: int
    payee: str
    size: int
    role: str
    funded: int = 1  # The height of the block that funds its payer.
    cost: int = 0  # Its amount plus its fee.

    @property
    def spend(self):
        return self.payer, self.nonce


class Block(NamedTuple):
    made: float
    confirmed: list[str]
    accounts: dict[str, tuple[int, int]]  # The balance and next nonce of each account that changed.
    parent: int  # Blocks are numbered from 1 in the order of their making, whatever their branch.


@dataclass
class Post:
    node: str
    how: str  # "next", "snapshot", or what must change nothing: any other of chain_checker.BLOCK_ANSWERS.
    block: int
    sent: float
    answered: float = math.inf
    status: int | None = None
    said_height: int | None = None
    parent: int = 0  # The block that it was posted on top of.
    catching_up: bool = False


class Look(NamedTuple):
    """One question to a node. `what` is "status", "account", "head" (its newest block), "states" (id to state),
    "open" (a plain page's ids) or "covered" (id to whether it is)."""

    node: str
    what: str
    sent: float
    answered: float
    value: object
    last: bool = False  # The run was over, and a page is the whole pool.


class Quote(NamedTuple):
    """What a node answered to a shop that asked whether to ship."""

    node: str
    tx: str
    sent: float
    answered: float
    covered: bool
    seconds: float  # Its `covered_for_ms`.
    pledged: bool = True


class Sale(NamedTuple):
    seq: int
    tx: str
    conflicts: list[str]
    shown: float


class Event(NamedTuple):
    """One event of `GET /v1/events`."""

    seq: int | None
    type: str
    tx: str | None
    shown: float
    at: float = 0  # The node's own word, less the shift of its clock.
    ids: tuple = ()  # The rivals in a `conflict`, or the payments in a `gap`.
    count: int = 0  # Of the payments in a `gap`, which lists only some.


@dataclass
class ChainRecord:
    shop: str
    payments: dict[str, Payment] = field(default_factory=dict)
    blocks: list[Block] = field(default_factory=list)  # The last is the chain's tip.
    posts: dict[str, list[Post]] = field(default_factory=dict)
    looks: list[Look] = field(default_factory=list)
    quotes: list[Quote] = field(default_factory=list)
    shops: dict[tuple[str, str], list[Sale]] = field(default_factory=dict)  # By node and "stream" or "pages".
    events: dict[tuple[str, int, str], list[Event]] = field(default_factory=dict)  # By node, disk and payee.
    reread: dict[tuple[str, int, str], list[Event]] = field(default_factory=dict)  # The same, paged at the end.
    outbound: dict[str, list[str]] = field(default_factory=dict)  # The honest peers that each node dials first.
    hostile: int = 0  # How many of each node's outbound peers are.
    block_lag: float = 0  # The longest that the chain's software holds a block back.
    injected: set[str] = field(default_factory=set)  # Valid transactions that hostile peers brought.
    broken_links: list[tuple] = field(default_factory=list)  # (node, honest peer, reason)
    alert_seconds: float | None = None  # The bound on the 99th percentile of alerts and cover, where one is promised.


class History:
    """What the chain had settled, and what each node knew of that, at any moment."""

    def __init__(self, record):
        self.record, self.chain = record, record.chain
        self.height, self.confirmed_by, self.accounts = [0], [set()], [{}]  # Each by the number of a block.
        for block in self.chain.blocks:
            self.height.append(self.height[block.parent] + 1)
            self.confirmed_by.append(self.confirmed_by[block.parent].union(block.confirmed))
            self.accounts.append(self.accounts[block.parent] | block.accounts)
        self.tip, self.confirmed = len(self.chain.blocks), self.confirmed_by[-1]
        self._settled = {}

    def account(self, key, block):
        return self.accounts[block].get(key, (0, 0))

    def fate(self, tx, block):
        """What the branch that ends with this block has made of a payment: "confirmed", "replaced" or None."""
        if tx in self.confirmed_by[block]:
            return "confirmed"
        payment = self.chain.payments.get(tx)
        return "replaced" if payment and self.account(payment.payer, block)[1] > payment.nonce else None

    def settled_time(self, tx):
        """When a block first settled it, even one that was dropped later."""
        if tx not in self._settled:
            made = (block.made for number, block in enumerate(self.chain.blocks, 1) if self.fate(tx, number))
            self._settled[tx] = next(made, math.inf)
        return self._settled[tx]

    def cheats(self, tx):
        return tx in self.chain.payments and self.chain.payments[tx].role in CHEATS

    def blocks_posted(self, node, time):
        """The real blocks that were ever posted to the disk that the node had at that time."""
        wipes = [fault.start for fault in self.record.faults if fault.kind == "wipe" and node in fault.nodes]
        first = max((wipe for wipe in wipes if wipe <= time), default=0)
        last = min((wipe for wipe in wipes if wipe > time), default=math.inf)
        posts = self.chain.posts[node]
        return [post for post in posts if first <= post.sent < last and post.how in ("next", "snapshot")]

    def views(self, node, sent, answered, forks=True):
        """The blocks that may have been the node's newest between a question and its answer.

        While a block is being posted the node may be at its old one, at the new one, or at the parent between them.
        An answer that waits for the whole step never shows where that `forks`.
        """
        views = {0}
        for post in self.blocks_posted(node, sent):
            if post.status == 200 and post.answered <= sent:
                views = {post.block}
            elif post.sent <= answered:
                views |= {post.block, post.parent if forks else post.block}
        return views

    def heard(self, node, holds, time):
        """Since when `holds` has been true of the newest block, on the disk that the node had at that time."""
        since = None
        for post in (post for post in self.blocks_posted(node, time) if post.status == 200):
            since = (since or post.answered) if holds(post.block) else None
        return since or time

    def may_lag(self, node, time):
        """Whether the node's ledger "may lag", as docs/protocol.md has it: from a start, a freeze or an overdue block
        until the next block. The node takes a block at some moment of its post, so each wait is the shortest possible.
        """
        due, last, took = -math.inf, None, 0
        posts = self.blocks_posted(node, time)
        for before, post in zip([None, *posts], posts):
            if post.status != 200 or post.answered >= time:
                continue
            if before and before.block == post.block and before.status is None:
                continue  # This is no news to the node, if the unanswered post got through.
            stops = [fault for fault in self.record.faults if fault.kind != "partition" and node in fault.nodes
                     and last and fault.start <= post.answered and last.sent <= fault.end]
            started = not last or any(stop.kind != "pause" for stop in stops)
            earlier, took = took, 0 if started else max(0, post.sent - last.answered)
            wait = min(took, earlier) if stops or post.answered >= due else took
            due, last = post.sent + wait + OVERDUE, post
        return time >= due or self.record.disturbed(node, last.sent, time)

    def lacks_a_new_block(self, refusal):
        """Whether the chain had so far only been catching this disk up. Old blocks don't tell what has expired."""
        return not any(post.status == 200 and post.answered <= refusal.sent and not post.catching_up
                       for post in self.blocks_posted(refusal.node, refusal.sent))

    def may_be_behind(self, refusal):
        """Whether the node had had no block since its start or for a minute, or may have known of a newer one."""
        node = refusal.node
        taken = [post for post in self.blocks_posted(node, refusal.sent)
                 if post.status == 200 and post.answered <= refusal.sent]
        if not taken or refusal.answered - taken[-1].sent >= BLOCK_TIMEOUT:
            return True
        since = taken[-1].sent
        restarted = any(fault.kind not in ("partition", "pause") and node in fault.nodes
                        and fault.start <= refusal.answered and since <= fault.end for fault in self.record.faults)
        return restarted or any(post.catching_up or post.status in (400, 409)
                                or (post.how == "snapshot" and post.answered >= refusal.sent)
                                for post in self.chain.posts[node] if since <= post.sent <= refusal.answered)

    def excuses(self, refusal):
        """Its payer cheats, the node had not heard of its funds, or the chain had given its nonce to another."""
        if self.cheats(refusal.tx) or refusal.code == NO_NEW_BLOCK:
            return True
        views = self.views(refusal.node, refusal.sent, refusal.answered)
        if refusal.code == "unfunded":
            return any(self.height[block] < self.chain.payments[refusal.tx].funded for block in views)
        return refusal.code == "conflict" and any(self.fate(refusal.tx, block) == "replaced" for block in views)
