# A draft ignored the certificate of a later block

Found by a model that wrote none of the code.

- **How it showed.** A validator had lost its blocks but kept its vote record, with a certificate. The draft ended before that block, and said that nothing was lost.
- **Cause.** The draft never read `may_know_more`, and a record counted as intact if its block was certified, even though the node did not hold it.
- **Fix.** A testimony gives its highest certificate, and the highest view whose blocks it holds. A certificate above all that is held is a loss to sign for, and its holder refuses any other recovery.
- **Test.** `any_sign_of_a_missing_final_block_is_a_loss_that_its_witness_accepts_once_it_is_signed`, in `consensus/src/protocol/recovery/tests.rs`.
- **Cost.** A node that knows of a block which it lacks counts as stopped only after 15 s.
