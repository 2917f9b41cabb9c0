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
def test_a_short_notice_is_refused_and_a_devnet_leaves_time_for_the_whole_trial(devnet):
    code, chain = RUNTIMES / "marrow-v2-padded.wasm", devnet.run("upgrade", "status")
    height = f"--height=+{chain['trial_notice_blocks'] - 1}"
    drafted = said(devnet, "upgrade", "propose", "--code", code, height, "--out=motion")
    assert drafted.returncode == 1 and "too short for a full trial" in drafted.stderr
    assert not (devnet.folder / "motion").exists()

    devnet.schedule("--code", code, "--items-per-block=1")
    chain = eventually("its end", lambda: not (chain := devnet.run("upgrade", "status"))["pending"] and chain)
    upgrade = chain["ended"]["upgrade"]
    assert chain["ended"]["ending"] == "enacted"
    assert all(it["trial"]["complete"] for it in upgrade["validators"] if it["ready"]), upgrade


def test_nobody_signs_for_a_module_that_fails_its_check_unless_that_is_meant(devnet):
    code = f"--code={RUNTIMES}/faulty/marrow-v2-wrong.wasm"
    propose = ["upgrade", "propose", code, "--height=100000"]
    refused = said(devnet, *propose, "--out=motion")
    assert refused.returncode == 3 and "header.owner" in refused.stderr
    accepted = ["--accept=header.owner", "--accept=entry.memo"]
    devnet.run(*propose, *accepted, "--out=motion")

    approve = ["upgrade", "approve", "motion", code, OPERATORS]
    offline = [f"--against={RUNTIMES}/marrow-v1.wasm", "--out=approvals"]
    assert [said(devnet, *approve, *more).returncode for more in [[], offline]] == [3, 3]
    assert not (devnet.folder / "approvals").exists() and devnet.run("upgrade", "status")["motions"] == []
    assert devnet.run(*approve, *accepted)["decision"]


def test_a_module_is_compared_only_with_the_one_that_it_replaces(devnet):
    code, wrong = f"--code={RUNTIMES}/marrow-v2.wasm", f"--against={RUNTIMES}/marrow-v2-padded.wasm"
    propose = ["upgrade", "propose", code, "--height=100000", "--out=motion"]
    assert "but the chain runs" in said(devnet, *propose, wrong).stderr
    running = devnet.run("upgrade", "status")["code_hash"]
    proposal = devnet.run(*propose)
    assert proposal["action"]["upgrade"].pop("replaces") == running
    (devnet.folder / "unsigned").write_text(json.dumps(proposal | {"replaces": running}))
    for path in ["motion", "unsigned"]:
        for offline in [[], ["--out=approvals"]]:
            refused = said(devnet, "upgrade", "approve", path, code, wrong, OPERATORS, *offline)
            assert refused.returncode == 1 and f"replaces module {running}" in refused.stderr


def test_the_rules_roll_back_although_the_earlier_module_declares_nothing_of_the_later(devnet):
    earlier = f"--code={RUNTIMES}/marrow-v2.wasm"
    for code in [earlier, f"--code={RUNTIMES}/marrow-v2.1.wasm"]:
        height = devnet.lock_in(code)
        eventually("its height", lambda height=height: devnet.run("status")["height"] >= height)
    propose = ["upgrade", "propose", "--height=100000", OPERATORS]
    assert said(devnet, *propose, f"--code={RUNTIMES}/marrow-v2-padded.wasm").returncode == 3
    assert devnet.run(*propose, earlier)["decision"]
