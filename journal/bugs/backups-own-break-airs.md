# A backup's own break can air over the primary, if it was announced during a drop-out (open)

**Found by** a model's review of [the fix that lets a backup's cue stand in](cue-in-a-drop-out-is-lost.md).
In the test, the primary drops out for 0.4 s as the backup announces a break. That break is listed 6 s later, over the primary's pictures.

**Cause.** The inputs are taken to carry the same breaks unless, in the past hour, only one announced a break while the active input was on air.
A break that is announced in a drop-out is no such evidence, so this can repeat until one is announced outside a drop-out.

**Tried.** Nothing. Waiting for a break that both have announced would lose the first one of inputs that do agree.

**Test.** `TestABackupsOwnFirstBreakDoesNotAirOverThePrimary` is marked. It fails if a break is listed once the inputs have been seen to differ.
