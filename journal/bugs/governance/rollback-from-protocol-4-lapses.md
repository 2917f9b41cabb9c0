# A member can still block the rollback to a module that protocol 4 replaced (open)

**Found by** a model that tested the fix of K101. The chain replaced v2, took protocol 5, and proposed v2 again. One call made all four validators object, in two runs of two.

**Cause.** Only protocol 5 lists the modules that it replaces. No fix was tried.

**Test.** `known_issue_a_member_cannot_keep_out_a_module_that_protocol_4_replaced`, which stays on protocol 4.
