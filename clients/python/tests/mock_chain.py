"""Nodes that share a pretended chain, follow docs/integrate/api.md, and misbehave on request."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from stepwise_client import Transaction

CHAIN_ID = "11" * 32
LOST = "The node does the work, and closes the connection without an answer"
SILENT = "The node keeps the connection open, and does nothing"


def problem(status, name, retry_after=None):
    headers = {} if retry_after is None else {"Retry-After": str(retry_after)}
    return status, {"type": f"urn:stepwise:{name}", "title": name, "status": status, "detail": name}, headers


class MockNode(ThreadingHTTPServer):
    """`faults` maps the start of a path to an answer for every request, or a list for the next few."""

    whole_status = None
    request_queue_size = 128

    def __init__(self, ran):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.ran = ran  # The chain: each id's height.
        self.chain_id, self.height, self.first_block = CHAIN_ID, 200, 1
        self.cut_off = self.forgetful = self.drops_headers = self.keeps_alive = self.advances = False
        self.row = {"account": "ann", "owner": "22" * 32, "balance": str(2**64 + 1), "new": 1}
        self.faults, self.requests, self.connections = {}, [], 0
        self.checkpoint, self.shown = None, []
        self.closed = threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.01,)).start()

    def close(self):
        self.closed.set()
        self.shutdown()
        self.server_close()

    def asked(self, start):
        """Gives the time and the body of each request to a path."""
        return [(when, body) for when, path, body in self.requests if path.startswith(start)]

    def fault(self, path):
        fault = next((fault for start, fault in self.faults.items() if path.startswith(start)), None)
        if isinstance(fault, list):
            return fault.pop(0) if fault else None
        return fault

    def answer(self, path, parameters, body):
        match path.split("/")[2:]:
            case ["status"]:
                self.height += self.advances
                status = self.whole_status or {"layout": 1, "migration": {"phase": "none"}}
                return (
                    200,
                    status | {"chain_id": self.chain_id, "height": self.height, "block_time_ms": 10},
                    {},
                )
            case ["check"]:
                return 204, b"", {}
            case ["outcome"]:
                return self.answer(f"/v1/transactions/{Transaction.from_json(body, CHAIN_ID).id}", {}, "")
            case ["transactions"]:
                transaction = Transaction.from_json(body, CHAIN_ID)
                if transaction.expires <= self.height:
                    return problem(400, "expired")
                if not self.cut_off:
                    self.ran.setdefault(transaction.id, self.height)
                return 202, {"id": transaction.id}, {}
            case ["transactions", id] if id in self.ran and not (self.forgetful or self.cut_off):
                return 200, self.result(id), {}
            case ["transactions", id]:
                return 200, {"id": id, "status": "pending" if self.cut_off else "unknown", "height": None}, {}
            case ["blocks", height, "results"] if int(height) >= self.first_block:
                results = [self.result(id) for id, ran_at in self.ran.items() if ran_at == int(height)]
                return 200, {"height": int(height), "results": results}, {}
            case ["query" | "payments" | "balance"] if int(parameters.get("min_height", 0)) > self.height:
                return problem(503, "not-yet", 1)
            case ["statement"]:
                ends = {"account": "ann", "opening": [], "closing": []}
                return 200, ends | {"from": 1, "to": self.height, "calls": [], "next": None}, {}
            case ["payments"]:
                return 200, {"from": 1, "to": self.height, "calls": [], "next": None}, {}
            case ["balance"]:
                return 200, {"account": "ann", "height": self.height, "block_hash": "", "balances": []}, {}
            case ["query"]:
                return 200, {"height": self.height, "result": self.row}, {}
            case ["feed"] if (start := int(parameters["from"].split(".")[0])) >= self.first_block:
                end = max(start, min(self.height, int(parameters.get("until", self.height))) + 1)
                page = {"calls": [], "next": f"{end}.0", "complete_height": end - 1, "height": self.height}
                return 200, page, {}
        return problem(410, "pruned")

    def result(self, id):
        return {"id": id, "status": "succeeded", "height": self.ran[id], "error": None}


class Handler(BaseHTTPRequestHandler):
    def setup(self):
        super().setup()
        self.server.connections += 1
        if self.server.keeps_alive:
            self.protocol_version = "HTTP/1.1"

    def do_GET(self):
        node, url = self.server, urlsplit(self.path)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        node.requests.append((time.monotonic(), f"{self.command} {url.path}", body))
        node.shown.append(self.headers["Stepwise-Seen"])
        fault = node.fault(f"{self.command} {url.path}")
        if fault is SILENT:
            node.closed.wait()
            return
        parameters = dict(parse_qsl(url.query)) | {"at": self.headers["Stepwise-At"]}
        status, answer, headers = (
            fault if isinstance(fault, tuple) else node.answer(url.path, parameters, body)
        )
        if fault is LOST:
            return
        if status == 200 and isinstance(answer, dict) and url.path.startswith("/v1/transactions/"):
            answer = {"id": url.path.split("/")[-1]} | answer  # A lie names its payment too.
        data = answer if isinstance(answer, bytes) else json.dumps(answer).encode()
        self.send_response(status)
        if not node.drops_headers:
            self.send_header("Stepwise-Chain", node.chain_id)
            if node.checkpoint:
                self.send_header("Stepwise-Seen", node.checkpoint)
        for name, value in ({"Content-Length": str(len(data))} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(data)

    do_POST = do_GET

    def log_message(self, *_):
        pass
