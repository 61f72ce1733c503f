# The first subtitles after a slow site's restart were lost

**Found by** a unit test that moved the restart through a segment, while [a related bug](slow-site-restart-loses-subtitles.md) was being fixed. It has not been shown on real processes.

**How it showed.** Only one site had subtitles, and it was behind the others. Its store restarted, and the other two decided a slot's pictures before it had had any subtitles. That slot had none if
the site's feeder had spoken without owing them, or had been silent for 2 s.

**Cause.** That a site has been bringing subtitles (`track.begun`) was only in memory, so the site itself said "no copy".

**Fix.** A store that starts reads it from its records, which say of each slot whether its own encoder completed it. A feeder that has not been heard [has 3.5 s](slow-resend-given-up.md).

**Cost.** If the subtitles stop just as the store restarts, a slot is listed later, as one without pictures would be.

**Tests.** `TestTheFirstSubtitlesAfterASlowSitesRestartAreWaitedFor`, and `TestASlowSiteKeepsItsSubtitlesWheneverItsStoreRestarts`, which tries 120 restarts.

**Since then,** [one declared wait](../subtitles-wait.md) has replaced these rules, and their tests have changed with them.
