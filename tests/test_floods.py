"""Whoever floods a node, or waits for its archive, leaves it to the others."""

import http.client
import json
import os
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest
import urllib3
from access import PrivateNet
from harness import HANG_SECONDS, PROGRAM, ROOT, eventually, fetch, follower, own_ports, running

FILES = 600
# Clients get half of the files, and each listener half of those.
SEATS = FILES // 4
ROLES = ["bank", "rival", "monitor", "operator"]


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    """With a small follower, whose plain listener asks for its token."""
    with PrivateNet(tmp_path_factory.mktemp("floods")) as network:
        home, (network.port,) = network.folder / "small", own_ports(1)
        network.plain = follower(network, home)
        network.add_listener(home, network.port)
        node = [PROGRAM, "node", "--home", home, "--threads=2", "--api-open=false", "--statements"]
        with running(["prlimit", f"--nofile={FILES}", *node], network.folder / "small.log"):
            eventually("the follower", lambda: fetch(f"http://{network.plain}/readyz"))
            network.token = (home / "api.token").read_text().strip()
            yield network


def connect(net, who):
    """From the flooder's address. A `stranger` comes to the plain listener, and a `lurker` to the other."""
    port = int(net.plain.split(":")[1]) if who == "stranger" else net.port
    link = socket.create_connection(("127.0.0.1", port), HANG_SECONDS, ("127.0.0.2", 0))
    return net.tls(who).context().wrap_socket(link, server_hostname="localhost") if who in ROLES else link


def status(net, who, path):
    """The status of one request on a new connection, or None if that breaks."""
    url, headers, context = f"http://{net.plain}", {"Authorization": f"Bearer {net.token}"}, {}
    if who != "token":
        url, headers, context = f"https://localhost:{net.port}", {}, {"ssl_context": net.tls(who).context()}
    with urllib3.PoolManager(**context) as pool, suppress(urllib3.exceptions.HTTPError):
        return pool.request("GET", url + path, headers=headers, timeout=HANG_SECONDS, retries=False).status
    return None


def assert_others_are_served(net, flooder):
    for who in {*ROLES, "token"} - {flooder}:
        paths = ["/metrics"] if who == "monitor" else ["/v1/genesis", "/v1/blocks/1"]
        assert {status(net, who, path) for path in [*paths, "/livez"]} == {200}, who


def request(method, path, body=b""):
    return (
        f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
    )


@pytest.mark.parametrize("flooder", ["lurker", "stranger", "bank", "monitor", "operator"])
def test_nobody_can_take_every_connection(net, flooder):
    with ExitStack() as held:
        for _ in range(SEATS + SEATS // 4):
            with suppress(OSError):
                link = held.enter_context(connect(net, flooder))
                if flooder != "lurker":
                    link.sendall(request("GET", "/livez"))
                    link.recv(1)
        assert_others_are_served(net, flooder)


def test_no_strangers_body_pushes_an_upload_out(net):
    body = json.dumps({"upload": "00" * (2 << 20)}).encode()
    upload = request("POST", "/v1/governance", body)
    with ExitStack() as links:
        own, *strangers = (links.enter_context(connect(net, "stranger")) for _ in range(13))
        own.sendall(upload[:-1].replace(b"Host:", f"Authorization: Bearer {net.token}\r\nHost:".encode(), 1))
        for link in strangers:
            link.sendall(upload[:1000])
            assert link.recv(12) == b"HTTP/1.1 401"
            # A refused body is read only for a while.
            with suppress(OSError):
                link.sendall(upload[1000:-1])
        own.sendall(upload[-1:])
        answer = http.client.HTTPResponse(own)
        answer.begin()
        assert json.load(answer)["type"] not in {"urn:stepwise:busy", "urn:stepwise:unauthorized"}


def every_request(net):
    """For each route, a request that is dear, or junk, or that waits."""
    now = net.run("status")
    places = {"height": now["height"] + 20, "sequence": 0, "hash": now["code_hash"], "id": net.bank}
    junk = json.dumps([{}] * 10_000).encode()
    for route, methods in json.loads((ROOT / "docs/openapi.json").read_text())["paths"].items():
        for method, operation in methods.items():
            known = {it["name"] for it in operation.get("parameters", [])}
            given = "&".join(it for it in ["from=1", "wait=1", "reference=x"] if it.split("=")[0] in known)
            yield request(method.upper(), f"{route.format(**places)}?{given}", junk * (method == "post"))


@pytest.mark.parametrize("flooder", ["stranger", "bank", "monitor", "operator"])
def test_a_flood_of_every_route_leaves_the_chain_and_the_other_roles_going(net, flooder):
    requests, done = list(every_request(net)), threading.Event()
    unanswered = set(requests)

    def flood(text):
        while not done.is_set():
            with suppress(OSError), connect(net, flooder) as link:
                link.sendall(text * 4)
                if link.recv(1):
                    unanswered.discard(text)

    with ThreadPoolExecutor(2 * len(requests)) as threads, ExitStack() as ending:
        ending.callback(done.set)
        floods = [threads.submit(flood, text) for text in requests * 2]
        eventually("an answer on every route", lambda: not unanswered)
        for _ in range(3):
            path = f"/v1/blocks/{net.status_when('a status', bool)['height'] + 1}"
            eventually("a new block", lambda path=path: status(net, "token", path) == 200)
            assert_others_are_served(net, flooder)
    assert not any(it.exception() for it in floods)


def test_a_members_waiting_requests_leave_their_lane_to_the_others(net):
    with ExitStack() as held:
        links = [held.enter_context(connect(net, "bank")) for _ in range(SEATS * 2 // 3)]
        for link in links:
            link.sendall(request("GET", "/livez"))
            answer = http.client.HTTPResponse(link)
            answer.begin()
            assert answer.read() == b"ok\n"
            link.sendall(request("GET", f"/v1/transactions/{'0' * 64}?wait=60"))
        (refused, *_), _, _ = select.select(links, [], [], HANG_SECONDS)
        assert refused.recv(12) == b"HTTP/1.1 429"
        assert_others_are_served(net, "bank")


@contextmanager
def silent_bucket():
    """Gives the environment of a bucket that takes connections and never answers."""
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
        keys = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_ALLOW_HTTP": "true"}
        kept = {
            name: it for name, it in os.environ.items() if "AWS_" not in name and "proxy" not in name.lower()
        }
        yield kept | keys | {"AWS_ENDPOINT": f"http://127.0.0.1:{listener.getsockname()[1]}"}


def test_reads_of_a_silent_bucket_are_refused_and_hold_up_no_others(net, tmp_path):
    home, archive = tmp_path / "archiver", tmp_path / "archive"
    api = follower(net, home)
    archive.mkdir()
    node = [PROGRAM, "node", "--home", home, "--threads=2", "--history-gib=0", "--history-archive"]

    def ask(path, **headers):
        return urllib3.request(
            "GET", f"http://{api}{path}", headers=headers, timeout=HANG_SECONDS, retries=False
        )

    with running([*node, archive], tmp_path / "first.log"):
        eventually("an archived file", lambda: any(archive.glob("*.blocks")))
        eventually("blocks", lambda: fetch(f"http://{api}/v1/blocks/230"))
        eventually("pruning", lambda: all(int(it.stem[-20:]) > 2 for it in home.glob("history/*-0*.log")))
        seen = {"Stepwise-Seen": f"2-{ask('/v1/blocks/2').json()['hash']}"}
    with silent_bucket() as env, running([*node, "s3://bank/ledger"], tmp_path / "second.log", env=env):
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
        with ThreadPoolExecutor(6) as threads:
            old = [("/v1/feed?from=2", {}), ("/v1/blocks/2/results", {}), ("/v1/status", seen)] * 2
            reads = [threads.submit(ask, path, **headers) for path, headers in old]
            while not all(it.done() for it in reads):
                height = net.status_when("a status", bool)["height"] + 1
                for path in [f"/v1/feed?from={height}&wait=9", f"/v1/blocks/{height}/results", "/livez"]:
                    eventually(path, lambda path=path: fetch(f"http://{api}{path}"))
        assert {it.result().json()["type"] for it in reads} == {"urn:stepwise:archive"}
