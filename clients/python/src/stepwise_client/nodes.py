"""Gets one answer out of a chain's nodes, whichever of them can give it."""

import copy
import json
import os
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field, replace
from typing import Generic
from urllib.parse import urlencode

import urllib3

from .answers import Json, T
from .checkpoints import REMEMBERED, SEEN_HEADER, Checkpoints, checkpoint_height
from .credentials import split_login
from .exchange import Reply, exchange, in_background
from .problems import (
    ABOUT_THE_REQUEST,
    PROBLEM,
    REST_SECONDS,
    OtherHistory,
    Pruned,
    Refused,
    Setback,
    Unavailable,
    problem_of,
)
from .seen import SeenHeight

# Nodes that are up to date differ by no more than this.
CLOSE_BLOCKS = 2
# A node is stuck once it has shown no new block for the longer of these.
STUCK_BLOCKS, STUCK_SECONDS = 5, 5.0
OUT_FACTOR, MAX_OUT_SECONDS = 4, 20.0
PAUSE_SECONDS = 0.1
# A node that takes longer is asked last from then on.
SLOW_SECONDS = 1.0
# How long the nodes get to agree on a checkpoint that covers an answer.
COVER_SECONDS = 2.0
AT_HEADER = "Stepwise-At"
# A node refuses a higher one.
MAX_HEIGHT = 2**63 - 1
# A balancer may pass each request to another node, so one 410 does not rule its URL out.
PRUNED_TRIES = 6
BOTH_DECIDE = (
    "both of two nodes must agree. To do without one, name a third, or if you run both,"
    " give trust_either=True (to the mirror, --trust-either): "
)
NO_TROUBLE = "it answered its last request"


@dataclass(frozen=True)
class Request:
    """A GET, or with a body a POST. The node may hold it for `wait` seconds, and reads block `at` if it can."""

    path: str
    parameters: dict[str, int | str] = field(default_factory=dict)
    body: str | None = None
    wait: float = 0
    at: int | None = field(default=None, compare=False)
    shows_checkpoint: bool = field(default=True, compare=False)
    # Stands for one read that asks again and again, and for which an earlier round's answer is as good.
    read: object = field(default=None, compare=False)


# A node that lacks the client's checkpoint still says which chain it serves, and how far it is.
STATUS = Request("/v1/status", shows_checkpoint=False)


@dataclass(frozen=True)
class Reading(Generic[T]):
    """One node's answer from the block at `height`. Honest nodes give the same `facts` for that block."""

    height: int
    facts: object
    value: T = field(compare=False)


@dataclass(eq=False)
class _Node:
    url: str
    login: dict[str, str] = field(repr=False)
    chain_checked: bool = False
    rests_until: float = 0
    trouble: str = "not asked"
    out_until: float = 0
    # The read that it was too slow for, and the answer to come.
    overdue: tuple[object, Future[tuple[str, Reply]]] | None = None


class Nodes:
    """Keeps to the same nodes until they fail.

    `witnesses` is how many nodes must agree where one's lie could cost money. Of two nodes that is one by default,
    which could be the liar. So an outcome, a read or a checkpoint takes `deciding` nodes, which is then both.
    With `trust_either`, one may stand in for the other while that is out of service.
    """

    def __init__(
        self,
        urls: Sequence[str],
        chain_id: str,
        patience: float,
        height: int,
        seen: str,
        http: urllib3.PoolManager,
        witnesses: int | None,
        trust_either: bool,
    ) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError("give a list of URLs, each starting with http:// or https://")
        self._seen, self._seen_lately = SeenHeight(max(height, checkpoint_height(seen))), SeenHeight(0)
        self._kept_height: int | None = None
        self._nodes = [_Node(url, login) for url, login in dict(map(split_login, urls)).items()]
        self.witnesses = len(self._nodes) // 3 + 1 if witnesses is None else witnesses
        if not 1 <= self.witnesses <= len(self._nodes):
            raise ValueError("agreeing must be from 1 to the number of nodes")
        self.deciding = 2 if witnesses is None and len(self._nodes) == 2 else self.witnesses
        self._trusts_either = trust_either
        self._fewest_deciding = self.witnesses if trust_either else self.deciding
        self._checkpoints = Checkpoints(seen, self.deciding)
        self._chain_id, self._patience, self._http = chain_id, patience, http
        self._lock, self._pid = threading.Lock(), os.getpid()

    @property
    def height(self) -> int:
        """The highest that any answer has shown, in this process or one that shares it by a fork."""
        return self._seen.get()

    @property
    def seen(self) -> str:
        """The latest block that the deciding nodes have shown this process."""
        return self._checkpoints.agreed

    def saw(self, height: int) -> None:
        """Notes that the deciding nodes have shown a block to be final, and has the checkpoint cover it."""
        with self._lock:
            self._seen_lately.raise_to(height)
            self._seen.raise_to(height)
        # They may have been at different heights, and then gave different checkpoints.
        deadline = time.monotonic() + COVER_SECONDS
        while self._is_short_of(height) and time.monotonic() < deadline:
            if all(self._is_short_of(height) for _ in self.each(Request(STATUS.path), bool, deadline)):
                time.sleep(PAUSE_SECONDS)

    def _is_short_of(self, height: int) -> bool:
        with self._lock:
            return self._checkpoints.is_short_of(height)

    def gave_up_after(self, height: int, deadline: float) -> None:
        """Notes that a recovery gave up the later blocks, whose heights are used again."""
        self._kept_height = height
        self.forget_lost_heights(deadline)

    def forget_lost_heights(self, deadline: float) -> None:
        """Lowers the height after such a recovery, once every node has said how far it is.

        What was seen since the recovery must stay, and any of the nodes may have shown it.
        """
        if (kept := self._kept_height) is None:
            return
        self._seen_lately.lower_to(0)
        answers = self.each(STATUS, lambda body: int(body["height"]), deadline)
        heights = [answer for answer in answers if not isinstance(answer, Refused)]
        if len(heights) == len(self._nodes):
            with self._lock:
                self._seen.lower_to(max(kept, *heights, self._seen_lately.get()))
                self._kept_height = None

    def move_on(self, node: _Node | None = None) -> None:
        """Puts a node, or else the preferred one, last in line."""
        with self._lock:
            last = node or self._nodes[0]
            self._nodes = [other for other in self._nodes if other is not last] + [last]

    def ask(
        self,
        request: Request,
        parse: Callable[[Json], T],
        deadline: float,
        agreeing: int = 1,
        *,
        queued: T | None = None,
    ) -> T:
        """Sends the same bytes to one node after another, until `agreeing` of them give one answer.

        It raises Refused only once `witnesses` nodes have refused. If `queued` is given, that is the answer
        of a node that has queued the transaction.
        """
        not_before = dict.fromkeys(self._nodes, 0.0)
        answers: list[T] = []
        unconfirmed: dict[_Node, str] = {}
        refused = pruned = 0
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
                answer = self._try_node(node, request, parse, deadline)
                answers.append(answer)
                if answers.count(answer) >= agreeing:
                    return answer
                unconfirmed[node] = f"too few nodes confirm its answer, {answer}"
                del not_before[node]
            except Refused as refusal:
                refused += 1
                if refused >= self._must_refuse(refusal):
                    raise
                self.move_on(node)
                unconfirmed[node] = f"too few nodes confirm its refusal, {refusal}"
                del not_before[node]
            except Setback as setback:
                if queued is not None and setback.type == PROBLEM + "queued":
                    return queued
                self._set_back(node, setback)
                if setback.type == PROBLEM + "pruned":
                    pruned += 1
                    del not_before[node]
                elif setback.type in ABOUT_THE_REQUEST:
                    not_before[node] = time.monotonic() + setback.rest
        if pruned and not not_before:
            raise Pruned(self._troubles(unconfirmed))
        raise Unavailable(self._troubles(unconfirmed))

    def each(
        self,
        request: Request,
        parse: Callable[[Json], T],
        deadline: float,
        may_stand_alone: Callable[[T], bool] = lambda _: False,
    ) -> Iterator[T | Refused]:
        """Asks in turn, once each, the nodes that need no rest. Those that cannot answer are left out.

        Where both of two nodes decide, an answer that `may_stand_alone` also counts for one that is out of service.
        """
        for _, answer in self._round(lambda _: request, parse, deadline, may_stand_alone):
            if not isinstance(answer, Setback):
                yield answer

    def read(self, request: Request, parse: Callable[[Json], Reading[T]], deadline: float) -> Reading[T]:
        """Gives what the deciding nodes say of one block."""

        def aimed(node: _Node, said: list[tuple[_Node, Reading[T]]]) -> Request:
            """Nodes meet at a later block and never at an earlier one, or a liar could choose an old answer."""
            own = max((it.height for other, it in said if other is node), default=None)
            later = (it.height for _, it in said if own is not None and own < it.height <= MAX_HEIGHT)
            return replace(request, at=min(later, default=own))

        reading = self._concur(aimed, parse, deadline, lambda _: None)
        self.saw(reading.height)
        return reading

    def concur(
        self,
        request: Request,
        parse: Callable[[Json], T],
        deadline: float,
        narrowed: Callable[[list[T]], Request | None] = lambda _: None,
        may_stand_alone: Callable[[T], bool] = lambda _: True,
    ) -> T:
        """Asks again and again for an answer that changes with the blocks, until the deciding nodes have given one.

        After a round of different answers, `narrowed` may give a request for the part that they should share.
        """
        # The nodes are asked in turn, so they share the wait.
        end = time.monotonic() + request.wait
        return self._concur(
            lambda *_: replace(request, wait=max(end - time.monotonic(), 0)),
            parse,
            deadline,
            narrowed,
            may_stand_alone,
        )

    def _concur(
        self,
        request_for: Callable[[_Node, list[tuple[_Node, T]]], Request],
        parse: Callable[[Json], T],
        deadline: float,
        narrowed: Callable[[list[T]], Request | None],
        may_stand_alone: Callable[[T], bool] = lambda _: True,
    ) -> T:
        said: list[tuple[_Node, T]] = []
        unconfirmed: dict[_Node, str] = {}
        refusing: dict[tuple[str, int | None], set[_Node]] = {}
        pruned, differing = set[_Node](), set[_Node]()
        not_before: dict[_Node, float] = {}
        read = object()

        def unless_resting(node: _Node) -> Request | None:
            is_free = not_before.get(node, 0) <= time.monotonic()
            return replace(request_for(node, said), read=read) if is_free else None

        while time.monotonic() < deadline:
            latest: list[T] = []
            for node, answer in self._round(unless_resting, parse, deadline, may_stand_alone):
                # A request that the deadline has cut short says nothing new about its node.
                if time.monotonic() < deadline:
                    unconfirmed.pop(node, None)
                if isinstance(answer, Refused):
                    alike = refusing.setdefault((answer.type, answer.kept_height), set())
                    alike.add(node)
                    if len(alike) >= self._must_refuse(answer) and self._decide(alike, pruned, deadline):
                        raise answer
                    unconfirmed[node] = f"too few nodes confirm its refusal, {answer}"
                elif not isinstance(answer, Setback):
                    unconfirmed[node] = "too few nodes confirm its answer"
                    latest.append(answer)
                    if (node, answer) not in said:
                        said[:] = [*said[-REMEMBERED * len(self._nodes) :], (node, answer)]
                    if sum(other == answer for _, other in said) >= self.deciding:
                        return answer
                elif answer.type == PROBLEM + "pruned":
                    pruned.add(node)
                elif answer.type == PROBLEM + "other-history":
                    differing.add(node)
                elif answer.type in ABOUT_THE_REQUEST:
                    not_before[node] = time.monotonic() + answer.rest
            if len(differing) == len(self._nodes):
                break
            if len(self._nodes) - len(pruned) < self._fewest_deciding:
                raise Pruned(self._troubles(unconfirmed))
            if narrow := narrowed(latest):
                parts = []
                for part in self.each(narrow, parse, deadline):
                    parts.append(part)
                    if not isinstance(part, Refused) and parts.count(part) >= self.deciding:
                        return part
            time.sleep(PAUSE_SECONDS)
        raise (OtherHistory if len(differing) >= self.deciding else Unavailable)(self._troubles(unconfirmed))

    def _decide(self, refusing: set[_Node], pruned: set[_Node], deadline: float) -> bool:
        """Whether these nodes' refusal stands. One of two stands in only while the other cannot answer."""
        if len(refusing) >= self.deciding:
            return True
        others = set(self._nodes) - refusing - pruned
        return len(refusing) >= self._fewest_deciding and all(
            self._is_out_of_service(it, deadline) for it in others
        )

    def _round(
        self,
        request_for: Callable[[_Node], Request | None],
        parse: Callable[[Json], T],
        deadline: float,
        may_stand_alone: Callable[[T], bool],
    ) -> Iterator[tuple[_Node, T | Refused | Setback]]:
        answers: dict[_Node, T] = {}
        is_pruned = False
        for node in self._nodes:
            if node.rests_until <= (start := time.monotonic()) < deadline and (request := request_for(node)):
                try:
                    if (answer := self._try_node(node, request, parse, deadline)) is not None:
                        answers[node] = answer
                    if time.monotonic() - start > SLOW_SECONDS:
                        self.move_on(node)
                    yield node, answer
                except Refused as refusal:
                    yield node, refusal
                except Setback as setback:
                    is_pruned |= setback.type == PROBLEM + "pruned"
                    self._set_back(node, setback)
                    yield node, setback
        if self._trusts_either and self.deciding > self.witnesses and len(answers) == 1:
            ((alone, answer),), (other,) = answers.items(), set(self._nodes) - set(answers)
            if may_stand_alone(answer) and (is_pruned or self._is_out_of_service(other, deadline)):
                with self._lock:
                    self._checkpoints.trust(alone)
                yield other, answer

    def _is_out_of_service(self, node: _Node, deadline: float) -> bool:
        """Finding that out can take seconds, so the node is then left alone for some times as long."""
        if (start := time.monotonic()) < node.out_until:
            return True
        if self._sees_blocks(node, deadline) or (now := time.monotonic()) >= deadline:
            return False
        node.out_until = now + min(OUT_FACTOR * (now - start), MAX_OUT_SECONDS)
        node.rests_until = max(node.rests_until, node.out_until)
        return True

    def _sees_blocks(self, node: _Node, deadline: float) -> bool:
        """Waits for a node's next block. It fails if the node gives no status, or is stuck."""
        start, first = time.monotonic(), None
        while time.monotonic() < deadline:
            try:
                height, block_seconds, _ = self._ask_node(node, STATUS, _parse_tip, deadline)
            except (Refused, Setback):
                break
            if first not in (None, height):
                return True
            if time.monotonic() - start > max(STUCK_BLOCKS * block_seconds, STUCK_SECONDS):
                break
            first = height
            time.sleep(PAUSE_SECONDS)
        return False

    def agreed_tip(self, deadline: float) -> tuple[int, float, bytes]:
        """Gives the tip by the deciding nodes. One of two could otherwise choose how long a payment lives."""
        return self.tip(deadline, self._fewest_deciding)

    def tip(self, deadline: float, agreeing: int = 0) -> tuple[int, float, bytes]:
        """Gives a height that `witnesses` nodes have reached, the seconds between blocks, and the nonce tag."""
        needed = max(agreeing, self.witnesses)
        while True:
            seen: list[tuple[int, float, bytes]] = []
            for answer in self.each(STATUS, _parse_tip, deadline):
                if not isinstance(answer, Refused):
                    seen = sorted([*seen, answer], reverse=True)
                tip = self._witnessed(seen, needed)
                if tip and max(seen[0][0], self.height) - tip[0] <= CLOSE_BLOCKS:
                    break
            if tip := self._witnessed(seen, needed):
                return tip
            if (left := deadline - time.monotonic()) <= 0:
                raise Unavailable(self._troubles({}, f"{needed} nodes must give their height: "))
            time.sleep(min(REST_SECONDS, left))

    def _witnessed(
        self, tips: list[tuple[int, float, bytes]], needed: int
    ) -> tuple[int, float, bytes] | None:
        """Of tips that begin with the highest, the first that so many nodes have reached with the same terms."""
        for tip in tips:
            if sum(other[0] >= tip[0] and other[1:] == tip[1:] for other in tips) >= needed:
                return tip
        return None

    def _must_refuse(self, refusal: Refused) -> int:
        """Each node has its own list of withdrawn certificates, so one's word is not enough where there is another."""
        return max(self.witnesses, min(len(self._nodes), 2) if refusal.type == PROBLEM + "forbidden" else 1)

    def _set_back(self, node: _Node, setback: Setback) -> None:
        if setback.type not in ABOUT_THE_REQUEST | {PROBLEM + "pruned"}:
            node.rests_until = max(node.rests_until, time.monotonic() + setback.rest)
            node.chain_checked = False  # What comes back at this address may be another node.
        self.move_on(node)

    def _troubles(self, unconfirmed: Mapping[_Node, str], need: str = "") -> str:
        """A lack of agreement concerns one request, so only a node's own failure is kept for the next."""
        troubles = {node.url: unconfirmed.get(node, node.trouble) for node in self._nodes}
        if set(troubles.values()) == {NO_TROUBLE}:
            return "the time ran out, and no node has failed"
        if unconfirmed and self.deciding > self.witnesses and not self._trusts_either:
            need = BOTH_DECIDE
        return need + "; ".join(f"{url}: {trouble}" for url, trouble in troubles.items())

    def _try_node(self, node: _Node, request: Request, parse: Callable[[Json], T], deadline: float) -> T:
        """Asks a node, and notes how that went."""
        trouble = NO_TROUBLE
        try:
            for _ in range(PRUNED_TRIES - 1):
                try:
                    return self._ask_node(node, request, parse, deadline)
                except Setback as setback:
                    if setback.type != PROBLEM + "pruned":
                        raise
            return self._ask_node(node, request, parse, deadline)
        except (Refused, Setback) as failure:
            trouble = str(failure)
            raise
        finally:
            node.trouble = trouble

    def _ask_node(self, node: _Node, request: Request, parse: Callable[[Json], T], deadline: float) -> T:
        """Takes only an answer from the right chain, since a URL can come to serve another at any time."""
        try:
            if request != STATUS and not node.chain_checked:
                self._check_chain(node, deadline)
            body, named = self._exchange(node, request, deadline)
            if request == STATUS:
                self._compare_chain(node, body["chain_id"])
            else:
                self._confirm_chain(node, named, deadline)
            return parse(body)
        except (ValueError, LookupError, TypeError, AttributeError, OverflowError, RecursionError) as error:
            raise Setback(f"its answer is of no use: {error!r}") from error

    def _confirm_chain(self, node: _Node, named: str | None, deadline: float) -> None:
        if named is None:  # A proxy may drop the header.
            self._check_chain(node, deadline)
        else:
            self._compare_chain(node, named)

    def _check_chain(self, node: _Node, deadline: float) -> None:
        try:
            self._ask_node(node, STATUS, lambda _: None, deadline)
        except Refused as refusal:
            raise Setback(f"it has no status: {refusal}") from refusal

    def _compare_chain(self, node: _Node, chain_id: str) -> None:
        if chain_id != self._chain_id:
            raise Setback(f"it serves the chain {chain_id}")
        node.chain_checked = True

    def _leave_parent(self) -> None:
        """After a fork: processes that share a connection read each other's answers, and a held lock stays held."""
        http = copy.copy(self._http)
        http.pools = type(http.pools)()
        self._inherited = self._http  # Freeing it would take its locks.
        for node in self._nodes:
            node.overdue = None
        self._http, self._lock, self._pid = http, threading.Lock(), os.getpid()

    def _exchange(self, node: _Node, request: Request, deadline: float) -> tuple[Json, str | None]:
        """Gives the answer's body, and the chain that its header names."""
        if self._pid != os.getpid():
            self._leave_parent()
        left = max(deadline - time.monotonic(), 0.001)
        wait = min(request.wait, left / 2)
        parameters = request.parameters | ({"wait": f"{wait:.3f}"} if wait else {})
        shown = self.seen
        headers = {**self._http.headers, **node.login}
        headers |= {SEEN_HEADER: shown} if request.shows_checkpoint else {}
        headers |= {} if request.at is None else {AT_HEADER: str(request.at)}
        url = node.url + request.path + ("?" + urlencode(parameters) if parameters else "")
        timeout = min(wait + self._patience, left)

        def work() -> tuple[str, Reply]:
            return shown, exchange(self._http, url, request.body, headers, timeout)

        try:
            asked_with, answer = self._in_time(node, request.read, work, timeout)
        except urllib3.exceptions.HTTPError as error:
            raise Setback(str(error)) from error
        named = answer.headers.get("Stepwise-Chain")
        if named == self._chain_id and (given := answer.headers.get(SEEN_HEADER)):
            with self._lock:
                self._checkpoints.note(node, asked_with, given)
        if answer.status in (200, 202, 204):
            return None if answer.status == 204 else json.loads(answer.data), named
        problem = problem_of(answer)
        # These are verdicts, which another chain's node must not give.
        if request != STATUS and (isinstance(problem, Refused) or problem.type == PROBLEM + "pruned"):
            self._confirm_chain(node, named, deadline)
        raise problem

    def _in_time(
        self, node: _Node, read: object, work: Callable[[], tuple[str, Reply]], timeout: float
    ) -> tuple[str, Reply]:
        """One of several nodes must not hold the others up by sending its answer a byte at a time.

        The link may be what is slow, so that answer counts if the same `read` asks again.
        """
        if len(self._nodes) == 1:
            return work()
        late = node.overdue
        if not late or late[1].done():
            if late and read and late[0] is read and not late[1].exception():
                node.overdue = None
                return late[1].result()
            reply = in_background(work)
            try:
                return reply.result(timeout)
            except TimeoutError:
                node.overdue = read, reply
        raise Setback("its answer did not end in time")


def _parse_tip(body: Json) -> tuple[int, float, bytes]:
    tag = bytes.fromhex(body["void"]["nonce_tag"])[:4] if body.get("void") else b""
    return int(body["height"]), max(int(body["block_time_ms"]), 1) / 1000, tag
