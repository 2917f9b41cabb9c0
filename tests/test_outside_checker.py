"""Three upgrades under faults, judged by a client that shares no code with Stepwise."""

import hashlib
import signal
import subprocess
import sys
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import HANG_SECONDS, PROGRAM, ROOT, RUNTIMES, Devnet, attempt, eventually, frozen, running, stop

CHECKER = ROOT / "scripts/outside-checker"
GIANT = "DE77100000000000000000"


def rows(net, snapshot, file):
    """Writes the rows of the accounts that the checker watches, and gives them."""
    lines = attempt("export", "--snapshot", snapshot, cwd=net.folder).stdout.splitlines(keepends=True)
    text = "".join(line for line in lines if GIANT in line or "outside-" in line)
    (net.folder / file).write_text(text)
    return text


def public(key):
    return (
        Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key.read_text())).public_key().public_bytes_raw()
    )


def pass_blocks(net, count):
    height = net.status_when("a status", bool)["height"] + count
    net.status_when(f"block {height}", lambda status: status["height"] >= height)


def code(height, module):
    return f"--code={height}:{hashlib.sha256((RUNTIMES / module).read_bytes()).hexdigest()}"


def enact(net, module, *options):
    height = net.lock_in("--code", RUNTIMES / module, *options)
    net.status_when(module, lambda status: status["height"] >= height)
    return code(height, module)


def kill_one_pause_one_and_kill_all(net):
    stop(net.homes[1], signal.SIGKILL)
    pass_blocks(net, 2)
    nodes = net.up()["nodes"]
    with frozen(nodes[2]["pid"]):
        pass_blocks(net, 2)
    for home in net.homes:
        stop(home, signal.SIGKILL)
    # A block's timestamp may be up to a block time ahead of its proposal.
    silence = [time.time() + 1, time.time() + 4]
    time.sleep(4)
    net.up()
    net.await_phase("finished")
    return silence


def test_the_promises_hold_for_an_outside_client_and_its_judge_catches_planted_bugs(tmp_path):
    with Devnet(tmp_path, block_time="1s") as net:
        first = rows(net, "genesis", "rows")
        key = next(key for key in tmp_path.glob("genesis/keys/*.key") if public(key).hex() in first)
        (tmp_path / "urls").write_text("\n".join(net.apis))
        record, codes = tmp_path / "record", [code(0, "marrow-v1.wasm")]
        recorder = [sys.executable, CHECKER / "record.py", "--urls=urls", "--archive", net.apis[0]]
        recorder += ["--key", key, "--seconds=3000", "--stepwise", PROGRAM, record]
        with running(recorder, tmp_path / "log", signal.SIGINT, cwd=tmp_path) as recording:
            eventually("payments", lambda: record.exists() and '"rejected"' in record.read_text())
            codes.append(enact(net, "marrow-v2.wasm", "--items-per-block=250"))
            kill_one_pause_one_and_kill_all(net)
            codes.append(enact(net, "marrow-v2.1.wasm"))
            codes.append(enact(net, "marrow-v3.wasm", "--items-per-block=250"))
            silence = kill_one_pause_one_and_kill_all(net)
            height = net.run("snapshot", "save", "--out=late")["height"]
        assert recording.returncode == 0, (tmp_path / "log").read_text()
        rows(net, "late", "export")

    # .ci/budget judges the time of blocks, on cores that nothing else uses.
    options = ["--rows=rows", "--export=export", f"--export-height={height}", "--budget-ms=1e9", *codes]
    for script in ("judge.py", "plant.py"):
        command = [sys.executable, CHECKER / script, "--no-quorum", *map(str, silence), *options, record]
        subprocess.run(command, cwd=tmp_path, timeout=HANG_SECONDS, check=True)
