"""What people do with the dashboard: sign, decide, follow an upgrade, and look things up."""

import json
import os
import re
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from access import PrivateNet
from dashboard import ACCOUNT, OPERATORS, PHONE, alter, check_layout, fact, look, opened, row, search, step
from harness import HANG_SECONDS, PROGRAM, RUNTIMES, attempt, eventually, fetch, own_ports, running, stop
from playwright.sync_api import expect

V2 = RUNTIMES / "marrow-v2.wasm"
small = pytest.mark.parametrize("devnet", [{"accounts": 200}], indirect=True)


def sign_as_shown(devnet, motion, key):
    """Pastes a motion's command into a shell, with files for its two placeholders."""
    command = motion.locator(".command code").inner_text()
    command = command.replace("OPERATOR.key", key).replace("MODULE.wasm", f"'{V2}'")
    path = {"PATH": f"{PROGRAM.parent}:{os.environ['PATH']}"}
    options = {"input": "", "capture_output": True, "text": True, "timeout": HANG_SECONDS}
    ended = subprocess.run(
        ["sh", "-c", command], cwd=devnet.folder, env=os.environ | path, check=False, **options
    )
    assert ended.returncode == 0, ended.stderr
    return ended


@small
def test_a_motions_deadline_leaves_the_notice_period(devnet, page):
    devnet.run("upgrade", "propose", "--code", V2, "--height=+400", "--key=net/operators/0.key")
    chain = devnet.run("upgrade", "status")
    height = int(re.search(r"from height (\d+)", chain["motions"][0]["summary"])[1])
    deadline = height - chain["notice_blocks"]
    assert deadline < chain["motions"][0]["motion"]["expires"]
    expect(page.locator("#motion-list")).to_contain_text(f"to be decided by height {deadline:,}")
    signed = sign_as_shown(devnet, page.locator("#motion-list > li"), "net/operators/1.key")
    assert re.search(rf"decide by +height {deadline}$", signed.stderr, re.MULTILINE)


@small
def test_a_cancelled_repair_leaves_the_open_upgrades_timeline(devnet, page):
    devnet.lock_in(
        "--code", RUNTIMES / "faulty/marrow-v2-fail-all.wasm", "--skip-trial", "--items-per-block=1"
    )
    devnet.run("upgrade", "propose", "--code", V2, "--height=100000", OPERATORS)
    devnet.run("upgrade", "cancel", OPERATORS)
    expect(page.locator("#terms .setback")).to_contain_text("cancelled")
    expect(step(page, "Start (H)", "done")).to_be_visible()
    expect(step(page, "Finish (F)", "failed")).to_contain_text("Parked items need a repair")
    expect(fact(page, "migration", "Large accounts")).to_contain_text("counts all its items in the last")


@pytest.mark.parametrize("devnet", [{"accounts": 50, "options": ["--witnesses"]}], indirect=True)
def test_a_validator_without_its_witness_says_to_start_that(devnet, page):
    witness, *_ = json.loads((devnet.folder / "net/devnet.json").read_text())["witnesses"]
    stop(Path(witness["home"]))
    expect(page.locator("body")).to_contain_text("Start its witness")


@small
def test_operators_sign_the_motion_shown_and_get_the_verdict_of_the_command(devnet, page):
    def is_verdict(headline, exit_code):
        ready = attempt("--json", "upgrade", "ready", "--node", devnet.apis[0])
        verdict = json.loads(ready.stdout)["verdict"]
        said = [headline, verdict["outlook"], *(it["detail"] for it in verdict["reasons"])]
        shown = page.locator("#verdict").inner_text()
        # The shadow run's count of blocks rises between the two readings.
        agrees = all(re.sub(r"\d+ blocks\.", "", text) in shown for text in said)
        return agrees and (verdict["headline"], ready.returncode) == (headline, exit_code)

    devnet.run(
        "upgrade", "propose", "--code", V2, "--height=100000", "--provisional", "--key=net/operators/0.key"
    )
    (wanted,) = devnet.run("upgrade", "status")["motions"]
    # This one has the same words, and another hash.
    (devnet.folder / "twin").write_text(json.dumps(wanted["motion"] | {"expires": 9999}))
    devnet.run("upgrade", "approve", "twin", "--key=net/operators/3.key")
    expect(page.locator("#motion-list > li")).to_have_count(2)
    motion = page.locator("#motion-list > li", has_text=wanted["hash"])
    expect(motion).to_contain_text(wanted["summary"], ignore_case=True)
    expect(step(page, "Proposal", "current")).to_contain_text("1 of 3 approvals")

    motion.locator("input").set_input_files(RUNTIMES / "marrow-v3.wasm")
    expect(motion.locator("output")).to_contain_text("no open motion is for this module")
    motion.locator("input").set_input_files(V2)
    motion.locator(".schema summary").click()
    lines = motion.locator("pre > *").all_text_contents()
    assert lines and "\n  ".join(lines) in sign_as_shown(devnet, motion, "net/operators/1.key").stderr
    approvals = {it["hash"]: len(it["approved_by"]) for it in devnet.run("upgrade", "status")["motions"]}
    assert approvals.pop(wanted["hash"]) == 2 and list(approvals.values()) == [1]
    expect(motion).to_contain_text("2 of 3 approvals")
    expect(motion.locator("pre")).to_be_visible()
    check_layout(page, "Motions")
    unknown = attempt("upgrade", "approve", "--motion", "ab" * 32, "--key=none", "--node", devnet.apis[0])
    assert unknown.returncode == 1 and "no motion with the hash" in unknown.stderr

    with page.expect_download() as download:
        motion.get_by_text("its proposal file").click()
    devnet.run("upgrade", "approve", download.value.path(), "--key=net/operators/2.key", "--out=approval")
    assert devnet.run("upgrade", "submit", "approval")["decision"]["motion"] == wanted["motion"]
    eventually("a no-go", lambda: is_verdict("No-go", 3))
    expect(page.locator("#verdict")).to_contain_text("stepwise upgrade upload")
    expect(step(page, "Start (H)", "ahead")).to_contain_text(
        re.compile(r"100,000.*\d\d:\d\d UTCin about 8 h")
    )

    devnet.run("upgrade", "upload", "--code", V2)
    eventually("a warning", lambda: is_verdict("Caution", 0))
    expect(page.locator("#verdict li.warn")).to_have_text(
        [re.compile("The shadow run has compared no calls")]
    )
    expect(page.locator("#evidence pre > *")).to_have_text(lines)

    def is_go_after_a_payment():
        """The shadow run skips a block that it has no time for."""
        devnet.run(
            "tx", "send", json.dumps({"open": {"account": os.urandom(8).hex()}}), "--key=genesis/keys/0.key"
        )
        return page.locator("#verdict strong").inner_text() == "Go"

    eventually("a go", is_go_after_a_payment)
    eventually("the same from the command", lambda: is_verdict("Go", 0))
    check_layout(page, "Go")
    stop(devnet.homes[3])
    expect(page.locator("#verdict")).to_contain_text(re.compile("^Caution.*That leaves no margin"))
    expect(page.locator("#validators tbody tr").first).to_contain_text(
        re.compile("^node3.*UnreachableNext: ")
    )
    check_layout(page, "Caution")


@small
def test_the_timeline_follows_a_provisional_upgrade_its_return_and_its_confirmation(devnet, page):
    def has_returned():
        """On a slow machine it may lapse, which changes nothing."""
        devnet.run("upgrade", "return", "--height=+30", OPERATORS)
        return devnet.status_when("its end", lambda status: not status["upgrade"])["layout"] == 1

    def await_layout(layout):
        devnet.status_when("the layout", lambda status: status["layout"] == layout)
        migration = devnet.await_phase("finished")["migration"]
        for name, field in [("Start (H)", "enactment_height"), ("Finish (F)", "finish_height")]:
            expect(step(page, name, "done").locator(".when span")).to_have_text(
                [f"Height {migration[field]:,}", re.compile(r"\d\d:\d\d:\d\d UTC")]
            )

    devnet.lock_in("--provisional", "--code", V2)
    await_layout(2)
    expect(step(page, "Confirmation", "current")).to_contain_text("Confirm it, or return")
    look(page, "Provisional upgrade", "stepwise upgrade return")
    look(page, "Provisional upgrade", "The migration finished at height")
    expect(step(page, "Shadow run", "skipped")).to_contain_text("no record")

    eventually("the return", has_returned)
    await_layout(1)
    expect(page.locator("#terms")).to_contain_text("Return to code")
    expect(step(page, "Confirmation", "skipped")).to_be_visible()
    expect(fact(page, "migration", "Returned at")).to_be_visible()

    devnet.lock_in("--provisional", "--code", V2)
    await_layout(2)
    code = RUNTIMES / "marrow-v3.wasm"
    devnet.run("upgrade", "propose", "--code", code, "--height=100000", "--key=net/operators/0.key")
    expect(page.locator("#motions .setback")).to_contain_text("CLOSES THE WAY BACK")
    devnet.run("upgrade", "confirm", "--key=net/operators/0.key")
    sign_as_shown(devnet, page.locator("#motion-list > li", has_text="Confirm the upgrade"), "net/operators")
    expect(step(page, "Confirmation", "done")).to_contain_text("Confirmed")
    expect(fact(page, "chain", "Layout")).to_have_text("2")
    check_layout(page, "Confirmed")

    devnet.run("upgrade", "propose", "--code", code, "--height=100000", OPERATORS)
    expect(step(page, "Confirmation", "skipped")).to_contain_text("no way back after H")
    tops = page.evaluate(
        "['upgrade', 'validators', 'migration'].map(id => document.getElementById(id).offsetTop)"
    )
    assert tops == sorted(tops), "a finished migration gives way to the pending upgrade"


@small
def test_a_confirmed_upgrade_outlasts_its_cancelled_return(devnet, page):
    devnet.lock_in("--provisional", "--code", V2)
    devnet.await_phase("finished")
    devnet.run("upgrade", "return", "--height=100000", OPERATORS)
    devnet.run("upgrade", "cancel", OPERATORS)
    devnet.run("upgrade", "confirm", OPERATORS)
    expect(step(page, "Confirmation", "done")).to_contain_text("Confirmed")
    look(page, "Serving", "The migration finished at height")


@small
def test_an_open_page_says_that_its_node_has_been_closed(devnet, page):
    look(page, "Serving")
    page.unroute_all(behavior="ignoreErrors")
    devnet.down()
    for config in (home / "config.toml" for home in devnet.homes):
        config.write_text(config.read_text().replace("api_open = true\n", ""))
    devnet.up()
    with page.expect_response(lambda it: it.url.endswith("/v1/status")) as refused:
        expect(page.locator("#state")).to_have_text("Access refused")
    assert "www-authenticate" not in refused.value.headers


@small
def test_the_page_stays_usable_through_failed_requests_a_long_motion_and_1000_validators(devnet, page):
    members = devnet.run("keys", "new", "--count=250", "--out=new")["public"]
    devnet.run("upgrade", "propose", "--code", V2, "--height=100000", OPERATORS)
    devnet.run("upgrade", "add-members", *members, "--key=net/operators/0.key")
    page.set_viewport_size(PHONE)
    expect(page.locator("#motions")).to_contain_text(members[-1])
    assert page.locator("#motions").bounding_box()["height"] < PHONE["height"]
    expect(fact(page, "head", "Height")).to_be_in_viewport()

    def await_refresh():
        height = fact(page, "chain", "Height")
        expect(height).not_to_have_text(height.inner_text())

    chain_id = fact(page, "chain", "Chain id")
    expect(page.locator("section:visible")).to_have_count(8)
    chain_id.select_text()
    chain_id.evaluate("it => it.scrollIntoView({block: 'center'})")
    await_refresh()
    for routes, stale in [("**/v1/briefing", 3), ("**/v1/**", 8)]:
        page.route(routes, lambda request: request.fulfill(status=502, body="<h1>Bad Gateway</h1>"))
        expect(page.locator("section.stale:visible", has_text="Last known, from")).to_have_count(stale)
        expect(page.locator("#verdict strong")).to_have_text("No-go")
        expect(chain_id).to_be_in_viewport()
    expect(page.locator("#state")).to_have_text("No answer")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator(".stale")).to_have_count(0)
    await_refresh()
    assert page.evaluate("getSelection().toString()").strip() == chain_id.inner_text()

    def multiply(table):
        well = table["validators"][-1] | {"problem": None, "is_this_node": False}
        down = well | {
            "voting": False,
            "lag_blocks": None,
            "problem": {"headline": "Unreachable", "next_step": "Call."},
        }
        table["validators"] = [(down if at < 30 else well) | {"name": f"Bank {at}"} for at in range(1000)]

    alter(page, "v1/validators", multiply)
    expect(page.locator("#problems")).to_have_text("Unreachable: 30")
    expect(page.locator("#validators tbody tr")).to_have_count(20)
    check_layout(page, "1000 validators")
    page.locator("#validators input").fill("unreach")
    page.locator("#validators button", has_text="Next").click()
    await_refresh()
    expect(page.locator("#validators .range")).to_have_text("21 to 30 of 30")
    page.locator("#validators input").fill("bank 999")
    expect(page.locator("#validators tbody .title")).to_have_text(["Bank 999"])


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    """The bank has been paid, the rival has an account, and an open motion names that."""
    with PrivateNet(tmp_path_factory.mktemp("private"), ["marrow-v2", "marrow-v3", "marrow-v4"]) as network:
        network.send("bank", {"open": {"account": "ours"}})
        network.secret = network.send("rival", {"open": {"account": "rivals-secret"}})
        call = {"transfer": {"from": ACCOUNT, "to": "ours", "amount": "1234"}}
        network.run("tx", "send", json.dumps(call), "--key=genesis/keys")
        network.paid = network.send(
            "bank", {"transfer": {"from": "ours", "to": ACCOUNT, "amount": "34", "reference": "rent 7"}}
        )
        network.run(
            "upgrade", "propose", "--code", RUNTIMES / "marrow-v4.1.wasm", "--height=100000", OPERATORS
        )
        network.run("upgrade", "call", '{"open": {"account": "rivals-secret"}}', "--key=net/operators/0.key")
        yield network


def finds(page, text, *wanted):
    """Searches until all that is `wanted` shows, as a person would if a busy node refused."""

    def is_shown():
        shown = search(page, text).locator("> div").text_content()
        return all(it in shown for it in wanted)

    eventually(f"{wanted} in the search for {text}", is_shown)


def finds_the_banks_payments(net, page):
    finds(page, net.paid["id"].upper(), "succeeded", net.bank, "ours: -34 MRW available")
    finds(page, " ours ", "Balance1200", "ours: -34 MRW", "ours: +1,234 MRW", net.paid["id"])
    finds(page, "ours", "Failed payments are left out")


def test_a_members_certificate_shows_the_chain_and_its_own_payments_alone(net):
    files = {"origin": net.urls[0], "certPath": net.folder / "bank.crt", "keyPath": net.folder / "bank.key"}
    with opened(net.urls[0], client_certificates=[files], ignore_https_errors=True) as page:
        expect(page.locator("#banner")).to_contain_text("Only operators see")
        expect(page.locator("#terms")).to_contain_text("from height 100000")
        finds_the_banks_payments(net, page)
        check_layout(page, "Member")
        assert "rivals-secret" not in page.content()
        assert page.locator("section:visible").evaluate_all("all => all.map(it => it.id)") == [
            "found",
            "upgrade",
            "chain",
            "node",
        ]
        finds(page, "rivals-secret", "Your certificate shows no account with this id")
        finds(page, "absent", "Your certificate shows no account with this id")
        finds(page, net.secret["id"], "knows of no such payment that you may see")
        net.run("upgrade", "hold", "--kind=open", OPERATORS)
        expect(page.locator("#banner")).to_contain_text("the operators suspend calls of kind open")
        net.run("upgrade", "lift", OPERATORS)


def test_the_page_shows_the_capacity_the_work_done_ahead_and_a_pending_payments_outcome(devnet, page):
    expect(fact(page, "chain", "Capacity")).to_contain_text(f"{devnet.run('status')['capacity']:,} transfers")
    devnet.run("upgrade", "propose", "--code", V2, "--height=100000", OPERATORS)
    devnet.run("upgrade", "upload", "--code", V2)
    expect(fact(page, "node", "Converted ahead")).to_contain_text("A restart would keep")
    payment = "a" * 64
    fates = [{"status": "pending", "reason": "held"}]
    page.route(f"**/v1/transactions/{payment}", lambda it: it.fulfill(json={"id": payment, **fates[-1]}))
    expect(search(page, payment)).to_contain_text("to lift their suspension")
    fates.append({"status": "expired"})
    expect(page.locator("#results .tag")).to_have_text("expired")


def test_a_new_homes_token_opens_all_of_it(net):
    api, home = f"127.0.0.1:{own_ports(1)[0]}", net.folder / "follower"
    net.run(
        "node", "follow", "--home", home, "--upstream", net.apis[0], "--chain-id", net.chain, "--api", api
    )
    with ExitStack() as stack:
        stack.enter_context(running([PROGRAM, "node", "--home", home, "--statements"], net.folder / "log"))
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
        assert fetch(f"http://{api}/dashboard/main.js") is None
        page = stack.enter_context(opened(f"http://ann:{(home / 'api.token').read_text().strip()}@{api}"))
        expect(page.locator("#motions")).to_contain_text("rivals-secret")
        expect(page.locator(".command")).to_contain_text(f"--node 'http://{api}'")
        expect(page.locator("#problems")).to_contain_text("A follower hears no votes")
        expect(row(page, net.run("upgrade", "status")["validators"][0][:8])).to_be_visible()
        finds(page, net.secret["id"], "succeeded", "rivals-secret")
        finds(page, "rent 7", net.paid["id"])
        finds(page, "absent", "No account has this id")
        finds_the_banks_payments(net, page)
        check_layout(page, "Search")
