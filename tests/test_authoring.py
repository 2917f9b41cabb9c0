"""An author's commands, outside the checkout and with the pinned compiler."""

import json
import os
import re
import shutil
import subprocess

import pytest
from harness import HANG_SECONDS, PROGRAM, ROOT, RUNTIMES, attempt, released, stepwise


@pytest.fixture(scope="module")
def env():
    compiler = subprocess.check_output(ROOT / "scripts/wasm-toolchain", text=True).strip()
    path = os.pathsep.join([compiler, str(PROGRAM.parent), os.environ["PATH"]])
    # The projects share their compiled dependencies.
    return os.environ | {"PATH": path, "CARGO_TARGET_DIR": str(PROGRAM.parent.parent / "authoring")}


def replace(file, old, new):
    text = file.read_text()
    assert text.count(old) == 1, f"{file} does not have this once:\n{old}"
    file.write_text(text.replace(old, new))


def apply(folder, diff):
    """Applies a diff of the guide. A part without old lines is appended."""
    name, body = diff.removeprefix("--- ").split("\n", 1)
    for part in body.split("@@\n"):
        lines = part.splitlines(keepends=True)
        old, new = ("".join(line[1:] for line in lines if line[0] != other) for other in "+-")
        if old:
            replace(folder / name, "\n" + old, "\n" + new)
        else:
            (folder / name).write_text((folder / name).read_text() + new)


# A busy machine may miss a block's budget, so `load` hands its report to the test to judge.
# For the same reason, `upgrade run` rehearses with long blocks.
KEEP_LOAD_REPORT = """stepwise() {
    if [ "$1 ${2-}" = "upgrade run" ]; then set -- "$@" --block-time 30s; fi
    if [ "$1" = load ]; then command stepwise --json "$@" >load.json || [ $? = 3 ]; else command stepwise "$@"; fi
}
"""


def follow(page, folder, env):
    """Runs a page's commands and applies its diffs. Gives what they print."""
    printed = ""
    for kind, block in re.findall(r"```(sh|diff)\n(.*?)```", (ROOT / page).read_text(), re.DOTALL):
        if kind == "diff":
            apply(folder, block)
            continue
        script = ["bash", "-euo", "pipefail", "-c", KEEP_LOAD_REPORT + block + "pwd"]
        printed += subprocess.check_output(script, cwd=folder, env=env, text=True, timeout=HANG_SECONDS)
        folder /= printed.splitlines()[-1]
    return printed


def test_the_page_on_work_across_accounts_works_as_written(tmp_path, env):
    follow("docs/upgrade/across-accounts.md", tmp_path, env)
    module = tmp_path / "escrow/dist/escrow.wasm"
    checked = stepwise("runtime", "check", module, "--against", RUNTIMES / "marrow-v4.1.wasm")
    assert (checked["layout"], checked["differences"]) == (5, ["+ query escrow: {currency: string}"])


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


@pytest.fixture(scope="module")
def rekeyed(tmp_path_factory):
    """A generated state under marrow-v3, which keeps holds under more than their id."""
    folder = tmp_path_factory.mktemp("rekeyed")
    stepwise("genesis", "generate", "--accounts=300", "--out=v1", cwd=folder)
    for old, new in [("v1", "v2"), ("v2", "v3")]:
        code = RUNTIMES / f"marrow-{new}.wasm"
        stepwise("migrate", "--snapshot", old, "--code", code, "--out", new, cwd=folder)
    return folder / "v3"


@pytest.mark.parametrize(
    ("file", "right", "wrong", "finding"),
    [
        (
            "book",
            "$crate::holds::write::<Self>(id, hold, |key, entry| ledger.set_entry(account, key, entry))",
            "ledger.set_entry(account, id, hold)",
            r"query \{.hold.:\S+ after calls: was \{.*, and is null",
        ),
        (
            "holds",
            "remove_entry(account, &key(currency.as_bytes(), id))",
            "remove_entry(account, id)",
            r"query \{.hold.:\S+ after calls: was null, and is \{",
        ),
        (
            "holds",
            "next_key(account, &key(code, after))",
            "next_key(account, after)",
            "list of holds: goes on where it",
        ),
        (
            "rows",
            "HoldId::from_key(id)",
            "HoldId::from_key(key)",
            "the new code's `export` fails: .*has 8 bytes",
        ),
    ],
    ids=["place", "release", "list", "export"],
)
def test_rules_that_use_a_holds_old_key_fail_their_tests_and_their_rehearsal(
    tmp_path, env, rekeyed, file, right, wrong, finding
):
    stepwise("runtime", "new", tmp_path, "--name=slip", "--from=marrow-v3", "--convert=accounts")
    # The project gets its own copy of how holds are kept, so that the running version stays sound.
    for name in ["book", "holds", "rows"]:
        shutil.copy(tmp_path / f"vendor/marrow-v3/src/{name}.rs", tmp_path / "src")
    own = "mod book; pub mod holds; mod rows; use holds::HoldCountsQuery;"
    replace(tmp_path / "src/lib.rs", "use marrow_v3::{HoldCountsQuery, rows};", own)
    replace(tmp_path / "src/layout.rs", "marrow_v3::holds_by_currency", "crate::holds_by_currency")
    replace(tmp_path / f"src/{file}.rs", right, wrong)
    tested = cargo_test(tmp_path, env)
    # A hold that outlives its release also fails the check of totals, in each test that releases one.
    # Only one test exports.
    failed = 3 if wrong.startswith("remove_entry") else 1 if wrong.startswith("HoldId") else 2
    assert f"{4 - failed} passed; {failed} failed" in tested.stdout, tested
    stepwise("runtime", "build", tmp_path, env=env)
    ended = attempt("rehearse", "--snapshot", rekeyed, "--code", tmp_path / "dist/slip.wasm", "--rate=100")
    assert (ended.returncode, bool(re.search(finding, ended.stdout))) == (3, True), ended


@pytest.mark.parametrize(
    ("file", "right", "wrong"),
    [
        ("convert", "account.holds += 1;", "account.holds += 2;"),
        ("layout", "strict_add_signed(change)", "strict_add_signed(change.max(0))"),
    ],
    ids=["conversion", "rules"],
)
def test_an_added_count_that_is_wrong_fails_its_rehearsal(tmp_path, env, rekeyed, file, right, wrong):
    stepwise("runtime", "new", tmp_path, "--name=slip", "--from=marrow-v2", "--convert=accounts")
    for diff in diffs(6):
        apply(tmp_path, diff)
    replace(tmp_path / f"src/{file}.rs", right, wrong)
    stepwise("runtime", "build", tmp_path, env=env)
    code, options = tmp_path / "dist/slip.wasm", ["--rate=20", "--block-time=60s"]
    ended = attempt("--json", "rehearse", "--snapshot", rekeyed.parent / "v2", "--code", code, *options)
    kinds = [kind for kind in json.loads(ended.stdout)["changes"] if not kind.startswith("example.")]
    calls = ["call.release_hold-breaks-invariant"] if file == "layout" else []
    expected = [*calls, "header.holds-diverges", "invariant.header.holds"]
    assert (ended.returncode, kinds) == (3, expected), ended


def diffs(*chapters):
    """The diffs of these chapters of the guide."""
    parts = (ROOT / "docs/upgrade/authoring.md").read_text().split("\n## ")
    text = "".join(part for part in parts if part.startswith(tuple(f"{number}. " for number in chapters)))
    return re.findall(r"```diff\n(.*?)```", text, re.DOTALL)


def cargo_test(folder, env):
    # The shared build folder knows sources by their age, so these must look new to be compiled again.
    for source in [*folder.glob("src/*.rs"), *folder.glob("enacted-*/src/*.rs")]:
        source.touch()
    return subprocess.run(["cargo", "test"], cwd=folder, env=env, capture_output=True, text=True, check=False)


def test_an_accepted_kind_is_not_printed_as_a_problem():
    check = ["runtime", "check", RUNTIMES / "marrow-v2.wasm", "--against", RUNTIMES / "marrow-v2.1.wasm"]
    ended = attempt(*check, "--accept=call.batch-gone")
    assert ended.returncode == 3 and "PROBLEM example.batch" in ended.stdout
    assert "accepted call.batch-gone" in ended.stdout
    ended = attempt(*check, "--accept=call.batch-gone", "--accept=example.batch")
    assert ended.returncode == 0 and "PROBLEM" not in ended.stdout


def problems(folder, env, edits, against):
    """The kinds of problem that `runtime check` finds in a project after some edits."""
    for file, right, wrong in edits:
        replace(folder / file, right, wrong)
    stepwise("runtime", "build", folder, "--out", folder / "new.wasm", env=env)
    ended = attempt("--json", "runtime", "check", folder / "new.wasm", "--against", against)
    report = json.loads(ended.stdout)
    kinds = {problem["kind"] for name in ["failed", "undeclared", "unstated"] for problem in report[name]}
    assert ended.returncode == (3 if kinds else 0), ended
    return kinds


@pytest.fixture(scope="module")
def second_upgrade(tmp_path_factory, env):
    """The guide's project at its second upgrade, with the first one's module in `dist`."""
    folder = tmp_path_factory.mktemp("second") / "freezer"
    stepwise("runtime", "new", folder)
    for diff in diffs(3, 4):
        apply(folder, diff)
    stepwise("runtime", "build", folder, env=env)
    stepwise("runtime", "next", folder)
    for diff in diffs(8):
        apply(folder, diff)
    return folder


THAW = """Call::Thaw { account: id } => {
    let account = ledger.header(&id)?.ok_or("the account does not exist")?;
    ledger.set_header(&id, &Account { frozen: false, ..account })
}"""
THAW_EXAMPLE = """[examples.thaw]
steps = [
  { signer = "operators", call = '{"freeze": {"account": "bob"}}' },
  { signer = "operators", call = '{"thaw": {"account": "bob"}}', writes."header[bob].frozen" = "false" },
]
"""


@pytest.mark.parametrize(
    ("edits", "kind"),
    [
        ([("src/convert.rs", "old.frozen", "false")], "header.frozen"),
        ([("src/lib.rs", "require(!is_frozen,", "require(true,")], "example.freeze"),
        ([("src/lib.rs", "frozen: true,", "frozen: !account.frozen,")], "call.freeze.writes.header.frozen"),
        (
            [("src/lib.rs", "frozen: true,", "frozen: true, payments: 0,")],
            "call.freeze.writes.header.payments-unstated",
        ),
        (
            [
                ("src/lib.rs", "    Open(Open),", "Open(Open), Thaw { account: marrow_common::AccountId },"),
                (
                    "src/lib.rs",
                    "Call::Freeze { account } ",
                    "Call::Freeze { account } | Call::Thaw { account } ",
                ),
                ("src/lib.rs", "Call::Freeze { account: id }", THAW + "Call::Freeze { account: id }"),
                ("upgrade.toml", "[invariants]", THAW_EXAMPLE + "[invariants]"),
            ],
            "call.thaw.signer-unstated",
        ),
        (
            [("upgrade.toml", 'writes = { "header[ann].available" = "94"', "# ")],
            "call.transfer.writes.header.payments-unstated",
        ),
    ],
    ids=["erased-field", "dropped-rule", "changed-write", "clobbered-field", "unguarded-call", "from-0"],
)
def test_a_mistake_in_a_second_upgrade_is_named(tmp_path, env, second_upgrade, edits, kind):
    folder = shutil.copytree(second_upgrade, tmp_path / "freezer")
    assert kind in problems(folder, env, edits, folder / "dist/freezer.wasm")


def test_cargo_test_demands_a_missing_example(tmp_path, env, second_upgrade):
    folder = shutil.copytree(second_upgrade, tmp_path / "freezer")
    replace(folder / "upgrade.toml", 'writes = { "header[ann].available" = "94"', "# ")
    assert "call.transfer.writes.header.payments-unstated" in cargo_test(folder, env).stdout


def test_a_field_that_no_row_shows_cannot_be_erased(tmp_path, env, rekeyed):
    """The second upgrade keeps the first one's declaration, which would allow its value."""
    folder, state = tmp_path / "tiers", tmp_path / "state"
    stepwise("runtime", "new", folder)
    replace(folder / "src/layout.rs", "pub held: Integer,", "pub held: Integer, pub tier: u8,")
    replace(folder / "src/layout.rs", "held: Integer(0)", "held: Integer(0), tier: 0")
    replace(folder / "src/convert.rs", "held: old.held", "held: old.held, tier: 7")
    code = stepwise("runtime", "build", folder, env=env)["file"]
    stepwise(
        "migrate",
        "--snapshot",
        rekeyed.parent / "v1",
        "--code",
        code,
        "--out",
        state,
        "--accept=header.tier-unstated",
    )
    stepwise("runtime", "next", folder)
    replace(folder / "src/convert.rs", "tier: old.tier", "tier: 0")
    replace(folder / "upgrade.toml", "from_layout = 2", "from_layout = 1")
    replace(folder / "upgrade.toml", "[conversion.values]", '[conversion.values]\n"header.tier" = "0"')
    assert re.search(r"`header.tier` was \d+ and is 0", cargo_test(folder, env).stdout)
    code = stepwise("runtime", "build", folder, env=env)["file"]
    ended = attempt("rehearse", "--snapshot", state, "--code", code, "--rate=20")
    assert (ended.returncode, "`header.tier` was 7 and is 0" in ended.stdout) == (3, True), ended


def test_a_rule_for_transfers_needs_an_example_with_a_batch(tmp_path, env):
    stepwise("runtime", "new", tmp_path, "--name=capped", "--from=marrow-v2.1", "--convert=nothing")
    old = "Call::Transfer(call) => call.execute(ledger, signer),"
    example = """[[examples.cap.steps]]
signer = "ann"
call = '{"transfer": {"from": "ann", "to": "bob", "amount": "77"}}'
error = "unlucky"
"""
    edits = [
        ("src/lib.rs", old, 'Call::Transfer(call) if call.amount.0 == 77 => Err("unlucky".into()),' + old),
        ("upgrade.toml", "[invariants]", example + "[invariants]"),
    ]
    assert problems(tmp_path, env, edits, RUNTIMES / "marrow-v2.1.wasm") == {"error.unlucky-unstated"}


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
