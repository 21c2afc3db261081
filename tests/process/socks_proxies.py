"""SOCKS5 proxies for tests: Debian's microsocks, and the first steps of a scripted one."""

import socket
import subprocess

from nodes import wait_for
from ports import claim_port


class Microsocks:
    def __init__(self, log):
        self.port = claim_port()
        self.address, self.log, self.process = f"127.0.0.1:{self.port}", log, None
        self.flags = ["--proxy", self.address]

    def start(self, *options):
        """It dials from 127.0.0.77, which tells its links from direct ones."""
        command = ["microsocks", "-i", "127.0.0.1", "-p", str(self.port), "-b", "127.0.0.77", *options]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(command, stderr=log)
        wait_for(self.listens, "microsocks to start")

    def listens(self):
        with socket.socket() as sock:
            return sock.connect_ex(("127.0.0.1", self.port)) == 0

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()


def take_request(sock):
    """Answers as Tor does, up to the verdict. Returns the credentials and the name, or None if no more is asked."""

    def counted():
        return sock.recv(sock.recv(1)[0], socket.MSG_WAITALL)

    assert sock.recv(1) == b"\5" and 2 in counted()
    sock.sendall(b"\5\2")
    if not sock.recv(1):
        return None
    credentials = counted(), counted()
    sock.sendall(b"\1\0")
    if not (request := sock.recv(4)):
        return None
    assert request == b"\5\1\0\3"
    name = counted()
    sock.recv(2)
    return credentials, name
