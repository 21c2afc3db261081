"""Data folders of earlier releases: how one is made, and what its own program answers from it.

`old_folders.py COMMIT [PROGRAM]` builds that release, and writes its folders to tests/data/old-folders. In each, a
shop's node lives through forks, snapshots and a restart, and is killed under load.

  direct    sends its own payments by stems
  proxied   sends them through a proxy
  rotated   is built to keep 48 KiB of events, so that a small folder has checkpoints and has lost old events;
            only formats 1 and 2 have checkpoints
"""

import contextlib
import hashlib
import http.client
import json
import lzma
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from nodes import MAKER, ROOT, Network, Node, makers_of, preloading, wait_for
from payments import Wallet, tx_id
from socks_proxies import Microsocks

FOLDERS = ROOT / "tests/data/old-folders"
SHOPS = [bytes([number]) * 32 for number in (1, 2, 3, 4)]  # the last is never paid
CHAIN = ["--ledger", "chain", "--block-timeout", 600]
BALANCE = 10**9
FIRST_FORMAT_WITH_STEPS = 6
WATCH = "/v1/watches/shops"


def clock_at(file, seconds):
    """The environment of a node whose wall clock stands still there."""
    file.with_suffix(".new").write_text(str(seconds))
    file.with_suffix(".new").replace(file)
    return preloading("tests/libjumping_clock.so", JUMPING_CLOCK=str(file))


def after_a_boot(file, seconds):
    """The same. Within one boot, a node would add the real time since its folder was made to that of its blocks."""
    Path(f"{file}.boot").write_text("a later boot\n")
    return clock_at(file, seconds)


class OldNode(Node):
    """A release up to `96436352`, which takes blocks and not steps."""

    def post_block(self, block):
        return self.request("POST", "/v1/chain/blocks", json.dumps(block), self.chain_header())

    def take_block(self, height, confirmed=(), accounts=(), **more):
        block = {"height": height, "confirmed": list(map(tx_id, confirmed)), "accounts": list(accounts), **more}
        answer = self.post_block(block)
        assert answer.status == 204, answer.body


def network_of(program, folder):
    takes_steps = b"--make-blocks" in subprocess.check_output([program, "node", "--help"])
    kind = Node if takes_steps else OldNode
    return Network(folder, type("Release", (kind,), {"program": (program, *Node.program[1:])}))


def start_on_copy(network, original, env, *peers, flags=()):
    shutil.copytree(original, network.folder / f"node{len(network.nodes)}")
    return network.home(*peers, listen=None if peers else "127.0.0.1:0", flags=[*CHAIN, *flags], env=env)


def events_of(node, key, after=""):
    events = []
    while (page := node.get(f"/v1/events?payee={key}&limit=10000&after={after}"))["events"]:
        events, after = events + page["events"], page["next_after"]
    return events


def format_of(folder):
    return int((folder / "format").read_text().split()[3].rstrip(","))


def name_of(text):
    return hashlib.sha256(text.encode()).hexdigest()


class Story:
    """`scale` is about a tenth of the payments."""

    def __init__(self, network, proxy, scale):
        self.clock, self.now, self.proxy, self.scale = network.folder / "clock", int(time.time()), proxy, scale
        self.env = clock_at(self.clock, self.now)
        config = network.folder / "node.toml"
        config.write_text("[protocol]\nclock_probation = 1\n")  # so that what expires is really deleted
        flags = [*CHAIN, "--config", config]
        self.hub, self.stranger = (network.public(flags=flags, env=self.env) for _ in range(2))
        self.shop = network.home(
            self.hub, flags=flags + (["--send-proxy", proxy.address] if proxy else []), env=self.env
        )
        self.payers = [Wallet() for _ in range(max(40, scale))]
        self.unused, self.tip = iter(self.payers), None
        self.roles, self.blocks = {}, {}
        self.takes_since = format_of(self.shop.data) >= 3

    def pay(self, role, count=1, node=None, payer=None, **fields):
        """By new payers, to each shop in turn, and through the hub unless the role says that they are own."""
        payments = []
        for _ in range(-(-count // 50)):
            wallet = payer or next(self.unused)
            for _ in range(min(50, count - len(payments))):
                shop = SHOPS[len(payments) % 3] if "elsewhere" not in role else bytes(32)
                payments.append(wallet.pay(**{"payee": shop, "size": 170, "minutes": 50} | fields))
        self.roles.setdefault(role, []).extend(payments)
        if node is not False:
            (node or (self.shop if role.startswith("own") else self.hub)).accept(payments)
            wait_for(lambda: self.shop.state(payments[-1]) == "seen", role)
            self.shop.wait_holds(payments)
        return payments

    def block(self, name, height, confirmed=(), parent=None, accounts=(), **more):
        spent = {payment[5:37].hex(): int.from_bytes(payment[85:93], "little") + 1 for payment in confirmed}
        accounts = [
            *accounts,
            *({"key": key, "balance": BALANCE // 2, "next_nonce": nonce} for key, nonce in spent.items()),
        ]
        self.tip = {
            "height": height,
            "hash": name_of(name),
            "parent": name_of(parent) if parent else "0" * 64,
            "confirmed": list(map(tx_id, confirmed)),
            "accounts": accounts,
            **{name: value for name, value in more.items() if name != "since" or self.takes_since},
        }
        self.blocks[name] = {"height": height, "hash": name_of(name)}
        self.repeat_block()

    def repeat_block(self):
        for node in self.hub, self.shop:
            wait_for(
                lambda node=node: self.bring(node) and node.status()["watching"],
                "the block",
                120,
            )
        for shop in SHOPS:
            events_of(self.shop, shop.hex())

    def double_spend(self, role):
        payer = next(self.unused)
        self.pay(role, payer=payer, nonce=0)
        return self.pay("rival elsewhere", node=False, payer=payer, nonce=0)

    def contest(self):
        """A node that was cut off brings a rival."""
        rival = self.double_spend("contested")
        assert self.bring(self.stranger)
        self.stranger.accept(rival)
        self.stranger.stop()
        self.stranger.flags += ["--connect", self.hub.listen]
        self.stranger.start()
        self.shop.wait_holds(rival)
        self.stranger.stop()

    def bring(self, node):
        return node.post_block(self.tip).status == 204

    def let_time_show(self):
        self.repeat_block()

    def skip_blocks(self, listed, earlier, account):
        self.block("snapshot", 110, listed + earlier, "branch again", [account], snapshot=True, since=110)
        self.block("unheard of", 111, self.pay("never sent", node=False), "snapshot")
        wait_for(lambda: events_of(self.shop, SHOPS[3].hex())[-1].get("height") == 111, "the gap", 120)

    def tell(self):
        self.block("first", 100, accounts=[payer.account(BALANCE) for payer in self.payers], snapshot=True, since=0)
        self.contest()
        self.pay("expired", 3, minutes=6), self.pay("own expired", 3, minutes=6)
        self.block("early", 101, self.pay("confirmed, then past its expiry", 3, minutes=6), "first")
        paid = (
            self.pay("confirmed", 2 * self.scale)
            + self.pay("own confirmed", self.scale)
            + self.pay("own confirmed elsewhere", 3)
        )
        rivals = self.double_spend("replaced") + self.double_spend("own replaced")
        self.block("sales", 102, paid + rivals, "early")
        moved = self.pay("confirmed on both branches", 3)
        undone = self.pay("reopened", 3) + self.pay("own reopened", 3) + self.double_spend("replaced, then reopened")
        self.block("dropped", 103, moved + undone, "sales")
        self.block("branch", 103, [], "sales")
        self.block("branch again", 104, moved, "branch")

        self.shop.stop(), self.hub.stop()
        self.now += 8 * 60
        clock_at(self.clock, self.now)
        self.hub.start(), self.shop.start()
        self.let_time_show()
        wait_for(
            lambda: "expired" in {event["type"] for event in events_of(self.shop, SHOPS[0].hex())}, "the expiry", 120
        )
        listed = self.pay("confirmed by a snapshot", 3)
        self.pay("left out of a snapshot", payer=(payer := next(self.unused)))
        self.skip_blocks(listed, moved + paid + rivals, payer.account(BALANCE // 2, 1))
        last = self.pay("confirmed last", 3) + self.pay("own confirmed last", 3) + self.double_spend("replaced last")
        self.block("last", 112, last, "unheard of")
        self.pay("open", 2 * self.scale), self.pay("own seen", self.scale), self.pay("own seen elsewhere", 3)
        self.kill_under_load()

    def kill_under_load(self):
        """The way out is cut halfway, so the last payments have reached nobody."""
        acknowledged = self.roles["own at the kill"] = []

        def submit(payer):
            with contextlib.suppress(OSError, http.client.HTTPException):
                for _ in range(100):
                    payment = payer.pay(payee=SHOPS[0], size=170, minutes=50)
                    if self.shop.submit(payment).status == 202:
                        acknowledged.append(payment)
                    time.sleep(0.02)

        wallets = [threading.Thread(target=submit, args=[next(self.unused)]) for _ in range(3)]
        waiting = self.pay("own waiting", 6, node=False) + self.pay("own waiting elsewhere", 3, node=False)
        for wallet in wallets:
            wallet.start()
        wait_for(lambda: len(acknowledged) > 20, "the load")
        self.hub.pause()
        if self.proxy:
            self.proxy.process.send_signal(signal.SIGSTOP)
        self.shop.accept(waiting)
        self.told = {shop.hex(): events_of(self.shop, shop.hex()) for shop in SHOPS}
        self.shop.kill()
        self.hub.kill()
        for wallet in wallets:
            wallet.join()

    def copy(self, network, *flags):
        """With no peer. Its clock is a second on, which dates any new event."""
        flags += ("--send-proxy", self.proxy.address) if self.proxy else ()
        return start_on_copy(network, self.shop.data, after_a_boot(self.clock, self.now + 1), flags=flags)

    def answers(self, network):
        """What the old program says on a copy."""
        node = self.copy(network)
        events = {
            key: [each for each in events_of(node, key) if 0 < each.get("at_ms", 0) <= self.now * 1000]
            for key in self.told
        }
        assert all(told[-1] in events[key][-1000:] for key, told in self.told.items() if events[key])
        return {
            "clock": self.now + 1,
            "blocks": self.blocks,
            "roles": {role: list(map(tx_id, payments)) for role, payments in self.roles.items()},
            "lookups": {
                tx_id(each): node.request("GET", f"/v1/transactions/{tx_id(each)}").body
                for payments in self.roles.values()
                for each in payments
            },
            "accounts": {
                key: node.get(f"/v1/accounts/{key}") for key in (payer.account(0)["key"] for payer in self.payers)
            },
            "pool": node.pool(),
            "events": events,
            "last_cursors": {key: told[-1]["cursor"] for key, told in self.told.items()},
        }


class StoryInSteps(Story):
    """The same, as far as steps can say it. The shop's node also has a watch, and becomes a maker."""

    def block(self, name, height, confirmed=(), parent=None, accounts=(), **more):
        self.more = more | ({"makers": makers_of(self.shop)} if name == "last" else {})
        self.confirmed = confirmed
        super().block(name, height, confirmed, parent, accounts)

    def bring(self, node):
        height, name, parent, accounts = (self.tip[member] for member in ("height", "hash", "parent", "accounts"))
        more = self.more if node.chain()["hash"] != name else {}
        return node.offer_block(height, self.confirmed, accounts, hash=name, parent=parent, **more).status == 200

    def let_time_show(self):
        self.block("105", 105, [], "branch again")

    def skip_blocks(self, listed, earlier, account):
        self.block("snapshot", 110, listed, "105", [account], snapshot="whole")
        self.block("unheard of", 111, [], "snapshot")

    def tell(self):
        self.shop.flags += MAKER
        keys = json.dumps({"add": [shop.hex() for shop in SHOPS[1:]]})
        assert self.shop.request("POST", f"{WATCH}/keys", keys).status == 204
        super().tell()

    def answers(self, network):
        node = self.copy(network, *MAKER)
        return super().answers(network) | {"watch": events_of_watch(node), "maker": what_a_maker_owes(node)}


def events_of_watch(node):
    return node.get(f"{WATCH}/events?limit=10000")["events"]


def what_a_maker_owes(node):
    """Its key, and the draft that holds what it has pledged."""
    node.beat(makers=makers_of(node))
    asked = {"parent": node.chain()["hash"], "time": node.wall_seconds(), "max_bytes": MAKER[1]}
    answer = node.request("POST", "/v1/chain/draft", json.dumps(asked), node.chain_header())
    assert answer.status == 200, answer.body
    return {"key": node.status()["maker_key"], "draft": answer.body}


def make(program, target, proxied=False, scale=12):
    with tempfile.TemporaryDirectory() as scratch:
        network, proxy = network_of(program, Path(scratch)), Microsocks(Path(scratch, "proxy.log"))
        try:
            if proxied:
                proxy.start()
            kind = Story if issubclass(network.make_node, OldNode) else StoryInSteps
            story = kind(network, proxy if proxied else None, scale)
            story.tell()
            needless = shutil.ignore_patterns("*.token", "*.address", "lock", "room-to-start")
            shutil.copytree(story.shop.data, target / "data", ignore=needless)
            (target / "answers.json.xz").write_bytes(lzma.compress(json.dumps(story.answers(network)).encode()))
        finally:
            proxy.stop()
            network.close()


def make_all(commit, program=None):
    with tempfile.TemporaryDirectory() as source:

        def build():
            subprocess.run("cmake --preset release && ninja -C build larkspur", shell=True, check=True, cwd=source)
            return Path(source, "build/larkspur")

        subprocess.run(
            ["tar", "-x", "-C", source], input=subprocess.check_output(["git", "archive", commit], cwd=ROOT), check=True
        )
        program = program or build()
        make(program, FOLDERS / f"{commit}-direct")
        make(program, FOLDERS / f"{commit}-proxied", proxied=True)
        if format_of(FOLDERS / f"{commit}-direct/data") >= 3:
            return
        header = Path(source, "src/store/events/event_log.hpp")
        header.write_text(header.read_text().replace("std::size_t{128} << 20", "std::size_t{48} << 10"))
        make(build(), FOLDERS / f"{commit}-rotated")


if __name__ == "__main__":
    make_all(*sys.argv[1:])
