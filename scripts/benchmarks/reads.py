"""Measures the reads that a validator answers in a second on one core, plain and with each form of proof.

The whole validator has that one core, and goes on voting. It needs wrk, and at least three cores. Every answer's
balance is compared with an export, and one proof of each form is checked in full.
"""

import argparse
import json
import os
import subprocess
import tempfile
from itertools import islice
from pathlib import Path

from driver import Folder

HERE = Path(__file__).resolve().parent
ROUTES = {
    "plain": "/v1/query",
    "full": "/v1/proof",
    "compact": "/v1/proof?form=compact",
    "signed": "/v1/proof?form=signed",
}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--program", type=Path, default=HERE.parents[1] / "target/release/stepwise")
parser.add_argument("--accounts", type=int, default=10_000_000)
parser.add_argument("--asked", type=int, default=100_000, help="how many of them are read, evenly spread")
parser.add_argument("--seconds", type=int, default=5)
parser.add_argument("--forms", nargs="+", choices=ROUTES, default=list(ROUTES))


def write_sample(options: argparse.Namespace, folder: Path) -> str:
    """Writes the accounts to ask for, and gives a query for one."""
    export = [options.program, "export", "--snapshot", folder / "genesis"]
    with subprocess.Popen(export, stdout=subprocess.PIPE) as rows:
        accounts = (line for line in rows.stdout or [] if b'"balance"' in line)
        sample = [
            json.loads(it) for it in islice(accounts, 0, None, max(options.accounts // options.asked, 1))
        ]
    (folder / "sample").write_text("".join(f"{row['account']} {row['balance']}\n" for row in sample))
    return json.dumps({"account": {"account": sample[0]["account"]}})


def measure(url: str, sample: Path, seconds: int) -> str:
    command = ["wrk", "-t2", "-c32", f"-d{seconds}s", "-s", str(HERE / "reads.lua"), url, "--", str(sample)]
    right, wrong, micros, size, p99 = map(float, subprocess.check_output(command).splitlines()[-1].split())
    if wrong or not right:
        raise SystemExit(f"{url}: {wrong:.0f} answers were wrong or refused, and {right:.0f} right")
    return f"{right / micros * 1e6:.0f} reads/s, {size / right:.0f} bytes each, p99 {p99 / 1000:.1f} ms"


def main(options: argparse.Namespace, folder: Path) -> None:
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    os.environ["STEPWISE_REQUESTS_PER_SECOND"] = "1000000"
    commands = Folder(folder, options.program.resolve())
    commands.generate(options.accounts, "--seed=1")
    query = write_sample(options, folder)
    devnet = commands.up("--genesis=genesis", "--cores=1")
    try:
        node, urls = devnet["nodes"][0], ",".join(it["api"] for it in devnet["nodes"])
        subprocess.run(["taskset", "-acp", str(core), str(node["pid"])], check=True, capture_output=True)
        for form in options.forms:
            asked = ["--form", form] if "?" in ROUTES[form] else []
            commands.run("proof", "get", query, "--chain-id", devnet["chain_id"], "--node", urls, *asked)
            measure(node["api"] + ROUTES[form], folder / "sample", 1)
            print(
                f"{form}: {measure(node['api'] + ROUTES[form], folder / 'sample', options.seconds)}",
                flush=True,
            )
    finally:
        commands.down()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(parser.parse_args(), Path(scratch))
