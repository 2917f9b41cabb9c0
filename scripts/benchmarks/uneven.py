"""Migrates a ledger on four validators, of which one is stopped for part of the time, as on a busy host."""

import os
import random
import shutil
import signal
import threading
import time
from pathlib import Path
from typing import Any

from network import Network, Process, failed_checks, folder_bytes, peak_disk

PERIOD_MS = 20


class Uneven(Network):
    """One run's folder and processes."""

    def measure(self, code: Path, rate: int, stopped_ms: int) -> tuple[Any, dict[str, Any]]:
        """Gives the load's report, and the figures that it lacks. The folder must have a `genesis`."""
        self.found()
        self.spawn_validators()
        ended = threading.Event()
        host = threading.Thread(target=withhold, args=(self.validators[-1], stopped_ms, ended))
        host.start()
        try:
            report, samples = self.migrate(code, rate)
        finally:
            ended.set()
            host.join()
        for home in self.homes:
            (self.folder / "logs" / home.name).mkdir(parents=True)
            shutil.copy(home / "node.log", self.folder / "logs" / home.name)
        history = max(sample["history"] for sample in samples)
        return report, {
            "processor_seconds": [processor_seconds(process.pid) for process in self.validators],
            "peak_memory_gb": round(report["peak_rss_bytes"] / 1e9, 2),
            "peak_disk_gb": round(peak_disk(samples, report["enactment_height"]) / 1e9, 2),
            "final_state_gb": round(folder_bytes(self.homes[0] / "state") / 1e9, 2),
            "history_gb": round(history / 1e9, 2),
            "failed_checks": failed_checks(report, self.audit()),
        }


def withhold(process: Process, stopped_ms: int, ended: threading.Event) -> None:
    """Stops a process for that many milliseconds of each period."""
    while stopped_ms and not ended.wait((PERIOD_MS - stopped_ms) / 1000):
        process.send_signal(signal.SIGSTOP)
        time.sleep(stopped_ms / 1000)
        process.send_signal(signal.SIGCONT)


def wander(process: Process, ended: threading.Event) -> None:
    """Draws a process's speed anew every few seconds, between a quarter and a half."""
    draw = random.Random(0)
    while not ended.is_set():
        spell = threading.Event()
        threading.Timer(draw.uniform(3, 30), spell.set).start()
        withhold(process, draw.randint(PERIOD_MS // 2, PERIOD_MS * 3 // 4), spell)


def processor_seconds(pid: int) -> int:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) // os.sysconf("SC_CLK_TCK")
