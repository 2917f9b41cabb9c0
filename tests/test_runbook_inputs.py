"""`upgrade run` when its files, its options or the chain change between two of its steps."""

import json
import shutil

import pytest
from harness import PROGRAM, RUNTIMES, Devnet, attempt, eventually, running, stepwise, stop
from test_runbook import ALL, REHEARSAL, approve, kill_at, line, progress


@pytest.fixture
def network(tmp_path):
    with Devnet(tmp_path, accounts=50, block_time="300ms") as network:
        yield network


def reach(network, height):
    network.status_when(f"block {height}", lambda status: status["height"] >= height)


def test_the_rehearsal_is_repeated_for_an_edited_script_and_a_named_disk(network):
    script = network.folder / "calls.jsonl"
    command = line(network, "faulty/marrow-v2-mint", f"--script={script}", "--height=1")
    rows = attempt("export", "--snapshot=genesis", cwd=network.folder).stdout.splitlines()
    accounts = [row for row in map(json.loads, rows) if "balance" in row]
    rich = max(accounts, key=lambda row: int(row["balance"]))["account"]
    other = next(row["account"] for row in accounts if row["account"] != rich)
    disk = ["--disk-speed=1000", "--disk-reads=100000", "--memory=64"]
    for amount, options, is_rehearsed, end in [
        (100, [], True, 4),
        (100, [], False, 4),
        (100, disk, True, 4),
        (4242, disk, True, 3),
    ]:
        script.write_text(json.dumps({"call": {"transfer": {"from": rich, "to": other, "amount": amount}}}))
        said = attempt(*command, *options, cwd=network.folder).stderr
        assert ("== step 3" in said, f"stopped at step {end}" in said) == (is_rehearsed, True), said


def test_the_motion_leaves_the_notice_that_the_rehearsal_asked_for(network):
    assert attempt(*line(network, "marrow-v2", "--height=1"), cwd=network.folder).returncode == 1
    asked = json.loads((network.folder / "up/rehearsal.json").read_text())["trial"]["notice_blocks"]
    assert progress(network)["notice"]["blocks"] == asked
    # As a dearer conversion of a larger ledger leaves it.
    dearer = progress(network) | {"notice": {"blocks": 9000, "seconds": 0}}
    (network.folder / "up/progress.json").write_text(json.dumps(dearer))
    short = attempt(*line(network, "marrow-v2", "--height=+5000"), cwd=network.folder)
    assert (short.returncode, "take 9000 blocks" in short.stderr) == (1, True), short.stderr
    kill_at(network, line(network, "marrow-v2"), "0 of 3 approvals")
    assert progress(network)["drafted"]["height"] > 9000


def test_no_time_is_chosen_across_a_change_of_the_block_time(network):
    command = line(network, "marrow-v2", "--at=2100-01-01T00:00Z")
    network.run("upgrade", "block-time", "200ms", "--height=+5000", *ALL)
    ended = attempt(*command, *ALL, cwd=network.folder)
    assert (ended.returncode, "block time is pending" in ended.stderr) == (1, True), ended.stderr
    network.run("upgrade", "cancel", *ALL)

    kill_at(network, command, "0 of 3 approvals")
    network.run("upgrade", "block-time", "200ms", "--height=+60", *ALL)
    ended = attempt(*command, *ALL, cwd=network.folder)
    assert (ended.returncode, "misses the time of --at" in ended.stderr) == (3, True), ended.stderr
    assert not network.run("upgrade", "status")["pending"]


def test_approvals_that_a_change_of_operators_cleared_are_sent_again(network):
    command, log = line(network, "marrow-v2", "--height=+50000"), network.folder / "run.log"
    with running([PROGRAM, *command], log, cwd=network.folder):
        eventually("the motion", lambda: "0 of 3 approvals" in log.read_text())
        assert all(approve(network, operator, "marrow-v2").returncode == 0 for operator in [0, 1])
        eventually("two approvals", lambda: "2 of 3 approvals" in log.read_text())
        newcomer = network.run("keys", "new", "--out=newcomer")["public"][0]
        network.run("upgrade", "roster", "--height=+60", "--add-operator", newcomer, *ALL)
        eventually("the new operator", lambda: network.run("upgrade", "status")["threshold"] == 4)
        assert all(approve(network, operator, "marrow-v2").returncode == 0 for operator in [2, 3])
        eventually("the decision", lambda: network.run("upgrade", "status")["pending"])


def test_an_upgrade_that_begins_after_a_no_go_does_not_pass(network):
    stop(network.homes[3])
    command = line(network, "marrow-v2", "--at-least=4", *ALL)
    assert "No-go" in attempt(*command, cwd=network.folder).stderr
    network.await_phase("finished")
    ended = attempt(*command, cwd=network.folder)
    assert (ended.returncode, "PASSED" in ended.stdout) == (3, False), ended.stderr
    assert progress(network)["outcome"] == {"verdict": "without-go"}


def test_a_folder_keeps_its_backup_and_the_record_of_an_upgrade_that_was_rolled_back(tmp_path):
    with Devnet(tmp_path, accounts=50, block_time="300ms", modules=["marrow-v2"]) as network:
        command = line(network, "marrow-v2.1", "--height=+130", *ALL)
        kill_at(network, command, "== step 9 of")
        shutil.rmtree(tmp_path / "up/backup")
        report = network.run(*command)
        backup = stepwise("snapshot", "status", "up/backup", cwd=tmp_path)["height"]
        assert report["steps"]["backup"]["result"] == f"height {backup}"

        reach(network, network.lock_in("--code", RUNTIMES / "marrow-v2.wasm"))
        network.run("upgrade", "propose", "--code", RUNTIMES / "marrow-v3.wasm", "--height=+5000", *ALL)
        network.run("upgrade", "cancel", *ALL)
        for again in [command, command, line(network, "marrow-v3", *ALL)]:
            ended = attempt(*again, cwd=tmp_path)
            assert ended.returncode != 0 and "== step 1 of" not in ended.stderr, ended.stderr
            assert progress(network)["outcome"]["verdict"] == "undone"
            assert progress(network)["decision"] == report["decision"]


def test_a_rehearsal_after_the_draft_runs_with_the_options_that_it_counts_for(network):
    command = line(network, "marrow-v2", "--height=+50000")
    short = [word for word in command if word not in REHEARSAL]
    kill_at(network, command, "0 of 3 approvals")
    assert attempt(*short, "--rate=99999999999", cwd=network.folder).returncode != 0
    ended = attempt(*short, cwd=network.folder)
    assert (ended.returncode, "is due with `--rate 99999999999`" in ended.stderr) == (1, True), ended.stderr
    assert "rehearsal" not in progress(network)["steps"]
    for default, noted in [("--rate=3000", "--rate 3000"), ("--seed=0", "--seed 0")]:
        kill_at(network, [*short, default], "== step 3")
        assert progress(network)["rehearsed_with"] == noted


def test_the_first_steps_are_repeated_when_a_lower_capacity_is_decided_or_cancelled(network):
    command = line(network, "marrow-v2", "--height=1")
    attempt(*command, cwd=network.folder)
    for motion, lower in [(["capacity", "1000", "--height=+50000"], 1000), (["cancel"], None)]:
        network.run("upgrade", *motion, *ALL)
        said = attempt(*command, cwd=network.folder).stderr
        assert "== step 1 " in said and "== step 3" in said, said
        assert progress(network)["settings"]["lower_capacity"] == lower


def test_no_motion_is_signed_that_leaves_less_notice_than_a_later_rehearsal_asks_for(network):
    command = line(network, "marrow-v2", "--height=+5000")
    kill_at(network, command, "0 of 3 approvals")
    dearer = progress(network) | {"notice": {"blocks": 9000, "seconds": 0}}
    (network.folder / "up/progress.json").write_text(json.dumps(dearer))
    ended = attempt(*command, *ALL, cwd=network.folder)
    assert (ended.returncode, "take 9000 blocks" in ended.stderr) == (3, True), ended.stderr
    chain = network.run("upgrade", "status")
    assert (chain["pending"], chain["motions"]) == (None, [])


def test_a_folder_starts_again_if_its_motion_expired_and_a_setting_changed(network):
    command = line(network, "marrow-v2")
    kill_at(network, [*command, "--sign-within=1s"], "== step 5")
    network.run("upgrade", "capacity", "1000", "--height=+50000", *ALL)
    reach(network, progress(network)["drafted"]["height"])
    ended = attempt(*command, cwd=network.folder)
    assert (ended.returncode, progress(network)["drafted"]) == (3, None), ended.stderr
    kill_at(network, command, "0 of 3 approvals")
