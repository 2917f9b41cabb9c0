"""What nodes answer. Fields that a later node adds are ignored."""

import json
from dataclasses import dataclass
from typing import Any, Generic, Self, TypeVar

Json = Any
T = TypeVar("T")

ORIGINAL_CURRENCY = "MRW"


# What `/v1/status` says of the chain at its height, to any reader. The rest is the answering node's own view.
STATUS_FACTS = {
    "": "chain_id time_ms state_root ledger_root code_hash layout block_time_ms budget_ms protocol void held_calls overdue",
    "migration": "phase total swept on_access deleted parked remaining is_return enactment_height finish_height",
    "upgrade": "sequence stage lock_height",
    "upgrade.terms": "code_hash height layout ceiling skip_trial mode replaces",
    "provisional": "enactment_height old_code_hash old_layout closes_at_height",
    "protocol_change": "to height lock_height ending",
    "block_time_change": "to height lock_height ending",
    "capacity_change": "to height lock_height ending",
    "roster_change": "height lock_height ending",
}


@dataclass(frozen=True)
class Read(Generic[T]):
    """The state at `height`. A `value` of None means that the item was absent there."""

    height: int
    value: T | None


@dataclass(frozen=True)
class Status:
    """The chain's state. `body` is one node's whole answer, of which others have confirmed the `facts`."""

    height: int
    block_time_ms: int
    layout: int
    migration_phase: str
    body: Json

    @classmethod
    def parse(cls, body: Json) -> Self:
        """Reads `/v1/status`."""
        return cls(body["height"], body["block_time_ms"], body["layout"], body["migration"]["phase"], body)

    @staticmethod
    def facts(body: Json) -> dict[str, Json]:
        """Gives the fields that honest nodes of any release show alike at one height."""
        facts: dict[str, Json] = {}
        for path, names in STATUS_FACTS.items():
            part = body
            for step in filter(None, path.split(".")):
                part = part.get(step) or {}
            facts |= {f"{path}.{name}".lstrip("."): part.get(name) for name in names.split()}
        return facts


@dataclass(frozen=True)
class Funds:
    """An account's money in an added currency."""

    available: int
    held: int


@dataclass(frozen=True)
class Account:
    """`balance` is the cents of the original currency that the owner can spend."""

    account: str
    owner: str
    balance: int
    currencies: dict[str, Funds]

    @classmethod
    def parse(cls, row: Json) -> Self:
        """Reads an account's row."""
        currencies = {
            funds["currency"]: Funds(int(funds["available"]), int(funds["held"]))
            for funds in row.get("currencies", [])
        }
        return cls(row["account"], row["owner"], int(row["balance"]), currencies)


@dataclass(frozen=True)
class Hold:
    """`amount` counts the smallest unit of `currency`."""

    account: str
    hold: int
    amount: int
    currency: str
    memo: str

    @classmethod
    def parse(cls, row: Json) -> Self:
        """Reads a hold's row."""
        amount = int(row.get("units", row["amount"]))
        currency = row.get("currency", ORIGINAL_CURRENCY)
        return cls(row["account"], int(row["hold"]), amount, currency, row["memo"])


@dataclass(frozen=True)
class Posting:
    """One change of the money in an account's header, or in its `entry` with this sub-key in hex."""

    account: str
    asset: str
    bucket: str
    before: int
    after: int
    entry: str | None

    @classmethod
    def parse(cls, body: Json) -> Self:
        """Reads an element of a call's `postings`."""
        amounts = int(body["before"]), int(body["after"])
        return cls(body["account"], body["asset"], body["bucket"], *amounts, body.get("entry"))


@dataclass(frozen=True)
class FeedCall:
    """A call that a finalized block ran. `signer` is None unless a member sent it.

    `call` is `text` as JSON, or None if it does not parse: a call that failed may be any text.
    `origin` and `postings` are None before protocol 4. An `excerpt` is the part of another's call that a member may see.
    It lacks the id of the call's `envelope`, the call's place in that, and its `payment_id`.
    """

    height: int
    index: int
    time_ms: int
    id: str
    signer: str | None
    call: Json
    succeeded: bool
    error: str | None
    text: str
    origin: str | None = None
    postings: list[Posting] | None = None
    references: tuple[str, ...] = ()
    excerpt: bool = False
    envelope: str | None = None
    envelope_index: int | None = None
    payment_id: str | None = None

    @classmethod
    def parse(cls, body: Json) -> Self:
        """Reads an element of the feed."""
        place = body["height"], body["index"], body["time_ms"]
        succeeded = {"succeeded": True, "failed": False}[body["status"]]
        try:
            call = json.loads(body["call"])
        except (ValueError, RecursionError):
            call = None
        postings = [Posting.parse(it) for it in body["postings"]] if "postings" in body else None
        return cls(
            *place,
            body["id"],
            body["signer"],
            call,
            succeeded,
            body["error"],
            body["call"],
            body.get("origin"),
            postings,
            tuple(body.get("references", ())),
            body.get("excerpt", False),
            *(body.get("envelope", {}).get(name) for name in ("id", "index", "payment_id")),
        )


@dataclass(frozen=True)
class FeedPage:
    """Store `next` together with the effects of `calls`.

    `caught_up` says that the feed has now given every block that this client has heard of.
    `owner` is the member to whose accounts a filter or a certificate has narrowed the page.
    """

    calls: list[FeedCall]
    next: str
    complete_height: int
    caught_up: bool
    owner: str | None = None
