# One proxy's 404 stopped a command that named healthy nodes

**Found by** a model that wrote none of the code, on 0.5.0. `query`, `proof get`, `tx send` and `upgrade hold` exited 1 at every try. So did one proof that did not parse.

**Cause.** `Nodes::retry` took an answer that no node gives for a final refusal.

**Fix.** Such an answer, a 404 and `wrong-host` rule out only that URL, and a 408 is retried. A proof that does not parse is false. Twins: a node's own refusal needs more than a third of the URLs, and a survey passes over a node of another chain.

**Test.** `one_bad_url_stops_no_request`, `a_refusal_is_final_once_more_than_a_third_give_it` and `a_survey_passes_over_a_node_of_another_chain` in `crates/tools/client/tests/retry.rs`.
