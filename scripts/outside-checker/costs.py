"""Says what each fault cost, and judges the rules that need to know whom it hit. Exits with 3 if one is broken.

A validator must be level within its downtime and 10 blocks. It is level once it serves and votes within a
block of the tip, and no longer waits for staging. No block may pass the budget, with such waits included,
except on a validator between a fault's start and that deadline. A fault that hits all excuses only the waits.
If another fault hits a validator before its deadline, it must be level by the later of the two.
Each fault must meet a notice or a migration, no node may exit by itself, and each must keep what it showed before a power loss.
"""

import argparse
import bisect
import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from cut import QUERY
from inject import FOLD, NOTICE, V2
from judge import Events, Json, answers, first_shown, load

BLOCK_SECONDS, BUDGET_MS = 6, 2000
KEPT_SECONDS = 20  # After a power loss, a node must show its last block again within this time.


@dataclass
class Fault:
    spans: dict[str, tuple[float, float]] = field(default_factory=dict)  # From the hit to the repair.

    def deadline(self, node: str) -> float:
        start, end = self.spans[node]
        return end + (end - start) + 10 * BLOCK_SECONDS


def read_faults(folders: dict[str, Path], outside: list[Json]) -> dict[str, Fault]:
    faults: dict[str, Fault] = defaultdict(Fault)
    for node, folder in folders.items():
        name = None
        for event in map(json.loads, (folder / "faults.log").open()):
            # A power loss lasts from the node's answer until its last start.
            if name := event.get("fault", name):
                spans = faults[name].spans
                if event["event"] in ("begin", "answered"):
                    spans[node] = (event["at"], event["at"])
                elif event["event"] in ("end", "started"):
                    spans[node] = (spans[node][0], event["at"])
    for fault in outside:
        for number in fault["validators"]:
            faults[fault["name"]].spans[list(folders)[number]] = (fault["start"], fault["end"])
    return dict(sorted(faults.items(), key=lambda item: min(item[1].spans.values())))


def listed(faults: dict[str, Fault]) -> Iterator[Json]:
    """The faults as `load --faults` takes them. A wrong clock excuses nothing."""
    for name, fault in faults.items():
        loses_data = any(word in name for word in ("disk", "staged", "replace"))
        kind = "data_loss" if loses_data else "pause" if "pause" in name else "outage"
        for node, (start, end) in fault.spans.items():
            if "clock" not in name:
                yield {"node": node, "kind": kind, "from": start, "until": end}


def last_deadline(faults: dict[str, Fault], first: Fault, node: str) -> float:
    deadline = first.deadline(node)
    for fault in faults.values():
        if node in fault.spans and first.spans[node][0] < fault.spans[node][0] < first.deadline(node):
            deadline = max(deadline, fault.deadline(node))
    return deadline


def mishaps(folders: dict[str, Path], headers: dict[int, Json]) -> int:
    """Prints the injector's other notes, and counts those that break a rule."""
    notes, broken = Counter[str](), 0
    for node, folder in folders.items():
        for event in map(json.loads, (folder / "faults.log").open()):
            notes[name := event["event"]] += 1
            if name in ("lost", "exited", "missed") or (
                name == "kept"
                and (
                    event["hash"] != headers[event["height"]]["hash"]
                    or event["peers"]
                    or event["seconds"] > KEPT_SECONDS
                )
            ):
                print("BROKEN:", node, event)
                broken += 1
    print(dict(notes))
    return broken


def last_answers(events: Events, folders: dict[str, Path], rows: Path) -> int:
    """Holds the answers from just before each power loss to the books, and counts the wrong ones."""
    notes = [json.loads(line) for folder in folders.values() for line in (folder / "faults.log").open()]
    read = {"kind": "read", "query": json.loads(QUERY), "least": 0}
    reads = [note | read for note in notes if "result" in note]
    wrong = list(answers(events | {"read": reads, "proof": []}, rows))
    print(f"{len(wrong)} wrong of {len(reads)} answers before a power loss", *wrong[:3])
    return len(wrong)


def forgotten(events: Events, faults: dict[str, Fault]) -> int:
    """Counts the validators that showed less staged work after a mere restart in a notice than they had called saved."""
    polls = defaultdict(list)
    for poll in events["node"]:
        if poll["saved"] is not None:
            polls[poll["node"]].append(poll)
    kept = {}
    for name in ("power loss in a notice", "back up", "kill f in a trial"):
        for node, (start, end) in faults[name].spans.items():
            before = next((it["saved"] for it in reversed(polls[node]) if start - 2 < it["at"] < start), 0)
            after = next((it["saved"] for it in polls[node] if it["sent"] > end), 0)
            if before:
                kept[name, node] = (before, after)
    less = {place: counts for place, counts in kept.items() if counts[1] < counts[0]}
    print(f"{len(kept)} restarts met saved work", f"BROKEN: less was left: {less}" if less else "")
    return len(less)


def read_blocks(folder: Path) -> list[Json]:
    """Each time that the node ran a block. One with an old disk runs some twice."""
    lines = [line for line in (folder / "node.log").open() if "committed height" in line]
    return [
        {"at": datetime.fromisoformat(line.split()[0]).timestamp()}
        | {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", line)}
        for line in lines
    ]


def level_at(polls: list[Json], blocks: list[Json], shown: list[float], repair: float) -> float:
    """The first moment after the repair from which the node is level for three blocks."""
    first_runs = {block["height"]: block for block in reversed(blocks) if block["at"] > repair}
    waited = {height for height, block in first_runs.items() if block["recovery_ms"]}
    since = None
    for poll in (poll for poll in polls if poll["sent"] > repair):
        is_current = poll["height"] >= bisect.bisect(shown, poll["sent"]) - 2
        if not (is_current and poll["voting"] and poll["condition"] == "serving") or poll["height"] in waited:
            since = None
        elif poll["height"] >= (since := since or poll)["height"] + 3:
            return float(since["at"])
    return float("inf")


def report(events: Events, folders: dict[str, Path], faults: dict[str, Fault]) -> int:
    shown, broken = first_shown(events), 0
    blocks = {node: read_blocks(folder) for node, folder in folders.items()}
    headers = {block["height"]: block for block in events["block"]}
    polls = defaultdict(list)
    for poll in events["node"]:
        polls[poll["node"]].append(poll)
    final = {outcome["id"]: outcome["at"] for outcome in reversed(events["outcome"])}
    for name, fault in faults.items():
        level = {
            node: level_at(polls[node], blocks[node], shown, end) for node, (_, end) in fault.spans.items()
        }
        late = [node for node in level if level[node] > last_deadline(faults, fault, node)]
        start, repair = min(fault.spans.values())[0], max(end for _, end in fault.spans.values())
        end = min(max(level.values()), shown[-1])
        first, last = (min(bisect.bisect(shown, moment), len(shown) - 1) for moment in (start, end))
        waits = [
            final[call["id"]] - call["at"]
            for call in events["signed"]
            if call["id"] in final and start - BLOCK_SECONDS < call["at"] < end
        ]
        during = range(first, min(bisect.bisect(shown, repair), len(shown) - 1) + 1)
        left = [
            headers[height]["migration"]["remaining"]
            for height in (first - 2, first - 1, *during)
            if height > 0
        ]
        missed = not any(left[1:]) and not any(0 <= it - first < NOTICE for it in (V2, FOLD))
        print(
            f"{name}: {len(level)} hit for {repair - start:.0f} s, blocks {first} to {last},",
            f"{left[1]} items left after a block of {max(0, left[0] - left[1])},",
            f"longest interval {max(shown[at] - shown[at - 1] for at in range(first, last + 1)):.1f} s,",
            f"level after {max(level[node] - fault.spans[node][1] for node in level):.0f} s,",
            f"slowest payment {max(waits, default=0):.0f} s",
            f"BROKEN: level too late: {late}" if late else "",
            "BROKEN: met no upgrade" if missed else "",
        )
        broken += len(late) + missed
    runs = [block for own in blocks.values() for block in own]
    print(
        f"Of {len(runs)} times in the logs, {sum(block['total_ms'] > BUDGET_MS for block in runs)} pass the budget,",
        f"or {sum(block['total_ms'] + block['recovery_ms'] > BUDGET_MS for block in runs)} with waits for staging",
    )
    for node, own in blocks.items():
        for block in own:
            if block["total_ms"] + block["recovery_ms"] <= BUDGET_MS:
                continue
            excuses = [
                name
                for name, fault in faults.items()
                if node in fault.spans
                and fault.spans[node][0] <= block["at"] <= fault.deadline(node)
                and (len(fault.spans) < len(folders) or block["total_ms"] <= BUDGET_MS)
            ]
            print(f"hit by {excuses}:" if excuses else "BROKEN: over budget:", node, block)
            broken += not excuses
    return broken + forgotten(events, faults) + mishaps(folders, headers)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", type=Path, required=True, help="a file with every validator's URL")
    parser.add_argument(
        "--outside", type=Path, required=True, help="a JSON list of {name, validators, start, end}"
    )
    parser.add_argument("--rows", type=Path, required=True, help="as for judge.py")
    parser.add_argument("--list", type=Path, required=True, help="the file to write for `load --faults`")
    parser.add_argument("record", type=Path)
    parser.add_argument(
        "logs", type=Path, nargs="+", help="each validator's folder with node.log and faults.log, in order"
    )
    options = parser.parse_args()
    logs = dict(zip(options.urls.read_text().split(), options.logs, strict=True))
    struck = read_faults(logs, json.loads(options.outside.read_text()))
    options.list.write_text("".join(json.dumps(fault) + "\n" for fault in listed(struck)))
    record = load(options.record)
    sys.exit(3 if last_answers(record, logs, options.rows) + report(record, logs, struck) else 0)
