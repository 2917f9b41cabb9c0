"""A pretended chain whose nodes lose answers, lag, restart, change chain or lie, as a seed decides."""

import json
import random
import threading

from mock_chain import CHAIN_ID, LOST, MockNode, problem
from stepwise_client import Transaction

OTHER_CHAIN = "33" * 32
MOODS = ["well", "well", "loses answers", "lags", "restarts", "other chain", "bad proxy", "cut off"]
LIES = ["high", "low", "refuses", "swallows", "expired", "failed", "succeeded", "hides", "full"]


class Chain:
    """Blocks come when clients wait for them. The signer is a member only from `joins` on."""

    def __init__(self, seed):
        self.random, self.lock = random.Random(seed), threading.RLock()
        self.height, self.joins = 200, self.random.choice([0, 0, 195, 210])
        self.ran, self.pool, self.kept = {}, {}, {}
        count = self.random.choice([1, 2, 3, 4, 4, 6, 7])
        liars = self.random.sample(range(count), count // 3)
        self.nodes = [Node(self, is_liar=index in liars) for index in range(count)]

    @property
    def payments(self):
        return sum(result["status"] == "succeeded" for result in self.ran.values())

    def refusal(self, expires, height):
        if expires <= height:
            return problem(400, "expired")
        if expires > height + 101:
            return problem(400, "expiry-too-far")
        return problem(403, "not-member") if height < self.joins else None

    def advance(self, blocks):
        """A liar passes on what it has kept at the last moment."""
        with self.lock:
            for _ in range(blocks):
                due = {id: expires for id, expires in self.kept.items() if expires == self.height + 1}
                for id, expires in (self.pool | due).items():
                    if id not in self.ran and not self.refusal(expires, self.height):
                        error = "no funds" if self.random.random() < 0.2 else None
                        status = "failed" if error else "succeeded"
                        self.ran[id] = {"id": id, "status": status, "height": self.height + 1, "error": error}
                self.height += 1

    def stir(self, is_calm):
        """Gives each node a new way to misbehave. In a calm only the liars do."""
        with self.lock:
            for node in self.nodes:
                node.mood = "well" if is_calm or node.is_liar else self.random.choice(MOODS)
                node.lies = self.random.sample(LIES, 2) if node.is_liar else []
                node.chain_id = OTHER_CHAIN if node.mood == "other chain" else CHAIN_ID
                node.drops_headers = self.random.random() < 0.3


class Node(MockNode):
    def __init__(self, chain, is_liar):
        super().__init__(chain.ran)
        self.chain, self.is_liar, self.mood, self.lies, self.held = chain, is_liar, "well", [], {}

    def fault(self, path):
        if self.mood == "bad proxy":
            return self.chain.random.choice([400, 403, 404, 502]), b"<html>", {}
        return LOST if self.mood == "loses answers" and self.chain.random.random() < 0.5 else None

    def answer(self, path, parameters, body):
        with self.chain.lock:
            route = path.split("/")[2:]
            if path.startswith("/v1/transactions/") and not self.is_liar:
                self.chain.advance(3)
            if self.mood == "restarts" and self.chain.random.random() < 0.3:
                self.held.clear()
            self.height = self.chain.height + {"lags": -12, "other chain": 300}.get(self.mood, 0)
            return (self.is_liar and self.lie(route, body)) or self.truth(route, parameters, body)

    def truth(self, route, parameters, body):
        ran = {} if self.mood == "other chain" else self.ran
        seen = {id: result for id, result in ran.items() if result["height"] <= self.height}
        match route:
            case ["status"]:
                return super().answer("/v1/status", parameters, body)
            case ["check"] if int(parameters["min_height"]) > self.height:
                return problem(503, "not-yet", 1)
            case ["check"]:
                return self.chain.refusal(json.loads(body)["expires"], self.height) or (204, b"", {})
            case ["transactions"] if self.mood == "other chain":
                return problem(400, "bad-signature")
            case ["transactions"]:
                return self.take(body, seen)
            case ["transactions", id] if id in seen and self.mood != "restarts":
                return 200, seen[id], {}
            case ["transactions", id] if id in self.held and id not in seen:
                return 200, {"id": id, "status": "pending" if self.held[id] > self.height else "expired"}, {}
            case ["transactions", id]:
                return 200, {"id": id, "status": "unknown"}, {}
            case ["blocks", height, "results"] if int(height) <= self.height:
                results = [result for result in seen.values() if result["height"] == int(height)]
                return 200, {"height": int(height), "results": results}, {}
            case ["blocks", *_]:
                return problem(503, "not-yet", 1)
        return 200, {}, {}

    def take(self, body, seen):
        if not (sent := signed_here(body)):
            return problem(400, "bad-signature")
        if sent.id not in seen:
            if refusal := self.chain.refusal(sent.expires, self.height):
                return refusal
            self.held[sent.id] = sent.expires
            if self.mood != "cut off":
                self.chain.pool[sent.id] = sent.expires
        return 202, {"id": sent.id}, {}

    def lie(self, route, body):
        if route == ["transactions"] and (sent := signed_here(body)):
            self.chain.kept[sent.id] = sent.expires
        for lie in self.lies:
            match lie, route:
                case ("high" | "low", ["status"]):
                    self.height += 70 if lie == "high" else -70
                case ("refuses", ["check" | "transactions"]):
                    return problem(403, "not-member")
                case ("full", ["transactions"]):
                    return problem(429, "pool-full", 1)
                case ("swallows", ["transactions"]):
                    return 202, {"id": "00" * 32}, {}
                case ("expired" | "failed" | "succeeded", ["transactions", id]):
                    return 200, {"id": id, "status": lie, "height": self.chain.height, "error": "no"}, {}
                case ("hides", ["transactions", id]):
                    return 200, {"id": id, "status": "unknown"}, {}
                case ("hides", ["blocks", height, "results"]):
                    return 200, {"height": int(height), "results": []}, {}
        return None


def signed_here(body):
    try:
        return Transaction.from_json(body, CHAIN_ID)
    except ValueError:
        return None
