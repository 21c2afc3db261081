"""A chain whose blocks are the drafts of real makers' nodes, and which keeps the chain's rules for its roster."""

import os
import struct
import sys
import threading
import time
from collections import namedtuple
from contextlib import suppress

from nodes import ROOT
from payments import tx_id

sys.path.append(str(ROOT / "clients/python"))
from larkspur import Block, Feeder, LarkspurError, Tip  # noqa: E402

BLOCK_BYTES, UNFINAL_BLOCKS = 1 << 20, 2
Terms = namedtuple("Terms", "payer payee amount fee nonce")


def terms_of(raw):
    payer, payee, *numbers = struct.unpack_from("<32s32sQQQ", raw, 5)
    return Terms(payer.hex(), payee.hex(), *numbers)


class MakersChain:
    """It is its feeders' `ChainSource`. All its other methods are for one thread."""

    terms_of = staticmethod(terms_of)

    def __init__(self, balances):
        self.blocks, self.dropped, self.final = [], [], 0
        self.states = {"0" * 64: {key: (balance, 0) for key, balance in balances.items()}}
        self.roster, self.epoch = {}, 0  # by node, its key
        self.builders, self.lets_in, self.built_by = set(), {}, {}
        self.feeders, self.threads, self.stopped = {}, [], threading.Event()

    def tip(self):
        blocks = self.blocks
        return Tip(len(blocks), blocks[-1].hash, min(self.final, len(blocks)))

    def block(self, height):
        blocks = self.blocks
        return blocks[height - 1] if 0 < height <= len(blocks) else None

    def accounts(self, block_hash, keys):
        found = [(key, *self.states[block_hash].get(key, (0, 0))) for key in keys]
        return [{"key": key, "balance": balance, "next_nonce": nonce} for key, balance, nonce in found]

    def all_accounts(self, block_hash):
        return self.accounts(block_hash, sorted(self.states[block_hash]))

    def start(self, nodes, makers):
        self.roster = {maker: maker.status()["maker_key"] for maker in makers}
        self.builders = set(makers)
        self.add([], changed=self.states["0" * 64])
        for node in nodes:
            def token(node=node):
                return (node.data / "chain.token").read_text()

            self.feeders[node] = Feeder(self, node.api, token=token, timeout=0)
            self.threads.append(threading.Thread(target=self.feeders[node].run, args=[self.stopped, lambda why: None]))
            self.threads[-1].start()

    def stop(self):
        self.stopped.set()
        for thread in self.threads:
            thread.join()

    def add(self, payments, changed=()):
        parent = self.blocks[-1].hash if self.blocks else "0" * 64
        state, changed = dict(self.states[parent]), set(changed)
        for payer, payee, amount, fee, nonce in map(self.terms_of, payments):
            balance, next_nonce = state[payer]
            assert nonce == next_nonce and amount + fee <= balance, "no chain could confirm this draft"
            state[payer] = balance - amount - fee, nonce + 1
            state[payee] = state.get(payee, (0, 0))[0] + amount, state.get(payee, (0, 0))[1]
            changed |= {payer, payee}
        block = Block(len(self.blocks) + 1, os.urandom(32).hex(), parent, int(time.time()),
                      [raw.hex() for raw in payments], sorted(changed),
                      makers={"epoch": self.epoch, "keys": list(self.roster.values())})
        self.states[block.hash] = state
        self.blocks = [*self.blocks, block]
        self.final = max(self.final, block.height - UNFINAL_BLOCKS, 1)
        self.builders |= {node for node, height in self.lets_in.items() if height <= self.final}
        return block

    def build(self, maker):
        """Returns whether the maker gave a draft."""
        assert maker in self.builders
        parent = self.blocks[-1]
        with suppress(LarkspurError, OSError):
            draft = self.feeders[maker].draft(parent.hash, int(time.time()), BLOCK_BYTES)
            block = self.add([bytes.fromhex(entry["hex"]) for entry in draft["entries"]])
            self.built_by[block.hash] = maker
            for node, key in self.roster.items():
                if draft["complete"] and key in parent.makers["keys"]:
                    self.lets_in.setdefault(node, block.height)
            return True
        return False

    def fork(self, depth):
        keep = max(len(self.blocks) - depth, self.final)
        self.dropped += self.blocks[keep:]
        self.blocks = self.blocks[:keep]
        self.lets_in = {node: height for node, height in self.lets_in.items() if height <= keep}

    def set_key(self, maker, key):
        """From the next block on it has this key, as a newcomer, or none. It builds on no branch meanwhile."""
        self.builders.discard(maker)
        self.lets_in.pop(maker, None)
        self.roster = {node: its for node, its in (self.roster | {maker: key}).items() if its}
        self.epoch += 1

    def confirmed(self):
        return {tx_id(bytes.fromhex(text)) for block in self.blocks for text in block.transactions}
