"""How far a client has seen the chain."""

import mmap
import os
import re

SLOTS = 512
SEEN_HEADER = "Stepwise-Seen"
NOTHING_SEEN = "0"
_CHECKPOINT = re.compile(r"([0-9]{1,19})(-[0-9a-fA-F]{64}(-([0-9a-fA-F]{2}){1,3000})?)?")


def checkpoint_height(checkpoint: str) -> int:
    """Raises ValueError unless the text is a checkpoint."""
    if not (parts := _CHECKPOINT.fullmatch(checkpoint)):
        raise ValueError("a checkpoint is a client's `seen`, or HEIGHT-HASH")
    return int(parts[1])


class SeenHeight:
    """Each process writes to a slot of its own, so none takes a lock that a killed one could leave held."""

    def __init__(self, height: int) -> None:
        self._slots = memoryview(mmap.mmap(-1, 8 * SLOTS)).cast("Q")
        self.raise_to(height)

    def get(self) -> int:
        """Gives the height."""
        return max(self._slots)

    def raise_to(self, height: int) -> None:
        """The threads of one process must take turns."""
        slot = os.getpid() % SLOTS
        self._slots[slot] = max(self._slots[slot], height)

    def lower_to(self, height: int) -> None:
        """Lowers it for every process."""
        for slot, seen in enumerate(self._slots):
            if seen > height:
                self._slots[slot] = height
