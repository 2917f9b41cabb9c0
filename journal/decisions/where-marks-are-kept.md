# Where marks are kept, and how operators handle them

0.6.0 guessed from file times whether a home was its validator's latest. A disk image keeps those times, so two young images of four validators reverted a final payment.
A validator now signs only under a mark that lives in memory. This entry covers the storage, the transport and the commands. Options without a figure were judged by argument, and not built.

## The machine's memory

| Folder | Verdict |
|---|---|
| `/run/stepwise`, made by tmpfiles.d | Used if the home's owner owns it. No logout clears it |
| `/dev/shm` | Used otherwise. systemd may clear it at logout. That used to turn the protection off, and now only counts as a reboot |
| systemd's `RuntimeDirectory` | It exists only once the service has started, and `ceremony join` and `node vouch` run before that |
| `/run/lock` | It outlasts logouts, but has 5 MB that every user can fill |
| `$XDG_RUNTIME_DIR` | It goes at logout, and differs between a service and a command |

A default folder must be a tmpfs. One that `STEPWISE_MEMORY_DIR` names may be on a disk, since tests use a new folder to stand for a reboot. It still has the boot id in its name, and `node ready` points it out.

## The first mark

A mark belongs to a chain, but keys are made before the chain has an id. So the machine that makes a key keeps a ticket, which gives one first mark for each chain.
The ticket is found by the key and spent when the node first runs. So a home made twice, a copied folder and a second charter need nothing.

Writing the mark into the key's folder would let every copy found the chain again. For the same reason, `deploy found` signs its handover for one run of one process.
It signs with a key that lives only in the ticket, so that no private key of a validator stays on the machine that made it.

**The price:** a network on many machines takes one more command, and new keys if too many of the machines that made them reboot before the launch.

## The remote witness

| Question | Choice | Why |
|---|---|---|
| A session, or signed requests? | Signed requests on the API | Each reply carries the next single-use challenge, so a write is one round trip and passes through any proxy |
| How is the witness known? | `witness_key`, or else the key that first answers | A follower cannot be made before the chain runs, so a founder may not know its key. An impostor at the first contact is then believed |
| Sign the stored mark instead of pinning a key? | No | An impostor could claim to be empty, be refilled, and later return an old mark |
| Who may store a mark? | The first 64 keys, and the chain's validators | A witness that is syncing may not know the roster, and a newcomer is in none |
| Only followers? | Also a node with no ledger | It needs no disk or state sync, and can run before the founding. Devnets use it, so witnesses do not double their work |
| Changing the witness | A local or unused mark moves | A join would work for only f validators at a time, and not before the founding |

A first draft of the witness read its files on each request, so clearing its folder lost marks that its process had just written. It now answers from the process, and writes the files for the next one.
A first draft also gave `witness` a flag and a variable. `node vouch` would then have used another witness than the service, so it is only in `config.toml`.

`node vouch` sets a flag in the mark, which the node acts on. That makes it one command for a running node.
At first a stopped node got the same flag, and we judged a restore in between to be a false word. A model that wrote none of the code vouched truthfully for two homes, restored them, and got stale reads.
So that word now waits in the machine's memory with a hash of the consensus data, and becomes the flag only if the node starts on the same data.

## What an attack on the program found

| Fault | Fix |
|---|---|
| A recovery gave new marks while an earlier witness held the old ones, and images then forked the chain | A recovery gives no mark until that witness is released, as with vouching. Homes that move between machines with one id still fork in this way, which is a stated limit |
| Our first fix moved any mark from the old witness. A process that still ran there refilled it, and the two marks forked | Only an unused mark leaves a remote witness. Whoever takes a mark leaves a tombstone, which stops the old process |
| `node ready` counted a witness that was itself a validator | The witness says so in its reply, and does not count |
| A node that was started once and then moved had spent its first mark | `deploy found` takes back a mark under which nothing was done |

## What a witness adds to a block

[cost.py](../../experiments/witness) timed 50 empty blocks from their timestamp until a node showed them as final. Four validators shared three cores of a very busy machine, in one run each.

| Witness | Median, ms | Quartiles, ms |
|---|---|---|
| None: 0.6.0, with birthmarks | 58 | 50 to 70 |
| The machine's memory | 51 | 42 to 59 |
| Remote, on loopback behind a proxy | 62 | 52 to 77 |
| Remote, 20 ms away | 105 | 97 to 120 |
| Remote, 70 ms away | 252 | 247 to 261 |

A local witness costs less than this can resolve. At 20 ms the cost is the expected two round trips. At 70 ms it is nearly three, and we did not find out why.
A validator also reads its witness once a second, on the same connection, so a write may wait behind that.
