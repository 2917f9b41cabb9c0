# Memory grows by about 1 KiB a block

**Found** by an outside test, in a run of 29,900 blocks with no clients. **It is no leak, and nothing was changed.**

**The live heap is level.** heaptrack watched a validator on the system's allocator for 2,000 blocks. It held 58 to 60 MB, and only one call site grew with every block:
the log of each block's work, by 240 bytes, which stops at 10,000 blocks. The page cache, which was the first suspect, grew by 20 KB in all.

**The cause** is the allocator's high-water mark. Such a node has about 290 MiB resident, of which 98% are huge pages, and mimalloc is told never to give any back.
So memory rises in steps of 2 MiB at each new peak. Both times that a long-running node needed one more thread for blocking work, it rose by 4 to 6 MiB within a minute.
Spread over thousands of blocks, a few such steps look like a slope. These are validators of 0.6.0 with 50 ms blocks, on a busy machine:

| Node | Anonymous memory, in MiB |
|---|---|
| First run | 293.7 at block 3,505, and 293.8 at 23,941. Then 295.8 until block 32,308, and 302.0 once a 31st thread had come |
| Second run, two nodes | 287.8 and 291.9 at block 12,258; 296.0 and 294.0 at 24,939; the same at 35,249 |
| Beside those, two that gave free memory back every minute | Between 270 and 286, and between 291 and 311, with no rise |

Giving memory back therefore saves nothing on such a node. It also split up to a fifth of the huge pages, and makes some block pay for page faults inside its budget. So it stays off.
A limit on the threads would bound the steps more tightly than tokio's 512 do, but blocking tasks wait for each other, so a low one could deadlock.

No run had clients, and none was longer than 35,249 blocks.
