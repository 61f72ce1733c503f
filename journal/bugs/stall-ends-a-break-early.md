# After a stall, a break with a duration ended before its last picture

**Found by** a model, while examining [the start of such a break](break-due-in-a-stall.md).

**Cause.** An encoder forgot a cue at its splice, so a later anchor did not move the end. `CUE-IN` came early by the length of the stall.

**Fix.** It keeps the cue until the break runs out. If an anchor puts that picture over a second later, the signal gets a new field with that time, which older stores skip.

**Cost.** The break's `DURATION` then exceeds its `PLANNED-DURATION`. DASH states only the latter.

**Test.** `TestABreakEndsAtItsPictureThoughItsFeedStalls` fails without the fix. On real processes, a break of 14 s with a stall of 3 s lasted 17 s.
