# Damaged join numbers on every validator stopped even a recovery

A model that wrote none of the code found it, by flipping a byte in every consensus file but the vote records.

- **Cause.** The join numbers are opened with the vote record, and a damaged header of their file was fatal. So the record counted as lost, and no new term could start either. Damaged content was already read as no numbers.
- **Fix.** A damaged file is discarded too. The mark and the peers hold the same numbers.
- **Test.** `test_all_resume_although_their_stored_join_numbers_are_damaged`.
