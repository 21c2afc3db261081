"""Another program fills a home line's upload. The download is idle, and yet payments come late.

The line has 16 Mbit/s down and 1 up, and its modem queues 2 s. The control leaves the other program out.
"""

import asyncio
import os
import socket

from home_line import CONTROL, Stage, main


async def upload(stage):
    with stage.hub.inside():
        server = socket.create_server((stage.hub.ip, 0))
    with stage.home.inside():
        sender = socket.socket()
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    sender.connect(server.getsockname())
    reader, kept_open = await asyncio.open_connection(sock=server.accept()[0])
    writer = (await asyncio.open_connection(sock=sender))[1]
    writer.write(bytes(20 << 20))
    while await reader.read(1 << 16):
        pass


async def test():
    stage = Stage(down=16, up=1, queue=float(os.environ.get("QUEUE_SECONDS", 2)))
    await stage.start()
    stage.uploads = [asyncio.create_task(upload(stage)) for _ in range(0 if CONTROL else 2)]
    await stage.load(stage.hub, 400, 60)
    return bool((result := await stage.late_at(stage.home))[0]), result[1]


main(test)
