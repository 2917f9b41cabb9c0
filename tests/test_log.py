"""A node goes on, stops and starts again whether or not anybody reads its output."""

import fcntl
import os
import shutil
import socket
import subprocess
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from harness import HANG_SECONDS, PROGRAM, eventually, fetch, stop


@contextmanager
def unread(home, *options):
    """Runs a node whose output goes to a pipe that is full already. Gives it, and the pipe's other end."""
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    command = [PROGRAM, "node", "--home", home, *options]
    node = subprocess.Popen(command, stdout=writer, stderr=writer)
    os.close(writer)
    with open(reader, errors="replace") as log:
        try:
            yield node, log
        finally:
            node.kill()
            node.wait()


def test_two_validators_whose_logs_nobody_reads_keep_the_chain_going_and_still_stop(devnet):
    with ExitStack() as stack:
        nodes = []
        for index in (1, 2):
            stop(devnet.homes[index])
            nodes.append(stack.enter_context(unread(devnet.homes[index])))
            eventually("the restarted node", lambda index=index: fetch(f"{devnet.apis[index]}/readyz"))
        height = devnet.status_when("a status", bool)["height"]
        devnet.status_when("more blocks", lambda status: status["height"] > height + 10)

        (late, log), (never, _) = nodes
        assert any("started" in line for line in log), "a late reader loses nothing"
        for node in (late, never):
            node.terminate()
            assert node.wait(HANG_SECONDS) == 0


def test_a_node_that_cannot_start_exits_though_nobody_reads_why(devnet):
    stop(devnet.homes[1])
    with unread(devnet.homes[1], "--api", devnet.apis[0].removeprefix("http://")) as (node, _):
        assert node.wait(HANG_SECONDS) == 1


def test_a_panic_whose_report_nobody_reads_still_starts_the_node_again(devnet):
    stop(devnet.homes[1])
    # Consensus panics on storage that it cannot open.
    for folder in list((devnet.homes[1] / "consensus").glob("*-packed-blocks")):
        shutil.rmtree(folder)
        folder.touch()
    with unread(devnet.homes[1]) as (node, log):

        def has_started_again():
            assert node.poll() is None
            # The file cannot be read at the very moment of the restart.
            with suppress(ProcessLookupError):
                return b"STEPWISE_CONSENSUS_PANICS" in Path(f"/proc/{node.pid}/environ").read_bytes()

        eventually("another run", has_started_again)
        assert any("panicked at" in line for line in log)


def test_a_node_that_has_started_itself_again_writes_no_pid_and_outlasts_a_failed_start(devnet):
    home, api = devnet.homes[1], devnet.apis[1]
    stop(home)
    host, port = api.removeprefix("http://").split(":")
    # As a run leaves things when it replaces itself. The file's time shows any write.
    script = 'printf "%-10s\\n" $$ >"$1/node.pid"; touch -d @1 "$1/node.pid"; exec "$0" node --home "$1"'
    environment = os.environ | {"STEPWISE_CONSENSUS_PANICS": "0"}
    with (
        socket.create_server((host, int(port))) as obstacle,
        subprocess.Popen(
            ["sh", "-c", script, PROGRAM, home], env=environment, stderr=subprocess.PIPE, text=True
        ) as node,
    ):
        try:
            assert any("could not start" in line for line in node.stderr)
            obstacle.close()
            eventually("the node", lambda: fetch(f"{api}/readyz"))
            assert (home / "node.pid").stat().st_mtime == 1
        finally:
            node.kill()
