"""Banks pay files with both clients through kills, a lying node and a recovery that loses blocks.

The feed is the record of what ran. Every row that a client reports is judged against it.
"""

import json
import random
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from harness import HANG_SECONDS, PROGRAM, attempt, eventually, running
from stepwise_client import Client, calls
from test_disasters import Site
from test_envelopes import Bank
from test_payment_verdicts import forgetting, problem, stand_in


class Payer:
    """Pays files of one bank, and keeps every report."""

    def __init__(self, site):
        self.site, self.bank, self.files, self.reports = site, Bank(site, "staff"), {}, []

    def add(self, name, count):
        rows = [
            calls.transfer(self.bank.account, "nobody" if at % 97 == 5 else "staff", 1) for at in range(count)
        ]
        self.files[name] = rows
        (self.site.folder / name).write_text("\n".join(rows))

    def arguments(self, name, urls):
        options = ["--file", self.site.folder / name, "--payment-id", name, f"--timeout={HANG_SECONDS}s"]
        return ["--json", "tx", "send", "--key", self.bank.path, "--node", ",".join(urls), *options]

    def command(self, name, urls):
        ended = attempt(*self.arguments(name, urls))
        assert ended.returncode in (0, 3), ended.stderr
        self.reports.append((name, [(it["id"], it["status"]) for it in json.loads(ended.stdout)["rows"]]))

    def python(self, name, urls):
        paid = Client(urls, self.site.chain_id).pay(
            self.bank.key, self.files[name], name, timeout=HANG_SECONDS
        )
        self.reports.append((name, [(it.id, type(it.outcome).__name__.lower()) for it in paid]))

    def judge(self):
        client, ran, cursor = Client(self.site.apis, self.site.chain_id), {}, 1
        end = self.site.go_on(0)
        while (page := client.feed(cursor, 10_000)).calls or page.complete_height < end:
            cursor = page.next
            for call in page.calls:
                name, _, place = call.payment_id.partition("#")
                row = name, 1024 * int(place or 0) + call.envelope_index
                assert row not in ran, f"{row} ran twice"
                ran[row] = call.id, "succeeded" if call.succeeded else "failed"
        assert {name for name, _ in self.reports} == set(self.files)
        for name, rows in self.reports:
            assert rows == [ran.get((name, at)) for at in range(len(self.files[name]))], name


@pytest.fixture
def payer(tmp_path):
    with ExitStack() as stack, Site(tmp_path, stack) as site:
        yield Payer(site)


def test_files_are_paid_once_by_rival_clients_beside_a_liar(payer):
    site, dice = payer.site, random.Random(1)

    def lie(path, body, truth):
        if path.startswith("/v1/check"):
            return dice.choice(
                [(204, b""), problem(409, "payment-id-reused"), problem(400, "bad-call", call=0)]
            )
        if path == "/v1/transactions":
            return dice.choice([(202, {"id": "00" * 32}), problem(409, "payment-id-reused")])
        status, shown = forgetting("")(path, body, truth) or truth()
        if path.startswith("/v1/status") and status == 200:
            shown |= {
                "height": shown["height"] + 5000,
                "void": {"through": 9999, "nonce_tag": dice.randbytes(4).hex()},
            }
        return status, shown

    with stand_in(site.apis[0], lie) as liar, ThreadPoolExecutor() as pool:
        urls, runs = [f"http://{liar}", *site.apis[1:]], []
        for count in 1, 1024, 2100:
            payer.add(name := f"of-{count}", count)
            with running([PROGRAM, *payer.arguments(name, urls)], site.folder / "killed.log", signal.SIGKILL):
                eventually("its first record", lambda: payer.bank.client.paid(payer.bank.key.member, name))
            payer.add(fresh := f"fresh-{count}", count)
            runs += [
                pool.submit(pay, it, urls) for it in (name, fresh) for pay in (payer.command, payer.python)
            ]
        for run in runs:
            run.result()
    payer.judge()


def test_a_run_across_a_loss_pays_the_lost_rows_again(payer):
    site, recovered, halfway = payer.site, threading.Event(), set()
    site.down()
    shutil.copytree(site.folder / "net", site.folder / "backup")
    site.up()

    def gate(path, body, truth):
        """Holds each file at its second envelope, and is patient with a node that is away."""
        if path == "/v1/transactions" and b"#1" in body and not recovered.is_set():
            halfway.add(json.loads(body)["payment_id"])
            return 502, b""
        try:
            return truth()
        except (OSError, ValueError):
            return 502, b""

    with stand_in(site.apis[0], gate) as node, ThreadPoolExecutor() as pool:
        runs = []
        for pay in payer.command, payer.python:
            payer.add(pay.__name__, 1100)
            runs.append(pool.submit(pay, pay.__name__, [f"http://{node}"]))
        eventually("both first envelopes", lambda: len(halfway) == 2)
        site.down()
        # With their marks, the backups would show whether any block was lost at all.
        for home in site.homes:
            site.run("node", "release", "--home", home)
        backups = [site.folder / "backup" / home.name for home in site.homes]
        site.start(*backups)
        site.tell(backups, "release", "--last-witness-is-gone")
        eventually("a recovery", site.recover)
        recovered.set()
        for run in runs:
            run.result()
    payer.judge()
