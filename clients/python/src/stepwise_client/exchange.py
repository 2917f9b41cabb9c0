"""One HTTP request, which a hostile node can make neither endless nor huge."""

import threading
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from typing import NamedTuple

import urllib3

from .answers import T

MAX_ANSWER_BYTES = 64 << 20


class Reply(NamedTuple):
    """A whole answer."""

    status: int
    headers: Mapping[str, str]
    data: bytes


def exchange(
    http: urllib3.PoolManager, url: str, body: str | None, headers: dict[str, str], timeout: float
) -> Reply:
    """Makes a GET, or with a body a POST. The `timeout` is for each wait, and not for all of them."""
    answer = http.request(
        "GET" if body is None else "POST",
        url,
        body=None if body is None else body.encode(),
        headers=headers,
        timeout=timeout,
        retries=False,
        preload_content=False,
    )
    data = bytearray()
    for part in answer.stream():
        data += part
        if len(data) > MAX_ANSWER_BYTES:
            answer.close()
            answer.release_conn()
            raise urllib3.exceptions.HTTPError(f"its answer is over {MAX_ANSWER_BYTES} bytes")
    return Reply(answer.status, answer.headers, bytes(data))


def in_background(work: Callable[[], T]) -> Future[T]:
    """Starts work that the caller may stop waiting for, and that does not keep the process from ending."""
    result = Future[T]()

    def run() -> None:
        try:
            result.set_result(work())
        except Exception as error:  # noqa: BLE001, since the caller gets it
            result.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return result
