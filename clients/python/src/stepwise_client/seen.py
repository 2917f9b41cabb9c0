"""The highest height that a client has seen, in any process that shares it."""

import mmap
import os

SLOTS = 512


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
