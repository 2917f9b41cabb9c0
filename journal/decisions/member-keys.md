# Members that outlive their keys

A member was its key. In a trial of 0.6.0, a member's key was removed, and then neither it nor the operators could move its money, while its accounts went on receiving payments. Only a new module could have helped.

## What a transaction names

| Option | Cost |
|---|---|
| `signer` is the key that signed, and the host maps keys to members | No new format. But the id covers `signer`, so a payment that is signed again after a rotation is a second payment. The pool's shares, the feed, the shadow run, the offline replay and the judge would each need the map as of each height. A key could also be claimed by a member that does not hold it |
| `signer` is the member, and nodes try each of its keys | No new format, but signatures could no longer be checked in batches or without state |
| **`signer` is the member, and an optional field outside the id names the key** | 32 bytes more for a call by a later key, on about 217 |

The third was chosen. The same content has one id under every key, so the existing window of ids keeps it from running twice, and no rule for clients changes. Nothing behind the check of the envelope knows that keys exist.
The first option was the starting plan. It was dropped on seeing that `tx send` repeats a payment by signing it again.

## How a member changes its keys

A change could have been a call that the host intercepts. It would then wait in the member's own queue, which a thief can flood, would be stopped by a hold, and would appear in the feed as a call that no module knows. So it is a governance message. A member gets at most one into a block for each sequence number, and pools keep 256, against a block's room for 2,048 messages.

A change states the whole set of keys. With "revoke this key", a thief who adds keys faster than operators vote would never be shut out. The motion has no sequence number for the same reason.

The signing key must stay in the set. That is a proof of possession where it matters: a mistyped key can be added, but the last working one cannot go.

Revoked keys are not remembered. A thief can revoke the member's good key in its HSM, and the motion must be able to restore that one.

A successor chain's genesis document listed only ids, which would have revived every revoked first key. It now carries the keys.

## PKCS#11

A key file holds an RFC 7512 URI in place of a seed, so every `--key` option and folder works unchanged. An external signing command was the alternative, but it would have left each bank to write the PKCS#11 part. Every signature from a token is verified before use, since its public and private objects are found separately.

## Corner cases of keys

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

A key cannot revoke itself, so a member always keeps a key that works. A change counts from the block after the one that holds it. It is no transaction, so neither an overload nor a hold on calls delays it.

Nothing that a thief signs can void that motion. To stop a thief before a new key exists, pass `upgrade remove-members` first, then `member-keys`, and `add-members` last. Removal and readmission leave a member's keys as they are, and so does a successor chain.

Such a file works as the `--key` of `tx`, `keys`, `upgrade` and `recover`, as `--operator-key` of `ceremony card`, and in Python's `Key.load`. Validators' keys, and the keys that `load` and `devnet` use, must be seeds. `load` signs only with first keys, and fails if one is revoked while it runs.

| In the URI | Meaning |
|---|---|
| `module-path` | The vendor's library. The program loads and runs it, so trust a key file as you would a program |
| `token`, `serial`, `manufacturer`, `model` | Together they must match exactly one token |
| `object`, `id` | Together they must match exactly one Ed25519 key pair. `type` is ignored |
| `pin-source`, `pin-value` | A file with the PIN, or the PIN itself. Without either, `STEPWISE_PKCS11_PIN` gives it |

Any other attribute is an error. The file may have 16 KiB.

A change whose number is used gets `superseded`. A node keeps 2 waiting changes for each member, and 256 in all.
