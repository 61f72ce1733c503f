# Live is late if a slot's only copy is at a slow site that is cut off from one other (open)

**Found by** the simulator, in seed 2000007002080. It has not been shown on real processes. The channel has subtitles, but the slot that is late is on its other track.

**How it shows.** Segments last 1 s, and two sites lack the input. The third has the only copy and a slow disk, and its link to one of the two is cut just after the slot ends.
Its offer leaves 0.9 s after its copy is complete. The site that can still reach it starts to fetch 1.3 s after that, and the slot is undecided when live passes three segments.

**Cause,** in part. An offer that can be fetched holds off the gap (`gapAgreed`), and the fetch has not yet used up its patience. Why it starts so late was not traced.

**What is left to try.** No fix has been built. Fetching as soon as the offer is heard might save both the slot and the time.

**Test.** `TestAnOnlyCopyAtASlowAndHalfCutOffSiteKeepsLiveOnTime` plays that seed. A change to the code may move the bug to other seeds.
