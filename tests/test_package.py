"""The release archive and the Debian package, unpacked away from the checkout."""

import json
import subprocess

import pytest
from harness import ROOT


@pytest.fixture(scope="module")
def prefixes(tmp_path_factory):
    folder = tmp_path_factory.mktemp("packages")
    archive, deb = subprocess.check_output([ROOT / "scripts/package", folder], text=True).splitlines()
    (folder / "archive").mkdir()
    subprocess.run(["tar", "-xf", archive, "-C", folder / "archive", "--strip-components=1"], check=True)
    subprocess.run(["dpkg-deb", "--extract", deb, folder / "deb"], check=True)
    return folder / "archive", folder / "deb/usr"


def test_both_hold_the_same_files_and_run_the_demo(prefixes, tmp_path):
    subprocess.run(["diff", "--recursive", *prefixes], check=True)
    command = [
        prefixes[0] / "bin/stepwise",
        "--json",
        "demo",
        "--accounts=2000",
        "--rate=50",
        "--block-time=500ms",
    ]
    report = json.loads(subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, check=False).stdout)
    # A busy machine may miss the budget.
    assert [problem for problem in report["problems"] if problem["check"] != "budget"] == []
    assert report["roots_agree"] and report["offline_root_matches"]


def test_systemd_accepts_the_unit(prefixes, tmp_path):
    unit = (prefixes[1] / "lib/systemd/system/stepwise.service").read_text()
    (tmp_path / "stepwise.service").write_text(unit.replace("/usr/", f"{prefixes[1]}/"))
    command = ["systemd-analyze", "verify", tmp_path / "stepwise.service"]
    verdict = subprocess.run(command, capture_output=True, text=True, check=True)
    # An unknown setting is only a warning.
    assert "stepwise.service" not in verdict.stdout + verdict.stderr
