"""Records what shops are told is pledged, while nodes fail, customers cheat and blocks fork."""

import http.client
import json
import random
import shutil
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from types import SimpleNamespace

from makers_chain import BLOCK_BYTES, MakersChain, terms_of
from nodes import OCTETS, wait_for
from payments import Wallet, tx_id
from promises.proxy import Network as Wires

SHOP, BALANCE, BLOCK_SECONDS = b"\x05" * 32, 10**9, 1
FAULTS = "kill", "pause", "cut", "restore", "wipe"
BROKEN = OSError, http.client.HTTPException
FLAGS = ["--ledger", "chain"]


def ask(node, method, target, body=None):
    """Nothing if the node is away. A paused one holds nobody up for long."""
    connection = http.client.HTTPConnection(node.api, timeout=1)
    with suppress(*BROKEN), ExitStack() as stack:
        stack.callback(connection.close)
        connection.request(method, target, body, OCTETS if body else {})
        answer = connection.getresponse()
        return json.loads(answer.read()) if answer.status < 300 else None
    return None


class Recorder:
    """Two public nodes, three makers of which one is at home, and two shops at home. Each link has a delay."""

    faults = FAULTS

    def __init__(self, network, seed, cheats):
        self.random, self.network = random.Random(seed), network
        self.honest, self.cheats = [Wallet() for _ in range(8)], [Wallet() for _ in range(cheats)]
        self.chain = MakersChain({wallet.account(0)["key"]: BALANCE for wallet in self.honest + self.cheats})
        self.sales, self.promised, self.told_twice = {}, set(), []  # the first is by id
        self.restored, self.counts = set(), Counter()
        self.is_over, self.is_calm, self.errors = threading.Event(), threading.Event(), []
        self.cursors, self.told = {}, {}
        self.dropped_before = {}  # by sale, how many blocks

    def __enter__(self):
        dials = {"hub0": [], "hub1": ["hub0"], "maker0": ["hub0", "hub1"], "maker1": ["hub1", "hub0", "maker0"],
                 "maker2": ["hub0", "hub1", "maker1"], "shop0": ["hub0", "maker0"], "shop1": ["hub1", "hub0"]}
        self.wires = Wires([(name, peer, self.random.uniform(0.005, 0.04)) for name in dials for peer in dials[name]])
        self.nodes = {}
        for name, peers in dials.items():
            start = self.network.home if name in ("maker2", "shop0", "shop1") else self.network.public
            flags = FLAGS + ["--make-blocks", BLOCK_BYTES] * name.startswith("maker")
            node = self.nodes[name] = start(*(SimpleNamespace(listen=f"127.0.0.1:{self.wires.ports[name, peer]}")
                                              for peer in peers), flags=flags)
            self.wires.addresses[name] = node.listen
            self.wires.apply()
        self.makers, self.shops = ([node for name, node in self.nodes.items() if name.startswith(kind)]
                                   for kind in ("maker", "shop"))
        self.chain.start(self.nodes.values(), self.makers)
        return self

    def __exit__(self, *_):
        self.chain.stop()
        self.wires.close()

    def run(self, seconds):
        """Returns once a last sale has been pledged with all nodes back, and a block has followed it."""
        threads = [self.keep_doing(0.05, self.listen, shop) for shop in self.shops]
        threads.append(self.keep_doing(BLOCK_SECONDS, self.make_block))
        try:
            self.await_a_pledge()
            threads += [self.keep_doing(0.05, self.sell), *(self.keep_doing(0.3, self.cheat) for _ in range(3))]
            kinds, end = [], time.monotonic() + seconds
            while time.monotonic() < end and not self.errors:
                kinds = kinds or self.random.sample(self.faults, len(self.faults))
                self.inflict(kinds.pop())
                time.sleep(self.random.uniform(0, 4))
            self.is_calm.set()
            self.await_a_pledge()
        finally:
            self.is_over.set()
            for thread in threads:
                thread.join()
        assert not self.errors, self.errors
        builder = self.random.choice(sorted(self.chain.builders, key=self.makers.index))
        wait_for(lambda: self.chain.build(builder), "a last block")

    def keep_doing(self, pause, deed, *arguments):
        def repeat():
            try:
                while not self.is_over.wait(pause):
                    deed(*arguments)
            except Exception as error:
                self.errors.append(error)
                raise

        thread = threading.Thread(target=repeat)
        thread.start()
        return thread

    def await_a_pledge(self):
        """A block may come before the last signature. So the tries must not keep step with the blocks."""
        tries = set()

        def is_pledged():
            if len(self.chain.roster) < len(self.makers):
                return tries.clear()
            tries.add(self.offer(self.cheats.pop().pay(SHOP), self.nodes["hub0"]))
            time.sleep(self.random.uniform(0.5, 1.5) * BLOCK_SECONDS)
            return tries & self.promised

        wait_for(is_pledged, "a sale to be pledged", 90)

    def offer(self, raw, node, query=""):
        if terms_of(raw).payee == SHOP.hex():
            self.sales[tx_id(raw)] = raw
            self.dropped_before.setdefault(tx_id(raw), len(self.chain.dropped))
        return (ask(node, "POST", "/v1/transactions" + query, raw) or {}).get("id")

    def any_node(self):
        return self.random.choice(list(self.nodes.values()))

    def sell(self):
        """One wallet makes half of the payments. A hub keeps what it has acknowledged, since none is ever wiped."""
        raw = self.random.choice([self.honest[0], self.random.choice(self.honest)]).pay(SHOP)
        while not self.offer(raw, self.nodes["hub1"]) and not self.is_over.wait(0.2):
            pass

    def cheat(self):
        if self.is_calm.is_set() or len(self.cheats) < 60:
            return
        wallet, kind = self.cheats.pop(), self.random.choice(["race", "cancel", "drain"])
        sale, maker = wallet.pay(SHOP, nonce=int(kind == "drain")), self.random.choice(self.makers)
        self.offer(sale, self.any_node())
        if kind == "drain":
            self.offer(wallet.pay(nonce=0), self.any_node())
        for _ in range(40 if kind == "cancel" else self.random.randrange(8)):
            if tx_id(sale) not in self.promised:
                time.sleep(0.05)
        self.offer(wallet.pay(nonce=0, fee=900, amount=BALANCE - 900), maker, "?replace=true")
        self.counts[f"{kind}s"] += 1
        self.counts[f"{kind}s after the pledge"] += tx_id(sale) in self.promised

    def listen(self, shop):
        page = ask(shop, "GET", f"/v1/events?payee={SHOP.hex()}&after={self.cursors.get(shop, '')}")
        for event in page["events"] if page else ():
            if event["type"] in ("gap", "start"):
                self.told[shop] = set()
            elif event["type"] == "pledged":
                self.told_twice += [event["id"]] if event["id"] in self.told[shop] else []
                self.told[shop].add(event["id"])
                self.promised.add(event["id"])
        self.cursors[shop] = page["next_after"] if page else self.cursors.get(shop, "")

    def make_block(self):
        """A maker whose sheets are 3 s old at a hub leaves the roster, and one that answers joins it."""
        chain = self.chain
        status = ask(self.nodes["hub0"], "GET", "/v1/status") or {}
        ages = {each["key"]: each["sheet_age_ms"] for each in status.get("makers", [])}
        answering = []
        for maker in self.makers:
            key = (ask(maker, "GET", "/v1/status") or {}).get("maker_key")
            is_absent = (ages.get(chain.roster.get(maker)) or 0) > 3000 and chain.builders - {maker}
            if is_absent or (key and key != chain.roster.get(maker)):
                self.counts["makers dropped" if is_absent else "makers let in"] += 1
                chain.set_key(maker, None if is_absent else key)
            answering += [maker] if key and maker in chain.builders else []
        if answering and not self.is_calm.is_set() and self.random.random() < 0.15:
            chain.fork(self.random.choice([1, 2]))
        if answering:
            chain.build(self.random.choice(answering))

    def inflict(self, kind):
        """A maker loses a disk only while all three may build, so that the chain always has one that has lost none."""
        may_lose_disk = kind not in ("restore", "wipe") or len(self.chain.builders) == len(self.makers)
        node = self.random.choice(self.makers * 2 * may_lose_disk + self.shops)
        name, away = next(name for name in self.nodes if self.nodes[name] is node), self.random.uniform(0.2, 5)
        self.counts[f"{kind} of a {name[:-1]}"] += 1
        backup = node.data.with_suffix(".backup")
        if kind in ("pause", "restore"):
            node.pause()
            shutil.copytree(node.data, backup) if kind == "restore" else time.sleep(away)
            node.resume()
        if kind == "cut":
            self.wires.cuts.append([name])
            self.wires.apply()
        if kind in ("cut", "restore"):
            time.sleep(away)
            self.wires.cuts.clear()
            self.wires.apply()
        if kind in ("kill", "restore", "wipe"):
            node.kill()
            time.sleep(self.random.uniform(0, away))
            if kind != "kill":
                self.replace_folder(node, backup if kind == "restore" else None)
            if kind == "restore":
                self.restored.add(node)
            node.restart()

    def replace_folder(self, node, backup):
        shutil.rmtree(node.data)
        if backup:
            backup.rename(node.data)

    def unpaid(self):
        """The pledged sales that the chain lacks, by their excuse."""
        chain, found = self.chain, {}
        for sale_id in self.promised - chain.confirmed():
            sale = terms_of(self.sales[sale_id])

            def spends_in(blocks, sale=sale):
                """The payer's, each with its nonce."""
                spends = ((text, terms_of(bytes.fromhex(text))) for block in blocks for text in block.transactions)
                return [(spend.nonce, text) for text, spend in spends if spend.payer == sale.payer]

            standing = dict(spends_in(chain.blocks))
            if any(nonce < sale.nonce and standing.get(nonce, text) != text
                   for nonce, text in spends_in(chain.dropped[self.dropped_before[sale_id]:])):
                excuse = "a fork replaced an earlier nonce"
            elif sale.nonce in dict(spends_in(block for block in chain.blocks
                                              if chain.built_by.get(block.hash) in self.restored)):
                excuse = "a restored maker built its rival"
            else:
                excuse = None
            found.setdefault(excuse, []).append(sale_id)
        return found

    def summary(self):
        counts = {"sales": len(self.sales), "pledged": len(self.promised), "blocks": len(self.chain.blocks),
                  "dropped blocks": len(self.chain.dropped), **dict(sorted(self.counts.items()))}
        return json.dumps(counts | {f"unpaid: {excuse}": len(ids) for excuse, ids in self.unpaid().items()})
