"""The dashboard, in Chromium. Each state is that of a real network.

Set STEPWISE_SCREENSHOTS to a folder to keep pictures of each, as on a desk and on a phone.
"""

import copy
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import (
    HANG_SECONDS,
    PROGRAM,
    ROOT,
    RUNTIMES,
    attempt,
    eventually,
    fetch,
    follower,
    frozen,
    own_ports,
    plant_disagreement,
    running,
    stop,
)
from playwright.sync_api import Error, expect, sync_playwright
from stepwise_client import Key, calls

MARKUP = "<img src=x onerror=alert(1)></td><script>alert(2)</script>&amp; Zoë"
ACCOUNT = "DE50100000000000000001"
DESK, PHONE = {"width": 1120, "height": 700}, {"width": 360, "height": 700}
OPERATORS = "--key=net/operators"

# A busy machine brings these about at any time.
INCIDENTAL = {"over-budget", "blocks-late", "payments-slowed", "no-margin", "not-voting"}

expect.set_options(timeout=HANG_SECONDS * 1000)


@pytest.fixture
def page(devnet):
    """Node 0's dashboard, which may raise no error or dialog, and ask nobody but a node."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=["--no-proxy-server"]
        )
        page, faults, requests = browser.new_page(viewport=DESK), [], []
        page.set_default_timeout(HANG_SECONDS * 1000)
        page.on("pageerror", lambda error: faults.append(error))
        page.on("dialog", lambda dialog: (faults.append(dialog), dialog.dismiss()))
        page.on("request", lambda request: requests.append(request.url))
        page.goto(devnet.apis[0])
        yield page
        page.unroute_all(behavior="ignoreErrors")
        assert not faults and all(url.startswith("http://127.0.0.1:") for url in requests)


def alter(page, route, change):
    """Changes the node's real answer."""

    def answer(request):
        try:
            response = request.fetch()
        except Error:
            return request.abort()
        body = response.json()
        if response.ok:
            change(body)
        request.fulfill(response=response, json=body)

    page.route(f"**/{route}", answer)


def look(page, headline, saying="", recorded=None):
    """Waits for a banner, checks that the page fits a phone, and gives what a person sees from across the room.

    A state that passes quickly is shown from a `recorded` status.
    """

    def overlook_incidents(status):
        status.update(copy.deepcopy(recorded or {}))
        notices = status["node"]["notices"]
        kept = [it for it in notices if it["kind"] not in INCIDENTAL or it["headline"] == headline]
        status["node"]["notices"] = kept or notices

    alter(page, "v1/status", overlook_incidents)
    banner = page.locator("#banner", has=page.locator(f"#state:text-is('{headline}')"))
    expect(banner).to_contain_text(saying)
    seen = banner.evaluate("it => getComputedStyle(it).background")
    for name, size in [("phone", PHONE), ("desk", DESK)]:
        page.set_viewport_size(size)
        # Nothing may be cut off, or scroll sideways. The plot is drawn again at the next refresh.
        too_wide = "[...document.querySelectorAll('html, section, dl, ul')].filter(it => it.scrollWidth > it.clientWidth)"
        assert page.evaluate(f"{too_wide}.map(it => it.id)") == []
        if folder := os.environ.get("STEPWISE_SCREENSHOTS"):
            page.wait_for_timeout(1200)
            page.screenshot(path=Path(folder) / f"{headline}-{name}.png", full_page=True)
    return seen


def fact(page, section, name):
    return page.locator(f"#{section} dt:text-is('{name}') + dd")


def notice(page, kind):
    return page.locator(f"#notices [data-state={kind}]")


def metric(devnet, name):
    return float(re.search(f"\nstepwise_{re.escape(name)} (.*)", fetch(f"{devnet.apis[0]}/metrics"))[1])


def enact(devnet, module, *options):
    code = RUNTIMES / module
    devnet.run("upgrade", "propose", "--code", code, "--height=+40", *options, OPERATORS)
    devnet.run("upgrade", "upload", "--code", code)


def load(devnet, rate):
    command = [PROGRAM, "load", "--dir=net", f"--rate={rate}", "--duration=10m"]
    return running(command, devnet.folder / "load.log", cwd=devnet.folder, ending=signal.SIGKILL)


@contextmanager
def repeatedly(act):
    """Repeats something until the block ends."""
    done = threading.Event()

    def repeat():
        while not done.is_set():
            act()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def test_it_follows_an_upgrade_and_shows_each_state_in_its_own_way(devnet, page):
    looks = [look(page, "Serving", "Blocks hold no calls")]
    rows = page.locator("#chain dd").all_inner_texts()
    block = json.loads(page.request.get(f"{devnet.apis[0]}/v1/blocks/{rows[0].replace(',', '')}").text())
    # The page reads one status, but may be redrawn at any time, so these were read together.
    assert rows[1:4] == [block["state_root"], block["ledger_root"], block["code_hash"]]
    expect(fact(page, "node", "Blocks behind")).to_have_text("0")
    expect(fact(page, "voters", "May still fail")).to_have_text("1")
    expect(page.locator("#plot .budget")).to_have_count(1)
    expect(page.locator("#plot rect.commit").first).to_be_attached()

    code = RUNTIMES / "marrow-v2.wasm"
    devnet.run("upgrade", "propose", "--code", code, "--height=100000", OPERATORS)
    looks.append(look(page, "Upgrade pending", "is not on chain"))
    expect(page.locator("#stages .reached")).to_have_text(["Authorized"])
    expect(fact(page, "upgrade", "Approved")).to_contain_text("by 3 operators")
    devnet.run("upgrade", "upload", "--code", code)
    expect(fact(page, "upgrade", "Ready")).to_have_text("4 of 4 validators; 3 needed")
    expect(page.locator("#validators li").first).to_contain_text("node0 (this node) ready (tried all ")
    devnet.run("upgrade", "cancel", OPERATORS)
    expect(fact(page, "upgrade", "Outcome")).to_contain_text("cancelled")

    devnet.run("devnet", "upgrade", "--dir=net", "--items-per-block=1")
    looks.append(look(page, "Migrating", "Blocks hold no calls; before the upgrade, no calls."))
    expect(page.locator("#left")).to_contain_text("min left")
    devnet.run("upgrade", "pause", "--key=net/operators/1.key")
    expect(notice(page, "motion-open")).to_contain_text(
        "1 of 3 approvals to pause the sweep. Not signed: operator0, operator2, operator3."
    )
    expect(page.locator("#motion-list")).to_contain_text("Signed: operator1")
    devnet.run("upgrade", "pause", OPERATORS)
    looks.append(look(page, "Paused", "The operators paused"))
    migration = devnet.await_phase("paused")["migration"]
    expect(page.locator("#done")).to_have_text(f"{migration['swept']:,} of {migration['total']:,} items")
    devnet.run("upgrade", "hold", "--kind=transfer", OPERATORS)
    looks.append(look(page, "Calls held", "calls of kind transfer"))
    devnet.run("upgrade", "lift", OPERATORS)

    stop(devnet.homes[1])
    looks.append(look(page, "No margin", "Not voting: node1."))
    expect(fact(page, "voters", "May this one stop?")).to_contain_text("No")
    stop(devnet.homes[2])
    looks.append(look(page, "No quorum", "Not voting: node1, node2."))
    expect(notice(page, "stale")).to_be_visible()
    expect(page.locator("#chain")).to_be_hidden()
    stop(devnet.homes[0])
    looks.append(look(page, "No answer"))
    node = [PROGRAM, "node", "--home", devnet.homes[0]]
    with running(node, devnet.folder / "log"):
        look(page, "No quorum", re.compile("Not voting: .*node1, node2"))
        expect(notice(page, "syncing")).to_contain_text("It has block")
        assert "No quorum" in attempt("status", "--node", devnet.apis[0]).stderr
        assert metric(devnet, 'notice{kind="no-quorum"}') == 1
    plant_disagreement(devnet.homes[0], MARKUP)
    with running(node, devnet.folder / "log"):
        looks.append(look(page, "Halted", MARKUP))
    assert len(set(looks)) == len(looks)


def test_the_page_the_commands_and_the_metrics_give_one_answer(devnet, page):
    def said(*command):
        ended = attempt(*command, env=os.environ | {"STEPWISE_NODE": devnet.apis[0]})
        return ended.returncode, ended.stdout

    code = RUNTIMES / "marrow-v2.wasm"
    devnet.run("upgrade", "propose", "--code", code, "--height=100000", "--unsafe-skip-trial", "--out=motion")
    devnet.run("upgrade", "add-members", devnet.run("keys", "new", "--out=new")["public"][0], OPERATORS)
    devnet.run("upgrade", "approve", "motion", OPERATORS)
    expect(fact(page, "upgrade", "Approved")).to_contain_text("by 3 operators in decision 1")
    warning = "EVEN IF IT FAILS THE VALIDATORS' TRIAL"
    look(page, "Trial skipped", warning)
    expect(fact(page, "upgrade", "Terms")).to_contain_text(warning)
    assert warning in said("upgrade", "status")[1] and metric(devnet, 'notice{kind="trial-skipped"}') == 1
    devnet.run("upgrade", "upload", "--code", code)
    eventually("all to be ready", lambda: said("upgrade", "ready", "--at-least=4")[0] == 0)

    may_stop = fact(page, "voters", "May this one stop?")
    expect(may_stop).to_have_text(re.compile("^Yes"))
    eventually("leave to stop", lambda: said("node", "may-stop", "--home", devnet.homes[3])[0] == 0)
    expect(may_stop).to_have_text(re.compile("^No: .*node3"))
    assert said("node", "may-stop", "--home", devnet.homes[0])[0] == 3
    assert "may stop     NO" in said("status")[1] and metric(devnet, "may_stop") == 0

    os.kill(devnet.pids[3], signal.SIGKILL)
    expect(page.locator("#validators .blocked")).to_have_text("node3 down")
    expect(fact(page, "upgrade", "Ready")).to_contain_text("3 of 4 validators")
    code, text = said("upgrade", "ready", "--at-least=4")
    assert code == 3 and "(node3) DOWN" in text and metric(devnet, "upgrade_ready_validators") <= 3


def test_a_broken_conversion_shows_before_and_after_its_height(devnet, page):
    enact(devnet, "faulty/marrow-v2-fail-all.wasm")
    look(page, "Upgrade lapsed", "0 validators were ready")
    code = RUNTIMES / "faulty/marrow-v2-fail-all.wasm"
    devnet.run("upgrade", "propose", "--code", code, "--height=100000", OPERATORS)
    devnet.run("upgrade", "upload", "--code", code)
    look(page, "Upgrade failing", "Not ready: node0, node1, node2, node3. node0 reports: ")
    devnet.run("upgrade", "cancel", OPERATORS)

    enact(devnet, code, "--unsafe-skip-trial", "--items-per-block=1")
    expect(notice(page, "stuck")).to_be_visible()
    parked = look(page, "Items parked", "stepwise upgrade parked")
    expect(page.locator("#left")).to_have_text("time left unknown")
    expect(fact(page, "migration", "Items a block")).to_have_text("0")
    devnet.run("upgrade", "pace", "--unlimited", OPERATORS)
    assert look(page, "Paused itself", "enact the corrected module") != parked


def test_it_shows_what_each_trial_has_covered_and_found(devnet, page):
    code = RUNTIMES / "faulty/marrow-v2-trap-transfer.wasm"
    devnet.run("upgrade", "propose", "--code", code, "--height=100000", OPERATORS)
    devnet.run("upgrade", "upload", "--code", code)
    expect(fact(page, "upgrade", "Tried here on")).to_have_text(re.compile(r"^all \d+ items, and 0 calls"))
    expect(page.locator("#validators .ready", has_text="(tried all ")).to_have_count(4)
    with load(devnet, 10):
        look(page, "Upgrade failing", "objects: transaction ")
    expect(fact(page, "upgrade", "Finding 1")).to_contain_text("planted bug in transfer")


def test_it_compares_payments_with_those_before_the_upgrade(devnet, page):
    with load(devnet, 50):
        look(page, "Serving", "with a wait of")
        enact(devnet, "faulty/marrow-v2-trap-transfer.wasm", "--unsafe-skip-trial", "--items-per-block=1")
        look(page, "Calls fail", "did before the upgrade")
        expect(page.locator("#periods")).to_contain_text("Before the upgrade")


# The least weight of a block grows with the cores.
@pytest.mark.parametrize("devnet", [{"options": ["--cores=1"]}], indirect=True)
def test_a_full_network_shows_as_slowed_payments(devnet, page):
    least = 4 * json.loads(fetch(f"{devnet.apis[0]}/v1/genesis"))["params"]["step_weight"]
    devnet.run("upgrade", "block-weight", least, OPERATORS)
    key, chain = Key.load(devnet.folder / "genesis/keys/0.key"), devnet.run("status")["chain_id"]

    def send_too_many():
        """Blocks hold about 1,200 calls, and a pool ten blocks. No machine takes such a request whole."""
        expires = devnet.status_when("a status", bool)["height"] + 90
        signed = [key.sign(calls.open_account("newcomer"), chain, expires).to_json() for _ in range(5000)]
        fetch(f"{devnet.apis[0]}/v1/transactions", f"[{','.join(signed)}]".encode())

    with repeatedly(send_too_many):
        look(page, "Payments slowed", re.compile(r"This node refuses [1-9]\d+% of calls"))


def restart_faulty(devnet, index, fault):
    """Runs a node with a fault of faulty_machine.c, until the block ends."""
    library = devnet.folder / "faulty.so"
    source = ROOT / "tests/faulty_machine.c"
    subprocess.run(["cc", "-shared", "-fPIC", f"-D{fault}", source, "-o", library], check=True)
    stop(devnet.homes[index])
    node = [PROGRAM, "node", "--home", devnet.homes[index]]
    return running(node, devnet.folder / "log", env=os.environ | {"LD_PRELOAD": str(library)})


def test_a_node_whose_commits_outlast_the_budget_is_slow(devnet, page):
    with restart_faulty(devnet, 0, "COMMIT_DELAY_MS=101"):
        look(page, "Slow", "10 of the last 10 blocks took this node longer than the budget")


# With one core's weight in a block, the sweep lasts over a hundred blocks on any machine.
@pytest.mark.parametrize(
    "devnet", [{"accounts": 100_000, "block_time": "500ms", "options": ["--cores=1"]}], indirect=True
)
def test_the_validator_that_limits_the_pace_is_named(devnet, page):
    def stutter():
        with frozen(devnet.pids[3]):
            time.sleep(0.04)
        time.sleep(0.01)

    enact(devnet, "marrow-v2-padded.wasm")
    with repeatedly(stutter):
        look(page, "Migrating", "node3 limits the pace")
        expect(page.locator("#staged .limits")).to_contain_text("node3")
        expect(page.locator("#staged li")).to_have_count(4)


def test_a_correction_shows_until_its_last_call(devnet, page):
    devnet.run("snapshot", "save", "--out=before")
    devnet.run(
        "devnet", "upgrade", "--dir=net", "--skip-trial", "--code", RUNTIMES / "faulty/marrow-v2-wrong.wasm"
    )
    devnet.await_phase("finished")
    devnet.run("upgrade", "hold", OPERATORS)
    devnet.run("snapshot", "save", "--out=now")
    code = RUNTIMES / "marrow-v2-correction.wasm"
    devnet.run("correction", "prepare", "--before=before", "--snapshot=now", "--code", code, "--out=calls")
    enact(devnet, code)
    devnet.status_when("the new code", lambda status: not status["upgrade"])
    devnet.run("correction", "propose", "calls", OPERATORS)
    look(page, "Correcting", "0 of its")
    devnet.run("correction", "stop", OPERATORS)
    look(page, "Correction stopped", "the operators have stopped it")
    devnet.run("correction", "propose", "calls", OPERATORS)
    devnet.run("correction", "send", "calls")
    devnet.run("upgrade", "lift", OPERATORS)
    look(page, "Serving")


def test_a_frozen_quorum_shows_before_the_node_is_stale(devnet, page):
    with frozen(devnet.pids[2]), frozen(devnet.pids[3]):
        # Only a node that still serves says this.
        expect(page.locator("[data-state=blocks-late]")).to_be_visible()
        look(page, "No quorum", "Not voting: node2, node3.")


def test_a_change_of_operators_is_announced(devnet, page):
    devnet.run("keys", "new", "--count=1", "--out=newcomer")
    newcomer = (devnet.folder / "newcomer/public.txt").read_text().strip()
    devnet.run("upgrade", "roster", "--add-operator", newcomer, "--height=100000", OPERATORS)
    look(page, "Roster change pending", "is due at height 100000")


def decide_edited(devnet, action):
    """Has the operators decide an action that no command would draft."""
    path = devnet.folder / "motion.json"
    path.unlink(missing_ok=True)
    devnet.run("upgrade", "hold", "--out", path)
    path.write_text(json.dumps(json.loads(path.read_text()) | {"action": action}))
    devnet.run("upgrade", "approve", path, OPERATORS)


def soon(devnet):
    return devnet.run("status")["height"] + 60


def test_a_protocol_that_no_validator_has_fails_and_lapses(devnet, page):
    terms = {"protocol": {"version": 99, "fingerprint": "ab" * 32}, "leave_behind": True}
    decide_edited(devnet, {"protocol": terms | {"height": 100_000}})
    look(page, "Protocol change failing", re.compile("0 of 4 validators are ready.* lacks protocol 99"))
    devnet.run("upgrade", "cancel", OPERATORS)
    decide_edited(devnet, {"protocol": terms | {"height": soon(devnet)}})
    look(page, "Protocol change lapsed", re.compile("Protocol 99 lapsed at height .* Nothing has changed"))


def test_a_newcomer_with_a_false_key_fails_and_lapses(devnet, page):
    devnet.run("ceremony", "card", "--name=Fifth", f"--address=127.0.0.1:{own_ports(1)[0]}", "--out=fifth")
    draft = devnet.run(
        "upgrade", "roster", "--add-validator=fifth/card.json", "--height=100000", "--out=true"
    )
    terms = draft["action"]["roster"]
    founder = json.loads((devnet.homes[0] / "genesis.json").read_text())["validators"][0]
    terms["add_validators"][0]["validator"]["possession"] = founder["possession"]
    decide_edited(devnet, {"roster": terms})
    look(page, "Roster change failing", "proof of possession")
    devnet.run("upgrade", "cancel", OPERATORS)
    decide_edited(devnet, {"roster": terms | {"height": soon(devnet)}})
    look(page, "Roster change lapsed", "Nothing has changed")


def test_a_wrong_clock_shows_until_it_is_right(devnet, page):
    with restart_faulty(devnet, 0, "CLOCK_AHEAD_SECONDS=3600"):
        look(page, "Wrong clocks", re.compile("This machine's clock is (59m|1h).* ahead of a quorum's"))
    devnet.run("devnet", "up", "--dir=net")
    look(page, "Serving")


@pytest.mark.parametrize("devnet", [{"accounts": 200, "block_time": "1s", "validators": 7}], indirect=True)
def test_a_validator_that_is_away_or_does_not_vote_yet_is_shown(devnet, page):
    def restart():
        """It abstains for two views, which may be over before it answers."""
        stop(devnet.homes[0])
        with running([PROGRAM, "node", "--home", devnet.homes[0]], devnet.folder / "log"):

            def abstains(status):
                return "not-voting" in [it["kind"] for it in status["node"]["notices"]]

            status = devnet.status_when("its answer", lambda it: abstains(it) or it["node"]["voting"])
        devnet.run("devnet", "up", "--dir=net")
        return abstains(status) and status

    look(page, "Serving")
    stop(devnet.homes[6])
    expect(notice(page, "validators-away")).to_contain_text(
        "6 of 7 validators vote, and 5 must: 1 more may fail. Not voting: node6."
    )
    devnet.run("devnet", "up", "--dir=net")
    look(page, "Not voting", "does not vote yet", recorded=eventually("an abstention", restart))


def test_a_refusal_for_too_many_requests_is_not_taken_for_syncing_and_a_follower_goes_stale(devnet, page):
    api = f"http://{follower(devnet, devnet.folder / 'follower')}"
    command = [PROGRAM, "node", "--home", devnet.folder / "follower", "--requests-per-second=8"]
    with running(command, devnet.folder / "log"):
        eventually("the follower", lambda: fetch(f"{api}/readyz"))
        page.goto(api)
        look(page, "Serving")
        with repeatedly(lambda: fetch(f"{api}/v1/node")):
            look(page, "Busy", "too many requests")
            expect(page.locator("#chain")).to_be_visible()
        stop(devnet.homes[0])
        look(page, "Stale")


def test_users_text_stays_text(devnet, page):
    sent = [
        {"open": {"account": MARKUP}},
        {"transfer": {"from": ACCOUNT, "to": MARKUP, "amount": "424242"}},
        {"place_hold": {"account": MARKUP, "hold": "4096", "amount": "424242"}},
    ]
    for call, key in zip(sent, ["genesis/keys/0.key", "genesis/keys", "genesis/keys"]):
        devnet.run("tx", "send", json.dumps(call), "--key", key)
    enact(devnet, "faulty/marrow-v2-trap-one.wasm", "--unsafe-skip-trial")
    devnet.run(
        "upgrade", "call", json.dumps({"note": MARKUP}, ensure_ascii=False), "--key=net/operators/0.key"
    )

    def obstruct(chain):
        (chain["pending"] or chain["ended"]["upgrade"])["validators"][2].update(
            state="blocked", obstacle=MARKUP
        )

    alter(page, "v1/upgrade", obstruct)
    expect(page.locator("#validators .blocked")).to_contain_text(MARKUP)
    expect(page.locator("#parked-rows td").first).to_have_text(MARKUP)
    expect(page.locator("#parked-rows td").nth(1)).to_have_text("hold 4096")
    assert ", hold 4096: " in attempt("upgrade", "parked", "--node", devnet.apis[0]).stdout
    expect(page.locator("#motion-list")).to_contain_text(MARKUP)
    expect(notice(page, "motion-open")).to_contain_text(MARKUP)
    look(page, "Needs repair", "stepwise upgrade parked")
    assert page.locator("img, main script").count() == 0
