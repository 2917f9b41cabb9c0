"""A validator votes only while its witness runs, and whatever counts votes knows that."""

import json

import pytest
from harness import Devnet, attempt, eventually, follower, frozen, own_ports, stop
from test_witness import Machines, goes_on, name_witness, node


def give_witness(devnet, machines, index, witness, url):
    home = devnet.homes[index]
    stop(home)
    name_witness(home, witness, url)
    machines.start(home)
    goes_on(devnet.apis)


def start_follower(devnet, machines):
    home = devnet.folder / "follower"
    url = f"http://{follower(devnet, home)}"
    machines.start(home)
    eventually("the follower", lambda: node(url).get("condition") == "serving")
    return home, url


def leave(machines, home):
    ended = machines.node("may-stop", home)
    verdict = json.loads(ended.stdout)
    assert verdict["may_stop"] == (ended.returncode == 0)
    return verdict


@pytest.mark.parametrize("kind", ["validator", "follower"])
def test_a_witness_gets_no_leave_while_the_chain_may_need_its_ward(tmp_path, kind):
    with Devnet(tmp_path, accounts=50) as devnet, Machines(tmp_path) as machines:
        home, url = devnet.homes[1], devnet.apis[1]
        if kind == "follower":
            home, url = start_follower(devnet, machines)
        give_witness(devnet, machines, 2, home, url)

        def is_refused():
            verdict = leave(machines, home)
            assert not verdict["may_stop"], verdict
            return "it is the witness of" in verdict["reason"]

        eventually("the refusal", is_refused)
        eventually("the ward's leave", lambda: leave(machines, devnet.homes[2])["may_stop"])
        if kind == "follower":
            stop(devnet.homes[2])
            eventually("the follower's leave", lambda: leave(machines, home)["may_stop"])


def test_a_witnesss_leave_is_also_its_wards(tmp_path):
    with Devnet(tmp_path, accounts=50, validators=7) as devnet, Machines(tmp_path) as machines:
        give_witness(devnet, machines, 2, devnet.homes[1], devnet.apis[1])
        eventually("the witness's leave", lambda: leave(machines, devnet.homes[1])["may_stop"])
        assert not leave(machines, devnet.homes[3])["may_stop"]


def test_a_roster_lapses_if_too_few_of_it_can_reach_their_witness(tmp_path):
    with Devnet(tmp_path, accounts=50, validators=7) as devnet, Machines(tmp_path) as machines:
        home, url = start_follower(devnet, machines)
        for index in (4, 5):
            give_witness(devnet, machines, index, home, url)
        stop(home)
        eventually("their silence", lambda: not any(node(api)["voting"] for api in devnet.apis[4:6]))
        removal = f"--remove-validator={node(devnet.apis[6])['identity']}"
        devnet.run("upgrade", "roster", "--height=+40", removal, "--key=net/operators")
        ending = eventually("its end", lambda: devnet.run("upgrade", "status")["roster_change"]["ending"])
        assert ending == "lapsed"


def test_a_witness_remembers_its_ward_in_a_stall(tmp_path):
    with Devnet(tmp_path, accounts=50) as devnet, Machines(tmp_path) as machines:
        home, url = start_follower(devnet, machines)
        give_witness(devnet, machines, 2, home, url)
        ward = int((devnet.homes[2] / "node.pid").read_text())
        with frozen(devnet.pids[3]), frozen(ward):
            eventually("the stall", lambda: (node(url).get("since_last_block_ms") or 0) > 17_000)
            assert "it is the witness of" in leave(machines, home)["reason"]


def test_a_host_that_is_only_a_witness_says_why_it_gets_no_leave(tmp_path):
    (tmp_path / "witness.key").write_text("07" * 32)
    (tmp_path / "config.toml").write_text(f'api = "127.0.0.1:{own_ports(1)[0]}"')
    ended = attempt("node", "may-stop", "--home", tmp_path)
    assert ended.returncode == 3 and "it is only a witness" in ended.stdout, ended


def test_the_ward_of_a_witness_that_has_just_stopped_does_not_count(tmp_path):
    with (
        Devnet(tmp_path, accounts=50, validators=7, block_time="2s") as devnet,
        Machines(tmp_path) as machines,
    ):
        give_witness(devnet, machines, 2, devnet.homes[1], devnet.apis[1])
        eventually("the witness's leave", lambda: leave(machines, devnet.homes[1])["may_stop"])
        stop(devnet.homes[1])
        assert not leave(machines, devnet.homes[3])["may_stop"]
