"""A chain for the clients' feeders, which read it from a file. It shares no code with the product.

The file has the `tip`, the unpruned `blocks` by height, and by hash the `states` that the chain still has.
Every state also has so many `fillers`, and a block has `bulk` further copies of its first payment, by other payers.
"""

import json
import os
import struct
import time

from payments import Wallet

FUNDS = 2**63  # more than a JavaScript number holds


class ForkingChain:
    def __init__(self, file, payers=4):
        self.file, self.wallets = file, [Wallet() for _ in range(payers)]
        self.blocks, self.states = [], [{wallet.account(0)["key"]: (FUNDS, 0) for wallet in self.wallets}]
        self.final, self.newest, self.pruned, self.keeps_states = 0, True, 0, True
        self.fillers, self.breaks = 0, False
        self.keys = set(self.states[0])  # on any branch
        self.add()

    def pay(self, wallet, payee=bytes(32), **terms):
        return wallet.pay(payee, nonce=self.states[-1][wallet.account(0)["key"]][1], **terms)

    def add(self, payments=(), failed=(), **more):
        state, changed = dict(self.states[-1]), set()
        for raw in *payments, *failed:
            payer, payee, amount, fee, nonce = struct.unpack_from("<32s32sQQQ", raw, 5)
            payer, payee, amount = payer.hex(), payee.hex(), amount * (raw in payments)
            state[payer] = state[payer][0] - amount - fee, nonce + 1
            state[payee] = state.get(payee, (0, 0))[0] + amount, 0
            changed |= {payer, payee}
        parent = self.blocks[-1]["hash"] if self.blocks else "0" * 64
        self.blocks.append({"height": len(self.blocks) + 1, "hash": os.urandom(32).hex(), "parent": parent,
                            "time": int(time.time()), "changed": sorted(changed),
                            "transactions": [raw.hex() for raw in payments], "failed": [raw.hex() for raw in failed],
                            **more})
        self.states.append(state)
        self.keys |= changed
        return self

    def drop(self, count):
        del self.blocks[len(self.blocks) - count:], self.states[len(self.states) - count:]
        return self

    def publish(self):
        tip = {"height": len(self.blocks), "hash": self.blocks[-1]["hash"], "final": self.final, "newest": self.newest}
        states = [*zip(self.blocks, self.states[1:])][self.pruned if self.keeps_states else -1:]
        self.file.with_suffix(".new").write_text(json.dumps({
            "tip": tip, "blocks": {block["height"]: block for block in self.blocks[self.pruned:]},
            "states": {block["hash"]: {key: [*map(str, it)] for key, it in state.items()} for block, state in states},
            "fillers": self.fillers, "breaks": self.breaks}))
        self.file.with_suffix(".new").replace(self.file)
        return self

    def assert_is_at(self, node):
        head = node.chain()
        assert (head["height"], head["hash"]) == (len(self.blocks), self.blocks[-1]["hash"])
        for key in self.keys:
            account = node.get(f"/v1/accounts/{key}")
            assert (account["balance"], account["next_nonce"]) == self.states[-1].get(key, (0, 0))
