"""Gets one answer out of a chain's nodes, whichever of them can give it."""

import json
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from urllib.parse import urlencode

import urllib3

from .answers import Json, T

PROBLEM = "urn:stepwise:"
# These concern one item, height or signer. They must not hold up other requests to the node.
ABOUT_THE_REQUEST = {PROBLEM + name for name in ("parked", "converting", "held", "not-yet", "pool-full")}
REST_SECONDS = 1.0


class Unavailable(Exception):
    """No node answered in time. Try again: this says nothing about the item."""


class Pruned(Exception):
    """No node has the block any more."""


class Refused(Exception):
    """A node refused the request for good. `repeated` is true if another copy may have arrived."""

    def __init__(self, type: str, detail: str) -> None:
        super().__init__(f"{type}: {detail}")
        self.type, self.detail, self.repeated = type, detail, False


class _Setback(Exception):
    """This node cannot answer now, but another may."""

    def __init__(self, reason: str, type: str = "", rest: float = REST_SECONDS) -> None:
        super().__init__(reason)
        self.type, self.rest = type, rest


class Behind(_Setback):
    """Raised by a parser, for an answer that is older than one seen before."""

    def __init__(self, reason: str) -> None:
        super().__init__(reason, PROBLEM + "not-yet", rest=0.1)


@dataclass(frozen=True)
class Request:
    """A GET, or with a body a POST. The node may hold it for `wait` seconds."""

    path: str
    parameters: dict[str, int | str] = field(default_factory=dict)
    body: str | None = None
    wait: float = 0


@dataclass(eq=False)
class _Node:
    url: str
    chain_checked: bool = False
    rests_until: float = 0
    trouble: str = "not asked"


class Nodes:
    """Keeps to one node until it fails. `height` is the highest that any answer has shown.

    `witnesses` is how many nodes must agree where one's lie could cost money.
    """

    def __init__(
        self,
        urls: Sequence[str],
        chain_id: str,
        patience: float,
        height: int,
        http: urllib3.PoolManager,
        witnesses: int | None,
    ) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError("give a list of URLs, each starting with http:// or https://")
        self.height = height
        self._nodes = [_Node(url) for url in dict.fromkeys(url.rstrip("/") for url in urls)]
        self.witnesses = (len(self._nodes) - 1) // 3 + 1 if witnesses is None else witnesses
        if not 1 <= self.witnesses <= len(self._nodes):
            raise ValueError("witnesses must be from 1 to the number of nodes")
        self._chain_id, self._patience, self._http = chain_id, patience, http
        self._lock = threading.Lock()

    def saw(self, height: int) -> None:
        """Notes that a block is final."""
        with self._lock:
            self.height = max(self.height, height)

    def move_on(self, node: _Node | None = None) -> None:
        """Puts a node, or else the preferred one, last in line."""
        with self._lock:
            last = node or self._nodes[0]
            self._nodes = [other for other in self._nodes if other is not last] + [last]

    def ask(self, request: Request, parse: Callable[[Json], T], deadline: float, agreeing: int = 1) -> T:
        """Sends the same bytes to one node after another, until `agreeing` of them give one answer.

        It raises Refused only once `witnesses` nodes have refused.
        """
        not_before = dict.fromkeys(self._nodes, 0.0)
        answers: list[T] = []
        sent = refused = pruned = 0
        while not_before and (now := time.monotonic()) < deadline:
            free_at = {
                node: max(now, node.rests_until, not_before[node])
                for node in self._nodes
                if node in not_before
            }
            node = min(free_at, key=free_at.__getitem__)
            if free_at[node] > now:
                time.sleep(min(free_at[node], deadline) - now)
                continue
            try:
                self._check_chain(node, deadline)
                sent += 1
                answer = self._exchange(node, request, parse, deadline)
                answers.append(answer)
                if answers.count(answer) >= agreeing:
                    return answer
                node.trouble = f"too few nodes confirm its answer, {answer}"
                del not_before[node]
            except Refused as refusal:
                refused += 1
                if refused >= self.witnesses:
                    refusal.repeated = sent > refused
                    raise
                node.trouble = f"too few nodes confirm its refusal, {refusal}"
                del not_before[node]
            except _Setback as setback:
                node.trouble = str(setback)
                if setback.type == PROBLEM + "pruned":
                    pruned += 1
                    del not_before[node]
                elif setback.type in ABOUT_THE_REQUEST:
                    not_before[node] = time.monotonic() + setback.rest
                else:
                    node.rests_until = max(node.rests_until, time.monotonic() + setback.rest)
                    node.chain_checked = False  # What comes back at this address may be another node.
                self.move_on(node)
        if pruned and not not_before:
            raise Pruned(self._troubles())
        raise Unavailable(self._troubles())

    def _troubles(self) -> str:
        return "; ".join(f"{node.url}: {node.trouble}" for node in self._nodes)

    def _check_chain(self, node: _Node, deadline: float) -> None:
        if node.chain_checked:
            return
        try:
            chain_id = self._exchange(node, Request("/v1/status"), lambda body: body["chain_id"], deadline)
        except Refused as refusal:
            raise _Setback(f"it has no status: {refusal}") from refusal
        if chain_id != self._chain_id:
            raise _Setback(f"it serves the chain {chain_id}")
        node.chain_checked = True

    def _exchange(self, node: _Node, request: Request, parse: Callable[[Json], T], deadline: float) -> T:
        left = max(deadline - time.monotonic(), 0.001)
        wait = min(request.wait, left / 2)
        parameters = request.parameters | ({"wait": f"{wait:.3f}"} if wait else {})
        try:
            answer = self._http.request(
                "GET" if request.body is None else "POST",
                node.url + request.path + ("?" + urlencode(parameters) if parameters else ""),
                body=None if request.body is None else request.body.encode(),
                timeout=min(wait + self._patience, left),
                # A repeat that the library made would be a copy that `ask` has not counted.
                retries=False,
            )
        except urllib3.exceptions.HTTPError as error:
            raise _Setback(str(error)) from error
        if answer.status not in (200, 202):
            raise _problem(answer)
        try:
            return parse(json.loads(answer.data))
        except (ValueError, LookupError, TypeError) as error:
            raise _Setback(f"its answer is of no use: {error!r}") from error


def _problem(answer: urllib3.BaseHTTPResponse) -> Refused | _Setback:
    try:
        body = json.loads(answer.data)
        type, detail = str(body["type"]), str(body["detail"])
    except (ValueError, LookupError, TypeError):
        type, detail = "", "not a node's answer"
    # A 404 can mean that the node is far behind, and a 408 that the way to it is slow.
    if type.startswith(PROBLEM) and answer.status < 500 and answer.status not in (404, 408, 410, 429):
        return Refused(type, detail)
    retry_after = answer.headers.get("Retry-After", "")
    rest = int(retry_after) if retry_after.isdecimal() else 0
    return _Setback(f"{answer.status} {type}: {detail}", type, max(rest, REST_SECONDS))
