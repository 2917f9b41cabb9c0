# Tests that changed when payments in a fold stopped moving entries

| Test | Change | Why it is as strict |
|---|---|---|
| `waiting_calls_want_the_entries_of_old_accounts_and_only_the_named_ones_of_new` | A payment no longer makes its account new, so a release of a hold does that before the old assertion | The old assertion stands. A new one demands that a payment on an amended account wants no entry |
| The model of registers, `Model::survives_return` | A write fails if a return would change the record's owner, even where the same upgrade would change it back | That is the rule since protocol 5, and the model had missed it. It shows only when the conversion and its inverse steal the same accounts. A fold now ends at another block, so seed 102 drew other upgrades and met that case. The model still decides every outcome both ways, and no seed changed |
