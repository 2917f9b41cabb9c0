# A newcomer that joined again from its untouched keys forked the chain

**Found by** a model that wrote none of the code, on real processes, in two runs of two. Its control held.

**How it showed.** A newcomer joined from a copy of its folder of keys. After the change of roster, three of four machines were lost. Two were put back from before the change, and the newcomer joined again from the folder itself.
With one lagging original and the leaver, the new roster began its epoch again with no command, and a final payment was gone.

**Cause.** `node join` made an original from a true folder that named no earlier join, and the first join had marked only the copy. An original with no record is doubtful only if it knows of a vote in that term, and nobody did.

**Fix.** `node join` gives no birthmarks. A newcomer earns them [by its inquiry](../membership/newcomer-stands-by.md), or by voting. Only the ceremony still gives them, since a founding has nobody to ask.

**Tests.** `a_validator_that_was_off_at_its_removal_may_stop_on_the_word_of_a_node_that_went_on` checks that a joined home has no birthmarks until it has earned them.
`old_blocks_from_a_late_peer_make_no_original_of_a_remade_newcomer` plays the disaster with such a home. Given birthmarks, it forked. The finder's script and its control hold.

**Cost.** Before a quorum runs 0.6.0, a change that keeps at most 2f validators lapses, unless the newcomers are vouched for.
