# A change of a track that an output leaves out starts a Period in its live MPD (open)

**Found by** the model that fixed [the same in other MPDs](filtered-track-starts-a-period.md). Nothing is rewritten, but dash.js may drop a frame there. An output with a `window` or a `delay` is not affected.

**Cause.** The start of a live window's first Period comes from a bookmark that all outputs share. It has one hash for all tracks.

**A fix** needs the bookmark to say when each track last changed, and what its bitrate and language were before, since a filter judges by those. Stores keep bookmarks on disk, so that is a new stored format.

**Reasoned, and not built.** Cutting such an output as an own window is cut needs no bookmark, but starts a Period every five minutes, where this starts one at a change. Reading back to the Period's start has no bound, and would make a live MPD depend on the archives.

**Tests.** `TestAChangeOfATrackThatAnOutputLeavesOutStartsNoLivePeriod` is marked. `TestAChangeOfATrackThatAnOutputLeavesOutStartsAPeriodOnlyInItsLiveMPD` shows that other MPDs are spared.
