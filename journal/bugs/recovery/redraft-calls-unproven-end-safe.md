# A second draft called an end safe that the first could not prove

- **Found by** a model, on real processes. An unproven recovery made no block. The next draft said that no final payment was lost, and needed no `--accept-loss`, although one was gone.
- **Cause.** A recovery gives each remade home a mark. Its record is then intact for the new term, and was counted as evidence about the old one.
- **Fix.** Until that term seals a block, a testimony says whether its record was lost at the last draft. Such a record adds no assurance.
- **Test.** `drafting_again_proves_no_more_than_the_first_draft_did`.
- **Cost.** From the third draft in a row on, every end is unproven. Nodes of 0.7.0 do not say it, and count as before.
