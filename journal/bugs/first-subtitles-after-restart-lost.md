# The first subtitles after a slow site's restart can be lost (open)

**Found by** a unit test that moved the restart through a segment, while [a related bug](slow-site-restart-loses-subtitles.md) was being fixed. It has not been shown on real processes.

**How it shows.** Only one site has subtitles, and it is behind the others. Its store restarts, and the other two decide a slot's pictures before it has had any subtitles. That slot has none if
the site's feeder has spoken without owing them, or has been silent for the 2 s after which it is taken for gone. An encoder that sends long segments whole is silent for longer.

**Cause.** That a site has been bringing subtitles (`track.begun`) is only in memory, so the site itself says "no copy".

**What is left to try.** A store that has just started could take the last slot's subtitles in its ledger for its own, and give a silent feeder a whole segment. That was not built,
because a slot whose subtitles have really stopped would be listed later, as when the encoder died with the store.

**Test.** `TestTheFirstSubtitlesAfterASlowSitesRestartAreWaitedFor`
