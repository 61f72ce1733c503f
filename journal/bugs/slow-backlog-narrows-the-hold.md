# After `recover`, a backlog that barely gains on real time holds back too few slots (open)

**Found by** the model that fixed this [for a stalled backlog](stalled-backlog-narrows-the-hold.md), and shown in a unit test. It was not tried on real processes.

**How it shows.** One store is away, another has no input, and the third loses its disk and recovers. Its outside encoder resends 40 s of backlog at 1.1 times real time.
The store narrows its hold to the backlog's time, so slots that only the absent store knows could be decided again.

**Cause.** A time that gains under half a segment in two segments counts as settled, and the backlog's copies bear it out. It looks like a source that is 40 s late, which is owed the narrow hold.

**Not tried.** Watching for longer would catch slower backlogs, but keeps live off for longer and never catches one at real time. The plan's record of the source's time could be a floor, where it has survived.

**Test.** `TestAHoldDoesNotTakeASlowBacklogForTheSourcesTime` is marked. The hold must still reach the backlog's own time.
