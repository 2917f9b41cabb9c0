"""Reboots, power cuts and moves, with validators that each have a machine's memory of their own."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness import (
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
    stop,
)
from test_ceremony import Ceremony


class Machines(ExitStack):
    """Runs each home with the memory of its own machine."""

    def __init__(self, folder):
        super().__init__()
        self.folder, self.memories = folder, {}
        self.tmpfs = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))

    def reboot(self, home):
        self.memories[home] = tempfile.mkdtemp(dir=self.tmpfs)

    def on(self, home):
        return {
            "env": os.environ
            | {
                "STEPWISE_MEMORY_DIR": self.memories.get(home, ""),
                "STEPWISE_THREADS": "1",
                "STEPWISE_API_OPEN": "true",
            }
        }

    def start(self, *homes, **variables):
        for home in homes:
            command = [PROGRAM, "node", "--home", home]
            env = self.on(home)["env"] | variables
            self.enter_context(running(command, home / "node.log", signal.SIGKILL, env=env))

    def cut_power(self, *homes):
        for home in homes:
            stop(home)
            self.reboot(home)

    def node(self, command, home, *options):
        return attempt("--json", "node", command, "--home", home, *options, **self.on(home))

    def check(self, home, name):
        return next(it for it in json.loads(self.node("ready", home).stdout)["checks"] if it["name"] == name)


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path) as started:
        yield started


def node(api):
    return json.loads(fetch(f"{api}/v1/node") or "{}")


def name_witness(home, witness, url):
    key, config = stepwise("node", "witness", "--home", witness)["witness_key"], home / "config.toml"
    config.write_text(f'witness = "{url}"\nwitness_key = "{key}"\n{config.read_text()}')


def goes_on(apis, past=0):
    """Waits until each votes and has new blocks, and gives a final height."""
    height = max(past, eventually("an answer", lambda: node(apis[0]))["applied_height"]) + 3
    for api in apis:
        eventually(
            f"votes of {api}",
            lambda api=api: (it := node(api)).get("voting") and it["applied_height"] >= height,
        )
    return height


def waits(api, reason):
    def gives_reason():
        status = node(api)
        assert not status.get("voting")
        return reason in (status.get("reason") or "")

    eventually(reason, gives_reason)


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--witnesses"]}], indirect=True)
def test_with_remote_witnesses_a_power_cut_needs_no_person_though_one_stays_off(devnet, machines):
    goes_on(devnet.apis)
    assert "would come back" in machines.check(devnet.homes[0], "power-cut")["detail"]
    witnesses = [
        Path(it["home"]) for it in json.loads((devnet.folder / "net/devnet.json").read_text())["witnesses"]
    ]
    machines.cut_power(*witnesses)
    machines.start(*witnesses)
    for home, api in zip(devnet.homes, devnet.apis):
        eventually("its end", lambda home=home: "has lost its mark" in (home / "node.log").read_text())
        waits(api, "stepwise node vouch")
    assert all(machines.node("vouch", home).returncode == 0 for home in devnet.homes[:3])
    height = goes_on(devnet.apis)
    machines.cut_power(*devnet.homes)
    machines.start(*devnet.homes[:3])
    goes_on(devnet.apis[:3], height)


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--witnesses"]}], indirect=True)
def test_a_devnets_newcomer_gets_the_witness_of_the_validator_that_it_replaces(devnet):
    devnet.run("devnet", "replace", "--dir=net", "--node=1")
    newcomer = json.loads((devnet.folder / "net/devnet.json").read_text())["nodes"][1]
    assert node(newcomer["api"].rstrip("/"))["voting"]
    assert "node" in json.loads((Path(newcomer["home"]) / "witness.json").read_text())["holder"]


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--witnesses"]}], indirect=True)
def test_a_slow_witness_is_named(devnet, machines):
    witnesses = json.loads((devnet.folder / "net/devnet.json").read_text())["witnesses"]
    ended = threading.Event()

    def stutter():
        while not ended.wait(0.01):
            with frozen(witnesses[0]["pid"]), frozen(witnesses[1]["pid"]):
                ended.wait(1.6)

    def is_named():
        return any(it["kind"] == "witness-slow" for it in node(devnet.apis[0])["notices"])

    goes_on(devnet.apis)
    with ThreadPoolExecutor() as pool:
        pool.submit(stutter)
        try:
            eventually("the notice", is_named)
            eventually("the check", lambda: not machines.check(devnet.homes[0], "witness-time")["holds"])
        finally:
            ended.set()
    eventually("the notice to end", lambda: not is_named())


def an_hour_ahead(folder):
    """The variables that give a node such a wall clock."""
    source, library = ROOT / "tests/faulty_machine.c", folder / "faulty.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-DCLOCK_AHEAD_SECONDS=3600", source, "-o", library], check=True
    )
    return {"LD_PRELOAD": str(library)}


def minutes_ahead(api):
    return round((node(api)["applied_time_ms"] / 1000 - time.time()) / 60)


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--witnesses"]}], indirect=True)
def test_remote_witnesses_keep_the_time_through_a_power_cut(devnet, machines):
    height = goes_on(devnet.apis)
    machines.cut_power(*devnet.homes)
    machines.start(*devnet.homes[:3], **an_hour_ahead(devnet.folder))
    goes_on(devnet.apis[:3], height)
    assert minutes_ahead(devnet.apis[0]) <= 0


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_vouching_after_a_long_outage_needs_its_length(devnet, machines):
    height = goes_on(devnet.apis)
    machines.cut_power(*devnet.homes)
    machines.start(*devnet.homes, **an_hour_ahead(devnet.folder))
    waits(devnet.apis[0], "stepwise node vouch")
    for options, reason in [([], "--outage"), (["--outage=1m"], "you do not confirm")]:
        refused = machines.node("vouch", devnet.homes[0], *options)
        assert refused.returncode == 1 and reason in refused.stderr and "stood for 1h" in refused.stderr
    assert all(machines.node("vouch", home, "--outage=1h 2m").returncode == 0 for home in devnet.homes[:3])
    goes_on(devnet.apis[:3], height)
    assert minutes_ahead(devnet.apis[0]) > 55


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--witnesses"]}], indirect=True)
def test_witnesses_that_reboot_one_at_a_time_need_no_person(devnet, machines):
    height = goes_on(devnet.apis)
    witnesses = json.loads((devnet.folder / "net/devnet.json").read_text())["witnesses"]
    for home, witness in zip(devnet.homes[:2], witnesses):
        machines.cut_power(Path(witness["home"]))
        machines.start(Path(witness["home"]))
        eventually("a new mark", lambda home=home: "made a new mark" in (home / "node.log").read_text())
        height = goes_on(devnet.apis, height)


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_without_them_it_waits_until_a_quorum_has_vouched_one_by_one(devnet, machines):
    height = goes_on(devnet.apis)
    assert "may need" in machines.check(devnet.homes[0], "power-cut")["detail"]
    machines.cut_power(*devnet.homes)
    refused = attempt("devnet", "up", "--dir", devnet.folder / "net", **machines.on(devnet.homes[0]))
    assert refused.returncode == 1 and "--vouch" in refused.stderr
    machines.start(*devnet.homes)
    for index, home in enumerate(devnet.homes[:3]):
        for api in devnet.apis[index:]:
            waits(api, "stepwise node vouch")
        assert "stepwise node vouch" in machines.check(home, "node")["detail"]
        waits(devnet.apis[index], "node3")
        assert "Check this node's network" not in json.dumps(node(devnet.apis[index])["notices"])
        assert not any(fetch(f"{api}/readyz") for api in devnet.apis)
        assert machines.node("vouch", home).returncode == 0
    goes_on(devnet.apis, height)


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_vouching_for_a_running_backup_fails_if_its_witness_or_a_follower_knows_better(devnet, machines):
    api = follower(devnet, devnet.folder / "follower")
    machines.start(devnet.folder / "follower")
    goes_on(devnet.apis)
    devnet.down()
    backups = [shutil.copytree(home, devnet.folder / home.name) for home in devnet.homes]
    devnet.up()
    height = goes_on(devnet.apis)
    eventually("the follower's blocks", lambda: node(f"http://{api}").get("applied_height", 0) >= height)
    devnet.down()

    machines.start(backups[3])
    eventually("its API", lambda: node(devnet.apis[3]))
    refused = machines.node("vouch", backups[3])
    assert refused.returncode == 1 and "lacks a vote" in refused.stderr, refused.stderr
    stop(backups[3])

    for home in backups:
        machines.reboot(home)
    machines.start(*backups)
    for home, api in zip(backups, devnet.apis):
        waits(api, "shown a final block")
        refused = machines.node("vouch", home)
        assert refused.returncode == 1 and "shown a final block" in refused.stderr, refused.stderr


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--witnesses"]}], indirect=True)
def test_the_disk_of_a_rebooted_witness_stops_vouching_for_a_backup(devnet, machines):
    home, api = devnet.homes[0], devnet.apis[0]
    witness = Path(json.loads((devnet.folder / "net/devnet.json").read_text())["witnesses"][0]["home"])
    goes_on(devnet.apis)
    stop(home)
    backup = shutil.copytree(home, devnet.folder / "backup")
    machines.start(home)
    goes_on(devnet.apis, goes_on(devnet.apis))
    # The first write may have begun before those votes.
    for _ in range(2):
        stored = (witness / "last-votes").read_bytes()
        eventually("a write", lambda stored=stored: (witness / "last-votes").read_bytes() != stored)
    machines.cut_power(*devnet.homes, witness)
    machines.start(witness, backup)
    eventually("its state", lambda: node(api).get("applied_height"))
    refused = machines.node("vouch", backup)
    assert refused.returncode == 1 and "lacks a vote" in refused.stderr, refused.stderr
    stop(backup)
    machines.start(home)
    eventually("its state", lambda: node(api).get("applied_height"))
    assert machines.node("vouch", home).returncode == 0


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_a_clients_checkpoint_stops_vouching_for_a_backup_even_after_a_restart(devnet, machines):
    home, api = devnet.homes[0], devnet.apis[0]
    goes_on(devnet.apis)
    stop(home)
    backup = shutil.copytree(home, devnet.folder / "backup")
    goes_on(devnet.apis[1:])
    query = ["query", '{"account":{"account":"nobody"}}', "--seen", devnet.folder / "seen", "--node"]
    attempt(*query, devnet.apis[1])
    assert (devnet.folder / "seen").exists()
    devnet.down()
    machines.reboot(backup)
    machines.start(backup)
    eventually("its state", lambda: node(api).get("applied_height"))
    with running([PROGRAM, *query, api], devnet.folder / "query.log", signal.SIGKILL):
        waits(api, "shown a final block")
    eventually("the seal on its disk", (backup / "shown-seal").exists)
    sealed = bytes.fromhex((devnet.folder / "seen").read_text().split("-")[-1])
    assert (backup / "shown-seal").read_bytes() == bytes(4) + sealed
    stop(backup)
    machines.start(backup)
    refused = machines.node("vouch", backup)
    assert refused.returncode == 1 and "shown a final block" in refused.stderr, refused.stderr


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_a_follower_without_upstream_is_a_witness_and_a_missing_memory_is_reported(devnet, machines):
    home = devnet.folder / "follower"
    api = follower(devnet, home)
    machines.reboot(home)
    machines.start(home)
    goes_on(devnet.apis)
    devnet.down()
    for validator in devnet.homes:
        name_witness(validator, home, f"http://{api}")
    machines.start(*devnet.homes)
    height = goes_on(devnet.apis)

    machines.cut_power(*devnet.homes)
    stop(home)
    machines.memories[devnet.homes[3]] = str(devnet.folder / "missing")
    machines.start(home, *devnet.homes)
    goes_on(devnet.apis[:3], height)
    waits(devnet.apis[3], "STEPWISE_MEMORY_DIR")
    assert not machines.check(devnet.homes[3], "witness")["holds"]
    eventually("a log line", lambda: "STEPWISE_MEMORY_DIR" in (devnet.homes[3] / "node.log").read_text())


def test_slips_in_a_founding_need_no_vouching_and_it_cannot_be_repeated(tmp_path, machines):
    ceremony = Ceremony(tmp_path, 4)
    ceremony.run(*ceremony.assemble(ceremony.cards))
    homes, apis = [own / "home" for own in ceremony.operators], [f"http://{api}" for api in ceremony.apis]

    def join_again():
        for index, home in enumerate(homes):
            shutil.rmtree(home, ignore_errors=True)
            ceremony.run(*ceremony.join(index, "--genesis=genesis"))

    # Each home is made twice, one after it has run, and from keys that were copied.
    join_again()
    machines.start(homes[0])
    eventually("its start", lambda: node(apis[0]))
    stop(homes[0])
    for own in ceremony.operators:
        shutil.copytree((own / "keys").rename(own / "old-keys"), own / "keys")
    join_again()
    # Two homes move to other machines, and one founder is late.
    for home in homes[1:3]:
        machines.reboot(home)
    machines.start(*homes[:3])
    for api in apis[1:3]:
        waits(api, "stepwise deploy found")
    found = ["deploy", "found", "--node", ",".join(apis[1:3])]
    for outcome in ("delivered", "not-needed"):
        assert [it["first_mark"] for it in stepwise(*found)["nodes"]] == [outcome] * 2
    height = goes_on(apis[:3])
    stop(homes[0])
    machines.start(homes[3])
    goes_on(apis[1:], height)

    machines.reboot(homes[0])
    machines.cut_power(*homes[1:])
    join_again()
    assert [machines.node("vouch", home).returncode for home in homes] == [1] * 4
    machines.start(*homes)
    for api in apis:
        waits(api, "stepwise deploy found")
    assert attempt("deploy", "found", "--node", ",".join(apis)).returncode == 3
    assert [machines.node("vouch", home).returncode for home in homes] == [1] * 4
    assert [(it["applied_height"], it["voting"]) for it in map(node, apis)] == [(0, False)] * 4


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_a_quorum_that_was_moved_goes_on_once_operators_release_and_vouch(devnet, machines):
    goes_on(devnet.apis)
    assert machines.node("release", devnet.homes[0]).returncode == 1, "it runs"
    devnet.down()
    backup = shutil.copytree(devnet.homes[0], devnet.folder / "backup")
    devnet.up()
    height = goes_on(devnet.apis)
    devnet.down()
    assert machines.node("vouch", backup).returncode == 1, "the witness knows a later vote"

    old, apis = devnet.homes[:3], devnet.apis[:3]
    new = [shutil.copytree(home, devnet.folder / f"new-{home.name}") for home in old]
    for left, home, api in zip(old, new, apis):
        machines.reboot(home)
        # Both machines have this one's id, so the home is told that its last machine had another.
        trail = json.loads((home / "witness.json").read_text()) | {"holder": {"machine": "00" * 32}}
        (home / "witness.json").write_text(json.dumps(trail))
        refused = machines.node("vouch", home)
        assert refused.returncode == 1 and "stepwise node release" in refused.stderr
        receipt = json.loads(machines.node("release", left).stdout)["receipt"]
        machines.start(home)
        eventually("its state", lambda api=api: node(api).get("applied_height"))
        assert machines.node("vouch", home, "--receipt", receipt).returncode == 0
    machines.start(devnet.homes[3])
    goes_on(apis, height)

    for home in [*new, devnet.homes[3]]:
        stop(home)
    machines.start(*old)
    for api in apis:
        waits(api, "stepwise node vouch")
    assert not any(fetch(f"{api}/readyz") for api in apis)


def accept_loss(devnet):
    nodes, chain = (
        ",".join(devnet.apis),
        json.loads((devnet.folder / "net/devnet.json").read_text())["chain_id"],
    )
    draft = ["recover", "draft", "--node", nodes, "--chain-id", chain, "--out=draft", "--accept-loss"]
    eventually("a draft", lambda: attempt(*draft, cwd=devnet.folder).returncode == 0)
    devnet.run("recover", "sign", "draft", "--key=net/operators", "--out=signed", "--accept-loss")
    devnet.run("recover", "apply", "signed", "--node", nodes)


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--witnesses"]}], indirect=True)
def test_a_recovery_gives_no_mark_until_the_earlier_witness_is_released(devnet, machines):
    height, changed = goes_on(devnet.apis), devnet.homes[:2]
    machines.cut_power(*changed)
    for config in (home / "config.toml" for home in changed):
        config.write_text(config.read_text().replace("witness =", "# witness ="))
    machines.start(*changed)
    accept_loss(devnet)
    for api in devnet.apis[:2]:
        waits(api, "stepwise node release")
    for home in changed:
        assert machines.node("release", home).returncode == 0
    goes_on(devnet.apis, height)


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_homes_made_from_their_keys_get_no_mark_from_a_recovery_until_their_operators_say_so(
    devnet, machines
):
    goes_on(devnet.apis)
    devnet.down()
    lost = shutil.ignore_patterns("witness.json", "consensus")
    new = [shutil.copytree(home, devnet.folder / home.name, ignore=lost) for home in devnet.homes]
    for home in new:
        machines.reboot(home)
    machines.start(*new)
    accept_loss(devnet)
    for index, (old, home) in enumerate(zip(devnet.homes[:3], new)):
        for api in devnet.apis[index:]:
            waits(api, "--last-witness-is-gone")
        assert not any(fetch(f"{api}/readyz") for api in devnet.apis)
        assert machines.node("release", old).returncode == 0
        assert machines.node("release", home, "--last-witness-is-gone").returncode == 0
    goes_on(devnet.apis)

    for home in new:
        stop(home)
    machines.start(*devnet.homes)
    for api in devnet.apis[:3]:
        waits(api, "stepwise node vouch")
    assert not any(fetch(f"{api}/readyz") for api in devnet.apis)


def test_all_resume_although_their_stored_join_numbers_are_damaged(devnet):
    height = devnet.status_when("a block", lambda status: status["height"])["height"]
    devnet.down()
    files = list(devnet.folder.glob("net/node*/consensus/*-joins/*"))
    assert len(files) >= len(devnet.homes)
    for file in files:
        content = bytearray(file.read_bytes())
        content[len(content) // 2] ^= 1
        file.write_bytes(content)
    devnet.up()
    devnet.status_when("more blocks", lambda status: status["height"] > height + 5)


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--witnesses"]}], indirect=True)
def test_a_home_that_was_left_behind_cannot_release_its_successors_mark(devnet, machines):
    goes_on(devnet.apis)
    home = devnet.homes[3]
    machines.cut_power(home)
    left_behind = shutil.copytree(home, machines.folder / "left-behind")
    machines.start(home)
    goes_on(devnet.apis, goes_on(devnet.apis))
    refused = machines.node("release", left_behind)
    assert refused.returncode == 1 and "a later home's" in refused.stdout + refused.stderr
    assert "its mark" in machines.check(home, "witness")["detail"]


def backup_that_was_shown_a_later_term(devnet, machines):
    home, api, lost = devnet.homes[0], devnet.apis[0], devnet.homes[:2]
    goes_on(devnet.apis)
    machines.cut_power(*lost)
    backup = shutil.copytree(home, devnet.folder / "backup")
    machines.start(*lost)
    for it, url in zip(lost, devnet.apis):
        eventually("its API", lambda url=url: node(url))
        assert machines.node("release", it, "--last-witness-is-gone").returncode == 0
    accept_loss(devnet)
    goes_on(devnet.apis)
    query = ["query", '{"account":{"account":"nobody"}}', "--seen", devnet.folder / "seen", "--node", api]
    attempt(*query)
    machines.cut_power(*devnet.homes)
    machines.reboot(backup)
    machines.start(backup)
    eventually("its state", lambda: node(api).get("applied_height"))
    with running([PROGRAM, *query], devnet.folder / "query.log", signal.SIGKILL):
        eventually("the checkpoint", lambda: node(api).get("vouch_refusal"))
    return backup


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_a_checkpoint_from_a_later_term_stops_vouching_for_a_backup(devnet, machines):
    refused = machines.node("vouch", backup_that_was_shown_a_later_term(devnet, machines))
    assert refused.returncode == 1 and "whose seal it cannot check" in refused.stderr, refused.stderr


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_a_checkpoint_from_a_later_term_stops_vouching_after_a_restart(devnet, machines):
    backup = backup_that_was_shown_a_later_term(devnet, machines)
    stop(backup)
    height = int((devnet.folder / "seen").read_text().split()[1].split("-")[0])
    assert (backup / "claimed-height").read_bytes() == height.to_bytes(8, "little")
    machines.start(backup)
    eventually("its API", lambda: node(devnet.apis[0]))
    refused = machines.node("vouch", backup)
    assert refused.returncode == 1 and "whose seal it cannot check" in refused.stderr, refused.stderr


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_no_word_is_left_for_a_stopped_home(devnet, machines):
    goes_on(devnet.apis)
    machines.cut_power(devnet.homes[0])
    for command in ("vouch", "release"):
        refused = machines.node(command, devnet.homes[0], "--last-witness-is-gone")
        assert refused.returncode == 1 and "only a running node" in refused.stderr, refused.stderr


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_a_validator_and_a_witness_need_each_others_keys(devnet, machines):
    home, api, witness = devnet.homes[0], devnet.apis[0], devnet.folder / "witness"
    address, config = f"127.0.0.1:{own_ports(1)[0]}", home / "config.toml"
    key = stepwise("node", "witness", "--home", witness, "--api", address)["witness_key"]
    machines.start(witness)
    for line, reason in [
        (f'witness = "http://{address}"', "no `witness_key`"),
        (f'witness_key = "{key}"', "was not given this validator"),
    ]:
        stop(home)
        config.write_text(f"{line}\n{config.read_text()}")
        machines.start(home)
        waits(api, reason)
    assert not fetch(f"http://{address}/readyz")
    stepwise("node", "witness", "--home", witness, "--validator", node(api)["identity"])
    assert fetch(f"http://{address}/readyz")
    goes_on(devnet.apis)


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--witnesses"]}], indirect=True)
def test_a_frozen_process_that_was_replaced_does_not_refill_its_rebooted_witness(devnet, machines):
    home, api = devnet.homes[0], devnet.apis[0]
    witness = Path(json.loads((devnet.folder / "net/devnet.json").read_text())["witnesses"][0]["home"])
    stop(home)
    standby = shutil.copytree(home, devnet.folder / "standby")
    machines.start(home)
    goes_on(devnet.apis)
    settings, ports = (standby / "config.toml").read_text(), own_ports(2)
    for name, port in zip(("api", "listen"), ports):
        settings = re.sub(f"(?m)^{name} = .*", f'{name} = "127.0.0.1:{port}"', settings)
    (standby / "config.toml").write_text(f'address = "127.0.0.1:{ports[1]}"\n{settings}')
    with frozen(int((home / "node.pid").read_text())):
        machines.start(standby)
        goes_on([f"http://127.0.0.1:{ports[0]}"])
        machines.cut_power(standby, witness)
        machines.start(witness)
    eventually("its end", lambda: "another process has used" in (home / "node.log").read_text())
    assert not node(api).get("voting")
    kept = Path(machines.memories[witness]).glob("*/by-*")
    assert not [it for it in kept if it.suffix != ".clock"], "the witness holds a mark"


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_a_recovery_that_is_not_proven_safe_is_signed_only_with_open_eyes(devnet, machines):
    goes_on(devnet.apis)
    chain = devnet.run("status")["chain_id"]
    machines.cut_power(*devnet.homes[:2])
    machines.start(*devnet.homes[:2])
    eventually("their states", lambda: all(node(api).get("applied_height") for api in devnet.apis))
    draft = ["recover", "draft", "--node", ",".join(devnet.apis), "--chain-id", chain, "--out=draft"]
    eventually("a draft", lambda: attempt(*draft, cwd=devnet.folder).returncode == 0)
    sign = ["recover", "sign", "draft", "--key=net/operators", "--out=signed"]
    refused = attempt(*sign, cwd=devnet.folder)
    assert refused.returncode == 3 and "not proven safe" in refused.stderr, refused.stderr
    assert devnet.run(*sign, "--accept-loss")["loss"] == "unproven"
