# After a stall, a break ended early if its cue was immediate or had several descriptors

**Found by** a model-run test of [the fix for timed cues](stall-ends-a-break-early.md). A break of 14 s with a stall of 6 s had its `CUE-IN` after 14 s.

**Cause.** The encoder followed a break to its end only if the cue named a picture, and did one thing. It also forgot the length of one that came before the first picture.

**Fix.** It follows the longest break of any cue. An immediate one counts from the picture that it came with, and its repeats move nothing. [A shorter break in the same section](stall-ends-an-inner-break-early.md) is an open bug.

**Cost.** None.

**Test.** `TestABreakOfAnyFormEndsAtItsPictureThoughItsFeedStalls` fails without the fix. On real processes, both forms now last 20 s.
