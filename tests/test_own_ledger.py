"""A ledger that owes nothing to Marrow, from an empty folder to a live upgrade."""

import json
import re
import shutil

import pytest
from authoring import follow
from harness import attempt, stepwise


@pytest.fixture(scope="module")
def folder(tmp_path_factory, env):
    """What the guide leaves behind."""
    folder = tmp_path_factory.mktemp("own")
    try:
        (folder / "printed").write_text(follow("docs/upgrade/own-ledger.md", folder, env))
    finally:
        attempt("devnet", "down", "--dir", folder / "net")
    return folder


def rows(genesis, *options):
    return attempt("export", "--snapshot", genesis, *options).stdout


def test_the_guide_works_as_written(folder):
    printed = (folder / "printed").read_text()
    assert re.search(r'"currency": ?"JPY",\s*"balance": ?"900000"', printed)
    load = json.loads((folder / "load.json").read_text())
    assert {problem["check"] for problem in load["problems"]} <= {"budget", "capacity"}
    assert load["writes"]["final"] > 0 == load["writes"]["failed"]
    assert load["reads"]["checked"] > 0 == load["reads"]["unchecked"]
    report = json.loads((folder / "upgrade-2/report.json").read_text())
    assert report["passed"] and report["audit"]["offline_root_matches"] and report["audit"]["finish_height"]
    assert report["rehearsal"]["writes"]["final"] > 0 == report["rehearsal"]["writes"]["failed"]


def test_the_upgrade_after_the_guides_has_a_way_back(folder, tmp_path, env):
    project = shutil.copytree(folder / "clearing", tmp_path / "clearing")
    stepwise("runtime", "next", "--name=clearing-3", cwd=project, env=env)
    stepwise("runtime", "build", cwd=project, env=env)
    checked = attempt(
        "runtime", "check", "dist/clearing-3.wasm", "--against=dist/clearing-2.wasm", cwd=project
    )
    assert checked.returncode == 0 and "with a way back" in checked.stdout, checked.stdout + checked.stderr


def test_the_project_has_nothing_of_marrow(folder):
    project = folder / "clearing"
    assert sorted(it.name for it in (project / "vendor").iterdir()) == ["abi", "derive", "schema", "sdk"]
    for name in ["Cargo.toml", "Cargo.lock", "dist/clearing.wasm"]:
        assert not re.search(b"(?i)marrow|MRW", (project / name).read_bytes()), name


@pytest.mark.parametrize("form", ["jsonl", "csv"])
def test_an_export_founds_the_same_ledger(folder, tmp_path, form):
    (tmp_path / "rows").write_text(rows(folder / "genesis", "--format", form))
    module = folder / "clearing/dist/clearing.wasm"
    again = stepwise("genesis", "import", tmp_path / "rows", "--code", module, "--out", tmp_path / "again")
    assert again["ledger_root"] == stepwise("snapshot", "status", folder / "genesis")["ledger_root"]
    assert (again["totals"], again["may_be_cut"]) == ({"EUR": "2683164", "JPY": "3340000"}, False)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("7.020,5", "7020.50", 'line 4: `balance` is "7020.50", which is no amount'),
        ("840.000", "840,5", "more than 0 decimals"),
        ("840.000", "-840.000", "line 5: the module refuses this row"),
        ("840.000", "84.000", "EUR=2683164,JPY=2584000, not JPY=3340000"),
        (
            "beta-jpy",
            "beta-eur",
            'line 5: the module refuses this row of account "beta-eur", whose first row is line 4',
        ),
        ("Beta Bank;JPY", "Beta Bnak;JPY", 'the owner "Beta Bnak"'),
        ("Bank;JPY;840", "Bank;USD;840", 'the decimals for "USD"'),
    ],
)
def test_a_wrong_sheet_is_refused_with_its_cause(folder, tmp_path, old, new, cause):
    (tmp_path / "rows").write_text((folder / "accounts.csv").read_text().replace(old, new))
    options = [
        "--code=clearing/dist/clearing.wasm",
        "--map=map.toml",
        "--expect-total=EUR=2683164,JPY=3340000",
    ]
    ended = attempt("genesis", "import", tmp_path / "rows", *options, "--out", tmp_path / "out", cwd=folder)
    assert (ended.returncode, cause in ended.stderr, (tmp_path / "out").exists()) == (1, True, False), (
        ended.stderr
    )


def test_the_demo_upgrades_it(folder):
    options = ["--genesis=genesis", "--keys=keys", "--rate=30", "--block-time=300ms"]
    assert "as --code" in attempt("demo", *options, cwd=folder).stderr
    report = json.loads(
        attempt("--json", "demo", *options, "--code=clearing/dist/clearing-2.wasm", cwd=folder).stdout
    )
    assert {problem["check"] for problem in report["problems"]} <= {"budget", "capacity"}
    assert report["offline_root_matches"] and report["writes"]["final"] and report["reads"]["checked"]
