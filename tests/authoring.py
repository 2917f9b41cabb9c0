"""An author's project: its edits, its tests, and the guides that it follows."""

import re
import subprocess

from harness import HANG_SECONDS, ROOT


def replace(file, old, new):
    text = file.read_text()
    assert text.count(old) == 1, f"{file} does not have this once:\n{old}"
    file.write_text(text.replace(old, new))


def apply(folder, diff):
    """Applies a diff of the guide. A part without old lines is appended."""
    name, body = diff.removeprefix("--- ").split("\n", 1)
    for part in body.split("@@\n"):
        lines = part.splitlines(keepends=True)
        old, new = ("".join(line[1:] for line in lines if line[0] != other) for other in "+-")
        if old:
            replace(folder / name, "\n" + old, "\n" + new)
        else:
            (folder / name).write_text((folder / name).read_text() + new)


# A busy machine may miss a block's budget, so `load` hands its report to the test to judge.
# For the same reason, `upgrade run` rehearses with long blocks.
KEEP_LOAD_REPORT = """stepwise() {
    if [ "$1 ${2-}" = "upgrade run" ]; then set -- "$@" --block-time 30s; fi
    if [ "$1" = load ]; then command stepwise --json "$@" >load.json || [ $? = 3 ]; else command stepwise "$@"; fi
}
"""


def follow(page, folder, env):
    """Runs a page's commands and applies its diffs. Gives what they print."""
    printed = ""
    for kind, block in re.findall(r"```(sh|diff)\n(.*?)```", (ROOT / page).read_text(), re.DOTALL):
        if kind == "diff":
            apply(folder, block)
            continue
        script = ["bash", "-euo", "pipefail", "-c", KEEP_LOAD_REPORT + block + "pwd"]
        printed += subprocess.check_output(script, cwd=folder, env=env, text=True, timeout=HANG_SECONDS)
        folder /= printed.splitlines()[-1]
    return printed


def diffs(*chapters):
    """The diffs of these chapters of the guide."""
    parts = (ROOT / "docs/upgrade/authoring.md").read_text().split("\n## ")
    text = "".join(part for part in parts if part.startswith(tuple(f"{number}. " for number in chapters)))
    return re.findall(r"```diff\n(.*?)```", text, re.DOTALL)


def cargo_test(folder, env):
    # The shared build folder knows sources by their age, so these must look new to be compiled again.
    for source in [*folder.glob("src/*.rs"), *folder.glob("enacted-*/src/*.rs")]:
        source.touch()
    return subprocess.run(["cargo", "test"], cwd=folder, env=env, capture_output=True, text=True, check=False)
