# An operator's trial of the ceremony and the dashboard

A model that wrote none of the code made this trial on commit `cf16b973`, from the manual alone. It read no source until it had finished. It used one machine, 3,000 accounts, 1 s blocks and a notice of 30 blocks.

## What it did

It founded four validators by the ceremony, each with a separate witness, and added a follower. It took a backup, rehearsed `marrow-v2`, and led a provisional upgrade from the dashboard in Chromium, signing with the page's command and with its proposal file.
In the migration it killed one validator, and later stopped the page's own node. The page reported both and recovered by itself. Searches found accounts with markup, quotes and spaces in their ids, and showed them as text.

All 7,490 submitted writes became final, none of 2,248 reads was wrong, and `verify` passed. After the confirmation, two validators in turn came back from empty disks, and the block time changed to 2 s.

## What stopped or misled it

The trial changed only the manual.

| Finding | In the manual |
|---|---|
| A motion is shown as open until the block before its height. One that was signed within the notice period was decided without effect, and no signer was warned | Now stated |
| A rebuilt home has a new token. Once both of its upstream nodes were rebuilt, the follower went stale and advised checking the network. Only its log named the token | Now stated |
| A follower's page counts no validator as having tried every item, and advises waiting, while a validator's says Go | Now stated |
| The ceremony mentioned the witness after the command that needs its key | Reordered |
| The page on containers did not name the commands that need the host's memory | Now named |
| A validator whose witness is down names the cause, but its next step is to wait | Unchanged |
| The page offers `upgrade confirm` as the next step during the migration, and does not mention `verify` | Unchanged |
| A rebuilt validator's `power-cut` line counted two remote witnesses, where the others rightly counted three | Unchanged |

## Not tried

It read the page on containers but ran none. It did not try separate machines, TLS, systemd, a reboot, restoring the backup, a return, or the browser's password dialog, since the browser's driver supplied the token.
