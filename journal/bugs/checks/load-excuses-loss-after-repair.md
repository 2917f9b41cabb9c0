# `load` passed lost payments of any account that had ever had a parked item

Found by a model that wrote none of the code, on real processes.

- **How it showed.** One hold of an account was parked, and repaired. Fifty blocks later, proxies accepted ten of its transfers and dropped them. `load` exited with 0.
- **Cause.** The record named only the account, with no height, and the judge excused every call that named it.
- **Fix.** The record says which account or hold was parked, and when it was freed. A call is excused only if it names that item, and the item was parked within two blocks of the call's last chance. In an older record, a migration must at least have been open then.
- **Test.** `a_parked_item_excuses_only_a_call_that_needed_it_until_the_call_expired`.
- **Cost.** Records have a new event, `parking`. While items are parked, `load` also reads the holds that late calls name.
