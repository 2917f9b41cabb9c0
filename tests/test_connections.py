"""A flood of one kind of request leaves connections for the others."""

import http.client
import json
import select
import socket
from contextlib import ExitStack, closing

import pytest
import urllib3
from harness import HANG_SECONDS, PROGRAM, eventually, fetch, follower, running

FILES = 600


def test_waiting_for_outcomes_leaves_room_for_queries(devnet, tmp_path):
    api = follower(devnet, tmp_path / "follower")
    host, port = api.split(":")
    wait = f"GET /v1/transactions/{'0' * 64}?wait=60 HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
    command = ["prlimit", f"--nofile={FILES}", PROGRAM, "node", "--home", tmp_path / "follower"]
    with running(command, tmp_path / "log"), ExitStack() as waiting:
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
        polls = [
            waiting.enter_context(socket.create_connection((host, int(port)))) for _ in range(FILES // 2)
        ]
        for poll in polls:
            poll.sendall(wait)
        (refused, *_), _, _ = select.select(polls, [], [], HANG_SECONDS)
        assert refused.recv(12) == b"HTTP/1.1 429"
        eventually("a query", lambda: fetch(f"http://{api}/v1/query", b'{"account": {"account": "ann"}}'))
        assert len(select.select(polls, [], [], 0)[0]) < len(polls), "the others still wait"


def test_two_kinds_of_waiting_request_leave_room_for_queries(devnet, tmp_path):
    api = follower(devnet, tmp_path / "follower")
    host, port = api.split(":")
    command = ["prlimit", f"--nofile={FILES}", PROGRAM, "node", "--home", tmp_path / "follower"]
    with running(command, tmp_path / "log"), ExitStack() as waiting:
        eventually("the follower", lambda: fetch(f"http://{api}/readyz"))
        polls = []
        for path in [f"/v1/transactions/{'0' * 64}?wait=60", "/v1/feed?from=99999&wait=60"] * (FILES // 4):
            polls.append(waiting.enter_context(socket.create_connection((host, int(port)))))
            polls[-1].sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        (refused, *_), _, _ = select.select(polls, [], [], HANG_SECONDS)
        assert refused.recv(12) == b"HTTP/1.1 429"
        eventually("a query", lambda: fetch(f"http://{api}/v1/query", b'{"account": {"account": "ann"}}'))


@pytest.mark.parametrize("size", [33_000, 40_000, 200_000])
def test_headers_past_the_limit_get_a_problem(shared_devnet, size):
    answer = urllib3.request("GET", f"{shared_devnet.apis[0]}/v1/status", headers={"Padding": "x" * size})
    assert (answer.status, answer.json()["type"]) == (413, "urn:stepwise:too-large")
    assert answer.headers.get("Content-Type") == "application/problem+json"


def test_a_request_that_is_no_http_gets_a_problem_also_after_an_answer(shared_devnet):
    with closing(http.client.HTTPConnection(shared_devnet.apis[0].removeprefix("http://"))) as link:
        link.request("GET", "/livez")
        assert link.getresponse().read() == b"ok\n"
        link.sock.sendall(b"GET /livez HTTP/1.1\r\nno colon\r\n\r\n")
        answer = http.client.HTTPResponse(link.sock)
        answer.begin()
        assert (answer.status, json.load(answer)["type"]) == (400, "urn:stepwise:malformed")


def test_the_refusal_of_long_headers_names_the_chain(shared_devnet):
    answer = urllib3.request("GET", f"{shared_devnet.apis[0]}/v1/status", headers={"Padding": "x" * 40_000})
    assert "Stepwise-Chain" in answer.headers
