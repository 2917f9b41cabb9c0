#!/usr/bin/env python3
"""Times what members, operators and auditors do, through the command, plain HTTP and the Python client.

Four validators upgrade to marrow-v4 under standard traffic. A follower with statements, a history archive and a TLS
listener then answers the reads. Each node gets two cores. It needs `pip install ./clients/python ./clients/mirror`.
"""

import argparse
import contextlib
import http.client
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from migration import BUILT, ROOT
from network import Network, wait
from stepwise_client import Client, Key, Succeeded, Tls
from waits import GIANT, connect, exchange

PLAIN, SECURE = "http://127.0.0.1:7699", "localhost:7698"
MODULES = ROOT / "runtimes/dist"
# An action is repeated for this long, and its median is printed.
REPEAT_SECONDS = 0.5
ARRAY_CALLS = 2000

Action = Callable[[], object]


def row(name: str, *actions: Action | None, repeats: bool = True) -> None:
    cells = ""
    for action in actions:
        times: list[float] = []
        while action and (not times or repeats and sum(times) < REPEAT_SECONDS):
            start = time.monotonic()
            action()
            times.append(time.monotonic() - start)
        cells += f"{1000 * statistics.median(times):10.1f}" if times else f"{'-':>10}"
    print(f"{name:34}{cells}", flush=True)


once = partial(row, repeats=False)


class Features(Network):
    def command(self, line: str, *more: object) -> Action:
        return self.program(self.binary, *line.split(), *more)

    def program(self, *words: object) -> Action:
        def run() -> None:
            if self.spawn(words, self.client_cores, stdout=subprocess.DEVNULL).wait():
                sys.exit(f"{words} failed: {(self.folder / 'stderr.log').read_text()[-600:]}")

        return run

    def found_on_v3(self, accounts: int) -> None:
        self.call(f"genesis generate --accounts {accounts} --out v1")
        self.call("migrate --snapshot v1 --out v2 --code", MODULES / "marrow-v2.wasm")
        self.call("migrate --snapshot v2 --out genesis --code", MODULES / "marrow-v3.wasm")
        shutil.copytree(self.folder / "v1/keys", self.folder / "genesis/keys")
        self.block_time = "2s"
        self.found()
        self.spawn_validators()
        self.chain = wait(f"{self.apis[0]}/v1/status")["chain_id"]
        self.python, self.http = Client([PLAIN], self.chain), connect(PLAIN)
        giant = Client(self.apis, self.chain).account(GIANT).value
        files = {Key.load(path).member: path for path in (self.folder / "genesis/keys").glob("*.key")}
        assert giant
        self.key_file, self.key = files[giant.owner], Key.load(files[giant.owner])
        os.environ.update(STEPWISE_NODE=PLAIN, STEPWISE_API_OPEN="true")

    def follow(self) -> None:
        (self.folder / "archive").mkdir()
        chain = f"--upstream {self.apis[0]} --chain-id {self.chain} --api {PLAIN.removeprefix('http://')}"
        self.call(f"node follow --home follower {chain} --history-archive", self.folder / "archive")
        (tls := self.folder / "follower/tls").mkdir()
        recipe = (ROOT / "docs/operate/access.md").read_text().split("```sh\n")[1].split("```")[0]
        names = f"NODE=localhost MEMBER={self.key.member}\n"
        subprocess.run(["bash", "-ec", names + recipe], cwd=tls, stderr=self.log, check=True)
        self.tls = Tls(tls / "bank.crt", tls / "bank.key", tls / "ca.crt")
        cores, self.client_cores = self.client_cores[:2], self.client_cores[2:] or self.client_cores
        listener = "--tls-api=" + SECURE.replace("localhost", "127.0.0.1")
        self.spawn([self.binary, "node", "--home=follower", "--statements", listener], cores)
        once("a new follower's index", None, partial(wait, f"{PLAIN}/v1/balance?account={GIANT}"))

    def upgrade(self, rate: int, seconds: int) -> None:
        code = MODULES / "marrow-v4.wasm"
        once("rehearse", self.command(f"rehearse --snapshot genesis --rate {rate} --code", code))
        load = self.load(rate, 1, "--duration", f"{seconds}s", "--node", ",".join(self.apis))
        ahead = 25 + wait(f"{self.apis[0]}/v1/upgrade")["trial_notice_blocks"]
        once("upgrade propose", self.command(f"upgrade propose --height +{ahead} --out motion --code", code))
        once("upgrade approve", self.command("upgrade approve motion --yes --key net/operators --code", code))
        once("upgrade upload", self.command("upgrade upload --code", code))
        row("upgrade status", self.command("upgrade status"), self.get("upgrade"))
        self.calls = self.finish(load)["writes"]["final"]
        wait(f"{PLAIN}/v1/status", lambda it: it["layout"] == 4 and it["migration"]["phase"] == "finished")

    def get(self, route: str, body: Any = None, **parameters: object) -> Action:
        return partial(exchange, connect(PLAIN), f"/v1/{route}?{urlencode(parameters)}", body)

    def pay(self, call: Any, life: float | None = None) -> None:
        self.paid = self.python.sign(self.key, json.dumps(call), life=life)
        outcome = self.python.settle(self.paid, never_sent=True)
        assert isinstance(outcome, Succeeded), outcome

    def payments(self) -> None:
        """Each of these waits for a block."""

        def send(call: Any, *options: str) -> Action:
            return self.command("tx send --key", self.key_file, json.dumps(call), *options)

        self.pay({"open": {"account": "small"}})
        self.pay({"open": {"account": "payee"}})
        for kind, terms in ("place_hold", {"amount": "1"}), ("capture", {"reference": "rare"}):
            one, other = (
                {kind: {"account": GIANT, "hold": 2**50 + it, "to": "small"} | terms} for it in (0, 1)
            )
            once(kind, send(one), None, partial(self.pay, other))
        leg = {"from": GIANT, "to": "payee", "amount": "1", "reference": "common"}
        once(
            "long-lived",
            send({"transfer": leg}, "--life=1h"),
            None,
            partial(self.pay, {"transfer": leg}, 3600),
        )
        first, second = (Key(os.urandom(32)).public for _ in range(2))
        add = self.command(f"keys add {first} --key", self.key_file)
        once("keys add", add, None, partial(self.python.members.add_key, self.key, second))

        batch, expires = json.dumps({"batch": {"transfers": [leg] * 16}}), self.python.status().height + 90
        array = [self.key.sign(batch, self.chain, expires) for _ in range(ARRAY_CALLS)]
        post = self.get("transactions", [json.loads(it.to_json()) for it in array])
        once(f"post {ARRAY_CALLS} batches of 16", None, post)
        self.python.settle(array[-1])

    def pages(self, connection: http.client.HTTPConnection, path: str, cursor: str, start: str = "") -> None:
        """Reads to the end, and parses only the end of each page."""
        while True:
            page = exchange(connection, f"/v1/{path}" + f"&{cursor}={start}" * bool(start))
            end = json.loads(b"{" + page[page.rindex(b'"next":') :])
            if not (start := end["next"]) or end.get("complete_height", 0) >= self.last:
                return

    def feed(self, client: Client, **only: Any) -> None:
        page = client.feed(1, **only)
        while page.complete_height < self.last:
            page = client.feed(page.next, **only)

    def reads(self) -> None:
        python, index, member, id = self.python, self.python.statements, self.key.member, self.paid.id
        self.last = index.balance(GIANT).height
        wait(f"{PLAIN}/v1/statement?account=small&from=1")
        row(
            "keys list",
            self.command(f"keys list --member {member}"),
            self.get(f"members/{member}"),
            partial(python.members.keys, member),
        )
        for kind in "accounts", "position":
            query = {kind: {"owner": member}}
            row(
                f"query {kind}",
                self.command("query", json.dumps(query)),
                self.get("query", query),
                partial(python.query, query),
            )
        at = self.last // 2
        row(
            "past balance",
            self.command(f"balance {GIANT} --at {at}"),
            self.get("balance", account=GIANT, at=at),
            partial(index.balance, GIANT, at),
        )
        row(
            "payment by id",
            self.command(f"payment --id {id}"),
            self.get("payments", id=id),
            partial(index.payment, id),
        )
        for it in "rare", "common":
            pages = partial(self.pages, connect(PLAIN), f"payments?reference={it}&limit=1000", "after")
            row(
                f"{it} reference",
                self.command(f"payment --reference {it}"),
                pages,
                partial(index.payments, it),
            )
        for account in "small", "payee", GIANT:
            path = f"statement?account={account}&from=1&limit=1000"
            whole = partial(index.statement, account, 1)
            row(
                f"statement of {len(whole().calls)}",
                self.command(f"statement {account} --from 1 --csv"),
                partial(self.pages, connect(PLAIN), path, "after"),
                whole,
            )

        secure = partial(http.client.HTTPSConnection, SECURE, context=self.tls.context())
        bank = Client([f"https://{SECURE}"], self.chain, tls=self.tls)
        row(
            "the same by TLS",
            None,
            partial(self.pages, secure(), path, "after"),
            partial(bank.statements.statement, GIANT, 1),
        )
        files = f"CA={self.tls.ca}", f"CERT={self.tls.certificate}", f"KEY={self.tls.key}"
        by_tls = self.program(
            "env",
            *(f"STEPWISE_TLS_{it}" for it in files),
            self.binary,
            "query",
            json.dumps(query),
            f"--node=https://{SECURE}",
        )
        row(
            "query by TLS",
            by_tls,
            partial(exchange, secure(), "/v1/query", query),
            partial(bank.query, query),
        )

        row(
            "a page of the feed",
            self.command("feed --from 1"),
            self.get("feed", **{"from": 1}),
            partial(python.feed, 1),
        )
        filters = {
            f"of {self.calls}": {},
            "by account": {"account": "small"},
            "by owner": {"owner": member},
            "by idle owner": {"owner": Key(bytes(32)).member},
        }
        for name, only in filters.items():
            pages = partial(self.pages, connect(PLAIN), f"feed?{urlencode(only)}", "from", "1")
            row(f"feed {name}", None, pages, partial(self.feed, python, **only))
        row(
            "feed by TLS", None, partial(self.pages, secure(), "feed?", "from", "1"), partial(self.feed, bank)
        )
        row("feed from four nodes", None, None, partial(self.feed, Client(self.apis, self.chain)))

    def audits(self) -> None:
        for name, line in {
            "snapshot save": "snapshot save --out saved",
            "with --base": "snapshot save --out again --base saved",
            "snapshot balances": "snapshot balances saved",
            "with --owner": f"snapshot balances saved --owner {self.key.member}",
            "export": "export --snapshot saved",
            "verify": f"verify --snapshot genesis --chain-id {self.chain}",
        }.items():
            once(name, self.command(line))
        wait(f"{PLAIN}/v1/status", lambda _: any(it.is_file() for it in (self.folder / "archive").rglob("*")))
        once("archive check", self.command(f"archive check archive --chain-id {self.chain}"))

    def mirror(self, database: str) -> None:
        with (self.folder / "opening").open("w") as file:
            self.spawn(
                [self.binary, "snapshot", "balances", "genesis"], self.client_cores, stdout=file
            ).wait()
        for line in f"init --chain-id {self.chain} --balances opening", f"run --until {self.last}":
            words = [*line.split(), "--database", database]
            once(
                f"mirror {words[0]}",
                None,
                None,
                self.program(sys.executable, "-m", "stepwise_mirror", *words),
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BUILT, help="the program (this build)")
    parser.add_argument("--accounts", type=int, default=1_000_000, help="accounts (%(default)s)")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second (%(default)s)")
    parser.add_argument("--seconds", type=int, default=120, help="of traffic (%(default)s)")
    parser.add_argument("--database", metavar="URL", help="an empty PostgreSQL database, to time the mirror")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        features = Features(options.binary.resolve(), 2, Path(folder), cleanup)
        features.validator_cores = [own or features.client_cores for own in features.validator_cores]
        print(f"{'ms':34}{'command':>10}{'HTTP':>10}{'Python':>10}")
        features.found_on_v3(options.accounts)
        features.follow()
        features.upgrade(options.rate, options.seconds)
        features.payments()
        features.reads()
        if options.database:
            features.mirror(options.database)
        features.audits()


if __name__ == "__main__":
    main()
