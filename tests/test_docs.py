"""Keeps true what the pages link to and name: files, headings, commands and options."""

import re
import subprocess
from functools import cache

from harness import ROOT, attempt

TRACKED = subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines()
PAGES = [name for name in TRACKED if name.endswith(".md")]
# The others describe the day on which they were written.
MANUAL = [name for name in PAGES if not name.startswith(("journal/", "experiments/", "CHANGELOG"))]


def prose(text):
    return re.sub(r"```.*?```", "", text, flags=re.DOTALL)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def dead_links(page, text):
    for link in re.findall(r"\]\((?!\w+://)([^)]+)\)", re.sub(r"`[^`\n]*`", "", prose(text))):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield link


def dead_paths(_, text):
    """A path starts at the repository's root, or at a crate as in ARCHITECTURE.md."""
    for path in re.findall(r"`([\w-]+/[a-z0-9_./-]*)[` ]", text):
        is_ours = re.match(r"(crates|docs|runtimes|scripts|packaging|clients|\w+/(src|tests))/", path)
        if is_ours and not ((ROOT / path).exists() or any(ROOT.glob(f"crates/*/{path}"))):
            yield path


@cache
def usage(command):
    """Gives a command's help, which is empty if there is no such command. The help does not list every command."""
    return attempt("help", *command).stdout


def dead_commands(_, text):
    for line in re.findall(r"(?:^ *|`|\(|&& )stepwise ([^`|&#\n]*)", text.replace("\\\n", ""), re.MULTILINE):
        command, has_options = (), False
        for word in re.sub(r"\$\([^)]*|'.*?'", "", line).split():
            has_subcommands = "<COMMAND>" in usage(command)
            if option := re.match(r"\[?(--[\w-]+)", word):
                has_options = has_options or bool(command)
                if not re.search(rf"{option[1]}(?![\w-])", usage(command)):
                    yield f"{' '.join(command)} {option[1]}"
            elif has_subcommands and usage((*command, word)):
                command += (word,)
            elif has_subcommands and not has_options:
                yield " ".join([*command, word])


def found(check, names):
    return [f"{name}: {fault}" for name in names for fault in check(ROOT / name, (ROOT / name).read_text())]


def test_links_lead_to_a_file_and_a_heading():
    assert found(dead_links, PAGES) == []


def test_named_paths_exist():
    assert found(dead_paths, MANUAL) == []


def test_named_commands_and_options_exist():
    assert found(dead_commands, MANUAL) == []


def test_the_index_lists_every_page_and_the_journal_every_entry():
    parts = [f"journal/{name}/" for name in ("bugs", "changed-tests", "decisions", "runs")]
    for folder in ["docs/", "journal/", *parts]:
        index = f"{folder}README.md"
        text = (ROOT / index).read_text()
        names = [name.removeprefix(folder) for name in PAGES if name.startswith(folder) and name != index]
        if folder == "journal/":
            names = [
                it for it in names if it.endswith("README.md") or not f"{folder}{it}".startswith(tuple(parts))
            ]
        assert [name for name in names if not re.search(rf"[(/]{name}\)", text)] == []


def test_the_known_issues_are_exactly_the_tests_that_are_expected_to_fail():
    sources = [(ROOT / name).read_text() for name in TRACKED if name.endswith((".rs", ".py"))]
    expected = {name for text in sources for name in re.findall(r"(?:fn |def test_)known_issue_(\w+)", text)}
    issues = (ROOT / "README.md").read_text().split("## Known issues")[1]
    lines = (issues + (ROOT / "docs/known-issues.md").read_text()).splitlines()
    cells = [line.rsplit("|", 2)[1] for line in lines if line.startswith("|")]
    rows = [cell for cell in cells if cell not in (" Test ", "---")]
    assert {name for row in rows for name in re.findall(r"`(\w+)`", row)} == expected
    assert f"\n{len(rows)} bugs are open" in issues


def test_planted_mistakes_are_caught():
    page = ROOT / "README.md"
    links = "[a](gone.md) [b](#gone) [c](docs/integrate/api.md#gone) [d](docs/integrate/api.md#the-feed)"
    assert list(dead_links(page, links)) == ["gone.md", "#gone", "docs/integrate/api.md#gone"]
    assert list(dead_paths(page, "`engine/src/gone.rs` `engine/src/lib.rs`")) == ["engine/src/gone.rs"]
    commands = "`stepwise devnet gone`, `stepwise load --rat 1` and `stepwise load --rate 1`"
    assert list(dead_commands(page, commands)) == ["devnet gone", "load --rat"]
