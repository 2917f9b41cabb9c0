"""Statements, past balances and the search for a payment, from nodes that keep an index of postings."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date

from .answers import FeedCall, Json, T
from .nodes import Nodes, Reading, Request
from .problems import PROBLEM, Behind, Refused
from .signing import public_key

PAGE_CALLS = 1000

# A height, a day in UTC, or a time with its zone. A string may hold any of them.
Moment = int | date | str
# Amounts by asset and bucket. One that is absent is zero.
Amounts = dict[tuple[str, str], int]


@dataclass(frozen=True)
class Balances:
    """What an account held after the block at `height`."""

    account: str
    height: int
    block_hash: str
    amounts: Amounts
    owner: str | None = None

    @classmethod
    def parse(cls, body: Json) -> "Balances":
        """Reads `/v1/balance`, or a line of `stepwise snapshot balances`."""
        amounts = _amounts(body["balances"])
        return cls(body["account"], int(body["height"]), body["block_hash"], amounts, body.get("owner"))


@dataclass(frozen=True)
class Statement:
    """An account's blocks from `first` to `last`. Each of the `calls` has only this account's postings."""

    account: str
    first: int
    last: int
    opening: Amounts
    closing: Amounts
    calls: list[FeedCall]


class Statements:
    """Each method raises Pruned sooner than leave out any part of its period. Each answer needs the deciding nodes."""

    def __init__(self, nodes: Nodes, timeout: float) -> None:
        self._nodes, self._timeout = nodes, timeout

    def statement(self, account: str, start: Moment, end: Moment | None = None) -> Statement:
        """Gives a whole statement. `end` is its last height or day, or the time before which it ends."""
        pages = self._pages("/v1/statement", {"account": account, "from": start, "to": end})
        body, _ = pages[0]
        calls = [call for _, calls in pages for call in calls]
        return Statement(
            account, body["from"], body["to"], _amounts(body["opening"]), _amounts(body["closing"]), calls
        )

    def balance(self, account: str, at: Moment | None = None) -> Balances:
        """Gives the closing balances of a statement that ends `at`."""

        def parse(body: Json, least: int) -> Reading[Balances]:
            balances = Balances.parse(body)
            return Reading(_reached(balances.height, least), balances, balances)

        return self._ask("/v1/balance", {"account": account, "at": at}, parse, at is None)

    def payment(self, id: str, start: Moment | None = None, *, signer: str | None = None) -> FeedCall | None:
        """Finds a final call. None means that it has not run since `start`, which by default is block 1.

        A member's certificate hides others' calls. So it then raises Refused sooner than give None, unless that member is
        the call's `signer`.
        """
        pages = self._pages("/v1/payments", {"id": id, "from": start})
        found = next((call for _, calls in pages for call in calls), None)
        for body, _ in pages:
            if not found and (member := body.get("member")) and member != (signer and public_key(signer)):
                detail = f"the certificate of {member} shows no such call; if that member signed it, give it as `signer`"
                raise Refused(PROBLEM + "forbidden", detail)
        return found

    def payments(
        self, reference: str, start: Moment | None = None, end: Moment | None = None
    ) -> list[FeedCall]:
        """Finds every final call that carries a reference, failed ones too. A member's certificate finds only its own."""
        pages = self._pages("/v1/payments", {"reference": reference, "from": start, "to": end})
        return [call for _, calls in pages for call in calls]

    def _pages(self, path: str, parameters: dict[str, Moment | None]) -> list[tuple[Json, list[FeedCall]]]:
        def parse(body: Json, least: int) -> Reading[tuple[Json, list[FeedCall]]]:
            calls = [FeedCall.parse(call) for call in body["calls"]]
            if calls and "id" in parameters:  # Each node names the period in which it happened to look.
                return Reading(calls[0].height, calls, (body | {"next": None}, calls))
            ends = [_amounts(body[end]) for end in ("opening", "closing") if "account" in parameters]
            facts = int(body["from"]), ends, calls, body["next"], body.get("member")
            return Reading(_reached(int(body["to"]), least), facts, (body, calls))

        pages, after = [], None
        while True:
            asked = parameters | {"after": after, "limit": PAGE_CALLS}
            pages.append(self._ask(path, asked, parse, parameters.get("to") is None and after is None))
            if (after := pages[-1][0]["next"]) is None:
                return pages

    def _ask(
        self,
        path: str,
        asked: dict[str, Moment | None],
        parse: Callable[[Json, int], Reading[T]],
        ends_now: bool,
    ) -> T:
        """What ends with the latest block must reach the highest one that this client has heard of."""
        deadline = time.monotonic() + self._timeout
        self._nodes.forget_lost_heights(deadline)
        least = self._nodes.height if ends_now else 0
        request = _request(path, asked | {"min_height": least or None})
        return self._nodes.read(request, lambda body: parse(body, least), deadline).value


def _reached(height: int, least: int) -> int:
    if height < least:
        raise Behind(f"it is at height {height}, short of {least}")
    return height


def _request(path: str, parameters: dict[str, Moment | None]) -> Request:
    given = {name: it for name, it in parameters.items() if it is not None}
    return Request(path, {name: it.isoformat() if isinstance(it, date) else it for name, it in given.items()})


def _amounts(balances: Json) -> Amounts:
    return {(it["asset"], it["bucket"]): int(it["amount"]) for it in balances}
