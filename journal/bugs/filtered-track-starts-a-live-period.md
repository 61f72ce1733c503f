# A change of a track that an output leaves out starts a Period in its live MPD (open)

**Found by** the model that fixed [the same in other MPDs](filtered-track-starts-a-period.md). Nothing is rewritten, but dash.js may drop a frame there. An output with a `window` or a `delay` is not affected.

**Cause.** The start of a live window's first Period comes from a bookmark that all outputs share. It has one hash for all tracks.

**A fix** needs the bookmark to say when each track last changed, and what its bitrate and language were before, since a filter judges by those. It has not been tried.

**Test.** `TestAChangeOfATrackThatAnOutputLeavesOutStartsNoPeriodThere` is marked, for one Period at the change.
