# The consensus library, and how we drive it

## The problem

We need finality within a 6 s block of about 4.5 MB, on 60 validators now and 1,000 later, with execution before the
deciding vote, a certificate that a client can check, and a simulation that replays from a seed.

## Which library

We built a node on commonware 2026.10.0 and measured it. Malachite 0.8.2 was only read.

| Need | commonware | Malachite |
|---|---|---|
| Certificate | 167 B at 60 validators, 191 B at 250 (measured) | A list of signatures: about 3.4 KB at 60, 56 KB at 1,000 |
| Leader's upload | Erasure-coded: 3 times the block (measured) | Gossip, with no coding |
| Simulation | The whole node (measured) | A pure core, but the engine needs tokio and libp2p |
| Changing validators | One engine per epoch | A set per height, which is simpler |
| Maturity | Beta core; coding and the simulation are alpha | Calls itself alpha and unaudited |

The price is the alpha coding layer. We pin the version, and treat an upgrade as a protocol change.

The figures in the next two sections come from that trial node, with a sleep in place of execution, on AMD EPYC virtual
machines. Each is one run of 7 to 16 blocks. They were not repeated with this crate. The source is in
`experiments/consensus`.

### Coding and signatures

With 2.5 MB blocks on one machine, a leader of 60 sent 7.4 MB with coding and 147.5 MB without; a leader of 250 sent
7.7 MB and 622.6 MB. Coding triples the network's total traffic, and the notarize vote then covers only a shard.

| Scheme | Certificate bytes at 60 / 1,000 | Votes to certificate, ms | Client's check, ms |
|---|---|---|---|
| Ed25519 | 2,678 / 42,860 | 0.9 / 10 | 0.9 / 10 |
| **BLS multi-signature, small signatures** | 101 / 218 | 4.2 / 35 | 1.3 / 2.0 |
| BLS multi-signature, small keys | 149 / 266 | 5.0 / 50 | 1.3 / 1.3 |
| BLS threshold | 85 / 85 | 4.4 / 55 | 0.8 / 1.1 |

Coding adds 68 bytes to each. A threshold scheme needs a key ceremony, and does not name its signers, which
[coming back](coming-back.md) relies on. The library does not check proofs of possession, so `Committee::new` does.

### Across four regions

Round trips were 25 to 210 ms, and blocks 4.5 MB.

| Validators | Release to final, median (p99) | Notes |
|---|---|---|
| 60, one core each | 0.91 s (1.07); 1.43 s (1.65) with 1,500 B packets | 13.3 MB sent a block, 110 MiB each |
| 1,000, two a core | 2.5 s (3.4) | 285 MiB each; the limit is CPU spent on messages |
| 1,000, four a core | 4.5 s (6.5) | Barely held 6 s blocks |

The library's recommended dialing left a restarted node without a block for 105 s. With a dial every 20 ms, one dialer
a pair, and silent connections dropped after 6 s, a healed split reached finality in 2.6 s instead of 15.3 s, and a
power loss in 3.2 s instead of 11.7 s. Those settings changed together. Sending certificates to only 8 peers saved
0.3 s at 1,000; it was never tried under partitions, so it is not used.

## Deadlines

The library's timeouts are constants that count from entering a view. Both halves of that are wrong for us.

| Dead leader: delay to one block, simulated | 0.5 s of work | 1.5 s | 2 s |
|---|---|---|---|
| Constant timeout of 6.6 s | 1.8 s | 3.8 s | 4.8 s |
| **Counted from the parent's notarization** | 1.4 s | 2.3 s | 2.8 s |

Holding the finalize vote instead of the proposal hides a dead leader entirely, but fixes a block's content 5.5 s before
its slot, which every transfer would wait for. And constants stop the chain for good on machines slower than them.

We could fork the library, restart its engine with new timeouts, or give its voter a clock that we move. The clock is
50 lines: it jumps ahead to shorten a view, and stands still to lengthen one. It depends on the label of the library's
voter task, and the dead-leader test fails if that changes. Deadlines grow by steps rather than doubling, since f bad
leaders in a row would otherwise cost 2^f timeouts.

Our first count of failures was wrong: it counted only nullified views. If about half the validators execute too late,
neither certificate reaches a quorum, yet everyone moves on once the block is executed. The chain notarized for ever and
finalized nothing. It showed only when an unrelated planted bug shifted the timing. A view that we gave up now counts.

## Every way past `verify`

| Path in the library | Why it is safe |
|---|---|
| The notarize vote | Covers a shard. Nothing is applied or sealed on a notarization |
| A leader's own block | `propose` executed it. We check its size, body, height and parent as a peer would |
| A result replayed from the journal | It was reached by executing, and no vote for a block is signed in those views anyway |
| A notarization for a proposal that we never saw | The library fetches the block and calls `verify` |
| An epoch's last block, proposed again | There is one epoch of 2^63 blocks, and heights from 2^62 do not decode |
| A block that is final before we execute it | We cast no vote. `finalized` executes it, and the node halts on a mismatch |

`Params::epoch_blocks` is not used yet: at the end of an epoch the library would propose one block for ever.

The digest is a hash of the context's hash and the header's hash. A commitment already holds the first, so a seal is
only the certificate. The digest does not cover the body, so decoding refuses a body that does not match its header.

## The floor

The library starts delivery *at* the floor block, fetches it from peers, and waits silently if they have pruned it. It
also keeps its own idea of progress, which a restored backup puts ahead of or behind the node's. So we keep the node's
height ourselves: blocks at or below it are acknowledged and not delivered, and a gap above it is filled from the
library's archive, or waits for a higher floor. A first version filled the gap only when a new block came. The golden
storage test showed that this never happens on a stalled chain.

If every validator loses its recent blocks at once, nobody can serve the floor block and the chain stops. The nodes'
histories hold the block but not its consensus context. This is not solved.

## One runtime type

The library is generic over its runtime, and slow to compile. We give it one type that is either tokio or a simulated
machine, so it compiles once and the simulation runs the shipped code. The library's own simulated disk and network
crash only as a whole, and cannot partition or reuse a port, so ours replace them. That type also fixes three things:

- Timeouts and quotas used the wall clock, so setting it back 30 s would have stopped all sending (read, not run).
- The socket timeout covered a whole message, so a large block on a slow link could never arrive. Ours counts silence.
- Queues were bounded only in messages, each of up to 31 MiB. Ours are bounded in bytes too, and a shard may be no
  larger than the committee's size allows.

## Damage

One byte flipped in a random file of the consensus folder made the library panic in 44 of 200 runs, always in its
stores of blocks and certificates, and never in the vote record. So the first cure keeps the record.
[It waits for the chain to move](../runs/dependencies-consensus.md#the-cure-could-stop-the-chain-for-good), or one bug that hits every validator would leave no blocks.
