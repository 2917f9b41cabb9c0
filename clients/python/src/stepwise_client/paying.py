"""Pays a list of calls under one payment id, as `stepwise tx send --file` does. Either can finish what the other began.

The list is cut into envelopes. The first has the id itself, and envelope n has `ID#n`. The ledger runs each call under such
an id once, so an envelope may be signed afresh at any time. In an edited list, rows may have moved to another envelope.
So each nonce begins with a mark of the whole list, and the record of the first envelope must show it before another is sent.
The rest of a nonce is random, or a payee could test guesses of the other rows against its call's id.
"""

import hashlib
import json
import os
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from urllib.parse import quote

from .answers import Json
from .nodes import PAUSE_SECONDS, STATUS, Nodes, Request
from .outcomes import Failed, Paid, Succeeded, Unknown
from .problems import PROBLEM, Refused, Unavailable
from .signing import LIFETIME_BLOCKS, MAX_CALL_BYTES, MAX_PAYMENT_ID_BYTES, Key, framed

ENVELOPE_CALLS = 1024
# What an envelope's calls may take, each with its length. A repeat must cut its list alike, so this never changes.
ENVELOPE_BYTES = (256 << 10) - 256
# So many blocks' worth of calls are on their way, and at most so many.
WINDOW_BLOCKS, MAX_WINDOW = 2, 400_000
# An envelope goes to another node after so many blocks in which none of the list ran, or at the latest after so many.
IDLE_BLOCKS, LONGEST_BLOCKS = 3, 10


@dataclass(frozen=True)
class Record:
    """What has run under a payment id. A call that has not run is None."""

    digest: str
    nonce: str
    calls: list[Paid | None]

    @classmethod
    def parse(cls, body: Json) -> "Record | None":
        if (record := body["record"]) is None:
            return None
        return cls(record["digest"], record["nonce"], [call and _paid(call) for call in record["calls"]])

    @property
    def has_failure(self) -> bool:
        return any(call and isinstance(call.outcome, Failed) for call in self.calls)


def _paid(call: Json) -> Paid:
    height = int(call["height"])
    outcomes: dict[str, Succeeded | Failed] = {
        "succeeded": Succeeded(height),
        "failed": Failed(height, call["error"]),
    }
    return Paid(call["id"], outcomes[call["status"]])


def read_record(nodes: Nodes, member: str, payment_id: str, height: int, deadline: float) -> Record | None:
    """Gives the record that the deciding nodes share, at `height` or later."""
    if not 1 <= len(payment_id.encode()) <= MAX_PAYMENT_ID_BYTES or payment_id in (".", ".."):
        raise ValueError(f"a payment id has 1 to {MAX_PAYMENT_ID_BYTES} bytes, and is not one or two dots")

    def parse(body: Json) -> tuple[Record | None]:
        if body["member"] != member or body["height"] < height:
            raise ValueError("it shows another member, or an earlier block")
        return (Record.parse(body),)

    request = Request(
        f"/v1/payment-ids/{quote(payment_id, safe='')}", {"member": member, "min_height": height}
    )
    # A failure invites another payment.
    (record,) = nodes.concur(
        request, parse, deadline, may_stand_alone=lambda it: not (it[0] and it[0].has_failure)
    )
    ran = (call.outcome for call in (record.calls if record else []) if call)
    nodes.saw(max((it.height for it in ran if not isinstance(it, Unknown)), default=0))
    return record


def read_paid(nodes: Nodes, member: str, payment_id: str, timeout: float) -> list[Paid | None] | None:
    """Gives the calls of a list's envelopes. A later one of which nothing has run stands as one None."""
    nodes.forget_lost_heights(deadline := time.monotonic() + timeout)
    height = max(nodes.height, nodes.tip(deadline)[0])
    if not (first := read_record(nodes, member, payment_id, height, deadline)):
        return None
    calls, envelopes = list(first.calls), int(first.nonce[:4], 16)
    if first.nonce.startswith(_counted(envelopes, bytes.fromhex(first.digest)).hex()):
        for number in range(1, envelopes):
            record = read_record(nodes, member, f"{payment_id}#{number}", height, time.monotonic() + timeout)
            calls += record.calls if record else [None]
    return calls


def _counted(envelopes: int, first_digest: bytes) -> bytes:
    """Starts a mark: the number of envelopes, and three bytes that tell this from another client's nonce."""
    count = envelopes.to_bytes(2, "big")
    return count + hashlib.sha256(count + first_digest).digest()[:3]


@dataclass
class _Part:
    payment_id: str
    start: int
    calls: Sequence[str]
    digest: bytes
    outcomes: list[Paid | None]
    # The body that was sent last, what it was signed with, and the height at which it was sent.
    body: str = ""
    expires: int = 0
    tag: bytes = b""
    sent_at: int = 0

    @property
    def open(self) -> int:
        return sum(outcome is None for outcome in self.outcomes)


def _cut(calls: Sequence[str]) -> Iterator[slice]:
    start = used = 0
    for index, call in enumerate(calls):
        if (size := len(call.encode())) > MAX_CALL_BYTES:
            raise ValueError(f"call {index} is over {MAX_CALL_BYTES} bytes")
        if index - start == ENVELOPE_CALLS or used + 4 + size > ENVELOPE_BYTES:
            yield slice(start, index)
            start, used = index, 0
        used += 4 + size
    yield slice(start, len(calls))


class PayRun:
    """A list of calls, and what is known of each."""

    def __init__(self, nodes: Nodes, chain_id: str, key: Key, payment_id: str, calls: Sequence[str]) -> None:
        if isinstance(calls, str) or not calls:
            raise ValueError("give a list of one call or more")
        self._nodes, self._chain_id, self._key = nodes, chain_id, key
        self._parts: list[_Part] = []
        for number, rows in enumerate(_cut(calls)):
            name, own = f"{payment_id}#{number}" if number else payment_id, calls[rows]
            if len(name.encode()) > MAX_PAYMENT_ID_BYTES:
                raise ValueError(f"the payment id {name!r} is over {MAX_PAYMENT_ID_BYTES} bytes")
            self._parts.append(
                _Part(name, rows.start, own, hashlib.sha256(framed(own)).digest(), [None] * len(own))
            )
        whole = hashlib.sha256(b"".join(part.digest for part in self._parts)).digest()
        self._mark = _counted(len(self._parts), self._parts[0].digest) + whole[:3]
        self._patience = self._deadline = 0.0
        self._refusal = ""

    def finish(self, patience: float, progress: Callable[[int], object]) -> list[Paid]:
        """Sends what has not run, until each call has an outcome, or none has got one for `patience` seconds."""
        self._patience, reason = patience, ""
        try:
            self._run(progress)
        except Unavailable as error:
            reason = f"it has not been seen to run ({error}){self._refusal}"
        return [outcome or Paid(None, Unknown(reason)) for part in self._parts for outcome in part.outcomes]

    def _run(self, progress: Callable[[int], object]) -> None:
        nodes, total = self._nodes, sum(len(part.calls) for part in self._parts)
        self._renew()
        nodes.forget_lost_heights(self._deadline)
        height, block_seconds, tag = nodes.tip(self._deadline)
        self._learn(self._parts[0], height)
        for part in self._parts:
            if not self._is_bound():
                self._vet(part, height)
            elif part.start:
                self._learn(part, height)
            self._renew()
        capacity = nodes.ask(STATUS, lambda body: int(body.get("capacity") or 0), self._deadline)
        window = max(ENVELOPE_CALLS, min(int(capacity * block_seconds) * WINDOW_BLOCKS, MAX_WINDOW))
        done, moved_at = -1, height
        while True:
            if done < (done := total - sum(part.open for part in self._parts)):
                moved_at = height
                self._renew()
                progress(done)
            if done == total:
                return
            self._send_due(height, tag, window, moved_at)
            while (tip := nodes.tip(self._deadline))[0] <= height:
                time.sleep(max(PAUSE_SECONDS, block_seconds / 20))
            height, block_seconds, tag = tip
            for part in self._parts:
                if part.body:
                    self._learn(part, height)

    def _renew(self) -> None:
        self._deadline = time.monotonic() + self._patience

    def _is_bound(self) -> bool:
        """Whether the ledger has the record of the first envelope, which ties the id to this list."""
        return any(self._parts[0].outcomes)

    def _vet(self, part: _Part, height: int) -> None:
        """Has the nodes check the calls before any is signed, since an id cannot be tied to a mended list."""
        unsigned = {"signer": self._key.member, "key": self._key.public, "expires": height + LIFETIME_BLOCKS}
        body = json.dumps(unsigned | {"payment_id": part.payment_id, "calls": list(part.calls)})
        try:
            self._nodes.ask(Request("/v1/check", {"min_height": height}, body), bool, self._deadline)
        except Refused as refusal:
            if refusal.call is None:
                raise
            raise Refused(refusal.type, f"call {part.start + refusal.call}: {refusal.detail}") from None

    def _learn(self, part: _Part, height: int) -> None:
        if not (
            record := read_record(self._nodes, self._key.member, part.payment_id, height, self._deadline)
        ):
            return
        is_same_list = len(self._parts) == 1 or record.nonce.startswith(self._mark.hex())
        if (record.digest, len(record.calls)) != (part.digest.hex(), len(part.calls)) or not is_same_list:
            raise Refused(PROBLEM + "payment-id-reused", f"{part.payment_id!r} has been used for other calls")
        part.outcomes = record.calls
        part.body = part.body if part.open else ""

    def _send_due(self, height: int, tag: bytes, window: int, moved_at: int) -> None:
        """Sends the envelopes that are overdue, and new ones while the window has room."""
        flying = sum(part.open for part in self._parts if part.body)
        for part in self._parts if self._is_bound() else self._parts[:1]:
            if not part.body:
                if flying >= window or not part.open:
                    continue
                flying += part.open
            elif height < min(max(part.sent_at, moved_at) + IDLE_BLOCKS, part.sent_at + LONGEST_BLOCKS):
                continue
            if part.expires <= height + LONGEST_BLOCKS or part.tag != tag:
                part.expires, part.tag, nonce = (
                    height + LIFETIME_BLOCKS,
                    tag,
                    self._mark + os.urandom(8 - len(tag)) + tag,
                )
                part.body = self._key.sign_envelope(
                    part.calls, self._chain_id, part.expires, nonce, part.payment_id
                )
            part.sent_at = height
            self._post(part.body)

    def _post(self, body: str) -> None:
        """A refusal ends nothing, since an earlier copy may still run."""
        try:
            self._nodes.ask(Request("/v1/transactions", body=body), bool, self._deadline, queued=True)
        except Refused as refusal:
            self._refusal = f"; a copy was refused with {refusal}"
        self._nodes.move_on()
