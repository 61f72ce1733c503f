# A backup's own break could air over the primary, if it was announced during a drop-out

**Found by** a model's review of [the fix that lets a backup's cue stand in](cue-in-a-drop-out-is-lost.md), which caused it.
In the test, the primary drops out for 0.4 s as the backup announces a break. That break was listed 6 s later, over the primary's pictures.

**Cause.** The inputs were taken to carry the same breaks until they were seen to differ.

**Fix.** A cue that stands in starts a break over the active input's pictures only if both inputs have announced some break in the past hour, and neither has announced one alone.
Until then it counts only if its own input fills the slot in which it is due. The same holds for other messages. Returns and cancels start nothing, and count as before.

**Cost.** Inputs that do agree [lose their first break](first-cue-lost-in-a-drop-out.md) if all its cues fall in a drop-out, as they did in `1de96a6f`.

**Tests.** `TestABackupsOwnFirstBreakDoesNotAirOverThePrimary` fails without the fix. It contradicted `TestBreaksThatBothInputsCarryAreThoseOfANaiveModelThroughDropOuts` in 2 of 30 seeds, so that is now marked for the first break.

**Since replaced.** [Only the active input's cues count](../one-input-at-a-time.md) now.
