# Old subtitles that only an absent site has are lost (open)

**Found by** the simulator, in one of 20,000 seeds with subtitles (2000008004592). It has not been shown on real processes.

**How it shows.** After an outage, two sites have an old slot's pictures, and only the absent third has its subtitles. The two decide that the slot has none.

**Cause.** `hurryText` does without a site that is out of reach, even for an old slot, whose pictures would wait for it.

**What is left to try.** Waiting as for pictures would hold `start=` playlists for `wait_for_site` whenever a site is away and a slot has no subtitles, so it was not built.
Waiting only for slots that neither site witnessed would be narrower, but would still list a real gap later.

**Test.** `TestOldSubtitlesThatOnlyAnAbsentSiteHasAreWaitedFor` plays that seed. A change to the code may move the bug to other seeds.
