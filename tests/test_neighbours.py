"""What a node does to others on its disk."""

import os
import subprocess

import pytest
from harness import PROGRAM, eventually, fetch, follower, running

SPY = '#include <stdio.h>\nint syncfs(int file) { return fputs("syncfs\\n", stderr) < 0; }'


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the consensus library has no other way to start"
)
def test_known_issue_a_starting_node_flushes_only_its_own_files(shared_devnet, tmp_path):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "spy.so"], input=SPY, text=True, check=True
    )
    api, env = (
        follower(shared_devnet, tmp_path / "home"),
        os.environ | {"LD_PRELOAD": str(tmp_path / "spy.so")},
    )
    with running([PROGRAM, "node", "--home", tmp_path / "home"], tmp_path / "log", env=env):
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
    if "syncfs" in (tmp_path / "log").read_text():
        pytest.fail("it flushed the whole filesystem")
