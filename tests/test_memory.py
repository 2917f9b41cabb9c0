"""What the offline tools hold in memory."""

import json
import os
import subprocess

from harness import PROGRAM, RUNTIMES, stepwise


def peaks_of_a_fold(folder, accounts):
    """Gives the most memory, in KiB, that each tool takes to fold 128 MB of holds which `accounts` share."""
    folder.mkdir()
    stepwise("keys", "new", "--count=1", "--out=keys", cwd=folder)
    owner = (folder / "keys/public.txt").read_text().strip()
    with open(folder / "rows.jsonl", "w") as rows:
        for number in range(accounts):
            print(json.dumps({"account": f"a{number}", "owner": owner, "balance": 1}), file=rows)
        for hold in range(8000):
            row = {"account": f"a{hold % accounts}", "hold": hold, "amount": 1, "memo": "m" * 16000}
            print(json.dumps(row), file=rows)
    stepwise("genesis", "import", "rows.jsonl", "--out=v1", cwd=folder)
    stepwise("migrate", "--snapshot=v1", "--code", RUNTIMES / "marrow-v2.wasm", "--out=v2", cwd=folder)
    peaks = {}
    for tool, *more in [("migrate", "--out=v3")]:
        fold = [PROGRAM, tool, "--snapshot=v2", "--code", RUNTIMES / "marrow-v3.wasm", *more]
        process = subprocess.Popen(fold, cwd=folder, env=os.environ | {"RAYON_NUM_THREADS": "2"})
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        assert process.returncode == 0
        peaks[tool] = usage.ru_maxrss
    return peaks


def test_a_fold_needs_no_more_memory_for_one_large_account(tmp_path):
    spread, gathered = (peaks_of_a_fold(tmp_path / str(accounts), accounts) for accounts in [1000, 1])
    for tool, peak in gathered.items():
        assert peak - spread[tool] <= 64 << 10, f"{tool}: {peak} KiB, against {spread[tool]}"
