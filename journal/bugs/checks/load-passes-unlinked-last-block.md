# `load` passed a node that showed only a made-up block past the run's end

**Found by** a model that wrote none of the code, with a mock beside real nodes.

**How it showed.** The mock was silent all run. Then it answered `pruned` up to height 59, and gave a header for 60, with the chain at about 8. The run passed, with none of its blocks compared.

**Cause.** Any later height stood for [the last block](load-passes-dead-nodes.md), though nothing tied its header to the run.

**Fix.** A later block counts only if the record's headers link it to the last one, without a gap. Asking that a second node show the same height was rejected: two nodes can agree and both be off the run's chain.

**Test.** `a_later_block_stands_for_the_last_only_if_headers_link_them`.

**Cost.** If a node has pruned the last block, as after a state sync, the run waits up to 10 s more for the headers up to that node's.
