"""A network whose operators run their commands one by one."""

import json
import os

from harness import (
    Devnet,
    attempt,
    released,
)


class Operators(Devnet):
    def __init__(self, folder, protocol):
        self.protocol = protocol
        super().__init__(folder, accounts=50, options=[f"--protocol={protocol}"])

    def by_0_6_0(self, *arguments):
        environment = os.environ | {"STEPWISE_NODE": self.apis[0]}
        return attempt(*arguments, executable=released("0.6.0"), cwd=self.folder, env=environment)

    def is_declined(self, arguments):
        """This release drafts no upgrade or correction under protocol 2, but must deal with those that 0.6.0 did."""
        return self.protocol == 2 and arguments[1:2] == ("propose",)

    def run(self, *arguments):
        if not self.is_declined(arguments):
            return super().run(*arguments)
        ended = self.by_0_6_0("--json", *arguments)
        assert ended.returncode == 0, ended.stderr
        return json.loads(ended.stdout)

    def attempt(self, *arguments, nodes=None):
        arguments += ("--node", nodes or self.apis[0])
        return (
            self.by_0_6_0(*arguments) if self.is_declined(arguments) else attempt(*arguments, cwd=self.folder)
        )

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
