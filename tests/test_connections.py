"""A flood of one kind of request leaves connections for the others."""

import select
import socket
from contextlib import ExitStack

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
