# The owner of a fee account read other members' references

**Found by** a model, on real processes. Under `marrow-jobs`, the owner of `treasury` read the references of 100 of 100 payments between two other members, which booked their rounding there.

**Cause.** An excerpt kept a reference outside a list for anybody with a posting.

**Fix.** A reader gets none if the call names accounts, and none of them is the reader's.

**Test.** `an_account_that_a_call_posts_to_on_the_side_gets_no_reference`.

**Cost.** A module that pays an account which it finds in a record, and not in the call, gives that payee no reference. No shipped one does.
