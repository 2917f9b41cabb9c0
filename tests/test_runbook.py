"""`upgrade run`, killed in each step, signed offline, and stopped by mistakes."""

import json
import signal

import pytest
from harness import PROGRAM, RUNTIMES, Devnet, attempt, eventually, running, stepwise, stop

# No test judges speed, so the rehearsals get blocks whose budget a busy machine keeps.
REHEARSAL = ["--rate=5", "--block-time=30s"]
ALL = ["--key=net/operators", "--yes"]


@pytest.fixture
def network(tmp_path):
    with Devnet(tmp_path, accounts=300, block_time="500ms") as network:
        yield network


def line(network, module, *options, folder="up"):
    code = RUNTIMES / f"{module}.wasm"
    return [
        "upgrade",
        "run",
        f"--dir={folder}",
        f"--code={code}",
        "--node",
        network.apis[0],
        *REHEARSAL,
        *options,
    ]


def progress(network):
    return json.loads((network.folder / "up/progress.json").read_text())


def kill_at(network, command, words):
    """Runs the command until it has printed these words."""
    log = network.folder / "run.log"
    with running([PROGRAM, *command], log, signal.SIGKILL, cwd=network.folder) as process:
        eventually(words, lambda: process.poll() is not None or words in log.read_text())
    assert words in log.read_text(), log.read_text()


def approve(network, operator, module, *options):
    files = ["up/proposal.json", f"--code={RUNTIMES / module}.wasm", "--against=up/running.wasm"]
    key = [f"--key=net/operators/{operator}.key", f"--out=up/approvals/{operator}.json"]
    return attempt("upgrade", "approve", *files, *key, *options, cwd=network.folder)


def test_it_goes_on_after_a_kill_in_each_step_with_offline_signatures(network):
    command = line(network, "marrow-v2", "--provisional", "--sign-within=30s", "--items-per-block=150")
    for step in range(1, 5):
        kill_at(network, command, f"== step {step} of")
    kill_at(network, command, "0 of 3 approvals")
    motion = progress(network)["drafted"]["motion"]
    (network.folder / "up/approvals/notes.txt").write_text("not an approval")
    assert approve(network, 0, "marrow-v2").returncode == 0
    kill_at(network, command, "1 of 3 approvals")
    assert all(approve(network, operator, "marrow-v2").returncode == 0 for operator in [1, 2])
    for words in [*(f"== step {step} of" for step in range(6, 10)), "locked in", "== step 10 of"]:
        kill_at(network, command, words)

    report = network.run(*command)
    chain = network.run("upgrade", "status")
    assert (len(chain["decisions"]), report["drafted"]["motion"], report["stops"]) == (1, motion, [])
    assert chain["code_hash"] == report["code_hash"] and chain["provisional"]
    assert (
        report["audit"]["passed"] and report["audit"]["finish_height"] == chain["migration"]["finish_height"]
    )
    assert len(report["steps"]) == 10 and len(report["decision"]["approvals"]) == 3
    assert network.run(*command) == report
    other = attempt(*line(network, "marrow-v2.1"), cwd=network.folder)
    assert (other.returncode, "give another --dir" in other.stderr) == (1, True)

    # The verdict is the chain's. The same command follows a return, and audits that too.
    back = network.run("upgrade", "return", "--height=+30", *ALL)["decision"]["motion"]["action"]["upgrade"]
    undone = attempt(*command, cwd=network.folder)
    assert (undone.returncode, "upgrade confirm" in undone.stdout) == (3, False), undone.stderr
    report = json.loads((network.folder / "up/report.json").read_text())
    assert (report["passed"], report["outcome"]) == (False, {"verdict": "undone", "height": back["height"]})
    assert [it["kind"] for it in report["audit"]["upgrades"]] == ["migration", "return"]


def test_a_mistake_stops_it_before_any_motion_and_an_ended_motion_is_drafted_again(network):
    for module in ["fail-all", "wrong"]:
        ended = attempt(*line(network, f"faulty/marrow-v2-{module}", *ALL), cwd=network.folder)
        assert (ended.returncode, "nothing is proposed yet" in ended.stderr) == (3, True), ended.stderr
    assert not (network.folder / "up/proposal.json").exists()

    soon = attempt(*line(network, "marrow-v2", "--at=2020-01-01T00:00Z"), cwd=network.folder)
    assert (soon.returncode, "leaves no time" in soon.stderr) == (1, True), soon.stderr
    kill_at(network, line(network, "marrow-v2", "--height=+5000", *ALL), "== step 9 of")
    network.run("upgrade", "cancel", *ALL)
    ended = attempt(*line(network, "marrow-v2"), cwd=network.folder)
    assert (ended.returncode, "was cancelled" in ended.stderr) == (3, True), ended.stderr
    assert (progress(network)["drafted"], len(progress(network)["stops"])) == (None, 4)
    kill_at(network, line(network, "marrow-v2", "--height=+6000", *ALL), "== step 9 of")
    assert network.run("upgrade", "status")["pending"]["terms"]["height"] > 6000


def test_a_signer_hears_of_a_missing_way_back_and_a_drafter_of_a_pending_upgrade(network):
    sound, old, bare = RUNTIMES / "marrow-v2.wasm", RUNTIMES / "marrow-v1.wasm", network.folder / "bare.wasm"
    bare.write_bytes(sound.read_bytes().replace(b"stepwise-schema", b"unknown-section"))
    network.run("upgrade", "propose", "--code", sound, "--height=+5000", *ALL)
    modules, node = ["--code", bare, "--against", old], f"--node={network.apis[0]}"
    drafted = attempt(
        "upgrade", "propose", *modules, "--height=+9000", "--out=p.json", node, cwd=network.folder
    )
    key = ["--key=net/operators/0.key", "--out=approval.json"]
    signed = attempt("upgrade", "approve", "p.json", *modules, *key, cwd=network.folder)
    assert (drafted.returncode, signed.returncode) == (0, 0), (drafted.stderr, signed.stderr)
    for text in [attempt("runtime", "check", bare, "--against", old).stdout, drafted.stderr, signed.stderr]:
        assert "with no way back: the module has no schema" in text, text
    assert "it would have no effect: an upgrade at height" in drafted.stderr, drafted.stderr


def test_an_offline_signer_can_accept_a_rollback(tmp_path):
    with Devnet(tmp_path, accounts=50, block_time="500ms", modules=["marrow-v2"]) as network:
        report = network.run(*line(network, "marrow-v2.1", *ALL))
        assert "nothing to convert" in report["steps"]["watch"]["result"]
        for name in ["proposal.json", "running.wasm"]:
            (tmp_path / "up" / name).unlink()
        (tmp_path / "up/new.wasm").rename(tmp_path / "up/running.wasm")
        back = ["--code", RUNTIMES / "marrow-v2.wasm", "--height=+1000", "--out=up/proposal.json"]
        network.run("upgrade", "propose", *back)
        refused = approve(network, 0, "marrow-v2")
        assert (refused.returncode, "--accept rollback" in refused.stderr) == (3, True), refused.stderr
        assert approve(network, 0, "marrow-v2", "--accept=rollback").returncode == 0


def test_too_few_ready_validators_are_a_no_go_while_there_is_time_to_cancel(network):
    stop(network.homes[3])
    ended = attempt(*line(network, "marrow-v2", "--at-least=4", *ALL), cwd=network.folder)
    assert (ended.returncode, "upgrade cancel" in ended.stderr) == (3, True), ended.stderr
    assert "next: the upgrade starts if a quorum is ready" in ended.stderr, ended.stderr
    assert "No-go. 3 of 4 validators are ready, and 4 must be" in progress(network)["stops"][0][1]["result"]


def test_operators_get_all_the_time_to_sign_that_they_were_given(network):
    kill_at(network, line(network, "marrow-v2", "--sign-within=2days"), "0 of 3 approvals")
    expires = json.loads((network.folder / "up/proposal.json").read_text())["expires"]
    assert expires >= 2 * 2 * 24 * 3600
    proposal = json.loads((network.folder / "up/proposal.json").read_text())
    last = proposal["action"]["upgrade"]["height"] - network.run("upgrade", "status")["notice_blocks"]
    assert last < expires and f"decide by    height {last}\n" in approve(network, 0, "marrow-v2").stderr


def test_a_run_does_not_ignore_another_height(network):
    kill_at(network, line(network, "marrow-v2", "--height=5000"), "0 of 3 approvals")
    for other in ["--height=9000", "--at=02:00Z", "--items-per-block=7"]:
        ended = attempt(*line(network, "marrow-v2", other, *ALL), cwd=network.folder)
        assert (ended.returncode, "so it cannot take" in ended.stderr) == (1, True), ended.stderr
    chain = network.run("upgrade", "status")
    assert (chain["pending"], chain["motions"]) == (None, [])

    # Once that motion is cancelled, a mended module is tried on a new snapshot, and at its own height.
    kill_at(network, line(network, "marrow-v2", *ALL), "== step 7 of")
    cancelled = network.run("upgrade", "cancel", *ALL)["decision"]["height"]
    eventually("a later state", lambda: network.run("status")["height"] > cancelled + 5)
    mended = attempt(*line(network, "faulty/marrow-v2-wrong", "--height=9000"), cwd=network.folder)
    assert (mended.returncode, "nothing is proposed yet" in mended.stderr) == (3, True), mended.stderr
    assert stepwise("snapshot", "status", "up/before", cwd=network.folder)["height"] >= cancelled


def test_a_run_goes_on_without_the_provisional_option_that_stopped_it(tmp_path):
    with Devnet(tmp_path, accounts=50, block_time="500ms", modules=["marrow-v2"]) as network:
        # A height that has passed ends each run at the draft, if it comes that far.
        command = line(network, "marrow-v2.1", "--height=1")
        first = attempt(*command, "--provisional", cwd=tmp_path)
        assert "stopped at step 3" in first.stderr, first.stderr
        second = attempt(*command, cwd=tmp_path)
        assert "stopped at step 4" in second.stderr, second.stderr


def test_a_run_audits_an_upgrade_on_nodes_that_prune(tmp_path, monkeypatch):
    monkeypatch.setenv("STEPWISE_HISTORY_GIB", "0")
    with Devnet(tmp_path, accounts=50, block_time="200ms") as network:
        ended = attempt(*line(network, "marrow-v2", "--height=+200", *ALL), cwd=tmp_path)
        assert ended.returncode == 0, ended.stderr
        report = json.loads((tmp_path / "up/report.json").read_text())
        assert report["audit"]["snapshot_height"] > report["decision"]["height"]


def test_a_repair_that_overtakes_the_upgrade_is_audited_with_it(tmp_path):
    with Devnet(tmp_path, accounts=50, block_time="300ms") as network:
        command = line(network, "marrow-v2", "--items-per-block=2", *ALL)
        kill_at(network, command, "== step 9 of")
        network.await_phase("migrating")
        height = network.lock_in("--code", RUNTIMES / "faulty/marrow-v2-repair.wasm")
        repaired = network.status_when("the repair", lambda status: status["height"] > height)
        outcome = network.run(*command)["outcome"]
        assert outcome == {"verdict": "passed", "followed_by": [height, repaired["code_hash"]]}
