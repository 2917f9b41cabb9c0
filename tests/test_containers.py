"""The compose example, with each container as a process.

Commands and settings come from the shipped files. Only host names, ports and mount points are translated.
"""

import json
import os
import re
import signal
import tempfile
from contextlib import ExitStack, contextmanager
from graphlib import TopologicalSorter

import yaml
from harness import HANG_SECONDS, PROGRAM, ROOT, attempt, eventually, fetch, own_ports, running

FOLDER = ROOT / "packaging/container"
SERVICES = yaml.safe_load((FOLDER / "compose.yaml").read_text())["services"]
IMAGE = dict(re.findall(r"^([A-Z]+) (.*)", (FOLDER / "Containerfile").read_text(), re.MULTILINE))
VALIDATORS = [name for name in SERVICES if name.startswith("validator")]


class Host:
    def __init__(self, folder, memories):
        self.folder, self.data, self.memories = folder, folder / "data", memories
        self.data.mkdir()
        self.addresses = {name: f"127.0.0.{number}" for number, name in enumerate(SERVICES, 2)}
        self.ports = dict(zip(IMAGE["EXPOSE"].split(), own_ports(2), strict=True))
        self.reboot()

    def reboot(self):
        self.memory = tempfile.mkdtemp(dir=self.memories)

    def translate(self, text, inside=None):
        own = dict.fromkeys(["0.0.0.0", "127.0.0.1"], self.addresses[inside]) if inside else {}
        for name, address in (self.addresses | own).items():
            for port, real in self.ports.items():
                text = text.replace(f"{name}:{port}", f"{address}:{real}")
        return text.replace("$$", "$")

    def container(self, name):
        """Gives the options of a process in a new container."""
        service = SERVICES[name]
        assert f"data:{IMAGE['WORKDIR']}" in service["volumes"]
        env = {key: self.translate(value, name) for key, value in service["environment"].items()}
        is_shared = f"/dev/shm:{env.get('STEPWISE_MEMORY_DIR')}" in service["volumes"]
        env["STEPWISE_MEMORY_DIR"] = self.memory if is_shared else tempfile.mkdtemp(dir=self.memories)
        env["PATH"] = f"{PROGRAM.parent}:{os.defpath}"
        return {"cwd": self.data, "env": env}

    def ask(self, name, *arguments):
        """As `docker compose exec NAME stepwise`. It gives nothing if the command fails."""
        ended = attempt("--json", *arguments, **self.container(name))
        print(name, arguments, ended.stderr)
        return ended.returncode == 0 and json.loads(ended.stdout)

    @contextmanager
    def up(self):
        order = TopologicalSorter({name: it.get("depends_on", ()) for name, it in SERVICES.items()})
        with ExitStack() as stack:
            for name in order.static_order():
                service, options = SERVICES[name], self.container(name)
                start = service.get("entrypoint", json.loads(IMAGE["ENTRYPOINT"]))
                command = map(self.translate, start + service.get("command", json.loads(IMAGE["CMD"])))
                if home := options["env"].get("STEPWISE_HOME"):
                    config = self.data / home / "config.toml"
                    config.write_text(self.translate(config.read_text(), name))
                log = self.folder / f"{name}.log"
                process = stack.enter_context(running(command, log, signal.SIGKILL, **options))
                if "restart" not in service:
                    assert process.wait(HANG_SECONDS) == 0, log.read_text()
            yield


def test_the_example_keeps_its_ledger_through_new_containers_and_a_reboot(tmp_path, empty_memory):
    host = Host(tmp_path, empty_memory)

    def open_account(name):
        eventually("the follower", lambda: host.ask("follower", "status", "--timeout=1s"))
        call = json.dumps({"open": {"account": name}})
        assert (
            host.ask("follower", "tx", "send", call, "--key=net/genesis/keys/0.key")["status"] == "succeeded"
        )

    with host.up():
        open_account("first")
        for name in [*VALIDATORS, "follower"]:
            url = host.translate(f"http://{name}:7700")
            eventually(name, lambda url=url: fetch(f"{url}/readyz"))
            assert fetch(f"{url}/v1/status") is None, "it answers without its token"
    # Each validator has lost its own memory, so only the witnesses let this go on.
    with host.up():
        open_account("second")
    host.reboot()
    with host.up():
        for name in VALIDATORS:
            eventually(name, lambda name=name: fetch(host.translate(f"http://{name}:7700/livez")))
            eventually("vouching", lambda name=name: host.ask(name, "node", "vouch"))
        open_account("third")
        for account in ["first", "second"]:
            query = json.dumps({"account": {"account": account}})
            assert eventually("a read", lambda query=query: host.ask("follower", "query", query))["result"]
