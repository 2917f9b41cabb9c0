# Three rows that stay open (L48, L57, L58)

These were studied by reading, and no fix was built. Each has a test that is expected to fail.

| Row | Why it is open | Test |
|---|---|---|
| L48 | A new home cannot tell an empty archive from a bare mount point. Only a mark that an operator makes beforehand could, and every documented set-up starts on an empty folder. The blocks stay beneath the mount point, and count as a gap once the disk is there | `known_issue_a_new_home_prunes_nothing_before_its_archives_disk_is_mounted` |
| L57 | A correction's terms do not name its snapshot. Demanding a suspension at the decision would miss writes before the suspension, so the motion needs a new signed field | `known_issue_the_chain_refuses_a_correction_that_no_suspension_or_list_has_covered` |
| L58 | `snapshot save --node URL --out DIR` is a documented command, and has nothing but the nodes to ask. An abandoned branch has true seals, so only `--checkpoint` tells it from the chain | `test_known_issue_no_snapshot_is_saved_on_a_nodes_word_alone` |
