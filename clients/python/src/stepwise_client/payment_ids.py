"""What became of a payment id. Only the record on which the deciding nodes agree says that.

A long list has several envelopes. The first has the id itself, envelope n has `ID#n`, and each nonce begins with the list's
mark: the number of envelopes in two bytes, three that tell it from another client's nonce, and three of the list's hash.
"""

import hashlib
import time
from collections.abc import Sequence
from dataclasses import dataclass
from urllib.parse import quote

from .answers import Json
from .nodes import STATUS, Nodes, Request
from .outcomes import Failed, Paid, Succeeded, Unknown
from .problems import Pruned, Refused
from .signing import MAX_PAYMENT_ID_BYTES

MARK_BYTES = 8
# A record stays until so many blocks and milliseconds have both passed.
KEPT_BLOCKS, KEPT_MS = 43_200, 3 * 24 * 3_600_000


@dataclass(frozen=True)
class Record:
    """What has run under a payment id. A call that has not run is None."""

    digest: bytes
    nonce: bytes
    calls: list[Paid | None]

    @classmethod
    def parse(cls, body: Json) -> "Record | None":
        if (record := body["record"]) is None:
            return None
        calls = [call and _paid(call) for call in record["calls"]]
        return cls(bytes.fromhex(record["digest"]), bytes.fromhex(record["nonce"]), calls)

    @property
    def has_failure(self) -> bool:
        return any(call and isinstance(call.outcome, Failed) for call in self.calls)

    @property
    def envelopes(self) -> int:
        """How many the list has that it begins."""
        count = int.from_bytes(self.nonce[:2], "big")
        return max(count, 1) if self.nonce.startswith(_counted(count, self.digest)) else 1

    @property
    def heights(self) -> list[int]:
        """The block of each call that has run."""
        return [it.outcome.height for it in self.calls if it and not isinstance(it.outcome, Unknown)]


def _paid(call: Json) -> Paid:
    height = int(call["height"])
    outcomes: dict[str, Succeeded | Failed] = {
        "succeeded": Succeeded(height),
        "failed": Failed(height, call["error"]),
    }
    return Paid(call["id"], outcomes[call["status"]])


def mark_of(digests: Sequence[bytes]) -> bytes:
    """Gives the mark of a list whose envelopes have these digests."""
    return _counted(len(digests), digests[0]) + hashlib.sha256(b"".join(digests)).digest()[:3]


def _counted(envelopes: int, first_digest: bytes) -> bytes:
    count = envelopes.to_bytes(2, "big")
    return count + hashlib.sha256(count + first_digest).digest()[:3]


def id_at(list_id: str, place: int) -> str:
    """Gives the payment id of the envelope at this place in a list."""
    return f"{list_id}#{place}" if place else list_id


def is_payment_id(text: str) -> bool:
    """Whether the ledger takes it, and a URL can name it."""
    return 1 <= len(text.encode()) <= MAX_PAYMENT_ID_BYTES and text not in (".", "..")


def check_payment_id(text: str) -> None:
    """Raises ValueError for any other text."""
    if not is_payment_id(text):
        raise ValueError(
            f"a payment id has 1 to {MAX_PAYMENT_ID_BYTES} bytes, and is not one or two dots, unlike {text!r}"
        )


def read_record(nodes: Nodes, member: str, payment_id: str, height: int, deadline: float) -> Record | None:
    """Gives the record that the deciding nodes share, at `height` or later."""
    check_payment_id(payment_id)
    key = hashlib.sha256(b"stepwise-payment-id-v1" + bytes.fromhex(member) + payment_id.encode()).hexdigest()

    def parse(body: Json) -> tuple[Record | None]:
        if body["member"] != member or body.get("key", key) != key or body["height"] < height:
            raise ValueError("it shows another member or id, or an earlier block")
        return (Record.parse(body),)

    request = Request(
        f"/v1/payment-ids/{quote(payment_id, safe='')}", {"member": member, "min_height": height}
    )
    # A failure invites another payment.
    (record,) = nodes.concur(
        request, parse, deadline, may_stand_alone=lambda it: not (it[0] and it[0].has_failure)
    )
    nodes.saw(max(record.heights if record else [], default=0))
    return record


def read_paid(nodes: Nodes, member: str, payment_id: str, timeout: float) -> list[Paid | None] | None:
    """Gives the calls of a list's envelopes. A later one of which nothing has run stands as one None."""
    nodes.forget_lost_heights(deadline := time.monotonic() + timeout)
    height = max(nodes.height, nodes.agreed_tip(deadline)[0])
    if not (first := read_record(nodes, member, payment_id, height, deadline)):
        return None
    calls = list(first.calls)
    for place in range(1, first.envelopes):
        record = read_record(nodes, member, id_at(payment_id, place), height, time.monotonic() + timeout)
        calls += record.calls if record and record.nonce.startswith(first.nonce[:MARK_BYTES]) else [None]
    return calls


def keeps_records_from(nodes: Nodes, height: int, deadline: float) -> bool:
    """Whether every record of a call that ran at `height` or later is still there. If that block is gone, nobody can tell."""
    if nodes.concur(STATUS, lambda now: now["height"] < height + KEPT_BLOCKS, deadline):
        return True
    try:
        stamp = nodes.concur(Request(f"/v1/blocks/{height}"), lambda it: int(it["time_ms"]), deadline)
    except (Pruned, Refused):
        return False
    return bool(nodes.concur(STATUS, lambda now: now["time_ms"] < stamp + KEPT_MS, deadline))
