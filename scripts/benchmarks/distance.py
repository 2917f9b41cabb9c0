#!/usr/bin/env python3
"""Stands in front of a port on this machine, and delays every byte to and from it.

Usage: distance.py TARGET PORT:MS...   Whoever connects to PORT reaches TARGET, with a round trip of MS.
"""

import asyncio
import contextlib
import sys
from functools import partial

# With this many pieces on their way, the sender waits, as it would for a full window.
PIECES, PIECE_BYTES = 256, 1 << 18


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, seconds: float) -> None:
    now, line = asyncio.get_running_loop().time, asyncio.Queue[tuple[float, bytes]](PIECES)

    async def send() -> None:
        while not source.at_eof():
            piece = await source.read(PIECE_BYTES)
            await line.put((now() + seconds, piece))
        await line.join()
        raise ConnectionError

    async def deliver() -> None:
        while True:
            arrival, piece = await line.get()
            await asyncio.sleep(arrival - now())
            sink.write(piece)
            await sink.drain()
            line.task_done()

    async with asyncio.TaskGroup() as both:
        both.create_task(send())
        both.create_task(deliver())


async def connect(target: int, ms: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError, ExceptionGroup):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target, limit=PIECE_BYTES)
        with contextlib.closing(far_writer):
            async with asyncio.TaskGroup() as ways:
                ways.create_task(carry(reader, far_writer, ms / 2000))
                ways.create_task(carry(far_reader, writer, ms / 2000))


async def main(target: str, *doors: str) -> None:
    for port, ms in (map(int, door.split(":")) for door in doors):
        await asyncio.start_server(partial(connect, int(target), ms), "127.0.0.1", port, limit=PIECE_BYTES)
    await asyncio.Future()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
