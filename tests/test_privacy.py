"""Other users of a machine cannot read the ledger from its files."""

import os
import subprocess

from harness import PROGRAM, RUNTIMES, Devnet, attempt


def test_nothing_is_open_to_other_users_whatever_the_umask(tmp_path, request):
    before = os.umask(0)
    request.addfinalizer(lambda: os.umask(before))
    with Devnet(tmp_path, accounts=50) as network:
        network.run("snapshot", "save", "--chain-id", network.run("status")["chain_id"], "--out=snapshot")
        network.run("migrate", "--snapshot=snapshot", "--code", RUNTIMES / "marrow-v2.wasm", "--out=migrated")
        network.down()
        # As an earlier release left it.
        network.homes[0].chmod(0o705)
        network.up()
    subprocess.run(["sh", "-c", '"$0" export --snapshot=snapshot >rows', PROGRAM], cwd=tmp_path, check=True)
    assert [path for path in tmp_path.rglob("*") if path.stat().st_mode & 0o077] == []


def test_no_help_shows_a_token_from_the_environment():
    urls = dict.fromkeys(["STEPWISE_UPSTREAM", "STEPWISE_NODE"], "http://:hush-hush@127.0.0.1:1")
    for command in [["node"], ["node", "follow"], ["node", "ready"], ["status"]]:
        shown = attempt(*command, "--help", env=os.environ | urls).stdout
        assert "Usage" in shown and "hush-hush" not in shown, command
