"""The ways in which a node says no, and which of them another node may mend."""

import json
import re

from .exchange import Reply

PROBLEM = "urn:stepwise:"
# These concern one item, height or signer. They must not hold up other requests to the node.
ABOUT_THE_REQUEST = {
    PROBLEM + name
    for name in ("parked", "converting", "building", "held", "not-yet", "not-found", "pool-full")
}
ABOUT_THE_NODE = {PROBLEM + name for name in ("wrong-host", "unauthorized", "other-history")}
REST_SECONDS = 1.0


class Unavailable(Exception):
    """No node answered in time. Try again: this says nothing about the item."""


class OtherHistory(Unavailable):
    """The deciding nodes lack the block that the cursor or the checkpoint names."""


class Pruned(Exception):
    """No node has the block any more."""


class Refused(Exception):
    """A node refused the request for good."""

    def __init__(self, type: str, detail: str, call: int | None = None) -> None:
        super().__init__(type, detail)
        self.type, self.detail, self.call = type, detail, call

    def __str__(self) -> str:
        return f"{self.type}: {self.detail}"

    @property
    def kept_height(self) -> int | None:
        """The last block that a recovery kept, if the feed has refused a cursor that read further."""
        loss = re.search(r"a recovery gave up the blocks after (\d{1,19})", self.detail)
        return int(loss[1]) if loss else None


class Setback(Exception):
    """This node cannot answer now, but another may."""

    def __init__(self, reason: str, type: str = "", rest: float = REST_SECONDS) -> None:
        super().__init__(reason)
        self.type, self.rest = type, rest


class Behind(Setback):
    """Raised by a parser, for an answer that is older than one seen before."""

    def __init__(self, reason: str) -> None:
        super().__init__(reason, PROBLEM + "not-yet", rest=0.1)


def problem_of(answer: Reply) -> Refused | Setback:
    try:
        body = json.loads(answer.data)
        type, detail = str(body["type"]), str(body["detail"])
    except (ValueError, LookupError, TypeError):
        type, detail = "", "not a node's answer"
    # A 404 can mean that the node is far behind, and a 408 that the way to it is slow.
    is_about_node = answer.status >= 500 or answer.status in (404, 408, 410, 429) or type in ABOUT_THE_NODE
    if type.startswith(PROBLEM) and not is_about_node:
        return Refused(type, detail, body["call"] if isinstance(body.get("call"), int) else None)
    retry_after = answer.headers.get("Retry-After", "")
    rest = int(retry_after) if retry_after.isdecimal() else 0
    return Setback(f"{answer.status} {type}: {detail}", type, max(rest, REST_SECONDS))
