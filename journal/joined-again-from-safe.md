# A newcomer that joins again from its untouched keys can fork the chain (open)

**Found by** a model that wrote none of the code, on real processes, in two runs of two. Its control held.

**How it shows.** A newcomer joins from a copy of its folder of keys. After the change of roster, three of four machines are lost. Two are put back from before the change, and the newcomer joins again from the folder itself.
With one lagging original and the leaver, the new roster begins its epoch again with no command, and a final payment is gone.

**Cause.** `node join` makes an original from a true folder that names no earlier join, and the first join marked only the copy. An original with no record is doubtful only if it knows of a vote in that term, and nobody does.

**No fix has been tried yet.** One is to make an original with no record doubtful in any term after the first, or to let `node join` give no birthmarks, so that a newcomer earns them [by its inquiry](newcomer-stands-by.md).
Either must keep a recovery's remade homes, and newcomers beside 0.5.0, able to start.

**What avoids it.** Make a lost home again from a copy of the keys' backup, and not from the folder that `ceremony card` wrote.

**Test.** `known_issue_a_newcomer_that_joins_again_from_untouched_keys_does_not_begin_its_epoch_again`, in `crates/node/tests/node/originals.rs`.
