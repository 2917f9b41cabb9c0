# The audit passed destroyed money, and failed a sound upgrade

**Found** by a model, testing 0.9.0 from outside (`audit-miscounts-declared-buckets`). A pledge of 40 shares counted as 40 made, and so hid 40 that were destroyed.

**Cause.** The total left out the bucket named `hold`, and never read the buckets that the module describes.

**Fix.** It counts by that description: a detail adds nothing, and a finer bucket counts in its own unit. So a change can have a fraction, and `--expect-change` takes one. Marrow's names serve only for a module that describes no buckets, and only then is a changed total a mere warning in a rehearsal.

**Test.** `money_is_counted_as_the_module_describes_its_buckets`.

**Not changed.** Only Marrow's `currency` query gives a recorded supply. Another ledger states each change with `--expect-change`.
