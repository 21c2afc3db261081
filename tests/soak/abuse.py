"""Hostile clients of a node's HTTP API. They are not judged: the wallets and shops beside them are."""
import asyncio, contextlib

from lib import BROKEN

GET = b"GET /v1/status HTTP/1.1\r\nHost: 127.0.0.1\r\n"
BATCH = b"POST /v1/transactions/batch HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\n"
CHUNKED = BATCH + b"Transfer-Encoding: chunked\r\n\r\n"


def batch(body):
    return BATCH + b"Content-Length: %d\r\n\r\n" % len(body) + body


def mutated(draw):
    request = bytearray(draw.choice([GET + b"\r\n", batch(b'{"transactions":["00"]}'), CHUNKED + b"2\r\n{}\r\n0\r\nA: b\r\n\r\n"]))
    for _ in range(draw.randint(1, 4)):
        request[draw.randrange(len(request))] = draw.randrange(256)
    return [bytes(request)]


# Each gives the pieces that one connection writes. Nothing is ever read.
ATTACKS = {
    "endless headers": lambda draw: [GET + b"a"] + [b":\r\na" * 384] * 100,
    "long trailer": lambda draw: [CHUNKED + b"2\r\n{}\r\n0\r\nX: " + b"a" * 15_000, b"a" * 51_000 + b"\r\n\r\n"],
    "long chunk header": lambda draw: [CHUNKED + b"1;"] + [b"a" * 10_000] * 20,
    "a byte at a time": lambda draw: [bytes([byte]) for byte in GET],
    "unfinished batch": lambda draw: [batch(b" " * 2_000_000)[:-1]],
    "nested JSON": lambda draw: [batch(b"[" * 1_000_000)],
    "junk batch": lambda draw: [batch(b'{"transactions":[' + b",".join([b'"' + b"ab" * 300 + b'"'] * 1000) + b"]}")],
    "unread pages": lambda draw: [b"GET /v1/pool?limit=10000&settled=true HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n" * 20],
    "unread stream": lambda draw: [b"GET /v1/pool HTTP/1.1\r\nHost: 127.0.0.1\r\nAccept: text/event-stream\r\n\r\n"],
    "pipelined": lambda draw: [(GET + b"\r\n") * 500],
    "noise": lambda draw: [draw.randbytes(3000)],
    "mutated": mutated,
}


async def abuse(node, draw, counts):
    held = []
    try:
        while True:
            name = draw.choice(list(ATTACKS))
            with contextlib.suppress(*BROKEN):
                _, writer = await node.connect()
                writer.transport.pause_reading()
                held.append(writer)
                counts[name] += 1
                for piece in ATTACKS[name](draw):
                    writer.write(piece)
                    await asyncio.wait_for(writer.drain(), 1)
                    await asyncio.sleep(0.01)
            if len(held) > 30:
                held.pop(draw.randrange(len(held))).transport.abort()
            await asyncio.sleep(0.2)
    finally:
        for writer in held:
            writer.transport.abort()
