"""A chain that forks, and a node's view of it: the blocks and snapshots that the node was given."""

import collections
import dataclasses
import functools
import os

RICH = 10**15
NO_BLOCK = "00" * 32


class Block:
    def __init__(self, parent, txs, accounts, time):
        self.parent, self.txs, self.accounts, self.time = parent, txs, accounts, int(time)
        self.branch = (parent.branch if parent else ()) + (self,)
        self.height, self.hash = len(self.branch), os.urandom(32).hex()

    def __getstate__(self):
        """Without the links to other blocks, which are too deep for pickle. A view has the hashes."""
        return {name: value for name, value in vars(self).items() if name not in ("parent", "branch")}

    def leads_to(self, other):
        return other.branch[self.height - 1:self.height] == (self,)


@dataclasses.dataclass(frozen=True)
class Step:
    """A step or snapshot that takes a node from the height `base` to `top`, and has the blocks above `since`."""
    base: int
    top: Block
    since: int
    snapshot: bool = False

    def shared_with(self, tip):
        """As much of it as leads to that block, or nothing."""
        kept = [block for block in self.top.branch[self.since:] if block.leads_to(tip)]
        return dataclasses.replace(self, top=kept[-1]) if kept else None


class View:
    def __init__(self, steps=()):
        self.steps = steps
        self.hashes = {block.hash for block in steps[-1].top.branch} if steps else set()

    @functools.cached_property
    def listed(self):
        """The heights whose blocks the node was told."""
        return {height for step in self.steps for height in range(step.since + 1, step.top.height + 1)}

    def shared_with(self, tip):
        return View(tuple(filter(None, (step if step.top.leads_to(tip) else step.shared_with(tip)
                                        for step in self.steps))))


class Chain:
    def __init__(self, keys, time):
        self.spends = collections.defaultdict(list)  # (payer, nonce): (block, id), on every branch
        self.history = collections.defaultdict(list)  # payer: the blocks that change its account
        self.tip = None
        self.add([], {key: (RICH, 0) for key in keys}, time)

    def add(self, txs, accounts, time):
        self.tip = self.make(txs, accounts, time)

    def make(self, txs, accounts, time):
        """A block on the tip."""
        block = Block(self.tip, txs, accounts, time)
        for tx in txs:
            self.spends[tx.payer, tx.nonce].append((block, tx.id))
        for key in accounts:
            self.history[key].append(block)
        return block

    def account(self, key, hashes):
        """The balance and the next nonce, on the branch that has those hashes."""
        return next((block.accounts[key] for block in reversed(self.history[key]) if block.hash in hashes), (0, 0))

    def spend(self, tx, view):
        """The block that spent the payment's nonce and the id that it confirmed, or two Nones."""
        spends = self.spends.get((tx.payer, tx.nonce), ())
        return next((spend for spend in spends if spend[0].hash in view.hashes), (None, None))

    def verdicts(self, tx, view):
        """What a node that has the payment and that view may say of it."""
        block, winner = self.spend(tx, view)
        if not block:
            return {"open"}
        if winner == tx.id:
            return {"confirmed"} if block.height in view.listed else {"confirmed", "open"}
        return {"replaced"} if block.height in view.listed else {"replaced", "open"}
