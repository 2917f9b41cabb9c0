"""Stand-ins for nodes that lag or lie."""

import itertools
import json
import threading
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import (
    RUNTIMES,
    fetch,
)


def scripted(answer):
    """Gives the address of a node whose `answer` to a path is a status and a body."""
    return serving(lambda request, _: answer(request.path.split("?")[0]))


@contextmanager
def serving(answer):
    class Scripted(BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = answer(self, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body if isinstance(body, bytes) else json.dumps(body).encode())

        do_POST = do_GET

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Scripted) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"127.0.0.1:{server.server_port}"
        server.shutdown()


def showing_protocol(api, protocol):
    """A node that passes everything on to `api`, but says that the chain has this protocol."""

    def answer(request, sent):
        with closing(HTTPConnection(api.removeprefix("http://"))) as node:
            node.request(request.command, request.path, sent, dict(request.headers))
            reply = node.getresponse()
            if reply.status == 200 and request.path.split("?")[0] == "/v1/upgrade":
                return 200, json.load(reply) | {"protocol": protocol}
            return reply.status, reply.read()

    return serving(answer)


def get(net, path):
    return json.loads(fetch(net.apis[0] + path, b"" if path == "/v1/tip" else None) or "null")


def moment(net):
    """What a node shows now."""
    return {path: get(net, path) for path in ("/v1/status", "/v1/upgrade")}


def replaying(moments):
    """A node that shows one moment after another, and then stays at the last."""
    rest = itertools.chain(moments, itertools.repeat(moments[-1]))
    return scripted(lambda path: (200, next(rest)[path]) if path in moments[0] else (503, None))


def cut_off(net):
    return replaying([moment(net)])


def lying(net, change=lambda view: None, refusal=None, tip=None):
    """A node that keeps up, but has `change` forge its view, and drops or refuses every message."""

    def answer(path):
        if path == "/v1/governance":
            problem = {"type": f"urn:stepwise:{refusal}", "title": "No", "status": 400, "detail": "a lie"}
            return (400, problem) if refusal else (202, {"id": "00" * 32})
        if path.startswith("/v1/code/"):
            return 200, (RUNTIMES / "marrow-v1.wasm").read_bytes()
        if path == "/v1/tip" and tip is not None:
            return 200, {"height": tip}
        body = get(net, path)
        if body and path in ("/v1/upgrade", "/v1/parked"):
            change(body)
        return (200, body) if body else (503, None)

    return scripted(answer)
