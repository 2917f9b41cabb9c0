"""Asks a node that lost power, and was started with no peer in reach, for the block at which it last answered.

Run `cut.py URL NOTE`, where NOTE is the file `answer` that inject.py wrote. It prints an event for faults.log.
"""

import json
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

QUERY = b'{"account": {"account": "outside-busy-0"}}'


def ask(url: str, body: bytes | None = None) -> Any:
    return json.load(urllib.request.urlopen(url, body, timeout=20))


def first_answer(node: str, height: int) -> Any:
    while True:
        try:
            return ask(f"{node}/v1/query?min_height={height}&wait=15", QUERY)
        except OSError:  # A stale node refuses at once.
            time.sleep(0.02)


def check(node: str, note: Path) -> dict[str, Any]:
    if not note.exists():
        return {"event": "had not answered"}
    height, end = json.loads(note.read_text())["height"], time.time() + 20
    note.unlink()
    while time.time() < end:
        try:
            block, peers = ask(f"{node}/v1/blocks/{height}"), ask(f"{node}/v1/node")["peers"]
            return {"event": "kept", "height": height, "hash": block["hash"], "peers": peers}
        except OSError:
            time.sleep(0.1)
    return {"event": "lost", "height": height}


if __name__ == "__main__":
    print(json.dumps({**check(sys.argv[1], Path(sys.argv[2])), "at": time.time()}))
