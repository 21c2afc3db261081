"""Turns "the chain has this block" into a step of `POST /v1/chain`. It shares no code with the product's feeders."""

import hashlib
import json
import struct

ZEROS = "0" * 64
NO_BLOCK = {"height": 0, "hash": ZEROS}


def hash_of(name):
    """A block that is given no hash has that of its height."""
    return f"{name:064x}" if isinstance(name, int) else hashlib.sha256(name.encode()).hexdigest()


def place(block):
    return {"height": block["height"], "hash": block["hash"]}


def heartbeat(head, **members):
    """A step that changes nothing. `head` is the answer of `GET /v1/chain`."""
    step = {"version": head["version"], "keep": place(head), "blocks": [], "accounts": [], "final": head["final"]}
    return step | {"newest": True, "makers": None} | members


def snapshot_lines(step):
    """The same step, as the body of `PUT /v1/chain/snapshot`."""
    first = {name: value for name, value in step.items() if name not in ("blocks", "accounts")}
    accounts = sorted(step["accounts"], key=lambda account: account["key"])
    lines = first, *step["blocks"], *accounts, {"accounts": len(accounts)}
    return [json.dumps(line).encode() + b"\n" for line in lines]


class Teller:
    """The chain's software beside one node. It remembers the accounts of each block, since a fork must restate them."""

    def __init__(self):
        self.changes = {}  # By a block's hash: its parent's, and the accounts that it changed.
        self.makers = None

    def step(self, head, height, confirmed=(), accounts=(), *, time, hash=None, parent=None, failed=(), since=None,
             snapshot=False, catching_up=False, charges=False, **members):
        """`confirmed` and `failed` are transactions. `members` go into the step, and `makers` is remembered.

        The block goes on `parent`, or else on the node's newest block below it, and those above that are dropped.
        If the node has the block already, the step is a heartbeat.
        With `since`, empty blocks fill the heights above that one. Any other heights are skipped.
        A `snapshot` lists just these accounts, and one that is "whole" also those that earlier blocks changed.
        `charges` adds the account of each payer who is not listed.
        """
        self.makers = members.get("makers", self.makers)
        step = heartbeat(head, newest=not catching_up, makers=self.makers) | members
        known, name = [NO_BLOCK, *map(place, head["recent"]), place(head)], hash or hash_of(height)
        if {"height": height, "hash": name} in known and not snapshot:
            return step | {"newest": step["newest"] and height == head["height"]}

        below = [block for block in known if block["height"] < height and parent in (None, block["hash"])]
        unknown = {"height": height - 1, "hash": parent} if height > 1 else NO_BLOCK
        keep = max(below, key=lambda block: block["height"], default=unknown)
        changed = {account["key"]: account for account in accounts}
        if charges:
            changed = self._charged(keep["hash"], [*confirmed, *failed]) | changed
        empty = range(height if since is None else max(since, keep["height"]) + 1, height)
        blocks = [{"height": each, "hash": hash_of(f"{each} below {hash}" if hash else each), "time": time,
                   "transactions": [], "failed": []} for each in empty]
        blocks.append({"height": height, "hash": name, "time": time,
                       "transactions": [raw.hex() for raw in confirmed], "failed": [raw.hex() for raw in failed]})

        listed = {} if snapshot is True else self._accounts(keep["hash"]) if snapshot else self._undone(head, keep)
        self.changes |= {block["hash"]: (keep["hash"], {}) for block in blocks}
        self.changes[name] = (ZEROS if snapshot is True else keep["hash"]), changed
        return step | {"keep": keep, "blocks": blocks, "accounts": list((listed | changed).values())}

    def _changes_down_from(self, name, stop=None):
        while name in self.changes and name != stop:
            name, changed = self.changes[name]
            yield changed

    def _accounts(self, name):
        changes = reversed([*self._changes_down_from(name)])
        return {key: account for changed in changes for key, account in changed.items()}

    def _undone(self, head, keep):
        """The accounts that the dropped blocks changed, as they were before."""
        changes = self._changes_down_from(head["hash"], keep["hash"])
        dropped = [account for changed in changes for account in changed.values()]
        before = self._accounts(keep["hash"]) if dropped else {}
        return {it["key"]: before.get(it["key"], dict.fromkeys(it, 0) | {"key": it["key"]}) for it in dropped}

    def _charged(self, parent, payments):
        accounts, before = {}, self._accounts(parent) if payments else {}
        for raw in payments:
            key, (amount, fee, nonce) = raw[5:37].hex(), struct.unpack_from("<QQQ", raw, 69)
            was = accounts.get(key) or before.get(key) or {"balance": 0, "next_nonce": 0}
            accounts[key] = {"key": key, "balance": max(0, was["balance"] - amount - fee),
                             "next_nonce": max(was["next_nonce"], nonce + 1)}
        return accounts
