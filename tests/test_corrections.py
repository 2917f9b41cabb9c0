"""A correction beside payments, and a new chain that keeps the old one's hold on calls."""

import json
import os
import signal

from harness import RUNTIMES, Devnet, attempt, eventually, fetch
from stepwise_client import calls

ALL, KEYS = "--key=net/operators", "--key=genesis/keys"


def test_a_begun_correction_spares_a_rewritten_hold_though_a_validator_is_killed(tmp_path):
    with Devnet(tmp_path, accounts=50) as net:
        holds = [row for row in net.run("export", "--snapshot=genesis") if row.get("memo")]
        right = f"--code={RUNTIMES}/marrow-v2-correction.wasm"
        for code in (f"--code={RUNTIMES}/faulty/marrow-v2-wrong.wasm", right):
            height = net.lock_in("--skip-trial", code)
            net.status_when("its start", lambda status, height=height: status["height"] >= height)
            net.await_phase("finished")

        def now(row):
            return net.run("query", json.dumps({"hold": {"account": row["account"], "hold": row["hold"]}}))[
                "result"
            ]

        # The wrong conversion has also given some accounts to keys that nobody has.
        lost = [row for row in holds[:40] if now(row)["memo"] == ""]
        net.run("correction", "begin", ALL)
        net.run("snapshot", "save", "--out=now")
        net.run("correction", "prepare", "--before=genesis", "--snapshot=now", right, "--out=calls")

        def is_released(row):
            call = calls.release_hold(row["account"], int(row["hold"]))
            return attempt("tx", "send", call, KEYS, "--node", net.apis[0], cwd=tmp_path).returncode == 0

        os.kill(net.pids[3], signal.SIGKILL)
        reused = next(filter(is_released, lost))
        net.run(
            "tx",
            "send",
            calls.place_hold(reused["account"], int(reused["hold"]), int(reused["amount"])),
            KEYS,
        )
        net.up()
        net.run("correction", "propose", "calls", ALL)
        net.run("correction", "send", "calls")

        assert len(lost) > 1
        assert [now(row)["memo"] for row in lost] == ["" if row is reused else row["memo"] for row in lost]
        assert net.run("upgrade", "status")["writes_listed_from"] is None
        assert net.run("verify", "--snapshot=genesis")["passed"]
        height = net.run("status")["height"]
        roots = {
            eventually("the block", lambda api=api: block(api, height))["state_root"] for api in net.apis
        }
        assert len(roots) == 1


def block(api, height):
    return json.loads(fetch(f"{api}/v1/blocks/{height}") or "null")


def test_a_chain_that_is_founded_on_a_held_ledger_runs_no_call_before_a_lift(tmp_path):
    with Devnet(tmp_path, accounts=50) as net:
        net.run("upgrade", "hold", ALL)
        net.run("snapshot", "save", "--out=last")
        (tmp_path / "rows").write_text(attempt("export", "--snapshot=last", cwd=tmp_path).stdout)
        assert net.run("genesis", "import", "rows", "--out=imported")["held_calls"]["all"]
        assert net.run("genesis", "from-snapshot", "last", "--out=successor", "--accept-loss")["held_calls"][
            "all"
        ]
    for genesis in ["imported", "successor"]:
        plan = [f"--genesis={genesis}", "--keys=genesis", "--block-time=300ms"]
        try:
            node = "--node=" + net.run("devnet", "up", f"--dir={genesis}-net", *plan)["nodes"][0]["api"]
            assert net.run("status", node)["held_calls"] == {"all": True, "kinds": [], "since": 1}
            send = ["tx", "send", calls.open_account("new"), "--key=genesis/keys/0.key", node]
            refused = attempt(*send, "--timeout=2s", cwd=tmp_path)
            assert refused.returncode != 0 and "suspend" in refused.stderr, refused.stderr
            net.run("upgrade", "lift", f"--key={genesis}-net/operators", node)
            assert net.run(*send)["status"] == "succeeded"
        finally:
            net.run("devnet", "down", f"--dir={genesis}-net")
