# One page for upgrade day

A model that used the page of 0.6.0 as an operator could do five of nine jobs. It could not look up a payment, see each validator, or sign a motion: a file that matched the page word for word opened a second motion. One failed request blanked the page.
Its [wrong answers](../bugs/operations/dashboard-wrong-answers.md) came from deciding one question both in Rust and in JavaScript. So the node now words every verdict, and the page only lays them out.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the go or no-go is decided | `PendingUpgrade::verdict`, which the command and the node both call | A field of `/v1/upgrade`. The command merges several nodes' views, so it would have to trust one node's verdict, and a node of 0.6.0 has none |
| How many verdicts | Three. "Caution" keeps exit code 0 | Two. An objection beside a ready quorum is no "Go", but a "No-go" would change the command's exit code, and suggest that the chain will not enact it |
| How to sign | `upgrade approve --motion HASH`, which hashes the motion itself | A command that holds the motion's JSON. That pastes users' text into a shell, and a browser rounds heights above 2^53 |
| The schema's difference for an open motion | The reader gives the node the module, and the node takes only one whose hash an operator has signed | Storing modules before the decision changes the protocol. Showing it only after the upload is too late for signers |
| How the node compares | It reads the two descriptions | The command's full review compiles both modules and runs their examples, which a validator should not do for a page |
| The validators' table | Links, votes, adverts, reports and the tips that the node asks for anyway. It now keeps each peer's lag instead of one bit | A message with each validator's release and work per block, whose traffic grows with the square of their number. So the table lacks those two columns |
| An account's recent payments | The feed, backwards in growing strides, 12 pages a search | A new route would need its own rules of privacy. Statements exist only on followers that keep the index |
| The files | Native JavaScript modules | One concatenated script, which needed `unsafe-inline` in the page's policy |

**What failed.** The note "Last known" first took a line of its own in each section. On a phone, that moved the reader's place off the screen, which the browser test caught. It now lies on the section's border.

**"Items a block 312" beside "Ceiling 200"** was a fault of the labels. The first also counts items that calls convert, and the ceiling bounds only the sweep.

**Size.** During an upgrade, the table of 7 validators took 3,128 bytes. By arithmetic that is 450 kB for 1,000, which the page would fetch every 5.5 s.

**Not measured.** No real network of more than 7 validators was shown. The table of 1,000 was tested with rows that were copied from a real answer.
