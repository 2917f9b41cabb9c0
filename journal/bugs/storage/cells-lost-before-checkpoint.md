# A killed node with an index could not open its state

The range of cells and commits that wait for no sync were built at the same time. To keep format 3, the manifest's encoding left the top of the cells out, and saving appended it.
`manifest.latest` used the bare encoding, so after a kill the stored roots lacked the cells, and the node halted as damaged. The simulator found it, in seed 13 of the family `schedules`.

The encoding now holds everything, and only the file of format 3 leaves the empty top out. No release had the bug.
