"""Migrates a ledger of Marrow's density live, and projects the time to Marrow's size.

docs/reference/performance.md explains the figures.
"""

import shutil
import sys
import time
from pathlib import Path
from typing import Any

from network import Network, evict, failed_checks, folder_bytes, peak_disk

CODE = Path(__file__).resolve().parents[2] / "runtimes/dist/marrow-v2-padded.wasm"
MARROW_ACCOUNTS = 120_000_000
MARROW_BYTES = 900e9
MEMORY_LIMIT = 4500 << 20

# The genesis and four homes, at 7.5 KB an account and with their slack.
DISK_PER_ACCOUNT = 43_000

# Reads, hashes and writes each file of the state, one for each core at a time.
PLAIN_COPY = (
    "mkdir copy && ls genesis/state | xargs -P $(nproc) -I FILE sh -c "
    "'tee copy/FILE <genesis/state/FILE | openssl sha256 && sync copy/FILE'"
)


class Marrow(Network):
    """One size's folder and processes. Everything that is timed starts with a cold page cache."""

    def measure(self, accounts: int, rate: int) -> tuple[Any, dict[str, Any]]:
        """Gives the load's report, and the figures that it lacks."""
        ledger = self.call(f"genesis generate --profile marrow --accounts {accounts} --seed 1 --out genesis")
        migrate = [self.binary, "migrate", "--snapshot", "genesis", "--code", CODE, "--out", "copy"]
        offline = {"migrate": self.time_copy(migrate), "plain_copy": self.time_copy(["sh", "-c", PLAIN_COPY])}
        state_bytes = folder_bytes(self.folder / "genesis/state")
        self.found()
        evict(self.folder)
        self.spawn_validators()
        report, samples = self.migrate(CODE, rate)
        written = max(written_bytes(process.pid) for process in self.validators)

        start, finish = report["enactment_height"], report["finish_height"]
        swept = [point for point in report["blocks"] if start <= point["height"] <= finish]
        of_headers = 1 + sum(point["items"]["remaining"] > ledger["holds"] for point in swept)
        hours = report["migration_seconds"] / 3600
        return report, {
            "state_gb": round(state_bytes / 1e9, 2),
            "blocks": {"headers": of_headers, "holds": len(swept) - of_headers},
            "projected_hours": {
                "by_accounts": round(hours * MARROW_ACCOUNTS / accounts, 1),
                "by_bytes": round(hours * MARROW_BYTES / state_bytes, 1),
            },
            "peak_memory_gb": round(report["peak_rss_bytes"] / 1e9, 2),
            "peak_disk_gb": round(peak_disk(samples, start) / 1e9, 2),
            "written_over_state": round(written / state_bytes, 2),
            "offline_seconds": offline,
            "failed_checks": failed_checks(report, self.audit()),
        }

    def time_copy(self, command: list[Any]) -> float:
        """The seconds that one validator's cores and memory take to write the folder `copy`."""
        evict(self.folder)
        start = time.monotonic()
        process = self.spawn_as(0, command)
        output, _ = process.communicate()
        seconds = time.monotonic() - start
        if process.returncode:
            sys.exit(f"{command} ended with {process.returncode}: {output.decode()}")
        shutil.rmtree(self.folder / "copy")
        return round(seconds, 1)


def written_bytes(pid: int) -> int:
    counters = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return int(counters["write_bytes"])
