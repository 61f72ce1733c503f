# A store that missed an `apply` proposed its old file again

**Found by** a model-run test of recovery. `57fe28e` has it too.

**How it showed.** One store was down during an `apply`, and another then lost its disk and started on the newest file. The first returned and fetched that file from it, but held its old one as pending, and `status` said so for as long as the run lasted. Live went on.

**Cause.** A store tells an undo from a file that it missed by when each was given. A file that a store merely started on has no such time, so any other seemed the later.

**Fix.** Such a store takes the time from a peer, along with the file's history.

**Not chosen.** Taking a file with no time for the later. A real undo would then be dropped.

**Cost.** None. If no store in reach remembers the file, it still has no time.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestASiteThatMissedALaterEndFetchesIt`.
