# A cluster file copied late to one store made another host drop its own version

**Found by** a model-run test of the fix of [node-gives-way-too-readily](node-gives-way-too-readily.md). `57fe28e` has it too.

**How it showed.** Store b's host has its own `data`. A change of plan is copied by hand to b and a, and comes into force. Store c gets a's version 4 s later. Then b follows that version, and `status` is OK.
In a run where all but b were given the file together, this happened by chance, and at its next start b began an empty folder at the other hosts' path. Its old folder was not deleted.

**Cause.** By reading: c numbers its copy above the edition that the others already follow. Two stores then have that text under the higher number, so b takes it for a later change of folders, and fetches it.

**Not chosen.** This was reasoned, and not built: giving a copy the number under which a peer follows the same text. That peer may be behind, and the copy an undo, which needs the higher number.

**Fix.** A host's settings are no longer part of [the plan](../plan-in-the-log.md). Only its own file gives them, and no file passes between nodes.

**Test.** `TestAHostKeepsItsOwnSettingsWhateverOthersAreGiven`
