# In a roll from 0.5.0, `node may-stop` passes on the old node's false yes (open)

Found by a model that wrote none of the code, on real processes.

- **How it showed.** A validator woke from a 40 s freeze, about 135 blocks behind. The new command, asking a 0.5.0 node, said that the node may stop. Stopping it stalled the chain for 3.3 to 7.9 s, in three runs of three. Nothing was lost. With 0.6.0 on all nodes it held.
- **Cause.** 0.5.0 [counts a validator that is far behind](may-stop-counts-syncing-validator.md). That fix is in the node, and the command passes on what a 0.5.0 node says.
- **Left to try.** The command could refuse, as it does for 0.4.0, or ask the other validators itself. No fix was tried, and it has no test. The changelog tells operators to check `/readyz` too.
