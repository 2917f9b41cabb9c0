"""What scripts, shells and systemd rely on."""

import json
import os
import socket
import subprocess
import tomllib

import pytest
from harness import (
    HANG_SECONDS,
    PROGRAM,
    ROOT,
    RUNTIMES,
    attempt,
    eventually,
    fetch,
    follower,
    own_ports,
    plant_disagreement,
    running,
    stop,
)


def test_the_version_is_the_release():
    version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
    assert attempt("--version").stdout == f"stepwise {version}\n"


def test_bash_completes_a_subcommand():
    script = f"""source <('{PROGRAM}' completions bash)
        COMP_WORDS=(stepwise upgrade prop) COMP_CWORD=2; _stepwise stepwise prop upgrade; echo "${{COMPREPLY[*]}}" """
    assert subprocess.check_output(["bash", "-c", script], text=True) == "propose\n"


def test_a_flag_beats_the_environment_which_beats_the_file(shared_devnet, tmp_path):
    home = tmp_path / "home"
    in_file = follower(shared_devnet, home)
    written = (home / "config.toml").read_text()
    variable, flag = (f"127.0.0.1:{port}" for port in own_ports(2))
    cases = [
        ({}, [], in_file),
        ({"STEPWISE_API": variable}, [], variable),
        ({"STEPWISE_API": variable}, ["--api", flag], flag),
    ]
    for variables, flags, expected in cases:
        environment = os.environ | {"STEPWISE_HOME": str(home)} | variables
        with running([PROGRAM, "node", *flags], tmp_path / "log", env=environment) as node:
            eventually("the API", lambda: fetch(f"http://{expected}/livez"))  # noqa: B023
        assert node.returncode == 0
    assert (home / "config.toml").read_text() == written


@pytest.mark.parametrize("line", ["thraeds = 2", "requests_per_second = 0", 'log_json = "yes"'])
def test_a_bad_setting_is_refused_by_name(shared_devnet, tmp_path, line):
    follower(shared_devnet, tmp_path)
    config = tmp_path / "config.toml"
    config.write_text(f"{line}\n{config.read_text()}")
    ended = attempt("node", "--home", tmp_path)
    assert ended.returncode == 1 and "config.toml" in ended.stderr and line in ended.stderr


def test_a_setting_under_the_peers_and_an_unknown_log_level_are_explained(shared_devnet, tmp_path):
    follower(shared_devnet, tmp_path)
    ended = attempt("node", "--home", tmp_path, env=os.environ | {"STEPWISE_LOG": "verbose"})
    assert ended.returncode == 1 and "STEPWISE_LOG" in ended.stderr
    config = tmp_path / "config.toml"
    config.write_text(f"{config.read_text()}log_json = true\n")
    assert "Put other settings above it" in attempt("node", "--home", tmp_path).stderr


def test_a_module_that_cannot_follow_the_chain_is_not_proposed(shared_devnet):
    code = RUNTIMES / "marrow-v3.wasm"
    for command in [
        ["devnet", "upgrade", "--dir=net"],
        ["upgrade", "propose", "--height=+100", "--key=net/operators", "--node", shared_devnet.apis[0]],
    ]:
        ended = attempt(*command, "--code", code, cwd=shared_devnet.folder)
        assert ended.returncode == 1 and "it converts from layout 2" in ended.stderr
    assert shared_devnet.run("upgrade", "status")["pending"] is None


def test_the_log_is_json_on_request_and_the_rate_is_limited_by_kind(shared_devnet, tmp_path):
    api, log = follower(shared_devnet, tmp_path / "home"), tmp_path / "log"
    with running(
        [PROGRAM, "node", "--home", tmp_path / "home", "--log-json", "--requests-per-second=1"], log
    ):
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
        eventually("a refusal", lambda: fetch(f"http://{api}/v1/node") is None)
        assert fetch(f"http://{api}/readyz")
        eventually("the next second", lambda: fetch(f"http://{api}/v1/node"))
        eventually("a block", lambda: "total_ms" in log.read_text())
        events = [json.loads(line) for line in log.read_text().split("\n")[:-1]]
    assert all({"timestamp", "level", "target", "message"} <= event.keys() for event in events)
    assert events[0]["message"] == "started" and events[0]["api"] == api
    assert any(
        isinstance(event.get("height"), int) and isinstance(event.get("total_ms"), int) for event in events
    )


def test_each_exit_code_has_its_meaning(shared_devnet):
    def code(*arguments, node=shared_devnet.apis[0]):
        return attempt(*arguments, "--node", node, cwd=shared_devnet.folder).returncode

    assert code("status") == 0
    assert code("query", '{"nonsense": {}}') == 1
    assert code("status", "--nonsense") == 2
    assert code("upgrade", "ready") == 3
    assert code("status", node=f"127.0.0.1:{own_ports(1)[0]}") == 4


def test_a_halted_node_tells_systemd_and_does_not_exit(shared_devnet, tmp_path):
    home = tmp_path / "home"
    api = follower(shared_devnet, home)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(tmp_path / "notify"))
        systemd.settimeout(HANG_SECONDS)
        environment = os.environ | {"NOTIFY_SOCKET": systemd.getsockname()}

        def await_status(text):
            eventually(text, lambda: systemd.recv(4096).decode().startswith(f"READY=1\nSTATUS={text}"))

        with running([PROGRAM, "node", "--home", home], tmp_path / "log", env=environment):
            await_status("serving")
        plant_disagreement(home, "planted")
        with running([PROGRAM, "node", "--home", home], tmp_path / "log", env=environment) as node:
            await_status("the node has halted")
            assert attempt("status", "--node", api).returncode == 5
            assert attempt("node", "ready", "--home", home).returncode == 5
            assert fetch(f"http://{api}/livez") and not fetch(f"http://{api}/readyz")
            assert node.poll() is None


def test_an_operator_learns_why_their_node_is_not_ready(devnet):
    home, code = devnet.homes[1], RUNTIMES / "marrow-v2.wasm"

    def failing(*options):
        ended = attempt("--json", "node", "ready", "--home", home, *options)
        report = json.loads(ended.stdout)
        failed = {check["name"]: check["detail"] for check in report["checks"] if not check["holds"]}
        assert (ended.returncode, report["ready"]) == ((3, False) if failed else (0, True))
        # A busy machine may miss the budget.
        return {name: detail for name, detail in failed.items() if name != "budget"}

    eventually("a vote", lambda: not failing())
    assert failing("--height=5").keys() == {"upgrade"}
    devnet.run("upgrade", "propose", "--code", code, "--height=100000", "--key=net/operators")
    assert "nobody has uploaded" in eventually("the motion", failing)["code"]
    notice = f"--code-hash={devnet.run('upgrade', 'upload', '--code', code)['terms']['code_hash']}"
    eventually("its report", lambda: not failing(notice, "--height=100000"))
    assert "not as in your notice" in failing(notice, "--height=100001")["upgrade"]
    assert failing(f"--code-hash={'0' * 64}").keys() == {"upgrade"}
    assert "another node" in failing("--api", devnet.apis[0].removeprefix("http://"))["node"]
    (home / "validator.key").chmod(0o644)
    stop(home)
    assert failing().keys() == {"keys", "node"}


def test_a_command_that_runs_a_module_does_not_depend_on_the_shells_stack(shared_devnet):
    query = json.dumps({"account": {"account": "DE50100000000000000001"}})
    command = [PROGRAM, "proof", "get", query, "--chain-id", shared_devnet.run("status")["chain_id"]]
    limited = ["bash", "-c", 'ulimit -s 64; exec "$@"', "-", *command, "--node", shared_devnet.apis[0]]
    subprocess.run(limited, check=True)
