"""Measures what an index and a sum add to an upgrade, and what a checked position adds to a payment.

It compares the upgrade to marrow-v4 with one to the same module less its declarations of registers.

parts:
  live    times both from H to F under load, side by side, each on four validators of two cores (20 cores or more)
  engine  gives the processor time of each item and of each call on one engine, without signatures (6 cores)
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from item_cost import ROOT, SHIPPED, build

SECTION = b"stepwise-registers"
SECTION_BYTES = 288


def without_registers(module: bytes) -> bytes:
    start = module.index(SECTION) + len(SECTION)
    return module[:start] + bytes(SECTION_BYTES) + module[start + SECTION_BYTES :]


def make_ledger(stepwise: Path, accounts: int, scratch: Path, ledger: Path) -> None:
    """Writes a genesis folder of marrow-v3."""
    v1, v2 = scratch / "v1", scratch / "v2"
    for command in (
        ["genesis", "generate", "--profile", "standin", "--accounts", accounts, "--out", v1],
        ["migrate", "--snapshot", v1, "--code", SHIPPED / "marrow-v2.wasm", "--out", v2],
        ["migrate", "--snapshot", v2, "--code", SHIPPED / "marrow-v3.wasm", "--out", ledger],
    ):
        subprocess.run([stepwise, *map(str, command)], check=True, stdout=subprocess.DEVNULL)
    shutil.copytree(v1 / "keys", ledger / "keys", dirs_exist_ok=True)
    for folder in (v1, v2):
        shutil.rmtree(folder)


def side_by_side(commands: dict[str, list[object]], lines: int) -> bool:
    """Gives each command an equal share of the cores, and prints the last lines of each."""
    cores = sorted(os.sched_getaffinity(0))
    each, processes = len(cores) // len(commands), {}
    for index, (name, command) in enumerate(commands.items()):
        pin = ["taskset", "-c", ",".join(map(str, cores[index * each : (index + 1) * each]))]
        processes[name] = subprocess.Popen([*pin, *map(str, command)], stdout=subprocess.PIPE, text=True)
    for name, process in processes.items():
        print(f"{name}:", *process.communicate()[0].splitlines()[-lines:], sep="\n  ", flush=True)
    return all(process.returncode == 0 for process in processes.values())


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("parts", nargs="*", choices=["live", "engine"])
    parser.add_argument("--accounts", type=int, default=20_000_000, help="accounts (%(default)s)")
    parser.add_argument("--ledger", type=Path, help="a folder that keeps the ledger from run to run")
    parser.add_argument("--built", type=Path, help="a folder like target/release")
    options = parser.parse_args()
    built, has_passed = options.built or build(ROOT), True

    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        if not (ledger := options.ledger or scratch / "v3").exists():
            make_ledger(built / "stepwise", options.accounts, scratch, ledger)
        v4, plain = Path(shutil.copy(SHIPPED / "marrow-v4.wasm", scratch)), scratch / "marrow-plain.wasm"
        plain.write_bytes(without_registers(v4.read_bytes()))
        if "engine" in options.parts:
            # A node keeps its freed memory too. Otherwise page faults would swamp the difference.
            engine = ["env", "MIMALLOC_PURGE_DELAY=-1", built / "examples/upgrade_blocks", ledger]
            rest = [scratch, "--after", 20]
            cases = {
                "no registers": [*engine, plain, *rest],
                "an index and a sum": [*engine, v4, *rest],
                "the same with a checked position": [
                    *engine,
                    v4,
                    *rest,
                    "--then",
                    SHIPPED / "marrow-v4.1.wasm",
                ],
            }
            has_passed &= side_by_side(cases, 3)
        if "live" in options.parts:
            live = [sys.executable, Path(__file__).with_name("migration.py"), "none", "--validators", 4]
            live += ["--genesis", ledger, "--runtimes", scratch, "--skip-trial"]
            live += ["--binary", built / "stepwise", "--client", built / "stepwise", "--to"]
            has_passed &= side_by_side(
                {"an index and a sum": [*live, "v4"], "no registers": [*live, "plain"]}, 8
            )
    return 0 if has_passed else 3


if __name__ == "__main__":
    sys.exit(main())
