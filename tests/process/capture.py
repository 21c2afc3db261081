"""Reads a packet capture of a node's links, with the keys that key_log.cpp has kept.

The links are encrypted, so a capture alone shows only sizes and addresses. With the keys it shows every message.
"""

import signal
import socket
import struct
import subprocess
from collections import namedtuple

from nacl import bindings as sodium

from nodes import preloading, wait_for

TCP, SYN = 6, 2
GREETING_SIZE, HEADER_SIZE, KEY_SIZE = 41, 24, 32
MARK = b"the end of the capture"

Packet = namedtuple("Packet", "number protocol source destination flags sequence payload")
Message = namedtuple("Message", "packet plain")  # the number of the packet that completed it


def parse(number, frame):
    ip = frame[14:]
    if ip[0] >> 4 != 4:
        return Packet(number, None, ("IPv6", 0), ("IPv6", 0), 0, 0, ip)
    segment = ip[4 * (ip[0] & 15) :]
    ports = struct.unpack_from(">HH", segment)
    ends = zip(map(socket.inet_ntoa, (ip[12:16], ip[16:20])), ports)
    if ip[9] != TCP:
        return Packet(number, ip[9], *ends, 0, 0, segment)
    return Packet(number, TCP, *ends, segment[13], int.from_bytes(segment[4:8]), segment[4 * (segment[12] >> 4) :])


class Stream:
    """One direction of a TCP connection."""

    def __init__(self, syn):
        self.source, self.destination, self.start = syn.source, syn.destination, syn.sequence + 1
        self.packets = []

    def reassembled(self):
        """Its bytes, and for each packet how many had come by then."""
        data, arrivals = b"", []
        for packet in sorted(self.packets, key=self.offset_of):
            assert self.offset_of(packet) <= len(data), "the capture has a gap"
            data += packet.payload[len(data) - self.offset_of(packet) :]
            arrivals.append((len(data), packet.number))
        return data, arrivals

    def messages(self, keys, sent=True):
        """Raises unless all that the node `sent` opens. Only a SOCKS exchange may come before one."""
        data, arrivals = self.reassembled()
        at = data.find(b"LSP") + GREETING_SIZE + HEADER_SIZE
        assert 0 <= data.find(b"LSP") < 400 or len(data) < 400, f"{self.source} does not speak the protocol"
        if b"LSP" not in data or len(data) <= at:
            return
        header, state = data[at - HEADER_SIZE : at], sodium.crypto_secretstream_xchacha20poly1305_state()
        if header not in keys and not sent:
            return  # the node hung up before it had read this far
        sodium.crypto_secretstream_xchacha20poly1305_init_pull(state, header, keys[header])
        while (end := at + 2 + int.from_bytes(data[at : at + 2], "little")) <= len(data):
            plain = sodium.crypto_secretstream_xchacha20poly1305_pull(state, data[at + 2 : end])[0]
            yield Message(next(number for size, number in arrivals if size >= end), plain)
            at = end

    def offset_of(self, packet):
        return (packet.sequence - self.start) % 2**32


class Capture:
    """Of all that passes `lo`, from now until `stop`. Give `env` to the node whose links are to be read."""

    def __init__(self, folder):
        self.file, self.key_log, self.log = folder / "capture.pcap", folder / "keys", folder / "tcpdump.log"
        self.env = preloading("tests/libkey_log.so", KEY_LOG=str(self.key_log))
        self.packets, self.streams, self.keys = [], [], {}
        with self.log.open("w") as log:
            command = ["tcpdump", "-i", "lo", "--buffer-size=65536", "--packet-buffered", "-w", self.file]
            self.process = subprocess.Popen(command, stderr=log)
        wait_for(lambda: "listening on" in self.log.read_text() or self.process.poll(), "tcpdump to start")
        assert self.process.poll() is None, self.log.read_text()

    def stop(self):
        with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as sock:
            sock.sendall(MARK)
            wait_for(lambda: MARK in self.file.read_bytes(), "tcpdump to catch up")
        self.process.send_signal(signal.SIGINT)
        self.process.wait()
        assert "\n0 packets dropped by kernel" in self.log.read_text()
        self.read(self.file.read_bytes())
        log, size = self.key_log.read_bytes(), HEADER_SIZE + KEY_SIZE
        self.keys = {log[at : at + HEADER_SIZE]: log[at + HEADER_SIZE : at + size] for at in range(0, len(log), size)}

    def read(self, pcap):
        at, latest = 24, {}
        while at < len(pcap):
            size = struct.unpack_from("I", pcap, at + 8)[0]
            packet = parse(len(self.packets), pcap[at + 16 : at + 16 + size])
            self.packets.append(packet)
            at += 16 + size
            ends = packet.source, packet.destination
            if packet.flags & SYN:
                self.streams.append(Stream(packet))
                latest[ends] = self.streams[-1]
            elif packet.protocol == TCP and packet.payload and ends in latest:
                latest[ends].packets.append(packet)
