"""Opens the dashboard in Chromium, and reads it.

Set STEPWISE_SCREENSHOTS to a folder to keep pictures of each state, as on a desk and on a phone.
"""

import copy
import os
import re
import shutil
from contextlib import contextmanager
from pathlib import Path

from harness import HANG_SECONDS
from playwright.sync_api import Error, expect, sync_playwright

MARKUP = "<img src=x onerror=alert(1)></td><script>alert(2)</script>&amp; Zoë"
ACCOUNT = "DE50100000000000000001"
DESK, PHONE = {"width": 1120, "height": 700}, {"width": 360, "height": 700}
OPERATORS = "--key=net/operators"

# A busy machine brings these about at any time.
INCIDENTAL = {"over-budget", "blown-fuse", "blocks-late", "payments-slowed", "no-margin", "not-voting"}

expect.set_options(timeout=HANG_SECONDS * 1000)


@contextmanager
def opened(url, **options):
    """A dashboard, which may raise no error or dialog, break no rule of its own policy, and ask nobody but a node."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=["--no-proxy-server"]
        )
        page, faults, requests, logged = browser.new_page(viewport=DESK, **options), [], [], []
        page.set_default_timeout(HANG_SECONDS * 1000)
        page.on("pageerror", lambda error: faults.append(error))
        page.on("dialog", lambda dialog: (faults.append(dialog), dialog.dismiss()))
        page.on("request", lambda request: requests.append(request.url))
        page.on("console", lambda message: logged.append(message.text))
        page.goto(url)
        try:
            yield page
        finally:
            page.unroute_all(behavior="ignoreErrors")
            assert faults + [it for it in logged if "Content Security Policy" in it] == []
        assert all(re.match(r"https?://(.*@)?(127\.0\.0\.1|localhost):", url) for url in requests)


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
    check_layout(page, headline)
    return seen


def check_layout(page, title):
    """Every warning has a next step, and nothing is cut off or scrolls sideways."""
    unadvised = page.locator(":is([data-level=critical], [data-level=warning]):not(:has(.next))")
    assert unadvised.all_inner_texts() == []
    for name, size in [("phone", PHONE), ("desk", DESK)]:
        page.set_viewport_size(size)
        too_wide = "[...document.querySelectorAll('html, section, dl, ul')].filter(it => it.scrollWidth > it.clientWidth)"
        assert page.evaluate(f"{too_wide}.map(it => it.id)") == []
        if folder := os.environ.get("STEPWISE_SCREENSHOTS"):
            # The plot is drawn again at the next refresh.
            page.wait_for_timeout(1500)
            page.screenshot(path=Path(folder) / f"{title}-{name}.png", full_page=True, caret="initial")


def fact(page, section, name):
    return page.locator(f"#{section} dt:text-is('{name}') + dd")


def notice(page, kind):
    return page.locator(f"#notices [data-state={kind}]")


def step(page, name, state):
    return page.locator(f"#timeline [data-step={state}]", has=page.locator(f"strong:text-is('{name}')"))


def row(page, name):
    return page.locator("#validators tbody tr", has=page.locator(f".title:text-is('{name}')"))


def search(page, text):
    page.locator("#wanted").fill(text)
    page.keyboard.press("Enter")
    return page.locator("#results")
