"""How far a client has seen the chain."""

import mmap
import os
import tempfile
import threading
from contextlib import suppress

SLOTS = 2048


class _Slots:
    """Gives each process of a family of forks a number that no other living one has: a byte that it locks in a file."""

    def __init__(self) -> None:
        self._file: int | None = None
        self._own: int | None = 0
        self._lock = threading.Lock()
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(before=self._open, after_in_child=self._leave_parent)

    def _open(self) -> None:
        with self._lock:
            if self._file is None and hasattr(os, "memfd_create"):
                self._file = os.memfd_create("stepwise-slots")
            elif self._file is None:
                self._file, path = tempfile.mkstemp()
                os.unlink(path)

    def _leave_parent(self) -> None:
        self._own, self._lock = None, threading.Lock()

    def own(self) -> int:
        with self._lock:
            if self._own is None:
                self._own = self._claim()
            return self._own

    def _claim(self) -> int:
        import fcntl  # A system with no forks lacks it.

        assert self._file is not None
        for slot in range(1, SLOTS):
            with suppress(BlockingIOError, PermissionError):
                fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, slot)
                return slot
        raise OSError(f"at most {SLOTS} forked processes can use clients at once")


_slots = _Slots()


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
        slot = _slots.own()
        self._slots[slot] = max(self._slots[slot], height)

    def lower_to(self, height: int) -> None:
        """Lowers it for every process."""
        for slot, seen in enumerate(self._slots):
            if seen > height:
                self._slots[slot] = height
