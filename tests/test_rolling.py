"""A network that an earlier release founded takes this binary, and then its protocol by itself, under load and in mid-migration."""

import ipaddress
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
from harness import (
    HANG_SECONDS,
    PROGRAM,
    ROOT,
    Devnet,
    as_released,
    attempt,
    eventually,
    fetch,
    follower,
    frozen,
    released,
    running,
    stepwise,
    stop,
)


def store_format(home: Path) -> int:
    return (home / "state/manifest").read_bytes()[len("stepwise-state")]


@pytest.mark.parametrize(("release", "first", "first_format"), [("0.8.0", 5, 3), ("0.9.0", 6, 5)])
def test_a_released_network_is_rolled_and_takes_the_new_protocol(tmp_path, release, first, first_format):
    program = released(release)

    def old(*arguments):
        return json.loads(subprocess.check_output([program, "--json", *arguments], cwd=tmp_path))

    old("genesis", "generate", "--accounts=5000", "--seed=3", "--out=genesis")
    old("keys", "new", "--count=4", "--out=operators")
    # Its `devnet up` could take another test's ports. These addresses hold this process's id, so no other test has them.
    hosts = [str(ipaddress.ip_address(127 << 24 | os.getpid() << 2 | index)) for index in range(4)]
    (tmp_path / "hosts.txt").write_text("\n".join(hosts))
    terms = [
        "--block-time=500ms",
        "--notice-blocks=5",
        "--api=127.0.0.1:6100",
        "--api-open",
        "--peer-port=6200",
    ]
    founders = ["--hosts=hosts.txt", "--genesis=genesis", "--operators=operators/public.txt"]
    urls = old("deploy", "init", *founders, *terms, "--out=net")["urls"]
    nodes = [{"api": url, "home": f"net/{hosts[index]}/node{index}"} for index, url in enumerate(urls)]
    options = {"cwd": tmp_path, "env": os.environ | {"STEPWISE_NODE": nodes[0]["api"]}}

    def status_when(what, wanted, node=0):
        def look():
            status = json.loads(fetch(f"{nodes[node]['api']}/v1/status") or "null")
            return status and wanted(status) and status

        return eventually(what, look)

    def await_payments(height, node=0):
        def look():
            page = json.loads(fetch(f"{nodes[node]['api']}/v1/feed?from={height}") or "{}")
            return any(call["status"] == "succeeded" for call in page.get("calls", []))

        eventually(f"a payment from block {height} on", look)

    with ExitStack() as stack:
        for host in hosts:
            stack.callback(stepwise, "deploy", "down", f"--dir=net/{host}", cwd=tmp_path)
            old("deploy", "up", f"--dir=net/{host}", "--genesis=genesis")
        eventually("every node", lambda: all(fetch(f"{url}/readyz") for url in urls))
        command = [
            PROGRAM,
            "--json",
            "load",
            "--node",
            ",".join(urls),
            "--keys=genesis",
            "--snapshot=genesis",
        ]
        command += ["--rate=50", "--duration=1h"]
        load = stack.enter_context(subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE))
        stack.callback(load.kill)
        code = [f"--code={ROOT}/runtimes/released/0.7.0/marrow-v2.wasm", f"--node={urls[0]}"]
        old("upgrade", "propose", *code, "--height=+40", "--items-per-block=1", "--key=operators")
        old("upgrade", "upload", *code)
        begun = status_when("the migration", lambda status: status["migration"]["phase"] == "migrating")
        await_payments(begun["height"])
        change = ["upgrade", "protocol", "--height=+40", "--key=operators"]

        for index, node in enumerate(nodes):
            if index == 3:
                lacking = status_when("adverts", lambda it: len(it["lacking_newest_protocol"]) == 1)
                assert lacking["protocol_change"] is None
                last = json.loads(fetch(f"{node['api']}/v1/node"))["identity"]
                assert lacking["lacking_newest_protocol"] == [last]
                refused = attempt(*change, "--timeout=3s", **options)
                assert refused.returncode == 4, refused.stderr
                assert "have not said that they have protocol 7" in refused.stderr
            home = tmp_path / node["home"]
            stop(home)
            node_command = [PROGRAM, "node", "--home", home]
            stack.enter_context(running(node_command, tmp_path / f"new{index}.log"))
            eventually("it to be ready", lambda node=node: fetch(f"{node['api']}/readyz"))
            rolled = status_when("its status", bool, index)["height"]
            status_when("more blocks", lambda it, rolled=rolled: it["height"] > rolled + 4, index)
            await_payments(rolled + 1, index)

        def has_changed(status):
            change = status["protocol_change"]
            is_due = change and change["ending"] != "lapsed" and status["height"] >= change["height"]
            assert status["protocol"] == (7 if is_due else first)
            return is_due

        raised = status_when("the new protocol", has_changed)
        assert raised["migration"]["phase"] == "migrating"
        height = raised["protocol_change"]["height"]
        decision = stepwise("upgrade", "status", **options)["decisions"][0]
        assert (decision["approvals"], decision["height"] + 5) == ([], height)
        await_payments(height)

        # A store gets tiles only at a restart under the new protocol.
        home = tmp_path / nodes[3]["home"]
        assert store_format(home) == first_format
        stop(home)
        stack.enter_context(running([PROGRAM, "node", "--home", home], tmp_path / "new4.log"))
        await_payments(status_when("its status", bool, 3)["height"] + 1, 3)
        assert store_format(home) == 5
        stepwise("upgrade", "pace", "--unlimited", "--key=operators", **options)
        end = status_when("the finish", lambda status: status["migration"]["phase"] == "finished")

        load.send_signal(signal.SIGINT)
        report = json.loads(load.communicate(timeout=HANG_SECONDS)[0])
        assert report["writes"]["final"] > 0
        assert (report["writes"]["lost"], report["reads"]["wrong"], report["roots_agree"]) == (0, 0, True)
        assert [it for it in report["problems"] if it["check"] in ("enactment", "answers", "migration")] == []
        audit = stepwise("verify", "--snapshot=genesis", f"--chain-id={end['chain_id']}", **options)
        assert audit["offline_root_matches"]
    for index in range(5):
        assert "halted" not in (tmp_path / f"new{index}.log").read_text()


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--protocol=4"]}], indirect=True)
def test_a_change_of_protocol_can_leave_a_stopped_validator_behind(devnet):
    stop(devnet.homes[3])
    tally = devnet.run("upgrade", "protocol", "--height=+5000", "--leave-behind", "--key=net/operators")
    assert tally["decision"]["motion"]["action"]["protocol"]["leave_behind"]
    assert tally["decision"]["refusal"] is None


@pytest.mark.parametrize("devnet", [{"options": ["--protocol=5"]}], indirect=True)
def test_a_validator_goes_back_to_the_release_before(devnet, tmp_path):
    stop(devnet.homes[3])
    for command in [as_released(devnet.homes[3]), [PROGRAM, "node", "--home", devnet.homes[3]]]:
        with running(command, tmp_path / "node.log"):
            eventually(
                "its votes", lambda: json.loads(fetch(f"{devnet.apis[3]}/v1/node") or "{}").get("voting")
            )


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--protocol=5"]}], indirect=True)
def test_a_follower_of_the_release_before_stops_at_the_raise_and_goes_on_once_updated(devnet, tmp_path):
    api, home = f"http://{follower(devnet, 'follower')}", tmp_path / "follower"

    def held():
        return json.loads(fetch(f"{api}/v1/node") or "{}").get("applied_height") or 0

    with ExitStack() as validators:
        with running(as_released(home), tmp_path / "old.log"):
            eventually("the follower", lambda: fetch(f"{api}/readyz"))
            for index, validator in enumerate(devnet.homes):
                stop(validator)
                command = [PROGRAM, "node", "--home", validator, "--keep-protocol=false"]
                validators.enter_context(running(command, tmp_path / f"new{index}.log"))
                eventually("it to be ready", partial(fetch, f"{devnet.apis[index]}/readyz"))
            raised = devnet.status_when("the raise", lambda it: it["protocol"] == 7)
            devnet.status_when("more blocks", lambda it: it["height"] > raised["height"] + 20)
            eventually(
                "its refusal", lambda: not fetch(f"{api}/v1/query", b'{"account": {"account": "ann"}}')
            )
            assert 0 < held() < raised["protocol_change"]["height"]
        with running([PROGRAM, "node", "--home", home], tmp_path / "updated.log"):
            status = json.loads(eventually("its status", lambda: fetch(f"{api}/v1/status")))
            eventually("the raised chain", lambda: held() > raised["height"])
            block = json.loads(fetch(f"{devnet.apis[0]}/v1/blocks/{status['height']}"))
            assert block["state_root"] == status["state_root"]
    assert "halted" not in (tmp_path / "updated.log").read_text()


@pytest.fixture
def half_rolled(tmp_path: Path) -> Iterator[Devnet]:
    """Two validators run this release, one runs the release before, and one is down."""
    with Devnet(tmp_path, accounts=50, options=["--protocol=5"]) as net:
        stop(net.homes[2])
        with running(as_released(net.homes[2]), tmp_path / "node.log"):
            eventually("its votes", lambda: json.loads(fetch(f"{net.apis[2]}/v1/node") or "{}").get("voting"))
            eventually("a confirmed tip", lambda: fetch(f"{net.apis[0]}/v1/tip", b""))
            stop(net.homes[3])
            yield net


def test_a_validator_answers_right_after_a_pause_in_a_rolling_update(half_rolled: Devnet) -> None:
    def read_after_a_pause() -> str | None:
        with frozen(half_rolled.pids[0]):
            time.sleep(0.5)  # A shorter pause is not noticed.
        return fetch(f"{half_rolled.apis[0]}/v1/query", b'{"account": {"account": "ann"}}')

    # A busy machine can make a node refuse for other reasons.
    eventually("an answer", lambda: fetch(f"{half_rolled.apis[0]}/readyz") and read_after_a_pause())


def test_a_tip_is_confirmed_in_a_rolling_update_with_one_validator_down(
    half_rolled: Devnet,
) -> None:
    height = half_rolled.status_when("a status", bool)["height"]
    half_rolled.status_when("more blocks", lambda it: it["height"] > height + 4)
    if not fetch(f"{half_rolled.apis[0]}/v1/tip", b""):
        pytest.fail("the chain runs, and the validator confirms no tip")
