# A new node or a snapshot followed whichever history answered first

- **How it showed.** Found by reading. A former quorum's history and an abandoned branch both verify from the chain id. Without a chain id, `snapshot save` even took the chain from the first node.
- **Fix.** `snapshot save`, `node join` and `node follow` fetch the handovers and the tip of every named node, and refuse if any two are on different chains or histories. A new home stores those handovers, so no peer can lead it off them later.
- **Test.** `a_newcomer_takes_no_side_between_two_histories_whichever_is_named_first`.
- **Why it refuses, and does not choose.** A recovery seems to say which branch was abandoned, but former operators can forge one.
- **Why no recent seal or chain id is required.** The documented commands have neither, and operators would copy both from the very node that they name. If all named nodes are on the false history, only a snapshot that the operator trusts helps, as before.

## `verify` without a chain id is no fault

A snapshot names its chain. From a genesis folder, `verify` already refuses unless the user runs a node of the served chain on this machine, and its report says where the id came from. That is the user's own record of the chain, and no remote node's word.
