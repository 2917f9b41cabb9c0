# A correction overwrote a field that a call had set to its wrong value

Found by a model that wrote none of the code, by reading. The wrong conversion gives a limit of 10 for 100, the owner then sets it to 10, and `Versions::unless_set` made it 100. No call of Marrow's sets such a field.

**Cause.** `unless_set` took an equal field for one that no call had set.

**No function of the versions can be right.** A payment alone, and the same payment with that setting, leave the same three versions and the same mark. One needs 100 and the other 10. The host sees whole records, and knows no fields.

**Fix.** `unless_set` gives a `Result`, and fails in that case. So `prepare` refuses and names the call, and on chain the correction stops there. For a field that no call sets, the guide and the example take the value of `right`.

**Test.** `a_field_that_a_call_may_have_set_to_its_wrong_value_is_not_overwritten` in `runtimes/sdk/tests/correction.rs`. It replaces the known issue's test, which asked for the impossible value, and one that expected 100 from the same kind of input.

**Cost.** A module that uses `unless_set` no longer compiles until its author has chosen. If calls can set the field, the author must find in the feed which did. A module that was built before keeps its guess.
