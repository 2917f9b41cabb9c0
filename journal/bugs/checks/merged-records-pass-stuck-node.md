# `load --judge` passed two records, though one of them failed alone

Found by a model that wrote none of the code, on real processes.

- **How it showed.** A validator was cut off for good. The run that watched it failed, and both records together passed.
- **Cause.** In merged records a node was judged only up to the last block that it showed.
- **Fix.** Each record binds its own nodes from its first height to its last. That also ends a twin: a sound node hid a stuck one that had the same URL on another machine.
- **Test.** `a_node_that_sticks_fails_merged_records_as_it_fails_its_own`.
- **Cost.** None.
