"""Envelopes and payment ids, as members use them on a running network."""

import json
import os
import signal
import subprocess
import sys
import urllib.error

import pytest
from driver import request
from harness import HANG_SECONDS, PROGRAM, ROOT, attempt, eventually, fetch, follower, frozen, running
from stepwise_client import Client, Failed, Key, Refused, Succeeded, Unknown, calls, read_payments


class Bank:
    """The owner of a rich account, and a new account that it pays."""

    def __init__(self, net, payee):
        self.net, self.payee = net, payee
        self.client = Client(net.apis, net.run("status")["chain_id"])
        rows = map(json.loads, attempt("export", "--snapshot", net.folder / "genesis").stdout.splitlines())
        row = max((row for row in rows if "owner" in row), key=lambda row: int(row["balance"]))
        keys = {Key.load(path).public: path for path in (net.folder / "net/keys").glob("*.key")}
        self.account, self.path, self.key = row["account"], keys[row["owner"]], Key.load(keys[row["owner"]])
        assert isinstance(self.client.pay(self.key, [calls.open_account(payee)], payee)[0].outcome, Succeeded)

    def send(self, *arguments):
        return ["--json", "tx", "send", "--key", self.path, "--node", ",".join(self.net.apis), *arguments]

    def received(self, height=0):
        return (
            Client(self.net.apis, self.client.chain_id, min_height=height).account(self.payee).value.balance
        )

    def post(self, texts, payment_id, api=None):
        expires = self.client.status().height + 50
        body = self.key.sign_envelope(texts, self.client.chain_id, expires, os.urandom(16), payment_id)
        try:
            return json.loads(request(f"{api or self.net.apis[0]}/v1/transactions", body.encode()))
        except urllib.error.HTTPError as refusal:
            return json.load(refusal)

    def outcome(self, id, api=None):
        return json.loads(fetch(f"{api or self.net.apis[0]}/v1/transactions/{id}?wait=60"))


def test_the_api_pages_examples_run(shared_devnet):
    page = (ROOT / "docs/integrate/api.md").read_text()
    code = "".join(part.split("```")[0] for part in page.split("```python")[1:])
    environment = os.environ | {"STEPWISE_NODE": shared_devnet.apis[0], "no_proxy": "*"}
    printed = subprocess.check_output(
        [sys.executable, "-c", code],
        cwd=shared_devnet.folder,
        env=environment,
        text=True,
        timeout=HANG_SECONDS,
    )
    assert [line.count("'succeeded'") for line in printed.splitlines()] == [1, 2]


def test_a_payment_id_runs_once_and_takes_no_other_call(shared_devnet):
    bank, name = Bank(shared_devnet, "once"), "Rechnung 7/ü?#%"
    sent = [
        attempt(*bank.send(calls.transfer(bank.account, "once", cents), "--payment-id", name))
        for cents in (5, 5, 6)
    ]
    assert [it.returncode for it in sent] == [0, 0, 1] and "payment-id-reused" in sent[2].stdout
    first = json.loads(sent[0].stdout)
    assert json.loads(sent[1].stdout) == first and bank.received(first["height"]) == 5
    asked = shared_devnet.run("tx", "status", "--payment-id", name, "--member", bank.key.member)
    assert asked["rows"] == [first | {"line": 1}]
    assert bank.client.paid(bank.key.member, name)[0].id == first["id"]
    assert bank.client.paid("11" * 32, name) is None


def test_of_rivals_under_one_id_each_call_runs_once_or_fails(shared_devnet):
    bank = Bank(shared_devnet, "rivals")
    texts = [[calls.transfer(bank.account, "rivals", cents), "no call"] for cents in (1, 1, 10, 10)]
    answers = [bank.post(it, "race", api) for it, api in zip(texts, shared_devnet.apis)]
    taken = [(it, api) for it, api in zip(answers, shared_devnet.apis) if "id" in it]
    assert all("id" in it or it["type"].endswith("payment-id-reused") for it in answers)
    ends = [[bank.outcome(id, api) for id in it["calls"]] for it, api in taken]
    winners = {(paid["height"], other["status"]) for paid, other in ends if paid["status"] == "succeeded"}
    assert len(winners) == 1 and all(end[0]["error"] in (None, "payment-id-reused") for end in ends)
    ((height, malformed),) = winners
    assert malformed == "failed" and bank.received(height + 1) in (1, 10)


def test_the_id_of_an_envelope_of_several_calls_is_not_called_unknown(shared_devnet):
    bank = Bank(shared_devnet, "several")
    sent = bank.post([calls.transfer(bank.account, "several", 1)] * 2, "several/1")
    assert bank.outcome(sent["calls"][0])["status"] == "succeeded"
    asked = attempt("tx", "status", sent["id"], "--node", shared_devnet.apis[0])
    assert asked.returncode == 4 and "an envelope of several calls" in asked.stderr


def test_a_suspended_call_says_why_it_waits_and_holds_back_no_other(shared_devnet):
    bank = Bank(shared_devnet, "waiting")
    shared_devnet.run("upgrade", "suspend", "--kind=transfer", "--key=net/operators")
    try:
        texts = [calls.transfer(bank.account, "waiting", 1), calls.open_account("beside")]
        first, _ = bank.client.pay(bank.key, texts, "mixed", timeout=3)
        assert isinstance(first.outcome, Unknown)
        eventually("the other call", lambda: (bank.client.paid(bank.key.member, "mixed") or [None] * 2)[1])
        body = bank.key.sign_envelope(
            texts, bank.client.chain_id, bank.client.height + 90, bytes(16), "mixed"
        )
        assert fetch(f"{shared_devnet.apis[0]}/v1/transactions", body.encode()) is None
        asked = json.loads(fetch(f"{shared_devnet.apis[0]}/v1/outcome?call=0", body.encode()))
        status = json.loads(fetch(f"{shared_devnet.apis[0]}/v1/transactions/{asked['id']}"))
        assert (status["status"], status["reason"]) == ("pending", "held")
        (file := shared_devnet.folder / "mixed.jsonl").write_text("\n".join(texts))
        stalled = attempt(*bank.send("--file", file, "--payment-id=mixed", "--timeout=10s"))
        assert stalled.returncode == 4 and "payment 1 is pending" in stalled.stderr
    finally:
        shared_devnet.run("upgrade", "lift", "--kind=transfer", "--key=net/operators")
    assert all(isinstance(it.outcome, Succeeded) for it in bank.client.pay(bank.key, texts, "mixed"))
    assert bank.received(bank.client.height + 3) == 1


def test_a_follower_passes_an_envelope_on(shared_devnet):
    bank, home = Bank(shared_devnet, "followed"), shared_devnet.folder / "follower"
    api = "http://" + follower(shared_devnet, home)
    with running([PROGRAM, "node", "--home", home], shared_devnet.folder / "follower.log"):
        eventually("the follower", lambda: fetch(f"{api}/v1/status"))
        ids = bank.post([calls.transfer(bank.account, "followed", 1)] * 40, "followed/1", api)["calls"]
        ends = [bank.outcome(id, api) for id in ids]
    assert {end["status"] for end in ends} == {"succeeded"} and len(set(ids)) == 40
    assert bank.received(max(end["height"] for end in ends)) == 40


def test_a_file_is_paid_once_through_a_kill_a_frozen_node_and_an_edit(shared_devnet):
    bank, file = Bank(shared_devnet, "staff"), shared_devnet.folder / "salaries.csv"
    rows = [f"Zoë {row};{bank.account};{'nobody' if row == 1500 else 'staff'};0,01" for row in range(4000)]

    def save(rows):
        file.write_text(
            "\r\n".join(["Salaries;;;", "Name;From;IBAN;Amount", *rows, ""]), encoding="utf-8-sig"
        )

    save(rows)
    (described := file.with_suffix(".toml")).write_text('ignore = ["Name"]\n[columns]\nto = "IBAN"\n')
    command = bank.send(
        "--file", file, "--payment-id=may", "--decimals=2", "--decimal-comma", "--map", described
    )
    with running([PROGRAM, *command], file.with_suffix(".log"), signal.SIGKILL):
        eventually("the first envelope", lambda: bank.client.paid(bank.key.member, "may"))

    save([*rows[:3000], rows[0], *rows[3000:]])
    edited = attempt(*command)
    assert edited.returncode == 1 and "has been used for other calls" in edited.stderr

    save(rows)
    with frozen(shared_devnet.pids[3]):
        ended = attempt(*command)
    report = json.loads(ended.stdout)
    assert (ended.returncode, report["succeeded"], report["unknown"]) == (3, 3999, 0)
    assert [row["line"] for row in report["rows"] if row["status"] == "failed"] == [1503]

    texts = read_payments(file, 2, decimal_comma=True, columns={"to": "IBAN"}, ignore=["Name"])
    again = bank.client.pay(bank.key, texts, "may")
    assert [it.id for it in again] == [row["id"] for row in report["rows"]] and isinstance(
        again[1500].outcome, Failed
    )
    assert bank.received(max(row["height"] for row in report["rows"]) + 3) == 3999


def test_a_list_with_a_malformed_call_sends_nothing_until_it_is_mended(shared_devnet):
    bank, file = Bank(shared_devnet, "mended"), shared_devnet.folder / "calls.jsonl"
    texts, known = [calls.transfer(bank.account, "mended", 1)] * 2100, []
    flawed = [*texts[:1100], '{"transfer": {}}', *texts[1101:]]
    file.write_text("\n".join(flawed))
    refused = attempt(*bank.send("--file", file, "--payment-id=june"))
    assert refused.returncode == 1 and "line 1101" in refused.stderr
    with pytest.raises(Refused, match="call 1100"):
        bank.client.pay(bank.key, flawed, "june")
    paid = bank.client.pay(bank.key, texts, "june", progress=known.append)
    assert all(isinstance(it.outcome, Succeeded) for it in paid) and (known[0], known[-1]) == (0, 2100)
    with pytest.raises(Refused, match="payment-id-reused"):
        bank.client.pay(bank.key, [*texts, texts[0]], "june")
    assert bank.received(bank.client.height) == 2100


def test_a_half_paid_list_is_not_shown_as_paid_and_its_nonces_cannot_be_guessed(shared_devnet):
    bank = Bank(shared_devnet, "half")
    texts = [calls.transfer(bank.account, "half", 1)] * 1025

    def interrupt(known):
        if known:
            raise InterruptedError

    with pytest.raises(InterruptedError):
        bank.client.pay(bank.key, texts, "half/1", progress=interrupt)
    asked = attempt(
        "--json",
        "tx",
        "status",
        "--payment-id=half/1",
        "--member",
        bank.key.member,
        "--node",
        ",".join(shared_devnet.apis),
    )
    assert (asked.returncode, json.loads(asked.stdout)["unknown"] > 0) == (4, True)
    assert bank.client.paid(bank.key.member, "half/1")[-1] is None

    bank.client.pay(bank.key, texts, "half/1")
    assert len(paid := bank.client.paid(bank.key.member, "half/1")) == 1025 and all(paid)
    path = f"{shared_devnet.apis[0]}/v1/payment-ids/%s?member={bank.key.member}&wait=60"
    one, other = (json.loads(fetch(path % id))["record"]["nonce"] for id in ["half%2F1", "half%2F1%231"])
    assert one[:16] == other[:16] and one[16:] != other[16:]


def test_load_checks_envelopes_and_ids(shared_devnet):
    options = ["--dir=net", "--envelopes", "--payment-ids", "--rate=400", "--duration=3s"]
    report = json.loads(attempt("--json", "load", *options, cwd=shared_devnet.folder).stdout)
    # How long a block takes on a busy machine is for benchmarks to judge.
    assert [it for it in report["problems"] if it["check"] != "budget"] == []
    assert report["writes"]["final"] == report["writes"]["submitted"] > 1200
    record = max((shared_devnet.folder / "net").glob("load-*.jsonl")).read_text()
    assert '{"enveloped"' in record and '{"barred"' in record
