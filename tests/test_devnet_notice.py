"""A devnet's upgrade does not depend on the machine's speed."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import urllib3
from harness import HANG_SECONDS, eventually


def test_a_module_that_misses_its_notice_gets_a_longer_one(devnet):
    class Slow(BaseHTTPRequestHandler):
        """Holds the module back until an upgrade has lapsed."""

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if len(body) > 10_000:
                eventually("a lapse", lambda: devnet.run("upgrade", "status")["ended"])
            request = {"body": body, "headers": dict(self.headers), "timeout": HANG_SECONDS, "retries": False}
            answer = urllib3.request(self.command, devnet.apis[0] + self.path, **request)
            self.send_response(answer.status)
            self.end_headers()
            self.wfile.write(answer.data)

        do_POST = do_PUT = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Slow) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        path = devnet.folder / "net/devnet.json"
        manifest = json.loads(path.read_text())
        for node in manifest["nodes"]:
            node["api"] = f"http://127.0.0.1:{proxy.server_port}"
        path.write_text(json.dumps(manifest))
        height = devnet.schedule()["height"]
        proxy.shutdown()
    assert devnet.status_when("its height", lambda status: status["height"] >= height)["layout"] == 2
