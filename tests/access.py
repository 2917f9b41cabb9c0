"""A network with TLS listeners and an HSM, each set up by the manual's own commands."""

import json
import os
import re
import shutil
import subprocess

import urllib3
from harness import HANG_SECONDS, PROGRAM, ROOT, Devnet, attempt, own_ports, stepwise
from stepwise_client import Client, Tls


def run_recipe(page, language, folder, more="", **variables):
    recipe = re.search(rf"```{language}\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)[1]
    variables["PATH"] = f"{PROGRAM.parent}:{os.environ['PATH']}"
    subprocess.run(["bash", "-ec", recipe + more], cwd=folder, env=os.environ | variables, check=True)


class PrivateNet(Devnet):
    """The members `bank` and `rival` have the keys 0 and 1. The plain listeners stay open."""

    def __init__(self, folder, modules=()):
        super().__init__(folder, accounts=200, modules=modules)
        self.chain = self.run("status")["chain_id"]
        self.bank, self.rival = self.run("keys", "show", "net/keys")["public"][:2]
        self.down()
        names = {"rival": f"member:{self.rival}", "spare": f"member:{self.bank}", "monitor": "role:monitor"}
        more = "".join(f"issue {who} URI:urn:stepwise:{name}\n" for who, name in names.items())
        more += "$new -subj /CN=forger -addext subjectAltName=URI:urn:stepwise:role:operator -keyout forger.key -out forger.crt"
        run_recipe("operate/access.md", "sh", folder, more, NODE="localhost", MEMBER=self.bank)
        ports = own_ports(len(self.homes))
        for home, port in zip(self.homes, ports, strict=True):
            self.add_listener(home, port)
        self.urls = [f"https://localhost:{port}" for port in ports]
        self.up()
        self._pools = {}

    def add_listener(self, home, port):
        (home / "tls").mkdir()
        for name in ["ca.crt", "node.crt", "node.key"]:
            shutil.copy(self.folder / name, home / "tls")
        (home / "config.toml").write_text(
            f'tls_api = "127.0.0.1:{port}"\n' + (home / "config.toml").read_text()
        )

    def tls(self, who):
        return Tls(self.folder / f"{who}.crt", self.folder / f"{who}.key", self.folder / "ca.crt")

    def client(self, who):
        return Client(self.urls, self.chain, tls=self.tls(who), timeout=HANG_SECONDS)

    def ask(self, who, path, body=None, url=None):
        """Each client keeps its connection open."""
        pool = self._pools.setdefault(who, urllib3.PoolManager(ssl_context=self.tls(who).context()))
        method = "GET" if body is None else "POST"
        return pool.request(
            method, (url or self.urls[0]) + path, json=body, timeout=HANG_SECONDS, retries=False
        )

    def _as(self, who):
        files = {"CA": "ca.crt", "CERT": f"{who}.crt", "KEY": f"{who}.key"}
        variables = {f"STEPWISE_TLS_{kind}": name for kind, name in files.items()}
        return {"cwd": self.folder, "env": os.environ | variables | {"STEPWISE_NODE": ",".join(self.urls)}}

    def run_as(self, who, *arguments):
        return stepwise(*arguments, **self._as(who))

    def attempt_as(self, who, *arguments):
        return attempt(*arguments, **self._as(who))

    def send(self, who, call, *options):
        key = f"--key=net/keys/{['bank', 'rival'].index(who)}.key"
        return self.run_as(who, "tx", "send", json.dumps(call), *(options or [key]))
