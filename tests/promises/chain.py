"""A chain of this folder's own. It confirms payments that some pool has shown, each payer's in the order of nonces."""

import collections
import time

from .chain_record import CHEATS, Block
from .steps import hash_of


async def tell(node, height, wallet, balance, next_nonce=1, confirmed=(), **more):
    """Posts a block that changes one account. `confirmed` are transactions."""
    account = {"key": wallet.key.hex(), "balance": balance, "next_nonce": next_nonce}
    await node.take_block(height, confirmed, [account], **more)


class Chain:
    def __init__(self, record, economy, random):
        self.record, self.economy, self.random = record, economy, random
        self.branch, self.accounts = [], [{}]  # The numbers of the best branch, and the accounts after each block.
        self.waiting = collections.defaultdict(dict)  # Payer, then nonce, then each spend and when it was first seen.

    def notice(self, tx):
        """It takes the payments of half of the overspenders, and of no other cheat."""
        if payment := self.record.payments.get(tx):
            lucky = payment.role == "overspender" and payment.payer < "8"
            if lucky or payment.role not in {*CHEATS, "ignored", "burst", "listed"}:
                self.waiting[payment.payer].setdefault(payment.nonce, {}).setdefault(tx, time.time())

    def reorganise(self, depth):
        """Puts as many other blocks in place of the newest. They confirm less, and choose between rivals anew."""
        depth = min(depth, len(self.branch) - 1)
        del self.branch[len(self.branch) - depth :]
        for _ in range(depth):
            self.make_block(share=0.2)

    def make_block(self, share=0.5):
        """Confirms what that share of the payers have waiting."""
        parent = self.branch[-1] if self.branch else 0
        accounts, funds = self.accounts[parent], self.economy.funds[len(self.branch) + 1]
        changed = {key: (balance, self.economy.first_nonces.get(key, 1)) for key, balance in funds.items()}
        confirmed = self.economy.listed.pop(len(self.branch) + 1, [])
        changed |= {self.record.payments[tx].payer: (0, 2) for tx in confirmed}
        for payer, nonces in self.waiting.items():
            if payer in accounts and self.random.random() < share:
                balance, nonce = accounts[payer]
                while (tx := self._choose(nonces.get(nonce))) and self.record.payments[tx].cost <= balance:
                    balance, nonce = changed[payer] = balance - self.record.payments[tx].cost, nonce + 1
                    confirmed.append(tx)
        self.accounts.append(accounts | changed)
        self.record.blocks.append(Block(time.time(), confirmed, changed, parent))
        self.branch.append(len(self.record.blocks))

    def _choose(self, spends):
        if not spends:
            return None
        tx = self.random.choice(sorted(spends))
        if self.record.alert_seconds and self.record.payments[tx].role == "double-spender":
            return tx if time.time() > spends[tx] + 2 * self.record.alert_seconds else None
        return self.economy.private_rivals.get(tx, tx)

    def ancestors(self, number):
        """That block's branch, from its first block on."""
        numbers = []
        while number:
            numbers.append(number)
            number = self.record.blocks[number - 1].parent
        return numbers[::-1]

    def described(self, number, height):
        block = self.record.blocks[number - 1]
        bodies = [self.economy.bodies[tx].hex() for tx in block.confirmed]
        return {"height": height, "hash": hash_of(number), "time": int(block.made), "transactions": bodies, "failed": []}

    def step(self, held, kept, wanted, whole, more_keys):
        """From the branch `held`, of which `kept` blocks stand, to the end of the branch `wanted`."""
        numbers, after = wanted[kept:], self.accounts[wanted[-1]]
        changed = {key for number in held[kept:] + numbers for key in self.record.blocks[number - 1].accounts}
        return {
            "keep": {"height": kept, "hash": hash_of(held[kept - 1] if kept else 0)},
            "blocks": [self.described(number, at) for at, number in enumerate(numbers, kept + 1)],
            "accounts": [dict(zip(("key", "balance", "next_nonce"), (key, *after.get(key, (0, 0)))))
                         for key in (after if whole else changed.union(more_keys))],
        }
