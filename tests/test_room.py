"""The disk that the offline tools take, and what a killed one leaves."""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

import pytest
from harness import PROGRAM, RUNTIMES, attempt, eventually, fetch, frozen, stepwise

RECODED = RUNTIMES / "marrow-v2-recoded.wasm"
MEMOS = [f"--accept={kind}.memo" for kind in ["entry", "hold", "exported-hold", "after-calls"]]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """Holds a genesis folder that is large enough to be shared."""
    folder = tmp_path_factory.mktemp("room")
    stepwise("genesis", "generate", "--profile=marrow", "--accounts=11000", "--out=genesis", cwd=folder)
    return folder


def size(folder, *, own=False):
    files = [path.stat() for path in (folder / "state").iterdir()]
    return sum(file.st_size for file in files if file.st_nlink == 1 or not own)


def scratch_of(*arguments, cwd):
    """Runs a tool, and gives its report and the most scratch space that it was seen to hold."""
    peak = 0
    with open(cwd / "report.json", "w") as out:
        process = subprocess.Popen([PROGRAM, "--json", *arguments], cwd=cwd, stdout=out)
    while process.poll() is None:
        with contextlib.suppress(OSError):
            links = Path(f"/proc/{process.pid}/fd").iterdir()
            peak = max(
                peak,
                sum(it.stat().st_blocks * 512 for it in links if "stepwise-scratch-" in str(it.readlink())),
            )
        time.sleep(0.01)
    return json.loads((cwd / "report.json").read_text()), peak


def test_a_conversion_of_every_byte_and_a_second_backup_take_little_room(folder):
    state = size(folder / "genesis")
    report, peak = scratch_of(
        "rehearse",
        "--snapshot=genesis",
        "--code",
        RECODED,
        "--rate=0",
        "--block-time=60s",
        *MEMOS,
        cwd=folder,
    )
    assert report["offline_root_matches"] and 0 < peak < state / 2

    nodes = stepwise("devnet", "up", "--dir=net", "--genesis=genesis", "--block-time=500ms", cwd=folder)[
        "nodes"
    ]
    try:
        node = f"--node={nodes[0]['api']}"
        stepwise("snapshot", "save", node, "--out=first", cwd=folder)
        attempt("load", "--dir=net", "--snapshot=first", "--rate=10", "--duration=1s", cwd=folder)
        saved = stepwise("snapshot", "save", node, "--out=second", "--base=first", cwd=folder)
        roots = [
            stepwise("snapshot", "status", name, cwd=folder)["ledger_root"] for name in ["first", "second"]
        ]
        assert roots[0] != roots[1] == saved["ledger_root"]
        assert size(folder / "second", own=True) < state / 20

        stepwise("devnet", "upgrade", "--dir=net", "--code", RECODED, "--skip-trial", cwd=folder)

        def is_finished():
            status = fetch(f"{nodes[0]['api']}/v1/status")
            return status and json.loads(status)["migration"]["phase"] == "finished"

        eventually("the finish", is_finished)
        report, peak = scratch_of("verify", "--snapshot=second", node, *MEMOS, cwd=folder)
        assert report["offline_root_matches"] and 0 < peak < state / 10
    finally:
        stepwise("devnet", "down", "--dir=net", cwd=folder)

    home = Path(nodes[0]["home"])
    assert size(home, own=True) == size(home), "validators that are seeded together share no file"
    stepwise("snapshot", "restore", "second", "--home", home, "--discard-newer", cwd=folder)
    assert size(home, own=True) == size(home), "a node shares no file with its backup"
    stepwise("snapshot", "restore", "second", "--home", home, "--link", cwd=folder)
    assert size(home, own=True) < state / 1000


def test_a_killed_rehearsal_goes_on_and_finds_the_same(folder, tmp_path):
    code = RUNTIMES / "faulty/marrow-v2-hand-over.wasm"
    line = [
        "--json",
        "rehearse",
        "--snapshot",
        folder / "genesis",
        "--code",
        code,
        "--rate=0",
        "--scratch",
        tmp_path,
    ]
    process = subprocess.Popen([PROGRAM, *line], env=os.environ | {"RAYON_NUM_THREADS": "1"})
    try:
        # A note is due after some seconds, which a small ledger takes only if it is held up.
        eventually("the comparison", lambda: list(tmp_path.glob("*/reference-*")))
        with frozen(process.pid):
            time.sleep(3.5)
        eventually("a note", lambda: list(tmp_path.glob("*/*.progress")))
    finally:
        process.kill()
        process.wait()
    resumed, fresh = attempt(*line), attempt(*line)
    assert "going on from" in resumed.stderr and "going on from" not in fresh.stderr
    for field in ["problems", "records_compared", "reads", "changes", "different_fields"]:
        assert json.loads(resumed.stdout)[field] == json.loads(fresh.stdout)[field]
    assert not list(tmp_path.iterdir())
