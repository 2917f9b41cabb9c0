"""What a node says about who votes, by every way of asking."""

import json
from contextlib import ExitStack

import urllib3
from harness import PROGRAM, Devnet, attempt, eventually, fetch, frozen, plant_disagreement, running, stop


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
    assert await_absent(devnet)["voters"]["may_stop"]


def test_two_operators_cannot_both_get_leave_to_stop_and_a_stranger_cannot_ask(devnet):
    forged = urllib3.request("POST", f"{devnet.apis[1]}/v1/node/leave", json={"signature": "00" * 64})
    assert forged.status == 400 and "bad-signature" in forged.json()["type"]
    eventually("leave to stop", lambda: ask(devnet.homes[0], "may-stop")[0] == 0)

    def refusal():
        code, said = ask(devnet.homes[1], "may-stop")
        assert code == 3, said
        return "leave to stop" in said and said

    assert "node0" in eventually("a refusal that names the cause", refusal)


def test_names_come_from_the_home_and_a_bad_one_is_refused(devnet):
    names = devnet.homes[0] / "names.toml"
    stop(devnet.homes[0])
    names.write_text(names.read_text().replace("node0", "<b>"))
    ended = attempt("node", "--home", devnet.homes[0])
    assert ended.returncode == 1 and "names.toml" in ended.stderr and "is not a name" in ended.stderr

    # As an editor on Windows saves it.
    names.write_text(names.read_text().replace("<b>", "Bänk & Co."), encoding="utf-8-sig", newline="\r\n")
    devnet.run("devnet", "up", "--dir=net")
    assert json.loads(fetch(f"{devnet.apis[0]}/v1/node"))["name"] == "Bänk & Co."
