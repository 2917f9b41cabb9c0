# Trusting only the chain id, while validators change

Seals were checked against the genesis document in five places. With changes of roster, each needs the set of the seal's height.

## What proves the next set

| Option | For | Against |
|---|---|---|
| The next set's hash in the header, as CometBFT has | 32 bytes, and no state is read | A second header format in every reader, the pinned ones and 0.4.0's included |
| The motion with its operators' signatures | It exists already | A motion can lapse or be cancelled, so it does not show what happened |
| Old validators sign a separate certificate | Small | A new kind of vote, with its own record and its own way to stall |
| **The last header's seal, and a Merkle proof of the epoch's record** | No new signature or header field | The proof must be made while that state exists. It holds a whole page of up to 16 KiB |

None of the others was built. The handover is written before the epoch's last block is, so no crash leaves a node in an epoch that it cannot prove.
A state at that height can also prove it again, which a download uses.

## Rules that came from attacking it on paper

- **Handovers are named by term, not by position.** A node that had finalized an epoch's last block never needs the recovery that kept that block. Its list
  is then shorter than its peers', and still right.
- **A recovery never replaces a known later epoch.** Otherwise removed operators could take the chain back.
- **A kept block's old seal stays valid.** The node that holds it has no other, and would be called a liar for serving it.
- **Seals that were checked before a handover was known are checked again.** Blocks are fetched ahead, and a former quorum could seal past its end for a node that had yet to
  run the last block. So catching up starts a new stream at each term, and `verify` checks each seal against the epoch that its own replay reached.
- **A downloaded state must name the epoch that the handovers give.** A former quorum then has to forge a state too, not only a seal.

What remains is the long-range attack of every such chain. [proofs.md](../../docs/integrate/proofs.md#changes-of-validators) lists the precautions. An expiry for trust, as light clients of
proof-of-stake chains have, would make a saved proof worthless after a time, and there is no stake whose release would set that time.

## Cost

Every start, and every `proof get`, checks every set's proofs of possession: 2 ms of a core for each validator of each epoch, by the consensus crate's figure.
Sixty changes of sixty validators would take 7 s of a core, and add about 2 MB of hex to each proof. Both are projections. Remembering keys that
were checked, and letting a client name the term that it knows, would remove them.

## What each client is safe from

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

A client does not need the third assumption once it has seen the handover that removed those keys:

| Client | It is safe from a former quorum if |
|---|---|
| A running node | It has seen that handover, which it never forgets. Until it has caught up to that height, the old keys can still make it halt |
| `node join`, `node follow` and `snapshot save` | An honest node that has seen the handover is among those that answer. The command refuses if their histories differ |
| A node with an empty disk, or `verify` | It starts from a trusted snapshot that was taken after the removal |
| `proof get`, `proof check` | `--since FILE` names a proof that you saved after the removal |
| `stepwise_client::Verifier` | It has checked such a proof |

Such a client refuses every proof from before that handover, because the old keys could have forged it. To check an older proof, leave out `--since`.

A node or `verify` that has not seen the handover asks up to 16 peers, so the former validators cannot just hide their removal. But if they forge a handover of their own, it follows whichever arrives first.
