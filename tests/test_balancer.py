"""Commands and a follower, through an nginx that balances over nodes of which some are of no use."""

import json

import pytest
import urllib3
from harness import PROGRAM, RUNTIMES, attempt, eventually, fetch, follower, own_ports, running

NGINX = """
daemon off; master_process off; pid nginx.pid; events {{}}
http {{
    access_log off; {folders}
    upstream nodes {{ {servers} }}
    server {{
        listen 127.0.0.1:{port};
        proxy_set_header Host localhost;
        proxy_read_timeout 2s;
        proxy_next_upstream off;
        location /ledger/ {{ proxy_pass http://nodes/; }}
        location /narrow/ {{ client_max_body_size 16k; proxy_pass {first}/; }}
        location /closed/ {{ default_type text/html; return 200 "<html>Back soon</html>"; }}
    }}
}}
"""


@pytest.fixture(scope="module")
def balancer(shared_devnet):
    """Takes turns over four validators, a follower that is stuck at an early block, and a dead port."""
    net, folder = shared_devnet, shared_devnet.folder
    port, dead = own_ports(2)
    stuck = follower(net, folder / "stuck")
    net.run("snapshot", "save", "--chain-id", net.run("status")["chain_id"], "--out=early")
    net.run("snapshot", "restore", "early", "--home=stuck")
    addresses = [api.removeprefix("http://") for api in net.apis] + [stuck, f"127.0.0.1:{dead}"]
    servers = "".join(f"server {address} max_fails=0;" for address in addresses)
    folders = "".join(f"{it}_temp_path temp;" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    (folder / "nginx.conf").write_text(
        NGINX.format(folders=folders, servers=servers, port=port, first=net.apis[0])
    )
    with (
        running(
            [PROGRAM, "node", "--home", folder / "stuck", f"--upstream=127.0.0.1:{dead}"],
            folder / "stuck.log",
        ),
        running(["nginx", "-p", folder, "-c", "nginx.conf", "-e", "stderr"], folder / "nginx.log"),
    ):
        eventually(
            "nginx",
            lambda: fetch(f"http://127.0.0.1:{port}/narrow/readyz") and fetch(f"http://{stuck}/livez"),
        )
        yield f"http://127.0.0.1:{port}"


def test_a_whole_upgrade_goes_through_the_balancer(shared_devnet, balancer):
    def run(*arguments):
        return shared_devnet.run(*arguments, f"--node={balancer}/ledger/")

    chain, code = run("status")["chain_id"], RUNTIMES / "marrow-v2.wasm"
    sent = run("tx", "send", '{"open": {"account": "ann"}}', "--key=genesis/keys/0.key")
    assert run("tx", "status", sent["id"])["status"] == "succeeded"
    question = '{"account": {"account": "ann"}}'
    assert run("query", question)["result"]["account"] == "ann"
    run("proof", "get", question, "--chain-id", chain)
    # Each begins at another node.
    for turn in range(6):
        assert run("snapshot", "save", "--chain-id", chain, f"--out=before{turn}")["height"] >= sent["height"]
    # `status` reports a refusal, and by now it may be the stuck follower's turn.
    height = shared_devnet.run("status")["height"] + 90
    run("upgrade", "propose", "--code", code, "--height", height, "--key=net/operators")
    run("upgrade", "upload", "--code", code)
    run("upgrade", "status")
    shared_devnet.await_phase("finished")
    for _ in range(6):
        assert len(run("verify", "--snapshot=before0")["migrations"]) == 1


def test_status_gets_a_nodes_answer_whichever_backend_has_its_turn(balancer):
    ended = [attempt("status", f"--node={balancer}/ledger") for _ in range(10)]
    refusals = [it.stderr for it in ended if it.returncode]
    assert 1 <= len(refusals) <= 4 and all("syncing" in it for it in refusals), refusals


def test_a_follower_syncs_through_the_balancer(shared_devnet, balancer, tmp_path):
    api = follower(shared_devnet, tmp_path / "home")
    with running(
        [PROGRAM, "node", "--home", tmp_path / "home", f"--upstream={balancer}/ledger"], tmp_path / "log"
    ):
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
        call = '{"open": {"account": "bob"}}'
        assert (
            shared_devnet.run("tx", "send", call, "--key=genesis/keys/0.key", "--node", api)["status"]
            == "succeeded"
        )


def test_a_follower_relays_more_at_once_than_the_proxy_lets_through(shared_devnet, balancer, tmp_path):
    net, api = shared_devnet, follower(shared_devnet, tmp_path / "home")
    with running(
        [PROGRAM, "node", "--home", tmp_path / "home", f"--upstream={balancer}/narrow"], tmp_path / "log"
    ):
        status = json.loads(eventually("the follower", lambda: fetch(f"http://{api}/v1/status")))
        terms = ["--key=net/keys/0.key", "--chain-id", status["chain_id"], "--expires", status["height"] + 90]
        calls = [f'{{"open": {" " * 6000}{{"account": "wide{number}"}}}}' for number in range(8)]
        batch = [net.run("tx", "sign", call, *terms) for call in calls]
        answers = urllib3.request("POST", f"http://{api}/v1/transactions", json=batch, timeout=60).json()
        assert [net.run("tx", "status", it["id"], "--wait=60s")["status"] for it in answers] == [
            "succeeded"
        ] * 8


def test_a_page_that_says_200_is_no_answer_and_a_body_limit_is_named(shared_devnet, balancer):
    closed = attempt("status", f"--node={balancer}/closed")
    assert closed.returncode == 1 and "web page" in closed.stderr
    shared_devnet.run("status", f"--node={balancer}/closed,{balancer}/narrow", "--trust-either")
    # A query asks again when the balancer's turn falls on a useless node.
    both = f"--node={balancer}/closed,{balancer}/ledger"
    shared_devnet.run("query", '{"account": {"account": "a"}}', both, "--trust-either")
    question = json.dumps({"account": {"account": "a" * 17000}})
    assert "client_max_body_size" in attempt("query", question, f"--node={balancer}/narrow").stderr
