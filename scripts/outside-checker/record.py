"""A client that shares no code with Stepwise. It writes down what nodes tell it, and judges nothing."""

import argparse
import asyncio
import contextlib
import hashlib
import http.client
import io
import itertools
import json
import multiprocessing
import os
import random
import resource
import signal
import subprocess
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

GIANT = "DE77100000000000000000"
# Busy accounts are converted on access. Quiet ones are left to the sweep.
BUSY = [f"outside-busy-{number}" for number in range(8)]
QUIET = [f"outside-quiet-{number}" for number in range(8)]
# Batches stay among accounts of their own, since `load` stops checking whatever a batch has touched.
BATCHED = [f"outside-batched-{number}" for number in range(3)]
OWN = BUSY + QUIET + BATCHED
FINAL = ("succeeded", "failed", "expired")
PATIENCE = 8  # Seconds of silence, after which a node counts as away.
Json = dict[str, Any]


def note(kind: str, **fields: Any) -> None:
    """Appends an event. One write to a file in append mode keeps processes' lines apart."""
    os.write(RECORD, (json.dumps({"kind": kind, "at": round(time.time(), 3), **fields}) + "\n").encode())


class Node:
    """One connection to one node."""

    def __init__(self, url: str | None = None) -> None:
        self.url = url or random.choice(URLS)
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self.refused = ""

    def close(self) -> None:
        if self.streams:
            self.streams[1].transport.abort()
        self.streams = None

    def __del__(self) -> None:
        with contextlib.suppress(RuntimeError):  # The event loop may have ended.
            self.close()

    async def exchange(self, path: str, body: Json | None) -> tuple[int, str | None, Any]:
        """Gives the status, `Retry-After` and the body. Python has no asynchronous HTTP client of its own."""
        place, text = urlsplit(self.url), json.dumps(body) if body else ""
        async with asyncio.timeout(PATIENCE):
            self.streams = self.streams or await asyncio.open_connection(place.hostname, place.port)
        reader, writer = self.streams
        line = f"{'POST' if body else 'GET'} {path} HTTP/1.1"
        writer.write(f"{line}\r\nHost: {place.netloc}\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
        head = io.BytesIO(await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), PATIENCE))
        status, headers = int(head.readline().split()[1]), http.client.parse_headers(head)
        answer = await asyncio.wait_for(reader.readexactly(int(headers["Content-Length"])), PATIENCE)
        if headers["Connection"] == "close":
            self.close()
        return status, headers["Retry-After"], json.loads(answer)

    async def ask(self, path: str, body: Json | None = None, least: int = 0) -> Any:
        """Gives the answer, or notes why there was none. The node is known to have reached `least`."""
        sent, self.refused = time.time(), ""
        try:
            status, retry, answer = await self.exchange(path, body)
        except (OSError, EOFError) as error:
            self.close()
            note("down" if isinstance(error, ConnectionRefusedError) else "silent", node=self.url, sent=sent)
            return None
        except (ValueError, TypeError):  # No length, or no JSON. The judge flags it as a refusal for good.
            self.close()
            status, retry, answer = 599, None, {"type": "garbled"}
        if status < 300:
            return answer
        self.refused = answer["type"].removeprefix("urn:stepwise:")
        request = {"node": self.url, "path": path, "body": body, "least": least}
        note("refusal", status=status, type=self.refused, retry=retry, **request)
        return None

    async def read(self, query: Json, least: int = 0) -> None:
        sent = time.time()
        if answer := await self.ask(f"/v1/query?min_height={least}", query, least):
            note("read", node=self.url, sent=sent, query=query, least=least, **answer)

    async def block(self, height: int) -> None:
        if answer := await self.ask(f"/v1/blocks/{height}"):
            note("block", node=self.url, **answer)


def any_query() -> Json:
    if random.random() < 0.25:
        return {"account": {"account": GIANT}}
    return {random.choice(["account", "holds"]): {"account": random.choice(OWN)}}


def newer_query() -> Json:
    """One that only a later runtime knows."""
    if random.random() < 0.5:
        return {"currency": {"currency": "MRW"}}
    return {"hold_counts": {"account": random.choice([GIANT] * 5 + OWN)}}


async def watch(url: str) -> None:
    """Takes a node's condition and a read four times a second, and each of its blocks."""
    node, seen = Node(url), 0
    while True:
        sent = time.time()
        if state := await node.ask("/v1/node"):
            height, condition = state["applied_height"], state["condition"]
            shown = {"voting": state["voting"], "saved": (state["staging"] or {}).get("saved_items")}
            note("node", node=url, sent=sent, height=height, condition=condition, **shown)
            await node.read(any_query())
            if height > seen:
                await node.block(seen := max(seen + 1, height - 30))
                await node.read(newer_query(), seen)
        await asyncio.sleep(max(0, sent + 0.25 - time.time()))


async def latest() -> tuple[Node, Json]:
    while not (status := await (node := Node()).ask("/v1/status")):
        await asyncio.sleep(0.5)
    return node, status


async def pay(key: Ed25519PrivateKey, call: Json) -> None:
    """Signs once, and sends the same bytes to one node after another until it is final or too late."""
    (node, status), text, nonce = await latest(), json.dumps(call), os.urandom(16)
    signer, expires = key.public_key().public_bytes_raw(), status["height"] + 50
    head = b"stepwise-tx-v1" + bytes.fromhex(status["chain_id"]) + signer
    signed = head + expires.to_bytes(8, "big") + nonce + text.encode()
    name = hashlib.sha256(signed).hexdigest()
    body = {"signer": signer.hex(), "expires": expires, "nonce": nonce.hex(), "call": text}
    body["signature"] = key.sign(signed).hex()
    note("signed", id=name, call=call, signer=signer.hex())
    least, accepted = status["height"], False
    while True:
        if time.time() > END.value + 120:
            return  # The judge will miss it.
        if await node.ask("/v1/transactions", body, least):
            accepted = True
            note("accepted", node=node.url, id=name)
        if node.refused == "bad-call" and not accepted:
            return note("rejected", id=name)
        too_late = node.refused == "expired"
        outcome = await node.ask(f"/v1/transactions/{name}?wait=7")
        if outcome and outcome["status"] in FINAL:
            break
        if outcome and too_late:
            return  # The feed tells the judge whether it ran.
        await asyncio.sleep(0 if outcome else 0.5)
        node, least = Node(), 0
    note("outcome", node=node.url, **outcome)
    await Node().ask("/v1/transactions", body)  # A repeat must not run again.
    await Node().read(any_query(), outcome["height"] or 0)


async def enclose(key: Ed25519PrivateKey, payment_id: str, calls: list[Json], is_reuse: bool = False) -> None:
    """Signs calls in a new envelope, and sends it to one node."""
    (node, status), texts, nonce = await latest(), [json.dumps(call) for call in calls], os.urandom(16)
    signer, expires = key.public_key().public_bytes_raw(), status["height"] + random.choice([3, 50])
    signed = b"stepwise-tx-v3" + bytes.fromhex(status["chain_id"]) + signer + bytes(8)
    signed += expires.to_bytes(8, "big") + nonce + bytes([len(payment_id)]) + payment_id.encode()
    signed += b"".join(len(text).to_bytes(4, "big") + text.encode() for text in texts)
    name = hashlib.sha256(signed).digest()
    ids = [hashlib.sha256(name + row.to_bytes(4, "big")).hexdigest() for row in range(len(texts))]
    body = {"signer": signer.hex(), "expires": expires, "nonce": nonce.hex(), "calls": texts}
    body |= {"payment_id": payment_id, "signature": key.sign(signed).hex()}
    note("envelope", ids=ids, is_reuse=is_reuse, **{it: body[it] for it in ("signer", "nonce", "payment_id")})
    await node.ask("/v1/transactions", body, status["height"])


async def pay_file(key: Ed25519PrivateKey, payment_id: str) -> None:
    """Signs a file again and again, as a bank that forgets would, until a node says that all of it has run."""
    calls = [call for call in (any_call() for _ in range(6)) if "batch" not in call]
    calls += [{"transfer": {"from": BUSY[0], "to": BUSY[1], "amount": amount}} for amount in "12"]
    path = f"/v1/payment-ids/{payment_id}?member={key.public_key().public_bytes_raw().hex()}"
    for is_again in (False, True):
        while time.time() < END.value + 120:
            await asyncio.gather(*(enclose(key, payment_id, calls) for _ in range(2)))
            await asyncio.sleep(2)
            answer = await (node := Node()).ask(path)
            if answer and answer["record"] and all(answer["record"]["calls"]):
                note("paid", node=node.url, payment_id=payment_id, calls=answer["record"]["calls"])
                break
        await enclose(key, payment_id, [*calls[1:], calls[-1]], is_reuse=True)
        if not is_again:
            later = time.time() + random.uniform(0, 30)
            while time.time() < min(later, END.value):
                await asyncio.sleep(0.5)


def any_call() -> Json:
    source, target = random.sample(BUSY, 2)
    amount, hold = str(random.randrange(60_000)), str(random.randrange(6))
    pairs = itertools.pairwise(random.sample(BATCHED, 3))
    legs = [{"from": payer, "to": payee, "amount": str(random.randrange(90_000))} for payer, payee in pairs]
    return random.choice(
        [
            *[{"transfer": {"from": source, "to": target, "amount": amount}}] * 4,
            {"transfer": {"from": source, "to": GIANT, "amount": "1"}},
            {"transfer": {"from": GIANT, "to": target, "amount": "1"}},
            {"batch": {"transfers": legs}},
            {"place_hold": {"account": source, "hold": hold, "amount": amount[:3], "memo": f"Zoë {amount}"}},
            {"release_hold": {"account": source, "hold": hold}},
        ]
    )


async def payments() -> None:
    """Opens and funds the accounts, and then makes five calls a second and a file every other. Some are bound to fail."""
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(OPTIONS.key.read_text()))
    holds = itertools.product(QUIET, "123")
    stages: list[list[Json]] = [
        [{"open": {"account": name}} for name in OWN],
        [{"transfer": {"from": GIANT, "to": name, "amount": "100000"}} for name in OWN],
        [
            {"place_hold": {"account": name, "hold": hold, "amount": hold, "memo": name}}
            for name, hold in holds
        ],
    ]
    for calls in stages:
        await asyncio.gather(*(pay(key, call) for call in calls))
    async with asyncio.TaskGroup() as open_payments:
        for turn in itertools.takewhile(lambda _: time.time() < END.value, itertools.count()):
            open_payments.create_task(pay(key, any_call()))
            if turn % 10 == 0:
                open_payments.create_task(pay_file(key, f"file-{turn}"))
            await asyncio.sleep(0.2)


async def feed() -> None:
    """Takes each page from another node. Keeps the calls on watched accounts, and counts the rest."""
    cursor, names = "1", set[str]()
    counts: dict[int, int] = {}
    while int(cursor.split(".")[0]) <= LAST.value:
        if not (page := await Node().ask(f"/v1/feed?from={cursor}&limit=10000&wait=6")):
            await asyncio.sleep(0.2)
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


async def proofs() -> None:
    """Checking a proof takes Stepwise's own program. The proven answer is then judged as any read."""
    chain = (await latest())[1]["chain_id"]
    while True:
        url, query, sent = random.choice(URLS), any_query(), time.time()
        command = [OPTIONS.stepwise, "--json", "proof", "get", json.dumps(query), "--chain-id", chain]
        command += ["--node", url, "--timeout", "3s"]
        ran = await asyncio.to_thread(subprocess.run, command, capture_output=True, check=False)
        note("proof", node=url, exit=ran.returncode, said=ran.stderr.decode()[-200:])
        if ran.returncode == 0:
            answer = json.loads(ran.stdout)
            fields = {field: answer[field] for field in ("height", "result", "state_root")}
            note("read", node=url, sent=sent, query=query, least=0, **fields)
        await asyncio.sleep(1)


async def watch_all() -> None:
    await asyncio.gather(*map(watch, URLS))


async def ask_again(url: str, calls: list[Json], heights: range) -> None:
    """Asks one node for these blocks, and for these outcomes by id and by place in the feed."""
    node, archive = Node(url), Node(OPTIONS.archive)
    if not await node.ask("/v1/node"):  # Its machine is gone.
        node, url = archive, archive.url
    for height in heights:
        await node.block(height)
    for call in calls:
        outcome = await node.ask(f"/v1/transactions/{call['id']}")
        if outcome and outcome["status"] in FINAL:
            note("outcome", node=url, **outcome)
        for source in (node, archive):  # Validators prune old blocks.
            if page := await source.ask(f"/v1/feed?from={call['height']}.{call['index']}&limit=1"):
                note("again", node=source.url, asked=call["id"], **page["calls"][0])
                break


async def recheck() -> None:
    events = [json.loads(line) for line in OPTIONS.record.open() if '"kind": "call"' in line]
    calls, tip = [call for call in events if "outside-" in call["call"]], (await latest())[1]["height"]
    lanes = max(4, 240 // len(URLS))
    shares = list(itertools.product(URLS, (range(first + 1, tip + 1, lanes) for first in range(lanes))))
    await asyncio.gather(
        *(ask_again(url, calls[at :: len(shares)], heights) for at, (url, heights) in enumerate(shares))
    )


def start(job: Callable[[], Coroutine[None, None, None]]) -> multiprocessing.Process:
    process = multiprocessing.Process(target=lambda: asyncio.run(job()))
    process.start()
    return process


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", type=Path, required=True, help="a file with every node's URL")
    parser.add_argument("--key", type=Path, required=True, help="the key that owns the giant account")
    parser.add_argument("--seconds", type=float, required=True, help="how long to pay, unless SIGINT comes")
    parser.add_argument("--archive", required=True, help="the URL of a node that keeps every block")
    parser.add_argument("--stepwise", default="stepwise", help="the program that checks proofs")
    parser.add_argument("record", type=Path)
    OPTIONS = parser.parse_args()
    URLS, END = OPTIONS.urls.read_text().split(), multiprocessing.Value("d", time.time() + OPTIONS.seconds)
    signal.signal(signal.SIGINT, lambda *_: setattr(END, "value", time.time()))
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    RECORD = os.open(OPTIONS.record, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND)
    LAST = multiprocessing.Value("q", 2**62)  # The last block that the feed is to cover.
    watchers, reader = [start(watch_all), start(proofs)], start(feed)
    (payer := start(payments)).join()
    crashed = bool(payer.exitcode) or not all(watcher.is_alive() for watcher in watchers)
    for watcher in watchers:
        watcher.terminate()
    LAST.value = asyncio.run(latest())[1]["height"] + 1
    reader.join()
    asyncio.run(recheck())
    if crashed or reader.exitcode:
        raise SystemExit("a part of the checker crashed, so the record is incomplete")
    note("end")
