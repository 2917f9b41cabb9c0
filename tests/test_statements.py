"""A bank's day: statements, searches and a mirror in PostgreSQL, through crashes and rules that none of them knows."""

import argparse
import csv
import io
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack, closing
from datetime import UTC, datetime

import psycopg
import pytest
import urllib3
from harness import (
    HANG_SECONDS,
    PROGRAM,
    ROOT,
    RUNTIMES,
    Devnet,
    attempt,
    eventually,
    fetch,
    follower,
    running,
    stepwise,
)
from mock_chain import MockNode
from postgres import Postgres
from stepwise_client import Balances, Client, Key, Pruned, Refused
from stepwise_mirror import __main__ as program
from stepwise_mirror.database import storable

GIANT = "DE77100000000000000000"
# Ids that PostgreSQL cannot hold, or that a careless escape would confuse.
ODD = ["nul\0id", "nul␀0id", "a\tb\nc\\N"]
MIRROR = [sys.executable, "-m", "stepwise_mirror"]
ENVIRONMENT = os.environ | {
    "PYTHONPATH": f"{ROOT}/clients/python/src:{ROOT}/clients/mirror/src",
    "STEPWISE_API_OPEN": "true",
}


def mirror(net, database, *arguments, node=None):
    command = [*MIRROR, *map(str, arguments), "--database", database, "--node", node or net.indexed]
    options = {"capture_output": True, "text": True, "timeout": HANG_SECONDS}
    return subprocess.run(command, cwd=net.folder, env=ENVIRONMENT, check=False, **options)


def new_mirror(net, *options):
    database = net.postgres.new_database()
    ended = mirror(net, database, "init", "--chain-id", net.chain, *options)
    assert ended.returncode == 0, ended.stderr
    return database


def rows(database, query):
    with psycopg.connect(database) as connection:
        return connection.execute(query).fetchall()


def mirrored(net, database):
    """Lets a mirror catch up, and gives its balances."""
    ended = mirror(net, database, "run", "--until", net.end)
    assert ended.returncode == 0, ended.stderr
    return {row[:3]: row[3] for row in rows(database, "SELECT * FROM stepwise.balances WHERE amount > 0")}


def saved(net, snapshot, *options):
    """Gives a snapshot's balances, and leaves them in a file of its name."""
    lines = attempt("snapshot", "balances", net.folder / snapshot, *options).stdout
    (net.folder / f"{snapshot}.jsonl").write_text(lines)
    accounts = [Balances.parse(json.loads(line)) for line in lines.splitlines()]
    return {(storable(it.account), *name): amount for it in accounts for name, amount in it.amounts.items()}


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    """Three upgrades under load, while the index, two mirrors of one database and that database all crash."""
    with ExitStack() as stack:
        net = stack.enter_context(Devnet(tmp_path_factory.mktemp("statements"), accounts=500))
        net.postgres, net.chain = stack.enter_context(Postgres()), net.run("status")["chain_id"]
        net.indexed = "http://" + follower(net, net.folder / "follower")
        net.client = Client([net.indexed], net.chain, timeout=HANG_SECONDS)
        saved(net, "genesis")
        shutil.copy(net.folder / "genesis.jsonl", net.folder / "genesis-whole.jsonl")
        net.database = new_mirror(net, "--balances=genesis.jsonl")

        def start(command, name=None):
            log = net.folder / f"{name or time.monotonic_ns()}.log"
            return stack.enter_context(running(command, log, signal.SIGKILL, env=ENVIRONMENT, cwd=net.folder))

        def send(kind, key="genesis/keys", **fields):
            return net.run("tx", "send", json.dumps({kind: fields}), f"--key={key}")

        commands = [[PROGRAM, "node", "--home=follower", "--statements"]]
        commands += 2 * [[*MIRROR, "run", "--database", net.database, "--node", ",".join(net.apis)]]
        processes, chance = list(map(start, commands)), random.Random(1)
        load = start(
            [PROGRAM, "load", "--dir=net", "--snapshot=genesis", "--rate=60", "--duration=1h"], "load"
        )
        for account in ["payer", "payee", *ODD]:
            send("open", "genesis/keys/0.key", account=account)
            send("transfer", **{"from": GIANT}, to=account, amount="100")
        for layout in [2, 3, 4]:
            code = RUNTIMES / f"marrow-v{layout}.wasm"
            height = net.schedule("--code", code)["height"]
            assert height < 600, net.run("upgrade", "status")["ended"]
            for number, command in enumerate(commands):
                time.sleep(chance.random())
                assert processes[number].poll() is None
                processes[number].kill()
                processes[number].wait()
                processes[number] = start(command)
            net.postgres.crash()
            net.postgres.start()
            net.status_when("the upgrade", lambda it, height=height: it["height"] >= height)
            assert net.await_phase("finished")["layout"] == layout
        net.paid = send("transfer", **{"from": "payer"}, to="payee", amount="7", reference="=INV,1")
        send("place_hold", account="payer", hold="1", amount="30")
        net.captured = send("capture", account="payer", hold="1", to="payee", amount="20", reference="INV-2")
        send("transfer", **{"from": "payee"}, to=GIANT, amount="1", reference="INV-2")
        net.status_when("more traffic", lambda it: it["height"] > net.captured["height"] + 6)
        load.send_signal(signal.SIGINT)
        load.wait()
        net.end = net.run("snapshot", "save", "--chain-id", net.chain, "--out=end")["height"]
        eventually(
            "the index", lambda: fetch(f"{net.indexed}/v1/statement?account=payee&from=1&to={net.end}")
        )
        assert [process.poll() for process in processes] == [None] * 3
        for process in processes[1:]:
            process.kill()
        yield net


def test_load_follows_calls_that_it_does_not_know_by_their_postings(net):
    report = (net.folder / "load.log").read_text()
    assert "Others sent 14 transactions" in report and "unchecked" not in report
    assert "0 against the books" in report and " 0 wrong" in report


def test_the_mirror_has_every_balance_and_every_call_once(net):
    balances = saved(net, "end")
    assert mirrored(net, net.database) == balances
    assert [balances[storable(it), "MRW", "available"] for it in ODD] == [100] * 3
    for row in stepwise("export", "--snapshot", net.folder / "end"):
        assert "owner" not in row or int(row["balance"]) == balances.get(
            (storable(row["account"]), "MRW", "available"), 0
        )
    page, listed = net.client.feed(1), []
    while page.calls:
        page, listed = net.client.feed(page.next), listed + [(it.id,) for it in page.calls]
    assert (
        len(listed) > 200
        and rows(net.database, "SELECT id FROM stepwise.calls ORDER BY height, index") == listed
    )


def test_a_members_mirror_follows_only_its_accounts_and_can_be_rewound(net):
    owner = ["--owner", net.client.account("payee").value.owner]
    accounts, balances = {name[0] for name in saved(net, "genesis", *owner)}, saved(net, "end", *owner)
    assert accounts and len(balances) < len(saved(net, "end"))
    database = new_mirror(net, "--balances=genesis.jsonl", *owner)
    assert mirrored(net, database) == balances

    assert mirror(net, database, "rewind", 10**9).returncode == 1
    assert mirror(net, database, "rewind", net.paid["height"]).returncode == 0
    assert rows(database, "SELECT next FROM stepwise.progress") == [(f"{net.paid['height'] + 1}.0",)]
    assert rows(database, "SELECT amount FROM stepwise.balances WHERE account = 'payee'") == [(107,)]
    assert (net.captured["id"],) in rows(database, "SELECT id FROM stepwise.reverted_calls")
    assert mirrored(net, database) == balances


def test_a_mirror_refuses_an_opening_that_is_malformed_or_lacks_an_account(net):
    saved(net, "genesis")
    first = (net.folder / "genesis.jsonl").read_text().splitlines()[0]
    (net.folder / "bad.jsonl").write_text(first + "\n{}\n")
    database = net.postgres.new_database()
    assert "line 2" in mirror(net, database, "init", "--chain-id", net.chain, "--balances=bad.jsonl").stderr
    one = ["--balances=genesis.jsonl", "--owner", net.client.account("payee").value.owner]
    assert "is of the whole ledger" in mirror(net, database, "init", "--chain-id", net.chain, *one).stderr
    assert "init" in mirror(net, database, "run").stderr

    end = json.loads((net.folder / "genesis.jsonl").read_text().splitlines()[-1])["end"]
    (net.folder / "short.jsonl").write_text(json.dumps(json.loads(first) | {"end": end | {"accounts": 1}}))
    database = new_mirror(net, "--balances=short.jsonl")
    assert "lack the money" in mirror(net, database, "run").stderr
    assert rows(database, "SELECT count(*) FROM stepwise.calls") == [(0,)]

    (net.folder / "ids.json").write_text(json.dumps(["payee", ODD[0]]))
    assert sorted(mirrored(net, new_mirror(net, "--accounts=ids.json")).values()) == [100, 126]
    stranger = ["--chain-id", net.chain, "--accounts=ids.json", "--owner", "ab" * 32]
    assert "'payee' is of the member" in mirror(net, net.postgres.new_database(), "init", *stranger).stderr


def test_statements_lead_from_the_genesis_to_the_last_snapshot_and_equal_the_feed(net):
    first, last = saved(net, "genesis"), saved(net, "end")
    for account in [GIANT, *ODD, *sorted({name[0] for name in first})[:40]]:
        statement = net.client.statements.statement(account, 1, net.end)
        running = Counter(statement.opening)
        for posting in (posting for call in statement.calls for posting in call.postings):
            running[posting.asset, posting.bucket] += posting.after - posting.before
        ends = [
            Counter({name[1:]: n for name, n in it.items() if name[0] == storable(account)})
            for it in (first, last)
        ]
        assert [Counter(statement.opening), Counter(statement.closing), running] == [*ends, ends[1]]
        assert statement.calls == net.client.feed(1, 10_000, account=account).calls


def test_a_statement_prints_as_a_table_json_and_csv(net):
    paid = net.client.statements.payment(net.paid["id"])
    start = datetime.fromtimestamp(paid.time_ms / 1000, UTC)
    asked = ["statement", "payee", "--from", start.isoformat(), "--node", f"{net.apis[0]},{net.indexed}"]
    assert attempt(*asked, "--timeout=2s").stdout == "", "the first has no index, and cannot confirm it"
    asked.append("--trust-either")
    assert [it["references"] for it in stepwise(*asked)["calls"]] == [["=INV,1"], ["INV-2"], ["INV-2"]]
    table = csv.DictReader(io.StringIO(attempt(*asked, "--csv").stdout))
    assert [(it["row"], it["change"], it["balance"], it["reference"]) for it in table] == [
        ("opening", "", "100", ""),
        ("posting", "7", "107", "'=INV,1"),
        ("posting", "20", "127", "INV-2"),
        ("posting", "-1", "126", "INV-2"),
        ("closing", "", "126", ""),
    ]
    assert ',"INV-2",' in attempt(*asked, "--csv").stdout, "a spreadsheet may split bare text at a semicolon"
    assert attempt(*asked).stdout.splitlines()[-1].split()[2:] == ["MRW", "available", "126"]
    assert net.client.statements.balance("payee", start).amounts == {("MRW", "available"): 100}
    past = stepwise("balance", "payee", "--at", paid.height, "--node", net.indexed)
    assert past["balances"] == [{"asset": "MRW", "bucket": "available", "amount": "107"}]


def test_a_search_finds_payments_and_nothing_is_answered_in_part(net):
    found = stepwise("payment", "--reference=INV-2", "--node", net.indexed)["calls"]
    assert len(found) == 2 and found[0]["id"] == net.captured["id"]
    assert [it.id for it in net.client.statements.payments("=INV,1")] == [net.paid["id"]]
    assert net.client.statements.payment("ab" * 32) is None
    for account, end in [("absent", None), ("payee", "2999-01-01"), ("payee", "yesterday")]:
        with pytest.raises(Refused, match="malformed"):
            net.client.statements.statement(account, 1, end)
    with pytest.raises(Pruned, match="before its first block"):
        net.client.statements.balance("payee", "2001-01-01")
    with pytest.raises(Pruned, match="--statements"):
        Client(net.apis[:1], net.chain).statements.statement("payee", 1)


def test_no_route_answers_for_a_height_that_the_node_lacks(net):
    later = net.client.status().height + 95
    paths = [f"balance?account=new&at={later}", f"statement?account=new&from=1&to={later}"]
    paths += [
        f"{path}&min_height={10**9}"
        for path in ("balance?account=payee", "statement?account=payee&from=1", "payments?reference=x")
        + ("feed?from=1", f"transactions/{'ab' * 32}?wait=0", "blocks/1/results?wait=0")
    ]
    for path in paths:
        answer = urllib3.request("GET", f"{net.indexed}/v1/{path}", timeout=HANG_SECONDS, retries=False)
        assert answer.json()["type"] == "urn:stepwise:not-yet", path


def test_a_mirror_stops_at_a_posting_that_shows_money_which_it_has_missed(net):
    database = new_mirror(net, "--balances=genesis-whole.jsonl")
    with psycopg.connect(database) as connection:
        connection.execute("UPDATE stepwise.balances SET amount = amount - 1 WHERE account = %s", [GIANT])
    assert f"lack the money of account '{GIANT}'" in mirror(net, database, "run", "--until", net.end).stderr


def test_a_rewind_cannot_keep_a_block_that_a_recovery_gave_up(net):
    database = new_mirror(net, "--balances=genesis-whole.jsonl")
    mirrored(net, database)
    loss = {"type": "urn:stepwise:malformed", "detail": "a recovery gave up the blocks after 8"}
    with closing(MockNode({})) as node:
        node.chain_id, node.faults["GET /v1/feed"] = net.chain, (400, loss, {})
        ended = [mirror(net, database, "rewind", height, node=node.url) for height in (9, 8)]
    assert [it.returncode for it in ended] == [1, 0] and "kept is 8" in ended[0].stderr


def test_a_mirror_that_was_opened_on_a_lost_block_stops(net):
    saved(net, "end")
    lines = (net.folder / "end.jsonl").read_text()
    block_hash = json.loads(lines.splitlines()[0])["block_hash"]
    (net.folder / "lost.jsonl").write_text(lines.replace(block_hash, "ab" * 32))
    ended = mirror(net, new_mirror(net, "--balances=lost.jsonl"), "run")
    assert ended.returncode == 1 and "that the chain does not have" in ended.stderr


def test_a_mirror_that_was_opened_on_a_lost_block_calls_no_block_complete(net):
    saved(net, "end")
    lines = [json.loads(it) for it in (net.folder / "end.jsonl").read_text().splitlines()]
    for height, complaint in [(lines[0]["height"], "the chain does not have"), (10**9, "the chain is at")]:
        lost = {"height": height, "block_hash": "ab" * 32}
        (net.folder / "lost.jsonl").write_text("".join(json.dumps(it | lost) + "\n" for it in lines))
        ended = mirror(net, new_mirror(net, "--balances=lost.jsonl"), "run", "--until=1")
        assert ended.returncode == 1 and complaint in ended.stderr, ended.stderr


def test_the_feed_confirms_no_hash_of_a_block_that_it_has_not_reached(net):
    def answer():
        body = urllib3.request("GET", f"{net.indexed}/v1/feed?from={10**9}-{'ab' * 32}", retries=False).json()
        return body.get("type") not in ("urn:stepwise:stale", "urn:stepwise:syncing") and body

    assert eventually("an answer", answer).get("type") == "urn:stepwise:not-yet"


def test_no_node_gives_the_outcome_of_a_transaction_of_another_chain(net):
    key = Key.load(net.folder / "genesis/keys/0.key")

    def answer(chain):
        sent = key.sign("{}", chain, net.client.status().height - 1, starts=1)
        said = urllib3.request("POST", f"{net.indexed}/v1/outcome", body=sent.to_json(), retries=False)
        return said.status != 503 and said.json()

    assert eventually("an answer", lambda: answer(net.chain))["status"] == "expired"
    assert eventually("an answer", lambda: answer("11" * 32)).get("type") == "urn:stepwise:bad-signature"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing shows where that branch began")
def test_known_issue_a_mirror_rewinds_from_a_branch_whose_recovery_was_lost_too(net):
    database = new_mirror(net, "--balances=genesis-whole.jsonl")
    mirror(net, database, "run", "--until", net.end).check_returncode()
    rows(database, "UPDATE stepwise.progress SET next = (complete_height + 1) || '.0.7' RETURNING next")
    ended = mirror(net, database, "rewind", 1)
    if "if its recovery was given up" in ended.stderr:
        pytest.fail(ended.stderr)
    assert ended.returncode == 0, ended.stderr


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no node knows that its chain has ended")
def test_known_issue_a_follower_of_a_chain_that_has_ended_gives_its_statements(tmp_path):
    with ExitStack() as stack:
        with Devnet(tmp_path, accounts=50) as ended:
            api = "http://" + follower(ended, "follower")
            node = [PROGRAM, "node", "--home", tmp_path / "follower", "--statements"]
            stack.enter_context(running(node, tmp_path / "follower.log"))
            balance = f"{api}/v1/balance?account={GIANT}"
            height = json.loads(eventually("the index", lambda: fetch(balance)))["height"]
        eventually("its last block to grow old", lambda: not fetch(f"{api}/v1/status"))
        if not fetch(f"{balance}&at={height}"):
            pytest.fail("it refuses a block that it holds")


def test_a_mirror_outlasts_a_standby_a_twins_lock_and_a_publication(net):
    database, log = new_mirror(net, "--balances=genesis-whole.jsonl"), net.folder / "waiting.log"
    command = [*MIRROR, "run", f"--until={net.end}", "--database", database, "--node", net.indexed]
    with psycopg.connect(database, autocommit=True) as twin:
        read_only = f"ALTER DATABASE {twin.info.dbname} SET default_transaction_read_only = "
        twin.execute(f"CREATE PUBLICATION reports FOR ALL TABLES; {read_only} on")
        with running(command, log, signal.SIGKILL, env=ENVIRONMENT) as copy:
            eventually("a complaint", lambda: "read-only" in log.read_text())
            with psycopg.connect(database, options="-c default_transaction_read_only=off") as locking:
                locking.execute("SELECT * FROM stepwise.progress FOR UPDATE")
                twin.execute(read_only + "off")
                eventually("a complaint", lambda: "lock timeout" in log.read_text())
            assert copy.wait(HANG_SECONDS) == 0


def test_a_mirror_restarts_behind_a_pooler_and_leaves_nothing_in_its_session(net):
    left = "SELECT current_setting('lock_timeout'), (SELECT count(*) FROM pg_prepared_statements)"
    with net.postgres.pooler() as port:
        database = new_mirror(net, "--balances=genesis-whole.jsonl") + port
        for _ in range(2):
            assert mirrored(net, database) == saved(net, "end")
            assert rows(database, left) == [("0", 0)]


def test_a_long_lived_call_is_not_signed_again_without_its_start(net):
    call, key = json.dumps({"open": {"account": "payer"}}), net.folder / "genesis/keys/0.key"
    signing = ["tx", "sign", call, "--key", key, "--chain-id", net.chain, "--expires=900"]
    nonce = stepwise(*signing, "--starts=5")["nonce"]
    assert Key.load(key).sign(call, net.chain, 900, starts=5).nonce[:16] == nonce[:16]
    assert "second payment" in attempt(*signing, "--nonce", nonce).stderr
    assert stepwise(*signing, "--nonce", nonce, "--starts=5")["nonce"] == nonce


def refusal_of(net, lines):
    (net.folder / "unfit.jsonl").write_text("".join(lines))
    return mirror(
        net, net.postgres.new_database(), "init", "--chain-id", net.chain, "--balances=unfit.jsonl"
    ).stderr


def test_a_mirror_refuses_balances_that_have_lost_a_whole_line(net):
    lines = (net.folder / "genesis-whole.jsonl").read_text().splitlines(keepends=True)
    for rest in (lines[:-1], lines[1:]):
        assert "lost or gained lines" in refusal_of(net, rest)


def test_a_mirror_passes_blank_lines_and_names_the_file_that_it_cannot_read(net):
    lines = (net.folder / "genesis-whole.jsonl").read_text().splitlines(keepends=True)
    assert "starts after block 0" in refusal_of(net, [*lines, "\r\n"])
    assert "line 1 of unfit.jsonl" in refusal_of(net, [json.dumps(json.loads(lines[0]) | {"height": 1e999})])
    init = ["init", "--chain-id", net.chain, "--accounts=genesis-whole.jsonl"]
    assert "genesis-whole.jsonl must hold" in mirror(net, net.postgres.new_database(), *init).stderr


def test_a_mirror_tells_a_member_without_accounts_to_open_one(net):
    assert "open one first" in refusal_of(net, [])


def test_a_mirror_refuses_the_balances_of_another_genesis(net):
    net.run("genesis", "generate", "--profile=standin", "--accounts=30", "--seed=99", "--out=rehearsal")
    saved(net, "rehearsal")
    database = new_mirror(net, "--balances=rehearsal.jsonl")
    assert "another genesis" in mirror(net, database, "run", "--until=1").stderr


def test_a_mirror_outlasts_a_twin_that_is_paused_in_a_copy(net):
    database = new_mirror(net, "--balances=genesis-whole.jsonl")
    with closing(psycopg.connect(database)) as twin:
        twin.execute("SELECT * FROM stepwise.progress FOR UPDATE")
        twin.pgconn.exec_(b"COPY stepwise.calls FROM STDIN")
        assert mirrored(net, database) == saved(net, "end")


def test_a_mirror_limits_its_wait_for_a_dark_database_unless_told_otherwise(net):
    database = net.postgres.new_database() + " keepalives_idle=77"
    with program.connect(argparse.Namespace(database=database)) as connection:
        limits = connection.info.get_parameters()
    assert (limits.get("tcp_user_timeout"), limits["keepalives_idle"]) == ("30000", "77")


def test_a_mirror_reads_its_authority_though_it_has_no_certificate(tmp_path):
    (authority := tmp_path / "ca.crt").write_text("not a certificate")
    options = argparse.Namespace(node=None, tls_cert=None, tls_key=None, tls_ca=authority, trust_either=False)
    with pytest.raises(ssl.SSLError):
        program.nodes(options, "11" * 32)
