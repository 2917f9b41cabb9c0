# A pool full of large calls took a validator past 3 GiB

**Found by** a model that tested memory. One member fills the pool with calls of 120 kB, and then floods the API from 4,950 connections.

**Cause.** It is not isolated. The pool holds 512 MiB, blocks of such calls have up to 64 MiB, and the allocator keeps all that was ever freed.

**Fix.** A call's bytes beyond 8 KiB count twice, so pools and copies hold half as many large calls.

| Peak of anonymous memory on a busy machine | MiB |
|---|---|
| Before | 3,148, 2,578 and 3,158 |
| After. In a third run the client could not open its connections | 2,264 and 2,682 |
| In its place, returning freed memory after 1 s or after 10 s | 2,122 and 2,560 |

Returning memory was not taken, since blocks would pay for the page faults again, and that cost was not measured.

**Test.** None, since the case needs 12 GB, and a peak depends on the machine. The runs vary too much to prove a bound.

**Cost.** A member with large calls meets `pool-full` sooner.
