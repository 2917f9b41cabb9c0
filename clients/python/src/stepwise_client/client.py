"""Payments, reads and the feed."""

import json
import math
import re
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

import urllib3

from .answers import Account, FeedCall, FeedPage, Hold, Json, Read, Status, T
from .calls import digits
from .checkpoints import NOTHING_SEEN
from .credentials import Tls, TlsPool
from .members import Members
from .nodes import STATUS, Nodes, Reading, Request
from .outcomes import Expired, Failed, Outcome, Paid, Rejected, Succeeded, Unknown
from .paying import PayRun
from .payment_ids import read_paid
from .problems import PROBLEM, Behind, Pruned, Refused, Unavailable
from .signing import LIFETIME_BLOCKS, MAX_CALL_BYTES, Key, Transaction, public_key
from .statements import Statements

RESEND_BLOCKS = 3
FLAWS = {PROBLEM + name for name in ("bad-call", "not-member", "expiry-too-far", "forbidden")}


class Client:
    """Talks to the nodes of one chain. Threads and forked processes may share it.

    A read raises Unavailable after `timeout` seconds. A node that is silent for `patience` seconds is
    left for the next. No read is older than `min_height`, or from a history that lacks the block `seen`.
    `tls` is for https URLs, and a node's token goes in its URL, as in `http://:TOKEN@127.0.0.1:7700`.

    It checks no validator's signature. An outcome, a read or a checkpoint counts once `agreeing` nodes agree:
    by default more than a third of `urls`, and both of two. With `trust_either`, one of two may show a success or a read
    while the other is out of service, and could fake it. `witnesses` is the former name of `agreeing`.
    """

    def __init__(
        self,
        urls: Sequence[str],
        chain_id: str,
        *,
        timeout: float = 60,
        patience: float = 5,
        min_height: int = 0,
        seen: str = NOTHING_SEEN,
        tls: Tls | None = None,
        http: urllib3.PoolManager | None = None,
        agreeing: int | None = None,
        witnesses: int | None = None,
        trust_either: bool = False,
    ) -> None:
        if tls and http:
            raise ValueError("give either tls, or an http pool with its own certificates")
        self.chain_id = bytes.fromhex(chain_id).hex()
        self._timeout = timeout
        self._nodes = Nodes(
            urls,
            self.chain_id,
            patience,
            min_height,
            seen,
            http or (TlsPool(tls, maxsize=32) if tls else urllib3.PoolManager(maxsize=32)),
            witnesses if agreeing is None else agreeing,
            trust_either,
        )
        self.statements = Statements(self._nodes, timeout)
        self.members = Members(self._nodes, self.chain_id, timeout)

    @property
    def height(self) -> int:
        """The highest block that this client has heard of. Pass it to a successor as `min_height`."""
        return self._nodes.height

    @property
    def seen(self) -> str:
        """The latest block that enough nodes have shown this process, with its seal. Pass it to a successor as `seen`."""
        return self._nodes.seen

    def status(self) -> Status:
        """Gives the chain's state."""
        self._nodes.forget_lost_heights(self._deadline())
        return self._read_current(Request(STATUS.path), lambda it: (Status.facts(it), Status.parse(it))).value

    def genesis_root(self) -> str:
        """Gives the root hash of the chain's first accounts."""
        return self._nodes.concur(Request("/v1/genesis"), lambda it: str(it["ledger_root"]), self._deadline())

    def sign(self, key: Key, call: str, *, life: float | None = None) -> Transaction:
        """Makes a new payment, and sends nothing. Store it, then `settle` it.

        It may run for 50 blocks, or for `life` seconds if that is longer. A `life` needs protocol 4.
        """
        height, block_seconds, tag = self._nodes.agreed_tip(self._deadline())
        if life is None:
            return key.sign(call, self.chain_id, height + LIFETIME_BLOCKS, nonce_tag=tag)
        if (change := self.status().body.get("block_time_change")) and not change["ending"]:
            block_seconds = min(block_seconds, max(change["to"]["block_time_ms"], 1) / 1000)
        blocks = max(math.ceil(life / block_seconds), LIFETIME_BLOCKS)
        return key.sign(call, self.chain_id, height + blocks, nonce_tag=tag, starts=height)

    def settle(self, transaction: Transaction, *, never_sent: bool = False, timeout: float = 600) -> Outcome:
        """Sends a transaction until its outcome is final, or gives Unknown. It is safe to repeat.

        Pass `never_sent` only if no process has tried to send it before. The nodes then check it before its
        signature leaves this process, and a flaw is Rejected at once. A node that refuses the signed bytes
        could still pass them on, so after that a refused transaction is watched until it expires.
        """
        if transaction.chain_id != self.chain_id:
            raise ValueError("the transaction was signed for another chain")
        if len(transaction.call.encode()) > MAX_CALL_BYTES:
            return Rejected(PROBLEM + "too-large", f"the call is over {MAX_CALL_BYTES} bytes")
        deadline = time.monotonic() + timeout
        send = Request("/v1/transactions", body=transaction.to_json())
        refused = ""
        try:
            height, block_seconds, _ = self._nodes.tip(deadline)
            if never_sent and (rejected := self._vet(transaction, max(height, self.height), deadline)):
                return rejected
            while height < transaction.expires:
                try:
                    self._nodes.ask(send, lambda body: body["id"], deadline, queued=transaction.id)
                except Refused as refusal:
                    refused = f"; a copy was refused with {refusal}"
                wait = min(RESEND_BLOCKS, transaction.expires - height) * block_seconds
                if isinstance(outcome := self._confirmed(transaction, wait, deadline), Succeeded | Failed):
                    return self._seen(outcome)
                self._nodes.move_on()  # The node that holds it may be cut off.
                height, block_seconds, _ = self._nodes.tip(deadline)
            return self._seen(
                self._confirmed(transaction, 0, deadline) or self._search(transaction, deadline)
            )
        except (Unavailable, Pruned, Refused) as error:
            return Unknown(f"no final status ({error}){refused}")

    def pay(
        self,
        key: Key,
        calls: Sequence[str],
        payment_id: str,
        *,
        timeout: float = 600,
        progress: Callable[[int], object] = lambda _: None,
    ) -> list[Paid]:
        """Runs each call once under the member's own id for them, and gives their outcomes. It needs protocol 6.

        For three days it is safe to repeat, from any process and with nothing stored. It raises Refused if a call is
        malformed or the id is unsafe, before it sends any, or if the id has been used for other calls. After any other
        trouble, or `timeout` seconds with no outcome, the rest are Unknown. `progress` is told how many are known.
        """
        return PayRun(self._nodes, self.chain_id, key, payment_id, calls).finish(timeout, progress)

    def paid(self, member: str, payment_id: str) -> list[Paid | None] | None:
        """Gives what has run under a payment id, or None if the ledger has no record. All has run once the list holds no None."""
        return read_paid(self._nodes, public_key(member), payment_id, self._timeout)

    def query(self, query: Json) -> Read[Json]:
        """Runs any query of the runtime."""
        return self._read(query, lambda result: result)

    def account(self, account: str) -> Read[Account]:
        """Reads an account."""
        return self._read({"account": {"account": account}}, Account.parse)

    def hold(self, account: str, hold: int) -> Read[Hold]:
        """Reads one hold."""
        return self._read({"hold": {"account": account, "hold": digits(hold)}}, Hold.parse)

    def holds(self, account: str, page_size: int = 100) -> Iterator[Hold]:
        """Lists an account's holds in order of id. Raises KeyError if the account is absent.

        Each page is read at its own height, so a hold that comes or goes meanwhile may be left out.
        """

        def parse(page: Json) -> tuple[list[Hold], str | None]:
            return [Hold.parse(row) for row in page["holds"]], page["next"]

        fields = {"account": account, "limit": page_size}
        while page := self._read({"holds": fields}, parse).value:
            holds, after = page
            yield from holds
            if after is None:
                return
            fields["after"] = after
        raise KeyError(account)

    def feed(
        self,
        cursor: int | str,
        limit: int = 1000,
        wait: float = 0,
        *,
        account: str | None = None,
        owner: str | None = None,
        past_corrections: bool = False,
        until: int | None = None,
    ) -> FeedPage:
        """Gives the finalized calls from a height, or from the `next` of an earlier page.

        If there is no such block yet, it waits up to `wait` seconds. Raises Pruned sooner than skip one. `account` or
        `owner` leaves out the postings of other accounts. The page ends with the block `until` at the latest.

        Unless told to go `past_corrections`, it raises Refused at a change that the feed does not show: a correction
        or a fold before protocol 4, or whatever changes which accounts the member owns.
        """
        start = int(re.split(r"\D", str(cursor))[0] or 0)
        heights = []
        listed: Json = []
        parsed: list[FeedCall] = []

        def parse(body: Json) -> tuple[list[FeedCall], str, int, str | None]:
            nonlocal listed, parsed
            heights.append(int(body["height"]))
            # Each witness gives the same calls, and comparing is far quicker than parsing.
            if body["calls"] != listed:
                listed, parsed = body["calls"], [FeedCall.parse(call) for call in body["calls"]]
            return parsed, body["next"], body["complete_height"], body.get("owner")

        def narrowed(pages: list[tuple[list[FeedCall], str, int, str | None]]) -> Request | None:
            """Honest pages differ in length if a node lags or has a gap."""
            ends = sorted((complete for _, _, complete, _ in pages), reverse=True)[self._nodes.deciding - 1 :]
            if not ends or ends[0] < start:
                return None
            return Request(request.path, request.parameters | {"until": ends[0]})

        asked = {"from": cursor, "limit": limit, "account": account, "owner": owner, "until": until}
        request = Request("/v1/feed", {name: it for name, it in asked.items() if it is not None}, wait=wait)
        if past_corrections:
            request.parameters["past_corrections"] = "true"
        self._nodes.forget_lost_heights(self._deadline())
        try:
            calls, following, complete, owner = self._nodes.concur(
                request, parse, self._deadline() + wait, narrowed
            )
        except Refused as refusal:
            if refusal.kept_height is not None:
                self._nodes.gave_up_after(refusal.kept_height, self._deadline())
            raise
        latest = max(heights)
        if min(heights) <= complete < latest:  # Either side may lie.
            latest = self._nodes.tip(self._deadline())[0]
        self._nodes.saw(complete if complete >= start else min(complete, *heights))
        return FeedPage(calls, following, complete, complete >= max(self.height, latest), owner)

    def _deadline(self) -> float:
        return time.monotonic() + self._timeout

    def _read_current(self, request: Request, parse: Callable[[Json], tuple[object, T]]) -> Reading[T]:
        """Takes only an answer that is as new as every one that came before. `parse` gives its facts and its value."""
        newest = self.height

        def parse_current(body: Json) -> Reading[T]:
            if body["height"] < newest:
                raise Behind(f"it is at height {body['height']}, short of {newest}")
            return Reading(int(body["height"]), *parse(body))

        return self._nodes.read(request, parse_current, self._deadline())

    def _read(self, query: Json, parse: Callable[[Json], T]) -> Read[T]:
        def parse_result(body: Json) -> tuple[T | None, T | None]:
            value = None if body["result"] is None else parse(body["result"])
            return value, value

        self._nodes.forget_lost_heights(self._deadline())
        request = Request("/v1/query", {"min_height": self.height}, json.dumps(query))
        reading = self._read_current(request, parse_result)
        return Read(reading.height, reading.value)

    def _vet(self, transaction: Transaction, height: int, deadline: float) -> Rejected | None:
        """Finds a flaw that the witnesses see, and sends no signature. If they do not say, it finds none."""
        if not transaction.is_signed:
            return Rejected(PROBLEM + "bad-signature", "the signature does not hold")
        unsigned = {"signer": transaction.signer, "expires": transaction.expires, "call": transaction.call}
        if transaction.starts is not None:
            unsigned["starts"] = transaction.starts
        unsigned |= {"key": transaction.key} if transaction.key else {}
        request = Request("/v1/check", {"min_height": height}, json.dumps(unsigned))
        passed = flawed = 0
        for answer in self._nodes.each(request, lambda _: None, deadline):
            if isinstance(answer, Refused) and answer.type in FLAWS:
                if (flawed := flawed + 1) >= self._nodes.witnesses:
                    return Rejected(answer.type, answer.detail)
            elif (passed := passed + 1) >= self._nodes.witnesses:
                break
        return None

    def _confirmed(self, transaction: Transaction, wait: float, deadline: float) -> Outcome | None:
        """Gives the final status that the witnesses share, unless the first node has none after `wait`."""
        # A long-lived copy that ran long ago is only in the state. With no wait, an expiry may follow.
        stored = Request("/v1/outcome", body=transaction.to_json())
        if (transaction.starts is not None or not wait) and (
            outcome := self._shared(transaction, stored, deadline)
        ):
            return outcome
        return self._shared(transaction, Request(f"/v1/transactions/{transaction.id}", wait=wait), deadline)

    def _shared(self, transaction: Transaction, request: Request, deadline: float) -> Outcome | None:
        def parse(body: Json) -> Outcome | None:
            if body["id"] != transaction.id:
                raise ValueError(f"it is about {body['id']}")
            return self._outcome(body)

        said: list[Outcome] = []
        for outcome in self._nodes.each(request, parse, deadline, _forbids_signing_afresh):
            if outcome and not isinstance(outcome, Refused):
                said.append(outcome)
                if said.count(outcome) >= self._nodes.deciding:
                    return outcome
            elif request.wait and not said:
                break
        return None

    def _seen(self, outcome: Outcome) -> Outcome:
        if isinstance(outcome, Succeeded | Failed):
            self._nodes.saw(outcome.height)
        return outcome

    def _search(self, transaction: Transaction, deadline: float) -> Outcome:
        """Looks in every block that could have run it, or its copy with no start. One that is gone leaves the others to tell."""
        copy = transaction if transaction.names_start else replace(transaction, starts=None)
        wanted = {transaction.id, copy.id}
        gone = None

        def find(block: Json) -> list[Outcome | None]:
            if block.get("stale"):
                raise Behind("its blocks may have been given up")
            if (member := block.get("member")) and member != public_key(transaction.signer):
                detail = f"the certificate is of {member}, and shows no transaction of {transaction.signer}"
                raise Refused(PROBLEM + "forbidden", detail)
            return [self._outcome(result) for result in block["results"] if result["id"] in wanted]

        # A block that few nodes have may wait for one that is down, so those come last.
        doubtful = []
        for height in max(transaction.life, copy.life, key=len):
            request = Request(f"/v1/blocks/{height}/results")
            said = []
            for answer in self._nodes.each(
                request, find, deadline, lambda it: any(map(_forbids_signing_afresh, it))
            ):
                said.append(answer)
                if not isinstance(answer, Refused) and said.count(answer) >= self._nodes.deciding:
                    if answer and answer[0]:
                        return answer[0]
                    break
            else:
                doubtful.append((height, request))
        for height, request in doubtful:
            try:
                if (found := self._nodes.ask(request, find, deadline, self._nodes.deciding)) and found[0]:
                    return found[0]
            except Pruned:
                gone = height
        return Expired() if gone is None else Unknown(f"it may have run in block {gone}, which no node has")

    def _outcome(self, body: Json) -> Outcome | None:
        if body["status"] == "expired":
            return Expired()
        if body["status"] not in ("succeeded", "failed"):
            return None
        return (
            Succeeded(body["height"])
            if body["status"] == "succeeded"
            else Failed(body["height"], body["error"])
        )


def _forbids_signing_afresh(outcome: Outcome | None) -> bool:
    return isinstance(outcome, Succeeded)
