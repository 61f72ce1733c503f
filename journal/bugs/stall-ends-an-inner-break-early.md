# After a stall, an advertisement ends early if one section started it together with a longer break (open)

**Found by** the model that [had the longer break follow its pictures](stall-ends-other-breaks-early.md). `CUE-IN` is right, but the advertisement's `DURATION` lacks the stall. One with a return cue of its own ends at that.

**Cause.** A signal has room for one new end, and stores save signals.

**Not fixed.** An end for each break would change that stored format. Moving them all alike would lengthen an advertisement that was over before the stall.

**Test.** `TestABreakOfAnyFormEndsAtItsPictureThoughItsFeedStalls` is marked for that one form. It fails if the advertisement has any length but its planned one or the right one.
