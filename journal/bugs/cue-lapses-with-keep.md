# A cue that no store takes within the encoders' `keep` is lost (open)

**Found by** a model's reading of the manual's limits. If every store is away for longer than that, a break that is still running when they return is not marked.
By the code, a return or a cancel lapses likewise, and a cancel does so before the cue that it cancels. Those two were not run.

**Cause.** An encoder keeps a cue only as long as the media of the slot in which it is due.

**Not fixed.** Keeping cues for the hour in which stores take them was not tried. An encoder whose store alone was away would then bring old cues to peers that may have dropped their returns for room, so it needs a store's word of what it has heard.

**Test.** `TestTheCueOfABreakThatStillRunsIsStatedAfterAnOutage` is marked. It fails if the cue is lost within `keep`.
