# What the testers of the fixes suspected and did not try

Models that wrote none of the code read these out of the fixes. None is reproduced.

- `node vouch` may fail against a running node of 0.7.0. By reading it does, since that takes no signed word, so the changelog says to use the node's own release.
- A witness of 0.7.0 names no wards, so `may-stop` may miss them.
- A `node release` that fails may still cancel a waiting word. No word waits any more.
- Two clocks an hour fast and a third 3 s slow moved timestamps by an hour, in one of two runs.

The tester of the API's shares, leaves, old homes and archives made only one run, so those fixes count as untried.

A mirror that was opened on a block which is later lost may log `other-history` and wait for ever. That was not tried.

Two were closed without being reproduced. `rewind` left a bare height as the cursor, which a second loss would have passed. A client that hung up during `/v1/tip` failed the requests that shared its round.

Two more were tried. The index of statements [did let blocks go](../bugs/clients/restarted-index-lets-blocks-go.md). `tx send --life` refuses an ordinary payment's `--nonce` and `--expires`, as `test_a_repeat_of_an_ordinary_payment_takes_no_life` shows.
