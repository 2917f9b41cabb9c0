"""A bank reconciles from the feed and proves its balances, through an upgrade. Nodes that lie are caught."""

import copy
import json
import os
import signal
import subprocess
import threading
from collections import Counter
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
import requests
from harness import PROGRAM, Devnet, attempt, eventually, stepwise

GIANT = "DE77100000000000000000"
ACCOUNT = json.dumps({"account": {"account": GIANT}})
NOBODY = json.dumps({"account": {"account": "nobody"}})
HOLDS = json.dumps({"holds": {"account": GIANT}})
USD = {"currency": {"currency": "USD"}}

http = requests.Session()
http.trust_env = False


def ask(api, path, body, **parameters):
    text = body if isinstance(body, str) else json.dumps(body)
    return http.post(f"{api}{path}", data=text, params=parameters, timeout=90)


def send(network, call, key="genesis/keys"):
    """Gives the final status, whether the call succeeds or fails."""
    ended = attempt(
        "--json", "tx", "send", json.dumps(call), f"--key={key}", *node(network), cwd=network.folder
    )
    return json.loads(ended.stdout)


def node(network):
    return ["--node", network.apis[0]]


def trust(network):
    return ["--genesis", network.homes[0] / "genesis.json"]


def transfer(amount, **more):
    return {"transfer": {"from": GIANT, "to": "mine", "amount": str(amount), **more}}


def read_feed(apis, until, limit):
    """Reads from block 1 to the block `until`, asking the nodes in turn."""
    calls, cursor, complete = [], "1", 0
    while complete < until:
        apis = apis[1:] + apis[:1]
        page = http.get(f"{apis[0]}/v1/feed", params={"from": cursor, "limit": limit, "wait": 60}).json()
        assert len(page["calls"]) <= limit
        calls, cursor, complete = calls + page["calls"], page["next"], page["complete_height"]
    return [call for call in calls if call["height"] <= until]


def rows(snapshot):
    """Gives each account's balance, and each hold's amount, in the original currency."""
    exported = [row for row in stepwise("export", "--snapshot", snapshot) if "account" in row]
    return {(row["account"], row.get("hold")): int(row.get("balance") or row["amount"]) for row in exported}


def reconcile(books, calls):
    for entry in calls:
        [(name, call)] = json.loads(entry["call"]).items()
        if entry["status"] != "succeeded" or "currency" in call:
            continue
        if name == "transfer":
            books[call["from"], None] -= int(call["amount"])
            books[call["to"], None] += int(call["amount"])
        elif name == "open":
            books[call["account"], None] = 0
        elif name == "place_hold":
            books[call["account"], None] -= int(call["amount"])
            books[call["account"], str(call["hold"])] = int(call["amount"])
        else:
            books[call["account"], None] += books.pop((call["account"], str(call["hold"])))
    return books


@pytest.fixture(scope="module")
def migrating(tmp_path_factory):
    """A network that has made payments under both versions, and has converted almost nothing."""
    with Devnet(tmp_path_factory.mktemp("banks")) as network:
        network.sent = [send(network, {"open": {"account": "mine"}}, "genesis/keys/0.key")]
        network.sent += [send(network, transfer(5)), send(network, transfer(2**62))]
        network.run("proof", "get", ACCOUNT, "--out=before.json", *trust(network))
        network.refusal = ask(network.apis[0], "/v1/query", USD).json()
        network.lock_in("--items-per-block=1")
        network.await_phase("migrating")
        network.sent.append(send(network, transfer(7)))
        yield network


def test_proofs_hold_in_both_layouts_and_for_absence(migrating):
    exported = stepwise("export", "--snapshot", migrating.folder / "genesis")
    untouched = next(row for row in reversed(exported) if "owner" in row and row["account"] != GIANT)
    chain_id = migrating.run("status")["chain_id"]
    for query in ACCOUNT, HOLDS, NOBODY, json.dumps({"account": {"account": untouched["account"]}}):
        proven = migrating.run("proof", "get", query, "--chain-id", chain_id)
        assert proven["result"] == migrating.run("query", query)["result"]
        assert (proven["result"] is None) == (query == NOBODY)
    assert proven["result"] == untouched
    assert migrating.run("status")["migration"]["phase"] == "migrating"
    # A proof from under the old code still holds, and needs no node.
    assert stepwise("proof", "check", migrating.folder / "before.json", *trust(migrating))["verified"]
    assert attempt("proof", "get", ACCOUNT, *node(migrating)).returncode == 2, "nothing is trusted by default"


@contextmanager
def liar(answer):
    """Serves `answer` to every request."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(answer if isinstance(answer, bytes) else json.dumps(answer).encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def forgeries(network):
    true, other = (ask(network.apis[0], "/v1/proof", query).json() for query in (ACCOUNT, NOBODY))
    old = json.loads((network.folder / "before.json").read_text())
    richer = copy.deepcopy(true)
    richer["result"]["balance"] += "0"
    stored = GIANT.encode().hex()
    assert stored in true["proof"]
    return {
        "another balance": richer,
        "a denial": true | {"result": None},
        "a denial with the item withheld": other | {"query": ACCOUNT},
        "an edited page": true | {"proof": true["proof"].replace(stored, "00" + stored[2:])},
        "an old state under a new header": true | {"proof": old["proof"], "result": old["result"]},
        "an old state under a new height": old | {"height": true["height"]},
        "an edited header": old | {"height": 10**6, "header": old["header"] | {"height": 10**6}},
        "another block's seal": true | {"seal": old["seal"]},
        "no seal": true | {"seal": ""},
    }


def test_forged_answers_are_refused(migrating, tmp_path):
    for name, forged in forgeries(migrating).items():
        (tmp_path / "forged.json").write_text(json.dumps(forged))
        assert attempt("proof", "check", tmp_path / "forged.json", *trust(migrating)).returncode == 3, name
        with liar(forged) as url:
            ended = attempt("proof", "get", ACCOUNT, "--node", url, *trust(migrating))
            assert (ended.returncode, ended.stdout) == (3, ""), name
    with liar(forged) as url:
        nodes = f"{url},{migrating.apis[1]}"
        assert (
            stepwise("proof", "get", ACCOUNT, "--node", nodes, *trust(migrating))["result"]["account"]
            == GIANT
        )


def test_a_true_proof_of_the_wrong_thing_is_refused(migrating, tmp_path):
    old = json.loads((migrating.folder / "before.json").read_text())
    with liar(old) as url:
        get = ["proof", "get", "--node", url, *trust(migrating)]
        assert attempt(*get, ACCOUNT, "--max-age=1h").returncode == 0
        assert attempt(*get, ACCOUNT, "--max-age=1ms", "--timeout=1s").returncode == 4
        assert attempt(*get, ACCOUNT, "--max-age=1h", "--min-height", old["height"] + 1).returncode == 3
        assert attempt(*get, NOBODY, "--max-age=1h").returncode == 3
    other_chain = json.loads(trust(migrating)[1].read_text())
    other_chain["params"]["notice_blocks"] += 1
    (tmp_path / "genesis.json").write_text(json.dumps(other_chain))
    check = ["proof", "check", migrating.folder / "before.json", "--genesis", tmp_path / "genesis.json"]
    assert attempt(*check).returncode == 3


def test_a_proof_that_does_not_parse_is_false_and_the_next_node_is_asked(migrating):
    true = ask(migrating.apis[0], "/v1/proof", ACCOUNT).json()
    with liar(true | {"proof": true["proof"][:-1]}) as url:
        get = ["proof", "get", ACCOUNT, *trust(migrating), "--node"]
        assert attempt(*get, url).returncode == 3
        assert attempt(*get, f"{url},{migrating.apis[1]}").returncode == 0


@pytest.fixture(scope="module")
def replaced(tmp_path_factory):
    """A network with a proof from before a change of validators, and one from after it."""
    with Devnet(tmp_path_factory.mktemp("replaced")) as network:
        get = ["proof", "get", ACCOUNT, *trust(network), "--max-age=1h"]
        network.run(*get, "--out=before.json")
        network.run("devnet", "replace", "--dir=net", "--node=3")
        network.run(*get, "--out=whole.json")
        yield network, get


def test_a_block_from_before_a_known_handover_proves_nothing(replaced):
    devnet, get = replaced
    before, since = devnet.folder / "before.json", ["--since", devnet.folder / "whole.json"]
    check = ["proof", "check", before, *trust(devnet)]
    assert (attempt(*check).returncode, attempt(*check, *since).returncode) == (0, 3)
    with liar(before.read_bytes()) as url:
        assert attempt(*get, "--node", url, *since, "--timeout=1s").returncode == 4
        given = stepwise(*get, "--node", f"{url},{devnet.apis[0]}")
    assert given["height"] > json.loads(before.read_text())["height"]


def test_a_saved_proof_has_every_handover_that_checked_it(replaced):
    devnet, get = replaced
    whole = json.loads((devnet.folder / "whole.json").read_text())
    assert whole.pop("handovers")
    with liar(whole) as url:
        devnet.run(*get, "--node", url, "--since=whole.json", "--out=saved.json")
    assert devnet.run("proof", "check", "saved.json", *trust(devnet))["verified"]


def test_a_node_that_is_still_opening_its_data_is_worth_asking_again():
    unavailable = b"\0"
    with liar(unavailable) as url:
        ended = attempt("proof", "get", ACCOUNT, "--node", url, "--timeout=1s", "--chain-id", "0" * 64)
    assert ended.returncode == 4


def test_a_bank_learns_of_a_currency_and_reconciles_from_the_feed(migrating):
    api = migrating.apis[0]
    assert migrating.refusal["type"] == "urn:stepwise:bad-query"
    assert ask(api, "/v1/query", USD).json()["result"] is None
    issuer = migrating.run("keys", "show", "genesis/keys/0.key")["public"][0]
    add = json.dumps({"add_currency": {"currency": "USD", "decimals": 2, "issuer": issuer}})
    call = ["upgrade", "call", add, "--key=net/operators", *node(migrating)]
    first = migrating.run(*call)["decision"]["number"]
    attempt(*call, f"--again-after={first}", cwd=migrating.folder)
    assert ask(api, "/v1/query", USD).json()["result"]["decimals"] == 2
    issue = {"issue": {"currency": "USD", "to": GIANT, "amount": "900"}}
    sent = migrating.sent + [send(migrating, issue, "genesis/keys/0.key")]
    sent.append(send(migrating, transfer(3, currency="USD")))

    migrating.run("upgrade", "pace", "--unlimited", "--key=net/operators")
    # Only a source of traffic: its verdict depends on block times.
    attempt(
        "load", "--keys=genesis/keys", "--rate=200", "--duration=3s", *node(migrating), cwd=migrating.folder
    )
    migrating.await_phase("finished")
    height = migrating.run("snapshot", "save", "--out=after")["height"]

    calls = read_feed(migrating.apis, height, limit=7)
    assert calls == read_feed([api], height, limit=10_000)
    assert Counter(call["id"] for call in calls).most_common(1)[0][1] == 1
    assert [call["status"] for call in calls if call["signer"] is None] == ["succeeded", "failed"]
    members = [{field: call[field] for field in sent[0]} for call in calls if call["signer"]]
    assert members[: len(sent)] == sent
    assert [status["status"] for status in sent].count("failed") == 1
    assert len(calls) > 100
    assert reconcile(rows(migrating.folder / "genesis"), calls) == rows(migrating.folder / "after")


def test_the_feed_waits_and_refuses_what_no_page_gave(migrating):
    def page(**parameters):
        return http.get(f"{migrating.apis[0]}/v1/feed", params=parameters, timeout=90)

    coming = migrating.run("status")["height"] + 3
    assert page(**{"from": coming, "wait": 60}).json()["complete_height"] >= coming
    assert page(**{"from": "999999.3"}).json()["next"] == "999999.3"
    for parameters in {}, {"from": "1.99999"}, {"from": "-1"}, {"from": 1, "limit": 0}:
        assert page(**parameters).json()["type"] == "urn:stepwise:malformed"


def test_a_successor_chain_and_its_predecessor_refuse_each_others_cursors(migrating, tmp_path):
    old = migrating.run("feed", "--from=1", "--limit=1")["next"]
    migrating.run("snapshot", "save", "--out", tmp_path / "last")
    stepwise("genesis", "from-snapshot", "last", "--out=genesis", "--accept-loss", cwd=tmp_path)
    up = stepwise("devnet", "up", "--dir=net", "--genesis=genesis", "--block-time=300ms", cwd=tmp_path)
    try:
        first, second = (node["api"] for node in up["nodes"][:2])
        new = stepwise("feed", "--from=1", "--node", first)["next"]
        assert stepwise("feed", "--from", new, "--node", second)["calls"] == []
        for cursor, api in (old, first), (new, migrating.apis[0]):
            ended = attempt("feed", "--from", cursor, "--node", api)
            assert (ended.returncode, "change of chain" in ended.stderr) == (1, True), ended.stderr
        bare = ["feed", "--from=3", "--node", first]
        chains = [[], ["--chain-id", migrating.run("status")["chain_id"]], ["--chain-id", up["chain_id"]]]
        assert [attempt(*bare, *chain).returncode for chain in chains] == [1, 1, 0]
    finally:
        stepwise("devnet", "down", "--dir=net", cwd=tmp_path)


def test_a_node_without_the_block_says_so_and_the_command_asks_the_next(migrating):
    api, home = migrating.apis[3], migrating.homes[3]
    migrating.run("snapshot", "save", "--out=recent")
    os.kill(migrating.pids[3], signal.SIGKILL)
    restore = ["snapshot", "restore", migrating.folder / "recent", "--home", home, "--discard-newer"]
    eventually("the node's lock to be free", lambda: attempt(*restore).returncode == 0)
    with subprocess.Popen([PROGRAM, "node", "--home", home], stderr=subprocess.DEVNULL) as process:
        try:
            migrating.status_when("the restored node", bool, node=3)
            refusal = http.get(f"{api}/v1/feed?from=1", timeout=90)
            assert (refusal.status_code, refusal.json()["type"]) == (410, "urn:stepwise:pruned")
            assert attempt("feed", "--from=1", "--node", api).returncode == 1
            page = stepwise("feed", "--from=1", "--trust-either", "--node", f"{api},{migrating.apis[0]}")
            assert page["calls"][0]["id"] == migrating.sent[0]["id"]
        finally:
            process.kill()
