# Blocks that only former validators' seals support wait outside the archive

**Problem.** Where no peer had the headers up to a change of validators, 0.8.0 filled an archive's gap by the seals alone, and `snapshot restore --archive` ran such blocks. An expected failure showed that the follower then served a former quorum's forgery. 0.7.0 refused them, and lost true blocks once peers pruned those.

| Option | Forgery | True blocks |
|---|---|---|
| Refuse them (0.7.0) | Kept out | Lost |
| Take them by their seals (0.8.0) | Served | Served |
| Keep them apart until they link | Kept out | Kept, but never served if the gap after them stays |
| **The same, and the state names every hundredth header** | Kept out | All but the last 99 at most are served at once |
| The state accumulates every header, with proofs | Kept out | All are served, but peers would have to keep and send a proof for each block |

**Chosen.** The fourth. A link is 45 bytes of key and value, so 2.4 MB a year at 6 s blocks. Files end at the first seal from a multiple of 100 on, so nearly every file holds a linked header. Chains below protocol 6 get the third.

- A waiting file's name has its last hash, so a forgery cannot take the true file's name. At most four versions of a block are kept, or a forger could fill the archive. One who gets four in first can keep true blocks out until they can be proven.
- The archive may be write-once, so a file that is proven is copied, and the waiting one stays. A run that can be proven on arrival is written only once.
- A restore stops before such blocks, and does not fail, since the node can fetch them. If the archive is their only copy, the home's own header or `--last-hash` proves them.
- A follower still believes the listed files of its own archive by their seals. Tracing each read would stop it from serving its own true blocks before a gap. Files that 0.8.0 filled in are among those, and `archive check` shows any that does not link, once there is no gap after it.

**A wrong guess.** The first test of the links expected blocks 101 to 120 to wait. They were served, and rightly: the peer had refused windows but gave later headers, which led into the present epoch.

**Two checks did not fall out of this.** An audit before a gap and a change of validators has no state that names later headers, and its test's archive has no hundredth block. Keeping old blocks from before an archive's first apart would stop the follower from serving blocks that it ran itself.
