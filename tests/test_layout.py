"""Keeps the map in ARCHITECTURE.md true, and the test bench out of what operators run."""

import re
import tomllib

from harness import ROOT

MAP = re.findall(r"^\| \[\w+\]\((crates/\w+/\w+)\)", (ROOT / "ARCHITECTURE.md").read_text(), re.MULTILINE)


def dependencies(crate):
    return tomllib.loads((ROOT / crate / "Cargo.toml").read_text())["dependencies"]


def ours(crate):
    return {other for other in MAP if f"stepwise-{other.split('/')[-1]}" in dependencies(crate)}


def test_the_map_lists_every_crate_below_those_that_it_depends_on():
    crates = [str(path.parent.relative_to(ROOT)) for path in ROOT.glob("crates/*/*/Cargo.toml")]
    assert sorted(MAP) == sorted(crates)
    assert [(crate, later) for at, crate in enumerate(MAP) for later in ours(crate) - set(MAP[:at])] == []


def test_the_ledger_and_the_policies_depend_on_nothing_that_runs_a_node():
    pure = {crate for crate in MAP if crate.startswith(("crates/ledger/", "crates/policy/"))}
    assert [crate for crate in pure if ours(crate) - pure or "tokio" in dependencies(crate)] == []


def test_only_the_commands_of_the_test_bench_use_it():
    bench = {crate for crate in MAP if crate.startswith("crates/testing/")}
    users = {crate: ours(crate) & bench for crate in set(MAP) - bench if ours(crate) & bench}
    assert users == {"crates/tools/cli": {"crates/testing/lab"}}
    sources = (ROOT / "crates/tools/cli/src").rglob("*.rs")
    assert {path.parent.name for path in sources if "stepwise_lab" in path.read_text()} == {"devnet"}
