"""Commands that start and stop nodes touch only the right homes and processes."""

import fcntl
import ipaddress
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import PROGRAM, attempt, eventually, fetch, stepwise

HOMES = ["node0", "node1", "node2", "node3"]


@pytest.fixture
def host(tmp_path):
    """The folder of one machine with four homes, none of which runs."""
    stepwise(
        "genesis",
        "generate",
        "--profile=standin",
        "--accounts=3000",
        "--seed=1",
        "--out=genesis",
        cwd=tmp_path,
    )
    stepwise("keys", "new", "--count=4", "--out=operators", cwd=tmp_path)
    (tmp_path / "hosts.txt").write_text("127.0.0.1 4\n")
    terms = ["--hosts=hosts.txt", "--genesis=genesis", "--operators=operators/public.txt"]
    stepwise("deploy", "init", *terms, "--out=hosts", cwd=tmp_path)
    yield tmp_path / "hosts/127.0.0.1"
    attempt("deploy", "down", "--dir", tmp_path / "hosts/127.0.0.1")


def test_a_process_that_only_has_the_nodes_number_is_not_signalled(host):
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as bystander,
        open(host / "node0/node.pid", "w") as lock,
    ):
        fcntl.flock(lock, fcntl.LOCK_EX)
        print(bystander.pid, file=lock, flush=True)
        ended = attempt("deploy", "down", "--dir", host)
        assert (ended.returncode, bystander.poll()) == (1, None)
        assert "container" in ended.stderr


def test_no_home_is_seeded_from_a_damaged_genesis_folder(host, tmp_path):
    segment = max((tmp_path / "genesis/state").iterdir(), key=lambda file: file.stat().st_size)
    data = bytearray(segment.read_bytes())
    data[len(data) // 2] ^= 1
    segment.write_bytes(data)
    for command in (["node", "seed", "--home", host / "node0"], ["deploy", "up", "--dir", host]):
        ended = attempt(*command, "--genesis", tmp_path / "genesis")
        assert (ended.returncode, "damaged" in ended.stderr) == (1, True), ended.stderr


def running_homes(folder):
    def is_held(lock):
        with open(lock) as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    return sorted(lock.parent.name for lock in folder.glob("*/node.pid") if is_held(lock))


def test_copies_beside_the_homes_are_never_started(host, tmp_path):
    up = ["deploy", "up", "--dir", host, "--genesis", tmp_path / "genesis"]
    stepwise(*up, "--no-start")
    shutil.copytree(host / "node0", host / "node0.bak")
    (host / "node1.tar.gz").touch()
    assert [Path(node["home"]).name for node in stepwise(*up, "--no-start")["nodes"]] == HOMES
    assert stepwise("deploy", "down", "--dir", host) == {"stopped": 0}

    (host / "node0.bak").rename(host / "node00")
    ended = attempt(*up)
    assert (ended.returncode, "one validator's key" in ended.stderr) == (1, True), ended.stderr
    assert running_homes(host) == []


def test_deployed_homes_ask_for_the_tokens_that_only_their_owner_can_read(host, tmp_path):
    address = ipaddress.ip_address(127 << 24 | os.getpid() << 2)
    (tmp_path / "hosts.txt").write_text(f"{address} 4\n")
    terms = [
        "--hosts=hosts.txt",
        "--genesis=genesis",
        "--operators=operators/public.txt",
        "--block-time=500ms",
    ]
    ports = ["--api=127.0.0.1:6300", "--peer-port=6400"]
    urls = stepwise("deploy", "init", *terms, *ports, "--out=own", cwd=tmp_path)["urls"]
    listed = tmp_path / "own/urls.txt"
    assert listed.stat().st_mode & 0o077 == 0
    try:
        stepwise("deploy", "up", f"--dir=own/{address}", "--genesis=genesis", cwd=tmp_path)
        for bare, url in zip(urls, listed.read_text().split(), strict=True):
            eventually("its status", lambda url=url: attempt("status", "--node", url).returncode == 0)
            assert fetch(f"{bare}/livez") and not fetch(f"{bare}/v1/genesis")
        stepwise("deploy", "found", "--dir=own", cwd=tmp_path)
    finally:
        stepwise("deploy", "down", f"--dir=own/{address}", cwd=tmp_path)


def test_up_leaves_a_closed_node_closed_and_starts_another_beside_it(devnet):
    devnet.down()
    config = devnet.homes[0] / "config.toml"
    config.write_text(closed := config.read_text().replace("api_open = true\n", ""))
    nodes = devnet.up()["nodes"]
    assert config.read_text() == closed and not fetch(f"{devnet.apis[0]}/v1/genesis")

    os.kill(nodes[1]["pid"], signal.SIGKILL)
    eventually("its end", lambda: not fetch(f"{devnet.apis[1]}/livez"))
    # The running node has not read this.
    config.write_text("api_open = true\n" + closed)
    devnet.up()
    assert fetch(f"{devnet.apis[1]}/v1/genesis") and not fetch(f"{devnet.apis[0]}/v1/genesis")


def test_down_and_up_finish_a_replacement_that_was_interrupted(devnet):
    net = devnet.folder / "net"
    command = [PROGRAM, "devnet", "replace", "--node=0", "--dir", net]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as replacing:
        next(line for line in replacing.stderr if "authorized" in line)
        replacing.send_signal(signal.SIGINT)
    devnet.down()
    assert running_homes(net) == []
    nodes = devnet.up()["nodes"]
    seated = devnet.run("upgrade", "status", "--node", nodes[0]["api"])["validators"]
    assert sorted(seated) == sorted(node["identity"] for node in nodes)
    assert running_homes(net) == sorted(node["home"].rsplit("/", 1)[1] for node in nodes)
