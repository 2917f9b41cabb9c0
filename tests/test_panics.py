"""A panic in the consensus library, in a real process."""

import json
import os
import resource
from concurrent.futures import ThreadPoolExecutor

from harness import PROGRAM, eventually, fetch, frozen, running, stop


def test_a_validator_halts_when_consensus_panics_and_votes_again_by_itself(devnet, tmp_path):
    def read_log():
        with open(log) as lines:
            for line in lines:
                said.append(line)  # noqa: PERF402, since the test reads them meanwhile.

    def node_says(field):
        return json.loads(fetch(f"{devnet.apis[0]}/v1/node") or "{}").get(field)

    # The limit below does not bind a pipe.
    os.mkfifo(log := tmp_path / "log")
    said, command = [], [PROGRAM, "node", "--home", devnet.homes[0]]
    stop(devnet.homes[0])
    with ThreadPoolExecutor() as pool:
        pool.submit(read_log)
        # Python ignores the signal for a file that is too large, so the node's write fails instead.
        with running(command, log, restore_signals=False) as node:
            eventually("its votes", lambda: node_says("voting"))
            # Once no block is under way, consensus is the first to write.
            # The fourth stays frozen, so that no block becomes final without this one.
            with frozen(devnet.pids[3]):
                with frozen(devnet.pids[2]):
                    eventually("the chain to stand", lambda: node_says("condition") == "stale")
                    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
                eventually("a panic", lambda: any("halted: consensus failed" in line for line in said))
            eventually("it to stand down", lambda: not node_says("voting"))
            resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
            eventually("its votes again", lambda: node_says("voting"))
            assert node.poll() is None
