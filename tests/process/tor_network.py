"""A private Tor network of Debian's `tor`: three authorities, three exits and a client.

It must run in a network namespace of its own, where `enclose` makes every address local. So no packet can leave,
whatever Tor or a node tries, and a capture on `lo` sees each attempt. Every port is free there, too.

Each link to a relay is delayed by $LARKSPUR_TOR_HOP_MS each way, 50 unless it is set. A circuit has three such links.
"""

import asyncio
import os
import re
import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from nodes import tool, wait_for

# Addresses that are reserved for tests. Whatever does not choose its own dials from HOME.
HOME = "198.18.0.1"
AUTHORITIES = [f"198.18.1.{number}" for number in (1, 2, 3)]
EXITS = [f"198.18.1.{number}" for number in (4, 5, 6)]
OR_PORT, INNER_PORT, DIR_PORT, SOCKS_PORT, CONTROL_PORT = 9001, 9002, 9030, 9050, 9051
PROXY = f"127.0.0.1:{SOCKS_PORT}"
HOP_SECONDS = int(os.environ.get("LARKSPUR_TOR_HOP_MS", 50)) / 1000
PATIENCE = 120  # seconds; the longest wait on a quiet machine is about 15

# With authorities of its own, Tor forgets the real network's.
COMMON = """
TestingTorNetwork 1
Log notice stdout
SafeLogging 0
NumCPUs 1
ShutdownWaitLength 0
PathsNeededToBuildCircuits 0.67
"""
RELAY = """
SocksPort 0
Address {address}
ORPort {address}:{or_port} NoListen
ORPort {address}:{inner_port} NoAdvertise
OutboundBindAddress {address}
AssumeReachable 1
ServerDNSDetectHijacking 0
ServerDNSTestAddresses
ServerDNSResolvConfFile /dev/null
"""
AUTHORITY = """
AuthoritativeDirectory 1
V3AuthoritativeDirectory 1
ContactInfo none
DirPort {address}:{dir_port}
ExitRelay 0
TestingV3AuthInitialVotingInterval 6
TestingV3AuthInitialVoteDelay 2
TestingV3AuthInitialDistDelay 2
V3AuthVotingInterval 10
V3AuthVoteDelay 2
V3AuthDistDelay 2
TestingDirAuthVoteGuard {authorities}
TestingDirAuthVoteGuardIsStrict 1
TestingDirAuthVoteExit {exits}
TestingDirAuthVoteExitIsStrict 1
"""
EXIT = """
ExitRelay 1
ExitPolicyRejectLocalInterfaces 0
ExitPolicy accept *:*
"""


def enclose():
    def ip(words):
        return subprocess.run(["ip", *words.split()], check=True, capture_output=True, text=True).stdout

    assert not ip("link show up"), "run it in a new network namespace"
    ip("link set lo up")
    ip(f"address add {HOME}/32 dev lo")
    ip(f"route add local default dev lo src {HOME}")


async def delay_links():
    """Passes each connection to a relay's public port on to its inner one, late."""

    async def copy(reader, writer):
        later = asyncio.get_running_loop().call_later
        with suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                later(HOP_SECONDS, lambda data=data: writer.is_closing() or writer.write(data))
        later(HOP_SECONDS, writer.close)

    async def join(reader, writer):
        relay = writer.get_extra_info("sockname")[0]
        try:
            inner_reader, inner_writer = await asyncio.open_connection(relay, INNER_PORT, local_addr=(relay, 0))
        except OSError:
            return writer.close()
        await asyncio.gather(copy(reader, inner_writer), copy(inner_reader, writer))

    await (await asyncio.start_server(join, AUTHORITIES + EXITS, OR_PORT)).serve_forever()


class Tor:
    def __init__(self, folder, settings):
        self.folder, self.settings, self.process = folder, settings, None
        self.log = folder.with_suffix(".log")
        (folder / "keys").mkdir(0o700, parents=True)
        folder.chmod(0o700)

    def command(self, directory):
        """Tor ends by itself if this process does."""
        own = f"Nickname {self.folder.name}\nDataDirectory {self.folder}\n__OwningControllerProcess {os.getpid()}\n"
        (self.folder / "torrc").write_text(COMMON + own + self.settings + directory)
        return [tool("tor"), "--defaults-torrc", os.devnull, "-f", self.folder / "torrc"]

    def become_authority(self, address):
        """Makes its keys, and returns the line by which the others know it."""
        keys = self.folder / "keys"
        files = ["-i", keys / "authority_identity_key", "-s", keys / "authority_signing_key"]
        files += ["-c", keys / "authority_certificate"]
        subprocess.run([tool("tor-gencert"), "--create-identity-key", "--passphrase-fd", "0", *files],
                       input=b"\n", check=True, capture_output=True)  # fmt: skip
        identity = re.search(r"fingerprint (\w+)", (keys / "authority_certificate").read_text())[1]
        line = f"DirAuthority {self.folder.name} orport={OR_PORT} no-v2 v3ident={identity} {address}:{DIR_PORT} "
        subprocess.run([*self.command(line + 40 * "0"), "--list-fingerprint"], check=True, capture_output=True)
        return line + (self.folder / "fingerprint").read_text().split()[1] + "\n"

    def start(self, directory):
        with self.log.open("w") as log:
            self.process = subprocess.Popen(self.command(directory), stdout=log, stderr=log)

    def has_logged(self, text):
        assert self.process.poll() is None, self.log.read_text()
        return text in self.log.read_text()

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()


class TorNetwork:
    def __init__(self, folder, names):
        """The client resolves each of `names` to its address. Nothing else can."""
        facts = {"or_port": OR_PORT, "inner_port": INNER_PORT, "dir_port": DIR_PORT}
        facts |= {"authorities": ",".join(AUTHORITIES), "exits": ",".join(EXITS)}
        self.relays = [
            Tor(folder / f"relay{number}", (RELAY + (EXIT if at in EXITS else AUTHORITY)).format(address=at, **facts))
            for number, at in enumerate(AUTHORITIES + EXITS)
        ]
        mapped = "".join(f"MapAddress {name} {address}\n" for name, address in names.items())
        # It takes no connection until we are listening to its control port.
        self.client = Tor(folder / "client", f"DisableNetwork 1\nSocksPort {PROXY}\nControlPort {CONTROL_PORT}\n{mapped}")
        self.directory = ""
        self.circuits = {}  # by a SOCKS connection's source port and user name, the circuit that carried it
        self.starts = self.launched = 0  # of the client, and of its circuits

    def start(self):
        threading.Thread(target=asyncio.run, args=(delay_links(),), daemon=True).start()
        with ThreadPoolExecutor() as threads:
            self.directory = "".join(threads.map(Tor.become_authority, self.relays, AUTHORITIES))
        for relay in self.relays:
            relay.start(self.directory)
        wait_for(self.lists_every_relay, "a consensus of all the relays", PATIENCE)
        self.start_client()

    def lists_every_relay(self):
        def listed(authority):
            consensus = authority.folder / "cached-microdesc-consensus"
            return not authority.has_logged("[err]") and consensus.exists() and consensus.read_text().count("\nr ")

        return all(listed(authority) == len(self.relays) for authority in self.relays[: len(AUTHORITIES)])

    def start_client(self):
        self.client.start(self.directory)
        wait_for(lambda: self.client.has_logged("Opened Control listener"), "Tor's control port", PATIENCE)
        control = socket.create_connection(("127.0.0.1", CONTROL_PORT)).makefile("rw")
        print("AUTHENTICATE\r\nSETEVENTS STREAM CIRC\r\nSETCONF DisableNetwork=0\r", file=control, flush=True)
        self.starts += 1
        threading.Thread(target=self.follow_streams, args=(control, self.starts), daemon=True).start()
        wait_for(lambda: self.client.has_logged("Bootstrapped 100%"), "Tor to build a circuit", PATIENCE)

    def follow_streams(self, control, start):
        callers = {}
        with control, suppress(ConnectionError):
            for line in control:
                self.launched += bool(re.match(r"650 CIRC \d+ LAUNCHED", line))
                if new := re.match(r'650 STREAM (\d+) NEW .*SOURCE_ADDR=\S+:(\d+) .*SOCKS_USERNAME="(\w+)"', line):
                    callers[new[1]] = int(new[2]), new[3].encode()
                if (sent := re.match(r"650 STREAM (\d+) SENTCONNECT (\d+)", line)) and sent[1] in callers:
                    self.circuits[callers[sent[1]]] = start, sent[2]

    def freeze_exits(self, frozen=True):
        for relay in self.relays[len(AUTHORITIES) :]:
            relay.process.send_signal(signal.SIGSTOP if frozen else signal.SIGCONT)

    def close(self):
        for tor in [self.client, *self.relays]:
            tor.kill()
