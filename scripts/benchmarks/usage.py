"""Notes, once a second, what a machine and its node have used. `time_table.py` reads the notes."""

import contextlib
import json
import os
import re
import time
from collections import Counter
from pathlib import Path
from typing import Any

from network import Process

TICKS = os.sysconf("SC_CLK_TCK")
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def fields(path: Path) -> dict[str, int]:
    """The lines `name: number` of a file in /proc."""
    return {name: int(number) for name, number in re.findall(r"(?m)^(\w+):\s+(\d+)", path.read_text())}


def machine() -> dict[str, Any]:
    """Core-seconds in each state, and bytes sent, since the machine started."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    links = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {
        "cores": {state: int(count) / TICKS for state, count in zip(STATES, ticks, strict=False)},
        "sent": max((int(counts.split()[8]) for name, _, counts in links if name.strip() != "lo"), default=0),
        "cached": fields(Path("/proc/meminfo"))["Cached"] << 10,
    }


def threads(pid: int) -> dict[str, tuple[str, Counter[str]]]:
    """For each thread, its name and what it has used."""
    found = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
            io, stat = fields(task / "io"), rest.split()
            used = Counter(
                ticks=int(stat[11]) + int(stat[12]), read=io["read_bytes"], written=io["write_bytes"]
            )
            found[task.name] = (name.rstrip("-0123456789"), used)
    return found


def note(node: Process, path: Path) -> None:
    """Appends to `path` until the node ends. What threads used is since the line before, by their name."""
    before: dict[str, tuple[str, Counter[str]]] = {}
    with path.open("a", buffering=1) as file, contextlib.suppress(OSError, KeyError):
        while True:
            now, used = threads(node.pid), dict[str, Counter[str]]()
            for thread, (name, total) in now.items():
                if since := total - before.get(thread, ("", Counter()))[1]:
                    used.setdefault(name, Counter()).update(since)
            resident = fields(Path(f"/proc/{node.pid}/status"))["VmRSS"] << 10
            line = {"time": time.time(), "pid": node.pid, "resident": resident, "threads": used}
            print(json.dumps(line | machine()), file=file)
            before = now
            time.sleep(1)
