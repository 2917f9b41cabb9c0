"""What the payer, the payee, a mirror and an archive see of one envelope."""

import hashlib
import json
import os
from contextlib import ExitStack

import pytest
from access import PrivateNet
from harness import PROGRAM, eventually, fetch, follower, own_ports, running, stepwise
from postgres import Postgres
from stepwise_client import Key, calls
from test_statements import mirror, new_mirror, rows, saved


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    """The bank pays the rival's account in the middle of an envelope, whose last call fails."""
    with ExitStack() as stack:
        net = stack.enter_context(PrivateNet(tmp_path_factory.mktemp("envelope")))
        home, (port,) = net.folder / "follower", own_ports(1)
        net.indexed, net.url = "http://" + follower(net, home), f"https://localhost:{port}"
        net.add_listener(home, port)
        net.run("snapshot", "restore", "genesis", "--home", home)
        (net.folder / "blocks").mkdir()
        node = [PROGRAM, "node", "--home", home, "--statements", "--history-archive=blocks"]
        net.following = stack.enter_context(ExitStack())
        net.following.enter_context(running(node, net.folder / "follower.log", cwd=net.folder))

        net.send("rival", {"open": {"account": "theirs"}})
        saved(net, "genesis")
        accounts = stepwise("export", "--snapshot", net.folder / "genesis")
        net.payer = next(it["account"] for it in accounts if it.get("owner") == net.bank)
        texts = [
            calls.open_account("secret"),
            *(calls.transfer(net.payer, to, 1) for to in ("theirs", "none")),
        ]
        key, expires = Key.load(net.folder / "net/keys/0.key"), net.run("status")["height"] + 90
        net.body = json.loads(key.sign_envelope(texts, net.chain, expires, os.urandom(16), "payroll"))
        net.sent = net.ask("bank", "/v1/transactions", net.body).json()
        net.height = net.ask("bank", f"/v1/transactions/{net.sent['calls'][2]}?wait=60").json()["height"]
        eventually("the index", lambda: fetch(f"{net.indexed}/v1/payments?reference=x&to={net.height}"))
        yield net


def test_the_payer_sees_its_envelope_and_the_payee_only_its_call(net):
    period, (opened, paid, failed) = f"from={net.height}&to={net.height}", net.sent["calls"]
    places = [{"id": net.sent["id"], "index": index, "payment_id": "payroll"} for index in range(3)]
    own = net.ask("bank", f"/v1/feed?from={net.height}", url=net.url).json()["calls"]
    assert [(it["id"], it["envelope"]) for it in own] == list(zip(net.sent["calls"], places, strict=True))
    assert net.ask("bank", f"/v1/statement?account={net.payer}&{period}", url=net.url).json()["calls"] == [
        own[1]
    ]

    seen = [f"feed?from={net.height}", f"statement?account=theirs&{period}", f"payments?id={paid}&{period}"]
    pages = [net.ask("rival", f"/v1/{path}", url=net.url) for path in seen]
    assert [[it["id"] for it in page.json()["calls"]] for page in pages] == [[paid]] * 3
    others = [f"blocks/{net.height}/results", f"blocks/{net.height}", f"payments?id={opened}&{period}"]
    pages += [net.ask("rival", f"/v1/{path}", url=net.url) for path in others]
    for secret in ["payroll", "secret", net.sent["id"], net.body["nonce"], opened, failed]:
        assert not any(secret.encode() in page.data for page in pages), secret
    assert net.ask("rival", f"/v1/transactions/{failed}").json()["status"] == "unknown"
    assert net.ask("rival", "/v1/payment-ids/payroll").json()["record"] is None
    assert net.ask("rival", f"/v1/payment-ids/payroll?member={net.bank}").status == 403


def test_the_header_commits_to_each_calls_outcome(net):
    block, page = (json.loads(fetch(f"{net.apis[0]}/v1/blocks/{net.height}{it}")) for it in ("", "/results"))
    assert [it["id"] for it in page["results"]] == net.sent["calls"]
    receipts = (3).to_bytes(4, "little")
    for result in page["results"]:
        error = result.get("coded_error", result["error"])
        receipts += bytes.fromhex(result["id"]) + net.body["expires"].to_bytes(8, "little")
        receipts += b"\1" + len(error.encode()).to_bytes(4, "little") + error.encode() if error else b"\0"
    postings = hashlib.sha256(bytes.fromhex(page["postings"])).digest()
    assert hashlib.sha256(b"stepwise-receipts-v2" + postings + receipts).hexdigest() == block["receipts_hash"]


def test_a_mirror_and_the_archive_have_each_call(net):
    with Postgres() as net.postgres:
        database = new_mirror(net, "--balances=genesis.jsonl")
        assert mirror(net, database, "run", "--until", net.height).returncode == 0
        listed = rows(database, "SELECT id, succeeded FROM stepwise.calls ORDER BY height, index")
        assert listed[1:] == list(zip(net.sent["calls"], [True, True, False], strict=True))
    eventually("later blocks", lambda: fetch(f"{net.indexed}/v1/blocks/{net.height + 5}"))
    net.following.close()
    net.run("archive", "check", "blocks", "--chain-id", net.chain, "--from=1", "--until", net.height)
