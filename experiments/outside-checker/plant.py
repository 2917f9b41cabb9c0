"""Plants one bug at a time in a record, and demands that the rule meant for it fires. Takes judge.py's options."""

import sys
from collections.abc import Callable

from judge import Events, Json, arguments, judge, load


def middle(events: Events, kind: str) -> Json:
    return events[kind][len(events[kind]) // 2]


def edit(kind: str, **fields: object) -> Callable[[Events], None]:
    return lambda events: middle(events, kind).update(fields)


def edit_header(**fields: object) -> Callable[[Events], None]:
    """Makes every node tell the same lie about one block."""

    def plant(events: Events) -> None:
        height = max(events["block"], key=lambda block: block["migration"]["swept"])["height"]
        for block in events["block"]:
            target = block if fields.keys() <= block.keys() else block["migration"]
            target.update(fields if block["height"] == height else {})

    return plant


def lose_a_cent(events: Events) -> None:
    row = next(read["result"] for read in events["read"][::-1] if "account" in read["query"])
    row["balance"] = str(int(row["balance"]) - 1)


def allow_a_failure(events: Events) -> None:
    next(call for call in events["call"] if call["status"] == "failed" and "outside-" in call["call"]).update(
        status="succeeded"
    )


def vote_early(events: Events) -> None:
    down = events["down"][-1]
    events["node"].append({**down, "kind": "node", "at": down["at"] + 0.01, "height": 0, "voting": True})


def linger(events: Events) -> None:
    read = events["read"][-1]
    events["read"].append({**read, "at": read["at"] + 40, "sent": read["sent"] + 40})


BUGS: dict[str, Callable[[Events], None]] = {
    "an outcome changed or was lost": edit("again", height=1),
    "not found after the faults": edit("signed", id="0"),
    "two headers at one height": edit("block", state_root="0"),
    "a header does not follow its parent": edit_header(parent="0"),
    "unauthorized code": edit_header(code_hash="0"),
    "counters do not add up": edit_header(remaining=-1),
    "progress went back": edit_header(swept=0),
    "the feed lacks or adds calls": edit_header(transactions=-1),
    "a wrong read": lose_a_cent,
    "a wrong outcome": allow_a_failure,
    "a refusal that cannot be retried": edit("refusal", status=500),
    "a false proof": edit("proof", exit=3),
    "over budget": lambda events: events["block"][-1].update(work={"total_ms": 2001}),
    "answered or voted before catching up": vote_early,
    "a node's answers went back": edit("read", height=1),
    "an answer was long superseded": edit("read", height=1),
    "a stale node answered": linger,
}

if __name__ == "__main__":
    options = arguments()
    before, missed = judge(load(options.record), options), 0
    for rule, plant in BUGS.items():
        plant(events := load(options.record))
        caught = len(judge(events, options)[rule]) > len(before[rule])
        print("caught" if caught else "MISSED", rule)
        missed += not caught
    sys.exit(3 if missed else 0)
