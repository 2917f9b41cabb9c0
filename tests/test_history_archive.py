"""A follower copies its blocks to a folder or to a real S3 server, and the tools read them from there."""

import json
import os
import re
import signal
import subprocess
from contextlib import nullcontext

import pytest
import urllib3
from harness import (
    HANG_SECONDS,
    PROGRAM,
    ROOT,
    attempt,
    eventually,
    fetch,
    follower,
    frozen,
    own_ports,
    running,
    stepwise,
)

# No test may use the credentials of whoever runs it.
BARE = {name: value for name, value in os.environ.items() if not re.match("AWS_|.*_PROXY", name.upper())}
KEYS = {"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "not-a-secret"}


class Folder:
    def __init__(self, path):
        path.mkdir()
        self.location, self.env, self.outage = path, BARE, nullcontext

    def names(self):
        return os.listdir(self.location)

    def read(self, name):
        return (self.location / name).read_bytes()

    def write(self, name, content):
        (self.location / name).write_bytes(content)

    def remove(self, name):
        (self.location / name).unlink()


class Bucket:
    """Its files are changed behind the back of S3, through the server's own interface."""

    def __init__(self, server, s3_port, filer_port):
        self.location, self.files = (
            "s3://ledger/blocks",
            f"http://127.0.0.1:{filer_port}/buckets/ledger/blocks",
        )
        self.env = BARE | KEYS | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{s3_port}", "AWS_ALLOW_HTTP": "true"}
        self.outage = lambda: frozen(server.pid)

    def names(self):
        listing = urllib3.request("GET", f"{self.files}/?limit=9999", headers={"Accept": "application/json"})
        return [os.path.basename(entry["FullPath"]) for entry in listing.json()["Entries"]]

    def read(self, name):
        return urllib3.request("GET", f"{self.files}/{name}").data

    def put(self, name, content):
        return urllib3.request("PUT", f"{self.files}/{name}", body=content, timeout=HANG_SECONDS)

    def write(self, name, content):
        eventually("a write", lambda: self.put(name, content).status == 201 and self.read(name) == content)

    def remove(self, name):
        urllib3.request("DELETE", f"{self.files}/{name}")


@pytest.fixture(params=["folder", "bucket"])
def archive(request, tmp_path):
    if request.param == "folder":
        yield Folder(tmp_path / "blocks")
        return
    weed = subprocess.check_output([ROOT / "scripts/object-server"], text=True).strip()
    keys = dict(zip(["accessKey", "secretKey"], KEYS.values()))
    users = {"identities": [{"name": "tester", "credentials": [keys], "actions": ["Read", "Write", "List"]}]}
    (tmp_path / "weed").mkdir()
    (tmp_path / "weed/users.json").write_text(json.dumps(users))
    names = [f"{part}.port{kind}" for part in ["master", "volume", "filer", "s3"] for kind in ["", ".grpc"]]
    ports = dict(zip(names, own_ports(len(names))))
    command = [
        weed,
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-ip.bind=127.0.0.1",
        "-s3",
        "-s3.config=users.json",
    ]
    command += ["-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.preStopSeconds=0"]
    command += [
        "-master.telemetry=false",
        "-s3.port.iceberg=0",
        "-filer.localSocket=f.sock",
        "-s3.localSocket=s.sock",
    ]
    command += [f"-{name}={port}" for name, port in ports.items()]
    with running(command, tmp_path / "weed.log", signal.SIGKILL, cwd=tmp_path / "weed", env=BARE) as server:
        bucket = Bucket(server, ports["s3.port"], ports["filer.port"])
        eventually("S3", lambda: fetch(f"{bucket.env['AWS_ENDPOINT_URL']}/status") is not None)
        eventually("its first volume", lambda: bucket.put("README", b"Other files do no harm.").status == 201)
        yield bucket


@pytest.mark.parametrize("devnet", [{"block_time": "100ms", "accounts": 200}], indirect=True)
def test_pruned_blocks_are_read_checked_audited_and_restored_from_the_archive(archive, devnet, tmp_path):
    def tool(*arguments, **env):
        return attempt("--json", *arguments, cwd=tmp_path, env=archive.env | env)

    def passes(*arguments):
        return stepwise(*arguments, cwd=tmp_path, env=archive.env)

    def all_fail_with(words):
        for command in [check, verify, restore]:
            refused = tool(*command)
            assert (refused.returncode, words in refused.stderr) == (3, True), refused.stderr

    def archived():
        return sorted(name for name in archive.names() if name.endswith(".blocks"))

    def feed(api):
        answer = urllib3.request("GET", f"{api}/v1/feed?from=1", retries=False, timeout=60)
        return answer.status, answer.json()

    chain = devnet.run("status")["chain_id"]
    api, second = (f"http://{follower(devnet, tmp_path / home)}" for home in ["follower", "second"])
    passes("snapshot", "restore", "genesis", "--home=follower")
    check = ["archive", "check", archive.location, "--chain-id", chain]
    verify = ["verify", "--snapshot=genesis", "--chain-id", chain, "--archive", archive.location]
    restore = ["snapshot", "restore", "genesis", "--home=second", "--archive", archive.location]
    node = [PROGRAM, "node", "--home=follower", "--history-gib=0", "--history-archive", archive.location]
    with running(node, tmp_path / "log", cwd=tmp_path, env=archive.env):
        # Its verdict is not wanted, since it also judges the time that blocks take.
        tool("load", "--dir=net", "--rate=20", "--duration=2s")
        with archive.outage():
            devnet.lock_in()
            end = max(120, devnet.await_phase("finished")["height"])
            eventually("blocks", lambda: fetch(f"{api}/v1/blocks/{end}"))
        eventually("files", lambda: len(archived()) > 1 and int(archived()[-1][21:41]) >= end)
        eventually("pruning", lambda: not (tmp_path / f"follower/history/bodies-{end:020}.log").exists())
        calls = feed(api)[1]["calls"]
        assert calls == feed(devnet.apis[0])[1]["calls"]
        results = [fetch(f"{it}/v1/blocks/{calls[0]['height']}/results") for it in [api, devnet.apis[0]]]
        assert results[0] == results[1] and json.loads(results[0])["postings"]

        # The node keeps the last block that it read from the archive, which must not be the one to be damaged.
        assert fetch(f"{api}/v1/blocks/50/results")
        name = archived()[0]
        original = archive.read(name)
        middle = 44 + int.from_bytes(original[8:12], "little") + 9
        archive.write(name, original[:middle] + bytes([original[middle] ^ 1]) + original[middle + 1 :])
        assert name in tool(*check).stderr
        status, problem = feed(api)
        assert status == 503 and name in problem["detail"] and fetch(f"{api}/readyz")
    all_fail_with(name)
    archive.remove(name)
    all_fail_with("lacks blocks 1 to")

    archive.write(name, original)
    name = archived()[-1]
    original = archive.read(name)
    archive.write(name, original[:-1])
    all_fail_with(name)

    # A restore that stops short leaves what an interrupted one does.
    archive.remove(name)
    assert passes(*restore)["archive"]["last_height"] < int(name[21:41])
    archive.write(name, original)
    last = passes(*check)["last_height"]
    assert len(passes(*verify)["migrations"]) == 1
    assert passes(*restore)["archive"]["last_height"] == last
    assert list((tmp_path / "second/history").glob("bodies-*"))
    with running([PROGRAM, "node", "--home", tmp_path / "second"], tmp_path / "second.log"):
        eventually("the restored node", lambda: fetch(f"{second}/readyz"))
        assert feed(second)[1]["calls"] == calls
    if isinstance(archive, Bucket):
        assert "403" in tool(*check, AWS_SECRET_ACCESS_KEY="wrong").stderr


@pytest.mark.parametrize("devnet", [{"block_time": "100ms", "accounts": 200}], indirect=True)
def test_a_restore_first_fills_the_archive_that_only_a_flag_named(devnet, tmp_path):
    chain, api = devnet.run("status")["chain_id"], f"http://{follower(devnet, tmp_path / 'follower')}"
    devnet.run("snapshot", "restore", "genesis", "--home=follower")
    blocks, height = tmp_path / "blocks", 0
    blocks.mkdir()
    for snapshot, options in [("sound", []), ("damaged", ["--discard-newer"])]:
        node = [PROGRAM, "node", "--home=follower", "--history-archive=blocks"]
        with running(node, tmp_path / "log", cwd=tmp_path):
            eventually("blocks", lambda height=height: fetch(f"{api}/v1/blocks/{height + 20}"))
        check = ["archive", "check", blocks, "--chain-id", chain, "--from", height + 1, "--until", height + 5]
        height = devnet.run("snapshot", "save", "--out", snapshot)["height"]
        for file in (tmp_path / "follower/state").iterdir() if options else []:
            file.write_bytes(b"damaged")
        restore = ["snapshot", "restore", snapshot, "--home=follower", *options]
        away = blocks.rename(tmp_path / "away")
        assert "nothing was restored" in attempt(*restore, cwd=tmp_path).stderr
        away.rename(blocks)
        devnet.run(*restore)
        devnet.run(*check)


@pytest.mark.parametrize("devnet", [{"block_time": "100ms", "accounts": 20000}], indirect=True)
@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_restore_from_an_archive_keeps_no_damage_and_runs_the_nodes_own_blocks(
    devnet, tmp_path, is_damaged
):
    chain, api = devnet.run("status")["chain_id"], f"http://{follower(devnet, tmp_path / 'follower')}"
    restore = ["snapshot", "restore", "genesis", "--home=follower"]
    (tmp_path / "blocks").mkdir()

    def follow(height):
        node = [PROGRAM, "node", "--home=follower", "--history-archive=blocks"]
        with running(node, tmp_path / "log", cwd=tmp_path):
            eventually("blocks", lambda: fetch(f"{api}/v1/blocks/{height}"))

    def archived():
        return devnet.run("archive", "check", "blocks", "--chain-id", chain)["last_height"]

    devnet.run(*restore)
    follow(5)
    devnet.run(*restore, "--discard-newer")
    restore.append("--archive=blocks")
    if is_damaged:
        devnet.run(*restore)
        account = b"100000000000012345"
        files = [it for it in (tmp_path / "follower/state").iterdir() if account in it.read_bytes()]
        assert files
        for file in files:
            file.write_bytes(file.read_bytes().replace(account, bytes(len(account))))
        assert "--discard-newer replaces it" in attempt(*restore, cwd=tmp_path).stderr
    else:
        follow(archived() + 5)
    assert devnet.run(*restore, "--discard-newer")["archive"]["last_height"] == archived()


@pytest.mark.parametrize("devnet", [{"block_time": "200ms", "accounts": 200}], indirect=True)
def test_a_follower_that_is_stopped_archives_its_last_blocks(devnet, tmp_path):
    chain, api = devnet.run("status")["chain_id"], f"http://{follower(devnet, tmp_path / 'follower')}"
    devnet.run("snapshot", "restore", "genesis", "--home=follower")
    (tmp_path / "blocks").mkdir()
    height = devnet.run("status")["height"] + 5
    with running(
        [PROGRAM, "node", "--home=follower", "--history-archive=blocks"], tmp_path / "log", cwd=tmp_path
    ):
        eventually("blocks", lambda: fetch(f"{api}/v1/blocks/{height + 5}"))
    devnet.run("archive", "check", "blocks", "--chain-id", chain, "--from=1", "--until", height)


def test_missing_credentials_are_an_error_and_nothing_is_asked_for_them():
    nowhere = f"http://127.0.0.1:{own_ports(1)[0]}"
    env = BARE | {"AWS_ENDPOINT_URL": nowhere, "AWS_METADATA_ENDPOINT": nowhere, "AWS_ALLOW_HTTP": "true"}
    refused = attempt("archive", "check", "s3://ledger", "--chain-id", "00" * 32, env=env)
    assert (refused.returncode, "Set AWS_ACCESS_KEY_ID" in refused.stderr) == (1, True)


def test_an_archive_without_blocks_fails_no_restore(devnet, tmp_path):
    follower(devnet, tmp_path / "follower")
    (blocks := tmp_path / "blocks").mkdir()
    with running(
        [PROGRAM, "node", "--home=follower", "--history-archive=blocks"], tmp_path / "log", cwd=tmp_path
    ):
        eventually("its mark", lambda: any(blocks.iterdir()))
    for file in blocks.glob("*.blocks"):
        file.unlink()
    follower(devnet, tmp_path / "second")
    restore = ["snapshot", "restore", "genesis", "--home=second", "--archive=blocks"]
    assert "holds no blocks" not in attempt(*restore, cwd=tmp_path).stderr
    for file in blocks.iterdir():
        file.unlink()
    assert "holds no blocks" in attempt(*restore, cwd=tmp_path).stderr


@pytest.mark.parametrize("devnet", [{"block_time": "200ms", "accounts": 200}], indirect=True)
def test_a_follower_that_is_damaged_and_off_over_an_upgrade_still_has_all_for_its_audit(devnet, tmp_path):
    chain, api = devnet.run("status")["chain_id"], f"http://{follower(devnet, tmp_path / 'follower')}"
    node, archive = [PROGRAM, "node", "--home=follower", "--archive"], tmp_path / "follower/archive"
    with running(node, tmp_path / "first.log", cwd=tmp_path):
        eventually("a base", lambda: any(archive.glob("[0-9]*/snapshot.json")))
    for file in (tmp_path / "follower/state").iterdir():
        file.write_bytes(b"damaged")
    devnet.lock_in()
    status = devnet.await_phase("finished")
    with running(node, tmp_path / "second.log", cwd=tmp_path):
        eventually("blocks", lambda: fetch(f"{api}/v1/blocks/{status['height'] + 1}"))
        eventually("the snapshot", lambda: len(list(archive.glob("[0-9]*/snapshot.json"))) > 1)
    snapshot = max((it.parent for it in archive.glob("*/snapshot.json")), key=lambda it: int(it.name))
    audit = devnet.run("verify", "--snapshot", snapshot, "--archive", archive, "--chain-id", chain)
    assert audit["enactment_height"] == devnet.run("snapshot", "status", snapshot)["height"] + 1
