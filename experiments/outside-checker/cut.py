"""Kills a node the moment it first answers at a given height, and later asks whether it still holds that block.

Run `kill URL NOTE PID HEIGHT` beside every validator, cut the power, start each one with no peers in reach,
and run `check URL NOTE`.
"""

import json
import os
import signal
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

QUERY = b'{"account": {"account": "outside-busy-0"}}'


def ask(path: str, body: bytes | None = None) -> Any:
    return json.load(urllib.request.urlopen(URL + path, body, timeout=20))


def kill(process: int, height: int) -> None:
    while True:
        try:
            answer = ask(f"/v1/query?min_height={height}&wait=15", QUERY)
            break
        except OSError:  # A stale node refuses at once.
            time.sleep(0.02)
    os.kill(process, signal.SIGKILL)
    NOTE.write_text(json.dumps({"at": time.time(), **answer}))


def check() -> None:
    answer, end = json.loads(NOTE.read_text()), time.time() + 15
    while time.time() < end:
        try:
            block, node = ask(f"/v1/blocks/{answer['height']}"), ask("/v1/node")
            answer.update(hash=block["hash"], peers=node["peers"], condition=node["condition"])
            break
        except OSError:
            time.sleep(0.1)
    print(json.dumps(answer))


if __name__ == "__main__":
    URL, NOTE = sys.argv[2], Path(sys.argv[3])
    kill(*map(int, sys.argv[4:])) if sys.argv[1] == "kill" else check()
