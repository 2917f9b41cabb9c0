# `devnet up` opened a node that its operator had closed

Found by a model that tried the dashboard. To keep devnets from before 0.8.0 open, `up` wrote `api_open = true` into every home without that line, which is also how the manual closes a node.
If that node was running, `up` then asked it without a token for 190 s, failed, and ended the validators that it had started.

**Fix.** `up` changes no setting, always shows a home's token, and leaves new processes running if they joined a running network. The test is `test_up_leaves_a_closed_node_closed_and_starts_another_beside_it`.
