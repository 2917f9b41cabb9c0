"""What a node says about who votes, by every way of asking."""

import json
import os
import resource
import signal
import time
from contextlib import ExitStack, closing

import pytest
import urllib3
from harness import PROGRAM, Devnet, attempt, eventually, fetch, frozen, plant_disagreement, running, stop
from mock_chain import MockNode, problem


def await_absent(devnet, *names):
    def is_seen(status):
        voters = status["node"]["voters"]
        return voters and [it["name"] for it in voters["not_voting"]] == list(names)

    return devnet.status_when(f"only {names} to be absent", is_seen)["node"]


def ask(home, *command):
    ended = attempt("node", *command, "--home", home)
    return ended.returncode, ended.stdout


def test_halted_validators_are_not_counted_and_leave_no_margin(tmp_path):
    with Devnet(tmp_path, accounts=200, validators=7) as devnet, ExitStack() as halted:
        home = devnet.homes[0]
        assert await_absent(devnet)["voters"]["spare"] == 2
        eventually("leave to stop", lambda: ask(home, "may-stop")[0] == 0)

        for index in (5, 6):
            stop(devnet.homes[index])
            plant_disagreement(devnet.homes[index], "planted")
        devnet.status_when("their links to drop", lambda status: status["node"]["connected_peers"] == 4)
        for index in (5, 6):
            halted.enter_context(running([PROGRAM, "node", "--home", devnet.homes[index]], tmp_path / "log"))
        devnet.status_when("their links", lambda status: status["node"]["connected_peers"] == 6)
        node = await_absent(devnet, "node5", "node6")
        assert (node["peers"], node["voters"]["spare"], node["voters"]["may_stop"]) == (4, 0, False)
        assert "no-margin" in [notice["kind"] for notice in node["notices"]]

        code, said = ask(home, "may-stop")
        assert code == 3 and "may NOT stop" in said and "node5, node6" in said
        code, said = ask(home, "ready")
        assert code == 3 and "FAIL margin" in said
        assert "may stop     NO" in attempt("status", "--node", devnet.apis[0]).stdout
        assert ask(devnet.homes[6], "may-stop")[0] == 0

        # A busy machine may hide one more validator for a moment.
        def with_four_peers():
            metrics = fetch(f"{devnet.apis[0]}/metrics")
            assert not any(f"\nstepwise_peers {count}.0\n" in metrics for count in (5, 6))
            return "\nstepwise_peers 4.0\n" in metrics and metrics

        metrics = eventually("four peers", with_four_peers)
        for line in ["may_stop 0.0", 'notice{kind="no-margin"} 1']:
            assert f"\nstepwise_{line}\n" in metrics
        assert 'name="node6"} 1\n' in metrics


def test_a_frozen_validator_is_not_counted_until_it_wakes(devnet):
    await_absent(devnet)
    with frozen(devnet.pids[2]):
        assert not await_absent(devnet, "node2")["voters"]["may_stop"]

    def is_counted(status):
        voters = status["node"]["voters"]
        return voters and not voters["not_voting"] and voters["may_stop"]

    devnet.status_when("it to be counted again", is_counted)


def test_devnet_up_starts_a_node_that_was_still_ending(devnet):
    manifest, pid = devnet.folder / "net/devnet.json", devnet.pids[3]
    os.kill(pid, signal.SIGSTOP)
    written = manifest.stat().st_mtime_ns
    with running([PROGRAM, "devnet", "up", "--dir=net"], devnet.folder / "up.log", cwd=devnet.folder) as up:
        eventually("its look at the nodes", lambda: manifest.stat().st_mtime_ns != written)
        os.kill(pid, signal.SIGKILL)
        assert up.wait() == 0
    assert fetch(f"{devnet.apis[3]}/readyz") and json.loads(manifest.read_text())["nodes"][3]["pid"] != pid


def test_two_operators_cannot_both_get_leave_to_stop_and_a_stranger_cannot_ask(devnet):
    forged = urllib3.request("POST", f"{devnet.apis[1]}/v1/node/leave", json={"signature": "00" * 64})
    assert forged.status == 400 and "bad-signature" in forged.json()["type"]
    eventually("leave to stop", lambda: ask(devnet.homes[0], "may-stop")[0] == 0)

    def refusal():
        code, said = ask(devnet.homes[1], "may-stop")
        assert code == 3, said
        return "leave to stop" in said and said

    assert "node0" in eventually("a refusal that names the cause", refusal)


def test_the_yes_of_a_release_that_gives_no_leave_is_not_passed_on(devnet):
    node = devnet.status_when("a yes", lambda status: status["node"]["leave"]["may_stop"])["node"]
    with closing(MockNode({})) as old:
        old.faults = {
            "POST /v1/node/leave": problem(404, "not-found"),
            "GET /v1/node": (200, node | {"version": "0.5.0", "leave": None}, {}),
            "GET /v1/genesis": (200, fetch(f"{devnet.apis[0]}/v1/genesis").encode(), {}),
        }
        code, said = ask(devnet.homes[0], "may-stop", f"--api=127.0.0.1:{old.server_port}")
    assert code != 0, said


def test_the_leave_of_a_halted_validator_holds_after_it_has_mended_itself(devnet):
    def condition():
        return json.loads(fetch(f"{devnet.apis[0]}/v1/node") or "{}").get("condition")

    def leave_in_a_halt():
        eventually("it to serve", lambda: condition() == "serving")
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
        eventually("a failed write", lambda: condition() != "serving")
        asked, (code, said) = time.monotonic(), ask(devnet.homes[0], "may-stop")
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        return code == 0 and "halted" in said and asked

    def refusal():
        code, said = ask(devnet.homes[1], "may-stop")
        assert code == 3 or time.monotonic() > asked + 120, said
        return code == 0 or "leave to stop" in said

    stop(devnet.homes[0])
    # Python ignores the signal for a file that is too large, so the node's write fails instead.
    with running([PROGRAM, "node", "--home", devnet.homes[0]], os.devnull, restore_signals=False) as node:
        asked = eventually("leave in a halt", leave_in_a_halt)
        devnet.status_when("its votes", lambda status: status["node"]["voting"])
        eventually("a refusal that names the cause", refusal)


def test_validators_that_were_removed_together_while_off_may_stop_on_the_word_of_a_witness(tmp_path):
    with Devnet(tmp_path, accounts=50, validators=7) as devnet, ExitStack() as removed:
        keys = [json.loads(fetch(f"{api}/v1/node"))["identity"] for api in devnet.apis[5:]]
        witness = ["--witness", devnet.apis[0]]

        def is_removed():
            # On a slow machine a change may lapse, which changes nothing.
            removals = [f"--remove-validator={key}" for key in keys]
            devnet.run("upgrade", "roster", "--height=+40", *removals, "--key=net/operators")
            ending = eventually("its end", lambda: devnet.run("upgrade", "status")["roster_change"]["ending"])
            return ending == "enacted"

        for home in devnet.homes[5:]:
            stop(home)
        code, said = ask(devnet.homes[1], "may-stop", *witness)
        assert code == 3 and "does not show that it was removed" in said, said
        eventually("the removal", is_removed)
        height = devnet.status_when("a status", bool)["height"]
        devnet.status_when("their peers to drop them", lambda status: status["height"] > height + 20)
        for home in devnet.homes[5:]:
            removed.enter_context(running([PROGRAM, "node", "--home", home], home / "own.log"))
        eventually(
            "their link",
            lambda: json.loads(fetch(f"{devnet.apis[5]}/v1/node") or "{}").get("connected_peers"),
        )
        code, said = ask(devnet.homes[5], "may-stop")
        assert code == 3 and "--ask" in said, said
        assert ask(devnet.homes[5], "may-stop", *witness)[0] == 0


def test_names_come_from_the_home_and_a_bad_one_is_refused(devnet):
    names = devnet.homes[0] / "names.toml"
    stop(devnet.homes[0])
    names.write_text(names.read_text().replace("node0", "<b>"))
    ended = attempt("node", "--home", devnet.homes[0])
    assert ended.returncode == 1 and "names.toml" in ended.stderr and "is not a name" in ended.stderr

    # As an editor on Windows saves it.
    names.write_text(names.read_text().replace("<b>", "Bänk & Co."), encoding="utf-8-sig", newline="\r\n")
    devnet.up()
    assert json.loads(fetch(f"{devnet.apis[0]}/v1/node"))["name"] == "Bänk & Co."


@pytest.mark.parametrize("devnet", [{"accounts": 200, "validators": 7}], indirect=True)
def test_no_more_may_fail_than_a_pending_roster_can_spare(devnet):
    def spare(roster_is_pending):
        def is_wanted(status):
            all_vote = (status["node"]["voters"] or {}).get("voting") == 7
            return all_vote and bool(status["roster_change"]) == roster_is_pending

        height = devnet.status_when("all to vote", is_wanted)["height"]
        status = devnet.status_when("a block", lambda it: is_wanted(it) and it["height"] > height)
        return status["node"]["voters"]["spare"]

    assert spare(False) == 2
    leaver = devnet.status_when("a status", lambda _: True, node=6)["node"]["identity"]
    devnet.run("upgrade", "roster", f"--remove-validator={leaver}", "--height=100000", "--key=net/operators")
    assert spare(True) == 1
