"""Operators choose how many transfers a second the blocks hold."""

import json

import pytest
from harness import attempt, eventually

OPERATORS = "--key=net/operators"


def test_a_new_chain_carries_a_payday_whatever_its_machines(shared_devnet):
    assert shared_devnet.run("status")["capacity"] >= 6600


@pytest.mark.parametrize("devnet", [{"options": ["--capacity=900"]}], indirect=True)
def test_a_motion_changes_the_capacity_and_node_ready_holds_the_machine_against_it(devnet):
    def machine():
        checks = json.loads(attempt("--json", "node", "ready", "--home", devnet.homes[1]).stdout)["checks"]
        return next((check for check in checks if check["name"] == "machine"), None)

    assert devnet.run("status")["capacity"] == 900
    assert "capacity is 900 transfers" in eventually("a check", machine)["detail"]
    refused = attempt(
        "upgrade", "capacity", 1, "--height=+50", "--node", devnet.apis[0], OPERATORS, cwd=devnet.folder
    )
    assert refused.returncode != 0 and "the capacity must be from" in refused.stderr

    devnet.run("upgrade", "capacity", 2500, "--height=100000", OPERATORS)
    assert "capacity is 2500 transfers" in eventually("a check", machine)["detail"]
    devnet.run("upgrade", "cancel", "--change=capacity", OPERATORS)
    assert devnet.run("upgrade", "status")["capacity_change"]["ending"] == "cancelled"

    devnet.run("upgrade", "capacity", 150, "--height=+30", OPERATORS)
    for node in range(4):
        devnet.status_when("the change", lambda status: status["capacity"] == 150, node)


def test_a_capacity_that_no_block_can_hold_founds_nothing(tmp_path):
    refused = attempt("devnet", "up", "--dir", tmp_path / "net", "--capacity=80000")
    assert refused.returncode != 0 and "from 4 to 66666 transfers a second" in refused.stderr
    assert not (tmp_path / "net").exists()
