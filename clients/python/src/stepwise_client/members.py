"""The keys that sign for a member."""

import time
from collections.abc import Callable

from .answers import Json
from .nodes import PAUSE_SECONDS, Nodes, Request
from .problems import PROBLEM, Refused
from .signing import Key, public_key

RESEND_SECONDS = 2.0


class Members:
    """Lists, adds and revokes keys. After Unavailable a change may still come, and is safe to repeat.

    A change that later ones may have undone raises Refused, and is not signed again.
    """

    def __init__(self, nodes: Nodes, chain_id: str, timeout: float) -> None:
        self._nodes, self._chain_id, self._timeout = nodes, chain_id, timeout

    def keys(self, member: str) -> set[str]:
        """Gives the keys that sign for a member."""
        return self._read(public_key(member), time.monotonic() + self._timeout)[0]

    def add_key(self, signer: Key, public: str) -> set[str]:
        """Lets another key sign for the signer's member, and gives its keys once that is final."""
        return self._change(signer, lambda keys: keys | {public_key(public)})

    def revoke_key(self, signer: Key, public: str) -> set[str]:
        """Stops another key from signing. Raises KeyError if it does not sign, so a mistyped one never passes for revoked."""
        if public_key(public) not in self.keys(signer.member):
            raise KeyError(public)
        return self._change(signer, lambda keys: keys - {public_key(public)})

    def _change(self, signer: Key, edit: Callable[[set[str]], set[str]]) -> set[str]:
        deadline, due = time.monotonic() + self._timeout, 0.0
        signed: int | None = None
        while True:
            keys, sequence, branch = self._read(signer.member, deadline)
            if edit(keys) == keys:
                return keys
            if signed is not None and sequence > signed + 1:
                raise Refused(
                    PROBLEM + "superseded",
                    f"the keys have changed {sequence - signed} times since this change was signed, "
                    "so it may have run and been undone. It was not signed again",
                )
            if time.monotonic() >= due:
                signed = sequence
                change = signer.sign_keys(edit(keys), self._chain_id, sequence, branch)
                try:
                    self._nodes.ask(Request("/v1/keys", body=change), lambda body: body["id"], deadline)
                except Refused as refusal:
                    if refusal.type != PROBLEM + "superseded":
                        raise
                due = time.monotonic() + RESEND_SECONDS
            time.sleep(PAUSE_SECONDS)

    def _read(self, member: str, deadline: float) -> tuple[set[str], int, str | None]:
        heights: dict[int, list[int]] = {}

        def parse(body: Json) -> tuple[set[str], int, str | None]:
            heights.setdefault(int(body["sequence"]), []).append(int(body["height"]))
            return set(body["keys"]), int(body["sequence"]), body["branch"]

        least = max(self._nodes.height, self._nodes.tip(deadline)[0])
        shown = self._nodes.concur(Request(f"/v1/members/{member}", {"min_height": least}), parse, deadline)
        self._nodes.saw(min(heights[shown[1]]))
        return shown
