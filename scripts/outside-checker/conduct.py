"""Takes the two client machines through the steps of docs/reference/wide-area.md, in the current folder.

prepare  writes the genesis, the validators' folders and the newcomer's keys, on the first machine. It needs
         witnesses.txt, with a URL and a key on each line. Give the witnesses their validators afterwards
seed     writes the genesis, its rows and a follower's home, on the second. It needs a copy of hosts/*.txt
watch    runs the follower and record.py there, until the fold has finished
send     founds the chain from the first, runs `load`, passes the motions and runs `verify`
"""

import argparse
import hashlib
import json
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from inject import FOLD, NEWCOMER_VOTES_AT, NOTICE, REPLACED_AT, V2, ask
from judge import GIANT, Json

ENACTMENTS = {"v2": V2, "v3": FOLD}
NOTICE_BLOCKS = 8
CEILING_UNTIL = FOLD + 50


def start(line: str, **streams: Any) -> "subprocess.Popen[bytes]":
    print(time.strftime("%X"), line[:120], flush=True)
    return subprocess.Popen([OPTIONS.stepwise, *line.split()], **streams)


def call(line: str) -> Any:
    process = start(f"--json {line}", stdout=subprocess.PIPE)
    output, _ = process.communicate()
    if process.returncode:
        raise SystemExit(f"`{line}` ended with {process.returncode}: {output.decode()}")
    return json.loads(output)


def urls() -> list[str]:
    return Path("hosts/urls.txt").read_text().split()


def chain() -> str:
    return Path("hosts/chain.txt").read_text()


def answer(url: str, path: str, is_due: Callable[[Json], object] = bool) -> Any:
    while not ((found := ask(url, path)) and is_due(found)):
        time.sleep(0.3)
    return found


def status_when(is_due: Callable[[Json], object]) -> Any:
    return answer(OPTIONS.follower, "/v1/status", is_due)


def await_block(height: int) -> None:
    status_when(lambda it: it["height"] >= height)


def await_finish(layout: int) -> int:
    return int(
        status_when(lambda it: it["layout"] == layout and it["migration"]["phase"] == "finished")["height"]
    )


def generate() -> None:
    call(f"genesis generate --profile standin --accounts {OPTIONS.accounts} --out genesis")


def export(snapshot: str, file: str) -> None:
    with open(file, "w") as rows, start(f"export --snapshot {snapshot}", stdout=subprocess.PIPE) as process:
        subprocess.run(
            ["grep", "-F", "-e", GIANT, "-e", "outside-"], stdin=process.stdout, stdout=rows, check=True
        )


def prepare() -> None:
    generate()
    call("keys new --count 4 --out operators")
    pairs = map(str.split, Path("witnesses.txt").read_text().splitlines())
    witnesses = " ".join(f"--witness {url} --witness-key {key}" for url, key in pairs)
    line = "deploy init --hosts hosts.txt --genesis genesis --operators operators/public.txt --out hosts"
    line += f" --api 0.0.0.0:7700 --api-open --block-time {OPTIONS.block_time}"
    founded = call(f"{line} --cores 2 --notice-blocks {NOTICE_BLOCKS} {witnesses}")
    Path("hosts/chain.txt").write_text(founded["chain_id"])
    seat = urlsplit(urls()[OPTIONS.replaced])
    call(f"ceremony card --name newcomer --address {seat.hostname}:8699 --out newcomer")


def seed() -> None:
    generate()
    export("genesis", "rows")
    answer(urls()[0], "/v1/genesis")
    api = f"0.0.0.0:{urlsplit(OPTIONS.follower).port}"
    call(
        f"node follow --home follower --archive --api {api} --chain-id {chain()} --upstream {','.join(urls()[:15])}"
    )
    call("node seed --home follower --genesis genesis")


def giants_key() -> Path:
    with open("rows") as rows:
        owner = next(row["owner"] for row in map(json.loads, rows) if "owner" in row)
    keys = {
        file: Ed25519PrivateKey.from_private_bytes(bytes.fromhex(file.read_text()))
        for file in Path("genesis/keys").glob("*.key")
    }
    return next(file for file, key in keys.items() if key.public_key().public_bytes_raw().hex() == owner)


def watch() -> None:
    """Leaves the follower running for `verify`, and writes judge.py's options to the file `options`."""
    with open("follower.log", "a") as log:
        start("node --home follower --api-open", stdout=log, stderr=log)
    command = [
        sys.executable,
        Path(__file__).with_name("record.py"),
        "--urls=hosts/urls.txt",
        "--seconds=4000",
    ]
    command += [
        "--archive",
        OPTIONS.follower,
        "--key",
        giants_key(),
        "--stepwise",
        OPTIONS.stepwise,
        "record",
    ]
    await_block(1)
    recorder = subprocess.Popen(list(map(str, command)))
    await_block(await_finish(3) + 3)
    height = call(f"snapshot save --out late --chain-id {chain()} --node {OPTIONS.follower}")["height"]
    recorder.send_signal(signal.SIGINT)
    print("record.py ended with", recorder.wait(), flush=True)
    export("late", "export")
    options = f"--rows rows --export export --export-height {height}"
    for name in ("v1", "v2", "v3", "v3"):
        code = hashlib.sha256((OPTIONS.runtimes / f"marrow-{name}.wasm").read_bytes()).hexdigest()
        options += f" --code {ENACTMENTS.get(name, 0)}:{code}"
    Path("options").write_text(options)


def decide(motion: str) -> None:
    """Goes on if a motion fails, so that it can be passed by hand."""
    line = f"upgrade {motion} --yes --key operators --node {OPTIONS.follower}"
    while (code := start(line).wait()) == 4:
        time.sleep(1)
    print("the motion ended with", code, flush=True)


def propose(name: str, terms: str = "") -> None:
    code = f"--code {OPTIONS.runtimes}/marrow-{name}.wasm"
    await_block(ENACTMENTS[name] - NOTICE)
    decide(f"propose {code} --height {ENACTMENTS[name]} {terms}")
    call(f"upgrade upload {code} --node {OPTIONS.follower}")


def load(seed: int, form: str = "") -> "subprocess.Popen[bytes]":
    """Sends half of the traffic."""
    line = f"--json load --keys genesis --snapshot genesis --rate {OPTIONS.rate // 2} --duration 5000s {form}"
    with open(f"load-{seed}.json", "w") as report:
        return start(
            f"{line} --seed {seed} --record load-{seed}.jsonl --node {','.join(urls())}", stdout=report
        )


def send() -> None:
    leaver = [answer(url, "/v1/node") for url in urls()][OPTIONS.replaced]["identity"]
    answer(OPTIONS.follower, "/v1/node")
    call("deploy found --dir hosts")
    await_block(1)
    loads = [load(7), load(8, "--envelopes --payment-ids")]

    # A ceiling would also limit what is converted in the notice, so only the fold has one. It lasts until the last fault.
    propose("v2")
    await_finish(2)
    propose("v3", f"--items-per-block {OPTIONS.accounts // 12}")
    await_block(FOLD)
    decide(f"pace --items-per-block {OPTIONS.accounts // 100}")
    await_block(REPLACED_AT - 2)
    decide(
        f"roster --height {NEWCOMER_VOTES_AT} --add-validator newcomer/card.json --remove-validator {leaver}"
    )
    await_block(CEILING_UNTIL - 1)
    decide("pace --unlimited")

    await_block(await_finish(3) + 3)
    for process in loads:
        process.send_signal(signal.SIGINT)
    print("the loads ended with", *(process.wait() for process in loads), flush=True)
    audit = start(f"verify --snapshot genesis --chain-id {chain()} --node {OPTIONS.follower}")
    print("verify ended with", audit.wait(), flush=True)


if __name__ == "__main__":
    steps = {step.__name__: step for step in (prepare, seed, watch, send)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("step", choices=steps)
    parser.add_argument("--follower", required=True, help="the URL that the follower is to have")
    parser.add_argument("--runtimes", type=Path, required=True, help="the modules' folder")
    parser.add_argument("--accounts", type=int, default=5_000_000)
    parser.add_argument("--block-time", default="6s")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second")
    parser.add_argument(
        "--replaced", type=int, default=10, help="the line of urls.txt, from 0, that inject.py replaces"
    )
    parser.add_argument("--stepwise", default="stepwise")
    OPTIONS = parser.parse_args()
    steps[OPTIONS.step]()
