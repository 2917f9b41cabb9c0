"""An author's commands, outside the checkout and with the pinned compiler."""

import json
import os
import re
import shutil
import subprocess

import pytest
from authoring import cargo_test, follow, replace
from harness import RUNTIMES, attempt, released, stepwise


def test_the_page_on_work_across_accounts_works_as_written(tmp_path, env):
    follow("docs/upgrade/across-accounts.md", tmp_path, env)
    module = tmp_path / "escrow/dist/escrow.wasm"
    checked = stepwise("runtime", "check", module, "--against", RUNTIMES / "marrow-v4.1.wasm")
    differences = ["+ query escrow: {currency: string}", "+ sum escrow (register 4)"]
    assert (checked["layout"], checked["differences"]) == (5, differences)


def test_the_guide_works_as_written(tmp_path, env):
    try:
        printed = follow("docs/upgrade/authoring.md", tmp_path, env)
    finally:
        attempt("devnet", "down", "--dir", tmp_path / "net")
    report = json.loads((tmp_path / "load.json").read_text())
    assert {problem["check"] for problem in report["problems"]} <= {"budget", "capacity"}
    assert report["finish_height"] and report["writes"]["final"]
    for test in ["a_frozen_account_cannot_pay", "holds_are_counted"]:
        assert f"test {test} ... ok" in printed
    assert printed.count("migrates the chain from layout 1 to 2") == 2


def test_the_hash_does_not_depend_on_the_folder_or_the_environment(tmp_path, env):
    first, second = tmp_path / "next", tmp_path / "a longer/päth"
    stepwise("runtime", "new", first, "--from=marrow-v3", "--convert=accounts")
    shutil.copytree(first, second)
    built = stepwise("runtime", "build", first, env=env)
    # The shared build folder knows sources by their age, so these must look new to be compiled again.
    for source in second.rglob("*.rs"):
        source.touch()
    noisy = env | {"RUSTFLAGS": "-Copt-level=1", "CARGO_PROFILE_RELEASE_LTO": "false"}
    assert stepwise("runtime", "build", cwd=second, env=noisy)["code_hash"] == built["code_hash"]
    assert (built["layout"], built["converts_from"], built["folds"]) == (4, 3, True)
    assert os.fsencode(tmp_path) not in (first / "dist/next.wasm").read_bytes()


@pytest.mark.parametrize("is_home", [False, True])
def test_a_profile_from_outside_the_project_is_refused(tmp_path, env, is_home):
    settings = tmp_path / ("home" if is_home else ".cargo") / "config.toml"
    settings.parent.mkdir()
    settings.write_text('[profile.release]\nlto = "thin"\n')
    stepwise("runtime", "new", tmp_path / "next")
    home = {"CARGO_HOME": str(settings.parent)} if is_home else {}
    ended = attempt("runtime", "build", tmp_path / "next", env=env | home)
    assert (ended.returncode, f"{settings} sets profile.release" in ended.stderr) == (1, True), ended.stderr


def test_a_float_is_refused_with_its_line(tmp_path, env):
    stepwise("runtime", "new", tmp_path, "--name=fees", "--from=marrow-v2.1", "--convert=nothing")
    source, old = tmp_path / "src/lib.rs", "Call::Transfer(call) => call.execute(ledger, signer),"
    line = source.read_text().split(old)[0].count("\n") + 1
    fee = 'Call::Transfer(call) if call.amount.0 as u64 as f64 * 0.015 > 9.5 => Err("fee".into()),\n'
    replace(source, old, fee + old)
    ended = attempt("runtime", "build", tmp_path, env=env)
    assert ended.returncode == 3, ended.stderr
    assert f"floating point at src/lib.rs:{line}" in ended.stderr
    assert not (tmp_path / "dist").exists()


@pytest.mark.parametrize(
    ("release", "lack"), [("1.96.0", "lacks the target wasm32"), ("1.95.0", "the project pins 1.96.0")]
)
def test_a_missing_compiler_or_target_is_explained(tmp_path, env, release, lack):
    stepwise("runtime", "new", tmp_path / "next")
    real, rustc = shutil.which("rustc", path=env["PATH"]), tmp_path / "rustc"
    rustc.write_text(f"""#!/bin/sh
case $* in
    -vV) {real} -vV | sed 's/^release: .*/release: {release}/' ;;
    --print=sysroot) echo {tmp_path} ;;
    *) exec {real} "$@" ;;
esac""")
    rustc.chmod(0o755)
    ended = attempt("runtime", "build", tmp_path / "next", env=env | {"PATH": f"{tmp_path}:{env['PATH']}"})
    assert ended.returncode == 1
    assert lack in ended.stderr
    assert "rustup toolchain install 1.96.0 --target wasm32-unknown-unknown" in ended.stderr


def test_new_keeps_a_folder_that_is_in_use_and_refuses_a_bad_name(tmp_path):
    (tmp_path / "Cargo.toml").write_text("mine")
    for folder, name, reason in [
        (tmp_path, "next", "is not empty"),
        (tmp_path / "a", "Next One", "cannot name a runtime"),
        (tmp_path / "a", "marrow_v2", "give another --name"),
    ]:
        assert reason in attempt("runtime", "new", folder, "--name", name).stderr
    assert [(file.name, file.read_text()) for file in tmp_path.iterdir()] == [("Cargo.toml", "mine")]


@pytest.fixture(scope="module")
def states(tmp_path_factory):
    """Folders `v1` and `v2`, with a hold that the faulty modules fail on."""
    folder = tmp_path_factory.mktemp("states")
    stepwise("keys", "new", "--count=1", "--out=keys", cwd=folder)
    owner = (folder / "keys/public.txt").read_text().strip()
    rows = [{"account": "a", "owner": owner, "balance": 9}, {"account": "a", "hold": 1, "amount": 424242}]
    (folder / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    stepwise("genesis", "import", "rows.jsonl", "--out=v1", cwd=folder)
    stepwise("migrate", "--snapshot=v1", "--code", RUNTIMES / "marrow-v2.wasm", "--out=v2", cwd=folder)
    return folder


@pytest.mark.parametrize(
    ("module", "state", "code", "words"),
    [
        ("marrow-v3", "v2", 0, "migrates the chain from layout 2 to 3"),
        ("marrow-v2.1", "v2", 0, "starts no migration"),
        ("marrow-v3", "v1", 3, "it converts from layout 2"),
        ("faulty/marrow-v3-lose-cent", "v2", 3, "validators would not report ready"),
    ],
)
def test_check_tries_a_module_on_a_snapshot(states, module, state, code, words):
    ended = attempt("runtime", "check", RUNTIMES / f"{module}.wasm", "--snapshot", states / state)
    assert (ended.returncode, words in ended.stdout + ended.stderr) == (code, True), ended


def test_check_catches_other_records_under_the_same_layout_number(states, tmp_path):
    code = (RUNTIMES / "marrow-v2.1.wasm").read_bytes()
    (tmp_path / "m.wasm").write_bytes(code.replace(b"stepwise\x01\0\x02\0", b"stepwise\x01\0\x01\0"))
    ended = attempt("runtime", "check", tmp_path / "m.wasm", "--snapshot", states / "v1")
    assert (ended.returncode, "keeps layout 1 but misreads" in ended.stderr) == (3, True), ended


@pytest.mark.parametrize(("module", "state"), [("marrow-v2-trap-one", "v1"), ("marrow-v3-trap-one", "v2")])
def test_a_panic_reaches_the_rehearsals_report(states, module, state):
    code = RUNTIMES / f"faulty/{module}.wasm"
    ended = attempt("rehearse", "--snapshot", states / state, "--code", code, "--rate=0")
    assert ended.returncode == 3, ended
    assert re.search(r"cannot convert 424242 cents \(\S+/src/lib.rs:\d+\)", ended.stdout), ended.stdout


def test_an_accepted_kind_is_not_printed_as_a_problem():
    check = ["runtime", "check", RUNTIMES / "marrow-v2.wasm", "--against", RUNTIMES / "marrow-v2.1.wasm"]
    ended = attempt(*check, "--accept=call.batch-gone")
    assert ended.returncode == 3 and "PROBLEM example.batch" in ended.stdout
    assert "accepted call.batch-gone" in ended.stdout
    ended = attempt(*check, "--accept=call.batch-gone", "--accept=example.batch")
    assert ended.returncode == 0 and "PROBLEM" not in ended.stdout


TYPES = """
#[derive(Default, BorshSerialize, BorshDeserialize, Stored)]
pub struct Extra {
    pub marks: alloc::vec::Vec<(u8, Option<Mark>)>, pub pair: [Secret; 2], pub r#type: u8,
}
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub enum Mark { Plain, Noted(Text), Closed { at: u64, why: Secret } }
#[derive(Default, BorshSerialize, BorshDeserialize, Stored)]
pub struct Secret(u16);
"""


def test_next_carries_every_field_over_every_time(tmp_path, env):
    stepwise("runtime", "new", tmp_path, "--name=next")
    replace(
        tmp_path / "src/layout.rs", "pub held: Integer,\n}", "pub held: Integer, pub extra: Extra }" + TYPES
    )
    replace(tmp_path / "src/layout.rs", "held: Integer(0)", "held: Integer(0), extra: Default::default()")
    replace(tmp_path / "src/convert.rs", "held: old.held", "held: old.held, extra: Default::default()")
    old = stepwise("runtime", "build", tmp_path, env=env)
    for convert, layout in [("accounts", 3), ("nothing", 3), ("records", 4)]:
        stepwise("runtime", "next", tmp_path, f"--convert={convert}")
        built = stepwise("runtime", "build", tmp_path, env=env)
        old = stepwise("runtime", "check", built["file"], "--against", old["file"])
        assert (old["layout"], old["folds"], old["differences"]) == (layout, convert == "accounts", [])
    tested = cargo_test(tmp_path, env)
    assert tested.returncode == 0, tested


def test_a_project_of_the_previous_release_builds(tmp_path, env):
    old = tmp_path / "old"
    subprocess.run([released(), "runtime", "new", old], check=True)
    assert stepwise("runtime", "build", old, env=env)["has_schema"]
    stepwise("runtime", "next", old)
    assert stepwise("runtime", "build", old, env=env)["has_schema"]


@pytest.fixture(scope="module")
def with_a_currency(tmp_path_factory):
    """A snapshot under marrow-v2, with a setting."""
    folder = tmp_path_factory.mktemp("currency")
    stepwise("genesis", "generate", "--accounts=300", "--out=v1", cwd=folder)
    stepwise("migrate", "--snapshot=v1", "--code", RUNTIMES / "marrow-v2.wasm", "--out=v2", cwd=folder)
    try:
        stepwise("devnet", "up", "--dir=net", "--genesis=v2", "--keys=v1", "--block-time=300ms", cwd=folder)
        node = json.loads((folder / "net/devnet.json").read_text())["nodes"][0]["api"]
        issuer = (folder / "v1/keys/public.txt").read_text().split()[0]
        call = json.dumps({"add_currency": {"currency": "USD", "decimals": "2", "issuer": issuer}})
        stepwise("upgrade", "call", call, "--key=net/operators", "--node", node, cwd=folder)
        stepwise("snapshot", "save", "--node", node, "--out=saved", cwd=folder)
    finally:
        attempt("devnet", "down", "--dir", folder / "net")
    return folder / "saved"


SETTING = "        Ok(old)\n"
FINISH = "        Ok(account)\n"
EMPTY = "Hold { currency: Default::default(), memo: Default::default(), amount: stepwise_sdk::Integer(0) }"


@pytest.mark.parametrize(
    ("convert", "edits", "kinds"),
    [
        (
            "records",
            [("convert", SETTING, "Ok(Setting { decimals: 3, ..old })")],
            {"currency.decimals", "exported-setting.decimals", "setting.decimals"},
        ),
        (
            "accounts",
            [("convert", SETTING, "Ok(Setting { supply: stepwise_sdk::Integer(1), ..old })")],
            {"currency.supply", "exported-setting.supply", "setting.supply"},
        ),
        (
            "accounts",
            [("convert", FINISH, f"_new.add(&[0x7f; 8], &{EMPTY})?; Ok(account)")],
            {"hold-added", "exported-hold-added", "holds.holds", "after-calls.holds", "entry-added"},
        ),
        (
            "accounts",
            [
                ("convert", FINISH, f"_new.add(&[0xff], &{EMPTY})?; Ok(account)"),
                ("lib", "match record {", "match record { Record::Entry(_, [_], _) => Ok(String::new()),"),
            ],
            {"holds-rejected", "after-calls-rejected", "entry-added"},
        ),
    ],
    ids=["setting", "setting-in-a-fold", "invented-hold", "invented-entry-without-a-row"],
)
def test_a_changed_setting_or_an_invented_record_fails_until_it_is_accepted(
    tmp_path, env, with_a_currency, convert, edits, kinds
):
    stepwise("runtime", "new", tmp_path, "--name=slip", "--from=marrow-v2", f"--convert={convert}")
    for file, right, wrong in edits:
        replace(tmp_path / f"src/{file}.rs", right, wrong)
    stepwise("runtime", "build", tmp_path, env=env)
    rehearse = ["rehearse", "--snapshot", with_a_currency, "--code", tmp_path / "dist/slip.wasm"]
    rehearse += ["--rate=2", "--block-time=60s"]
    ended = attempt("--json", *rehearse)
    assert (ended.returncode, set(json.loads(ended.stdout)["changes"])) == (3, kinds), ended
    assert stepwise(*rehearse, *(f"--accept={kind}" for kind in kinds))["passed"]


def test_operators_see_the_difference_and_cannot_propose_a_module_that_fails_its_examples(tmp_path, states):
    sound, faulty = RUNTIMES / "marrow-v2.wasm", tmp_path / "faulty.wasm"
    faulty.write_bytes(sound.read_bytes().replace(b'[USD].supply":"15"', b'[USD].supply":"16"'))
    try:
        stepwise(
            "devnet",
            "up",
            "--dir=net",
            "--genesis",
            states / "v1",
            "--keys",
            states / "keys",
            "--block-time=300ms",
            cwd=tmp_path,
        )
        node = "--node=" + json.loads((tmp_path / "net/devnet.json").read_text())["nodes"][0]["api"]
        propose = ["propose", "--height=+9000", "--out=proposal.json", node]
        approve = ["approve", "proposal.json", "--key=net/operators/0.key", "--code", sound]
        for command, status, words in [
            ([*propose, "--code", faulty], 3, "becomes 15, and should become 16"),
            ([*propose, "--code", sound], 0, "+ call issue"),
            ([*approve, node], 0, "+ call issue"),
            ([*approve, "--out=approval.json", "--against", RUNTIMES / "marrow-v1.wasm"], 0, "+ call issue"),
        ]:
            ended = attempt("upgrade", *command, cwd=tmp_path)
            assert (ended.returncode, words in ended.stderr) == (status, True), ended
    finally:
        attempt("devnet", "down", "--dir", tmp_path / "net")


def test_a_module_with_a_new_pot_is_not_offered_or_proposed_with_a_way_back(devnet):
    module, why = RUNTIMES / "faulty/tally.wasm", "the register `dust` is a new pot"
    assert "with no way back if it adds a pot" in attempt("runtime", "check", module).stdout
    checked = attempt("runtime", "check", module, "--against", RUNTIMES / "marrow-v1.wasm")
    assert f"with no way back: {why}" in checked.stdout
    for command in [
        ["upgrade", "propose", "--height=+9000", "--out=proposal.json", "--node", devnet.apis[0]],
        ["devnet", "upgrade", "--dir=net"],
    ]:
        ended = attempt(*command, "--code", module, "--provisional", cwd=devnet.folder)
        assert ended.returncode != 0 and f"error: {why}" in ended.stderr, ended.stderr
    assert devnet.run("upgrade", "status")["pending"] is None
