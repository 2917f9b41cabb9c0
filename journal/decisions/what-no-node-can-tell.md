# Forks and waits that no rule can tell from their harmless twins

Each case has two histories in which the software sees the same bytes, and which need opposite answers.
The proofs for K19 and K34 [had gaps](evidence-of-forks.md), and both are fixed. A false word now needs far more company.

## A witness comes back empty

Validators 0, 1 and 2 are cut off from 3 and from their witnesses. When the link returns, 3 is off and the witnesses of 0 and 1 have rebooted.

- **Harmless:** nothing else happened.
- **Harmful:** copies of 0 and 1 took over at those witnesses, and finalized blocks with 3. The witnesses then booted images from just before that.

The three processes and both witnesses have the same memory and disks in each. The copies could not be refused either: they look like 0 and 1 after a power cut, which must resume unaided.
So any rule that refills the witnesses forks the second history, and **we refuse in both.** The same holds for one witness while f validators are off, if validator 1 is Byzantine and has no copy.

A lease would tell them apart: a takeover waits longer than any outage after which a refill counts. But then every power cut lasts longer than a slow reboot, and safety rests on clocks.

## A false word (K17, K18, an exact clone)

A quorum's machines start with disks at block H and empty memories. Nobody in reach has a later block.

- **Harmless:** the power failed at H.
- **Harmful:** the disks are images from H, and the chain went on (K18). Or the machines are exact clones, or have new witnesses (K17), and the old ones are out of reach with their marks.

An image has every byte of the disk, and an unreachable machine is as silent as a dead one. The nodes already refuse in both, and wait for a word. If they refused the word too, no chain could outlast a power cut on all its witnesses.
A second flag for clones would be due after every reboot, and would repeat what `node vouch` already means.

## A seal of former validators (K19)

A chain that has changed its validators is shown a rival block, which its earlier quorum sealed.

- **Harmless:** retired keys made it yesterday. If the chain halted, they could stop it for ever.
- **Harmful:** it is real, and this chain is a fork that a false word began.

A signature has no date, and the same keys give the same bytes. The holder of the block can tell, and refuses the fork: a follower halts, and a client's checkpoint fails.

## A newcomer that reaches one history (K33, K34)

It has the chain id, and all the nodes that it reaches show one history that verifies.

- **Harmless:** that is the chain.
- **Harmful:** operators signed a recovery elsewhere (K34), or retired keys made that history (K33).

Neither changes a byte of what it is shown. To refuse both is to refuse every new node.
It refuses wherever there is a sign: it serves nothing of a history that stands still, and does not start from named nodes that disagree.

## Lost approvals and payments under a frozen protocol (K30, K31)

After a loss that 0.5.0 or 0.6.0 signed, a block has an approval without the branch's signature (below protocol 4), or a payment without its tag (below protocol 5).

- **Harmless:** it was signed after the loss, and an honest leader of 0.7.0 took it.
- **Harmful:** a lying leader took it from the lost blocks.

Signatures are deterministic, so the blocks are equal. Validators of 0.7.0 call that block valid, and consensus needs the same verdict from all. Only a new protocol can change it, which protocols 4 and 5 do.

## Two refusals that must stay (K39, K40)

After a loss, a new payment without the right tag has the same bytes as a replay of a lost one.
After a reboot, a new key's disk has the same bytes as an image from before that key founded the chain.
