"""Fixtures that every test of the built program may use."""

import os
import subprocess
import tempfile

import pytest
from dashboard import opened
from harness import PROGRAM, ROOT, Devnet


@pytest.fixture
def devnet(tmp_path, request):
    """Four validators and 2,000 accounts, for one test. An indirect parameter gives other settings."""
    with Devnet(tmp_path, **getattr(request, "param", {})) as network:
        yield network


@pytest.fixture(scope="module")
def shared_devnet(tmp_path_factory):
    """The same, for all the tests of a file."""
    with Devnet(tmp_path_factory.mktemp("devnet")) as network:
        yield network


@pytest.fixture
def page(devnet):
    """Node 0's dashboard, in Chromium."""
    with opened(devnet.apis[0]) as dashboard:
        yield dashboard


@pytest.fixture(scope="module")
def env(request):
    """The environment of an author's commands, with the pinned compiler."""
    compiler = subprocess.check_output(ROOT / "scripts/wasm-toolchain", text=True).strip()
    path = os.pathsep.join([compiler, str(PROGRAM.parent), os.environ["PATH"]])
    # A file's projects share their compiled dependencies. Two cannot build in one folder at once, and files run side by side.
    return os.environ | {
        "PATH": path,
        "CARGO_TARGET_DIR": str(PROGRAM.parent.parent / "authoring" / request.path.stem),
    }


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Keeps the tests that share a file's network or project on one worker, in order. The rest run anywhere."""
    for item in items:
        fixtures = item._fixtureinfo.name2fixturedefs
        if shared := [name for name, (*_, fixture) in fixtures.items() if fixture.scope == "module"]:
            parameters = item.callspec.params if hasattr(item, "callspec") else {}
            variant = "".join(f"-{parameters[name]}" for name in shared if name in parameters)
            item.add_marker(pytest.mark.xdist_group(item.path.stem + variant))


@pytest.fixture
def empty_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield folder
