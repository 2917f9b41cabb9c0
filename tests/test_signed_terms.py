"""A command's terms take effect, or the command refuses."""

import re

import pytest
from harness import RUNTIMES, Devnet, attempt, eventually

ALL = "--key=net/operators"


def code(name):
    return f"--code={RUNTIMES}/{name}.wasm"


@pytest.mark.parametrize("protocol", [4, 5])
def test_no_ceiling_is_ignored_or_lifted_unasked(tmp_path, protocol):
    def is_taken(*command):
        ended = attempt("upgrade", *command, "--node", net.apis[0], cwd=net.folder)
        assert ended.returncode == 0 or "protocol 4" in ended.stderr, ended.stderr
        return ended.returncode == 0

    with Devnet(tmp_path, accounts=3000, options=[f"--protocol={protocol}"]) as net:
        later = "--height=+5000"
        taken = [is_taken("propose", code("marrow-v2"), later, "--provisional", "--out=1.json")]
        net.lock_in(code("marrow-v2"), "--items-per-block=1")
        net.await_phase("migrating")
        rules = code("faulty/marrow-v2-logic")
        taken.append(is_taken("propose", rules, later, "--items-per-block=5", "--out=2.json"))
        net.run("upgrade", "propose", code("faulty/marrow-v2-repair"), later, ALL)
        assert net.run("upgrade", "status")["pending"]["terms"]["ceiling"]["items"] == 1
        taken.append(is_taken("pace", "--items-per-block=2", ALL))
        assert taken == [protocol == 5] * 3


def test_a_block_weight_can_be_set_again_after_the_block_time_has_changed_it(tmp_path):
    with Devnet(tmp_path, accounts=50) as net:
        weight = net.run("upgrade", "status")["block_weight"] - 1
        net.run("upgrade", "block-weight", weight, ALL)
        height = net.run("upgrade", "status")["height"] + 60
        time = net.run("upgrade", "status")["block_time_ms"] + 50
        net.run("upgrade", "block-time", f"{time}ms", f"--height={height}", ALL)
        net.status_when("the new block time", lambda status: status["height"] > height)
        assert net.run("upgrade", "status")["block_weight"] > weight
        net.run("upgrade", "block-weight", weight, ALL)
        assert net.run("upgrade", "status")["block_weight"] == weight


def test_operators_who_run_one_command_approve_one_motion_though_the_ceiling_changes(tmp_path):
    with Devnet(tmp_path, accounts=3000) as net:
        net.lock_in(code("marrow-v2"), "--items-per-block=1")
        net.await_phase("migrating")
        propose = [
            "upgrade",
            "propose",
            code("faulty/marrow-v2-logic"),
            "--height=9000",
            "--node",
            net.apis[0],
        ]
        motion = net.run(*propose, f"{ALL}/0.key")["motion"]
        net.run("upgrade", "pace", "--items-per-block=2", ALL)
        refused = attempt(*propose, f"{ALL}/1.key", cwd=net.folder)
        assert refused.returncode == 1 and motion in refused.stderr, refused.stderr
        net.run("upgrade", "pace", "--unlimited", ALL)
        net.await_phase("finished")
        tallies = [net.run(*propose, f"{ALL}/{operator}.key") for operator in [1, 2, 3]]
        assert [it["motion"] for it in tallies] == [motion] * 3 and tallies[-1]["decision"]


def test_a_return_that_changes_a_field_needs_the_operators_word(tmp_path):
    def reports():
        return net.run("upgrade", "status")["pending"]["validators"]

    with Devnet(tmp_path, accounts=50, options=["--protocol=4"]) as net:
        net.lock_in(code("faulty/marrow-v2-mirrored"), "--provisional", "--skip-trial")
        net.await_phase("finished")
        net.run("upgrade", "return", "--height=9000", ALL)
        eventually("objections", lambda: all("owner" in (it["obstacle"] or "") for it in reports()))
        net.run("upgrade", "cancel", ALL)
        net.run("upgrade", "return", "--height=9000", "--unsafe-skip-trial", ALL)
        eventually("readiness", lambda: all(it["ready"] for it in reports()))


def test_an_abandoned_motion_brings_no_lifted_ceiling_back(tmp_path):
    # The migration goes on after the ceiling is lifted, since items are parked.
    with Devnet(tmp_path, accounts=3000) as net:
        net.lock_in(code("faulty/marrow-v2-fail-all"), "--items-per-block=1", "--skip-trial")
        net.await_phase("migrating")
        propose = ["upgrade", "propose", code("faulty/marrow-v2-repair"), "--node", net.apis[0]]
        net.run(*propose, "--height=9000", "--key=net/operators/0.key")
        net.run("upgrade", "pace", "--unlimited", ALL)
        refused = attempt(*propose, "--height=9001", ALL, cwd=net.folder)
        assert refused.returncode == 1 and "has another ceiling" in refused.stderr, refused.stderr
        assert not net.run("upgrade", "status")["pending"]


def test_a_repeat_is_not_decided_already_once_a_later_ceiling_binds(tmp_path):
    with Devnet(tmp_path, accounts=3000) as net:
        net.lock_in(code("marrow-v2"), "--items-per-block=1")
        net.await_phase("migrating")
        pace = ["upgrade", "pace", "--items-per-block=2", ALL]
        propose = [
            "upgrade",
            "propose",
            code("faulty/marrow-v2-logic"),
            "--height=9000",
            "--items-per-block=9",
            ALL,
        ]
        for command in [pace, propose, pace]:
            net.run(*command)
        assert net.run("upgrade", "status")["pending"]["terms"]["ceiling"]["items"] == 2
        refused = attempt(*propose, "--node", net.apis[0], cwd=net.folder)
        assert refused.returncode == 1 and "replaced its ceiling" in refused.stderr, refused.stderr


def test_approvals_count_for_as_long_as_the_drafter_asks(tmp_path):
    with Devnet(tmp_path, accounts=50) as net:
        before = net.run("upgrade", "status")["height"]
        net.run("upgrade", "hold", "--valid-for=3000", f"{ALL}/0.key")
        chain = net.run("upgrade", "status")
        [expires] = [it["motion"]["expires"] for it in chain["motions"]]
        assert before + 3000 <= expires < chain["height"] + 3100


def test_a_cancellation_that_comes_too_late_fails(tmp_path):
    with Devnet(tmp_path, accounts=50) as net:
        height = net.lock_in(code("marrow-v2"))
        net.status_when("the last block of the old code", lambda status: status["height"] >= height - 1)
        ended = attempt("upgrade", "cancel", ALL, "--node", net.apis[0], cwd=net.folder)
        assert ended.returncode == 3 and re.search("locked in|enacted", ended.stderr), ended.stderr


def test_a_kind_that_the_running_code_lacks_is_held_only_on_request(tmp_path):
    with Devnet(tmp_path, accounts=50) as net:
        hold = ["upgrade", "hold", "--kind=issue", ALL, "--node", net.apis[0]]
        assert attempt(*hold, cwd=net.folder).returncode == 1
        assert net.run(*hold, "--any-kind")["decision"]
