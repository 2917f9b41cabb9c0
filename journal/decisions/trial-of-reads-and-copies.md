# A trial of reads and of a payment's copies

A model that wrote none of [the agreement on reads](reads-need-agreement.md) or [the one identity](one-identity.md) tested both on real processes, with a lying proxy among the URLs. It did not finish, so this lists only its finds.

| Find | State |
|---|---|
| One node of two could fake an upgrade's stage, or terms such as `skip_trial`, in `status` | Fixed: they are among the facts that nodes must agree on |
| A client's search of blocks looked only for its own id, and only from its own start. It could call a payment expired whose copy with no start had run | Fixed in both clients, for nonces that name no start |
| A member's status left out scheduled changes of protocol and roster, so it never agreed with an operator's | Fixed: members see their dates and endings |
| A member's page of a search never equals the whole ledger's, so a client with one URL of each kind gets no answer | Open |
