"""A network whose operators run their commands one by one."""

import json
import os

from harness import Devnet, attempt
from scripted_nodes import showing_protocol


class Operators(Devnet):
    def __init__(self, folder, protocol):
        self.protocol = protocol
        super().__init__(folder, accounts=50, options=[f"--protocol={protocol}"])

    def unguarded(self, *arguments, api=None):
        """No command starts an upgrade or a correction under protocol 2, but one from an earlier release may be pending."""
        with showing_protocol(api or self.apis[0], 3) as node:
            return attempt(*arguments, "--node", node, cwd=self.folder)

    def is_declined(self, arguments):
        return self.protocol == 2 and arguments[1:2] == ("propose",)

    def run(self, *arguments):
        if not self.is_declined(arguments):
            return super().run(*arguments)
        ended = self.unguarded("--json", *arguments)
        assert ended.returncode == 0, ended.stderr
        return json.loads(ended.stdout)

    def attempt(self, *arguments, nodes=None):
        if self.is_declined(arguments):
            return self.unguarded(*arguments, api=nodes)
        return attempt(*arguments, "--node", nodes or self.apis[0], cwd=self.folder)

    def upgrade(self, *arguments, nodes=None):
        return self.attempt("upgrade", *arguments, nodes=nodes)

    def each(self, *arguments):
        """Has each operator in turn run a command, and gives the exit codes."""
        return [self.upgrade(*arguments, f"--key=net/operators/{key}.key").returncode for key in range(4)]

    def chain(self):
        return self.run("upgrade", "status")

    def reach(self, height):
        self.status_when(f"block {height}", lambda status: status["height"] >= height)

    def new_key(self):
        return self.run("keys", "new", "--out", os.urandom(8).hex())["public"][0]
