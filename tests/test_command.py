"""What scripts and shells rely on."""

import tomllib

from harness import ROOT, attempt


def test_the_version_is_the_release():
    version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
    assert attempt("--version").stdout == f"stepwise {version}\n"
