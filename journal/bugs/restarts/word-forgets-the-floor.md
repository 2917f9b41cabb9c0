# A truthful word dropped a joined validator's floor

Disaster seed 1639 showed it, and no fork followed. A home was restored from an image, joined above view 15, and voted on. So it was the validator's latest, and its operator
vouched for it after a reboot. The new mark came from the record, which still claimed to be complete from view 3, though it lacked a vote to finalize view 7.
Such a record passes as intact, so a recovery could have denied a loss.

The record now notes the floor with the first vote above it. Noting it at the join would be simpler, but an operator's word could then no longer free a joiner
whose home was the latest all along. The note is written just after that vote, so a power cut between the two can still lose it.
