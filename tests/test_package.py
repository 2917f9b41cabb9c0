"""The release archive and the Debian package, unpacked away from the checkout."""

import json
import platform
import subprocess
import sys

import pytest
from harness import PROGRAM, ROOT
from test_docs import dead_links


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
    assert [problem for problem in report["problems"] if problem["check"] not in ("budget", "capacity")] == []
    assert report["roots_agree"] and report["offline_root_matches"]


@pytest.mark.skipif(platform.machine() != "x86_64", reason="other processors have one set of routines")
def test_the_signatures_code_has_routines_for_old_and_new_processors():
    symbols = set(subprocess.check_output(["nm", PROGRAM], text=True).split())
    assert {"mul_mont_384", "mulx_mont_384"} <= symbols


def test_the_manual_has_no_dead_link(prefixes):
    pages = list((prefixes[0] / "share/doc/stepwise").rglob("*.md"))
    assert len(pages) > 30
    assert [(page.name, link) for page in pages for link in dead_links(page, page.read_text())] == []


def test_the_python_client_installs_from_the_package(prefixes, tmp_path):
    client = prefixes[0] / "share/doc/stepwise/clients/python"
    subprocess.run(
        [
            sys.executable,
            "-m",
            "pip",
            "install",
            "--no-deps",
            "--no-build-isolation",
            "--target",
            tmp_path,
            client,
        ],
        check=True,
    )
    script = "import stepwise_client as it; it.Client; print(it.__file__)"
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True).startswith(
        str(tmp_path)
    )


def test_systemd_accepts_the_unit(prefixes, tmp_path):
    unit = (prefixes[1] / "lib/systemd/system/stepwise.service").read_text()
    (tmp_path / "stepwise.service").write_text(unit.replace("/usr/", f"{prefixes[1]}/"))
    command = ["systemd-analyze", "verify", tmp_path / "stepwise.service"]
    verdict = subprocess.run(command, capture_output=True, text=True, check=True)
    # An unknown setting is only a warning.
    assert "stepwise.service" not in verdict.stdout + verdict.stderr
