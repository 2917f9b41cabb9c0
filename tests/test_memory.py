"""What the offline tools hold in memory."""

import json
import os
import subprocess

import pytest
from harness import PROGRAM, RUNTIMES, stepwise


def peak_of_a_fold(folder, accounts):
    """Gives the most memory, in KiB, that `migrate` takes to fold 128 MB of holds which `accounts` share."""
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
    fold = [PROGRAM, "migrate", "--snapshot=v2", "--code", RUNTIMES / "marrow-v3.wasm", "--out=v3"]
    process = subprocess.Popen(fold, cwd=folder, env=os.environ | {"RAYON_NUM_THREADS": "2"})
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    assert process.returncode == 0
    return usage.ru_maxrss


@pytest.fixture(scope="module")
def excess(tmp_path_factory):
    """How many KiB more the fold takes if one account has all the holds."""
    folder = tmp_path_factory.mktemp("folds")
    spread, gathered = (peak_of_a_fold(folder / str(accounts), accounts) for accounts in [1000, 1])
    return gathered - spread


def test_migrate_holds_a_large_account_only_as_it_was_and_as_it_becomes(excess):
    assert excess < 3 * 125_000


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="journal/bugs/checks/tools-memory.md")
def test_known_issue_a_fold_needs_no_more_memory_for_one_large_account(excess):
    if excess > 64 << 10:
        raise MemoryError(f"{excess} KiB more for one account than for many")
