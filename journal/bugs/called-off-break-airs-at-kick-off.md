# With a late source, a break that was called off around kick-off aired

**Found by** a model-run test of the core, on real processes. The call got 200, and so did a second one during the break, which changed nothing.

**Cause.** A late channel's time stands still at its start, and steps back when its source is first measured. The cancel was then dated at the break's start, or no later than its cue, and stores ignored it.

**Fix.** A recall is always dated after its cue, and a cancel before the start.

**Test.** `TestABreakIsCalledOffThoughTheChannelsTimeStandsStillOrGoesBack`
