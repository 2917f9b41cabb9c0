# A testimony took many times its blocks in memory

Found by a model that wrote none of the code.

- **How it showed.** Eight clients asked a stopped node with one large voted block for `/v1/recovery`, and it grew by 420 to 2,700 MiB.
- **Cause.** Each of four requests copied the blocks, encoded them, made a string of hex, and grew a buffer for the JSON.
- **Fix.** One testimony is made at a time, without copying the blocks, and its hex is written in parts. Equal answers under way share their bytes.
- **Test.** `equal_testimonies_share_their_bytes_for_as_long_as_one_is_being_sent`, in `server/src/routes/recovery.rs`.
- **Cost.** Requests take turns.

With the fix, the script's node grew by 64 and by 228 MiB, for answers of 97 and 119 MiB. Three more runs were void, since no large block was testified. Its control was not run.
