"""The dashboard, in Chromium. Set STEPWISE_SCREENSHOTS to a folder to keep a picture of each state."""

import json
import os
import shutil
from pathlib import Path

import pytest
from harness import HANG_SECONDS, PROGRAM, RUNTIMES, plant_disagreement, running, stop
from playwright.sync_api import expect, sync_playwright

MARKUP = "<img src=x onerror=alert(1)></td><script>alert(2)</script>&amp; Zoë"
ACCOUNT = "DE50100000000000000001"

expect.set_options(timeout=HANG_SECONDS * 1000)


@pytest.fixture
def page(devnet):
    """Node 0's dashboard, which may raise no error or dialog, and ask nobody but its node."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=["--no-proxy-server"]
        )
        page, faults, requests = browser.new_page(viewport={"width": 1120, "height": 700}), [], []
        page.on("pageerror", lambda error: faults.append(error))
        page.on("dialog", lambda dialog: (faults.append(dialog), dialog.dismiss()))
        page.on("request", lambda request: requests.append(request.url))
        page.goto(devnet.apis[0])
        yield page
        page.unroute_all(behavior="ignoreErrors")
        assert not faults and all(url.startswith(devnet.apis[0]) for url in requests)


def alter(page, route, change):
    """Changes the node's real answer, for what a test cannot bring about or rule out on demand."""

    def answer(request):
        response = request.fetch()
        body = response.json()
        if response.ok:
            change(body)
        request.fulfill(response=response, json=body)

    page.route(f"**/{route}", answer)


def set_work(page, total_ms):
    alter(
        page,
        "v1/blocks",
        lambda blocks: [it["work"].update(total_ms=total_ms) for it in blocks if it["work"]],
    )


def look(page, state):
    """Waits for a state, and gives what a person sees of it from across the room."""
    expect(page.locator("#state")).to_have_text(state)
    if folder := os.environ.get("STEPWISE_SCREENSHOTS"):
        page.screenshot(path=Path(folder) / f"{state}.png", full_page=True)
    return page.locator("#banner").evaluate("it => getComputedStyle(it).background")


def fact(page, section, name):
    return page.locator(f"#{section} dt:text-is('{name}') + dd")


def test_it_follows_an_upgrade_and_shows_each_state_in_its_own_way(devnet, page):
    set_work(page, 1)
    looks = [look(page, "Serving")]
    rows = page.locator("#chain dd").all_inner_texts()
    block = json.loads(page.request.get(f"{devnet.apis[0]}/v1/blocks/{rows[0].replace(',', '')}").text())
    # The page reads one status, but may be redrawn at any time, so these were read together.
    assert rows[1:4] == [block["state_root"], block["ledger_root"], block["code_hash"]]
    expect(fact(page, "node", "Blocks behind")).to_have_text("0")
    expect(page.locator("#plot .budget")).to_have_count(1)
    expect(page.locator("#plot rect.commit").first).to_be_attached()

    code = RUNTIMES / "marrow-v2.wasm"
    devnet.run("upgrade", "propose", "--code", code, "--height=100000", "--key=net/operators")
    expect(page.locator("#stages .reached")).to_have_text(["Authorized"])
    expect(fact(page, "upgrade", "Approved")).to_contain_text("by 3 operators")
    devnet.run("upgrade", "upload", "--code", code)
    expect(fact(page, "upgrade", "Ready")).to_have_text("4 of 4 validators; 3 needed")
    expect(page.locator("#validators li").first).to_contain_text("(this node) ready")
    devnet.run("upgrade", "cancel", "--key=net/operators")
    expect(fact(page, "upgrade", "Outcome")).to_contain_text("cancelled")

    devnet.run("devnet", "upgrade", "--dir=net", "--items-per-block=1")
    looks.append(look(page, "Migrating"))
    expect(page.locator("#left")).to_contain_text("min left")
    set_work(page, 150)
    looks.append(look(page, "Slow"))
    alter(page, "v1/status", lambda status: status["migration"].update(items_per_block=0))
    looks.append(look(page, "Stuck"))
    devnet.run("upgrade", "pause", "--key=net/operators")
    looks.append(look(page, "Paused"))
    migration = devnet.await_phase("paused")["migration"]
    expect(page.locator("#done")).to_have_text(f"{migration['swept']:,} of {migration['total']:,} items")

    page.unroute_all(behavior="wait")
    stop(devnet.homes[1])
    stop(devnet.homes[2])
    looks.append(look(page, "Stale"))
    expect(page.locator("#chain")).to_be_hidden()
    stop(devnet.homes[0])
    looks.append(look(page, "No answer"))
    plant_disagreement(devnet.homes[0], MARKUP)
    with running([PROGRAM, "node", "--home", devnet.homes[0]], devnet.folder / "log"):
        looks.append(look(page, "Halted"))
        expect(page.locator("#why")).to_contain_text(MARKUP)
    assert len(set(looks)) == len(looks)


def test_users_text_stays_text(devnet, page):
    calls = [
        {"open": {"account": MARKUP}},
        {"transfer": {"from": ACCOUNT, "to": MARKUP, "amount": "424242"}},
        {"place_hold": {"account": MARKUP, "hold": "1", "amount": "424242"}},
    ]
    for call, key in zip(calls, ["genesis/keys/0.key", "genesis/keys", "genesis/keys"]):
        devnet.run("tx", "send", json.dumps(call), "--key", key)
    code = RUNTIMES / "faulty/marrow-v2-trap-one.wasm"
    devnet.run(
        "upgrade", "propose", "--code", code, "--height=+60", "--unsafe-skip-trial", "--key=net/operators"
    )
    devnet.run("upgrade", "upload", "--code", code)
    devnet.run(
        "upgrade", "call", json.dumps({"note": MARKUP}, ensure_ascii=False), "--key=net/operators/0.key"
    )

    def obstruct(chain):
        (chain["pending"] or chain["ended"]["upgrade"])["validators"][2].update(ready=False, obstacle=MARKUP)

    alter(page, "v1/upgrade", obstruct)
    expect(page.locator("#validators .blocked")).to_contain_text(MARKUP)
    expect(page.locator("#parked-rows td").first).to_have_text(MARKUP)
    expect(fact(page, "upgrade", "Open motion")).to_contain_text(MARKUP)
    look(page, "Needs repair")
    assert page.locator("img, main script").count() == 0
    page.set_viewport_size({"width": 380, "height": 700})
    assert page.evaluate("document.documentElement.scrollWidth") == 380
