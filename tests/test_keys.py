"""A bank moves its key into an HSM, loses it, and is helped by operators, all over TLS."""

import json
import time

import pytest
from access import PrivateNet, run_recipe
from harness import HANG_SECONDS, attempt, stepwise
from stepwise_client import Key, Refused, Rejected, Succeeded, Transaction, calls
from stepwise_client.nodes import Request


@pytest.fixture
def hsm(tmp_path, monkeypatch):
    """Gives the public half of hsm.key."""
    (tmp_path / "tokens").mkdir()
    (tmp_path / "softhsm.conf").write_text(f"directories.tokendir = {tmp_path}/tokens\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(tmp_path / "softhsm.conf"))
    run_recipe("integrate/keys.md", "bash", tmp_path)
    monkeypatch.setenv("STEPWISE_PKCS11_PIN", "4711")
    return stepwise("keys", "show", tmp_path / "hsm.key")["public"][0]


def test_a_bank_outlives_its_keys(tmp_path, hsm):
    with PrivateNet(tmp_path) as net:
        client, first = net.client("bank"), Key.load(tmp_path / "net/keys/0.key")
        by_hsm = ["--key=hsm.key", "--member", net.bank]
        net.send("bank", {"open": {"account": "ours"}})
        assert net.run_as("bank", "keys", "add", hsm, "--key=net/keys/0.key")["keys"] == sorted(
            [net.bank, hsm]
        )
        assert "cannot revoke itself" in net.attempt_as("bank", "keys", "revoke", hsm, *by_hsm).stderr
        assert "not among" in net.attempt_as("bank", "keys", "revoke", net.rival, *by_hsm).stderr

        unnamed = net.attempt_as("bank", "tx", "send", calls.open_account("x"), "--key=hsm.key")
        assert unnamed.returncode == 1 and net.bank in unnamed.stderr
        unnamed = client.sign(Key.load(tmp_path / "hsm.key"), calls.open_account("x"))
        assert isinstance(client.settle(unnamed, never_sent=True), Rejected)

        # A second run of either would fail, since the hold's id would be in use.
        ran, waiting = (client.sign(first, calls.place_hold("ours", hold, 0)) for hold in [1, 2])
        outcome = client.settle(ran)
        results = Request(f"/v1/blocks/{outcome.height}/results")
        shown = net.client("rival")._nodes.ask(results, dict, time.monotonic() + HANG_SECONDS)
        assert (shown["results"], shown["member"]) == ([], net.rival)
        assert net.run_as("bank", "keys", "revoke", net.bank, *by_hsm)["keys"] == [hsm]
        repeat = ["--expires", ran.expires, "--nonce", ran.nonce, "--chain-id", net.chain]
        again = net.run_as("bank", "tx", "send", ran.call, *repeat, *by_hsm)
        assert (again["id"], Succeeded(again["height"])) == (ran.id, outcome)
        assert client.members.keys(net.bank) == {hsm}
        assert isinstance(client.settle(waiting, never_sent=True), Rejected)
        in_hsm = Key.load(tmp_path / "hsm.key", net.bank)
        in_hsm._private._private.session.close()  # As a token does when it restarts.
        resigned = Transaction.from_json(in_hsm.resign(waiting).to_json(), net.chain)
        assert resigned.id == waiting.id and isinstance(client.settle(resigned), Succeeded)

        spare, rescue = net.run("keys", "new", "--count=2", "--out=next")["public"]
        assert client.members.add_key(in_hsm, spare) == {hsm, spare}
        assert client.members.revoke_key(Key.load(tmp_path / "next/0.key", net.bank), hsm) == {spare}
        with pytest.raises(Refused, match="does not sign"):
            client.members.add_key(in_hsm, hsm)

        # The key in the HSM becomes an operator's, and gives one of the four approvals that five operators need.
        decided = net.run("upgrade", "roster", "--add-operator", hsm, "--height=+30", "--key=net/operators")
        height = decided["decision"]["motion"]["action"]["roster"]["height"]
        net.status_when("the new roster", lambda status: status["height"] > height)
        net.run_as("operator", "upgrade", "member-keys", net.bank, rescue, "--out=motion.json")
        for key in ["net/operators/0.key", "net/operators/1.key", "net/operators/2.key", "hsm.key"]:
            tally = net.run_as("operator", "upgrade", "approve", "motion.json", "--key", key)
            assert bool(tally["decision"]) == (key == "hsm.key")
        net.send(
            "bank",
            {"release_hold": {"account": "ours", "hold": "2"}},
            "--key=next/1.key",
            "--member",
            net.bank,
        )

        net.run("snapshot", "save", "--chain-id", net.chain, "--out=snapshot")
        net.run("genesis", "from-snapshot", "snapshot", "--accept-loss", "--out=successor")
    hosts = ",".join(f"127.0.0.1:{port}" for port in range(7801, 7805))
    net.run(
        "node",
        "init",
        "--genesis=successor",
        "--operators=net/operators/public.txt",
        "--hosts",
        hosts,
        "--out=homes",
    )
    genesis = json.loads((tmp_path / "homes/node0/genesis.json").read_text())
    assert genesis["member_keys"] == [{"member": net.bank, "keys": [rescue]}]


def test_a_repeated_rescue_brings_no_revoked_key_back(devnet):
    member = devnet.run("keys", "show", "net/keys/0.key")["public"][0]
    rescue, later = devnet.run("keys", "new", "--count=2", "--out=next")["public"]
    command = ["upgrade", "member-keys", member, rescue, "--node", devnet.apis[0]]
    tallies = [devnet.run(*command, f"--key=net/operators/{operator}.key") for operator in range(4)]
    assert tallies[3] == tallies[2] and not devnet.run("upgrade", "status")["motions"]

    devnet.run("keys", "add", later, "--key=next/0.key", "--member", member)
    devnet.run("keys", "revoke", rescue, "--key=next/1.key", "--member", member)
    again = ["--again-after", str(tallies[3]["decision"]["number"])]
    refused = attempt(*command, "--key=net/operators", cwd=devnet.folder)
    assert refused.returncode == 1 and " ".join(again) in refused.stderr, refused.stderr
    assert devnet.run("keys", "list", "--member", member)["keys"] == [later]

    first, second = (devnet.run(*command, *again, "--key=net/operators") for _ in range(2))
    assert first == second and devnet.run("keys", "list", "--member", member)["keys"] == [rescue]


def test_an_import_revives_no_revoked_key_and_no_removed_member(devnet, tmp_path):
    robbed, removed = (devnet.run("keys", "show", f"net/keys/{it}.key")["public"][0] for it in [0, 1])
    [new] = devnet.run("keys", "new", "--out=next")["public"]
    devnet.run("tx", "send", calls.open_account("left"), "--key=net/keys/1.key")
    devnet.run("keys", "add", new, "--key=net/keys/0.key")
    devnet.run("keys", "revoke", robbed, "--key=next/0.key", "--member", robbed)
    devnet.run("upgrade", "remove-members", removed, "--key=net/operators")
    height = devnet.run("status")["height"]
    devnet.status_when("later blocks", lambda status: status["height"] > height + 3)
    devnet.run("snapshot", "save", "--out=last")
    rows = stepwise("export", "--snapshot=last", cwd=tmp_path)
    assert {row["member"]: row["keys"] for row in rows if "member" in row} == {robbed: [new], removed: []}
    for form in ["jsonl", "csv"]:
        file = tmp_path / f"rows.{form}"
        file.write_text(attempt("export", "--snapshot=last", "--format", form, cwd=tmp_path).stdout)
        refused = attempt("genesis", "import", file, "--out=again", cwd=tmp_path)
        assert (refused.returncode, "has changed its keys" in refused.stderr) == (1, True), refused.stderr


def test_a_card_is_signed_in_an_hsm_and_mistakes_are_named(tmp_path, hsm, monkeypatch):
    card = ["ceremony", "card", "--name=first", "--address=127.0.0.1:7701", "--out=keys"]
    stepwise(*card, "--operator-key=hsm.key", cwd=tmp_path)
    assert json.loads((tmp_path / "keys/card.json").read_text())["operator"] == hsm
    assert not (tmp_path / "keys/operator").exists()

    uri = (tmp_path / "hsm.key").read_text().strip()
    monkeypatch.setenv("STEPWISE_PKCS11_PIN", "wrong-pin")
    for text, complaint in [
        (uri, "PIN is incorrect"),
        (uri.replace("=bank", "=other"), "0 tokens"),
        (uri.replace("payments", "other") + "&pin-value=4711", "0 private"),
        (uri + ".gone", "cannot load"),
    ]:
        (tmp_path / "wrong.key").write_text(text)
        ended = attempt("keys", "show", "wrong.key", cwd=tmp_path)
        assert ended.returncode == 1 and complaint in ended.stderr and "4711" not in ended.stderr
