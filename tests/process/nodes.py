"""Real `larkspur` processes, and their HTTP API. The programs are in $LARKSPUR_BUILD, or else build/."""

import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from payments import ids, tx_id
from ports import lasting

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "tests"))
from promises.steps import Teller, hash_of, snapshot_lines  # noqa: E402, F401

BUILD = Path(os.environ.get("LARKSPUR_BUILD", ROOT / "build")).resolve()
OCTETS = {"Content-Type": "application/octet-stream"}
MAKER = ["--make-blocks", 2_000_000]
CAUGHT = b"; please report this"

Answer = namedtuple("Answer", "status headers body")


def larkspur(*arguments, cwd=None):
    command = [BUILD / "larkspur", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, cwd=cwd, check=False)


def tool(name):
    found = shutil.which(name, path=f"{os.environ['PATH']}:{ROOT}/build/tools/usr/bin:{ROOT}/build/tools/usr/sbin")
    assert found, f"`make test` provides {name}"
    return found


def wait_for(condition, what, seconds=30):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"waited {seconds} s for {what}"
        time.sleep(0.02)
    return result


def makers_of(*nodes, epoch=1):
    """A step's `makers`, from nodes that have `--make-blocks`."""
    return {"epoch": epoch, "keys": [node.status()["maker_key"] for node in nodes]}


def preloading(library, **variables):
    return {"LD_PRELOAD": str(BUILD / library), "ASAN_OPTIONS": "verify_asan_link_order=0", **variables}


def connect(address, from_host=None):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host.strip("[]"), int(port)), 30, from_host and (from_host, 0))


def exchange(connection, method, target, body=None, headers=None):
    connection.request(method, target, body, headers or {})
    response = connection.getresponse()
    text = response.read().decode()
    is_json = "json" in response.headers.get("Content-Type", "") and text
    return Answer(response.status, response.headers, json.loads(text) if is_json else text)


class Node:
    program = (BUILD / "larkspur", "node", "--network", "test")
    charges = False  # whether its steps list each payer's account, whatever its flags

    def __init__(self, data, flags, listen, api, env, descriptors):
        self.data, self.flags, self.listen, self.env = data, list(flags), lasting(listen), env or {}
        self.wanted_api, self.descriptors = lasting(api), descriptors
        self.log = data.with_suffix(".log")
        self.api = self.process = None
        self.teller = Teller()

    def start(self):
        """A public node comes back on the port that it had."""
        address_file = self.data / "api.address"
        address_file.unlink(missing_ok=True)
        command = [*self.program, "--data", self.data, *map(str, self.flags)]
        for flag, address in ("--api", self.wanted_api), ("--listen", self.listen):
            command += [flag, address] if address else []
        if self.descriptors:
            command = ["prlimit", f"--nofile={self.descriptors}", *command]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(command, stderr=log, env=os.environ | self.env)
        wait_for(lambda: address_file.exists() or self.process.poll() is not None, "the node to start")
        assert self.process.poll() is None, self.log.read_text()
        self.api = address_file.read_text().strip().replace("0.0.0.0", "127.0.0.1")
        if self.listen:
            self.listen = (self.data / "listen.address").read_text().strip()
        return self

    def restart(self):
        """With its API where it was, too."""
        self.wanted_api = self.api
        return self.start()

    def wait_exit(self):
        status = self.process.wait(30)
        self.process = None
        return status

    def stop(self, how=signal.SIGTERM):
        self.resume()
        self.process.send_signal(how)
        assert self.wait_exit() == 0, self.log.read_text()

    def kill(self):
        self.process.kill()
        assert self.wait_exit() == -signal.SIGKILL, self.log.read_text()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        # Its other threads run on until one has taken the signal.
        with suppress(ChildProcessError):
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def reset_ledger(self):
        """As its operator would. It must be stopped."""
        (self.data / "reset-ledger").touch()

    def lose_tables(self):
        """The shops' events go with the ledger. It must be stopped."""
        shutil.rmtree(self.data / "ledger-tables")

    def private_mib(self):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) / 1024

    def cpu_seconds(self):
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def is_sanitized(self):
        """Sanitizers keep freed memory."""
        return "san.so" in Path(f"/proc/{self.process.pid}/maps").read_text()

    def connection(self):
        return closing(http.client.HTTPConnection(self.api, timeout=30))

    def request(self, method, target, body=None, headers=None):
        with self.connection() as connection:
            return exchange(connection, method, target, body, self.usual_headers() | (headers or {}))

    def usual_headers(self):
        return {}

    def api_header(self):
        return {"Authorization": "Bearer " + (self.data / "api.token").read_text().strip()}

    def get(self, target):
        answer = self.request("GET", target)
        for _ in range(10):  # a busy disk may take more than the node's 2 s, and then a shop asks again
            if answer.status == 503 and answer.body["code"] == "events-pending":
                answer = self.request("GET", target)
        assert answer.status == 200, answer.body
        return answer.body

    def submit(self, transaction):
        return self.request("POST", "/v1/transactions", transaction, OCTETS)

    def accept(self, transactions):
        """Submits them over several connections, and demands that each is acknowledged."""
        headers = self.usual_headers() | OCTETS

        def submit_share(share):
            with self.connection() as connection:
                for transaction in share:
                    answer = exchange(connection, "POST", "/v1/transactions", transaction, headers)
                    assert (answer.status, answer.body) == (202, {"id": tx_id(transaction)}), answer.body

        with ThreadPoolExecutor(16) as threads:
            list(threads.map(submit_share, [transactions[first::16] for first in range(16)]))
        return transactions

    def chain_header(self):
        return {"Authorization": "Bearer " + (self.data / "chain.token").read_text().strip()}

    def chain(self):
        answer = self.request("GET", "/v1/chain", headers=self.chain_header())
        assert answer.status == 200, answer.body
        return answer.body

    def post_step(self, step):
        return self.request("POST", "/v1/chain", json.dumps(step), self.chain_header())

    def put_snapshot(self, step):
        return self.request("PUT", "/v1/chain/snapshot", b"".join(snapshot_lines(step)), self.chain_header())

    def wall_seconds(self):
        """By its own clock, which a test may have set."""
        if "JUMPING_CLOCK" in self.env:
            return int(Path(self.env["JUMPING_CLOCK"]).read_text())
        return int(time.time() + int(self.env.get("LARKSPUR_SHIM_SKEW_MS", 0)) / 1000)

    def step(self, *block, **more):
        """See `Teller.step`. The block's `time` is that of the node's own clock, unless it is given."""
        usual = {"time": self.wall_seconds(), "charges": self.charges or "chain" in self.flags}
        return self.teller.step(self.chain(), *block, **usual | more)

    def offer_block(self, *block, **more):
        """Returns the node's last answer. Like a chain, it reads again or sends a snapshot if it is told to."""
        while True:
            step = self.step(*block, **more)
            answer = self.put_snapshot(step) if more.get("snapshot") else self.post_step(step)
            code = answer.body["code"] if answer.status == 409 else None
            if code == "needs-snapshot" and not more.get("snapshot"):
                more["snapshot"] = "whole"
            elif code != "stale-version":
                return answer

    def take_block(self, *block, **more):
        """take_block(height, confirmed, accounts), and any of `Teller.step`'s options or a step's members.

        A fork is a block at a height that the node has, with another `hash`. For `makers`, see `makers_of`.
        """
        answer = self.offer_block(*block, **more)
        assert answer.status == 200, answer.body

    def beat(self, **members):
        """Says that its newest block is the chain's newest."""
        head = self.chain()
        self.take_block(head["height"], hash=head["hash"], **members)

    def bodies(self, ids):
        """The transactions, once they are in its pool."""
        def lookup():
            answer = self.request("POST", "/v1/transactions/lookup", json.dumps({"ids": list(ids)})).body
            return not answer["missing"] and answer

        return list(map(bytes.fromhex, wait_for(lookup, "the payments")["found"]))

    def state(self, transaction):
        return self.request("GET", f"/v1/transactions/{tx_id(transaction)}").body.get("state")

    def status(self):
        return self.get("/v1/status")

    def peers(self):
        return {peer["address"] for peer in self.get("/v1/peers")["peers"]}

    def pool(self):
        entries, after = [], "epoch="
        while (page := self.get(f"/v1/pool?{after}&limit=10000"))["entries"]:
            entries += page["entries"]
            after = f"after={entries[-1]['seq']}&epoch={page['epoch']}"
        return entries

    def after(self, seq):
        """A query for that place in the present log of its pool."""
        return f"after={seq}&epoch={self.get('/v1/pool?limit=1&epoch=')['epoch']}"

    def pool_ids(self):
        listed = [entry["id"] for entry in self.pool()]
        assert len(listed) == len(set(listed)), "an id was delivered twice"
        return set(listed)

    def wait_ready(self):
        wait_for(lambda: self.status()["ready"], "the node to be ready")
        return self

    def wait_watching(self, *block, **more):
        """Posts the block and then heartbeats, since only a step that comes after the node is ready counts."""
        wait_for(lambda: self.take_block(*block, **more) or self.status()["watching"], "the node to be watching")
        return self

    def wait_holds(self, transactions):
        wanted = ids(transactions)
        wait_for(lambda: wanted <= self.pool_ids(), f"{self.data.name} to hold {len(wanted)} payments")


class GuardedNode(Node):
    """One whose network is not for tests, so that every request must bear a token."""

    program = (BUILD / "larkspur", "node")
    charges = True

    def usual_headers(self):
        return self.api_header()


class Network:
    def __init__(self, folder, make_node=Node):
        self.folder, self.make_node = folder, make_node
        self.nodes = []

    def home(self, *peers, flags=(), listen=None, api="127.0.0.1:0", env=None, descriptors=None):
        links = [word for peer in peers for word in ("--connect", peer.listen)]
        data = self.folder / f"node{len(self.nodes)}"
        self.nodes.append(self.make_node(data, [*links, *flags], listen, api, env, descriptors))
        return self.nodes[-1].start()

    def public(self, *peers, listen="127.0.0.1:0", **options):
        return self.home(*peers, listen=listen, **options)

    def watching_pair(self, *accounts, maker=False):
        """A public node and a home node that are both watching, on a chain whose first block has these accounts.

        With `maker`, the chain names the public node as its only maker.
        """
        flags = ["--ledger", "chain", "--block-timeout", 600]
        hub = self.public(flags=[*flags, *MAKER] if maker else flags)
        home = self.home(hub, flags=flags)
        block = {"accounts": accounts, "makers": makers_of(hub) if maker else None}
        return hub.wait_watching(1, **block), home.wait_watching(1, **block)

    def close(self):
        try:
            for node in self.nodes:
                if node.process:
                    node.stop()
            for node in self.nodes:  # a node survives an exception from one connection, but each is a bug
                assert CAUGHT not in (log := node.log.read_bytes() if node.log.is_file() else b""), log.decode()
        finally:
            for node in self.nodes:
                if node.process:
                    node.process.kill()
