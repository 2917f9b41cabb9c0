# One member's failed calls took every validator past 5 GiB

**Found** by a model, testing 0.9.0 from outside. Blocks held 163,000 malformed calls, each with an error of its own, and a validator reached 5,123 MiB after 98 blocks.

**Cause.** A node keeps the outcomes of the last 100 blocks whatever they take, with each distinct error of a block once. That text weighed nothing.

| Option | Verdict |
|---|---|
| Keep only the height, and read the text from the history | Each request for a failed call's status would decode a block's receipts, which can have 50 MB |
| Refuse an envelope that has no sound call | A module whose errors quote a field does the same with sound calls |
| **Weigh each distinct error by the memory that it takes** | **Taken** |

**Fix.** An error that no earlier call of its block has had weighs 1,000 for each byte, and 48,000 more. So 100 blocks of the default capacity leave 400 MB at most. Under protocol 7 that decides validity. Under older ones every honest leader keeps to it, and a lying one can fill only its own blocks.

**Other tables with a caller's text.** The outcomes of copies and the records of payment ids that a state has read are bounded in number or bytes. The pool counts its bytes.

**Test.** `the_errors_of_a_block_are_bounded_by_its_weight`.

**Cost.** A failed call with an error of its own, of 50 bytes, weighs about one more transfer. Repeated errors weigh as before.

**Not changed.** The history keeps the outcomes of 116 blocks beyond `history_gib`, since replays are refused by them.
