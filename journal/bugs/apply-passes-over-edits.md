# `apply` passed over some edits once an export had been applied

**Found by** a model-run test of [the fix for exports](applied-export-undoes-changes.md), which had brought it in. Random histories found the last three forms below.

**How it showed.** An applied export put a scheduler's match into the cluster file, and the scheduler then changed it. Taking its `end` out of the file exited 0 and changed nothing, so the match ended for good. Taking the whole match out left it booked.

**Cause.** The merge took a value for no edit if it equalled what files had last set. For a key that an export had only brought along, that is nothing, which every removal equals. Likewise:

- An edit back to a value that any file had set was passed over.
- The last file was taken for the earlier edit of an export, though another had been applied since. That dropped an edit, or undid a change to the settings.
- An old file was judged against the last one and not against its own base, so that an edit brought back a cancelled match.
- A file that was edited in place lost its removals even if the scheduler had changed nothing.
- Such a file put a deleted recording's ladder into the plan.

**Fix.** What differs from a file's base is an edit, and is made or refused. The log notes which export the last file came from, and who applied it.

With no base, a file that lacks one of the API's channels may be an edit of the last file or an older one. It is refused, and `--force` keeps the channel.
If that very file has been applied before, it counts as the older one.

**Wrong guesses.** That adding edits of the operator's file to the existing random history would show the bug. It passed without the fix, since the scheduler seldom changed the key that was then edited.
The new history makes them meet, and 3 of its first 12 seeds fail without the fix. On the first version of the fix, 6 of 150 failed.

**Cost.** More conflicts. An older file that is edited in place is refused once after somebody has applied an edited export. Each edit of an export takes one of the 1,000 digests that the log remembers for its note.

**Tests.** `TestEachEditOfAFileIsMadeOrRefused`, `TestTakingOutWhatAnExportBroughtIsNotPassedOver`, `TestAnEditOfAnExportIsNotTakenForAnotherFiles` and `TestAnExportThatIsEditedInPlaceBringsBackNoLadderOfADeletedRecording`.
