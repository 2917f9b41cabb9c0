# Two forked Python processes could overwrite the height that one had seen

A model found it by reading.

**Cause.** A process's slot was its id modulo 512, and it wrote there with no lock.

**Fix.** Each forked process claims a slot by locking one byte of a shared file, which the system frees when it ends.

**Test.** `test_forked_processes_write_to_slots_of_their_own_whatever_their_ids`.

**Cost.** One open file, and a limit of 2,048 processes at once.
