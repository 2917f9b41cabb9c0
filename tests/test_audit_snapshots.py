"""A follower that keeps snapshots for audits makes each one, or says that it cannot."""

import json
import shutil

import pytest
from harness import PROGRAM, RUNTIMES, Devnet, attempt, eventually, fetch, follower, running

ALL = ["--key=net/operators", "--yes"]


def test_a_sync_across_two_migrations_raises_an_alarm_until_a_base_gives_both_snapshots(tmp_path):
    archive, node = tmp_path / "follower/archive", [PROGRAM, "node", "--home=follower", "--for-audits"]

    def kept():
        return {int(it.parent.name) for it in archive.glob("[0-9]*/snapshot.json")}

    def has_alarm():
        notices = json.loads(fetch(f"http://{api}/v1/node") or "{}").get("notices", [])
        return any(notice["kind"] == "archive-failing" for notice in notices)

    with Devnet(tmp_path, accounts=50, block_time="200ms") as network:
        api = follower(network, tmp_path / "follower")
        with running(node, tmp_path / "log", cwd=tmp_path):
            (base,) = eventually("a base", kept)
        upgrade = network.lock_in("--code", RUNTIMES / "marrow-v2.wasm", "--provisional")
        network.await_phase("finished")
        decision = network.run("upgrade", "return", "--height=+60", *ALL)["decision"]
        back = decision["motion"]["action"]["upgrade"]["height"]
        network.status_when("the return", lambda status: status["height"] > back + 2)

        shutil.rmtree(tmp_path / "follower/state")
        away = (archive / str(base)).rename(tmp_path / "away")
        with running(node, tmp_path / "log", cwd=tmp_path):
            eventually("the alarm", has_alarm)
            ready = attempt("node", "ready", "--home=follower", cwd=tmp_path)
            assert ready.returncode == 3 and f"snapshot of height {back - 1}" in ready.stdout, ready.stdout
            away.rename(archive / str(base))
            eventually("both snapshots", lambda: {upgrade - 1, back - 1} <= kept() and not has_alarm())


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the command takes the nodes' word for the chain"
)
@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_known_issue_no_snapshot_is_saved_on_a_nodes_word_alone(devnet):
    chain = devnet.run("status")["chain_id"]
    named = devnet.run("snapshot", "save", "--out=named", "--chain-id", chain)["trusted"]
    ended = attempt(
        "--json", "snapshot", "save", "--out=unnamed", "--node", devnet.apis[0], cwd=devnet.folder
    )
    assert ended.returncode != 0 or json.loads(ended.stdout)["trusted"] == named
