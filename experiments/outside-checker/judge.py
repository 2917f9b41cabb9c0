"""Checks a record of record.py against the promises. Exits with 3 if one is broken."""

import argparse
import bisect
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Events = dict[str, list[Json]]
Problems = Iterator[tuple[str, Any]]


class Books:
    """Marrow's rules for the watched accounts. For anyone else's call, the feed's outcome is believed."""

    def __init__(self, rows: Path) -> None:
        self.accounts: dict[str, Json] = {}
        self.holds: dict[str, dict[int, tuple[int, str]]] = defaultdict(dict)
        for row in map(json.loads, rows.open()):
            if "hold" in row:
                self.holds[row["account"]][int(row["hold"])] = (int(row["amount"]), "")
            else:
                self.accounts[row["account"]] = {"owner": row["owner"], "balance": int(row["balance"])}

    def allows(self, verb: str, terms: Json) -> bool:
        name = terms.get("from") or terms["account"]
        if verb == "open":
            return name not in self.accounts
        if "hold" in terms and (int(terms["hold"]) in self.holds[name]) != (verb == "release_hold"):
            return False
        return bool(int(terms.get("amount", 0)) <= self.accounts[name]["balance"])

    def add(self, name: str, amount: int) -> None:
        if name in self.accounts:
            self.accounts[name]["balance"] += amount

    def apply(self, verb: str, terms: Json, signer: str | None) -> None:
        name, amount = terms.get("from") or terms["account"], int(terms.get("amount", 0))
        self.add(name, -amount)
        if verb == "open":
            self.accounts[name] = {"owner": signer, "balance": 0}
        elif verb == "transfer":
            self.add(terms["to"], amount)
        elif verb == "place_hold":
            self.holds[name][int(terms["hold"])] = (amount, terms.get("memo", ""))
        else:
            self.add(name, self.holds[name].pop(int(terms["hold"]))[0])

    def answer(self, query: Json) -> Json | None:
        [(verb, terms)] = query.items()
        if not (account := self.accounts.get(name := terms["account"])):
            return None
        if verb == "account":
            return {"account": name, "owner": account["owner"], "balance": str(account["balance"])}
        rows = [
            {"account": name, "hold": str(hold), "amount": str(amount), "memo": memo}
            for hold, (amount, memo) in sorted(self.holds[name].items())
        ]
        return {"holds": rows, "next": None}


def finality(events: Events) -> Problems:
    """Promise 1: each payment ran once, and is where and as it was first said to be."""
    ran = {call["id"]: call for call in events["call"]}
    yield from (("ran twice", event) for event in events["twice"])
    for event in events["outcome"] + events["again"]:
        call = ran.get(event.get("asked", event["id"]), {})
        if any(event[field] != call.get(field) for field in ("id", "height", "status")):
            yield "an outcome changed or was lost", event
    asked = {event["asked"] for event in events["again"]}
    yield from (("not found after the faults", call) for call in events["signed"] if call["id"] not in asked)


def chain(events: Events, codes: list[tuple[int, str]]) -> Problems:
    """Promises 2, 3 and 5: one chain of headers, with the right code and counters that add up."""
    headers: dict[int, Json] = {}
    for block in events["block"]:
        header = {field: value for field, value in block.items() if field not in ("at", "node", "work")}
        if headers.setdefault(block["height"], header) != header:
            yield "two headers at one height", block
    counts = {int(height): count for page in events["page"] for height, count in page["counts"].items()}
    complete = max(page["complete"] for page in events["page"])
    for height, header in headers.items():
        parent, items = headers.get(height - 1), header["migration"]
        if parent and header["parent"] != parent["hash"]:
            yield "a header does not follow its parent", header
        if header["code_hash"] != max(code for code in codes if code[0] <= height)[1]:
            yield "unauthorized code", header
        if items["total"] != sum(
            items[part] for part in ("swept", "on_access", "deleted", "parked", "remaining")
        ):
            yield "counters do not add up", header
        before = parent["migration"] if parent and parent["code_hash"] == header["code_hash"] else items
        if any(items[part] < before[part] for part in ("swept", "on_access", "deleted")):
            yield "progress went back", header
        if height <= complete and counts.get(height, 0) != header["transactions"]:
            yield "the feed lacks or adds calls", header
    for read in events["read"]:
        if "state_root" in read and read["state_root"] != headers.get(read["height"], read)["state_root"]:
            yield "a proof has another root", read


def answers(events: Events, rows: Path) -> Problems:
    """Promise 4: outcomes and reads are those of the books, and refusals can be retried."""
    books, signers = Books(rows), {call["id"]: call["signer"] for call in events["signed"]}
    complete = max(page["complete"] for page in events["page"])
    for event in sorted(
        events["call"] + events["read"], key=lambda event: (event["height"], "query" in event)
    ):
        if event["height"] > complete:
            yield "the feed ended too early to judge", event
        elif event["kind"] == "call":
            [(verb, terms)] = json.loads(event["call"]).items()
            succeeded = event["status"] == "succeeded"
            if event["id"] in signers and succeeded != books.allows(verb, terms):
                yield "a wrong outcome", event
            elif succeeded:
                books.apply(verb, terms, signers.get(event["id"]))
        elif event["result"] != books.answer(event["query"]) or event["height"] < event["least"]:
            yield "a wrong read", event
    for event in events["refusal"]:
        if not (event["status"] in (429, 503) and event["retry"]) and event["status"] != 410:
            yield "a refusal that cannot be retried", event
    for event in events["proof"]:
        if event["exit"] not in (0, 4):
            yield "a false proof" if event["exit"] == 3 else "proof get failed for good", event


def budget(events: Events, limit: float) -> Problems:
    """Promise 4: no node reports more than the budget. A pause is no excuse here."""
    times = {(block["height"], block["node"]): block["work"] for block in events["block"] if block["work"]}
    for (height, node), work in sorted(times.items()):
        if work["total_ms"] > limit:
            yield "over budget", {"height": height, "node": node, **work}


def coming_back(events: Events, stale: float) -> Problems:
    """A restarted node neither answers nor votes below what was final while it was down. None lingers."""
    shown = [0.0]  # When each height was first shown by any node.
    for event in sorted(events["node"] + events["read"], key=lambda event: event["at"]):
        shown += [event["at"]] * (event["height"] + 1 - len(shown))
    floor: dict[str, int] = defaultdict(int)
    reached: dict[str, list[tuple[float, int]]] = defaultdict(lambda: [(0.0, -1)])
    for event in sorted(events["node"] + events["read"] + events["down"], key=lambda event: event["at"]):
        node, sent = event["node"], event["sent"]
        if event["kind"] == "down":
            floor[node] = max(floor[node], bisect.bisect(shown, sent) - 1)
            reached[node].append((event["at"], -1))
            continue
        height, history = event["height"], reached[node]
        if height < floor[node] and (event["kind"] == "read" or event["voting"]):
            yield "answered or voted before catching up", {**event, "floor": floor[node]}
        if event["kind"] == "read":
            since, before = history[bisect.bisect(history, (sent, 0)) - 1]
            if height < before:
                yield "a node's answers went back", event
            if height + 1 < len(shown) and sent - shown[height + 1] > stale:
                yield "an answer was long superseded", event
            if height == before > 0 and sent - since > stale:
                yield "a stale node answered", event
            if height > history[-1][1]:
                history.append((event["at"], height))


def load(record: Path) -> Events:
    events: Events = defaultdict(list)
    for event in (json.loads(line) for line in record.open() if line.endswith("\n")):
        events[event["kind"]].append(event)
    return events


def judge(events: Events, options: argparse.Namespace) -> dict[str, list[Any]]:
    codes = [(int(code.split(":")[0]), code.split(":")[1]) for code in options.code]
    found = defaultdict(list)
    for rule, evidence in (
        *finality(events),
        *chain(events, codes),
        *answers(events, options.rows),
        *budget(events, options.budget_ms),
        *coming_back(events, options.stale_seconds),
    ):
        found[rule].append(evidence)
    return found


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--rows", type=Path, required=True, help="the giant's rows, exported from the genesis"
    )
    parser.add_argument("--code", action="append", required=True, help="HEIGHT:HASH, from height 0 on")
    parser.add_argument("--budget-ms", type=float, default=2000)
    parser.add_argument("--stale-seconds", type=float, default=31.5, help="the node's limit, and 1.5 s more")
    parser.add_argument("record", type=Path)
    return parser.parse_args()


if __name__ == "__main__":
    options = arguments()
    events = load(options.record)
    print({kind: len(some) for kind, some in events.items()})
    print(dict(Counter(event["type"] for event in events["refusal"])))
    found = judge(events, options)
    for rule, evidence in found.items():
        print(f"BROKEN, {len(evidence)} times: {rule}", *map(json.dumps, evidence[:3]), sep="\n  ")
    sys.exit(3 if found else 0)
