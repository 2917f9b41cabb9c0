"""The dashboard's banners and figures, in Chromium. Each state is that of a real network."""

import json
import os
import re
import signal
import subprocess
import threading
import time
from contextlib import contextmanager
from hashlib import sha256

import pytest
from dashboard import ACCOUNT, MARKUP, OPERATORS, alter, fact, look, notice, row, search, step
from harness import (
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
from playwright.sync_api import expect
from stepwise_client import Key, calls


def metric(devnet, name):
    return float(re.search(f"\nstepwise_{re.escape(name)} (.*)", fetch(f"{devnet.apis[0]}/metrics"))[1])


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
    expect(page.locator("#timeline [data-step=done] strong")).to_have_text(["Proposal"])
    expect(step(page, "Proposal", "done")).to_contain_text("by 3 operators")
    devnet.run("upgrade", "upload", "--code", code)
    expect(step(page, "Lock-in", "current")).to_contain_text("4 of 4 ready; 3 needed")
    expect(row(page, "node0")).to_contain_text(re.compile(r"\(this node\).*\dreadyall items"))
    devnet.run("upgrade", "cancel", OPERATORS)
    expect(step(page, "Lock-in", "failed")).to_contain_text("Cancelled")

    devnet.lock_in("--items-per-block=1")
    looks.append(look(page, "Migrating", "Blocks hold no calls; before the upgrade, no calls."))
    expect(page.locator("#left")).to_contain_text("min left")
    devnet.run("upgrade", "pause", "--key=net/operators/1.key")
    expect(page.locator("#motion-list .title")).to_have_text("Pause the sweep 1 of 3 approvals")
    expect(fact(page, "motions", "Signed")).to_have_text("operator1")
    expect(fact(page, "motions", "Not signed")).to_have_text("operator0, operator2, operator3")
    said = "1 of 3 approvals to pause the sweep. Not signed: operator0, operator2, operator3."
    assert said in [it["detail"] for it in devnet.status_when("a status", bool)["node"]["notices"]]
    devnet.run("upgrade", "pause", OPERATORS)
    looks.append(look(page, "Paused", "The operators paused"))
    migration = devnet.await_phase("paused")["migration"]
    expect(page.locator("#done")).to_have_text(f"{migration['swept']:,} of {migration['total']:,} items")
    expect(page.locator("#left")).to_have_text("paused: the operators paused it")
    devnet.run("upgrade", "hold", "--kind=transfer", OPERATORS)
    looks.append(look(page, "Calls suspended", "calls of kind transfer"))
    devnet.run("upgrade", "lift", OPERATORS)

    stop(devnet.homes[1])
    looks.append(look(page, "No margin", "Not voting: node1."))
    expect(fact(page, "node", "May it stop?")).to_contain_text("No")
    stop(devnet.homes[2])
    looks.append(look(page, "No quorum", "Not voting: node1, node2."))
    expect(notice(page, "stale")).to_be_visible()
    for section in ["chain", "upgrade", "migration"]:
        expect(page.locator(f"#{section}.stale h2:visible")).to_contain_text("Last known, from")
    expect(page.locator("#validators:not(.stale) #problems")).to_contain_text("Unreachable: 2")
    stop(devnet.homes[0])
    looks.append(
        look(page, "No answer", re.compile(r"cannot reach node0\. It last answered .* with block \d"))
    )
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
    expect(step(page, "Proposal", "done")).to_contain_text("by 3 operators in decision 1")
    warning = "EVEN IF IT FAILS THE VALIDATORS' TRIAL"
    look(page, "Trial skipped", warning)
    expect(page.locator("#terms")).to_contain_text(warning)
    assert warning in said("upgrade", "status")[1] and metric(devnet, 'notice{kind="trial-skipped"}') == 1
    devnet.run("upgrade", "upload", "--code", code)
    eventually("all to be ready", lambda: said("upgrade", "ready", "--at-least=4")[0] == 0)

    may_stop = fact(page, "node", "May it stop?")
    expect(may_stop).to_have_text(re.compile("^Yes"))
    eventually("leave to stop", lambda: said("node", "may-stop", "--home", devnet.homes[3])[0] == 0)
    expect(may_stop).to_have_text(re.compile("^No: .*node3"))
    assert said("node", "may-stop", "--home", devnet.homes[0])[0] == 3
    assert "may stop     NO" in said("status")[1] and metric(devnet, "may_stop") == 0

    os.kill(devnet.pids[3], signal.SIGKILL)
    expect(row(page, "node3").locator(".tag.bad")).to_have_text(["no", "down"])
    expect(step(page, "Lock-in", "current")).to_contain_text("3 of 4 ready")
    code, text = said("upgrade", "ready", "--at-least=4")
    assert code == 3 and "(node3) DOWN" in text and metric(devnet, "upgrade_ready_validators") <= 3


def pass_unchecked(devnet, code):
    """`propose` refuses a module that fails its check, so the operators sign a motion with its hash blindly."""
    sound = RUNTIMES / "marrow-v2.wasm"
    motion = devnet.run("upgrade", "propose", "--code", sound, "--height=100000", "--out=sound")
    motion["action"]["upgrade"]["code_hash"] = sha256(code.read_bytes()).hexdigest()
    (devnet.folder / "unchecked").write_text(json.dumps(motion))
    devnet.run("upgrade", "approve", "unchecked", OPERATORS)


def test_a_broken_conversion_shows_before_and_after_its_height(devnet, page):
    code = RUNTIMES / "faulty/marrow-v2-fail-all.wasm"
    devnet.schedule("--code", code)
    look(page, "Upgrade lapsed", "0 validators were ready")
    expect(step(page, "Lock-in", "failed")).to_contain_text("Lapsed")
    pass_unchecked(devnet, code)
    devnet.run("upgrade", "upload", "--code", code)
    look(page, "Upgrade failing", "Not ready: node0, node1, node2, node3. node0 reports: ")
    devnet.run("upgrade", "cancel", OPERATORS)

    devnet.lock_in("--code", code, "--skip-trial", "--items-per-block=1")
    expect(notice(page, "stuck")).to_be_visible()
    parked = look(page, "Items parked", "stepwise upgrade parked")
    expect(page.locator("#left")).to_contain_text("no estimate")
    expect(fact(page, "migration", "Sweep and calls, a block")).to_have_text("0 items")
    devnet.run("upgrade", "pace", "--unlimited", OPERATORS)
    assert look(page, "Paused itself", "enact the corrected module") != parked

    items = devnet.run("upgrade", "parked")["items"]
    expect(page.locator("#parked .range")).to_have_text(f"1 to 20 of {len(items):,}")
    page.locator("#parked").get_by_text("Next", exact=True).click()
    expect(page.locator("#parked td").first).to_have_text(items[20]["account"])
    page.locator("#parked input").fill(items[-1]["account"])
    expect(page.locator("#parked td").first).to_have_text(items[-1]["account"])
    devnet.run("upgrade", "propose", "--code", RUNTIMES / "marrow-v2.wasm", "--height=100000", OPERATORS)
    look(page, "Paused itself", "A repair or a return is pending")


def test_it_shows_what_each_trial_has_covered_and_found(devnet, page):
    code = RUNTIMES / "faulty/marrow-v2-trap-transfer.wasm"
    pass_unchecked(devnet, code)
    devnet.run("upgrade", "upload", "--code", code)
    expect(step(page, "Full trial", "done")).to_contain_text("100% of the items")
    expect(page.locator("#validators tr", has_text=re.compile(r"\dreadyall items, 0 calls"))).to_have_count(4)
    with load(devnet, 10):
        look(page, "Upgrade failing", "objects: transaction ")
    expect(page.locator("#evidence li").first).to_contain_text("planted bug in transfer")
    expect(page.locator("#verdict")).to_contain_text(re.compile("^No-go.*planted bug in transfer", re.DOTALL))
    expect(page.locator("#timeline [data-step=failed] strong")).to_have_text(["Shadow run"])


def test_it_compares_payments_with_those_before_the_upgrade(devnet, page):
    with load(devnet, 50):
        expect(page.locator("#flows tr", has_text="Median wait")).to_contain_text(re.compile(r"\d s"))
        devnet.lock_in(
            "--code", RUNTIMES / "faulty/marrow-v2-trap-transfer.wasm", "--skip-trial", "--items-per-block=1"
        )
        look(page, "Calls fail", "did before the upgrade")
        expect(page.locator("#periods")).to_contain_text("Before the upgrade")
        expect(notice(page, "migrating")).to_contain_text("with a wait of")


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


@pytest.fixture
def nothing_converted_ahead(monkeypatch):
    """Otherwise a slow validator finishes in the notice, and limits nothing."""
    monkeypatch.setenv("STEPWISE_STAGING_GIB", "0")


# With one core's weight in a block, the sweep lasts over a hundred blocks on any machine.
@pytest.mark.parametrize(
    "devnet", [{"accounts": 100_000, "block_time": "500ms", "options": ["--cores=1"]}], indirect=True
)
def test_the_validator_that_limits_the_pace_is_named(nothing_converted_ahead, devnet, page):
    def stutter():
        with frozen(devnet.pids[3]):
            time.sleep(0.04)
        time.sleep(0.01)

    devnet.lock_in("--code", RUNTIMES / "marrow-v2-padded.wasm")
    with repeatedly(stutter):
        look(page, "Migrating", "node3 limits the pace")
        expect(row(page, "node3")).to_contain_text("Limits the pace")
        expect(page.locator("[data-title='Staged steps']", has_text=re.compile(r"\d"))).to_have_count(4)


def test_a_correction_shows_until_its_last_call(devnet, page):
    devnet.run("snapshot", "save", "--out=before")
    devnet.lock_in("--skip-trial", "--code", RUNTIMES / "faulty/marrow-v2-wrong.wasm")
    devnet.await_phase("finished")
    devnet.run("upgrade", "hold", OPERATORS)
    devnet.run("snapshot", "save", "--out=now")
    code = RUNTIMES / "marrow-v2-correction.wasm"
    devnet.run("correction", "prepare", "--before=before", "--snapshot=now", "--code", code, "--out=calls")
    devnet.lock_in("--code", code)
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
    leaver = devnet.run("keys", "show", "net/operators/3.key")["public"][0]
    change = ["--add-operator", newcomer, "--remove-operator", leaver]
    devnet.run("upgrade", "roster", *change, "--height=100000", OPERATORS)
    look(page, "Roster change pending", "is due at height 100000")
    words = f"remove the operators {leaver} (operator3); add the operators {newcomer}"
    expect(page.locator("#changes")).to_contain_text(words)
    assert words in attempt("upgrade", "status", "--node", devnet.apis[0]).stdout


@pytest.mark.parametrize("devnet", [{"accounts": 200, "options": ["--protocol=3"]}], indirect=True)
def test_changes_of_protocol_and_block_time_show_until_they_are_in_force(devnet, page):
    def follow(command, field, headline, words):
        def is_enacted():
            """On a slow machine a change may lapse, which changes nothing."""
            devnet.run("upgrade", *command, "--height=+30", OPERATORS)
            return (
                eventually("its end", lambda: devnet.run("upgrade", "status")[field]["ending"]) == "enacted"
            )

        devnet.run("upgrade", *command, "--height=100000", OPERATORS)
        expect(page.locator("#changes")).to_contain_text(re.compile(f"{words}.*Ready validators: 4"))
        expect(row(page, "node2")).to_contain_text(f"ready {command[0].replace('-', ' ')}")
        look(page, headline, "is due at height 100000")
        devnet.run("upgrade", "cancel", OPERATORS)
        eventually("the change", is_enacted)
        expect(page.locator("#changes")).to_be_hidden()

    follow(["protocol", "--version=4"], "protocol_change", "Protocol change pending", "Run protocol 4")
    expect(fact(page, "chain", "Protocol")).to_have_text("4")
    follow(["block-time", "450ms"], "block_time_change", "Block time change pending", "every 450 ms")
    expect(fact(page, "chain", "Block time")).to_have_text("450 ms, with a budget of 150 ms")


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
    devnet.up()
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
        devnet.up()
        return abstains(status) and status

    look(page, "Serving")
    stop(devnet.homes[6])
    expect(notice(page, "validators-away")).to_contain_text(
        "6 of 7 validators vote, and 5 must: 1 more may fail. Not voting: node6."
    )
    devnet.up()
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
    devnet.lock_in("--code", RUNTIMES / "faulty/marrow-v2-trap-one.wasm", "--skip-trial")
    devnet.run(
        "upgrade", "call", json.dumps({"note": MARKUP}, ensure_ascii=False), "--key=net/operators/0.key"
    )

    problem = {"headline": "Not ready", "next_step": "Wait."}
    report = {"change": "upgrade", "state": "blocked", "obstacle": MARKUP}
    alter(
        page,
        "v1/validators",
        lambda table: [it.update(reports=[report], problem=problem) for it in table["validators"]],
    )
    expect(row(page, "node2")).to_contain_text(MARKUP)
    expect(page.locator("#parked td").first).to_have_text(MARKUP)
    expect(page.locator("#parked td").nth(1)).to_have_text("hold 4096")
    assert ", hold 4096: " in attempt("upgrade", "parked", "--node", devnet.apis[0]).stdout
    expect(page.locator("#motion-list")).to_contain_text(MARKUP)
    expect(search(page, MARKUP).locator("dd").first).to_have_text(MARKUP)
    expect(page.locator("#results tbody tr")).to_contain_text([MARKUP, MARKUP])
    expect(page.locator("#left")).to_have_text("waits for a repair")
    look(page, "Needs repair", "stepwise upgrade parked")
    assert page.locator("img, main script").count() == 0
    expect(search(page, "a\u202eb")).to_contain_text("Nothing to show for a\\u{202e}b")
