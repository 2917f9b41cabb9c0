"""Reruns the local benchmarks, on the cores that this process may use. Needs an idle Linux machine.

Exits with 3 if a check of the live upgrade does not hold.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import heavy
import plot
import waits
from network import VALIDATORS
from traffic import EVENTS, Traffic
from uneven import PERIOD_MS, Uneven

ROOT = Path(__file__).resolve().parents[2]
BUILT = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release"
CODE = ROOT / "runtimes/dist/marrow-v2.wasm"
FIGURES = ("migration_seconds", "block_ms", "over_budget_blocks", "finality_ms", "writes", "problems")


def cargo(*arguments: object) -> None:
    verb, *rest = map(str, arguments)
    subprocess.run(["cargo", verb, "--release", "--locked", "--quiet", *rest], cwd=ROOT, check=True)


def program(options: argparse.Namespace) -> str:
    if not options.binary:
        cargo("build", "-p", "stepwise")
    return str((options.binary or BUILT / "stepwise").resolve())


def calls(options: argparse.Namespace, scratch: Path) -> bool:
    """each call into the runtime, on one core"""
    cargo("run", "-p", "stepwise-vm", "--example", "speed")
    return True


def store(options: argparse.Namespace, scratch: Path) -> bool:
    """the store's share of a block, without and with a sweep"""
    example = ("run", "-p", "stepwise-state", "--example", "blocks", "--")
    cargo(*example, "build", scratch / "store", options.accounts)
    cargo(*example, "run", scratch / "store", 10, 800_000)
    return True


def tools(options: argparse.Namespace, scratch: Path) -> bool:
    """the offline commands, at a tenth of the accounts and at all of them"""
    for bench in two_sizes(options, scratch):
        bench.offline(options.rate)
    return True


def nodes(options: argparse.Namespace, scratch: Path) -> bool:
    """queries, snapshots, state sync, a restart, load and verify, at the same two sizes"""
    held = True
    for bench in two_sizes(options, scratch):
        bench.network(options.rate)
        held &= bench.kept_budget
    return held


def two_sizes(options: argparse.Namespace, scratch: Path) -> Iterator[waits.Bench]:
    for accounts in (max(options.accounts // 10, 1), options.accounts):
        with tempfile.TemporaryDirectory(dir=scratch) as folder:
            yield waits.Bench(Path(program(options)), CODE, Path(folder), options.profile, accounts)


def upgrade(options: argparse.Namespace, scratch: Path) -> bool:
    """four validators through a migration under checked load, with a report and a plot"""
    size = f"--validators {VALIDATORS} --accounts {options.accounts} --rate {options.rate} --block-time 6s"
    command = [program(options), "demo", "--json", "--keep", "--scratch", str(scratch), *size.split()]
    cores, count = sorted(os.sched_getaffinity(0)), VALIDATORS * (options.cores or 0)
    # The demo divides the cores that it sees among the validators' threads and their block weight.
    with (
        (options.out / "upgrade.json").open("w") as report,
        subprocess.Popen(["taskset", "-c", listed(cores[:count] or cores), *command], stdout=report) as demo,
    ):
        if options.cores:
            separate(demo, cores[:count], cores[count:] or cores)
    if demo.returncode:
        for number, lines in enumerate(logs_in(scratch)):
            print(f"-- validator {number}", *lines[-200:], sep="\n", file=sys.stderr)
    if demo.returncode not in (0, 3):
        sys.exit(f"the demo ended with {demo.returncode}: {(options.out / 'upgrade.json').read_text()}")
    show(options.out / "upgrade.json", options.out)
    show_parts(scratch)
    return demo.returncode == 0


def marrow(options: argparse.Namespace, scratch: Path) -> bool:
    """the same with Marrow's density and conversion cost, projected to its size"""
    cores = options.cores or max(len(os.sched_getaffinity(0)) // VALIDATORS, 1)
    with contextlib.ExitStack() as cleanup:
        network = heavy.Marrow(Path(program(options)), cores, scratch, cleanup)
        if options.cgroup:
            network.limit_memory(options.cgroup, heavy.MEMORY_LIMIT)
        report, figures = network.measure(options.accounts, options.rate)
    return show_run(options.out / "marrow.json", report, figures, scratch)


def uneven(options: argparse.Namespace, scratch: Path) -> bool:
    """the same on two cores each, with one validator stopped for 10 ms in every 20"""
    with contextlib.ExitStack() as cleanup:
        network = Uneven(Path(program(options)), options.cores or 2, scratch, cleanup)
        network.take_genesis(options.genesis, options.accounts)
        report, figures = network.measure(options.code.resolve(), options.rate, options.stopped_ms)
    shutil.copytree(scratch / "logs", options.out / "uneven-logs", dirs_exist_ok=True)
    return show_run(options.out / "uneven.json", report, figures, scratch / "logs")


def traffic(options: argparse.Namespace, scratch: Path) -> bool:
    """a new chain under load: a call's processor time, and finality through an --event"""
    with contextlib.ExitStack() as cleanup:
        network = Traffic(Path(program(options)), options.cores or 2, scratch, cleanup)
        report, figures = network.measure(options.accounts, options.rate, options.event)
    return show_run(options.out / f"traffic-{options.event}.json", report, figures, scratch)


def show_run(path: Path, report: object, figures: dict[str, object], logs: Path) -> bool:
    path.write_text(json.dumps(report))
    show(path, path.parent)
    show_parts(logs)
    show_figures(figures)
    return not figures["failed_checks"]


def listed(cores: list[int]) -> str:
    return ",".join(map(str, cores))


def separate(demo: subprocess.Popen[bytes], shared: list[int], rest: list[int]) -> None:
    """Once the demo has started its validators, gives each its own cores, and the load the rest."""
    validators: list[str] = []
    while len(validators) < VALIDATORS:
        if demo.poll() is not None:
            return
        time.sleep(1)
        validators = subprocess.run(
            ["pgrep", "--parent", str(demo.pid)], stdout=subprocess.PIPE, text=True, check=False
        ).stdout.split()
    each = len(shared) // VALIDATORS
    places = [(pid, shared[index * each : (index + 1) * each]) for index, pid in enumerate(validators)]
    for pid, cores in [*places, (str(demo.pid), rest)]:
        # Again, until no thread has started on the old cores meanwhile.
        while strays := [task for task in os.listdir(f"/proc/{pid}/task") if is_stray(int(task), cores)]:
            for task in strays:
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(task), cores)


def is_stray(task: int, cores: list[int]) -> bool:
    with contextlib.suppress(ProcessLookupError):
        return os.sched_getaffinity(task) != set(cores)
    return False


def logs_in(scratch: Path) -> list[list[str]]:
    return [log.read_text().splitlines() for log in sorted(scratch.rglob("node.log"))]


def show_parts(scratch: Path) -> None:
    """Prints the median milliseconds of each part of a block that swept."""
    log = [line for lines in logs_in(scratch) for line in lines]
    blocks = [dict(re.findall(r"(\w+)=(\w+)", line)) for line in log if " committed " in line]
    for role, led in (("follower", "false"), ("leader", "true")):
        if own := [block for block in blocks if block["steps"] != "0" and block["led"] == led]:
            parts = ("transactions", "sweep_ms", "signatures_ms", "execution_ms", "commit_ms")
            medians = {part: statistics.median_low(int(block[part]) for block in own) for part in parts}
            print(f"{role:20}{json.dumps(medians)}")


def show(path: Path, out: Path) -> None:
    """Prints the main figures of a report, and plots it."""
    try:
        report = json.loads(path.read_text(encoding="utf-8-sig"))
        figures = {name: report[name] for name in FIGURES}
        plot.draw(report, out / f"{path.stem}.png")
    except OSError as error:
        sys.exit(str(error))
    except (ValueError, LookupError, TypeError):
        sys.exit(
            f"{path} is not a --json report of `demo` or `load` with blocks in it. "
            "`stepwise load --judge RECORD --json` makes one from a record."
        )
    if report["finish_height"] and report["enactment_height"]:
        blocks = report["finish_height"] - report["enactment_height"] + 1
        figures = {"items_per_block": report["items"]["total"] // blocks, **figures}
    show_figures(figures)
    print(f"{'plot':20}{out / path.stem}.png")


def show_figures(figures: dict[str, object]) -> None:
    for name, value in figures.items():
        print(f"{name:20}{json.dumps(value)}")


PARTS = {part.__name__: part for part in (calls, store, tools, nodes, upgrade, marrow, uneven, traffic)}


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="scripts/bench",
        description=__doc__,
        epilog="parts:\n" + "\n".join(f"  {name:9}{part.__doc__}" for name, part in PARTS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("parts", nargs="*", metavar="PART", help="what to run (default: the first five)")
    parser.add_argument("--accounts", type=int, default=2_000_000, help="accounts (%(default)s)")
    parser.add_argument("--profile", default="standin", help="of tools and nodes (%(default)s)")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    parser.add_argument("--cores", type=int, help="give each validator this many cores of its own")
    parser.add_argument("--genesis", type=Path, help="a genesis folder for uneven, in place of a new one")
    parser.add_argument("--code", type=Path, default=CODE, help="the module that uneven upgrades to")
    parser.add_argument(
        "--stopped-ms",
        type=int,
        default=10,
        choices=range(PERIOD_MS),
        metavar="MS",
        help=f"of every {PERIOD_MS}, in uneven; 0 gives four even validators (%(default)s)",
    )
    parser.add_argument("--event", choices=EVENTS, default="steady", help="of traffic (%(default)s)")
    parser.add_argument("--cgroup", type=Path, help="a memory cgroup, under which marrow limits each node")
    parser.add_argument("--binary", type=Path, help="another `stepwise` to run, for comparison")
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to measure (the temporary one)")
    parser.add_argument("--out", type=Path, default=BUILT.parent / "bench", help="for reports and plots")
    parser.add_argument("--plot", type=Path, metavar="REPORT", help="run nothing, and plot this JSON report")
    options = parser.parse_args()
    if unknown := [name for name in options.parts if name not in PARTS]:
        parser.error(f"there is no part {unknown[0]!r}; choose from {', '.join(PARTS)}")
    if min(options.accounts, options.rate) < 1:
        parser.error("--accounts and --rate must be above zero")
    if options.cores is not None and not 0 < VALIDATORS * options.cores <= len(os.sched_getaffinity(0)):
        parser.error(f"--cores must be above zero, and the machine must have {VALIDATORS} times as many")
    if options.binary and not options.binary.is_file():
        parser.error(f"{options.binary} is not a file")
    if options.scratch and not options.scratch.is_dir():
        parser.error(f"{options.scratch} is not a folder")
    if "marrow" in options.parts and not options.plot:
        free = shutil.disk_usage(options.scratch or tempfile.gettempdir()).free
        if (needed := options.accounts * heavy.DISK_PER_ACCOUNT) > free:
            parser.error(f"marrow needs {needed / 1e9:.0f} GB of disk for that many --accounts")

    options.out.mkdir(parents=True, exist_ok=True)
    if options.plot:
        show(options.plot, options.out)
        return 0
    held = True
    for name in options.parts or [name for name in PARTS if name not in ("marrow", "uneven", "traffic")]:
        print(f"== {name}: {PARTS[name].__doc__}", flush=True)
        with tempfile.TemporaryDirectory(prefix="stepwise-bench-", dir=options.scratch) as scratch:
            held &= PARTS[name](options, Path(scratch).resolve())
    return 0 if held else 3


if __name__ == "__main__":
    sys.exit(main())
