"""The latest block that enough nodes have shown a client. Every node is shown it in turn."""

import hashlib
import re
from collections.abc import Hashable

SEEN_HEADER = "Stepwise-Seen"
NOTHING_SEEN = "0"
# The answers that are kept for each node, for a slower one to match.
REMEMBERED = 8
_CHECKPOINT = re.compile(r"([0-9]{1,19})(-[0-9a-fA-F]{64}(-([0-9a-fA-F]{2}){1,3000})?)?")


def checkpoint_height(checkpoint: str) -> int:
    """Raises ValueError unless the text is a checkpoint."""
    if not (parts := _CHECKPOINT.fullmatch(checkpoint)):
        raise ValueError("a checkpoint is a client's `seen`, or HEIGHT-HASH")
    return int(parts[1])


class Checkpoints:
    """Takes a block only once `deciding` nodes have given it. Threads must take turns."""

    def __init__(self, agreed: str, deciding: int) -> None:
        self.agreed, self._deciding = agreed, deciding
        self._given: dict[Hashable, dict[tuple[str, ...], str]] = {}

    def note(self, node: Hashable, shown: str, given: str) -> None:
        """Notes what a node has `given` for the checkpoint that it was `shown`."""
        height, block = checkpoint_height(given), tuple(given.lower().split("-")[:2])
        # Another block that is no later says that a recovery gave up the one shown, and says nothing of any other.
        if height <= checkpoint_height(self.agreed) and shown != self.agreed:
            return
        if height <= checkpoint_height(shown):
            block += (shown,)
        own = self._given.setdefault(node, {})
        own.pop(block, None)
        own[block] = given
        if len(own) > REMEMBERED:
            del own[next(iter(own))]
        alike = [blocks[block] for blocks in self._given.values() if block in blocks]
        if len(alike) >= self._deciding:
            # Honest nodes have different seals, and none could read a checkpoint that a liar has garbled.
            self._take(given if len(set(alike)) == 1 else max(alike, key=_has_its_header))

    def trust(self, node: Hashable) -> None:
        """Takes the last block that one node has given."""
        if own := self._given.get(node):
            self._take(next(reversed(own.values())))

    def is_short_of(self, height: int) -> bool:
        """Whether it lacks a block of which some node has given a checkpoint."""
        given = (checkpoint_height(it) for blocks in self._given.values() for it in blocks.values())
        return checkpoint_height(self.agreed) < height <= max(given, default=0)

    def _take(self, checkpoint: str) -> None:
        height = checkpoint_height(checkpoint)
        is_later = height > checkpoint_height(self.agreed)
        self.agreed = checkpoint
        self._given = {
            node: {block: it for block, it in blocks.items() if is_later and checkpoint_height(it) > height}
            for node, blocks in self._given.items()
        }


def _has_its_header(checkpoint: str) -> bool:
    """Whether the last part is the block's header, followed by the length of a seal and as many bytes."""
    _, block_hash, sealed = [*checkpoint.lower().split("-"), "", ""][:3]
    data = bytes.fromhex(sealed)
    return any(
        int.from_bytes(data[end : end + 4], "little") == len(data) - end - 4
        and hashlib.sha256(b"stepwise-header-v1" + data[:end]).hexdigest() == block_hash
        for end in range(len(data) - 3)
    )
