# A flawed list of withdrawn certificates kept validators from starting

**Found** by a model, testing the fix of [withdrawn-certificate-still-pays](withdrawn-certificate-still-pays.md). With a cut entry on every node, two restarts of four stopped the chain. So did the comment `# ---- Bank 1 ----`, which 0.7.0 took.

**Cause.** A running node refused all certificates for such a list, but a starting one exited. That fix also took any line with four dashes for the remains of an entry.

**Fix.** A node starts, and does as a running one does. Its refusal is now 503, so clients try another node. A comment may hold anything but an entry's first or last line.

**Tests.** `test_a_node_starts_with_a_cut_list_and_takes_one_with_comments` and `test_an_unreadable_list_sends_clients_to_another_node`. The script holds with the comment and with the cut entry.
