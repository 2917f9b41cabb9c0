"""The validators' full trial and shadow run, on real processes."""

import json
import os

import pytest
from harness import RUNTIMES, attempt, eventually, fetch

PAYER, KEY = "DE50100000000000000001", "--key=genesis/keys"
OPERATORS = "--key=net/operators"


def said(devnet, *command):
    return attempt(*command, cwd=devnet.folder, env=os.environ | {"STEPWISE_NODE": ",".join(devnet.apis)})


def test_one_payment_that_differs_withdraws_every_report_and_is_named(devnet):
    code = RUNTIMES / "faulty/marrow-v2-mint-declared.wasm"
    proposed = said(devnet, "upgrade", "propose", "--code", code, "--height=100000", OPERATORS, "--yes")
    assert proposed.returncode == 0 and "too short" not in proposed.stderr
    devnet.run("upgrade", "upload", "--code", code)
    eventually(
        "four full trials", lambda: said(devnet, "upgrade", "ready").stdout.count("ready; tried all ") == 4
    )

    devnet.run("tx", "send", '{"open": {"account": "new"}}', f"{KEY}/0.key")
    call = json.dumps({"transfer": {"from": PAYER, "to": "new", "amount": "4242"}})
    paid = devnet.run("tx", "send", call, KEY)
    objection = f"NOT READY: objects: transaction {paid['id']} of block {paid['height']}"
    eventually("four objections", lambda: said(devnet, "upgrade", "ready").stdout.count(objection) == 4)
    ready = said(devnet, "upgrade", "ready")
    assert ready.returncode == 3 and "header.original.available-diverges" in ready.stdout
    assert "Trial failed" in said(devnet, "status").stdout
    metrics = fetch(f"{devnet.apis[0]}/metrics")
    assert "stepwise_upgrade_trial_findings 1" in metrics and "stepwise_upgrade_shadow_calls 2" in metrics


@pytest.mark.parametrize("devnet", [{"accounts": 200_000}], indirect=True)
def test_a_short_notice_is_pointed_out_and_still_works(devnet):
    code, chain = RUNTIMES / "marrow-v2-padded.wasm", devnet.run("upgrade", "status")
    height = f"--height=+{chain['trial_notice_blocks'] - 1}"
    drafted = said(devnet, "upgrade", "propose", "--code", code, height, "--out=motion")
    assert drafted.returncode == 0 and "too short for a full trial" in drafted.stderr

    devnet.run("devnet", "upgrade", "--dir=net", "--code", code, "--items-per-block=1")
    ended = eventually("its end", lambda: devnet.run("upgrade", "status")["ended"])
    assert ended["ending"] == "enacted" and ended["upgrade"]["trial"]["coverage"]["items"] > 0
