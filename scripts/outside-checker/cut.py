"""Asks a node that lost power, and was started with no peer in reach, for the block at which it last answered.

Run `cut.py URL NOTE`, where NOTE is the file `answer` that inject.py wrote. It prints events for faults.log.
"""

import json
import sys
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

QUERY = b'{"account": {"account": "outside-busy-0"}}'
# Written without a sync beside the home, to show that the power loss drops such writes.
UNSYNCED = b"unsynced" * 1024


def ask(url: str, body: bytes | None = None) -> Any:
    return json.load(urllib.request.urlopen(url, body, timeout=20))


def first_answer(node: str, height: int) -> Any:
    while True:
        try:
            return ask(f"{node}/v1/query?min_height={height}&wait=15", QUERY)
        except OSError:  # A stale node refuses at once.
            time.sleep(0.02)


def check(node: str, note: Path) -> Iterator[dict[str, Any]]:
    if not note.exists():
        yield {"event": "had not answered"}
        return
    before, start = json.loads(note.read_text()), time.time()
    control, answer = Path(before["control"]), before["answer"]
    yield {
        "event": "control stayed"
        if control.exists() and control.read_bytes() == UNSYNCED
        else "control dropped"
    }
    verdict = {"event": "lost"}
    while verdict["event"] == "lost" and time.time() < start + 120:
        try:
            block, state = ask(f"{node}/v1/blocks/{answer['height']}"), ask(f"{node}/v1/node")
            verdict = {
                "event": "kept",
                "hash": block["hash"],
                "peers": state["connected_peers"],
                "applied": state["applied_height"],
            }
        except OSError:
            time.sleep(0.1)
    yield {**answer, **verdict, "seconds": time.time() - start}
    note.unlink()


if __name__ == "__main__":
    for event in check(sys.argv[1], Path(sys.argv[2])):
        print(json.dumps({**event, "at": time.time()}), flush=True)
