# Tests of storage and offline tools that changed for 0.8.0

| Test | Change | Why |
|---|---|---|
| `a_damaged_node_gets_its_archive_from_a_peer_that_has_restarted` | No longer expected to fail. Its check is the same | K62 is fixed |
| `test_the_chain_goes_on_from_a_last_block_that_only_a_snapshot_had` | No longer expected to fail. It waits for the next block, where it slept for 15 s and then looked | The hang is fixed, and a fixed time would depend on the machine |
| `an_export_that_was_cut_after_a_row_is_refused` | No longer expected to fail. Its check is the same | K67 is fixed |
| `csv_keeps_text_from_a_spreadsheet` | Expects one space after the first row, and two after the last | Those mark an export's ends |
| `check_files` in `released` | Compares rows without their literal tabs | Earlier releases wrote no such marks. Tabs in values are escaped, and still compared |
| `a_file_joined_from_an_escaping_and_a_plain_source_is_refused` | No longer expected to fail. Its checks are the same, and a twin for memos is expected to fail | K68 is fixed for ids |
| `ids_are_neither_trimmed_nor_merged`, `any_text_survives_both_formats` | Their first import has `--keep-ids` and `--keep-memos`. The exports still import with no option, and the checks are the same | Some of their ids look guarded or escaped. Random memos could do so before too, with no row to clear them |
| `a_check_notices_that_a_snapshots_bodies_are_missing` | No longer expected to fail. Its checks are the same | It is fixed |
