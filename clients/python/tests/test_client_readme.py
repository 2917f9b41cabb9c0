"""Installs the package with pip, and runs its README's example."""

import os
import subprocess
import sys

from harness import HANG_SECONDS, ROOT, Devnet


def test_the_installed_package_runs_the_example(tmp_path):
    package, installed = ROOT / "clients/python", tmp_path / "installed"
    install = ["-m", "pip", "install", "--no-deps", "--no-build-isolation", "--target", installed, package]
    subprocess.run([sys.executable, *install], check=True)
    assert (installed / "stepwise_client/py.typed").exists()
    example = (package / "README.md").read_text().split("```python")[1].split("```")[0]
    with Devnet(tmp_path):
        printed = subprocess.check_output(
            [sys.executable, "-c", example],
            cwd=tmp_path,
            env=os.environ | {"PYTHONPATH": str(installed)},
            text=True,
            timeout=HANG_SECONDS,
        )
    assert printed.splitlines() == ["0", "{'open': {'account': 'alice'}}"]
