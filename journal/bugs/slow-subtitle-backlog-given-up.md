# A backlog of subtitles that is resent slowly can be given up

**Found by** a model, in reading what [an earlier fix](trailing-subtitles-hold-pictures.md) left, and shown in a test. It was not run on real processes.

**How it shows.** An outside encoder resends old subtitles, and for its first segments gains less than a sixteenth on real time. Its store then does not count the next slot as owed, so nothing waits for it.

**Cause.** Until it gains, it sends just what an encoder does whose subtitles always trail. Those must not hold up the pictures.

**Tried.** [A smaller and a rarer gain](slow-gain-taken-for-none.md) now count. No rule can tell the two apart before the first gain.

**Fix.** Nothing tells them apart any more. Subtitles that miss their track's [declared wait](../subtitles-wait.md) are kept as late copies.

**Test.** `TestEveryAcceptedSubtitleIsPublishedOrKeptAsALateCopy`
