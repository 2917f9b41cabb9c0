"""Measures what a witness adds to a block: cost.py PROGRAM [ROUND_TRIP_MS].

Without a round trip the witnesses are local. With one they are remote, behind a proxy that adds that delay.
It prints the time from a block's timestamp until node 0 shows it as final, on an idle devnet.
"""

import asyncio
import json
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from functools import partial
from pathlib import Path
from typing import Any

BLOCKS = 50
PROGRAM, ROUND_TRIPS = sys.argv[1], [float(it) / 1000 for it in sys.argv[2:]]


def stepwise(*arguments: str) -> Any:
    return json.loads(subprocess.check_output([PROGRAM, "--json", *arguments], stderr=subprocess.DEVNULL))


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, delay: float) -> None:
    while data := await source.read(65536):
        asyncio.get_running_loop().call_later(delay, sink.write, data)
    sink.close()


async def connect(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
    await asyncio.gather(carry(reader, far_writer, 0), carry(far_reader, writer, ROUND_TRIPS[0]))


def measure(folder: str) -> None:
    api = stepwise("devnet", "up", "--dir", folder)["nodes"][0]["api"]
    first, times = stepwise("status", "--node", api)["height"] + 8, []
    for height in range(first, first + BLOCKS):
        with urllib.request.urlopen(f"{api}/v1/blocks/{height}?wait=60") as answer:
            times.append(time.time() * 1000 - json.load(answer)["time_ms"])
    low, median, high = statistics.quantiles(times, n=4)
    print(f"median {median:.1f} ms, quartiles {low:.1f} and {high:.1f}")


async def main(folder: str) -> None:
    options = ["--block-time=400ms", *["--witnesses"] * len(ROUND_TRIPS)]
    nodes = stepwise("devnet", "up", "--dir", folder, *options)["nodes"]
    stepwise("devnet", "down", "--dir", folder)
    for config in (Path(node["home"], "config.toml") for node in nodes):
        for port in re.findall(r'witness = ".*:(\d+)"', config.read_text()):
            proxy = await asyncio.start_server(partial(connect, int(port)), "127.0.0.1", 0)
            config.write_text(config.read_text().replace(f":{port}", f":{proxy.sockets[0].getsockname()[1]}"))
    try:
        await asyncio.to_thread(measure, folder)
    finally:
        await asyncio.to_thread(stepwise, "devnet", "down", "--dir", folder)


with tempfile.TemporaryDirectory() as scratch:
    asyncio.run(main(scratch))
