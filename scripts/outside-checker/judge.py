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
Codes = list[tuple[int, str]]

GIANT = "DE77100000000000000000"
# The first runtime that knows each newer call or query, counting v1, v2, v2.1 and v3 from 0.
NEWER = {"currency": 1, "batch": 2, "hold_counts": 3}


class Books:
    """Marrow's rules for the watched accounts. For anyone else's call, the feed's outcome is believed."""

    def __init__(self, rows: Path) -> None:
        self.accounts: dict[str, Json] = {}
        self.holds: dict[str, dict[int, tuple[int, str]]] = defaultdict(dict)
        for row in map(json.loads, rows.open()):
            if "hold" in row:
                self.holds[row["account"]][int(row["hold"])] = (int(row["amount"]), row["memo"])
            else:
                self.accounts[row["account"]] = {"owner": row["owner"], "balance": int(row["balance"])}

    def allows(self, verb: str, terms: Json) -> bool:
        if verb == "batch":
            balances = {name: account["balance"] for name, account in self.accounts.items()}
            for leg in terms["transfers"]:
                balances[leg["from"]] -= int(leg["amount"])
                if balances[leg["from"]] < 0:
                    return False
                balances[leg["to"]] += int(leg["amount"])
            return True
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
        if verb == "batch":
            for leg in terms["transfers"]:
                self.apply("transfer", leg, signer)
            return
        name, amount = terms.get("from") or terms["account"], int(terms.get("amount", 0))
        self.add(name, -amount)
        if verb == "open":
            self.accounts[name] = {"owner": signer, "balance": 0}
        elif verb == "transfer":
            self.add(terms["to"], amount)
        elif verb == "place_hold":
            self.holds[name][int(terms["hold"])] = (amount, terms.get("memo", ""))
        else:
            self.add(name, self.holds[name].pop(int(terms["hold"]), (0, ""))[0])

    def answer(self, query: Json) -> Any:
        [(verb, terms)] = query.items()
        if verb == "currency":
            return {"currency": "MRW", "decimals": 2, "issuer": None, "supply": None}
        if not (account := self.accounts.get(name := terms["account"])):
            return None
        if verb == "account":
            return {"account": name, "owner": account["owner"], "balance": str(account["balance"])}
        if verb == "hold_counts":
            return [{"currency": "MRW", "count": str(len(self.holds[name]))}] if self.holds[name] else []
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
        never_ran = {"id": event["id"], "status": "expired"}
        call = ran.get(event.get("asked", event["id"]), never_ran)
        if any(event[field] != call.get(field) for field in ("id", "height", "status")):
            yield "an outcome changed or was lost", event
    asked = {event["asked"] for event in events["again"]}
    rejected = {event["id"] for event in events["rejected"]}
    accepted = {event["id"] for event in events["accepted"]}
    yield from (("an accepted payment never ran", name) for name in sorted(accepted - ran.keys()))
    own = signers_of(events).keys() & ran.keys()
    yield from (("not found after the faults", ran[name]) for name in sorted(own - asked))
    for call in events["signed"]:
        if call["id"] not in ran and call["id"] not in rejected:
            yield "a payment never ran", call


def files(events: Events) -> Problems:
    """Each payment of a file ran once, however often it was signed, and no other calls ran under its id."""
    ran = {call["id"]: call for call in events["call"]}
    rows: dict[str, dict[int, list[Json]]] = defaultdict(lambda: defaultdict(list))
    for envelope in events["envelope"]:
        if envelope["is_reuse"] and ran.keys() & envelope["ids"]:
            yield "a reused payment id ran", envelope
        for row, name in enumerate([] if envelope["is_reuse"] else envelope["ids"]):
            rows[envelope["payment_id"]][row] += [ran[name]] if name in ran else []
    for payment_id, runs in rows.items():
        for row, calls in runs.items():
            if len(calls) != 1:
                yield "a file paid twice" if calls else "a file's payment never ran", [payment_id, row]
    for answer in events["paid"]:
        truth = [call for calls in rows[answer["payment_id"]].values() for call in calls]
        said, right = (
            [(it["id"], it["height"], it["status"]) for it in some] for some in (answer["calls"], truth)
        )
        if said != right:
            yield "a payment id's record is wrong", answer


def signers_of(events: Events) -> dict[str, str]:
    """The member of each call that the checker has signed."""
    enclosed = {name: envelope["signer"] for envelope in events["envelope"] for name in envelope["ids"]}
    return enclosed | {call["id"]: call["signer"] for call in events["signed"]}


def chain(events: Events, codes: Codes) -> Problems:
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
        if items["total"] != before["total"]:
            yield "the total of items changed", header
        if (items["phase"] == "finished" or height == max(headers)) and items["remaining"] + items["parked"]:
            yield "items were left", header
        if height <= complete and counts.get(height, 0) != header["transactions"]:
            yield "the feed lacks or adds calls", header
    for read in events["read"]:
        if "state_root" in read and read["state_root"] != headers.get(read["height"], read)["state_root"]:
            yield "a proof has another root", read


def quorum(events: Events, start: float, end: float) -> Problems:
    """Promise 1: while no side of a split has a quorum, no new block becomes final."""
    for block in events["block"]:
        if start < block["time_ms"] / 1000 and block["at"] < end:
            yield "final without a quorum", block


def stamps(events: Events) -> Problems:
    """Up to f wrong clocks leave the stamps right. A block can wait minutes for a quorum after its stamp."""
    shown = first_shown(events)
    for block in events["block"]:
        if block["height"] < len(shown) and not -5 < shown[block["height"]] - block["time_ms"] / 1000 < 300:
            yield "a wrong stamp", block


def known_from(request: Json, codes: Codes) -> float:
    """The first height whose runtime knows this call or query."""
    [verb] = request
    version = NEWER.get(verb, 0)
    return codes[version][0] if version < len(codes) else float("inf")


def behaviour(events: Events, codes: Codes) -> Problems:
    """Promise 3, by what the code does and not by its hash: nothing new works before its height."""
    for event in events["read"] + events["call"]:
        if event["height"] < known_from(event.get("query") or json.loads(event["call"]), codes):
            yield "new logic before its height", event


def refusals(events: Events, codes: Codes) -> Problems:
    """Promises 3 and 4: a refusal can be retried, unless the request is too early or too late for good."""
    shown = first_shown(events)
    reuses = {envelope["nonce"] for envelope in events["envelope"] if envelope["is_reuse"]}
    for event in events["refusal"]:
        body = event["body"]
        if event["type"] in ("bad-query", "bad-call"):
            if event["least"] >= known_from(json.loads(body["call"]) if "call" in body else body, codes):
                yield "old logic after its height", event
        elif event["type"] == "payment-id-reused":
            if body.get("nonce") not in reuses:
                yield "a repeat was refused", event
        elif event["type"] == "expired":
            if bisect.bisect(shown, event["at"] + 1) <= body["expires"]:
                yield "expired too early", event
        elif event["type"] in ("converting", "parked") and GIANT not in json.dumps(body):
            yield "a small account had to wait", event
        elif not (event["status"] in (429, 503) and event["retry"]) and event["status"] != 410:
            yield "a refusal that cannot be retried", event


def waits(events: Events, codes: Codes) -> Iterator[Json]:
    """For each upgrade, the blocks from H until the giant account was next read, and next paid."""
    for kind, field in (("read", "query"), ("call", "call")):
        served = (event for event in events[kind] if event.get("status") != "failed")
        heights = {event["height"] for event in served if GIANT in str(event[field])}
        for start, _ in codes[1:]:
            first = min((height for height in heights if height >= start), default=float("inf"))
            yield {"enacted": start, "next": kind, "blocks": first - start}


def exported(events: Events, rows: Path, height: int, export: Path) -> Problems:
    """Promise 5: after the migrations, the watched accounts' rows are those of the books, and no others."""
    books, stored = Books(rows), Books(export)
    signers = signers_of(events)
    for call in events["call"]:
        if call["height"] <= height and call["status"] == "succeeded":
            [(verb, terms)] = json.loads(call["call"]).items()
            books.apply(verb, terms, signers.get(call["id"]))
    for name in books.accounts | stored.accounts:
        if (books.accounts.get(name), books.holds[name]) != (stored.accounts.get(name), stored.holds[name]):
            yield "the export differs from the books", name


def answers(events: Events, rows: Path) -> Problems:
    """Promise 4: outcomes and reads are those of the books."""
    books, signers = Books(rows), signers_of(events)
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
    for event in events["proof"]:
        if event["exit"] not in (0, 4):
            yield "a false proof" if event["exit"] == 3 else "proof get failed for good", event


def budget(events: Events, limit: float) -> Problems:
    """Promise 4: no node reports more than the budget. A pause is no excuse here."""
    timed = [block for block in events["block"] if block["work"]]
    timed.sort(key=lambda block: block["work"]["total_ms"])  # If a block ran twice, the worse counts.
    times = {(block["height"], block["node"]): block["work"] for block in timed}
    for (height, node), work in sorted(times.items()):
        if work["total_ms"] > limit:
            yield "over budget", {"height": height, "node": node, **work}


def first_shown(events: Events) -> list[float]:
    """When each height was first shown by any node."""
    shown = [0.0]
    for event in sorted(events["node"] + events["read"], key=lambda event: event["at"]):
        shown += [event["at"]] * (event["height"] + 1 - len(shown))
    return shown


def coming_back(events: Events, stale: float) -> Problems:
    """A restarted node neither answers nor votes below what was final while it was down. None lingers."""
    shown = first_shown(events)
    floors: dict[str, list[tuple[float, int]]] = defaultdict(lambda: [(0.0, 0)])
    reached: dict[str, list[tuple[float, int]]] = defaultdict(lambda: [(0.0, -1)])
    for event in sorted(events["node"] + events["read"] + events["down"], key=lambda event: event["at"]):
        node, sent = event["node"], event["sent"]
        if event["kind"] == "down":
            floors[node].append((event["at"], bisect.bisect(shown, sent) - 1))
            reached[node].append((event["at"], -1))
            continue
        height, history = event["height"], reached[node]
        floor = floors[node][bisect.bisect(floors[node], (sent + 0.001, 0)) - 1][1]
        if height < floor and (event["kind"] == "read" or event["voting"]):
            yield "answered or voted before catching up", {**event, "floor": floor}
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
    codes, found = options.code, defaultdict(list)
    for rule, evidence in (
        *finality(events),
        *files(events),
        *chain(events, codes),
        *quorum(events, *options.no_quorum),
        *stamps(events),
        *behaviour(events, codes),
        *refusals(events, codes),
        *(("the giant waited too long", wait) for wait in waits(events, codes) if wait["blocks"] > 10),
        *exported(events, options.rows, options.export_height, options.export),
        *answers(events, options.rows),
        *budget(events, options.budget_ms),
        *coming_back(events, options.stale_seconds),
    ):
        found[rule].append(evidence)
    return found


def enactment(text: str) -> tuple[int, str]:
    height, code = text.split(":")
    return int(height), code


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--rows", type=Path, required=True, help="the giant's rows, exported from the genesis"
    )
    parser.add_argument(
        "--code", type=enactment, action="append", required=True, help="HEIGHT:HASH, v1 first"
    )
    parser.add_argument("--export", type=Path, required=True, help="the watched rows of a late snapshot")
    parser.add_argument("--export-height", type=int, required=True)
    parser.add_argument("--no-quorum", type=float, nargs=2, default=(0, 0), help="a split's Unix times")
    parser.add_argument("--budget-ms", type=float, default=2000)
    parser.add_argument("--stale-seconds", type=float, default=31.5, help="the node's limit, and 1.5 s more")
    parser.add_argument("record", type=Path)
    return parser.parse_args()


if __name__ == "__main__":
    options = arguments()
    events = load(options.record)
    print({kind: len(some) for kind, some in events.items()})
    print(dict(Counter(event["type"] for event in events["refusal"])))
    print(*waits(events, options.code), sep="\n")
    found = judge(events, options)
    for rule, evidence in found.items():
        print(f"BROKEN, {len(evidence)} times: {rule}", *map(json.dumps, evidence[:3]), sep="\n  ")
    sys.exit(3 if found else 0)
