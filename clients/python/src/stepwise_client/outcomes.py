"""What can become of a transaction."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Succeeded:
    """It ran at `height`, and took effect."""

    height: int


@dataclass(frozen=True)
class Failed:
    """It ran at `height`, and changed nothing. The payment may be signed afresh."""

    height: int
    error: str


@dataclass(frozen=True)
class Expired:
    """It has not run and never will. The payment may be signed afresh."""


@dataclass(frozen=True)
class Rejected:
    """It has the problem `type`, and was never sent. The payment may be signed afresh."""

    type: str
    detail: str


@dataclass(frozen=True)
class Unknown:
    """It may have run, or may yet. Settle the same transaction again, and do not sign another."""

    reason: str


Outcome = Succeeded | Failed | Expired | Rejected | Unknown


@dataclass(frozen=True)
class Paid:
    """One call under a payment id. `id` is the one under which it ran, by which the feed and statements know it."""

    id: str | None
    outcome: Succeeded | Failed | Unknown
