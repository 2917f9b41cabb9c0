"""A network that the last release founded takes this binary and its protocol, under load and in mid-migration."""

import json
import os
import signal
import subprocess
from contextlib import ExitStack

from harness import HANG_SECONDS, PROGRAM, ROOT, attempt, eventually, fetch, running, stepwise, stop


def test_a_released_network_is_rolled_and_takes_the_new_protocol(tmp_path):
    released = subprocess.check_output([ROOT / "scripts/previous-release"], text=True).strip()

    def old(*arguments):
        return json.loads(subprocess.check_output([released, "--json", *arguments], cwd=tmp_path))

    old("genesis", "generate", "--accounts=5000", "--seed=3", "--out=genesis")
    nodes = old("devnet", "up", "--dir=net", "--genesis=genesis", "--block-time=500ms")["nodes"]
    options = {"cwd": tmp_path, "env": os.environ | {"STEPWISE_NODE": nodes[0]["api"]}}

    def status_when(what, wanted, node=0):
        def look():
            status = json.loads(fetch(f"{nodes[node]['api']}/v1/status") or "null")
            return status and wanted(status) and status

        return eventually(what, look)

    with ExitStack() as stack:
        stack.callback(stepwise, "devnet", "down", "--dir=net", cwd=tmp_path)
        command = [PROGRAM, "--json", "load", "--dir=net", "--snapshot=genesis", "--rate=50", "--duration=1h"]
        load = stack.enter_context(subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE))
        stack.callback(load.kill)
        old("devnet", "upgrade", "--dir=net", "--items-per-block=1")
        status_when("the migration", lambda status: status["migration"]["phase"] == "migrating")
        change = ["upgrade", "protocol", "--height=+40", "--key=net/operators"]

        for index, node in enumerate(nodes):
            if index == 3:
                lacking = status_when("adverts", lambda it: len(it["lacking_newest_protocol"]) == 1)
                last = json.loads(fetch(f"{node['api']}/v1/node"))["identity"]
                assert lacking["lacking_newest_protocol"] == [last]
                refused = attempt(*change, "--timeout=3s", **options)
                assert refused.returncode == 4, refused.stderr
                assert "have not said that they have protocol 2" in refused.stderr
            home = tmp_path / node["home"]
            stop(home)
            stack.enter_context(running([PROGRAM, "node", "--home", home], tmp_path / f"new{index}.log"))
            eventually("it to be ready", lambda node=node: fetch(f"{node['api']}/readyz"))
            rolled = status_when("its status", lambda it: it["protocol"] == 1, index)["height"]
            status_when("more blocks", lambda it, rolled=rolled: it["height"] > rolled + 4, index)

        height = stepwise(*change, **options)["decision"]["motion"]["action"]["protocol"]["height"]

        def has_changed(status):
            assert status["protocol"] == (2 if status["height"] >= height else 1)
            return status["protocol"] == 2

        assert status_when("the new protocol", has_changed)["migration"]["phase"] == "migrating"
        stepwise("devnet", "pace", "--dir=net", **options)
        end = status_when("the finish", lambda status: status["migration"]["phase"] == "finished")

        load.send_signal(signal.SIGINT)
        report = json.loads(load.communicate(timeout=HANG_SECONDS)[0])
        assert report["writes"]["final"] > 0
        assert (report["writes"]["lost"], report["reads"]["wrong"], report["roots_agree"]) == (0, 0, True)
        audit = stepwise("verify", "--snapshot=genesis", f"--chain-id={end['chain_id']}", **options)
        assert audit["offline_root_matches"]
    for index in range(4):
        assert "halted" not in (tmp_path / f"new{index}.log").read_text()
