"""Runs the built program, and a devnet that goes away with its test."""

import json
import os
import signal
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

import driver
from driver import frozen, stop  # noqa: F401

ROOT = Path(__file__).resolve().parent.parent
PROGRAM = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release/stepwise"
RUNTIMES = ROOT / "runtimes/dist"

# Only ends a test that hangs. No test depends on how long anything takes.
HANG_SECONDS = 300

# A validator's report of readiness is on the chain within so many blocks.
REPORT_BLOCKS = 5

RESERVED = []


def attempt(*arguments, **options):
    """Runs `stepwise`, and gives the ended process."""
    return driver.attempt([PROGRAM, *arguments], timeout=HANG_SECONDS, **options)


def stepwise(*arguments, **options):
    """Runs a command that must succeed, and gives its JSON."""
    return driver.report([PROGRAM, "--json", *arguments], timeout=HANG_SECONDS, **options)


def released(version="0.8.0"):
    """Gives the program of an earlier release."""
    return subprocess.check_output([ROOT / "scripts/previous-release", version], text=True).strip()


def as_released(home):
    """Gives the command that runs 0.8.0 on a devnet's home, without the setting that it does not know."""
    config = home / "config.toml"
    config.write_text(config.read_text().replace("keep_protocol = true\n", ""))
    return [released(), "node", "--home", home]


def eventually(what, look):
    """Gives the first true result of `look`."""
    found = driver.poll(look, HANG_SECONDS, 0.1)
    assert found, f"gave up waiting for {what}"
    return found


def fetch(url, body=None):
    """Gives the answer to a successful request, and otherwise None."""
    try:
        return driver.request(url, body)
    except OSError:
        return None


def own_ports(count):
    """Gives loopback ports that are this process's for good.

    A socket that never listens keeps the system from giving its port to anybody else, and lets a server listen on it.
    """
    for _ in range(count):
        RESERVED.append(socket.socket())
        RESERVED[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        RESERVED[-1].bind(("127.0.0.1", 0))
    return [it.getsockname()[1] for it in RESERVED[-count:]]


class Devnet(driver.Folder):
    """A network in `folder/net`, founded on `folder/genesis` or what `modules` make of it.

    Commands run in `folder`.
    """

    def __init__(self, folder, accounts=2000, block_time="300ms", validators=4, options=(), modules=()):
        super().__init__(folder, PROGRAM)
        self.generate(accounts, "--seed=7")
        for old, new in zip(["genesis", *modules], modules, strict=False):
            self.run("migrate", "--snapshot", old, "--code", RUNTIMES / f"{new}.wasm", "--out", new)
        start = [f"--genesis={modules[-1]}", "--keys=genesis"] if modules else ["--genesis=genesis"]
        plan = [*start, f"--block-time={block_time}", f"--validators={validators}"]
        manifest = self.up(*plan, *options)
        self.apis = [node["api"] for node in manifest["nodes"]]
        self.homes = [Path(node["home"]) for node in manifest["nodes"]]
        self.pids = [node["pid"] for node in manifest["nodes"]]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.down()

    def run(self, *arguments):
        """Runs a command that must succeed. It asks node 0 unless told otherwise."""
        node = {"STEPWISE_NODE": self.apis[0]} if hasattr(self, "apis") else {}
        return stepwise(*arguments, cwd=self.folder, env=os.environ | node)

    def status_when(self, what, wanted, node=0):
        """Waits until a node serves a status that is `wanted`."""

        def look():
            status = json.loads(fetch(f"{self.apis[node]}/v1/status") or "null")
            return status and wanted(status) and status

        return eventually(what, look)

    def lock_in(self, *options):
        """Proposes an upgrade, and gives its height once it is certain.

        The command may have given a longer notice only if a busy machine was still compiling, or trying the items.
        """
        read = [len((home / "node.log").read_text()) for home in self.homes]
        before = self.run("upgrade", "status")["sequence"]
        terms = self.schedule(*options)

        def was_tried_by(height):
            logs = [(home / "node.log").read_text()[start:] for home, start in zip(self.homes, read)]
            line = f"tried the authorized code code={terms['code_hash']}"
            if any("trying the pending upgrade" in log for log in logs):
                line = "trying the pending upgrade covered=all "
            tried = sum(f"committed height={height} " in log.partition(line)[2] for log in logs)
            return 3 * tried > 2 * len(logs)

        def look():
            chain = self.run("upgrade", "status")
            pending, ended = chain["pending"], chain["ended"]
            if ended and ended["upgrade"]["terms"] == terms:
                assert ended["ending"] == "enacted", ended
                return chain, ended["upgrade"]
            return pending and pending["stage"] == "locked-in" and (chain, pending)

        chain, upgrade = eventually("the upgrade to lock in", look)
        lead = terms["height"] - upgrade["lock_height"]
        for decision in chain["decisions"]:
            action = decision["motion"]["action"]
            if before <= decision["number"] < upgrade["sequence"] and "upgrade" in action:
                assert not was_tried_by(action["upgrade"]["height"] - lead - REPORT_BLOCKS + 1), decision
        return terms["height"]

    def await_phase(self, phase):
        return self.status_when(phase, lambda status: status["migration"]["phase"] == phase)


@contextmanager
def running(command, log, ending=signal.SIGTERM, **options):
    """Runs a program, with its output in `log`, until the block ends."""
    with open(log, "w") as output:
        process = subprocess.Popen(list(map(str, command)), stdout=output, stderr=output, **options)
    try:
        yield process
    finally:
        process.send_signal(ending)
        process.wait()


def follower(network, home):
    """Writes the home of a follower that asks for no token, and gives its API's address."""
    api = f"127.0.0.1:{own_ports(1)[0]}"
    chain = network.run("status")["chain_id"]
    network.run(
        "node", "follow", "--home", home, "--upstream", network.apis[0], "--chain-id", chain, "--api", api
    )
    config = Path(network.folder, home, "config.toml")
    config.write_text(config.read_text().replace("api_open = false", "api_open = true"))
    return api


def plant_disagreement(home, reason):
    """Leaves the record that a node writes when it cannot reproduce a block."""
    halt = {"cause": "disagreement", "height": 7, "finalized_root": "ab" * 32, "our_root": "cd" * 32}
    (home / "halted.json").write_text(json.dumps({"version": 1, "in_a_row": 1, "reason": reason} | halt))
