# A true word passed to a backup that was restored later

Found by a model, testing from outside on real processes.

- **How it showed.** Operators vouched for their latest homes, which did not get far, and then restored backups. Those voted, and replaced a final payment.
- **Cause.** The first read of the witness turned the word into a bare flag in the mark, which outlived the process.
- **Fix.** A process takes the word out of the machine's memory into its own, and clears any flag for which it has taken none.
- **Test.** `a_word_that_its_process_did_not_use_passes_to_no_other`.
- **Cost.** A node that restarts before it has made its mark needs the word again.

Naming the record's views in the mark would have changed the format that witnesses of other releases hold, and those views rise as a node hears certificates.
