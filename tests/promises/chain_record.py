"""What a run with a chain adds to the record: the blocks, who was told of them when, and what nodes and shops said."""

import bisect
import math
from dataclasses import dataclass, field
from typing import NamedTuple

CAP = 512 << 10
CHEATS = {"many-spends", "overspender", "flooder"}


class Payment(NamedTuple):
    payer: str
    nonce: int
    payee: str
    size: int
    role: str
    funded: int = 1  # The height of the block that funds its payer.

    @property
    def spend(self):
        return self.payer, self.nonce


class Block(NamedTuple):
    made: float
    confirmed: list[str]
    accounts: dict[str, tuple[int, int]]  # The balance and next nonce of each account that changed.


@dataclass
class Post:
    node: str
    how: str  # "next", "snapshot", or what must change nothing: "repeat", "gap" and "no-token".
    height: int
    sent: float
    answered: float = math.inf
    status: int | None = None
    said_height: int | None = None


class Look(NamedTuple):
    """One question to a node. `what` is "status", "account", "states" (id to state) or "open" (a plain page's ids)."""

    node: str
    what: str
    sent: float
    answered: float
    value: object
    last: bool = False  # The run was over, and a page is the whole pool.


class Sale(NamedTuple):
    seq: int
    tx: str
    conflicts: list[str]
    shown: float


@dataclass
class ChainRecord:
    shop: str
    payments: dict[str, Payment] = field(default_factory=dict)
    blocks: list[Block] = field(default_factory=list)  # Height 1 is the first.
    posts: dict[str, list[Post]] = field(default_factory=dict)
    looks: list[Look] = field(default_factory=list)
    shops: dict[tuple[str, str], list[Sale]] = field(default_factory=dict)  # By node and "stream" or "pages".
    injected: set[str] = field(default_factory=set)  # Valid transactions that hostile peers brought.
    broken_links: list[tuple] = field(default_factory=list)  # (node, honest peer, reason)
    alert_seconds: float | None = None  # The bound on the 99th percentile, where one is promised.


class History:
    """What the chain had settled, and what each node knew of that, at any moment."""

    def __init__(self, record):
        self.record, self.chain = record, record.chain
        self.confirmed, self.accounts = {}, {}
        for height, block in enumerate(self.chain.blocks, 1):
            self.confirmed |= dict.fromkeys(block.confirmed, height)
            for key, account in block.accounts.items():
                self.accounts.setdefault(key, []).append((height, *account))

    def account(self, key, height):
        changes = self.accounts.get(key, [])
        count = bisect.bisect(changes, (height, math.inf))
        return changes[count - 1][1:] if count else (0, 0)

    def settled_height(self, tx):
        payment = self.chain.payments.get(tx)
        changes = self.accounts.get(payment.payer, ()) if payment else ()
        return next((height for height, _, next_nonce in changes if next_nonce > payment.nonce), math.inf)

    def settled_time(self, tx):
        height = self.settled_height(tx)
        return height if height == math.inf else self.chain.blocks[height - 1].made

    def cheats(self, tx):
        return tx in self.chain.payments and self.chain.payments[tx].role in CHEATS

    def blocks_posted(self, node, time):
        """The real blocks that were ever posted to the disk that the node had at that time."""
        wipes = [fault.start for fault in self.record.faults if fault.kind == "wipe" and node in fault.nodes]
        first = max((wipe for wipe in wipes if wipe <= time), default=0)
        last = min((wipe for wipe in wipes if wipe > time), default=math.inf)
        posts = self.chain.posts[node]
        return [post for post in posts if first <= post.sent < last and post.how in ("next", "snapshot")]

    def heights(self, node, sent, answered):
        """The height that the node must have had at a question, and the greatest that it can have had at the answer."""
        posts = self.blocks_posted(node, sent)
        return (max((post.height for post in posts if post.status == 204 and post.answered <= sent), default=0),
                max((post.height for post in posts if post.sent <= answered), default=0))

    def heard(self, node, height, time):
        """When the disk that the node had at that time acknowledged that height."""
        posts = self.blocks_posted(node, time)
        return min((post.answered for post in posts if post.status == 204 and post.height >= height), default=time)

    def excuses(self, refusal):
        """Its payer cheats, the node had not heard of its funds, or the chain had given its nonce to another."""
        least, most = self.heights(refusal.node, refusal.sent, refusal.answered)
        if self.cheats(refusal.tx):
            return True
        if refusal.code == "unfunded":
            return least < self.chain.payments[refusal.tx].funded
        replaced = self.settled_height(refusal.tx) <= most and refusal.tx not in self.confirmed
        return refusal.code == "conflict" and replaced
