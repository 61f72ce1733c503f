# `place --vacate` was refused for good once a match from the cluster file was archived in that group

**Found by** a model tester, on real processes.

**How it showed.** The command moved nothing, and asked for the moves that it had just tried.

**Cause.** It worked on an export, which has the archived channels that a file made. It took them for ended ones and gave them moves, which an archived channel cannot have.

**Fix.** It proposes moves only for the channels that the API lists as active.

**Cost.** One more call.

**Test.** `TestPlaceLeavesArchivedChannelsOutOfItsMoves`.
