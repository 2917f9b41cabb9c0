"""Pays a list of calls under one payment id, as `stepwise tx send --file` does. Either can finish what the other began.

The list is cut into envelopes. The first has the id itself, and envelope n has `ID#n`. The ledger runs each call under such
an id once, so an envelope may be signed afresh at any time. In an edited list, rows may have moved to another envelope.
So each nonce begins with a mark of the whole list, and the record of the first envelope must show it before another is sent.
The rest of a nonce is random, or a payee could test guesses of the other rows against its call's id.
"""

import hashlib
import json
import os
import re
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from .files import Payments
from .nodes import PAUSE_SECONDS, STATUS, Nodes, Request
from .outcomes import Paid, Unknown
from .payment_ids import (
    Record,
    check_payment_id,
    id_at,
    is_payment_id,
    keeps_records_from,
    mark_of,
    read_record,
)
from .problems import PROBLEM, Pruned, Refused, Unavailable
from .signing import LIFETIME_BLOCKS, MAX_CALL_BYTES, ONLY_ENVELOPE, Key, framed

ENVELOPE_CALLS = 1024
# What an envelope's calls may take, each with its length. A repeat must cut its list alike, so this never changes.
ENVELOPE_BYTES = (256 << 10) - 256
# So many blocks' worth of calls are on their way, and at most so many.
WINDOW_BLOCKS, MAX_WINDOW = 2, 400_000
# An envelope goes to another node after so many blocks in which none of the list ran, or at the latest after so many.
IDLE_BLOCKS, LONGEST_BLOCKS = 3, 10
# A check names the longest life, so that no link is too slow for it. So many are made with one reading of the height.
CHECKED_LIFE_BLOCKS, CHECKED_AT_ONE_TIP = 14_400, 64
# How long a run that has ended waits to hear whether a recovery has taken its outcomes back.
LAST_LOOK_SECONDS = 5.0
REUSED, UNSAFE = PROBLEM + "payment-id-reused", PROBLEM + "payment-id-unsafe"
MALFORMED = (PROBLEM + "bad-call", PROBLEM + "too-large")
# What nobody sees. Another machine may read the same id without it, and would pay again.
UNSEEN = re.compile(r"^\s|\s$|[\x00-\x1f\x7f-\x9f\u200b\ufeff]")

# A height, the seconds between blocks, and the nonce tag.
Tip = tuple[int, float, bytes]


class _Final(Refused):
    """A refusal that holds whatever an earlier try has sent. Those of nodes do not."""


class _Stuck(Exception):
    """Some calls have no outcome, and no repeat would give them one."""


@dataclass
class _Part:
    payment_id: str
    start: int
    calls: Sequence[str]
    digest: bytes
    record: Record | None = None
    # Whether other calls have its id.
    is_taken: bool = False
    # The body that was sent last, what it was signed with, and the height at which it was sent.
    body: str = ""
    expires: int = 0
    tag: bytes = b""
    sent_at: int = 0

    @property
    def outcomes(self) -> Sequence[Paid | None]:
        return self.record.calls if self.record else [None] * len(self.calls)

    @property
    def open(self) -> int:
        return sum(outcome is None for outcome in self.outcomes)


def _reused(part: _Part) -> _Final:
    return _Final(REUSED, f"{part.payment_id!r} has been used for other calls")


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
        self._take(payment_id, calls)
        self._verbatim = calls.verbatim() if isinstance(calls, Payments) else None
        self._decimals = calls.decimals if isinstance(calls, Payments) else {}
        self._patience = self._deadline = 0.0
        self._refusal = ""
        # The tag of the history that the outcomes are of, and the latest block among them.
        self._tag, self._latest = b"", 0

    def _take(self, payment_id: str, calls: Sequence[str]) -> None:
        self._parts: list[_Part] = []
        for place, rows in enumerate(_cut(calls)):
            check_payment_id(name := id_at(payment_id, place))
            self._parts.append(
                _Part(name, rows.start, calls[rows], hashlib.sha256(framed(calls[rows])).digest())
            )
        self._mark = mark_of([it.digest for it in self._parts]) if len(self._parts) > 1 else ONLY_ENVELOPE

    def finish(self, patience: float, progress: Callable[[int], object]) -> list[Paid]:
        """Sends what has not run, until each call has an outcome, or none has got one for `patience` seconds."""
        self._patience = patience
        while True:
            reason, is_cut_off = "", False
            try:
                is_cut_off = not self._run(progress)
            except _Final as final:
                raise Refused(final.type, final.detail) from None
            except _Stuck as stuck:
                reason = str(stuck)
            except (Unavailable, Pruned, Refused) as error:
                reason = f"it has not been seen to run ({error}){self._refusal}"
            if not is_cut_off and not self._has_lost_outcomes():
                return [it or Paid(None, Unknown(reason)) for part in self._parts for it in part.outcomes]
            # Any block that showed an outcome may be among the lost.
            self._parts = [_Part(it.payment_id, it.start, it.calls, it.digest) for it in self._parts]
            self._latest = 0

    def _has_lost_outcomes(self) -> bool:
        try:
            deadline = time.monotonic() + LAST_LOOK_SECONDS
            return any(it.record for it in self._parts) and self._follows_loss(
                self._nodes.agreed_tip(deadline)
            )
        except Unavailable:
            return False

    def _follows_loss(self, tip: Tip) -> bool:
        return tip[2] not in (b"", self._tag)

    def _run(self, progress: Callable[[int], object]) -> bool:
        """Pays on one history. It stops early, and gives False, if a recovery has lost blocks of that."""
        nodes, total = self._nodes, sum(len(part.calls) for part in self._parts)
        nodes.forget_lost_heights(self._renew())
        height, _, self._tag = nodes.agreed_tip(self._deadline)
        self._open(height)
        tip = nodes.agreed_tip(self._renew())
        capacity = nodes.ask(STATUS, lambda body: int(body.get("capacity") or 0), self._deadline)
        window = max(ENVELOPE_CALLS, min(int(capacity * tip[1]) * WINDOW_BLOCKS, MAX_WINDOW))
        done, moved_at = -1, height
        while not self._follows_loss(tip):
            height, _, tag = tip
            for part in self._parts:
                if part.body:
                    self._learn(part, height)
            if done < (done := total - sum(part.open for part in self._parts)):
                moved_at = height
                self._renew()
                progress(done)
            if all(part.is_taken or not part.open for part in self._parts):
                self._check_none_is_taken()
                return True
            self._send_due(height, tag, window, moved_at)
            tip = self._tip_after(height)
        return False

    def _tip_after(self, height: int) -> Tip:
        """Waits until the deciding nodes are past `height`, or have begun again after a loss."""
        while (tip := self._nodes.agreed_tip(self._deadline))[0] <= height and not self._follows_loss(tip):
            time.sleep(max(PAUSE_SECONDS, tip[1] / 20))
        return tip

    def _renew(self) -> float:
        self._deadline = time.monotonic() + self._patience
        return self._deadline

    def _is_bound(self) -> bool:
        """Whether the ledger has the record of the first envelope, which ties the id to this list."""
        return self._parts[0].record is not None

    def _open(self, height: int) -> None:
        """Reads what has run. If nothing has, it has the nodes check every call, since an id cannot be tied to a mended list.

        An earlier try may have sent the list, and nodes that are behind may know neither that nor its key or its calls.
        So only a malformed call is refused for good, and only if it still is after the next block.
        """
        doubted = None
        while True:
            self._renew()
            self._learn_first(height)
            if (self._is_bound() or doubted is not None) and self._survey(height):
                if any(part.open for part in self._parts) and (doubt := self._doubt_of_decimals(height)):
                    raise _Stuck(
                        f"{doubt}. This list has begun with those amounts, so no more of it is sent. Correct what it"
                        " has paid. Once its last copies have expired, send what has not run under a new id"
                    )
                return
            self._check_new_id(height)
            if doubt := self._doubt_of_decimals(height):
                raise _Final(MALFORMED[0], doubt)
            if not (found := self._vet(height, doubted or 0)):
                return
            index, refusal = found
            if index == doubted and refusal.type in MALFORMED:
                place = "" if refusal.call is None else f"call {self._parts[index].start + refusal.call}: "
                raise _Final(refusal.type, place + refusal.detail)
            if index == doubted or refusal.type not in (*MALFORMED, REUSED):
                raise refusal
            doubted, self._refusal = index, f"; its check was refused with {refusal}"
            height = self._tip_after(self._nodes.agreed_tip(self._renew())[0])[0]

    def _learn_first(self, height: int) -> None:
        """Reads the first record. If it is of the file's cells as they stand, the run goes on with those."""
        first = self._parts[0]
        try:
            self._learn(first, height)
        except _Final:
            if not self._verbatim:
                raise
            self._take(first.payment_id, self._verbatim)
            self._verbatim = None
            self._learn(self._parts[0], height)
            if not self._is_bound():
                raise

    def _survey(self, height: int) -> bool:
        """Reads every record, and says whether the list has begun.

        An envelope without a record is sent, so it must be certain that none has had one and lost it.
        """
        # If the first has no record, another process may begin the list meanwhile.
        for part in self._parts[1:] + ([] if self._is_bound() else self._parts[:1]):
            self._renew()
            self._learn(part, height)
        heights = {height for part in self._parts if part.record for height in part.record.heights}
        if not heights:
            if taken := next((part for part in self._parts if part.is_taken), None):
                raise _reused(taken)
            return False
        # Records go in the order of their blocks.
        is_certain = len(heights) == 1 or all(part.record for part in self._parts)
        if not self._is_bound() or not (
            is_certain or keeps_records_from(self._nodes, min(heights), self._renew())
        ):
            raise _Final(
                UNSAFE,
                f"payments of {self._parts[0].payment_id!r} have run, too long ago for the ledger to tell which. Do not"
                " send the list again under any id; find its payments in your statements, and send only the rest",
            )
        return True

    def _check_new_id(self, height: int) -> None:
        """Refuses an id that could be mistaken for another, or that a list which has begun needs for an envelope."""
        name = self._parts[0].payment_id
        if UNSEEN.search(name):
            raise _Final(
                UNSAFE,
                f"the payment id {name!r} has a blank at one end or an invisible character; remove that",
            )
        if (later := re.fullmatch(r"(.+)#([1-9][0-9]*)", name)) and is_payment_id(later[1]):
            first = read_record(self._nodes, self._key.member, later[1], height, self._renew())
            if first and int(later[2]) < first.envelopes:
                raise _Final(
                    UNSAFE, f"the payment id {name!r} belongs to the file {later[1]!r}; choose another"
                )

    def _doubt_of_decimals(self, height: int) -> str | None:
        """Says so if a file's amounts were read with other decimals than the ledger's."""
        for currency, used in self._decimals.items():
            query = Request(
                "/v1/query", {"min_height": height}, json.dumps({"currency": {"currency": currency}})
            )
            try:
                (own,) = self._nodes.concur(
                    query, lambda it: ((it["result"] or {}).get("decimals"),), self._renew()
                )
            except Refused as refusal:
                if refusal.type in (PROBLEM + "bad-query", PROBLEM + "forbidden"):
                    continue
                raise
            if own not in (None, used):
                return (
                    f"amounts in {currency!r} were read with {used} decimals, and the ledger gives it {own}"
                )
        return None

    def _vet(self, height: int, start: int) -> tuple[int, Refused] | None:
        """Finds the first envelope from `start` on that the deciding nodes would refuse.

        A space changes a later envelope's digest, so its check also fails if its id has any record. That spares a new list
        a read of each.
        """
        for count, part in enumerate(self._parts[start:]):
            if count and count % CHECKED_AT_ONE_TIP == 0:
                height = self._nodes.agreed_tip(self._renew())[0]
            starts, calls = max(height, 1), list(part.calls)
            if part.start and len((shortest := min(calls, key=len)).encode()) < MAX_CALL_BYTES:
                calls[calls.index(shortest)] += " "
            unsigned = {"signer": self._key.member, "key": self._key.public, "payment_id": part.payment_id}
            body = unsigned | {
                "starts": starts,
                "expires": starts + CHECKED_LIFE_BLOCKS,
                "calls": calls,
            }
            try:
                check = Request("/v1/check", {"min_height": height}, json.dumps(body))
                self._nodes.concur(check, lambda _: True, self._renew())
            except Refused as refusal:
                return start + count, refusal
        return None

    def _learn(self, part: _Part, height: int) -> None:
        # Nodes that are behind those which showed an outcome would seem to have lost it.
        found = read_record(
            self._nodes, self._key.member, part.payment_id, max(height, self._latest), self._deadline
        )
        record = found if found and self._owns(part, found) else None
        if len(record.heights if record else []) < len(part.calls) - part.open:
            raise _Stuck(
                f"the record of {part.payment_id!r} has gone while this ran, so sending it again could pay twice;"
                " find its payments in your statements"
            )
        part.record, part.is_taken = record, found is not record
        if part.is_taken and part is self._parts[0]:
            raise _reused(part)
        self._latest = max([self._latest, *(record.heights if record else [])])
        part.body = part.body if part.open and not part.is_taken else ""

    def _owns(self, part: _Part, record: Record) -> bool:
        is_same_list = record.nonce.startswith(self._mark) if len(self._parts) > 1 else record.envelopes == 1
        return is_same_list and (record.digest, len(record.calls)) == (part.digest, len(part.calls))

    def _check_none_is_taken(self) -> None:
        if taken := [repr(part.payment_id) for part in self._parts if part.is_taken]:
            raise _Stuck(
                f"other calls have taken {' and '.join(taken)}. Send only the calls that have this reason under a new"
                " id, and this list no more"
            )

    def _send_due(self, height: int, tag: bytes, window: int, moved_at: int) -> None:
        """Sends the envelopes that are overdue, and new ones while the window has room."""
        flying = sum(part.open for part in self._parts if part.body)
        for part in self._parts if self._is_bound() else self._parts[:1]:
            if not part.body:
                if flying >= window or not part.open or part.is_taken:
                    continue
                flying += part.open
            elif height < min(max(part.sent_at, moved_at) + IDLE_BLOCKS, part.sent_at + LONGEST_BLOCKS):
                continue
            if part.expires <= height + LONGEST_BLOCKS or part.tag != tag:
                part.expires, part.tag = height + LIFETIME_BLOCKS, tag
                nonce = self._mark + os.urandom(16 - len(self._mark) - len(tag)) + tag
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
