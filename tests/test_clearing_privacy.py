"""What references, holds and a mirror show to a member with its own certificate."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import contextmanager

import pytest
from access import PrivateNet
from harness import HANG_SECONDS, PROGRAM, ROOT, attempt, eventually, fetch, follower, own_ports, running
from postgres import Postgres
from stepwise_client import Client, Key, Tls


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    modules = ["marrow-v2", "marrow-v3", "marrow-v4"]
    with PrivateNet(tmp_path_factory.mktemp("clearing"), modules=modules) as network:
        network.send("bank", {"open": {"account": "ours"}})
        network.send("rival", {"open": {"account": "theirs"}})
        yield network


def test_no_error_tells_a_right_guess_at_anothers_hold_from_a_wrong_one(net):
    hold = {"account": "theirs", "hold": 1, "amount": 0, "to": "theirs", "price": {"amount": 4}}
    net.send("rival", {"place_hold": hold | {"reference": "DEAL"}})
    client, key = net.client("bank"), Key.load(net.folder / "net/keys/0.key")
    guesses = [{}, {"hold": 2}, {"amount": 1}, {"reference": "other"}]
    outcomes = [client.settle(client.sign(key, json.dumps({"exchange": hold | it}))) for it in guesses]
    assert {it.error for it in outcomes} == {"the signer does not own the account"}


def test_a_long_search_does_not_point_at_anothers_payment(net):
    home, (port,) = net.folder / "searched", own_ports(1)
    api, url = follower(net, home), f"https://localhost:{port}"
    net.add_listener(home, port)
    client, key = net.client("rival"), Key.load(net.folder / "net/keys/1.key")
    call = json.dumps({"transfer": {"from": "theirs", "to": "theirs", "amount": 0, "reference": "MANY"}})
    for _ in range(11):
        # Asking the nodes for each would take minutes, and a new follower fetches only a few seconds' worth of blocks.
        first = client.sign(key, call, life=HANG_SECONDS)
        payments = [key.sign(call, net.chain, first.expires, starts=first.starts) for _ in range(1000)]
        net.ask("rival", "/v1/transactions", [json.loads(it.to_json()) for it in payments])
        paid = client.settle(payments[-1])
    path = f"/v1/payments?reference=MANY&to={paid.height}"
    with running([PROGRAM, "node", "--home", home, "--statements"], net.folder / "searched.log"):
        eventually("the index", lambda: fetch(f"http://{api}{path}"))
        assert not net.ask("bank", path, url=url).json()["next"]


def test_a_search_does_not_point_at_anothers_payment_with_the_same_reference(net):
    home, (port,) = net.folder / "indexed", own_ports(1)
    api, url = follower(net, home), f"https://localhost:{port}"
    net.add_listener(home, port)
    for who, account in [("bank", "ours"), ("rival", "theirs")]:
        paid = net.send(who, {"transfer": {"from": account, "to": account, "amount": 0, "reference": "X"}})
    path = f"/v1/payments?reference=X&limit=1&to={paid['height']}"
    with running([PROGRAM, "node", "--home", home, "--statements"], net.folder / "indexed.log"):
        eventually("the index", lambda: fetch(f"http://{api}{path}"))
        pages = [net.ask(who, path, url=url).json() for who in ["bank", "operator"]]
    assert [(len(it["calls"]), bool(it["next"])) for it in pages] == [(1, False), (1, True)]


def test_a_running_client_shows_the_certificate_that_its_files_hold_now(net, tmp_path):
    files = [shutil.copy(net.folder / f"bank.{kind}", tmp_path) for kind in ("crt", "key")]
    client = Client(net.urls, net.chain, tls=Tls(*files, net.folder / "ca.crt"), timeout=HANG_SECONDS)
    shown = []
    for kind in ("crt", "key"):
        shown.append(client.feed(net.run("status")["height"], limit=1).owner)
        shutil.copy(net.folder / f"rival.{kind}", tmp_path / f"bank.{kind}")
    shown.append(client.feed(net.run("status")["height"], limit=1).owner)
    assert shown == [net.bank, net.bank, net.rival]


@contextmanager
def new_mirror(net, urls):
    """Gives the mirror's command on an empty database. Its first argument says whose certificate it shows."""
    variables = os.environ | {"PYTHONPATH": f"{ROOT}/clients/python/src:{ROOT}/clients/mirror/src"}
    options = {"cwd": net.folder, "env": variables, "capture_output": True, "timeout": HANG_SECONDS}
    with Postgres() as postgres:
        common = ["--database", postgres.new_database(), "--node", ",".join(urls), "--tls-ca=ca.crt"]

        def mirror(who, *arguments):
            command = [sys.executable, "-m", "stepwise_mirror", *arguments, *common]
            command += [f"--tls-cert={who}.crt", f"--tls-key={who}.key"]
            return subprocess.run(command, check=False, **options)

        yield mirror


def test_a_mirror_of_the_whole_ledger_takes_no_page_from_a_members_feed(net):
    (net.folder / "all.jsonl").write_text(attempt("snapshot", "balances", net.folder / "marrow-v4").stdout)
    with new_mirror(net, net.urls) as mirror:
        assert mirror("bank", "init", "--chain-id", net.chain, "--balances=all.jsonl").returncode == 0
        assert f"is of the member {net.bank}" in mirror("bank", "run", "--until=1").stderr.decode()
        assert mirror("operator", "run", "--until=1").returncode == 0


def test_a_member_cannot_open_a_mirror_of_the_whole_ledger_from_its_own_accounts(net):
    home, (port,) = net.folder / "opening", own_ports(1)
    api = follower(net, home)
    net.add_listener(home, port)
    (net.folder / "ids.json").write_text('["ours"]')
    init = ["bank", "init", "--chain-id", net.chain, "--accounts=ids.json"]
    with (
        running([PROGRAM, "node", "--home", home, "--statements"], net.folder / "opening.log"),
        new_mirror(net, [f"https://localhost:{port}"]) as mirror,
    ):
        opened = net.send("bank", {"transfer": {"from": "ours", "to": "ours", "amount": 0}})["height"]
        eventually("the index", lambda: fetch(f"http://{api}/v1/balance?account=ours&at={opened}"))
        refused = mirror(*init)
        assert refused.returncode == 1 and f"gets is of the member {net.bank}" in refused.stderr.decode()
        assert mirror(*init, "--owner", net.bank).returncode == 0
