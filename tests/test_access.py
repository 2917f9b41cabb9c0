"""Who may see what, on the TLS listener and on the plain one."""

import hashlib
import http.client
import json
import os
import ssl
import subprocess
from datetime import UTC, datetime, timedelta

import pytest
import urllib3
from access import PrivateNet
from cryptography import x509
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key
from harness import (
    HANG_SECONDS,
    PROGRAM,
    ROOT,
    RUNTIMES,
    attempt,
    eventually,
    fetch,
    follower,
    own_ports,
    running,
    stepwise,
)
from stepwise_client import Client, Key, Refused, Succeeded, Unavailable, calls

SECRET = "rivals-secret"


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    """In the middle of a migration, with an open motion that names the rival's account."""
    with PrivateNet(tmp_path_factory.mktemp("private")) as network:
        network.own = network.send("bank", {"open": {"account": "ours"}})
        network.send("rival", {"open": {"account": SECRET}})
        hold = {"account": SECRET, "hold": "1", "amount": "0", "memo": SECRET}
        network.other = network.send("rival", {"place_hold": hold})
        code = RUNTIMES / "marrow-v2.wasm"
        network.lock_in("--code", code, "--items-per-block=1")
        network.await_phase("migrating")
        network.run("upgrade", "pause", "--key=net/operators")
        network.run("upgrade", "call", json.dumps({"open": {"account": SECRET}}), "--key=net/operators/0.key")
        yield network


def query(account):
    return {"account": {"account": account}}


def test_no_route_shows_a_member_anything_of_another(net):
    places = {"height": net.other["height"], "sequence": 0, "hash": net.run("status")["code_hash"]}
    marks = [SECRET, SECRET.encode().hex(), net.other["id"]]

    def routes_that_show(who):
        for route, methods in json.loads((ROOT / "docs/openapi.json").read_text())["paths"].items():
            path = route.format(id=net.rival if "members" in route else net.other["id"], **places)
            for method, operation in methods.items():
                wanted = {it["name"] for it in operation.get("parameters", []) if it.get("required")}
                given = "&".join(it for it in ["from=1", f"account={SECRET}"] if it.split("=")[0] in wanted)
                answer = net.ask(who, f"{path}?{given}", query(SECRET) if method == "post" else None)
                # An answer may repeat the id that was asked for.
                text = answer.data.decode("latin-1").replace(f'"{net.other["id"]}","status":"unknown"', "")
                if any(mark in text for mark in marks):
                    yield route

    shown = set(routes_that_show("operator"))
    assert shown >= {
        "/v1/query",
        "/v1/proof",
        "/v1/feed",
        "/v1/status",
        "/v1/transactions/{id}",
        "/v1/upgrade",
    }
    assert "/v1/blocks/{height}/results" in set(routes_that_show("rival"))
    assert [*routes_that_show("bank"), *routes_that_show("monitor"), *routes_that_show("node")] == []
    for path, allowed in [
        ("/metrics", ["monitor", "operator"]),
        ("/", ["bank", "monitor", "operator"]),
        ("/v1/briefing", ["operator"]),
        ("/v1/validators", ["operator"]),
        ("/v1/node", ["operator"]),
    ]:
        assert [who for who in ["bank", "monitor", "operator"] if net.ask(who, path).status == 200] == allowed
    assert net.rival not in net.ask("bank", "/v1/status").data.decode()


def test_a_query_tells_another_members_account_from_an_absent_one_in_no_way(net):
    asked = [
        query(SECRET),
        query("absent"),
        {"holds": {"account": SECRET}},
        {"hold": {"account": SECRET, "hold": 2}},
    ]
    answers = [net.ask("bank", route, body) for route in ["/v1/query", "/v1/proof"] for body in asked]
    assert {(it.status, it.data) for it in answers} == {(403, answers[0].data)}
    assert net.run_as("rival", "query", json.dumps(asked[2]))["result"]["holds"][0]["memo"] == SECRET
    assert net.run_as("rival", "query", json.dumps(asked[3]))["result"] is None
    dollars = {"currency": "USD", "decimals": 2, "issuer": net.rival}
    added = net.run("upgrade", "call", json.dumps({"add_currency": dollars}), "--key=net/operators")
    fresh = f"--min-height={added['decision']['height']}"
    assert net.run_as("bank", "query", '{"currency": {"currency": "USD"}}', fresh)["result"]["decimals"] == 2


def test_a_member_acts_only_in_its_own_name_and_copies_no_ledger(net):
    theirs = net.client("rival").sign(Key.load(net.folder / "net/keys/1.key"), calls.open_account("x"))
    for route in ["/v1/transactions", "/v1/outcome"]:
        assert net.ask("bank", route, json.loads(theirs.to_json())).status == 403
    assert net.ask("bank", f"/v1/members/{net.rival}").status == 403
    save = ["snapshot", "save", "--chain-id", net.chain, "--out=snapshot"]
    assert "another role" in net.attempt_as("bank", *save).stderr
    net.run_as("operator", *save)


def test_a_payment_id_is_its_members_alone(net):
    key = Key.load(net.folder / "net/keys/1.key")
    (paid,) = net.client("rival").pay(key, [calls.open_account("named")], "invoice-1")
    path = f"/v1/payment-ids/invoice-1?min_height={paid.outcome.height}&wait=0"
    assert net.ask("rival", path).json()["record"]["calls"][0]["id"] == paid.id
    assert net.ask("bank", path).json()["record"] is None
    assert net.ask("bank", f"{path}&member={net.rival}").status == 403
    probe = {
        "signer": net.rival,
        "expires": paid.outcome.height + 50,
        "payment_id": "invoice-1",
        "call": "{}",
    }
    assert [net.ask(who, "/v1/check", probe).status for who in ["bank", "rival"]] == [403, 409]
    assert net.ask("bank", f"/v1/transactions/{paid.id}").json()["status"] == "unknown"


def test_a_member_sees_the_outcome_of_a_payment_that_it_sent_elsewhere(net):
    sent = net.run("tx", "send", '{"open": {"account": "elsewhere"}}', "--key=net/keys/0.key")
    assert net.run_as("bank", "tx", "status", sent["id"], "--wait=60s") == sent


def test_a_members_proof_needs_over_a_third_of_the_validators_and_shows_no_neighbour(net):
    get = ["proof", "get", json.dumps(query("ours")), "--genesis", net.homes[0] / "genesis.json"]

    def check(proof, *options):
        (net.folder / "checked.json").write_text(json.dumps(proof))
        return attempt("proof", "check", net.folder / "checked.json", *get[3:], *options).returncode

    assert net.run_as("bank", *get, "--out=signed.json")["result"]["owner"] == net.bank
    signed = json.loads((net.folder / "signed.json").read_text())
    result, rest = signed["proof"][: -2 * (4 + 2 * 96)], signed["proof"][-2 * 2 * 96 :]
    assert json.loads(bytes.fromhex(result)[5:]) == signed["result"], (
        "it holds two signatures, and the answer"
    )
    assert check(signed) == 0
    richer = signed["proof"].replace(b'"balance":"0"'.hex(), b'"balance":"9"'.hex())
    assert check(signed | {"proof": richer, "result": signed["result"] | {"balance": "9"}}) == 3
    assert check(signed | {"query": json.dumps(query(SECRET))}) == 3
    for fewer in ["00000000", "01000000" + rest[:192], "02000000" + 2 * rest[:192]]:
        assert check(signed | {"proof": result + fewer}) == 3
    assert "too few validators" in net.attempt_as("bank", *get, "--node", net.urls[0]).stderr

    sizes = {}
    for form in ["full", "compact"]:
        assert net.ask("bank", f"/v1/proof?form={form}", query("ours")).status == 403
        assert (
            net.run_as("operator", *get, "--form", form, f"--out={form}.json")["result"] == signed["result"]
        )
        sizes[form] = (net.folder / f"{form}.json").stat().st_size
    assert sizes["compact"] * 8 < sizes["full"]
    compact = json.loads((net.folder / "compact.json").read_text())
    modules = [f"--code={RUNTIMES}/marrow-v{version}.wasm" for version in [1, 2]]
    assert [check(compact, *modules), check(compact | {"result": None}, *modules)] == [0, 3]


def test_python_pays_and_reads_with_a_certificate(net):
    client = net.client("bank")
    payment = client.sign(Key.load(net.folder / "net/keys/0.key"), calls.transfer("ours", "ours", 0))
    assert isinstance(client.settle(payment, never_sent=True), Succeeded)
    assert client.account("ours").value.owner == net.bank
    with pytest.raises(Refused, match="forbidden"):
        client.account(SECRET)


def test_a_members_status_agrees_with_a_whole_one_once_the_chain_has_had_a_change(net):
    net.run("upgrade", "roster", "--height=+100000", f"--add-operator={net.rival}", "--key=net/operators")
    mixed = [net.apis[0], net.urls[1]]
    assert net.run_as("bank", "status", "--node=" + ",".join(mixed))["roster_change"]["ending"] is None
    assert Client(mixed, net.chain, tls=net.tls("bank"), timeout=HANG_SECONDS).status().body["roster_change"]
    assert net.rival not in net.ask("bank", "/v1/status").data.decode()
    net.run("upgrade", "cancel", "--change=roster", "--key=net/operators")


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="a member's page is never equal to a whole one")
def test_known_issue_a_members_search_agrees_with_a_whole_one(net):
    home, (port,) = net.folder / "twofold", own_ports(1)
    api = follower(net, home)
    net.add_listener(home, port)
    with running([PROGRAM, "node", "--home", home, "--statements"], net.folder / "twofold.log"):
        sent = net.send("bank", json.loads(calls.transfer("ours", "ours", 0)))
        eventually(
            "the index", lambda: sent["id"] in (fetch(f"http://{api}/v1/payments?id={sent['id']}") or "")
        )
        client = Client(
            [f"http://{api}", f"https://localhost:{port}"], net.chain, tls=net.tls("bank"), timeout=2
        )
        assert client.statements.payments("rent", sent["height"], sent["height"]) == []


def test_a_member_gets_only_its_own_postings_statements_and_payments(net):
    home, (port,) = net.folder / "indexed", own_ports(1)
    api, url = follower(net, home), f"https://localhost:{port}"
    net.add_listener(home, port)
    fund = calls.transfer("DE77100000000000000000", SECRET, 987_654_321)
    net.run("tx", "send", fund, "--key=genesis/keys")
    net.send("bank", {"open": {"account": "paid"}})
    paid = net.send("rival", json.loads(calls.transfer(SECRET, "paid", 5)))
    with running([PROGRAM, "node", "--home", home, "--statements"], net.folder / "indexed.log"):
        eventually(
            "the index", lambda: fetch(f"http://{api}/v1/statement?account=paid&from=1&to={paid['height']}")
        )
        for path in ["feed?from=1", "statement?account=paid&from=1", f"payments?id={paid['id']}"]:
            answer = net.ask("bank", f"/v1/{path}", url=url)
            call = answer.json()["calls"][-1]
            assert (call["id"], call["excerpt"], [it["after"] for it in call["postings"]]) == (
                paid["id"],
                True,
                ["5"],
            )
            assert b"987654316" not in answer.data and json.loads(call["call"])["transfer"]["from"] == SECRET
        found = [
            net.ask(who, f"/v1/payments?id={net.other['id']}", url=url).json()["calls"]
            for who in ["bank", "rival"]
        ]
        assert list(map(len, found)) == [0, 1]
        for path in ["feed?from=1&", "statement?from=1&", "balance?"]:
            answers = [net.ask("bank", f"/v1/{path}account={it}", url=url) for it in [SECRET, "absent"]]
            assert {(it.status, it.data) for it in answers} == {(403, answers[0].data)}
        assert net.ask("bank", f"/v1/feed?from=1&owner={net.rival}", url=url).status == 403


def test_a_withdrawal_reaches_an_open_connection_and_a_broken_list_lets_nobody_in(net):
    def is_let_in(who):
        return net.ask(who, "/v1/genesis").status == 200

    with pytest.raises(urllib3.exceptions.HTTPError):
        is_let_in("forger")
    withdrawn = net.homes[0] / "tls/withdrawn.crt"
    assert is_let_in("spare")
    withdrawn.write_text((net.folder / "spare.key").read_text())
    eventually("the refusal of all", lambda: not is_let_in("bank"))
    withdrawn.write_text((net.folder / "spare.crt").read_text())
    eventually("the withdrawal", lambda: is_let_in("bank") and not is_let_in("spare"))
    assert "withdrawn" in net.attempt_as("spare", "status", "--node", net.urls[0]).stderr


@pytest.fixture
def withdrawn(net):
    """The second node's list, which starts and ends empty."""

    def empty():
        path.unlink(missing_ok=True)
        path.touch()
        eventually("an empty list", lambda: admitted(net) == ["bank", "spare"])

    path = net.homes[1] / "tls/withdrawn.crt"
    empty()
    yield path
    empty()


def admitted(net):
    return [who for who in ["bank", "spare"] if net.ask(who, "/v1/genesis", url=net.urls[1]).status == 200]


def test_a_withdrawal_ends_open_requests_and_leaves_no_route(net, withdrawn):
    body, address = json.dumps(query("ours")).encode(), net.urls[1].removeprefix("https://")
    link = http.client.HTTPSConnection(address, context=net.tls("spare").context())
    link.request("POST", "/v1/query", headers={"Content-Length": len(body), "Expect": "100-continue"})
    assert link.sock.recv(100).startswith(b"HTTP/1.1 100")
    withdrawn.write_text((net.folder / "spare.crt").read_text())
    assert link.getresponse().status == 403
    eventually("the withdrawal", lambda: admitted(net) == ["bank"])
    assert net.ask("spare", "/readyz", url=net.urls[1]).status == 403
    assert [net.ask(who, "/v1/witness", {}, net.urls[1]).status for who in ["spare", "bank"]] == [403, 403]


@pytest.mark.parametrize("damage", ["dash", "first line", "both lines", "utf-16", "link"])
def test_a_list_that_cannot_be_read_whole_lets_nobody_in(net, withdrawn, damage):
    sound, entry = ((net.folder / f"{who}.crt").read_bytes() for who in ["rival", "spare"])
    lines = entry.splitlines(keepends=True)
    remains = {"dash": entry[1:], "first line": b"".join(lines[1:]), "both lines": b"".join(lines[1:-1])}
    remains["utf-16"] = entry.decode().encode("utf-16-le")
    if damage == "link":
        withdrawn.unlink()
        withdrawn.symlink_to("away")
    else:
        withdrawn.write_bytes(sound + remains[damage])
    eventually("the refusal of all", lambda: not admitted(net))


def test_a_described_entry_counts_and_stays_withdrawn_while_its_folder_is_away(net, withdrawn):
    log, aside = net.homes[1] / "node.log", net.homes[1] / "tls.old"
    withdrawn.write_bytes(
        subprocess.check_output(["openssl", "x509", "-text", "-in", net.folder / "spare.crt"])
    )
    eventually("the withdrawal", lambda: admitted(net) == ["bank"])
    withdrawn.parent.rename(aside)
    eventually("a reading", lambda: "No such file" in log.read_text())
    meanwhile = admitted(net)
    aside.rename(withdrawn.parent)
    assert meanwhile == ["bank"]


def test_a_follower_keeps_its_certificate_and_asks_for_its_token(net):
    home, api = net.folder / "follower", f"127.0.0.1:{own_ports(1)[0]}"
    net.run_as(
        "operator",
        "node",
        "follow",
        "--home",
        home,
        "--upstream",
        net.urls[0],
        "--chain-id",
        net.chain,
        "--api",
        api,
    )
    token, read = (
        (home / "api.token").read_text().strip(),
        ["query", json.dumps(query(SECRET)), "--node", api],
    )
    with running([PROGRAM, "node", "--home", home], net.folder / "follower.log"):
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
        for path in ["/", "/metrics", "/v1/status", "/v1/feed?from=1"]:
            ask = [{}, {"Authorization": "Bearer wrong"}, {"Authorization": f"Bearer {token}"}]
            statuses = [urllib3.request("GET", f"http://{api}{path}", headers=it).status for it in ask]
            assert statuses == [401, 401, 200]
        assert "STEPWISE_TOKEN_FILE" in attempt(*read).stderr
        assert stepwise(*read, env=os.environ | {"STEPWISE_TOKEN_FILE": str(home / "api.token")})["result"]
        assert Client([f"http://:{token}@{api}"], net.chain).account(SECRET).value
        assert attempt("node", "may-stop", "--home", home).returncode == 0
    assert token not in (net.folder / "follower.log").read_text()

    def is_open(**variables):
        with running(
            [PROGRAM, "node", "--home", home], net.folder / "follower.log", env=os.environ | variables
        ):
            eventually("the follower", lambda: fetch(f"http://{api}/livez"))
            return fetch(f"http://{api}/v1/node") is not None

    assert is_open(STEPWISE_API_OPEN="true")
    (home / "config.toml").write_text((home / "config.toml").read_text().replace("api_open = false\n", ""))
    assert not is_open()
    (home / "config.toml").write_text("api_open = true\n" + (home / "config.toml").read_text())
    assert is_open() and not is_open(STEPWISE_API_OPEN="false")


def test_a_follower_takes_up_a_renewed_certificate_as_it_runs(net):
    home, api = net.folder / "renewing", f"127.0.0.1:{own_ports(1)[0]}"
    follow = ["--home", home, "--upstream", net.urls[2], "--chain-id", net.chain, "--api", api]
    net.run_as("operator", "node", "follow", *follow)

    def install(who):
        for kind in ["crt", "key"]:
            (home / f"upstream-tls/client.{kind}").write_text((net.folder / f"{who}.{kind}").read_text())

    install("monitor")
    with running([PROGRAM, "node", "--home", home], net.folder / "renewing.log"):
        eventually("a refusal", lambda: "needs another role" in (net.folder / "renewing.log").read_text())
        install("operator")
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))


def test_a_withdrawn_file_bars_no_other_client_of_its_issuer(net, withdrawn):
    issuer = (net.folder / "ca.crt").read_text()
    own = net.folder / "bank.crt"
    before = own.read_text()
    own.write_text(before + issuer)
    net._pools.clear()
    try:
        joined = (net.folder / "spare.crt").read_text().strip() + issuer.strip()
        withdrawn.write_text(joined, encoding="utf-16")
        eventually("the withdrawal", lambda: admitted(net) == ["bank"])
    finally:
        own.write_text(before)


def test_an_expiry_and_an_unreadable_list_are_notices_and_fail_node_ready(net, withdrawn):
    path = withdrawn.with_name("node.crt")
    before = path.read_bytes()

    def is_told(kind, *expected):
        notices = json.loads(fetch(f"{net.apis[1]}/v1/node"))["notices"]
        if kind not in [it["kind"] for it in notices]:
            return False
        ready = json.loads(attempt("node", "ready", "--json", "--home", net.homes[1]).stdout)
        return [it["holds"] for it in ready["checks"] if it["name"] == "certificates"] == [*expected]

    def expire_in(days):
        old, now = x509.load_pem_x509_certificate(before), datetime.now(UTC)
        term = now - timedelta(days=365), now + timedelta(days=days)
        new = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), 7, *term, [*old.extensions])
        key = load_pem_private_key((net.folder / "ca.key").read_bytes(), None)
        path.write_bytes(new.sign(key, SHA256()).public_bytes(Encoding.PEM))

    try:
        expire_in(20)
        eventually("the warning", lambda: is_told("certificate-expiring", True))
        expire_in(-1)
        eventually("the expiry", lambda: is_told("certificate-unusable", False))
        withdrawn.write_text("-----BEGIN")
        eventually("the list too", lambda: is_told("certificate-unusable", False, False))
    finally:
        path.write_bytes(before)

    def serves_a_valid_certificate():
        net._pools.clear()
        try:
            net.ask("bank", "/v1/genesis", url=net.urls[1])
        except urllib3.exceptions.SSLError:
            return False
        return True

    eventually("the restored certificate", serves_a_valid_certificate)


def test_an_unreadable_list_sends_clients_to_another_node(net, withdrawn):
    withdrawn.write_text("-----BEGIN")
    eventually("the refusal of all", lambda: not admitted(net))
    answer = net.ask("bank", "/v1/genesis", url=net.urls[1])
    assert (answer.status, answer.json()["type"]) == (503, "urn:stepwise:certificates")


def test_a_node_starts_with_a_cut_list_and_takes_one_with_comments(net):
    home, (port,) = net.folder / "cut", own_ports(1)
    api, url, entry = follower(net, home), f"https://localhost:{port}", (net.folder / "spare.crt").read_text()
    net.add_listener(home, port)
    (home / "tls/withdrawn.crt").write_text(entry[:300])

    def statuses():
        return [net.ask(who, "/v1/genesis", url=url).status for who in ["bank", "spare"]]

    with running([PROGRAM, "node", "--home", home], net.folder / "cut.log") as node:
        eventually("the follower", lambda: node.poll() or fetch(f"http://{api}/readyz"))
        assert node.poll() is None and statuses() == [503, 503]
        (home / "tls/withdrawn.crt").write_text("# ---- The bank's spare key ----\n" + entry)
        eventually("the list", lambda: statuses() == [200, 403])


def test_a_list_that_vanishes_readmits_nobody_at_the_next_start(net):
    home, (port,) = net.folder / "renewed", own_ports(1)
    api, url, path = follower(net, home), f"https://localhost:{port}", home / "tls/withdrawn.crt"
    net.add_listener(home, port)

    def status_after_a_start():
        with running([PROGRAM, "node", "--home", home], net.folder / "renewed.log"):
            eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
            return net.ask("spare", "/v1/genesis", url=url).status

    assert status_after_a_start() == 200
    path.write_text((net.folder / "spare.crt").read_text())
    assert status_after_a_start() == 403
    assert (home / "withdrawn.seen").exists()
    path.unlink()
    assert status_after_a_start() == 503
    path.write_text("# The bank's spare key was here\n")
    assert status_after_a_start() == 200


def test_the_access_log_has_who_read_or_was_refused_what_and_no_payment(net):
    assert net.ask("bank", "/v1/query", query(SECRET)).status == 403
    assert net.ask("bank", "/v1/query", query("ours")).status == 200
    for path in ["/v1/payments?reference=INV-4711", "/v1/payment-ids/INV-4711"]:
        net.ask("bank", path)
    net.run_as("operator", "snapshot", "save", "--chain-id", net.chain, "--out=logged")

    def logged(kind, who, subject):
        texts = [path.read_text() for home in net.homes for path in home.glob(f"access-log/{kind}.jsonl")]
        lines = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
        return [it for it in lines if it["who"] == who and any(subject in one for one in it["subjects"])]

    bank = f"member:{net.bank}"
    refusal = eventually("the refusal", lambda: logged("refusals", bank, f"account account={SECRET}"))[0]
    certificate = ssl.PEM_cert_to_DER_cert((net.folder / "bank.crt").read_text())
    assert (refusal["status"], refusal["certificate"]) == (403, hashlib.sha256(certificate).hexdigest())
    eventually("the read", lambda: logged("reads", bank, "account=ours"))
    eventually("the download", lambda: logged("governance", "operator", "download of the state"))
    assert logged("governance", "operator", "approval of motion")
    # The open motion's call and a memo have the secret too.
    kept = "".join(path.read_text() for home in net.homes for path in home.glob("access-log/*"))
    assert "INV-4711" not in kept and SECRET not in kept.replace(f"account={SECRET}", "")
