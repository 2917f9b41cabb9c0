"""A client that shares no code with Stepwise. It writes down what nodes tell it, and judges nothing."""

import argparse
import hashlib
import http.client
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

GIANT = "DE77100000000000000000"
# Busy accounts are converted on access. Quiet ones are left to the sweep.
BUSY = [f"outside-busy-{number}" for number in range(8)]
QUIET = [f"outside-quiet-{number}" for number in range(8)]
FINAL = ("succeeded", "failed", "expired")
Json = dict[str, Any]


def note(kind: str, **fields: Any) -> None:
    """Appends an event. One write to a file in append mode keeps processes' lines apart."""
    os.write(RECORD, (json.dumps({"kind": kind, "at": round(time.time(), 3), **fields}) + "\n").encode())


class Node:
    """One connection to one node."""

    def __init__(self, url: str | None = None) -> None:
        self.url = url or random.choice(URLS)
        self.connection = http.client.HTTPConnection(self.url.removeprefix("http://"), timeout=8)

    def ask(self, path: str, body: Json | None = None) -> Any:
        """Gives the answer, or notes why there was none and gives None."""
        sent = time.time()
        try:
            self.connection.request("POST" if body else "GET", path, json.dumps(body) if body else None)
            response = self.connection.getresponse()
            answer = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            note("down" if isinstance(error, ConnectionRefusedError) else "silent", node=self.url, sent=sent)
            return None
        if response.status < 300:
            return answer
        retry = response.getheader("Retry-After")
        note("refusal", node=self.url, path=path, status=response.status, type=answer["type"], retry=retry)
        return None

    def read(self, query: Json, least: int = 0) -> None:
        sent = time.time()
        if answer := self.ask(f"/v1/query?min_height={least}", query):
            note("read", node=self.url, sent=sent, query=query, least=least, **answer)

    def block(self, height: int) -> bool:
        if answer := self.ask(f"/v1/blocks/{height}"):
            note("block", node=self.url, **answer)
        return bool(answer)


def any_query() -> Json:
    if random.random() < 0.25:
        return {"account": {"account": GIANT}}
    return {random.choice(["account", "holds"]): {"account": random.choice(BUSY + QUIET)}}


def watch(url: str) -> None:
    """Takes a node's condition and a read four times a second, and each of its blocks."""
    node, seen = Node(url), 0
    while True:
        sent = time.time()
        if state := node.ask("/v1/node"):
            height, condition = state["applied_height"], state["condition"]
            note("node", node=url, sent=sent, height=height, condition=condition, voting=state["voting"])
            node.read(any_query())
            if height > seen:
                node.block(seen := max(seen + 1, height - 30))
        time.sleep(max(0, sent + 0.25 - time.time()))


def latest() -> Json:
    while not (status := Node().ask("/v1/status")):
        time.sleep(0.5)
    return status


def pay(key: Ed25519PrivateKey, call: Json) -> None:
    """Signs once, and sends the same bytes to one node after another until one gives a final outcome."""
    status, text, nonce = latest(), json.dumps(call), os.urandom(16)
    signer, expires = key.public_key().public_bytes_raw(), status["height"] + 50
    head = b"stepwise-tx-v1" + bytes.fromhex(status["chain_id"]) + signer
    signed = head + expires.to_bytes(8, "big") + nonce + text.encode()
    name = hashlib.sha256(signed).hexdigest()
    body = {"signer": signer.hex(), "expires": expires, "nonce": nonce.hex(), "call": text}
    body["signature"] = key.sign(signed).hex()
    note("signed", id=name, call=call, signer=signer.hex())
    while True:
        if time.time() > END + 60:
            return  # The judge will miss it.
        node = Node()
        node.ask("/v1/transactions", body)
        outcome = node.ask(f"/v1/transactions/{name}?wait=7")
        if outcome and outcome["status"] in FINAL:
            break
        time.sleep(0 if outcome else 0.5)
    note("outcome", node=node.url, **outcome)
    Node().ask("/v1/transactions", body)  # A repeat must not run again.
    Node().read(any_query(), outcome["height"] or 0)


def any_call() -> Json:
    source, target = random.sample(BUSY, 2)
    amount, hold = str(random.randrange(60_000)), str(random.randrange(6))
    return random.choice(
        [
            *[{"transfer": {"from": source, "to": target, "amount": amount}}] * 5,
            {"transfer": {"from": source, "to": GIANT, "amount": "1"}},
            {"place_hold": {"account": source, "hold": hold, "amount": amount[:3], "memo": f"Zoë {amount}"}},
            {"release_hold": {"account": source, "hold": hold}},
        ]
    )


def payments() -> None:
    """Opens and funds the accounts, and then makes five calls a second. Some are bound to fail."""
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(OPTIONS.key.read_text()))
    holds = itertools.product(QUIET, "123")
    stages: list[list[Json]] = [
        [{"open": {"account": name}} for name in BUSY + QUIET],
        [{"transfer": {"from": GIANT, "to": name, "amount": "100000"}} for name in BUSY + QUIET],
        [
            {"place_hold": {"account": name, "hold": hold, "amount": hold, "memo": name}}
            for name, hold in holds
        ],
    ]
    for calls in stages:
        with ThreadPoolExecutor(len(calls)) as pool:
            list(pool.map(lambda call: pay(key, call), calls))
    while time.time() < END:
        threading.Thread(target=pay, args=(key, any_call())).start()
        time.sleep(0.2)


def feed() -> None:
    """Takes each page from another node. Keeps the calls on watched accounts, and counts the rest."""
    cursor, names = "1", set[str]()
    counts: dict[int, int] = {}
    while int(cursor.split(".")[0]) <= LAST.value:
        if not (page := Node().ask(f"/v1/feed?from={cursor}&limit=10000&wait=6")):
            time.sleep(0.2)
            continue
        for call in page["calls"]:
            counts[call["height"]] = counts.get(call["height"], 0) + 1
            if call["id"] in names:
                note("twice", id=call["id"])
            names.add(call["id"])
            if GIANT in call["call"] or "outside-" in call["call"]:
                note("call", **{field: call[field] for field in ("height", "index", "id", "call", "status")})
        complete = page["complete_height"]
        done = {height: counts.pop(height) for height in list(counts) if height <= complete}
        note("page", complete=complete, counts=done)
        cursor = page["next"]


def proofs() -> None:
    """Checking a proof takes Stepwise's own program. The proven answer is then judged as any read."""
    chain = latest()["chain_id"]
    while True:
        url, query, sent = random.choice(URLS), any_query(), time.time()
        command = [OPTIONS.stepwise, "--json", "proof", "get", json.dumps(query), "--chain-id", chain]
        ran = subprocess.run([*command, "--node", url, "--timeout", "3s"], capture_output=True, check=False)
        note("proof", node=url, exit=ran.returncode)
        if ran.returncode == 0:
            answer = json.loads(ran.stdout)
            fields = {field: answer[field] for field in ("height", "result", "state_root")}
            note("read", node=url, sent=sent, query=query, least=0, **fields)
        time.sleep(1)


def watch_all() -> None:
    with ThreadPoolExecutor(len(URLS)) as pool:
        list(pool.map(watch, URLS))


def ask_again(url: str, calls: list[Json], tip: int) -> None:
    """Asks one node for every block, and for its share of the outcomes, by id and by place in the feed."""
    node = Node(url)
    for height in range(1, tip + 1):
        node.block(height)
    for call in calls:
        outcome = node.ask(f"/v1/transactions/{call['id']}")
        if outcome and outcome["status"] in FINAL:
            note("outcome", node=url, **outcome)
        for source in (node, Node(), Node(), Node()):  # A node that fetched its state lacks old blocks.
            if page := source.ask(f"/v1/feed?from={call['height']}.{call['index']}&limit=1"):
                note("again", asked=call["id"], **page["calls"][0])
                break


def recheck() -> None:
    events = [json.loads(line) for line in OPTIONS.record.open() if '"kind": "call"' in line]
    calls, tip = [call for call in events if "outside-" in call["call"]], latest()["height"]
    with ThreadPoolExecutor(len(URLS)) as pool:
        list(pool.map(lambda at: ask_again(URLS[at], calls[at :: len(URLS)], tip), range(len(URLS))))


def start(job: Callable[[], None]) -> multiprocessing.Process:
    process = multiprocessing.Process(target=job)
    process.start()
    return process


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", type=Path, required=True, help="a file with every node's URL")
    parser.add_argument("--key", type=Path, required=True, help="the key that owns the giant account")
    parser.add_argument("--seconds", type=float, required=True, help="how long to pay")
    parser.add_argument("--stepwise", default="stepwise", help="the program that checks proofs")
    parser.add_argument("record", type=Path)
    OPTIONS = parser.parse_args()
    URLS, END = OPTIONS.urls.read_text().split(), time.time() + OPTIONS.seconds
    RECORD = os.open(OPTIONS.record, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND)
    LAST = multiprocessing.Value("q", 2**62)  # The last block that the feed is to cover.
    watchers, reader = [start(watch_all), start(proofs)], start(feed)
    start(payments).join()
    for watcher in watchers:
        watcher.terminate()
    LAST.value = latest()["height"] + 1
    reader.join()
    recheck()
    note("end")
