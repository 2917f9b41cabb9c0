# A true proof was called false once a JSON library had saved it

Found by a model that wrote none of the code. Python's `json.dump` wrote the memo `Müller` with an escape, and `proof check` exited with 3.

**Cause.** The result was compared as text, apart from spacing.

**Fix.** Strings are decoded, and fields may come in any order. Numbers still count as text, and a repeated field is refused, so no parser can read another value from a proof that checks.

**Test.** `only_spacing_escapes_and_order_may_differ`, in `crates/tools/client/src/same_json.rs`.
