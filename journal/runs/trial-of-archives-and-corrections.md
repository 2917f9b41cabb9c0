# A trial of the one archive, of corrections beside payments, and of foundings

A model that wrote none of this used it by the manual, on networks of four validators and up to four followers.

## Found

| Find | Cause | Outcome |
|---|---|---|
| Under load, two snapshots after `correction begin` gave two roots in 2 runs of 3. Operators who sign only their own root would never agree | A record that was written before the list kept following later writes, and is marked only while it has its wrong bytes. The test wrote each record on one side of the list's start only | Fixed: `prepare` ignores all writes in listed blocks, which the chain marks anyway |
| `M&uuml;ller` was imported as it stood, and `--memo-escapes html` called it impossible | Only six entities had names | Fixed with the names of HTML 4. Doubting every `&word;` needs no table, but would refuse `Smith&Sons; rent` |
| `--keep-memos` was gone, though two new options mean exactly the same | | It works again, and is hidden from the help |
| After `history_archive` was added to `archive = true`, the follower no longer served the blocks in its home's `archive/`, so `verify` failed | A node reads one location | No block is lost. Moving the files cured it, and the manual now has that step |

A wrong guess: `correction send` said that nothing was authorized, just after `propose`. That looked like a lagging node, and was the second root.

## Held

- A follower was killed three times in its base's copy, and another three times in its replay. Others were off over H with a damaged state, with no state, or with no history either, and one had a damaged base. Each got the snapshot of H-1, and passed `verify` and `archive check`.
- `snapshot restore --archive` brought a follower from its first base over an upgrade.
- Followers of 0.8.0 with either archive were updated, still served the old migration, and archived the next.
- With the fix, a correction of 1,715 calls ran beside about 2,500 calls of members, with a stop after 128, a state sync and a new follower. Three snapshots gave one root, every hold and balance matched the books of the client, and `verify` passed.
- Exports with awkward ids and memos came back whole in both formats, in each direction between 0.8.0 and this build.
- A hold on calls survived sorting and rewriting an export, `genesis from-snapshot`, `migrate` and the ceremony.
- Of 45 small CSV and JSON files, six that 0.8.0 took now need `--memo-escapes none`. Each has a memo such as `C:\temp` or `AT&amp;T`, which reads in two ways.
