# A test that changed with the faster shadow run

| Test | Change | Why it is as strict |
|---|---|---|
| `slow_validators_compare_every_block_while_their_full_trial_runs` | It waits until node 0 has stored the module before it sends its first payments. It sent them as soon as that node had admitted the upload | The payments raced the upload. After other changes to the nodes' timing, its first 82 calls ran before the notice began, where no shadow run is due, and the wrong payment was among them. A debugger showed those blocks running with no module stored. The seed, the load and every assertion are the same, and all 410 calls must still be compared. The first is sent within one look of the upload's block |
