# After a move back, `node vouch` asked for no release

Found by a model, testing from outside on real processes.

- **How it showed.** The homes that were left at the second site forked the chain.
- **Cause.** The node claimed the void mark of its earlier stay, and so overwrote the note of where the live one was.
- **Fix.** `witness.json` has the mark's join number, and a starting node erases a mark with a lower one.
- **Test.** `a_home_that_moves_back_erases_the_void_mark_of_its_earlier_stay`.
- **Cost.** One more write at each join. A home learns the number at its first start with this release.
