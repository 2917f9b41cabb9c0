"""Plants one bug at a time in a record, and demands that the rule meant for it fires. Takes judge.py's options."""

import multiprocessing
import os
import sys
from collections.abc import Callable

from judge import GIANT, Events, Json, arguments, judge, load


def middle(events: Events, kind: str) -> Json:
    return events[kind][len(events[kind]) // 2]


def edit(kind: str, **fields: object) -> Callable[[Events], None]:
    return lambda events: middle(events, kind).update(fields)


def edit_header(**fields: object) -> Callable[[Events], None]:
    """Makes every node tell the same lie about one block."""

    def plant(events: Events) -> None:
        # A migration can end at its H, whose counters follow no earlier ones.
        later = (block for block in events["block"] if block["height"] not in dict(options.code))
        height = max(later, key=lambda block: block["migration"]["swept"])["height"]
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
    later = {"at": down["at"] + 0.02, "sent": down["at"] + 0.01}
    events["node"].append({**down, "kind": "node", **later, "height": 0, "voting": True})


def linger(events: Events) -> None:
    """The record may end with the node down, so the first repeat brings it back, and the second is stale."""
    read = max(events["read"], key=lambda it: (it["height"], it["at"]))
    for delay in (40, 80):
        events["read"].append({**read, "at": read["at"] + delay, "sent": read["at"] + delay})


def first(events: Events, kind: str, text: str) -> Json:
    return next(event for event in events[kind] if text in str(event))


def answer_early(events: Events) -> None:
    first(events, "read", "hold_counts")["height"] = options.code[3][0] - 1


def refuse_late(events: Events) -> None:
    first(events, "refusal", "bad-call").update(least=options.code[2][0])


def stall_giant(events: Events) -> None:
    stalled = range(options.code[3][0], options.code[3][0] + 11)
    events["call"] = [c for c in events["call"] if GIANT not in c["call"] or c["height"] not in stalled]


def drop_a_hold(events: Events) -> None:
    first(events, "call", '"place_hold": {"account": "outside-quiet')["status"] = "failed"


def finalize_in_split(events: Events) -> None:
    start, end = options.no_quorum
    middle(events, "block").update(time_ms=(start + 1) * 1000, at=end - 1)


def run_again(is_reuse: bool) -> Callable[[Events], None]:
    """Has the feed list a call of an envelope that did not run."""

    def plant(events: Events) -> None:
        ran = {call["id"] for call in events["call"]}
        names = (name for it in events["envelope"] if it["is_reuse"] == is_reuse for name in it["ids"])
        own = next(call for call in reversed(events["call"]) if "outside-" in call["call"])
        events["call"].append({**own, "id": next(it for it in names if it not in ran)})

    return plant


def forget_a_payment(events: Events) -> None:
    """The calls of files have checks of their own, so this takes a single transaction."""
    signed = {it["id"] for it in events["signed"]}
    singles = [it for it in events["again"] if it["asked"] in signed]
    singles[len(singles) // 2].update(asked="0")


def overrun(events: Events) -> None:
    events["block"][-1].update(work={"total_ms": options.budget_ms + 1})


BUGS: dict[str, Callable[[Events], None]] = {
    "an outcome changed or was lost": edit("again", height=1),
    "not found after the faults": forget_a_payment,
    "a payment never ran": edit("signed", id="0"),
    "an accepted payment never ran": edit("accepted", id="0"),
    "ran twice": lambda events: events["twice"].append({}),
    "a file paid twice": run_again(is_reuse=False),
    "a reused payment id ran": run_again(is_reuse=True),
    "a file's payment never ran": edit("envelope", payment_id="lost", ids=["0"], is_reuse=False),
    "a payment id's record is wrong": lambda events: middle(events, "paid")["calls"][0].update(height=1),
    "a repeat was refused": edit("refusal", type="payment-id-reused", body={}),
    "final without a quorum": finalize_in_split,
    "a wrong stamp": edit_header(time_ms=0),
    "new logic before its height": answer_early,
    "old logic after its height": refuse_late,
    "expired too early": edit("refusal", type="expired", body={"expires": 10**6}),
    "a small account had to wait": edit("refusal", type="converting", body={}),
    "the giant waited too long": stall_giant,
    "the export differs from the books": drop_a_hold,
    "the total of items changed": edit_header(total=1),
    "items were left": edit_header(phase="finished", parked=1),
    "two headers at one height": edit("block", state_root="0"),
    "a header does not follow its parent": edit_header(parent="0"),
    "unauthorized code": edit_header(code_hash="0"),
    "counters do not add up": edit_header(remaining=-1),
    "progress went back": edit_header(swept=0),
    "the feed lacks or adds calls": edit_header(transactions=-1),
    "a wrong read": lose_a_cent,
    "a wrong outcome": allow_a_failure,
    "a refusal that cannot be retried": edit("refusal", type="internal", status=500),
    "a false proof": edit("proof", exit=3),
    "over budget": overrun,
    "answered or voted before catching up": vote_early,
    "a node's answers went back": edit("read", height=1),
    "an answer was long superseded": edit("read", height=1),
    "a stale node answered": linger,
}


def is_caught(rule: str) -> bool:
    BUGS[rule](events := load(options.record))
    return len(judge(events, options)[rule]) > len(before[rule])


if __name__ == "__main__":
    options = arguments()
    before = judge(load(options.record), options)
    with multiprocessing.get_context("fork").Pool(min(6, len(os.sched_getaffinity(0)))) as pool:
        results = pool.map(is_caught, BUGS, chunksize=1)
    for rule, caught in zip(BUGS, results, strict=True):
        print("caught" if caught else "MISSED", rule)
    sys.exit(0 if all(results) else 3)
