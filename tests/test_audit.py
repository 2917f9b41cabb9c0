"""`verify` passes only if it got the blocks up to the height that its nodes name."""

import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from harness import attempt, fetch, frozen


def test_a_node_that_names_a_later_height_and_gives_no_blocks_prevents_a_pass(devnet):
    devnet.lock_in()
    end = devnet.await_phase("finished")
    devnet.status_when("later blocks", lambda status: status["height"] > end["height"] + 3)
    answer = json.loads(fetch(f"{devnet.apis[0]}/v1/upgrade"))

    class Blockless(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if self.path == "/v1/upgrade" else 403)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

    with HTTPServer(("127.0.0.1", 0), Blockless) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        nodes = f"--node={devnet.apis[0]},http://127.0.0.1:{server.server_port}"
        command = ["verify", "--snapshot=genesis", f"--chain-id={end['chain_id']}", nodes]
        level = attempt(*command, cwd=devnet.folder)
        answer["height"] += 1_000_000
        ahead = attempt(*command, cwd=devnet.folder)
        server.shutdown()
    assert (level.returncode, ahead.returncode) == (0, 3), level.stderr + ahead.stderr
    assert "none gave a block after" in ahead.stdout


@pytest.mark.parametrize("devnet", [{"accounts": 50}], indirect=True)
def test_a_node_that_no_quorum_confirms_gives_no_pass(devnet):
    devnet.lock_in()
    end = devnet.await_phase("finished")
    devnet.status_when("later blocks", lambda status: status["height"] > end["height"] + 3)
    command = ["verify", "--snapshot=genesis", f"--chain-id={end['chain_id']}", f"--node={devnet.apis[0]}"]
    with frozen(devnet.pids[2]), frozen(devnet.pids[3]):
        alone = attempt(*command, cwd=devnet.folder)
    assert alone.returncode == 3, alone.stderr
    assert "no named node is up to date" in alone.stdout
