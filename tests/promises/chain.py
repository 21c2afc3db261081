"""A chain of this folder's own. It confirms payments that some pool has shown, each payer's in the order of nonces."""

import collections
import time

from .chain_record import CHEATS, Block
from .wallet import HEAD


async def tell(node, height, wallet, balance, next_nonce=1, confirmed=(), **more):
    """Posts a block that changes one account."""
    account = {"key": wallet.key.hex(), "balance": balance, "next_nonce": next_nonce}
    block = {"height": height, "confirmed": confirmed, "accounts": [account], **more}
    assert (await node.api.post_block(node.chain_token(), **block)).status == 204


class Chain:
    def __init__(self, record, economy, random):
        self.record, self.economy, self.random = record, economy, random
        self.accounts = {}
        self.waiting = collections.defaultdict(dict)  # Payer, then nonce, then each spend and when it was first seen.

    def notice(self, tx):
        payment = self.record.payments.get(tx)
        if payment and payment.role not in CHEATS and payment.role != "ignored":
            self.waiting[payment.payer].setdefault(payment.nonce, {}).setdefault(tx, time.time())

    def make_block(self, settling=True):
        height = len(self.record.blocks) + 1
        changed = {key: (balance, 1) for key, balance in self.economy.funds[height].items()}
        confirmed = []
        for payer, nonces in self.waiting.items():
            if settling and payer in self.accounts and self.random.random() < 0.5:
                balance, nonce = self.accounts[payer]
                while tx := self._choose(nonces.get(nonce)):
                    amount, fee = HEAD.unpack_from(self.economy.bytes[tx])[4:6]
                    balance, nonce = changed[payer] = balance - amount - fee, nonce + 1
                    confirmed.append(tx)
        self.accounts |= changed
        self.record.blocks.append(Block(time.time(), confirmed, changed))

    def _choose(self, spends):
        if not spends:
            return None
        tx = self.random.choice(sorted(spends))
        if self.record.alert_seconds and self.record.payments[tx].role == "double-spender":
            return tx if time.time() > spends[tx] + 2 * self.record.alert_seconds else None
        return self.economy.private_rivals.get(tx, tx)

    def document(self, first, last):
        """The blocks from one height to another, as one."""
        blocks = self.record.blocks[first - 1 : last]
        accounts = {key: account for block in blocks for key, account in block.accounts.items()}
        return {
            "height": last,
            "confirmed": [tx for block in blocks for tx in block.confirmed],
            "accounts": [{"key": key, "balance": one[0], "next_nonce": one[1]} for key, one in accounts.items()],
        }
