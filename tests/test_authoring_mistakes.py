"""Mistakes in an author's rules and conversions, and the check that finds each."""

import json
import re
import shutil

import pytest
from authoring import apply, cargo_test, diffs, replace
from harness import RUNTIMES, attempt, stepwise

pytestmark = pytest.mark.offline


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
