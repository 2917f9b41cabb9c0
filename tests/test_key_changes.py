"""Both clients' changes of keys, when other changes come before they learn what became of their own."""

import json

import pytest
from harness import HANG_SECONDS, attempt
from mock_chain import CHAIN_ID, MockNode
from stepwise_client import Client, Key, Refused

SEED = bytes(range(32))
MEMBER, ADDED = Key(SEED).member, Key(bytes(32)).member


class BusyNode(MockNode):
    """After the first change is sent, it shows the old keys, and so many changes. It takes any later one."""

    def __init__(self, changes, status):
        super().__init__({})
        self.changes, self.whole_status = changes, status
        self.keys, self.sequence, self.signed = [MEMBER], 0, set()

    def answer(self, path, parameters, body):
        if path == "/v1/keys":
            self.signed.add(json.loads(body)["sequence"])
            self.sequence = self.changes + len(self.signed) - 1
            self.keys = [MEMBER, ADDED] if len(self.signed) > 1 else [MEMBER]
            return 202, {"id": "00" * 32}, {}
        if path.startswith("/v1/members/"):
            shown = {"chain_id": CHAIN_ID, "height": self.height, "member": MEMBER, "branch": None}
            return 200, shown | {"keys": self.keys, "sequence": self.sequence}, {}
        return super().answer(path, parameters, body)


def by_command(node, folder):
    (path := folder / "0.key").write_text(SEED.hex())
    path.chmod(0o600)
    ended = attempt("keys", "add", ADDED, "--key", path, "--node", node.url)
    assert ended.returncode == 0 or "been undone" in ended.stderr, ended.stderr
    return ended.returncode == 0


def by_python(node, _):
    try:
        return ADDED in Client([node.url], CHAIN_ID, timeout=HANG_SECONDS).members.add_key(Key(SEED), ADDED)
    except Refused as refusal:
        assert "been undone" in refusal.detail
        return False


@pytest.mark.parametrize("adds", [by_command, by_python])
@pytest.mark.parametrize(("changes", "signed"), [(1, {0, 1}), (2, {0})])
def test_a_change_is_signed_again_only_if_it_cannot_have_run(shared_devnet, tmp_path, adds, changes, signed):
    node = BusyNode(changes, shared_devnet.run("status"))
    try:
        assert adds(node, tmp_path) == (changes == 1)
        assert node.signed == signed
    finally:
        node.close()
