# Every format of 0.9.0, and the test that pins it

[The manual](../../docs/reference/formats.md) lists the main formats. This is the whole list, for whoever changes one.

Every format is at version 1, unless the tables give another. Binary forms are Borsh unless their page says otherwise. Test paths are under
`crates/`, and *released* is [the releases' own data](../../crates/tools/cli/tests/released).

## Signed or hashed

A change here forks a chain, so the version is part of what is hashed, as in `stepwise-header-v1`.

| Format | Pinned by |
|---|---|
| A transaction, motion of protocol 1, approval, readiness report, upload or demand; the urge of protocol 3 | `types/tests/golden.rs`, `client/tests/docs.rs` |
| A header, body or receipt; the genesis document | `types/tests/golden.rs` |
| From protocol 4 on, a block's postings stand before its receipts, after four bytes `ff`. `receipts_hash` then covers `stepwise-receipts-v2`, their SHA-256 and the receipts | `types/src/postings.rs`, `types/src/receipts.rs` |
| Pages, branches and roots | `state/tests/suite/golden.rs` |
| An item's key and value, which starts with its layout | `engine/src/item.rs` |
| System records (`system-v1`, `jobs-v1`, `bookmark-v1/`), weights and counters | `engine/tests/engine/golden.rs`, `engine/tests/engine/fold.rs`, released |
| Protocol 2: its row of the table of rules, its records (`protocol`, `system-v2`, `subjects`, `epoch/`) and its coded reasons | `types/src/protocol.rs`, `engine/tests/engine/golden.rs`, released |
| Protocol 3: its row, what its blocks do, the open motions in parts (`motions/`), the motion `withdraw`, and a report that confirms another (`stepwise-roll-call-v1`) | `types/src/protocol.rs`, `types/tests/golden.rs`, `engine/tests/engine/golden.rs` |
| Protocol 4: its row, the prefix `objects: ` of a final obstacle, and the tags 6 and 7 for an approval or a report that also signs a branch | `types/src/protocol.rs`, `types/src/governance_branch.rs` |
| Also in protocol 4: the last byte of an upgrade's terms is `skip_trial`, plus 2 if it is provisional or 4 for a return. The way back follows the other fields of the system record, if there is one | `types/src/upgrade.rs`, `engine/tests/engine/way_back.rs` |
| Also in protocol 4: a long-lived transaction (`stepwise-tx-v2`), the motion for the block time, and their records (`transaction/`, `timing`) | `types/tests/golden.rs`, `engine/tests/engine/golden_4.rs` |
| Also in protocol 4: a transaction that a later key signed has the top bit of its call's length set, and that key after its signature. A change of keys (`stepwise-keys-v1`) has the tag 8, and its result is stored under `keys/`. A successor's genesis document ends in `member_keys`, if there are any | `engine/tests/engine/keys.rs` |
| Also in protocol 4: cells, whose root (`stepwise-cells-v1`) joins the ledger root, a state's offer and a proof only while there are some. The catalog of registers is in the system record, and a merge's progress under `filing` | `state/tests/suite/golden.rs`, `engine/tests/engine/golden_4.rs`, and for pots `engine/tests/engine/registers/cases.rs` |
| Also in protocol 4: the message `Due`, with the tag 9, a schedule's number, the count of records passed, and the positions of those skipped | `engine/tests/engine/golden_4.rs` |
| The paths on which protocols 1 to 4 differ from each other and from a later one | `engine/tests/engine/golden_corners.rs` |
| Protocol 5: its row, what its blocks do, and its records `past-code/`, `former-owner/` and `changed-accounts/` | `types/src/protocol.rs`, `engine/tests/engine/golden_5.rs`, released. Its rule on nonces after a loss changes no bytes, and `sim/tests/nodes/void.rs` tests it |
| Protocol 6: its row, its prices, what its blocks do, the raise to it, and its records `link/`, `payment/`, `written/`, `capacity`, `filing-whole` and `jobs-newest-first` | `types/src/protocol.rs`, `engine/src/weight/table.rs`, `engine/tests/engine/golden_6.rs`, released |
| Also in protocol 6: an envelope (`stepwise-tx-v3`), a block's list of calls, the records `payment-id/` and `payment-queue/`, and their hash in a successor's genesis (`stepwise-payment-ids-v1`) | `types/tests/envelopes.rs`, `engine/tests/engine/envelopes.rs`, `engine/tests/engine/golden_6.rs` |
| Also in protocol 6: the records `handover/` and `handed-over/`, and the message that raises the protocol | `engine/tests/engine/owners.rs`, `types/tests/golden.rs` |
| Since 0.9.0: a validator's answer to a nonce (`stepwise-attestation-v1`), and a checkpoint (`stepwise-term-v1`) | `trust/src/attestation.rs`, `chain/tests/chain/epochs.rs` |
| The first 8 bytes of a client's nonce, which name the chain, the member and any start. No node reads them | The outside test `test_paying.py` |
| A validator's signed answer (`stepwise-answer-v1`) | `types/src/api/proof.rs` |
| The motions of protocol 2, and the records of an epoch and of a correction | `types/tests/golden.rs` |
| A correction's calls, with their Merkle tree (`stepwise-correction-call`, `stepwise-correction-pair`). A later correction of a migration pairs that root with the earlier one's mark (`stepwise-correction-follows`), which protocol 3 stores under `correction-follows`. The protocol is their version | The same |
| A handover | `chain/tests/chain/epochs.rs`, for the order of its parts |
| A recovery (`stepwise-recovery-v1`), with its occasion since 0.6.0, the flag 4 that binds votes and nonces to its branch since 0.7.0, and its basis (`stepwise-recovery-basis-v1`); a moved validator's address (`stepwise-address-v1`) | `consensus/tests/network/formats.rs`, `consensus/src/network/moves.rs` |
| A runtime's ABI and gas; Marrow's layouts | `vm/tests/golden.rs`, `vm/tests/marrow.rs`, `vm/tests/fold.rs` |
| A seal, whose first byte is its version; validators' keys | `consensus/tests/network/formats.rs` |

## Between nodes

These carry no version, and a node drops a message that it cannot read. New kinds of message are added so that the release before drops them.
A release that changes an existing one says so in its upgrade steps.

| Format | Pinned by |
|---|---|
| A proposed block and its shards | `trust/src/envelope.rs` |
| The channels' numbers | `consensus/src/network/tests.rs` |
| The roll call and its answers, a join (`stepwise-join-v1`), and a newcomer's inquiry | `consensus/src/roll_call/tests.rs` |
| Since 0.8.0 the roll call has the tag 10 for a witness that is down, and no longer reads 0.6.0's tags 0 to 4 | The same |
| An operator's word for one run of a validator, in `POST /v1/witness`, since 0.8.0 | `witness/src/tests/formats.rs` |
| The 16-byte tag before each consensus message of a later term than the first. A moved validator's address has one too, on the roll call's channel | `consensus/src/network/terms.rs` |
| Forwarded transactions and governance messages | `node/src/gossip/leaders.rs` |
| The protocols that a binary has, on the governance link after four bytes `ff` | `node/src/protocols.rs` |
| What a validator's trial has covered, on the same link after `feffffff` | `node/src/trials/coverage.rs` |
| A pace report, and on the same link a validator's clock and its staged steps | `node/tests/golden.rs` |
| Sync requests and responses, for changed pages, handovers, proposed recoveries and leave to stop too; state chunks | `chain/tests/chain/golden.rs`, `chain/tests/chain/epochs.rs`, `state/tests/suite/golden.rs`, `node/src/links/exchange.rs` |
| Since 0.8.0, the sync requests 15 to 18: a seal with its recoveries, those who leave with a witness, the next block held, and the last block run. The responses 13 and 14 answer the last two | `chain/tests/chain/golden.rs` |
| Since 0.9.0, the sync requests 19 and 20 and the response 15, for answers to a nonce | The same |
| The HTTP API | openapi.json, which must equal what a node serves |
| Votes, certificates and the handshake | The exact version of commonware in `Cargo.toml` |

No test pins the channels' quotas, which are in `consensus/src/network/mod.rs`.

## Files

| Format | Its version is | Pinned by |
|---|---|---|
| The state store: manifest, pages, patches, deltas | 5 with tiles. Before protocol 6 it is 3, or 4 while it has cells, after `stepwise-state` in `manifest` | `state/tests/suite/golden.rs`, released |
| History | After `SWHIST`, in each file | `chain/tests/chain/golden.rs`, released |
| A packed block, in the history from protocol 4 on and in a history archive: the signers' keys, the nonces and signatures, and Zstandard columns, in frames of up to 512 KiB, with the rest of the body and with the receipts, less their ids | The byte after `ffffffff` | `chain/tests/chain/history_archive.rs` |
| A history archive. `FIRST-LAST.blocks` has an index's length and SHA-256, that index with each header and seal, and the packed blocks. `chain-HASH` has the handovers and the genesis document. An index, a block and a chain file may each take 64 MiB | After `SWARCH` | The same |
| The latest commit of the state, which may not be durable | `stepwise-latest-v1` in `manifest.latest`, or `v2` with tiles | `state/tests/suite/checkpoints.rs` |
| Saved staging, since 0.9.0. It is a cache, and what fails a check is left out | `stepwise-staged-v1` in `state/staged`, with a further section since 0.10.0, and the empty files `state/N.lost` | No bytes are pinned. 0.9.0's released network has one in each home |
| `last-votes` in a witness's home, since 0.9.0 | Not marked | `witness/src/tests/formats.rs` |
| `progress.json` of `upgrade run`, the access log, and a module's section `stepwise-traffic`, since 0.9.0 | Not marked | Released, for the section alone |
| A pack of consensus. The plain folders of earlier releases move into it at the first start, and `node release` moves them back | 1, after `SWPACK` in each frame | `host/src/runtime/pack/tests.rs` |
| The vote record and recent blocks | `v1-` in each folder's name. A later term's folders also have `-termN` | `consensus/tests/network/formats.rs`, released |
| A snapshot, archive or genesis folder. Since 0.8.0 a snapshot has its last blocks, and may name the `first_block` | `format` in `snapshot.json` | `chain/tests/chain/golden.rs`, released |
| `validator.key` | `stepwise-validator-v1` | `consensus/tests/network/formats.rs`, released |
| Other keys, `config.toml` | Not marked | `sim/tests/nodes/home.rs`, released |
| `names.toml` | Not marked | `sim/tests/nodes/home.rs` |
| `history/handovers`; `history/reached`, the highest sealed block before a restore. Each is Borsh and its SHA-256 | Not marked | `chain/tests/chain/epochs.rs`, `chain/tests/chain/data.rs` |
| `peers`, `kept-blocks`, `recovery-basis`, `return-to-term` and `given-up-after`, in a home | Not marked | `cli/tests/devnet/roster.rs`, `consensus/tests/network/formats.rs` |
| `moves`, in a home: a Borsh list of the validators' signed announcements of their addresses | `stepwise-address-v1`, in what each signs | `consensus/src/network/moves.rs` |
| `trial`, in a home: a checksum, and in Borsh the place and findings of the node's latest trial. A damaged one is ignored | The checksum covers `stepwise-trial-v1` | `trial/tests/trial.rs` |
| In a home, `witness.json`, which says where the mark was last kept, and `witness.key`. A file `birthmarks` in the consensus folder takes the place of 0.6.0's folder, which keeps that release from voting. The `served` and `joined-CHAIN` of earlier releases are ignored. Marks in memory and the bodies of `POST /v1/witness` are Borsh | Messages are signed under `stepwise-witness-v1` | `witness/src/tests/formats.rs` |
| The join numbers that a validator has stored, in the `-joins` folder of consensus | `v1-` in its name | `consensus/src/record.rs` |
| A `--seen` file: the chain id, a space, and a checkpoint `HEIGHT-HASH-SEAL` | Not marked | `client/src/seen.rs` |
| A recovery's draft and signed copies; the file of `correction prepare` | Not marked | `consensus/tests/network/recovery.json`, `client/src/correction.rs` |
| `genesis.json`; a proposal, approval or signed transaction | Not marked | `types/tests/golden.json`, `types/tests/golden-2.json` |
| A ceremony's card and charter | `format` | `home/src/ceremony.rs` |
| `halted.json`, with `fork` and `unlinked` since 0.8.0 | `version` | `node/src/run/record.rs`, `node/tests/golden.rs` |
| `halted.differences` | `stepwise-differences-v1` | `chain/tests/chain/golden.rs` |
| A proof | Its first byte | `engine/tests/engine/golden.rs`, `state/tests/suite/golden.rs` |
| The index of statements, which is a fjall database | `v1-` in its folder's name | `statements/src/store.rs`, released |
| Since 0.8.0 that index also has a numbered mark of each write, and the block at which each answered time fell. A replaced index ends in `.retired-N` | The same | `statements/src/soundness.rs`, `statements/src/cutoffs.rs`, released |
| `owners/v1-CHAIN-DECISION`, since 0.8.0: the accounts that an upgrade moved, in Borsh with its SHA-256 | `v1-` in its name | `server/src/routes/feed/owner_tests.rs`, released |
| `history/archived`, since 0.8.0: where a node archives and which blocks it has seen there, in Borsh with its SHA-256 | Not marked | `chain/tests/chain/history_archive.rs` |
| `state/manifest.kept`, `history/reserved` and `history/awaited`, only in 0.8.0, and ignored since: the state before a migration that a node keeps for a follower, or waits for | That of the manifest, and otherwise not marked | None |
| `shares`, in 0.8.0 only. It was a cache, and later releases ignore it | Not marked | None |
| `trusted-time` and `claimed-height`, since 0.8.0: a number in 8 little-endian bytes. `shown-seal`: recoveries and a sealed header | Not marked | `sim/tests/nodes/clocks.rs`, and the outside test `test_witness.py` |
| Since 0.8.0: the empty files in `wards/`, `number` in `witness.json`, and `run:` with the writer's name at the start of a mark's token | Not marked | `witness/src/tests/formats.rs` |
| `withdrawn.seen`, since 0.8.0, of which only the name counts | Not marked | The outside test `test_access.py` |
| The rows of `export`, with those of members since 0.8.0. The lines of `snapshot balances`, whose last has `end` since 0.8.0 | Not marked | Released |
| `devnet.json` | `format` | Released |
| The record of `load` | `format` in its first event. 2 adds checksums. 0.8.0 adds the events `sound` and `own_rules` to it | `lab/src/judge/tests/records.rs`, released |
| A digest | `format` | `lab/src/digest.rs` |

The marks of an unfinished install or download (`installing`, `stepwise-download-v1`) are not pinned. Peers can replace what they mark.
Nor are two files in a machine's memory: a mark's `.writer`, and a clock that is `.unconfirmed`.
