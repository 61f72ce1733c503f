# Old subtitles that only an absent site had were lost

**Found by** the simulator, in one of 20,000 seeds with subtitles (2000008004592). It has not been shown on real processes.

**How it showed.** After an outage, two sites had an old slot's pictures, and only the absent third had its subtitles. The two decided that the slot had none.

**Cause.** `hurryText` did without a site that is out of reach, even for an old slot, whose pictures would wait for it.

**Fix.** For a slot that has left the live window, a site does without an absent one only if it witnessed the slot: its store ran, and its encoder brought the lead track. Otherwise the rule for pictures applies.

**Cost.** If such a slot really has no subtitles, `start=` playlists across it and recording wait for the third site, for `wait_for_site` at most. Live does not.

**Tests.** `TestOldSubtitlesWaitForAnAbsentSiteUnlessAnotherWitnessedTheSlot`, and `TestOldSubtitlesThatOnlyAnAbsentSiteHasAreWaitedFor`, which plays that seed.
