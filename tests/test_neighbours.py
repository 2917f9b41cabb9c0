"""What a node does to others on its disk."""

import os
import subprocess

from harness import PROGRAM, eventually, fetch, follower, running

SPY = '#include <stdio.h>\nint syncfs(int file) { return fputs("syncfs\\n", stderr) < 0; }'

FSYNC_SPY = r"""
#include <stdio.h>
#include <unistd.h>
int fsync(int file) {
    char link[32], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) < 0 || fprintf(stderr, "fsync <%s>\n", path) < 0;
}
"""


def test_a_starting_node_flushes_only_its_own_files(shared_devnet, tmp_path):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "spy.so"], input=SPY, text=True, check=True
    )
    api, env = (
        follower(shared_devnet, tmp_path / "home"),
        os.environ | {"LD_PRELOAD": str(tmp_path / "spy.so")},
    )
    with running([PROGRAM, "node", "--home", tmp_path / "home"], tmp_path / "log", env=env):
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
    assert "syncfs" not in (tmp_path / "log").read_text(), "it flushed the whole filesystem"


def test_a_starting_node_flushes_all_that_its_home_and_its_archive_hold(shared_devnet, tmp_path):
    """A power cut soon after a home was copied must undo nothing that the node has built on."""
    spy, home, elsewhere = tmp_path / "spy.so", tmp_path / "a/home", tmp_path / "b/linked"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", spy], input=FSYNC_SPY, text=True, check=True)
    home.parent.mkdir()
    api = follower(shared_devnet, home)
    own = [home / "any/folder/at/any/depth", elsewhere / "file", tmp_path / "c/archive/.note"]
    for file in [*own, tmp_path / "a/neighbour"]:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("copied")
    (home / "link").symlink_to(elsewhere)
    (elsewhere / "loop").symlink_to(home)
    env = os.environ | {"LD_PRELOAD": str(spy), "STEPWISE_HISTORY_ARCHIVE": str(tmp_path / "c/archive")}
    with running([PROGRAM, "node", "--home", home], tmp_path / "log", env=env):
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
    log = (tmp_path / "log").read_text()
    assert [path for file in own for path in [file, *file.parents] if f"fsync <{path}>" not in log] == []
    assert "neighbour>" not in log
