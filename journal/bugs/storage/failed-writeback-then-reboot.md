# A failed write, already mended, stops the chain at the next reboot

**Open.** A model found it while testing the work on speed for 0.10.0. 0.9.0 does the same. No answer was wrong.

**How it shows.** Writeback fails for two seconds on the validators' disks, as when a shared thin volume runs out. Room returns, the nodes restart, and the chain goes on. If the machines reboot within about four blocks, each validator halts with `PartitionCorrupt` and waits for a recovery.
It broke 4 of 8 such runs, once with only two of four validators hit. It held in 5 of 5 with eight or more blocks before the reboot, and in 4 controls.

**Likely cause,** from the logs and from reading. After a failed sync, Linux keeps the pages readable and calls them clean. The state's store writes its last runs over themselves for that reason. For the files of consensus, `daemon/src/flush.rs` only syncs, which then succeeds without writing. The node appends after bytes that are not on the disk.

**A fix to try.** At a start, write the last files of consensus over themselves before the sync. No attempt has been made, and it has no test.

A start whose flush fails for lack of room also reports "File exists", since the program's `syncfs` sets no error number.
