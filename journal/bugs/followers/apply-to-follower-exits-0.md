# A recovery applied to a follower reached no validator

Found by a model that wrote none of the code.

- **How it showed.** `recover apply` exited 0, no block came, and a new draft failed with a misleading count.
- **Cause.** The follower took it, and no validator asks a follower.
- **Fix.** A follower takes no proposal, and follows once a block is sealed. `apply` fails unless a validator takes it.
- **Test.** `operators_recover_a_chain_by_hand_only_with_enough_signatures_and_open_eyes`, in `cli/tests/devnet/roster.rs`.
- **Cost.** None.
