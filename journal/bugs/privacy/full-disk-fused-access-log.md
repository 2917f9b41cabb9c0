# After a full disk, the access log joined a good line to a torn one

A model found it, testing 0.9.0 from outside (`full-disk-fuses-access-log`). `jq` stopped at that line, and never reached a later one.

**Cause.** A failed write left part of a line, and the next was appended to it. A power cut could do the same.

**Fix.** A failed write is taken back, and a file is cut to its last line ending before it is written or rotated. The requests that were lost are counted as `unlisted` in the next lines.

**Tests.** `a_torn_line_is_cut_off_before_the_next_is_written`, and `what_could_not_be_written_is_counted_afterwards`.

**Cost.** One read of 4 KiB for each file and second.
