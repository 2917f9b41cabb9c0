"""The offline commands on a ledger that is not Marrow's, with its sound upgrades and its planted mistakes.

runtimes/depot/README.md describes the modules. The audit's tests are in the offline crate, which has a chain without a network.
"""

import json

import pytest
from harness import RUNTIMES, attempt, stepwise

FAILED = 3

SOUND = ["depot-2", "depot-2-counts", "depot-2-reads", "depot-2-relisted", "depot-3"]

# What the report must name. `migrate` sees these, and so does `rehearse`.
IN_RECORDS = {
    "depot-2-trap": "planted bug",
    "depot-2-lose-cent": "EUR free was 1000000, and is 999999",
    "depot-2-swap": "ACME free was 1000, and is 1000000",
    "depot-2-drop": "`header.country`",
    "depot-2-owner": "cells change",
    "depot-2-bucket": "EUR free was 1000000, and is 0",
    "depot-2-cells": "cells change",
    "depot-2-query": "`shares` was",
    "depot-2-index": 'was "60", and is "40"',
    "depot-2-limit": "`limit` was missing",
    "depot-3-drop": "has no successor",
    "depot-3-lose-note": "`entry.note`",
    "depot-3-miscount": "`header.pledges == entries.len()`",
    "depot-3-same-key": "the same key",
}

# Only a call or a return shows these.
IN_RULES = {
    "depot-2-inverse": "the inverse does not give back",
    "depot-2-refusal": "calls that end differently",
    "depot-2-waits": "`header.limit` is Some(500000)",
    "depot-2-due": "`header.limit` is Some(1000000)",
    "depot-2-early": "in the schedule `expiry` it was due at",
}


def module(name):
    return RUNTIMES / f"faulty/{name}.wasm"


def previous(name):
    return "depot-2" if name.startswith("depot-3") else "depot"


def judged(*arguments):
    """Gives a check's exit code and its report."""
    ended = attempt(*arguments)
    return ended.returncode, ended.stdout + ended.stderr


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """The same rows in each layout, under the name of its module. Every third account is marked."""
    folder = tmp_path_factory.mktemp("depot")
    [owner] = stepwise("keys", "new", "--out", folder / "keys")["public"]
    rows = []
    for at in range(60):
        account = {"account": f"a{at}", "owner": owner, "cash": "1000000", "shares": "1000"}
        rows.append(account | {"country": "DE" if at % 3 else "NA", "limit": None if at % 2 else "1000000"})
        for units, note in enumerate(["", "margin call", None]):
            pledge = {"account": f"a{at}", "pledge": str(units), "units": str(units), "note": note}
            rows.append(pledge | {"until_ms": 2**50 if note else None})
    (folder / "rows").write_text("".join(json.dumps(row) + "\n" for row in rows))
    (folder / "script").write_text(json.dumps({"call": {"set_limit": {"account": "a1", "limit": "500000"}}}))
    for name in ["depot", "depot-2", "depot-3"]:
        options = ["--code", module(name), "--expect-total=EUR=60000000,ACME=60180", "--out", folder / name]
        stepwise("genesis", "import", folder / "rows", *options)
    return folder


def migrate(folder, name, out):
    return judged("migrate", "--snapshot", folder / previous(name), "--code", module(name), "--out", out)


def rehearse(folder, name):
    """A minute's block has few calls, so that no machine is near the budget."""
    options = ["--rate=2", "--block-time=60s", "--threads=2", "--seed=1", "--script", folder / "script"]
    options += ["--provisional"] if name in ["depot-2", "depot-2-inverse"] else []
    return judged("rehearse", "--snapshot", folder / previous(name), "--code", module(name), *options)


def rows(snapshot):
    return sorted(json.dumps(row) for row in stepwise("export", "--snapshot", snapshot))


def test_each_module_is_tried():
    built = {path.stem for path in RUNTIMES.glob("faulty/depot-[23]*.wasm")}
    assert built == {*SOUND, *IN_RECORDS, *IN_RULES}


@pytest.mark.parametrize("name", SOUND)
def test_a_sound_upgrade_passes_every_check(folder, tmp_path, name):
    for code, report in [
        judged("runtime", "check", module(name), "--against", module(previous(name))),
        judged("runtime", "check", module(name), "--snapshot", folder / previous(name)),
        migrate(folder, name, tmp_path / "new"),
        rehearse(folder, name),
    ]:
        assert code == 0, report
    assert rows(tmp_path / "new") == rows(folder / name[: len("depot-2")])


@pytest.mark.parametrize(("name", "named"), IN_RECORDS.items(), ids=IN_RECORDS)
def test_a_mistake_in_a_record_fails_the_migration(folder, tmp_path, name, named):
    code, report = migrate(folder, name, tmp_path / "new")
    assert (code, named in report, (tmp_path / "new").exists()) == (FAILED, True, False), report


@pytest.mark.parametrize(("name", "named"), (IN_RECORDS | IN_RULES).items(), ids=IN_RECORDS | IN_RULES)
def test_each_mistake_fails_the_rehearsal(folder, name, named):
    code, report = rehearse(folder, name)
    assert (code, named in report) == (FAILED, True), report


def test_a_mistake_that_an_example_shows_fails_without_a_ledger():
    code, report = judged("runtime", "check", module("depot-2-limit"), "--against", module("depot"))
    assert (code, "account.limit" in report) == (FAILED, True), report
