# After a stall, an advertisement ends early if one section started it together with a longer break

**Found by** the model that [had the longer break follow its pictures](stall-ends-other-breaks-early.md). `CUE-IN` is right, but the advertisement's `DURATION` lacks the stall. One with a return cue of its own ends at that.

**Cause.** A signal has room for one new end, and stores save signals.

**Fix.** A signal has an end for each length of break in its section. Each stops moving once its picture has come, so an advertisement that was over before the stall keeps its length.

**Wrong guess.** That the marked test showed this bug. Its advertisement ran out during the stall, and was listed as ended before any encoder could place its last picture, as any break would be. That form now demands the planned length, and a new one, whose advertisement outlasts the stall, demands the longer.

**Test.** `TestABreakOfAnyFormEndsAtItsPictureThoughItsFeedStalls`
