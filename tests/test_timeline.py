"""The times in the dashboard's timeline."""

import json

from harness import RUNTIMES, Devnet, fetch
from stepwise_client import calls

ALL = "--key=net/operators"

# The sweep meets this id first, and the faulty module fails on this balance.
EARLY, MARK = "early-5602", 424242


def test_the_timeline_counts_down_to_nothing_that_cannot_come(tmp_path):
    def timeline():
        return json.loads(fetch(f"{net.apis[0]}/v1/briefing"))["timeline"]

    code = f"--code={RUNTIMES}/faulty/marrow-v2-trap-one.wasm"
    with Devnet(tmp_path, accounts=3000) as net:
        motion = net.run("upgrade", "propose", code, "--height=9000", "--out=late.json")
        motion["action"]["upgrade"]["height"] = 1
        (tmp_path / "late.json").write_text(json.dumps(motion))
        net.run("upgrade", "approve", "late.json", f"{ALL}/0.key")
        assert timeline() is None

        payer = max(net.run("export", "--snapshot=genesis"), key=lambda row: int(row.get("balance", 0)))
        net.run("tx", "send", calls.open_account(EARLY), "--key=genesis/keys/0.key")
        net.run("tx", "send", calls.transfer(payer["account"], EARLY, MARK), "--key=genesis/keys")
        net.lock_in(code, "--skip-trial", "--items-per-block=2")
        net.status_when(
            "a parked item and a pace",
            lambda it: it["migration"]["parked"] and it["migration"]["seconds_left"],
        )
        [finish] = (step for step in timeline()["steps"] if step["name"] == "Finish (F)")
        assert (finish["state"], finish["due_in_ms"]) == ("failed", None)
