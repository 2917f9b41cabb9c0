"""Fixtures that every test of the built program may use."""

import pytest
from harness import Devnet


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
